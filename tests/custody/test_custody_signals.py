import random
from types import SimpleNamespace

import pytest

from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.protocol.custody_messages import CustodyQuery, CustodySignal, FileCustody, Refusal
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.storage.samples import SampleFile


def test_every_sender_of_a_file_learns_of_blocks_that_another_delivers():
    outbox, (chunk, _) = Outbox(), SampleFile().create_chunk()
    store = SimpleNamespace(free_bytes=10**9, capacity_bytes=10**9)
    core = RelayCore(
        plan_cluster(ClusterOptions()).config, "archive-relay-0", store, [], outbox, random.Random(0)
    )
    for peer in ("base-relay-0", "main-relay-0"):
        core.handle_message(Envelope(peer, CustodyQuery(1, [chunk.file], False), 0.0), 0.0)
    custody = FileCustody(chunk.file, chunk.blocks)
    core.handle_chunk_stored("main-relay-0", chunk, custody, 0.0, 0.0)
    core.take_instructions(0.0)
    recipients = [
        item.destination for item in outbox.take_messages() if item.message == CustodySignal([custody])
    ]
    assert sorted(recipients) == ["base-relay-0", "main-relay-0"]


@pytest.mark.parametrize(
    ("free_bytes", "accepts_transit", "expected"),
    [(200_000, False, Refusal.DEPLETED_STORAGE), (200_000, True, None), (900_000, False, None)],
)
def test_query_for_a_bulk_file_is_refused_if_the_file_does_not_fit(free_bytes, accepts_transit, expected):
    outbox, file = Outbox(), SampleFile().key
    store = SimpleNamespace(free_bytes=free_bytes, capacity_bytes=10**6)
    core = RelayCore(
        plan_cluster(ClusterOptions()).config, "archive-relay-0", store, [], outbox, random.Random(0)
    )
    core.handle_message(Envelope("main-relay-0", CustodyQuery(1, [file], accepts_transit), 0.0), 0.0)
    (lookup,) = core.take_instructions(0.0)
    lookup.callback([FileCustody(file, EMPTY_RANGES)], 0.0)
    (answer,) = outbox.take_messages()
    assert answer.message == CustodySignal([FileCustody(file, EMPTY_RANGES, refusal=expected)], 1)


def test_deferred_signals_share_one_message():
    outbox, chunks = Outbox(), [SampleFile(name).create_chunk()[0] for name in ("a.fits", "b.fits")]
    config = plan_cluster(ClusterOptions()).config
    core = RelayCore(config, "archive-relay-0", SimpleNamespace(), [], outbox, random.Random(0))
    custodies = [FileCustody(chunk.file, chunk.blocks) for chunk in chunks]
    for chunk, custody in zip(chunks, custodies, strict=True):
        core.handle_chunk_stored("main-relay-0", chunk, custody, 0.0, 0.0)
        core.take_instructions(0.0, defers_file_messages=True)
    assert not outbox.take_messages()
    core.take_instructions(0.0)
    signal, report = (item.message for item in outbox.take_messages())
    assert (signal, report.files) == (CustodySignal(custodies), [chunk.file for chunk in chunks])
