"""A ledger notices that its bucket has returned to an earlier state, and believes no cached listing."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.node import object_store_sync
from polaris_relay.protocol.object_store_messages import RecordKind

GROUP_COUNT = 50


class FakeBucket:
    """Each epoch is one group, and a lower epoch has newer writes."""

    def __init__(self):
        self.manifests = {SequenceNumber(epoch, i) for epoch in range(GROUP_COUNT) for i in range(2)}
        self.cached_manifests = None
        self.write_times = {(epoch, 0): f"{GROUP_COUNT - epoch:04}" for epoch in range(GROUP_COUNT)}

    def list_groups(self, kind):
        return list(self.write_times)

    def list_records(self, kind, group=None):
        listed = (self.cached_manifests or self.manifests) if kind is RecordKind.MANIFEST else ()
        return SequenceSet.from_numbers(sorted(item for item in listed if item.epoch == group[0]))

    def has_record(self, kind, sequence):
        return sequence in self.manifests


@pytest.fixture
async def ledger(monkeypatch):
    """A ledger whose first pass has ended."""
    monkeypatch.setattr(object_store_sync, "RECENT_LISTING_INTERVAL_S", 0.0)
    sets = SimpleNamespace(
        bucket_manifests=EMPTY_SEQUENCES, bucket_batches=EMPTY_SEQUENCES, bucket_damage=EMPTY_SEQUENCES
    )
    core = SimpleNamespace(bucket=BucketContents(sets, 0.0))

    async def call_core(function):
        return function(core, 0.0)

    config = ObjectStoreConfig("survey", endpoint_url="http://127.0.0.1:1")
    sync = object_store_sync.ObjectStoreSync(config, MagicMock(call_core=call_core))
    sync._bucket = bucket = FakeBucket()

    async def list_until_pause():
        await sync._list_next_group()
        while not sync._next_listing_time:
            await sync._list_next_group()

    await list_until_pause()
    await list_until_pause()
    yield SimpleNamespace(bucket=bucket, contents=core.bucket, list_until_pause=list_until_pause)
    sync._threads.shutdown()


def write_manifest(ledger, sequence):
    ledger.bucket.manifests.add(sequence)
    ledger.contents.record_write(RecordKind.MANIFEST, sequence)


@pytest.mark.parametrize("has_own_writes", [False, True])
async def test_earlier_state_is_noticed_without_a_pause(ledger, has_own_writes):
    newest = SequenceNumber(0, 1)
    if has_own_writes:
        write_manifest(ledger, newest := SequenceNumber(20, 2))
        await ledger.list_until_pause()
    ledger.bucket.manifests -= {newest, SequenceNumber(10, 1), SequenceNumber(GROUP_COUNT - 1, 1)}
    write_manifest(ledger, SequenceNumber(30, 2))
    await ledger.list_until_pause()
    assert set(ledger.contents.stored) == ledger.bucket.manifests


async def test_loss_of_the_newest_image_is_noticed_although_others_were_written_later(ledger):
    for _ in range(2):  # The pass moves on from the newest group.
        await ledger.list_until_pause()
    ledger.bucket.manifests.remove(SequenceNumber(GROUP_COUNT - 1, 1))
    await ledger.list_until_pause()
    assert set(ledger.contents.stored) == ledger.bucket.manifests


@pytest.mark.parametrize("is_emptied", [False, True])
async def test_cached_listing_is_an_outage(ledger, is_emptied):
    ledger.bucket.cached_manifests = set(ledger.bucket.manifests)
    if is_emptied:
        ledger.bucket.manifests.clear()
    else:
        write_manifest(ledger, SequenceNumber(20, 2))
    stored = ledger.contents.stored
    for _ in range(2):
        with pytest.raises(RetryableError, match="contradicts the listing"):
            await ledger.list_until_pause()
    assert ledger.contents.stored == stored
