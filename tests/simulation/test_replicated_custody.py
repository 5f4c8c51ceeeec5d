"""Custody with three ledgers a site: traffic, takeover, dead hosts and replicas that act at the same time."""

from collections import Counter

import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.ledger import eviction, rebalancing
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.custody_messages import (
    FileRequest,
    InventoryUpdate,
    ManifestDelivery,
    ReleaseFiles,
    ShareQuery,
    VerificationReply,
)
from polaris_relay.protocol.publication_messages import BatchTransfer
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


def create_cluster(relay_count=1, **settings):
    ledger_counts = dict.fromkeys(STANDARD_SITES, 3)
    return ScriptedCluster(
        SimulationOptions(Scope.SYSTEM, relay_count, 0, ledger_counts, settings=Settings(**settings))
    )


def record_messages(cluster):
    """Return a list that receives (source, destination, message) for each later message."""
    messages, send_message = [], cluster.network.send_message

    def record_message(source, outgoing):
        messages.append((source, outgoing.destination, outgoing.message))
        send_message(source, outgoing)

    cluster.network.send_message = record_message
    return messages


def list_holdings(cluster, site):
    ledgers = (cluster.ledgers[name] for name in cluster.config.list_ledgers(site))
    return [ledger.machine.holdings for ledger in ledgers if ledger.is_responsive]


def store_image(cluster):
    submission = cluster.submit_object()
    cluster.wait_for_convergence()
    (sequence,) = cluster.ledgers[SUMMIT].machine.manifests.list_sequences(submission.key)
    return sequence, list(submission.files.values())


def test_manifest_goes_once_to_each_ledger_of_base_and_to_each_site_across_the_ocean():
    cluster = create_cluster()
    cluster.wait_for_convergence()
    messages, nodes = record_messages(cluster), cluster.config.nodes
    store_image(cluster)
    crossings = Counter(
        destination if nodes[destination].site == "base" else nodes[destination].site
        for source, destination, message in messages
        if isinstance(message, ManifestDelivery) and nodes[source].site != nodes[destination].site
    )
    assert crossings == dict.fromkeys([*cluster.config.list_ledgers("base"), "main", "archive"], 1)


def test_one_replica_of_a_site_sends_inventories_and_requests_files():
    cluster = create_cluster()
    store_image(cluster)
    messages, nodes = record_messages(cluster), cluster.config.nodes
    cluster.relays["archive-relay-0"].replace_disk(None)
    cluster.relays["archive-relay-0"].start_process()
    cluster.wait_for_convergence()
    for message_type in (InventoryUpdate, FileRequest):
        sources = {
            source
            for source, destination, message in messages
            if isinstance(message, message_type)
            and nodes[source].site == "archive" != nodes[destination].site
        }
        assert sources == {ARCHIVE}


def test_dead_replica_is_sent_no_inventory():
    cluster = create_cluster()
    cluster.ledgers["main-ledger-2"].crash_process()
    cluster.scheduler.advance_clock(5.0)
    updates = cluster.network.add_filter(InventoryUpdate, destination="main-ledger-2")
    cluster.scheduler.advance_clock(5.0)
    assert not updates.withheld


@pytest.mark.parametrize("fault", ["crash_process", "pause_process"])
def test_sibling_takes_over_a_repair_and_the_site_stays_reachable(fault):
    cluster = create_cluster()
    sequence, files = store_image(cluster)
    relay = cluster.relays["archive-relay-0"]
    getattr(cluster.ledgers[ARCHIVE], fault)()
    # A simulated node takes up to `link_timeout_s` to notice a silent peer.
    deadline = cluster.scheduler.now + cluster.config.settings.link_timeout_s + 0.3
    relay.corrupt_file(files[1])
    relay._store.verify_file(files[1])
    requests = cluster.network.add_filter(FileRequest, source="archive-ledger-1")
    inventories = cluster.ledgers["main-ledger-2"].machine.inventories
    while not requests.withheld:
        assert cluster.scheduler.now < deadline and "archive" in inventories.reachable_sites
        cluster.scheduler.advance_clock(0.05)
    cluster.wait_until(
        lambda: sequence not in inventories.get_inventory("archive").receipts, "the withdrawal"
    )
    cluster.network.release_filter(requests)
    cluster.wait_until(lambda: sequence in inventories.get_inventory("archive").receipts, "the repair")
    assert relay.disk.holds_file(files[1])


