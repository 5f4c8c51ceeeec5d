"""A summit relay pushes an upload before it is durable, and reports it only afterwards."""

import random
from types import SimpleNamespace

import pytest

from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.shares import NO_CLAIMS
from polaris_relay.protocol.custody_messages import (
    Chunk,
    CustodySignal,
    FileCustody,
    FilesStored,
    Forwarding,
    Urgency,
)
from polaris_relay.protocol.network import Envelope, LinkEstimate, NetworkView, Outbox, Priority
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.storage.samples import SampleFile

FILE, PEER = SampleFile().key, "base-relay-0"
PUSH = Forwarding(0, None), Urgency.FRESH, 0.0, 0.0


class SummitRelay:
    def __init__(self):
        config, self.outbox = plan_cluster(ClusterOptions(relays_per_site=1)).config, Outbox()
        self.core = RelayCore(
            config, "summit-relay-0", SimpleNamespace(claims=NO_CLAIMS), [], self.outbox, random.Random(0)
        )
        self.core.handle_view(NetworkView(frozenset([PEER]), {"summit-base": LinkEstimate(None, 0.002)}), 0.0)

    def take_blocks(self):
        chunk = self.core.take_chunk(PEER, FILE.size * 2, Priority.FRESH, 0.0)
        return list(chunk.blocks) if chunk else []

    def take_reports(self):
        self.core.take_instructions(0.0)
        return [item.message for item in self.outbox.take_messages() if isinstance(item.message, FilesStored)]


@pytest.fixture
def relay():
    return SummitRelay()


def test_each_block_is_sent_once_also_if_the_peer_takes_custody_before_the_sync(relay):
    relay.core.forward_upload(FILE, RangeSet.from_range(0, 2), *PUSH)
    assert relay.take_blocks() == [0, 1]
    relay.core.forward_upload(FILE, FILE.all_blocks, *PUSH)
    assert relay.take_blocks() == [2, 3]
    relay.core.handle_message(Envelope(PEER, CustodySignal([FileCustody(FILE, FILE.all_blocks)]), 0.0), 0.0)
    assert not relay.take_reports()
    relay.core.handle_file_ingested(FILE, *PUSH)
    assert (relay.take_blocks(), relay.take_reports()) == ([], [FilesStored([FILE])])


def test_failed_upload_is_not_sent_and_its_repetition_is(relay):
    relay.core.forward_upload(FILE, FILE.all_blocks, *PUSH)
    relay.core.forward_upload(FILE, EMPTY_RANGES, *PUSH)
    assert (relay.take_blocks(), relay.take_reports(), relay.core.has_pending_work) == ([], [], False)
    relay.core.handle_file_ingested(FILE, *PUSH)
    assert relay.take_blocks() == [0, 1, 2, 3]


def test_verified_file_is_processed_once_and_reported_only_after_its_sync():
    config, outbox = plan_cluster(ClusterOptions(relays_per_site=1)).config, Outbox()
    core = RelayCore(config, PEER, SimpleNamespace(claims=NO_CLAIMS), [], outbox, random.Random(0))
    task = DetectorTask(FILE, FILE, "detector", "pipeline", Exposure(1.0))
    chunk, source = Chunk(FILE, 0, 2, Urgency.FRESH, 0.0, Forwarding(0, task)), "summit-relay-0"
    core.forward_chunk(source, chunk, FileCustody(FILE, chunk.blocks), 0.0, 0.0)
    assert core.take_instructions(0.0) == []
    core.handle_file_verified(chunk, 0.0)
    assert [instruction.task for instruction in core.take_instructions(0.0)] == [task]
    assert not any(isinstance(item.message, FilesStored | CustodySignal) for item in outbox.take_messages())
    core.handle_chunk_stored(source, chunk, FileCustody(FILE, FILE.all_blocks), 0.0, 0.0)
    assert core.take_instructions(1.0) == []
    assert FilesStored([FILE]) in [item.message for item in outbox.take_messages()]
