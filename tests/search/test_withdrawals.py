"""Withdrawals at a real gateway: in every encoding of the stream, and in searches and listings."""

import asyncio
import io

import fastavro
import pytest
import pytest_asyncio
from msgspec.structs import replace

from polaris_relay.client.packet_download import PacketFileState, download_packets
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.model.batch import Batch
from polaris_relay.model.records import encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.search import withdrawals
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from tests.gateway.conftest import gateway as gateway
from tests.gateway.test_completeness import partition_gateway
from tests.polling import wait_until
from tests.search.test_alert_search import list_index_files

ALERT_COUNT = 300
REASON = 'référence "v1" <bad>'
FIELDS = ("image_id", "withdrawn_image_id", "withdrawn_image_ids", "withdrawal_reason")
EXPECTED = [("E0+supp2", "E0", ["E0", "E0+supp1"], REASON), ("E1+supp1", "E1", ["E1"], REASON)]
uses_gateway = pytest.mark.asyncio(loop_scope="module")


def list_batches():
    image_ids = [*(f"E{index}" for index in range(9)), "E0+supp1"]
    yield from (create_random_batch(image_id, ALERT_COUNT, 1, 3) for image_id in image_ids)
    yield Batch(image_id="E0+supp2", results=(), withdrawal=Withdrawal(("E0", "E0+supp1"), REASON))
    yield replace(create_random_batch("E1+supp1", ALERT_COUNT, 1, 3), withdrawal=Withdrawal(("E1",), REASON))


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def served(gateway):
    """The withdrawn alerts are indexed before their withdrawals arrive."""
    for batch in list_batches():
        if batch.image_id == "E0+supp2":
            await gateway.wait_for_status(200, "/v1/alerts", limit=1)
            await wait_until(lambda: list_index_files(gateway))
        await gateway.commit_batch(batch)
    await gateway.wait_for_status(200, "/v1/alerts", limit=1)
    return gateway


def list_withdrawals(envelopes):
    rows = (tuple(envelope[name] for name in FIELDS) for envelope in envelopes)
    return sorted(row for row in rows if any(row[1:]))


@uses_gateway
@pytest.mark.slow
@pytest.mark.parametrize("expression", ["TRUE", "FALSE"])
async def test_every_encoding_has_the_withdrawal_whatever_the_filter(served, expression):
    async with served.open_stream(start="earliest", filter=expression) as reader:
        assert list_withdrawals([await reader.read_until("batch") for _ in range(12)]) == EXPECTED
    options = {"start": "earliest", "follow": False, "filter": expression}
    async with AsyncSubscriber(*served.harness.access, **options) as subscriber:
        batches = [batch async for batch in subscriber]
    assert any(batch.is_columnar and batch.withdrawn_image_id for batch in batches) == (expression == "TRUE")
    rows = list_withdrawals(batch.to_dict() for batch in batches)
    assert [(*row[:2], list(row[2]), row[3]) for row in rows] == EXPECTED
    for expected in EXPECTED:
        path = f"/v1/images/{expected[0]}/batch"
        async with served.send_request(path, format="avro", filter=expression) as response:
            records = fastavro.reader(io.BytesIO(await response.read()))
        assert list_withdrawals(item["envelope"] for item in records if "envelope" in item) == [expected]
        async with served.send_request(
            path, headers={"Polaris-Schema-Version": "4"}, format="avro"
        ) as response:
            record = next(fastavro.reader(io.BytesIO(await response.read())))
        assert record["envelope"]["detector_problems"][0]["reason"].endswith(f"{expected[2][-1]}: {REASON}")


@uses_gateway
@pytest.mark.slow
async def test_searches_leave_withdrawn_alerts_out_unless_asked(served):
    standing_ids = {*(f"E{index}" for index in range(2, 9)), "E1+supp1"}
    async with AsyncSubscriber(*served.harness.access) as subscriber:
        table, everything, single, images = await asyncio.gather(
            subscriber.search_alerts(),
            subscriber.search_alerts(include_withdrawn=True),
            subscriber.search_alerts(alert_id=(await subscriber.fetch_batch("E0")).alerts[0].alert_id),
            subscriber.list_images(allow_partial=True),
        )
        empty = await subscriber.search_alerts(filter="FALSE", include_withdrawn=True)
    assert (set(table["imageId"]), len(table)) == (standing_ids, len(standing_ids) * ALERT_COUNT)
    expected = dict.fromkeys(standing_ids) | {"E0": "E0+supp2", "E0+supp1": "E0+supp2", "E1": "E1+supp1"}
    assert dict(zip(everything["imageId"], everything["withdrawnBy"].tolist(), strict=True)) == expected
    assert "withdrawnBy" in empty.colnames and "withdrawnBy" not in table.colnames
    assert (len(single), single.meta["warnings"]) == (1, ["this alert is withdrawn by image E0+supp2"])
    assert {image.image_id: image.withdrawn_by for image in images} == expected | {"E0+supp2": None}
    _, result = await served.fetch_json("/v1/alerts", include_withdrawn="true")
    assert {alert["imageId"]: alert["withdrawnBy"] for alert in result["alerts"]} == expected


@uses_gateway
@pytest.mark.slow
async def test_cut_off_gateway_does_not_deny_a_withdrawal(served, tmp_path):
    """K796."""
    async with AsyncSubscriber(*served.harness.access) as subscriber:

        async def look_up_image(image_id):
            batch = await subscriber.fetch_batch(image_id)
            table = await subscriber.search_alerts(alert_id=batch.alerts[0].alert_id)
            warnings = [warning.partition(":")[0] for warning in table.meta["warnings"]]
            return batch.withdrawn_by, batch.may_be_withdrawn, table.meta["is_complete"], warnings

        async with partition_gateway(served):
            standing, withdrawn, (packets,) = await asyncio.gather(
                look_up_image("E2"), look_up_image("E1"), download_packets(subscriber, ["E2"], tmp_path)
            )
        assert standing == (None, True, False, ["image E2 may be withdrawn"])
        assert withdrawn == ("E1+supp1", False, True, ["this alert is withdrawn by image E1+supp1"])
        assert packets.state is PacketFileState.UNAVAILABLE and "may be withdrawn" in packets.problem
        assert await look_up_image("E2") == (None, False, True, [])


@pytest.mark.parametrize("ids_per_lookup", [0, 100])
def test_withdrawals_are_found_in_any_order_of_arrival(tmp_path, monkeypatch, ids_per_lookup):
    monkeypatch.setattr(withdrawals, "_SCANNED_IDS_PER_LOOKUP", ids_per_lookup)
    store, index = FileBatchStore(tmp_path), withdrawals.WithdrawalIndex(tmp_path)
    for counter, batch in reversed(list(enumerate(list_batches()))):
        store.put_batch(create_committed_batch(batch, SequenceNumber(1, counter), 0))
        store.commit()
        withdrawn = run_steps(index.read_withdrawals(store.durable))
        assert {item.image_id for item in list_batches() if item.image_id in withdrawn} == (
            {"E1"} if batch.image_id == "E1+supp1" else {"E0", "E0+supp1", "E1"}
        )
    store.close()


def test_batch_without_a_withdrawal_keeps_the_bytes_of_release_0_6():
    fields = {
        "format_version": 1,
        "image_id": "E",
        "results": [],
        "empty_reason": None,
        "parent_image_id": None,
    }
    assert encode_record(Batch(image_id="E", results=())) == encode_record(fields)
