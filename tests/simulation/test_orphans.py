"""Every site deletes the files that belong to no manifest and no submission, and never any other file."""

import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.custody.relay import orphans
from polaris_relay.ledger.orphans import OrphanClassifier
from polaris_relay.model.shares import NO_CLAIMS
from polaris_relay.protocol.custody_messages import (
    ORPHAN_QUERY_TIMEOUT_S,
    ManifestDelivery,
    OrphanQuery,
    OrphanReply,
    ShareQuery,
)
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_own_files import NAMES, create_host, create_rival, upload_once
from tests.simulation.test_repair import OCEAN_LINKS, cut_links
from tests.simulation.test_small_disks import count_files, create_cluster, limit_capacity

SITES = ["summit", "base", "main", "archive"]


def retake_exposure(cluster, site):
    """Return the files of an exposure with one upload, and those of the retake that has won its ID."""
    aborted = cluster.camera.create_submission(file_sizes=dict.fromkeys(NAMES, 1000))
    upload_once(cluster, create_host(cluster, aborted, -15, camera_id="camera"), stalled=NAMES[1:])
    retake = upload_once(cluster, create_host(cluster, create_rival(aborted), 0, camera_id="camera"))
    cluster.scheduler.advance_clock(5.0)
    assert count_files(cluster, site, retake.files.values()) == len(NAMES)
    assert count_files(cluster, site, aborted.files.values()) == 1
    return aborted.files.values(), retake.files.values()


def upload_first_file(cluster):
    submission = cluster.camera.create_submission(file_sizes=dict.fromkeys(NAMES, 1000))
    upload_once(cluster, submission, stalled=NAMES[1:])
    cluster.scheduler.advance_clock(3.0)
    assert cluster.checker.find_file_sites(submission.files[NAMES[0]]) == set(SITES)
    return submission


def expire_orphans_at_once(monkeypatch):
    monkeypatch.setattr(orphans, "LOW_SPACE_RETENTION_S", 0.0)
    monkeypatch.setattr(orphans, "REFILL_SPACE_MULTIPLE", 1e9)


def lose_summit_disks(cluster):
    cluster.relays["summit-relay-0"].replace_disk(None)
    cluster.relays["summit-relay-0"].start_process()
    cluster.lose_disk(SUMMIT)


@pytest.mark.parametrize("site", SITES)
def test_full_site_deletes_only_the_files_of_the_submission_that_lost_the_id(site):
    cluster = create_cluster()
    aborted_files, retake_files = retake_exposure(cluster, site)
    limit_capacity(cluster, site, 0)
    cluster.wait_until(lambda: not count_files(cluster, site, aborted_files), "the deletion", 10.0)
    cluster.scheduler.advance_clock(10.0)
    assert sum(count_files(cluster, other, aborted_files) for other in SITES) == len(SITES) - 1
    assert count_files(cluster, site, retake_files) == (0 if site in SITES[:2] else len(NAMES))


def test_orphans_expire_at_every_site_after_the_retention(monkeypatch):
    monkeypatch.setattr(orphans, "RETENTION_S", 30.0)
    cluster = create_cluster(relay_count=2)
    aborted_files, retake_files = retake_exposure(cluster, "summit")
    cluster.scheduler.advance_clock(15.0)
    assert all(count_files(cluster, site, aborted_files) for site in SITES)
    cluster.scheduler.advance_clock(25.0)
    assert not any(count_files(cluster, site, aborted_files) for site in SITES)
    assert all(count_files(cluster, site, retake_files) == len(NAMES) for site in SITES)
    assert all(ledger.machine.holdings.receipts for ledger in cluster.ledgers.values())
    queries = cluster.network.add_filter(OrphanQuery)
    cluster.scheduler.advance_clock(40.0)
    assert not queries.withheld


def test_retention_counts_from_the_write_of_an_orphan(monkeypatch):
    monkeypatch.setattr(MemoryFileStore, "get_unlisted_age_s", lambda store, key: orphans.RETENTION_S)
    cluster = create_cluster()
    aborted_files, _ = retake_exposure(cluster, "main")
    cluster.wait_until(lambda: not count_files(cluster, "main", aborted_files), "the deletion", 90.0)


def test_files_whose_manifest_was_lost_with_the_summit_stay_while_there_is_space(monkeypatch):
    monkeypatch.setattr(orphans, "RETENTION_S", 10.0)
    cluster = create_cluster()
    file = upload_first_file(cluster).files[NAMES[0]]
    lose_summit_disks(cluster)
    cluster.scheduler.advance_clock(60.0)
    assert cluster.checker.find_file_sites(file) == set(SITES[1:])


@pytest.mark.parametrize("dead_ledger_count", [1, 2])
def test_orphans_expire_once_a_dead_host_is_given_up(dead_ledger_count):
    settings = Settings(relay_replacement_timeout_s=30.0)
    options = SimulationOptions(Scope.SYSTEM, 2, 0, {"archive": 3}, settings=settings, tick_interval_s=0.2)
    cluster = ScriptedCluster(options)
    aborted_files, _ = retake_exposure(cluster, "main")
    cluster.relays["archive-relay-0"].crash_process()
    for ledger in cluster.config.list_ledgers("archive")[:dead_ledger_count]:
        cluster.ledgers[ledger].crash_process()
    limit_capacity(cluster, "main", 0)
    cluster.scheduler.advance_clock(25.0)
    assert count_files(cluster, "main", aborted_files)
    cluster.scheduler.advance_clock(35.0)
    assert count_files(cluster, "main", aborted_files) == (dead_ledger_count > 1)


