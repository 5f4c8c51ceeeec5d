"""Orders a backlog that exceeds one scan: the newest file first, but never before its possible original.

The original of a preview or version is an older file of its image. That of a stale frame is the oldest file
with its pixels. A header and a few pixels show both, so only files with equal pixel samples are hashed here.
"""

import sqlite3
from collections.abc import Callable, Iterable
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.client.watch.journal import record_sample
from polaris_relay.client.watch.scanner import WatchedFile, is_unchanged
from polaris_relay.fits.exposure_key import ExposureKey
from polaris_relay.fits.files import hash_image_data, iterate_images, read_fits_header
from polaris_relay.fits.header import Header
from polaris_relay.fits.pixel_samples import read_pixel_sample
from polaris_relay.model.pixel_sample import encode_sample
from polaris_relay.runtime.sample_index import SAMPLE_TABLE_STATEMENT

_DATA_PREFIX_BYTES = 8192
"""They replace the pixel sample of a file that has none."""


class _Relations(NamedTuple):
    image_id: str | None = None
    pixel_id: str | None = None
    """Equal for files with the same pixels, in any encoding."""


def get_arrival_order(file: WatchedFile) -> int:
    return file.modification_time_ns


def _read_data_prefix(file: WatchedFile) -> bytes:
    return next((stream.read(_DATA_PREFIX_BYTES) for _, stream in iterate_images(file.path)), b"")


class BacklogIndex:
    def __init__(self, find_key: Callable[[WatchedFile, Header], ExposureKey | None]) -> None:
        self._find_key = find_key
        self._database = sqlite3.connect("", check_same_thread=False)  # SQLite deletes its temporary file.
        self._database.execute(SAMPLE_TABLE_STATEMENT)
        self._relations: dict[WatchedFile, _Relations] = {}
        self._unhashed_files: dict[bytes, WatchedFile | None] = {}
        """By the digest of a pixel sample, its only file. None if it has several, which are all hashed."""
        self._pixel_ids: dict[bytes | None, str | None] = {}
        """By data digest."""
        self._oldest_files: dict[str, WatchedFile] = {}
        """By `pixel_id`."""

    def __contains__(self, file: WatchedFile) -> bool:
        return file in self._relations

    def close(self) -> None:
        self._database.close()

    def add_file(self, file: WatchedFile) -> None:
        """Raises OSError if `file` cannot be read."""
        header = read_fits_header(file.path)
        if header is None or (key := self._find_key(file, header)) is None:
            self._relations[file] = _Relations()
            return
        if (pixel_id := self._identify_pixels(file)) is not None:
            oldest = self._oldest_files.get(pixel_id, file)
            self._oldest_files[pixel_id] = min(file, oldest, key=get_arrival_order)  # A move keeps the time.
        self._relations[file] = _Relations(key.image_id, pixel_id)

    def _identify_pixels(self, file: WatchedFile) -> str | None:
        """Return None if `file` has no image data."""
        sample, pixel_id, data_digest = read_pixel_sample(file.path), str(len(self._relations)), None
        if not (sampled_bytes := encode_sample(sample) if sample else _read_data_prefix(file)):
            return None
        sample_digest = blake3(sampled_bytes).digest(16)
        if (first := self._unhashed_files.setdefault(sample_digest, file)) is not file:
            self._unhashed_files[sample_digest] = None
            if first and first in self._relations and is_unchanged(first):
                self._pixel_ids[hash_image_data(first.path)] = self._relations[first].pixel_id
            if (data_digest := hash_image_data(file.path)) in self._pixel_ids:
                return self._pixel_ids[data_digest]
        pixel_id = record_sample(self._database, sample, pixel_id) if sample else pixel_id
        if data_digest:
            self._pixel_ids[data_digest] = pixel_id
        return pixel_id

    def order_files(self, files: Iterable[WatchedFile]) -> list[WatchedFile]:
        """Return those of `files` that were added. An original has the rank of its newest dependent."""
        oldest_first = sorted(filter(self.__contains__, files), key=get_arrival_order)
        ranks: dict[WatchedFile, int] = {}
        image_ranks: dict[str | None, int] = {}
        for index, file in enumerate(reversed(oldest_first)):
            image_id, pixel_id = self._relations[file]
            rank = ranks[file] = min(ranks.get(file, index), image_ranks.get(image_id, index))
            if image_id is not None:
                image_ranks[image_id] = rank
            if pixel_id is not None:
                oldest = self._oldest_files[pixel_id]
                ranks[oldest] = min(rank, ranks.get(oldest, rank))
        return sorted(oldest_first, key=ranks.__getitem__)
