"""Restarts, dead hosts and the choice of the partner while a site is unreachable. All times are virtual."""

import msgspec
import pytest

from polaris_relay.ledger.status import get_object_status, get_site_status
from polaris_relay.model.partner import Partner, decode_partner, encode_token
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    AcceptRequest,
    Ballot,
    BatchTransfer,
    CatchUpReply,
    CatchUpRequest,
    Register,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster


def submit_images(cluster, image_count=3):
    submissions = [cluster.submit_object() for _ in range(image_count)]
    cluster.advance_past_failover()
    assert not cluster.checker.published
    return submissions


def wait_for_batches(cluster, timeout_s=60.0):
    images = [item.key.object_id for item in cluster.camera.submissions if item.key.kind == "image"]
    batches = cluster.gateways[BASE_GATEWAY].batches
    cluster.wait_until(lambda: all(map(batches.find_header, images)), "the batches", timeout_s)


def get_partner(cluster):
    return decode_partner(cluster.ledgers[SUMMIT].machine.publisher.issue_token(cluster.scheduler.now))


def get_waiting_reason(cluster, ledger, submission):
    core = cluster.ledgers[ledger].machine
    return get_object_status(core, submission.key, cluster.scheduler.now).waiting_reason


@pytest.mark.parametrize("loses_disk", [False, True])
def test_images_read_out_while_base_is_down_commit_when_it_returns(loses_disk):
    cluster = RecordingCluster(Scope.SYSTEM)
    for process in cluster.list_site_processes("main"):
        process.crash_process()
    cluster.advance_past_failover()
    cluster.ledgers[BASE].crash_process()
    submit_images(cluster)
    (cluster.lose_disk if loses_disk else cluster.restart_ledger)(BASE)
    wait_for_batches(cluster)
    assert cluster.ledgers[BASE].machine.publisher.unrecovered_sites == ["main"]


@pytest.mark.parametrize("relay_count", [1, 2])
def test_backlog_commits_after_a_restart_of_the_summit_ledger_and_an_attestation(relay_count):
    cluster = RecordingCluster(Scope.SYSTEM, relay_count=relay_count)
    cluster.cut_links(*OCEAN_LINKS, "summit-base")
    cluster.advance_past_failover()
    submit_images(cluster)
    cluster.restart_ledger(SUMMIT)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.wait_for_attestation()
    wait_for_batches(cluster)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("late_ledgers", "has_dead_hosts", "must_commit_early_image"),
    [
        (("summit-ledger-1", "summit-ledger-2"), False, False),
        (("summit-ledger-1", "summit-ledger-2"), True, False),
        (("base-ledger-1", "base-ledger-2"), False, True),
        (("base-ledger-1", "base-ledger-2"), True, True),
        (("summit-ledger", "summit-ledger-1", BASE, "base-ledger-2"), False, False),
        (("summit-ledger", "summit-ledger-1", BASE, "base-ledger-2"), True, True),
    ],
)
def test_new_images_commit_after_a_power_cut_in_an_ocean_outage_and_old_ones_after_an_attestation(
    late_ledgers, has_dead_hosts, must_commit_early_image
):
    """The early image waits only if its token was issued before most summit ledgers had started."""
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3, relay_count=3)
    accepts = cluster.network.add_filter(AcceptRequest)
    submit_images(cluster)
    for ledger in ("summit-ledger-2", BASE, MAIN) if has_dead_hosts else ():
        cluster.ledgers[ledger].destroy_host()
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    processes = [*cluster.list_site_processes("summit"), *cluster.list_site_processes("base")]
    for process in processes:
        process.crash_process()
    cluster.advance_past_failover()
    cluster.network.filters.remove(accepts)
    for process in processes:
        cluster.scheduler.call_later(8.0 if process.name in late_ledgers else 0.0, process.start_process)
    cluster.scheduler.advance_clock(0.01)
    early = cluster.submit_object()
    cluster.scheduler.advance_clock(8.09)
    image_ids = {item.key.object_id for item in [cluster.submit_object(), *[early] * must_commit_early_image]}
    batches = cluster.gateways[BASE_GATEWAY].batches
    cluster.wait_until(lambda: all(map(batches.find_header, image_ids)), "the batches", 6.9)
    assert cluster.checker.published.keys() == image_ids
    if not must_commit_early_image:
        cluster.scheduler.advance_clock(10.0)
        ledgers = [ledger.name for ledger in cluster.camera.ledgers if ledger.is_responsive]
        assert any("polaris attest" in (get_waiting_reason(cluster, name, early) or "") for name in ledgers)
    cluster.wait_for_attestation()
    wait_for_batches(cluster, timeout_s=15.0)


