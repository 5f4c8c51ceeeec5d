"""The work and the order for streams that lag behind batches of many epochs (K689), on a virtual clock."""

import asyncio
import random
import time
from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.gateway import arrival_log, round_plans
from polaris_relay.gateway.arrival_log import ArrivalLog
from polaris_relay.gateway.arrival_tracker import ArrivalTracker
from polaris_relay.gateway.payloads import BatchList
from polaris_relay.gateway.shared_cache import SharedCache
from polaris_relay.gateway.state import Arrival, GatewayState, ServedBatch
from polaris_relay.gateway_api.cursor import Cursor, encode_cursor
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.security.tokens import TokenClaims
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from tests.client.simulated_gateways import use_virtual_time
from tests.gateway.test_stream_groups import Gateway, add_selection_cost
from tests.gateway.test_stream_groups import config as config

EPOCH_COUNT = 40
HIDDEN_EPOCH = 1000
HIDDEN_EXPOSURE = Exposure(0.0, program="deep")


class BusyGateway(Gateway):
    """Its batches have EPOCH_COUNT epochs and expire. Without a shared cache, only merged streams share."""

    def __init__(self, config):
        super().__init__(config)
        self.worker, self.counters, self.read_count = self.workers[0], Counter(), 0
        self.worker.payloads.shared_cache = SharedCache(16)
        self.template, self.deadlines = create_random_batch("", 2, 0, 1), {}

    async def read_batch(self, method, sequence):
        self.read_count += 1
        return await super().read_batch(method, sequence)

    async def commit_batch(self, index, age_s=0.0, epoch=None):
        epoch = epoch or 1 + index * 7 % EPOCH_COUNT
        sequence = SequenceNumber(epoch, self.counters[epoch])
        self.counters[epoch] += 1
        committed = create_committed_batch(replace(self.template, image_id=str(index)), sequence, 1.8e9)
        served = ServedBatch.from_batch(committed, time.monotonic() - age_s)
        if epoch == HIDDEN_EPOCH:
            served = replace(served, exposure=HIDDEN_EXPOSURE)
            self.state = replace(self.state, program_epochs={HIDDEN_EXPOSURE: frozenset([epoch])})
        self.served[sequence], held = served, self.state.held.with_number(sequence)
        if is_fresh := age_s < 60:
            self.deadlines[sequence] = served.readout_monotonic + 60
        await self.expire_batches([served] * is_fresh, held=held, known=held)

    async def expire_batches(self, batches=(), **fields):
        self.deadlines = {key: value for key, value in self.deadlines.items() if value > time.monotonic()}
        await self.set_state(batches, fresh=SequenceSet.from_numbers(self.deadlines), **fields)

    def get_cursor(self):
        return encode_cursor(Cursor(self.state.held), SequenceSet())


def count_calls(monkeypatch, owner, name):
    calls, function = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *items: calls.append(items) or function(*items))
    return calls


def create_claims(name):
    return TokenClaims(name, name, 2**40, 20, 50, False)


