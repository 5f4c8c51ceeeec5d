"""Submits the files that appear in a camera's output directory (docs/watching.md).

Invariants:
- Each complete file is submitted by itself. Only the summit waits for the other detectors of its image.
- A submission is idempotent, so the journal records a file only once it is saved.
- `on_saved` gets only files that have the saved digest when they are read again, and that have no writer.
- `on_saved` returns before the journal records its files, so a crash can only repeat the call.
- The watcher never modifies the directory.
"""

import asyncio
import contextlib
import logging
import math
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import TypeVar

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.watch.delivery import RETRY_DELAY_S, DeliveryQueue
from polaris_relay.client.watch.heartbeat import send_heartbeats
from polaris_relay.client.watch.inspection import WatchOptions
from polaris_relay.client.watch.intake import MAX_BYTES_PER_SCAN, FileIntake, PendingFile
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.problems import ProblemSet
from polaris_relay.client.watch.saved_notices import SavedFile, verify_files
from polaris_relay.client.watch.unkeyed_journal import UnkeyedHistory, iterate_aliases
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import ObjectStatus
from polaris_relay.model.errors import InvalidInputError, PolarisError
from polaris_relay.model.watchers import WatcherProblems

_SCAN_INTERVAL_S = 0.1
_MAX_SCAN_INTERVAL_S = 1.0
_PROBLEM_DELAY_SHARE = 1 / 3
"""A problem is reported when it has lasted for this share of the deadline."""

T = TypeVar("T")
SavedCallback = Callable[[str, list[SavedFile]], None]
"""Takes the image ID and the files that the camera may delete. It is called in a thread."""


