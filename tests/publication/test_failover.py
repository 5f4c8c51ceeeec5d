import pytest

from polaris_relay.model.custody_messages import ProcessResults
from polaris_relay.model.network import LinkEstimate, NetworkView, Outbox
from polaris_relay.model.publication_messages import AcceptRequest
from polaris_relay.publication.failover import FailoverPolicy, FailoverReason
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_DELAY_S, OCEAN_LINKS, RecordingCluster


def create_replica_monitor(config):
    return ReplicaMonitor(config, BASE, bytes(16), Outbox())


def test_main_publishes_by_default_and_base_counts_its_differing_result():
    cluster = RecordingCluster()
    assert cluster.publish_image()[0] == "main"
    assert cluster.get_counters(BASE)["differing_results"] == 1
    assert cluster.get_counters(MAIN)["differing_results"] == 0


def test_both_sites_have_the_batch_one_round_trip_after_the_last_result():
    cluster = RecordingCluster()
    results = cluster.network.add_filter(ProcessResults, destination=MAIN)
    cluster.scheduler.call_later(1.0, cluster.network.release_filter, results)
    site, latency_s = cluster.publish_image()
    assert site == "main"
    assert latency_s - 1.0 == pytest.approx(2 * OCEAN_DELAY_S, abs=0.025)


def test_base_proposes_at_the_threshold_and_not_before_when_main_has_no_result():
    cluster = RecordingCluster()
    cluster.network.add_filter(ProcessResults, destination=MAIN)
    cluster.submit_object()
    cluster.scheduler.advance_clock(2.9)
    assert not cluster.list_messages(AcceptRequest)
    cluster.scheduler.advance_clock(0.2)
    assert cluster.checker.published["image-0"].summary.processing_site == "base"
    assert cluster.get_counters(BASE)["failovers_timeout"] == 1


def test_base_does_not_wait_during_the_hold_down_and_main_publishes_after_it():
    cluster = RecordingCluster()
    results = cluster.network.add_filter(ProcessResults, destination=MAIN)
    assert cluster.publish_image()[0] == "base"
    cluster.scheduler.advance_clock(8.0)
    site, latency_s = cluster.publish_image()
    assert site == "base" and latency_s < 1.0
    assert cluster.get_counters(BASE)["failovers_recent_timeout"] == 1
    cluster.network.release_filter(results)
    cluster.scheduler.advance_clock(4.0)
    assert cluster.publish_image()[0] == "main"


@pytest.mark.parametrize(("main_delay_s", "expected_site"), [(4.5, "main"), (60.0, "base")])
def test_image_that_is_slow_at_both_sites_fails_over_only_if_main_is_much_slower(main_delay_s, expected_site):
    cluster = RecordingCluster()
    for ledger, delay_s in ((BASE, 3.5), (MAIN, main_delay_s)):
        results = cluster.network.add_filter(ProcessResults, destination=ledger)
        cluster.scheduler.call_later(delay_s, cluster.network.release_filter, results)
    site, latency_s = cluster.publish_image()
    assert site == expected_site and latency_s < 7.5


@pytest.mark.parametrize(("image_bytes", "expected_s"), [(60_000_000, 3.0), (6_000_000_000, 10.8)])
def test_default_threshold_follows_the_size_of_the_image(image_bytes, expected_s):
    config = RecordingCluster().config
    policy = FailoverPolicy(config, create_replica_monitor(config))
    deadline = policy.compute_deadline(0.0, 0.0, 0.0, image_bytes)
    assert policy.extend_deadline(deadline, image_bytes, 0.0, result_time=1.0) == pytest.approx(expected_s)
    assert policy.extend_deadline(deadline, image_bytes, 0.0, None) == pytest.approx(3 * expected_s)


@pytest.mark.parametrize(("links", "reason"), [(OCEAN_LINKS, "unreachable"), (OCEAN_LINKS[:1], "slow_route")])
def test_base_commits_without_an_ocean_round_trip_when_the_route_is_down_or_slow(links, reason):
    cluster = RecordingCluster()
    cluster.cut_links(*links)
    site, latency_s = cluster.publish_image([BASE_GATEWAY])
    assert site == "base" and latency_s < OCEAN_DELAY_S
    assert cluster.get_counters(BASE)[f"failovers_{reason}"] == 1


