"""A short commit schedule in which summit hosts return to snapshots while the processing sites alternate.

A separate generator draws the phases and their steps, so that they do not depend on what the ledgers send.
"""

import random
from collections.abc import Callable

from polaris_relay.model.partner import Partner
from polaris_relay.testbed.simulation.cluster import ARCHIVE, Scope, SimulatedCluster, SimulationOptions
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.network import MessageFaults

_REPLICATED_SHARES = {"summit": 0.3, "base": 0.1, "main": 0.1}
_PARTNERS = {"base": Partner.STANDBY, "main": Partner.PRIMARY}
_STEP_INTERVAL_S = 0.5
_SHORT_PHASE_S, _LONG_PHASE_S = 3.0, 13.0
"""The longer one lets the present site replace the absent one as an image's partner."""


def draw_rollback_options(rng: random.Random) -> SimulationOptions:
    return SimulationOptions(
        Scope.COMMIT,
        gateways_per_site=0,
        ledger_counts={site: 3 for site, share in _REPLICATED_SHARES.items() if rng.random() < share},
        has_bypass=True,
        tick_interval_s=0.5,
        max_sync_s=rng.choice((0.005, 0.1)),
    )


class RollbackRunner:
    def __init__(self, cluster: SimulatedCluster, injector: FaultInjector, rng: random.Random) -> None:
        self._cluster = cluster
        self._injector = injector
        self._rng = rng
        self._summit_ledgers = cluster.config.list_ledgers("summit")
        self._site = "base"
        """The processing site that is present."""
        self._steps: dict[Callable[[], object], float] = {
            self._submit_image: 2,
            self._repeat_submission: 2,
            self._take_snapshots: 2,
            self._restart_ledgers: 0.5,
            self._roll_back_hosts: 0.5,
            self._empty_data_directories: 0.5,
            injector.attest_intact_disks: 0.5,
            injector.inject_fault: 1,
        }

    def run_phases(self) -> None:
        """In each phase one processing site is absent. Each phase after the first begins with a fault."""
        cluster, rng = self._cluster, self._rng
        cluster.scheduler.advance_clock(1.0)
        self._take_snapshots()
        sites = rng.sample(sorted(_PARTNERS), 2)
        for index in range(rng.choice((2, 2, 3))):
            self._site, absent_site = sites
            cluster.scheduler.trace_event("phase without", absent_site)
            self._injector.stop_processes(
                [*cluster.list_site_processes(absent_site), cluster.ledgers[ARCHIVE]]
            )
            cluster.network.message_faults = MessageFaults(*(rng.choice((0, 0, 0.05)) for _ in range(3)))
            if index == 1:
                self._roll_back_hosts()
            elif index:
                rng.choice((self._roll_back_hosts, self._empty_data_directories, self._restart_ledgers))()
            cluster.scheduler.advance_clock(_STEP_INTERVAL_S)
            (self._repeat_submission if index else self._submit_image)()
            self._run_steps()
            self._injector.end_faults()
            if rng.random() < 0.9:
                sites.reverse()
        cluster.network.message_faults = MessageFaults()

    def _run_steps(self) -> None:
        """Run random steps, and then wait until the present site has every batch or the phase ends."""
        cluster, rng = self._cluster, self._rng
        end_time = cluster.scheduler.now + rng.choice((_SHORT_PHASE_S, _LONG_PHASE_S))
        for step in rng.choices(list(self._steps), list(self._steps.values()), k=rng.randint(0, 3)):
            cluster.scheduler.advance_clock(rng.uniform(0, _STEP_INTERVAL_S))
            step()
        disks = [cluster.ledgers[name].disk for name in cluster.config.list_ledgers(self._site)]
        while cluster.scheduler.now < end_time and (
            max(len(disk.headers) for disk in disks) < len(cluster.camera.submissions)
        ):
            cluster.scheduler.advance_clock(_STEP_INTERVAL_S)

    def _choose_summit_ledgers(self) -> list[str]:
        names = self._summit_ledgers
        return self._rng.sample(names, min(len(names), self._rng.choice((1, 2, 2, 3, 3))))

    def _choose_partner(self) -> Partner:
        partner = _PARTNERS[self._site]
        return partner if self._rng.random() < 0.7 else partner.other

    def _submit_image(self) -> None:
        self._injector.submit_with_partner(self._cluster.camera.create_submission(), self._choose_partner())

    def _repeat_submission(self) -> None:
        """A camera declares an ID again: with its token, without one, or as a rival with a new one."""
        camera, partner, draw = self._cluster.camera, self._choose_partner(), self._rng.random()
        submission = camera.submissions[int(self._rng.random() * len(camera.submissions))]
        if draw < 0.4:
            submission.is_finished = False
            camera.submit_until_finished(submission)
        elif draw < 0.6:
            camera.resubmit_object(submission)
        else:
            self._injector.submit_with_partner(submission, partner)

    def _take_snapshots(self) -> None:
        for name in self._summit_ledgers:
            self._cluster.ledgers[name].take_snapshot()

    def _restart_ledgers(self) -> None:
        for name in self._choose_summit_ledgers():
            self._cluster.ledgers[name].crash_process()
            self._cluster.ledgers[name].start_process()

    def _roll_back_hosts(self) -> None:
        for start_process in self._injector.roll_back_hosts(self._choose_summit_ledgers()) or ():
            start_process()

    def _empty_data_directories(self) -> None:
        ledgers = [self._cluster.processes[name] for name in self._choose_summit_ledgers()]
        for start_process in self._injector.lose_disks(ledgers, is_rollback=False) or ():
            start_process()
