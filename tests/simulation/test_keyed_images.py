"""Declarations with equal exposure keys are one image, which grows file by file. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.client.operations.download import _list_files, choose_paths
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest
from polaris_relay.model.submissions import Wait, WaitState
from polaris_relay.model.supplements import Comparison, ReprocessRequest, WithheldAction
from polaris_relay.protocol.custody_messages import ComparisonReply, ManifestDelivery
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster
from tests.simulation.test_rival_sidecar import NAMES, empty_isolated_summit, wait_for_batch
from tests.simulation.test_sealing import (
    FILE_SIZES,
    RELAY,
    REPLICAS,
    abandon_files,
    get_status,
    list_files,
    list_manifests,
    wait_for_manifest,
    wait_until_saved,
)
from tests.simulation.test_small_disks import count_files, limit_capacity


class KeyedImage:
    def __init__(self, cluster, exposure_key="key", **labels):
        self.cluster, self.key, self.submission_id = cluster, ObjectKey(ObjectKind.IMAGE, "keyed"), None
        self.exposure = Exposure(cluster.ledgers[SUMMIT].get_wall_time(), key=exposure_key, **labels)
        self.token = cluster.ledgers[SUMMIT].machine.publisher.issue_token(cluster.scheduler.now)

    def deliver_file(self, name, *, file=None, ledger=SUMMIT, file_count=None, is_uploaded=True, **origin):
        cluster = self.cluster
        file = file or FileKey(self.key, name, 1000, cluster.scheduler.rng.randbytes(32))
        declared = DeclaredFile(name, ".fits" in name, digest=file.digest, origin=FileOrigin(**origin))
        declaration = Declaration(
            self.key, self.exposure, [declared], token=self.token, file_count=file_count
        )
        plan = cluster.ledgers[ledger].machine.ingest.declare_object(declaration, cluster.scheduler.now)
        self.submission_id, relay = plan.submission_id, cluster.relays[RELAY]
        if is_uploaded and plan.uploads[0].is_needed:
            relay.run_event(relay.store_upload, file, decode_ticket(plan.uploads[0].ticket))
        cluster.scheduler.advance_clock(0.3)
        return file

    def get_state(self, file):
        return self.get_update(file).state

    def get_update(self, file):
        wait = Wait(self.key, self.submission_id, files=((file.name, file.digest),), is_per_file=True)
        return self.cluster.ledgers[SUMMIT].machine.ingest.waits.examine_wait(
            wait, self.cluster.scheduler.now
        )

    def wait_until_saved(self, *files):
        self.cluster.wait_until(
            lambda: {*map(self.get_state, files)} == {WaitState.REACHED}, "the saved files"
        )

    def get_entry(self, file):
        manifests = list_manifests(self.cluster, self)
        return next(entry for manifest in manifests for entry in manifest.entries if entry.file == file)


def create_image(ledger_count=1, seal_timeout_s=600.0, **labels):
    cluster = RecordingCluster(
        Scope.SYSTEM, ledger_counts={"summit": ledger_count}, deadline_s=12.0, seal_timeout_s=seal_timeout_s
    )
    cluster.camera.submit_until_finished(cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES))
    cluster.wait_for_convergence()
    return cluster, KeyedImage(cluster, **labels)


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_image_is_sealed_as_soon_as_it_has_the_detectors_of_its_reference(ledger_count):
    cluster, image = create_image(ledger_count)
    image.deliver_file("never.json", is_uploaded=False)
    files = [image.deliver_file("camera.json")]
    files += [image.deliver_file(name, ledger=REPLICAS[n % ledger_count]) for n, name in enumerate(NAMES[:3])]
    cluster.scheduler.advance_clock(3.0)
    assert get_status(cluster, image).missing_files == ["unnamed/4"]
    assert not list_manifests(cluster, image)
    files.append(image.deliver_file(NAMES[3]))
    manifest = wait_for_manifest(cluster, image, timeout_s=1.0)
    assert (list_files(manifest), len(manifest.list_tasks())) == (sorted(files), len(NAMES))
    wait_until_saved(cluster, image)


def test_files_of_a_partial_image_are_saved_and_a_late_detector_gets_its_alerts():
    cluster, image = create_image()
    files = [image.deliver_file(name) for name in NAMES[:3]]
    assert image.get_state(files[0]) is WaitState.PENDING
    image.wait_until_saved(*files)
    status = get_status(cluster, image)
    assert (status.milestones, status.missing_files) == ([], ["unnamed/4"])
    wait_for_batch(cluster, image)
    cluster.scheduler.advance_clock(2.0)
    assert list(get_status(cluster, image, MAIN).detector_problems) == NAMES[3:]
    late_file = image.deliver_file(NAMES[3])
    wait_until_saved(cluster, image)
    cluster.wait_until(lambda: ("keyed", late_file.name) in cluster.checker.alert_images, "the supplement")


@pytest.mark.parametrize("guider_delay_s", [0.0, 12.0, 35.0], ids=["unsealed", "sealed", "closed"])
def test_file_that_the_reference_lacks_does_not_replace_a_missing_detector(guider_delay_s):
    cluster, image = create_image(seal_timeout_s=15.0)
    files = [image.deliver_file(name) for name in NAMES[:3]]
    cluster.scheduler.advance_clock(guider_delay_s)
    files += [image.deliver_file(name) for name in ("guider.fits", "guider.fits.fz")]
    image.wait_until_saved(*files)
    wait_for_batch(cluster, image)
    cluster.scheduler.advance_clock(2.0)
    status = get_status(cluster, image, MAIN)
    assert status.missing_files == ["unnamed/5"]
    assert NAMES[3] in status.detector_problems
    image.deliver_file(NAMES[3])
    wait_until_saved(cluster, image)


def test_guider_file_does_not_replace_a_detector_of_a_stated_count():
    cluster, image = create_image()
    for name in ("guider.fits", *NAMES[:3]):
        image.deliver_file(name, file_count=len(NAMES))
    wait_for_batch(cluster, image)
    cluster.scheduler.advance_clock(2.0)
    assert NAMES[3] in get_status(cluster, image, MAIN).detector_problems


@pytest.mark.parametrize(("file_count", "names"), [(None, NAMES), (3, NAMES[:3]), (5, NAMES)])
def test_image_with_a_file_that_the_reference_lacks_is_sealed_at_its_count(file_count, names):
    cluster, image = create_image()
    files = [image.deliver_file(name, file_count=file_count) for name in ("guider.fits", *names)]
    manifest = wait_for_manifest(cluster, image, timeout_s=1.0)
    assert (list_files(manifest), manifest.missing_files) == (sorted(files), ())


def test_abandoned_detector_lets_the_image_be_saved():
    cluster, image = create_image()
    image.deliver_file(NAMES[0], file_count=2)
    abandon_files(cluster, image)
    wait_until_saved(cluster, image)
    assert get_status(cluster, image).abandoned_files == ["unnamed/2"]


def test_later_bytes_for_a_name_or_a_detector_are_versions_and_do_not_count():
    cluster, image = create_image()
    first = image.deliver_file(NAMES[0], file_count=2)
    versions = [image.deliver_file(name) for name in (NAMES[0], f"{NAMES[0]}.fz")]
    assert get_status(cluster, image).missing_files == ["unnamed/2"]
    image.deliver_file(NAMES[1])
    wait_for_batch(cluster, image)
    versions.append(image.deliver_file(NAMES[0]))
    image.wait_until_saved(first, *versions)
    assert image.get_entry(first).detector == NAMES[0]
    assert {(e.detector, e.archived_detector) for e in map(image.get_entry, versions)} == {(None, NAMES[0])}
    assert get_status(cluster, image).summary.saved


def test_withheld_files_are_stored_without_tasks_and_a_reused_key_does_not_count():
    cluster, image = create_image()
    first = image.deliver_file(NAMES[0], file_count=3, header_time_s=100.0, duration_s=30.0)
    reused = image.deliver_file(NAMES[1], header_time_s=116.0)
    repeated = image.deliver_file(NAMES[2], header_time_s=100.0, withheld=WithheldReason.REPEATED_PIXELS)
    assert get_status(cluster, image).missing_files == ["unnamed/3"]
    last = image.deliver_file(NAMES[3], header_time_s=114.0, path="night/D3.fits")
    manifest = wait_for_manifest(cluster, image, timeout_s=1.0)
    assert [task.science for task in manifest.list_tasks()] == [first, last]
    assert image.get_entry(reused).origin.withheld is WithheldReason.KEY_REUSED
    assert image.get_entry(repeated).origin.withheld is WithheldReason.REPEATED_PIXELS
    assert image.get_entry(last).origin.path == "night/D3.fits"


def test_attachment_is_sealed_at_once():
    cluster, image = create_image(is_archive_only=True)
    file = image.deliver_file("night.log")
    wait_for_manifest(cluster, image, timeout_s=1.0)
    image.wait_until_saved(file)


def test_manifests_of_an_emptied_summit_merge_and_each_detector_gets_its_alerts_once():
    cluster, image = create_image()
    files = [image.deliver_file(name, file_count=2) for name in NAMES[:2]]
    wait_for_batch(cluster, image)
    empty_isolated_summit(cluster)
    assert image.get_state(files[0]) is WaitState.DECLARE_AGAIN
    other_host = KeyedImage(cluster)
    other_host.token = None
    files += [other_host.deliver_file(name, file_count=2) for name in NAMES[1:3]]
    wait_for_manifest(cluster, image)
    cluster.cut_links()
    image.wait_until_saved(*files)
    cluster.wait_until(lambda: ("keyed", NAMES[2]) in cluster.checker.alert_images, "the supplement")
    status = get_status(cluster, image, MAIN)
    assert (list_files(*status.manifests), status.has_other_exposures) == (sorted(files), False)
    assert [cluster.checker.alert_images["keyed", name] for name in NAMES[:3]] == [
        "keyed",
        "keyed",
        "keyed+supp1",
    ]


def test_partial_keyed_image_that_loses_its_id_keeps_its_saved_files():
    cluster, winner = create_image()
    winner.deliver_file(NAMES[0], file_count=1)
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    loser = KeyedImage(cluster, "other key")
    file = loser.deliver_file(NAMES[0], file_count=2)
    wait_for_manifest(cluster, loser)
    cluster.cut_links()
    cluster.wait_until(lambda: "keyed+rival1" in cluster.checker.published, "the rival image")
    cluster.scheduler.advance_clock(3.0)
    loser.wait_until_saved(file, loser.deliver_file(NAMES[1]))


def create_rival(**winner_labels):
    """Return the cluster, an image that is about to lose its ID, and its file."""
    cluster, winner = create_image(**winner_labels)
    winner.deliver_file(NAMES[0], file_count=1)
    wait_for_batch(cluster, winner)
    empty_isolated_summit(cluster)
    loser = KeyedImage(cluster, "other key")
    file = loser.deliver_file(NAMES[0], file_count=1, header_time_s=100.0)
    wait_for_manifest(cluster, loser)
    cluster.cut_links()
    return cluster, loser, file


@pytest.mark.parametrize("manifest_delay_s", [0.0, 20.0])
def test_saved_file_of_a_rival_names_the_rival_image(manifest_delay_s):
    cluster, loser, file = create_rival()
    end_time, send_message = cluster.scheduler.now + manifest_delay_s, cluster.network.send_message

    def drop_early_manifests(source, outgoing):
        is_dropped = isinstance(outgoing.message, ManifestDelivery) and outgoing.destination == SUMMIT
        if not (is_dropped and cluster.scheduler.now < end_time):
            send_message(source, outgoing)

    cluster.network.send_message = drop_early_manifests
    loser.wait_until_saved(file)
    assert loser.get_update(file).rival_id == "keyed+rival1"


@pytest.mark.parametrize("image_id", ["keyed", "keyed+rival1"])
def test_release_publishes_a_file_that_reuses_the_key_of_a_rival(image_id):
    cluster, loser, file = create_rival()
    loser.wait_until_saved(file)
    cluster.scheduler.advance_clock(3.0)
    reused = loser.deliver_file(NAMES[1], header_time_s=200.0)
    loser.wait_until_saved(reused)
    cluster.scheduler.advance_clock(3.0)
    main = cluster.ledgers[MAIN].machine
    assert list(main.withheld.list_files(loser.key)) == [reused]
    assert "keyed+rival1+supp1" not in cluster.checker.published
    main.supplements.reprocess_image(image_id, ReprocessRequest(withheld_action=WithheldAction.RELEASE))
    cluster.wait_until(lambda: "keyed+rival1+supp1" in cluster.checker.published, "the released file")
    cluster.scheduler.advance_clock(3.0)
    assert not main.withheld.list_files(loser.key)
    assert sorted(name for name in cluster.checker.published if "supp" in name) == ["keyed+rival1+supp1"]


@pytest.mark.parametrize("winner_labels", [{}, {"is_calibration": True}, {"exposure_key": None}])
def test_later_file_of_a_rivals_detector_is_compared_with_the_first(winner_labels):
    cluster, loser, file = create_rival(**winner_labels)
    loser.wait_until_saved(file)
    cluster.scheduler.advance_clock(3.0)
    main, later = cluster.ledgers[MAIN].machine, loser.deliver_file(f"{NAMES[0]}.fz")
    requested_pairs = []
    main.supplements.comparer.request_comparisons = requested_pairs.extend
    cluster.wait_until(lambda: (file, later) in requested_pairs, "the comparison")
    main.supplements.comparer.handle_reply(ComparisonReply(file, later, Comparison(has_other_pixels=True)))
    cluster.wait_until(lambda: later in main.withheld.list_files(loser.key), "the ruling")


def test_file_that_an_emptied_summit_did_not_withhold_is_named_despite_a_withheld_copy():
    cluster, image = create_image()
    image.deliver_file(NAMES[0], file_count=1, header_time_s=100.0)
    wait_for_batch(cluster, image)
    origin = {"header_time_s": 200.0, "data_digest": b"pixels"}
    preview = image.deliver_file("latest.fits", **origin)
    image.wait_until_saved(preview)
    cluster.wait_for_convergence()
    empty_isolated_summit(cluster)
    other_host = KeyedImage(cluster)
    other_host.token = None
    file = other_host.deliver_file(NAMES[1], file=replace(preview, name=NAMES[1]), file_count=1, **origin)
    wait_for_manifest(cluster, image)
    cluster.cut_links()
    image.wait_until_saved(file)
    cluster.wait_until(
        lambda: file in cluster.ledgers[MAIN].machine.withheld.list_files(image.key), "the ruling"
    )


def test_id_of_another_key_and_a_file_without_a_digest_are_refused():
    cluster, image = create_image()
    image.deliver_file(NAMES[0])
    for other in (
        KeyedImage(cluster, "other key"),
        KeyedImage(cluster, instrument="other"),
        KeyedImage(cluster, None),
    ):
        with pytest.raises(ConflictError, match="exposure_key='key'"):
            other.deliver_file(NAMES[1])
    declaration = Declaration(image.key, replace(image.exposure), [DeclaredFile(NAMES[1])])
    with pytest.raises(InvalidInputError, match="needs a digest"):
        cluster.ledgers[SUMMIT].machine.ingest.declare_object(declaration, cluster.scheduler.now)


def test_file_is_judged_by_its_own_labels_and_not_by_those_of_its_declaration():
    cluster, image = create_image(field="first")
    image.deliver_file(NAMES[0], file_count=2, field="first")
    image.exposure = replace(image.exposure, field="other")
    files = [image.deliver_file(NAMES[1], field="other"), image.deliver_file(NAMES[2], field="first")]
    wait_for_manifest(cluster, image)
    assert [image.get_entry(file).origin.withheld for file in files] == [WithheldReason.KEY_REUSED, None]


def test_directory_of_versions_has_the_name_of_no_file(tmp_path):
    cluster, image = create_image()
    files = [image.deliver_file(name) for name in (NAMES[0], "versions", NAMES[0])]
    paths = choose_paths(_list_files(get_status(cluster, image)), tmp_path)
    assert sorted(paths[file].relative_to(tmp_path).parts[0] for file in files) == [
        NAMES[0],
        "versions",
        "versions_",
    ]


def test_partial_image_that_the_summit_has_evicted_takes_and_saves_further_files():
    cluster, image = create_image()
    first_name, *late_names = FILE_SIZES
    first_file = image.deliver_file(first_name)
    image.wait_until_saved(first_file)
    limit_capacity(cluster, "summit", 0)
    cluster.wait_until(lambda: not count_files(cluster, "summit", [first_file]), "the eviction")
    limit_capacity(cluster, "summit", 1000 * len(late_names))
    assert not get_status(cluster, image).summary.saved
    late_files = [image.deliver_file(name) for name in late_names]
    image.wait_until_saved(first_file, *late_files)
    cluster.wait_until(lambda: get_status(cluster, image).summary.saved, "the saved image")
    cluster.wait_until(lambda: not any(map(cluster.checker.is_awaiting_alerts, late_files)), "the alerts")


def test_emptied_and_isolated_summit_seals_a_file_that_is_older_than_its_journal():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=10.0)
    empty_isolated_summit(cluster)
    image = KeyedImage(cluster)
    file = image.deliver_file(NAMES[0], file_count=1, predates_journal=True)
    cluster.scheduler.advance_clock(20.0)
    assert image.get_entry(file).file == file and not get_status(cluster, image).unsealed_files
    assert image.get_state(file) is WaitState.PENDING
    cluster.cut_links()
    image.wait_until_saved(file)
    assert image.get_entry(file).detector and not image.get_entry(file).origin.withheld


def test_sidecar_that_is_rewritten_before_the_seal_is_sealed_in_its_newest_version():
    """A pipeline run starts with the first manifest."""
    cluster, image = create_image()
    first = image.deliver_file(NAMES[0], file_count=2)
    old, new = (image.deliver_file("1.json", file_count=2) for _ in range(2))
    second = image.deliver_file(NAMES[1], file_count=2)
    image.wait_until_saved(first, old, new, second)
    (manifest,) = (item for item in list_manifests(cluster, image) if isinstance(item, ImageManifest))
    assert {entry.file for entry in manifest.entries} == {first, new, second}
