"""In-memory catalog, register store and batch store. A write reaches the disk only in `commit`."""

import dataclasses
import math
from collections.abc import Callable, Iterable

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.errors import RetryableError, StorageFullError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.pixel_sample import PixelSample
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import create_listed_header, replace_delivery
from polaris_relay.protocol.publication_messages import BatchHeader, Register
from polaris_relay.runtime.sample_index import find_first_image
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import CatalogRow, list_pixel_identities


@dataclasses.dataclass
class LedgerDisk:
    """The durable state of a ledger or a gateway."""

    manifests: dict[SequenceNumber, Manifest] = dataclasses.field(default_factory=dict)
    state: dict[str, bytes] = dataclasses.field(default_factory=dict)
    registers: dict[str, Register] = dataclasses.field(default_factory=dict)
    headers: dict[SequenceNumber, BatchHeader] = dataclasses.field(default_factory=dict)
    batches: dict[SequenceNumber, CommittedBatch | None] = dataclasses.field(default_factory=dict)
    """None is a corrupt file that no read has detected yet."""
    copied_decisions: dict[SequenceNumber, BatchHeader] = dataclasses.field(default_factory=dict)
    is_full: bool = False
    """Only the preallocated registers can be written."""
    fails_sync: bool = False

    @property
    def is_writable(self) -> bool:
        return not self.is_full and not self.fails_sync

    def check_space(self) -> None:
        if not self.is_writable:
            raise StorageFullError("the simulated disk is full")

    def knows_decision(self, header: BatchHeader) -> bool:
        register = self.registers.get(header.image_id)
        is_indexed = header.sequence in self.headers or header.sequence in self.copied_decisions
        return is_indexed or (register is not None and register.decision == header)

    def holds_value(self, header: BatchHeader) -> bool:
        """Return whether the bytes of `header` are intact here, as a batch or in a register."""
        register = self.registers.get(header.image_id)
        is_accepted = register and register.accepted and register.accepted.header == header
        return bool(is_accepted or self.batches.get(header.sequence))


def _is_between(time: float, since: float | None, until: float | None) -> bool:
    return (-math.inf if since is None else since) <= time < (math.inf if until is None else until)


class MemoryCatalog:
    def __init__(self, disk: LedgerDisk) -> None:
        self._disk = disk
        self._manifests = dict(disk.manifests)
        self._state = dict(disk.state)
        self._is_dirty = False

    def put_manifest(self, manifest: Manifest) -> None:
        self._manifests[manifest.sequence] = manifest
        self._is_dirty = True

    def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        return self._manifests.get(sequence)

    def list_sequences(self, object_key: ObjectKey) -> list[SequenceNumber]:
        return sorted(key for key, manifest in self._manifests.items() if manifest.object_key == object_key)

    def list_objects(
        self,
        kind: ObjectKind,
        since: float | None,
        until: float | None,
        limit: int | None,
        *,
        is_oldest_first: bool = False,
    ) -> list[CatalogRow]:
        rows = [
            CatalogRow(sequence, manifest.object_key, manifest.exposure, manifest.total_bytes)
            for sequence, manifest in self._manifests.items()
            if manifest.object_key.kind is kind and _is_between(manifest.exposure.readout_time, since, until)
        ]
        return sorted(rows, key=lambda row: row.exposure.readout_time, reverse=not is_oldest_first)[:limit]

    def find_references(
        self, field: str | None, band: str | None, instrument: str | None
    ) -> list[CatalogRow]:
        rows = (row for row in self._list_references(field, band) if row.exposure.instrument == instrument)
        return sorted(rows, key=lambda row: row.sequence, reverse=True)

    def find_digest_image(self, digest: bytes) -> str | None:
        manifests = self._manifests.values()
        return next(
            (item.object_id for item in manifests if digest in dict(list_pixel_identities(item))), None
        )

    def find_sample_image(
        self, sample: PixelSample, image_id: str, instrument: str | None, since: float | None
    ) -> str:
        rows = (
            (data, item.object_id, item.exposure.instrument)
            for item in self._manifests.values()
            if _is_between(item.exposure.readout_time, since, None)
            for _, data in list_pixel_identities(item)
        )
        return find_first_image(rows, sample, image_id, instrument)

    def list_reference_instruments(self, field: str | None, band: str | None) -> list[str]:
        return sorted(filter(None, {row.exposure.instrument for row in self._list_references(field, band)}))

    def _list_references(self, field: str | None, band: str | None) -> list[CatalogRow]:
        rows = self.list_objects(ObjectKind.REFERENCE, None, None, None)
        return [row for row in rows if (row.exposure.field, row.exposure.band) == (field, band)]

    def sum_bytes(self, sequences: SequenceSet) -> int:
        return sum(manifest.total_bytes for key, manifest in self._manifests.items() if key in sequences)

    def put_state(self, key: str, value: bytes) -> None:
        self._state[key] = value
        self._is_dirty = True

    def delete_state(self, key: str) -> None:
        self._state.pop(key, None)
        self._is_dirty = True

    def list_state(self, prefix: str) -> dict[str, bytes]:
        return {key: value for key, value in sorted(self._state.items()) if key.startswith(prefix)}

    def commit(self) -> None:
        if self._is_dirty:
            self._disk.check_space()
            self._disk.manifests, self._disk.state = dict(self._manifests), dict(self._state)
            self._is_dirty = False

    def close(self) -> None:
        """There is no resource to release."""


