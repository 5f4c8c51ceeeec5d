"""Shares the CPU time of one stream worker between tokens.

Work that a subscriber causes is a generator that yields between short steps. The scheduler runs the steps in
time slices and charges each slice to an account of the subscriber's token.

Invariants:
- Urgent work within its token's budget waits for at most one slice of any other kind of work.
- Accounts of one kind take slices in round-robin order.
- Deferrable work, which is bulk work and work beyond a budget, pauses while a large fresh batch is delivered.
"""

import asyncio
import contextlib
import heapq
import itertools
import math
import time
from collections.abc import AsyncIterator, Callable, Generator, Iterable
from typing import Any, Generic, NamedTuple, TypeVar

from polaris_relay.gateway.batch_semaphore import BatchSemaphore
from polaris_relay.gateway.limits import CpuBudget, check_queue_length
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import TokenClaims

T = TypeVar("T")
Steps = Generator[None, None, T]

_SLICE_S = 0.005
_ITERATION_S = 0.01
"""The time for which urgent slices follow each other before the event loop serves its sockets."""
_QUIET_INTERVAL_S = 0.25
"""Deferrable work resumes this long after the last urgent write, by when sibling workers have finished."""
_MAX_PAUSE_S = 1.0
"""The longest pause. Pauses are also _QUIET_INTERVAL_S apart, so they cannot starve deferrable work."""
_MAX_STARTED_JOBS = 64
"""Bounds the memory of the unfinished computations of one account."""
_MAX_BULK_SLOTS = 8
"""Bounds the batches in memory for bulk work, and its reads from the store. A token has one of them."""


class Computation(Generic[T]):
    """Steps and their result. Accounts can share it: each advances it in its own slices."""

    def __init__(self, steps: Steps[T]) -> None:
        self._steps = steps
        self._error: Exception | None = None
        self._result: T
        self.is_done = False

    def run_until(self, deadline: float) -> None:
        """Run at least one step, and further ones until the monotonic time `deadline`."""
        while not self.is_done:
            try:
                next(self._steps)
            except StopIteration as stop:
                self._result, self.is_done = stop.value, True
            except Exception as error:
                self._error, self.is_done = error, True
            if time.monotonic() >= deadline:
                return

    @property
    def has_failed(self) -> bool:
        return self._error is not None

    def get_result(self) -> T:
        if self._error is not None:
            raise self._error
        return self._result


def run_steps(steps: Steps[T]) -> T:
    """Run `steps` to completion without a scheduler."""
    computation = Computation(steps)
    computation.run_until(math.inf)
    return computation.get_result()


def _call_in_one_step(function: Callable[[], T]) -> Steps[T]:
    yield from ()
    return function()


class _Job(NamedTuple):
    """An entry of a multilevel feedback queue, in which a cheap job overtakes the costly ones."""

    level: int
    """It rises after 1, 4, 16 and so on slices."""
    serial_number: int
    slice_count: int
    computation: Computation[Any]
    completion: asyncio.Future[None]


class Account:
    """The budget and the queue of one token's urgent work, or of its bulk work."""

    def __init__(self, scheduler: "WorkScheduler", claims: TokenClaims, is_bulk: bool) -> None:
        self.budget = CpuBudget(claims)
        self.is_bulk = is_bulk
        self.waiting_count = 0
        self._scheduler = scheduler
        self._slots = BatchSemaphore(1)
        self._serial_numbers = itertools.count()
        self._new_jobs: list[_Job] = []
        self._started_jobs: list[_Job] = []

    @property
    def has_jobs(self) -> bool:
        return bool(self._new_jobs or self._started_jobs)

    def add_job(self, computation: Computation[Any], completion: asyncio.Future[None]) -> None:
        if not self.has_jobs:
            self._scheduler.enqueue_account(self)
        heapq.heappush(self._new_jobs, _Job(0, next(self._serial_numbers), 0, computation, completion))

    async def run_computation(self, computation: Computation[T]) -> T:
        self.add_job(computation, completion := asyncio.get_running_loop().create_future())
        with self._count_waiter():
            await completion
        return computation.get_result()

    async def run_steps(self, steps: Steps[T]) -> T:
        return await self.run_computation(Computation(steps))

    async def run_call(self, function: Callable[[], T]) -> T:
        return await self.run_steps(_call_in_one_step(function))

    @contextlib.asynccontextmanager
    async def acquire_bulk_slot(
        self, sequence: SequenceNumber | None = None, *, is_first: bool = False
    ) -> AsyncIterator[None]:
        """Admit one unit of bulk work that loads a batch. The arguments are those of BatchSemaphore."""
        with self._count_waiter():
            async with (
                self._slots.acquire_bulk_slot(sequence, is_first),
                self._scheduler.bulk_slots.acquire_bulk_slot(sequence, is_first),
            ):
                await self.run_call(lambda: None)
                yield

    @contextlib.contextmanager
    def _count_waiter(self) -> Generator[None]:
        self.waiting_count += 1
        try:
            yield
        finally:
            self.waiting_count -= 1

    def run_slice(self) -> None:
        can_start = self._new_jobs and len(self._started_jobs) < _MAX_STARTED_JOBS
        job = heapq.heappop(self._new_jobs if can_start else self._started_jobs)
        if job.completion.done():
            return
        start_cpu_s = time.thread_time()
        job.computation.run_until(time.monotonic() + _SLICE_S)
        self.budget.charge_time(time.thread_time() - start_cpu_s, time.monotonic())
        if job.computation.is_done:
            if not job.completion.done():  # The job itself may have cancelled its waiter.
                job.completion.set_result(None)
            return
        slice_count = job.slice_count + 1
        level = (slice_count.bit_length() + 1) // 2
        heapq.heappush(self._started_jobs, job._replace(level=level, slice_count=slice_count))


