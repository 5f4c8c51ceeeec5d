import asyncio
import contextlib
import time

from msgspec.structs import replace

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness


async def test_gateway_that_dies_between_fragments_loses_and_repeats_no_batch(tmp_path):
    """The first gateway would need over 50 s for the large batch."""
    harness, name = GatewayHarness(tmp_path, 2, 1), "main-gateway-0"
    harness.remove_unstarted_gateways()
    harness.config.nodes[name] = replace(harness.config.nodes[name], egress_mbps=1)
    large = create_random_batch("large", 200_000, 0)

    def commit_batch(batch, counter):
        harness.commit_batch(create_committed_batch(batch, SequenceNumber(1, counter), time.time()))

    async with (
        harness,
        AsyncSubscriber(*harness.access, start="earliest") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
        asyncio.timeout(120),
    ):
        await (other := harness.gateways["main-gateway-1"]).kill()
        commit_batch(create_random_batch("first", 20, 1, 1), 0)
        assert (await anext(batches)).image_id == "first"
        commit_batch(large, 1)
        commit_batch(create_random_batch("small", 20, 2, 1), 2)
        assert (await anext(batches)).image_id == "small"
        await harness.gateways[name].kill()
        await other.start()
        batch = await anext(batches)
        commit_batch(create_random_batch("last", 20, 3, 1), 3)
        assert (batch.image_id, (await anext(batches)).image_id) == ("large", "last")
    assert batch.alerts == list_alerts(large)
