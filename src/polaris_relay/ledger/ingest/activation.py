"""Confirms a pipeline activation at the summit. `PipelineSelector` stores and orders activations.

Invariant: a new activation is confirmed only when a majority of the summit's replicas and both processing
sites have it.
"""

import math

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.protocol.ingest_messages import PipelineUpdate
from polaris_relay.protocol.timers import get_next_period_time

_UPDATE_INTERVAL_S = 0.5


class ActivationExchange:
    def __init__(self, context: LedgerContext, pipelines: PipelineSelector) -> None:
        self._context = context
        self._pipelines = pipelines
        self._sibling_updates: dict[str, PipelineUpdate] = {}
        self._send_time = -math.inf

    @property
    def _newest(self) -> PipelineUpdate:
        return PipelineUpdate(*self._pipelines.activation)

    @property
    def has_sibling_updates(self) -> bool:
        """Whether this process has an update from a sibling, if there is one, and from each live one."""
        siblings, peers = self._context.replicas.siblings, self._context.view.responsive_peers
        has_majority = bool(self._sibling_updates) or not siblings
        return has_majority and all(name in self._sibling_updates for name in siblings if name in peers)

    @property
    def is_replicated(self) -> bool:
        """Whether both processing sites, most replicas and each one that answers have the activation."""
        siblings, peers = self._context.replicas.siblings, self._context.view.responsive_peers
        holders = {name for name, update in self._sibling_updates.items() if update == self._newest}
        has_majority = bool(holders) or not siblings
        return has_majority and peers.intersection(siblings) <= holders and self._pipelines.is_distributed

    def activate_pipeline(self, pipeline_id: str) -> None:
        self._pipelines.activate_pipeline(pipeline_id)
        self._send_time = -math.inf

    def handle_update(self, sibling: str, update: PipelineUpdate) -> None:
        if sibling not in self._sibling_updates or update != self._newest:
            self._send_time = -math.inf
        self._sibling_updates[sibling] = update
        self._pipelines.merge_activation((update.activation_time, update.pipeline_id))

    def handle_tick(self, now: float) -> None:
        if now >= self._send_time:
            self._send_time = get_next_period_time(now, _UPDATE_INTERVAL_S)
            for sibling in self._context.replicas.siblings:
                self._context.outbox.send(sibling, self._newest)
