"""Streams of a real worker that write to a mock transport, with its load under the control of the test."""

import asyncio
import contextlib
import json
import math
import re
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.gateway import cutouts, packets
from polaris_relay.gateway import subscription as subscription_module
from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.encoding import get_avro_format, get_event_stream_format
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.shared_cache import SharedCache
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import GatewayState, ServedBatch
from polaris_relay.gateway.subscription import Subscription
from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.gateway_api.cursor import Cursor, decode_cursor
from polaris_relay.gateway_api.stream import BatchDelivery, Heartbeat
from polaris_relay.gateway_api.stream_codec import DEFAULT_SCHEMA, StreamDecoder
from polaris_relay.model.alerts import Packet
from polaris_relay.model.avro import Codec
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.security.tokens import TokenClaims
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from tests.polling import wait_until

CLAIMS = TokenClaims("token", "token", 2**40, 10_000, 50, False)


class Worker:
    def __init__(self, config):
        self.batches = {}
        backend = Mock(call_method=self.call_backend)
        self.failing_image_ids = set()
        """Only the first request for their cutouts succeeds."""
        self.worker_state = WorkerState(
            config, "main-gateway-0", backend, Mock(read_value=bytes), SharedCache()
        )
        self.failure_count = 0
        self.output = bytearray()
        self.transport = Mock(spec=TlsTransport, write=self.output.extend)
        self.transport.is_closing.return_value = False
        self.transport.get_write_buffer_size.return_value = 0
        self.tasks = []

    async def call_backend(self, method, argument, positions=()):
        if method is GatewayBackend.get_batch:
            return self.batches[argument]
        if method is GatewayBackend.get_tasks:
            return {"D000": (await self.worker_state.get_batch(argument)).batch.image_id}
        if argument in self.failing_image_ids and len(positions) < packets.MAX_GROUP_SIZE:
            self.failure_count += 1
            raise RetryableError("no reachable relay")
        return [[b"science", b"reference", b"difference"]] * len(positions)

    def list_events(self):
        return [
            event for event in StreamDecoder().decode_events(self.output) if not isinstance(event, Heartbeat)
        ]

    def list_event_names(self):
        return [
            event.envelope.image_id if isinstance(event, BatchDelivery) else event.alert_id
            for event in self.list_events()
        ]

    async def add_batch(self, image_id, is_fresh, alert_count=3):
        sequence = SequenceNumber(1, len(self.batches))
        batch = create_committed_batch(
            create_random_batch(image_id, alert_count, 0, 1), sequence, time.time()
        )
        self.batches[sequence] = served = ServedBatch.from_batch(batch, time.monotonic())
        held, fresh = (
            SequenceSet.from_numbers(self.batches),
            self.worker_state.state.fresh.with_membership(sequence, is_fresh),
        )
        await self.worker_state.apply_update(
            GatewayState(held, held, fresh, evidence_expiry_time=math.inf), [served] * is_fresh
        )

    async def open_stream(self, packet_format=None):
        request = Mock(transport=self.transport, version=(1, 0))
        cursor, stream_format = (
            self.worker_state.cursors.intern_cursor(Cursor()),
            packet_format or get_event_stream_format(False),
        )
        stream = Subscription(
            self.worker_state,
            request,
            CLAIMS,
            cursor,
            AlertSelector(compile_filter("")),
            stream_format,
            packet_format,
        )
        self.tasks.append(asyncio.create_task(stream.send_batches()))
        await wait_until(lambda: self.output)

    def list_image_ids(self):
        return [json.loads(data)["image_id"] for data in re.findall(rb"data: (.*)\n\n", self.output)]

    def list_reported_delays(self):
        return list(map(float, re.findall(rb'"delivery_delay_s":([^,}]*)', self.output)))

    @contextlib.asynccontextmanager
    async def block_replay(self):
        async with self.worker_state.scheduler.get_account(CLAIMS, is_bulk=True).acquire_bulk_slot():
            yield


@pytest.fixture
async def worker(tmp_path):
    settings = Settings(credentials_directory=str(tmp_path))
    config = replace(plan_cluster(ClusterOptions()).config, settings=settings)
    create_credentials(config)
    worker = Worker(config)
    worker.tasks.append(asyncio.create_task(worker.worker_state.scheduler.run_jobs()))
    yield worker
    for task in worker.tasks:
        assert task.cancel()


async def test_fresh_batch_reaches_a_stream_that_waits_for_a_replay_slot(worker):
    await worker.add_batch("stored", is_fresh=False)
    async with worker.block_replay():
        await worker.open_stream()
        await worker.add_batch("fresh", is_fresh=True)
        await wait_until(lambda: worker.list_image_ids() == ["fresh"])
    await wait_until(lambda: worker.list_image_ids() == ["fresh", "stored"])


