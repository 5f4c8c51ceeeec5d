"""An in-memory model of storage.file_store.FileStore. It tracks blocks and corruption, and holds no bytes."""

import dataclasses
from collections.abc import Callable

from msgspec.structs import replace

from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, Share, ShareClaims, ShareRule, StorageFault
from polaris_relay.protocol.custody_messages import Chunk, FileCustody, Refusal, Urgency
from polaris_relay.storage.space import get_reserved_bytes, is_needed_for_alerts

DEFAULT_CAPACITY_BYTES = 10**12


@dataclasses.dataclass
class RelayDisk:
    """The durable state of a relay."""

    blocks: dict[FileKey, RangeSet] = dataclasses.field(default_factory=dict)
    corrupt_files: set[FileKey] = dataclasses.field(default_factory=set)
    lost_files: set[FileKey] = dataclasses.field(default_factory=set)
    """Quarantined, and not stored again."""
    manifests: dict[SequenceNumber, Manifest] = dataclasses.field(default_factory=dict)
    claims: ShareClaims = NO_CLAIMS
    uploads: dict[tuple[bytes, FileKey], None] = dataclasses.field(default_factory=dict)
    """The upload log: a submission ID and a file."""
    declarations: dict[ObjectKey, dict[bytes, bytes]] = dataclasses.field(default_factory=dict)
    """The upload log's record of each open submission, by its ID."""
    capacity_bytes: int = DEFAULT_CAPACITY_BYTES

    def is_complete(self, file: FileKey) -> bool:
        return file in self.blocks and self.blocks[file] == file.all_blocks

    def holds_file(self, file: FileKey) -> bool:
        return self.is_complete(file) and file not in self.corrupt_files


class MemoryFileStore:
    """The relay calls a method at the instant its sync completes, so a crash drops the unfinished calls."""

    def __init__(self, disk: RelayDisk, on_sync: Callable[[FileKey], None]) -> None:
        self._disk = disk
        self._on_sync = on_sync
        self._transit: dict[FileKey, RangeSet] = {}
        self.unsynced_writes: list[tuple[FileKey, RangeSet]] = []
        """The blocks that are readable while their writes are running."""
        self.manifests = SequenceSet.from_numbers(disk.manifests)

    @property
    def claims(self) -> ShareClaims:
        return self._disk.claims

    @property
    def faults(self) -> tuple[StorageFault, ...]:
        return ()

    @property
    def capacity_bytes(self) -> int:
        return self._disk.capacity_bytes

    @property
    def free_bytes(self) -> int:
        return max(0, self.capacity_bytes - sum(file.size for file in self._disk.blocks))

    def write_blocks(self, file: FileKey, blocks: RangeSet, urgency: Urgency) -> bool:
        """Store `blocks` durably. Returns False if the disk has no space for `file`."""
        reserved_bytes = 0 if is_needed_for_alerts(urgency) else get_reserved_bytes(self.capacity_bytes)
        if file not in self._disk.blocks and file.size > self.free_bytes - reserved_bytes:
            return False
        self._disk.blocks[file] = self._disk.blocks.get(file, EMPTY_RANGES) | blocks
        if self._disk.is_complete(file):
            self._disk.lost_files.discard(file)
        self._on_sync(file)
        return True

    def write_chunk(self, chunk: Chunk, is_valid: bool) -> FileCustody:
        file, accepts_transit = chunk.file, is_needed_for_alerts(chunk.urgency)
        if not is_valid:
            return replace(self.get_custody(file, accepts_transit), refusal=Refusal.CHECKSUM_MISMATCH)
        is_stored = self.write_blocks(file, chunk.blocks, chunk.urgency)
        if accepts_transit and (not is_stored or file in self._transit):
            durable_blocks = self._disk.blocks.get(file, EMPTY_RANGES)
            self._transit[file] = self._transit.get(file, EMPTY_RANGES) | durable_blocks | chunk.blocks
        custody = self.get_custody(file, accepts_transit)
        return custody if is_stored or accepts_transit else replace(custody, refusal=Refusal.DEPLETED_STORAGE)

    def get_custody(self, file: FileKey, accepts_transit: bool = True) -> FileCustody:
        blocks = self._disk.blocks.get(file, EMPTY_RANGES)
        if accepts_transit and file in self._transit and self._transit[file] - blocks:
            return FileCustody(file, self._transit[file], is_durable=False)
        return FileCustody(file, blocks)

    def read_chunk(self, chunk: Chunk) -> bool | None:
        """Return whether the chunk's bytes match their digests, or None if they are not held."""
        blocks = chunk.blocks
        for file, unsynced_blocks in self.unsynced_writes:
            if file == chunk.file:
                blocks -= unsynced_blocks
        if not blocks - self._transit.get(chunk.file, EMPTY_RANGES):
            return True
        if blocks - self._disk.blocks.get(chunk.file, EMPTY_RANGES):
            return None
        return chunk.file not in self._disk.corrupt_files

    def verify_file(self, file: FileKey) -> bool:
        if file in self._disk.corrupt_files:
            self.delete_file(file)
            self._disk.lost_files.add(file)
        return self.get_custody(file).is_complete

    def confirm_share(self, manifest: Manifest, verify: bool, candidates: dict[ShareRule, RangeSet]) -> Share:
        self._disk.manifests[manifest.sequence] = manifest
        self.manifests = self.manifests.with_number(manifest.sequence)
        share = Share([], [])
        lost = [
            i for i, entry in enumerate(manifest.entries) if verify and entry.file in self._disk.lost_files
        ]
        for index, entry in enumerate(manifest.entries):
            if not self._disk.is_complete(entry.file) and self.get_custody(entry.file).is_complete:
                self.write_blocks(entry.file, entry.file.all_blocks, Urgency.BACKLOG)
            if self._disk.is_complete(entry.file):
                (share.held if not verify or self.verify_file(entry.file) else share.corrupt).append(index)
        held = RangeSet.from_values(share.held)
        self._disk.claims = self.claims.with_share(manifest.sequence, held, candidates)
        lost = [index for index in lost if index not in held]
        return Share(share.held, share.corrupt, lost=tuple(lost))

    def take_unlisted_files(self) -> dict[ObjectKey, list[FileKey]]:
        """Examines every object in each call."""
        disk = self._disk
        listed = {entry.file for manifest in disk.manifests.values() for entry in manifest.entries}
        unlisted: dict[ObjectKey, list[FileKey]] = {file.object_key: [] for file in disk.blocks}
        for file in sorted(filter(disk.is_complete, disk.blocks.keys() - listed)):
            unlisted[file.object_key].append(file)
        return unlisted

    def get_unlisted_age_s(self, key: ObjectKey) -> float:
        """The simulated disk keeps no modification times."""
        return 0.0

    def record_evictions(self, sequences: SequenceSet) -> None:
        self._disk.claims = self.claims.with_evictions(sequences)

    def delete_file(self, file: FileKey) -> None:
        self._disk.blocks.pop(file, None)
        self._disk.corrupt_files.discard(file)
        self._transit.pop(file, None)
        manifests = self._disk.manifests.values()
        revoked = (manifest.sequence for manifest in manifests if manifest.object_key == file.object_key)
        self._disk.claims = self.claims.without_shares(SequenceSet.from_numbers(revoked))
