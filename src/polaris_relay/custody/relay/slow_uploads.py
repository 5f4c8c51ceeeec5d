"""The evidence with which a summit ledger tells a slow summit from a camera that has stopped."""

import itertools
import math

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.custody_messages import SlowUpload

STALL_TIMEOUT_S = 2.0
"""An upload is active until this long after the relay has last worked on it."""
_SLOW_DEADLINE_SHARE = 0.5
"""The upload of an image is slow if it is active after this share of the image's deadline."""


class SlowUploadTracker:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._write_ids = itertools.count()
        self._running: dict[int, tuple[SlowUpload, float]] = {}
        """By write ID, the upload and the time from which it is slow."""
        self._expiry_times: dict[SlowUpload, float] = {}

    def start_write(self, key: ObjectKey, exposure: Exposure, readout_monotonic: float) -> int:
        """Record that the camera waits for this relay, and return the ID for `finish_write`."""
        slow_time = math.inf
        if key.kind is ObjectKind.IMAGE and exposure.is_science:
            deadline_s = self._config.get_deadline_s(exposure.instrument)
            slow_time = readout_monotonic + _SLOW_DEADLINE_SHARE * deadline_s
        write_id = next(self._write_ids)
        self._running[write_id] = SlowUpload(exposure.readout_time, key, exposure.instrument), slow_time
        return write_id

    def finish_write(self, write_id: int, now: float) -> None:
        upload, slow_time = self._running.pop(write_id)
        if now >= slow_time:
            self._expiry_times[upload] = now + STALL_TIMEOUT_S

    def list_oldest_uploads(self, now: float) -> tuple[SlowUpload, ...]:
        """Return the active slow upload with the earliest readout of each instrument."""
        self._expiry_times = {upload: time for upload, time in self._expiry_times.items() if time > now}
        running = (upload for upload, slow_time in self._running.values() if now >= slow_time)
        uploads = sorted([*self._expiry_times, *running], key=lambda upload: -upload.readout_time)
        return tuple({upload.instrument: upload for upload in uploads}.values())