@pytest.mark.parametrize("token_count", [1, 48])
@pytest.mark.parametrize(("age_s", "delay_s"), [(0, 70), (70, 0)])
@use_virtual_time
async def test_replay_past_the_deadline_plans_loads_and_encodes_once(
    config, age_s, delay_s, token_count, monkeypatch
):
    """The batches expire in the backlog, or arrive late. The batch cache holds 20."""
    monkeypatch.setattr("polaris_relay.gateway.worker_state.BATCH_CACHE_BYTES", 20 * 1250 * 13)
    gateway, cursors, batch_count = BusyGateway(config), {}, 800
    await gateway.set_state()
    await asyncio.sleep(2)
    for index in range(batch_count):
        if index % 50 == 0:
            cursors[index] = gateway.get_cursor()
        await gateway.commit_batch(index, age_s)
        await asyncio.sleep(0.01)
    await asyncio.sleep(delay_s)
    await gateway.expire_batches()
    plans = count_calls(monkeypatch, round_plans, "_collect_batches")
    selections = count_calls(monkeypatch, BatchList, "select_alerts")
    options = [(start, f"snr > {minimum}") for start in cursors for minimum in (7, 8, 9)]
    readers = await asyncio.gather(
        *(
            gateway.open_stream(text, cursor=cursors[start], claims=create_claims(str(index % token_count)))
            for index, (start, text) in enumerate(options)
        )
    )
    await asyncio.sleep(200)
    for (start, _), reader in zip(options, readers, strict=True):
        assert sorted(map(int, reader.image_ids)) == list(range(start, batch_count))
        assert all(delivery.envelope.late for delivery in reader.deliveries)
    # Current streams have one plan for every five batches, and one selection of a batch for each filter.
    assert len(plans) < batch_count / 5
    assert gateway.read_count < 4 * batch_count
    assert sum(len(items[0].batches) for items in selections) < 4 * 3 * batch_count
    assert len(gateway.worker.groups._cohorts) == 1


@use_virtual_time
async def test_replay_that_is_older_than_the_log_shares_its_encodings(config, monkeypatch):
    gateway, cursors = BusyGateway(config), {}
    gateway.worker.payloads.shared_cache = SharedCache()
    for index in range(1280):
        if index % 10 == 0 and index < 100:
            cursors[index] = gateway.get_cursor()
        await gateway.commit_batch(index, epoch=1 + index % 2)
    await asyncio.sleep(700)
    await gateway.expire_batches()
    assert not gateway.worker.arrivals.sequences
    selections = count_calls(monkeypatch, BatchList, "select_alerts")
    readers = await asyncio.gather(
        *(gateway.open_stream("snr > 7", cursor=text) for text in cursors.values())
    )
    await asyncio.sleep(10)
    for start, reader in zip(cursors, readers, strict=True):
        assert sorted(map(int, reader.image_ids)) == list(range(start, 1280))
    assert sum(len(items[0].batches) for items in selections) < 1.5 * 1280


