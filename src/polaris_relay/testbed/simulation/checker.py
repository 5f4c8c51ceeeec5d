"""The safety promises, checked against the simulated disks at every step that can change them.

P1: a custody signal names only synced blocks. Each file of a saved image is at two sites, and so is each file
    of which a site has deleted its last copy. Only an eviction, or a release to the object store, deletes
    a site's last copy. An orphan, which no manifest lists, is exempt from both rules.
P3: every node stores the same complete batch for an image, most ledgers of two sites have its bytes, and a
    sequence number names one manifest, apart from the reference that the proposer resolves. No detector has
    alerts in two batches among those of an image and its supplementary images.

A copy that a fault destroyed still counts until it is repaired, because no protocol can prevent that
loss. The fault injector damages one site at a time, so at least one counted copy is real.
"""

from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.ledger.ingest.published_files import withhold_entries
from polaris_relay.model.batch import Batch, CommittedBatch, DetectorStatus
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import (
    BatchManifest,
    DetectorTask,
    ImageManifest,
    Manifest,
    SupplementaryManifest,
    get_withdrawal,
)
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.supplements import LOST_REFERENCE_REASON
from polaris_relay.protocol.custody_messages import CustodySignal
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk
from polaris_relay.testbed.simulation.loss_budget import LossBudget
from polaris_relay.testbed.simulation.relay_store import RelayDisk

REQUIRED_SITE_COUNT = 2


class PromiseViolationError(Exception):
    """The simulated system has broken a promise. The message starts with P1 to P4 or "progress"."""


def _remove_pin(manifest: Manifest, other: Manifest) -> Manifest:
    """A science file that only one of the two manifests pairs may have another detector name in it.

    The proposer may also withhold a file that has alerts under another ID, and cancel a supersession.
    """
    if not isinstance(manifest, BatchManifest):
        return manifest
    is_cancelled = manifest.batch_entries and not (get_withdrawal(other) or other.batch_entries)
    if is_cancelled and isinstance(manifest, SupplementaryManifest) and manifest.withdrawal:
        manifest = replace(manifest, withdrawal=UNSET, parent_entries=(), retried_extensions={})
    if isinstance(manifest, ImageManifest):
        reasons = {
            entry.file.digest: entry.origin.withheld
            for entry in other.entries
            if entry.origin
            and entry.origin.withheld in (WithheldReason.REPEATED_PIXELS, WithheldReason.PREDATES_KEYS)
        }
        manifest = withhold_entries(manifest, reasons)
    renamed = {e.file for e in manifest.batch_entries if e.reference} ^ {
        e.file for e in other.batch_entries if e.reference
    }
    entries = tuple(
        replace(
            entry, reference=None, detector="" if entry.detector and entry.file in renamed else entry.detector
        )
        for entry in manifest.batch_entries
    )
    manifest = replace(manifest, reference_id=None, reference_problem=None, pipeline_id=None)
    if isinstance(manifest, ImageManifest):
        return replace(manifest, entries=entries, absent_detectors=UNSET)
    return replace(manifest, parent_entries=entries)


