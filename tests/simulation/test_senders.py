"""Ledgers and relays drop a message from a node that may not send it."""

import pytest

from polaris_relay.protocol.custody_messages import FileRequest, Inventory, InventoryUpdate, Urgency
from polaris_relay.protocol.network import Envelope
from polaris_relay.testbed.simulation.cluster import BASE, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


@pytest.fixture
def cluster():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM))
    cluster.wait_for_convergence()
    return cluster


@pytest.mark.parametrize("source", ["base-gateway-0", "main-gateway-0", "base-relay-0", "main-relay-0"])
def test_inventory_from_a_node_that_is_no_ledger_changes_nothing(cluster, source, caplog):
    inventories = cluster.ledgers[BASE].machine.inventories
    expected = inventories.get_inventory("main")
    update = InventoryUpdate(bytes(16), 1, Inventory(), None)
    cluster.ledgers[BASE].receive_message(Envelope(source, update, cluster.scheduler.now))
    assert expected.receipts and inventories.get_inventory("main") == expected
    assert f"{source} may not send: type=InventoryUpdate" in caplog.text


@pytest.mark.parametrize(
    ("source", "is_obeyed"), [("main-ledger", True), ("base-gateway-0", False), ("main-relay-0", False)]
)
def test_relay_looks_up_files_only_for_a_permitted_requester(cluster, source, is_obeyed):
    core, now = cluster.relays["base-relay-0"].machine, cluster.scheduler.now
    files = list(cluster.camera.submissions[0].files.values())
    core.take_instructions(now)
    core.handle_message(Envelope(source, FileRequest({"main-relay-0": files}, Urgency.REFILL, 0.0), now), now)
    assert bool(core.take_instructions(now)) == is_obeyed
