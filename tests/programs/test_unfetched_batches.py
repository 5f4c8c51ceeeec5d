"""K621: a gateway knows the program of a batch before it holds any batch of that epoch."""

import time

import pytest
from msgspec.structs import replace

from polaris_relay.gateway.interned_cursors import CursorTable
from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.security.access import PUBLIC, Principal
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.publication.samples import create_batch

GATEWAY = "main-gateway-0"


def create_advertisement(config, source, destination, store, received=()):
    replicator = LedgerReplicator(config, source, store, outbox := Outbox())
    for envelope in received:
        replicator.handle_message(envelope, time.monotonic())
    replicator._send_advertisement(destination, replicator._offers.compute_unfetched(), time.monotonic())
    return Envelope(source, outbox.take_messages()[-1].message, time.monotonic())


@pytest.mark.parametrize("holder", ["main-ledger", "base-ledger"])
async def test_first_private_batch_counts_only_for_members_while_it_is_unfetched(tmp_path, holder):
    """The ledger of `main` advertises the batch as held, or as one that it has yet to fetch itself."""
    config, batch = plan_cluster(ClusterOptions()).config, create_batch()
    for name in (GATEWAY, "full", "empty"):
        (tmp_path / name).mkdir()
    config.nodes[GATEWAY] = replace(config.nodes[GATEWAY], data_directory=str(tmp_path / GATEWAY))
    full, empty = FileBatchStore(tmp_path / "full"), FileBatchStore(tmp_path / "empty")
    full.put_batch(replace(batch, manifest=replace(batch.manifest, exposure=Exposure(1.0, program="deep"))))
    if holder == "main-ledger":
        envelope = create_advertisement(config, holder, GATEWAY, full)
    else:
        received = [create_advertisement(config, holder, "main-ledger", full)]
        envelope = create_advertisement(config, "main-ledger", GATEWAY, empty, received)
    await (replica := BatchReplica(config, GATEWAY)).open()
    replica.add_event(envelope)
    state, _ = await replica.process_events()
    await replica.close()
    full.close()
    empty.close()
    assert (len(state.known), len(state.held)) == (1, 0)
    (table := CursorTable(config)).set_state(state)
    for principal, expected_count in [(PUBLIC, 0), (Principal(frozenset(["deep"])), 1)]:
        assert table.get_backlog(table.intern_cursor(Cursor(), principal)).batch_count == expected_count
        assert len(table.get_latest_cursor(principal).value.received) == expected_count