class SafetyChecker:
    def __init__(self, config: ClusterConfig) -> None:
        self.relay_disks: dict[str, RelayDisk] = {}
        self.ledger_disks: dict[str, LedgerDisk] = {}
        self.published: dict[str, BatchHeader] = {}
        self.alert_images: dict[tuple[str, str], str] = {}
        """By the exposure's image ID and the file name, the image whose batch holds the alerts."""
        self._file_images: dict[FileKey, str] = {}
        self.withdrawn_ids: set[str] = set()
        self.header_detectors: dict[FileKey, str] = {}
        """The detector of each science or reference file whose header names one."""
        self.failing_files: set[FileKey] = set()
        """Files on which a script makes the pipeline fail."""
        self.replaced_references: dict[str, set[str]] = {}
        """By image ID, the references whose replacement had been confirmed before the readout."""
        self.saved_sequences: set[SequenceNumber] = set()
        self._destroyed_files: set[tuple[str, FileKey]] = set()
        """(relay, file) copies that a fault destroyed and that the relay has not stored again."""
        self._lost_files: set[FileKey] = set()
        """Files whose only copy a fault destroyed. Their batch may mark them as failed."""
        self._damaged_files: set[FileKey] = set()
        """Files of which a fault has ever destroyed a copy."""
        self._failed_files: set[FileKey] = set()
        """Files for which a published batch names a failure."""
        self.losses = LossBudget(config)
        self.replaced_ledgers: set[str] = set()
        """Ledgers that have ever had a disk loss."""
        self.dead_nodes: set[str] = set()
        """Nodes whose host has died. A sibling repairs the copies of such a relay."""
        self.eviction_count = 0
        self._sites = {name: node.site for name, node in config.nodes.items()}
        self._site_ledgers = {site: set(config.list_ledgers(site)) for site in config.sites}
        self._synced_blocks: dict[tuple[str, FileKey], RangeSet] = {}
        self._manifests: dict[SequenceNumber, Manifest] = {}

    def record_sync(self, relay: str, file: FileKey) -> None:
        disk = self.relay_disks[relay]
        self._synced_blocks[relay, file] = (
            self._synced_blocks.get((relay, file), EMPTY_RANGES) | disk.blocks[file]
        )
        if disk.holds_file(file):
            dead_siblings = (node for node in self.dead_nodes if self._sites[node] == self._sites[relay])
            self._destroyed_files -= {(node, file) for node in (relay, *dead_siblings)}

    def record_destruction(self, relay: str, file: FileKey) -> None:
        self._destroyed_files.add((relay, file))
        self._damaged_files.add(file)
        if not any(disk.holds_file(file) for name, disk in self.relay_disks.items() if name != relay):
            self._lost_files.add(file)

    def is_awaiting_alerts(self, file: FileKey) -> bool:
        """Whether no published batch has the alerts of a science file, or names a true failure of it."""
        has_alerts = (file.object_key.object_id, file.name) in self.alert_images
        return not has_alerts and file not in self._failed_files

    def find_file_sites(self, file: FileKey) -> set[str]:
        return {self._sites[relay] for relay, disk in self.relay_disks.items() if disk.holds_file(file)}

    def find_batch_holders(self, header: BatchHeader) -> set[str]:
        return {ledger for ledger, disk in self.ledger_disks.items() if disk.holds_value(header)}

    def find_majority_sites(self, ledgers: set[str]) -> set[str]:
        """Return the sites of whose ledgers `ledgers` contains the majority."""
        return {site for site, names in self._site_ledgers.items() if 2 * len(names & ledgers) > len(names)}

    def find_damaged_sites(self) -> set[str]:
        """Return the sites whose destroyed copies still count towards a promise."""
        nodes = self.losses.unrecovered_ledgers | {relay for relay, _ in self._destroyed_files}
        for header in self.published.values():
            if len(self.find_majority_sites(self.find_batch_holders(header))) < REQUIRED_SITE_COUNT:
                nodes |= self._find_corrupt_holders(header)
        return {self._sites[node] for node in nodes}

    def has_spare_copies(self, site: str) -> bool:
        """Return whether no batch is corrupt, and two other sites have each file that `site` has."""
        disks = (disk for relay, disk in self.relay_disks.items() if self._sites[relay] == site)
        files = {file for disk in disks for file in disk.blocks}
        return not any(map(self._find_corrupt_holders, self.published.values())) and all(
            len(self.find_file_sites(file) - {site}) >= REQUIRED_SITE_COUNT for file in files
        )

    def has_only_ledger_losses(self) -> bool:
        """Return whether the unrecovered ledgers are the only damage, so that their budget alone applies."""
        return not self._destroyed_files and not any(map(self._find_corrupt_holders, self.published.values()))

    def check_signal(self, relay: str, signal: CustodySignal) -> None:
        for custody in signal.files:
            unsynced = custody.blocks - self._synced_blocks.get((relay, custody.file), EMPTY_RANGES)
            if custody.is_durable and unsynced:
                raise PromiseViolationError(
                    f"P1: signal before sync: relay={relay} file={custody.file} blocks={unsynced.ranges}"
                )

    def check_saved(self, manifest: Manifest) -> None:
        self.saved_sequences.add(manifest.sequence)
        for entry in manifest.entries:
            self._check_copies(entry.file, "reported as saved")

    def check_declared_files(self, files: Iterable[FileKey]) -> None:
        """Check the declared `files` of an object when the camera learns that it is saved."""
        for file in files:
            self._check_copies(file, "declared, and its object reported as saved,")

    def check_deletion(self, relay: str, file: FileKey) -> None:
        """Check the state after `relay` has deleted an intact copy of `file`."""
        if self._sites[relay] not in self._find_counted_sites(file):
            self.eviction_count += 1
            self._check_copies(file, f"deleted by {relay}")

    def check_release(self, relay: str, file: FileKey) -> None:
        """Check the state after `relay` has deleted an intact copy of `file` that its site does not evict."""
        if self._sites[relay] not in self._find_counted_sites(file):
            raise PromiseViolationError(f"P1: {relay} has released the last copy of {file} at its site")

    def check_expiry(self, relay: str, file: FileKey) -> None:
        """Check the state after `relay` has deleted `file` as an orphan, which may have been sealed since."""
        if any(
            sequence in self.saved_sequences and any(entry.file == file for entry in manifest.entries)
            for disk in self.ledger_disks.values()
            for sequence, manifest in disk.manifests.items()
        ):
            self._check_copies(file, f"saved, and deleted as an orphan by {relay},")

    def find_unlisted_files(self, files: Iterable[FileKey]) -> set[FileKey]:
        """Return those of `files` that no manifest on any disk lists."""
        stores = [disk.manifests for disk in self.relay_disks.values()]
        stores += [disk.manifests for disk in self.ledger_disks.values()]
        return set(files) - {e.file for store in stores for item in store.values() for e in item.entries}

    def check_publication(self, node: str, batch: CommittedBatch) -> None:
        header = BatchHeader.from_batch(batch)
        is_first = header.image_id not in self.published
        first = self.published.setdefault(header.image_id, header)
        if header != first:
            raise PromiseViolationError(f"P3: two batches for one image: first={first} {node}={header}")
        if batch.manifest.reference_id in self.replaced_references.get(header.image_id, ()):
            raise PromiseViolationError(
                f"P3: the batch of {header.image_id} uses the replaced {batch.manifest.reference_id}"
            )
        results = (content := batch.decode_batch()).results
        if is_first and content.withdrawal:
            if batch.manifest.batch_entries and not batch.manifest.list_tasks():
                raise PromiseViolationError(
                    f"P3: {header.image_id} supersedes an image and subtracts nothing"
                )
            self._record_withdrawal(header.image_id, content)
        statuses = {result.detector: result.status for result in results}
        deferred_detectors = {result.detector for result in results if result.reason == LOST_REFERENCE_REASON}
        for task in batch.manifest.list_tasks():
            if statuses.get(task.detector) is DetectorStatus.OK:
                self._check_pairing(task)
                if header.image_id in self.withdrawn_ids:
                    continue
                key = get_supplemented_id(batch.manifest) or header.image_id, task.science.name
                first_id = self._file_images.setdefault(task.science, header.image_id)
                if (first_id := self.alert_images.setdefault(key, first_id)) != header.image_id:
                    raise PromiseViolationError(
                        f"P3: the alerts of {task.science} are in both {first_id} and {header.image_id}"
                    )
            elif task.detector in deferred_detectors and task.reference in self._damaged_files:
                continue  # `is_awaiting_alerts` stays true, so a supplementary image must follow.
            elif task.science not in self._lost_files | self.failing_files:
                raise PromiseViolationError(f"P3: the batch omits the alerts of {task.science}")
            elif task.detector in statuses:
                self._failed_files.add(task.science)
        self._check_batch_copies(header)

    def _record_withdrawal(self, image_id: str, batch: Batch) -> None:
        """Only a superseding image may publish the files of a withdrawn one again."""
        assert batch.withdrawal
        withdrawn_ids = set(batch.withdrawal.image_ids)
        if not withdrawn_ids <= self.published.keys() or (
            not batch.results and withdrawn_ids & self.withdrawn_ids
        ):
            raise PromiseViolationError(
                f"P3: {image_id} withdraws an absent or withdrawn image: {withdrawn_ids}"
            )
        self.withdrawn_ids |= withdrawn_ids
        if batch.results:
            self.alert_images = {
                key: item for key, item in self.alert_images.items() if item not in withdrawn_ids
            }
            self._file_images = {
                key: item for key, item in self._file_images.items() if item not in withdrawn_ids
            }

    def check_ledger_commit(self, ledger: str) -> None:
        disk = self.ledger_disks[ledger]
        for sequence, manifest in disk.manifests.items():
            first = self._manifests.setdefault(sequence, manifest)
            if (
                first is not manifest
                and first != manifest
                and _remove_pin(first, manifest) != _remove_pin(manifest, first)
            ):
                raise PromiseViolationError(
                    f"P3: sequence number {sequence} names both {first.object_key} and {manifest.object_key}"
                )
        for header in self.published.values():
            if not disk.holds_value(header):
                self._check_batch_copies(header)

    def _check_pairing(self, task: DetectorTask) -> None:
        expected = self.header_detectors.get(task.science)
        if expected and (task.detector, self.header_detectors.get(task.reference)) != (expected, expected):
            raise PromiseViolationError(
                f"P3: {task.science} of detector {expected} has "
                f"detector={task.detector} reference={task.reference}"
            )

    def _find_counted_sites(self, file: FileKey) -> set[str]:
        damaged = {self._sites[relay] for relay, destroyed in self._destroyed_files if destroyed == file}
        return self.find_file_sites(file) | damaged

    def _find_corrupt_holders(self, header: BatchHeader) -> set[str]:
        """A decision without a batch file represents a destroyed copy only where a disk was lost."""
        indexed = {ledger for ledger, disk in self.ledger_disks.items() if header.sequence in disk.headers}
        decided = {
            ledger for ledger in self.replaced_ledgers if self.ledger_disks[ledger].knows_decision(header)
        }
        return (indexed | decided) - self.find_batch_holders(header)

    def _check_copies(self, file: FileKey, event: str) -> None:
        if len(sites := self._find_counted_sites(file)) < REQUIRED_SITE_COUNT:
            raise PromiseViolationError(f"P1: {file} was {event} with copies only at sites={sorted(sites)}")

    def _check_batch_copies(self, header: BatchHeader) -> None:
        holders = self.find_batch_holders(header)
        counted = holders | self._find_corrupt_holders(header) | self.losses.unrecovered_ledgers
        counted |= self.losses.dead_ledgers
        if len(self.find_majority_sites(counted)) < REQUIRED_SITE_COUNT:
            raise PromiseViolationError(
                f"P3: the published batch of {header.image_id} is durable only at ledgers={sorted(holders)}"
            )
