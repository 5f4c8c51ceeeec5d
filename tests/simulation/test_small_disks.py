"""Sites that are short of space delete only safe copies, and keep passing files on."""

import contextlib
import re

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger import eviction
from polaris_relay.ledger.custodian import Custodian
from polaris_relay.ledger.health_facts import find_space_shortage
from polaris_relay.ledger.status import get_object_status
from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, StorageFault
from polaris_relay.protocol.custody_messages import (
    FileRequest,
    InventoryUpdate,
    RelayReport,
    ReleaseFiles,
    ShareQuery,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.protocol.publication_messages import AcceptRequest
from polaris_relay.storage.space import get_burst_bytes, get_capacity_for_burst
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_declarations import declare_again
from tests.simulation.test_repair import OCEAN_LINKS, cut_links, save_images
from tests.simulation.test_replicated_custody import record_messages

FILE_SIZES = {"D0.fits": 500_000, "D1.fits": 500_000}


def create_cluster(relay_count=1, **settings):
    options = SimulationOptions(
        Scope.SYSTEM, relay_count, 0, settings=Settings(**settings), tick_interval_s=0.2
    )
    return ScriptedCluster(options)


def limit_capacity(cluster, site, free_bytes):
    for relay in cluster.relays.values():
        if relay.site == site:
            relay.disk.capacity_bytes = sum(file.size for file in relay.disk.blocks) + free_bytes


def delete_files(cluster, site, files):
    for relay in cluster.relays.values():
        for file in files if relay.site == site else ():
            relay._store.delete_file(file)


def count_files(cluster, site, files):
    return sum(site in cluster.checker.find_file_sites(file) for file in files)


def assert_idle(cluster):
    cluster.scheduler.advance_clock(40.0)
    messages = record_messages(cluster)
    cluster.scheduler.advance_clock(20.0)
    assert not [item for item in messages if isinstance(item[2], ReleaseFiles | FileRequest)]


def is_saved(cluster, key):
    status = get_object_status(cluster.ledgers[SUMMIT].machine, key, cluster.scheduler.now)
    return status.summary.saved


@pytest.mark.parametrize("restarts_ledger", [False, True])
def test_evicted_partial_image_is_saved_only_with_its_late_file(restarts_ledger):
    cluster = create_cluster(seal_timeout_s=2.0)
    partial = cluster.camera.create_submission()
    partial.stalled_names = {"D1.fits"}
    first_file, late_file = partial.files.values()
    cluster.camera.submit_until_finished(partial)
    cluster.wait_for_commit()
    cluster.scheduler.advance_clock(5.0)
    assert count_files(cluster, "summit", [first_file])

    replies = cluster.network.add_filter(VerificationReply, source=ARCHIVE)
    cluster.network.add_filter(VerificationReply, source=MAIN)
    limit_capacity(cluster, "summit", 0)
    cluster.scheduler.advance_clock(10.0)
    assert count_files(cluster, "summit", [first_file])
    cluster.network.release_filter(replies)
    cluster.wait_until(lambda: not count_files(cluster, "summit", [first_file]), "the eviction")
    cluster.network.filters.clear()
    if restarts_ledger:
        cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(10.0)
    assert not partial.is_finished and not is_saved(cluster, partial.key)
    summary = get_object_status(cluster.ledgers[SUMMIT].machine, partial.key, cluster.scheduler.now).summary
    assert summary.partial and summary.copies["summit"] == "evicted"

    partial.stalled_names = set()
    cluster.wait_until(lambda: partial.is_finished, "the late file")
    assert is_saved(cluster, partial.key)
    cluster.wait_until(lambda: not cluster.checker.is_awaiting_alerts(late_file), "its alerts")
    assert (partial.key.object_id, late_file.name) in cluster.checker.alert_images
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: not count_files(cluster, "summit", partial.files.values()), "its eviction")
    assert_idle(cluster)


@pytest.mark.parametrize("free_bytes", [0, 2_300_000], ids=["full", "less than a file above the reserve"])
def test_backlog_passes_through_a_base_that_is_full_of_incomplete_images(free_bytes):
    cluster = create_cluster()
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, 3, file_sizes={"D0.fits": 1_000_000, "D1.fits": 1_000_000})
    cluster.wait_until(lambda: len(cluster.checker.published) == 3, "the batches")
    delete_files(cluster, "base", files[::2])
    limit_capacity(cluster, "base", free_bytes)
    cut_links(cluster, [])
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == len(files), "the backlog", 25.0)
    assert_idle(cluster)


