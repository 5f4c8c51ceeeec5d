"""A receipt is withdrawn when its files are lost or deleted. Scrubbing and second copies are disabled."""

import itertools
from functools import partial

import msgspec
import pytest

from polaris_relay.custody.relay.instructions import ConfirmShare, DeleteFiles
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.verification import Scrubber
from polaris_relay.model.shares import NO_CLAIMS
from polaris_relay.protocol.custody_messages import (
    FileRequest,
    RelayReport,
    ReleaseFiles,
    ShareQuery,
    ShareReply,
    VerificationReply,
)
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.cluster import ARCHIVE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

SETTLING_TIME_S = 5.0


@pytest.fixture(autouse=True)
def disable_background_queries(monkeypatch):
    monkeypatch.setattr(SecondCopyPlanner, "handle_tick", lambda self, stalled, now: None)
    monkeypatch.setattr(Scrubber, "handle_tick", lambda self, now, is_throttled: None)


class SiteScript:
    """Operations on one site's copy of one image."""

    def __init__(self, ledger_name, relays_per_site=1):
        self.cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site))
        self.ledger = self.cluster.ledgers[ledger_name]
        self.relay = self.cluster.relays[f"{self.ledger.site}-relay-0"]
        self.advance_clock = self.cluster.scheduler.advance_clock

    @property
    def core(self):
        return self.ledger.machine

    def submit_image(self):
        """Return when `relay` has first confirmed its share, which may still be empty."""
        key = self.cluster.submit_object().key
        self.cluster.wait_until(partial(self.core.manifests.list_manifests, key), "the manifest")
        (self.manifest,) = self.core.manifests.list_manifests(key)
        if self.relay.is_running:
            self.cluster.wait_until(self.is_share_confirmed, "the first confirmation")

    def is_share_confirmed(self):
        return self.manifest.sequence in self.relay.disk.claims.confirmed

    def is_evicted(self):
        return self.manifest.sequence in self.core.holdings.evicted

    def is_released(self):
        """Whether the relay has started the deletion, which follows the withdrawal of the receipt."""
        return self.is_evicted() and self.manifest.sequence not in self.core.holdings.stored

    def has_receipt(self):
        return self.manifest.sequence in self.core.holdings.receipts

    def has_files(self):
        find_sites = self.cluster.checker.find_file_sites
        return all(self.ledger.site in find_sites(entry.file) for entry in self.manifest.entries)

    def set_isolated(self, is_isolated):
        links = self.cluster.config.links.items() if is_isolated else ()
        self.cluster.network.cuts = [
            (name, site) for name, link in links if self.ledger.site in link.sites for site in link.sites
        ]
        self.cluster.update_topology()

    def start_verification(self):
        start_query = partial(self.core.share_queries.start_query, verify=True)
        self.ledger.run_event(start_query, self.manifest, lambda result, now: None)

    def quarantine_file(self):
        self.relay.corrupt_file(self.manifest.entries[0].file)
        self.start_verification()
        self.advance_clock(SETTLING_TIME_S)
        assert self.is_share_confirmed() and not self.has_files() and not self.has_receipt()

    def fill_disk(self):
        self.relay.disk.capacity_bytes = 2 * OBJECT_BYTES

    def delay_deletions(self, monkeypatch, delay_s):
        run_instruction = self.relay.create_callback(self.relay._run_instruction)

        def schedule_instruction(instruction):
            is_deletion = isinstance(instruction, DeleteFiles)
            self.cluster.scheduler.call_later(delay_s * is_deletion, run_instruction, instruction)

        monkeypatch.setattr(self.relay, "_run_instruction", schedule_instruction)

    def measure_false_receipt_s(self):
        """Return for how much of the next SETTLING_TIME_S the site has a receipt and lacks a file."""
        step_s, step_count = 0.005, 0
        for _ in range(round(SETTLING_TIME_S / step_s)):
            self.advance_clock(step_s)
            step_count += self.has_receipt() and not self.has_files()
        return step_count * step_s

    def take_snapshots(self):
        return {process: process.copy_disk() for process in (self.ledger, self.relay)}

    def restore_snapshots(self, snapshots):
        for process, snapshot in snapshots.items():
            process.replace_disk(snapshot)
        self.advance_clock(0.1)
        for process in snapshots:
            process.start_process()
        self.advance_clock(SETTLING_TIME_S)


