"""The arrivals feed of simulated ledgers, under faults, selections and embargoes."""

import random
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import ProgramConfig
from polaris_relay.ledger import arrivals
from polaris_relay.ledger.arrivals import ArrivalCache, PageBuilder
from polaris_relay.model.arrivals import ArrivalRequest, ArrivalSelection, decode_cursor
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.site_clocks import SiteClocks
from polaris_relay.model.times import format_time
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.security.access import PUBLIC, Principal
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.programs.test_declarations import create_client
from tests.simulation.test_abandoned_losses import LOST_NAME, lose_sealed_file, wait_for_loss
from tests.simulation.test_bucket_sites import create_bucket_cluster, wait_for_release  # noqa: F401
from tests.simulation.test_declarations import seal_rivals_at_two_replicas
from tests.simulation.test_receipts import create_site_with_image
from tests.simulation.test_repair import save_images
from tests.simulation.test_rival_images import wait_for_image
from tests.simulation.test_sealing import abandon_files, create_cluster, list_manifests, wait_until_saved


def run_generator(generator):
    while True:
        try:
            next(generator)
        except StopIteration as stop:
            return stop.value


class Consumer:
    def __init__(self, cluster, start="earliest", **selection):
        self.cluster, self.principal, self.cursor = cluster, PUBLIC, None
        self.request = ArrivalRequest(start=start, selection=ArrivalSelection(**selection), limit=3)
        self.arrivals, self.read_count, self.incomplete_reason = [], 0, None
        self.cache = ArrivalCache()

    def read_arrivals(self, ledger_name="main-ledger"):
        """Return the new arrivals, and count the manifests that the ledger has read for them."""
        core, start_index = self.cluster.ledgers[ledger_name].machine, len(self.arrivals)
        cache = self.cache
        cache.exposures.clear()
        while True:
            builder = PageBuilder(core, self.request, self.principal, cache, self.cluster.scheduler.now)
            cursor = (
                decode_cursor(self.cursor, self.request.selection)
                if self.cursor
                else run_generator(builder.create_cursor())
            )
            page = run_generator(builder.build_page(cursor))
            self.cursor, self.incomplete_reason, self.read_count = (
                page.cursor,
                page.incomplete_reason,
                len(cache.exposures),
            )
            self.arrivals += page.arrivals
            if not page.has_more:
                return self.arrivals[start_index:]

    def read_ids(self):
        return [arrival.image_id for arrival in self.read_arrivals()]


@pytest.fixture
def cluster():
    return ScriptedCluster(SimulationOptions(Scope.SYSTEM))


def submit_images(cluster, count, **exposure_fields):
    """Return the IDs once every site holds the images."""
    prepare_declaration, submissions = cluster.camera._prepare_declaration, []

    def add_fields(submission):
        declaration = prepare_declaration(submission)
        return replace(declaration, exposure=replace(declaration.exposure, **exposure_fields))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster.camera, "_prepare_declaration", add_fields)
        for _ in range(count):
            submissions.append(submission := cluster.submit_object())
            cluster.wait_until(lambda item=submission: item.is_finished, "the submission")
    cluster.wait_for_convergence()
    return [submission.key.object_id for submission in submissions]


@pytest.mark.parametrize("seed", range(4))
def test_each_image_is_listed_once_across_failovers_restarts_and_emptied_ledgers(seed):
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=2, ledger_counts={"main": 3}))
    rng, consumer, submissions = random.Random(seed), Consumer(cluster), []
    ledgers = [cluster.ledgers[name] for name in cluster.config.list_ledgers("main")]
    others = [cluster.ledgers["summit-ledger"], cluster.relays["main-relay-0"]]
    for _ in range(12):
        submissions += [cluster.submit_object() for _ in range(rng.randrange(1, 4))]
        cluster.scheduler.advance_clock(rng.uniform(0, 1.5))
        (process := rng.choice(ledgers + others)).crash_process()
        if process in ledgers and rng.random() < 0.5:
            process.replace_disk(None)
        process.start_process()
        for _ in range(3):
            for arrival in consumer.read_arrivals(rng.choice(ledgers).name):
                assert all(file.locations for file in arrival.files)
            cluster.scheduler.advance_clock(rng.uniform(0, 0.5))
    cluster.wait_for_convergence()
    consumer.read_arrivals(ledgers[0].name)
    assert consumer.incomplete_reason is None
    listed = Counter(
        (arrival.image_id, file.name, file.blake3)
        for arrival in consumer.arrivals
        for file in arrival.files
        if file.is_new
    )
    assert listed == Counter(
        (item.key.object_id, file.name, file.digest.hex())
        for item in submissions
        for file in item.files.values()
    )


