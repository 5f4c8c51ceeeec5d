"""The references that one worker keeps verified, decoded and masked between its jobs.

Invariants:
- An entry derives only from bytes that matched their digest before and after they were read.
- A pipeline gets a copy of an entry's pixels and header, or the pixels of an entry that has been removed.
- A full cache admits nothing until entries expire, so a cycle that exceeds the budget still has hits.

See journal/decisions/worker-cost.md.
"""

import os
from dataclasses import dataclass, field

from cachetools import TTLCache

from polaris_relay.fits.keywords import KeywordMap
from polaris_relay.pipeline.fits.reader import FitsFile
from polaris_relay.pipeline.jobs import REFERENCE_TTL_S
from polaris_relay.pipeline.masks import MaskDoubts
from polaris_relay.plugin.interface import Image

_BYTES_PER_CARD = 250
_BYTES_PER_HDU = 16_000
"""Its WCS and its Python objects."""

FileVersion = tuple[int, int, int] | None


def read_file_version(path: str | os.PathLike[str]) -> FileVersion:
    """A reference that was deleted or rewritten is read again, so that the relay learns of the damage."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


@dataclass
class PreparedReference:
    file: FitsFile
    version: FileVersion = None
    free_bytes: int | None = None
    """What further `images` may take. None unless the entry returns to the cache after this job."""
    images: dict[int, tuple[Image, MaskDoubts]] = field(default_factory=dict)
    """By HDU index."""

    def measure_bytes(self) -> int:
        header_bytes = sum(_BYTES_PER_HDU + _BYTES_PER_CARD * len(hdu.header.cards) for hdu in self.file.hdus)
        return header_bytes + sum(measure_image_bytes(image.pixels.size) for image, _ in self.images.values())


def measure_image_bytes(pixel_count: int) -> int:
    """Four bytes a pixel, and one for each cell of 4 x 4 pixels of its LossyRegions."""
    return 4 * pixel_count + pixel_count // 16


class ReferenceCache:
    def __init__(self, budget_bytes: int) -> None:
        self._entries: TTLCache[bytes, PreparedReference] = TTLCache(
            budget_bytes, REFERENCE_TTL_S, getsizeof=PreparedReference.measure_bytes
        )

    @property
    def free_bytes(self) -> int:
        return int(self._entries.maxsize - self._entries.currsize)

    def has_entry(self, digest: bytes) -> bool:
        return digest in self._entries

    def take_entry(
        self, digest: bytes, version: FileVersion, keywords: KeywordMap
    ) -> PreparedReference | None:
        """Remove the entry of `digest`, and return it if it applies to `version` and `keywords`."""
        entry = self._entries.pop(digest, None)
        return entry if entry and entry.version == version and entry.file.keywords == keywords else None

    def add_entry(self, digest: bytes, entry: PreparedReference) -> None:
        if entry.images and entry.measure_bytes() <= self.free_bytes:
            self._entries[digest] = entry

    def remove_entry(self, digest: bytes) -> None:
        self._entries.pop(digest, None)

    def clear(self) -> None:
        self._entries.clear()