def test_emptied_ledger_votes_before_it_has_copied_the_history():
    cluster = RecordingCluster()
    cluster.publish_image()
    cluster.wait_for_convergence()
    cluster.network.add_filter(BatchTransfer, destination=BASE)
    cluster.lose_disk(BASE)
    assert cluster.publish_image()[1] < 2.0
    assert not cluster.ledgers[BASE].batches.find_header("image-0")
    assert not cluster.ledgers[BASE].machine.publisher.is_recovered


@pytest.mark.parametrize(("site", "is_replaced"), [("summit", False), ("summit", True), ("base", True)])
def test_rebuilt_site_commits_a_waiting_image_while_each_other_site_has_a_dead_host(site, is_replaced):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    results = cluster.network.add_filter(ProcessResults)
    submit_images(cluster, 1)
    cluster.cut_links(*OCEAN_LINKS)
    for process in cluster.list_site_processes(site):
        process.replace_disk(None)
    for ledger in {SUMMIT, BASE, MAIN} - {f"{site}-ledger"}:
        cluster.ledgers[ledger].destroy_host()
    cluster.network.filters.remove(results)
    cluster.advance_past_failover()
    if is_replaced:
        cluster.replace_dead_hosts(*cluster.config.list_ledgers(site))
    for process in cluster.list_site_processes(site):
        process.start_process()
    if site == "summit":  # It has lost its votes, and `main` may have committed the ID.
        cluster.scheduler.advance_clock(15.0)
        assert not cluster.checker.published
        cluster.cut_links()
    wait_for_batches(cluster, timeout_s=15.0)


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_full_disks_at_the_summit_and_base_do_not_stop_votes(ledger_count):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=ledger_count)
    cluster.cut_links(*OCEAN_LINKS)
    results = cluster.network.add_filter(ProcessResults)
    for ledger in cluster.config.list_ledgers("base"):
        cluster.ledgers[ledger].set_disk_full(True)
    for _ in range(3):
        submit_images(cluster, 1)
    for ledger in cluster.config.list_ledgers("summit"):
        cluster.ledgers[ledger].set_disk_full(True)
    cluster.network.filters.remove(results)
    wait_for_batches(cluster, timeout_s=5.0)
    assert not cluster.ledgers[BASE].disk.batches and len(cluster.ledgers[BASE].disk.registers) == 3


@pytest.mark.parametrize("fault", ["crash", "sync"])
def test_new_images_name_main_while_most_ledgers_of_base_cannot_vote(fault):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    failed = [cluster.ledgers[name] for name in cluster.config.list_ledgers("base")[:2]]
    for ledger, expected in zip(failed, (Partner.STANDBY, Partner.PRIMARY), strict=True):
        ledger.disk.fails_sync = fault == "sync"
        if fault == "crash":
            ledger.crash_process()
        cluster.advance_past_failover()
        assert get_partner(cluster) is expected
    assert cluster.publish_image([MAIN_GATEWAY])[1] < 3.0
    for ledger in failed:
        ledger.disk.fails_sync = False
        ledger.start_process()
    cluster.scheduler.advance_clock(1.0)
    assert get_partner(cluster) is Partner.STANDBY


def test_summit_ledger_names_base_until_it_has_run_for_the_link_timeout():
    cluster = RecordingCluster()
    cluster.ledgers[BASE].crash_process()
    cluster.restart_ledger(SUMMIT)
    cluster.scheduler.advance_clock(1.9)
    assert get_partner(cluster) is Partner.STANDBY
    cluster.scheduler.advance_clock(0.6)
    assert get_partner(cluster) is Partner.PRIMARY
    cluster.ledgers[MAIN].crash_process()
    cluster.advance_past_failover()
    assert get_partner(cluster) is Partner.STANDBY


def test_status_names_the_partner_the_cause_and_the_remedy():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    for ledger in cluster.config.list_ledgers("base")[1:]:
        cluster.ledgers[ledger].crash_process()
    (submission,) = submit_images(cluster, 1)
    for ledger in (SUMMIT, BASE, MAIN):
        reason = get_waiting_reason(cluster, ledger, submission)
        assert "its partner is base; it waits for a majority of the ledgers of base" in reason
        assert "start base-ledger-1, base-ledger-2" in reason and "`polaris hosts replace" in reason
        assert get_site_status(
            cluster.ledgers[ledger].machine, cluster.scheduler.now
        ).commit_waits.keys() == {"image-1"}
    cluster.lose_disk("base-ledger-1")
    wait_for_batches(cluster)
    cluster.scheduler.advance_clock(1.0)
    assert get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now).commit_waits == {}


def test_image_without_a_token_commits_at_once_with_base_in_an_ocean_outage():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    wait_for_batches(cluster, timeout_s=5.0)
    cluster.cut_links()
    cluster.wait_for_convergence()


