"""Withdrawals in the simulator. Its checker fails if a detector has alerts in two batches that stand."""

import contextlib
import copy
import random

import pytest

from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.supplements import ReprocessRequest, ReprocessState, WithdrawalRequest
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import BatchAdvertisement
from polaris_relay.testbed.simulation import relay_process
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster
from tests.references.test_simulated_supplements import (
    DETECTORS,
    publish_partial_image,
    request_reprocessing,
    wait_for_alerts,
)


def send_request(cluster, image_id, reference_id=None, *, name=BASE, reason="bad"):
    """With `reference_id`, supersede the image. Return the reply, or None if the ledger has none yet."""
    ledger, results = cluster.ledgers[name], []
    request = WithdrawalRequest(reason, ReprocessRequest(reference_id) if reference_id else None)

    def call_sealer():
        try:
            with contextlib.suppress(NotFoundError, RetryableError):
                results.append(ledger.machine.supplements.withdraw_image(image_id, request))
        except (ConflictError, InvalidInputError) as error:
            results.append(error)

    ledger.run_event(call_sealer)
    if results and isinstance(results[0], Exception):
        raise results[0]
    return results[0] if results else None


def complete_request(cluster, image_id, reference_id=None, **options):
    """Repeat the request as a client does that loses every reply but the last."""
    for _ in range(240):
        reply = send_request(cluster, image_id, reference_id, **options)
        if reply and reply.state is ReprocessState.COMPLETE:
            return reply
        cluster.scheduler.advance_clock(0.5)
    raise AssertionError(f"the request for {image_id} is not complete: {reply}")


def get_batch(cluster, image_id, gateway=BASE_GATEWAY):
    store = cluster.gateways[gateway].batches
    cluster.wait_until(lambda: store.find_sequence(image_id), f"the batch of {image_id}")
    return store.get_batch(store.find_sequence(image_id))


def add_reference(cluster):
    reference_id = cluster.submit_object(ObjectKind.REFERENCE).key.object_id
    cluster.wait_for_convergence()
    return reference_id


def publish_image(cluster):
    image_id = cluster.submit_object().key.object_id
    cluster.wait_for_convergence()
    return image_id


def publish_split_image(cluster):
    image_id = publish_partial_image(cluster).key.object_id
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp1"]
    cluster.wait_for_convergence()
    return image_id


@pytest.mark.parametrize("cuts", [(), OCEAN_LINKS])
@pytest.mark.parametrize("supersedes", [False, True])
def test_image_and_its_supplement_are_withdrawn_by_one_batch(cuts, supersedes):
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    image_id = publish_split_image(cluster)
    original = get_batch(cluster, image_id)
    reference_id = add_reference(cluster) if supersedes else None
    cluster.cut_links("public-internet", *cuts)
    new_id = f"{image_id}+supp2"
    assert complete_request(cluster, image_id, reference_id).image_id == new_id
    batch = get_batch(cluster, new_id).decode_batch()
    assert batch.withdrawal == Withdrawal((image_id, f"{image_id}+supp1"), "bad")
    assert (batch.parent_image_id, len(batch.results)) == (image_id, 2 * supersedes)
    cluster.cut_links()
    cluster.wait_for_convergence()
    assert get_batch(cluster, new_id, MAIN_GATEWAY).decode_batch() == batch
    assert complete_request(cluster, image_id, reference_id, name=MAIN, reason="other").image_id == new_id
    assert len(cluster.checker.published) == 3
    assert get_batch(cluster, image_id) == original
    assert get_batch(cluster, new_id).manifest.exposure == original.manifest.exposure


def test_late_file_of_a_withdrawn_image_gets_alerts_only_from_a_superseding_image():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = publish_partial_image(cluster)
    submission.stalled_names.add("D1.fits")
    complete_request(cluster, image_id := submission.key.object_id)
    submission.stalled_names.clear()
    cluster.scheduler.advance_clock(60.0)
    assert len(cluster.ledgers[BASE].machine.manifests.list_manifests(submission.key)) == 2
    assert len(cluster.checker.published) == 2
    with pytest.raises(ConflictError, match=r"is withdrawn by .*supp1.*--supersede"):
        cluster.ledgers[BASE].machine.supplements.reprocess_image(image_id, ReprocessRequest())
    complete_request(cluster, image_id, get_batch(cluster, image_id).manifest.reference_id)
    assert wait_for_alerts(cluster, image_id) == [f"{image_id}+supp2"] * 2


