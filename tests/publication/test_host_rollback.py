"""A summit host that returns to a snapshot, and the waits that protect against it. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.status import get_object_status, get_site_status
from polaris_relay.model.partner import Partner, decode_incarnations, decode_partner, encode_token
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.protocol.flow_control import ImageWindow
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import Ballot, Origin, PrepareReply, PrepareRequest
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.counterexamples import commit_in_group
from polaris_relay.testbed.simulation.ledger_process import create_token
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster
from tests.simulation.test_rival_sidecar import create_exposures, empty_isolated_summit

GATEWAYS = {"base": BASE_GATEWAY, "main": MAIN_GATEWAY}
SITE_ORDERS = [("base", "main"), ("main", "base")]


def stop_ledgers(cluster, site):
    for name in cluster.config.list_ledgers(site):
        cluster.ledgers[name].crash_process()


def start_ledgers(cluster, site):
    for name in cluster.config.list_ledgers(site):
        cluster.ledgers[name].start_process()


def restart_summit(cluster):
    stop_ledgers(cluster, "summit")
    start_ledgers(cluster, "summit")


def get_waiting_reason(cluster, submission, ledger=SUMMIT):
    core = cluster.ledgers[ledger].machine
    return get_object_status(core, submission.key, cluster.scheduler.now).waiting_reason


@pytest.mark.parametrize("ledger_count", [1, 3])
@pytest.mark.parametrize(("first", "second"), SITE_ORDERS)
def test_restored_summit_gives_an_old_image_no_second_batch_and_commits_a_new_one(
    first, second, ledger_count
):
    cluster = RecordingCluster(ledger_counts={"summit": ledger_count})
    stop_ledgers(cluster, "archive")
    cluster.connect_only()
    cluster.submit_image_once(Partner.STANDBY)
    cluster.scheduler.advance_clock(0.5)
    for ledger in cluster.camera.ledgers:
        ledger.take_snapshot()
    stop_ledgers(cluster, second)
    cluster.network.filters.clear()
    cluster.wait_for_commit()
    stop_ledgers(cluster, first)
    cluster.roll_back_hosts(*cluster.config.list_ledgers("summit"))
    start_ledgers(cluster, second)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.ledgers[f"{second}-ledger"].batches.sequences
    assert cluster.publish_image([GATEWAYS[second]])[1] < 3.0
    for site in (first, "archive"):
        start_ledgers(cluster, site)
    cluster.camera.submit_until_finished(cluster.camera.submissions[0])
    cluster.wait_for_convergence()


@pytest.mark.parametrize(("present_site", "absent_site"), SITE_ORDERS)
def test_status_names_the_wait_and_the_command_that_ends_it(present_site, absent_site):
    cluster = RecordingCluster(Scope.SYSTEM)
    stop_ledgers(cluster, absent_site)
    cluster.connect_only()
    submission = cluster.submit_object()
    cluster.advance_past_failover()
    restart_summit(cluster)
    cluster.network.filters.clear()
    cluster.scheduler.advance_clock(15.0)
    reason = get_waiting_reason(cluster, submission)
    assert f"has read the votes of {absent_site}" in reason and "`polaris attest --yes`" in reason
    waits = get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now).commit_waits
    assert "`polaris attest --yes`" in waits[submission.key.object_id]
    cluster.wait_for_attestation()
    batches = cluster.gateways[GATEWAYS[present_site]].batches
    cluster.wait_until(lambda: batches.sequences, "the batch", timeout_s=5.0)


def test_every_ledger_names_the_command_although_only_its_siblings_have_restarted():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_counts={"summit": 3})
    cluster.cut_links(*OCEAN_LINKS)
    for name in cluster.config.list_ledgers("summit")[1:]:
        cluster.restart_ledger(name)
    cluster.camera.resubmit_object(submission := cluster.camera.create_submission())
    cluster.advance_past_failover()
    for name in (*cluster.config.list_ledgers("summit"), BASE):
        assert "`polaris attest --yes`" in get_waiting_reason(cluster, submission, name)


def test_waiting_images_do_not_keep_the_credits_that_a_new_image_needs(monkeypatch):
    monkeypatch.setattr(ImageWindow, "has_room", lambda window, instrument: not window.load)
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    restart_summit(cluster)
    for _ in range(3):
        cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.advance_past_failover()
    assert cluster.publish_image([BASE_GATEWAY])[1] < 5.0
    assert len(cluster.checker.published) == 1


def test_attestation_ends_with_the_process():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    for image_count in (1, 2):
        restart_summit(cluster)
        cluster.camera.resubmit_object(cluster.camera.create_submission())
        cluster.wait_for_attestation()
        cluster.scheduler.advance_clock(5.0)
        assert len(cluster.checker.published) == image_count


def test_ledger_with_a_new_log_refuses_an_attestation_of_its_disks_and_status_suggests_that_of_new_ids():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.replace_dead_hosts(SUMMIT)
    submission = cluster.submit_object()
    cluster.advance_past_failover()
    assert cluster.ledgers[SUMMIT].machine.publisher.vote_log.attest_disks() == ["main"]
    cluster.scheduler.advance_clock(15.0)
    reason = get_waiting_reason(cluster, submission)
    assert not cluster.checker.published
    assert "`polaris attest --yes`" not in reason and "`polaris attest --new-ids --yes`" in reason


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_attestation_of_new_ids_releases_only_the_images_of_the_running_summit(ledger_count):
    """K63."""
    cluster = RecordingCluster(Scope.SYSTEM, ledger_counts={"summit": ledger_count})
    cluster.cut_links(*OCEAN_LINKS)
    results = cluster.network.add_filter(ProcessResults)
    cluster.submit_object()
    cluster.advance_past_failover()
    cluster.replace_dead_hosts(*cluster.config.list_ledgers("summit"))
    cluster.advance_past_failover()
    cluster.network.filters.remove(results)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    expected_ids = {cluster.submit_object().key.object_id}
    cluster.scheduler.advance_clock(15.0)
    assert not cluster.checker.published
    for ledger in cluster.camera.ledgers:
        ledger.machine.publisher.attest_new_ids()
    expected_ids.add(cluster.submit_object().key.object_id)
    cluster.scheduler.advance_clock(20.0)
    assert cluster.checker.published.keys() == expected_ids
    for name in cluster.config.list_ledgers("summit"):
        cluster.restart_ledger(name)
    cluster.advance_past_failover()
    cluster.submit_object()
    cluster.scheduler.advance_clock(20.0)
    assert cluster.checker.published.keys() == expected_ids


def test_restart_of_one_of_three_ledgers_delays_no_image():
    cluster = RecordingCluster(ledger_counts={"summit": 3})
    cluster.cut_links(*OCEAN_LINKS)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.restart_ledger("summit-ledger-1")
    cluster.wait_until(lambda: cluster.checker.published, "the batch", timeout_s=3.0)


@pytest.mark.parametrize("is_restarted_before_the_image", [False, True])
def test_late_file_is_as_fresh_as_its_image(is_restarted_before_the_image):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=3.0)
    cluster.cut_links(*OCEAN_LINKS)
    if is_restarted_before_the_image:
        restart_summit(cluster)
        cluster.advance_past_failover()
    cluster.camera.stalled_names.add("D1.fits")
    cluster.submit_object()
    cluster.wait_for_commit()
    if not is_restarted_before_the_image:
        restart_summit(cluster)
    cluster.camera.stalled_names.clear()
    if not is_restarted_before_the_image:
        cluster.wait_for_attestation()
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the supplementary image", 15.0)


def test_rival_image_has_the_token_of_the_committed_exposure():
    cluster, first, second = create_exposures()
    cluster.camera.submit_until_finished(first)
    cluster.wait_for_commit()
    first.is_finished = True
    empty_isolated_summit(cluster)
    for _ in range(20):
        cluster.camera.submit_once(second)
        cluster.scheduler.advance_clock(1.0)
    cluster.network.filters.clear()
    cluster.network.cuts.clear()
    cluster.update_topology()
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the rival image")
    cluster.advance_past_failover()
    batches = cluster.ledgers[BASE].disk.batches.values()
    assert first.token != second.token
    assert [batch.manifest.incarnations for batch in batches] == [decode_incarnations(first.token)] * 2


def test_manifest_with_an_older_token_keeps_a_newer_token_from_making_its_id_fresh():
    """Two watchers declare files of one exposure, one before the rollback and one after it."""
    cluster = RecordingCluster()
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    first = cluster._get_published_batch().manifest
    cluster.roll_back_hosts(SUMMIT)
    incarnations = decode_incarnations(create_token(cluster.camera.ledgers, Partner.STANDBY))
    second = replace(first, sequence=SequenceNumber(1, 0), partner=Partner.STANDBY, incarnations=incarnations)
    cluster.ledgers[BASE].receive_message(
        Envelope(SUMMIT, ManifestDelivery(second, 0.0), cluster.scheduler.now)
    )
    cluster.run_group(SUMMIT, BASE)
    assert cluster.list_messages(PrepareRequest)[-1][0] == BASE
    assert not cluster.ledgers[BASE].batches.sequences


def test_main_votes_in_a_ballot_of_all_three_sites_from_release_0_6():
    cluster = RecordingCluster()
    origin = Origin(BASE, bytes(16), 0, 1, {})
    request = PrepareRequest(origin, 1, None, "image", Ballot(1, "base", bytes(16)))
    cluster.ledgers[MAIN].receive_message(Envelope(BASE, request, cluster.scheduler.now))
    cluster.scheduler.advance_clock(0.1)
    assert [source for source, _ in cluster.list_messages(PrepareReply)] == [MAIN]


@pytest.mark.parametrize("sibling_count", [0, 1, 2])
def test_token_names_its_partner_and_each_incarnation(sibling_count):
    issuer, *siblings = (bytes([index]) * 16 for index in range(1 + sibling_count))
    token = encode_token(issuer, Partner.PRIMARY, siblings)
    assert (decode_partner(token), decode_incarnations(token)) == (Partner.PRIMARY, (issuer, *siblings))
    assert not decode_incarnations(token[:-1])