def test_emptied_ledger_says_that_it_is_incomplete_until_it_lists_the_unread_image(cluster):
    consumer = Consumer(cluster)
    assert submit_images(cluster, 2) == consumer.read_ids()
    unread_ids = submit_images(cluster, 1)
    (ledger := cluster.ledgers["main-ledger"]).crash_process()
    ledger.replace_disk(None)
    ledger.start_process()
    while not (image_ids := consumer.read_ids()):
        assert consumer.incomplete_reason
        cluster.scheduler.advance_clock(0.001)
    assert image_ids == unread_ids


def test_image_is_listed_again_when_a_late_file_arrives(cluster):
    consumer, submission = Consumer(cluster), cluster.camera.create_submission(ObjectKind.IMAGE)
    submission.stalled_names = {late_name := max(submission.files)}
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(consumer.read_arrivals, "the partial image", timeout_s=700)
    submission.stalled_names.clear()
    cluster.wait_until(consumer.read_arrivals, "the late file")
    cluster.wait_for_convergence()
    assert consumer.read_arrivals() == []
    partial, whole = consumer.arrivals
    assert (partial.is_complete, partial.missing_files) == (False, [late_name])
    assert (whole.is_complete, whole.missing_files) == (True, [])
    assert {file.name: file.is_new for file in whole.files} == {
        name: name == late_name for name in submission.files
    }
    (merged,) = Consumer(cluster).read_arrivals()
    assert merged.is_complete and all(file.is_new for file in merged.files)


def test_late_file_is_not_listed_while_the_site_lacks_files_that_the_consumer_has(cluster):
    """K802."""
    consumer, submission = Consumer(cluster), cluster.camera.create_submission(ObjectKind.IMAGE)
    submission.stalled_names = {max(submission.files)}
    cluster.camera.submit_until_finished(submission)
    cluster.wait_until(consumer.read_arrivals, "the partial image", timeout_s=700)
    submission.stalled_names.clear()
    cluster.scheduler.advance_clock(30.0)
    first = cluster.ledgers["main-ledger"].batches.find_sequence(submission.key.object_id)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(arrivals, "find_arrived", lambda core: core.holdings.receipts.without_number(first))
        assert consumer.read_arrivals() == [] and submission.key.object_id in consumer.incomplete_reason
    (whole,) = consumer.read_arrivals()
    assert (whole.is_complete, len(whole.files)) == (True, len(submission.files))


def test_image_is_complete_once_its_lost_file_is_abandoned():
    """K870."""
    cluster, image = lose_sealed_file()
    wait_for_loss(cluster, image)
    abandon_files(cluster, image, [LOST_NAME])
    wait_until_saved(cluster, image, "main-ledger")
    cluster.scheduler.advance_clock(5.0)
    (arrival,) = Consumer(cluster).read_arrivals()
    assert (arrival.is_complete, arrival.missing_files, arrival.abandoned_files) == (True, [], [LOST_NAME])


def test_start_and_selection_read_one_manifest_for_each_epoch_of_the_history(cluster, monkeypatch):
    monkeypatch.setattr(arrivals, "_ROWS_PER_QUERY", 2)
    submit_images(cluster, 5)
    since = format_time(cluster.ledgers["main-ledger"].get_wall_time())
    cluster.scheduler.advance_clock(1)
    earlier_ids = submit_images(cluster, 3)
    latest, recent = Consumer(cluster, "latest"), Consumer(cluster, None, since=since)
    assert (latest.read_ids(), latest.read_count) == ([], 1)
    assert (recent.read_ids(), recent.read_count) == (earlier_ids, 3)
    later_ids = submit_images(cluster, 1, instrument="other")
    assert (latest.read_ids(), latest.read_count) == (later_ids, 1)
    assert Consumer(cluster, instrument="other").read_ids() == later_ids
    with pytest.raises(InvalidInputError, match=r"the cursor belongs to the selection \{\}"):
        decode_cursor(latest.cursor, ArrivalSelection(band="r"))
    with pytest.raises(InvalidInputError, match="checksum mismatch"):
        decode_cursor(latest.cursor[4:], ArrivalSelection())


