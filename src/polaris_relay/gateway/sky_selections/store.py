"""A stream worker's access to the cached sky selections: it receives uploads, and opens them for streams.

Invariants:
- A token can use only the selections that it has uploaded.
- An upload that the disk does not take goes to the RAM disk, so a full disk refuses no subscriber.
- All work is charged to the token. Decoding runs in the scheduler's slices, and disk access in threads.
- A token has one upload and one opening in progress in a worker, and an upload holds one segment in memory.
"""

import asyncio
import contextlib
import re
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from aiohttp import StreamReader, web
from blake3 import blake3
from xxhash import xxh3_128_digest

from polaris_relay.gateway.limits import check_queue_length
from polaris_relay.gateway.scheduler import Account, Steps, WorkScheduler
from polaris_relay.gateway.sky_selections.files import MemoryDirectory, SelectionDirectory, SelectionWriter
from polaris_relay.gateway.sky_selections.segments import RegionSegment, WatchlistSegment, encode_segment
from polaris_relay.gateway_api.sky_selections import (
    MAX_DOCUMENT_BYTES,
    MAX_ROW_COUNT,
    SelectionKind,
    UploadReply,
)
from polaris_relay.model.errors import (
    CorruptDataError,
    InvalidInputError,
    MissingSelectionError,
    RetryableError,
)
from polaris_relay.runtime.durable import convert_os_error
from polaris_relay.security.tokens import TokenClaims

T = TypeVar("T")

_CHUNK_BYTES = 128 * 1024
_SEGMENT_BYTES = 1024**2
_SEGMENT_LINES = 10_000
_MAX_LINE_BYTES = 4096
_READ_TIMEOUT_S = 30.0


class OpenSelection:
    """A selection whose file is mapped, and exempt from eviction, for as long as this object exists."""

    def __init__(self, kind: SelectionKind, digest: str, segments: list[memoryview]) -> None:
        """Reads every byte of `segments`, so call it in a thread."""
        self.digest = digest
        self.is_corrupt = False
        self._checksums = [(segment, xxh3_128_digest(segment)) for segment in segments]
        segment_type = WatchlistSegment if kind is SelectionKind.WATCHLIST else RegionSegment
        self.segments: list[Any] = list(map(segment_type, segments))

    def verify_segments(self) -> Steps[None]:
        """Raises CorruptDataError if the mapped file has changed. The kernel may reread it at any time."""
        for segment, checksum in self._checksums:
            if xxh3_128_digest(segment) != checksum:
                self.is_corrupt = True
                raise CorruptDataError(
                    f"this gateway's copy of watch list or region {self.digest} is corrupt"
                )
            yield


