"""A voter's promises and accepted proposals, in a preallocated file, so that a full disk does not stop votes.

The file consists of blocks. A record starts at a block, with a marker and its size. A changed register
goes to free blocks, and its old record is erased only after the new one is synced. The file grows when no gap
is large enough.

Registers are read from disk only at start. A corrupt one is dropped: that is a disk loss, which the catch-up
that follows every start repairs. An erasure that a crash undoes is harmless, because the committed batch
or a record with higher ballots supersedes the record.
"""

import contextlib
import logging
import os
import struct
from collections.abc import Iterator, Mapping
from operator import attrgetter
from pathlib import Path
from typing import Protocol

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.protocol.publication_messages import Ballot, Register
from polaris_relay.runtime import durable
from polaris_relay.storage.database import Database, DatabaseLostError

logger = logging.getLogger(__name__)

REGISTER_FILE_NAME = "registers.dat"
_BLOCK_BYTES = 4096
_HEADER = struct.Struct("<8sQ")
_MARKER = b"PLRREG\x00\x02"
"""Ends with the format version. Version 1 is the SQLite database of releases 0.3 and 0.4."""
_ERASED_HEADER = bytes(_HEADER.size)
_FILE_HEADER = _HEADER.pack(b"PLRVOTE\x01", 0)
"""In block 0. Nothing reads it."""
_OLD_FILE_NAME = "registers.sqlite"
_OLD_SCHEMA = "CREATE TABLE registers (image_id TEXT PRIMARY KEY, record BLOB NOT NULL)"


class RegisterStore(Protocol):
    @property
    def registers(self) -> Mapping[str, Register]:
        """By image ID, including uncommitted writes."""

    @property
    def is_synced(self) -> bool:
        """Whether every write has been committed."""

    def put_register(self, register: Register) -> None: ...

    def delete_register(self, image_id: str) -> None: ...

    def request_sync(self) -> None:
        """Make the next `commit` write to the disk, so that it fails if a vote would."""

    def commit(self) -> None:
        """Make the writes durable. After a RetryableError they stay pending, and no vote may be sent.

        A failure cancels the deletions, because the batch that replaces a register can rot before a retry.
        """


