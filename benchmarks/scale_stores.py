"""Writes a synthetic history and backlog into the data directories of a cluster that has not started.

History: every store has one row for each image. The oldest and newest images have two small files, a
manifest and a batch, because the scrubber, the start-up audit and status requests read those. The rows
between them have their own keys and a copy of another row's record, and a short run never reads them.

Backlog: images at summit and base, whose files are hard links to one frame. Of a backlog of more than
COMPLETE_BACKLOG_COUNT, only the oldest, which are fetched first, and the newest are complete.
"""

import contextlib
import math
import os
import random
import sqlite3
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.model.batch import Batch, CommittedBatch
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet, create_epoch
from polaris_relay.model.shares import ShareClaims
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.runtime.local_files import compute_file_key
from polaris_relay.search.index import DIRECTORY_NAME
from polaris_relay.search.index_files import write_index_file
from polaris_relay.search.tables import DecodedBatch, create_table
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.files.file_index import FileIndex, IndexEntry, ObjectRow, Summary
from polaris_relay.storage.files.layout import StoreLayout

BACKLOG_SITES = ("summit", "base")
OLDEST_COMPLETE_COUNT = 10_000
"""The scrubber reads at most 25 objects a second, so this covers a run of 400 s."""
NEWEST_COMPLETE_COUNT = 200
COMPLETE_BACKLOG_COUNT = 12_000
HISTORY_START_TIME = 1_700_000_000
EPOCH_INTERVAL_S = 40_000
PROCESS_COUNT = 6
_COUNTERS = "WITH RECURSIVE c(n) AS (SELECT :start UNION ALL SELECT n + 1 FROM c WHERE n + 1 < :stop) "
_IMAGE_ID = "printf('%016x-%d', :epoch, n)"
_TIME = ":time + n"


@dataclass(frozen=True)
class Dataset:
    history: SequenceSet
    backlog: SequenceSet
    history_paths: list[Path]
    backlog_paths: list[Path]
    is_backlog_announced: bool
    """Whether every site has the backlog's manifests and batches, as when the backup link stayed up."""

    def get_held(self, site: str) -> SequenceSet:
        return self.history | self.backlog if site in BACKLOG_SITES else self.history

    def get_known(self, site: str) -> SequenceSet:
        return self.history | self.backlog if self.is_backlog_announced else self.get_held(site)

    def get_filler(self) -> SequenceSet:
        filler = self.history | self.backlog
        for sequences, count in (
            (self.history, OLDEST_COMPLETE_COUNT),
            (self.backlog, COMPLETE_BACKLOG_COUNT),
        ):
            newest = islice(reversed(sequences), NEWEST_COMPLETE_COUNT)
            filler -= SequenceSet.from_numbers([*islice(sequences, count), *newest])
        return filler

    def get_paths(self, sequence: SequenceNumber) -> list[Path]:
        return self.backlog_paths if sequence in self.backlog else self.history_paths

    def create_manifests(self, sequences: SequenceSet) -> Iterable[ImageManifest]:
        template_key = ObjectKey(ObjectKind.IMAGE, "template")
        files = {
            path: compute_file_key(template_key, path) for path in self.history_paths + self.backlog_paths
        }
        for sequence in sequences - self.get_filler():
            key = ObjectKey(ObjectKind.IMAGE, str(sequence))
            entries = tuple(
                FileEntry(FileKey(key, file.name, file.size, file.digest), index)
                for index, file in enumerate(files[path] for path in self.get_paths(sequence))
            )
            exposure = Exposure(_get_epoch_time(sequence.epoch) + sequence.counter, is_calibration=True)
            yield ImageManifest(sequence=sequence, object_key=key, exposure=exposure, entries=entries)


def create_sequences(image_count: int, epoch_indexes: range) -> SequenceSet:
    """Return `image_count` sequence numbers, divided evenly among the epochs."""
    counters = RangeSet.from_range(0, math.ceil(image_count / len(epoch_indexes)))
    times = (HISTORY_START_TIME + index * EPOCH_INTERVAL_S for index in epoch_indexes)
    return SequenceSet({create_epoch(start, random.Random(start)): counters for start in times if counters})


def write_stores(config: ClusterConfig, directory: Path, dataset: Dataset) -> None:
    writers = {
        NodeRole.LEDGER: (_write_catalog, _write_batches),
        NodeRole.RELAY: (_write_files,),
        NodeRole.GATEWAY: (_write_batches, _write_search_index),
    }
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        futures = []
        for name, node in config.nodes.items():
            (directory / node.data_directory).mkdir(parents=True)
            for write in writers[node.role]:
                futures.append(executor.submit(write, config, name, directory / node.data_directory, dataset))
        for future in futures:
            future.result()


def _get_epoch_time(epoch: int) -> float:
    return HISTORY_START_TIME + 2.0 * (epoch >> 32)


def _write_record(path: Path, value: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_record(value))


def _insert_filler(database: sqlite3.Connection, statement: str, filler: SequenceSet, value: object) -> None:
    record = encode_record(value)
    database.executescript("PRAGMA journal_mode=OFF; PRAGMA cache_size=-200000")
    for epoch, counters in filler.epochs.items():
        for start, stop in counters.ranges:
            parameters = {"epoch": epoch, "start": start, "stop": stop, "time": _get_epoch_time(epoch)}
            database.execute(_COUNTERS + statement, parameters | {"record": record})


