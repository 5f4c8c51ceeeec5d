"""Keeps the stage times of each object across restarts of a ledger.

A row is written _WRITE_DELAY_S after its first change, so that no stage costs a sync and most objects cost
one write. A crash loses the stages since then.
"""

import contextlib
import math

import msgspec

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.api import StageEvent
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.timers import get_next_period_time

_WRITE_DELAY_S = 1.0
_MAX_ROWS_PER_TICK = 128


def _format_key(key: ObjectKey) -> str:
    """No ID has a slash, so this is no prefix of another object's key."""
    return f"stages/{key}/"


class StageRecords:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex) -> None:
        self._context = context
        self._manifests = manifests
        self._write_time = -math.inf

    def handle_tick(self, now: float) -> None:
        if now < self._write_time:
            return
        timeline = self._context.timeline
        keys = timeline.take_changed_keys(now - _WRITE_DELAY_S, _MAX_ROWS_PER_TICK)
        if len(keys) < _MAX_ROWS_PER_TICK:
            self._write_time = get_next_period_time(now, self._context.period_s)
        for key in keys:
            # The arrival of the first manifest is a change too.
            if manifests := self._manifests.list_manifests(key):
                is_new = len(manifests) == 1 and timeline.has_recorded_stage(key, "manifest")
                events = (timeline if is_new else self).list_events(key, manifests[0].exposure, now)
                self._context.catalog.put_state(_format_key(key), msgspec.msgpack.encode(events))

    def list_events(self, key: ObjectKey, exposure: Exposure, now: float) -> list[StageEvent]:
        """A stored time prevails, because a restarted ledger sees some stages again."""
        events = {event.stage: event for event in self._context.timeline.list_events(key, exposure, now)}
        for record in self._context.catalog.list_state(_format_key(key)).values():
            with contextlib.suppress(msgspec.DecodeError):
                stored = {
                    event.stage: event for event in msgspec.msgpack.decode(record, type=list[StageEvent])
                }
                if "last_file" in events and "receipt" not in stored:
                    stored.pop("last_file", None)
                events |= stored
        return sorted(events.values(), key=lambda event: event.age_s)
