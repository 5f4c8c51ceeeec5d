"""A summit relay dies with the only copy of a file, after the image has been sealed."""

import pytest

from polaris_relay.config.cluster import Settings
from polaris_relay.model.supplements import LOST_FILE_REASON
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.publication.recording import OCEAN_LINKS
from tests.simulation.test_sealing import wait_until_saved

DEADLINE_S = Settings().deadline_s


def create_cluster():
    return ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=3, settings=Settings()))


def seal_isolated_image(cluster):
    """Return an image that only the summit holds, and the relay of each file. The camera does not retry."""
    cluster.network.cuts = [("summit-base", "summit"), ("summit-base", "base")]
    cluster.update_topology()
    submission = cluster.camera.create_submission()
    cluster.camera.submit_once(submission)
    manifests = cluster.ledgers[SUMMIT].machine.manifests
    cluster.wait_until(lambda: manifests.list_manifests(submission.key), "the manifest")
    holders = {
        name: relay
        for name, file in submission.files.items()
        for relay in cluster.relays.values()
        if relay.disk.holds_file(file)
    }
    assert holders["D0.fits"] is not holders["D1.fits"]
    return submission, holders


def restore_links(cluster, cut_links=()):
    cluster.network.cuts = [(name, site) for name in cut_links for site in cluster.config.links[name].sites]
    cluster.update_topology()


def list_reasons(cluster, image_id):
    batches = cluster.ledgers[BASE].batches
    cluster.wait_until(lambda: batches.find_sequence(image_id), "the batch at base", 120)
    return [r.reason for r in batches.get_batch(batches.find_sequence(image_id)).decode_batch().results]


@pytest.mark.parametrize("recovery", ["restart", "upload"])
@pytest.mark.parametrize("other_fault", [None, "ocean", "base-relay-0", "ledger restart"])
def test_batch_meets_its_deadline_and_the_recovered_file_yields_its_alerts_once(recovery, other_fault):
    cluster = create_cluster()
    if other_fault in cluster.relays:
        cluster.relays[other_fault].crash_process()
    readout_time = cluster.scheduler.now
    submission, holders = seal_isolated_image(cluster)
    image_id = submission.key.object_id
    cluster.checker.failing_files.add(submission.files["D1.fits"])
    holders["D1.fits"].crash_process()
    restore_links(cluster, OCEAN_LINKS if other_fault == "ocean" else ())
    assert list_reasons(cluster, image_id) == [None, LOST_FILE_REASON]
    assert cluster.scheduler.now - readout_time < 0.8 * DEADLINE_S
    assert not cluster.ledgers[SUMMIT].machine.losses.find_lost()
    for name in (BASE, MAIN) if other_fault == "ledger restart" else ():
        cluster.restart_ledger(name)
    cluster.scheduler.advance_clock(DEADLINE_S)
    assert list(cluster.checker.published) == [image_id]

    if recovery == "restart":
        holders["D1.fits"].start_process()
    else:
        cluster.camera.submit_until_finished(submission)
    assert list_reasons(cluster, f"{image_id}+supp1") == [None]
    holders["D1.fits"].start_process()
    restore_links(cluster)
    cluster.scheduler.advance_clock(DEADLINE_S)
    assert list(cluster.checker.published) == [image_id, f"{image_id}+supp1"]


def test_recovered_file_does_not_wait_for_another_that_is_still_lost():
    cluster = create_cluster()
    submission, holders = seal_isolated_image(cluster)
    image_id = submission.key.object_id
    cluster.checker.failing_files.update(submission.files.values())
    for relay in holders.values():
        relay.crash_process()
    restore_links(cluster)
    assert list_reasons(cluster, image_id) == [LOST_FILE_REASON] * 2
    for number, (name, relay) in enumerate(holders.items(), 1):
        relay.start_process()
        assert list_reasons(cluster, f"{image_id}+supp{number}") == [None]
        assert cluster.checker.alert_images[image_id, name] == f"{image_id}+supp{number}"


@pytest.mark.parametrize(("outage_s", "restart_s"), [(0, 30), (100, 8), (100, 30)])
def test_batch_waits_for_a_relay_that_restarts(outage_s, restart_s):
    cluster = create_cluster()
    submission, holders = seal_isolated_image(cluster)
    cluster.scheduler.advance_clock(outage_s)
    holders["D1.fits"].crash_process()
    restore_links(cluster)
    cluster.scheduler.advance_clock(restart_s)
    holders["D1.fits"].start_process()
    assert list_reasons(cluster, submission.key.object_id) == [None, None]


