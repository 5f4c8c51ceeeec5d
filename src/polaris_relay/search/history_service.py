"""Answers the stream workers' requests for histories, and finds out which of them are complete."""

import asyncio
import contextlib
import math
import time
from functools import partial

import aiohttp
import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.cache import LoadingCache
from polaris_relay.gateway.histories import HistoryKey, HistoryRequest, get_history_size
from polaris_relay.gateway.history_values import History
from polaris_relay.gateway.scheduler import Computation
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.gateway_messages import PENDING_IMAGES_PATH
from polaris_relay.search.histories import HistoryFinder, HistoryLookup
from polaris_relay.search.sources import compute_exposure_key
from polaris_relay.security.access import Principal
from polaris_relay.security.credentials import create_client_context
from polaris_relay.storage.readers import BatchReader

_CACHE_BYTES = 32 * 1024**2
_STORE_TIMEOUT_S = 2.0
"""A batch that the gateway has not stored by then counts as pending."""
_STORE_INTERVAL_S = 0.02
_LEDGER_TIMEOUT = aiohttp.ClientTimeout(total=3.0, connect=1.0)
_PREPARATION_DELAY_S = 1.0
"""By then the batch is stored, and its subscribers have it."""
_FRESH_SLICE_S = 0.1
_REPLAY_SLICE_S = 0.005
"""Searches and replays take slices of this length in turn, so a fresh batch gets most of the CPU time."""


class HistoryService:
    def __init__(self, config: ClusterConfig, node_name: str, finder: HistoryFinder) -> None:
        self._config = config
        self._finder = finder
        self._context = create_client_context(config, node_name)
        names = config.list_ledgers(config.nodes[node_name].site)
        ledgers = (
            config.nodes[name] for name in names or config.list_ledgers(config.get_site(SiteRole.PRIMARY))
        )
        self._ledger_urls = [msgspec.structs.replace(ledger, public_host=None).url for ledger in ledgers]
        self._session = aiohttp.ClientSession(timeout=_LEDGER_TIMEOUT, raise_for_status=True)
        self._histories = LoadingCache[HistoryKey, History](_CACHE_BYTES, get_history_size)
        self._replay_lock = asyncio.Lock()

    async def get_history(self, request: HistoryRequest) -> History:
        return await self._histories.get_value(request.key, partial(self._compute_history, request))

    async def prepare_histories(self) -> None:
        """Do the work of a first history that does not depend on its batch."""
        await asyncio.to_thread(self._finder.start_use)
        async with self._replay_lock:
            for _ in self._finder.load_sources(self._read_stored()):
                await asyncio.sleep(0)

    async def _compute_history(self, request: HistoryRequest) -> History:
        sequence, principal, *_ = request.key
        async with contextlib.nullcontext() if request.is_fresh else self._replay_lock:
            stored = await self._wait_for_store(request.held.without_number(sequence))
            stored = stored.without_number(sequence)
            find_history = await self.create_lookup(stored, principal)
            key = compute_exposure_key(request.image_id, request.readout_time, request.exposure_index)
            computation = Computation(find_history(request.positions, request.readout_time, key))
            while not computation.is_done:
                await asyncio.sleep(0)
                computation.run_until(
                    time.monotonic() + (_FRESH_SLICE_S if request.is_fresh else _REPLAY_SLICE_S)
                )
        if request.is_fresh:
            asyncio.get_running_loop().call_later(_PREPARATION_DELAY_S, self._prepare_batch, sequence)
        return computation.get_result()

    def _prepare_batch(self, sequence: SequenceNumber) -> None:
        with contextlib.suppress(RetryableError):  # The next history reports it.
            if sequence in self._read_stored():
                self._finder.prepare_batch(sequence)

    def _read_stored(self) -> SequenceSet:
        with contextlib.closing(BatchReader(self._finder.directory)) as batches:
            return batches.read_durable_sequences()

    async def _wait_for_store(self, held: SequenceSet) -> SequenceSet:
        """Return the durable batches. A forced commit of the store would delay every stream's next batch."""
        deadline = time.monotonic() + _STORE_TIMEOUT_S
        while held - (stored := self._read_stored()) and time.monotonic() < deadline:
            await asyncio.sleep(_STORE_INTERVAL_S)
        return stored

    async def create_lookup(self, stored: SequenceSet, principal: Principal) -> HistoryLookup:
        selection = BatchSelection(None, principal, self._config)
        pending_time = await self._find_earliest_pending_time(stored, selection)
        return partial(self._finder.find_history, stored, selection, pending_time)

    async def _find_earliest_pending_time(self, stored: SequenceSet, selection: BatchSelection) -> float:
        """Return the earliest readout of a visible image outside `stored`, or -inf if no ledger can tell."""
        body = msgspec.json.encode(stored)
        for url in list(self._ledger_urls):
            try:
                async with self._session.post(
                    url + PENDING_IMAGES_PATH, data=body, ssl=self._context
                ) as reply:
                    exposures = msgspec.json.decode(await reply.read(), type=list[Exposure])
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                self._ledger_urls.sort(key=url.__eq__)  # The next request tries this ledger last.
            else:
                return min(
                    (item.readout_time for item in exposures if selection.matches(item)), default=math.inf
                )
        return -math.inf
