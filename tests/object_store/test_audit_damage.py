"""The audit accepts a claim of a damaged object only until the site has detected the damage."""

import random
import time

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import Bucket
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.object_store import BUCKET_SITE, AuditBucket
from polaris_relay.testbed.network.proxy_link import ProxyLink
from tests.storage.samples import create_manifest
from tests.testbed.test_audit import CONFIG


@pytest.mark.parametrize("fault", ["object_lost", "object_altered"])
async def test_damaged_object_counts_only_until_the_site_has_marked_it(minio, tmp_path, fault):
    minio.client.create_bucket(Bucket="audit")
    site_bucket = Bucket(ObjectStoreConfig("audit", endpoint_url=minio.endpoint_url))
    manifest = create_manifest([])
    other_manifest = replace(create_manifest([], 1), object_key=ObjectKey(ObjectKind.IMAGE, "other"))
    key, original = manifest.object_key, tmp_path / "A.fits"
    nodes = {name: replace(node, data_directory=str(tmp_path / name)) for name, node in CONFIG.nodes.items()}
    config = replace(CONFIG, nodes=nodes)
    inspector, bucket = CopyInspector(config, {key: [original]}), AuditBucket(minio, ProxyLink(), minio.port)
    inspector.bucket_readers[BUCKET_SITE] = bucket.read_copy
    copies = [inspector.get_copy_path(f"{site}-relay-0", key, original) for site in ("base", "main")]
    for path in (original, *copies):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("pixels")
    assert not inspector.has_object(BUCKET_SITE, key)
    minio.client.put_object(Bucket="audit", Key=f"images/{key.object_id}/A.fits", Body=b"pixels")
    for item in (manifest, other_manifest):
        site_bucket.write_record(RecordKind.MANIFEST, item.sequence, item)

    assert bucket._damage_object(fault, config, inspector, random.Random(0))
    site_bucket.write_record(RecordKind.DAMAGE, other_manifest.sequence, None)
    assert not inspector.has_copy(BUCKET_SITE, key, original)
    assert inspector.has_object(BUCKET_SITE, key, time_before_marker := time.monotonic())
    assert not inspector.has_object("summit", key)

    site_bucket.write_record(RecordKind.DAMAGE, manifest.sequence, None)
    assert inspector.has_object(BUCKET_SITE, key, time_before_marker - 0.01)
    assert not inspector.has_object(BUCKET_SITE, key, time.monotonic())
    site_bucket.delete_record(RecordKind.DAMAGE, manifest.sequence)
    assert not inspector.has_object(BUCKET_SITE, key, time.monotonic())