@pytest.mark.slow
@pytest.mark.parametrize("is_at_base", [False, True])
def test_batch_waits_for_a_file_that_is_slow(monkeypatch, is_at_base):
    """No chunk passes for two deadlines. The file is on a live relay of the summit, or only at base."""
    cluster = create_cluster()
    submission, holders = seal_isolated_image(cluster)
    file = submission.files["D1.fits"]
    holders["D0.fits"].crash_process()
    cluster.checker.failing_files.add(submission.files["D0.fits"])
    for relay in cluster.relays.values():
        if relay.site in ("main", "archive", "summit" if is_at_base else "base"):
            monkeypatch.setattr(relay, "receive_chunk", lambda *arguments: None)
    restore_links(cluster)
    if is_at_base:
        cluster.network.add_filter(ProcessResults, destination=BASE)
        cluster.wait_until(lambda: "base" in cluster.checker.find_file_sites(file), "the file at base")
        holders["D1.fits"].crash_process()
    cluster.scheduler.advance_clock(2 * DEADLINE_S)
    assert not cluster.checker.published
    monkeypatch.undo()
    cluster.network.filters.clear()
    assert list_reasons(cluster, submission.key.object_id) == [LOST_FILE_REASON, None]


def test_batch_meets_its_deadline_when_hosts_of_summit_and_base_die_with_the_same_file():
    cluster = create_cluster()
    submission, holders = seal_isolated_image(cluster)
    image_id, file = submission.key.object_id, submission.files["D1.fits"]
    results = cluster.network.add_filter(ProcessResults)
    restore_links(cluster, OCEAN_LINKS)
    wait_until_saved(cluster, submission)
    death_time = cluster.scheduler.now
    cluster.checker.failing_files.add(file)
    for relay in cluster.relays.values():
        if relay.disk.holds_file(file):
            relay.crash_process()
    cluster.network.filters.remove(results)
    assert list_reasons(cluster, image_id) == [None, LOST_FILE_REASON]
    assert cluster.scheduler.now - death_time < 0.8 * DEADLINE_S
    holders["D1.fits"].start_process()
    assert list_reasons(cluster, f"{image_id}+supp1") == [None]


@pytest.mark.parametrize("dead_site", ["main", "base"])
def test_unreachable_neighbor_of_the_summit_does_not_delay_the_other_detectors(dead_site):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 2, 0, has_bypass=True, tick_interval_s=0.1))
    for process in cluster.list_site_processes(dead_site):
        process.crash_process()
    cluster.scheduler.advance_clock(10.0)
    relay = cluster.relays["summit-relay-1"]
    relay._send_chunk = lambda peer: None
    submission = cluster.submit_image_once()
    manifests = cluster.ledgers[SUMMIT].machine.manifests
    cluster.wait_until(lambda: manifests.list_manifests(submission.key), "the manifest")
    (lost_file,) = filter(relay.disk.holds_file, submission.files.values())
    cluster.checker.failing_files.add(lost_file)
    relay.crash_process()
    cluster.wait_until(lambda: cluster.checker.published, "the batch", DEADLINE_S)
    assert len(cluster.checker.alert_images) == 1

    del relay._send_chunk
    for process in (relay, *cluster.list_site_processes(dead_site)):
        process.start_process()
    cluster.wait_until(lambda: len(cluster.checker.alert_images) == 2, "the supplementary image")


def test_unreachable_site_with_the_whole_image_does_not_delay_the_other_detectors():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 2, 0, has_bypass=True, tick_interval_s=0.1))
    results = cluster.network.add_filter(ProcessResults)
    for process in cluster.list_site_processes("base"):
        process.crash_process()
    cluster.scheduler.advance_clock(10.0)
    submission = cluster.submit_image_once()
    wait_until_saved(cluster, submission)
    relay = cluster.relays["summit-relay-1"]
    (lost_file,) = filter(relay.disk.holds_file, submission.files.values())
    cluster.checker.failing_files.add(lost_file)
    for process in (relay, *cluster.list_site_processes("main"), *cluster.list_site_processes("archive")):
        process.crash_process()
    cluster.network.filters.remove(results)
    for process in cluster.list_site_processes("base"):
        process.start_process()
    cluster.scheduler.advance_clock(DEADLINE_S)
    assert submission.key.object_id in cluster.checker.published
    assert len(cluster.checker.alert_images) == 1
    for process in cluster.list_site_processes("main"):
        process.start_process()
    cluster.wait_until(lambda: len(cluster.checker.alert_images) == 2, "the supplementary image")
