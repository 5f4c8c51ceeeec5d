"""Faults that need minutes or a fixed order of steps. A schedule runs one of them after it has converged."""

import enum
import math
import random
from collections.abc import Callable
from typing import Any

from polaris_relay.model.identifiers import FileKey, ObjectKind
from polaris_relay.testbed.simulation.camera import OBJECT_BYTES, Submission
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.deadline import check_deadline
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.process import SimulatedProcess

SPARE_COPY_DELAY_S = 60.0
"""From this time after it is saved, an image must survive the loss of one host at every site."""
MAX_HOST_LOSS_GAP_S = 60.0
_EVICTION_TIME_S = 10.0
_MAX_OUTAGE_S = 30.0
_BALLOT_TIME_S = 15.0
"""Longer than a processing site waits before it replaces the other as an image's partner."""


class ExtraFault(enum.StrEnum):
    HOST_LOSSES = "host-losses"
    HOST_LOSSES_IN_OUTAGE = "host-losses-in-outage"
    SUBSETS = "subsets"
    RENAMED_FILES = "renamed-files"
    BACKLOG = "backlog"
    HOST_ROLLBACK = "host-rollback"
    """No schedule draws it, because the random faults include it."""


HOST_LOSS_FAULTS = (ExtraFault.HOST_LOSSES, ExtraFault.HOST_LOSSES_IN_OUTAGE)


def check_surviving_files(cluster: SimulatedCluster) -> None:
    for submission in cluster.camera.submissions:
        for file in submission.files.values():
            if not cluster.checker.find_file_sites(file):
                raise PromiseViolationError(f"P1: the loss of one host at each site destroyed {file}")


