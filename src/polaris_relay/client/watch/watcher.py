"""Submits the images that appear in a camera's output directory.

Invariants:
- An image stays pending in the journal until it is saved at two sites. Until then, a restart of the watcher
  or of the summit, even with an empty disk, leads to another idempotent submission.
- No complete file is dropped. One that does not become part of its image, because it changed or because
  the ID names other bytes, is planned again and gets the next ID.
- A file that the summit loses is uploaded again, also while older images are still unsaved.
- The watcher never abandons a file. An image that lacks one stays partial, and delays no other image.
- The summit has a file only if a manifest lists its digest. A name is no evidence.
- `on_saved` gets only files that have this digest when they are read again, and that have no writer.
- The watcher never modifies the directory.
- `on_saved` returns before the journal records an image as saved, so a crash can only repeat the call.
"""

import asyncio
import concurrent.futures
import contextlib
import logging
import os
import re
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.watch.file_names import link_files
from polaris_relay.client.watch.heartbeat import send_heartbeats
from polaris_relay.client.watch.inspector import RETRY_DELAY_S, report_vanished_file
from polaris_relay.client.watch.journal import PendingFile, PendingImage, WatchJournal
from polaris_relay.client.watch.planner import ImagePlanner, WatchOptions
from polaris_relay.client.watch.recovery import get_provenance, has_same_time
from polaris_relay.client.watch.saved_notices import verify_files
from polaris_relay.client.watch.scanner import has_fingerprint
from polaris_relay.client.watch.slots import ImageSlots, get_upload_order
from polaris_relay.client.watch.spool import get_spool_directory
from polaris_relay.client.watch.versions import ReportSavedFiles
from polaris_relay.model.api import CopyState, Declaration, Milestone, ObjectStatus
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry
from polaris_relay.model.watchers import parse_camera_id
from polaris_relay.runtime.local_files import LocalFile

logger = logging.getLogger(__name__)

_SCAN_INTERVAL_S = 0.1
_MAX_SCAN_INTERVAL_S = 1.0
_MIN_RETRY_DELAY_S = 1.0
_MIN_POLL_DELAY_S = 0.02
_MAX_POLL_DELAY_S = 1.0
_IDLE_POLL_INTERVAL_S = 0.1
"""Between the polls of all images that make no progress, so that a long outage causes a constant load."""
_MAX_LOOKUP_IMAGE_COUNT = 64
_MOVE_TIMEOUT_S = 2.0
"""The time, beyond `settle_s`, for a scan to find a vanished file under another path."""
_LOSS_TIMEOUT_S = 10.0
"""Replaces that after an upload, because a restarted ledger must hear from its relays and peers."""

T = TypeVar("T")
SavedCallback = Callable[[str, list[PendingFile]], None]
"""Takes the image ID and the files that the camera may delete."""


class _Delivery(msgspec.Struct):
    """The volatile state of one pending image."""

    image: PendingImage
    is_declared: bool
    """Whether the summit may have received the declaration, and any of the files."""
    is_reported: bool = False
    """Whether `on_held` has been called."""
    rival_id: str | None = None
    """The ID under which the cluster has the files, if another exposure has won theirs."""
    poll_delay_s: float = _MIN_POLL_DELAY_S
    retry_delay_s: float = _MIN_RETRY_DELAY_S
    upload_monotonic: float = 0.0
    """The earliest time of the next upload."""
    loss_times: dict[str, float] = {}
    """By name, the monotonic time since which neither the directory nor the summit has had a file."""

    def take_retry_delay(self) -> float:
        """Return a delay that doubles with each call."""
        delay_s = min(self.retry_delay_s, RETRY_DELAY_S)
        self.retry_delay_s = 2 * delay_s
        return delay_s


def _list_sealed_files(status: ObjectStatus | None) -> dict[str, FileEntry]:
    manifests = status.manifests if status else ()
    return {entry.file.name: entry for manifest in manifests for entry in manifest.batch_entries}


def _list_lacking_files(image: PendingImage, status: ObjectStatus | None) -> list[PendingFile]:
    """Return the files of `image` that the summit has not sealed, or has lost before they were saved."""
    digests = {name: entry.file.digest for name, entry in _list_sealed_files(status).items()}
    unheld_names = set(status.unheld_files or ()) if status and not status.summary.saved else set()
    return [
        file for file in image.files if digests.get(file.name) != file.digest or file.name in unheld_names
    ]


