"""Answers that are still wrong or incomplete. All times are virtual."""

import contextlib

from msgspec.structs import replace

from polaris_relay.ledger.listing_completeness import check_listing_complete
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.repairs import find_repaired_statuses
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope
from tests.expected_failures import parametrize_trigger
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_exposures import RELEASE, deliver_exposure, send_reprocessing
from tests.references.test_simulated_withdrawals import publish_image
from tests.simulation.test_keyed_images import NAMES, create_image


@parametrize_trigger("outage_s", 10.0, 0.5, "K436: an outage shows only after link_timeout_s")
def test_listing_without_an_image_of_the_cut_off_summit_is_incomplete(outage_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.network.cuts += [("summit-base", site) for site in ("summit", "base")]
    cluster.update_topology()
    key = cluster.submit_object().key
    cluster.scheduler.advance_clock(outage_s)
    core, is_complete = cluster.ledgers[MAIN].machine, False
    assert cluster.ledgers[SUMMIT].machine.manifests.list_sequences(key)
    with contextlib.suppress(RetryableError):
        check_listing_complete(core, core.offers.find_unknown_manifests())
        is_complete = True
    assert core.manifests.list_sequences(key) or not is_complete


@parametrize_trigger("has_equal_bytes", False, True, "K336: two explicit IDs are two images")
def test_bytes_that_are_submitted_under_two_ids_get_their_alerts_once(has_equal_bytes):
    cluster = RecordingCluster(Scope.SYSTEM)
    publish_image(cluster)
    first, second = cluster.camera.submissions[-1], cluster.camera.create_submission()
    for name, file in first.files.items() if has_equal_bytes else ():
        second.files[name] = replace(second.files[name], digest=file.digest)
    cluster.camera.submit_until_finished(second)
    cluster.wait_for_convergence()
    batches = cluster.ledgers[MAIN].machine.batches
    manifests = (batches.get_batch(sequence).manifest for sequence in batches.sequences)
    digests = [task.science.digest for manifest in manifests for task in manifest.list_tasks()]
    assert len(digests) == len(set(digests))


@parametrize_trigger(
    "reason",
    WithheldReason.PREDATES_KEYS,
    WithheldReason.KEY_REUSED,
    "K661: no file that reuses a key repairs a detector",
)
def test_partial_image_of_withheld_files_is_repaired_by_their_release(reason):
    cluster, image = create_image()
    deliver_exposure(image, 1, NAMES[:3], withheld=reason)
    cluster.wait_until(lambda: "keyed" in cluster.checker.published, "the partial batch", 700)
    deliver_exposure(image, 1, NAMES[3:], withheld=reason)
    assert send_reprocessing(cluster, "keyed", RELEASE).detectors == NAMES
    batches = cluster.ledgers[MAIN].machine.batches

    def get_outcome(image_id):
        return (summary := batches.get_summary(image_id)) and summary.outcome

    assert find_repaired_statuses("keyed", get_outcome("keyed"), get_outcome) == (DetectorStatus.MISSING,)