@pytest.mark.parametrize(
    "lost_indexes",
    [{"summit": 0}, {"main": 0, "archive": 0}, {"summit": 0, "main": 1, "archive": 1}],
    ids=["summit", "last copy", "no complete copy"],
)
def test_repair_passes_through_a_base_that_has_evicted_the_image(lost_indexes):
    cluster = create_cluster(relay_count=2)
    files = save_images(cluster, 6, file_sizes=FILE_SIZES)
    cluster.wait_for_convergence()
    limit_capacity(cluster, "base", 2_500_000)
    cluster.wait_until(lambda: not count_files(cluster, "base", files[:2]), "the eviction")
    cluster.scheduler.advance_clock(5.0)
    for site, index in lost_indexes.items():
        delete_files(cluster, site, [files[index]])
    cluster.wait_until(
        lambda: all(count_files(cluster, site, files) == len(files) for site in lost_indexes), "the repair"
    )
    assert_idle(cluster)


def test_base_evicts_for_a_backlog_file_that_is_larger_than_its_reserve():
    cluster = create_cluster()
    files = save_images(cluster, 2)
    cluster.wait_for_convergence()
    delete_files(cluster, "base", [files[2]])
    limit_capacity(cluster, "base", files[2].size)
    cluster.wait_until(lambda: count_files(cluster, "base", files[2:]) == 2, "the repair")
    assert_idle(cluster)


def test_image_that_cannot_be_verified_does_not_stop_eviction(monkeypatch):
    cluster = create_cluster()
    files = save_images(cluster, 2)
    cluster.wait_for_convergence()
    unreadable = cluster.ledgers[SUMMIT].machine.manifests.list_sequences(files[0].object_key)
    send_verification = Custodian._send_verification

    def omit_oldest_image(custodian, ledger, request_id, verification, now):
        verification.verified -= SequenceSet.from_numbers(unreadable)
        send_verification(custodian, ledger, request_id, verification, now)

    monkeypatch.setattr(Custodian, "_send_verification", omit_oldest_image)
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: not count_files(cluster, "base", files[2:]), "the eviction")
    assert count_files(cluster, "base", files[:2]) == 2


def test_eviction_finishes_however_long_the_verification_takes(monkeypatch):
    for name, value in vars(eviction).copy().items():
        if name.endswith("_S"):
            monkeypatch.setattr(eviction, name, value / 60)
    cluster = create_cluster()
    files = save_images(cluster)
    cluster.wait_for_convergence()
    send_verification = cluster.ledgers[ARCHIVE].create_callback(Custodian._send_verification)
    monkeypatch.setattr(
        Custodian,
        "_send_verification",
        lambda *arguments: cluster.scheduler.call_later(1000 / 60, send_verification, *arguments),
    )
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the eviction", 90.0)


def test_long_round_repeats_a_lost_verification_request(monkeypatch):
    monkeypatch.setattr(eviction, "REQUEST_INTERVAL_S", 3.0)
    cluster = create_cluster()
    files = save_images(cluster)
    cluster.wait_for_convergence()
    requests = cluster.network.add_filter(VerificationRequest, source=BASE)
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: len(requests.withheld) == 2, "the requests")
    cluster.network.filters.clear()
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the eviction", 10.0)


@pytest.mark.parametrize("relay_count", [1, 2])
def test_backlog_passes_a_base_relay_that_cannot_write(monkeypatch, relay_count):
    cluster = create_cluster(relay_count)
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes=FILE_SIZES)
    cluster.wait_for_commit()
    store = cluster.relays["base-relay-0"]._store
    faults = (StorageFault(files[0].object_key, files[0].name, "read-only file system"),)
    monkeypatch.setattr(store, "write_blocks", lambda *arguments: False)
    monkeypatch.setattr(MemoryFileStore, "faults", property(lambda self: faults if self is store else ()))
    delete_files(cluster, "base", files)
    cut_links(cluster, [])
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == 2, "the backlog", 90.0)
    assert count_files(cluster, "base", files) == (2 if relay_count > 1 else 0)