def _list_lost_names(delivery: _Delivery, files: list[PendingFile], status: ObjectStatus | None) -> set[str]:
    """Return the names of the lacking `files` that no site can have, so that they cannot get alerts."""
    if not delivery.is_declared:
        return {file.name for file in files}
    if status is None:
        return set()
    known_sites = {site for site, state in status.summary.copies.items() if state is not CopyState.UNKNOWN}
    entries, absent_names = _list_sealed_files(status), {*status.missing_files, *status.abandoned_files}

    def is_lost(file: PendingFile) -> bool:
        if (entry := entries.get(file.name)) is None:
            return file.name in absent_names or bool(entries)
        if status.summary.batch is None:
            return entry.file.digest == file.digest  # Otherwise the batch may still choose this exposure.
        return entry.file.digest != file.digest or entry.detector in status.detector_problems

    return {file.name for file in files if is_lost(file)} if known_sites > {status.site} else set()


def _is_published(image: PendingImage, status: ObjectStatus) -> bool:
    """Whether the committed batch was computed from every file of `image`, all of which are sealed."""
    committed = (item for item in status.manifests if item.sequence == status.committed_sequence)
    names = {entry.file.name for manifest in committed for entry in manifest.entries}
    return names >= {file.name for file in image.files}


def _list_published_digests(status: ObjectStatus) -> set[bytes]:
    """Return the digests of the sidecars, and of the files that the committed batch has results for."""
    return {
        entry.file.digest
        for manifest in status.manifests
        for entry in manifest.batch_entries
        if entry.detector is None or manifest.sequence == status.committed_sequence
    }


