"""The records of gateway outages and of delivery times, on a virtual clock."""

import pytest

from polaris_relay.health.timeliness import evaluate_images
from polaris_relay.ledger.outage_log import OutageLog
from polaris_relay.ledger.status import list_objects
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.outages import LinkOutage, get_delivery_outage_name, reconcile_outages
from polaris_relay.protocol.publication_messages import AcceptRequest, BatchAdvertisement
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster


def list_delivery_outages(cluster):
    outages = cluster.ledgers[MAIN].machine.outages.list_outages()
    return [outage for outage in outages if outage.link == get_delivery_outage_name("main")]


def test_outage_runs_from_the_last_message_of_a_gateway_to_the_next():
    cluster = RecordingCluster(Scope.SYSTEM)
    for action in ("pause_process", "resume_process"):
        for gateway in cluster.gateways.values():
            getattr(gateway, action)()
        cluster.scheduler.advance_clock(70)
    (outage,) = list_delivery_outages(cluster)
    assert outage.end_time - outage.start_time == pytest.approx(70, abs=1)


def test_pause_of_a_ledger_replica_is_no_outage():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    cluster.ledgers[MAIN].pause_process()
    cluster.scheduler.advance_clock(70)
    cluster.ledgers[MAIN].resume_process()
    cluster.scheduler.advance_clock(5)
    assert list_delivery_outages(cluster) == []


def list_reconciled_outages(cluster):
    records = [item for ledger in cluster.ledgers.values() for item in ledger.machine.outages.list_outages()]
    return [item for item in reconcile_outages(records) if item.link == get_delivery_outage_name("main")]


def test_outage_continues_after_a_restart_if_the_other_site_saw_a_gateway_before_the_crash():
    cluster = RecordingCluster(Scope.SYSTEM)
    for gateway in cluster.gateways.values():
        gateway.pause_process()
    cluster.scheduler.advance_clock(6)
    cluster.network.add_filter(BatchAdvertisement, destination=MAIN)
    for gateway in cluster.gateways.values():
        gateway.resume_process()
    cluster.scheduler.advance_clock(10)
    cluster.ledgers[MAIN].crash_process()
    cluster.scheduler.advance_clock(10)
    cluster.ledgers[MAIN].start_process()
    cluster.scheduler.advance_clock(5)
    assert [outage.end_time for outage in list_reconciled_outages(cluster)] == [None]


def test_outage_ends_when_the_first_replica_sees_a_gateway():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    for gateway in cluster.gateways.values():
        gateway.pause_process()
    cluster.scheduler.advance_clock(6)
    cluster.ledgers[MAIN].pause_process()
    for gateway in cluster.gateways.values():
        gateway.resume_process()
    cluster.scheduler.advance_clock(30)
    cluster.ledgers[MAIN].resume_process()
    cluster.scheduler.advance_clock(5)
    records = [item for ledger in cluster.ledgers.values() for item in ledger.machine.outages.list_outages()]
    (outage,) = (item for item in reconcile_outages(records) if item.link == get_delivery_outage_name("main"))
    assert outage.end_time - outage.start_time == pytest.approx(6, abs=1)


def test_outage_of_a_removed_link_ends_at_the_next_start():
    machine = RecordingCluster(Scope.SYSTEM).ledgers[MAIN].machine
    machine.outages.open_outage("removed-link", 10)
    restarted_log = OutageLog(machine.context.config, "main", machine.context.catalog, 20)
    assert LinkOutage("removed-link", 10, 20) in restarted_log.list_outages()


def commit_without_gateways(ledger_count=1):
    """Return a cluster whose gateways are down, as soon as `summit` has the first batch of `main`."""
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=ledger_count)
    cluster.submit_object()
    for gateway in cluster.gateways.values():
        gateway.crash_process()
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].batches.durable, "the commit")
    return cluster


