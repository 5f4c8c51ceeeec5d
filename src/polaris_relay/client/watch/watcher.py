"""Submits the images that appear in a camera's output directory.

Invariants:
- An image stays pending in the journal until it is saved at two sites. Until then, a restart of the watcher
  or of the summit, even with an empty disk, leads to another idempotent submission.
- No complete file is dropped. One that does not become part of its image, because it changed or because
  the ID names other bytes, is planned again and gets the next ID.
- A file that the summit loses is uploaded again, also while older images are still unsaved.
- The watcher never abandons a file. An image that lacks one stays partial, and delays no other image.
- The watcher never modifies the directory.
- `on_saved` returns before the journal records an image as saved, so a crash can only repeat the call.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.watch.file_names import link_files
from polaris_relay.client.watch.heartbeat import send_heartbeats
from polaris_relay.client.watch.journal import PendingFile, PendingImage, WatchJournal
from polaris_relay.client.watch.planner import RETRY_DELAY_S, ImagePlanner, WatchOptions
from polaris_relay.client.watch.scanner import compute_fingerprint
from polaris_relay.model.api import Declaration, Milestone, ObjectStatus
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RetryableError,
)
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.local_files import compute_file_key

logger = logging.getLogger(__name__)

_SCAN_INTERVAL_S = 0.1
_MAX_CONCURRENT_IMAGES = 4
_MIN_RETRY_DELAY_S = 0.5
_LOSS_CHECK_INTERVAL_S = 0.2
_IMAGE_ERRORS = (AuthenticationError, ConflictError, InvalidInputError, NotFoundError, OSError)
"""An AuthenticationError ends when the camera's host gets its new bundle."""

SavedCallback = Callable[[PendingImage, list[PendingFile]], None]


def _get_upload_order(image: PendingImage) -> tuple[bool, float]:
    """Images that can yield alerts go first, and among them the newest."""
    declaration = image.declaration
    has_alerts = not declaration.exposure.is_calibration and any(file.is_image for file in declaration.files)
    return not has_alerts, -declaration.exposure.readout_time


def _list_sealed_files(status: ObjectStatus | None) -> set[FileKey]:
    return {entry.file for manifest in status.manifests for entry in manifest.entries} if status else set()


def _list_sequences(status: ObjectStatus) -> list[SequenceNumber]:
    return [manifest.sequence for manifest in status.manifests]


def _is_sealed(image: PendingImage, status: ObjectStatus) -> bool:
    """Whether the manifests in `status` list every file of `image`."""
    return {file.name for file in image.files} <= {file.name for file in _list_sealed_files(status)}


