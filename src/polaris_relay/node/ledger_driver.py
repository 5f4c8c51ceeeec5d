"""Runs a LedgerCore on its own thread, so that a slow fsync never delays the heartbeats of the event loop."""

import asyncio
import logging
import queue
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.event_queue import MAX_QUEUED_EVENTS, EventClass, EventQueue, classify_message
from polaris_relay.ledger.step import commit_step
from polaris_relay.model.errors import InvariantError, PolarisError, RetryableError
from polaris_relay.node.metrics import record_commit_latency
from polaris_relay.node.step_pacing import StepPacer
from polaris_relay.node.watchdog import monitor_progress
from polaris_relay.protocol.network import Envelope, Outbox, Outgoing
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.database import open_when_writable
from polaris_relay.storage.register_store import FileRegisterStore
from polaris_relay.storage.reserve import SpaceReserve

logger = logging.getLogger(__name__)

_CONDITION_TIME_SHARE = 0.05
"""The largest share of the thread's time for the conditions of waiting clients, whatever their number."""
_MAX_UNLIMITED_CONDITIONS = 8
"""Up to this many conditions are evaluated in every step, so that no reply waits for the next tick."""
_RESERVE_INTERVAL_S = 0.25
RESERVE_BYTES = 64 * 1024**2
"""Room for the manifests and batches of about 150 images after something else fills the disk."""

T = TypeVar("T")
Event = Callable[[LedgerCore, float], object]


class _Arrival(NamedTuple):
    event: Event
    event_class: EventClass
    flow: str
    time: float
    is_message: bool


class LedgerStores(NamedTuple):
    reserve: SpaceReserve
    catalog: SqliteCatalog
    registers: FileRegisterStore
    batches: FileBatchStore


async def open_ledger_stores(directory: Path, register_bytes: int = 0) -> LedgerStores:
    reserve = SpaceReserve(directory, RESERVE_BYTES)
    reserve.maintain()
    return LedgerStores(
        reserve,
        await open_when_writable(partial(SqliteCatalog, directory)),
        await open_when_writable(partial(FileRegisterStore, directory, register_bytes)),
        await open_when_writable(partial(FileBatchStore, directory)),
    )


