"""The health model on observations that a local cluster cannot easily produce."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import SiteRole
from polaris_relay.health.cluster import evaluate_health
from polaris_relay.health.sites import Backlog, Observation, describe_unprocessed
from polaris_relay.health.timeliness import compute_timeliness, evaluate_images, format_share
from polaris_relay.model.api import BatchInputs, BatchSummary, CopyState, LinkStatus, NodeStatus, SiteStatus
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.deliveries import UNDELIVERED, Delivery
from polaris_relay.model.manifest import Exposure
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.client.test_report import create_summary

CONFIG = plan_cluster(ClusterOptions(ledgers_per_site=3)).config
MAIN_LEDGERS = CONFIG.list_ledgers("main")


def create_status(site):
    nodes = [NodeStatus(name, node.role, True) for name, node in CONFIG.nodes.items() if node.site == site]
    counts = dict.fromkeys(
        ["evicted_count", "misplaced_count", "backlog_count", "backlog_bytes", "unprocessed_count"], 0
    )
    return SiteStatus(
        site,
        0,
        True,
        [],
        nodes,
        [],
        image_count=5,
        held_count=5,
        batch_count=5,
        **counts,
        publishing_site=None,
        pipeline_ids=[],
        active_pipeline_id=None,
        lacking_image_counts=dict.fromkeys(CONFIG.sites, 0),
        linked_sites=list(CONFIG.sites),
    )


def observe_cluster(silent_nodes=()):
    statuses = {
        name: create_status(site)
        for site in CONFIG.sites
        for name in CONFIG.list_ledgers(site)
        if name not in silent_nodes
    }
    return Observation(time=0, ledger_statuses=statuses, node_errors=dict.fromkeys(silent_nodes, "timeout"))


@pytest.mark.parametrize(("dead_count", "publishing_site"), [(1, "main"), (2, "base")])
def test_dead_ledger_replicas_are_nodes_down(dead_count, publishing_site):
    health = evaluate_health(CONFIG, observe_cluster(MAIN_LEDGERS[:dead_count]))
    assert [problem.subject for problem in health.problems] == ["main"] * (dead_count - 1) + MAIN_LEDGERS[
        :dead_count
    ]
    assert (health.sites["main"].state, health.publishing.site) == ("degraded", publishing_site)


def test_replica_with_an_empty_disk_does_not_speak_for_its_site():
    observation = observe_cluster()
    empty = replace(create_status("main"), image_count=0, held_count=0, is_recovered=False)
    observation.ledger_statuses[MAIN_LEDGERS[0]] = empty
    health = evaluate_health(CONFIG, observation)
    assert health.sites["main"].backlog.image_count == 0
    assert [problem.kind for problem in health.problems] == ["ledger_not_recovered"]


def test_site_that_only_the_operator_cannot_reach_is_not_down():
    health = evaluate_health(CONFIG, observe_cluster([n for n in CONFIG.nodes if n.startswith("main")]))
    assert (health.sites["main"].state, health.publishing.site) == ("unreachable", "main")
    assert health.problems[0].message.startswith("Cannot see site main")


def test_backlog_counts_unknown_images_and_no_references():
    observation = observe_cluster()
    for name in MAIN_LEDGERS:
        observation.ledger_statuses[name] = replace(
            create_status("main"), image_count=3, backlog_count=4, lacking_image_counts={"main": 1}
        )
    assert evaluate_health(CONFIG, observation).sites["main"].backlog.image_count == 3


@pytest.mark.parametrize("reported_count", [1, 4], ids=["partitioned", "awaiting manifests"])
def test_backlog_has_the_mean_size_once_for_each_image_without_a_manifest(reported_count):
    images = [replace(create_summary(f"i{size}", 0, 1), total_bytes=size) for size in (0, 50, 150)]
    observation = replace(observe_cluster(), images=images)
    for name in MAIN_LEDGERS:
        observation.ledger_statuses[name] = replace(
            create_status("main"),
            image_count=2,
            backlog_count=reported_count,
            lacking_image_counts={"main": 1},
        )
    assert evaluate_health(CONFIG, observation).sites["main"].backlog == Backlog(4, 400, is_estimate=False)


@pytest.mark.parametrize(("image_count", "size_bytes"), [(1, 2000), (2, 4000)])
def test_backlog_has_the_size_of_its_own_images(image_count, size_bytes):
    images = [replace(create_summary(f"i{index}", index, 1), total_bytes=10) for index in range(4)]
    images[0].total_bytes, images[0].copies["main"] = 2000, CopyState.MISSING
    observation = replace(observe_cluster(), images=images)
    for name in MAIN_LEDGERS:
        observation.ledger_statuses[name].lacking_image_counts["main"] = image_count
    backlog = evaluate_health(CONFIG, observation).sites["main"].backlog
    assert (backlog.size_bytes, backlog.is_size_estimate) == (size_bytes, image_count > 1)


@pytest.mark.parametrize(
    ("commit_latency_s", "delivery", "expected_state", "expected_share"),
    [
        (2, UNDELIVERED, "undelivered", "0%"),
        (2, Delivery(30, is_on_time=True), "on_time", "100%"),
        (2, Delivery(70), "late", "0%"),
        (2, Delivery(30), "unknown", "unknown"),
        (2, None, "unknown", "unknown"),
        (70, None, "late", "0%"),
    ],
)
def test_only_a_recorded_delivery_is_on_time(commit_latency_s, delivery, expected_state, expected_share):
    summary = create_summary("a", 100, commit_latency_s)
    summary.batch = replace(summary.batch, delivery=delivery)
    images = evaluate_images(CONFIG, [summary], wall_time=200)
    assert images[0].state == expected_state
    assert format_share(compute_timeliness(CONFIG, images, [], since=0, until=200)) == expected_share


def test_only_science_images_count_toward_the_share_and_the_latency():
    sidecars = create_summary("sidecars", 4, 1)
    sidecars.batch = replace(sidecars.batch, outcome=BatchOutcome(0, 0))
    images = [
        create_summary("science", 1, 70),
        replace(create_summary("flat", 2, 1), exposure=Exposure(2, is_calibration=True)),
        replace(create_summary("spectrum", 3, None), exposure=Exposure(3, is_archive_only=True)),
        sidecars,
        replace(create_summary("waiting-sidecars", 5, None), has_detectors=False),
    ]
    health = evaluate_health(CONFIG, replace(observe_cluster(), time=200, images=images))
    assert (health.timeliness.on_time_share, health.timeliness.due_count) == (0, 1)
    assert health.latency.summary.object_key.object_id == "science"


def test_unprocessed_count_describes_a_queue():
    status = replace(create_status("main"), unprocessed_count=1630)
    assert describe_unprocessed(status) == "1,630"
    status = replace(status, queued_count=1500, credit_share=1.0, drain_time_s=240)
    assert describe_unprocessed(status) == "1,630 (1,500 queued, 100% of credits, drains in 240 s)"


def test_share_is_rounded_down_and_excludes_supplementary_images():
    summaries = [create_summary(f"i{index}", 1, 2 if index else 61) for index in range(3000)]
    images = evaluate_images(CONFIG, [*summaries, create_summary("i1+supp1", 1, 900)], wall_time=1000)
    timeliness = compute_timeliness(CONFIG, images, [], since=0, until=1000)
    assert (format_share(timeliness), timeliness.due_count, timeliness.alert_count) == ("99.9%", 3000, 30_010)


def test_ledgers_of_a_growing_site_are_waiting_and_the_site_still_votes():
    observation = observe_cluster(MAIN_LEDGERS[2:])
    del observation.ledger_statuses[MAIN_LEDGERS[1]]
    observation.waiting_reasons[MAIN_LEDGERS[1]] = "not admitted yet"
    status = observation.ledger_statuses[MAIN_LEDGERS[0]]
    status.nodes = [node for node in status.nodes if node.name not in MAIN_LEDGERS[1:]]
    health = evaluate_health(CONFIG, observation)
    assert [problem.kind for problem in health.problems] == ["node_waiting"] * 2
    assert (health.sites["main"].limitation, health.publishing.site) == (None, "main")


def test_site_that_is_cut_off_from_the_summit_does_not_call_published_images_overdue():
    observation = observe_cluster()
    for name in MAIN_LEDGERS:
        observation.ledger_statuses[name] = replace(
            create_status("main"), overdue_count=1, unreachable_sites=["summit"], linked_sites=[]
        )
    assert [problem.kind for problem in evaluate_health(CONFIG, observation).problems] == ["site_partitioned"]


def test_watcher_is_up_while_any_summit_ledger_hears_it():
    observation = observe_cluster()
    for index, name in enumerate(CONFIG.list_ledgers("summit")):
        observation.ledger_statuses[name].watchers = {"heard": index == 2} | (
            {"dead": False} if index else {}
        )
    assert [problem.subject for problem in evaluate_health(CONFIG, observation).problems] == ["dead"]


@pytest.mark.parametrize(
    ("changes", "expected_kinds"),
    [
        ({"digest": "other"}, ["batches_differ"]),
        ({"inputs": BatchInputs("other")}, ["batches_differ"]),
        ({"inputs": None, "commit_time": 2.0}, []),
    ],
)
def test_different_batches_for_one_image_are_a_problem(changes, expected_kinds):
    observation, summary = observe_cluster(), BatchSummary("digest", 1, "main", 1.0, inputs=BatchInputs("r"))
    for name, status in observation.ledger_statuses.items():
        status.recent_batches = {"image": replace(summary, **changes) if name == MAIN_LEDGERS[2] else summary}
    assert [problem.kind for problem in evaluate_health(CONFIG, observation).problems] == expected_kinds


def test_batch_that_one_replica_has_refused_is_critical():
    observation, ledger = observe_cluster(), MAIN_LEDGERS[1]
    (node,) = (node for node in observation.ledger_statuses[ledger].nodes if node.name == ledger)
    node.counters = {"conflicting_batches": 1}
    health = evaluate_health(CONFIG, observation)
    assert (health.state, [problem.kind for problem in health.problems]) == ("critical", ["batches_differ"])


def test_overdue_image_shows_the_wait_that_only_one_replica_knows():
    observation, ledgers = observe_cluster(), CONFIG.list_ledgers("summit")
    for ledger in ledgers:
        observation.ledger_statuses[ledger].overdue_count = 1
    observation.ledger_statuses[ledgers[1]].commit_waits = {"image": "its vote log is new"}
    assert any("vote log" in problem.message for problem in evaluate_health(CONFIG, observation).problems)


def test_ledger_may_report_nodes_and_links_that_the_operator_has_not_configured():
    observation = observe_cluster()
    for name in MAIN_LEDGERS:
        status = observation.ledger_statuses[name]
        status.nodes.append(NodeStatus("removed-relay", CONFIG.nodes["main-relay-0"].role, False))
        status.links.append(LinkStatus("added-link", False, None, None, {}, "bbr"))
    assert [problem.subject for problem in evaluate_health(CONFIG, observation).problems] == ["added-link"]


def test_host_of_a_node_that_answers_is_not_to_be_replaced():
    observation = observe_cluster()
    for name in MAIN_LEDGERS:
        for node in observation.ledger_statuses[name].nodes:
            node.is_up = node.name != "main-relay-0"
    problems = evaluate_health(CONFIG, observation).problems
    assert problems and not any("hosts replace" in problem.action for problem in problems)


@pytest.mark.parametrize(
    ("status", "field_name"),
    [(DetectorStatus.MISSING, "missing_files"), (DetectorStatus.FAILED, "retried_files")],
)
@pytest.mark.parametrize(("completed_files", "example"), [(("b", "c"), "(a: cause)"), (("a", "b"), "(c: ")])
def test_repaired_detectors_are_not_counted_as_lost(status, field_name, completed_files, example):
    outcomes = {
        "image": BatchOutcome(
            6, 3, (ProblemCount(status, 3, "a", "cause"),), **{field_name: ("a", "b", "c")}
        ),
        "image+supp1": BatchOutcome(2, 2, completed_files=completed_files),
    }
    observation = observe_cluster()
    for site_status in observation.ledger_statuses.values():
        site_status.recent_batches = {
            key: BatchSummary("", 1, "main", 1, outcome=item) for key, item in outcomes.items()
        }
    (problem,) = evaluate_health(CONFIG, observation).problems
    assert "most recently image: 1 " in problem.message
    assert example in problem.message


@pytest.mark.parametrize("lacks_an_image", [False, True])
def test_failing_upload_that_only_the_active_replica_knows_is_reported(lacks_an_image):
    observation, active = observe_cluster(), MAIN_LEDGERS[1]
    for name in MAIN_LEDGERS:
        observation.ledger_statuses[name].active_ledger = active
    observation.ledger_statuses[active].object_store_error = "XMinioStorageFull"
    observation.ledger_statuses[active].image_count -= lacks_an_image
    health = evaluate_health(CONFIG, observation)
    assert [problem.kind for problem in health.problems] == ["object_store_failing"]
    assert lacks_an_image or health.sites["main"].status.object_store_error


def test_edge_gateway_that_cannot_store_batches_is_critical():
    edge = replace(CONFIG.sites["main"], role=SiteRole.EDGE)
    config = replace(CONFIG, edge_sites={"asia": edge})
    config = replace(
        config, nodes=CONFIG.nodes | {"edge": replace(CONFIG.nodes["main-gateway-0"], site="asia")}
    )
    health = evaluate_health(config, replace(observe_cluster(), edge_storage_errors={"edge": "cause"}))
    assert (health.state, health.edge_sites["asia"].state) == ("critical", "degraded")
    assert [(problem.kind, problem.subject) for problem in health.problems] == [("storage_failing", "edge")]