class MemoryRegisterStore:
    def __init__(self, disk: LedgerDisk) -> None:
        self._disk = disk
        self.registers = dict(disk.registers)
        self._is_sync_requested = False

    @property
    def is_synced(self) -> bool:
        return self.registers.items() <= self._disk.registers.items()

    def request_sync(self) -> None:
        self._is_sync_requested = True

    def put_register(self, register: Register) -> None:
        self.registers[register.image_id] = register

    def delete_register(self, image_id: str) -> None:
        del self.registers[image_id]

    def commit(self) -> None:
        if self._disk.fails_sync and (self._is_sync_requested or not self.is_synced):
            self.registers = self._disk.registers | self.registers
            raise RetryableError("the simulated disk fails to sync")
        self._disk.registers, self._is_sync_requested = dict(self.registers), False


class MemoryDigestLog:
    def __init__(self) -> None:
        self.write_error: str | None = None
        self.loss_count = 0
        self._keys: set[str] = set()
        self._initial_keys: frozenset[str] = frozenset()

    def reopen_log(self) -> "MemoryDigestLog":
        self._initial_keys = frozenset(self._keys)
        return self

    def poll_index(self) -> bool:
        return True

    def __contains__(self, key: str) -> bool:
        return key in self._keys

    def add_keys(self, keys: Iterable[str]) -> bool:
        if self.write_error:
            return self._keys.issuperset(keys)
        self._keys.update(keys)
        return True

    def had_key_when_opened(self, key: str) -> bool:
        return key in self._initial_keys

    def limit_index(self) -> None:
        """A simulated log is never large."""


class MemoryMembershipRecords(MembershipRecords):
    """What a host stores outside its data directory."""

    def __init__(self) -> None:
        self._stored_names: set[str] = set()
        self.records: dict[tuple[str, str], bytes] = {}
        self.logs: dict[tuple[str, str], MemoryDigestLog] = {}

    def open_log(self, node_name: str, record_name: str) -> MemoryDigestLog:
        return self.logs.setdefault((node_name, record_name), MemoryDigestLog()).reopen_log()

    def erase_records(self, prefix: str) -> None:
        self.records = {key: value for key, value in self.records.items() if not key[1].startswith(prefix)}

    def list_facts(self, node_name: str) -> list[str]:
        return [fact for name, fact in self.records if name == node_name]

    def load_record(self, node_name: str, record_name: str) -> bytes:
        return self.records.get((node_name, record_name), b"")

    def store_record(self, node_name: str, record_name: str, record: bytes) -> bool:
        self.records[node_name, record_name] = record
        return True

    def delete_record(self, node_name: str, record_name: str) -> bool:
        return not self.load_record(node_name, record_name) or self.store_record(node_name, record_name, b"")