def test_resubmission_repairs_a_lost_file_of_an_evicted_image():
    cluster = create_cluster(relay_count=2)
    files = save_images(cluster, 6, file_sizes=FILE_SIZES)[:2]
    cluster.wait_for_convergence()
    for site in ("summit", "base"):
        limit_capacity(cluster, site, 2_000_000)
        cluster.wait_until(lambda site=site: not count_files(cluster, site, files), "the eviction")
    for site in ("main", "archive"):
        delete_files(cluster, site, files[:1])
    cluster.scheduler.advance_clock(20.0)
    cluster.camera.resubmit_object(cluster.camera.submissions[1])
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == 2, "the repair")
    assert_idle(cluster)


def test_eviction_follows_the_readout_times_across_epochs():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, {"summit": 3}, tick_interval_s=0.2))
    first, second, _ = cluster.camera.ledgers
    files = []
    for ledger in (first, second, first):
        cluster.camera.ledgers = [ledger]
        files += save_images(cluster, file_sizes={"D0.fits": 2_000_000})
    cluster.wait_for_convergence()
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: count_files(cluster, "base", files) == 1, "two evictions")
    assert count_files(cluster, "base", files[2:]) == 1


@pytest.mark.parametrize("future_count", [1, 3])
def test_future_readout_time_does_not_hide_the_rest_of_its_epoch_from_eviction(future_count):
    cluster = create_cluster()
    for _ in range(future_count):
        future = cluster.camera.create_submission(file_sizes={"D0.fits": 1000})
        declaration = cluster.camera._prepare_declaration(future)
        future.declaration = replace(declaration, exposure=Exposure(declaration.exposure.readout_time + 1e7))
        cluster.camera.submit_until_finished(future)
        cluster.wait_until(lambda item=future: item.is_finished, "the future image")
    old_files = save_images(cluster, 2, file_sizes={"D0.fits": 2_000_000})
    cluster.restart_ledger(SUMMIT)
    new_files = save_images(cluster, file_sizes={"D0.fits": 2_000_000})
    cluster.wait_for_convergence()
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: not count_files(cluster, "base", old_files), "two evictions", 20.0)
    assert count_files(cluster, "base", new_files) == 1


def submit_partial_image(cluster, file_count, missing_count):
    """Declare `file_count` files of 1 MB, and upload all but `missing_count` of them."""
    file_sizes = {f"D{index}.fits": 1_000_000 for index in range(file_count)}
    submission = cluster.camera.create_submission(file_sizes=file_sizes)
    submission.stalled_names = set(list(file_sizes)[-missing_count:])
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(8.0)
    assert count_files(cluster, "summit", submission.files.values()) == file_count - missing_count
    submission.stalled_names = set()
    return submission


@pytest.mark.parametrize("seal_timeout_s", [2.0, 600.0], ids=["sealed", "unsealed"])
def test_partial_image_and_an_image_that_does_not_fit_beside_it_are_both_saved(seal_timeout_s):
    cluster = create_cluster(seal_timeout_s=seal_timeout_s)
    partial = submit_partial_image(cluster, file_count=4, missing_count=1)
    limit_capacity(cluster, "summit", 2_500_000)
    whole = cluster.camera.create_submission(file_sizes=dict.fromkeys(partial.files, 1_000_000))
    cluster.camera.submit_until_finished(whole)
    cluster.scheduler.advance_clock(15.0)
    cluster.camera.submit_until_finished(partial)
    cluster.wait_until(lambda: partial.is_finished and whole.is_finished, "both images", 60.0)


def test_last_free_space_goes_to_the_partial_image_that_it_completes():
    cluster = create_cluster(seal_timeout_s=2.0)
    older = submit_partial_image(cluster, file_count=4, missing_count=3)
    newer = submit_partial_image(cluster, file_count=4, missing_count=1)
    limit_capacity(cluster, "summit", 1_500_000)
    cluster.restart_ledger(SUMMIT)
    cluster.camera.submit_until_finished(older)
    cluster.scheduler.advance_clock(15.0)
    cluster.camera.submit_until_finished(newer)
    cluster.wait_until(lambda: older.is_finished and newer.is_finished, "both images", 60.0)