class ExtraFaultRunner:
    def __init__(self, cluster: SimulatedCluster, injector: FaultInjector, rng: random.Random) -> None:
        self._cluster = cluster
        self._injector = injector
        self._rng = rng
        self._advance_clock = cluster.scheduler.advance_clock

    def run_fault(self, fault: ExtraFault) -> None:
        """Inject `fault` into a converged cluster, and return when the cluster has converged again."""
        runners: dict[ExtraFault, Callable[[], None]] = {
            ExtraFault.HOST_LOSSES: lambda: self._destroy_hosts(has_outage=False),
            ExtraFault.HOST_LOSSES_IN_OUTAGE: lambda: self._destroy_hosts(has_outage=True),
            ExtraFault.SUBSETS: lambda: self._submit_subsets(is_late_file_declared=True),
            ExtraFault.RENAMED_FILES: lambda: self._submit_subsets(
                is_late_file_declared=self._rng.random() < 0.5
            ),
            ExtraFault.BACKLOG: self._fill_summit,
            ExtraFault.HOST_ROLLBACK: self._roll_back_summit_hosts,
        }
        self._cluster.scheduler.trace_event("extra fault", fault)
        self._injector.counts[fault.name.lower()] += 1
        runners[fault]()
        self._cluster.wait_for_convergence()

    def _save_image(self) -> Submission:
        submission = self._cluster.submit_object()
        self._cluster.wait_until(lambda: submission.is_finished, f"the saved state of {submission.key}")
        return submission

    def _roll_back_summit_hosts(self) -> None:
        """Commit an image with one site, restore the summit's hosts, and let them reach only the other."""
        cluster, injector = self._cluster, self._injector
        first_site, second_site = self._rng.sample(cluster.config.processing_sites, 2)

        def stop_only_ledgers(*sites: str) -> None:
            injector.end_faults()
            injector.stop_processes(
                [item for item in cluster.ledgers.values() if item.site in (*sites, "archive")]
            )

        self._advance_clock(_BALLOT_TIME_S)
        stop_only_ledgers(first_site, second_site)
        cluster.submit_object()
        self._advance_clock(_BALLOT_TIME_S)
        for ledger in cluster.camera.ledgers:
            ledger.snapshots.clear()
            ledger.take_snapshot()
        stop_only_ledgers(second_site)
        self._advance_clock(_BALLOT_TIME_S)
        stop_only_ledgers(first_site)
        for start_process in injector.roll_back_hosts(cluster.config.list_ledgers("summit")) or ():
            start_process()
        self._advance_clock(_BALLOT_TIME_S)
        check_deadline(cluster, [cluster.submit_object()], [second_site])
        injector.end_faults()

    def _choose_host(self, site: str, file: FileKey) -> list[SimulatedProcess[Any]]:
        """Return a relay of `site`, with `file` if one has it, and its ledger if the site has three."""
        relays = [relay for relay in self._cluster.relays.values() if relay.site == site]
        relay = self._rng.choice([relay for relay in relays if relay.disk.holds_file(file)] or relays)
        ledgers = self._cluster.config.list_ledgers(site)
        return [relay, self._cluster.ledgers[ledgers[relays.index(relay)]]] if len(ledgers) > 1 else [relay]

    def _destroy_hosts(self, *, has_outage: bool) -> None:
        """Destroy one host at every site. A site's only ledger is spared, or stopped with its disk intact."""
        cluster, rng = self._cluster, self._rng
        is_cut_early = has_outage and rng.random() < 0.5
        if is_cut_early:
            self._injector.isolate_sites(["summit", "base"])
        file = rng.choice(list(self._save_image().files.values()))
        self._advance_clock(SPARE_COPY_DELAY_S)
        if has_outage and not is_cut_early:
            self._injector.isolate_sites(["summit", "base"])
        gap_s = rng.choice((0.0, rng.uniform(0, 5), rng.uniform(0, MAX_HOST_LOSS_GAP_S)))
        hosts: list[list[SimulatedProcess[Any]]] = []
        for site in rng.sample(list(cluster.config.sites), len(cluster.config.sites)):
            if hosts and gap_s:
                self._advance_clock(gap_s)
            hosts.append(host := self._choose_host(site, file))
            for process in host:
                process.destroy_host()
                cluster.checker.dead_nodes.add(process.name)
            if len(host) == 1 and rng.random() < 0.3:
                cluster.ledgers[cluster.config.list_ledgers(site)[0]].crash_process()
        check_surviving_files(cluster)
        for ledger in cluster.ledgers.values():
            ledger.start_process()
        sites = ["base"] if has_outage else cluster.config.processing_sites
        check_deadline(cluster, [cluster.submit_object()], sites)
        self._injector.end_faults()
        for host in hosts:
            self._replace_host(host)

    def _replace_host(self, host: list[SimulatedProcess[Any]]) -> None:
        """Return when the host's ledger has recovered, so that one site at a time has an empty disk."""
        checker, names = self._cluster.checker, {process.name for process in host}
        for process in host:
            process.replace_host()
        checker.dead_nodes -= names
        self._cluster.wait_until(
            lambda: not names & checker.losses.unrecovered_ledgers, f"the recovery of {sorted(names)}"
        )

    def _submit_subsets(self, *, is_late_file_declared: bool) -> None:
        """Upload one file, empty the summit's ledgers, and submit only the other file.

        Unless `is_late_file_declared`, the camera adds that file to a saved image, as the watcher does.
        """
        cluster, rng = self._cluster, self._rng
        submission = cluster.camera.create_submission()
        early_name, late_name = rng.sample(sorted(submission.files), 2)
        early_file, late_file = submission.files[early_name], submission.files[late_name]
        if is_late_file_declared:
            submission.stalled_names.add(late_name)
        else:
            del submission.files[late_name]
        cluster.camera.submit_until_finished(submission)
        cluster.wait_until(lambda: cluster.checker.find_file_sites(early_file), f"the upload of {early_file}")
        if not is_late_file_declared:
            cluster.wait_until(lambda: submission.is_finished, f"the saved state of {submission.key}")
        self._advance_clock(rng.choice((0.5, 2.0, cluster.config.settings.seal_timeout_s + 5)))
        if has_outage := rng.random() < 0.5:
            self._injector.isolate_sites(["summit"])
        for name in cluster.config.list_ledgers("summit"):
            cluster.ledgers[name].replace_disk(None)
            cluster.ledgers[name].start_process()
        submission.files[late_name] = late_file
        submission.stalled_names.clear()
        cluster.camera.submit_subset(submission, {late_name}, adds_files=not is_late_file_declared)
        if has_outage:
            self._advance_clock(rng.uniform(0, _MAX_OUTAGE_S))
            self._injector.end_faults()
        check_deadline(cluster, [submission], cluster.config.processing_sites)

    def _fill_summit(self) -> None:
        """Read out more images than the isolated summit has space for, and then reconnect it."""
        cluster, rng = self._cluster, self._rng
        relays = [item for item in cluster.relays.values() if item.site == "summit" and not item.is_destroyed]
        image_bytes = int(OBJECT_BYTES * rng.uniform(1.5, 2.5))
        for relay in relays:
            references = (file for file in relay.disk.blocks if file.object_key.kind is ObjectKind.REFERENCE)
            relay.disk.capacity_bytes = sum(file.size for file in references) + image_bytes
        self._advance_clock(_EVICTION_TIME_S)
        self._injector.isolate_sites(["summit"])
        submissions = []
        for _ in range(math.ceil(len(relays) * image_bytes / OBJECT_BYTES) + rng.randint(2, 6)):
            submissions.append(cluster.submit_object())
            self._advance_clock(rng.uniform(0, 2))
        self._advance_clock(rng.uniform(0, _MAX_OUTAGE_S))
        self._injector.end_faults()
        check_deadline(cluster, submissions, cluster.config.processing_sites)
        cluster.wait_until(lambda: all(item.is_finished for item in submissions), "the saved backlog")
        for relay in relays:
            relay.set_disk_full(False)
