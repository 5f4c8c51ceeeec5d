"""Uncompressed copies of the columns of the index that histories need. See journal/decisions/histories.md.

Invariants:
- A history file is a cache of one index file, with one block for each row group. It is written only while
  histories are in use, and without it the same blocks are computed from the index file.
- Each read verifies a checksum that also covers the block's identity, so the files need no sync.
"""

import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from polaris_relay.search.index import AlertIndex
from polaris_relay.search.index_files import ROW_GROUP_SIZE, IndexFile, detect_corruption
from polaris_relay.search.sources import Source
from polaris_relay.search.tables import CELL, IMAGE_ID, DictionaryColumn

logger = logging.getLogger(__name__)

DIRECTORY_NAME = "search-history"
_ROW = np.dtype(
    [("dec", "<f8"), ("ra", "<f8"), ("mjd", "<f8"), ("magnitude", "<f4"), ("image", "<i4"), ("band", "<u4")]
)
"""`image` is an index into the ImageTable of the source, and `band` is a checksum."""
_ENTRY = np.dtype([("offset", "<u8"), ("row_count", "<u8"), ("checksum", "<u8")])
"""The file starts with one for each block."""
_COLUMNS = {"dec": "dec", "ra": "ra", "mjd": "midpointMjdTai", "magnitude": "magnitude"}

Block = NDArray[np.void]
"""The alerts of one row group that have a position, by ascending declination."""
EMPTY_BLOCK: Block = np.empty(0, _ROW)


def _create_block(source: Source, group: int) -> Block:
    table = source.read_group(group, [CELL, IMAGE_ID, "band", *_COLUMNS.values()])
    rows = np.flatnonzero(table[CELL].to_numpy() >= 0)
    rows = rows[np.argsort(table["dec"].to_numpy()[rows])]
    block = np.empty(len(rows), _ROW)
    for name, column in _COLUMNS.items():
        block[name] = table[column].to_numpy()[rows]
    block["image"] = source.images.find_indexes(table[IMAGE_ID])[rows]
    block["band"] = DictionaryColumn(table["band"].combine_chunks()).compute_checksums()[rows]
    return block


def _compute_checksum(file: IndexFile, group: int, block: Block) -> int:
    return xxh3_64_intdigest(block.view(np.uint8).data, xxh3_64_intdigest(file.path.name.encode(), group))


class HistoryFiles:
    """One thread calls `update_files`, and another `read_blocks`."""

    def __init__(self, data_directory: Path, index: AlertIndex) -> None:
        self._directory = data_directory / DIRECTORY_NAME
        self._index = index

    def _get_path(self, file: IndexFile) -> Path:
        return self._directory / file.path.stem

    def read_blocks(self, source: Source, groups: list[int]) -> Iterator[Block]:
        """Yield the block of each of `groups`. It is valid until the next one is requested."""
        if source.file is None:
            if source.history_block is None and groups:
                source.history_block = _create_block(source, 0)
            yield from [source.history_block] * len(groups)
            return
        count = 0
        try:
            for block in self._read_file(source.file, groups):
                yield block
                count += 1
        except FileNotFoundError:
            pass
        except (OSError, ValueError, OverflowError) as error:
            logger.error("deleting history file %s: %s", source.file.path.stem, error)
            with contextlib.suppress(OSError):
                self._get_path(source.file).unlink()
        yield from (_create_block(source, group) for group in groups[count:])

    def _read_file(self, file: IndexFile, groups: list[int]) -> Iterator[Block]:
        buffer = np.empty(ROW_GROUP_SIZE, _ROW)
        with self._get_path(file).open("rb", buffering=0) as stream:
            entry_count = len(file.first_cells)
            entries = np.frombuffer(stream.read(entry_count * _ENTRY.itemsize), _ENTRY, entry_count)
            for group, (offset, row_count, checksum) in zip(groups, entries[groups].tolist(), strict=True):
                block = buffer[:row_count]
                size = os.preadv(stream.fileno(), [block.view(np.uint8).data], offset)
                if size != block.nbytes or _compute_checksum(file, group, block) != checksum:
                    raise ValueError(f"block {group} does not match its checksum")
                yield block

    def update_files(self, is_in_use: bool) -> bool:
        """Delete the obsolete files, and write one that is missing if `is_in_use`. Return False if idle."""
        if not (is_in_use or self._directory.exists()):
            return False
        files, paths = (
            {self._get_path(file): file for file in self._index.files},
            {*self._directory.glob("*")},
        )
        for path in paths - files.keys():
            path.unlink(missing_ok=True)
        if not (is_in_use and (missing := files.keys() - paths)):
            return False
        self._write_file(max((files[path] for path in missing), key=lambda file: file.latest_times.max()))
        return True

    def _write_file(self, file: IndexFile) -> None:
        self._index.check_free_space(file.row_count * _ROW.itemsize)
        self._directory.mkdir(exist_ok=True)
        entries, temporary_path = np.zeros(len(file.first_cells), _ENTRY), self._directory / ".partial"
        with (
            self._index.discard_if_corrupt(file),
            file.open_reader(keeps_dictionaries=True) as reader,
            temporary_path.open("wb") as stream,
        ):

            def read_group(group: int, names: list[str]) -> pa.Table:
                with detect_corruption(file.path):
                    return reader.read_row_group(group, names, use_threads=False)

            source = Source((file.first_cells, file.last_cells), read_group, file)
            stream.seek(entries.nbytes)
            for group in range(len(entries)):
                block = _create_block(source, group)
                entries[group] = stream.tell(), len(block), _compute_checksum(file, group, block)
                stream.write(block.data)
            stream.seek(0)
            stream.write(entries.data)
        temporary_path.rename(self._get_path(file))