@pytest.mark.parametrize("relay_count", [1, 2])
def test_full_summit_with_a_partial_image_evicts_for_each_new_image(relay_count):
    cluster = create_cluster(relay_count, seal_timeout_s=2.0)
    submit_partial_image(cluster, file_count=2, missing_count=1)
    limit_capacity(cluster, "summit", 8_500_000 // relay_count)
    files = save_images(cluster, 3, file_sizes={f"D{index}.fits": 1_000_000 for index in range(6)})
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == len(files), "the archive's copies")


def test_partial_images_do_not_stop_the_summit():
    cluster = create_cluster(seal_timeout_s=2.0)
    for _ in range(3):
        submit_partial_image(cluster, file_count=2, missing_count=1)
    limit_capacity(cluster, "summit", 0)
    whole = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    cluster.camera.submit_until_finished(whole)
    cluster.wait_until(lambda: whole.is_finished, "the whole image", 90.0)


def test_summit_with_replaced_disks_fetches_no_more_than_it_can_store():
    cluster = create_cluster()
    limit_capacity(cluster, "summit", 6_000_000)
    save_images(cluster, 16, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(10.0)
    relay, initial_count = cluster.relays["summit-relay-0"], cluster.checker.eviction_count
    capacity_bytes = relay.disk.capacity_bytes
    relay.replace_disk(None)
    relay.disk.capacity_bytes = capacity_bytes
    relay.start_process()
    cluster.lose_disk(SUMMIT)
    cluster.scheduler.advance_clock(90.0)
    assert cluster.checker.eviction_count - initial_count <= 6 * len(FILE_SIZES)


@pytest.mark.parametrize("site", ["summit", "base"])
def test_images_that_do_not_fit_on_replaced_disks_count_as_evicted_until_space_returns(site):
    cluster = create_cluster(relay_count=2, deadline_s=10.0)
    limit_capacity(cluster, site, 3_000_000)
    files = save_images(cluster, 24, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(15.0)
    initial_count = cluster.checker.eviction_count
    for relay in (relay for relay in cluster.relays.values() if relay.site == site):
        capacity_bytes = relay.disk.capacity_bytes
        relay.replace_disk(None)
        relay.disk.capacity_bytes = capacity_bytes
        relay.start_process()
    assert_idle(cluster)
    assert cluster.checker.eviction_count - initial_count <= 8 * len(FILE_SIZES)
    ledger = cluster.ledgers[f"{site}-ledger"].machine
    assert ledger.holdings.receipts | ledger.holdings.evicted == ledger.manifests.sequences

    limit_capacity(cluster, site, 100_000_000)
    cluster.wait_until(lambda: count_files(cluster, site, files) == len(files), "the refill")


def test_stored_images_are_adopted_after_a_catalog_loss_and_a_ledger_restart():
    cluster = create_cluster(deadline_s=5.0)
    files = save_images(cluster, 40, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(10.0)
    relay = cluster.relays["summit-relay-0"]
    relay.crash_process()
    relay.disk.claims = NO_CLAIMS
    limit_capacity(cluster, "summit", 1_000_000)
    relay.start_process()
    cluster.wait_until(lambda: relay.disk.claims.evicted, "the first eviction record")
    cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(20.0)
    ledger = cluster.ledgers[SUMMIT].machine
    held_keys = {ledger.manifests.get_manifest(sequence).object_key for sequence in ledger.holdings.receipts}
    stored_keys = {file.object_key for file in files if relay.disk.holds_file(file)}
    assert stored_keys
    assert not stored_keys - held_keys


@pytest.mark.parametrize("site", ["summit", "base"])
def test_no_ledger_reports_an_image_as_held_when_its_eviction_deletes_it(monkeypatch, site):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, {site: 3}, tick_interval_s=0.2))
    files = save_images(cluster)
    cluster.wait_for_convergence()
    (sequence,) = cluster.ledgers[SUMMIT].machine.manifests.list_sequences(files[0].object_key)
    relay, stale_ledgers = cluster.relays[f"{site}-relay-0"], []
    delete_file = relay._delete_file

    def record_stale_ledgers(file):
        for name, ledger in cluster.ledgers.items():
            if sequence in ledger.machine.inventories.get_inventory(site).receipts:
                stale_ledgers.append(name)
        delete_file(file)

    monkeypatch.setattr(relay, "_delete_file", record_stale_ledgers)
    limit_capacity(cluster, site, 0)
    cluster.wait_until(lambda: not count_files(cluster, site, files), "the eviction")
    assert not stale_ledgers


@pytest.mark.parametrize(("site", "observer"), [("summit", ARCHIVE), ("base", SUMMIT)])
def test_ledger_that_misses_a_withdrawal_reports_no_deleted_copy_as_held(site, observer):
    cluster = create_cluster()
    files = save_images(cluster)
    cluster.wait_for_convergence()
    evicting, ledger = cluster.ledgers[f"{site}-ledger"], cluster.ledgers[observer]
    replies = cluster.network.add_filter(VerificationReply)
    limit_capacity(cluster, site, 0)
    cluster.wait_until(lambda: len(replies.withheld) >= 2 + (site == "summit"), "the verifications")
    cluster.network.add_filter(InventoryUpdate, source=f"{site}-ledger", destination=observer)
    cluster.network.release_filter(replies)
    cluster.wait_until(lambda: evicting.machine.holdings.evicted, "the withdrawal")
    cluster.wait_until(lambda: count_files(cluster, site, files) < len(files), "the eviction", 6.0)
    status = get_object_status(ledger.machine, files[0].object_key, cluster.scheduler.now)
    assert status.summary.copies[site] != "held"


def test_summit_evicts_for_a_large_image_while_small_ones_arrive():
    cluster = create_cluster(seal_timeout_s=30.0, deadline_s=5.0)
    submit_partial_image(cluster, file_count=2, missing_count=1)
    save_images(cluster, 12, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(6.0)
    limit_capacity(cluster, "summit", 7_000_000)
    cluster.scheduler.advance_clock(1.0)
    large = cluster.camera.create_submission(file_sizes=dict.fromkeys(FILE_SIZES, 6_000_000))
    for _ in range(30):
        cluster.camera.submit_once(large)
        cluster.camera.submit_once(cluster.camera.create_submission(file_sizes={"D0.fits": 1000}))
        cluster.scheduler.advance_clock(1.0)
    assert count_files(cluster, "archive", large.files.values()) == 2


@pytest.mark.parametrize("seal_timeout_s", [2.0, 600.0], ids=["sealed", "unsealed"])
def test_summit_that_is_full_of_partial_images_needs_no_operator(seal_timeout_s):
    cluster = create_cluster(seal_timeout_s=seal_timeout_s, deadline_s=20.0)
    partials = [submit_partial_image(cluster, file_count=3, missing_count=1) for _ in range(3)]
    limit_capacity(cluster, "summit", 0)
    whole = cluster.camera.create_submission(file_sizes=FILE_SIZES)
    cluster.camera.submit_until_finished(whole)
    cluster.wait_until(lambda: whole.is_finished, "the whole image", 30.0)
    assert not any(is_saved(cluster, partial.key) for partial in partials)


def test_summit_that_is_full_of_partial_images_publishes_the_last_one():
    cluster = create_cluster(deadline_s=20.0)
    for _ in range(3):
        submit_partial_image(cluster, file_count=3, missing_count=1)
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: len(cluster.checker.published) == 3, "the batches", 20.0)


def test_file_that_fits_only_if_it_were_spread_over_the_relays_is_not_refilled():
    cluster = create_cluster(relay_count=4)
    files = save_images(cluster, file_sizes={"D0.fits": 6_000_000})
    cluster.wait_for_convergence()
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: not count_files(cluster, "base", files), "the eviction")
    limit_capacity(cluster, "base", 7_500_000)
    assert_idle(cluster)
    limit_capacity(cluster, "base", 30_000_000)
    cluster.wait_until(lambda: count_files(cluster, "base", files), "the refill")