def test_private_image_is_listed_once_the_reader_has_its_program(cluster):
    consumer = Consumer(cluster)
    private_ids, public_ids = submit_images(cluster, 2, program="p1"), submit_images(cluster, 2)
    other_ids = submit_images(cluster, 1, program="p2")
    assert consumer.read_ids() == public_ids
    consumer.principal = Principal(frozenset(["p2"]))
    assert consumer.read_ids() == other_ids
    consumer.principal = Principal(frozenset(["p1", "p2"]))
    assert consumer.read_ids() == private_ids
    assert consumer.read_ids() == []


@pytest.mark.parametrize("start", ["earliest", "latest"])
def test_cursor_does_not_depend_on_hidden_images(cluster, start):
    until = format_time(cluster.ledgers["main-ledger"].get_wall_time())
    selections = [{}, {"instrument": "north"}, {"instrument": "south"}, {"until": until}]
    public_ids = submit_images(cluster, 2)

    def read_cursors():
        consumers = [Consumer(cluster, start, **selection) for selection in selections]
        assert consumers[0].read_ids() == (public_ids if start == "earliest" else [])
        for consumer in consumers[1:]:
            consumer.read_arrivals()
        return [consumer.cursor for consumer in consumers]

    expected = read_cursors()
    submit_images(cluster, 3, program="p1", instrument="north")
    assert read_cursors() == expected


def test_private_image_stays_hidden_after_a_repeated_ingest_without_its_program(cluster):
    """An emptied summit that is cut off cannot know the program, and seals a second manifest without it."""
    submission = cluster.camera.create_submission()
    exposure = Exposure(cluster.ledgers["summit-ledger"].get_wall_time(), program="p1")
    cluster.camera.submit_until_finished(create_client(submission, exposure))
    cluster.wait_until(lambda: list_manifests(cluster, submission, "main-ledger"), "the manifest")
    cluster.scheduler.advance_clock(10)
    (manifest,), ledger = list_manifests(cluster, submission, "main-ledger"), cluster.ledgers["main-ledger"]
    public = replace(manifest, sequence=SequenceNumber(1, 0), exposure=replace(exposure, program=None))
    ledger.run_event(lambda: ledger.machine.manifests.add_manifest(public))
    cluster.wait_until(lambda: public.sequence in ledger.machine.holdings.receipts, "the receipt")
    consumer = Consumer(cluster)
    assert consumer.read_ids() == []
    consumer.principal = Principal(frozenset(["p1"]))
    assert set(consumer.read_ids()) == {submission.key.object_id}


@pytest.fixture
def clock(cluster, monkeypatch):
    """Defines program p1 with an embargo of an hour, and returns the clock by which that ends."""
    cluster.config.programs["p1"] = ProgramConfig(embargo_hours=1)
    clock = SimpleNamespace(now=cluster.ledgers["summit-ledger"].get_wall_time())
    monkeypatch.setattr(SiteClocks, "get_confirmed_time", lambda clocks, now: clock.now)
    return clock


def test_embargoed_images_are_listed_once_at_their_release_with_a_bounded_cursor(cluster, clock):
    embargoed_ids, release_times, sizes, consumer = [], [], [], Consumer(cluster)
    for _ in range(12):
        embargoed_ids += submit_images(cluster, 1, program="p1")
        release_times.append(cluster.ledgers["summit-ledger"].get_wall_time() + 3600)
        assert submit_images(cluster, 1) == consumer.read_ids()
        sizes.append(len(consumer.cursor))
    assert consumer.read_count <= 4
    assert max(sizes[3:]) == sizes[3]
    for start, stop in [(0, 1), (1, 3), (3, 12)]:
        clock.now = release_times[stop - 1] - 0.001
        assert consumer.read_ids() == embargoed_ids[start:stop]
    assert consumer.read_ids() == []