def test_saving_processing_and_references_continue_with_a_dead_host_at_every_site():
    cluster = create_cluster(relay_count=3)
    cluster.wait_for_convergence()
    in_flight = cluster.submit_object()
    cluster.scheduler.advance_clock(0.3)
    for site in STANDARD_SITES:
        cluster.ledgers[f"{site}-ledger"].crash_process()
        cluster.relays[f"{site}-relay-0"].crash_process()
    for kind in (None, ObjectKind.REFERENCE, ObjectKind.IMAGE):
        submission = cluster.submit_object(kind) if kind else in_flight
        cluster.wait_until(lambda item=submission: item.is_finished, f"{submission.key}", timeout_s=8.0)
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "both batches", timeout_s=3.0)


def test_site_replaces_the_files_of_a_dead_relay_and_claims_them_by_rule():
    cluster = create_cluster(relay_count=3, relay_replacement_timeout_s=5.0)
    sequence, files = store_image(cluster)
    relays = [relay for relay in cluster.relays.values() if relay.site == "archive"]
    dead = next(relay for relay in relays if relay.disk.holds_file(files[0]))
    dead.crash_process()
    cluster.scheduler.advance_clock(4.0)
    assert all(sequence in holdings.unavailable for holdings in list_holdings(cluster, "archive"))
    cluster.wait_until(
        lambda: all(sequence in holdings.receipts for holdings in list_holdings(cluster, "archive")),
        "receipts",
    )
    assert not any(relay.disk.claims.itemized for relay in relays)


def test_replicas_that_all_evict_at_once_keep_two_copies_and_agree(monkeypatch):
    cluster = create_cluster(relay_count=2)
    images = dict(store_image(cluster) for _ in range(3))
    monkeypatch.setattr(
        ReplicaMonitor, "is_active", property(lambda self: True, lambda self, value: None), False
    )
    for relay in cluster.relays.values():
        if relay.site in ("summit", "base"):
            relay.disk.capacity_bytes = (
                sum(file.size for file in relay.disk.blocks if file.object_key.kind == "reference") + 1
            )
    # Every replica decides before any release arrives.
    releases = cluster.network.add_filter(ReleaseFiles)
    cluster.wait_until(
        lambda: len({envelope.source for _, envelope in releases.withheld}) == 6, "six evictors"
    )
    cluster.network.release_filter(releases)
    files = [file for image_files in images.values() for file in image_files]
    cluster.wait_until(
        lambda: all(cluster.checker.find_file_sites(file) == {"main", "archive"} for file in files),
        "evictions",
    )
    cluster.scheduler.advance_clock(1.0)
    for holdings in (*list_holdings(cluster, "summit"), *list_holdings(cluster, "base")):
        assert set(holdings.evicted) == set(images)


@pytest.mark.parametrize("delayed_type", [VerificationReply, ReleaseFiles])
def test_replica_that_resumes_after_a_long_pause_deletes_nothing(monkeypatch, delayed_type):
    monkeypatch.setattr(eviction, "ROUND_TIMEOUT_S", 3.0)
    monkeypatch.setattr("polaris_relay.custody.relay.share_reporter.RELEASE_TIMEOUT_S", 3.0)
    cluster = create_cluster()
    sequence, files = store_image(cluster)
    relay, ledger = cluster.relays["summit-relay-0"], cluster.ledgers[SUMMIT]
    delayed = cluster.network.add_filter(delayed_type)
    relay.disk.capacity_bytes = 2 * OBJECT_BYTES
    expected_count = 3 if delayed_type is VerificationReply else 1
    cluster.wait_until(lambda: len(delayed.withheld) >= expected_count, "the eviction's messages")
    ledger.pause_process()
    relay.set_disk_full(False)
    # No other fence applies: the relay sees neither another query nor the ledger's reconnection.
    for sibling in cluster.config.list_ledgers("summit")[1:]:
        cluster.network.add_filter(ShareQuery, source=sibling)
    monkeypatch.setattr(relay, "update_view", lambda: None)
    cluster.scheduler.advance_clock(5.0)
    cluster.network.release_filter(delayed)
    ledger.resume_process()
    cluster.scheduler.advance_clock(5.0)
    assert all(map(relay.disk.holds_file, files)) and cluster.checker.eviction_count == 0
    assert all(sequence in holdings.receipts for holdings in list_holdings(cluster, "summit"))


