"""The waits of a client, on its streams to the summit's ledgers.

A wait is sent to a ledger once, and again only on a new stream. It goes to the ledger that answered last, and
to the others if that one fails or takes longer than usual. The first ledger that lists the caller's files at
the milestone ends it.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import partial

import msgspec

from polaris_relay.client.camera.ledger_stream import LedgerStream
from polaris_relay.client.camera.summit import Summit
from polaris_relay.client.ledgers import HEDGE_DELAY_S
from polaris_relay.model.api import Milestone, SummitIdentity
from polaris_relay.model.errors import NODE_ERRORS, PolarisError, RetryableError, merge_node_errors
from polaris_relay.model.submissions import Wait, WaitState, WaitUpdate
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout
from polaris_relay.protocol.ingest_stream import RequestKind, encode_body
from polaris_relay.runtime.tasks import TaskSet

_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 0.5
_MAX_HEDGE_DELAY_S = 4.0


@dataclass(eq=False)
class _Waiter:
    wait: Wait
    declared_names: Collection[str]
    result: WaitUpdate | PolarisError | None = None
    result_ledger: str | None = None
    requests: dict[str, tuple[LedgerStream, int]] = field(default_factory=dict)
    """By ledger."""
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
            self.result, self.result_ledger = update, ledger
        elif update.state is WaitState.PENDING:
            self.requesting_ledgers.discard(ledger)
        else:
            self.requesting_ledgers.add(ledger)


class WaitSessions:
    def __init__(self, summit: Summit) -> None:
        self._summit = summit
        self._waiters: set[_Waiter] = set()
        self._errors: dict[str, PolarisError] = {}
        """By ledger, for those that have failed and not answered since."""
        self._failure_time = math.inf
        """Since when every ledger has been failing."""
        self._hedge_delays: defaultdict[Milestone, AdaptiveTimeout] = defaultdict(
            partial(AdaptiveTimeout, _MAX_HEDGE_DELAY_S)
        )
        self._tasks = TaskSet()

    async def close(self) -> None:
        await self._tasks.close()

    def find_failure(self) -> PolarisError | None:
        """Return an error if no ledger answers."""
        has_failed = self._errors.keys() >= set(self._summit.list_ledgers())
        return merge_node_errors(self._errors.values()) if has_failed else None

    async def wait_for_update(
        self, wait: Wait, declared_names: Collection[str], grace_s: float, failure_timeout_s: float | None
    ) -> WaitUpdate | str:
        """Return an update that lists the files of `wait`, or else a ledger at which to declare again.

        That needs half of the answering ledgers, after `grace_s`, in which they learn of the last uploads.
        """
        self._waiters.add(waiter := _Waiter(wait, declared_names))
        try:
            return await self._follow_waiter(waiter, grace_s, failure_timeout_s)
        finally:
            self._waiters.remove(waiter)
            for ledger, (stream, number) in waiter.requests.items():
                stream.end_request(number, is_pending_wait=ledger != waiter.result_ledger)

    async def _follow_waiter(
        self, waiter: _Waiter, grace_s: float, failure_timeout_s: float | None
    ) -> WaitUpdate | str:
        start_time, hedge_delay = time.monotonic(), self._hedge_delays[waiter.wait.milestone]
        first_ledger = self._summit.list_ledgers()[0]
        grace_time = start_time + self._summit.reply_timeout.get_timeout_s(grace_s, start_time)
        hedge_time = start_time + hedge_delay.get_timeout_s(HEDGE_DELAY_S, start_time)
        while waiter.result is None:
            waiter.has_changed.clear()
            answering = [name for name in self._summit.list_ledgers() if name not in self._errors]
            requesting, now = waiter.requesting_ledgers.intersection(answering), time.monotonic()
            if first_ledger not in answering or (requesting and now >= grace_time):
                hedge_time = now
            for ledger in answering if now >= hedge_time else [first_ledger]:
                self._send_wait(waiter, ledger)
            wake_times = [hedge_time, grace_time] if requesting else [hedge_time]
            if requesting and 2 * len(requesting) >= len(answering) and now >= grace_time:
                return min(requesting)
            if not answering and (error := self.find_failure()):
                wake_times.append(max(start_time, self._failure_time) + (failure_timeout_s or 0.0))
                if (failure_timeout_s is not None and now >= wake_times[-1]) or not isinstance(
                    error, RetryableError
                ):
                    raise error
            await _wait_for_event(waiter.has_changed, [item - now for item in wake_times if item > now])
        if isinstance(waiter.result, PolarisError):
            raise waiter.result
        if waiter.result_ledger == first_ledger:
            hedge_delay.record_reply(start_time, time.monotonic())
        return waiter.result

    def _send_wait(self, waiter: _Waiter, ledger: str) -> None:
        def handle_reply(reply: msgspec.Raw | PolarisError) -> None:
            outcome = stream.decode_reply(reply, WaitUpdate)
            waiter.has_changed.set()
            if isinstance(outcome, WaitUpdate):
                waiter.record_update(ledger, outcome)
            elif outcome is stream.error or isinstance(outcome, NODE_ERRORS):
                stream.end_request(waiter.requests.pop(ledger)[1], is_pending_wait=True)
                waiter.requesting_ledgers.discard(ledger)
                if ledger not in self._errors:
                    self._set_error(ledger, outcome)
                    self._tasks.start_task(self._reconnect_ledger(ledger))
            else:
                waiter.result = waiter.result or outcome

        if ledger not in waiter.requests:
            stream = self._summit.get_stream(ledger)
            number = stream.start_request(RequestKind.WAIT, encode_body(waiter.wait), handle_reply)
            waiter.requests[ledger] = stream, number

    async def _reconnect_ledger(self, ledger: str) -> None:
        """Return when `ledger` answers, is no longer configured or is not needed."""
        delay_s = _MIN_RETRY_DELAY_S
        try:
            await asyncio.sleep(delay_s)
            while self._waiters and ledger in (ledgers := self._summit.list_ledgers()):
                try:
                    await self._summit.get_stream(ledger).send_request(
                        RequestKind.INCARNATION, SummitIdentity
                    )
                    return
                except PolarisError as error:
                    self._errors[ledger] = error
                await asyncio.sleep(delay_s := min(2 * delay_s, _MAX_RETRY_DELAY_S))
                if set(ledgers) != set(self._summit.list_ledgers()):
                    self._wake_waiters()
        finally:
            self._set_error(ledger, None)

    def _set_error(self, ledger: str, error: PolarisError | None) -> None:
        if error is None:
            del self._errors[ledger]
        else:
            self._errors[ledger] = error
        self._failure_time = time.monotonic() if self.find_failure() else math.inf
        self._wake_waiters()

    def _wake_waiters(self) -> None:
        for waiter in self._waiters:
            waiter.has_changed.set()


async def _wait_for_event(event: asyncio.Event, delays_s: list[float]) -> None:
    """Return when `event` is set, or after the shortest of `delays_s`."""
    delay_s = min(delays_s, default=math.inf)
    timer = asyncio.get_running_loop().call_later(delay_s, event.set) if math.isfinite(delay_s) else None
    try:
        await event.wait()
    finally:
        if timer is not None:
            timer.cancel()