def test_late_file_of_a_superseded_image_uses_the_new_reference():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    submission = publish_partial_image(cluster)
    submission.stalled_names.add("D1.fits")
    reference_id = cluster.submit_object(ObjectKind.REFERENCE).key.object_id
    complete_request(cluster, image_id := submission.key.object_id, reference_id)
    submission.stalled_names.clear()
    assert wait_for_alerts(cluster, image_id) == [f"{image_id}+supp1", f"{image_id}+supp2"]
    assert get_batch(cluster, f"{image_id}+supp2").manifest.reference_id == reference_id


def test_withdrawal_of_a_supplement_leaves_the_parent_and_is_not_repaired():
    cluster = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0)
    image_id = publish_split_image(cluster)
    assert complete_request(cluster, f"{image_id}+supp1").withdrawal.image_ids == (f"{image_id}+supp1",)
    cluster.scheduler.advance_clock(30.0)
    assert request_reprocessing(cluster, BASE, image_id).state is ReprocessState.COMPLETE
    assert len(cluster.checker.published) == 3
    complete_request(cluster, f"{image_id}+supp1", add_reference(cluster))
    assert wait_for_alerts(cluster, image_id) == [image_id, f"{image_id}+supp3"]
    assert complete_request(cluster, image_id).withdrawal.image_ids == (image_id, f"{image_id}+supp3")


def test_superseding_image_is_withdrawn_only_by_its_own_id():
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_image(cluster)
    first_id = complete_request(cluster, image_id, add_reference(cluster)).image_id
    second_id = complete_request(cluster, image_id, reference_id := add_reference(cluster)).image_id
    assert get_batch(cluster, second_id).decode_batch().withdrawal.image_ids == (first_id,)
    reply = complete_request(cluster, image_id)
    assert (reply.image_id, reply.superseding_id) == (first_id, second_id)
    reply = complete_request(cluster, second_id)
    assert (reply.withdrawal.image_ids, reply.superseding_id) == ((second_id,), None)
    assert cluster.checker.withdrawn_ids == {image_id, first_id, second_id}
    for replacement_id in (None, reference_id):
        with pytest.raises(ConflictError, match="is a withdrawal"):
            send_request(cluster, reply.image_id, replacement_id)
    assert complete_request(cluster, image_id, reference_id).image_id == f"{image_id}+supp4"


def test_default_reference_of_a_supersession_ignores_one_that_an_earlier_request_has_named():
    cluster = RecordingCluster(Scope.SYSTEM)
    complete_request(cluster, image_id := publish_image(cluster), add_reference(cluster))
    newest_id, ledger, replies = add_reference(cluster), cluster.ledgers[BASE], []
    request = WithdrawalRequest("bad", ReprocessRequest())
    for _ in range(2):
        ledger.run_event(lambda: replies.append(ledger.machine.supplements.withdraw_image(image_id, request)))
        cluster.wait_for_convergence()
    states, new_id = [ReprocessState.CREATED, ReprocessState.COMPLETE], f"{image_id}+supp2"
    assert [(reply.state, reply.image_id) for reply in replies] == [(state, new_id) for state in states]
    assert get_batch(cluster, new_id).manifest.reference_id == newest_id


def test_failed_supersession_withdraws_and_names_the_failures_and_a_repeat_publishes_the_alerts(monkeypatch):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id, reference_id = publish_image(cluster), add_reference(cluster)
    files = [entry.file for entry in get_batch(cluster, image_id).manifest.entries]
    with monkeypatch.context() as patch:
        patch.setattr(
            relay_process,
            "create_result",
            lambda task, rng: DetectorResult(task.detector, DetectorStatus.FAILED, "injected"),
        )
        cluster.checker.failing_files.update(files)
        assert send_request(cluster, image_id, reference_id).state is ReprocessState.CREATED
        cluster.wait_for_convergence()
    batch = get_batch(cluster, f"{image_id}+supp1").decode_batch()
    assert batch.withdrawal.image_ids == (image_id,)
    assert [result.status for result in batch.results] == [DetectorStatus.FAILED] * len(DETECTORS)
    complete_request(cluster, image_id, reference_id)
    assert wait_for_alerts(cluster, image_id) == [f"{image_id}+supp2"] * len(DETECTORS)
    assert get_batch(cluster, f"{image_id}+supp2").manifest.reference_id == reference_id


