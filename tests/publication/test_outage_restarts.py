"""Restarts while main is unreachable, so that no single ledger can recover. All times are virtual."""

import msgspec
import pytest

from polaris_relay.model.custody_messages import ManifestDelivery
from polaris_relay.model.network import Envelope
from polaris_relay.model.publication_messages import Accept, Ballot, Prepare, Register, VoterHeartbeat
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.publication.stamps import TokenFlag, create_token_stamp, has_flag
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster


def submit_images(cluster, image_count=3):
    for _ in range(image_count):
        cluster.submit_object()
    cluster.advance_past_failover()
    assert not cluster.checker.published


def wait_for_batches(cluster):
    images = [item.key.object_id for item in cluster.camera.submissions if item.key.kind == "image"]
    batches = cluster.gateways[BASE_GATEWAY].batches
    cluster.wait_until(lambda: all(map(batches.find_header, images)), "the batches")


@pytest.mark.parametrize("loses_disk", [False, True])
def test_images_read_out_while_base_is_down_commit_when_it_returns(loses_disk):
    cluster = RecordingCluster(Scope.SYSTEM)
    for process in cluster.list_site_processes("main"):
        process.crash_process()
    cluster.advance_past_failover()
    cluster.ledgers[BASE].crash_process()
    submit_images(cluster)
    assert (
        cluster.ledgers["archive-ledger"].disk.manifests.keys()
        == cluster.ledgers[SUMMIT].disk.manifests.keys()
    )
    (cluster.lose_disk if loses_disk else cluster.restart_ledger)(BASE)
    wait_for_batches(cluster)
    assert not cluster.ledgers[BASE].machine.publisher.is_recovered


@pytest.mark.parametrize("relay_count", [1, 2])
def test_unsent_backlog_commits_after_a_restart_of_the_summit_ledger(relay_count):
    cluster = RecordingCluster(Scope.SYSTEM, relay_count=relay_count)
    cluster.cut_links(*OCEAN_LINKS, "summit-base")
    cluster.advance_past_failover()
    submit_images(cluster)
    cluster.restart_ledger(SUMMIT)
    cluster.cut_links(*OCEAN_LINKS)
    wait_for_batches(cluster)
    assert not cluster.ledgers[SUMMIT].machine.publisher.is_recovered


def test_image_sealed_just_after_a_silent_cut_counts_as_unsent():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    blackhole = cluster.network.add_filter(source=SUMMIT, destination=BASE)
    submit_images(cluster)
    cluster.restart_ledger(SUMMIT)
    cluster.network.filters.remove(blackhole)
    wait_for_batches(cluster)


@pytest.mark.parametrize(
    "late_ledgers",
    [
        ("summit-ledger-1", "summit-ledger-2"),
        ("base-ledger-1", "base-ledger-2"),
        ("summit-ledger", "summit-ledger-1", BASE, "base-ledger-2"),
    ],
)
def test_new_image_commits_when_ledgers_start_seconds_apart_after_a_power_cut(late_ledgers):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3, relay_count=3)
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    processes = [*cluster.list_site_processes("summit"), *cluster.list_site_processes("base")]
    for process in processes:
        process.crash_process()
    cluster.advance_past_failover()
    for process in processes:
        cluster.scheduler.call_later(8.0 if process.name in late_ledgers else 0.0, process.start_process)
    cluster.scheduler.advance_clock(0.01)
    cluster.submit_object()
    wait_for_batches(cluster)


def test_release_to_the_archive_waits_for_a_single_base_ledger_that_is_starting():
    cluster = RecordingCluster(Scope.SYSTEM)
    for process in (*cluster.list_site_processes("main"), cluster.ledgers[BASE], cluster.ledgers[SUMMIT]):
        process.crash_process()
    cluster.ledgers[SUMMIT].start_process()
    cluster.advance_past_failover()
    submit_images(cluster, 1)
    cluster.ledgers[BASE].start_process()
    wait_for_batches(cluster)


def test_stamp_survives_a_restart_so_that_an_image_commits_without_the_summit():
    cluster = RecordingCluster(ledger_count=3)
    requests = cluster.network.add_filter(Prepare)
    submit_images(cluster, 1)
    manifest = cluster.list_messages(ManifestDelivery)[0][1].message.manifest
    for process in cluster.list_site_processes("summit"):
        process.crash_process()
    for ledger in (*cluster.config.list_ledgers("base"), *cluster.config.list_ledgers("main")):
        cluster.restart_ledger(ledger)
        cluster.wait_for_recovery(ledger)
    for ledger in cluster.config.list_ledgers("main"):
        cluster.ledgers[ledger].receive_message(
            Envelope(BASE, ManifestDelivery(manifest), cluster.scheduler.now)
        )
    cluster.network.filters.remove(requests)
    wait_for_batches(cluster)


def test_image_without_a_token_commits_only_with_the_summit():
    cluster = RecordingCluster()
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_for_convergence()
    assert {outgoing.destination for _, outgoing in cluster.list_messages(Prepare | Accept)} == {SUMMIT}
    assert sorted(pair for pair in cluster.list_transfers() if MAIN in pair and "gateway" not in pair[1]) == [
        (MAIN, "archive-ledger"),
        (MAIN, SUMMIT),
    ]


def test_base_refuses_a_main_of_release_0_3_that_ignores_the_outage_token():
    cluster = RecordingCluster()
    stamp = create_token_stamp(bytes(16) + bytes([TokenFlag.OUTAGE]))
    prepare = Prepare("image-0", Ballot(1, "main", bytes(16)), stamp)
    cluster.ledgers[BASE].receive_message(Envelope(MAIN, prepare, cluster.scheduler.now))
    cluster.advance_past_failover()
    assert cluster.ledgers[BASE].disk.registers["image-0"].promised.round == 0


@pytest.mark.parametrize("is_base_upgraded", [False, True])
def test_summit_issues_an_outage_token_only_if_base_obeys_it(is_base_upgraded):
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    if not is_base_upgraded:
        cluster.network.add_filter(VoterHeartbeat, source=BASE)
        cluster.advance_past_failover()
        cluster.ledgers[SUMMIT].receive_message(
            Envelope(BASE, VoterHeartbeat(bytes(16)), cluster.scheduler.now)
        )
    incarnation_token = cluster.ledgers[SUMMIT].machine.publisher.create_incarnation_token()
    assert has_flag(create_token_stamp(incarnation_token), TokenFlag.OUTAGE) == is_base_upgraded


def test_token_of_release_0_3_lets_an_unrecovered_base_vote():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.restart_ledger(BASE)
    cluster.advance_past_failover()
    submission = cluster.camera.create_submission()
    submission.is_first, submission.token = False, cluster.ledgers[SUMMIT].machine.incarnation
    cluster.camera.submit_until_finished(submission)
    wait_for_batches(cluster)
    stamp = cluster.list_messages(ManifestDelivery)[0][1].message.stamp
    assert stamp["base"] == cluster.ledgers[BASE].machine.incarnation


@pytest.mark.parametrize("size", [0, 15, 18, 32, 4097])
def test_malformed_token_counts_as_no_token(size):
    assert create_token_stamp(b"\x01" * size) == {}


def test_register_of_release_0_3_opens_without_a_stamp():
    ballot = Ballot(3, "main", bytes(16))
    record = encode_record(msgspec.to_builtins(["image-0", ballot, None, None, None], builtin_types=[bytes]))
    assert decode_record(record, Register) == Register("image-0", ballot)
