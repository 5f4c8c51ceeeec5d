"""Compares the files on the nodes' disks with the camera's, without asking any node."""

import itertools
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.model.records import decode_record
from polaris_relay.storage.batch_files import list_segment_numbers, scan_segment
from polaris_relay.storage.files.layout import StoreLayout

BATCH_PATTERN = "batches/*/*.batch"

FileReader = Callable[[Path], bytes | None]


def read_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def _get_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def read_batch(path: Path) -> CommittedBatch | None:
    """Return None if the file is absent or corrupt."""
    try:
        return decode_record(read_file(path) or b"", CommittedBatch)
    except CorruptDataError:
        return None


class CopyInspector:
    """Every method blocks on disk reads. `originals` holds the camera's files of each object."""

    def __init__(self, config: ClusterConfig, originals: dict[ObjectKey, list[Path]]) -> None:
        self.originals = originals
        self.dead_nodes: set[str] = set()
        """The nodes of the hosts that never return."""
        self.contested_exposures: dict[ObjectKey, list[list[Path]]] = {}
        """The files of each camera, for the images that two cameras submit."""
        self.storage_keys: dict[ObjectKey, ObjectKey] = {}
        """By rival image, the contested image under which its files are stored."""
        self.bucket_readers: dict[str, Callable[[ObjectKey, Path, bool], bytes | None]] = {}
        """By site, a reader of the primary or the alternate copy of an original in the site's bucket."""
        self._config = config
        self._loss_times: dict[tuple[str, Path], float] = {}
        """By site and original, when a disk loss last destroyed a copy, or a relay removed a rotten one."""
        self._corrupted_copies: set[tuple[str, ObjectKey, Path]] = set()
        self._rotten_inodes: dict[tuple[str, Path, Path], int] = {}
        """By site, original and path. An entry stays, because a rollback can restore its file."""
        self._undetected_rot: set[tuple[str, Path]] = set()
        self._detection_time_readers: dict[tuple[str, Path], Callable[[], float]] = {}
        """By site and original, for each object that was damaged in a bucket."""

    def get_copy_path(self, relay: str, key: ObjectKey, original: Path) -> Path:
        return self._get_directory(relay, key) / original.name

    def list_directories(self, site: str, key: ObjectKey) -> list[Path]:
        return [self._get_directory(relay, key) for relay in self._config.list_nodes(site, NodeRole.RELAY)]

    def has_copy(self, site: str, key: ObjectKey, original: Path, read_copy: FileReader = read_file) -> bool:
        # A file that moves between two relays can be absent from both in one pass.
        return any(
            original.read_bytes() in self._read_copies(site, key, original, read_copy) for _ in range(2)
        )

    def has_object(
        self,
        site: str,
        key: ObjectKey,
        since: float = -math.inf,
        read_copy: FileReader = read_file,
        originals: list[Path] | None = None,
    ) -> bool:
        """Whether `site` may report the object as held, with the files `originals` or else its own.

        Each file must be intact, or have been there until a disk loss after the monotonic time `since`, or
        until bit rot, which a site cannot notice before it reads the file.
        """
        rotten_copies = self._update_undetected_rot()
        return all(
            self.has_copy(site, key, original, read_copy)
            or self._loss_times.get((site, original), -math.inf) > since
            or (site, original) in rotten_copies
            or self._find_detection_time(site, original) > since
            for original in originals or self.originals[key]
        )

    def find_exposure_index(self, key: ObjectKey, files: Iterable[FileKey]) -> int | None:
        """Return the camera of the contested image `key` that has the digests of all `files`, if one does."""
        digests = {file.name: file.digest for file in files}
        for index, paths in enumerate(self.contested_exposures[key] if digests else ()):
            if digests.items() <= {path.name: blake3(path.read_bytes()).digest() for path in paths}.items():
                return index
        return None

    def is_at_two_sites(self, key: ObjectKey) -> bool:
        holders = (
            site
            for site in self._config.sites
            if all(self.has_copy(site, key, original) for original in self.originals[key])
        )
        return len(list(itertools.islice(holders, 2))) == 2

    def list_lost_files(self) -> list[str]:
        """Return the files of which no site has an intact copy. Every object must have been submitted."""
        return [
            f"{key}/{original.name}"
            for key, originals in self.originals.items()
            for original in originals
            if not any(self.has_copy(site, key, original) for site in self._config.sites)
        ]

    def get_stored_bytes(self, relay: str, keys: Iterable[ObjectKey]) -> int:
        paths = (self.get_copy_path(relay, key, path) for key in keys for path in self.originals[key])
        return sum(path.stat().st_size for path in paths if path.exists())

    def has_last_copy_after_bit_rot(self, site: str) -> bool:
        other_sites = self._config.sites.keys() - {site}
        return not all(
            any(self.has_copy(other, key, original) for other in other_sites)
            for _, key, original in self._corrupted_copies.copy()
        )

    def record_bit_rot(self, relay: str, key: ObjectKey, original: Path) -> None:
        self._corrupted_copies.add((self._config.nodes[relay].site, key, original))
        path = self.get_copy_path(relay, key, original)
        if inode := _get_inode(path):
            self._rotten_inodes[self._config.nodes[relay].site, original, path] = inode
            self._update_undetected_rot()

    def record_bucket_damage(
        self, site: str, key: ObjectKey, original: Path, read_detection_time: Callable[[], float]
    ) -> None:
        """`read_detection_time` returns the monotonic time at which `site` found the damage, or infinity."""
        self._corrupted_copies.add((site, key, original))
        self._detection_time_readers[site, original] = read_detection_time

    def record_disk_loss(self, node_name: str) -> set[ObjectKey]:
        """Record the copies that the killed node `node_name` is about to lose, and return their objects."""
        node, keys = self._config.nodes[node_name], set()
        for key, originals in self.originals.items() if node.role is NodeRole.RELAY else ():
            for original in originals:
                if self.get_copy_path(node_name, key, original).exists():
                    self._loss_times[node.site, original] = time.monotonic()
                    keys.add(key)
        return keys

    def list_identical_sites(self, key: ObjectKey) -> list[str]:
        """Return the sites that have every file of the object, and no copy that no camera has."""
        exposures = self.contested_exposures.get(self.storage_keys.get(key, key), [])

        def is_identical(site: str, original: Path) -> bool:
            copies = set(self._read_copies(site, key, original)) - {None}
            rivals = (path for paths in exposures for path in paths if path.name == original.name)
            expected = original.read_bytes()
            return expected in copies and copies <= {expected, *map(Path.read_bytes, rivals)}

        return [
            site
            for site in self._config.sites
            if all(is_identical(site, original) for original in self.originals[key])
        ]

    def read_batches(self, site: str) -> dict[str, CommittedBatch]:
        """Return by image ID the batches that each living ledger of `site` has once, intact and identical."""
        stores = []
        for ledger in set(self._config.list_ledgers(site)) - self.dead_nodes:
            directory = Path(self._config.nodes[ledger].data_directory)
            stores.append(store := defaultdict[str, list[CommittedBatch]](list))
            for batch in filter(None, map(read_batch, directory.glob(BATCH_PATTERN))):
                store[batch.manifest.object_id].append(batch)
            for number in list_segment_numbers(directory):
                for batch, _ in scan_segment(directory, number):
                    # A crash between an append and its index row leaves an equal copy.
                    if batch not in store[batch.manifest.object_id]:
                        store[batch.manifest.object_id].append(batch)
        return {
            image_id: batches[0]
            for image_id, batches in list(stores[0].items())
            if all(store[image_id] == batches[:1] for store in stores)
        }

    def _find_detection_time(self, site: str, original: Path) -> float:
        """The first detection is kept, because a repair deletes its evidence."""
        detection_time = self._detection_time_readers.get((site, original), lambda: -math.inf)()
        if math.isfinite(detection_time):
            self._detection_time_readers[site, original] = lambda: detection_time
        return detection_time

    def _update_undetected_rot(self) -> set[tuple[str, Path]]:
        """Count each rotten copy that has left its path as lost. Return the others' sites and originals."""
        present = {
            (site, original)
            for (site, original, path), inode in self._rotten_inodes.copy().items()
            if _get_inode(path) == inode
        }
        self._loss_times |= dict.fromkeys(self._undetected_rot - present, time.monotonic())
        self._undetected_rot = present
        return present

    def _get_directory(self, relay: str, key: ObjectKey) -> Path:
        return self._get_layout(relay).get_object_directory(self.storage_keys.get(key, key))

    def _get_layout(self, relay: str) -> StoreLayout:
        return StoreLayout(Path(self._config.nodes[relay].data_directory))

    def _read_copies(
        self, site: str, key: ObjectKey, original: Path, read_copy: FileReader = read_file
    ) -> Iterator[bytes | None]:
        key = self.storage_keys.get(key, key)
        yield from (read_copy(directory / original.name) for directory in self.list_directories(site, key))
        for relay in self._config.list_nodes(site, NodeRole.RELAY) if key in self.contested_exposures else ():
            data = original.read_bytes()
            file = FileKey(key, original.name, len(data), blake3(data).digest())
            yield read_file(self._get_layout(relay).get_file_path(file, is_alternate=True))
        # A file reaches the bucket before it leaves the disks, so this order cannot miss it.
        if read_object := self.bucket_readers.get(site):
            yield read_object(key, original, False)
            if key in self.contested_exposures:
                yield read_object(key, original, True)
