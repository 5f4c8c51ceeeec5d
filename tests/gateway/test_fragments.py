"""Small batches between the fragments of a large one, on a virtual clock and links of a fixed rate."""

import asyncio
import random
import time
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.hedging import HedgePolicy
from polaris_relay.gateway.pacing import EgressPacer
from polaris_relay.gateway_api.cursor import decode_cursor
from polaris_relay.gateway_api.stream import BatchDelivery
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.testbed.gateway_batches import create_random_batch
from tests.client.simulated_gateways import use_virtual_time
from tests.gateway import test_stream_groups
from tests.gateway.test_stream_groups import Gateway, Reader, config  # noqa: F401

LARGE_COUNT = 30_000


class SlowReader(Reader):
    """Takes 10 ms of its rate at a time, and nothing while it is not reading."""

    def __init__(self):
        super().__init__()
        self.bytes_per_s, self.max_unsent_bytes = 400_000, 0
        self._unsent, self._is_drained = bytearray(), asyncio.Event()
        self._reading = asyncio.create_task(self._read_bytes())

    def write(self, data):
        self._unsent += data
        self.max_unsent_bytes = max(self.max_unsent_bytes, len(self._unsent))
        self._is_drained.clear()

    async def _read_bytes(self):
        while await asyncio.sleep(0.01, True):
            await self.is_reading.wait()
            data = bytes(self._unsent[: self.bytes_per_s // 100])
            del self._unsent[: len(data)]
            deliveries = [
                item for item in self._decoder.decode_events(data) if isinstance(item, BatchDelivery)
            ]
            self.deliveries += deliveries
            self.times += [time.monotonic()] * len(deliveries)
            if not self._unsent:
                self._is_drained.set()

    def get_write_buffer_size(self):
        return len(self._unsent)

    async def drain(self):
        if self._unsent:
            await self._is_drained.wait()


async def open_slow_stream(gateway, **options):
    with patch.object(test_stream_groups, "Reader", SlowReader):
        reader = await gateway.open_stream(**options)
    await asyncio.sleep(0.1)
    return reader


async def add_small_batches(gateway, count):
    for _ in range(count):
        await gateway.add_batch(5)
        await asyncio.sleep(0.1)


def check_deliveries(gateway, reader):
    """Each batch arrives once, and each cursor has exactly the batches that have arrived."""
    assert not reader.task.done()
    assert sorted(reader.image_ids) == sorted(gateway.batches)
    for index, delivery in enumerate(reader.deliveries):
        received = decode_cursor(delivery.cursor, EMPTY_SEQUENCES).received
        assert {str(sequence.counter) for sequence in received} == set(reader.image_ids[: index + 1])
    assert reader.max_unsent_bytes < 3 * 65_536


@pytest.mark.parametrize(("version", "is_overtaken"), [(6, True), (5, False)])
@use_virtual_time
async def test_small_batches_overtake_a_large_one(config, version, is_overtaken):  # noqa: F811
    gateway = Gateway(config)
    reader = await open_slow_stream(gateway, version=version)
    await gateway.add_batch(LARGE_COUNT)
    await add_small_batches(gateway, 80)
    await asyncio.sleep(5)
    check_deliveries(gateway, reader)
    delays_s, index = gateway.list_delays_s(reader), reader.image_ids.index("0")
    assert delays_s.pop(index) > 2
    assert (max(delays_s) < 0.5, index > 15) == (is_overtaken, is_overtaken)
    assert all(delivery.pending_count for delivery in reader.deliveries[:index])
    assert AlertBatch.from_delivery(reader.deliveries[index]).alerts == list_alerts(gateway.batches["0"])


@use_virtual_time
async def test_withdrawal_or_second_large_batch_waits_for_the_fragments(config):  # noqa: F811
    gateway = Gateway(config)
    reader = await open_slow_stream(gateway)
    await gateway.add_batch(LARGE_COUNT)
    await add_small_batches(gateway, 5)
    await gateway.add_batch(LARGE_COUNT)
    await asyncio.sleep(4)
    supplement = replace(create_random_batch("7", 0, 0, 2), parent_image_id="6")
    assert "0" in reader.image_ids and "6" not in reader.image_ids
    with patch.object(test_stream_groups, "create_random_batch", return_value=supplement):
        await gateway.add_batch(0)
    await asyncio.sleep(10)
    check_deliveries(gateway, reader)
    assert reader.image_ids[-3:] == ["0", "6", "7"]


@pytest.mark.parametrize("kind", ["large", "late large", "own supplement", "other supplement"])
@use_virtual_time
async def test_small_batches_overtake_one_that_waits_for_the_fragments(config, kind):  # noqa: F811
    """K875."""
    gateway = Gateway(config)
    reader = await open_slow_stream(gateway)
    await gateway.add_batch(LARGE_COUNT)
    await add_small_batches(gateway, 2)
    if kind.endswith("large"):
        await gateway.add_batch(LARGE_COUNT, is_fresh=kind == "large")
    else:
        parent_id = "0" if kind == "own supplement" else "1"
        supplement = replace(create_random_batch("3", 0, 0, 2), parent_image_id=parent_id)
        with patch.object(test_stream_groups, "create_random_batch", return_value=supplement):
            await gateway.add_batch(0)
    await add_small_batches(gateway, 10)
    await asyncio.sleep(10)
    check_deliveries(gateway, reader)
    delays_s = dict(zip(reader.image_ids, gateway.list_delays_s(reader), strict=True))
    assert max(delays_s[str(index)] for index in range(4, 14)) < 0.5 < delays_s["0"]
    assert (reader.image_ids.index("3") < reader.image_ids.index("0")) == (kind == "other supplement")


@use_virtual_time
async def test_large_batch_arrives_although_small_ones_exceed_the_rate(config):  # noqa: F811
    gateway = Gateway(config)
    reader = await open_slow_stream(gateway)
    await gateway.add_batch(LARGE_COUNT)
    for _ in range(200):
        await gateway.add_batch(1000)
        await asyncio.sleep(0.05)
    assert "0" in reader.image_ids and len(reader.image_ids) < 150


@use_virtual_time
async def test_paced_batches_go_one_after_another_at_the_rate_despite_a_stalled_stream(config):  # noqa: F811
    gateway = Gateway(config)
    gateway.workers[0].pacer = EgressPacer(8)
    stalled = await open_slow_stream(gateway)
    stalled.is_reading.clear()
    readers = [await gateway.open_stream() for _ in range(4)]
    filtered = await gateway.open_stream("snr > 55")
    await gateway.add_batch(LARGE_COUNT)
    await add_small_batches(gateway, 60)
    await asyncio.sleep(1)
    large_delays_s = []
    for reader in (filtered, *readers):
        delays_s = gateway.list_delays_s(reader)
        large_delays_s.append(delays_s.pop(reader.image_ids.index("0")))
        assert max(delays_s) <= 0.25
    assert large_delays_s[0] < 0.3
    assert sorted(large_delays_s[1:]) == pytest.approx([1.2, 2.3, 3.4, 4.5], abs=0.4)  # Each has 1.07 MB.
    stalled.is_reading.set()
    await asyncio.sleep(10)
    check_deliveries(gateway, stalled)


@use_virtual_time
async def test_unpaced_bytes_above_the_rate_leave_half_of_it_to_fragments():
    pacer, turn_count = EgressPacer(8), 0

    async def take_turns():
        nonlocal turn_count
        while True:
            await pacer.wait_for_turn((0.0, 0), 10_000)
            turn_count += 1

    task = asyncio.create_task(take_turns())
    for _ in range(1000):
        pacer.charge_unpaced_bytes(50_000)
        await asyncio.sleep(0.01)
    task.cancel()
    assert turn_count == pytest.approx(500, abs=20)


@use_virtual_time
async def test_subscriber_waits_for_an_announced_batch_only_while_it_is_paced():
    policy = HedgePolicy(has_packets=False)
    policy.add_announced_ids(["large", "other"])
    policy.record_read(30, 0.0, [], is_inside_event=True, is_paced=True)
    assert policy.credit_s == 10 and policy.is_waiting_long
    policy.record_read(65_536, 2.0, [], is_inside_event=False, is_paced=False)
    assert policy.credit_s == 0.25


@pytest.mark.parametrize("is_paced", [False, True])
@pytest.mark.parametrize("seed", range(4))
@use_virtual_time
async def test_stalls_replays_and_long_small_batches_lose_and_repeat_nothing(config, seed, is_paced):  # noqa: F811
    gateway, rng = Gateway(config), random.Random(seed)
    gateway.workers[0].pacer = EgressPacer(8) if is_paced else None
    readers = [await open_slow_stream(gateway) for _ in range(3)]
    with patch("polaris_relay.gateway.encoding.MAX_SMALL_BATCH_ALERTS", 3000):  # They need several slices.
        for index in range(60):
            alert_count = 15_000 if index % 25 == 0 else rng.choice([0, 5, 5, 500, 3000])
            await gateway.add_batch(alert_count, is_fresh=index == 0 or rng.random() > 0.1)
            if rng.random() < 0.3:
                event = rng.choice(readers).is_reading
                event.clear() if event.is_set() else event.set()
            await asyncio.sleep(rng.choice([0.01, 0.1, 0.6]))
        for reader in readers:
            reader.is_reading.set()
        await asyncio.sleep(20)
    for reader in readers:
        check_deliveries(gateway, reader)
        assert reader.deliveries[-1].pending_count == 0