def _round_up_to_blocks(size_bytes: int) -> int:
    return -(-size_bytes // _BLOCK_BYTES) * _BLOCK_BYTES


class FileRegisterStore:
    """The RegisterStore in the data directory `directory`. Not thread-safe."""

    def __init__(self, directory: Path, preallocated_bytes: int = 0) -> None:
        self.registers: dict[str, Register] = {}
        self._path = directory / REGISTER_FILE_NAME
        self._preallocated_bytes = preallocated_bytes
        self._extents: dict[str, range] = {}
        """The byte offsets of each register's synced record."""
        self._obsolete_offsets: list[int] = []
        self._changed_ids: set[str] = set()
        self._deleted: dict[str, Register] = {}
        self._is_sync_requested = False
        durable.create_directory(directory)
        self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o666)
        try:
            # The last process may have crashed before its sync, or after a failed one.
            durable.sync_file(self._descriptor)
            durable.sync_directory(directory)
            durable.drop_cached_pages(self._descriptor)
            self._load_records()
            self._preallocate_file()
            self._import_database(directory / _OLD_FILE_NAME)
        except BaseException:
            self.close()
            raise

    @property
    def is_synced(self) -> bool:
        return not self._changed_ids

    def put_register(self, register: Register) -> None:
        self.registers[register.image_id] = register
        self._changed_ids.add(register.image_id)

    def delete_register(self, image_id: str) -> None:
        self._deleted[image_id] = self.registers.pop(image_id)

    def request_sync(self) -> None:
        self._is_sync_requested = True

    def commit(self) -> None:
        deleted, self._deleted = self._deleted, {}
        try:
            if self._changed_ids or self._is_sync_requested:
                self._write_changes()
        except OSError as error:
            self.registers = deleted | self.registers
            raise durable.convert_os_error(error, self._path) from error
        for image_id in deleted.keys() - self.registers.keys():
            if extent := self._extents.pop(image_id, None):
                self._obsolete_offsets.append(extent.start)
        self._erase_obsolete_records()

    def close(self) -> None:
        os.close(self._descriptor)

    def _write_changes(self) -> None:
        if os.fstat(self._descriptor).st_nlink == 0 or not self._path.exists():
            raise DatabaseLostError(
                f"register store lost: path={self._path}: the file was deleted or replaced"
            )
        # Block 0 holds no record, so there is always something to write without allocating space.
        durable.write_at_offset(self._descriptor, _FILE_HEADER, 0)
        gaps, extents = list(self._list_gaps()), {}
        for image_id in self._changed_ids & self.registers.keys():
            record = encode_record(self.registers[image_id], is_fast=True)
            size_bytes = _round_up_to_blocks(_HEADER.size + len(record))
            index = next(index for index, gap in enumerate(gaps) if len(gap) >= size_bytes)
            extents[image_id], gaps[index] = gaps[index][:size_bytes], gaps[index][size_bytes:]
            data = _HEADER.pack(_MARKER, len(record)) + record
            durable.write_at_offset(self._descriptor, data.ljust(size_bytes, b"\0"), extents[image_id].start)
        durable.sync_file(self._descriptor)
        self._obsolete_offsets += [self._extents[key].start for key in extents.keys() & self._extents.keys()]
        self._extents |= extents
        self._changed_ids.clear()
        self._is_sync_requested = False
        self._preallocate_file()

    def _list_gaps(self) -> Iterator[range]:
        """Yield the free ranges in order. The last one extends beyond the end of the file."""
        offset = _BLOCK_BYTES
        for extent in sorted(self._extents.values(), key=attrgetter("start")):
            if extent.start > offset:
                yield range(offset, extent.start)
            offset = extent.stop
        yield range(offset, 2**62)

    def _erase_obsolete_records(self) -> None:
        """Each offset is tried once, because the next commit may put a record there."""
        offsets, self._obsolete_offsets = self._obsolete_offsets, []
        with contextlib.suppress(OSError):
            for offset in offsets:
                durable.write_at_offset(self._descriptor, _ERASED_HEADER, offset)

    def _preallocate_file(self) -> None:
        """A disk that is too full now is tried again after each write."""
        if hasattr(os, "posix_fallocate") and os.fstat(self._descriptor).st_size < self._preallocated_bytes:
            with contextlib.suppress(OSError):
                usage = os.fstatvfs(self._descriptor)
                if usage.f_bavail * usage.f_frsize > self._preallocated_bytes:
                    os.posix_fallocate(self._descriptor, 0, self._preallocated_bytes)

    def _read_records(self) -> Iterator[tuple[Register, range]]:
        file_bytes, offset = os.fstat(self._descriptor).st_size, _BLOCK_BYTES
        while offset + _HEADER.size <= file_bytes:
            start, offset = offset, offset + _BLOCK_BYTES
            try:
                marker, size_bytes = _HEADER.unpack(os.pread(self._descriptor, _HEADER.size, start))
                if marker == _MARKER:
                    record = os.pread(self._descriptor, min(size_bytes, file_bytes), start + _HEADER.size)
                    register = decode_record(record, Register)
                    offset = start + _round_up_to_blocks(_HEADER.size + len(record))
                    yield register, range(start, offset)
            except (CorruptDataError, OSError) as error:
                logger.error("dropping corrupt register: path=%s offset=%d: %s", self._path, start, error)
                self._obsolete_offsets.append(start)

    def _load_records(self) -> None:
        def get_order(record: tuple[Register, range]) -> tuple[Ballot, Ballot, bool]:
            return record[0].promised, record[0].accepted_ballot, record[0].decision is not None

        for register, extent in sorted(self._read_records(), key=get_order):
            if previous := self._extents.get(register.image_id):
                self._obsolete_offsets.append(previous.start)
            self.registers[register.image_id], self._extents[register.image_id] = register, extent
        self._erase_obsolete_records()

    def _import_database(self, path: Path) -> None:
        if not path.exists():
            return
        with contextlib.closing(Database(path, _OLD_SCHEMA, 1)) as database:
            records = database.query("SELECT CAST(record AS BLOB) FROM registers")
        for (record,) in records:
            try:
                self.put_register(decode_record(record, Register))
            except CorruptDataError as error:
                logger.error("dropping corrupt register: path=%s: %s", path, error)
        self.commit()
        path.unlink()
        durable.sync_directory(path.parent)