def test_stalled_ocean_starts_failover_before_the_link_timeout():
    cluster = RecordingCluster()
    replicas = create_replica_monitor(cluster.config)
    monitor, link = replicas.peers, LinkEstimate(None, 0.15, is_stalled=True)
    monitor.record_message(MAIN, now=10.0)
    monitor.update_view(NetworkView(live_links=dict.fromkeys(OCEAN_LINKS, link)))
    assert not monitor.is_live(MAIN, now=10.7)
    replicas.handle_tick(now=10.7)
    assert FailoverPolicy(cluster.config, replicas).find_reason(0, 10, 13, 10.7) is FailoverReason.UNREACHABLE


@pytest.mark.parametrize(("start_time", "expected"), [(14.9, FailoverReason.UNREACHABLE), (15.1, None)])
def test_base_does_not_wait_for_main_just_after_an_outage(start_time, expected):
    config = RecordingCluster().config
    replicas = create_replica_monitor(config)
    monitor, policy = replicas.peers, FailoverPolicy(config, replicas)
    for now, links in ((5.0, OCEAN_LINKS), (10.0, ()), (10.05, OCEAN_LINKS)):
        monitor.update_view(NetworkView(live_links=dict.fromkeys(links, LinkEstimate(None, 0.15))))
        monitor.record_message(MAIN, now)
        replicas.handle_tick(now)
        policy.handle_tick(now)
    monitor.record_message(MAIN, 15.5)
    assert policy.find_reason(0, start_time, deadline=18.0, now=15.5) is expected


@pytest.mark.parametrize("ledger", [BASE, MAIN])
@pytest.mark.parametrize("fault", ["crash_process", "pause_process"])
@pytest.mark.parametrize("delay_s", [0.0, 0.1, 0.2, 0.28, 0.312, 0.35])
def test_failed_ledger_delays_the_gateways_of_both_sites_by_less_than_5_s(ledger, fault, delay_s):
    cluster = RecordingCluster(ledger_count=3 if ledger == BASE else 1)  # An image waits for its partner.
    cluster.scheduler.call_later(delay_s, getattr(cluster.ledgers[ledger], fault))
    assert cluster.publish_image()[1] < 5.0


def test_on_demand_standby_processes_only_after_failover():
    cluster = RecordingCluster(Scope.SYSTEM, standby_mode="on_demand")
    assert cluster.publish_image()[0] == "main"
    assert {outgoing.destination for _, outgoing in cluster.list_messages(ProcessResults)} == {MAIN}
    cluster.cut_links(*OCEAN_LINKS)
    assert cluster.publish_image([BASE_GATEWAY])[0] == "base"


def test_failover_reason_is_the_timeout_once_the_threshold_has_passed():
    config = RecordingCluster().config
    policy = FailoverPolicy(config, create_replica_monitor(config))
    deadline = policy.compute_deadline(readout_time=10.0, start_time=10.0, manifest_time=10.0)
    assert policy.find_reason(0, 10.0, deadline, now=12.99) is not FailoverReason.TIMEOUT
    assert policy.find_reason(0, 10.0, deadline, now=13.0) is FailoverReason.TIMEOUT


@pytest.mark.parametrize(
    ("readout_time", "manifest_time", "expected"),
    [(9.5, 10.0, 12.5), (-100.0, 10.0, 12.0), (9.5, 20.0, 21.5), (100.0, 10.0, 13.0)],
    ids=["fresh", "late submission", "slow upload", "readout in the future"],
)
def test_threshold_runs_from_readout_but_leaves_the_primary_time(readout_time, manifest_time, expected):
    config = RecordingCluster().config
    policy = FailoverPolicy(config, create_replica_monitor(config))
    assert policy.compute_deadline(readout_time, 10.0, manifest_time) == expected


def test_slow_result_of_a_large_image_waits_for_at_most_the_base_threshold():
    config = RecordingCluster().config
    policy = FailoverPolicy(config, create_replica_monitor(config))
    assert policy.extend_deadline(10.8, 6_000_000_000, 0.0, result_time=9.0) == pytest.approx(12.0)
