"""Selects the events of each step of a ledger. Sans-I/O, so the simulator runs it too.

A vote leaves only at the end of its step, after the sync. Each class of events therefore has a time budget in
each step, and its further events wait for later steps. See journal/decisions/ledger-overload.md.

Invariants:
- The events of one class and flow run in the order of their arrival, unless they become OVERDUE. While no
  budget is exhausted and each class has one flow, all events do.
- A step's events take at most the sum of the budgets, plus one event of each class.
- Each class with events runs at least one in each step, and its flows take turns.
- New images get almost no time while the work of earlier ones exceeds its budget.
- Only a message is ever dropped, which every protocol allows.
"""

import enum
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Iterable
from typing import Generic, NamedTuple, TypeVar

from polaris_relay.model.manifest import BatchManifest
from polaris_relay.protocol import custody_messages as custody
from polaris_relay.protocol import publication_messages as publication
from polaris_relay.protocol.ingest_messages import SubmissionUpdate
from polaris_relay.protocol.network import Message

T = TypeVar("T")

MAX_QUEUED_EVENTS = 16_384
"""Of each class. Beyond it, the longest flow loses its oldest message, and requests are refused."""
MAX_INTAKE_WAIT_S = 4.0
"""Then all messages of the flow become OVERDUE at once, which leaves one gap in the sets of sequences."""
_MIN_SYNC_S, _MAX_SYNC_S = 0.03, 0.1
"""The durations of a step's tick and sync between which the budgets rise, so that events get enough time."""


class EventClass(enum.Enum):
    CONTROL = enum.auto()
    """Heartbeats and views, whose rate does not depend on the load."""
    VOTE = enum.auto()
    WORK = enum.auto()
    """The other messages. Windows limit their number, and a relay's messages keep their order."""
    INTAKE = enum.auto()
    """New images, whose rate the cameras determine. Each instrument is a flow."""
    OVERDUE = enum.auto()
    """The messages of an INTAKE flow that has fallen behind. Later ones can still meet their deadlines."""
    REQUEST = enum.auto()
    """The requests of operators and readers."""


WORK_CLASSES = EventClass.VOTE, EventClass.WORK
"""Those whose events follow the number of open images."""
BUDGETS_S = {
    EventClass.CONTROL: (1.0, 1.0),
    EventClass.VOTE: (0.25, 0.35),
    EventClass.WORK: (0.2, 0.3),
    EventClass.INTAKE: (0.045, 0.15),
    EventClass.OVERDUE: (0.01, 0.025),
    EventClass.REQUEST: (0.03, 0.1),
}
"""The lowest and the highest budget. Heartbeats need little of theirs, and the others add up to under 1 s."""
_CONTROL_MESSAGES = (
    custody.InventoryAcknowledgement,
    custody.InventoryUpdate,
    publication.BatchAdvertisement,
    publication.ContactProbe,
    publication.ContactReply,
    publication.VoterHeartbeat,
)
_VOTE_MESSAGES = (
    publication.AcceptReply,
    publication.AcceptRequest,
    publication.CatchUpReply,
    publication.CatchUpRequest,
    publication.CommitNotice,
    publication.PrepareReply,
    publication.PrepareRequest,
    publication.ResultPreview,  # An accept or a notice may refer to it.
    publication.VoteRejection,
)
_CLASSES_BY_TYPE: dict[type[Message], EventClass] = {
    SubmissionUpdate: EventClass.INTAKE,
    **dict.fromkeys(_CONTROL_MESSAGES, EventClass.CONTROL),
    **dict.fromkeys(_VOTE_MESSAGES, EventClass.VOTE),
}


def classify_message(message: Message) -> tuple[EventClass, str]:
    """Return the class and the flow of `message`."""
    if isinstance(message, custody.ManifestDelivery) and isinstance(message.manifest, BatchManifest):
        return EventClass.INTAKE, message.manifest.exposure.instrument or ""
    return _CLASSES_BY_TYPE.get(type(message), EventClass.WORK), ""


class _Entry(NamedTuple, Generic[T]):
    number: int
    arrival_time: float
    event: T
    is_message: bool


