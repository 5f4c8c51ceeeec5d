import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.model.custody_messages import FileRequest, ProcessRequest, Urgency
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.network import Envelope
from polaris_relay.node import relay_driver
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.polling import wait_until
from tests.storage.samples import SampleFile


def start_driver(monkeypatch, store):
    """Return the message handler of a base relay, and its tasks."""
    mesh_class, tasks = Mock(**{"return_value.get_counters.return_value": {}}), TaskSet()
    monkeypatch.setattr(relay_driver, "Mesh", mesh_class)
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
