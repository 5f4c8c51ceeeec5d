"""The life cycle of a simulated node process: start, steps, pause, crash and disk replacement."""

import abc
import copy
import dataclasses
import random
from collections import deque
from collections.abc import Callable
from typing import Generic, NamedTuple, Protocol, TypeVar

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.ledger.event_queue import EventClass
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Outbox, Outgoing
from polaris_relay.protocol.wire import encode_message
from polaris_relay.testbed.simulation.checker import SafetyChecker
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk
from polaris_relay.testbed.simulation.network import SimulatedNetwork
from polaris_relay.testbed.simulation.relay_store import RelayDisk
from polaris_relay.testbed.simulation.scheduler import Arguments, Scheduler

WALL_CLOCK_ORIGIN = 1_800_000_000.0

Disk = TypeVar("Disk", LedgerDisk, RelayDisk)


class StateMachine(Protocol):
    def handle_message(self, envelope: Envelope, now: float) -> None: ...

    def handle_view(self, view: NetworkView, now: float) -> None: ...

    def handle_tick(self, now: float) -> None: ...


@dataclasses.dataclass(frozen=True)
class Environment:
    config: ClusterConfig
    scheduler: Scheduler
    network: SimulatedNetwork
    checker: SafetyChecker
    tick_interval_s: float
    max_sync_s: float
    on_liveness_change: Callable[[], None]


class CpuCosts(NamedTuple):
    """The time that a process with one core spends. Its later events wait, at a ledger in an EventQueue."""

    event_s: float
    """For each event, and for each message that it sends."""
    message_byte_s: float
    """For each byte of a message that it sends or receives."""