def _has_declared_fingerprint(image: PendingImage, name: str, status: ObjectStatus) -> bool:
    """Whether the sealed file `name` may be that of `image`, for which release 0.5 journaled no digest."""
    sealed = get_provenance(status).fingerprints.get(name)
    return not sealed or all(
        file.fingerprint in (None, sealed) for file in image.declaration.files if file.name == name
    )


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
        self._given_directory, self._directory = directory, directory.resolve()
        self._options = options
        self._describe_files = describe_files
        self._journal = WatchJournal(client.journal.path)
        self._spool_directory = get_spool_directory(self._journal.path)
        self._pending: dict[str, PendingImage] = {}
        self._held_ids: set[str] = set()
        self._published_ids: set[str] = set()
        self._refused_files: dict[bytes, bool] = {}
        self._moved_files: dict[bytes, PendingFile] = {}
        self._poll_slots, self._idle_poll_lock = ImageSlots(), asyncio.Lock()
        self._fresh_upload_slots, self._late_upload_slots = ImageSlots(), ImageSlots()
        self._verification_lock = asyncio.Lock()
        self._planning_lock = asyncio.Lock()
        """Keeps files from leaving their images during a scan, which decides by them who gets alerts."""

    async def submit_images(
        self, on_held: Callable[[ObjectStatus], None], on_saved: SavedCallback = lambda image_id, files: None
    ) -> None:
        """Run until cancelled. `on_held` is called once the summit has sealed a submission's files.

        `on_saved` is called in a thread once two sites have them, with those that have not changed since.
        Raises ConflictError if another watcher uses the journal.
        """
        loop = asyncio.get_running_loop()

        stop_future = concurrent.futures.Future[None]()

        def run_request(request: Coroutine[None, None, T], default: T) -> T:
            reply = asyncio.run_coroutine_threadsafe(request, loop)
            futures: list[concurrent.futures.Future[Any]] = [reply, stop_future]
            concurrent.futures.wait(futures, return_when=concurrent.futures.FIRST_COMPLETED)
            if reply.cancel():
                raise RetryableError("the watcher is stopping")
            try:
                return reply.result()
            except NotFoundError:
                return default  # The submission reports an unknown reference ID. Release 0.5 has no lookups.
            except AuthenticationError as error:
                raise RetryableError(str(error)) from error

        def list_reference_files(declaration: Declaration) -> dict[str, str]:
            return run_request(self._client.list_reference_files(declaration), {})

        def find_images(lookup_keys: list[str]) -> list[ObjectStatus]:
            return run_request(self._find_images(lookup_keys), [])

        def report_saved_files(image_id: str, files: list[PendingFile]) -> list[PendingFile]:
            if verified := verify_files(files):
                on_saved(image_id, verified)
            return verified

        config, journal = self._client.config, self._journal
        planners: dict[Path, ImagePlanner] = {}
        """By directory, the current one last. A link's previous target may have unsubmitted files."""

        def update_planners(target: Path) -> None:
            directory = Path(os.path.realpath(target))
            if planners and (directory == self._directory or not os.path.isdir(directory)):
                return
            if planners:
                logger.warning("%s now points to %s; watching that too", self._given_directory, directory)
            self._directory = directory
            if directory not in planners:
                planners[directory] = ImagePlanner(
                    *(config, directory, self._options, journal, self._describe_files, list_reference_files),
                    *(self._refused_files, self._moved_files, report_saved_files, find_images),
                )
            planners[directory] = planners.pop(directory)
            for earlier_directory in list(planners)[:-2]:
                del planners[earlier_directory]

        if self._directory != Path(os.path.abspath(self._given_directory)):
            # The link may have changed while an exposure waited in its previous target.
            targets = [directory for directory, _ in journal.list_snapshots() if directory != self._directory]
            for target in targets[-1:]:
                update_planners(target)
        update_planners(self._given_directory)

        def start_deliveries(images: list[PendingImage], *, is_declared: bool) -> None:
            for image in sorted(images, key=get_upload_order):
                self._pending[image.submission_id] = image
                delivery = _Delivery(image, is_declared)
                tasks.create_task(self._deliver_image(delivery, on_held, report_saved_files))

        def plan_images(
            pending: list[PendingImage], held_ids: set[str], published_ids: set[str]
        ) -> tuple[list[PendingImage], float]:
            start_time = time.thread_time()
            update_planners(self._given_directory)
            images: list[PendingImage] = []
            for planner in reversed(planners.values()):
                images += planner.plan_images([*pending, *images], held_ids, time.monotonic(), published_ids)
            return images, time.thread_time() - start_time

        async def run_scan() -> tuple[list[PendingImage], float]:
            """A thread cannot be cancelled, and must not write the journal after its lock is released."""
            state = list(self._pending.values()), set(self._held_ids), set(self._published_ids)
            scan = loop.run_in_executor(None, plan_images, *state)
            try:
                return await asyncio.shield(scan)
            except asyncio.CancelledError:
                stop_future.set_result(None)
                await asyncio.wait([scan])
                raise

        with journal.acquire_lock():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._client.open_connections())
                tasks.create_task(send_heartbeats(config, self._directory))
                start_deliveries(journal.list_pending_images(), is_declared=True)
                while True:
                    async with self._planning_lock:
                        images, cpu_time_s = await run_scan()
                    start_deliveries(images, is_declared=False)
                    # The scans of a large directory leave half of the interpreter's time to the uploads.
                    await asyncio.sleep(min(max(_SCAN_INTERVAL_S, cpu_time_s), _MAX_SCAN_INTERVAL_S))

    async def _find_images(self, lookup_keys: list[str]) -> list[ObjectStatus]:
        """Return the matching images and their rivals. Of a reused path's IDs, the last are the newest."""

        async def list_statuses(ids: list[str]) -> list[ObjectStatus]:
            return [await self._client.get_object_status(ObjectKey(ObjectKind.IMAGE, item)) for item in ids]

        image_ids = sorted(await self._client.find_image_ids(lookup_keys), key=lambda item: (len(item), item))
        statuses = await list_statuses(image_ids[-_MAX_LOOKUP_IMAGE_COUNT:])
        return statuses + await list_statuses([item for status in statuses for item in status.rival_ids])

    async def _deliver_image(
        self,
        delivery: _Delivery,
        on_held: Callable[[ObjectStatus], None],
        report_saved_files: ReportSavedFiles,
    ) -> None:
        """Return when the image is saved. It holds a slot only for a request or an upload, never to wait."""
        image = delivery.image
        while image.submission_id in self._pending:
            try:
                if await self._advance_delivery(delivery, on_held):
                    await self._finish_image(delivery, report_saved_files)
                else:
                    await self._wait_for_next_poll(delivery)
            except Exception as error:
                delay_s, extra = delivery.take_retry_delay(), {"image_id": image.image_id}
                has_traceback = not isinstance(error, PolarisError | OSError)
                message = "cannot ingest image %s: %s; retrying in %g s"
                logger.error(message, image.image_id, error, delay_s, extra=extra, exc_info=has_traceback)
                await asyncio.sleep(delay_s)

    async def _wait_for_next_poll(self, delivery: _Delivery) -> None:
        await asyncio.sleep(delivery.poll_delay_s)
        if delivery.poll_delay_s == _MAX_POLL_DELAY_S:
            async with self._idle_poll_lock:
                await asyncio.sleep(_IDLE_POLL_INTERVAL_S)
        delivery.poll_delay_s = min(1.3 * delivery.poll_delay_s, _MAX_POLL_DELAY_S)

    async def _advance_delivery(self, delivery: _Delivery, on_held: Callable[[ObjectStatus], None]) -> bool:
        """Compare the image with the summit's view, and upload what that lacks. True if nothing remains."""
        image, status = delivery.image, None
        async with self._poll_slots.acquire_slot(image):
            with contextlib.suppress(NotFoundError):
                status = await self._fetch_status(image)
        if status and status.summary.object_key.object_id not in (image.image_id, delivery.rival_id):
            await asyncio.to_thread(self._journal.close_image, image.image_id)
            delivery.rival_id = status.summary.object_key.object_id
        if status and _list_lacking_files(image, status):
            await asyncio.to_thread(self._update_digests, image, status)
        if lacking := _list_lacking_files(image, status):
            self._published_ids.discard(image.submission_id)
            unsealed = {(file.name, file.digest) for file in status.unsealed_files} if status else set()
            if all((file.name, file.digest) in unsealed for file in lacking):
                self._held_ids.add(image.submission_id)  # The summit may wait for late files before it seals.
            await self._restore_files(delivery, lacking, status)
            return False
        delivery.retry_delay_s, delivery.loss_times = _MIN_RETRY_DELAY_S, {}
        if status is None or not image.files:
            # While the summit waits for the removed files, their later versions can join the image.
            self._held_ids.add(image.submission_id)
            awaited_names = image.missing_names - image.refused_names
            return status is None or awaited_names.isdisjoint(status.missing_files)
        if not delivery.is_reported and (status.milestones or status.missing_files):
            delivery.is_reported = True
            self._held_ids.add(image.submission_id)
            # The journal may also have unsaved images of a directory that was watched earlier.
            if image.files[0].local_path.is_relative_to(self._directory):
                on_held(status)
        if _is_published(image, status):
            self._published_ids.add(image.submission_id)
        if Milestone.SAVED in status.milestones:
            return True
        if image.has_lost_file and await self._has_published_all_files(image, status):
            async with self._planning_lock:
                image.files = []  # Their records stay, so a scan archives them again without alerts.
            return True
        return False

    async def _has_published_all_files(self, image: PendingImage, status: ObjectStatus) -> bool:
        """Whether each science file of `image` has been processed for its batch or a supplementary one."""
        keys = (ObjectKey(ObjectKind.IMAGE, image_id) for image_id in status.supplement_ids)
        statuses = [status, *[await self._client.get_object_status(key) for key in keys]]
        return set[bytes]().union(*map(_list_published_digests, statuses)) >= {
            file.digest for file in image.files
        }

    async def _fetch_status(self, image: PendingImage) -> ObjectStatus:
        """Return the status of `image`, or of the rival image that has all its files."""
        status = await self._client.get_object_status(image.declaration.object_key)
        for rival_id in status.rival_ids if _list_lacking_files(image, status) else ():
            rival = await self._client.get_object_status(ObjectKey(ObjectKind.IMAGE, rival_id))
            digests = {entry.file.digest for entry in _list_sealed_files(rival).values()}
            if all(file.digest in digests for file in image.files):
                return rival
        return status

    async def _finish_image(self, delivery: _Delivery, report_saved_files: ReportSavedFiles) -> None:
        """A file that has moved gets no notice here. The next scan finds it as a copy of saved bytes."""
        image, image_id = delivery.image, delivery.rival_id or delivery.image.image_id
        async with self._verification_lock:
            reported = await asyncio.to_thread(report_saved_files, image_id, image.files)
        unreported = frozenset(image.files).difference(reported)
        await asyncio.to_thread(self._journal.update_image, image, [], True, unreported, delivery.rival_id)
        del self._pending[image.submission_id]
        self._held_ids.discard(image.submission_id)
        self._published_ids.discard(image.submission_id)
        for file in image.files:
            self._moved_files.pop(file.fingerprint, None)

    def _update_digests(self, image: PendingImage, status: ObjectStatus) -> None:
        """Give the files that release 0.5 journaled their digests, once the summit has sealed their names."""
        entries = _list_sealed_files(status)

        def update_digest(file: PendingFile) -> PendingFile:
            if file.digest or file.name not in entries:
                return file
            if hashed := self._hash_file(file):
                return hashed
            if not _has_declared_fingerprint(image, file.name, status):
                return file
            sealed = entries[file.name].file
            return msgspec.structs.replace(file, size=sealed.size, digest=sealed.digest)

        image.files = list(map(update_digest, image.files))

    def _hash_file(self, file: PendingFile) -> PendingFile | None:
        """Return `file` with the digest of its present bytes, or None if it has vanished."""
        if (path := self._locate_files([file]).get(file.name)) is None:
            return None
        local = LocalFile(path)
        if (digest := local.compute_digest()) != file.digest and path.parent == self._spool_directory:
            path.unlink()  # The copy is corrupt.
            return None
        return msgspec.structs.replace(file, size=local.size, digest=digest)

    def _locate_files(self, files: list[PendingFile]) -> dict[str, Path]:
        """Return the present path, by name, of each of `files` that is unchanged, only moved or spooled."""
        paths = {}
        for file in (self._moved_files.get(file.fingerprint, file) for file in files):
            if has_fingerprint(file.path, file.fingerprint):
                paths[file.name] = file.local_path
            elif os.path.isfile(copy_path := self._spool_directory / file.digest.hex()):
                paths[file.name] = copy_path
        return paths

    async def _restore_files(
        self, delivery: _Delivery, lacking: list[PendingFile], status: ObjectStatus | None
    ) -> None:
        """Upload the `lacking` files that the directory has, and remove those that nobody has."""
        image = delivery.image
        paths = await asyncio.to_thread(self._locate_files, lacking)
        vanished = [file for file in lacking if file.name not in paths]
        if await self._remove_lost_files(delivery, vanished, status) or (
            vanished and not delivery.is_declared
        ):
            return
        # Without any file, the declaration still makes the summit say which sites it has heard from.
        if time.monotonic() < delivery.upload_monotonic or (status and not paths):
            return
        age_s = time.time() - image.declaration.exposure.readout_time
        is_fresh = image.has_alerts and age_s < self._client.config.settings.deadline_s
        async with (self._fresh_upload_slots if is_fresh else self._late_upload_slots).acquire_slot(image):
            delivery.is_declared = True
            await self._submit_image(image)
        delivery.upload_monotonic = time.monotonic() + delivery.take_retry_delay()
        if (
            status is None
            or not paths.keys().isdisjoint(status.missing_files)
            or image.declaration.adds_files
        ):
            delivery.poll_delay_s = _MIN_POLL_DELAY_S

    async def _submit_image(self, image: PendingImage) -> None:
        """Declare `image`, and upload its files that the directory still has."""
        client, paths_by_name = self._client, await asyncio.to_thread(self._locate_files, image.files)
        digests = {
            file.name: file.digest for file in image.files if file.digest and file.name in paths_by_name
        }
        try:
            declared = await client.declare_object(image.declaration, resubmit=self._options.resubmit)
            if paths_by_name:
                with link_files(paths_by_name) as paths:
                    await client.upload_files(declared, paths, digests=digests)
        except (ConflictError, InvalidInputError) as error:
            if await asyncio.to_thread(self._locate_files, image.files) != paths_by_name:
                return  # The next poll deals with the files that have changed.
            if isinstance(error, ConflictError):
                await self._remove_refused_files(image, error)
                return
            # A store through a mapping need not change a timestamp.
            image.files = await asyncio.to_thread(
                lambda: [self._hash_file(file) or file for file in image.files]
            )
            raise

    async def _remove_refused_files(self, image: PendingImage, error: ConflictError) -> None:
        """Keep only the files that the summit has, so that a lost journal does not repeat their alerts.

        Raises `error` for late files of which none has a conflicting name.
        """
        status = await self._fetch_status(image)
        digests = {name: entry.file.digest for name, entry in _list_sealed_files(status).items()}
        refused = [file for file in image.files if digests.get(file.name) != file.digest]
        outcome = "trying the next image ID"
        if image.declaration.adds_files:
            if not (conflicting := [file for file in refused if file.name in digests]):
                raise error
            # The journal or the lookup keys would have shown that the other bytes are an earlier version.
            submission_id, lookup_keys = parse_camera_id(get_provenance(status).camera_id)
            is_journaled = await asyncio.to_thread(self._journal.has_submission, submission_id)
            is_version = not (lookup_keys or is_journaled)
            locations = (self._moved_files.get(file.fingerprint, file) for file in conflicting)
            self._refused_files |= {file.fingerprint: is_version for file in locations}
            outcome = f"submitting {[file.name for file in conflicting]} separately"
            outcome += ", without alerts" if is_version else ""
        else:
            await self._skip_used_ids(image.image_id)
        logger.warning("%s; %s", error, outcome, extra={"image_id": image.image_id})
        declared_names = frozenset(file.name for file in image.declaration.files)
        absent_names = (
            [*status.missing_files, *status.abandoned_files] if has_same_time(image, status) else []
        )
        image.refused_names = declared_names.difference(absent_names)
        await self._remove_files(image, refused)

    async def _skip_used_ids(self, taken_id: str) -> None:
        """Find the end of the numbered IDs after `taken_id` by an exponential search, and journal it."""
        if (match := re.fullmatch(r"(.+)\+([1-9][0-9]{0,7})", taken_id)) is None:
            return
        base_id, last_number, step = match[1], int(match[2]), 1
        while step:
            try:
                await self._client.get_object_status(
                    ObjectKey(ObjectKind.IMAGE, f"{base_id}+{last_number + step}")
                )
            except NotFoundError:
                step //= 2
            else:
                last_number, step = last_number + step, 2 * step
        await asyncio.to_thread(self._journal.record_used_number, base_id, last_number)

    async def _remove_lost_files(
        self, delivery: _Delivery, vanished: list[PendingFile], status: ObjectStatus | None
    ) -> bool:
        """Remove the `vanished` files that have not reappeared in time. Return whether there were any."""
        image, now = delivery.image, time.monotonic()
        names = _list_lost_names(delivery, vanished, status)
        if names and not await asyncio.to_thread(self._is_directory_available):
            names = set()
        delivery.loss_times = {name: delivery.loss_times.get(name, now) for name in names}
        timeout_s = self._options.settle_s + (_LOSS_TIMEOUT_S if delivery.is_declared else _MOVE_TIMEOUT_S)
        if not names or now - max(delivery.loss_times.values()) < timeout_s:
            return False
        declaration, lost_files = image.declaration, [file for file in vanished if file.name in names]
        for file in lost_files:
            report_vanished_file(file.local_path)
        sealed_digests = {entry.file.digest for entry in _list_sealed_files(status).values()}
        image.has_lost_file |= any(file.digest in sealed_digests for file in lost_files)
        if image.has_lost_file:  # A file that joined this image would never be saved either.
            await asyncio.to_thread(self._journal.close_image, image.image_id)
        if not delivery.is_declared or (status and status.manifests and not has_same_time(image, status)):
            image.refused_names |= names  # An image with this ID at the summit is that of another exposure.
        if not delivery.is_declared and len(lost_files) < len(image.files):
            # A later version may have another name, so a placeholder stands for each detector.
            files = [file for file in declaration.files if file.name not in names]
            sidecar_count = sum(not file.is_image for file in declaration.files if file.name in names)
            file_count = (declaration.file_count or len(declaration.files)) - sidecar_count
            has_placeholders = file_count > len(files) and not declaration.adds_files
            image.declaration = msgspec.structs.replace(
                declaration,
                files=files,
                file_count=file_count if has_placeholders else None,
                is_single_host=False,
            )
        await self._remove_files(image, lost_files)
        delivery.poll_delay_s = _MIN_POLL_DELAY_S
        return True

    def _is_directory_available(self) -> bool:
        """An empty directory may be the mount point of a file system that is not mounted."""
        with contextlib.suppress(OSError), os.scandir(self._directory) as entries:
            return any(entries)
        return False

    async def _remove_files(self, image: PendingImage, files: list[PendingFile]) -> None:
        """Remove `files` from `image`, so that they and their later versions count as new again."""
        names = {file.name for file in files}
        kept = msgspec.structs.replace(image, files=[file for file in image.files if file.name not in names])
        async with self._planning_lock:
            await asyncio.to_thread(self._journal.update_image, kept, files, is_saved=False)
            image.files = kept.files
            for file in files:
                self._moved_files.pop(file.fingerprint, None)
            if not image.files:
                self._held_ids.add(image.submission_id)
