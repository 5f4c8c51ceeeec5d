"""The messages and ticks that an image, and an idle ledger, cost."""

import random
from collections import Counter, defaultdict
from unittest.mock import Mock

import pytest

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.ingest.pairing import _choose_placement_offset
from polaris_relay.ledger.ingest.spreading import FileSpreader
from polaris_relay.ledger.pushed_images import PUSH_GRACE_S
from polaris_relay.ledger.sequences import MAX_OWNER_CHANGES, SequenceAllocator
from polaris_relay.ledger.verification import Scrubber
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.custody_messages import (
    FileRequest,
    FilesStored,
    ImageResolved,
    ShareQuery,
    ShareReply,
)
from polaris_relay.testbed.simulation.cluster import (
    ARCHIVE,
    BASE,
    MAIN,
    SUMMIT,
    Scope,
    SimulationOptions,
    create_config,
)
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import save_images
from tests.simulation.test_replicated_custody import record_messages

ONE_FILE = {"D0.fits": 1000}
TWO_FILES = {"D0.fits": 1000, "D1.fits": 1000}


@pytest.fixture
def create_cluster(monkeypatch):
    monkeypatch.setattr(Scrubber, "handle_tick", lambda self, now, is_throttled: None)

    def create_settled_cluster(**ledger_counts):
        cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 2, 0, ledger_counts))
        cluster.scheduler.advance_clock(15.0)
        return cluster

    return create_settled_cluster


def submit_images(cluster, file_sizes):
    """Submit an image for each element of `file_sizes` at once, and return all their files."""
    submissions = [cluster.camera.create_submission(file_sizes=sizes) for sizes in file_sizes]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
    return [file for submission in submissions for file in submission.files.values()]


def test_pushed_image_costs_each_relay_one_claim_and_no_request(create_cluster):
    cluster = create_cluster(summit=3, base=3, main=3, archive=3)
    messages = record_messages(cluster)
    save_images(cluster, file_sizes=TWO_FILES)
    cluster.wait_for_convergence()
    cluster.scheduler.advance_clock(2.0)
    for message_type in (ShareQuery, ImageResolved):
        counts = Counter(relay for _, relay, message in messages if isinstance(message, message_type))
        assert counts == dict.fromkeys(cluster.relays, 1)
    assert not [message for *_, message in messages if isinstance(message, ShareReply | FileRequest)]


def test_no_file_is_requested_while_those_of_the_image_are_arriving(create_cluster):
    cluster = create_cluster()
    messages, start_time = record_messages(cluster), cluster.scheduler.now
    submit_images(cluster, [{f"D{index}.fits": 1000 for index in range(60)}])
    core = cluster.ledgers[MAIN].machine
    cluster.wait_until(lambda: core.manifests.images & core.holdings.receipts, "the receipt of main")
    assert cluster.scheduler.now - start_time > 2 * PUSH_GRACE_S
    assert not [message for *_, message in messages if isinstance(message, ShareReply | FileRequest)]


@pytest.mark.parametrize("message_type", [FilesStored, ShareQuery])
def test_image_is_saved_although_a_report_or_a_claim_is_lost(create_cluster, message_type):
    cluster = create_cluster()
    lost = cluster.network.add_filter(message_type)
    submit_images(cluster, [TWO_FILES])
    cluster.scheduler.advance_clock(0.9)
    assert lost.withheld
    cluster.network.filters.clear()
    cluster.wait_until(lambda: cluster.camera.submissions[-1].is_finished, "the second site", 5.0)
    cluster.wait_for_convergence()


def test_idle_ledger_runs_its_timers_once_a_period(create_cluster, monkeypatch):
    cluster = create_cluster(summit=3, base=3)
    save_images(cluster, file_sizes=ONE_FILE)
    cluster.scheduler.advance_clock(15.0)
    ticks = Counter()
    for name, ledger in cluster.ledgers.items():
        monkeypatch.setattr(ledger.machine.stages, "handle_tick", lambda now, name=name: ticks.update([name]))
    cluster.scheduler.advance_clock(10.0)
    assert ticks.keys() == cluster.ledgers.keys() and max(ticks.values()) <= 21


