"""The monotonic age of recent objects at one ledger, and when each reached each stage."""

import itertools
import logging
import math
from collections import OrderedDict
from collections.abc import Callable

from polaris_relay.model.api import Stage, StageEvent
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Exposure, Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.scheduling import MAX_TRACKED_OBJECTS, ReadoutTracker
from polaris_relay.protocol.timers import RateLimit

logger = logging.getLogger(__name__)

_MAX_PENDING_OBJECTS = 1024
_LOG_INTERVAL_S = 2.0
_LOG_BURST_COUNT = 200
"""Stages beyond this burst and rate are logged at DEBUG. `polaris status` has those of every object."""


class Timeline:
    def __init__(self, camera_clock: CameraClock, get_wall_time: Callable[[], float]) -> None:
        self.camera_clock = camera_clock
        self.latest_arrival_time = -math.inf
        """When a relay last reported a file of an object whose manifest had not arrived."""
        self._get_wall_time = get_wall_time
        self._readouts: ReadoutTracker[tuple[ObjectKey, float]] = ReadoutTracker()
        """By object and the camera's readout time, because several exposures can be declared under one ID."""
        self._latest_readouts: ReadoutTracker[tuple[ObjectKey, float]] = ReadoutTracker()
        self._stage_times: OrderedDict[ObjectKey, dict[Stage, float]] = OrderedDict()
        self._change_times: OrderedDict[ObjectKey, float] = OrderedDict()
        self._log_limit = RateLimit(_LOG_INTERVAL_S, _LOG_BURST_COUNT)
        self.pending: dict[Stage, SequenceSet] = {"receipt": EMPTY_SEQUENCES, "saved": EMPTY_SEQUENCES}
        """The newest manifests that have not reached each stage that follows from reports and inventories."""
        self._pending_keys = {stage: OrderedDict[SequenceNumber, ObjectKey]() for stage in self.pending}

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

    def get_manifest_age(self, manifest: Manifest, now: float) -> float | None:
        exposure = manifest.exposure
        return self.get_monotonic_age(manifest.object_key, exposure.instrument, exposure.readout_time, now)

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
        if (stage_times := self._stage_times.get(key)) is None:
            stage_times = self._stage_times[key] = {}
            if len(self._stage_times) > MAX_TRACKED_OBJECTS:
                self._change_times.pop(self._stage_times.popitem(last=False)[0], None)
        if stage not in stage_times:
            stage_times[stage] = now
            self._change_times.setdefault(key, now)
            level = logging.INFO if self._log_limit.admit_event(now) else logging.DEBUG
            if logger.isEnabledFor(level):
                logger.log(level, "%s reached stage %s", key, stage, extra={"image_id": key.object_id})

    def has_recorded_stage(self, key: ObjectKey, stage: Stage) -> bool:
        return stage in self._stage_times.get(key, ())

    def record_manifest(self, manifest: Manifest, now: float) -> None:
        self.record_stage(manifest.object_key, "manifest", now)
        for stage, keys in self._pending_keys.items():
            keys[manifest.sequence] = manifest.object_key
            self.pending[stage] = self.pending[stage].with_number(manifest.sequence)
            if len(keys) > _MAX_PENDING_OBJECTS:
                self.pending[stage] = self.pending[stage].without_number(keys.popitem(last=False)[0])

    def record_pending_stage(self, stage: Stage, sequences: SequenceSet, now: float) -> None:
        """Record that `sequences` have reached `stage`."""
        if reached := self.pending[stage] & sequences:
            self.pending[stage] -= reached
            for sequence in reached:
                self.record_stage(self._pending_keys[stage].pop(sequence), stage, now)

    def record_file_arrival(self, key: ObjectKey, now: float) -> None:
        self.record_stage(key, "first_file", now)
        stage_times = self._stage_times[key]
        if "manifest" not in stage_times:
            self.latest_arrival_time = now
        if "receipt" not in stage_times:
            stage_times["last_file"] = now
            self._change_times.setdefault(key, now)

    def take_changed_keys(self, until: float, max_count: int) -> list[ObjectKey]:
        """Return objects whose stage times have changed since they were last returned, first by `until`."""
        changes = itertools.takewhile(lambda change: change[1] <= until, self._change_times.items())
        keys = [key for key, _ in itertools.islice(changes, max_count)]
        for key in keys:
            del self._change_times[key]
        return keys

    def list_events(self, key: ObjectKey, exposure: Exposure, now: float) -> list[StageEvent]:
        readout = now - self.estimate_age(key, exposure, now)
        events = [StageEvent(stage, time - readout) for stage, time in self._stage_times.get(key, {}).items()]
        return sorted(events, key=lambda event: event.age_s)
