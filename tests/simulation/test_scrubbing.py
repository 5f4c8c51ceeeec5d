"""The scrubber reads every file, also when a relay is absent."""

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.verification import SCRUB_PASS_INTERVAL_S
from polaris_relay.protocol.custody_messages import ShareQuery
from polaris_relay.testbed.simulation.cluster import ARCHIVE, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster
from tests.simulation.test_repair import save_images
from tests.simulation.test_replicated_custody import record_messages


def stop_relay_during_a_pass(replacement_timeout_s):
    """Return the cluster, the archive's stopped relay and its sibling. No object of the pass is read yet."""
    settings = Settings(relay_replacement_timeout_s=replacement_timeout_s)
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, relays_per_site=2, settings=settings))
    cluster.submit_object()
    cluster.wait_for_convergence()
    sets = cluster.ledgers[ARCHIVE].machine.context.sets
    cluster.wait_until(lambda: len(sets.unscrubbed) == 2, "the start of a pass")
    relays = cluster.relays["archive-relay-0"], cluster.relays["archive-relay-1"]
    relays[0].crash_process()
    return cluster, *relays


def corrupt_image_file(relay):
    relay.corrupt_file(next(file for file in relay.disk.blocks if file.object_key.kind == "image"))


def test_objects_stay_in_the_pass_until_an_absent_relay_has_read_them():
    cluster, stopped, _ = stop_relay_during_a_pass(replacement_timeout_s=600)
    corrupt_image_file(stopped)
    sets = cluster.ledgers[ARCHIVE].machine.context.sets
    for _ in range(round(30 * SCRUB_PASS_INTERVAL_S)):
        cluster.scheduler.advance_clock(0.1)
        assert len(sets.unscrubbed) == 2
    stopped.start_process()
    cluster.wait_until(lambda: not sets.unscrubbed, "the end of the pass")
    assert not stopped.disk.corrupt_files


def test_scrubbing_resumes_when_the_site_gives_up_a_dead_relay():
    cluster, _, sibling = stop_relay_during_a_pass(replacement_timeout_s=5)
    corrupt_image_file(sibling)
    cluster.wait_until(lambda: not sibling.disk.corrupt_files, "the quarantine")


def test_replica_that_is_not_active_scrubs_its_own_batches():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, ledger_counts={"archive": 3}))
    cluster.submit_object()
    cluster.wait_for_convergence()
    replica = cluster.ledgers["archive-ledger-2"]
    (sequence,) = replica.disk.batches
    replica.corrupt_batch(sequence)
    cluster.wait_until(lambda: replica.disk.batches.get(sequence), "the repair")
    assert not replica.machine.context.replicas.is_active


def test_answering_relays_are_scrubbed_in_every_pass_while_a_sibling_is_absent():
    cluster, _, sibling = stop_relay_during_a_pass(replacement_timeout_s=600)
    cluster.scheduler.advance_clock(2 * SCRUB_PASS_INTERVAL_S)
    corrupt_image_file(sibling)
    cluster.wait_until(lambda: not sibling.disk.corrupt_files, "the quarantine", 2 * SCRUB_PASS_INTERVAL_S)


def test_newly_active_ledger_continues_the_pass():
    settings = Settings(scrub_mb_per_s=1.0)  # 10 s for each object.
    cluster = ScriptedCluster(
        SimulationOptions(Scope.SYSTEM, 1, 0, {"archive": 3}, settings=settings, tick_interval_s=0.2)
    )
    save_images(cluster, 4)
    messages = record_messages(cluster)

    def list_scrubbed_ids():
        queries = (item for _, target, item in messages if target == "archive-relay-0")
        return [item.manifest.object_id for item in queries if isinstance(item, ShareQuery) and item.verify]

    cluster.wait_until(lambda: len(list_scrubbed_ids()) == 2, "the second object")
    cluster.scheduler.advance_clock(2.0)
    cluster.ledgers[ARCHIVE].crash_process()
    cluster.wait_until(lambda: len(list_scrubbed_ids()) == 3, "the takeover")
    assert list_scrubbed_ids() == ["reference-0", "image-1", "image-2"]


def test_verification_ends_if_a_relay_reports_and_never_reads(monkeypatch):
    monkeypatch.setattr("polaris_relay.ledger.share_queries.READ_TIMEOUT_S", 1.0, raising=False)
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM, 1, 0, tick_interval_s=0.2))
    (file,) = save_images(cluster, file_sizes={"D0.fits": 1000})
    cluster.wait_for_convergence()
    cluster.network.add_filter(ShareQuery, destination="archive-relay-0")
    core, reports = cluster.ledgers[ARCHIVE].machine, []
    sequences = core.manifests.list_sequences(file.object_key)
    core.verifier.start_verification(
        sequences, lambda item, _: reports.append(item.report), cluster.scheduler.now
    )
    cluster.wait_until(lambda: reports, "the report", 10.0)
    assert "storage_error" in [problem.problem for problem in reports[0].problems]
