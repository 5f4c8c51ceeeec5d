"""Second copies at sites that are short of space, and across restarts."""

import pytest

from polaris_relay.deployment.topology import OCEAN_LINKS
from polaris_relay.ledger import second_copies
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.protocol.custody_messages import FileRequest, ReleaseFiles
from polaris_relay.storage.space import EVICTION_LIMIT
from tests.simulation import test_repair
from tests.simulation.test_repair import (
    SMALL_FILES,
    cut_links,
    find_second_copies,
    get_status,
    list_verify_problems,
    save_images,
    set_capacity,
    wait_for_second_copies,
)

FILE_SIZES = {f"D{index}.fits": 1_000_000 for index in range(8)}
create_cluster = test_repair.create_cluster


def get_holdings(cluster, site):
    return cluster.ledgers[f"{site}-ledger"].machine.holdings


@pytest.mark.parametrize("restarts_ledger", [False, True])
def test_evicting_summit_copies_the_new_images_of_an_outage(create_cluster, restarts_ledger):
    cluster = create_cluster({"base": "aa"})
    old_files = save_images(cluster, 40, file_sizes=FILE_SIZES)
    wait_for_second_copies(cluster, old_files, "archive")
    set_capacity(cluster, ["summit"], free_fraction=0.40)
    cluster.wait_until(lambda: cluster.checker.eviction_count, "the eviction")
    cluster.scheduler.advance_clock(10.0)
    cut_links(cluster, OCEAN_LINKS)
    if restarts_ledger:
        cluster.restart_ledger("summit-ledger")
    cluster.scheduler.advance_clock(60.0)
    assert find_second_copies(cluster, old_files) == [["archive"]] * len(old_files)
    wait_for_second_copies(cluster, save_images(cluster, 2, file_sizes=FILE_SIZES), "summit")


def test_new_copy_displaces_those_that_an_unreachable_site_has_too(create_cluster):
    cluster = create_cluster({"summit": "aa"})
    old_files = save_images(cluster, 10, file_sizes=FILE_SIZES)
    wait_for_second_copies(cluster, old_files, "archive")
    cut_links(cluster, OCEAN_LINKS)
    cluster.wait_until(lambda: get_status(cluster, "base").second_copy_count == 10, "the old copies", 90.0)
    set_capacity(cluster, ["base"], free_fraction=0.38)
    cluster.scheduler.advance_clock(5.0)
    assert get_status(cluster, "base").second_copy_count == 10
    wait_for_second_copies(cluster, save_images(cluster, file_sizes=FILE_SIZES), "base")


def test_image_that_does_not_fit_holds_up_no_other_second_copy(create_cluster):
    cluster = create_cluster({"base": "aa"})
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes=FILE_SIZES)
    large_files = save_images(cluster, file_sizes=dict.fromkeys(FILE_SIZES, 5_000_000))
    set_capacity(cluster, ["summit"], free_fraction=0.45)
    wait_for_second_copies(cluster, files, "summit")
    assert not any(find_second_copies(cluster, large_files))
    assert get_status(cluster, "summit").second_copies_lacking_space


def test_inessential_copies_go_before_the_summit_evicts_for_a_burst(create_cluster):
    cluster = create_cluster({"main": "aa", "base": "aa"})
    files = save_images(cluster, 8, file_sizes=FILE_SIZES)
    wait_for_second_copies(cluster, files, "archive")
    cluster.scheduler.advance_clock(2.0)
    cluster.ledgers["archive-ledger"].crash_process()
    cluster.wait_until(lambda: get_status(cluster, "summit").second_copy_count == 8, "the copies", 90.0)
    set_capacity(cluster, ["summit"], free_fraction=0.35)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.checker.eviction_count and not get_holdings(cluster, "summit").evicted
    assert get_status(cluster, "summit").second_copy_count < 8


def test_essential_copies_yield_only_the_reserves_and_the_summit_evicts_for_a_burst(create_cluster):
    cluster = create_cluster({"archive": "aa", "main": "aa", "base": "aa"})
    files = save_images(cluster, 8, file_sizes=FILE_SIZES)
    wait_for_second_copies(cluster, files, "summit")
    set_capacity(cluster, ["summit"], free_fraction=0.15)
    cluster.scheduler.advance_clock(60.0)
    assert not get_holdings(cluster, "summit").compute_shortage_bytes(EVICTION_LIMIT)
    assert find_second_copies(cluster, files[-8:]) == [["summit"]] * 8


def test_eviction_waits_for_no_release_that_frees_too_little(create_cluster):
    cluster = create_cluster({"archive": "aa", "main": "aa", "base": "aa"})
    wait_for_second_copies(cluster, save_images(cluster, 4), "summit")
    cluster.network.add_filter(ReleaseFiles)
    set_capacity(cluster, ["summit"], free_fraction=0.01)
    cluster.wait_until(lambda: get_holdings(cluster, "summit").evicted, "the eviction", 5.0)