@pytest.mark.parametrize("size", [0, 15, 16, 18, 34, 65, 4097])
def test_older_or_malformed_token_names_no_partner(size):
    assert decode_partner(b"\x04" * size) is None
    assert [decode_partner(bytes(16) + bytes([flags])) for flags in range(4)] == [None] * 4
    assert [decode_partner(encode_token(bytes(16), partner)) for partner in Partner] == list(Partner)


@pytest.mark.parametrize("stamp_fields", [[], [{"base": bytes(16)}]], ids=["0.3", "0.4"])
def test_register_of_an_earlier_release_opens(stamp_fields):
    ballot = Ballot(3, "main", bytes(16))
    fields = ["image-0", ballot, None, None, None, *stamp_fields]
    record = encode_record(msgspec.to_builtins(fields, builtin_types=[bytes]))
    assert decode_record(record, Register) == Register("image-0", ballot)


def test_backlog_that_names_base_commits_with_main_when_only_the_bypass_returns():
    cluster = RecordingCluster(Scope.SYSTEM, has_bypass=True)
    cluster.cut_links("summit-base", "summit-main")
    for process in cluster.list_site_processes("base"):
        process.crash_process()
    submit_images(cluster)
    cluster.cut_links()
    cluster.wait_until(lambda: len(cluster.checker.published) == 3, "the batches", timeout_s=50.0)


@pytest.mark.parametrize("is_summit_restarted", [False, True])
@pytest.mark.parametrize(("partner", "ledger"), [(Partner.STANDBY, BASE), (Partner.PRIMARY, MAIN)])
def test_other_site_finishes_the_ballot_of_a_dead_partner(partner, ledger, is_summit_restarted):
    cluster = RecordingCluster()
    cluster.network.add_filter(AcceptReply, destination=ledger)
    image_id = cluster.submit_image_once(partner).key.object_id
    cluster.advance_past_failover()
    expected_header = cluster.ledgers[SUMMIT].disk.registers[image_id].accepted.header
    cluster.ledgers[ledger].crash_process()
    if is_summit_restarted:  # Its disk may have been rolled back, so only the partner knows its last vote.
        cluster.restart_ledger(SUMMIT)
        cluster.scheduler.advance_clock(30.0)
        assert not cluster.checker.published
        cluster.ledgers[ledger].start_process()
    cluster.wait_until(lambda: cluster.checker.published, "the batch", timeout_s=20.0)
    assert cluster.checker.published == {image_id: expected_header}


@pytest.mark.parametrize("ledger_count", [1, 3])
@pytest.mark.parametrize("absent_site", ["base", "main"])
def test_resubmitted_image_commits_without_the_absent_site(absent_site, ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    for process in cluster.list_site_processes(absent_site):
        process.crash_process()
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_until(lambda: cluster.checker.published, "the batch", timeout_s=15.0)


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("ledger_count", [1, 3])
def test_resubmitted_image_commits_after_base_has_lost_its_disks_in_an_ocean_outage(
    ledger_count, is_replaced
):
    cluster = RecordingCluster(ledger_count=ledger_count)
    cluster.publish_image()
    cluster.cut_links(*OCEAN_LINKS)
    for name in cluster.config.list_ledgers("base"):
        cluster.lose_disk(name)
    if is_replaced:
        cluster.replace_dead_hosts(*cluster.config.list_ledgers("base"))
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the batch", 15.0)


@pytest.mark.parametrize("is_inbound_cut", [False, True])
@pytest.mark.parametrize(("partner", "ledger"), [(Partner.STANDBY, BASE), (Partner.PRIMARY, MAIN)])
def test_image_commits_during_a_one_way_cut_between_its_partner_and_the_summit(
    partner, ledger, is_inbound_cut
):
    cluster = RecordingCluster()
    source, destination = (SUMMIT, ledger) if is_inbound_cut else (ledger, SUMMIT)
    cluster.network.add_filter(source=source, destination=destination)
    cluster.submit_image_once(partner)
    cluster.wait_until(lambda: cluster.checker.published, "the batch", timeout_s=20.0)


def test_both_of_two_replacements_join_if_only_one_request_finds_the_other_joining():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    absent, first, second = cluster.config.list_ledgers("base")
    cluster.network.add_filter(CatchUpRequest, CatchUpReply, source=absent)
    requests = cluster.network.add_filter(CatchUpRequest, source=second, destination=first)
    cluster.replace_dead_hosts(absent, first, second)
    cluster.scheduler.advance_clock(5.0)
    cluster.network.release_filter(requests)

    def has_joined(name):
        facts = cluster.ledgers[name].membership_records.list_facts(name)
        return sum(fact.startswith("joined-") for fact in facts) == 2

    assert has_joined(first)
    cluster.wait_until(lambda: has_joined(second), "the second ledger's joins", 30.0)
