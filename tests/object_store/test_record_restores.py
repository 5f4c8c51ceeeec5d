"""A ledger restores its records from a bucket whose reads fail for a time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.status import get_object_status, select_for_verification
from polaris_relay.model.api import VerifyRequest
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.node.ledger_api import LedgerApi
from polaris_relay.node.object_store_sync import ObjectStoreSync
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import Bucket
from polaris_relay.storage.s3_client import S3Client, ServiceError
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT
from tests.polling import wait_until
from tests.simulation.test_small_disks import create_cluster


@pytest.mark.slow
async def test_manifest_is_restored_after_server_errors(monkeypatch):
    listed, manifest = SequenceSet.from_numbers([SequenceNumber(1, 1)]), object()
    sets = SimpleNamespace(
        bucket_manifests=listed, bucket_batches=EMPTY_SEQUENCES, bucket_damage=EMPTY_SEQUENCES
    )
    core = MagicMock(bucket=BucketContents(sets, 0.0))
    core.batches = MagicMock(durable=EMPTY_SEQUENCES, sequences=EMPTY_SEQUENCES, is_writable=True)
    core.manifests.sequences = EMPTY_SEQUENCES
    core.manifests.add_manifest.side_effect = lambda _: setattr(core.manifests, "sequences", listed)

    async def call_core(function):
        return function(core, 0.0)

    monkeypatch.setattr(S3Client, "send_request", MagicMock())
    monkeypatch.setattr(
        Bucket, "_read_record", MagicMock(side_effect=[ServiceError("")] * 3 + [(manifest, None)])
    )
    config = ObjectStoreConfig("survey", endpoint_url="http://127.0.0.1:1")
    sync = ObjectStoreSync(config, MagicMock(call_core=call_core))
    sync._next_listing_time = float("inf")
    task = asyncio.create_task(sync.run_forever())
    await wait_until(lambda: core.manifests.sequences or core.bucket.stored != listed or task.done())
    task.cancel()
    core.manifests.add_manifest.assert_called_once_with(manifest)
    assert core.bucket.stored == listed


def test_image_is_not_reported_as_unknown_while_the_bucket_has_unrestored_manifests():
    core = create_cluster().ledgers[ARCHIVE].machine
    key, sequence = ObjectKey(ObjectKind.IMAGE, "image"), SequenceNumber(1, 1)
    core.bucket.update_records(RecordKind.MANIFEST, SequenceSet.from_numbers([sequence]), EMPTY_SEQUENCES)
    with pytest.raises(RetryableError, match="unrestored_manifest_count=1"):
        get_object_status(core, key, 0.0)
    core.bucket.record_unreadable(RecordKind.MANIFEST, sequence)
    with pytest.raises(NotFoundError):
        get_object_status(core, key, 0.0)


def create_ledger_with_bucket(monkeypatch, ledger, groups):
    """Return a ledger's core, API and ObjectStoreSync. The bucket has one manifest in each of `groups`."""
    core = create_cluster().ledgers[ledger].machine
    config, sites = ObjectStoreConfig("survey", endpoint_url="http://127.0.0.1:1"), core.context.config.sites
    monkeypatch.setitem(sites, core.context.site, replace(sites[core.context.site], object_store=config))

    async def call_core(function, **options):
        return function(core, 0.0)

    def list_records(bucket, kind, group=None):
        numbers = [SequenceNumber(group[0], 0)] if kind is RecordKind.MANIFEST else []
        return SequenceSet.from_numbers(numbers)

    monkeypatch.setattr(Bucket, "list_groups", lambda bucket, kind: groups)
    monkeypatch.setattr(Bucket, "list_records", list_records)
    driver = MagicMock(call_core=call_core)
    return core, LedgerApi(driver, None, None), ObjectStoreSync(config, driver)


async def request_status(api, query=""):
    match_info = {"kind": "image", "id": "image"}
    subject = [[("commonName", "admin"), ("organizationalUnitName", "admin")]]
    transport = MagicMock(
        get_extra_info={"peercert": {"subject": subject, "notAfter": "Jan 1 00:00:00 2099 GMT"}}.get
    )
    await api._get_object(
        make_mocked_request("GET", f"/?{query}", match_info=match_info, transport=transport)
    )


@pytest.mark.parametrize(("ledger", "query"), [(ARCHIVE, ""), (SUMMIT, "requires_complete=1")])
async def test_image_is_unknown_only_after_the_whole_bucket_is_listed_and_restored(
    monkeypatch, ledger, query
):
    core, api, sync = create_ledger_with_bucket(monkeypatch, ledger, [(1, 0), (2, 0)])
    for epoch in (2, 1):
        for _ in range(2):  # Before the listing of the group, and before the read of its manifest.
            with pytest.raises(RetryableError, match="object store"):
                await request_status(api, query)
            with pytest.raises(RetryableError, match="object store"):
                select_for_verification(core, VerifyRequest(image_id="image"))
            if SequenceNumber(epoch, 0) not in core.bucket.stored:
                await sync._list_next_group()
        core.bucket.record_unreadable(RecordKind.MANIFEST, SequenceNumber(epoch, 0))
    with pytest.raises(NotFoundError):
        await request_status(api, query)


async def test_camera_does_not_wait_for_the_bucket_of_the_summit(monkeypatch):
    _, api, sync = create_ledger_with_bucket(monkeypatch, SUMMIT, [(1, 0), (2, 0)])
    await sync._list_next_group()
    with pytest.raises(NotFoundError):
        await request_status(api)