def restart_gateways(cluster):
    """Return the wall time at which the first gateway has the batch."""
    for gateway in cluster.gateways.values():
        gateway.start_process()
    cluster.wait_until(lambda: any(item.batches.durable for item in cluster.gateways.values()), "the batch")
    return cluster.ledgers[SUMMIT].get_wall_time()


def get_reported_delivery_time(cluster):
    cluster.scheduler.advance_clock(3)
    summit = cluster.ledgers[SUMMIT]
    summaries = list_objects(summit.machine, ObjectKind.IMAGE, None, None, 1)
    (image,) = evaluate_images(cluster.config, summaries, summit.get_wall_time())
    return image.summary.exposure.readout_time + image.elapsed_s


@pytest.mark.parametrize("outage_s", [6, 0])
def test_latency_includes_an_outage_in_which_the_site_loses_its_disk(outage_s):
    cluster = commit_without_gateways()
    cluster.scheduler.advance_clock(outage_s)
    cluster.lose_disk(MAIN)
    for ledger in cluster.ledgers.values():
        ledger.crash_process()
        ledger.start_process()
    cluster.scheduler.advance_clock(8)
    delivery_time = restart_gateways(cluster)
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


@pytest.mark.parametrize(
    ("fault", "recovery"), [("crash_process", "start_process"), ("pause_process", "resume_process")]
)
def test_latency_ends_when_a_gateway_gets_the_batch_from_the_other_site(fault, recovery):
    cluster = commit_without_gateways()
    cluster.scheduler.advance_clock(6)
    getattr(cluster.ledgers[MAIN], fault)()
    delivery_time = restart_gateways(cluster)
    cluster.scheduler.advance_clock(30)
    getattr(cluster.ledgers[MAIN], recovery)()
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


def test_gateway_behind_an_ocean_outage_does_not_end_the_latency():
    cluster = RecordingCluster(Scope.SYSTEM)
    for gateway in cluster.gateways.values():
        gateway.crash_process()
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.submit_object()
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].batches.durable, "the commit")
    cluster.ledgers[BASE].crash_process()
    cluster.scheduler.advance_clock(3)
    cluster.gateways[MAIN_GATEWAY].start_process()
    cluster.scheduler.advance_clock(3)
    cluster.ledgers[BASE].start_process()
    cluster.scheduler.advance_clock(10)
    cluster.gateways[BASE_GATEWAY].start_process()
    cluster.wait_until(lambda: cluster.gateways[BASE_GATEWAY].batches.durable, "the batch")
    assert not cluster.gateways[MAIN_GATEWAY].batches.durable
    delivery_time = cluster.ledgers[SUMMIT].get_wall_time()
    cluster.cut_links()
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


@pytest.mark.parametrize("remaining_s", [0, 15])
def test_latency_includes_an_outage_whose_site_loses_its_disk_behind_an_ocean_outage(remaining_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.gateways[BASE_GATEWAY].crash_process()
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.submit_object()
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].batches.durable, "the commit")
    cluster.scheduler.advance_clock(30)
    cluster.lose_disk(BASE)
    cluster.scheduler.advance_clock(remaining_s)
    cluster.gateways[BASE_GATEWAY].start_process()
    delivery_time = cluster.ledgers[SUMMIT].get_wall_time()
    cluster.wait_until(lambda: cluster.gateways[BASE_GATEWAY].batches.durable, "the batch")
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