def _create_batch(manifest: ImageManifest) -> CommittedBatch:
    batch = Batch(image_id=manifest.object_id, results=(), empty_reason="calibration frame")
    return CommittedBatch(manifest, encode_record(batch), "base", manifest.exposure.readout_time)


def _create_first_manifest(dataset: Dataset) -> ImageManifest:
    return next(iter(dataset.create_manifests(dataset.history | dataset.backlog)))


def _write_catalog(config: ClusterConfig, name: str, directory: Path, dataset: Dataset) -> None:
    site, first = config.nodes[name].site, _create_first_manifest(dataset)
    with contextlib.closing(SqliteCatalog(directory)) as catalog:
        for manifest in dataset.create_manifests(dataset.get_known(site)):
            catalog.put_manifest(manifest)
        sets = DurableSets(catalog)
        sets.manifests = sets.images = sets.examined = dataset.get_known(site)
        sets.examined_for_owed_alerts = sets.second_copy_admitted = sets.manifests
        sets.write_changes()
        catalog.commit()
    with contextlib.closing(sqlite3.connect(directory / "catalog.sqlite")) as database, database:
        names = "epoch, counter, kind, object_id, readout_time, is_calibration, total_bytes, is_supplement"
        columns = f":epoch, n, 'image', {_IMAGE_ID}, {_TIME}, 1, {first.total_bytes}, 0, :record"
        statement = f"INSERT INTO manifests ({names}, record, has_detectors) SELECT {columns}, 0 FROM c"
        _insert_filler(database, statement, dataset.get_filler() & dataset.get_known(site), first)


def _write_batches(config: ClusterConfig, name: str, directory: Path, dataset: Dataset) -> None:
    known = dataset.get_known(config.nodes[name].site)
    FileBatchStore(directory).close()
    with contextlib.closing(sqlite3.connect(directory / "batches.sqlite")) as database, database:
        statement = f"INSERT INTO batches SELECT :epoch, n, {_IMAGE_ID}, {_TIME}, :record FROM c"
        header = BatchHeader.from_batch(_create_batch(_create_first_manifest(dataset)))
        _insert_filler(database, statement, dataset.get_filler() & known, header)
        for batch in map(_create_batch, dataset.create_manifests(known)):
            header, sequence = BatchHeader.from_batch(batch), batch.manifest.sequence
            _write_record(get_batch_path(directory, sequence), batch)
            row = (
                sequence.epoch,
                sequence.counter,
                header.image_id,
                header.readout_time,
                encode_record(header),
            )
            database.execute("INSERT INTO batches VALUES (?, ?, ?, ?, ?)", row)
        database.execute("REPLACE INTO sequence_sets VALUES (0, ?)", (encode_record((known, known)),))


def _write_search_index(config: ClusterConfig, name: str, directory: Path, dataset: Dataset) -> None:
    """The batches have no alerts. Without this file, a gateway would read each one."""
    (directory / DIRECTORY_NAME).mkdir()
    schema = create_table([DecodedBatch(_create_batch(_create_first_manifest(dataset)))]).schema
    known = dataset.get_known(config.nodes[name].site)
    write_index_file(directory / DIRECTORY_NAME, schema, known, [])


def _write_files(config: ClusterConfig, name: str, directory: Path, dataset: Dataset) -> None:
    site, layout, placement = config.nodes[name].site, StoreLayout(directory), Placement(config)
    mtimes = {path.name: path.stat().st_mtime_ns for path in dataset.history_paths + dataset.backlog_paths}

    def create_row(manifest: ImageManifest) -> ObjectRow:
        _, shares = placement.assign_shares(site, manifest, relays, (), manifest.sequence in duplicated)
        files = [manifest.entries[index].file for index in shares.get(name, ())]
        entries = {f.name: IndexEntry(f.name, f.size, f.digest, False, mtimes[f.name]) for f in files}
        return ObjectRow(manifest.object_key, entries, SequenceSet.from_numbers([manifest.sequence]))

    FileIndex(layout).close()
    held, used_bytes = dataset.get_held(site), 0
    relays = tuple(placement.list_relays(site))
    duplicated = {"archive": dataset.history, "summit": dataset.backlog}.get(site, EMPTY_SEQUENCES)
    claims = ShareClaims()
    for sequences, has_second_copy in ((held - duplicated, False), (duplicated, True)):
        rule, shares = placement.assign_shares(
            site, _create_first_manifest(dataset), relays, (), has_second_copy
        )
        if name not in shares:
            claims = replace(claims, empty=claims.empty | sequences)
        elif sequences:
            claims = replace(claims, by_rule=claims.by_rule | {rule: sequences})
    with contextlib.closing(sqlite3.connect(layout.catalog_path)) as database, database:
        statement = f"INSERT INTO objects SELECT 'image/' || {_IMAGE_ID}, :record FROM c"
        _insert_filler(
            database, statement, dataset.get_filler() & held, create_row(_create_first_manifest(dataset))
        )
        for manifest in dataset.create_manifests(held):
            row, object_directory = create_row(manifest), layout.get_object_directory(manifest.object_key)
            object_directory.mkdir(parents=True)
            for path in dataset.get_paths(manifest.sequence):
                if path.name in row.entries:
                    os.link(path, f"{object_directory}/{path.name}")
                    used_bytes += row.entries[path.name].size
            _write_record(layout.get_manifest_path(manifest.sequence), manifest)
            database.execute("INSERT INTO objects VALUES (?, ?)", (str(row.key), encode_record(row)))
        database.execute(
            "REPLACE INTO summary VALUES (0, ?)", (encode_record(Summary(held, claims, used_bytes)),)
        )
