"""Scripted faults in the simulator, after which every batch must use the right reference."""

import pytest

from polaris_relay.ledger.references import resolution
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.custody_messages import (
    InventoryUpdate,
    ManifestDelivery,
    ManifestList,
    ProcessResults,
    RelayReport,
)
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import OCEAN_LINKS, RecordingCluster

FIRST_ID = "reference-0"
OFFLINE_LINKS = (*OCEAN_LINKS, "public-internet")


def add_reference(cluster):
    reference = cluster.submit_object(ObjectKind.REFERENCE)
    cluster.wait_until(lambda: reference.is_finished, "the distribution")
    return reference.key.object_id


def copy_site_disks(cluster, site):
    return {process.name: process.copy_disk() for process in cluster.list_site_processes(site)}


def replace_disks(cluster, snapshots):
    """A snapshot of None is an empty disk."""
    for name, snapshot in snapshots.items():
        cluster.processes[name].replace_disk(snapshot)
    for name in snapshots:
        cluster.processes[name].start_process()


def erase_summit_records(cluster):
    """Extend the summit's next disk loss to the files outside its data directories."""
    for name in cluster.config.list_ledgers("summit"):
        cluster.ledgers[name].crash_process()
        cluster.ledgers[name].membership_records.records.clear()


def seal_image(cluster):
    """Return the manifest of a new image, with the summit's prediction."""
    key, manifests = cluster.submit_object().key, cluster.ledgers[SUMMIT].machine.manifests
    cluster.wait_until(lambda: manifests.list_manifests(key), "the manifest")
    return manifests.list_manifests(key)[0]


def wait_for_reference_ids(cluster, manifest, ledger=BASE):
    """Return the references that the committed batch of `manifest` has subtracted."""
    batches = cluster.ledgers[ledger].batches
    cluster.wait_until(lambda: batches.find_sequence(manifest.object_id), "the batch")
    committed = batches.get_batch(batches.find_sequence(manifest.object_id)).manifest
    return {task.reference.object_key.object_id for task in committed.list_tasks()}


@pytest.mark.parametrize("is_added_during_outage", [False, True])
@pytest.mark.parametrize("remaining_cuts", [(), OFFLINE_LINKS])
def test_proposer_replaces_the_prediction_of_a_rolled_back_summit(is_added_during_outage, remaining_cuts):
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "summit")
    cluster.cut_links(*OFFLINE_LINKS if is_added_during_outage else ())
    expected_id = add_reference(cluster)
    cluster.cut_links("summit-base", *OFFLINE_LINKS)
    replace_disks(cluster, snapshots)
    manifest = seal_image(cluster)
    assert manifest.reference_id == FIRST_ID
    cluster.cut_links(*remaining_cuts)
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}
    cluster.cut_links()
    cluster.wait_for_convergence()
    for ledger in cluster.ledgers.values():
        assert ledger.disk.manifests[manifest.sequence].reference_id == expected_id


def test_isolated_summit_with_empty_disks_takes_an_image():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links("summit-base", "public-internet")
    replace_disks(cluster, dict.fromkeys(copy_site_disks(cluster, "summit")))
    manifest = seal_image(cluster)
    assert (manifest.reference_id, manifest.pipeline_id) == (None, None)
    cluster.cut_links()
    assert wait_for_reference_ids(cluster, manifest) == {FIRST_ID}


