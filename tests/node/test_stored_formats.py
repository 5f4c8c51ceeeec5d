"""Today's code opens everything that releases 0.1.0 (724a9bb), 0.2.0 (12ba23a) and 0.3.0 (dfd21cb) stored.

Each archive has the data directories of a local cluster of its release, which was killed after a reference,
three images and a restart of the summit. That release's stores then added a partial file and a register. It
also has the camera's frames and journal, and the cursor of a subscriber after two images. Never write it
again with later code.

The archive of release 0.4.0 (b6d7635) has a retired reference, and these images of two files each:

    whole           Complete.
    supplemented    Its second file arrived after the batch, and has a supplementary image.
    partial         Its second file is missing.
    abandoned       Its second file is abandoned.
    unpublished     Its second file was added at an empty summit, and that release never published its alerts.
    open            Declared, with one file uploaded and no manifest.
"""

import contextlib
import json
import math
import os
import tarfile
from pathlib import Path

import msgspec
import pytest

from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.files import complete_files
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.file_index import FileIndex
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.shares import confirm_shares, get_manifest
from polaris_relay.storage.register_store import FileRegisterStore
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from tests.references.survey import TIMEOUT_S, poll_until


@pytest.fixture(params=["724a9bb", "12ba23a", "dfd21cb"])
def release(request):
    return request.param


