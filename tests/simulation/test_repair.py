"""Second copies, and the order in which a site repairs its objects."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.deployment.topology import OCEAN_LINKS, STANDARD_SITES
from polaris_relay.ledger import acquisition, second_copies
from polaris_relay.ledger.status import get_site_status, has_reached
from polaris_relay.model.api import Milestone
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.protocol.custody_messages import FileRequest, ProcessResults, Urgency
from polaris_relay.testbed.simulation import cluster as simulation
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions
from polaris_relay.testbed.simulation.relay_process import RelayProcess
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

SMALL_FILES = {f"D{index}.fits": 1000 for index in range(2)}


@pytest.fixture
def create_cluster(monkeypatch):
    def create(hosts_by_site=None, relay_count=2):
        """`hosts_by_site` has one character for each relay of a site, which names its host."""
        options = SimulationOptions(Scope.SYSTEM, relay_count, gateways_per_site=0, tick_interval_s=0.1)
        config = simulation.create_config(options)
        for site in STANDARD_SITES:
            for index, host in enumerate((hosts_by_site or {}).get(site, range(relay_count))):
                name = f"{site}-relay-{index}"
                config.nodes[name] = replace(config.nodes[name], host=f"{site}-{host}")
        monkeypatch.setattr(simulation, "create_config", lambda options: config)
        return ScriptedCluster(options)

    return create


def cut_links(cluster, names):
    cluster.network.cuts = [(name, site) for name in names for site in cluster.config.links[name].sites]
    cluster.update_topology()


def save_images(cluster, count=1, **options):
    submissions = [cluster.camera.create_submission(**options) for _ in range(count)]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
        cluster.wait_until(lambda item=submission: item.is_finished, "the second site")
    return [file for submission in submissions for file in submission.files.values()]


def list_holders(cluster, file):
    return [relay for relay in cluster.relays.values() if relay.is_running and relay.disk.holds_file(file)]


def find_second_copies(cluster, files):
    """Return, for each file, the sites that hold it on more than one host."""
    nodes = cluster.config.nodes
    hosts = (
        {(relay.site, nodes[relay.name].host) for relay in list_holders(cluster, file)} for file in files
    )
    counts = (Counter(site for site, _ in file_hosts) for file_hosts in hosts)
    return [[site for site, count in site_counts.items() if count > 1] for site_counts in counts]


def wait_for_second_copies(cluster, files, site, timeout_s=60.0):
    expected = [[site] if site else []] * len(files)
    cluster.wait_until(lambda: find_second_copies(cluster, files) == expected, f"copies at {site}", timeout_s)


def get_status(cluster, site):
    return get_site_status(cluster.ledgers[f"{site}-ledger"].machine, cluster.scheduler.now)


def set_capacity(cluster, sites, free_fraction):
    for relay in cluster.relays.values():
        if relay.site in sites:
            relay.disk.capacity_bytes = int(
                sum(file.size for file in relay.disk.blocks) / (1 - free_fraction)
            )


def test_second_copy_is_made_in_an_outage_and_then_moves_to_the_archive(create_cluster):
    cluster = create_cluster()
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster)
    wait_for_second_copies(cluster, files, "summit")
    cut_links(cluster, [])
    for _ in range(300):
        cluster.scheduler.advance_clock(0.1)
        assert all(find_second_copies(cluster, files))
    assert find_second_copies(cluster, files) == [["archive"]] * 2
    assert [len(list_holders(cluster, file)) for file in files] == [5, 5]
    assert [get_status(cluster, site).second_copy_count for site in STANDARD_SITES] == [0, 0, 0, 1]


def record_copy_times(cluster, files, copy_times, duration_s):
    """Add the time at which each site first holds one of `files` twice."""
    for _ in range(round(duration_s * 10)):
        cluster.scheduler.advance_clock(0.1)
        for sites in find_second_copies(cluster, files):
            for site in sites:
                copy_times.setdefault(site, cluster.scheduler.now)


@pytest.mark.parametrize("arrival_s", [3.0, 10.0, 16.0, 28.0])
def test_one_site_copies_an_image_and_only_between_images(create_cluster, monkeypatch, arrival_s):
    """Each image reaches `main` `arrival_s` after its readout, and never reaches the archive."""
    cluster, receive_chunk = create_cluster(), RelayProcess.receive_chunk
    arrival_times = {}

    def delay_chunk(relay, peer, chunk, *arguments):
        delay_s = arrival_times.get(relay.site, 0.0) - cluster.scheduler.now
        if delay_s < math.inf:
            cluster.scheduler.call_later(
                max(delay_s, 0.0), relay.create_callback(receive_chunk), relay, peer, chunk, *arguments
            )

    monkeypatch.setattr(RelayProcess, "receive_chunk", delay_chunk)
    for _ in range(3):
        readout_time, copy_times = cluster.scheduler.now, {}
        arrival_times |= {"main": readout_time + arrival_s, "archive": math.inf}
        files = save_images(cluster)
        record_copy_times(cluster, files, copy_times, readout_time + 35.0 - cluster.scheduler.now)
        ((site, copy_time),) = copy_times.items()
        assert site in ("main", "summit") and copy_time < readout_time + 20.0


def test_second_copy_is_made_within_a_minute_although_the_first_site_stalls(create_cluster):
    cluster = create_cluster()
    cluster.network.add_filter(FileRequest, source="archive-ledger")
    files = save_images(cluster)
    cluster.wait_until(lambda: all(find_second_copies(cluster, files)), "a second copy", 50.0)


@pytest.mark.parametrize("down_links", [(), OCEAN_LINKS], ids=["healthy", "ocean outage"])
def test_overloaded_sites_make_the_second_copies_of_a_backlog_within_a_minute(
    create_cluster, monkeypatch, down_links
):
    cluster, handle_tick = create_cluster(), RelayCore.handle_tick
    cut_links(cluster, ["summit-base"])
    submissions = [cluster.camera.create_submission(file_sizes=SMALL_FILES) for _ in range(40)]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s + 1)
    monkeypatch.setattr(RelayCore, "handle_tick", lambda core, now, lag_s: handle_tick(core, now, 0.1))
    cluster.network.add_filter(ProcessResults)
    cut_links(cluster, down_links)
    cluster.wait_until(lambda: any(item.is_finished for item in submissions), "a saved image")
    files = [file for submission in submissions for file in submission.files.values()]
    cluster.scheduler.advance_clock(60.0)
    assert all(find_second_copies(cluster, files))


def test_second_copy_skips_sites_with_one_host_and_relays_of_the_same_host(create_cluster):
    cluster = create_cluster({"archive": "aaa", "main": "aaa", "summit": "aaa", "base": "aab"}, relay_count=3)
    files = save_images(cluster, file_sizes={"D0.fits": 10, "D1.fits": 10})
    files += cluster.camera.submissions[0].files.values()
    wait_for_second_copies(cluster, files, "base")
    assert [len(list_holders(cluster, file)) for file in files] == [5, 5, 6, 6]
    for name in ("base-relay-0", "base-relay-1"):
        cluster.relays[name].crash_process()
    cluster.wait_until(lambda: not get_status(cluster, "base").second_copy_count, "the loss of the host")
    assert get_status(cluster, "base").held_count == 1


def test_second_copy_of_a_destroyed_site_is_replaced(create_cluster):
    cluster = create_cluster()
    files = save_images(cluster)
    wait_for_second_copies(cluster, files, "archive")
    for process in cluster.list_site_processes("archive"):
        process.crash_process()
    wait_for_second_copies(cluster, files, "main", timeout_s=30.0)


def test_second_copies_go_before_any_image_is_evicted_and_status_says_so(create_cluster, monkeypatch):
    monkeypatch.setattr("polaris_relay.storage.space.get_burst_bytes", lambda capacity_bytes: 0)
    cluster = create_cluster({"archive": "aa", "main": "aa", "base": "aa"})
    files = save_images(cluster, 4)
    wait_for_second_copies(cluster, files, "summit")
    set_capacity(cluster, ["summit"], free_fraction=0.01)
    cluster.scheduler.advance_clock(20.0)
    status = get_status(cluster, "summit")
    assert status.held_count == 4 and cluster.checker.eviction_count == 0
    assert status.second_copy_count == 0
    assert status.second_copies_lacking_space == status.single_host_count == 5  # With the reference.
    set_capacity(cluster, ["summit"], free_fraction=0.9)
    wait_for_second_copies(cluster, files, "summit")
    cluster.scheduler.advance_clock(2.0)
    assert get_status(cluster, "summit").second_copies_lacking_space == 0


def test_next_site_takes_the_second_copies_that_the_archive_has_no_space_for(create_cluster):
    cluster = create_cluster()
    files = save_images(cluster)
    wait_for_second_copies(cluster, files, "archive")
    set_capacity(cluster, ["archive"], free_fraction=0.01)
    wait_for_second_copies(cluster, files, "main")
    cluster.scheduler.advance_clock(2.0)
    assert not any(get_status(cluster, site).second_copies_lacking_space for site in STANDARD_SITES)


def test_upgrade_copies_old_images_only_while_half_of_each_disk_stays_free(create_cluster, monkeypatch):
    monkeypatch.setattr(second_copies, "RECENT_OBJECT_COUNT", 0)
    cluster = create_cluster({"summit": "aa", "main": "aa", "base": "aa"})
    with monkeypatch.context() as old_release:
        old_release.setattr(second_copies.SecondCopyPlanner, "handle_tick", lambda *arguments: None)
        cluster.ledgers["archive-ledger"].machine.context.sets.second_copy_examined = EMPTY_SEQUENCES
        old_files = save_images(cluster, 12)
        cluster.wait_for_convergence()
    relays = [relay for relay in cluster.relays.values() if relay.site == "archive"]
    for relay in relays:
        relay.disk.capacity_bytes = 22 * OBJECT_BYTES
    cluster.restart_ledger("archive-ledger")
    cluster.scheduler.advance_clock(30.0)
    assert 0 < get_status(cluster, "archive").second_copy_count < 12
    assert not any(find_second_copies(cluster, old_files[:2]))
    assert max(sum(file.size for file in relay.disk.blocks) for relay in relays) <= 11.5 * OBJECT_BYTES
    wait_for_second_copies(cluster, save_images(cluster), "archive")


def test_only_one_holder_of_a_file_is_asked_to_send_it(create_cluster):
    cluster = create_cluster({"summit": "aa"})
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster)
    wait_for_second_copies(cluster, files, "base")
    relays = ("base-relay-0", "base-relay-1")
    filters = [
        cluster.network.add_filter(FileRequest, source="main-ledger", destination=relay) for relay in relays
    ]
    for relay in relays:  # The restart drops the pushes.
        cluster.relays[relay].crash_process()
        cluster.relays[relay].start_process()
    cluster.scheduler.advance_clock(60.0)
    cut_links(cluster, ["base-archive"])
    cluster.wait_until(lambda: all(requests.withheld for requests in filters), "the requests")
    messages = (requests.withheld[0][1].message for requests in filters)
    requested = [file for message in messages for files in message.files_by_target.values() for file in files]
    assert Counter(requested) == Counter(files)


@pytest.mark.parametrize("is_ledger_dead", [False, True])
def test_site_does_not_wait_for_a_relay_because_of_an_unreachable_copy(create_cluster, is_ledger_dead):
    cluster = create_cluster()
    files = save_images(cluster)
    cluster.wait_for_convergence()
    if is_ledger_dead:
        cluster.ledgers["archive-ledger"].crash_process()
    else:
        cut_links(cluster, OCEAN_LINKS)
    next(relay for relay in list_holders(cluster, files[0]) if relay.site == "base").crash_process()
    cluster.wait_until(
        lambda: any(relay.site == "base" for relay in list_holders(cluster, files[0])), "the repair", 8.0
    )


def test_object_with_the_fewest_copies_is_requested_first(create_cluster, monkeypatch):
    monkeypatch.setattr(acquisition, "WINDOW_OBJECTS", 2)
    cluster = create_cluster(relay_count=1)
    files = save_images(cluster, 4, file_sizes=SMALL_FILES)
    cluster.wait_for_convergence()
    cluster.network.add_filter(FileRequest, source="summit-ledger")
    cluster.relays["summit-relay-0"]._store.delete_file(files[-1])
    cluster.scheduler.advance_clock(2.0)
    requests = cluster.network.add_filter(FileRequest, source="archive-ledger")
    for file in files:
        cluster.relays["archive-relay-0"]._store.delete_file(file)
    cluster.scheduler.advance_clock(1.0)
    urgencies = {
        e.message.files_by_target["archive-relay-0"][-1]: e.message.urgency for _, e in requests.withheld
    }
    assert urgencies == {files[-1]: Urgency.BACKLOG, files[1]: Urgency.REFILL, files[3]: Urgency.REFILL}


def test_lost_files_delay_no_other_object_and_each_is_named(create_cluster, monkeypatch):
    monkeypatch.setattr(acquisition, "WINDOW_OBJECTS", 2)
    cluster = create_cluster(relay_count=1)
    lost_files = save_images(cluster, 12, file_sizes=SMALL_FILES)[::2]
    cluster.wait_for_convergence()
    for relay in cluster.relays.values():
        for file in lost_files:
            relay._store.delete_file(file)
    cluster.scheduler.advance_clock(1.0)
    intact_files = save_images(cluster, file_sizes=SMALL_FILES)
    cluster.scheduler.advance_clock(3.0)
    for site in ("summit", "archive"):
        cluster.relays[f"{site}-relay-0"]._store.delete_file(intact_files[0])
    cluster.scheduler.advance_clock(0.5)
    cluster.wait_until(
        lambda: all(get_status(cluster, site).held_count == 1 for site in STANDARD_SITES), "receipts", 2.0
    )
    cluster.wait_until(lambda: len(get_status(cluster, "summit").lost_files) == 12, "each search", 120.0)


def test_image_with_two_manifests_is_evicted_once(create_cluster):
    cluster = create_cluster(relay_count=1)
    files = save_images(cluster)
    cluster.wait_for_convergence()
    ledger = cluster.ledgers["summit-ledger"]
    (manifest,) = ledger.machine.manifests.list_manifests(files[0].object_key)
    ledger.machine.manifests.add_manifest(replace(manifest, sequence=SequenceNumber(1, 0)))
    cluster.scheduler.advance_clock(5.0)
    cluster.relays["summit-relay-0"].disk.capacity_bytes = int(2.4 * OBJECT_BYTES)
    cluster.scheduler.advance_clock(20.0)
    assert cluster.checker.eviction_count == len(files)


def test_image_is_not_reported_saved_because_of_a_site_that_is_gone(create_cluster):
    cluster = create_cluster(relay_count=1)
    cut_links(cluster, OCEAN_LINKS)
    key, core = save_images(cluster)[0].object_key, cluster.ledgers["summit-ledger"].machine
    cluster.wait_until(lambda: has_reached(core, key, Milestone.SAVED), "the saved state")
    for process in cluster.list_site_processes("base"):
        process.crash_process()
    cluster.wait_until(lambda: not has_reached(core, key, Milestone.SAVED), "the withdrawal", 5.0)
    assert has_reached(core, key, Milestone.HELD)


def list_verify_problems(cluster, site, file):
    core, reports = cluster.ledgers[f"{site}-ledger"].machine, []
    sequences = core.manifests.list_sequences(file.object_key)
    core.verifier.start_verification(
        sequences, lambda item, _: reports.append(item.report), cluster.scheduler.now
    )
    cluster.wait_until(lambda: reports, "the report")
    return [(problem.problem, problem.file_names) for problem in reports[0].problems]


def quarantine_copy(relay, file):
    relay.corrupt_file(file)
    assert not relay._store.verify_file(file)


@pytest.mark.parametrize("file_count", [1, 2])
@pytest.mark.parametrize("relay_index", [0, 1])
def test_verification_reports_a_lost_second_copy_until_it_is_made_again(
    create_cluster, file_count, relay_index
):
    cluster = create_cluster()
    files = save_images(cluster, file_sizes={f"D{index}.fits": 1000 for index in range(file_count)})
    cluster.wait_until(lambda: cluster.ledgers["summit-ledger"].disk.batches, "the batch at the summit")
    assert not list_verify_problems(cluster, "summit", files[0])
    wait_for_second_copies(cluster, files, "archive")
    cluster.scheduler.advance_clock(1.0)
    requests = cluster.network.add_filter(FileRequest, source=simulation.ARCHIVE)
    quarantine_copy(cluster.relays[f"archive-relay-{relay_index}"], files[0])
    for delay_s in (0.0, 1.0, 50.0):  # The last includes the rebalancer's STALL_TIMEOUT_S.
        cluster.scheduler.advance_clock(delay_s)
        assert list_verify_problems(cluster, "archive", files[0]) == [("missing", [files[0].name])]
    cluster.network.release_filter(requests)
    cluster.wait_until(lambda: "archive" in find_second_copies(cluster, files)[0], "the repair")
    assert not list_verify_problems(cluster, "archive", files[0])


@pytest.mark.parametrize("reason", ["no space", "preceding site"])
def test_verification_ignores_a_lost_second_copy_that_is_no_longer_due(create_cluster, reason):
    cluster = create_cluster()
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes={"D0.fits": 1_000_000})
    wait_for_second_copies(cluster, files, "summit")
    cluster.scheduler.advance_clock(1.0)
    holdings = cluster.ledgers[simulation.SUMMIT].machine.holdings
    manifests = cluster.ledgers[simulation.SUMMIT].machine.manifests
    (first_owner,) = holdings.assign_shares(*manifests.list_manifests(files[0].object_key))
    (relay,) = (r for r in list_holders(cluster, files[0]) if r.site == "summit" and r.name != first_owner)
    quarantine_copy(relay, files[0])
    if reason == "no space":
        set_capacity(cluster, ["summit"], 0.3)
    else:
        cut_links(cluster, [])
    cluster.scheduler.advance_clock(30.0)
    assert not relay.disk.holds_file(files[0])
    assert not list_verify_problems(cluster, "summit", files[0])