def test_base_without_its_catalog_takes_the_references_from_its_relays():
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "summit")
    expected_id = add_reference(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    withheld = cluster.network.add_filter(ManifestDelivery, source="base-relay-0")
    replace_disks(cluster, snapshots | {BASE: None})
    cluster.scheduler.advance_clock(3.0)
    manifest = seal_image(cluster)
    assert manifest.reference_id == FIRST_ID
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.checker.published
    cluster.network.filters.remove(withheld)
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


def test_replica_takes_no_history_from_a_sibling_that_is_still_reading_its_relays():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    cluster.cut_links("summit-base", *OFFLINE_LINKS)
    cluster.network.add_filter(ManifestDelivery, source="base-relay-0")
    cluster.network.add_filter(RelayReport, destination=BASE)
    replace_disks(cluster, dict.fromkeys(cluster.config.list_ledgers("base")))
    cluster.scheduler.advance_clock(10.0)
    core = cluster.ledgers[BASE].machine
    assert not core.manifests.references and not core._knowledge.has_history
    assert core._knowledge.explain_uncertainty()


def test_base_without_its_catalog_trusts_its_relays_after_a_restart_before_their_first_report():
    cluster = RecordingCluster(Scope.SYSTEM)
    expected_id = add_reference(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    withheld = cluster.network.add_filter(RelayReport, destination=BASE)
    replace_disks(cluster, dict.fromkeys([*copy_site_disks(cluster, "summit"), BASE]))
    cluster.scheduler.advance_clock(1.0)
    cluster.restart_ledger(BASE)
    cluster.network.filters.remove(withheld)
    cluster.scheduler.advance_clock(5.0)
    knowledge = cluster.ledgers[BASE].machine._knowledge
    assert knowledge.has_history and knowledge.explain_uncertainty() is None
    cluster.cut_links()
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {expected_id}


def test_restarted_base_takes_no_history_from_manifests_that_its_relays_received_after_the_loss():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OFFLINE_LINKS)
    replace_disks(
        cluster, dict.fromkeys(copy_site_disks(cluster, "summit") | copy_site_disks(cluster, "base"))
    )
    cluster.scheduler.advance_clock(3.0)
    seal_image(cluster)
    cluster.scheduler.advance_clock(5.0)
    cluster.restart_ledger(BASE)
    cluster.scheduler.advance_clock(20.0)
    knowledge = cluster.ledgers[BASE].machine._knowledge
    assert knowledge._holdings.reports["base-relay-0"].manifests and not knowledge.has_history


def test_batch_waits_while_no_reachable_site_can_know_the_references():
    cluster = RecordingCluster(Scope.SYSTEM)
    expected_id = add_reference(cluster)
    cluster.scheduler.advance_clock(3.0)
    cluster.cut_links(*OFFLINE_LINKS)
    erase_summit_records(cluster)
    replace_disks(
        cluster, dict.fromkeys(copy_site_disks(cluster, "summit") | copy_site_disks(cluster, "base"))
    )
    cluster.scheduler.advance_clock(3.0)
    manifest = seal_image(cluster)
    cluster.scheduler.advance_clock(20.0)
    assert "empty disks" in cluster.ledgers[BASE].machine.pins.explain_wait(manifest.sequence)
    cluster.restart_ledger(BASE)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.checker.published
    cluster.cut_links()
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


def test_empty_base_trusts_a_restarted_summit_and_says_so():
    cluster = RecordingCluster(Scope.SYSTEM)
    expected_id = add_reference(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    replace_disks(
        cluster, copy_site_disks(cluster, "summit") | dict.fromkeys(copy_site_disks(cluster, "base"))
    )
    manifest = seal_image(cluster)
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}
    batch = cluster.ledgers[BASE].batches.get_batch(manifest.sequence)
    assert "only the summit's disks" in batch.manifest.reference_problem


@pytest.mark.parametrize("is_base_empty", [False, True])
def test_batch_waits_for_main_if_the_summit_is_rolled_back_during_a_loss_at_base(is_base_empty):
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "base")
    snapshots = copy_site_disks(cluster, "summit") | (
        dict.fromkeys(snapshots) if is_base_empty else snapshots
    )
    expected_id = add_reference(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    replace_disks(cluster, snapshots)
    manifest = seal_image(cluster)
    cluster.scheduler.advance_clock(30.0)
    assert "summit has lost a reference" in cluster.ledgers[BASE].machine.pins.explain_wait(manifest.sequence)
    cluster.cut_links()
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


def test_empty_base_waits_for_the_first_inventory_of_main_before_it_relies_on_the_summit():
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "summit")
    expected_id = add_reference(cluster)
    erase_summit_records(cluster)
    for source in (MAIN, ARCHIVE):
        withheld = cluster.network.add_filter(InventoryUpdate, source=source)
        cluster.scheduler.call_later(3.5, cluster.network.filters.remove, withheld)
    replace_disks(cluster, snapshots | dict.fromkeys(copy_site_disks(cluster, "base")))
    manifest = seal_image(cluster)
    cluster.scheduler.advance_clock(0.5)
    assert cluster.ledgers[BASE].machine.images.open_images[manifest.sequence].resolved is None
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


def test_references_that_no_site_has_any_more_delay_no_batch():
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = {name: process.copy_disk() for name, process in cluster.processes.items()}
    add_reference(cluster)
    cluster.camera.submissions.pop()  # Otherwise the checker expects the reference that every site has lost.
    replace_disks(cluster, snapshots)
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {FIRST_ID}


@pytest.mark.parametrize(
    ("has_bypass", "dead_relays"), [(True, []), (False, ["base-relay-0"])], ids=["bypass", "dead relay"]
)
def test_base_confirms_no_replacement_alone_that_main_could_miss(has_bypass, dead_relays):
    cluster = RecordingCluster(Scope.SYSTEM, relay_count=2, has_bypass=has_bypass)
    for name in dead_relays:
        cluster.relays[name].crash_process()
    cluster.cut_links(*OFFLINE_LINKS, *["summit-main"] * has_bypass)
    reference = cluster.submit_object(ObjectKind.REFERENCE)
    cluster.scheduler.advance_clock(30.0)
    assert not reference.is_finished
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {reference.key.object_id}
    cluster.cut_links()
    cluster.wait_until(lambda: reference.is_finished, "the distribution")