class SelectionStore:
    def __init__(self, data_directory: Path, scheduler: WorkScheduler) -> None:
        self._disk = SelectionDirectory(data_directory / "sky-selections")
        self._memory = MemoryDirectory(data_directory)
        self._scheduler = scheduler
        self._selections: WeakValueDictionary[tuple[str, str], OpenSelection] = WeakValueDictionary()
        self._locks: defaultdict[Account, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._waiting_counts: Counter[Account] = Counter()

    async def open_selections(
        self, claims: TokenClaims, parameters: Mapping[str, str]
    ) -> list[OpenSelection | None]:
        """Return the watch list and the region that a request's `parameters` name, or None for each."""
        return [
            await self.open_selection(claims, kind, parameters[kind]) if kind in parameters else None
            for kind in (SelectionKind.WATCHLIST, SelectionKind.REGION)
        ]

    async def open_selection(self, claims: TokenClaims, kind: SelectionKind, digest: str) -> OpenSelection:
        """Raises MissingSelectionError unless the token has uploaded the selection to this gateway."""
        if not re.fullmatch("[0-9a-f]{64}", digest):
            raise InvalidInputError(
                f"invalid {kind} {digest[:80]!r}: expected the digest that POST {kind.upload_path} returned"
            )
        name = f"{digest}.{kind}"
        async with self._acquire_account(claims, is_bulk=False) as account:
            if (selection := self._selections.get((claims.token_id, name))) and not selection.is_corrupt:
                return selection
            segments = await _run_in_thread(account, partial(self._map_segments, claims, name))
            if segments is None:
                raise MissingSelectionError(
                    f"this gateway lacks {kind} {digest}: upload it with POST {kind.upload_path}"
                )
            selection = await _run_in_thread(account, partial(OpenSelection, kind, digest, segments))
            self._selections[claims.token_id, name] = selection
            return selection

    async def receive_upload(
        self, claims: TokenClaims, kind: SelectionKind, body: StreamReader
    ) -> UploadReply:
        async with self._acquire_account(claims, is_bulk=True) as account:
            writer = SelectionWriter(claims, self._disk, self._memory)
            try:
                reply = await _write_segments(kind, body, writer, account)
                await _run_in_thread(account, partial(writer.commit_file, f"{reply.digest}.{kind}"))
            finally:
                await asyncio.shield(asyncio.to_thread(writer.close))
        return reply

    def _map_segments(self, claims: TokenClaims, name: str) -> list[memoryview] | None:
        with contextlib.suppress(OSError):
            if segments := self._disk.map_segments(claims, name):
                return segments
        return self._memory.map_segments(claims, name)

    @contextlib.asynccontextmanager
    async def _acquire_account(self, claims: TokenClaims, *, is_bulk: bool) -> AsyncIterator[Account]:
        account = self._scheduler.get_account(claims, is_bulk=is_bulk)
        check_queue_length(claims, self._waiting_counts[account])
        self._waiting_counts[account] += 1
        try:
            async with self._locks[account]:
                yield account
        finally:
            self._waiting_counts[account] -= 1


async def _run_in_thread(account: Account, function: Callable[[], T]) -> T:
    """Wait for a slice of `account`, call `function` in a thread, and charge its CPU time."""

    def measure_call() -> tuple[T, float]:
        start_cpu_s = time.thread_time()
        return function(), time.thread_time() - start_cpu_s

    await account.run_call(lambda: None)
    try:
        result, cpu_s = await asyncio.to_thread(measure_call)
    except OSError as error:
        raise convert_os_error(error, "a watch list or region") from error
    account.budget.charge_time(cpu_s, time.monotonic())
    return result


async def _read_chunk(body: StreamReader) -> bytes:
    """Return _CHUNK_BYTES unless the body ends, so that segments do not depend on the network's timing."""
    try:
        async with asyncio.timeout(_READ_TIMEOUT_S):
            return await body.readexactly(_CHUNK_BYTES)
    except asyncio.IncompleteReadError as error:
        return error.partial
    except (TimeoutError, ConnectionError) as error:
        raise RetryableError(
            f"the upload sent under {_CHUNK_BYTES} bytes in {_READ_TIMEOUT_S:g} s"
        ) from error
    except web.RequestPayloadError as error:
        raise InvalidInputError(f"undecodable request body: {error}") from error


async def _write_segments(
    kind: SelectionKind, body: StreamReader, file: SelectionWriter, account: Account
) -> UploadReply:
    digest, remainder = blake3(), b""
    lines: list[bytes] = []
    size_bytes = encoded_bytes = line_count = row_count = 0
    while True:
        chunk = await _read_chunk(body)
        is_last = len(chunk) < _CHUNK_BYTES
        digest.update(chunk)
        size_bytes += len(chunk)
        lines += await account.run_call(partial(bytes.split, remainder + chunk, b"\n"))
        remainder = b"" if is_last and lines[-1] else lines.pop()
        if len(remainder) > _MAX_LINE_BYTES:
            line_number = line_count + len(lines) + 1
            raise InvalidInputError(f"invalid {kind}: line {line_number} exceeds {_MAX_LINE_BYTES} bytes")
        if size_bytes > MAX_DOCUMENT_BYTES or line_count + len(lines) > MAX_ROW_COUNT:
            raise InvalidInputError(
                f"a {kind} has at most {MAX_ROW_COUNT:,} lines and {MAX_DOCUMENT_BYTES >> 20} MiB"
            )
        if is_last or len(lines) >= _SEGMENT_LINES or size_bytes - encoded_bytes >= _SEGMENT_BYTES:
            segment, segment_rows = await account.run_steps(encode_segment(kind, lines, line_count + 1))
            if segment:
                await _run_in_thread(account, partial(file.append_segment, segment))
            line_count, row_count = line_count + len(lines), row_count + segment_rows
            lines, encoded_bytes = [], size_bytes
        if is_last:
            break
    if not row_count:
        raise InvalidInputError(f"the {kind} has no rows")
    return UploadReply(digest.hexdigest(), row_count)
