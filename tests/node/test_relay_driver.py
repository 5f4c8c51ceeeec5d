import asyncio
import contextlib
import time
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.model.errors import InvariantError, RetryableError
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.node import relay_driver
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, FileRequest, ProcessRequest, Urgency
from polaris_relay.protocol.gateway_messages import CutoutRequest
from polaris_relay.protocol.network import Envelope
from polaris_relay.runtime.tasks import FATAL_CONTEXT_KEY, TaskSet
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.polling import wait_until
from tests.storage.samples import SampleFile


def start_driver(monkeypatch, store):
    """Return the message handler of a base relay, and its tasks."""
    store.take_unlisted_files.return_value, store.manifests = {}, EMPTY_SEQUENCES
    mesh_class, tasks = Mock(**{"return_value.get_counters.return_value": {}}), TaskSet()
    monkeypatch.setattr(relay_driver, "Mesh", mesh_class)
    monkeypatch.setattr(relay_driver, "RevocationSet", Mock())
    config = plan_cluster(ClusterOptions()).config
    relay_driver.RelayDriver(config, "base-relay-0", store, None, Mock(create_task=tasks.start_task)).start()
    return mesh_class.call_args.kwargs["on_message"], tasks


async def test_repeated_request_adds_no_lookup_until_the_first_has_ended(monkeypatch):
    has_failed = asyncio.Event()
    first, second = SampleFile("first").key, SampleFile("second").key

    async def fail_lookup(files, accepts_transit, order):
        await has_failed.wait()
        raise RetryableError("I/O error")

    async def request_files(*files):
        """Return the files that the driver looks up."""
        store.get_custody.reset_mock()
        request = FileRequest({"main-relay-0": list(files)}, Urgency.BACKLOG, 0.0)
        send_message(Envelope("main-ledger", request, 0.0))
        await wait_until(lambda: store.get_custody.called)
        return store.get_custody.call_args.args[0]

    store = Mock(counters={}, get_custody=AsyncMock(side_effect=fail_lookup))
    send_message, tasks = start_driver(monkeypatch, store)
    assert await request_files(first) == [first]
    assert await request_files(first, second) == [second]
    has_failed.set()
    assert await request_files(first, second) == [first, second]
    await tasks.close()


@pytest.mark.parametrize(("age_s", "expected_age_s"), [(40.0, 40.0), (4000.0, 0.0)])
async def test_lookup_is_ordered_by_readout_only_within_the_deadline(monkeypatch, age_s, expected_age_s):
    store = Mock(counters={}, get_custody=AsyncMock(return_value=[]))
    send_message, tasks = start_driver(monkeypatch, store)
    file = SampleFile().key
    request = ProcessRequest([DetectorTask(file, file, "D0", "builtin-1", Exposure(0.0))], age_s)
    sent_time = time.monotonic()
    send_message(Envelope("base-ledger", request, sent_time))
    await wait_until(lambda: store.get_custody.called)
    order = store.get_custody.call_args.kwargs["order"]
    assert sent_time - expected_age_s <= order <= time.monotonic() - expected_age_s
    await tasks.close()


async def test_only_a_relay_with_pending_work_ticks_between_its_reports(monkeypatch):
    core = Mock(has_pending_work=False, **{"take_instructions.return_value": []})
    core.list_pending_peers.return_value = []
    monkeypatch.setattr(relay_driver, "time", Mock(**{"monotonic.return_value": 100.0}))
    monkeypatch.setattr(relay_driver.RelayDriver, "_create_telemetry", Mock())
    driver, _ = create_driver(monkeypatch, core)
    ticks = asyncio.create_task(driver._run_ticks())
    await asyncio.sleep(0)
    assert (core.handle_tick.call_count, driver._tick_time) == (1, 100.5)
    core.has_pending_work = True
    driver.handle_chunk_lost("main-relay-0", Mock())
    await asyncio.sleep(0)
    assert driver._tick_time == pytest.approx(100.1)
    ticks.cancel()


def create_driver(monkeypatch, core):
    """Return a base relay's driver, and its message handler."""
    monkeypatch.setattr(relay_driver, "Mesh", mesh_class := Mock())
    monkeypatch.setattr(relay_driver, "RelayCore", Mock(return_value=core))
    config, store = plan_cluster(ClusterOptions()).config, Mock(write_chunks=AsyncMock(return_value=[Mock()]))
    store.serve_from_memory.return_value = contextlib.nullcontext(False)
    monkeypatch.setattr(relay_driver, "RevocationSet", Mock())
    driver = relay_driver.RelayDriver(config, "base-relay-0", store, Mock(), Mock())
    return driver, mesh_class.call_args.kwargs["on_message"]


async def test_violated_invariant_is_fatal_in_a_message_and_in_a_chunk(monkeypatch):
    contexts, error = [], InvariantError("violated")
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: contexts.append(context))
    core = Mock(**{"handle_message.side_effect": error, "handle_chunk_stored.side_effect": error})
    driver, send_message = create_driver(monkeypatch, core)
    chunk = Chunk(SampleFile().key, 0, 1, Urgency.FRESH, 0.0)
    with pytest.raises(InvariantError):
        send_message(Envelope("base-ledger", ProcessRequest([], 0.0), 0.0))
    with pytest.raises(InvariantError):
        await driver.receive_chunks("summit-relay-0", [(chunk, ChunkData(b"", b""))], 0.0)
    assert [(context["exception"], context[FATAL_CONTEXT_KEY]) for context in contexts] == [(error, True)] * 2


async def test_only_a_gateway_can_request_cutouts(monkeypatch):
    monkeypatch.setattr(relay_driver, "CutoutService", service_class := Mock())
    _, send_message = create_driver(monkeypatch, Mock())
    for source in ("archive-relay-0", "base-gateway-0"):
        send_message(Envelope(source, CutoutRequest(1, Mock(), ()), 0.0))
    calls = service_class.return_value.handle_message.call_args_list
    assert [call.args[0].source for call in calls] == ["base-gateway-0"]
