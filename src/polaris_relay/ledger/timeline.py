"""The monotonic age of recent objects at one ledger, and when each reached each stage."""

import itertools
import logging
import math
from collections.abc import Callable

from cachetools import FIFOCache

from polaris_relay.model.api import Stage, StageEvent
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Exposure, Manifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.scheduling import MAX_TRACKED_OBJECTS, ReadoutTracker

logger = logging.getLogger(__name__)

_MAX_PENDING_OBJECTS = 64


class Timeline:
    def __init__(self, camera_clock: CameraClock, get_wall_time: Callable[[], float]) -> None:
        self.camera_clock = camera_clock
        self.latest_arrival_time = -math.inf
        """When a relay last reported a file of an object whose manifest had not arrived."""
        self._get_wall_time = get_wall_time
        self._readouts: ReadoutTracker[tuple[ObjectKey, float]] = ReadoutTracker()
        """By object and the camera's readout time, because several exposures can be declared under one ID."""
        self._latest_readouts: ReadoutTracker[tuple[ObjectKey, float]] = ReadoutTracker()
        self._stage_times: FIFOCache[ObjectKey, dict[Stage, float]] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._changed_keys: FIFOCache[ObjectKey, None] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._pending: dict[Stage, FIFOCache[SequenceNumber, ObjectKey]] = {
            "receipt": FIFOCache(_MAX_PENDING_OBJECTS),
            "saved": FIFOCache(_MAX_PENDING_OBJECTS),
        }
        """The newest manifests that have not reached each stage that follows from reports and inventories."""

    @property
    def wall_time(self) -> float:
        return self._get_wall_time()

    def record_readout(self, key: ObjectKey, exposure: Exposure, readout: float) -> None:
        self._readouts.record_readout((key, exposure.readout_time), readout)

    def record_latest_readout(self, key: ObjectKey, exposure: Exposure, readout: float) -> None:
        """Record an upper bound, which applies only if the camera's clock gives a later time."""
        self._latest_readouts.record_readout((key, exposure.readout_time), readout)

    def estimate_camera_age(self, instrument: str | None, readout_time: float, now: float) -> float:
        return max(
            0.0, self.camera_clock.estimate_time(instrument, self._get_wall_time(), now) - readout_time
        )

    def get_monotonic_age(
        self, key: ObjectKey, instrument: str | None, readout_time: float, now: float
    ) -> float | None:
        age_s = self._readouts.get_age_s((key, readout_time), now)
        if age_s is None and (min_age_s := self._latest_readouts.get_age_s((key, readout_time), now)):
            camera_age_s = self.estimate_camera_age(instrument, readout_time, now)
            return min_age_s if min_age_s > camera_age_s else None
        return age_s

    def estimate_age(self, key: ObjectKey, exposure: Exposure, now: float) -> float:
        """Return the monotonic age if it is known, else the age by the camera's clock."""
        if (
            age_s := self.get_monotonic_age(key, exposure.instrument, exposure.readout_time, now)
        ) is not None:
            return age_s
        return self.estimate_camera_age(exposure.instrument, exposure.readout_time, now)

    def estimate_manifest_age(self, manifest: Manifest, now: float) -> float:
        return self.estimate_age(manifest.object_key, manifest.exposure, now)

    def record_stage(self, key: ObjectKey, stage: Stage, now: float) -> None:
        """Record the first time that the object reaches `stage`."""
        stage_times = self._stage_times.setdefault(key, {})
        if stage not in stage_times:
            stage_times[stage], self._changed_keys[key] = now, None
            logger.info("%s reached stage %s", key, stage, extra={"image_id": key.object_id})

    def record_manifest(self, manifest: Manifest, now: float) -> None:
        self.record_stage(manifest.object_key, "manifest", now)
        for pending in self._pending.values():
            pending[manifest.sequence] = manifest.object_key

    def record_pending_stage(
        self, stage: Stage, has_reached: Callable[[SequenceNumber], bool], now: float
    ) -> None:
        pending = self._pending[stage]
        for sequence in list(filter(has_reached, pending)):
            self.record_stage(pending.pop(sequence), stage, now)

    def record_file_arrival(self, key: ObjectKey, now: float) -> None:
        self.record_stage(key, "first_file", now)
        if "manifest" not in self._stage_times[key]:
            self.latest_arrival_time = now
        if "receipt" not in self._stage_times[key]:
            self._stage_times[key]["last_file"], self._changed_keys[key] = now, None

    def take_changed_keys(self, max_count: int) -> list[ObjectKey]:
        """Return objects whose stage times have changed since they were last returned."""
        keys = list(itertools.islice(self._changed_keys, max_count))
        for key in keys:
            del self._changed_keys[key]
        return keys

    def list_events(self, key: ObjectKey, exposure: Exposure, now: float) -> list[StageEvent]:
        readout = now - self.estimate_age(key, exposure, now)
        events = [StageEvent(stage, time - readout) for stage, time in self._stage_times.get(key, {}).items()]
        return sorted(events, key=lambda event: event.age_s)