class WorkScheduler:
    def __init__(self) -> None:
        self.bulk_slots = BatchSemaphore(_MAX_BULK_SLOTS)
        self.over_budget_count = 0
        """Slices of urgent work that were deferred because their token had used its budget."""
        self.is_delivering = False
        """Whether stream groups have work, which runs outside the scheduler."""
        self._accounts: dict[tuple[str, bool], Account] = {}
        self._queue: list[tuple[bool, int, Account]] = []
        """A heap of the accounts with jobs, by whether they are deferrable and then by arrival."""
        self._serial_numbers = itertools.count()
        self._has_change = asyncio.Event()
        self._pause_limit_time = -math.inf
        self._resume_time = -math.inf

    def get_account(self, claims: TokenClaims, *, is_bulk: bool) -> Account:
        key = claims.token_id, is_bulk
        if key not in self._accounts:
            self._accounts[key] = Account(self, claims, is_bulk)
        return self._accounts[key]

    def admit_request(self, claims: TokenClaims) -> None:
        """Raises LimitExceededError if the token's requests arrive faster than its share serves them."""
        for is_bulk in (False, True):
            check_queue_length(claims, self.get_account(claims, is_bulk=is_bulk).waiting_count)

    async def run_shared_computation(
        self, computation: Computation[Any], accounts: Iterable[Account]
    ) -> None:
        """Advance `computation` in the slices of each of `accounts`, until it is done."""
        completion = asyncio.get_running_loop().create_future()
        for account in accounts:
            account.add_job(computation, completion)
        await completion

    def has_urgent_work(self) -> bool:
        return self.is_delivering or (bool(self._queue) and not self._queue[0][0])

    def pause_deferrable_work(self) -> None:
        """Call when a large fresh batch arrives."""
        now = time.monotonic()
        if now > self._resume_time + _QUIET_INTERVAL_S:
            self._pause_limit_time = now + _MAX_PAUSE_S
        self.extend_pause(now)

    def extend_pause(self, now: float) -> None:
        """Call on each urgent write."""
        self._resume_time = min(now + _QUIET_INTERVAL_S, self._pause_limit_time)

    def enqueue_account(self, account: Account) -> None:
        is_deferrable = account.is_bulk or account.budget.get_delay_s(time.monotonic()) > 0
        self.over_budget_count += is_deferrable and not account.is_bulk
        heapq.heappush(self._queue, (is_deferrable, next(self._serial_numbers), account))
        self._has_change.set()

    async def run_jobs(self) -> None:
        """Run until cancelled."""
        while True:
            delay_s = self._run_slices()
            self._has_change.clear()
            if delay_s is None:
                await self._has_change.wait()
            elif delay_s == 0:
                await asyncio.sleep(0)
            else:
                timer = asyncio.get_running_loop().call_later(delay_s, self._has_change.set)
                await self._has_change.wait()
                timer.cancel()

    def _run_slices(self) -> float | None:
        """Run the slices of one iteration of the event loop. Return the time until the next one is due."""
        start_time = time.monotonic()
        for slice_count in itertools.count():
            if not self._queue:
                return None
            is_deferrable, _, account = self._queue[0]
            if is_deferrable and (slice_count or start_time < self._resume_time):
                return max(0.0, self._resume_time - time.monotonic())
            heapq.heappop(self._queue)
            account.run_slice()
            if account.has_jobs:
                self.enqueue_account(account)
            if time.monotonic() - start_time > _ITERATION_S:
                break
        return 0.0
