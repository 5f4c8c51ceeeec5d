"""What a relay at `base` sends while its event loop lags."""

import random
from types import SimpleNamespace

import pytest

from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.protocol.custody_messages import (
    CustodyQuery,
    CustodySignal,
    FileCustody,
    FileRequest,
    ProcessRequest,
    Urgency,
)
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore, RelayDisk
from tests.storage.samples import SampleFile

TICK_COUNT = 40


def create_sending_relay(site, urgency):
    """Return a relay that has one file ready for the first relay of `site`."""
    outbox, file, peer = Outbox(), SampleFile().key, f"{site}-relay-0"
    store = MemoryFileStore(RelayDisk(), lambda file: None)
    config = plan_cluster(ClusterOptions()).config
    core = RelayCore(config, "base-relay-0", store, [], outbox, random.Random(0))
    core.handle_view(NetworkView(frozenset([peer])), 0.0)
    core.handle_message(Envelope(f"{site}-ledger", FileRequest({peer: [file]}, urgency, 0.0), 0.0), 0.0)
    (lookup,) = core.take_instructions(0.0)
    lookup.callback([FileCustody(file, file.all_blocks)], 0.0)
    core.take_instructions(0.0)
    (query,) = (item.message for item in outbox.take_messages() if isinstance(item.message, CustodyQuery))
    signal = CustodySignal([FileCustody(file, EMPTY_RANGES)], query.query_id)
    core.handle_message(Envelope(peer, signal, 0.0), 0.0)
    return core


@pytest.mark.parametrize(
    ("site", "urgency", "lag_s", "are_alerts_waiting", "is_deferred"),
    [
        ("main", Urgency.BACKLOG, 0.1, True, True),
        ("archive", Urgency.UNPROCESSED, 0.1, True, True),
        ("archive", Urgency.FRESH, 0.1, True, False),
        ("main", Urgency.UNPROCESSED, 0.1, True, False),
        ("main", Urgency.REFERENCE, 0.1, True, False),
        ("main", Urgency.BACKLOG, 0.1, False, False),
        ("main", Urgency.BACKLOG, 0.005, True, False),
    ],
)
def test_archiving_is_slowed_and_never_stopped(site, urgency, lag_s, are_alerts_waiting, is_deferred):
    core, sending_count = create_sending_relay(site, urgency), 0
    if are_alerts_waiting:
        core.handle_message(Envelope("base-ledger", ProcessRequest([], 0.0), 0.0), 0.0)
    for index in range(TICK_COUNT):
        core.handle_tick(index / 10, lag_s)
        sending_count += bool(core.list_pending_peers())
    assert 0 < sending_count < TICK_COUNT / 2 if is_deferred else sending_count == TICK_COUNT


@pytest.mark.parametrize(
    ("site", "urgency", "expected"),
    [
        ("main", Urgency.UNPROCESSED, False),
        ("main", Urgency.BACKLOG, True),
        ("archive", Urgency.UNPROCESSED, True),
    ],
)
def test_lookup_says_whether_only_archiving_waits_for_it(site, urgency, expected):
    config = plan_cluster(ClusterOptions()).config
    core = RelayCore(config, "base-relay-0", SimpleNamespace(), [], Outbox(), random.Random(0))
    request = FileRequest({f"{site}-relay-0": [SampleFile().key]}, urgency, 0.0)
    core.handle_message(Envelope(f"{site}-ledger", request, 0.0), 0.0)
    assert [lookup.is_for_archiving for lookup in core.take_instructions(0.0)] == [expected]
