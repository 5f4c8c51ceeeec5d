import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.network import LinkEstimate, NetworkView, Outbox
from polaris_relay.protocol.publication_messages import AcceptRequest, ResultProgress
from polaris_relay.publication.failover import FailoverPolicy, FailoverReason
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, Scope, SimulationOptions, create_config
from tests.publication.recording import BASE_GATEWAY, OCEAN_DELAY_S, OCEAN_LINKS, RecordingCluster

FAST_LINK = LinkEstimate(125e6, 0.15)
TASK_COUNT = 100


def find_failover(
    get_main_count,
    *,
    duration_s=1.0,
    image_bytes=60e6,
    link=FAST_LINK,
    has_backups=False,
    is_primary_stalled=False,
    **settings,
):
    """Base gets its results evenly over `duration_s`. Returns why and how long after them it fails over."""
    config = create_config(SimulationOptions(Scope.COMMIT, settings=Settings(**settings)))
    replicas = ReplicaMonitor(config, BASE, bytes(16), Outbox())
    policy = FailoverPolicy(config, replicas, Outbox())
    replicas.peers.update_view(NetworkView(live_links=dict.fromkeys(OCEAN_LINKS, link)))
    if is_primary_stalled:
        links = {OCEAN_LINKS[0]: LinkEstimate(125e6, 0.15, is_stalled=True), OCEAN_LINKS[1]: link}
        policy.handle_view(NetworkView(live_links=links), duration_s)
    if has_backups:
        policy.record_backups("image", 0.0)
    for now in (step / 100 for step in range(6000)):
        replicas.peers.record_message(MAIN, now)
        replicas.handle_tick(now)
        policy.record_results("image", int(TASK_COUNT * min(1, now / duration_s)), now)
        policy.handle_report(ResultProgress("image", min(TASK_COUNT, int(get_main_count(now)))), now)
        arguments = {"task_count": TASK_COUNT, "image_bytes": int(image_bytes), "manifest_time": 0.0}
        if now >= duration_s and (reason := policy.find_reason("image", **arguments, now=now)):
            return reason, pytest.approx(now - duration_s, abs=0.05)
    raise AssertionError("base never fails over")


@pytest.mark.parametrize("duration_s", [1.0, 10.0])
def test_finished_result_waits_1_s_for_a_main_that_keeps_up(duration_s):
    result = find_failover(lambda now: TASK_COUNT * (now - 0.8) / duration_s, duration_s=duration_s)
    assert result == (FailoverReason.TIMEOUT, 1.0)


@pytest.mark.parametrize(
    ("get_main_count", "expected_wait_s"),
    [(lambda now: 0, 0.0), (lambda now: 4 * now, 0.0), (lambda now: min(95, 10 * now), 0.6)],
    ids=["no result", "slower", "stops near the end"],
)
def test_finished_result_does_not_wait_for_a_main_that_is_over_1_s_behind(get_main_count, expected_wait_s):
    assert find_failover(get_main_count, duration_s=10.0) == (FailoverReason.TIMEOUT, expected_wait_s)


def test_finished_result_does_not_wait_for_files_that_a_failed_relay_has_not_forwarded():
    result = find_failover(lambda now: min(99, 50 * now), duration_s=2.0, has_backups=True)
    assert result == (FailoverReason.TIMEOUT, 0.0)


@pytest.mark.parametrize(
    ("link", "expected"),
    [
        (LinkEstimate(1.25e6, 0.15), FailoverReason.SLOW_ROUTE),
        (LinkEstimate(125e6, 0.15, is_stalled=True), FailoverReason.UNREACHABLE),
    ],
)
def test_finished_result_does_not_wait_for_files_on_a_slow_or_stalled_route(link, expected):
    assert find_failover(lambda now: 1, duration_s=0.2, link=link) == (expected, 0.0)


