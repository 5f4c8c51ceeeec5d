"""Withdrawals and reprocessing apply to one exposure, also if others share its key. All times are virtual."""

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import get_exposure_index
from polaris_relay.model.supplements import (
    ReprocessRequest,
    ReprocessState,
    WithdrawalRequest,
    WithheldAction,
)
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, Scope
from tests.publication.recording import OCEAN_LINKS, RecordingCluster
from tests.references.test_simulated_retirement import retire_reference
from tests.references.test_simulated_supplements import publish_partial_image, wait_for_alerts
from tests.references.test_simulated_withdrawals import (
    add_reference,
    complete_request,
    get_batch,
    publish_image,
    send_request,
)
from tests.simulation.test_keyed_images import FILE_SIZES, NAMES, create_image

RELEASE = ReprocessRequest(withheld_action=WithheldAction.RELEASE)


def add_keyed_reference(cluster, instrument=None):
    submission = cluster.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES, instrument)
    cluster.camera.submit_until_finished(submission)
    cluster.wait_for_convergence()
    return submission.key.object_id


def deliver_exposure(image, number, names=NAMES, **origin):
    """The files of every exposure but the first reuse the key. They state no readout time of their own."""
    files = [image.deliver_file(name, header_time_s=100.0 * number, **origin) for name in names]
    image.wait_until_saved(*files)
    image.cluster.scheduler.advance_clock(5.0)
    image.cluster.checker.alert_images.clear()  # The checker takes equal file names for one detector.


def send_reprocessing(cluster, image_id, request, reason=None):
    """Return the reply once any image that it has created is committed. `reason` supersedes the image."""
    ledger, results = cluster.ledgers[BASE], []

    def call_sealer():
        sealer = ledger.machine.supplements
        try:
            if reason:
                results.append(sealer.withdraw_image(image_id, WithdrawalRequest(reason, request)))
            else:
                results.append(sealer.reprocess_image(image_id, request))
        except (ConflictError, NotFoundError, RetryableError) as error:
            results.append(error)

    ledger.run_event(call_sealer)
    cluster.scheduler.advance_clock(10.0)
    if isinstance(results[0], Exception):
        raise results[0]
    return results[0]


def create_released_image(names=NAMES):
    cluster, image = create_image()
    deliver_exposure(image, 1)
    deliver_exposure(image, 2, names)
    assert send_reprocessing(cluster, "keyed", RELEASE).image_id == "keyed+supp1"
    cluster.checker.alert_images.clear()
    return cluster, image


@pytest.mark.parametrize("supersedes", [False, True])
@pytest.mark.parametrize("image_id", ["keyed", "keyed+supp1"])
def test_withdrawal_leaves_the_other_exposure_of_the_key(image_id, supersedes):
    """K797, K741."""
    cluster, _ = create_released_image()
    complete_request(cluster, image_id, add_keyed_reference(cluster) if supersedes else None)
    cluster.scheduler.advance_clock(10.0)
    original, withdrawal = (get_batch(cluster, item).manifest for item in (image_id, "keyed+supp2"))
    assert (cluster.checker.withdrawn_ids, len(cluster.checker.published)) == ({image_id}, 3)
    assert get_exposure_index(withdrawal) == get_exposure_index(original) == (image_id != "keyed")
    expected_files = {entry.file for entry in original.batch_entries if entry.detector and supersedes}
    assert {entry.file for entry in withdrawal.batch_entries} == expected_files


def test_released_exposure_ignores_the_supersession_and_the_withdrawal_of_the_first():
    cluster, image = create_image()
    deliver_exposure(image, 1)
    superseding_id = complete_request(cluster, "keyed", add_keyed_reference(cluster)).image_id
    complete_request(cluster, superseding_id)
    newest_id = add_keyed_reference(cluster)
    deliver_exposure(image, 2)
    assert (
        get_batch(cluster, send_reprocessing(cluster, "keyed", RELEASE).image_id).manifest.reference_id
        == newest_id
    )


def test_image_that_has_only_reusing_files_is_withdrawn_with_their_release():
    """The client gives such files an ID of their own if theirs belongs to another instrument."""
    cluster, image = create_image()
    deliver_exposure(image, 1, withheld=WithheldReason.KEY_REUSED)
    cluster.scheduler.advance_clock(10.0)
    reply = send_reprocessing(cluster, "keyed", RELEASE)
    assert (reply.detectors, reply.has_more) == (NAMES, False)
    assert complete_request(cluster, "keyed").withdrawal.image_ids == ("keyed", "keyed+supp1")


def test_file_that_is_released_later_joins_its_exposure():
    cluster, image = create_released_image(NAMES[:2])
    deliver_exposure(image, 2, NAMES[2:])
    assert send_reprocessing(cluster, "keyed", RELEASE).detectors == NAMES[2:]
    assert complete_request(cluster, "keyed+supp1").withdrawal.image_ids == ("keyed+supp1", "keyed+supp2")


