"""A failed loop is fatal to its node, and a failed request or connection is not."""

import asyncio
import contextlib
import json
import socket
from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.custody.senders import filter_senders
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.gateway.handshakes import HandshakeQueue
from polaris_relay.model.errors import InvalidInputError, InvariantError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.node.ledger import Ledger
from polaris_relay.node.ledger_driver import LedgerDriver, open_ledger_stores
from polaris_relay.node.logs import JsonFormatter, exit_after_crash
from polaris_relay.node.relay import run_relay
from polaris_relay.protocol.ingest_messages import UploadQuery
from polaris_relay.protocol.message_history import MAX_HISTORY_LENGTH
from polaris_relay.protocol.network import Envelope, Outgoing, Priority
from polaris_relay.protocol.publication_messages import CandidateQuery
from polaris_relay.runtime.rpc import RpcChannel
from polaris_relay.runtime.tasks import FATAL_CONTEXT_KEY, TaskSet
from polaris_relay.security.generations import GenerationTable
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.proxy import ProxyEmulator
from tests.polling import wait_until

CONFIG = plan_cluster(ClusterOptions(profile="tiny")).config


@pytest.fixture
async def error_contexts():
    contexts = []
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: contexts.append(context))
    return contexts


@pytest.mark.parametrize(
    "function_name",
    [
        "transport.sockets.accept_socket",
        "transport.connector.Connector._dial_sessions",
        "transport.mesh.Mesh._handle_tick",
        "storage.file_store.FileStore._run_maintenance",
        "pipeline.processes.WorkerProcess.connect",
    ],
)
async def test_failed_loop_of_a_relay_is_fatal(function_name, error_contexts, tmp_path, monkeypatch):
    async def raise_error(*arguments):
        raise ZeroDivisionError

    is_callback = function_name.endswith("_handle_tick")
    monkeypatch.setattr(f"polaris_relay.{function_name}", (lambda _: 1 / 0) if is_callback else raise_error)
    monkeypatch.chdir(tmp_path)  # The data directories of CONFIG are relative.
    config = replace(CONFIG, settings=Settings(credentials_directory=str(tmp_path / "credentials")))
    with contextlib.closing(reserve_address_block(str(tmp_path))) as addresses:
        create_credentials(config := ProxyEmulator(config, addresses).config)
        (tasks := TaskSet()).start_task(run_relay(config, "base-relay-0"))
        await wait_until(lambda: error_contexts)
        await tasks.close()
    assert isinstance(error_contexts[0]["exception"], ZeroDivisionError)
    assert error_contexts[0][FATAL_CONTEXT_KEY]


async def test_handshakes_continue_after_one_has_raised(error_contexts):
    handshakes, has_run = HandshakeQueue(lambda: False, Counter()), asyncio.Event()
    handshakes.add_handshake(Mock(continue_handshake=lambda: 1 / 0), has_started=True)
    handshakes.add_handshake(Mock(continue_handshake=has_run.set), has_started=True)
    await wait_until(has_run.is_set)
    assert len(error_contexts) == 1


class FailingService:
    async def raise_error(self, error):
        raise error


async def test_failed_call_ends_its_server_only_if_an_invariant_is_violated():
    client, server = [await RpcChannel.open(end) for end in socket.socketpair()]
    serving = asyncio.gather(
        server.serve_object(FailingService()), client.serve_object(None), return_exceptions=True
    )
    with pytest.raises(RetryableError, match="internal error"):
        await client.call_method(FailingService.raise_error, KeyError())
    with pytest.raises(RetryableError, match="has stopped"):
        await client.call_method(FailingService.raise_error, InvariantError())
    assert (await serving)[0].subgroup(InvariantError)


async def test_ledger_answers_after_a_query_has_raised(tmp_path):
    driver = LedgerDriver(
        CONFIG,
        "base-ledger",
        GenerationTable(CONFIG),
        await open_ledger_stores(tmp_path),
        lambda messages: None,
    )
    driver.start()
    try:
        async with asyncio.timeout(60):
            with pytest.raises(ZeroDivisionError):
                await driver.call_core(lambda core, now: 1 / 0)
            assert await driver.call_core(lambda core, now: core.context.site) == "base"
    finally:
        await driver.close()


def test_crash_report_lists_the_last_messages(monkeypatch, caplog):
    monkeypatch.setattr("os._exit", Mock())
    handle_message = filter_senders(CONFIG, "summit-relay-0", Mock())
    for index in range(MAX_HISTORY_LENGTH + 1):
        query = UploadQuery(ObjectKey(ObjectKind.IMAGE, str(index)))
        handle_message(Envelope("summit-ledger", query, 0.0))
    exit_after_crash(InvariantError())
    lines = json.loads(JsonFormatter("summit-relay-0").format(caplog.records[-1]))["recent_messages"]
    assert [line.partition(" ")[2] for line in lines] == [
        f"source=summit-ledger UploadQuery image/{index + 1}" for index in range(MAX_HISTORY_LENGTH)
    ]


def test_oversized_message_does_not_drop_the_other_messages_of_a_ledger_step():
    ledger = Mock()
    ledger.mesh.send.side_effect = [InvalidInputError("message too large"), None]
    messages = [Outgoing("base-ledger", CandidateQuery(image_id), Priority.CONTROL) for image_id in "ab"]
    Ledger._send_messages(ledger, messages)
    ledger.mesh.send.assert_called_with("base-ledger", CandidateQuery("b"), Priority.CONTROL)