@pytest.mark.parametrize(
    ("main_count", "expected"), [(99, (FailoverReason.SLOW_ROUTE, 0.0)), (100, (FailoverReason.TIMEOUT, 1.0))]
)
def test_finished_result_does_not_wait_for_a_file_on_a_stalled_link_beside_a_live_one(main_count, expected):
    assert find_failover(lambda now: main_count, is_primary_stalled=True) == expected


@pytest.mark.parametrize("settings", [{"failover_threshold_s": 12.0}, {"failover_threshold_s_per_gb": 200.0}])
def test_explicit_threshold_gives_that_wait(settings):
    assert find_failover(lambda now: TASK_COUNT * now, **settings) == (FailoverReason.TIMEOUT, 12.0)


@pytest.mark.parametrize(("threshold_s", "expected_site"), [(1.0, "base"), (5.0, "main")])
def test_finished_result_does_not_wait_for_a_link_that_has_just_returned(threshold_s, expected_site):
    cluster = RecordingCluster(failover_threshold_s=threshold_s)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.network.cuts = []
    cluster.update_topology()
    cluster.wait_until(lambda: cluster.ledgers[BASE].machine.publisher.replicas.has_majority("main"), "main")
    cluster.delay_results("main", 0.5)
    assert cluster.publish_image()[0] == expected_site
    cluster.scheduler.advance_clock(3.0)
    cluster.delay_results("main", 0.5)
    assert cluster.publish_image()[0] == "main"


def test_main_publishes_by_default_and_base_counts_its_differing_result():
    cluster = RecordingCluster()
    assert cluster.publish_image()[0] == "main"
    assert cluster.get_counters(BASE)["differing_results"] == 1
    assert cluster.get_counters(MAIN)["differing_results"] == 0


def test_both_sites_have_the_batch_one_round_trip_after_the_last_result():
    cluster = RecordingCluster()
    cluster.delay_results("main", 0.8)
    site, latency_s = cluster.publish_image()
    assert site == "main"
    assert latency_s - 0.8 == pytest.approx(2 * OCEAN_DELAY_S, abs=0.025)


@pytest.mark.parametrize(("settings", "threshold_s"), [({}, 1.0), ({"failover_threshold_s": 3.0}, 3.0)])
def test_base_proposes_at_the_threshold_and_not_before_when_main_has_no_result(settings, threshold_s):
    cluster = RecordingCluster(**settings)
    results = cluster.network.add_filter(ProcessResults, destination=MAIN)
    cluster.submit_object()
    cluster.scheduler.advance_clock(threshold_s - 0.1)
    assert not cluster.list_messages(AcceptRequest)
    cluster.scheduler.advance_clock(0.2)
    assert cluster.checker.published["image-0"].summary.processing_site == "base"
    assert cluster.get_counters(BASE)["failovers_timeout"] == 1
    cluster.network.release_filter(results)
    assert cluster.publish_image()[0] == "main"


@pytest.mark.parametrize(("main_delay_s", "expected_site"), [(4.3, "main"), (60.0, "base")])
def test_image_that_is_slow_at_both_sites_fails_over_only_if_main_is_behind(main_delay_s, expected_site):
    cluster = RecordingCluster()
    cluster.delay_results("base", 3.5)
    cluster.delay_results("main", main_delay_s)
    site, latency_s = cluster.publish_image()
    assert site == expected_site and latency_s < 4.7


@pytest.mark.parametrize(("links", "reason"), [(OCEAN_LINKS, "unreachable"), (OCEAN_LINKS[:1], "slow_route")])
def test_base_commits_without_an_ocean_round_trip_when_the_route_is_down_or_slow(links, reason):
    cluster = RecordingCluster()
    cluster.cut_links(*links)
    site, latency_s = cluster.publish_image([BASE_GATEWAY])
    assert site == "base" and latency_s < OCEAN_DELAY_S
    assert cluster.get_counters(BASE)[f"failovers_{reason}"] == 1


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