@pytest.mark.parametrize("has_bypass", [False, True])
@pytest.mark.parametrize("empty_site", [None, "summit", "main"])
def test_main_publishes_after_a_power_cut_of_the_summit_and_main_without_base(has_bypass, empty_site):
    cluster = RecordingCluster(Scope.SYSTEM, has_bypass=has_bypass)
    expected_id = add_reference(cluster)
    cluster.wait_for_convergence()
    for process in cluster.list_site_processes("base") if has_bypass else [cluster.ledgers[BASE]]:
        process.crash_process()
    snapshots = copy_site_disks(cluster, "summit") | copy_site_disks(cluster, "main")
    replace_disks(cluster, snapshots | dict.fromkeys(copy_site_disks(cluster, empty_site)))
    cluster.scheduler.advance_clock(10.0)
    assert wait_for_reference_ids(cluster, seal_image(cluster), MAIN) == {expected_id}


@pytest.mark.parametrize("restarted_ledger", [SUMMIT, BASE])
def test_reference_is_replaced_in_an_ocean_outage_after_the_restart_of_one_site(restarted_ledger):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OFFLINE_LINKS)
    cluster.scheduler.advance_clock(5.0)
    cluster.restart_ledger(restarted_ledger)
    expected_id = add_reference(cluster)
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {expected_id}


@pytest.mark.parametrize("fault", ["power cut", "empty base"])
def test_base_publishes_during_an_ocean_outage_after_a_fault_that_forgets_no_reference(fault):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OFFLINE_LINKS)
    if fault == "power cut":
        replace_disks(cluster, copy_site_disks(cluster, "summit") | copy_site_disks(cluster, "base"))
    else:
        replace_disks(cluster, dict.fromkeys(copy_site_disks(cluster, "base")))
    cluster.scheduler.advance_clock(3.0)
    assert wait_for_reference_ids(cluster, seal_image(cluster)) == {FIRST_ID}


def test_backlog_keeps_the_reference_of_its_time():
    cluster = RecordingCluster(Scope.SYSTEM)
    withheld = cluster.network.add_filter(ProcessResults)
    earlier = seal_image(cluster)
    second_id = add_reference(cluster)
    later = seal_image(cluster)
    cluster.network.filters.remove(withheld)
    assert wait_for_reference_ids(cluster, earlier) == {FIRST_ID}
    assert wait_for_reference_ids(cluster, later) == {second_id}


def test_retirement_at_one_site_reaches_all_and_changes_an_image_without_a_batch():
    cluster = RecordingCluster(Scope.SYSTEM)
    mistaken_id = add_reference(cluster)
    withheld = cluster.network.add_filter(ProcessResults)
    manifest = seal_image(cluster)
    assert manifest.reference_id == mistaken_id
    cluster.scheduler.advance_clock(2.0)
    archive = cluster.ledgers[ARCHIVE]
    archive.run_event(archive.machine.references.retire_reference, mistaken_id, archive.machine.sequences)
    cluster.checker.replaced_references.clear()  # The checker does not know of retirements.
    cluster.scheduler.advance_clock(3.0)
    cluster.network.filters.remove(withheld)
    assert wait_for_reference_ids(cluster, manifest) == {FIRST_ID}
    cluster.wait_for_convergence()
    for name in (SUMMIT, BASE, MAIN):
        cluster.lose_disk(name)
        cluster.wait_for_convergence()
    assert seal_image(cluster).reference_id == FIRST_ID


def test_main_fetches_a_reference_from_an_outage_before_the_backlog():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OFFLINE_LINKS)
    backlog = [seal_image(cluster) for _ in range(6)]
    add_reference(cluster)
    reference, disk = cluster.camera.submissions[-1], cluster.relays["main-relay-0"].disk
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    cluster.cut_links("base-main-primary", "base-archive")
    cluster.wait_until(lambda: all(map(disk.holds_file, reference.files.values())), "the reference")
    assert sum(all(disk.holds_file(entry.file) for entry in image.entries) for image in backlog) <= 1


