"""Overload costs time and nothing else (K64). Every event costs CPU time on the virtual clock."""

import statistics

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.event_queue import EventClass
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    AcceptRequest,
    PrepareReply,
    PrepareRequest,
)
from polaris_relay.publication.voter import Voter
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess
from polaris_relay.testbed.simulation.process import CpuCosts
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

CPU_COSTS = CpuCosts(event_s=0.003, message_byte_s=1e-5)
"""The ledger of `base` limits the cluster to under two images a second, which keeps the test short."""
FILE_SIZES = {f"D{index}.fits": 1000 for index in range(8)}
DEADLINE_S = 20.0
PERIOD_S = 15
STEP_S = 0.1


class LoadedCluster(ScriptedCluster):
    def __init__(self):
        settings = Settings(deadline_s=DEADLINE_S)
        super().__init__(
            SimulationOptions(
                Scope.SYSTEM, gateways_per_site=0, settings=settings, tick_interval_s=0.1, max_sync_s=0.02
            )
        )
        reference = self.camera.create_submission(ObjectKind.REFERENCE, FILE_SIZES)
        self.camera.submit_until_finished(reference)
        self.wait_until(lambda: reference.is_finished, "the reference")
        for process in self.processes.values():
            process.cpu_costs = None if process.site == "summit" else CPU_COSTS
        self.images = []
        self.max_open_count = 0

    @property
    def backlog_count(self):
        return len(self.images) - len(self.checker.published)

    def submit_image(self, instrument=None):
        submission = self.camera.create_submission(file_sizes=FILE_SIZES)
        if instrument:
            declaration = self.camera._prepare_declaration(submission)
            exposure = replace(declaration.exposure, instrument=instrument)
            submission.declaration = replace(declaration, exposure=exposure)
        self.images.append(submission)
        self.camera.submit_once(submission)
        return submission.key.object_id

    def measure_throughput(self, images_per_s=0.0, min_backlog_count=0):
        """Return the batches a second during PERIOD_S."""
        image_count, batch_count = len(self.images), len(self.checker.published)
        for step_index in range(round(PERIOD_S / STEP_S)):
            due_count = image_count + step_index * STEP_S * images_per_s
            while len(self.images) < due_count or self.backlog_count < min_backlog_count:
                self.submit_image()
            self.scheduler.advance_clock(STEP_S)
            open_count = len(self.ledgers[BASE].machine.images.open_images)
            self.max_open_count = max(self.max_open_count, open_count)
        return (len(self.checker.published) - batch_count) / PERIOD_S


def get_base_status(cluster):
    return get_site_status(cluster.ledgers[BASE].machine, cluster.scheduler.now)


@pytest.fixture
def cluster():
    return LoadedCluster()


@pytest.mark.slow
def test_throughput_stays_at_capacity_in_a_burst_and_while_the_backlog_drains(cluster):
    cluster.measure_throughput(min_backlog_count=8)
    capacity_per_s = cluster.measure_throughput(min_backlog_count=8)
    rates = [cluster.measure_throughput(5 * capacity_per_s)]
    peak_backlog_count = cluster.backlog_count
    assert get_base_status(cluster).drain_time_s is None
    rates += [cluster.measure_throughput() for _ in range(2)]
    status = get_base_status(cluster)
    assert status.queued_count > 0 and status.credit_share > 0.5
    status_time = cluster.scheduler.now
    rates.append(cluster.measure_throughput())
    assert min(rates) >= 0.5 * capacity_per_s and statistics.mean(rates) >= 0.9 * capacity_per_s
    assert cluster.max_open_count < peak_backlog_count / 2
    cluster.wait_until(lambda: not cluster.backlog_count, "the last batch")
    assert 0.5 < status.drain_time_s / (cluster.scheduler.now - status_time) < 2


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K64: ingest takes the summit's time for votes")
def test_throughput_stays_at_capacity_in_a_burst_that_also_saturates_the_summit(cluster):
    for process in cluster.processes.values():
        process.cpu_costs = CPU_COSTS
    cluster.measure_throughput(min_backlog_count=8)
    capacity_per_s = cluster.measure_throughput(min_backlog_count=8)
    assert cluster.measure_throughput(5 * capacity_per_s) >= 0.9 * capacity_per_s