class LedgerDriver:
    """Only the driver's thread touches the core and the stores."""

    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        generations: GenerationTable,
        opened: LedgerStores,
        send: Callable[[list[Outgoing]], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._send = send
        self._reserve, self._catalog, self._registers, self._batches = opened
        self._outbox = Outbox()
        stores = (generations, self._catalog, self._registers, self._batches)
        self._core = LedgerCore(
            config, node_name, *stores, self._outbox, random.SystemRandom(), time.time, time.monotonic()
        )
        self._arrivals: queue.SimpleQueue[_Arrival] = queue.SimpleQueue()
        self._events = EventQueue[Event]()
        self._replies: list[Callable[[RetryableError | None], None]] = []
        self._conditions: dict[Future[None], Callable[[LedgerCore], bool]] = {}
        self._next_condition_time = self._reserve_time = 0.0
        self._is_stopping = False
        self._commit_error: RetryableError | None = None
        self._thread = threading.Thread(target=self._run_steps, name="ledger")
        self.is_ready = False
        self.storage_error: str | None = None

    def start(self) -> None:
        self._thread.start()

    async def close(self) -> None:
        self._is_stopping = True
        self.post_event(lambda core, now: None)
        await asyncio.to_thread(self._thread.join)
        self._catalog.close()
        self._registers.close()
        self._batches.commit()
        self._batches.close()

    def post_event(self, event: Event, event_class: EventClass = EventClass.REQUEST, flow: str = "") -> None:
        """The events of one class and `flow` run in this order. None is dropped."""
        self._arrivals.put(_Arrival(event, event_class, flow, time.monotonic(), is_message=False))

    def post_message(self, envelope: Envelope) -> None:
        def handle_message(core: LedgerCore, now: float) -> None:
            core.handle_message(envelope, now)

        event_class, flow = classify_message(envelope.message)
        self._arrivals.put(_Arrival(handle_message, event_class, flow, time.monotonic(), is_message=True))

    def call_after_commit(self, callback: Callable[[], object]) -> None:
        """From the driver's thread: run `callback` on the event loop once the current step has committed."""

        def schedule_callback(commit_error: RetryableError | None) -> None:
            self._loop.call_soon_threadsafe(callback)

        self._replies.append(schedule_callback)

    async def call_core(
        self,
        function: Callable[[LedgerCore, float], T],
        *,
        is_write: bool = False,
        event_class: EventClass = EventClass.REQUEST,
        flow: str = "",
    ) -> T:
        """Return the result of `function` after its step has committed. A write fails if the commit does."""
        if self._events.is_full(event_class):
            raise RetryableError(f"the ledger has too many queued requests: limit={MAX_QUEUED_EVENTS}")
        future: Future[T] = Future()

        def send_reply(result: T, commit_error: RetryableError | None) -> None:
            if is_write and commit_error is not None:
                future.set_exception(commit_error)
            else:
                future.set_result(result)

        def run_function(core: LedgerCore, now: float) -> None:
            if future.set_running_or_notify_cancel():
                try:
                    self._replies.append(partial(send_reply, function(core, now)))
                except Exception as error:
                    # A defect in a query fails its request only. One in a write may have left it half done.
                    if isinstance(error, InvariantError) or (
                        is_write and not isinstance(error, PolarisError)
                    ):
                        raise
                    future.set_exception(error)

        self.post_event(run_function, event_class, flow)
        return await asyncio.wrap_future(future)

    async def wait_until(self, condition: Callable[[LedgerCore], bool], timeout_s: float) -> None:
        """Return when `condition` holds at the end of a step, or after `timeout_s`."""
        future: Future[None] = Future()
        self.post_event(lambda core, now: self._conditions.setdefault(future, condition))
        waiter = asyncio.wrap_future(future)
        try:
            await asyncio.wait([waiter], timeout=timeout_s)
        finally:
            waiter.cancel()

    def _run_steps(self) -> None:
        next_tick_time, finish_s, fixed_s, pacer = 0.0, 0.0, 0.0, StepPacer()
        with monitor_progress("ledger state machine") as report_progress:
            while not self._is_stopping:
                wake_time = 0.0 if self._events else max(next_tick_time, self._core.next_tick_time)
                self._queue_arrivals(wake_time - time.monotonic())
                start_time = time.monotonic()
                step_interval_s, tick_interval_s = pacer.choose_intervals(self._core, start_time)
                self._events.start_step(start_time, finish_s=finish_s, fixed_s=fixed_s)
                self._run_events()
                if self._events:  # The step is long, so it also takes the votes that have arrived during it.
                    self._queue_arrivals(0.0)
                    self._run_events()
                events_end_time = time.monotonic()
                self._core.context.lags.step_interval_s = step_interval_s
                self._core.context.lags.record_queue(self._events, events_end_time)
                if start_time >= max(next_tick_time, self._core.next_tick_time):
                    next_tick_time = get_next_period_time(start_time, tick_interval_s)
                    self._maintain_reserve(start_time)
                    self._core.handle_tick(self._start_event())
                self._core.finish_step(finish_start_time := self._start_event())
                finish_s = time.monotonic() - finish_start_time
                self._commit_step()
                self._release_outputs()
                report_progress()
                fixed_s = time.monotonic() - events_end_time - finish_s
                if step_interval_s and not self._events:
                    time.sleep(max(0.0, start_time + step_interval_s - time.monotonic()))

    def _run_events(self) -> None:
        while event := self._events.take_event(now := self._start_event()):
            event(self._core, now)

    def _start_event(self) -> float:
        """Return the event's `now`, to which the ages in its messages refer."""
        now = self._outbox.now = time.monotonic()
        return now

    def _maintain_reserve(self, now: float) -> None:
        if now >= self._reserve_time:
            self._reserve_time = get_next_period_time(now, _RESERVE_INTERVAL_S)
            self._reserve.maintain()

    def _queue_arrivals(self, timeout_s: float) -> None:
        """Wait up to `timeout_s` for the first one."""
        try:
            arrivals = [self._arrivals.get(timeout=max(timeout_s, 0))]
        except queue.Empty:
            return
        arrivals += [self._arrivals.get_nowait() for _ in range(self._arrivals.qsize())]
        for event, event_class, flow, arrival_time, is_message in arrivals:
            self._events.add_event(event, event_class, flow, arrival_time, is_message=is_message)

    def _commit_step(self) -> None:
        messages, error = commit_step(self._core.publisher, self._registers, self._catalog, self._outbox)
        if error and self._commit_error is None:
            logger.error("the ledger withholds messages until its disk accepts writes again: %s", error)
        self._commit_error = error
        if messages:
            self._loop.call_soon_threadsafe(self._send, messages)
        # No message waits for this sync: a committed batch is already durable at two voters.
        if self._batches.is_commit_due(time.monotonic()):
            self._batches.commit()

    def _evaluate_conditions(self) -> None:
        start_time = time.monotonic()
        if len(self._conditions) > _MAX_UNLIMITED_CONDITIONS and start_time < self._next_condition_time:
            return
        start_cpu_s = time.thread_time()
        for future, condition in list(self._conditions.items()):
            if future.cancelled() or condition(self._core):
                del self._conditions[future]
                if future.set_running_or_notify_cancel():
                    future.set_result(None)
        self._next_condition_time = start_time + (time.thread_time() - start_cpu_s) / _CONDITION_TIME_SHARE

    def _release_outputs(self) -> None:
        while self._replies:
            self._replies.pop()(self._commit_error)
        self._evaluate_conditions()
        while self._core.commit_latencies:
            record_commit_latency(*self._core.commit_latencies.pop())
        batch_error = None if self._batches.is_writable else "cannot store batches"
        self.storage_error = batch_error if self._commit_error is None else str(self._commit_error)
        self.is_ready = self._commit_error is None and self._core.is_ready(time.monotonic())
