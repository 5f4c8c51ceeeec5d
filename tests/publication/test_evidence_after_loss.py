"""A site that has lost batches makes no gateway current, and a restarted one does. All times are virtual."""

import pytest

from polaris_relay.health.problems import ProblemKind
from polaris_relay.health.site_problems import find_site_problems
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    AcceptRequest,
    BatchAdvertisement,
    BatchTransfer,
    VoteRequest,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster
from tests.publication.test_replication import list_false_claims

GATEWAYS = {"base": BASE_GATEWAY, "main": MAIN_GATEWAY}


def stop_sites(cluster, *sites):
    for site in sites:
        for process in cluster.list_site_processes(site):
            process.crash_process()
    cluster.scheduler.advance_clock(3.0)


def start_sites(cluster, *sites):
    for site in sites:
        for process in cluster.list_site_processes(site):
            process.start_process()


def publish_with_partner(cluster, site):
    """Commit an image that only the summit and `site` know, and return the other processing site."""
    (other_site,) = GATEWAYS.keys() - {site}
    stop_sites(cluster, other_site, "archive")
    cluster.submit_image_once(Partner.STANDBY if site == "base" else Partner.PRIMARY)
    cluster.wait_until(lambda: cluster.gateways[GATEWAYS[site]].batches.sequences, "the batch")
    cluster.scheduler.advance_clock(1.0)
    return other_site


def attest_sites(cluster, gateway_name, *sites):
    """A restarted site equals a restored one, so the gateway is not current before the last attestation."""
    for site in sites:
        assert_never_current(cluster, gateway_name)
        for ledger in map(cluster.ledgers.get, cluster.config.list_ledgers(site)):
            if ledger.is_running:
                ledger.attest_disks()


def assert_never_current(cluster, gateway_name):
    for _ in range(100):
        cluster.scheduler.advance_clock(0.05)
        assert not cluster.gateways[gateway_name].machine.is_current


@pytest.mark.parametrize(
    ("partner_site", "lost_site", "loss", "ledger_count"),
    [
        ("base", "base", "empty", 3),
        ("base", "base", "rollback", 1),
        ("base", "base", "new_hosts", 1),
        ("base", "summit", "empty", 1),
        ("main", "main", "empty", 1),
        ("main", "summit", "rollback", 1),
        ("main", "summit", "host_rollback", 1),
        ("base", "summit", "host_rollback", 3),
        ("main", "summit", "new_hosts", 3),
        ("main", "main", "host_rollback", 1),
        ("base", "base", "host_rollback", 3),
    ],
)
def test_gateway_is_not_current_while_only_an_absent_site_knows_a_batch(
    partner_site, lost_site, loss, ledger_count
):
    cluster = RecordingCluster(ledger_count=ledger_count)
    names = cluster.config.list_ledgers(lost_site)
    snapshots = {name: cluster.ledgers[name].copy_disk() for name in names}
    other_site = publish_with_partner(cluster, partner_site)
    stop_sites(cluster, "summit", partner_site)
    if loss == "new_hosts":
        cluster.replace_dead_hosts(*names)
    elif loss == "host_rollback":
        cluster.roll_back_hosts(*names)
    else:
        for name in names:
            cluster.lose_disk(name, snapshots[name] if loss == "rollback" else None)
    start_sites(cluster, other_site)
    assert_never_current(cluster, GATEWAYS[other_site])
    for name in names:  # The loss outlasts a restart.
        cluster.restart_ledger(name)
    if lost_site != "summit" and loss != "host_rollback":  # The record, or its absence, shows the loss.
        attest_sites(cluster, GATEWAYS[other_site], "base", "main")
    assert_never_current(cluster, GATEWAYS[other_site])
    start_sites(cluster, "summit", partner_site)
    assert not list_false_claims(cluster, GATEWAYS[other_site], 4.0)