def create_site_with_image(ledger_name):
    site = SiteScript(ledger_name)
    site.submit_image()
    site.cluster.wait_for_convergence()
    return site


def check_withdrawal_and_repair(site):
    assert site.core.holdings.has_all_relays and not site.has_files()
    assert not site.has_receipt()
    site.set_isolated(False)
    site.cluster.wait_for_convergence()


def test_ledger_rollback_across_a_file_loss_withdraws_the_receipt():
    site = create_site_with_image(ARCHIVE)
    snapshot = site.ledger.copy_disk()
    site.set_isolated(True)
    site.quarantine_file()
    site.restore_snapshots({site.ledger: snapshot})
    check_withdrawal_and_repair(site)


def test_ledger_rollback_is_detected_after_restarts_during_which_the_relay_is_down():
    site = create_site_with_image(ARCHIVE)
    snapshot = site.ledger.copy_disk()
    site.set_isolated(True)
    site.quarantine_file()
    site.relay.crash_process()
    site.restore_snapshots({site.ledger: snapshot})
    for _ in range(3):
        site.cluster.restart_ledger(ARCHIVE)
        site.advance_clock(SETTLING_TIME_S)
    site.relay.start_process()
    site.advance_clock(SETTLING_TIME_S)
    check_withdrawal_and_repair(site)


def test_ledger_rollback_across_an_eviction_withdraws_the_receipt():
    site = create_site_with_image(SUMMIT)
    snapshot = site.ledger.copy_disk()
    site.fill_disk()
    site.cluster.wait_until(lambda: not site.has_files(), "the eviction")
    site.set_isolated(True)
    site.relay.set_disk_full(False)
    site.cluster.wait_until(site.is_share_confirmed, "the share query for the refill")
    site.restore_snapshots({site.ledger: snapshot})
    check_withdrawal_and_repair(site)


def test_ledger_rollback_across_rebalancing_withdraws_the_receipt():
    site = SiteScript(ARCHIVE, relays_per_site=2)
    site.relay.crash_process()
    site.submit_image()
    site.cluster.wait_until(site.has_receipt, "a receipt that relies only on the sibling")
    site.advance_clock(SETTLING_TIME_S)
    snapshot = site.ledger.copy_disk()
    site.relay.start_process()
    site.cluster.wait_until(lambda: site.has_receipt() and not site.core.holdings.misplaced, "rebalancing")
    site.set_isolated(True)
    site.relay.replace_disk(None)
    site.restore_snapshots({site.ledger: snapshot})
    assert site.core.holdings.reports and not site.has_files()
    assert not site.has_receipt()


@pytest.mark.parametrize(
    ("ledger_stage", "relay_stage"),
    list(itertools.product(["arriving", "complete", "quarantined", "diverged"], repeat=2)),
)
@pytest.mark.parametrize("is_pushed", [False, True])
def test_receipt_matches_the_files_after_a_rollback_of_both_disks(ledger_stage, relay_stage, is_pushed):
    site = SiteScript(ARCHIVE)
    if is_pushed:  # The relay claims the image without a query.
        key = site.cluster.submit_object().key
        site.cluster.wait_until(lambda: site.core.pushed.awaited, "the manifest")
        (site.manifest,) = site.core.manifests.list_manifests(key)
    else:
        site.core.pushed.handle_disruption(site.cluster.scheduler.now)  # The first query precedes the files.
        site.submit_image()
    assert not site.has_files()
    snapshots = {"arriving": site.take_snapshots()}
    site.cluster.wait_for_convergence()
    snapshots["complete"] = site.take_snapshots()
    site.set_isolated(True)
    site.quarantine_file()
    snapshots["quarantined"] = site.take_snapshots()
    site.restore_snapshots(snapshots["arriving"])
    snapshots["diverged"] = site.take_snapshots()

    stages = {site.ledger: ledger_stage, site.relay: relay_stage}
    site.restore_snapshots({process: snapshots[stage][process] for process, stage in stages.items()})
    assert site.has_receipt() == site.has_files() == (relay_stage == "complete")