def count_copies(cluster, site, submission):
    disks = [relay.disk for relay in cluster.relays.values() if relay.site == site and relay.is_running]
    return [sum(disk.holds_file(file) for disk in disks) for file in submission.files.values()]


@pytest.mark.parametrize("dead_relay", [None, "base-relay-0"])
def test_reference_is_distributed_only_when_two_relays_of_each_processing_site_have_it(dead_relay):
    cluster = create_cluster(relay_count=3)
    if dead_relay:
        cluster.relays[dead_relay].crash_process()
        cluster.scheduler.advance_clock(3.0)
    submission = cluster.submit_object(ObjectKind.REFERENCE)
    sets = cluster.ledgers[SUMMIT].machine.context.sets
    cluster.wait_until(lambda: len(sets.distributed) == 2, "the distribution", timeout_s=5.0)
    assert min(count_copies(cluster, "base", submission) + count_copies(cluster, "main", submission)) == 2


def test_site_copies_its_references_again_when_it_gives_up_a_relay():
    cluster = create_cluster(relay_count=3, relay_replacement_timeout_s=3.0)
    (reference,) = cluster.camera.submissions
    next(
        relay for relay in cluster.relays.values() if relay.site == "base" and relay.disk.blocks
    ).crash_process()
    assert min(count_copies(cluster, "base", reference)) == 1
    cluster.wait_until(
        lambda: count_copies(cluster, "base", reference) == [2, 2], "second copies", timeout_s=10.0
    )


@pytest.mark.slow
def test_file_survives_when_its_relay_dies_at_one_site_after_another():
    cluster = create_cluster(relay_count=3)
    _, files = store_image(cluster)

    def list_holders():
        return [relay for relay in survivors if relay.disk.holds_file(files[0])]

    survivors = list(cluster.relays.values())
    for site in ("base", "main", "summit", "archive"):
        dead = next(relay for relay in list_holders() if relay.site == site)
        dead.crash_process()
        survivors.remove(dead)
        cluster.scheduler.advance_clock(20.0)
        assert len(list_holders()) >= 3


def test_reference_is_distributed_when_its_copies_arrive_and_not_at_the_next_retry(monkeypatch):
    """The interval of the repeated queries grows with the number of files."""
    cluster = create_cluster(relay_count=2)
    monkeypatch.setattr(rebalancing, "scale_retry_interval", lambda min_interval_s, file_count: 25.0)
    submission = cluster.submit_object(ObjectKind.REFERENCE)
    sets = cluster.ledgers[SUMMIT].machine.context.sets
    cluster.wait_until(lambda: len(sets.distributed) == 2, "the distribution", timeout_s=5.0)
    assert min(count_copies(cluster, "base", submission) + count_copies(cluster, "main", submission)) == 2


def test_emptied_replica_is_not_ready_before_it_has_the_batches():
    """K706: operators asked it first, and it reported published images as overdue."""
    cluster = create_cluster()
    cluster.camera.submit_until_finished(cluster.camera.create_submission())
    cluster.wait_for_commit()
    cluster.scheduler.advance_clock(10.0)
    transfers = cluster.network.add_filter(BatchTransfer)
    cluster.lose_disk(SUMMIT)
    ledger = cluster.ledgers[SUMMIT].machine
    cluster.scheduler.advance_clock(10.0)
    assert ledger.manifests.images and not ledger.is_ready(cluster.scheduler.now)
    cluster.network.release_filter(transfers)
    cluster.wait_until(lambda: ledger.is_ready(cluster.scheduler.now), "readiness")
    assert not ledger.images.without_local_batch
