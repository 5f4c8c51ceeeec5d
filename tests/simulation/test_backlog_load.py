"""The work that a backlog causes at one time does not grow with its size."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import InstrumentConfig
from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.custody.relay.task_scheduler import MAX_PREPARED_RUNS, TaskScheduler
from polaris_relay.custody.relay.urgency import UrgencyTracker
from polaris_relay.ledger.acquisition import PIPELINED_OBJECTS
from polaris_relay.ledger.share_queries import MAX_RUNNING_QUERIES, MAX_RUNNING_QUERIES_WITHOUT_ALERTS
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.protocol.custody_messages import (
    FileRequest,
    ProcessResults,
    ShareQuery,
    ShareReply,
    Urgency,
)
from polaris_relay.protocol.network import Outbox
from polaris_relay.runtime.host import count_pipeline_workers
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import SMALL_FILES, cut_links
from tests.simulation.test_replicated_custody import record_messages

BACKLOG_COUNT = 30


def create_backlog():
    """Return a cluster whose summit is cut off, and alone holds BACKLOG_COUNT late images."""
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, gateways_per_site=0, tick_interval_s=0.1))
    cut_links(cluster, ["summit-base"])
    for _ in range(BACKLOG_COUNT):
        cluster.camera.submit_until_finished(cluster.camera.create_submission(file_sizes=SMALL_FILES))
    summit = cluster.ledgers[SUMMIT].machine
    cluster.wait_until(
        lambda: len(summit.holdings.receipts & summit.manifests.images) == BACKLOG_COUNT, "ingest"
    )
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    return cluster


@pytest.fixture
def large_objects(monkeypatch):
    """Every object counts as one of real size, although its files are small."""
    monkeypatch.setattr("polaris_relay.protocol.flow_control.MIN_LOAD", 1.0)


def list_queried_ids(messages, ledger="base-ledger"):
    return {
        message.manifest.object_id
        for source, _, message in messages
        if source == ledger and isinstance(message, ShareQuery) and not message.verify
    }


@pytest.mark.parametrize(
    ("withheld_types", "expected_count"),
    [((), MAX_RUNNING_QUERIES_WITHOUT_ALERTS), ((ProcessResults,), MAX_RUNNING_QUERIES[Urgency.UNPROCESSED])],
    ids=["published", "overdue"],
)
@pytest.mark.usefixtures("large_objects")
def test_relay_that_is_slow_to_reply_gets_few_backlog_queries_and_each_fresh_one(
    withheld_types, expected_count
):
    cluster = create_backlog()
    cluster.network.filters.append(MessageFilter(withheld_types))
    messages = record_messages(cluster)
    cluster.network.filters.append(MessageFilter(source="base-relay-0", types=(ShareReply,)))
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(5.0)
    assert len(list_queried_ids(messages)) == expected_count

    fresh_id = cluster.submit_object().key.object_id
    cluster.wait_until(lambda: fresh_id in list_queried_ids(messages), "the fresh query", timeout_s=3.0)
    cluster.network.filters.clear()
    cluster.wait_for_convergence()


def test_neighbor_that_lacks_the_backlog_is_asked_only_for_its_first_objects():
    cluster = create_backlog()
    relay = cluster.relays["summit-relay-0"]
    relay.crash_process()  # Drops the pushes.
    relay.start_process()
    messages = record_messages(cluster)
    cluster.network.filters.append(MessageFilter(source="base-ledger", types=(FileRequest,)))
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(10.0)
    request_counts = Counter(
        file.object_key
        for source, _, message in messages
        if source == "main-ledger" and isinstance(message, FileRequest)
        for files in message.files_by_target.values()
        for file in files
    )
    assert len(request_counts) == PIPELINED_OBJECTS
    cluster.network.filters.clear()
    cluster.wait_for_convergence()


@pytest.mark.parametrize("is_overloaded", [False, True])
@pytest.mark.usefixtures("large_objects")
def test_overloaded_archive_slows_its_queries_until_the_backlog_has_batches(monkeypatch, is_overloaded):
    cluster = create_backlog()
    if is_overloaded:
        handle_tick = RelayCore.handle_tick
        monkeypatch.setattr(RelayCore, "handle_tick", lambda core, now, lag_s: handle_tick(core, now, 0.1))
    results = cluster.network.add_filter(ProcessResults)
    messages = record_messages(cluster)
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(10.0)
    assert len(list_queried_ids(messages)) == BACKLOG_COUNT
    assert (len(list_queried_ids(messages, "archive-ledger")) < BACKLOG_COUNT / 2) == is_overloaded
    cluster.network.release_filter(results)
    cluster.wait_for_convergence()


def test_overloaded_sites_save_small_images_whose_claims_were_lost(monkeypatch):
    """K505. The images have their batches, and other images are overdue."""
    cluster = create_backlog()
    handle_tick = RelayCore.handle_tick
    monkeypatch.setattr(RelayCore, "handle_tick", lambda core, now, lag_s: handle_tick(core, now, 0.1))
    overdue_ids = {item.key.object_id for item in cluster.camera.submissions}

    class OverdueResultFilter(MessageFilter):
        def matches_message(self, destination, envelope):
            results = envelope.message.results if isinstance(envelope.message, ProcessResults) else ()
            return any(task.image_key.object_id in overdue_ids for task, _ in results)

    cluster.network.filters.append(OverdueResultFilter())
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(10.0)
    saved_count = len(cluster.checker.saved_sequences)
    claim_filters = [
        cluster.network.add_filter(ShareQuery, source=f"{site}-ledger")
        for site in ("base", "main", "archive")
    ]
    for _ in range(40):
        cluster.camera.submit_once(cluster.camera.create_submission(file_sizes=SMALL_FILES))
    cluster.wait_until(lambda: len(cluster.checker.published) == 40, "the batches")
    for claim_filter in claim_filters:
        cluster.network.filters.remove(claim_filter)
    cluster.wait_until(lambda: len(cluster.checker.saved_sequences) == saved_count + 40, "saving", 10.0)


def test_ledger_batches_its_events_for_a_backlog_and_not_while_a_fresh_image_is_open():
    cluster = create_backlog()
    core = cluster.ledgers["base-ledger"].machine
    assert not core.is_draining_backlog
    cluster.network.filters.append(MessageFilter((ProcessResults,)))
    cut_links(cluster, [])
    cluster.wait_until(lambda: core.is_draining_backlog, "the backlog")
    cluster.submit_object()
    cluster.wait_until(lambda: core.images.fresh_manifests, "the fresh image")
    assert not core.is_draining_backlog


def start_task(scheduler, image_id, readout, now, file_name="D0.fits", instrument=None):
    file = FileKey(ObjectKey(ObjectKind.IMAGE, image_id), file_name, 1, bytes(32))
    task = DetectorTask(file, file, "D0", "pipeline", Exposure(0, instrument=instrument))
    scheduler.start_task(task, readout, now)


def create_busy_scheduler(name="main-relay-0", **instruments):
    """Return a scheduler whose workers are all taken, and a function that returns its next runs' images."""
    config, runs = replace(plan_cluster(ClusterOptions()).config, instruments=instruments), []
    scheduler = TaskScheduler(config, name, UrgencyTracker(config), Outbox(), runs)
    for index in range(count_pipeline_workers(config, name) + MAX_PREPARED_RUNS):
        start_task(scheduler, "running", 0.0, 0.0, f"D{index}.fits")

    def take_image_ids(count, now):
        for _ in range(count):
            runs[-1].callback(None, now)
        return [run.task.image_key.object_id for run in runs[-count:]]

    return scheduler, take_image_ids


