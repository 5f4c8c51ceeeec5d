"""The scrubber reads every file, also when a relay is absent."""

from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.verification import SCRUB_PASS_INTERVAL_S
from polaris_relay.testbed.simulation.cluster import ARCHIVE, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster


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