@pytest.mark.parametrize("node_name", [ARCHIVE, "archive-relay-0"])
def test_restart_after_a_repair_starts_no_share_query(node_name):
    site = create_site_with_image(ARCHIVE)
    site.set_isolated(True)
    site.quarantine_file()
    check_withdrawal_and_repair(site)
    queries = site.cluster.network.add_filter(ShareQuery, source=ARCHIVE)
    for _ in range(3):
        site.cluster.processes[node_name].crash_process()
        site.cluster.processes[node_name].start_process()
        site.advance_clock(SETTLING_TIME_S)
        assert site.has_receipt() and not queries.withheld


def test_share_query_that_precedes_an_eviction_does_not_restore_the_receipt():
    site = create_site_with_image(SUMMIT)
    network = site.cluster.network
    verifications = network.add_filter(VerificationReply)
    site.fill_disk()
    site.cluster.wait_until(lambda: len(verifications.withheld) >= 2, "two verified copies")
    replies = network.add_filter(ShareReply, destination=SUMMIT)
    site.start_verification()
    site.cluster.wait_until(lambda: replies.withheld, "a reply that lists every file")
    replies.types = ()
    reports = network.add_filter(RelayReport, destination=SUMMIT)
    network.release_filter(verifications)
    site.cluster.wait_until(lambda: not site.has_files(), "the deletion")
    network.release_filter(replies)
    site.advance_clock(0.1)
    assert site.has_receipt() == site.has_files()
    network.release_filter(reports)
    site.cluster.wait_until(lambda: site.is_evicted() and not site.has_files(), "the eviction")


def test_share_query_during_a_deletion_does_not_restore_the_receipt(monkeypatch):
    site = create_site_with_image(SUMMIT)
    site.delay_deletions(monkeypatch, 0.5)
    site.fill_disk()
    site.cluster.wait_until(site.is_released, "the release")
    site.start_verification()
    site.advance_clock(0.1)
    assert not site.has_receipt()
    site.advance_clock(SETTLING_TIME_S)
    assert site.is_evicted() and site.is_share_confirmed() and not site.has_files()


def test_release_delayed_past_a_share_query_and_a_duplicate_query_is_ignored():
    site = create_site_with_image(SUMMIT)
    network = site.cluster.network
    releases, queries = network.add_filter(ReleaseFiles), network.add_filter(ShareQuery, source=SUMMIT)
    site.fill_disk()
    site.cluster.wait_until(lambda: queries.withheld, "the first copy of the eviction's query")
    queries.types = ()
    site.cluster.wait_until(lambda: releases.withheld, "the release")
    site.relay.set_disk_full(False)
    site.start_verification()
    site.cluster.wait_until(site.has_receipt, "the restored receipt")
    network.release_filter(queries)
    site.advance_clock(0.1)
    network.release_filter(releases)
    assert site.measure_false_receipt_s() == 0
    assert site.has_files()


@pytest.mark.parametrize("delayed_stage", ["release", "deletion"])
def test_eviction_delayed_past_a_ledger_rollback_leaves_no_false_receipt(monkeypatch, delayed_stage):
    site = create_site_with_image(SUMMIT)
    network = site.cluster.network
    snapshot = site.ledger.copy_disk()
    releases = network.add_filter(ReleaseFiles)
    if delayed_stage == "deletion":
        releases.types = ()
        site.delay_deletions(monkeypatch, SETTLING_TIME_S + 1)
    site.fill_disk()
    site.cluster.wait_until(lambda: site.is_released() or releases.withheld, "the release")
    site.advance_clock(0.1)
    site.relay.set_disk_full(False)
    site.restore_snapshots({site.ledger: snapshot})
    assert site.has_files()
    network.release_filter(releases)
    assert site.measure_false_receipt_s() == 0


def test_release_delayed_past_a_reconnection_of_the_ledger_is_ignored():
    site = create_site_with_image(SUMMIT)
    snapshot = site.ledger.copy_disk()
    releases = site.cluster.network.add_filter(ReleaseFiles)
    site.fill_disk()
    site.cluster.wait_until(lambda: releases.withheld, "the release")
    site.relay.set_disk_full(False)
    site.ledger.crash_process()
    site.advance_clock(SETTLING_TIME_S)
    site.restore_snapshots({site.ledger: snapshot})
    site.set_isolated(True)
    site.cluster.network.release_filter(releases)
    site.advance_clock(SETTLING_TIME_S)
    assert site.has_receipt() and site.has_files()