def test_fresh_images_do_not_starve_a_large_image_that_fits_after_evictions():
    cluster = create_cluster(seal_timeout_s=30.0, deadline_s=5.0)
    submit_partial_image(cluster, file_count=2, missing_count=1)
    limit_capacity(cluster, "summit", 13_000_000)
    large = cluster.camera.create_submission(file_sizes=dict.fromkeys(FILE_SIZES, 6_000_000))
    for index in range(30):
        cluster.camera.submit_until_finished(cluster.camera.create_submission(file_sizes=FILE_SIZES))
        cluster.scheduler.advance_clock(0.7)
        if index == 5:
            cluster.camera.submit_until_finished(large)
    assert large.is_finished


def test_full_summit_does_not_count_the_lost_files_of_an_unsaved_image_as_evicted():
    cluster = create_cluster(seal_timeout_s=2.0)
    partial = submit_partial_image(cluster, file_count=2, missing_count=1)
    cluster.network.add_filter(ShareQuery, source=BASE)
    cluster.network.add_filter(ShareQuery, source=ARCHIVE)
    cluster.camera.submit_once(partial)
    cluster.scheduler.advance_clock(3.0)
    delete_files(cluster, "summit", [partial.files["D0.fits"]])
    limit_capacity(cluster, "summit", 0)
    cluster.scheduler.advance_clock(10.0)
    ledger = cluster.ledgers[SUMMIT].machine
    assert not ledger.inventories.is_saved(*ledger.manifests.list_sequences(partial.key))
    assert not ledger.holdings.evicted