async def test_fresh_batch_completes_a_stalled_replay_that_waits_for_a_slot(worker, monkeypatch):
    monkeypatch.setattr(subscription_module, "_STALL_TIMEOUT_S", 0)
    is_reading = asyncio.Event()
    worker.transport.drain = is_reading.wait
    worker.transport.get_write_buffer_size = lambda: len(worker.output) > 10_000 and not is_reading.is_set()
    await worker.add_batch("stored", is_fresh=False, alert_count=500)
    await worker.open_stream()
    await wait_until(lambda: worker.worker_state.counters["stalled_deliveries"])
    async with worker.block_replay():
        is_reading.set()
        await wait_until(
            lambda: worker.worker_state.scheduler.get_account(CLAIMS, is_bulk=True).waiting_count == 2
        )
        await worker.add_batch("fresh", is_fresh=True)
        await wait_until(lambda: worker.list_image_ids() == ["stored", "fresh"])


def list_expected_names(image_id, alert_count):
    return [*(f"{image_id}:D000:{index}" for index in range(alert_count)), image_id]


@pytest.mark.parametrize("is_fresh", [False, True])
async def test_fresh_batch_overtakes_packets_that_wait_for_cutouts_and_they_resume(worker, is_fresh):
    worker.failing_image_ids.add("blocked")
    await worker.add_batch("blocked", is_fresh, alert_count=130)
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: len(worker.list_events()) == 128)
    await worker.add_batch("fresh", is_fresh=True)
    await wait_until(lambda: "fresh" in worker.list_event_names())
    worker.failing_image_ids.clear()
    await wait_until(lambda: "blocked" in worker.list_event_names())
    names = list_expected_names("blocked", 130)
    assert worker.list_event_names() == names[:128] + list_expected_names("fresh", 3) + names[128:]
    assert worker.list_events()[-2].cutout_science == b"science"
    assert not worker.list_events()[-1].envelope.detector_problems


async def test_cutouts_that_stay_unavailable_are_null_with_a_warning(worker, monkeypatch):
    monkeypatch.setattr(packets, "CUTOUT_TIMEOUT_S", 0)
    worker.failing_image_ids.add("blocked")
    await worker.add_batch("blocked", is_fresh=False, alert_count=130)
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: "blocked" in worker.list_event_names())
    *alerts, delivery = worker.list_events()
    assert [packet.cutout_science for packet in alerts] == [b"science"] * 128 + [None] * 2
    assert delivery.envelope.detector_problems[0].reason == "2 packets have null cutouts: no reachable relay"


@pytest.fixture
def advance_clock(monkeypatch):
    """Simulates a worker that is busy for the given time."""
    offsets_s, read_clock = [], time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: read_clock() + sum(offsets_s))
    return offsets_s.append


async def test_batch_that_waits_in_the_worker_is_reported_on_the_stream_and_in_the_status(
    worker, advance_clock
):
    await worker.open_stream()
    await worker.add_batch("delayed", is_fresh=True)
    advance_clock(100)
    await wait_until(worker.list_reported_delays)
    assert worker.list_image_ids() == ["delayed"]
    assert worker.list_reported_delays()[0] == worker.worker_state.create_status().delivery_delay_s >= 100
    for image_id in ("second", "third"):
        await worker.add_batch(image_id, is_fresh=True)
    await wait_until(lambda: len(worker.list_image_ids()) == 3)
    assert worker.worker_state.create_status().delivery_delay_s < 100


async def test_delay_of_a_late_connection_or_a_slow_reader_is_not_reported(
    worker, advance_clock, monkeypatch
):
    monkeypatch.setattr(subscription_module, "OVERLOAD_DELAY_S", 100)
    is_reading = asyncio.Event()
    worker.transport.drain = is_reading.wait
    worker.transport.get_write_buffer_size = lambda: b"data:" in worker.output and not is_reading.is_set()
    await worker.add_batch("before-connection", is_fresh=True)
    advance_clock(100)
    await worker.open_stream()
    await wait_until(worker.list_image_ids)
    await worker.add_batch("during-stall", is_fresh=True)
    advance_clock(100)
    is_reading.set()
    await wait_until(lambda: len(worker.list_image_ids()) == 2)
    assert not worker.list_reported_delays()
    assert worker.worker_state.create_status().delivery_delay_s < 100


async def test_late_flag_is_set_if_the_deadline_passes_during_encoding(worker, advance_clock, monkeypatch):
    select_alerts, worker.worker_state._get_deadline_s = AlertSelector.select_alerts, lambda instrument: 10
    monkeypatch.setattr(
        AlertSelector, "select_alerts", lambda *arguments: advance_clock(10) or select_alerts(*arguments)
    )
    await worker.add_batch("image", is_fresh=True)
    await worker.open_stream()
    await wait_until(worker.list_image_ids)
    assert b'"late":true' in worker.output


async def test_state_of_before_a_pause_is_not_current(worker, advance_clock):
    await worker.worker_state.apply_update(GatewayState(evidence_expiry_time=time.monotonic() + 100), [])
    assert worker.worker_state.create_status().is_current
    advance_clock(100)
    await worker.open_stream()
    assert b'"is_current":false' in worker.output
    assert not worker.worker_state.create_status().is_current


