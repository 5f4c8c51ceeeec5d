"""An image that cannot make progress holds no credit, and one instrument makes no other wait."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import InstrumentConfig, Settings
from polaris_relay.ledger import acquisition, images, late_images
from polaris_relay.ledger.references.resolution import UNKNOWN_REFERENCE_TIMEOUT_S
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.custody_messages import FileRequest, ProcessResults
from polaris_relay.protocol.flow_control import USUAL_WINDOW_IMAGES
from polaris_relay.protocol.network import Envelope
from polaris_relay.testbed.simulation.cluster import BASE, Scope, SimulationOptions
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import cut_links

DEADLINE_S = 20.0
MAX_WAITING_IMAGES = 4
IMAGE_COUNT = 80
"""More than a window."""
FILE_SIZES = {"D0.fits": 1000}
PIPELINE_ID = "north-2"
PROMPT_S = 5.0


class _ResultFilter(MessageFilter):
    """Withholds the results of the instrument `north`."""

    def matches_message(self, destination: str, envelope: Envelope) -> bool:
        results = envelope.message.results if isinstance(envelope.message, ProcessResults) else ()
        return any(task.exposure.instrument == "north" for task, _ in results)


class _RequestFilter(MessageFilter):
    """Withholds the requests for files of the instrument `north`."""

    def matches_message(self, destination: str, envelope: Envelope) -> bool:
        return isinstance(envelope.message, FileRequest) and envelope.message.instrument == "north"


class TwoInstrumentCluster(ScriptedCluster):
    def __init__(self, cause):
        instruments = {"north": InstrumentConfig(pipeline_id=PIPELINE_ID)} if cause == "pipeline" else {}
        settings = Settings(deadline_s=DEADLINE_S)
        super().__init__(
            SimulationOptions(
                Scope.SYSTEM, 1, 0, settings=settings, instruments=instruments, tick_interval_s=0.25
            )
        )
        for instrument in ("north", "south"):
            reference = self.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES, instrument)
            self.camera.submit_until_finished(reference)
            self.wait_until(lambda reference=reference: reference.is_finished, "the reference")
        self.stalled_reference_id = None
        if cause == "reference":
            reference = self.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES, "north")
            reference.stalled_names, self.stalled_reference_id = set(FILE_SIZES), reference.key.object_id
            self.camera.submit_once(reference)
        else:
            self.network.filters.append(_ResultFilter())

    def submit_image(self, instrument, age_s=0.0):
        submission = self.camera.create_submission(file_sizes=FILE_SIZES, instrument=instrument)
        declaration = self.camera._prepare_declaration(submission)
        exposure = replace(declaration.exposure, readout_time=declaration.exposure.readout_time - age_s)
        reference_id = self.stalled_reference_id if instrument == "north" else None
        submission.declaration = replace(declaration, exposure=exposure, reference_id=reference_id)
        self.camera.submit_until_finished(submission)
        return submission.key.object_id

    def submit_backlog(self, age_s=0.0):
        for _ in range(IMAGE_COUNT):
            self.submit_image("north", age_s)
        self.scheduler.advance_clock(PROMPT_S)

    def publish_image(self, instrument, age_s=0.0):
        image_id = self.submit_image(instrument, age_s)
        self.wait_until(lambda: image_id in self.checker.published, "the batch", PROMPT_S)

    @property
    def base_images(self):
        return self.ledgers[BASE].machine.images


@pytest.fixture(autouse=True)
def _limit_waiting_images(monkeypatch):
    monkeypatch.setattr(images, "MAX_WAITING_IMAGES", MAX_WAITING_IMAGES)


@pytest.mark.parametrize("cause", ["pipeline", "reference", "unknown"])
@pytest.mark.parametrize("age_s", [0.0, 600.0], ids=["fresh", "late"])
def test_waiting_images_of_one_instrument_delay_no_image_of_another(cause, age_s):
    """K785, K786, K506."""
    cluster = TwoInstrumentCluster(cause)
    cluster.submit_backlog(age_s)
    cluster.publish_image("south", age_s)
    assert len(cluster.base_images.without_local_batch) >= IMAGE_COUNT
    assert (cluster.base_images.window_load >= 1) == (cause == "unknown")


def test_fresh_images_without_a_credit_are_bounded_and_others_still_have_room(monkeypatch):
    monkeypatch.setattr(images, "MAX_IMAGES_WITHOUT_CREDIT", 4)
    cluster = TwoInstrumentCluster("pipeline")
    cluster.submit_backlog()
    assert len(cluster.base_images.open_images) <= 4 + USUAL_WINDOW_IMAGES < IMAGE_COUNT
    cluster.publish_image("south")


def test_late_image_from_before_a_restart_passes_the_images_that_wait_for_a_pipeline():
    """K786. Only the manifests show the instruments then."""
    cluster = TwoInstrumentCluster("pipeline")
    cluster.submit_backlog(600.0)
    cluster.network.filters.append(results := MessageFilter((ProcessResults,)))
    image_id = cluster.submit_image("south", 600.0)
    cluster.scheduler.advance_clock(PROMPT_S)
    for ledger in (BASE, "main-ledger"):
        cluster.restart_ledger(ledger)
    cluster.network.filters.remove(results)
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the batch", 2 * PROMPT_S)


@pytest.mark.parametrize("cause", ["pipeline", "unknown"])
def test_open_images_are_bounded_while_they_wait_and_all_commit_afterwards(cause):
    cluster = TwoInstrumentCluster(cause)
    cluster.submit_backlog()
    cluster.scheduler.advance_clock(DEADLINE_S + 3 * images.CREDIT_TIMEOUT_S * (cause == "unknown"))
    waiting = [image for image in cluster.base_images.open_images.values() if image.wait_cause]
    assert len(waiting) == MAX_WAITING_IMAGES and cluster.base_images.suspended
    cluster.network.filters.clear()
    for relay in cluster.relays.values():
        relay.pipeline_ids.append(PIPELINE_ID)
        relay.crash_process()
        relay.start_process()
    cluster.wait_until(
        lambda: len(cluster.checker.published) == IMAGE_COUNT, "the batches", late_images.RETRY_INTERVAL_S / 2
    )


@pytest.mark.slow
def test_suspension_does_not_restart_the_wait_for_an_unknown_reference():
    cluster = TwoInstrumentCluster("reference")
    cluster.submit_backlog(600.0)
    cluster.scheduler.advance_clock(UNKNOWN_REFERENCE_TIMEOUT_S - 2 * PROMPT_S)
    assert not cluster.checker.published
    cluster.wait_until(
        lambda: len(cluster.checker.published) == IMAGE_COUNT, "the batches", 3 * late_images.RETRY_INTERVAL_S
    )


def test_late_images_that_wait_for_an_attestation_delay_no_other_late_image():
    cluster = TwoInstrumentCluster("attestation")
    cluster.network.filters.clear()
    cut_links(cluster, ["summit-base"])
    cluster.submit_backlog(600.0)
    cut_links(cluster, ["base-main-primary", "base-main-backup", "base-archive"])
    cluster.restart_ledger("summit-ledger")
    cluster.scheduler.advance_clock(4 * PROMPT_S)
    assert not cluster.checker.published
    cluster.publish_image("north", 600.0)
    cluster.ledgers["summit-ledger"].attest_disks()
    cluster.wait_until(lambda: len(cluster.checker.published) > IMAGE_COUNT, "the batches", 4 * PROMPT_S)


def test_tick_reads_a_bounded_number_of_manifests_for_any_backlog(monkeypatch):
    monkeypatch.setattr(late_images, "READ_AHEAD_COUNT", 4)
    cluster = TwoInstrumentCluster("pipeline")
    cluster.submit_backlog(600.0)
    cluster.restart_ledger(BASE)
    queue, read_times = cluster.base_images._late_queue, []
    load_manifest = queue._load_manifest
    queue._load_manifest = lambda sequence: (
        read_times.append(cluster.scheduler.now) or load_manifest(sequence)
    )
    cluster.scheduler.advance_clock(2 * late_images.RETRY_INTERVAL_S)
    assert len(cluster.base_images.suspended) == IMAGE_COUNT - MAX_WAITING_IMAGES
    assert max(map(read_times.count, read_times)) <= 3 * 4


def test_files_of_a_late_image_do_not_wait_behind_the_backlog_of_another_instrument(monkeypatch):
    """K506. The files of `north` never arrive, as on a link that they saturate."""
    monkeypatch.setattr(acquisition, "WINDOW_OBJECTS", 8)
    cluster = TwoInstrumentCluster("unknown")
    cluster.network.filters[:] = [_RequestFilter()]
    cut_links(cluster, ["summit-base"])
    cluster.submit_backlog(600.0)
    image_id = cluster.submit_image("south", 600.0)
    cluster.scheduler.advance_clock(2 * DEADLINE_S)
    for relay in cluster.relays.values():  # They forget their pushes.
        relay.crash_process()
        relay.start_process()
    cut_links(cluster, [])
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the batch", 3 * PROMPT_S)
    assert len(cluster.checker.published) == 1
