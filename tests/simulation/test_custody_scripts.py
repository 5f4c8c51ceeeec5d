"""Custody schedules that random seeds reach too rarely for a quick test run."""

import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.manifest import LateFilesManifest
from polaris_relay.protocol.custody_messages import (
    ManifestDelivery,
    ProcessResults,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.protocol.publication_messages import AcceptRequest
from polaris_relay.testbed.simulation import camera
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug, inject_bug
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster


def fill_summit_during_ocean_outage():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.relays["summit-relay-0"].disk.capacity_bytes = 2 * OBJECT_BYTES
    cluster.publish_image([BASE_GATEWAY])
    cluster.advance_past_failover()
    return cluster


def deliver_reply(network, message_filter, destination, envelope):
    network.filters.remove(message_filter)
    network.deliver_message(destination, envelope)
    network.filters.append(message_filter)


def test_full_summit_evicts_only_after_two_other_sites_hold_the_image_and_refills_later():
    cluster = fill_summit_during_ocean_outage()
    assert cluster.checker.eviction_count == 0
    cluster.cut_links()
    cluster.wait_until(lambda: cluster.checker.eviction_count == 2, "the eviction of both files")
    cluster.relays["summit-relay-0"].set_disk_full(False)
    cluster.wait_for_convergence()


def test_full_summit_evicts_although_the_other_sites_read_for_longer_than_a_round():
    cluster = fill_summit_during_ocean_outage()
    network, replies = cluster.network, cluster.network.add_filter(VerificationReply)
    cluster.cut_links()
    for _ in range(600):
        cluster.scheduler.advance_clock(1.0)
        while replies.withheld:
            cluster.scheduler.call_later(100.0, deliver_reply, network, replies, *replies.withheld.pop())
        if cluster.checker.eviction_count:
            break
    assert cluster.checker.eviction_count == 2


def test_slow_eviction_round_keeps_its_timeout_after_an_outage_interrupts_it():
    cluster = fill_summit_during_ocean_outage()
    network, replies = cluster.network, cluster.network.add_filter(VerificationReply)
    cluster.cut_links()
    cluster.scheduler.advance_clock(75.0)  # The first round expires, so the second may take 120 s.
    cluster.cut_links(*OCEAN_LINKS)
    cluster.scheduler.advance_clock(10.0)
    replies.withheld.clear()
    cluster.cut_links()
    cluster.scheduler.advance_clock(100.0)
    assert cluster.checker.eviction_count == 0
    first_request_id = replies.withheld[0][1].message.request_id
    for destination, envelope in list(replies.withheld):
        if envelope.message.request_id == first_request_id:
            deliver_reply(network, replies, destination, envelope)
    cluster.scheduler.advance_clock(5.0)
    assert cluster.checker.eviction_count == 2


@pytest.mark.parametrize("delay_s", [0.0, 0.3, 0.6])
def test_full_summit_starts_an_eviction_at_the_first_tick_with_an_evictable_image(delay_s):
    cluster = fill_summit_during_ocean_outage()
    cluster.scheduler.advance_clock(delay_s)
    cluster.network.cuts = []
    cluster.update_topology()
    inventories, deadline = cluster.ledgers[SUMMIT].machine.inventories, cluster.scheduler.now + 60.0
    (sequence,) = cluster.ledgers[SUMMIT].machine.manifests.images
    while (
        sequence
        not in inventories.get_inventory("main").receipts | inventories.get_inventory("archive").receipts
    ):
        assert cluster.scheduler.now < deadline
        cluster.scheduler.advance_clock(0.01)
    cluster.scheduler.advance_clock(0.25)
    assert SUMMIT in dict(cluster.list_messages(VerificationRequest))


def test_refused_camera_asks_every_replica_once(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    asked_names = []
    for ledger in cluster.camera.ledgers:

        def refuse_declaration(declaration, now, name=ledger.name):
            asked_names.append(name)
            raise StorageFullError("no space")

        monkeypatch.setattr(ledger.machine.ingest, "declare_object", refuse_declaration)
    cluster.camera.submit_once(cluster.camera.create_submission(), cluster.ledgers[SUMMIT])
    cluster.scheduler.advance_clock(1.0)
    assert sorted(asked_names) == sorted(cluster.config.list_ledgers("summit"))


def test_eviction_with_one_other_copy_is_detected():
    with (
        inject_bug(SeededBug.EVICT_WITH_ONE_COPY),
        pytest.raises(PromiseViolationError, match="deleted by summit"),
    ):
        fill_summit_during_ocean_outage()


def test_uploads_that_outlast_the_seal_timeout_count_at_the_next_declaration(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=2.0)
    monkeypatch.setattr(camera, "_MAX_UPLOAD_S", 100.0)
    submission = cluster.camera.create_submission()
    manifests = cluster.ledgers[SUMMIT].machine.manifests
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(101.0)
    assert not manifests.list_manifests(submission.key)
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(1.0)
    (manifest,) = manifests.list_manifests(submission.key)
    assert [entry.file for entry in manifest.entries] == list(submission.files.values())


def test_image_gets_a_batch_when_only_the_manifest_of_its_stragglers_survives():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=2.0)
    relay, manifests = cluster.relays["summit-relay-0"], cluster.network.add_filter(ManifestDelivery)
    relay.disk.capacity_bytes = 2 * OBJECT_BYTES - 1
    submission = cluster.submit_object()
    cluster.advance_past_failover()
    relay.set_disk_full(False)
    cluster.advance_past_failover()
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    manifests.withheld = [
        entry for entry in manifests.withheld if isinstance(entry[1].message.manifest, LateFilesManifest)
    ]
    assert manifests.withheld
    cluster.network.release_filter(manifests)
    cluster.wait_for_convergence()
    assert submission.key.object_id in cluster.checker.published


@pytest.mark.parametrize(
    ("is_base_ledger_down", "replacement_timeout_s", "absence_s", "is_whole"),
    [
        (False, 600, 30, True),
        (False, 10, 30, True),
        (True, 600, 90, True),
        (False, 600, 90, False),
        (False, 10, 90, False),
    ],
)
def test_saved_image_gets_every_alert_once_if_its_surviving_copy_is_on_a_dead_relay(
    is_base_ledger_down, replacement_timeout_s, absence_s, is_whole
):
    settings = Settings(relay_replacement_timeout_s=replacement_timeout_s)
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=2, settings=settings))
    results = cluster.network.add_filter(ProcessResults)
    remote_relays = [relay for relay in cluster.relays.values() if relay.site in ("main", "archive")]
    for relay in remote_relays:
        relay.crash_process()
    readout_time, submission = cluster.scheduler.now, cluster.submit_object()
    cluster.wait_until(lambda: submission.is_finished, "the saved state")
    dead_relay = cluster.relays["base-relay-0"]
    dead_relay.crash_process()
    if not is_whole:
        cluster.checker.failing_files.update(filter(dead_relay.disk.holds_file, submission.files.values()))
    if is_base_ledger_down:
        cluster.ledgers[BASE].crash_process()
        cluster.restart_ledger(SUMMIT)
    for name in ("summit-relay-0", "summit-relay-1"):
        cluster.relays[name].replace_disk(None)
        cluster.relays[name].start_process()
    for relay in remote_relays:
        relay.start_process()
    cluster.network.filters.remove(results)
    return_time = cluster.scheduler.now + absence_s
    if not is_whole:
        remaining_s = readout_time + settings.deadline_s - cluster.scheduler.now
        cluster.wait_until(lambda: cluster.checker.published, "a batch before the deadline", remaining_s)
    cluster.scheduler.advance_clock(return_time - cluster.scheduler.now)
    assert bool(cluster.checker.published) != is_whole
    if absence_s < replacement_timeout_s:
        assert not cluster.ledgers[SUMMIT].machine.losses.find_lost()
    for process in cluster.list_site_processes("base"):
        process.start_process()
    cluster.wait_until(lambda: len(cluster.checker.alert_images) == len(submission.files), "every alert")
    cluster.wait_for_convergence()
    batches = cluster.ledgers[BASE].disk.batches.values()
    statuses = [result.status for batch in batches for result in batch.decode_batch().results]
    assert statuses.count(DetectorStatus.OK) == len(submission.files)
    assert len(batches) == (1 if is_whole else 2)
    assert not any(ledger.machine.losses.find_lost() for ledger in cluster.ledgers.values())