def test_stored_images_are_not_recorded_as_evicted_after_a_catalog_loss():
    cluster = create_cluster(deadline_s=10.0)
    limit_capacity(cluster, "summit", 6_000_000)
    files = save_images(cluster, 12, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(15.0)
    cluster.network.add_filter(ShareQuery, source=SUMMIT)
    relay, ledger = cluster.relays["summit-relay-0"], cluster.ledgers[SUMMIT]
    relay.crash_process()
    relay.disk.claims = NO_CLAIMS
    limit_capacity(cluster, "summit", 0)
    relay.start_process()
    cluster.scheduler.advance_clock(5.0)
    absent_count = 12 - count_files(cluster, "summit", files) // len(FILE_SIZES)
    assert len(ledger.machine.holdings.evicted) <= absent_count


@pytest.mark.parametrize("indexes", [(0, 1), (1, 0), (1, 2)], ids=str)
def test_simultaneous_declarations_at_two_ledgers_do_not_get_the_same_space(indexes):
    """Index 0 is the active ledger. Each image fits in the free space, and both do not."""
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, {"summit": 3}, tick_interval_s=0.2))
    limit_capacity(cluster, "summit", 16_000_000)
    cluster.scheduler.advance_clock(3.0)
    ledgers = cluster.ledgers[SUMMIT].machine.context.replicas.list_live_ledgers("summit")
    submissions = {ledgers[index]: cluster.camera.create_submission() for index in indexes}
    planned_ledgers = set()
    for _ in range(10):
        for ledger, submission in submissions.items():
            with contextlib.suppress(StorageFullError):
                declare_again(cluster, submission, ledger)
                planned_ledgers.add(ledger)
        cluster.scheduler.advance_clock(0.2)
    assert len(planned_ledgers) <= 1
    for submission in submissions.values():
        cluster.camera.submit_until_finished(submission)
    cluster.wait_until(lambda: all(item.is_finished for item in submissions.values()), "both images", 60.0)


def test_camera_that_reaches_only_a_sibling_ledger_gets_the_last_free_space():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, {"summit": 3}, tick_interval_s=0.2))
    limit_capacity(cluster, "summit", 16_000_000)
    cluster.scheduler.advance_clock(3.0)
    sibling = cluster.ledgers[SUMMIT].machine.context.replicas.list_live_ledgers("summit")[1]
    submission = cluster.camera.create_submission()
    with contextlib.suppress(StorageFullError):
        declare_again(cluster, submission, sibling)
    cluster.scheduler.advance_clock(0.5)
    assert declare_again(cluster, submission, sibling).uploads


def submit_burst(cluster):
    """Submit 9 images of 10 MB, once the ledger knows that the summit has space for only one."""
    limit_capacity(cluster, "summit", 15_000_000)
    cluster.scheduler.advance_clock(1.0)
    return [cluster.submit_object() for _ in range(9)]


def test_summit_with_space_for_one_image_takes_a_burst_without_a_stall():
    cluster = create_cluster(deadline_s=10.0)
    for count in range(1, len(submit_burst(cluster)) + 1):
        cluster.wait_until(lambda count=count: len(cluster.checker.published) >= count, "the next batch", 5.0)