class MemoryBatchStore(BatchStore):
    def __init__(self, disk: LedgerDisk, on_put: Callable[[CommittedBatch], None]) -> None:
        self._disk = disk
        self._on_put = on_put
        self._headers = dict(disk.headers)
        self._unwritten: dict[SequenceNumber, CommittedBatch] = {}
        self.sequences = self.durable = SequenceSet.from_numbers(disk.batches)
        self.decided = SequenceSet.from_numbers(disk.headers)
        self._new_decisions: dict[SequenceNumber, BatchHeader] = {}
        self.copied_decisions = SequenceSet.from_numbers(disk.copied_decisions)
        self.is_writable = True

    def put_decisions(self, headers: list[BatchHeader]) -> None:
        self._new_decisions |= {header.sequence: header for header in headers}

    def get_decision(self, sequence: SequenceNumber) -> BatchHeader | None:
        return self.get_header(sequence) or self._disk.copied_decisions.get(sequence)

    def find_decision(self, image_id: str) -> BatchHeader | None:
        copied = (header for header in self._disk.copied_decisions.values() if header.image_id == image_id)
        return self.find_header(image_id) or next(copied, None)

    def list_decided_ids(self, after_id: str, limit: int) -> list[str]:
        headers = (self._disk.headers | self._disk.copied_decisions).values()
        return sorted(header.image_id for header in headers if header.image_id > after_id)[:limit]

    def put_delivery(self, sequence: SequenceNumber, delivery: Delivery) -> None:
        self._headers[sequence] = replace_delivery(self._headers[sequence], delivery)
        if sequence in self._disk.headers and self._disk.is_writable:
            self._disk.headers = self._disk.headers | {sequence: self._headers[sequence]}

    def put_batch(
        self,
        batch: CommittedBatch,
        commit_time: float | None = None,
        delivery: Delivery | None = None,
        readout_monotonic: float | None = None,
    ) -> None:
        self._on_put(batch)
        if batch.manifest.sequence in self.sequences:
            return
        header = create_listed_header(batch, commit_time, delivery)
        self._headers[header.sequence], self._unwritten[header.sequence] = header, batch
        self.sequences = self.sequences.with_number(header.sequence)

    def get_batch(self, sequence: SequenceNumber) -> CommittedBatch | None:
        batch = self._unwritten.get(sequence) or self._disk.batches.get(sequence)
        if batch is None and sequence in self.sequences:
            del self._disk.batches[sequence]
            self.durable = self.durable.without_number(sequence)
            self.sequences = self.sequences.without_number(sequence)
        return batch

    def verify_batches(self, sequences: Iterable[SequenceNumber]) -> list[SequenceNumber]:
        return list(filter(self.get_batch, sequences))

    def get_listed_header(self, sequence: SequenceNumber) -> BatchHeader | None:
        return self._headers.get(sequence)

    def find_listed_header(self, image_id: str) -> BatchHeader | None:
        return next((header for header in self._headers.values() if header.image_id == image_id), None)

    def list_headers(self, since: float | None, until: float | None, limit: int) -> list[BatchHeader]:
        headers = (
            header for header in self._headers.values() if _is_between(header.readout_time, since, until)
        )
        return sorted(headers, key=lambda header: -header.readout_time)[:limit]

    def commit(self) -> None:
        has_writes = bool(self._unwritten or self._new_decisions)
        self.is_writable = not has_writes or self._disk.is_writable
        if has_writes and self.is_writable:
            decisions, self._new_decisions = self._disk.copied_decisions | self._new_decisions, {}
            self._disk.copied_decisions = {
                key: decisions[key] for key in decisions if key not in self._headers
            }
            self.copied_decisions = SequenceSet.from_numbers(self._disk.copied_decisions)
            self._disk.batches.update(self._unwritten)
            self._disk.headers = dict(self._headers)
            self.durable, self.decided = self.sequences, SequenceSet.from_numbers(self._headers)
            self._unwritten.clear()
