"""A verification reads the records that the bucket has, whatever its ledger has listed so far."""

import asyncio
import random
from unittest.mock import AsyncMock, MagicMock

import pytest

from polaris_relay.config.cluster import ObjectStoreConfig
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.node.object_store_service import ObjectStoreService
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.storage.bucket import Bucket
from tests.object_store.test_bucket import create_file

SEQUENCE = SequenceNumber(1, 1)


@pytest.mark.parametrize(
    ("is_listed", "has_corrupt_batch", "expected"),
    [
        (False, False, []),
        (False, True, [RecordKind.BATCH]),
        (True, False, [RecordKind.MANIFEST, RecordKind.BATCH]),
    ],
)
async def test_damaged_records(minio, is_listed, has_corrupt_batch, expected):
    config = ObjectStoreConfig("survey", "main", minio.endpoint_url)
    if has_corrupt_batch:
        key = Bucket(config)._format_record_key(RecordKind.BATCH, SEQUENCE)
        minio.client.put_object(Bucket="survey", Key=key, Body=b"\x01" + bytes(100))
    context, contents = MagicMock(rng=random.Random(0)), MagicMock(is_reachable=True)
    context.config.sites[context.site].object_store = config
    contents.get_records.return_value = [SEQUENCE] if is_listed else []
    tracker = BucketRequestTracker(context, MagicMock(reports={"relay": None}), contents)
    tracker.start_check(MagicMock(sequence=SEQUENCE), [], MagicMock())
    tracker.advance_jobs(0.0)
    _, request = context.outbox.send.call_args.args

    replies = asyncio.Queue()
    service = ObjectStoreService(
        MagicMock(), "relay", config, MagicMock(), lambda _, reply: replies.put_nowait(reply), MagicMock()
    )
    service.handle_message(MagicMock(message=request))
    reply = await replies.get()
    await service.close()
    assert (reply.damaged_records, reply.error) == (expected, None)


@pytest.mark.parametrize("relay_prefix", ["new", "old"])
async def test_upload_counts_only_in_the_bucket_of_the_ledger(minio, tmp_path, relay_prefix):
    file, path = create_file(tmp_path, 100)
    context, callback = MagicMock(rng=random.Random(0)), MagicMock()
    context.config.sites[context.site].object_store = ObjectStoreConfig("survey", "new", minio.endpoint_url)
    tracker = BucketRequestTracker(context, MagicMock(reports={"relay": None}), MagicMock(is_reachable=True))
    tracker.start_upload(MagicMock(entries=[MagicMock(file=file)]), {"relay": [0]}, callback)
    tracker.advance_jobs(0.0)

    replies = asyncio.Queue()
    service = ObjectStoreService(
        MagicMock(),
        "relay",
        ObjectStoreConfig("survey", relay_prefix, minio.endpoint_url),
        MagicMock(get_path=AsyncMock(return_value=path)),
        lambda _, reply: replies.put_nowait(reply),
        MagicMock(),
    )
    service.handle_message(MagicMock(message=context.outbox.send.call_args.args[1]))
    tracker.handle_reply("relay", await replies.get())
    await service.close()
    tracker.advance_jobs(0.0)
    assert callback.call_args.args[0].is_success == (relay_prefix == "new")
