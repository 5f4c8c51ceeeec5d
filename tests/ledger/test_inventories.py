import random
from types import SimpleNamespace

import pytest

from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.milestones import Milestones
from polaris_relay.model.api import Milestone
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import Inventory, InventoryUpdate
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.wire import decode_message, encode_message
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

CONFIG = plan_cluster(ClusterOptions()).config
PEER_SITES = {"base": "main", "main": "base"}


class LedgerPair:
    def __init__(self, rng):
        self.rng, self.outbox, self.now, self.exchanges = rng, Outbox(), 0, {}
        for site in PEER_SITES:
            self.restart_ledger(site)

    def restart_ledger(self, site):
        self.exchanges[site] = InventoryExchange(
            CONFIG, f"{site}-ledger", self.rng.randbytes(16), self.outbox
        )

    def publish_inventory(self, site, inventory):
        self.now += 1
        self.exchanges[site].publish_inventory(inventory, [f"{PEER_SITES[site]}-ledger"], self.now)
        messages = {outgoing.destination: outgoing.message for outgoing in self.outbox.take_messages()}
        return encode_message(messages[f"{PEER_SITES[site]}-ledger"])

    def deliver_update(self, site, encoded):
        self.exchanges[PEER_SITES[site]].handle_update(f"{site}-ledger", decode_message(encoded), self.now)

    def exchange_heartbeats(self):
        for site in [*PEER_SITES] * 2:
            self.deliver_update(site, self.publish_inventory(site, self.exchanges[site].get_inventory(site)))


def toggle_random_number(sequences, rng):
    number = SequenceNumber(rng.randrange(8), rng.randrange(2))
    return sequences.without_number(number) if number in sequences else sequences.with_number(number)


@pytest.mark.parametrize("seed", range(20))
def test_peer_holds_a_published_inventory_despite_loss_reordering_and_restarts(seed):
    rng = random.Random(seed)
    pair, in_flight = LedgerPair(rng), []
    published = {site: [Inventory()] for site in PEER_SITES}
    for site in rng.choices(list(PEER_SITES), k=300):
        if rng.random() < 0.03:
            pair.restart_ledger(site)
        previous = published[site][-1]
        sets = (toggle_random_number(sequences, rng) for sequences in (previous.manifests, previous.receipts))
        published[site].append(Inventory(*sets))
        in_flight += [(site, pair.publish_inventory(site, published[site][-1]))] * rng.randrange(3)
        while in_flight and rng.random() < 0.55:
            source, encoded = in_flight.pop(rng.randrange(len(in_flight)))
            pair.deliver_update(source, encoded)
            assert pair.exchanges[PEER_SITES[source]].get_inventory(source) in published[source]
    pair.exchange_heartbeats()
    for site, peer_site in PEER_SITES.items():
        assert pair.exchanges[peer_site].get_inventory(site) == published[site][-1]


def test_update_size_does_not_depend_on_the_epoch_count():
    pair = LedgerPair(random.Random(0))
    history = SequenceSet.from_numbers(SequenceNumber(epoch, 0) for epoch in range(1000))
    pair.publish_inventory("base", Inventory(history, history))
    pair.exchange_heartbeats()
    changed = Inventory(
        history.with_number(SequenceNumber(999, 1)), history.without_number(SequenceNumber(3, 0))
    )
    encoded = pair.publish_inventory("base", changed)
    pair.deliver_update("base", encoded)
    assert len(encoded) < 300
    assert pair.exchanges["main"].get_inventory("base") == changed


def test_burst_of_changes_is_sent_at_once_and_a_stream_of_them_at_a_limited_rate():
    outbox, updates = Outbox(), []
    exchange = InventoryExchange(CONFIG, "base-ledger", bytes(16), outbox)
    for count in range(1, 201):
        inventory = Inventory(SequenceSet.from_numbers([SequenceNumber(1, count)]))
        exchange.publish_inventory(inventory, ["main-ledger"], count * 0.01)
        updates += [outgoing.message for outgoing in outbox.take_messages()]
    assert [update.version for update in updates[:4]] == [1, 2, 3, 4]
    assert len(updates) <= 10
    exchange.publish_inventory(inventory := Inventory(), ["main-ledger"], 2.01)
    assert not outbox.take_messages()
    exchange.publish_inventory(inventory, ["main-ledger"], 2.5)
    assert outbox.take_messages()[-1].message.inventory == inventory


def test_image_with_late_files_is_saved_only_if_two_sites_each_have_all_of_it():
    sequences = first, late = [SequenceNumber(1, 0), SequenceNumber(2, 0)]
    exchange = InventoryExchange(CONFIG, "summit-ledger", b"summit", Outbox())
    context, holdings = SimpleNamespace(config=CONFIG, site="summit"), SimpleNamespace(receipts=sequences)
    milestones = Milestones(
        context, SimpleNamespace(references=()), holdings, exchange, None, None, None, None
    )

    def report_receipts(site, version, numbers):
        update = InventoryUpdate(b"", version, Inventory(receipts=SequenceSet.from_numbers(numbers)), None)
        exchange.handle_update(f"{site}-ledger", update, 0)
        exchange.publish_inventory(Inventory(receipts=SequenceSet.from_numbers(sequences)), [], 0)

    report_receipts("main", 1, [first])
    report_receipts("base", 1, [late])
    assert Milestone.SAVED not in milestones.list_copy_milestones(sequences)
    report_receipts("base", 2, sequences)
    assert Milestone.SAVED in milestones.list_copy_milestones(sequences)