def test_burst_that_is_granted_on_an_outdated_capacity_is_published():
    cluster = create_cluster(deadline_s=10.0)
    limit_capacity(cluster, "summit", 15_000_000)
    submissions = [cluster.submit_object() for _ in range(9)]
    cluster.scheduler.advance_clock(60.0)
    assert all(item.is_finished and item.key.object_id in cluster.checker.published for item in submissions)
    assert len(cluster.checker.alert_images) == sum(len(item.files) for item in submissions)


def test_summit_that_is_too_small_for_a_burst_names_the_capacity():
    cluster = create_cluster(deadline_s=10.0)
    submit_burst(cluster)
    cluster.scheduler.advance_clock(0.5)
    shortage = find_space_shortage(cluster.ledgers[SUMMIT].machine)
    needed_mb, capacity_mb = map(float, re.search(r"need (\S+) MB.*capacity of (\d+) MB", shortage).groups())
    assert 80 <= needed_mb <= 95
    assert get_burst_bytes(int(capacity_mb * 1e6)) == pytest.approx(needed_mb * 1e6, rel=0.01)


def test_burst_at_a_full_summit_of_the_named_capacity_waits_for_no_eviction():
    cluster = create_cluster(deadline_s=10.0)
    limit_capacity(cluster, "summit", get_capacity_for_burst(9 * 10_000_000))
    save_images(cluster, 10, file_sizes={"D0.fits": 18_000_000, "D1.fits": 18_000_000})
    cluster.scheduler.advance_clock(20.0)
    assert cluster.checker.eviction_count
    cluster.network.add_filter(VerificationRequest, source=SUMMIT)
    submissions = [cluster.submit_object() for _ in range(9)]
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    assert all(item.key.object_id in cluster.checker.published for item in submissions)


def test_one_round_evicts_many_small_images():
    cluster = create_cluster()
    submissions = [cluster.camera.create_submission(file_sizes={"D0.fits": 2_000_000}) for _ in range(80)]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
    cluster.wait_for_convergence()
    messages = record_messages(cluster)
    limit_capacity(cluster, "summit", 0)
    cluster.scheduler.advance_clock(10.0)
    assert cluster.checker.eviction_count >= 36
    assert len({item[2].request_id for item in messages if isinstance(item[2], VerificationRequest)}) == 1


@pytest.mark.parametrize(("commit_delay_s", "expected_round_count"), [(10.0, 1), (90.0, 2)])
def test_full_summit_verifies_an_image_during_its_commit_and_keeps_it_until_the_batch(
    commit_delay_s, expected_round_count
):
    """K595. A verification that is older than ROUND_TIMEOUT_S at the commit is repeated."""
    cluster = create_cluster()
    cluster.network.add_filter(AcceptRequest)
    [file, *_] = files = list(cluster.submit_object().files.values())
    cluster.wait_until(lambda: count_files(cluster, "archive", files) == len(files), "the copies")
    messages = record_messages(cluster)
    limit_capacity(cluster, "summit", 0)

    def count_rounds():
        return len({item[2].request_id for item in messages if isinstance(item[2], VerificationRequest)})

    cluster.scheduler.advance_clock(commit_delay_s)
    assert count_rounds() == 1 and not cluster.checker.published
    summit = cluster.ledgers[SUMMIT].machine
    assert summit.manifests.list_sequences(file.object_key)[0] in summit.holdings.receipts
    assert count_files(cluster, "summit", files) == len(files)
    cluster.network.filters.clear()
    cluster.wait_until(lambda: not count_files(cluster, "summit", files), "the eviction", 20.0)
    assert count_rounds() == expected_round_count


def test_evictions_of_one_step_share_their_reports():
    """K705: each image made every relay send its whole claims several times, and the ledger compare them."""
    image_count = 60
    cluster = create_cluster(relay_count=2)
    files = save_images(cluster, image_count, file_sizes={"D0.fits": 1000})
    cluster.scheduler.advance_clock(10.0)
    messages = record_messages(cluster)
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: not count_files(cluster, "summit", files), "the evictions")
    reports = [item for item in messages if item[1] == SUMMIT and isinstance(item[2], RelayReport)]
    assert len(reports) < image_count
