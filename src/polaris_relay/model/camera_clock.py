"""The clock of each instrument's camera, as an offset from this host's monotonic clock.

A readout time is a reading of its camera's clock, so neither a node's wall clock nor another camera's can
give its age. Each declaration carries a sample to the summit ledger, and ledgers and gateways pass the newest
sample on. A node uses its wall clock for an instrument of which it has no sample.
"""

from typing import Annotated, NamedTuple

import msgspec
from cachetools import LRUCache

_MIN_SAMPLE_INTERVAL_S = 1.0
"""A peer's sample must differ and be newer by this much, so that none returns over a cycle with its delay."""
_MAX_INSTRUMENT_COUNT = 4096

UnixTime = Annotated[float, msgspec.Meta(ge=0, le=1e11)]


class ClockSample(msgspec.Struct, frozen=True, array_like=True):
    camera_time: UnixTime
    age_s: float
    """Time since the camera's clock showed `camera_time`, when the message was sent."""
    instrument: Annotated[str, msgspec.Meta(max_length=200)] | None = None


class _Reading(NamedTuple):
    instrument: str | None
    camera_time: float
    monotonic_time: float


def _get_priority(reading: _Reading) -> tuple[bool, float]:
    """A camera's attachments have no instrument, and must not displace the sample of its images."""
    return reading.instrument is not None, reading.monotonic_time


class CameraClock:
    def __init__(self) -> None:
        self._readings: LRUCache[str | None, _Reading] = LRUCache(_MAX_INSTRUMENT_COUNT)
        self._advertised: _Reading | None = None

    @property
    def instrument_count(self) -> int:
        return len(self._readings)

    def set_time(self, camera_time: float, monotonic_time: float, instrument: str | None = None) -> None:
        reading = self._readings[instrument] = _Reading(instrument, camera_time, monotonic_time)
        self._advertised = max(reading, self._advertised or reading, key=_get_priority)

    def create_sample(self, now: float) -> ClockSample | None:
        if (reading := self._advertised) is None:
            return None
        return ClockSample(reading.camera_time, now - reading.monotonic_time, reading.instrument)

    def merge_sample(self, sample: ClockSample, sent_time: float) -> None:
        monotonic_time, known = sent_time - sample.age_s, self._readings.get(sample.instrument)
        if known is None or (
            sample.camera_time != known.camera_time
            and monotonic_time > known.monotonic_time + _MIN_SAMPLE_INTERVAL_S
        ):
            self.set_time(sample.camera_time, monotonic_time, sample.instrument)

    def estimate_time(self, instrument: str | None, wall_time: float, now: float) -> float:
        """Return what the clock of `instrument` shows at `now`, or `wall_time` without a sample."""
        reading = self._readings.get(instrument)
        return wall_time if reading is None else reading.camera_time + (now - reading.monotonic_time)
