"""K762: lookups and listings while ledgers rebuild their catalogs from the relays."""

import pytest

from polaris_relay.ledger.listing_completeness import check_listing_complete
from polaris_relay.ledger.status import get_object_status, select_for_verification
from polaris_relay.model.api import VerifyRequest
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import RecordingCluster

ABSENT_KEY = ObjectKey(ObjectKind.IMAGE, "absent")


def is_denied(ledger, key):
    try:
        get_object_status(ledger.machine, key, 0.0, requires_complete=True)
    except (NotFoundError, RetryableError) as error:
        return isinstance(error, NotFoundError)
    return False


def create_emptied_cluster():
    cluster = RecordingCluster(Scope.SYSTEM)
    key = cluster.submit_object().key
    cluster.wait_for_convergence()
    for name in sorted(cluster.ledgers.keys() - {BASE}):  # The batch needs one intact ledger.
        cluster.ledgers[name].destroy_host()
        cluster.ledgers[name].replace_host()
    return cluster, key


def test_no_ledger_denies_or_omits_an_image_that_the_relays_hold():
    cluster, key = create_emptied_cluster()
    with pytest.raises(RetryableError, match="still reading"):
        select_for_verification(cluster.ledgers[MAIN].machine, VerifyRequest(image_id=key.object_id))
    complete_count = 0
    for _ in range(1000):
        for ledger in cluster.ledgers.values():
            assert not is_denied(ledger, key)
            try:
                check_listing_complete(ledger.machine, ledger.machine.offers.find_unknown_manifests())
            except RetryableError:
                continue
            assert ledger.machine.manifests.list_sequences(key)
            complete_count += 1
        cluster.scheduler.advance_clock(0.005)
    assert complete_count and all(is_denied(ledger, ABSENT_KEY) for ledger in cluster.ledgers.values())


def test_camera_is_told_at_once_that_its_id_is_new():
    cluster, _ = create_emptied_cluster()
    with pytest.raises(NotFoundError):
        get_object_status(cluster.ledgers[SUMMIT].machine, ABSENT_KEY, 0.0)


def test_ledger_that_has_read_its_manifests_denies_an_id_during_ingest_and_without_relays():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.submit_object()
    cluster.relays["main-relay-0"].crash_process()
    for _ in range(500):
        cluster.scheduler.advance_clock(0.01)
        assert all(is_denied(ledger, ABSENT_KEY) for ledger in cluster.ledgers.values())