def test_ledger_that_missed_a_commit_does_not_hide_the_loss_of_its_siblings():
    cluster = RecordingCluster(ledger_count=3)
    cluster.ledgers[BASE].crash_process()
    publish_with_partner(cluster, "base")
    stop_sites(cluster, "summit", "base")
    start_sites(cluster, "main")
    cluster.ledgers[BASE].start_process()
    attest_sites(cluster, MAIN_GATEWAY, "base", "main")
    assert_never_current(cluster, MAIN_GATEWAY)
    for name in cluster.config.list_ledgers("base")[1:]:
        cluster.lose_disk(name)
    attest_sites(cluster, MAIN_GATEWAY, "base", "main")
    assert_never_current(cluster, MAIN_GATEWAY)


def test_record_that_could_not_be_updated_is_not_trusted(monkeypatch):
    cluster = RecordingCluster()
    records = cluster.ledgers[BASE].membership_records
    store_record = records.store_record
    monkeypatch.setattr(
        records, "store_record", lambda node, name, record: not record and store_record(node, name, record)
    )
    publish_with_partner(cluster, "base")
    stop_sites(cluster, "summit", "base")
    cluster.lose_disk(BASE)
    start_sites(cluster, "main")
    attest_sites(cluster, MAIN_GATEWAY, "base", "main")
    assert_never_current(cluster, MAIN_GATEWAY)