def test_new_active_ledger_announces_the_batches_that_its_predecessor_may_have_omitted(create_cluster):
    cluster = create_cluster(summit=3)
    cluster.network.add_filter(ImageResolved, source=SUMMIT)
    (file,) = save_images(cluster, file_sizes=ONE_FILE)
    cluster.wait_for_convergence()
    messages = record_messages(cluster)
    cluster.ledgers[SUMMIT].crash_process()
    cluster.scheduler.advance_clock(3.0)
    relays = {relay for _, relay, message in messages if message == ImageResolved(file.object_key)}
    assert relays == {"summit-relay-0", "summit-relay-1"}


def test_images_beyond_the_push_credits_need_no_share_reply(create_cluster):
    cluster = create_cluster()
    messages = record_messages(cluster)
    submit_images(cluster, [ONE_FILE] * 100)
    cluster.wait_until(lambda: len(cluster.checker.published) == 100, "the batches")
    replies = [
        message for _, ledger, message in messages if ledger == BASE and isinstance(message, ShareReply)
    ]
    assert len(replies) < 20


def test_burst_of_small_images_gets_its_second_copies_at_once(create_cluster):
    cluster = create_cluster()
    core = cluster.ledgers[ARCHIVE].machine
    requests = cluster.network.add_filter(FileRequest, source=ARCHIVE)
    submit_images(cluster, [ONE_FILE] * 100)
    cluster.wait_until(lambda: len(core.second_copies.additions) >= 100, "a window with every image", 15.0)
    cluster.network.release_filter(requests)
    cluster.wait_until(lambda: not core.manifests.images - core.holdings.duplicated, "the copies", 5.0)


def test_claims_do_not_grow_with_images_whose_owners_alternate(create_cluster, monkeypatch):
    monkeypatch.setattr("polaris_relay.ledger.sequences.MAX_OWNER_CHANGES", 2)
    cluster = create_cluster()
    for file_sizes in [ONE_FILE, TWO_FILES] * 10:
        submit_images(cluster, [file_sizes])
        cluster.scheduler.advance_clock(0.5)
    cluster.wait_for_convergence()
    for report in cluster.ledgers[BASE].machine.holdings.reports.values():
        for sequences in (report.claims.empty, *report.claims.by_rule.values()):
            assert all(len(counters.ranges) == 1 for counters in sequences.epochs.values())


def test_claims_of_eight_relays_do_not_grow_with_single_file_images_and_their_second_copies():
    """K618. The images have 100 references, each of which is busy at times."""
    config = create_config(SimulationOptions(Scope.SYSTEM, relays_per_site=8))
    placement, rng = Placement(config), random.Random(0)
    context = Mock(config=config, placement=placement, rng=rng, get_wall_time=lambda: 1.8e9)
    allocator = SequenceAllocator(context, Mock(sequences=EMPTY_SEQUENCES, references=EMPTY_SEQUENCES))
    claims, spreader = defaultdict(list), FileSpreader(placement)
    for image_index in range(3000):
        index = _choose_placement_offset(ObjectKey(ObjectKind.REFERENCE, f"field-{rng.randrange(100)}"), 1)
        index = spreader.choose_index(index, f"image-{image_index}") if image_index % 2 else index
        sequence = allocator.create_sequence(None, needs_batch=True, entries=[Mock(placement_index=index)])
        for site in config.sites if image_index > 2 * MAX_OWNER_CHANGES else ():
            claims[frozenset(placement.rank_relays(site, index)[:2])].append(sequence)
    assert len({sequence.epoch for sequences in claims.values() for sequence in sequences}) <= 40
    for sequences in map(SequenceSet.from_numbers, claims.values()):
        assert all(len(counters.ranges) == 1 for counters in sequences.epochs.values())