class _ClassQueue(Generic[T]):
    def __init__(self) -> None:
        self.flows: OrderedDict[str, deque[_Entry[T]]] = OrderedDict()
        """In the order of their turns. None is empty."""
        self.event_count = 0
        self.budget_s = self.used_s = 0.0

    def get_first(self) -> _Entry[T]:
        return next(iter(self.flows.values()))[0]

    def pop_entry(self, flow: str) -> _Entry[T]:
        entry = self.flows[flow].popleft()
        self.event_count -= 1
        if self.flows[flow]:
            self.flows.move_to_end(flow)
        else:
            del self.flows[flow]
        return entry


class EventQueue(Generic[T]):
    def __init__(self) -> None:
        self.dropped_count = 0
        self.step_s = self.work_s = 0.0
        """The duration of the last step, and the part of it that depends on the open images."""
        self._queues = {event_class: _ClassQueue[T]() for event_class in EventClass}
        self._numbers = itertools.count()
        self._running: _ClassQueue[T] | None = None
        """The class of the event that `take_event` last returned, until it has been charged."""
        self._start_time = 0.0
        self._take_time = math.inf
        """When `take_event` last returned."""

    def __len__(self) -> int:
        return sum(queue.event_count for queue in self._queues.values())

    def count_events(self, event_class: EventClass) -> int:
        return self._queues[event_class].event_count

    def is_full(self, event_class: EventClass) -> bool:
        return self.count_events(event_class) >= MAX_QUEUED_EVENTS

    def get_wait_s(self, event_classes: Iterable[EventClass], time: float) -> float:
        """Return how long the oldest event of `event_classes` had waited at `time`, or 0 without one."""
        flows = (flow for item in event_classes for flow in self._queues[item].flows.values())
        return max(time - min((flow[0].arrival_time for flow in flows), default=time), 0.0)

    def add_event(
        self, event: T, event_class: EventClass, flow: str, arrival_time: float, *, is_message: bool
    ) -> None:
        queue = self._queues[event_class]
        if is_message and self.is_full(event_class):
            self.dropped_count += 1
            longest_flow = max(queue.flows, key=lambda name: len(queue.flows[name]))
            if not queue.flows[longest_flow][0].is_message:
                return
            queue.pop_entry(longest_flow)
        entry = _Entry(next(self._numbers), arrival_time, event, is_message)
        queue.flows.setdefault(flow, deque()).append(entry)
        queue.event_count += 1

    def start_step(self, now: float, *, finish_s: float, fixed_s: float) -> None:
        """Renew the budgets. The last step's end took `finish_s`, and its tick and sync took `fixed_s`."""
        share = min(max((fixed_s - _MIN_SYNC_S) / (_MAX_SYNC_S - _MIN_SYNC_S), 0.0), 1.0)
        self._running = None
        self.step_s = finish_s + fixed_s + sum(queue.used_s for queue in self._queues.values())
        self.work_s = finish_s + sum(self._queues[item].used_s for item in WORK_CLASSES)
        for event_class, queue in self._queues.items():
            min_s, max_s = BUDGETS_S[event_class]
            queue.budget_s, queue.used_s = min_s + share * (max_s - min_s), 0.0
        intake = self._queues[EventClass.INTAKE]
        if self.get_wait_s(WORK_CLASSES, self._start_time):  # The last step has left work of earlier images.
            intake.budget_s = BUDGETS_S[EventClass.OVERDUE][0]
        self._start_time = now
        for flow, entries in list(intake.flows.items()):
            if now - entries[0].arrival_time > MAX_INTAKE_WAIT_S:
                self._demote_messages(flow)

    def take_event(self, now: float) -> T | None:
        """Return the step's next event, or None. The time since the last call is that of the last event."""
        if self._running is not None:
            self._running.used_s += now - self._take_time
        self._running, self._take_time, first_number = None, now, math.inf
        for queue in self._queues.values():
            if (
                queue.flows
                and queue.used_s < queue.budget_s
                and (number := queue.get_first().number) < first_number
            ):
                self._running, first_number = queue, number
        return self._running.pop_entry(next(iter(self._running.flows))).event if self._running else None

    def _demote_messages(self, flow: str) -> None:
        intake = self._queues[EventClass.INTAKE]
        while flow in intake.flows and intake.flows[flow][0].is_message:
            entry = intake.pop_entry(flow)
            self.add_event(entry.event, EventClass.OVERDUE, flow, entry.arrival_time, is_message=True)