@pytest.fixture
def expected(release, tmp_path):
    """Extracts the archive into `tmp_path`, and returns the values that were recorded with it."""
    with tarfile.open(Path(__file__).with_name(f"data-{release}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # From Python 3.11.4.
        archive.extractall(tmp_path)
    return json.loads((tmp_path / "expected.json").read_text())


async def test_relays_hold_every_file_and_block_without_a_repair(expected, tmp_path):
    contents, partial_blocks = {}, []
    for name in ("base-relay-0", "base-relay-1"):
        async with await FileStore.open(tmp_path / "data" / name) as store:
            assert len(store.manifests) == 4
            for manifest in [await store.get_manifest(sequence) for sequence in store.manifests]:
                for file in (entry.file for entry in manifest.entries):
                    if path := await store.get_path(file):
                        contents[manifest.object_id, file.name] = path.read_bytes()
            (custody,) = await store.get_custody([msgspec.convert(expected["partial_file"], FileKey)])
            partial_blocks += custody.blocks
    assert contents == {path.parts[-2:]: path.read_bytes() for path in tmp_path.glob("frames/*/*")}
    assert partial_blocks == [1]


@pytest.mark.parametrize("node_name", ["base-ledger", "main-gateway-0"])
def test_batches_keep_their_digests(release, expected, tmp_path, node_name):
    with contextlib.closing(FileBatchStore(tmp_path / "data" / node_name)) as store:
        batches = {batch.manifest.object_id: batch for batch in map(store.get_batch, store.sequences)}
        assert {image_id: batch.digest for image_id, batch in batches.items()} == expected["batch_digests"]
        delay_s = store.get_summary("image-0").availability_time - batches["image-0"].publication_time
        assert delay_s == 0 if release == "724a9bb" else delay_s > 0  # 0.1.0 stored no commit_time.


def test_catalog_registers_and_ingest_journal_keep_their_records(expected, tmp_path):
    directory = tmp_path / "data" / "base-ledger"
    with contextlib.closing(SqliteCatalog(directory)) as catalog:
        manifests = map(catalog.get_manifest, DurableSets(catalog).manifests)
        assert {manifest.object_id for manifest in manifests} == {"reference", *expected["batch_digests"]}
    with contextlib.closing(FileRegisterStore(directory)) as store:
        assert store.registers["image-2"].value.digest == expected["batch_digests"]["image-2"]
    with contextlib.closing(IngestJournal(tmp_path / "ingest-journal.sqlite")) as journal:
        assert journal.record_token("image-0", b"new") not in (b"new", None)


async def test_cluster_resumes_the_cursor_and_subtracts_the_stored_reference(expected, tmp_path):
    async with (
        LocalCluster(tmp_path, ClusterOptions(profile="tiny")) as cluster,
        AsyncIngestClient(cluster.config, tmp_path / "journal") as ingest,
        AsyncSubscriber(
            *get_gateway_access(cluster.config), cursor_file=tmp_path / "subscriber.cursor"
        ) as subscriber,
    ):
        batches = aiter(subscriber)
        assert (await anext(batches)).batch_digest == expected["batch_digests"]["image-2"]
        await ingest.ingest_image(tmp_path / "frames" / "image-0", "new")
        batch = await anext(batches)
        assert (batch.image_id, batch.alert_count) == ("new", 2)


async def test_shares_of_an_earlier_release_are_claimed_without_reading_a_file(
    expected, tmp_path, monkeypatch
):
    directory = tmp_path / "data" / "base-relay-0"
    with contextlib.closing(FileIndex(StoreLayout(directory))) as index:
        assert not index.summary.claims.confirmed
        # The archive does not keep the nanoseconds of modification times, which a real upgrade does.
        for _, row in index.list_rows(math.inf, 100):
            for entry in row.entries.values():
                path = StoreLayout(directory).get_file_path(entry.get_file(row.key))
                os.utime(path, ns=(entry.mtime_ns, entry.mtime_ns))
    monkeypatch.setattr(complete_files, "hash_file", None)
    with contextlib.closing(ChunkStore(directory, None)) as store:
        manifests = [get_manifest(store, sequence) for sequence in store.index.summary.manifests]
        held_count = sum(
            len(confirm_shares([(manifest, {})], store, False)[0].held) for manifest in manifests
        )
        assert held_count == len([*directory.glob("images/*/*/*"), *directory.glob("references/*/*/*")]) > 0
        assert store.index.summary.claims.stored == store.index.summary.manifests


@pytest.mark.parametrize("release", ["b6d7635"])
async def test_every_kind_of_manifest_keeps_its_fields_and_its_batch(expected, tmp_path):
    recorded = {
        str(SequenceNumber(*m["sequence"])): m for items in expected["manifests"].values() for m in items
    }

    def check_manifest(manifest):
        """Every field that the manifest's kind has is unchanged."""
        fields, old_fields = json.loads(msgspec.json.encode(manifest)), recorded[str(manifest.sequence)]
        for name in fields.keys() & {"entries", "parent_entries"}:
            assert not any(any(entry[4:]) for entry in fields[name])  # Header names, which are new.
            fields[name] = [entry[:4] for entry in fields[name]]
        names = fields.keys() & old_fields.keys()
        assert {name: fields[name] for name in names} == {name: old_fields[name] for name in names}
        assert names >= {"entries", "exposure", "object_key"}
        assert fields.get("is_supplement", False) == old_fields["is_supplement"]

    with contextlib.closing(SqliteCatalog(tmp_path / "data" / "base-ledger")) as catalog:
        manifests = list(map(catalog.get_manifest, DurableSets(catalog).manifests))
    async with await FileStore.open(tmp_path / "data" / "base-relay-0") as store:
        manifests += [await store.get_manifest(sequence) for sequence in store.manifests]
    assert len(manifests) == 2 * len(recorded)
    for node_name in ("base-ledger", "main-gateway-0"):
        with contextlib.closing(FileBatchStore(tmp_path / "data" / node_name)) as store:
            batches = list(map(store.get_batch, store.sequences))
        assert {batch.manifest.object_id: batch.digest for batch in batches} == expected["batch_digests"]
        manifests += [batch.manifest for batch in batches]
    for manifest in manifests:
        check_manifest(manifest)


@pytest.mark.parametrize("release", ["b6d7635"])
async def test_cluster_completes_the_partial_images_of_release_0_4_0(expected, tmp_path):
    late_path = tmp_path / "frames" / "science" / "E_D1.fits"
    async with (
        LocalCluster(tmp_path, ClusterOptions(profile="tiny")) as cluster,
        AsyncIngestClient(cluster.config, tmp_path / "journal") as ingest,
        AsyncOperatorClient(cluster.config) as operator,
        AsyncSubscriber(*get_gateway_access(cluster.config)) as subscriber,
    ):

        async def list_detectors(image_id):
            batch = await poll_until(lambda: subscriber.fetch_batch(image_id))
            return [alert.detector for alert in batch.alerts]

        abandoned = await ingest.get_object_status(ObjectKey(ObjectKind.IMAGE, "abandoned"))
        assert (abandoned.abandoned_files, abandoned.missing_files) == ([late_path.name], [])
        references = await operator.list_objects("base", ObjectKind.REFERENCE)
        assert {item.object_key.object_id: item.retired for item in references} == {
            "reference": False,
            "retired": True,
        }
        for image_id in ("partial", "open"):
            status = await ingest.get_object_status(ObjectKey(ObjectKind.IMAGE, image_id))
            options = {"submission_id": status.submission_id, "wait": Milestone.SAVED, "timeout_s": TIMEOUT_S}
            status = await ingest.ingest_image(late_path, image_id, **options)
            assert not status.summary.partial
        assert await list_detectors("open") == ["D0", "D1"]
        for image_id in ("partial", "unpublished", "supplemented"):
            assert await list_detectors(f"{image_id}+supp1") == ["D1"]
        for image_id, digest in expected["batch_digests"].items():
            assert (await subscriber.fetch_batch(image_id)).batch_digest == digest
        image = next(item for item in await subscriber.list_images() if item.image_id == "supplemented+supp1")
        inputs = image.parent_image_id, image.reference_id, image.pipeline_id
        assert inputs == ("supplemented", "reference", "builtin-1")
        found = await poll_until(lambda: subscriber.search_alerts(filter="alertId LIKE 'whole:%'"))
        assert found["detector"].tolist() == await list_detectors("whole") == ["D0", "D1"]
