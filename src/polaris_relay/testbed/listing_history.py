"""Gives a cluster that has not started the catalog rows of many past images, for tests of listings.

The rows are in the stores that a listing reads at the processing sites, and in no inventory, so nothing
tries to replicate them. The newest image has no batch.
"""

import contextlib
import shutil
import sqlite3
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import create_listed_header
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore
from polaris_relay.storage.catalog import CATALOG_FILE_NAME, SqliteCatalog
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch

_EPOCH = 1
_START_TIME = 1_700_000_000
_CADENCE_S = 35


def format_image_id(index: int) -> str:
    return f"history-{index:07}"


def write_listing_history(directory: Path, options: ClusterOptions, image_count: int) -> None:
    config, source = plan_cluster(options).config, directory / "history"
    _write_stores(source, image_count)
    file_names = {NodeRole.LEDGER: [CATALOG_FILE_NAME, INDEX_FILE_NAME], NodeRole.GATEWAY: [INDEX_FILE_NAME]}
    for node in config.nodes.values():
        for name in file_names.get(node.role, []) if node.site in config.processing_sites else []:
            (directory / node.data_directory).mkdir(parents=True, exist_ok=True)
            shutil.copy(source / name, directory / node.data_directory)
    shutil.rmtree(source)


def _write_stores(directory: Path, image_count: int) -> None:
    rows = []
    with contextlib.closing(SqliteCatalog(directory)) as catalog:
        template = create_random_batch("template", 1, 0, detector_count=1)
        for index in range(image_count):
            sequence, readout_time = SequenceNumber(_EPOCH, index), _START_TIME + index * _CADENCE_S
            result = replace(template.results[0], midpoint_mjd_tai=40_587 + readout_time / 86_400)
            batch = replace(template, image_id=format_image_id(index), results=(result,))
            committed = create_committed_batch(batch, sequence, readout_time)
            catalog.put_manifest(committed.manifest)
            header = create_listed_header(committed, readout_time + 2)
            rows.append((_EPOCH, index, batch.image_id, readout_time, encode_record(header)))
        sets = DurableSets(catalog)
        sets.examined = SequenceSet({_EPOCH: RangeSet.from_range(0, image_count)})
        sets.write_changes()
        catalog.commit()
    FileBatchStore(directory).close()
    with contextlib.closing(sqlite3.connect(directory / INDEX_FILE_NAME)) as database, database:
        database.executemany("INSERT INTO batches VALUES (?, ?, ?, ?, ?)", rows[:-1])
