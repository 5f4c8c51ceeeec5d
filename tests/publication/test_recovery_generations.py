"""A ledger that recovers from another site does not count the answer of a replaced replica there."""

from types import SimpleNamespace

import pytest

from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.model.network import Outbox
from polaris_relay.model.publication_messages import RecoveryReply
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.publication.recovery import Recovery
from polaris_relay.publication.replicas import ReplicaMonitor

CONFIG = create_config(
    HostLayout({"summit": ["s"], "base": ["b0", "b1", "b2"], "main": ["m"], "archive": ["a"]})
)
INCARNATION = bytes(16)
REPLACED = {"base-ledger-2": 1}


@pytest.mark.parametrize("order", [1, -1])
def test_replaced_replica_and_one_sibling_are_no_majority(order):
    outbox, acceptor = Outbox(), SimpleNamespace(is_recovered=False, merge_register=None)
    recovery = Recovery(
        CONFIG,
        ReplicaMonitor(CONFIG, "main-ledger", INCARNATION, outbox),
        acceptor,
        SimpleNamespace(durable=EMPTY_SEQUENCES),
        SimpleNamespace(refused=EMPTY_SEQUENCES),
        outbox,
    )

    def deliver_reply(source, site_size, generations):
        recovery.handle_reply(
            source, RecoveryReply(INCARNATION, [], EMPTY_SEQUENCES, True, site_size, generations), 0.0
        )

    recovery.handle_tick(0.0)
    deliver_reply("summit-ledger", 1, {})
    for source, generations in [("base-ledger-2", {}), ("base-ledger-1", REPLACED)][::order]:
        deliver_reply(source, 3, generations)
    assert not acceptor.is_recovered
    deliver_reply("base-ledger-2", 3, REPLACED)
    assert acceptor.is_recovered
