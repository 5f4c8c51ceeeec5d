"""Values that a client can send are refused past their limits, and no stored one breaks a reply."""

import jwt
import msgspec
import pytest
from msgspec.structs import replace

from polaris_relay.client.operations.operator_access import get_operator_access
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.api import BatchSummary, ClockComparison, SummitIdentity
from polaris_relay.model.arrivals import ArrivalCursor, ArrivalSelection, decode_cursor, encode_cursor
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.node.ingest_api import _StatusCache
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.cluster import SUMMIT
from tests.programs.test_declarations import create_client
from tests.simulation.test_sealing import create_cluster, upload_once, wait_for_manifest


def test_arrivals_cursor_has_a_limited_number_of_epochs():
    """K780"""

    def create_cursor(epoch_count):
        numbers = (SequenceNumber(epoch, 0) for epoch in range(epoch_count))
        return encode_cursor(ArrivalCursor(ArrivalSelection(), SequenceSet.from_numbers(numbers)))

    for epoch_count in (0, 32_768):
        assert len(decode_cursor(create_cursor(epoch_count), ArrivalSelection()).examined) == epoch_count
    with pytest.raises(InvalidInputError, match="32768"):
        decode_cursor(create_cursor(32_769), ArrivalSelection())


@pytest.mark.parametrize("error_s", [-1e12, 1e12])
def test_clock_sample_that_the_summit_cannot_have_issued_is_refused(error_s):
    """K781"""
    cluster = create_cluster()
    core, now = cluster.ledgers[SUMMIT].machine, cluster.scheduler.now
    declaration = create_client(cluster.camera.create_submission(), Exposure(1.0)).declaration

    def declare_object(monotonic_time):
        clocks = ClockComparison(SummitIdentity(core.publisher.issue_token(now), monotonic_time), 1.0)
        return core.ingest.declare_object(replace(declaration, clocks=clocks), now)

    with pytest.raises(InvalidInputError, match="monotonic_time"):
        declare_object(now + error_s)
    assert declare_object(now).uploads


@pytest.mark.parametrize(("stored_time", "expected"), [(1e12, None), (-1e12, None), (1.8e9, 1.8e9)])
def test_stored_commit_time_outside_the_calendar_is_unknown(stored_time, expected):
    """K781"""
    fields = {"digest": "", "alert_count": 0, "processing_site": "main", "publication_time": 1.0}
    record = msgspec.msgpack.encode(fields | {"commit_time": stored_time})
    assert msgspec.msgpack.decode(record, type=BatchSummary).commit_time == expected


def test_operator_token_exists_without_a_program_table(tmp_path):
    """K782"""
    config = plan_cluster(ClusterOptions()).config
    config = replace(config, settings=replace(config.settings, credentials_directory=str(tmp_path)))
    create_credentials(config)
    claims = jwt.decode(get_operator_access(config).token, options={"verify_signature": False})
    assert ["*"] in claims.values()


def test_waits_of_one_step_share_a_status():
    """K926"""
    cluster = create_cluster()
    wait_for_manifest(cluster, submission := upload_once(cluster))
    core, cache = cluster.ledgers[SUMMIT].machine, _StatusCache()
    core.context.outbox.now = 1.0
    status = cache.get_status(core, submission.key)
    assert cache.get_status(core, submission.key) is status
    core.context.outbox.now = 2.0
    assert cache.get_status(core, submission.key) is not status