@pytest.mark.parametrize("is_ledger_restarted", [False, True])
def test_rollback_to_an_earlier_confirmation_of_a_share_withdraws_the_receipt(is_ledger_restarted):
    cluster = RecordingCluster(Scope.SYSTEM)
    relay, ledger = cluster.relays["archive-relay-0"], cluster.ledgers["archive-ledger"]
    initial_shares = relay.disk.claims.confirmed
    relay.disk.capacity_bytes = 0
    files = cluster.submit_object().files.values()
    cluster.wait_until(
        lambda: bool(relay.disk.claims.confirmed - initial_shares), "the confirmation of an empty share"
    )
    snapshot = relay.copy_disk()
    (sequence,) = snapshot.claims.confirmed - initial_shares
    assert not any(map(snapshot.holds_file, files))
    relay.set_disk_full(False)
    cluster.wait_for_convergence()
    share = list(filter(relay.disk.holds_file, files))
    assert share and sequence in ledger.machine.holdings.receipts

    cluster.cut_links("main-archive", "base-archive")
    old_incarnation = ledger.machine.holdings.reports[relay.name].incarnation
    relay.replace_disk(snapshot)
    if is_ledger_restarted:
        ledger.crash_process()
        ledger.start_process()
    relay.start_process()
    cluster.scheduler.advance_clock(3.0)
    holdings = ledger.machine.holdings
    assert holdings.has_all_relays and holdings.reports[relay.name].incarnation != old_incarnation
    assert sequence not in holdings.receipts
    cluster.cut_links()
    cluster.wait_until(lambda: all(map(relay.disk.holds_file, share)), "the refill of the share")


def test_image_in_the_transit_cache_is_saved_when_space_returns_although_it_has_no_batch():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.network.add_filter(AcceptRequest)
    relay = cluster.relays["base-relay-0"]
    relay.disk.capacity_bytes = OBJECT_BYTES
    submission = cluster.submit_object()
    cluster.advance_past_failover()
    assert all(relay._store.get_custody(file).is_complete for file in submission.files.values())
    assert not submission.is_finished
    relay.set_disk_full(False)
    cluster.wait_until(lambda: submission.is_finished, "the saved state", timeout_s=5.0)
    assert not cluster.checker.published
