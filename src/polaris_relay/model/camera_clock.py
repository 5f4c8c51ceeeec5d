"""The camera's clock, as an offset from this host's monotonic clock.

A readout time is a reading of the camera's clock, so no node's wall clock can give its age. Each declaration
carries a sample to the summit ledger, and ledgers and gateways pass the newest sample on. A node that has
restarted therefore knows the age of every image after one message of a peer.
"""

from typing import Annotated

import msgspec

_MIN_SAMPLE_INTERVAL_S = 1.0
"""A peer's sample must be newer by this much, so that one which returns over a cycle is not adopted."""

UnixTime = Annotated[float, msgspec.Meta(ge=0, le=1e11)]


class ClockSample(msgspec.Struct, frozen=True, array_like=True):
    camera_time: UnixTime
    age_s: float
    """Time since the camera's clock showed `camera_time`, when the message was sent."""


class CameraClock:
    def __init__(self) -> None:
        self._camera_time: float | None = None
        self._monotonic_time = 0.0

    @property
    def is_known(self) -> bool:
        return self._camera_time is not None

    def set_time(self, camera_time: float, monotonic_time: float) -> None:
        self._camera_time, self._monotonic_time = camera_time, monotonic_time

    def create_sample(self, now: float) -> ClockSample | None:
        return (
            None if self._camera_time is None else ClockSample(self._camera_time, now - self._monotonic_time)
        )

    def merge_sample(self, sample: ClockSample, sent_time: float) -> None:
        monotonic_time = sent_time - sample.age_s
        if not self.is_known or monotonic_time > self._monotonic_time + _MIN_SAMPLE_INTERVAL_S:
            self.set_time(sample.camera_time, monotonic_time)

    def convert_time(self, camera_time: float) -> float | None:
        """Return `camera_time` on the monotonic clock, or None without a sample."""
        return None if self._camera_time is None else self._monotonic_time + camera_time - self._camera_time

    def estimate_age(self, readout_time: float, wall_time: float, now: float) -> float:
        """Return the time since `readout_time`. This host's `wall_time` is used only without a sample."""
        readout = self.convert_time(readout_time)
        return max(0.0, wall_time - readout_time if readout is None else now - readout)
