"""Limits the number of concurrent operations on a watcher's images."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from polaris_relay.client.watch.journal import PendingImage

_MAX_CONCURRENT_IMAGES = 4


def get_upload_order(image: PendingImage) -> tuple[bool, float]:
    """Images that can yield alerts go first, and among them the newest."""
    return not image.has_alerts, -image.declaration.exposure.readout_time


class ImageSlots:
    """A semaphore that admits the waiting images in their upload order."""

    def __init__(self) -> None:
        self._waiting: dict[asyncio.Event, tuple[bool, float]] = {}
        self._admitted: set[asyncio.Event] = set()

    @contextlib.asynccontextmanager
    async def acquire_slot(self, image: PendingImage) -> AsyncIterator[None]:
        self._waiting[admission := asyncio.Event()] = get_upload_order(image)
        self._assign_slots()
        try:
            await admission.wait()
            yield
        finally:
            self._waiting.pop(admission, None)
            self._admitted.discard(admission)
            self._assign_slots()

    def _assign_slots(self) -> None:
        while self._waiting and len(self._admitted) < _MAX_CONCURRENT_IMAGES:
            admission = min(self._waiting, key=self._waiting.__getitem__)
            del self._waiting[admission]
            self._admitted.add(admission)
            admission.set()
