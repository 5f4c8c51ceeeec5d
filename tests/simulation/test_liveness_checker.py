"""The waits that the simulator excuses during a lasting outage."""

import pytest

from polaris_relay.model.partner import encode_token
from polaris_relay.publication import voter
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import SUMMIT
from polaris_relay.testbed.simulation.contacts import CONTACT_TIME_S, ContactMonitor
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.liveness import _has_quorum, check_lasting_outage
from tests.publication.recording import OCEAN_LINKS, RecordingCluster


def replace_summit(cluster):
    ContactMonitor(cluster).poll_periodically()
    cluster.replace_dead_hosts(SUMMIT)
    cluster.scheduler.advance_clock(CONTACT_TIME_S + 1.0)


def test_ledger_that_never_synchronizes_does_not_excuse_its_own_wait(monkeypatch):
    cluster = RecordingCluster()
    monkeypatch.setattr(CatchUp, "is_synchronized", property(lambda _: False, lambda *_: None), raising=False)
    replace_summit(cluster)
    with pytest.raises(PromiseViolationError, match="P4"):
        check_lasting_outage(cluster, FaultInjector(cluster))


@pytest.mark.parametrize("is_isolated", [False, True])
def test_new_vote_log_excuses_a_wait_only_if_a_fault_has_prevented_its_rebuild(is_isolated):
    cluster = RecordingCluster()
    if is_isolated:
        cluster.cut_links("summit-base")
    replace_summit(cluster)
    injector = FaultInjector(cluster)
    check_lasting_outage(cluster, injector)
    assert injector.counts["outage_without_vote_logs"] == is_isolated
    assert len(cluster.checker.published) == (not is_isolated)


def test_token_that_omits_its_siblings_does_not_excuse_its_own_image(monkeypatch):
    monkeypatch.setattr(voter, "encode_token", lambda issuer, partner, _: encode_token(issuer, partner))
    cluster = RecordingCluster(ledger_count=3)
    ContactMonitor(cluster).poll_periodically()
    cluster.scheduler.advance_clock(CONTACT_TIME_S + 1.0)
    cluster.cut_links(*OCEAN_LINKS)
    for ledger in cluster.camera.ledgers:
        cluster.restart_ledger(ledger.name)
    cluster.scheduler.advance_clock(CONTACT_TIME_S + 1.0)
    submission = cluster.submit_object()
    cluster.scheduler.advance_clock(10.0)
    assert not cluster.checker.published
    assert _has_quorum(cluster, "base", submission)