@pytest.mark.parametrize("fault", ["ledger restart", "ledger disk loss", "relay restart"])
def test_restart_does_not_start_the_timeout_of_a_copy_again(create_cluster, monkeypatch, fault):
    monkeypatch.setattr(SecondCopyPlanner, "_detect_gap", lambda planner, now: False)  # A steady camera.
    cluster = create_cluster({"base": "aa"})
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes=FILE_SIZES)
    cluster.scheduler.advance_clock(elapsed_s := second_copies.COPY_TIMEOUT_S - 4.0)
    assert not any(find_second_copies(cluster, files))
    if fault == "ledger restart":
        cluster.restart_ledger("summit-ledger")
    elif fault == "ledger disk loss":
        cluster.lose_disk("summit-ledger")
    else:
        cluster.relays["summit-relay-0"].crash_process()
        cluster.scheduler.advance_clock(3.0)
        cluster.relays["summit-relay-0"].start_process()
    wait_for_second_copies(cluster, files, "summit", timeout_s=55.0 - elapsed_s)


@pytest.mark.parametrize("restarts_ledger", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True], ids=["dead", "replaced"])
def test_verification_reports_the_second_copies_of_a_lost_relay(create_cluster, is_replaced, restarts_ledger):
    cluster = create_cluster({"summit": "aa", "main": "aa", "base": "aa"})
    files = save_images(cluster, file_sizes=SMALL_FILES)
    wait_for_second_copies(cluster, files, "archive")
    cluster.wait_for_convergence()
    cluster.scheduler.advance_clock(2.0)
    assert not list_verify_problems(cluster, "archive", files[0])
    requests = cluster.network.add_filter(FileRequest, source="archive-ledger")
    relay = cluster.relays["archive-relay-1"]
    relay.replace_disk(None)
    if is_replaced:
        relay.start_process()
    if restarts_ledger:
        cluster.lose_disk("archive-ledger")
    cluster.scheduler.advance_clock(5.0)
    assert list_verify_problems(cluster, "archive", files[0]) == [("missing", sorted(SMALL_FILES))]
    assert not list_verify_problems(cluster, "main", files[0])
    assert bool(get_status(cluster, "archive").missing_second_copy_count) == is_replaced
    cluster.network.release_filter(requests)
    if not is_replaced:
        relay.start_process()
    cluster.wait_until(lambda: not list_verify_problems(cluster, "archive", files[0]), "the repair", 90.0)
    assert find_second_copies(cluster, files) == [["archive"]] * len(files)


def test_verification_reports_a_second_copy_only_once_it_is_overdue(create_cluster):
    cluster = create_cluster({"summit": "aa", "main": "aa", "base": "aa"})
    cluster.relays["archive-relay-1"].crash_process()
    files = save_images(cluster, file_sizes=SMALL_FILES)
    cluster.scheduler.advance_clock(50.0)
    assert not list_verify_problems(cluster, "archive", files[0])
    cluster.scheduler.advance_clock(20.0)
    assert list_verify_problems(cluster, "archive", files[0]) == [("missing", sorted(SMALL_FILES))]


@pytest.mark.parametrize("is_requested", [False, True], ids=["timeout", "verification"])
def test_ledger_restart_does_not_start_the_wait_for_a_dead_relay_again(create_cluster, is_requested):
    cluster = create_cluster()
    files = save_images(cluster, 2, file_sizes=SMALL_FILES)
    wait_for_second_copies(cluster, files, "archive")
    cluster.wait_for_convergence()
    cluster.relays["main-relay-1"].crash_process()
    timeout_s = cluster.config.settings.relay_replacement_timeout_s
    cluster.scheduler.advance_clock(5.0 if is_requested else timeout_s - 40.0)
    requests = cluster.network.add_filter(FileRequest, source="main-ledger")
    if is_requested:
        core = cluster.ledgers["main-ledger"].machine
        core.acquirer.request_repairs(core.manifests.sequences)
    cluster.scheduler.advance_clock(3.0)
    cluster.restart_ledger("main-ledger")
    cluster.network.filters.remove(requests)
    disk = cluster.relays["main-relay-0"].disk
    assert not all(map(disk.holds_file, files))
    cluster.wait_until(lambda: all(map(disk.holds_file, files)), "the repair", 50.0)


def test_image_from_just_before_a_restart_is_not_taken_for_one_of_an_old_release(create_cluster, monkeypatch):
    """The newest sequence numbers are exempt, but a summit uses several epochs at once."""
    monkeypatch.setattr(second_copies, "RECENT_OBJECT_COUNT", 0)
    cluster = create_cluster({"base": "aa"})
    cut_links(cluster, OCEAN_LINKS)
    cluster.scheduler.advance_clock(1.0)
    with monkeypatch.context() as before_next_plan:
        before_next_plan.setattr(SecondCopyPlanner, "handle_tick", lambda *arguments: None)
        files = save_images(cluster, file_sizes=SMALL_FILES)
        cluster.scheduler.advance_clock(3.0)
    set_capacity(cluster, ["summit"], free_fraction=0.48)
    cluster.restart_ledger("summit-ledger")
    wait_for_second_copies(cluster, files, "summit")


@pytest.mark.parametrize("fault", ["restart_ledger", "lose_disk"])
def test_isolated_summit_copies_saved_images_after_a_ledger_restart(create_cluster, fault):
    cluster = create_cluster({"base": "aa"})
    cut_links(cluster, OCEAN_LINKS)
    files = save_images(cluster, file_sizes=FILE_SIZES)
    cut_links(cluster, [name for name, link in cluster.config.links.items() if "summit" in link.sites])
    assert not any(find_second_copies(cluster, files))
    getattr(cluster, fault)("summit-ledger")
    wait_for_second_copies(cluster, files, "summit", timeout_s=55.0)