@pytest.mark.parametrize(("now", "shared_count"), [(1000.0, 0), (20.0, 3)], ids=["late", "fresh"])
def test_processing_sites_start_with_different_halves_of_a_backlog(now, shared_count):
    orders = []
    for name in ("base-relay-0", "main-relay-0"):
        scheduler, take_image_ids = create_busy_scheduler(name)
        for index in range(20):
            start_task(scheduler, f"image-{index}", index, now)
        orders.append(take_image_ids(20, now))
    assert len(set(orders[0][:8]).intersection(orders[1][:8])) == shared_count
    assert set(orders[0]) == set(orders[1])


def test_fresh_run_overtakes_the_images_that_have_not_started_by_their_deadline():
    scheduler, take_image_ids = create_busy_scheduler()
    for image_id, file_name in itertools.product(("started", "unstarted"), ("D0.fits", "D1.fits")):
        start_task(scheduler, image_id, 0.0, 0.0, file_name)
    assert take_image_ids(1, 59.0) == ["started"]
    start_task(scheduler, "fresh", 100.0, 100.0)
    assert take_image_ids(4, 100.0) == ["started", "fresh", "unstarted", "unstarted"]


def test_instruments_share_the_workers_by_weight():
    scheduler, take_image_ids = create_busy_scheduler(heavy=InstrumentConfig(weight=3.0))
    for (instrument, readout), index in itertools.product([("light", 0.0), ("heavy", 1.0)], range(100)):
        start_task(scheduler, instrument, readout, 1.0, f"D{index}.fits", instrument)
    assert Counter(take_image_ids(40, 2.0)) == {"heavy": 30, "light": 10}