@use_virtual_time
async def test_overload_beyond_the_deadline_keeps_cohorts_few_and_encodes_once(config, monkeypatch):
    """Writes take twice the available time for 150 s. Every tenth batch has a third of the deadline."""
    gateway, cohort_counts = BusyGateway(config), []
    readers = [await gateway.open_stream(f"snr > {7 + index % 20}") for index in range(40)]
    selections, start_time = count_calls(monkeypatch, BatchList, "select_alerts"), time.monotonic()
    for reader in readers:
        reader.write_s = 0.16
    for index in range(3000):
        if (delay_s := start_time + index / 20 - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        await gateway.commit_batch(index, 40 * (index % 10 == 0))
        cohort_counts.append(len(gateway.worker.groups._cohorts))
    assert min(len(reader.deliveries) for reader in readers) > 1000
    assert max(len(reader.deliveries) for reader in readers) < 1600
    while min(len(reader.deliveries) for reader in readers) < 3000:
        assert time.monotonic() < start_time + 450
        await asyncio.sleep(0.25)
        await gateway.expire_batches()
        cohort_counts.append(len(gateway.worker.groups._cohorts))
    assert all(sorted(map(int, reader.image_ids)) == list(range(3000)) for reader in readers)
    assert max(cohort_counts) <= 16
    assert sum(len(items[0].batches) for items in selections) < 1.3 * 20 * 3000


@use_virtual_time
async def test_order_and_rounds_of_a_backlog_do_not_depend_on_hidden_batches(config):
    """The backlog has late, expiring and fresh batches. Most hidden ones expire early."""
    results = []
    for has_hidden in (False, True):
        await asyncio.sleep(-time.monotonic() % (64 * 0.24) + 0.1)  # Both runs begin with a block.
        gateway, rng, hidden_rng = BusyGateway(config), random.Random(0), random.Random(1)
        await gateway.set_state()
        await asyncio.sleep(2)
        for index in range(700):
            await gateway.commit_batch(index, rng.choice([0, 0, 0, 40, 70]))
            for _ in range(has_hidden * hidden_rng.choice([0, 1, 4])):
                await gateway.commit_batch(9999, hidden_rng.choice([0, 50, 50, 70]), HIDDEN_EPOCH)
            await asyncio.sleep(0.1)
        await asyncio.sleep(-time.monotonic() % 1)
        await gateway.expire_batches()
        reader = await gateway.open_stream()
        await asyncio.sleep(5)
        results.append(
            [(item.envelope.image_id, item.cursor, item.pending_count) for item in reader.deliveries]
        )
    assert len(results[0]) == 700
    assert results[0] == results[1]


@pytest.mark.parametrize("cause", ["filter", "streams"])
@use_virtual_time
async def test_costly_replay_of_one_token_does_not_hold_back_another(config, cause, monkeypatch):
    """The other token needs 2 s for each of the 20 rounds."""
    gateway = BusyGateway(config)
    for index in range(20 * 64):
        await gateway.commit_batch(index, 70, epoch=1)
        await gateway.worker.get_batch(SequenceNumber(1, index))
    step_count, stream_count = (200, 1) if cause == "filter" else (1, 200)
    add_selection_cost(
        monkeypatch, lambda _, selector: step_count * any("snr" in key for key in selector.key)
    )
    *others, reader = await asyncio.gather(
        *(gateway.open_stream(f"snr > {index}") for index in range(stream_count)),
        gateway.open_stream(claims=create_claims("other")),
    )
    await asyncio.sleep(8)
    assert len(reader.deliveries) == 20 * 64
    assert 0 < len(others[0].deliveries) < 10 * 64


def test_arrival_log_has_a_bounded_age_and_size(monkeypatch):
    monkeypatch.setattr(arrival_log, "MAX_LOGGED_BATCHES", 2000)
    log = ArrivalLog()
    for second in range(1000):
        log.add_arrivals([Arrival(SequenceNumber(1, second), second, second + 60)], second)
    assert 600 <= len(log.sequences) <= 617
    for index in range(10_000):
        now = 1000 + index / 50
        log.add_arrivals([Arrival(SequenceNumber(2, index), now, now + 60)], now)
        assert len(log._entries) <= 2000
    assert set(log.sequences.epochs) == {2} and len(log.sequences) == len(log._entries)


@use_virtual_time
async def test_late_batches_of_a_catch_up_are_not_logged():
    """They arrive newest first."""
    tracker = ArrivalTracker(Mock())

    def list_counters(held_range, known_count):
        held, known = (
            SequenceSet({1: RangeSet.from_range(*item)}) for item in (held_range, (0, known_count))
        )
        arrivals = tracker.list_arrivals(GatewayState(held, known, is_ready=True), [])
        return [arrival.sequence.counter for arrival in arrivals]

    for start in range(900, -1, -100):
        assert list_counters((start, 1000), 1000) == []
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    assert list_counters((0, 1002), 1003) == [1000, 1001]


@pytest.mark.parametrize("step_count", [1, 30])
@use_virtual_time
async def test_stream_with_a_costly_filter_evaluates_it_once_for_each_batch(config, step_count, monkeypatch):
    """K545. Ten batches arrive in a second. With a `step_count` of 30, each takes 0.3 s, so rounds expire."""
    add_selection_cost(monkeypatch, lambda batches, _: step_count * len(batches))
    gateway, start_time = BusyGateway(config), time.monotonic()
    selections, reader = count_calls(monkeypatch, BatchList, "select_alerts"), await gateway.open_stream()
    for index in range(2400):
        await asyncio.sleep(max(0, start_time + index / 10 - time.monotonic()))
        await gateway.commit_batch(index)
    sequences = [batch.served.sequence for items in selections for batch in items[0].batches]
    assert len(sequences) < 1.05 * len(set(sequences)) and len(reader.deliveries) > 600
