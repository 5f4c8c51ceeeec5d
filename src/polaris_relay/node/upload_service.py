"""A summit relay's side of sealing: it logs declarations and uploads, and reports them to its ledgers."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from cachetools import TTLCache

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.node.migration import find_unlogged_files
from polaris_relay.protocol.ingest_messages import (
    DeclarationQuery,
    DeclarationReport,
    ObjectClosed,
    UploadQuery,
    create_upload_report,
)
from polaris_relay.protocol.network import Envelope, Message, Priority
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.upload_log import LogEntry, UploadLog

logger = logging.getLogger(__name__)

_MAX_FAILING_OBJECTS = 1024
_REFUSAL_TTL_S = 10.0
"""Outlasts the delay after which a camera repeats a refused upload."""
_WRITE_ERROR_TTL_S = 3.0

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class UploadService:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        store: FileStore,
        send: Callable[[str, Message, Priority], None],
    ) -> None:
        node = config.nodes[node_name]
        self._ledgers = config.list_ledgers(node.site)
        self._keywords = config.keywords
        self._store = store
        self._send = send
        self._layout = StoreLayout(Path(node.data_directory))
        self._log = UploadLog(self._layout.root)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="upload-log")
        self._write_lock = asyncio.Lock()
        self._unwritten_entries: list[LogEntry] = []
        self._next_write: asyncio.Task[None] | None = None
        """The write that will take `_unwritten_entries`."""
        self._unreported_entries: dict[ObjectKey, list[LogEntry]] = {}
        self._running_requests: set[tuple[str, Message]] = set()
        self._failing_objects: TTLCache[ObjectKey, None] = TTLCache(_MAX_FAILING_OBJECTS, _WRITE_ERROR_TTL_S)
        self._refused_objects: TTLCache[ObjectKey, None] = TTLCache(_MAX_FAILING_OBJECTS, _REFUSAL_TTL_S)
        self._tasks = TaskSet()

    async def close(self) -> None:
        await self._tasks.close()
        async with self._write_lock:
            await self._run_in_thread(self._log.close)
        self._executor.shutdown()

    def log_upload(self, submission_id: bytes, file: FileKey) -> "asyncio.Task[None]":
        """Return the write that makes the entry durable. Uploads that overlap share it, and its sync."""
        self._unwritten_entries.append((submission_id, file))
        if self._next_write is None:
            self._next_write = asyncio.create_task(self._write_entries())
            # Marks the exception as retrieved, in case every upload fails before it waits for the write.
            self._next_write.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._next_write

    def report_upload(self, submission_id: bytes, file: FileKey) -> None:
        """Tell the ledgers that `file` is durable, ahead of their next query."""
        if not self._unreported_entries:
            asyncio.get_running_loop().call_soon(self._send_new_entries)
        self._unreported_entries.setdefault(file.object_key, []).append((submission_id, file))

    def record_write_error(self, file: FileKey, *, lacks_space: bool = False) -> None:
        (self._refused_objects if lacks_space else self._failing_objects)[file.object_key] = None

    def handle_message(self, envelope: Envelope) -> None:
        ledger, message = envelope.source, envelope.message
        is_request = isinstance(message, UploadQuery | DeclarationQuery | ObjectClosed)
        if is_request and ledger in self._ledgers and (ledger, message) not in self._running_requests:
            self._running_requests.add((ledger, message))
            self._tasks.start_task(self._handle_request(ledger, message))

    async def _run_in_thread(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)

    async def _write_entries(self) -> None:
        async with self._write_lock:
            entries, self._unwritten_entries, self._next_write = self._unwritten_entries, [], None
            await self._run_in_thread(self._log.add_entries, entries)

    def _send_new_entries(self) -> None:
        entries_by_key, self._unreported_entries = self._unreported_entries, {}
        for key, entries in entries_by_key.items():
            report = create_upload_report(key, entries, is_complete=False)
            for ledger in self._ledgers:
                self._send(ledger, report, Priority.CONTROL)

    async def _handle_request(self, ledger: str, request: Message) -> None:
        try:
            match request:
                case UploadQuery():
                    await self._answer_query(ledger, request)
                case DeclarationQuery():
                    records = await self._run_in_thread(self._log.list_declarations)
                    self._send(ledger, DeclarationReport(records), Priority.CONTROL)
                case ObjectClosed(key):
                    await self._run_in_thread(self._log.delete_declarations, key)
        except (PolarisError, OSError) as error:
            logger.warning("cannot serve a %s of %s: %s", type(request).__name__, ledger, error)
        finally:
            self._running_requests.remove((ledger, request))

    async def _answer_query(self, ledger: str, query: UploadQuery) -> None:
        key = query.object_key
        with contextlib.suppress(RetryableError):  # A full disk must not withhold the report.
            await self._run_in_thread(self._log.add_declarations, key, query.declarations)
        entries = await self._run_in_thread(self._log.list_entries, key)
        unlogged_files = []
        if names := set(query.missing_names) - {file.name for _, file in entries}:
            creation_time = await self._run_in_thread(self._log.get_creation_time)
            unlogged_files = await asyncio.to_thread(
                find_unlogged_files, self._layout, self._keywords, key, names, creation_time
            )
        files = {file for _, file in entries} | {item.file for item in unlogged_files}
        custodies = await self._store.get_custody(files, accepts_transit=False) if files else []
        held_files = {custody.file for custody in custodies if custody.is_complete}
        report = create_upload_report(
            key,
            [entry for entry in entries if entry[1] in held_files],
            is_complete=True,
            unlogged_files=[item for item in unlogged_files if item.file in held_files],
            has_write_errors=key in self._failing_objects,
            lacks_space=key in self._refused_objects,
        )
        self._send(ledger, report, Priority.CONTROL)