@pytest.mark.parametrize("is_retaken", [True, False])
def test_full_base_evicts_a_file_of_which_it_has_no_record(is_retaken):
    cluster = create_cluster()
    aborted_files = (aborted := upload_first_file(cluster)).files.values()
    lose_summit_disks(cluster)
    if is_retaken:
        cluster.camera.submit_until_finished(retake := create_rival(aborted))
        cluster.wait_until(lambda: retake.is_finished, "the retake")
    assert count_files(cluster, "base", aborted_files)
    limit_capacity(cluster, "base", 0)
    cluster.scheduler.advance_clock(20.0)
    assert not count_files(cluster, "base", aborted_files)


@pytest.mark.parametrize("fault", ["none", "ledger disk", "ledger disk and silent relay", "partition"])
def test_file_of_an_open_submission_does_not_expire(monkeypatch, fault):
    expire_orphans_at_once(monkeypatch)
    cluster = create_cluster(deadline_s=300.0)
    file = upload_first_file(cluster).files[NAMES[0]]
    if "silent relay" in fault:
        cluster.relays["summit-relay-0"].crash_process()
    if "ledger disk" in fault:
        cluster.lose_disk(SUMMIT)
    cut_links(cluster, OCEAN_LINKS if fault == "partition" else [])
    cluster.scheduler.advance_clock(30.0)
    assert cluster.checker.find_file_sites(file) == set(SITES)


def hold_image_with_a_manifest_only_at_the_summit(monkeypatch):
    expire_orphans_at_once(monkeypatch)
    cluster = create_cluster()
    cluster.network.add_filter(ManifestDelivery, source=SUMMIT)
    submission = upload_once(cluster, cluster.camera.create_submission(file_sizes=dict.fromkeys(NAMES, 1000)))
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].machine.holdings.receipts, "the receipt")
    assert not cluster.ledgers[ARCHIVE].machine.manifests.list_sequences(submission.key)
    return cluster, submission.files.values()


@pytest.mark.parametrize("fault", ["none", "ledger disk", "ledger disk and unread manifest", "relay catalog"])
def test_file_that_only_the_summit_has_a_manifest_of_does_not_expire(monkeypatch, fault):
    cluster, files = hold_image_with_a_manifest_only_at_the_summit(monkeypatch)
    relay = cluster.relays["summit-relay-0"]
    if "unread manifest" in fault:
        cluster.network.add_filter(ManifestDelivery, source=relay.name)
    if "ledger disk" in fault:
        cluster.lose_disk(SUMMIT)
    elif fault == "relay catalog":
        cluster.network.add_filter(ShareQuery, source=SUMMIT)
        relay.crash_process()
        relay.disk.claims = NO_CLAIMS
        relay.start_process()
    cluster.scheduler.advance_clock(30.0)
    assert all(count_files(cluster, site, files) == len(NAMES) for site in SITES)


def test_checker_detects_the_expiry_of_a_listed_file(monkeypatch):
    cluster, _ = hold_image_with_a_manifest_only_at_the_summit(monkeypatch)
    monkeypatch.setattr(OrphanClassifier, "_select_orphans", lambda classifier, key, files: list(files))
    with pytest.raises(PromiseViolationError, match="P1"):
        cluster.scheduler.advance_clock(30.0)


def test_checker_detects_the_expiry_of_a_file_that_was_saved_after_the_query():
    cluster = create_cluster()
    file = (submission := upload_first_file(cluster)).files[NAMES[0]]
    for relay in cluster.relays.values():
        relay.disk.corrupt_files.add(file)
    cluster.checker.check_expiry("base-relay-0", file)
    for relay in cluster.relays.values():
        relay.disk.corrupt_files.remove(file)
    submission.stalled_names.clear()
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(lambda: submission.is_finished, "the saved image")
    for relay in cluster.relays.values():
        relay.disk.corrupt_files.add(file)
    with pytest.raises(PromiseViolationError, match="deleted as an orphan"):
        cluster.checker.check_expiry("base-relay-0", file)


@pytest.mark.parametrize("event", ["none", "timeout", "new upload"])
def test_delayed_reply_deletes_nothing_after_its_timeout_or_a_new_upload(event):
    cluster = create_cluster()
    submission = upload_first_file(cluster)
    lose_summit_disks(cluster)
    cluster.scheduler.advance_clock(2 * ORPHAN_QUERY_TIMEOUT_S)
    replies = cluster.network.add_filter(OrphanReply, source=SUMMIT)
    limit_capacity(cluster, "base", 0)
    cluster.wait_until(lambda: replies.withheld, "the reply")
    cluster.network.add_filter(OrphanQuery, destination=SUMMIT)
    if event == "new upload":
        upload_once(cluster, submission, stalled=NAMES[1:])
    cluster.scheduler.advance_clock(ORPHAN_QUERY_TIMEOUT_S if event == "timeout" else 1.0)
    cluster.network.release_filter(replies)
    cluster.scheduler.advance_clock(2.0)
    assert count_files(cluster, "base", submission.files.values()) == (event != "none")