def test_release_names_every_image_that_it_has_caused():
    """K800. The third exposure has no reference."""
    cluster, image = create_image()
    deliver_exposure(image, 1)
    deliver_exposure(image, 2)
    deliver_exposure(image, 3, field="other")
    first = send_reprocessing(cluster, "keyed", RELEASE)
    assert (first.image_id, first.has_more) == ("keyed+supp1", True)
    last = send_reprocessing(cluster, "keyed", replace(RELEASE, first_image_id=first.image_id))
    assert (last.state, last.committed_ids) == (ReprocessState.COMPLETE, ["keyed+supp1", "keyed+supp2"])
    with pytest.raises(NotFoundError, match=r"field='other'.*keyed\+supp2"):
        send_reprocessing(cluster, "keyed", ReprocessRequest())
    selected = send_reprocessing(cluster, "keyed", ReprocessRequest(is_selected=True))
    assert selected.state is ReprocessState.COMPLETE


def test_release_for_a_withdrawn_image_is_refused_before_it_is_recorded():
    cluster, image = create_image()
    deliver_exposure(image, 1, NAMES[:3])
    deliver_exposure(image, 1, NAMES[3:], withheld=WithheldReason.REPEATED_PIXELS)
    complete_request(cluster, "keyed")
    with pytest.raises(ConflictError, match="is withdrawn by"):
        send_reprocessing(cluster, "keyed", RELEASE)
    assert cluster.ledgers[BASE].machine.withheld.list_files(image.key)


@pytest.mark.parametrize("is_selected", [False, True])
def test_reference_of_another_instrument_supersedes_nothing(is_selected):
    """K798."""
    cluster, image = create_image(instrument="first")
    deliver_exposure(image, 1)
    request = ReprocessRequest(add_keyed_reference(cluster, "second"), is_selected=is_selected)
    with pytest.raises(ConflictError, match=r"instrument='second'.*image keyed has instrument='first'"):
        send_reprocessing(cluster, "keyed", request, "bad")
    assert list(cluster.checker.published) == ["keyed"]


def test_queued_supersession_withdraws_nothing_if_its_reference_is_retired():
    """K799."""
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id, reference_id = publish_image(cluster), add_reference(cluster)
    results = cluster.network.add_filter(ProcessResults)
    assert send_request(cluster, image_id, reference_id).state is ReprocessState.CREATED
    retire_reference(cluster, reference_id)
    cluster.scheduler.advance_clock(3.0)
    cluster.network.filters.remove(results)
    batch = get_batch(cluster, f"{image_id}+supp1").decode_batch()
    assert (batch.results, cluster.checker.withdrawn_ids) == ((), set())
    assert batch.empty_reason == f"reference {reference_id} is retired, so image {image_id} is not superseded"
    assert complete_request(cluster, image_id).withdrawal.image_ids == (image_id,)


def test_supersession_with_equal_inputs_publishes_a_withdrawn_later_image():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = publish_partial_image(cluster)
    submission.stalled_names.add("D1.fits")
    reference_id = cluster.submit_object(ObjectKind.REFERENCE).key.object_id
    complete_request(cluster, image_id := submission.key.object_id, reference_id)
    submission.stalled_names.clear()
    complete_request(cluster, wait_for_alerts(cluster, image_id)[1])
    complete_request(cluster, image_id, reference_id)
    assert wait_for_alerts(cluster, image_id) == [f"{image_id}+supp1", f"{image_id}+supp4"]


def test_queued_withdrawal_follows_the_image_that_has_taken_its_id():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = publish_partial_image(cluster)
    submission.stalled_names.add("D1.fits")
    get_batch(cluster, image_id := submission.key.object_id)
    cluster.scheduler.advance_clock(2.0)
    cluster.cut_links("public-internet", *OCEAN_LINKS)
    assert send_request(cluster, image_id, name=MAIN).image_id == f"{image_id}+supp1"
    submission.stalled_names.clear()
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]
    cluster.cut_links()
    withdrawal = get_batch(cluster, f"{image_id}+supp2").decode_batch().withdrawal
    cluster.scheduler.advance_clock(30.0)
    assert (withdrawal.image_ids, len(cluster.checker.published)) == ((image_id, f"{image_id}+supp1"), 3)


def test_site_without_a_relay_does_not_deny_the_pipeline():
    """K804."""
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id, reference_id = publish_image(cluster), add_reference(cluster)
    for name, relay in cluster.relays.items():
        if cluster.config.nodes[name].site == "main":
            relay.crash_process()
    sealer = cluster.ledgers[MAIN].machine.supplements
    for _ in range(40):
        cluster.scheduler.advance_clock(0.25)
        if not cluster.ledgers[MAIN].machine.inventories.get_inventory("main").pipeline_ids:
            break
    with pytest.raises(RetryableError, match="no relay of site main"):
        sealer.withdraw_image(image_id, WithdrawalRequest("bad", ReprocessRequest(reference_id)))