@pytest.mark.slow
def test_throughput_does_not_decay_in_a_lasting_burst_that_saturates_the_summit(cluster):
    for process in cluster.processes.values():
        process.cpu_costs = CPU_COSTS
    cluster.measure_throughput(min_backlog_count=8)
    capacity_per_s = cluster.measure_throughput(min_backlog_count=8)
    rates = [cluster.measure_throughput(5 * capacity_per_s) for _ in range(3)]
    assert min(rates) >= 0.75 * capacity_per_s and statistics.mean(rates) >= 0.9 * capacity_per_s


@pytest.mark.slow
def test_burst_of_one_instrument_makes_no_image_of_another_late(cluster):
    cluster.measure_throughput(images_per_s=8)
    for _ in range(3):
        image_id = cluster.submit_image("other")
        cluster.wait_until(
            lambda image_id=image_id: image_id in cluster.checker.published, "the batch", 0.75 * DEADLINE_S
        )
    assert cluster.backlog_count > 20


@pytest.mark.slow
def test_commits_continue_when_the_active_ledger_of_an_overloaded_site_is_killed():
    """K540. The siblings started every ballot at once, and preempted each other for 25 s."""
    ledger_counts = dict.fromkeys(("summit", "base", "main"), 3)
    cluster = ScriptedCluster(
        SimulationOptions(Scope.SYSTEM, 1, 0, ledger_counts, tick_interval_s=0.1, max_sync_s=0.02)
    )
    for ledger in cluster.ledgers.values():
        ledger.cpu_costs = CpuCosts(event_s=0.004, message_byte_s=0.0)
    for _ in range(100):
        cluster.camera.submit_once(cluster.camera.create_submission(file_sizes={"D0.fits": 1000}))
        cluster.scheduler.advance_clock(0.08)
    cluster.ledgers[BASE].crash_process()
    while (batch_count := len(cluster.checker.published)) < 100:
        cluster.wait_until(
            lambda count=batch_count: len(cluster.checker.published) > count, "the next batch", timeout_s=6.0
        )


def create_small_cluster(ledger_counts, seed=0):
    cluster = ScriptedCluster(
        SimulationOptions(Scope.SYSTEM, 1, 0, ledger_counts, tick_interval_s=0.1, max_sync_s=0.02)
    )
    cluster.scheduler.rng.seed(seed)
    return cluster


def offer_images(cluster, images_per_s, duration_s, ledger=None):
    """Return the batches a second."""
    batch_count = len(cluster.checker.published)
    for _ in range(round(images_per_s * duration_s)):
        cluster.camera.submit_once(cluster.camera.create_submission(file_sizes={"D0.fits": 1000}), ledger)
        cluster.scheduler.advance_clock(1 / images_per_s)
    return (len(cluster.checker.published) - batch_count) / duration_s


def test_commits_keep_their_rate_while_a_needed_voter_has_a_growing_backlog_of_requests():
    cluster = create_small_cluster({})
    summit = cluster.ledgers[SUMMIT]
    summit.cpu_costs = CpuCosts(event_s=0.001, message_byte_s=0.0)
    for _ in range(15_000):
        summit.run_event(lambda: None)
    offer_images(cluster, 5, 4)
    assert offer_images(cluster, 5, 8) > 4.5
    assert summit.events.count_events(EventClass.REQUEST) > 1000


def test_slow_votes_cause_no_repeats_and_shrink_no_window():
    """The replies of the summit take over twice the timeout that follows from the link's round trip."""
    cluster = create_small_cluster({})
    send_message, requests = cluster.network.send_message, []

    def delay_votes(source, outgoing):
        if isinstance(outgoing.message, PrepareRequest | AcceptRequest) and outgoing.destination == SUMMIT:
            requests.append(outgoing.message.image_id)
        if isinstance(outgoing.message, PrepareReply | AcceptReply) and source == SUMMIT:
            cluster.scheduler.call_later(0.8, send_message, source, outgoing)
        else:
            send_message(source, outgoing)

    cluster.network.send_message = delay_votes
    offer_images(cluster, 8, 8)
    image_count = len(cluster.camera.submissions)
    assert offer_images(cluster, 8, 8) > 7
    assert max(requests.count(item.key.object_id) for item in cluster.camera.submissions[image_count:]) == 4


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_overloaded_ledgers_lose_power_between_the_syncs_of_registers_and_batches(monkeypatch, seed):
    """The checker verifies every step. A crash commits the registers and the catalog, and no new batch."""
    commit_stores, lost_counts = LedgerProcess._commit_stores, []

    def commit_without_batches(ledger, store_count):
        commit_stores(ledger, 2)
        lost_counts.append(len(ledger.batches.sequences - ledger.batches.durable))

    monkeypatch.setattr(LedgerProcess, "_commit_stores", commit_without_batches)
    cluster = create_small_cluster({"summit": 3} if seed % 2 else {"base": 3}, seed)
    voters = [ledger for ledger in cluster.ledgers.values() if ledger.site != "archive"]
    for ledger in voters:
        ledger.cpu_costs = CpuCosts(event_s=0.003, message_byte_s=0.0)
    offer_images(cluster, 15, 4)
    for ledger in cluster.scheduler.rng.sample(voters, len(voters)):
        for _ in range(400):
            if ledger.batches.sequences - ledger.batches.durable:
                break
            cluster.scheduler.advance_clock(0.01)
        cluster.restart_ledger(ledger.name)
        offer_images(cluster, 15, 0.4)
    for ledger in voters:
        ledger.cpu_costs = None
    for submission in cluster.camera.submissions:
        cluster.camera.submit_until_finished(submission)
    cluster.wait_for_convergence()
    assert any(lost_counts) and len(cluster.checker.published) == len(cluster.camera.submissions[1:])