class DirectoryWatcher:
    def __init__(
        self,
        client: AsyncIngestClient,
        directory: Path,
        options: WatchOptions,
        describe_files: Callable[..., Declaration] = create_declaration,
    ) -> None:
        """`describe_files` is `create_declaration`, possibly with some keyword arguments bound."""
        self._client = client
        self._directory = directory.resolve()
        self._options = options
        self._describe_files = describe_files
        self._journal = WatchJournal(client.journal.path)
        self._pending = {
            item.submission_id: item for item in self._journal.list_pending_images(self._directory)
        }
        self._held_ids: set[str] = set()
        self._refused_files: set[bytes] = set()
        self._unsaved_images: asyncio.Queue[PendingImage] = asyncio.Queue()
        self._confirming_id: str | None = None
        """The submission that `_confirm_saved_images` is waiting for."""
        self._retry_delays_s: dict[str, float] = {}
        self._checked_sequences: dict[str, list[SequenceNumber]] = {}
        """By submission ID, the manifests of an unsaved image when its files were last compared with them."""

    async def submit_images(
        self, on_held: Callable[[ObjectStatus], None], on_saved: SavedCallback = lambda image, files: None
    ) -> None:
        """Run until cancelled. `on_held` is called once the summit has sealed a submission's files.

        `on_saved` is called in a thread once two sites have them, with those that have not changed since.
        """
        loop = asyncio.get_running_loop()

        def list_reference_files(declaration: Declaration) -> dict[str, str]:
            request = self._client.list_reference_files(declaration)
            try:
                return asyncio.run_coroutine_threadsafe(request, loop).result()
            except NotFoundError:
                return {}  # The submission reports an unknown reference ID.
            except AuthenticationError as error:
                raise RetryableError(str(error)) from error

        config, journal = self._client.config, self._journal
        planner = ImagePlanner(
            config,
            self._directory,
            self._options,
            journal,
            self._describe_files,
            list_reference_files,
            self._refused_files,
        )
        upload_queue = list(self._pending.values())
        uploads: set[asyncio.Task[None]] = set()

        async def upload_image(image: PendingImage) -> None:
            with self._retry_on_error(image, upload_queue.append):
                if status := await self._submit_image(image, Milestone.HELD):
                    self._held_ids.add(image.submission_id)
                    if not _is_sealed(image, status):
                        self._schedule_retry(image, upload_queue.append)
                        return
                    if image.files:
                        on_held(status)
                self._unsaved_images.put_nowait(image)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._client.open_connections())
            tasks.create_task(send_heartbeats(config, self._directory))
            tasks.create_task(self._confirm_saved_images(on_saved))
            tasks.create_task(self._monitor_unsaved_images())
            while True:
                pending, held_ids = list(self._pending.values()), set(self._held_ids)
                images = await asyncio.to_thread(planner.plan_images, pending, held_ids, time.monotonic())
                self._pending |= {image.submission_id: image for image in images}
                upload_queue += images
                upload_queue.sort(key=_get_upload_order)
                while upload_queue and len(uploads) < _MAX_CONCURRENT_IMAGES:
                    uploads.add(upload := tasks.create_task(upload_image(upload_queue.pop(0))))
                    upload.add_done_callback(uploads.discard)
                await asyncio.sleep(_SCAN_INTERVAL_S)

    async def _confirm_saved_images(self, on_saved: SavedCallback) -> None:
        """Wait for one image at a time, so that a long outage puts a constant load on the summit."""
        while True:
            self._confirming_id = None
            image = await self._unsaved_images.get()
            self._confirming_id = image.submission_id
            with self._retry_on_error(image, self._unsaved_images.put_nowait):
                is_held = image.submission_id in self._held_ids
                if is_held and await self._is_waiting_for_other_files(image):
                    self._schedule_retry(image, self._unsaved_images.put_nowait)
                    continue
                status = await self._submit_image(image, Milestone.SAVED) if is_held else None
                if status and not (Milestone.SAVED in status.milestones and _is_sealed(image, status)):
                    self._checked_sequences[image.submission_id] = _list_sequences(status)
                    self._schedule_retry(image, self._unsaved_images.put_nowait)
                    continue
                if status and (files := await asyncio.to_thread(self._list_unchanged_files, image)):
                    await asyncio.to_thread(on_saved, image, files)
                await asyncio.to_thread(self._journal.update_image, image, [], is_saved=True)
                self._held_ids.discard(image.submission_id)
                self._retry_delays_s.pop(image.submission_id, None)
                self._checked_sequences.pop(image.submission_id, None)
                del self._pending[image.submission_id]

    async def _monitor_unsaved_images(self) -> None:
        """Check the images that are queued for confirmation in turn, at a constant rate."""
        while True:
            await asyncio.sleep(_LOSS_CHECK_INTERVAL_S)
            for submission_id in sorted(self._held_ids):
                if submission_id != self._confirming_id and (image := self._pending.get(submission_id)):
                    # The confirmation of the image handles and reports these errors.
                    with contextlib.suppress(*_IMAGE_ERRORS):
                        await self._upload_lost_files(image)
                    await asyncio.sleep(_LOSS_CHECK_INTERVAL_S)

    async def _upload_lost_files(self, image: PendingImage) -> None:
        """Wait for no milestone, because it can depend on another submission that is checked later."""
        lost_names = {file.name for file in image.files}
        with contextlib.suppress(NotFoundError):  # The summit has lost the whole image.
            status = await self._client.get_object_status(image.declaration.object_key, timeout_s=math.inf)
            lost_names.intersection_update([*(status.unheld_files or ()), *status.missing_files])
        if lost_names and await asyncio.to_thread(self._list_unchanged_files, image) == image.files:
            with link_files({file.name: Path(os.fsdecode(file.path)) for file in image.files}) as paths:
                await self._upload_files(image.declaration, paths)

    async def _is_waiting_for_other_files(self, image: PendingImage) -> bool:
        """Whether the summit holds the files of a partial image. A declaration would only reopen it there."""
        if (checked_sequences := self._checked_sequences.get(image.submission_id)) is None:
            return False
        try:
            status = await self._client.get_object_status(image.declaration.object_key, timeout_s=math.inf)
        except NotFoundError:
            return False
        is_intact = _list_sequences(status) == checked_sequences and status.unheld_files == []
        return is_intact and bool(status.missing_files) and _is_sealed(image, status)

    def _schedule_retry(self, image: PendingImage, enqueue: Callable[[PendingImage], None]) -> float:
        """Call `enqueue` after a delay that doubles with each retry of `image`, and return the delay."""
        delay_s = self._retry_delays_s.get(image.submission_id, _MIN_RETRY_DELAY_S)
        self._retry_delays_s[image.submission_id] = min(2 * delay_s, RETRY_DELAY_S)
        asyncio.get_running_loop().call_later(delay_s, enqueue, image)
        return delay_s

    @contextlib.contextmanager
    def _retry_on_error(self, image: PendingImage, enqueue: Callable[[PendingImage], None]) -> Iterator[None]:
        try:
            yield
        except _IMAGE_ERRORS as error:
            delay_s = self._schedule_retry(image, enqueue)
            message = "cannot ingest image %s: %s; retrying in %g s"
            logger.error(message, image.image_id, error, delay_s, extra={"image_id": image.image_id})

    async def _submit_image(self, image: PendingImage, milestone: Milestone) -> ObjectStatus | None:
        """Submit the unchanged files of `image`, and remove those that the summit does not have.

        Waits for `milestone` unless that depends on other submissions. Returns None if the summit has no
        image that belongs to this submission.
        """
        unchanged = await asyncio.to_thread(self._list_unchanged_files, image)
        if len(unchanged) < len(image.files) or not unchanged:
            status = await self._remove_changed_files(image, unchanged)
            if not unchanged:
                return status
        with link_files({file.name: Path(os.fsdecode(file.path)) for file in unchanged}) as paths:
            try:
                return await self._submit_files(image.declaration, paths, milestone)
            except ConflictError as error:
                return await self._remove_refused_files(image, unchanged, paths, error)

    async def _remove_refused_files(
        self, image: PendingImage, files: list[PendingFile], paths: list[Path], error: ConflictError
    ) -> ObjectStatus | None:
        """Keep only the `files` that the summit has, so that a lost journal does not repeat their alerts.

        Returns None if no file remains. Raises `error` for late files of which none has a conflicting name.
        """
        key = image.declaration.object_key
        status = await self._client.get_object_status(key, timeout_s=math.inf)
        local_files = await asyncio.to_thread(lambda: {compute_file_key(key, path) for path in paths})
        sealed_files = _list_sealed_files(status)
        outcome = "trying the next image ID"
        if image.declaration.adds_files:
            names = {file.name for file in sealed_files - local_files}
            if not (conflicting := [file for file in files if file.name in names]):
                raise error
            # They would join the image again. Their detectors have alerts, so they are versions.
            self._refused_files.update(file.fingerprint for file in conflicting)
            outcome = f"archiving {[file.name for file in conflicting]} separately, without alerts"
        logger.warning("%s; %s", error, outcome, extra={"image_id": image.image_id})
        declared_names = frozenset(file.name for file in image.declaration.files)
        image.refused_names = declared_names.difference(status.missing_files, status.abandoned_files)
        await self._keep_files(image, {file.name for file in local_files & sealed_files})
        return status if image.files else None

    async def _submit_files(
        self, declaration: Declaration, paths: list[Path], milestone: Milestone
    ) -> ObjectStatus:
        client, resubmit = self._client, self._options.resubmit
        if len(paths) == (declaration.file_count or len(declaration.files)) and not declaration.adds_files:
            return await client.submit_object(declaration, paths, milestone, resubmit, math.inf)
        await self._upload_files(declaration, paths)
        return await client.get_object_status(declaration.object_key, timeout_s=math.inf)

    async def _upload_files(self, declaration: Declaration, paths: list[Path]) -> None:
        client, resubmit = self._client, self._options.resubmit
        declared = await client.declare_object(declaration, resubmit=resubmit, timeout_s=math.inf)
        await client.upload_files(declared, paths, timeout_s=math.inf)

    async def _remove_changed_files(
        self, image: PendingImage, unchanged: list[PendingFile]
    ) -> ObjectStatus | None:
        """Return the summit's view of `image`. If it has none, the changed files are not declared at all."""
        names = {file.name for file in unchanged}
        changed_names = {file.name for file in image.files} - names
        try:
            status = await self._client.get_object_status(image.declaration.object_key, timeout_s=math.inf)
        except NotFoundError:
            if unchanged:
                files = [file for file in image.declaration.files if file.name not in changed_names]
                image.declaration = msgspec.structs.replace(image.declaration, files=files)
            await self._keep_files(image, names)
            return None
        if image.declaration.adds_files:  # The summit may not know these names.
            changed_names &= {file.name for file in _list_sealed_files(status)}
        await self._keep_files(
            image, names | (changed_names - {*status.missing_files, *status.abandoned_files})
        )
        return status

    async def _keep_files(self, image: PendingImage, names: set[str]) -> None:
        """Remove the files of `image` that are not in `names`, so that they count as new again."""
        if removed_files := [file for file in image.files if file.name not in names]:
            kept = msgspec.structs.replace(image, files=[file for file in image.files if file.name in names])
            await asyncio.to_thread(self._journal.update_image, kept, removed_files, is_saved=False)
            image.files = kept.files

    def _list_unchanged_files(self, image: PendingImage) -> list[PendingFile]:
        """Raises OSError while the watched directory is unavailable, which says nothing about its files."""
        unchanged = []
        for file in image.files:
            try:
                if compute_fingerprint(os.fsdecode(file.path), os.stat(file.path)) == file.fingerprint:
                    unchanged.append(file)
            except FileNotFoundError:
                self._directory.stat()
        return unchanged
