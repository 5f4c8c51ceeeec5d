"""A packet download gives a file its final name only if it has every cutout."""

import asyncio

import fastavro
import pytest

from polaris_relay.client import packet_download
from polaris_relay.client.packet_download import PacketFileState, download_packets
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.errors import InvalidInputError, LimitExceededError, NotFoundError, RetryableError
from tests.gateway.conftest import gateway as gateway

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]
ALERT_COUNT = 4000


class ScriptedSubscriber(AsyncSubscriber):
    """The batches come from the gateway. `errors` fail the requests for the first group of each detector."""

    errors = ()

    async def fetch_cutouts(self, image_id, detector, indexes):
        if indexes[0] == 0 and self.errors:
            raise self.errors.pop()
        await asyncio.sleep(0.002 * (indexes[0] % 3))
        return [[f"{image_id}:{detector}:{index}".encode()] * 3 for index in indexes]


def count_cutouts(path):
    with open(path, "rb") as stream:
        packets = list(fastavro.reader(stream))
    assert len({packet["alertId"] for packet in packets}) == len(packets) == ALERT_COUNT
    assert all(packet["cutoutScience"] in (None, packet["alertId"].encode()) for packet in packets)
    return sum(packet["cutoutScience"] is not None for packet in packets)


async def test_incomplete_image_is_named_and_completed_by_the_next_download(gateway, tmp_path, monkeypatch):
    monkeypatch.setattr(packet_download, "_RETRY_DELAY_S", 0)
    await gateway.commit_image("E1", ALERT_COUNT)
    async with ScriptedSubscriber(*gateway.harness.access) as subscriber:
        subscriber.errors = [RetryableError("no reachable relay")] * 100
        (result,) = await download_packets(subscriber, ["E1"], tmp_path)
        assert (result.state, result.problem) == (PacketFileState.UNAVAILABLE, "no reachable relay")
        assert not list(tmp_path.iterdir())

        subscriber.errors = [NotFoundError("unusable")]
        (result,) = await download_packets(subscriber, ["E1"], tmp_path)
        assert result.problem == "128 of 4,000 alerts lack cutouts: unusable"
        assert [path.name for path in tmp_path.iterdir()] == ["E1.packets.avro.partial"]
        assert count_cutouts(result.path) == ALERT_COUNT - 128

        subscriber.errors = [LimitExceededError("rate")] * 50 + [RetryableError("restart")]
        (result,) = await download_packets(subscriber, ["E1"], tmp_path)
        assert [path.name for path in tmp_path.iterdir()] == ["E1.packets.avro"]
        assert (result.problem, count_cutouts(result.path)) == (None, ALERT_COUNT)


async def test_second_download_into_one_directory_is_refused(gateway, tmp_path):
    await gateway.commit_image("E2", 10)
    async with ScriptedSubscriber(*gateway.harness.access) as subscriber:
        downloads = (download_packets(subscriber, ["E2"], tmp_path) for _ in range(2))
        (result,), error = await asyncio.gather(*downloads, return_exceptions=True)
    assert result.state is PacketFileState.DOWNLOADED
    assert isinstance(error, RetryableError) and "another download" in str(error)


async def test_invalid_cutout_request_names_its_cause(gateway):
    await gateway.commit_image("E3", 10)
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        for indexes in ([], [-1], range(129), [10**12]):
            with pytest.raises(InvalidInputError, match="expected 1 to 128"):
                await subscriber.fetch_cutouts("E3", "D000", indexes)
        with pytest.raises(NotFoundError, match="has no alert 'E3:D000:999'"):
            await subscriber.fetch_cutouts("E3", "D000", [0, 999])
