"""Derives, in the main process, the arrivals that every worker enters in its gateway.arrival_log."""

import math
import time

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.state import Arrival, GatewayState, ServedBatch
from polaris_relay.model.sequence import SequenceSet

_MAX_CURRENT_BACKLOG = 256
_CATCH_UP_MARGIN_S = 1.0


class ArrivalTracker:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._state = GatewayState()
        self._catch_up_time = -math.inf

    def list_arrivals(self, state: GatewayState, fresh_batches: list[ServedBatch]) -> list[Arrival]:
        """Return the batches that `state` has gained since the previous call.

        A gateway that catches up fetches the newest batches first, so the late ones are then omitted, and
        replays send them in sequence order. Batches of programs do not count there, as they may be hidden.
        """
        previous, self._state, now = self._state, state, time.monotonic()
        arrivals = [
            Arrival(
                batch.sequence,
                batch.load_monotonic,
                batch.readout_monotonic + self._config.get_deadline_s(batch.instrument),
            )
            for batch in sorted(fresh_batches, key=lambda batch: batch.sequence)
        ]
        if arrivals:
            now = min(arrival.arrival_monotonic for arrival in arrivals)
        backlog = state.known - previous.held - SequenceSet.from_numbers(item.sequence for item in arrivals)
        if (is_long := len(backlog) > _MAX_CURRENT_BACKLOG) and state.program_epochs:
            program_epochs = frozenset().union(*state.program_epochs.values())
            is_long = len(backlog.omit_epochs(program_epochs)) > _MAX_CURRENT_BACKLOG
        if is_long or not previous.is_ready:
            self._catch_up_time = now + _CATCH_UP_MARGIN_S
        if now < self._catch_up_time:
            return arrivals
        return [*(Arrival(sequence, now, None) for sequence in backlog & state.held), *arrivals]