def test_relay_crash_during_a_share_query_withdraws_no_receipt():
    site = SiteScript(ARCHIVE, relays_per_site=2)
    site.submit_image()
    site.cluster.wait_for_convergence()
    network, committed_disk = site.cluster.network, site.relay.copy_disk()
    replies = network.add_filter(ShareReply, source="archive-relay-1")
    site.start_verification()
    site.advance_clock(1.5)
    network.release_filter(replies)
    site.advance_clock(0.1)
    queries = network.add_filter(ShareQuery, source=ARCHIVE)
    site.restore_snapshots({site.relay: committed_disk})
    assert site.has_receipt() and not queries.withheld


def delay_confirmations(monkeypatch, site, delays_s):
    """Delay each of the relay's next ConfirmShare instructions by the next element of `delays_s`."""
    run_instruction, remaining_s = site.relay.create_callback(site.relay._run_instruction), iter(delays_s)

    def schedule_instruction(instruction):
        delay_s = next(remaining_s, 0) if isinstance(instruction, ConfirmShare) else 0
        site.cluster.scheduler.call_later(delay_s, run_instruction, instruction)

    monkeypatch.setattr(site.relay, "_run_instruction", schedule_instruction)


def quarantine_file_while_ledger_is_down(monkeypatch):
    """Return a site whose relay has run a second, queued confirmation after the quarantine."""
    site = create_site_with_image(ARCHIVE)
    site.set_isolated(True)
    site.relay.corrupt_file(site.manifest.entries[0].file)
    delay_confirmations(monkeypatch, site, [0.3, 0.6])
    site.start_verification()
    site.start_verification()
    site.advance_clock(0.2)
    site.ledger.crash_process()
    site.advance_clock(SETTLING_TIME_S)
    return site


def test_queued_confirmation_does_not_hide_a_quarantine_from_a_restarted_ledger(monkeypatch):
    site = quarantine_file_while_ledger_is_down(monkeypatch)
    site.ledger.start_process()
    site.advance_clock(SETTLING_TIME_S)
    check_withdrawal_and_repair(site)


def test_queued_confirmation_does_not_hide_an_eviction_from_a_rolled_back_ledger(monkeypatch):
    site = create_site_with_image(SUMMIT)
    network, snapshot = site.cluster.network, site.ledger.copy_disk()
    replies = network.add_filter(ShareReply, source=site.relay.name)
    delay_confirmations(monkeypatch, site, [0, 1.0])
    site.fill_disk()
    site.cluster.wait_until(lambda: replies.withheld, "the reply to the eviction's query")
    site.advance_clock(1.3)  # The ledger repeats the query after QUERY_INTERVAL_S.
    network.release_filter(replies)
    site.cluster.wait_until(lambda: not site.has_files(), "the deletion")
    site.ledger.crash_process()
    site.set_isolated(True)
    site.advance_clock(SETTLING_TIME_S)
    site.relay.set_disk_full(False)
    site.restore_snapshots({site.ledger: snapshot})
    check_withdrawal_and_repair(site)


def test_reply_delayed_past_a_quarantine_does_not_restore_the_receipt():
    site = create_site_with_image(ARCHIVE)
    site.set_isolated(True)
    replies = site.cluster.network.add_filter(ShareReply, source=site.relay.name)
    site.start_verification()
    site.cluster.wait_until(lambda: replies.withheld, "the reply that lists every file")
    replies.types = ()
    site.relay.corrupt_file(site.manifest.entries[0].file)
    site.start_verification()
    site.advance_clock(0.5)
    assert site.is_share_confirmed() and not site.has_receipt()
    site.cluster.network.release_filter(replies)
    assert site.measure_false_receipt_s() == 0
    check_withdrawal_and_repair(site)


def test_queued_confirmation_does_not_hide_a_quarantine_after_both_nodes_restart(monkeypatch):
    site = quarantine_file_while_ledger_is_down(monkeypatch)
    site.restore_snapshots(site.take_snapshots())
    assert site.core.holdings.has_all_relays and not site.has_files()
    assert not site.has_receipt()


