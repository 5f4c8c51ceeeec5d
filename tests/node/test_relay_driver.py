import asyncio
from unittest.mock import AsyncMock, Mock

from polaris_relay.model.custody_messages import FileRequest, Urgency
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.network import Envelope
from polaris_relay.node import relay_driver
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.polling import wait_until
from tests.storage.samples import SampleFile


async def test_repeated_request_adds_no_lookup_until_the_first_has_ended(monkeypatch):
    mesh_class, has_failed = Mock(**{"return_value.get_counters.return_value": {}}), asyncio.Event()
    monkeypatch.setattr(relay_driver, "Mesh", mesh_class)
    first, second = SampleFile("first").key, SampleFile("second").key

    async def fail_lookup(files, accepts_transit):
        await has_failed.wait()
        raise RetryableError("I/O error")

    async def request_files(*files):
        """Return the files that the driver looks up."""
        store.get_custody.reset_mock()
        request = FileRequest({"main-relay-0": list(files)}, Urgency.BACKLOG, 0.0)
        mesh_class.call_args.kwargs["on_message"](Envelope("main-ledger", request, 0.0))
        await wait_until(lambda: store.get_custody.called)
        return store.get_custody.call_args.args[0]

    store, tasks = Mock(counters={}, get_custody=AsyncMock(side_effect=fail_lookup)), TaskSet()
    config = plan_cluster(ClusterOptions()).config
    relay_driver.RelayDriver(config, "base-relay-0", store, None, Mock(create_task=tasks.start_task)).start()
    assert await request_files(first) == [first]
    assert await request_files(first, second) == [second]
    has_failed.set()
    assert await request_files(first, second) == [first, second]
    await tasks.close()
