"""What a relay does when its peers return, and what it remembers afterwards."""

import gc
import itertools
import random
import sys

import pytest
from msgspec.structs import replace

from polaris_relay.custody.placement import Placement
from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.custody.relay.sender import RECONNECTION_GRACE_S, RESUMPTION_TIMEOUT_S
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.protocol.custody_messages import (
    CustodyQuery,
    CustodySignal,
    FileCustody,
    FileRequest,
    Forwarding,
    ImageResolved,
    Urgency,
)
from polaris_relay.protocol.network import Envelope, LinkEstimate, NetworkView, Outbox, Priority
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.relay_store import MemoryFileStore, RelayDisk
from tests.storage.samples import SampleFile

CONFIG = plan_cluster(ClusterOptions()).config
OWNER, SIBLING = Placement(CONFIG).rank_relays("base", 0)


def create_core(node_name):
    outbox = Outbox()
    store = MemoryFileStore(RelayDisk(), lambda file: None)
    return RelayCore(CONFIG, node_name, store, [], outbox, random.Random(0)), outbox


def create_view(*peers):
    return NetworkView(live_peers=frozenset(peers), live_links={"summit-base": LinkEstimate(None, 0.002)})


def take_messages(core, outbox, message_type, now):
    core.take_instructions(now)
    messages = outbox.take_messages()
    return {item.destination: item.message for item in messages if isinstance(item.message, message_type)}


@pytest.mark.parametrize(("later_peers", "expected_peer"), [([SIBLING, OWNER], OWNER), ([SIBLING], SIBLING)])
def test_first_relay_of_a_returning_site_gets_only_the_files_of_relays_that_stay_down(
    later_peers, expected_peer
):
    core, outbox = create_core("summit-relay-0")
    core.handle_file_ingested(SampleFile().key, Forwarding(0, None), Urgency.FRESH, 0.0, 0.0)
    core.handle_view(create_view(SIBLING), 10.0)
    assert not take_messages(core, outbox, CustodyQuery, 10.0)
    core.handle_view(create_view(*later_peers), 10.1)
    now = 10.0 + RECONNECTION_GRACE_S
    core.handle_tick(now)
    assert list(take_messages(core, outbox, CustodyQuery, now)) == [expected_peer]


def test_reference_that_a_fresh_image_waits_for_is_sent_as_fresh():
    (owner, owner_outbox), (sibling, sibling_outbox) = create_core(OWNER), create_core(SIBLING)
    owner.handle_view(create_view(SIBLING), 0.0)
    chunk, _ = SampleFile().create_chunk(urgency=Urgency.FRESH)
    reference = replace(chunk.file, object_key=ObjectKey(ObjectKind.REFERENCE, "sky"))
    task = DetectorTask(chunk.file, reference, "D0", "builtin-1", Exposure(0.0))
    chunk = replace(chunk, forwarding=Forwarding(0, task))
    reference_chunk = replace(
        chunk, file=reference, urgency=Urgency.REFERENCE, forwarding=Forwarding(0, None)
    )
    owner.handle_chunk_stored(
        "summit-relay-0", reference_chunk, FileCustody(reference, chunk.blocks), 0.0, 0.0
    )

    now = 1000.0
    sibling.handle_chunk_stored("summit-relay-0", chunk, FileCustody(chunk.file, chunk.blocks), now, now)
    (run,) = sibling.take_instructions(now)
    run.callback(reference, now)
    request = take_messages(sibling, sibling_outbox, FileRequest, now)[OWNER]
    owner.handle_message(Envelope(SIBLING, request, now), now)
    (lookup,) = owner.take_instructions(now)
    lookup.callback([FileCustody(reference, reference.all_blocks)], now)
    query = take_messages(owner, owner_outbox, CustodyQuery, now)[SIBLING]
    signal = CustodySignal([FileCustody(reference, EMPTY_RANGES)], query.query_id)
    owner.handle_message(Envelope(SIBLING, signal, now), now)
    assert owner.get_pending_priority(SIBLING) is Priority.FRESH