def seal_named_image(cluster, reference_id):
    """Seal an image at a summit that is cut off, and so cannot tell whether `reference_id` exists."""
    cluster.cut_links("summit-base", "public-internet")
    cluster.scheduler.advance_clock(3.0)
    submission, summit = cluster.camera.create_submission(), cluster.ledgers[SUMMIT].machine
    files = [DeclaredFile(name) for name in submission.files]
    exposure, token = (
        Exposure(summit.context.get_wall_time()),
        summit.publisher.issue_token(cluster.scheduler.now),
    )
    submission.declaration = Declaration(submission.key, exposure, files, reference_id, token)
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(lambda: summit.manifests.list_manifests(submission.key), "the manifest")
    cluster.cut_links()
    return summit.manifests.list_manifests(submission.key)[0]


def test_batch_waits_for_a_named_reference_that_is_added_later():
    cluster = RecordingCluster(Scope.SYSTEM)
    manifest = seal_named_image(cluster, "reference-2")
    cluster.scheduler.advance_clock(30.0)
    assert "not registered" in cluster.ledgers[MAIN].machine.pins.explain_wait(manifest.sequence)
    assert add_reference(cluster) == "reference-2"
    assert wait_for_reference_ids(cluster, manifest) == {"reference-2"}


def test_batch_names_a_reference_that_is_never_added(monkeypatch):
    monkeypatch.setattr(resolution, "UNKNOWN_REFERENCE_TIMEOUT_S", 20.0)
    cluster = RecordingCluster(Scope.SYSTEM)
    manifest = seal_named_image(cluster, "typo")
    assert wait_for_reference_ids(cluster, manifest) == set()
    batch = cluster.ledgers[BASE].batches.get_batch(manifest.sequence).decode_batch()
    assert {result.reason for result in batch.results} == {"reference typo was never registered"}


def test_base_without_its_catalog_waits_for_a_reference_of_which_it_has_lost_a_file():
    cluster = RecordingCluster(Scope.SYSTEM)
    snapshots = copy_site_disks(cluster, "summit")
    expected_id = add_reference(cluster)
    cluster.cut_links(*OFFLINE_LINKS)
    relay = cluster.relays["base-relay-0"]
    relay.corrupt_file(cluster.camera.submissions[-1].files["D0.fits"])
    cluster.wait_until(lambda: len(cluster.ledgers[BASE].machine.holdings.receipts) == 1, "the scrubber", 180)
    replace_disks(cluster, snapshots | {BASE: None})
    cluster.scheduler.advance_clock(3.0)
    manifest = seal_image(cluster)
    cluster.scheduler.advance_clock(20.0)
    cluster.cut_links()
    assert wait_for_reference_ids(cluster, manifest) == {expected_id}


@pytest.mark.parametrize("is_snapshot_from_outage", [False, True])
def test_main_learns_of_a_replacement_from_the_relays_of_base_after_a_rollback_of_the_summit(
    is_snapshot_from_outage,
):
    cluster = RecordingCluster(Scope.SYSTEM, relay_count=3)
    snapshots = copy_site_disks(cluster, "summit")
    cluster.cut_links(*OFFLINE_LINKS)
    cluster.scheduler.advance_clock(10.0)
    snapshots = copy_site_disks(cluster, "summit") if is_snapshot_from_outage else snapshots
    cluster.relays["base-relay-0"].crash_process()
    expected_id = add_reference(cluster)
    cluster.ledgers[BASE].crash_process()
    cluster.relays["base-relay-0"].start_process()
    erase_summit_records(cluster)
    replace_disks(cluster, snapshots)
    withheld = [cluster.network.add_filter(ManifestList, source=f"base-relay-{index}") for index in (1, 2)]
    cluster.cut_links()
    cluster.scheduler.advance_clock(10.0)
    manifest = seal_image(cluster)
    cluster.scheduler.advance_clock(30.0)
    assert "most of its relays" in cluster.ledgers[MAIN].machine.pins.explain_wait(manifest.sequence)
    cluster.network.filters.remove(withheld[0])
    assert wait_for_reference_ids(cluster, manifest, MAIN) == {expected_id}


@pytest.mark.parametrize("restarted_ledger", [SUMMIT, MAIN])
def test_main_knows_the_references_after_a_restart_while_the_base_ledger_is_dead(restarted_ledger):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.ledgers[BASE].crash_process()
    cluster.ledgers[restarted_ledger].crash_process()
    cluster.scheduler.advance_clock(20.0)
    cluster.ledgers[restarted_ledger].start_process()
    cluster.scheduler.advance_clock(10.0)
    manifest = seal_image(cluster)
    open_images = cluster.ledgers[MAIN].machine.images.open_images
    cluster.wait_until(lambda: manifest.sequence in open_images, "the manifest at main")
    image = open_images[manifest.sequence]
    cluster.wait_until(lambda: image.resolved, "the check of the reference", timeout_s=1.0)
    assert image.resolved.reference_id == FIRST_ID
