"""What a node does with the messages of a node that it knows to have been replaced."""

import asyncio
import contextlib

import pytest
from aiohttp import ClientSession, web

from polaris_relay.model.errors import ConfigError
from polaris_relay.node.http_server import create_application, serve_application
from polaris_relay.security.credentials import create_client_context
from polaris_relay.security.generations import GenerationTable
from polaris_relay.transport.connector import ALPN_PROTOCOL
from polaris_relay.transport.frames import Frame, ReplacementNotice, encode_frame
from tests.polling import wait_until
from tests.transport.harness import create_message


async def test_open_channel_delivers_nothing_and_the_replaced_node_is_told(cluster):
    old, peer = cluster.nodes["base-ledger"], cluster.nodes["base-relay-0"]
    fatal_errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: fatal_errors.append(context["exception"])
    )
    old.mesh.send("base-relay-0", create_message(seed=1))
    await wait_until(lambda: peer.messages)

    old.mesh.send("base-relay-0", create_message(seed=2))
    peer.mesh.generations.accept_generation("base-ledger", 1)
    await wait_until(lambda: fatal_errors)
    assert peer.messages == [create_message(seed=1)]
    assert "base-ledger" not in peer.mesh.view.live_peers
    with pytest.raises(ConfigError, match="base-ledger has been replaced"):
        raise fatal_errors[0]


async def test_destination_drops_a_message_that_uninformed_relays_forward(cluster):
    destination = cluster.nodes["main-ledger"]
    destination.mesh.generations.accept_generation("base-ledger", 1)
    cluster.nodes["base-ledger"].mesh.send("main-ledger", create_message(seed=1))
    cluster.nodes["summit-ledger"].mesh.send("main-ledger", create_message(seed=2))
    await wait_until(lambda: destination.mesh.get_counters().get("replaced_source_fragments"))
    await wait_until(lambda: destination.messages)
    assert destination.messages == [create_message(seed=2)]


@pytest.mark.parametrize("is_sender_replaced", [False, True])
async def test_only_a_current_peer_can_report_a_replacement(stopped_cluster, is_sender_replaced):
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    await stopped_cluster.start_nodes("base-relay-0")
    mesh = stopped_cluster.nodes["base-relay-0"].mesh
    mesh.generations.accept_generation("base-ledger", int(is_sender_replaced))
    node = mesh._config.nodes["base-relay-0"]
    context = create_client_context(mesh._config, "base-ledger")
    context.set_alpn_protocols([ALPN_PROTOCOL])
    reader, writer = await asyncio.open_connection(
        node.host, node.port, ssl=context, server_hostname="base-relay-0"
    )
    writer.write(b"".join(encode_frame(Frame(ReplacementNotice(1)))))
    with contextlib.suppress(OSError):
        await reader.read()
    writer.transport.abort()
    assert mesh.generations.get_generation("base-relay-0") == (0 if is_sender_replaced else 1)


async def test_http_server_refuses_the_certificate_of_a_replaced_node(stopped_cluster):
    config = stopped_cluster.network.config
    generations, app = GenerationTable(config), create_application()

    async def get_health(_request):
        return web.Response()

    app.add_routes([web.get("/health", get_health)])
    node = config.nodes["base-ledger"]
    async with serve_application(app, config, "base-ledger", generations), ClientSession() as session:
        for generation, expected_status in enumerate([200, 403]):
            generations.accept_generation("base-relay-0", generation)
            context = create_client_context(config, "base-relay-0")
            url = f"https://{node.host}:{node.http_port}/health"
            async with session.get(url, ssl=context, server_hostname="base-ledger") as response:
                assert response.status == expected_status


async def test_nodes_of_a_replaced_host_exit_although_none_dials_an_informed_peer(stopped_cluster):
    """Only the relay has a channel to `base`, and `base` would dial it."""
    fatal_errors, names = [], {"main-ledger", "main-relay-0"}
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: fatal_errors.append(context["exception"])
    )
    await stopped_cluster.start_nodes("base-relay-0")
    informed = stopped_cluster.nodes["base-relay-0"].mesh
    informed.generations._generations.update(dict.fromkeys(names, 1))  # Not in the shared records.
    informed._connector._run_session = lambda _, connection, **__: connection.close() or asyncio.Future()
    await stopped_cluster.start_nodes(*names)
    await wait_until(lambda: len(fatal_errors) == len(names))
    assert {str(error).partition(" has been replaced")[0] for error in fatal_errors} == names