@pytest.mark.parametrize(
    ("urgency", "now"), [(Urgency.FRESH, CONFIG.settings.deadline_s), (Urgency.BACKLOG, 0.0)]
)
def test_archive_relay_references_a_stored_file_only_while_it_is_fresh(urgency, now):
    core, outbox = create_core("archive-relay-0")
    chunk = replace(SampleFile().create_chunk(urgency=urgency)[0], forwarding=Forwarding(0, None))
    initial_reference_counts = sys.getrefcount(chunk.file), sys.getrefcount(chunk.forwarding)
    core.handle_message(Envelope("main-relay-0", CustodyQuery(1, [chunk.file], False), 0.0), 0.0)
    core.handle_chunk_stored("main-relay-0", chunk, FileCustody(chunk.file, chunk.blocks), 0.0, 0.0)
    core.handle_tick(now)
    take_messages(core, outbox, CustodySignal, now)
    gc.collect()
    reference_counts = sys.getrefcount(chunk.file), sys.getrefcount(chunk.forwarding)
    assert reference_counts == initial_reference_counts


def test_backlog_of_tasks_runs_oldest_first_without_resolved_images():
    core, _ = create_core(OWNER)
    template, _ = SampleFile().create_chunk(urgency=Urgency.FRESH)
    for image_id, age_s in {"new": 1.0, "resolved": 9.0, "old": 5.0}.items():
        for index in range(100):
            file = replace(template.file, object_key=ObjectKey(ObjectKind.IMAGE, image_id), name=f"D{index}")
            task = DetectorTask(file, file, file.name, "builtin-1", Exposure(0.0))
            chunk = replace(template, file=file, age_s=age_s, forwarding=Forwarding(index, task))
            core.handle_chunk_stored("summit-relay-0", chunk, FileCustody(file, chunk.blocks), 10.0, 10.0)
    resolution = ImageResolved(ObjectKey(ObjectKind.IMAGE, "resolved"))
    core.handle_message(Envelope("base-ledger", resolution, 10.0), 10.0)
    image_ids = []
    while runs := core.take_instructions(10.0):
        for run in runs:
            image_ids.append(run.task.science.object_key.object_id)
            run.callback(None, 10.0)
    assert [image_id for image_id, _ in itertools.groupby(image_ids)] == ["new", "old", "new"]
    assert len(image_ids) == 200


@pytest.mark.parametrize(("connection_time", "expected_priorities"), [(0.5, [Priority.CONTROL]), (2.0, [])])
def test_request_that_just_precedes_its_target_is_queried_urgently(connection_time, expected_priorities):
    core, outbox = create_core("summit-relay-0")
    file = SampleFile().key
    core.handle_message(Envelope("base-ledger", FileRequest({OWNER: [file]}, Urgency.BACKLOG, 0.0), 0.0), 0.0)
    (lookup,) = core.take_instructions(0.0)
    lookup.callback([FileCustody(file, file.all_blocks)], 0.0)
    core.handle_tick(connection_time)
    core.handle_view(create_view(OWNER), connection_time)
    queries = take_messages(core, outbox, CustodyQuery, connection_time)
    assert [query.priority for query in queries.values()] == expected_priorities


@pytest.mark.parametrize(("outage_s", "is_resumed"), [(3.0, True), (RESUMPTION_TIMEOUT_S, False)])
def test_requested_file_resumes_after_a_brief_outage_without_a_new_request(outage_s, is_resumed):
    core, outbox = create_core("summit-relay-0")
    file = SampleFile().key
    core.handle_view(create_view(OWNER), 0.0)
    core.handle_message(Envelope("base-ledger", FileRequest({OWNER: [file]}, Urgency.BACKLOG, 0.0), 0.0), 0.0)
    (lookup,) = core.take_instructions(0.0)
    lookup.callback([FileCustody(file, file.all_blocks)], 0.0)
    assert take_messages(core, outbox, CustodyQuery, 0.0)
    core.handle_view(create_view(), 1.0)
    core.handle_tick(1.0 + outage_s)
    core.handle_view(create_view(OWNER), 1.0 + outage_s)
    queries = take_messages(core, outbox, CustodyQuery, 1.0 + outage_s)
    assert [query.files for query in queries.values()] == ([[file]] if is_resumed else [])
