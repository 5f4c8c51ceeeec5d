"""Submits the images that appear in a camera's output directory.

Invariants:
- A file is recorded in the journal only once it is saved at two sites. Until then, a restart of the
  watcher or of the summit, even with an empty disk, leads to another idempotent submission.
- No complete file is dropped. One that conflicts with image ID, because it appeared or changed after that
  image was declared, is submitted as image ID+2, ID+3 and so on.
- The watcher never modifies the directory.
"""

import asyncio
import functools
import itertools
import logging
import math
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.scanner import DirectoryScanner, ReadyImage, WatchOptions
from polaris_relay.model.api import Declaration, Milestone, ObjectStatus
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

logger = logging.getLogger(__name__)

_SCAN_INTERVAL_S = 0.1
_MAX_CONCURRENT_IMAGES = 4
_RETRY_DELAY_S = 15.0
"""Time until an image that the summit rejected, or that could not be read, is tried again."""
_IMAGE_ERRORS = (InvalidInputError, NotFoundError, OSError)


def _set_taken(image: ReadyImage, is_taken: bool) -> None:
    for file in image.complete_files:
        file.is_taken = is_taken


def _restrict_declaration(declaration: Declaration, paths: list[Path]) -> Declaration:
    """Return a repetition of `declaration` for `paths` that accepts the image's pinned reference."""
    names = {path.name for path in paths}
    files = [file for file in declaration.files if file.name in names]
    return Declaration(declaration.object_key, declaration.exposure, files)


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
        self._resubmit = options.resubmit
        self._describe_files = functools.partial(describe_files, keywords=client.keywords)
        self._scanner = DirectoryScanner(directory, options, client.journal.is_file_saved)
        self._unsaved_images: asyncio.Queue[ReadyImage] = asyncio.Queue()

    async def submit_images(self, on_held: Callable[[ObjectStatus], None]) -> None:
        """Run until cancelled. `on_held` is called for each image that the summit holds durably."""
        uploads: set[asyncio.Task[None]] = set()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._client.open_connections())
            tasks.create_task(self._confirm_saved_images())
            while True:
                images = await asyncio.to_thread(self._scanner.find_ready_images, time.monotonic())
                for image in images[: _MAX_CONCURRENT_IMAGES - len(uploads)]:
                    _set_taken(image, True)
                    uploads.add(upload := tasks.create_task(self._upload_image(image, on_held)))
                    upload.add_done_callback(uploads.discard)
                await asyncio.sleep(_SCAN_INTERVAL_S)

    async def _upload_image(self, image: ReadyImage, on_held: Callable[[ObjectStatus], None]) -> None:
        if statuses := await self._submit_image(image, Milestone.HELD):
            self._unsaved_images.put_nowait(image)
        for status in statuses:
            on_held(status)

    async def _confirm_saved_images(self) -> None:
        """Wait for one image at a time, so that a long outage puts a constant load on the summit."""
        while True:
            image = await self._unsaved_images.get()
            if await self._submit_image(image, Milestone.SAVED):
                fingerprints = [file.fingerprint for file in image.complete_files]
                await asyncio.to_thread(self._client.journal.record_saved_files, fingerprints)
                for file in image.complete_files:
                    file.is_saved = True

    async def _submit_image(self, image: ReadyImage, milestone: Milestone) -> list[ObjectStatus]:
        """Return the status of each image ID used, or nothing after an error, which schedules a retry."""
        try:
            return [status async for status in self._submit_parts(image, milestone)]
        except _IMAGE_ERRORS as error:
            message = "cannot ingest image %s: %s; retrying in %g s"
            logger.error(message, image.image_id, error, _RETRY_DELAY_S, extra={"image_id": image.image_id})
            asyncio.get_running_loop().call_later(_RETRY_DELAY_S, _set_taken, image, False)
            return []

    async def _submit_parts(self, image: ReadyImage, milestone: Milestone) -> AsyncIterator[ObjectStatus]:
        """Submit each file under the first of ID, ID+2, ID+3... with which it does not conflict."""
        submit_files = functools.partial(
            self._client.submit_object, milestone=milestone, resubmit=self._resubmit, timeout_s=math.inf
        )
        # A file may be half written again by now. The scanner reports its new content when that is complete.
        paths = await asyncio.to_thread(
            sorted, (file.path for file in image.complete_files if not file.has_changed())
        )
        incomplete_paths = sorted(
            {file.path for file in image.complete_files + image.incomplete_files} - set(paths)
        )
        suffixes = itertools.chain([""], (f"+{number}" for number in itertools.count(2)))
        while paths:
            key = ObjectKey(ObjectKind.IMAGE, image.image_id + next(suffixes))
            declaration = await asyncio.to_thread(
                self._describe_files, key, paths + incomplete_paths, readout_time=image.readout_time
            )
            try:
                yield await submit_files(declaration, paths)
                return
            except ConflictError as error:
                if milestone is Milestone.HELD:
                    logger.warning("%s; trying the next image ID", error, extra={"image_id": key.object_id})
            if matching := [path for path in paths if await self._is_file_accepted(declaration, path)]:
                yield await submit_files(_restrict_declaration(declaration, matching), matching)
            paths = sorted(set(paths).difference(matching))

    async def _is_file_accepted(self, declaration: Declaration, path: Path) -> bool:
        """Return whether the existing image has, or now takes, the file at `path`."""
        try:
            await self._client.upload_files(
                _restrict_declaration(declaration, [path]), path, timeout_s=math.inf
            )
        except ConflictError:
            return False
        return True
