"""Submits the images that appear in a camera's output directory.

Invariants:
- A file is recorded in the journal only once it is saved at two sites. Until then, a restart of the
  watcher or of the summit, even with an empty disk, leads to another idempotent submission.
- No complete file is dropped. One that conflicts with image ID, because it appeared or changed after that
  image was declared, is submitted as image ID+2, ID+3 and so on.
- The watcher never modifies the directory.
"""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable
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
        self._describe_files = describe_files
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
        if (status := await self._submit_image(image, Milestone.HELD)) is not None:
            self._unsaved_images.put_nowait(image)
            on_held(status)

    async def _confirm_saved_images(self) -> None:
        """Wait for one image at a time, so that a long outage puts a constant load on the summit."""
        while True:
            image = await self._unsaved_images.get()
            if await self._submit_image(image, Milestone.SAVED) is not None:
                fingerprints = [file.fingerprint for file in image.complete_files]
                await asyncio.to_thread(self._client.journal.record_saved_files, fingerprints)
                for file in image.complete_files:
                    file.is_saved = True

    async def _submit_image(self, image: ReadyImage, milestone: Milestone) -> ObjectStatus | None:
        """Return the status at `milestone`, or None after an error, for which a retry is scheduled."""
        paths = sorted(file.path for file in image.complete_files)
        declared_paths = paths + [file.path for file in image.incomplete_files]
        for attempt in itertools.count(1):
            key = ObjectKey(
                ObjectKind.IMAGE, image.image_id if attempt == 1 else f"{image.image_id}+{attempt}"
            )
            extra = {"image_id": key.object_id}
            try:
                declaration = await asyncio.to_thread(
                    self._describe_files, key, declared_paths, readout_time=image.readout_time
                )
                return await self._client.submit_object(
                    declaration, paths, milestone, self._resubmit, math.inf
                )
            except ConflictError as error:
                if milestone is Milestone.HELD:
                    logger.warning("%s; using the next image ID", error, extra=extra)
            except _IMAGE_ERRORS as error:
                logger.error(
                    "cannot ingest %s: %s; retrying in %g s", key, error, _RETRY_DELAY_S, extra=extra
                )
                break
        asyncio.get_running_loop().call_later(_RETRY_DELAY_S, _set_taken, image, False)
        return None