@pytest.mark.parametrize("embargoed_count", [1, 10])
def test_released_image_is_listed_although_it_follows_embargoed_ones(
    cluster, clock, monkeypatch, embargoed_count
):
    monkeypatch.setattr(arrivals, "_MAX_PAGE_MANIFESTS", 4)
    submit_images(cluster, embargoed_count, program="p1")
    with pytest.MonkeyPatch.context() as patch:  # As if it had been declared an hour before its sealing.
        create_terms = ProgramConfig.create_terms
        patch.setattr(ProgramConfig, "create_terms", lambda table, time: create_terms(table, time - 3700))
        released_ids = submit_images(cluster, 1, program="p1")
    assert Consumer(cluster).read_ids() == released_ids


def test_latest_passes_released_images_and_lists_embargoed_ones_at_their_release(cluster, clock):
    submit_images(cluster, 3, program="p1")
    clock.now = cluster.ledgers["summit-ledger"].get_wall_time() + 3599.999
    embargoed_ids, consumer = submit_images(cluster, 2, program="p1"), Consumer(cluster, "latest")
    assert consumer.read_ids() == []
    clock.now += 3600
    assert consumer.read_ids() == embargoed_ids


def test_latest_lists_an_embargoed_image_that_precedes_a_released_one(cluster, clock):
    """K784"""
    embargoed_ids = submit_images(cluster, 1, program="p1")
    with pytest.MonkeyPatch.context() as patch:  # As if it had been declared an hour before its sealing.
        create_terms = ProgramConfig.create_terms
        patch.setattr(ProgramConfig, "create_terms", lambda table, time: create_terms(table, time - 3700))
        submit_images(cluster, 2, program="p1")
    consumer = Consumer(cluster, "latest")
    assert consumer.read_ids() == []
    clock.now += 7200
    assert consumer.read_ids() == embargoed_ids


def test_latest_lists_an_image_once_if_its_relay_was_dead_at_the_start():
    """The ledger cannot tell such an image from one that has yet to arrive, which must not be skipped."""
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=2))
    image_ids, relay = submit_images(cluster, 2), cluster.relays["main-relay-0"]
    relay.crash_process()
    holdings = cluster.ledgers["main-ledger"].machine.holdings
    cluster.wait_until(lambda: holdings.unavailable, "the detection of the failure")
    consumer = Consumer(cluster, "latest")
    assert consumer.read_ids() == [] and "main-relay-0" in consumer.incomplete_reason
    relay.start_process()
    image_ids += submit_images(cluster, 1)
    assert (consumer.read_ids(), consumer.read_ids()) == (image_ids, [])


def test_evicted_image_is_listed_without_locations():
    site = create_site_with_image("summit-ledger")
    site.fill_disk()
    site.cluster.wait_until(site.is_released, "the eviction")
    (arrival,) = Consumer(site.cluster).read_arrivals("summit-ledger")
    assert [(file.name, file.locations) for file in arrival.files] == [
        (entry.file.name, []) for entry in site.manifest.entries
    ]


def test_offloaded_file_is_located_in_the_bucket(create_bucket_cluster):  # noqa: F811
    cluster = create_bucket_cluster("archive", retention_s=5.0)
    wait_for_release(cluster, files := save_images(cluster))
    cluster.scheduler.advance_clock(2)
    listed = [file for item in Consumer(cluster).read_arrivals("archive-ledger") for file in item.files]
    assert sorted(location.url for file in listed for location in file.locations) == sorted(
        f"s3://survey/images/{file.object_key.object_id}/{file.name}" for file in files
    )


def test_two_exposures_with_one_id_are_listed_apart_and_without_an_ambiguous_path():
    cluster = create_cluster(3)
    cluster.network.add_filter(ProcessResults)
    cameras = seal_rivals_at_two_replicas(cluster)
    cluster.network.filters.clear()
    wait_for_image(cluster, f"{cameras[0].key.object_id}+rival1")
    cluster.scheduler.advance_clock(10)
    listed = Consumer(cluster).read_arrivals()
    assert sorted(sorted(file.blake3 for file in item.files) for item in listed) == sorted(
        sorted(file.digest.hex() for file in camera.files.values()) for camera in cameras
    )
    assert {location.path for item in listed for file in item.files for location in file.locations} == {None}