async def test_stream_is_not_current_while_the_gateway_fails_to_fetch_its_batch(worker, advance_clock):
    async def read_is_current(*counters):
        known = SequenceSet.from_numbers(SequenceNumber(1, counter) for counter in counters)
        await worker.worker_state.apply_update(GatewayState(known=known, evidence_expiry_time=math.inf), [])
        advance_clock(100)
        worker.output.clear()
        worker.worker_state._tick_listeners()
        return json.loads(re.search(rb"heartbeat (.*)", worker.output)[1])["is_current"]

    await worker.open_stream()
    assert await read_is_current()
    assert await read_is_current(0, 1)
    assert not await read_is_current(0, 1, 2)
    assert await read_is_current(1, 2)


async def test_stream_with_partial_evidence_can_be_followed_and_never_ends(worker):
    await worker.add_batch("image", is_fresh=False)
    state = replace(worker.worker_state.state, evidence_expiry_time=0, partial_evidence_expiry_time=math.inf)
    await worker.worker_state.apply_update(state, [])
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: "image" in worker.list_event_names())
    heartbeat, status = StreamDecoder().decode_events(worker.output)[0], worker.worker_state.create_status()
    assert (heartbeat.is_current, heartbeat.pending_count) == (True, 2)
    assert worker.list_events()[-1].pending_count == 1
    assert (status.is_current, status.pending_count) == (True, 1)
    assert not worker.worker_state.state.is_current


async def test_batch_whose_cutouts_have_timed_out_precedes_a_fresh_one_that_waits(worker, advance_clock):
    worker.failing_image_ids.update(("first", "second"))
    await worker.add_batch("first", is_fresh=False, alert_count=130)
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: worker.failure_count >= 2)
    advance_clock(packets.CUTOUT_TIMEOUT_S)
    await worker.add_batch("second", is_fresh=True)
    await wait_until(lambda: "first" in worker.list_event_names(), packets.CUTOUT_TIMEOUT_S / 2)


async def test_replay_continues_past_a_batch_that_waits_for_cutouts(worker):
    worker.failing_image_ids.add("blocked")
    for image_id in ("blocked", "stored"):
        await worker.add_batch(image_id, is_fresh=False)
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: "stored" in worker.list_event_names(), packets.CUTOUT_TIMEOUT_S / 2)
    worker.failing_image_ids.clear()
    await wait_until(lambda: "blocked" in worker.list_event_names())
    assert worker.list_event_names() == list_expected_names("stored", 3) + list_expected_names("blocked", 3)


async def test_cutout_requests_wait_only_once_for_silent_relays(monkeypatch):
    monkeypatch.setattr(cutouts, "_SILENCE_EXPIRY_S", 1000, raising=False)
    fetcher = cutouts.CutoutFetcher(plan_cluster(ClusterOptions()).config, "main-gateway-0", Mock(), Mock())
    for timeout_s in (0.01, 1000):
        monkeypatch.setattr(cutouts, "_LOCATE_TIMEOUT_S", timeout_s)
        with pytest.raises(RetryableError, match="no reachable relay"):
            await asyncio.wait_for(fetcher.locate_cutouts(Mock(), ((0, 1.0, 1.0),)), 20)


async def test_cursor_of_a_partly_refilled_gateway_resumes_at_a_complete_one(worker):
    async def create_cursor(known, **fields):
        await worker.worker_state.apply_update(GatewayState(known, known, **fields), [])
        return worker.worker_state.create_status().cursor

    epochs = range(2**62, 2**62 + 3000 * 2**43, 2**43)
    history = SequenceSet.from_numbers(SequenceNumber(epoch, 0) for epoch in epochs)
    part = history.select_epochs(epochs[::2])
    (complete := CursorTable()).set_state(GatewayState(history, history, knows_old_epochs=True))
    assert complete.parse_cursor(await create_cursor(part)).value.received == part
    with pytest.raises(RetryableError, match="has not been current"):
        await create_cursor(history.select_epochs(epochs[100:]))
    assert len(await create_cursor(history, knows_old_epochs=True)) < 1700
    listed_cursor = await create_cursor(part, knows_old_epochs=True, has_old_peer=True)
    assert decode_cursor(listed_cursor, SequenceSet()).received == part


async def test_slow_packet_stream_completes_batches_while_fresh_ones_arrive(worker):
    def count_events(event_type):
        return sum(isinstance(event, event_type) for event in worker.list_events())

    async def wait_for_reader():
        """An image arrives after every three packets, and the earlier ones pass their deadline."""
        if len(worker.batches) <= count_events(Packet) // 3:
            await worker.add_batch(f"image-{len(worker.batches)}", is_fresh=True, alert_count=4)
            state = worker.worker_state.state
            await worker.worker_state.apply_update(
                replace(state, fresh=SequenceSet.from_numbers([max(state.fresh)])), []
            )
            for listener in worker.worker_state.listeners:
                listener.handle_change()

    worker.transport.drain = wait_for_reader
    await wait_for_reader()
    await worker.open_stream(get_avro_format(Codec.ZSTANDARD, DEFAULT_SCHEMA))
    await wait_until(lambda: count_events(Packet) >= 40)
    assert count_events(BatchDelivery) >= count_events(Packet) // 4 - 2
