"""Brings assigned files to the summit, and waits until two sites hold them.

Invariants:
- A file is saved only if `wait_for_files` has said so of its name and digest.
- A file that the summit lacks is queued again, until it is saved or no path has its bytes.
- A failed upload returns to the queue, so that it holds no slot, and the caller's clock decides its delay.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Coroutine

from cachetools import LRUCache
from msgspec.structs import replace

from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.watch.inspection import WatchOptions
from polaris_relay.client.watch.intake import PendingFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone, ObjectStatus
from polaris_relay.model.errors import (
    ConflictError,
    InvalidInputError,
    PolarisError,
    RetryableError,
    UploadRequiredError,
)
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import MAX_FILES_PER_OBJECT
from polaris_relay.model.programs import UNASSIGNED_PROGRAM

logger = logging.getLogger(__name__)

_MAX_UPLOADS_PER_CLASS = 4
"""Concurrent images. Fresh science images have as many again, so that they wait for no other."""
RETRY_DELAY_S = 2.0
_MOVE_TIMEOUT_S = 10.0
"""The time, beyond `settle_s`, for a scan to find a vanished file under another path."""
_MAX_REPORTED_IMAGES = 4096
_MAX_REPORT_DELAY_S = 60.0


def _get_upload_order(files: list[PendingFile]) -> tuple[bool, float]:
    """Images that can yield alerts go first, and among them the newest."""
    first = files[0]
    has_alerts = first.assignment.exposure.is_science and not first.file.resembles_saved_file
    return not has_alerts, -first.file.readout_time


def _select_files(files: list[PendingFile]) -> dict[str, PendingFile]:
    """Return the files of the next declaration, which has each name once.

    The oldest is first, because the summit gives a detector's alerts to its first declared file.
    """
    selected: dict[str, PendingFile] = {}
    files = sorted(files, key=lambda item: item.file.modification_time_ns)
    for item in files[:MAX_FILES_PER_OBJECT]:
        if item.assignment.identity == files[0].assignment.identity:
            selected.setdefault(item.assignment.declared.name, item)
    return selected


def _declare_file(item: PendingFile, journal_start_time: float) -> DeclaredFile:
    declared, is_older = item.assignment.declared, item.file.predates(journal_start_time)
    return replace(declared, origin=declared.origin and replace(declared.origin, predates_journal=is_older))


def create_declaration(
    files: Collection[PendingFile], reference_id: str | None, journal_start_time: float
) -> Declaration:
    """Declare files of one image, with the labels that most of its science files have."""
    assignments = [
        replace(item.assignment, declared=_declare_file(item, journal_start_time)) for item in files
    ]
    labels = [replace(item.exposure, readout_time=0.0) for item in assignments]
    counts = Counter(label for label, item in zip(labels, assignments, strict=True) if item.declared.is_image)
    ordered = [
        item for _, item in sorted(zip(labels, assignments, strict=True), key=lambda pair: -counts[pair[0]])
    ]
    first = ordered[0]
    return first.stored_declaration or Declaration(
        ObjectKey(ObjectKind.IMAGE, first.image_id),
        replace(first.exposure, readout_time=min(item.exposure.readout_time for item in ordered)),
        [item.declared for item in ordered],
        reference_id if first.exposure.is_science else None,
        total_bytes=sum(item.file.size for item in files),
        file_count=first.file_count,
    )


def add_program(declaration: Declaration, options: WatchOptions, config: ClusterConfig) -> Declaration:
    """A file without an instrument, such as a log or a quick-look image, may be of one with a program."""
    exposure, default_program = declaration.exposure, None
    declaration = replace(declaration, default_instrument=options.instrument and options.instrument.strip())
    if exposure.instrument is None:
        if options.instrument is not None:
            default_program = config.get_program(options.instrument.strip())
        elif any(table.program for table in config.instruments.values()):
            default_program = UNASSIGNED_PROGRAM
    if exposure.key is not None:  # Otherwise an earlier release has declared it.
        exposure = replace(exposure, program=exposure.program or options.program)
    elif default_program:
        default_program = options.program or default_program
    return replace(declaration, exposure=exposure, default_program=default_program)


class DeliveryQueue:
    def __init__(
        self,
        client: AsyncIngestClient,
        options: WatchOptions,
        journal_start_time: float,
        on_held: Callable[[ObjectStatus], None],
    ) -> None:
        self._client, self._options, self._on_held = client, options, on_held
        self._tasks: set[asyncio.Task[None]] = set()
        self._journal_start_time = journal_start_time
        self._now = -math.inf
        self._queues: dict[str, list[PendingFile]] = {}
        """By image ID, like the next three."""
        self._retry_times: dict[str, float] = {}
        self._uploads: dict[str, bool] = {}
        """Whether each image that is being uploaded is fresh."""
        self._reported_counts: LRUCache[str, int] = LRUCache(_MAX_REPORTED_IMAGES)
        self._unreported_keys: set[ObjectKey] = set()
        """The saved images whose status a task still requests."""
        self._lost_handles: dict[PendingFile, SubmissionHandle] = {}
        """The queued files that the summit has had and lost."""
        self._stale_files: set[PendingFile] = set()
        """Those of an upload that found other bytes. A store through a mapping changes no fingerprint."""
        self.errors: dict[str, tuple[float, str]] = {}
        """By image ID, the start time and the message of the last upload, if that has failed."""
        self.saved_files: list[PendingFile] = []
        self.released_files: list[PendingFile] = []
        """Those that have vanished, or must be inspected again. The caller empties both lists."""

    async def close(self) -> None:
        self._queues.clear()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.add(asyncio.create_task(coroutine))

    def add_files(self, files: Collection[PendingFile]) -> None:
        for item in files:
            if item.assignment.is_saved:
                self.saved_files.append(item)
            else:
                self._queues.setdefault(item.assignment.image_id, []).append(item)

    def advance_time(self, now: float, pending: Collection[PendingFile]) -> None:
        """`pending` has every file, queued or not. Raises any unexpected exception of a task."""
        for task in [task for task in self._tasks if task.done()]:
            self._tasks.remove(task)
            task.result()
        self._now = now
        self._retry_times = {image_id: time for image_id, time in self._retry_times.items() if now < time}
        if vanished := [item for files in self._queues.values() for item in files if not item.is_readable]:
            present_digests = {item.digest for item in pending if item.is_readable}
            for item in vanished:
                self._remove_vanished_file(item, has_moved=item.digest in present_digests)
        for item in [item for item in self._stale_files if item.assignment.image_id not in self._retry_times]:
            self._stale_files.remove(item)
            if item.vanish_monotonic is None:
                self._release_file(item)
        if self.errors:
            image_ids = {item.assignment.image_id for item in pending}
            self.errors = {key: error for key, error in self.errors.items() if key in image_ids}
        self._start_uploads()

    def _remove_vanished_file(self, item: PendingFile, *, has_moved: bool) -> None:
        if (
            not has_moved
            and self._now < (item.vanish_monotonic or 0) + self._options.settle_s + _MOVE_TIMEOUT_S
        ):
            return
        handle = self._lost_handles.get(item)
        self._release_file(item)
        if not has_moved:
            message = "%s changed or vanished before it was archived; that version is lost unless it moved"
            logger.error(message, item.file.path)
            if handle:
                self._start_task(self._abandon_file(handle, item.assignment.declared.name))

    def _release_file(self, item: PendingFile) -> None:
        self._remove_files(item.assignment.image_id, [item])
        self._lost_handles.pop(item, None)
        self._stale_files.discard(item)
        self.released_files.append(item)

    async def _abandon_file(self, handle: SubmissionHandle, name: str) -> None:
        """The other files of its manifest are not saved before this, which needs a search of every site."""
        delay_s = RETRY_DELAY_S
        with contextlib.suppress(TimeoutError, PolarisError):  # The file was never sealed, or a site has it.
            async with asyncio.timeout(self._client.config.settings.seal_timeout_s):
                while (
                    name
                    not in (
                        await self._client.abandon_files(handle, [name], timeout_s=math.inf)
                    ).abandoned_files
                ):
                    await asyncio.sleep(delay_s)
                    delay_s *= 1.5

    def _remove_files(self, image_id: str, files: Collection[PendingFile]) -> None:
        removed = set(files)
        if remaining := [item for item in self._queues.pop(image_id) if item not in removed]:
            self._queues[image_id] = remaining

    def _start_uploads(self) -> None:
        counts, wall_time = Counter(self._uploads.values()), time.time()
        for image_id in sorted(self._queues, key=lambda image_id: _get_upload_order(self._queues[image_id])):
            is_low, negative_time = _get_upload_order(queue := self._queues[image_id])
            deadline_s = self._client.config.get_deadline_s(queue[0].assignment.exposure.instrument)
            is_fresh = not is_low and wall_time + negative_time < deadline_s
            if (
                counts[is_fresh] >= _MAX_UPLOADS_PER_CLASS
                or image_id in self._uploads
                or image_id in self._retry_times
            ):
                continue
            if files := _select_files([item for item in queue if item.is_readable]):
                self._remove_files(image_id, files.values())
                self._uploads[image_id], counts[is_fresh] = is_fresh, counts[is_fresh] + 1
                self._start_task(self._deliver_files(image_id, files))

    async def _deliver_files(self, image_id: str, files: dict[str, PendingFile]) -> None:
        try:
            handle = await self._upload_files(image_id, files)
        finally:
            del self._uploads[image_id]
        self._start_uploads()
        if handle is not None:
            await self._wait_for_files(handle, files, Milestone.HELD)
            is_reported = False
            if files:
                is_reported = await self._report_image(handle.object_key)
                if handle.declaration and handle.declaration.exposure.key:  # The next wait may repeat it.
                    declared = [_declare_file(item, self._journal_start_time) for item in files.values()]
                    handle = replace(handle, declaration=replace(handle.declaration, files=declared))
            saved_id = await self._wait_for_files(handle, files, Milestone.SAVED)
            if files and not is_reported:  # The summit may have lost its catalog, and has now rebuilt it.
                key = handle.object_key
                if not await self._report_image(key) and key not in self._unreported_keys:
                    self._unreported_keys.add(key)
                    self._start_task(self._retry_report(key))
            for item in files.values():
                item.assignment = replace(item.assignment, image_id=saved_id)
            self.saved_files += files.values()

    async def _upload_files(self, image_id: str, files: dict[str, PendingFile]) -> SubmissionHandle | None:
        """Return None after a failure, when `files` are queued again."""
        declaration, start_monotonic = (
            create_declaration(files.values(), self._options.reference_id, self._journal_start_time),
            self._now,
        )
        # Another journal may have given the image a commit token, and an image must never have two.
        predates_journal = any(
            item.file.predates(self._journal_start_time) and not item.assignment.stored_declaration
            for item in files.values()
        )
        try:
            handle = await self._client.deliver_files(
                add_program(declaration, self._options, self._client.config),
                {name: item.copy_path or item.file.path for name, item in files.items()},
                resubmit=self._options.resubmit or predates_journal,
            )
            digests = {file.name: file.digest for file in handle.files}
            if changed := [item for name, item in files.items() if digests.get(name) != item.digest]:
                raise InvalidInputError(f"{changed[0].file.path} changed during ingest")
        except PolarisError as error:
            has_fallback = all(item.assignment.fallback for item in files.values())
            is_conflict = isinstance(error, ConflictError) and has_fallback
            if is_conflict and await self._resolve_conflict(declaration.object_key, files.values()):
                logger.warning(
                    "%s; archiving these files under another ID", error, extra={"image_id": image_id}
                )
            else:
                self.errors[image_id] = start_monotonic, f"cannot submit image {image_id}: {error}"
                self._retry_times[image_id] = self._now + RETRY_DELAY_S
                self._stale_files.update(files.values() if isinstance(error, InvalidInputError) else ())
            self.add_files(files.values())
            return None
        self.errors.pop(image_id, None)
        for item in files.values():
            self._lost_handles.pop(item, None)
        return handle

    async def _resolve_conflict(self, key: ObjectKey, files: Collection[PendingFile]) -> bool:
        """Give `files` another image than `key`. Return False if the summit cannot describe that now."""
        try:
            existing = (await self._client.get_object_status(key)).summary.exposure
        except RetryableError:
            return False
        except PolarisError:
            existing = None
        for item in files:
            item.assignment = item.assignment.resolve_conflict(existing)
        return True

    async def _wait_for_files(
        self, handle: SubmissionHandle, files: dict[str, PendingFile], milestone: Milestone
    ) -> str:
        """Return the image of `files` when they have reached `milestone`. The others move to the queue."""
        is_keyed = handle.declaration and handle.declaration.exposure.key
        while files:
            handle = replace(handle, files=tuple(file for file in handle.files if file.name in files))
            try:
                if is_keyed:
                    return await self._client.wait_for_files(handle, milestone, timeout_s=math.inf)
                await self._client.wait_for_milestone(handle, milestone, timeout_s=math.inf)
                break
            except PolarisError as error:
                is_lost = isinstance(error, UploadRequiredError)
                names = files.keys() & error.file_names if isinstance(error, UploadRequiredError) else ()
                lacking = [files.pop(name) for name in names or list(files)]
                self._lost_handles |= dict.fromkeys(lacking if is_lost else (), handle)
                self._retry_times[handle.object_key.object_id] = self._now + (0 if is_lost else RETRY_DELAY_S)
                self.add_files(lacking)
        return handle.object_key.object_id

    async def _retry_report(self, key: ObjectKey) -> None:
        delay_s = RETRY_DELAY_S
        await asyncio.sleep(delay_s)
        while not await self._report_image(key):
            await asyncio.sleep(delay_s := min(2 * delay_s, _MAX_REPORT_DELAY_S))
        self._unreported_keys.remove(key)

    async def _report_image(self, key: ObjectKey) -> bool:
        """Call `on_held` once for each manifest. Return whether the summit has replied with a manifest."""
        with contextlib.suppress(PolarisError):
            status = await self._client.get_object_status(key)
            if len(status.manifests) > self._reported_counts.get(key.object_id, 0):
                self._reported_counts[key.object_id] = len(status.manifests)
                self._on_held(status)
            return bool(status.manifests)
        return False
