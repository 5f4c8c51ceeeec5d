"""Plays a scenario's faults on a cluster in which a user may inject and repair faults too.

Invariant: until `finish`, the script never undoes what the user did. It injects no fault into a target that
the user has left down, and it restores only the targets that the user has not touched since its own fault.
"""

import asyncio
import dataclasses
from collections.abc import Callable
from typing import Literal

from msgspec.structs import replace

from polaris_relay.dashboard.faults import FaultStates, ScriptStep, TargetKind
from polaris_relay.model.errors import ConflictError
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.fault_controller import ClusterFaultController
from polaris_relay.testbed.scenario.definition import Fault, Scenario
from polaris_relay.testbed.scenario.faults import UndoAction, apply_fault
from polaris_relay.testbed.scenario.record import RunClock

_USER_VERBS = {"links": ("cut", "restore"), "sites": ("kill", "start")}

EventCallback = Callable[[str, bool], None]
"""Receives the description of an action, and whether it is a recovery."""


@dataclasses.dataclass
class _Step:
    description: str
    time_s: float | None
    """On the run's clock. None while the step waits for a stage of an image."""
    state: Literal["scheduled", "done", "skipped"] = "scheduled"


def _describe_fault(fault: Fault) -> str:
    if fault.nodes:
        suffix = " permanently" if fault.duration_s is None else ""
        return f"{fault.action.capitalize()} {', '.join(fault.nodes)}{suffix}"
    is_cut = fault.change.state in ("down", "blackhole")
    return f"Cut {', '.join(fault.links)}" if is_cut else f"Change {fault}"


class FaultScript(ClusterFaultController):
    def __init__(self, cluster: LocalCluster, scenario: Scenario) -> None:
        super().__init__(cluster)
        self._faults = scenario.faults
        self._steps: dict[tuple[int, bool], _Step] = {}
        """By the index of the fault, and whether the step is its recovery."""
        for index, fault in enumerate(scenario.faults):
            self._steps[index, False] = _Step(_describe_fault(fault), None)
            if fault.duration_s is not None:
                verb = "Restore" if fault.links else "Start"
                self._steps[index, True] = _Step(f"{verb} {', '.join(fault.links + fault.nodes)}", None)
            if fault.after is None:
                self._schedule_fault(index, fault.at_s)
        last_readout_s = max(table.compute_readout_s(table.exposure_count - 1) for table in scenario.cameras)
        end_s = max([last_readout_s, *(step.time_s or 0.0 for step in self._steps.values())])
        self._final_step = _Step("Repair your faults, and check the promises", end_s)
        self._undo_actions: dict[tuple[int, str], list[UndoAction]] = {}
        """By the index of the fault and the name of a link or node."""
        self._user_faults: dict[str, TargetKind] = {}
        self._has_user_killed = False
        self._lock = asyncio.Lock()
        self._clock: RunClock | None = None
        self._on_event: EventCallback = lambda description, is_recovery: None

    def start(self, clock: RunClock, on_event: EventCallback) -> None:
        self._clock, self._on_event = clock, on_event

    @property
    def _is_locked(self) -> bool:
        return self._clock is None or self._final_step.state == "done"

    def get_states(self) -> FaultStates:
        def get_remaining_s(step: _Step) -> float | None:
            if self._clock is None or step.time_s is None or step.state != "scheduled":
                return None
            return max(step.time_s - self._clock.elapsed_s, 0.0)

        steps = [*sorted(self._steps.values(), key=lambda step: step.time_s or 0.0), self._final_step]
        script = [ScriptStep(step.description, step.state, get_remaining_s(step)) for step in steps]
        return replace(super().get_states(), script=script, is_locked=self._is_locked)

    async def set_state(self, kind: TargetKind, name: str, is_up: bool) -> None:
        async with self._lock:
            if self._is_locked:
                raise ConflictError("The buttons are locked while the demo starts or checks its results.")
            targets = [name] if kind == "links" else self._cluster.list_nodes(name)
            self._undo_actions = {
                key: undo for key, undo in self._undo_actions.items() if key[1] not in targets
            }
            if is_up:
                self._user_faults.pop(name, None)
            else:
                self._user_faults[name] = kind
                self._has_user_killed |= kind == "sites"
            await super().set_state(kind, name, is_up)
            self._on_event(f"USER    {_USER_VERBS[kind][is_up]} {name}", is_up)

    async def play_fault(self, index: int) -> None:
        """Inject fault `index` after its `at_s`, and undo it after its `duration_s`."""
        assert self._clock is not None
        fault = self._faults[index]
        self._schedule_fault(index, self._clock.elapsed_s + fault.at_s)
        await asyncio.sleep(fault.at_s)
        async with self._lock:
            await self._inject_fault(index, fault)
        if fault.duration_s is not None:
            await asyncio.sleep(fault.duration_s)
            async with self._lock:
                await self._undo_fault(index, fault)

    async def finish(self) -> None:
        """Lock the buttons and repair the user's faults, because P2 holds only once faults have healed."""
        async with self._lock:
            self._final_step.state = "done"
            for name, kind in self._user_faults.items():
                await super().set_state(kind, name, True)
                self._on_event(f"RESTORE {name}, which the user left down", True)
            if self._has_user_killed:
                # Ledgers that the user restarted may need one that the script killed in order to recover.
                await asyncio.gather(*map(self._cluster.start_nodes, self._cluster.config.sites))

    def _schedule_fault(self, index: int, time_s: float) -> None:
        self._steps[index, False].time_s = time_s
        if (duration_s := self._faults[index].duration_s) is not None:
            self._steps[index, True].time_s = time_s + duration_s

    async def _inject_fault(self, index: int, fault: Fault) -> None:
        nodes = [name for target in fault.nodes for name in self._cluster.list_nodes(target)]
        faults = {
            name: replace(fault, links=(name,)) for name in fault.links if name not in self._user_faults
        }
        for name in nodes:
            if self._cluster.config.nodes[name].site not in self._user_faults:
                faults[name] = replace(fault, nodes=(name,))
        undo_actions = await asyncio.gather(*(apply_fault(self._cluster, part) for part in faults.values()))
        self._undo_actions |= {(index, name): undo for name, undo in zip(faults, undo_actions, strict=True)}
        self._record_step((index, False), f"FAULT   {fault}", is_done=bool(faults))

    async def _undo_fault(self, index: int, fault: Fault) -> None:
        keys = [key for key in self._undo_actions if key[0] == index]
        await asyncio.gather(*(action() for key in keys for action in self._undo_actions.pop(key)))
        targets = [name for _, name in keys] if keys and fault.links else fault.links + fault.nodes
        self._record_step((index, True), f"RESTORE {', '.join(targets)}", is_done=bool(keys))

    def _record_step(self, key: tuple[int, bool], description: str, *, is_done: bool) -> None:
        self._steps[key].state = "done" if is_done else "skipped"
        if is_done:
            self._on_event(description, key[1])
        else:
            self._on_event(f"SKIP    {self._steps[key].description}: the user's action stands", False)