class DirectoryWatcher:
    """`open_watcher` creates it. Only `run_forever` reads a clock."""

    def __init__(
        self,
        intake: FileIntake,
        queue: DeliveryQueue,
        journal: WatchJournal,
        on_saved: SavedCallback,
        deadline_s: float,
    ) -> None:
        self._intake, self._queue, self._journal, self._on_saved = intake, queue, journal, on_saved
        self._problem_delay_s = _PROBLEM_DELAY_SHARE * deadline_s
        self._errors, self._delays = ProblemSet(logging.ERROR), ProblemSet(logging.WARNING)
        self._saved_files: dict[str, list[PendingFile]] = {}
        """By image ID, the files that lack only their notice."""
        self._notice_error: str | None = None
        self._notice_monotonic = -math.inf
        self._scan_monotonic = math.inf
        self._scan_cpu_s = 0.0

    async def run_forever(self) -> None:
        while True:
            await self.run_step(time.monotonic())
            # The scans of a large directory leave half of the interpreter's time to the uploads.
            interval_s = min(max(_SCAN_INTERVAL_S, self._scan_cpu_s), _MAX_SCAN_INTERVAL_S)
            if self._scan_cpu_s < _SCAN_INTERVAL_S:
                interval_s = min(interval_s, max(self._intake.due_monotonic - time.monotonic(), 0.0))
            await asyncio.sleep(interval_s)

    async def run_step(self, now: float) -> None:
        """Scan the directory, start the uploads that are due, and report the files that are saved."""
        intake, queue, messages = self._intake, self._queue, dict[str, str]()
        self._scan_monotonic = now
        for item in queue.released_files:
            intake.release_file(item, now)
        queue.released_files = []
        try:
            queue.add_files(await _run_in_thread(lambda: self._scan_directory(now)))
        except (OSError, PolarisError) as error:
            messages["scan"] = str(error)
        queue.advance_time(now, intake.pending.values())
        for item in queue.saved_files:
            self._saved_files.setdefault(item.assignment.image_id, []).append(item)
        queue.saved_files = []
        if self._saved_files and now >= self._notice_monotonic:
            try:
                await _run_in_thread(lambda: self._report_saved_files(now))
                self._notice_error = None
            except (OSError, PolarisError) as error:
                self._notice_error, self._notice_monotonic = str(error), now + RETRY_DELAY_S
        if self._notice_error:
            messages["notice"] = f"cannot report saved files: {self._notice_error}"
        messages |= {path: f"cannot scan {path}: {error}" for path, error in intake.scan_errors.items()}
        self._errors.replace_problems({key: (now, text) for key, text in messages.items()} | queue.errors)
        self._delays.replace_problems(
            {
                str(file.path): (file.change_monotonic, f"{file.path} is not submitted: {file.delay_reason}")
                for file in intake.delayed_files
                if now - file.change_monotonic >= self._problem_delay_s
            }
        )

    def get_problems(self, now: float) -> WatcherProblems:
        start_monotonic = now - self._problem_delay_s
        is_stuck = self._scan_monotonic < start_monotonic - self._problem_delay_s
        stall = f"a scan has not finished in {now - self._scan_monotonic:.0f} s" if is_stuck else None
        return WatcherProblems(
            self._errors.summarize_problems(start_monotonic) or stall, self._delays.summarize_problems(now)
        )

    def _scan_directory(self, now: float) -> list[PendingFile]:
        start_time = time.thread_time()
        files = self._intake.scan_directory(now)
        self._scan_cpu_s = time.thread_time() - start_time
        return files

    def _report_saved_files(self, now: float) -> None:
        """Read a bounded number of bytes, so that the next scan is not late."""
        total_bytes = 0
        while self._saved_files and total_bytes < MAX_BYTES_PER_SCAN:
            image_id, items = next(reversed(self._saved_files.items()))
            total_bytes += sum(max(item.file.size, MAX_BYTES_PER_SCAN // 1024) for item in items)
            verified = verify_files([SavedFile(item.file, item.digest) for item in items])
            if listed := [item for item in verified if not self._intake.is_spooled(item.file)]:
                self._on_saved(image_id, listed)
            self._journal.record_saved_files([item.file for item in verified])
            verified_files = {item.file for item in verified}
            for item in self._saved_files.pop(image_id):
                self._intake.release_file(item, math.inf if item.file in verified_files else now)


async def _run_in_thread(function: Callable[[], T]) -> T:
    """A thread cannot be cancelled, and must not write the journal after its lock is released."""
    future = asyncio.get_running_loop().run_in_executor(None, function)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await asyncio.wait([future])
        raise


def _start_journal(
    journal: WatchJournal, directory: Path, options: WatchOptions, config: ClusterConfig
) -> tuple[float, UnkeyedHistory | None]:
    """Return the journal's start time. Raises InvalidInputError if the IDs would change without a choice."""
    aliases = None
    if journal.needs_import():
        has_cards = options.exposure_cards or config.get_instrument(options.instrument).exposure_cards
        if not (has_cards or options.image_id_pattern):
            raise InvalidInputError(
                f"the journal {journal.path} is of a release that took image IDs from paths: pass "
                "--image-id-pattern REGEX to keep those IDs, --exposure-card auto for IDs from OBSID or the "
                "header time, or --exposure-card CARD (docs/watching.md)"
            )
        aliases = set(iterate_aliases(journal, directory.resolve(), options, config))
    start_time, is_imported = journal.start_watching(aliases)
    return start_time, UnkeyedHistory(journal, start_time, config.keywords) if is_imported else None


@contextlib.asynccontextmanager
async def open_watcher(
    client: AsyncIngestClient,
    directory: Path,
    options: WatchOptions,
    on_held: Callable[[ObjectStatus], None],
    on_saved: SavedCallback,
) -> AsyncIterator[DirectoryWatcher]:
    """`on_held` is called when the summit has sealed files. Raises ConflictError if the journal is in use."""
    config = client.config
    with contextlib.closing(WatchJournal(client.journal.path)) as journal, journal.acquire_lock():
        start_time, history = await _run_in_thread(
            lambda: _start_journal(journal, directory, options, config)
        )
        with tempfile.TemporaryDirectory(prefix="polaris-sidecars-") as copy_directory:
            intake = FileIntake(directory, options, config, journal, history, Path(copy_directory))
            queue = DeliveryQueue(client, options, start_time, on_held)
            try:
                yield DirectoryWatcher(
                    intake, queue, journal, on_saved, config.get_deadline_s(options.instrument)
                )
            finally:
                intake.close_backlog()
                await queue.close()


async def watch_directory(
    client: AsyncIngestClient,
    directory: Path,
    options: WatchOptions,
    on_held: Callable[[ObjectStatus], None],
    on_saved: SavedCallback,
) -> None:
    """Run a watcher and its heartbeats until cancelled."""
    async with (
        open_watcher(client, directory, options, on_held, on_saved) as watcher,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(client.open_connections())
        tasks.create_task(
            send_heartbeats(
                client.config,
                directory.resolve(),
                client.journal.path,
                lambda: watcher.get_problems(time.monotonic()),
            )
        )
        await watcher.run_forever()
