"""A ledger remembers the failed reads that a relay on a read-only host cannot record. Times are virtual."""

import pytest

from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.shares import StorageFault
from polaris_relay.protocol.custody_messages import ShareQuery
from polaris_relay.testbed.simulation.cluster import ARCHIVE
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore
from tests.simulation.test_repair import save_images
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