@pytest.mark.parametrize(("absent_site", "ledger_count"), [("summit", 1), ("base", 1), ("main", 3)])
def test_gateways_are_current_after_a_power_cut_while_one_site_is_absent(absent_site, ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    cluster.publish_image()
    stop_sites(cluster, "summit", "base", "main")
    start_sites(cluster, *sorted({"summit", "base", "main"} - {absent_site}))
    sites = sorted(GATEWAYS.keys() - {absent_site})
    attest_sites(cluster, GATEWAYS[sites[0]], *(sites if absent_site == "summit" else ["summit"]))
    for site in sites:
        assert not list_false_claims(cluster, GATEWAYS[site], 4.0)


@pytest.mark.parametrize("ledger", [SUMMIT, BASE])
def test_gateway_is_current_in_an_ocean_outage_after_a_loss_at_base_but_not_at_the_summit(ledger):
    cluster = RecordingCluster()
    publish_with_partner(cluster, "base")
    cluster.lose_disk(ledger)
    if ledger == SUMMIT:  # Nobody may attest an emptied disk.
        cluster.scheduler.advance_clock(3.0)
        assert_never_current(cluster, BASE_GATEWAY)
        start_sites(cluster, "main")
    assert not list_false_claims(cluster, BASE_GATEWAY, 4.0)
    assert cluster.ledgers[MAIN].is_running == (ledger == SUMMIT)


def test_gateway_stays_current_in_an_ocean_outage_with_one_new_summit_host_of_three():
    cluster = RecordingCluster(ledger_count=3)
    publish_with_partner(cluster, "base")
    stop_sites(cluster, "summit")
    cluster.replace_dead_hosts(SUMMIT)
    start_sites(cluster, "summit")
    attest_sites(cluster, BASE_GATEWAY, "summit")
    cluster.scheduler.advance_clock(3.0)
    for _ in range(3):
        cluster.submit_object()
        for _ in range(200):
            cluster.scheduler.advance_clock(0.01)
            assert cluster.gateways[BASE_GATEWAY].machine.is_current
    assert len(cluster.checker.published) == 4


@pytest.mark.parametrize(("partner", "site"), [(Partner.STANDBY, "base"), (Partner.PRIMARY, "main")])
@pytest.mark.parametrize("is_summit_restarted", [False, True])
def test_gateway_is_not_current_while_only_a_dead_proposer_knows_a_commit(partner, site, is_summit_restarted):
    cluster = RecordingCluster(has_bypass=True)
    (other_site,), (proposer,) = GATEWAYS.keys() - {site}, cluster.config.list_ledgers(site)
    for destination in (SUMMIT, f"{other_site}-ledger", "archive-ledger", GATEWAYS[other_site]):
        cluster.network.add_filter(
            *COMMIT_ANNOUNCEMENTS, BatchAdvertisement, source=proposer, destination=destination
        )
    cluster.submit_image_once(partner)
    cluster.wait_until(lambda: cluster.gateways[GATEWAYS[site]].batches.sequences, "the batch")
    stop_sites(cluster, site)
    if is_summit_restarted:
        cluster.restart_ledger(SUMMIT)
        assert_never_current(cluster, GATEWAYS[other_site])
        cluster.network.filters.clear()
        start_sites(cluster, site)
    assert not list_false_claims(cluster, GATEWAYS[other_site], 12.0)


@pytest.mark.parametrize(("partner", "absent_sites"), [(Partner.PRIMARY, ()), (Partner.STANDBY, ("base",))])
def test_commit_in_progress_leaves_a_gateway_current(partner, absent_sites):
    cluster = RecordingCluster(has_bypass=True)
    stop_sites(cluster, *absent_sites)
    cluster.submit_image_once(partner)
    gateways = [cluster.gateways[name] for site, name in GATEWAYS.items() if site not in absent_sites]
    for _ in range(1000):
        cluster.scheduler.advance_clock(0.01)
        assert all(gateway.machine.is_current for gateway in gateways)
    assert cluster.checker.published


@pytest.mark.parametrize("are_siblings_emptied", [False, True])
def test_ledger_that_was_paused_during_a_commit_does_not_speak_for_its_siblings(are_siblings_emptied):
    cluster = RecordingCluster(ledger_count=3)
    siblings = cluster.config.list_ledgers("base")[1:]
    stop_sites(cluster, "main", "archive")
    cluster.ledgers[BASE].pause_process()
    for source in cluster.config.nodes:
        cluster.network.add_filter(source=source, destination=BASE)
    publish_with_partner(cluster, "base")
    stop_sites(cluster, "summit")
    for process in (*map(cluster.ledgers.get, siblings), cluster.gateways[BASE_GATEWAY]):
        process.crash_process()
    cluster.scheduler.advance_clock(3.0)
    cluster.network.filters.clear()
    for name in siblings if are_siblings_emptied else ():
        cluster.lose_disk(name)
    cluster.ledgers[BASE].resume_process()
    start_sites(cluster, "main")
    attest_sites(cluster, MAIN_GATEWAY, "base", "main")
    assert_never_current(cluster, MAIN_GATEWAY)
    assert not cluster.gateways[MAIN_GATEWAY].machine.committed_sequences


def make_records_read_only(monkeypatch, cluster, *names):
    for name in names:
        monkeypatch.setattr(cluster.ledgers[name].membership_records, "store_record", lambda *_: False)


@pytest.mark.parametrize("is_writable_again", [False, True])
def test_ledger_with_a_read_only_record_casts_no_vote_that_a_loss_would_hide(monkeypatch, is_writable_again):
    cluster = RecordingCluster()
    make_records_read_only(monkeypatch, cluster, BASE)
    stop_sites(cluster, "main", "archive")
    cluster.submit_image_once(Partner.STANDBY)
    cluster.scheduler.advance_clock(15.0)
    stop_sites(cluster, "summit", "base")
    if is_writable_again:
        monkeypatch.undo()
    cluster.lose_disk(BASE)
    start_sites(cluster, "main")
    attest_sites(cluster, MAIN_GATEWAY, "base", "main")
    assert not list_false_claims(cluster, MAIN_GATEWAY, 5.0)


@pytest.mark.parametrize(
    ("site", "ledger_count", "read_only_count"),
    [("base", 1, 1), ("base", 3, 1), ("base", 3, 2), ("main", 1, 1)],
)
def test_images_commit_without_the_ledgers_whose_record_is_read_only(
    monkeypatch, site, ledger_count, read_only_count
):
    cluster = RecordingCluster(ledger_count=ledger_count)
    make_records_read_only(monkeypatch, cluster, *cluster.config.list_ledgers(site)[:read_only_count])
    cluster.submit_image_once(Partner.STANDBY if site == "base" else Partner.PRIMARY)
    cluster.wait_until(lambda: cluster.checker.published, "the first batch", 20)
    cluster.submit_image_once()
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the second batch", 6)


def test_abstaining_ledger_reports_failing_storage(monkeypatch):
    def list_problem_kinds():
        status = get_site_status(cluster.ledgers[BASE].machine, cluster.scheduler.now)
        return [problem.kind for problem in find_site_problems(cluster.config, status)]

    cluster = RecordingCluster(Scope.SYSTEM)
    make_records_read_only(monkeypatch, cluster, BASE)
    cluster.submit_object()
    cluster.wait_until(lambda: cluster.checker.published, "the batch", 20)
    assert ProblemKind.STORAGE_FAILING in list_problem_kinds()
    monkeypatch.undo()
    cluster.scheduler.advance_clock(10.0)
    assert ProblemKind.STORAGE_FAILING not in list_problem_kinds()


@pytest.mark.parametrize("ledger", [BASE, SUMMIT])
def test_image_waits_for_a_read_only_record_with_a_reason_until_it_is_writable(monkeypatch, ledger):
    cluster = RecordingCluster(Scope.SYSTEM)
    make_records_read_only(monkeypatch, cluster, ledger)
    cluster.cut_links(*OCEAN_LINKS)
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(15.0)
    for name in (BASE, SUMMIT):
        waits = get_site_status(cluster.ledgers[name].machine, cluster.scheduler.now).commit_waits
        assert f"{ledger} can write credentials/membership/" in waits[image_id]
    monkeypatch.undo()
    cluster.wait_until(lambda: cluster.checker.published, "the batch", 20)


def test_ledger_without_a_record_votes_in_a_read_only_directory(monkeypatch):
    cluster = RecordingCluster()
    cluster.ledgers[BASE].membership_records.records.clear()
    make_records_read_only(monkeypatch, cluster, BASE)
    cluster.restart_ledger(BASE)
    cluster.wait_for_recovery(BASE)
    publish_with_partner(cluster, "base")


def test_only_the_gateway_that_gets_new_batches_has_partial_evidence():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.ledgers[SUMMIT].membership_records.records.clear()
    cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(5.0)
    assert_never_current(cluster, BASE_GATEWAY)
    cluster.publish_image([BASE_GATEWAY])
    base, main = (cluster.gateways[name].machine for name in (BASE_GATEWAY, MAIN_GATEWAY))
    assert base.evidence.partial_expiry_time > cluster.scheduler.now > main.evidence.partial_expiry_time
    stop_sites(cluster, "summit")
    cluster.scheduler.advance_clock(1.0)
    assert base.evidence.partial_expiry_time < cluster.scheduler.now


def test_active_ledger_reports_a_value_that_only_its_siblings_have_accepted():
    cluster = RecordingCluster(ledger_count=3, has_bypass=True)
    names = [name for name, node in cluster.config.nodes.items() if node.site != "main"]
    for source in cluster.config.list_ledgers("main"):
        for name in names:
            cluster.network.add_filter(
                *COMMIT_ANNOUNCEMENTS, BatchAdvertisement, source=source, destination=name
            )
    for name in names:
        cluster.network.add_filter(source=MAIN_GATEWAY, destination=name)
    requests = cluster.network.add_filter(VoteRequest, destination=SUMMIT)
    cluster.submit_image_once(Partner.PRIMARY)
    cluster.wait_until(lambda: cluster.gateways[MAIN_GATEWAY].batches.sequences, "the batch")
    assert not cluster.ledgers[SUMMIT]._stores[0].registers
    cluster.network.filters.remove(requests)
    stop_sites(cluster, "main")
    assert not list_false_claims(cluster, BASE_GATEWAY, 15.0)


@pytest.mark.parametrize("fault", ["lost_disk", "replaced_value"])
def test_summit_that_forgets_an_accepted_value_makes_no_gateway_current(fault):
    cluster = RecordingCluster(has_bypass=True)
    for destination in (SUMMIT, MAIN, "archive-ledger", MAIN_GATEWAY):
        cluster.network.add_filter(
            *COMMIT_ANNOUNCEMENTS, BatchAdvertisement, source=BASE, destination=destination
        )
    image_id = cluster.submit_image_once(Partner.STANDBY).key.object_id
    cluster.wait_until(lambda: cluster.gateways[BASE_GATEWAY].batches.sequences, "the batch")
    cluster.network.add_filter(AcceptReply, source=SUMMIT, destination=MAIN)
    stop_sites(cluster, "base")
    if fault == "lost_disk":
        cluster.lose_disk(SUMMIT)
    else:
        disk = cluster.ledgers[SUMMIT].disk
        cluster.wait_until(lambda: disk.registers[image_id].accepted_ballot.site == "main", "the next ballot")
        cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(0.1)
    assert_never_current(cluster, MAIN_GATEWAY)
    cluster.network.filters.clear()
    start_sites(cluster, "base")
    assert not list_false_claims(cluster, MAIN_GATEWAY, 12.0)


def test_proposer_that_crashed_before_it_stored_its_batch_makes_no_gateway_current(monkeypatch):
    """K495. Its next process has only the accepted value, and cannot commit that without the summit."""
    cluster = RecordingCluster(has_bypass=True)
    monkeypatch.setattr(cluster.ledgers[BASE].batches, "commit", lambda: None)
    announcements = [
        cluster.network.add_filter(
            *COMMIT_ANNOUNCEMENTS, BatchAdvertisement, source=BASE, destination=destination
        )
        for destination in (SUMMIT, MAIN, "archive-ledger", MAIN_GATEWAY)
    ]
    cluster.submit_image_once(Partner.STANDBY)
    cluster.wait_until(lambda: cluster.gateways[BASE_GATEWAY].batches.sequences, "the batch")
    votes = cluster.network.add_filter(AcceptReply, source=SUMMIT)
    stop_sites(cluster, "base")
    cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(5.0)
    for announcement in announcements:
        cluster.network.filters.remove(announcement)
    cluster.network.add_filter(BatchAdvertisement, source=BASE_GATEWAY, destination=MAIN_GATEWAY)
    start_sites(cluster, "base")
    assert_never_current(cluster, MAIN_GATEWAY)
    cluster.network.filters.remove(votes)
    assert not list_false_claims(cluster, MAIN_GATEWAY, 20.0)


@pytest.mark.parametrize("site", ["base", "main"])
def test_siblings_of_a_failed_proposer_make_no_gateway_current_without_its_batch(site):
    """K296. The proposer has served the batch, and the summit is absent."""
    cluster = RecordingCluster(ledger_counts={site: 3})
    proposer = cluster.config.list_ledgers(site)[0]
    for ledger in cluster.ledgers:
        cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS, source=proposer, destination=ledger)
    cluster.submit_image_once(Partner.STANDBY if site == "base" else Partner.PRIMARY)
    cluster.wait_for_commit()
    cluster.ledgers[proposer].crash_process()
    stop_sites(cluster, "summit")
    cluster.advance_past_failover()
    (other_site,) = GATEWAYS.keys() - {site}
    gateway = cluster.gateways[GATEWAYS[other_site]]
    assert not gateway.batches.sequences
    assert_never_current(cluster, GATEWAYS[other_site])
    start_sites(cluster, "summit")
    cluster.wait_until(lambda: gateway.machine.is_current and gateway.batches.sequences, "the batch")


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_voters_that_have_all_lost_their_disks_copy_the_batches_of_the_archive(monkeypatch, ledger_count):
    """K852. The batches arrive later than the manifests and the files."""
    cluster = RecordingCluster(Scope.SYSTEM, ledger_counts={"base": ledger_count})
    image_ids = [cluster.submit_object().key.object_id for _ in range(3)]
    cluster.wait_for_convergence()
    monkeypatch.setattr(cluster.checker, "_check_batch_copies", lambda header: None)  # It assumes the budget.
    transfers = cluster.network.add_filter(BatchTransfer)
    processes = [item for site in ("summit", *GATEWAYS) for item in cluster.list_site_processes(site)]
    for process in processes:
        process.replace_disk(None)
    cluster.sent.clear()
    start_sites(cluster, "summit", *GATEWAYS)
    cluster.scheduler.advance_clock(30.0)
    assert len(cluster.ledgers[BASE].machine.images.open_images) == len(image_ids)
    assert not cluster.list_messages(AcceptRequest)
    cluster.network.filters.remove(transfers)
    cluster.wait_until(lambda: all(map(cluster.ledgers[BASE].batches.find_header, image_ids)), "the batches")