def test_batch_stays_undelivered_after_its_site_loses_its_disk():
    cluster = commit_without_gateways()
    cluster.scheduler.advance_clock(6)
    cluster.lose_disk(MAIN)
    cluster.scheduler.advance_clock(10)
    assert get_reported_delivery_time(cluster) == pytest.approx(
        cluster.ledgers[SUMMIT].get_wall_time(), abs=1
    )


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_latency_ends_at_the_other_site_while_every_ledger_is_down_or_cut_off(ledger_count):
    cluster = commit_without_gateways(ledger_count)
    ledgers = [cluster.ledgers[name] for name in cluster.config.list_ledgers("main")]
    cluster.scheduler.advance_clock(6)
    for ledger in ledgers:
        ledger.crash_process()
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.restart_ledger(BASE)
    cluster.scheduler.advance_clock(6)
    cluster.gateways[BASE_GATEWAY].start_process()
    cluster.wait_until(lambda: cluster.gateways[BASE_GATEWAY].batches.durable, "the batch")
    delivery_time = cluster.ledgers[SUMMIT].get_wall_time()
    for action in ("start_process", "crash_process", "start_process"):
        cluster.scheduler.advance_clock(8)
        for ledger in ledgers:
            getattr(ledger, action)()
    cluster.cut_links()
    cluster.scheduler.advance_clock(5)
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)
    cluster.lose_disk(BASE)
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


def test_candidate_of_main_that_base_commits_in_an_ocean_outage_waits_for_a_gateway_of_base():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.gateways[BASE_GATEWAY].crash_process()
    requests = cluster.network.add_filter(AcceptRequest, destination=SUMMIT)
    cluster.submit_object()
    cluster.wait_until(lambda: requests.withheld, "the proposal")
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    cluster.scheduler.advance_clock(5)
    cluster.network.release_filter(requests)
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].batches.durable, "the commit")
    (header,) = cluster.ledgers[SUMMIT].batches.list_headers(None, None, 1)
    assert header.summary.processing_site == "main"
    cluster.scheduler.advance_clock(30)
    delivery_time = cluster.ledgers[SUMMIT].get_wall_time()  # `cut_links` advances the clock by 3 s.
    cluster.cut_links()
    cluster.wait_until(lambda: cluster.gateways[MAIN_GATEWAY].batches.durable, "the batch")
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


def test_latency_ends_at_a_site_that_was_down_during_the_outage():
    cluster = commit_without_gateways()
    cluster.wait_until(lambda: cluster.ledgers[BASE].batches.durable, "the copy")
    cluster.ledgers[BASE].crash_process()
    cluster.scheduler.advance_clock(6)
    cluster.ledgers[MAIN].crash_process()
    cluster.scheduler.advance_clock(6)
    cluster.ledgers[BASE].start_process()
    delivery_time = restart_gateways(cluster)
    cluster.scheduler.advance_clock(30)
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)
    cluster.ledgers[MAIN].start_process()
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=2)


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_every_ledger_keeps_the_first_delivery_through_disk_losses(ledger_count):
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=ledger_count)
    cluster.gateways[BASE_GATEWAY].crash_process()
    image_id = cluster.submit_object().key.object_id
    cluster.wait_until(lambda: cluster.gateways[MAIN_GATEWAY].batches.durable, "the batch")
    expected = cluster.gateways[MAIN_GATEWAY].batches.get_summary(image_id).delivery
    assert expected.is_on_time
    cluster.scheduler.advance_clock(100)
    cluster.gateways[BASE_GATEWAY].start_process()
    cluster.gateways[MAIN_GATEWAY].replace_disk(None)
    cluster.gateways[MAIN_GATEWAY].start_process()
    for name in (MAIN, SUMMIT):
        cluster.lose_disk(name)
        cluster.wait_for_convergence()
    cluster.scheduler.advance_clock(3)
    assert {item.batches.get_summary(image_id).delivery for item in cluster.ledgers.values()} == {expected}


def test_record_that_no_ledger_has_received_survives_a_restart_of_the_gateway():
    cluster = RecordingCluster(Scope.SYSTEM)
    gateway = cluster.gateways[MAIN_GATEWAY]
    cluster.gateways[BASE_GATEWAY].crash_process()
    cluster.submit_object()
    cluster.wait_until(lambda: gateway.batches.durable, "the batch")
    delivery_time = cluster.ledgers[SUMMIT].get_wall_time()
    gateway.crash_process()
    cluster.scheduler.advance_clock(100)
    gateway.start_process()
    assert get_reported_delivery_time(cluster) == pytest.approx(delivery_time, abs=0.5)