def test_release_0_6_cannot_decode_the_manifest_of_a_withdrawal():
    """It would store the manifest and the header without the withdrawal, and keep them after its upgrade."""
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_image(cluster)
    image_ids = image_id, complete_request(cluster, image_id).image_id
    assert [get_batch(cluster, item).manifest.format_version for item in image_ids] == [1, 2]


def test_ledger_of_release_0_6_stops_counting_when_it_no_longer_advertises():
    """K890: after its upgrade it may be a passive replica."""
    cluster = RecordingCluster(Scope.SYSTEM, ledger_counts={"summit": 3})
    ledger, now = cluster.ledgers[MAIN], cluster.scheduler.now
    advertisement = BatchAdvertisement(b"", None, b"", False, False)
    ledger.receive_message(Envelope("summit-ledger-2", advertisement, now))
    cluster.scheduler.advance_clock(5.0)
    assert ledger.machine.publisher.has_old_peer
    cluster.scheduler.advance_clock(15.0)
    assert not ledger.machine.publisher.has_old_peer


@pytest.mark.parametrize("reason", ["", " \t", "x" * 1001, "two\nlines", "\x1b[2J"])
def test_invalid_reason_seals_nothing(reason):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_image(cluster)
    with pytest.raises(InvalidInputError, match="invalid withdrawal reason"):
        send_request(cluster, image_id, reason=reason)
    cluster.wait_for_convergence()
    assert list(cluster.checker.published) == [image_id]


@pytest.mark.parametrize("supersedes", [False, True])
@pytest.mark.parametrize("delay_s", [0.0, 0.003, 0.006, 0.2, 5.0])
def test_request_is_committed_once_across_the_loss_of_the_summit_disks(supersedes, delay_s):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_image(cluster)
    reference_id = add_reference(cluster) if supersedes else None
    assert send_request(cluster, image_id, reference_id).state is ReprocessState.CREATED
    cluster.scheduler.advance_clock(delay_s)
    cluster.lose_disk(SUMMIT, None)
    for name in (MAIN, BASE):
        assert complete_request(cluster, image_id, reference_id, name=name).image_id == f"{image_id}+supp1"
    cluster.wait_for_convergence()
    assert len(cluster.checker.published) == 2


@pytest.mark.parametrize("seed", range(12))
def test_operators_at_two_sites_leave_one_batch_for_each_detector(seed):
    cluster, rng = RecordingCluster(Scope.SYSTEM, seal_timeout_s=5.0), random.Random(seed)
    image_id = publish_split_image(cluster)
    reference_ids = [add_reference(cluster), add_reference(cluster)]
    snapshots = {name: cluster.ledgers[name].copy_disk() for name in (BASE, MAIN)}
    for _ in range(20):
        if rng.random() < 0.2 and not cluster.checker.losses.unrecovered_ledgers:
            name = rng.choice((BASE, MAIN))
            cluster.lose_disk(name, copy.deepcopy(snapshots[name]))
        if rng.random() < 0.2:
            cluster.cut_links("public-internet", *rng.choice([(), OCEAN_LINKS]))
        for name in (BASE, MAIN):
            with contextlib.suppress(ConflictError):
                target_id = rng.choice(list(cluster.checker.published))
                send_request(cluster, target_id, rng.choice([None, *reference_ids]), name=name)
        cluster.scheduler.advance_clock(rng.uniform(0, 2))
    cluster.cut_links()
    cluster.wait_for_convergence()
    complete_request(cluster, image_id, add_reference(cluster))
    cluster.wait_for_convergence()
    batches = [get_batch(cluster, item, MAIN_GATEWAY).decode_batch() for item in cluster.checker.published]
    withdrawn_ids = {item for batch in batches if batch.withdrawal for item in batch.withdrawal.image_ids}
    standing = [
        result for batch in batches if batch.image_id not in withdrawn_ids for result in batch.results
    ]
    assert len(standing) == len({result.detector for result in standing}) == len(DETECTORS)
    assert len(batches) > 3