@pytest.mark.parametrize("restarted_node", [None, ARCHIVE, "archive-relay-0"])
def test_reply_delayed_past_a_quarantine_and_a_reconnection_does_not_restore_the_receipt(restarted_node):
    site = create_site_with_image(ARCHIVE)
    network = site.cluster.network
    site.set_isolated(True)
    replies = network.add_filter(ShareReply, source=site.relay.name)
    site.start_verification()
    site.cluster.wait_until(lambda: replies.withheld, "the reply that lists every file")
    replies.types = ()
    site.quarantine_file()
    # The delayed reply is the first message of the new connection.
    reports = network.add_filter(RelayReport, ShareReply, source=site.relay.name)
    process = site.cluster.processes[restarted_node or site.relay.name]
    (process.crash_process if restarted_node else process.pause_process)()
    site.advance_clock(SETTLING_TIME_S)
    (process.start_process if restarted_node else process.resume_process)()
    site.advance_clock(SETTLING_TIME_S)
    network.release_filter(replies)
    assert site.measure_false_receipt_s() == 0
    network.release_filter(reports)
    assert site.measure_false_receipt_s() == 0
    check_withdrawal_and_repair(site)


def test_loss_just_after_the_first_receipt_and_a_relay_restart_withdraw_the_receipt(monkeypatch):
    site = SiteScript(ARCHIVE)
    queries = site.cluster.network.add_filter(ShareQuery, source=ARCHIVE)
    key = site.cluster.submit_object().key
    site.cluster.wait_until(partial(site.core.manifests.list_manifests, key), "the manifest")
    (site.manifest,) = site.core.manifests.list_manifests(key)
    site.cluster.wait_until(site.has_files, "the files")
    site.set_isolated(True)
    site.start_verification()
    site.advance_clock(0.1)
    # One confirmation gives the first receipt. The others were queued before it, and run after the loss.
    delay_confirmations(monkeypatch, site, [0, *[1.0] * len(queries.withheld)])
    site.cluster.network.release_filter(queries)
    site.cluster.wait_until(site.has_receipt, "the first receipt")
    messages = site.cluster.network.add_filter(source=site.relay.name)
    site.relay.corrupt_file(site.manifest.entries[0].file)
    site.relay._store.verify_file(site.manifest.entries[0].file)
    site.advance_clock(1.5)
    assert site.is_share_confirmed()
    site.cluster.network.filters.remove(messages)
    monkeypatch.delattr(site.relay, "_run_instruction")
    site.restore_snapshots({site.relay: site.relay.copy_disk()})
    check_withdrawal_and_repair(site)


def test_ledger_stores_no_receipt():
    site = create_site_with_image(ARCHIVE)
    site.relay.crash_process()
    site.cluster.restart_ledger(ARCHIVE)
    site.advance_clock(SETTLING_TIME_S)
    assert not site.core.holdings.receipts and site.manifest.sequence in site.core.holdings.unavailable


def test_eviction_survives_the_loss_of_the_ledger_disk():
    site = create_site_with_image(SUMMIT)
    site.fill_disk()
    site.cluster.wait_until(lambda: site.is_evicted() and not site.has_files(), "the eviction")
    site.relay.disk.capacity_bytes = 3 * OBJECT_BYTES // 2  # Enough for a repair, but not for a refill.
    site.restore_snapshots({site.ledger: None})
    assert site.is_evicted() and not site.has_files()


def test_eviction_that_release_0_3_0_recorded_at_the_ledger_moves_to_the_relays():
    site = create_site_with_image(SUMMIT)
    site.fill_disk()
    site.cluster.wait_until(lambda: site.is_evicted() and not site.has_files(), "the eviction")
    snapshots, evicted = site.take_snapshots(), site.core.holdings.evicted
    snapshots[site.ledger].state["set/evicted"] = msgspec.msgpack.encode(evicted)
    snapshots[site.relay].claims = NO_CLAIMS
    requests = site.cluster.network.add_filter(FileRequest, source=SUMMIT)
    for process, snapshot in snapshots.items():
        process.replace_disk(snapshot)
        process.start_process()
    site.relay.disk.capacity_bytes = 3 * OBJECT_BYTES // 2  # Enough for a repair, but not for a refill.
    site.advance_clock(SETTLING_TIME_S)
    assert site.is_evicted() and site.relay.disk.claims.evicted == evicted and not requests.withheld
    assert not site.core.context.sets.migrated_evictions
