"""Follows a site's arrivals feed, and optionally keeps a verified copy of its files. See docs/arrivals.md."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from polaris_relay.client.blocking import AsyncClient, BlockingClient, create_blocking_method
from polaris_relay.client.connections import Request
from polaris_relay.client.operations.arrival_files import ArrivalFetcher
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscription.cursor_file import CursorFile
from polaris_relay.client.subscription.full_disk import write_output
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.model.arrivals import (
    ARRIVALS_PATH,
    Arrival,
    ArrivalPage,
    ArrivalRequest,
    Start,
    decode_cursor,
    encode_cursor,
)
from polaris_relay.model.errors import (
    NODE_ERRORS,
    InvalidInputError,
    NotFoundError,
    PolarisError,
    RetryableError,
    merge_node_errors,
)
from polaris_relay.model.sequence import SequenceNumber, SequenceSet

logger = logging.getLogger(__name__)

INCOMPLETE_TIMEOUT_S = 10.0
"""Without `follow`, the time for which no ledger may give a complete answer."""
_WAIT_S = 5.0
_HEALTH_CHECK_INTERVAL_S = 1.0
_RETRY_DELAY_S = 0.5
_FETCH_RETRY_DELAY_S = 10.0


class _PendingArrival(NamedTuple):
    arrival: Arrival
    sequences: list[SequenceNumber]
    fetch: "asyncio.Task[None] | None"


class AsyncArrivalFeed(AsyncClient):
    """Iterate to get an Arrival for each image that `site` holds, and again when files are added.

    An arrival counts as processed when the next is requested, or after `commit_cursor`. `selection` has the
    fields of ArrivalSelection. With `follow`, iteration retries every RetryableError and never ends.
    """

    def __init__(
        self,
        config: ClusterConfig | Path | str,
        site: str,
        *,
        start: Start | None = None,
        cursor: str | None = None,
        cursor_file: Path | str | None = None,
        follow: bool = True,
        fetch: Path | str | None = None,
        checksums: Collection[str] = (),
        **selection: str | None,
    ) -> None:
        config = config if isinstance(config, ClusterConfig) else load_config(config)
        if site not in config.sites:
            raise InvalidInputError(f"unknown site {site!r}; {suggest_choice(site, list(config.sites))}")
        if checksums and fetch is None:
            raise InvalidInputError("checksums are computed from the fetched files, so they need fetch")
        if cursor is not None and cursor_file is not None:
            raise InvalidInputError("expected either cursor or cursor_file")
        try:
            fields = {"start": start, "selection": selection, "wait_s": _WAIT_S * follow}
            self._request = msgspec.convert(fields, ArrivalRequest)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid start or selection: {error}") from error
        self._follow, self._ledgers = follow, deque(config.list_ledgers(site))
        self._client = AsyncOperatorClient(config)
        self._fetcher = None if fetch is None else ArrivalFetcher(self._client, site, Path(fetch), checksums)
        self._cursor_file = None if cursor_file is None else CursorFile(cursor_file)
        self._page_cursor = self._saved_cursor = cursor
        self._pending: deque[_PendingArrival] = deque()
        """The unprocessed arrivals of the last page."""
        self._is_first_returned = self._is_open = self._is_exhausted = False
        self._unfetched: list[SequenceNumber] = []
        """The manifests of the arrivals that could not be fetched. They are requested again later."""
        self._fetch_error: RetryableError | None = None
        self._fetch_retry_time = self._incomplete_time = math.inf
        self.flush_output: Callable[[], Awaitable[None]] | None = None
        """Awaited before each write of the cursor file, to make the processed arrivals' results durable."""

    @property
    def cursor(self) -> str | None:
        """Resumes after the processed arrivals. None before the first reply."""
        pending = (sequence for item in self._pending for sequence in item.sequences)
        return self._rewind_cursor([*self._unfetched, *pending])

    async def commit_cursor(self) -> None:
        """Count the last returned arrival as processed, and write the cursor file."""
        self._finish_arrival()
        await self._save_cursor()

    async def close(self) -> None:
        fetches = [item.fetch for item in self._pending if item.fetch]
        for fetch in fetches:
            fetch.cancel()
        await asyncio.gather(*fetches, return_exceptions=True)
        await self._client.close()
        if self._is_open and self._cursor_file:
            try:
                await self._save_cursor()
            finally:
                self._cursor_file.release_lock()
        self._is_open = False

    async def __aiter__(self) -> AsyncIterator[Arrival]:
        while arrival := await self.read_arrival():
            yield arrival

    async def read_arrival(self) -> Arrival | None:
        """Return None at the end, unless `follow` is set. Raises RetryableError if images may be missing."""
        self._open_cursor_file()
        self._finish_arrival()
        while True:
            while self._pending:
                if await self._wait_for_files(self._pending[0]):
                    self._is_first_returned = True
                    return self._pending[0].arrival
                self._unfetched += self._pending.popleft().sequences
            await write_output(self._save_cursor, "the cursor", waits_for_space=self._follow)
            if self._is_exhausted:
                if self._fetch_error:
                    raise RetryableError(f"some images were not fetched: {self._fetch_error}")
                return None
            await self._read_page()

    def _open_cursor_file(self) -> None:
        if not self._is_open and self._cursor_file:
            self._cursor_file.acquire_lock()
            self._page_cursor = self._saved_cursor = self._cursor_file.read_content()[0]
        if not self._is_open and self._page_cursor is not None:
            decode_cursor(self._page_cursor, self._request.selection)
        self._is_open = True

    def _finish_arrival(self) -> None:
        if self._is_first_returned:
            self._pending.popleft()
        self._is_first_returned = False

    def _rewind_cursor(self, sequences: list[SequenceNumber]) -> str | None:
        if self._page_cursor is None or not sequences:
            return self._page_cursor
        cursor = decode_cursor(self._page_cursor, self._request.selection)
        cursor.examined -= SequenceSet.from_numbers(sequences)
        return encode_cursor(cursor)

    async def _save_cursor(self) -> None:
        if self._cursor_file and (cursor := self.cursor) and cursor != self._saved_cursor:
            if self.flush_output:
                await self.flush_output()
            self._cursor_file.write_content(cursor, ())
            self._saved_cursor = cursor

    async def _wait_for_files(self, item: _PendingArrival) -> bool:
        """An image without a reachable copy must not hold up the others."""
        try:
            if item.fetch:
                await asyncio.shield(item.fetch)
        except RetryableError as error:
            logger.warning("cannot fetch image %s now: %s", item.arrival.image_id, error)
            self._fetch_error = error
            self._fetch_retry_time = min(self._fetch_retry_time, time.monotonic() + _FETCH_RETRY_DELAY_S)
            return False
        return True

    async def _read_page(self) -> None:
        if self._follow and time.monotonic() >= self._fetch_retry_time:
            self._page_cursor, self._unfetched, self._fetch_retry_time = self.cursor, [], math.inf
        page = await self._request_page()
        self._page_cursor = page.cursor
        if page.has_more or not page.incomplete_reason:
            self._incomplete_time = math.inf
        self._is_exhausted = not (self._follow or page.has_more or page.incomplete_reason)
        for arrival, sequences in zip(page.arrivals, page.sequences, strict=True):
            fetch = asyncio.create_task(self._fetcher.fetch_files(arrival)) if self._fetcher else None
            self._pending.append(_PendingArrival(arrival, sequences, fetch))
        if self._saved_cursor is None:  # A restart must not choose a later start.
            await write_output(self._save_cursor, "the cursor", waits_for_space=self._follow)

    async def _request_page(self) -> ArrivalPage:
        """Ask the ledgers in turn, until one has made progress or knows that there is none to make."""
        body = msgspec.structs.replace(self._request, cursor=self._page_cursor)
        request, connections = Request.with_json("POST", ARRIVALS_PATH, body, None), self._client.connections
        self._incomplete_time, logged_message = min(self._incomplete_time, time.monotonic()), None
        while True:
            errors: list[PolarisError] = []
            for ledger in list(self._ledgers):
                task = asyncio.create_task(connections.request_json(ledger, request, ArrivalPage))
                try:
                    page = await connections.wait_while_healthy(ledger, task, _HEALTH_CHECK_INTERVAL_S)
                except NotFoundError:
                    errors.append(RetryableError(f"{ledger} has no arrivals feed; upgrade it"))
                except NODE_ERRORS as error:
                    errors.append(error)
                else:
                    if page.arrivals or page.has_more or not page.incomplete_reason or body.cursor is None:
                        return page
                    errors.append(
                        RetryableError(f"{ledger}: the list may be incomplete: {page.incomplete_reason}")
                    )
                self._ledgers.rotate(-1)
            merged = merge_node_errors(errors)
            is_expired = not self._follow and time.monotonic() >= self._incomplete_time + INCOMPLETE_TIMEOUT_S
            if is_expired or not isinstance(merged, RetryableError):
                raise merged
            if self._follow and logged_message != str(merged):
                logger.warning("%s; retrying", logged_message := str(merged))
            await asyncio.sleep(_RETRY_DELAY_S)


class ArrivalFeed(BlockingClient[AsyncArrivalFeed]):
    """The synchronous form of AsyncArrivalFeed, with the same arguments."""

    def __init__(self, config: ClusterConfig | Path | str, site: str, **options: Any) -> None:
        super().__init__(AsyncArrivalFeed(config, site, **options))

    read_arrival = create_blocking_method(AsyncArrivalFeed.read_arrival)
    commit_cursor = create_blocking_method(AsyncArrivalFeed.commit_cursor)

    @property
    def cursor(self) -> str | None:
        return self._async_client.cursor

    def __iter__(self) -> Iterator[Arrival]:
        return iter(self.read_arrival, None)
