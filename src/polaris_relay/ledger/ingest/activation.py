"""Keeps the active pipeline version the same on all of the summit's ledger replicas.

Invariant: the activation with the highest time wins. Each replica repeats the newest one that it knows,
and a new activation is confirmed only when a majority of the replicas has stored it.
"""

import math

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.pipelines import ACTIVE_PIPELINE_KEY, PipelineSelector
from polaris_relay.protocol.ingest_messages import PipelineUpdate

_TIME_KEY = "pipeline-activation-time"
_UPDATE_INTERVAL_S = 0.5
_NO_ACTIVATION = PipelineUpdate(-math.inf, "")


def _get_order(update: PipelineUpdate) -> tuple[float, str]:
    return update.activation_time, update.pipeline_id


class ActivationExchange:
    def __init__(self, context: LedgerContext, pipelines: PipelineSelector) -> None:
        self._context = context
        self._pipelines = pipelines
        self._newest = _NO_ACTIVATION
        if stored := context.catalog.list_state(ACTIVE_PIPELINE_KEY):
            # Release 0.3.0 stored no time.
            activation_time = float(context.catalog.list_state(_TIME_KEY).get(_TIME_KEY, 0))
            self._newest = PipelineUpdate(activation_time, stored[ACTIVE_PIPELINE_KEY].decode())
        self._sibling_updates: dict[str, PipelineUpdate] = {}
        self._send_time = -math.inf

    @property
    def has_sibling_updates(self) -> bool:
        """Whether this process has an update from a sibling, if there is one, and from each live one."""
        siblings, peers = self._context.replicas.siblings, self._context.view.responsive_peers
        has_majority = bool(self._sibling_updates) or not siblings
        return has_majority and all(name in self._sibling_updates for name in siblings if name in peers)

    @property
    def is_replicated(self) -> bool:
        """Whether a majority of the replicas, and each one that answers, has the newest activation."""
        siblings, peers = self._context.replicas.siblings, self._context.view.responsive_peers
        holders = {name for name, update in self._sibling_updates.items() if update == self._newest}
        return (bool(holders) or not siblings) and peers.intersection(siblings) <= holders

    def activate_pipeline(self, pipeline_id: str) -> None:
        self._pipelines.activate_pipeline(pipeline_id)
        activation_time = max(self._context.get_wall_time(), self._newest.activation_time + 1)
        self._store_activation(PipelineUpdate(activation_time, pipeline_id))

    def handle_update(self, sibling: str, update: PipelineUpdate) -> None:
        if sibling not in self._sibling_updates or _get_order(update) < _get_order(self._newest):
            self._send_time = -math.inf
        self._sibling_updates[sibling] = update
        if _get_order(update) > _get_order(self._newest):
            self._store_activation(update)

    def handle_tick(self, now: float) -> None:
        if now >= self._send_time:
            self._send_time = now + _UPDATE_INTERVAL_S
            for sibling in self._context.replicas.siblings:
                self._context.outbox.send(sibling, self._newest)

    def _store_activation(self, update: PipelineUpdate) -> None:
        self._newest, self._send_time = update, -math.inf
        self._context.catalog.put_state(ACTIVE_PIPELINE_KEY, update.pipeline_id.encode())
        self._context.catalog.put_state(_TIME_KEY, repr(update.activation_time).encode())
