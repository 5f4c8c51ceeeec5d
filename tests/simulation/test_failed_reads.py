"""A ledger remembers the failed reads that a relay on a read-only host cannot record. Times are virtual."""

import pytest

from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.shares import StorageFault
from polaris_relay.protocol.custody_messages import ShareQuery
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore
from tests.simulation.test_repair import OCEAN_LINKS, cut_links, save_images
from tests.simulation.test_small_disks import FILE_SIZES, create_cluster


@pytest.mark.parametrize("is_corrupt", [True, False], ids=["corrupt", "transient error"])
def test_restarted_relay_reads_a_failed_file_before_its_claim_counts(monkeypatch, is_corrupt):
    monkeypatch.setattr("polaris_relay.ledger.verification.SCRUB_PASS_INTERVAL_S", 1e6)
    cluster = create_cluster()
    file, _, other_file, _ = save_images(cluster, 2, file_sizes=FILE_SIZES)
    cluster.wait_for_convergence()
    relay, ledger = cluster.relays["archive-relay-0"], cluster.ledgers[ARCHIVE].machine
    (sequence,), (other_sequence,) = (
        ledger.manifests.list_sequences(f.object_key) for f in (file, other_file)
    )
    queries = cluster.network.add_filter(ShareQuery, source=ARCHIVE)
    if is_corrupt:
        relay.corrupt_file(file)
    store, stored_claims = relay._store, relay.disk.claims
    faults = (StorageFault(file.object_key, file.name, "read-only file system"),)
    monkeypatch.setattr(MemoryFileStore, "faults", property(lambda self: faults if self is store else ()))
    relay.disk.claims = stored_claims.without_shares(SequenceSet.from_numbers([sequence]))
    cluster.wait_until(lambda: sequence not in ledger.holdings.receipts, "the revocation")

    relay.crash_process()
    relay.disk.claims = stored_claims
    cluster.wait_until(lambda: not ledger.holdings.reports, "the disconnection")
    relay.start_process()
    cluster.wait_until(lambda: other_sequence in ledger.holdings.receipts, "the report")
    assert sequence not in ledger.holdings.receipts
    cluster.network.release_filter(queries)
    cluster.wait_until(lambda: sequence in ledger.holdings.receipts, "the receipt")
    assert relay.disk.holds_file(file)


@pytest.mark.parametrize("site", ["summit", "base"])
def test_other_site_remembers_a_failed_read_across_the_restart_of_a_whole_site(monkeypatch, site):
    monkeypatch.setattr("polaris_relay.ledger.verification.SCRUB_PASS_INTERVAL_S", 1e6)
    cluster = create_cluster()
    cut_links(cluster, OCEAN_LINKS)
    file, _ = save_images(cluster, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(10.0)
    relay, ledger = cluster.relays[f"{site}-relay-0"], cluster.ledgers[f"{site}-ledger"]
    (sequence,) = ledger.machine.manifests.list_sequences(file.object_key)
    queries = cluster.network.add_filter(ShareQuery, source=ledger.name)
    relay.corrupt_file(file)
    store, stored_claims = relay._store, relay.disk.claims
    faults = (StorageFault(file.object_key, file.name, "read-only file system"),)
    monkeypatch.setattr(MemoryFileStore, "faults", property(lambda self: faults if self is store else ()))
    relay.disk.claims = stored_claims.without_shares(SequenceSet.from_numbers([sequence]))
    cluster.scheduler.advance_clock(2.0)

    relay.crash_process()
    ledger.crash_process()
    relay.disk.claims = stored_claims
    relay.start_process()
    ledger.start_process()
    for _ in range(500):
        cluster.scheduler.advance_clock(0.01)
        assert not cluster.ledgers[SUMMIT].machine.inventories.is_saved(sequence)
    cluster.network.release_filter(queries)
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].machine.inventories.is_saved(sequence), "the repair")
    assert relay.disk.holds_file(file)
    cluster.scheduler.advance_clock(3.0)
    inventories = [item.machine.inventories.get_inventory(item.site) for item in cluster.ledgers.values()]
    assert not any(item.failed_reads or item.forgotten_reads for item in inventories)
