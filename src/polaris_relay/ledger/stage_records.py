"""Keeps the stage times of each object across restarts of a ledger.

A row is written at most once in _WRITE_INTERVAL_S, so that no stage costs a sync, and is read only when its
object changes or is asked for. A crash loses the stages of the last interval.
"""

import contextlib
import math

import msgspec

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.api import StageEvent
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Exposure

_WRITE_INTERVAL_S = 1.0
_MAX_ROWS_PER_TICK = 32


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
        keys = self._context.timeline.take_changed_keys(_MAX_ROWS_PER_TICK)
        if len(keys) < _MAX_ROWS_PER_TICK:
            self._write_time = now + _WRITE_INTERVAL_S
        for key in keys:
            # The arrival of the first manifest is a change too.
            for manifest in self._manifests.list_manifests(key)[:1]:
                events = self.list_events(key, manifest.exposure, now)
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