class SimulatedProcess(abc.ABC, Generic[Disk]):
    """Events change the machine at once. Their writes and messages take effect when the step's sync ends."""

    machine: StateMachine
    disk: Disk

    def __init__(self, environment: Environment, name: str, disk: Disk) -> None:
        self.name = name
        self.site = environment.config.nodes[name].site
        self.disk = disk
        self.is_running = self.is_paused = False
        self.is_destroyed = False
        """The host is gone, and nothing starts the process until `replace_host`."""
        self.clock_error_s = 0.0
        self.cpu_costs: CpuCosts | None = None
        """With None, events take no time."""
        self.event_lag_s = 0.0
        """How long the current event has waited for the core."""
        self._busy_time = 0.0
        self._ready_events: deque[tuple[float, Callable[[], object]]] = deque()
        self._environment = environment
        self._scheduler = environment.scheduler
        self._outbox = Outbox()
        self._start_count = 0
        self._is_step_open = False
        self._paused_events: list[Callable[[], object]] = []

    @property
    def is_responsive(self) -> bool:
        return self.is_running and not self.is_paused

    @property
    def start_count(self) -> int:
        return self._start_count

    def get_wall_time(self) -> float:
        return WALL_CLOCK_ORIGIN + self._scheduler.now + self.clock_error_s

    def start_process(self) -> None:
        if not self.is_running and not self.is_destroyed:
            self._start_count += 1
            self._outbox, self._is_step_open = Outbox(), False
            self._create_machine(random.Random(self._scheduler.rng.getrandbits(64)))
            self._change_state("starts", is_running=True)
            self.update_view()
            self._handle_tick()

    def crash_process(self) -> None:
        self._paused_events.clear()
        self._ready_events = deque()
        self._change_state("crashes", is_running=False)

    def pause_process(self) -> None:
        if self.is_responsive:
            self._change_state("pauses", is_running=True, is_paused=True)

    def resume_process(self) -> None:
        if self.is_paused:
            self._change_state("resumes", is_running=True)
            while self._paused_events:
                self.run_event(self._paused_events.pop(0))

    def copy_disk(self) -> Disk:
        return type(self.disk)(**{name: copy.copy(value) for name, value in vars(self.disk).items()})

    def replace_disk(self, snapshot: Disk | None) -> None:
        """Crash, and roll the disk back to `snapshot`. None means an empty disk."""
        self.crash_process()
        self._scheduler.trace_event(self.name, "rolls its disk back" if snapshot else "loses its disk")
        replacement = snapshot or type(self.disk)()
        self._record_disk_loss(replacement)
        vars(self.disk).update({name: copy.copy(value) for name, value in vars(replacement).items()})
        self.set_disk_full(False)

    def destroy_host(self) -> None:
        self.replace_disk(None)
        self.is_destroyed = True

    def replace_host(self) -> None:
        self.replace_disk(None)
        self.is_destroyed = False
        self.start_process()

    def receive_message(self, envelope: Envelope) -> None:
        self.run_event(self._handle_message, envelope)

    def update_view(self) -> None:
        network = self._environment.network
        self.post_event(
            lambda: self.machine.handle_view(network.compute_view(self.name), self._scheduler.now),
            EventClass.CONTROL,
        )

    def post_event(self, event: Callable[[], object], event_class: EventClass, flow: str = "") -> None:
        """Like `run_event`. Only a ledger distinguishes the classes."""
        self.run_event(event)

    def run_event(self, event: Callable[[*Arguments], object], *arguments: *Arguments) -> None:
        """Run `event` as part of a step: now, or when a paused process resumes, or never after a crash."""
        if self.cpu_costs and self.is_responsive:
            self._ready_events.append((self._scheduler.now, lambda: event(*arguments)))
            if len(self._ready_events) == 1:
                self._scheduler.call_later(0.0, self._run_ready_event, self._ready_events)
        else:
            self._execute_event(event, *arguments)

    def create_callback(self, event: Callable[[*Arguments], object]) -> Callable[[*Arguments], None]:
        """Return a function that runs `event` in the current process, and does nothing after a restart."""
        start_count = self._start_count

        def run_callback(*arguments: *Arguments) -> None:
            if start_count == self._start_count:
                self.run_event(event, *arguments)

        return run_callback

    @abc.abstractmethod
    def set_disk_full(self, is_full: bool) -> None: ...

    @abc.abstractmethod
    def _create_machine(self, rng: random.Random) -> None:
        """Open the stores on `disk` and set `machine`."""

    @abc.abstractmethod
    def _finish_step(self) -> list[Outgoing]:
        """Do what the production driver does after its events, and return the messages to send."""

    @abc.abstractmethod
    def _record_disk_loss(self, replacement: Disk) -> None:
        """Tell the checker what is lost when `replacement` takes the place of `disk`."""

    def _execute_event(self, event: Callable[[*Arguments], object], *arguments: *Arguments) -> None:
        if self.is_paused:
            self._paused_events.append(lambda: event(*arguments))
        elif self.is_running:
            self._outbox.now = self._scheduler.now
            event(*arguments)
            if not self._is_step_open:
                self._is_step_open = True
                self._scheduler.call_later(self._draw_sync_s(), self._close_step, self._start_count)

    def _run_ready_event(self, events: deque[tuple[float, Callable[[], object]]]) -> None:
        if events is not self._ready_events:
            return  # The process has crashed.
        if self._scheduler.now >= self._busy_time:
            arrival_time, event = events[0]
            self.event_lag_s = self._scheduler.now - arrival_time
            self._charge_cpu(event_count=1)
            self._execute_event(event)
            events.popleft()
        if events:
            self._scheduler.call_at(self._busy_time, self._run_ready_event, events)

    def _charge_cpu(self, event_count: int, message: Message | None = None) -> None:
        if costs := self.cpu_costs:
            byte_count = len(encode_message(message)) if message else 0
            cost_s = event_count * costs.event_s + byte_count * costs.message_byte_s
            self._busy_time = max(self._busy_time, self._scheduler.now) + cost_s

    def _draw_sync_s(self) -> float:
        return self._environment.max_sync_s * self._scheduler.rng.random()

    def _change_state(self, description: str, *, is_running: bool, is_paused: bool = False) -> None:
        self._scheduler.trace_event(self.name, description)
        self.is_running, self.is_paused = is_running, is_paused
        self._environment.on_liveness_change()

    def _handle_message(self, envelope: Envelope) -> None:
        self._scheduler.trace_event(envelope.source, "->", self.name, envelope.message)
        self._charge_cpu(0, envelope.message)
        self.machine.handle_message(envelope, self._scheduler.now)

    def _handle_tick(self) -> None:
        self._tick_machine()
        interval_s = self._environment.tick_interval_s + self._draw_sync_s()
        self._scheduler.call_later(interval_s, self._post_tick, self._start_count)

    def _post_tick(self, start_count: int) -> None:
        if start_count == self._start_count:
            self.post_event(self._handle_tick, EventClass.CONTROL)

    def _tick_machine(self) -> None:
        self.machine.handle_tick(self._scheduler.now)

    def _close_step(self, start_count: int) -> None:
        if start_count == self._start_count:
            self._is_step_open, self._outbox.now = False, self._scheduler.now
            for outgoing in self._finish_step() if self.is_responsive else ():
                self._charge_cpu(1, outgoing.message)
                self._environment.network.send_message(self.name, outgoing)
