"""A stream worker's access to the histories of batches. Only a filter that names `history.*` uses it."""

import asyncio
import contextlib
import math
import pickle
import time
from collections.abc import Iterable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.cache import LoadingCache
from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.history_values import AlertPositions, History
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import GatewayState
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.runtime.query_process import send_query
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.security.access import Principal

if TYPE_CHECKING:
    from polaris_relay.gateway.worker_state import WorkerState

_CACHE_BYTES = 8 * 1024**2
_MAX_AGE_S = 5.0
_MAX_BULK_SLOTS = 4
_TIMEOUT_S = 60.0
_PREPARATION_INTERVAL_S = 60.0


class HistoryKey(NamedTuple):
    """Requests with equal keys share one history. It is computed again when the gateway has more batches."""

    sequence: SequenceNumber
    principal: Principal
    held_count: int
    time_interval: int


class HistoryRequest(NamedTuple):
    key: HistoryKey
    image_id: str
    readout_time: float
    exposure_index: int
    positions: AlertPositions
    held: SequenceSet
    is_fresh: bool
    is_overloaded: bool
    """Whether the worker delays its streams. Searches beyond their budget then yield."""


def get_history_size(history: History) -> int:
    return 1024 + sum(values.nbytes for values in history)


class HistoryClient:
    def __init__(self, worker: "WorkerState") -> None:
        self._worker = worker
        self.bulk_slots = asyncio.Semaphore(_MAX_BULK_SLOTS)
        """Bulk work that needs a history holds one of these in place of the scheduler's slots."""
        self._cache = LoadingCache[HistoryKey, tuple[History, str]](
            _CACHE_BYTES, lambda item: get_history_size(item[0])
        )
        self._tasks = TaskSet()
        self._preparation_time = -math.inf

    def request_preparation(self) -> None:
        """Have the query process load its loop and write its cache while a new stream waits for a batch."""
        if (now := time.monotonic()) > self._preparation_time + _PREPARATION_INTERVAL_S:
            self._preparation_time = now
            self._tasks.start_task(self._prepare_histories())

    async def _prepare_histories(self) -> None:
        with contextlib.suppress(PolarisError):  # The first history reports it.
            address = await self._worker.backend.call_method(GatewayBackend.get_history_address)
            async with send_query(address, "prepare_histories"):
                pass

    async def bind_selector(self, selector: AlertSelector, batches: Iterable[EncodedBatch]) -> AlertSelector:
        """Return `selector` with the present histories of `batches`. A failure has status 503."""
        if not selector.needs_history:
            return selector
        state, time_interval = self._worker.state, int(time.monotonic() // _MAX_AGE_S)
        histories = {}
        for batch in batches:
            if batch.alert_count:
                principal = selector.batch_selection.principal
                key = HistoryKey(batch.served.sequence, principal, len(state.held), time_interval)
                histories[key.sequence] = await self._cache.get_value(
                    key, partial(self._fetch_history, key, batch, state)
                )
        return selector.bind_histories(histories)

    async def _fetch_history(
        self, key: HistoryKey, batch: EncodedBatch, state: GatewayState
    ) -> tuple[History, str]:
        """All batches of a round have one `state`, so only the first waits for the store's commit."""
        positions = AlertPositions.from_columns(batch.columns)
        request = HistoryRequest(
            key,
            batch.batch.image_id,
            batch.served.readout_time,
            batch.served.exposure_index,
            positions,
            state.held,
            key.sequence in state.fresh,
            self._worker.is_overloaded,
        )
        try:
            address = await self._worker.backend.call_method(GatewayBackend.get_history_address)
            async with asyncio.timeout(_TIMEOUT_S), send_query(address, "find_history", request) as reply:
                history: History = pickle.loads(await reply.read())
        except (RetryableError, TimeoutError) as error:  # A stream would retry silently at this gateway.
            raise PolarisError(f"cannot compute the history of a batch: {str(error) or 'timeout'}") from error
        return history, history.compute_digest()
