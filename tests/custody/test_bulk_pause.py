import random
from types import SimpleNamespace

import pytest

from polaris_relay.custody.relay.bulk_pause import MAX_PAUSE_S, BulkPause
from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.model.custody_messages import CustodySignal, FileCustody, FileRequest, Forwarding, Urgency
from polaris_relay.model.network import Envelope, NetworkView, Outbox, Priority
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.storage.samples import SampleFile


@pytest.mark.parametrize(
    ("now", "has_unfinished_tasks", "expected"),
    [(0.6, False, True), (0.7, False, False), (2.9, True, True), (MAX_PAUSE_S, True, False)],
)
def test_pause_lasts_while_the_relay_works_on_a_recent_image(now, has_unfinished_tasks, expected):
    pause = BulkPause()
    pause.handle_fresh_data(readout_monotonic=0.0, now=0.5)
    pause.handle_tick(now, has_unfinished_tasks=has_unfinished_tasks)
    assert pause.is_active is expected


def test_older_image_pauses_nothing():
    pause = BulkPause()
    pause.handle_fresh_data(readout_monotonic=0.0, now=MAX_PAUSE_S)
    assert not pause.is_active


def test_relay_offers_no_bulk_chunk_while_a_new_image_arrives():
    outbox, file, peer = Outbox(), SampleFile().key, "base-relay-0"
    store = SimpleNamespace(free_bytes=10**9, capacity_bytes=10**9, claims=None, manifests=None, faults=())
    config = plan_cluster(ClusterOptions()).config
    core = RelayCore(config, "summit-relay-0", store, [], outbox, random.Random(0))
    core.handle_view(NetworkView(live_peers=frozenset([peer])), 0.0)
    core.handle_message(
        Envelope("base-ledger", FileRequest({peer: [file]}, Urgency.BACKLOG, 100.0), 0.0), 0.0
    )
    (lookup,) = core.take_instructions(0.0)
    lookup.callback([FileCustody(file, file.all_blocks)], 0.0)
    core.take_instructions(0.0)
    (query,) = (item.message for item in outbox.take_messages() if item.destination == peer)
    core.handle_message(
        Envelope(peer, CustodySignal([FileCustody(file, EMPTY_RANGES)], query.query_id), 0.0), 0.0
    )
    assert core.get_pending_priority(peer) is Priority.BULK
    core.handle_file_ingested(SampleFile("other.fits").key, Forwarding(0, None), Urgency.FRESH, 1.0, 1.0)
    assert core.get_pending_priority(peer) is None
    core.handle_tick(1.2)
    assert core.get_pending_priority(peer) is Priority.BULK
