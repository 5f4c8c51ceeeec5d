"""What a node does with the messages of a node that it knows to have been replaced."""

import asyncio

import pytest

from polaris_relay.model.errors import ConfigError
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