@pytest.mark.parametrize("is_paused", [False, True])
def test_backlog_of_new_images_delays_only_the_takeover_of_a_seal(is_paused):
    """The siblings' queues hold the manifest. The declaring ledger seals, also if it was paused."""
    cluster = create_small_cluster({"summit": 3})
    cluster.scheduler.advance_clock(5.0)
    for ledger in cluster.camera.ledgers:
        ledger.machine.context.lags.intake_lag_s = 100.0
        cluster.network.add_filter(ManifestDelivery, destination=ledger.name)
    summit, submission = cluster.ledgers[SUMMIT], cluster.camera.create_submission(file_sizes=FILE_SIZES)
    cluster.camera.submit_once(submission, summit)
    cluster.scheduler.advance_clock(0.05)
    if is_paused:
        summit.pause_process()
        cluster.scheduler.advance_clock(1.0)
        summit.resume_process()
    cluster.wait_until(lambda: cluster.checker.published, "the batch", timeout_s=10.0)
    cluster.scheduler.advance_clock(20.0)
    assert len(cluster.ledgers[BASE].machine.manifests.list_sequences(submission.key)) == 1


def assert_gateways_know_age(cluster):
    readout_monotonic = cluster.scheduler.now
    cluster.camera.submit_until_finished(cluster.camera.create_submission())
    for gateway in cluster.gateways.values():
        cluster.wait_until(lambda gateway=gateway: gateway.batches.sequences, "the batch")
        (sequence,) = gateway.batches.sequences
        assert gateway.machine.get_readout_monotonic(sequence) == pytest.approx(readout_monotonic, abs=0.06)


def test_age_at_the_gateways_includes_the_time_that_messages_wait_for_the_end_of_a_step():
    """K507. A step of a ledger lasts up to 0.6 s."""
    assert_gateways_know_age(ScriptedCluster(SimulationOptions(Scope.SYSTEM, max_sync_s=0.6)))


def test_gateways_know_the_age_of_a_batch_whose_proposer_had_not_opened_the_image(monkeypatch):
    """K507. A ledger resumes an accepted value, without an age, while the image waits for a credit."""
    open_image = Voter.open_image
    monkeypatch.setattr(Voter, "open_image", lambda voter, manifest, _: open_image(voter, manifest, None))
    assert_gateways_know_age(ScriptedCluster(SimulationOptions(Scope.SYSTEM)))


def test_summit_relay_without_a_file_of_the_images_reports_only_on_its_ticks():
    """Every report has all of a relay's claims, and each summit ledger decodes and compares it."""
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 4, 0, tick_interval_s=0.5, max_sync_s=0.005))
    cluster.scheduler.advance_clock(10)
    reports = cluster.ledgers[SUMMIT].machine.holdings.reports
    start_count, image_count = sum(report.version for report in reports.values()), 40
    for _ in range(image_count):
        cluster.camera.submit_once(cluster.camera.create_submission(file_sizes={"D0.fits": 1000}))
        cluster.scheduler.advance_clock(0.1)
    assert len(reports) == 4
    assert sum(report.version for report in reports.values()) - start_count < 2.5 * image_count
    cluster.wait_until(lambda: len(cluster.checker.published) == image_count, "the last batch")
