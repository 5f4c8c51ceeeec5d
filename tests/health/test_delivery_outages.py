"""The intervals in which a processing ledger has contact with no gateway, on a virtual clock."""

import pytest

from polaris_relay.model.outages import get_delivery_outage_name
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from tests.publication.recording import RecordingCluster


def list_delivery_outages(cluster):
    outages = cluster.ledgers[MAIN].machine.outages.list_outages()
    return [outage for outage in outages if outage.link == get_delivery_outage_name("main")]


def test_outage_runs_from_the_last_message_of_a_gateway_to_the_next():
    cluster = RecordingCluster(Scope.SYSTEM)
    for action in ("pause_process", "resume_process"):
        for gateway in cluster.gateways.values():
            getattr(gateway, action)()
        cluster.scheduler.advance_clock(70)
    (outage,) = list_delivery_outages(cluster)
    assert outage.end_time - outage.start_time == pytest.approx(70, abs=1)


def test_pause_of_a_ledger_replica_is_no_outage():
    cluster = RecordingCluster(Scope.SYSTEM, ledger_count=3)
    cluster.ledgers[MAIN].pause_process()
    cluster.scheduler.advance_clock(70)
    cluster.ledgers[MAIN].resume_process()
    cluster.scheduler.advance_clock(5)
    assert list_delivery_outages(cluster) == []
