"""Shares one long poll to each summit ledger among all waits of a client.

A wait is sent to each ledger once, and again only if that ledger has lost its session. The first ledger that
lists the caller's files at the milestone ends it, so a dead, paused or isolated replica delays nothing.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.model.errors import (
    NotFoundError,
    PolarisError,
    RetryableError,
    get_first_error,
    merge_node_errors,
)
from polaris_relay.model.submissions import (
    MAX_WAITS_PER_REQUEST,
    WAITS_PATH,
    Wait,
    WaitReply,
    WaitRequest,
    WaitState,
    WaitUpdate,
)
from polaris_relay.runtime.tasks import TaskSet

_POLL_TIMEOUT_S = 3.0
_MAX_POLL_TIMEOUT_S = 20.0
"""The timeout doubles after each poll without an update, because an outage makes every camera wait."""
_REPLY_TIMEOUT_S = 10.0
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 0.5


@dataclass(eq=False)
class _Waiter:
    wait: Wait
    declared_names: Collection[str]
    result: WaitUpdate | None = None
    requesting_ledgers: set[str] = field(default_factory=set)
    """Those that ask for another declaration."""
    has_changed: asyncio.Event = field(default_factory=asyncio.Event)

    def record_update(self, ledger: str, update: WaitUpdate) -> None:
        """A ledger that was paused or cut off may report a milestone without knowing every declared file."""
        names = {name for name, _ in update.files}.union(update.abandoned_files)
        has_own_files = set(update.files).issuperset(self.wait.files) and names.issuperset(
            self.declared_names
        )
        if update.state is WaitState.REACHED and has_own_files:
            self.result = update
        elif update.state is WaitState.PENDING:
            self.requesting_ledgers.discard(ledger)
        else:
            self.requesting_ledgers.add(ledger)
        self.has_changed.set()


@dataclass
class _Session:
    session_id: str = field(default_factory=secrets.token_hex)
    start_time: float | None = None
    poll_count: int = 0
    unsent: dict[int, Wait] = field(default_factory=dict)
    has_unsent: asyncio.Event = field(default_factory=asyncio.Event)
    cancelled: list[int] = field(default_factory=list)


class WaitSessions:
    def __init__(self, connections: ConnectionPool, list_ledgers: Callable[[], list[str]]) -> None:
        self._connections = connections
        self._list_ledgers = list_ledgers
        self._waiters: dict[int, _Waiter] = {}
        self._numbers = itertools.count()
        self._sessions: dict[str, _Session] = {}
        self._errors: dict[str, PolarisError] = {}
        """By ledger, for those whose last request has failed."""
        self._failure_time = math.inf
        """Since when every ledger has been failing."""
        self._tasks = TaskSet()

    async def close(self) -> None:
        await self._tasks.close()

    def find_failure(self) -> PolarisError | None:
        """Return an error if no ledger answers."""
        has_failed = self._sessions and self._errors.keys() >= self._sessions.keys()
        return merge_node_errors(self._errors.values()) if has_failed else None

    async def wait_for_update(
        self, wait: Wait, declared_names: Collection[str], grace_s: float, failure_timeout_s: float | None
    ) -> WaitUpdate | str:
        """Return an update that lists the files of `wait`, or else a ledger at which to declare again.

        That needs half of the answering ledgers, after `grace_s`, in which they learn of the last uploads.
        """
        start_time = time.monotonic()
        with self._add_waiter(_Waiter(wait, declared_names)) as waiter:
            while waiter.result is None:
                waiter.has_changed.clear()
                answering = self._sessions.keys() - self._errors.keys()
                requesting, delay_s = answering & waiter.requesting_ledgers, math.inf
                if requesting and 2 * len(requesting) >= len(answering):
                    if (delay_s := start_time + grace_s - time.monotonic()) <= 0:
                        return min(requesting)
                elif not answering and (error := self.find_failure()):
                    if failure_timeout_s is not None:
                        delay_s = max(start_time, self._failure_time) + failure_timeout_s - time.monotonic()
                    if delay_s <= 0 or not isinstance(error, RetryableError):
                        raise error
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None if math.isinf(delay_s) else delay_s):
                        await waiter.has_changed.wait()
            return waiter.result

    @contextlib.contextmanager
    def _add_waiter(self, waiter: _Waiter) -> Iterator[_Waiter]:
        self._waiters[number := next(self._numbers)] = waiter
        for session in self._sessions.values():
            session.unsent[number] = waiter.wait
            session.has_unsent.set()
        self._start_sessions()
        try:
            yield waiter
        finally:
            del self._waiters[number]
            for session in self._sessions.values():
                if session.unsent.pop(number, None) is None:
                    session.cancelled.append(number)

    def _start_sessions(self) -> None:
        for ledger in self._list_ledgers():
            if ledger not in self._sessions:
                self._replace_session(ledger)
                self._tasks.start_task(self._follow_ledger(ledger))

    def _replace_session(self, ledger: str) -> None:
        self._sessions[ledger] = _Session(
            unsent={number: item.wait for number, item in self._waiters.items()}
        )
        for waiter in self._waiters.values():
            waiter.requesting_ledgers.discard(ledger)

    async def _follow_ledger(self, ledger: str) -> None:
        delay_s = _MIN_RETRY_DELAY_S
        try:
            while self._waiters and ledger in self._list_ledgers():
                self._start_sessions()  # The configuration may name another ledger now.
                try:
                    await self._run_session(ledger, self._sessions[ledger])
                except* PolarisError as errors:
                    error = get_first_error(errors)
                    assert isinstance(error, PolarisError)
                    if isinstance(error, NotFoundError):
                        error = RetryableError(
                            f"{ledger} has no route {WAITS_PATH}: upgrade the summit first"
                        )
                    delay_s = (
                        min(2 * delay_s, _MAX_RETRY_DELAY_S) if ledger in self._errors else _MIN_RETRY_DELAY_S
                    )
                    self._set_error(ledger, error)
                    await asyncio.sleep(delay_s)
                self._replace_session(ledger)
        finally:
            del self._sessions[ledger]
            self._errors.pop(ledger, None)

    async def _run_session(self, ledger: str, session: _Session) -> None:
        async def send_new_waits() -> None:
            while True:
                if not session.unsent:
                    session.has_unsent.clear()
                    await session.has_unsent.wait()
                await self._send_request(ledger, session, None)

        async with asyncio.TaskGroup() as tasks:
            sender = tasks.create_task(send_new_waits())
            timeout_s = _POLL_TIMEOUT_S
            while self._waiters and ledger in self._list_ledgers():
                # A ledger that has failed shows at once that it answers again.
                reply = await self._send_request(
                    ledger, session, 0.0 if ledger in self._errors else timeout_s
                )
                timeout_s = _POLL_TIMEOUT_S if reply.updates else min(2 * timeout_s, _MAX_POLL_TIMEOUT_S)
            sender.cancel()

    async def _send_request(self, ledger: str, session: _Session, timeout_s: float | None) -> WaitReply:
        waits = {
            number: session.unsent.pop(number)
            for number in list(itertools.islice(session.unsent, MAX_WAITS_PER_REQUEST))
        }
        cancelled, session.cancelled = session.cancelled, []
        body = WaitRequest(waits, session.session_id, cancelled, timeout_s)
        request = Request.with_json("POST", WAITS_PATH, body, (timeout_s or 0.0) + _REPLY_TIMEOUT_S)
        reply = await self._connections.request_json(ledger, request, WaitReply)
        session.poll_count += timeout_s is not None
        has_lost_reply = timeout_s is not None and reply.poll_count != session.poll_count
        if has_lost_reply or session.start_time not in (None, reply.session_start):
            raise RetryableError(f"{ledger} has lost a reply or the waits of this client")
        session.start_time = reply.session_start
        self._set_error(ledger, None)
        for number, update in reply.updates.items():
            if waiter := self._waiters.get(number):
                waiter.record_update(ledger, update)
        return reply

    def _set_error(self, ledger: str, error: PolarisError | None) -> None:
        """Wakes the waiters if the set of answering ledgers changes."""
        was_failing = self._errors.pop(ledger, None) is not None
        if error is not None:
            self._errors[ledger] = error
        if was_failing != (error is not None):
            self._failure_time = time.monotonic() if self.find_failure() else math.inf
            for waiter in self._waiters.values():
                waiter.has_changed.set()
