"""A relay's manifests as checksummed records, from which it rebuilds its catalog.

A small record is in a slot of its group's table, so that one sync covers the manifests of many images. Any
other record, and every record of release 0.6.0 or older, is a file of its own.

Invariants:
- A slot is the record's length in two bytes, and the record. It shares no sector with another slot, so a
  power loss during a write damages only manifests that were not reported yet.
- Each write opens its own descriptor, because Linux reports a writeback error once per descriptor.
"""

import contextlib
import logging
import os
import re
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.manifest import Manifest, decode_manifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.runtime import durable
from polaris_relay.storage.files.layout import MANIFESTS_PER_GROUP, StoreLayout

logger = logging.getLogger(__name__)

SLOT_BYTES = 1024
_LENGTH_BYTES = 2
_FILE_PATTERN = re.compile(r"([0-9a-f]{16})-([0-9]+)\.manifest")
_TABLE_PATTERN = re.compile(r"([0-9a-f]{16})-([0-9]+)\.table")


def _get_slot_offset(sequence: SequenceNumber) -> int:
    return sequence.counter % MANIFESTS_PER_GROUP * SLOT_BYTES


def _get_slot_record(slot: bytes) -> bytes:
    return slot[_LENGTH_BYTES : _LENGTH_BYTES + int.from_bytes(slot[:_LENGTH_BYTES])]


def _read_from_device(path: Path | str, offset: int = 0, size: int | None = None) -> bytes:
    """Return no bytes if `path` does not exist."""
    with contextlib.suppress(FileNotFoundError), durable.open_descriptor(path) as descriptor:
        durable.drop_cached_pages(descriptor)
        return os.pread(descriptor, size or os.fstat(descriptor).st_size, offset)
    return b""


class ManifestFiles:
    """Thread-safe. Methods may raise OSError."""

    def __init__(self, layout: StoreLayout) -> None:
        self._layout = layout
        self._durable_tables: set[str] = set()
        """The tables whose names this process has synced."""

    def write_manifests(self, manifests: Iterable[Manifest]) -> dict[SequenceNumber, OSError]:
        """Store `manifests` durably, except for those whose errors are returned."""
        errors: dict[SequenceNumber, OSError] = {}
        slots_by_table: dict[str, dict[SequenceNumber, bytes]] = defaultdict(dict)
        for manifest in manifests:
            sequence, record = manifest.sequence, encode_record(manifest)
            if len(record) <= SLOT_BYTES - _LENGTH_BYTES:
                slot = len(record).to_bytes(_LENGTH_BYTES) + record
                slots_by_table[self._layout.format_manifest_table_path(sequence)][sequence] = slot
                continue
            try:
                durable.write_atomically(self._layout.get_manifest_path(sequence), record)
            except OSError as error:
                errors[sequence] = error
        for path, slots in slots_by_table.items():
            try:
                self._write_slots(path, slots)
            except OSError as error:
                errors |= dict.fromkeys(slots, error)
        return errors

    def find_identical_manifests(self, manifests: Iterable[Manifest]) -> set[SequenceNumber]:
        """Return the manifests whose stored bytes equal their encoding, which is much cheaper than decoding.

        Each table is read once. A manifest that cannot be read is omitted.
        """
        by_table: dict[str, dict[int, Manifest]] = defaultdict(dict)
        for manifest in manifests:
            path = self._layout.format_manifest_table_path(manifest.sequence)
            by_table[path][_get_slot_offset(manifest.sequence)] = manifest
        identical = set()
        for path, by_offset in by_table.items():
            with contextlib.suppress(OSError):
                slots = _read_from_device(path, start := min(by_offset), max(by_offset) + SLOT_BYTES - start)
                for offset, manifest in by_offset.items():
                    stored = _get_slot_record(slots[offset - start : offset - start + SLOT_BYTES])
                    stored = stored or _read_from_device(self._layout.get_manifest_path(manifest.sequence))
                    if stored == encode_record(manifest):
                        identical.add(manifest.sequence)
        return identical

    def read_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        """Read a manifest from the device. Returns None if it is absent or corrupt."""
        if record := self._read_slot(sequence):
            try:
                return decode_manifest(record)
            except CorruptDataError as error:
                logger.error("corrupt manifest: sequence=%s: %s", sequence, error)
        path = self._layout.get_manifest_path(sequence)
        try:
            return decode_manifest(_read_from_device(path))
        except CorruptDataError:
            if path.exists():
                durable.quarantine_file(path, self._layout.quarantine_directory)
            return None

    def _read_slot(self, sequence: SequenceNumber) -> bytes:
        path = self._layout.format_manifest_table_path(sequence)
        return _get_slot_record(_read_from_device(path, _get_slot_offset(sequence), SLOT_BYTES))

    def _write_slots(self, path: str, slots: dict[SequenceNumber, bytes]) -> None:
        runs: dict[int, bytes] = {}
        """Consecutive slots, by their end offset."""
        for offset, slot in sorted((_get_slot_offset(sequence), slot) for sequence, slot in slots.items()):
            runs[offset + SLOT_BYTES] = runs.pop(offset, b"") + slot.ljust(SLOT_BYTES, b"\0")
        try:
            descriptor = os.open(path, os.O_WRONLY)
        except FileNotFoundError:
            self._durable_tables.discard(path)
            self._layout.manifest_directory.mkdir(exist_ok=True)
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            for end_offset, run in runs.items():
                durable.write_at_offset(descriptor, run, end_offset - len(run))
            durable.sync_file(descriptor)
        finally:
            os.close(descriptor)
        if path not in self._durable_tables:
            durable.sync_directory(self._layout.manifest_directory)
            durable.sync_directory(self._layout.root)
            self._durable_tables.add(path)


def _read_table(path: Path) -> bytes:
    """Return the durable slots, or none if the table is unreadable. The ledger then supplies them again."""
    try:
        with durable.open_descriptor(path) as descriptor:
            durable.sync_file(descriptor)  # A killed process may have left them only in the page cache.
            durable.sync_directory(path.parent)
            return os.pread(descriptor, MANIFESTS_PER_GROUP * SLOT_BYTES, 0)
    except OSError as error:
        logger.error("cannot read manifests: path=%s: %s", path, error)
        return b""


def scan_manifests(layout: StoreLayout) -> SequenceSet:
    """List the stored manifests from their file names and slot lengths, one group at a time."""
    sequences = EMPTY_SEQUENCES
    for path in layout.manifest_directory.glob("*"):
        if table := _TABLE_PATTERN.fullmatch(path.name):
            content = _read_table(path)
            lengths = zip(content[::SLOT_BYTES], content[1::SLOT_BYTES], strict=False)
            epoch, start_counter = int(table[1], 16), int(table[2]) * MANIFESTS_PER_GROUP
            numbers = [
                SequenceNumber(epoch, i) for i, length in enumerate(lengths, start_counter) if any(length)
            ]
        else:
            matches = (_FILE_PATTERN.fullmatch(child.name) for child in path.glob("*"))
            numbers = [SequenceNumber(int(match[1], 16), int(match[2])) for match in matches if match]
        sequences |= SequenceSet.from_numbers(numbers)
    return sequences
