"""The proposer of single-decree Paxos for one image. See docs/commit.md.

Invariants:
- A ballot is (round, site, incarnation), above the proposer's own promise, and every ballot runs prepare.
- The proposer votes through its own acceptor first. The driver syncs that vote before it sends the request.
- A ballot stops as soon as its proposer has promised a higher one.
- A quorum is the proposer and one other voter. Only the process that owns the ballot declares the commit.

The batch bytes go to one voter. The proposer then polls that voter without them: silence moves the ballot
to the other voter, and the bytes are sent again only if a voter still lacks them after the transfer timeout.
"""

import dataclasses
import math
import random
from collections.abc import Callable

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.network import Outbox, Priority
from polaris_relay.model.publication_messages import (
    NO_BALLOT,
    Accept,
    AcceptReply,
    Ballot,
    BatchHeader,
    Prepare,
    Promise,
    Proposal,
    Register,
    RegisterRequest,
    Reject,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.peers import TYPICAL_BATCH_BYTES, PeerMonitor, estimate_size_bytes
from polaris_relay.publication.stamps import StampRegistry

STANDBY_BACKOFF_S = 0.02
PRIMARY_BACKOFF_S = 1.0
"""The standby competes only when the primary is slow, so the primary yields for several ocean round trips."""
_MAX_BACKOFF_S = 16.0
_MAX_DOUBLINGS = 10


@dataclasses.dataclass(frozen=True)
class ProposerContext:
    """What the proposers of one ledger share."""

    site: str
    incarnation: bytes
    peers: list[str]
    """The other voters, preferred first."""
    backoff_s: float
    acceptor: Acceptor
    stamps: StampRegistry
    monitor: PeerMonitor
    outbox: Outbox
    rng: random.Random


@dataclasses.dataclass
class _Attempt:
    """One ballot: preparing until `required` is set, prepared until `proposal` is set, then accepting."""

    ballot: Ballot
    voter: str
    """The recipient of the next request."""
    required: Ballot | None = None
    """The promising voter's accepted ballot. The value must come from this ballot or a higher one."""
    proposal: Proposal | None = None
    request_time: float = -math.inf
    is_reply_due: bool = False
    is_value_missing: bool = False
    transfer_deadlines: dict[str, float] = dataclasses.field(default_factory=dict)
    transfer_count: int = 0


def _double_timeout(timeout_s: float, doubling_count: int) -> float:
    return max(timeout_s, min(timeout_s * (1 << min(doubling_count, _MAX_DOUBLINGS)), _MAX_BACKOFF_S))


class Proposer:
    def __init__(self, context: ProposerContext, image_id: str) -> None:
        self._context = context
        self._image_id = image_id
        self._attempt: _Attempt | None = None
        self._highest_round = 0
        self._preemption_count = 0
        self._retry_time = -math.inf

    @property
    def is_accepting(self) -> bool:
        return self._attempt is not None and self._attempt.proposal is not None

    def advance_ballot(
        self, create_value: Callable[[], CommittedBatch] | None, priority: Priority, now: float
    ) -> None:
        """Take every step that is due. `create_value` is None until this site has its own result."""
        register = self._context.acceptor.get_register(self._image_id)
        if register.decision or not self._context.acceptor.may_vote(self._image_id):
            return
        if self._attempt and register.promised > self._attempt.ballot:
            self._abandon_ballot(now)
        # Without a value, a ballot is started only if it cannot preempt another.
        is_first = register.promised == NO_BALLOT
        if not self._attempt and now >= self._retry_time and (create_value or register.value or is_first):
            self._start_ballot(register, now)
        if (attempt := self._attempt) is None:
            return
        if attempt.required and not attempt.proposal and register.accepted_ballot >= attempt.required:
            value = register.value or (create_value() if create_value else None)
            if value is None:
                return
            self._accept_locally(attempt, value)
        if now >= attempt.request_time:
            self._send_request(attempt, priority, now)

    def handle_promise(self, source: str, promise: Promise) -> None:
        attempt = self._attempt
        if attempt is None or attempt.ballot != promise.ballot or attempt.required is not None:
            return
        attempt.required = promise.accepted.ballot if promise.accepted else NO_BALLOT
        attempt.voter, attempt.request_time, attempt.is_reply_due = source, -math.inf, False
        if promise.accepted:
            self._context.acceptor.merge_register(Register(self._image_id, promise.ballot, promise.accepted))

    def handle_reject(self, reject: Reject, now: float) -> None:
        self._highest_round = max(self._highest_round, reject.promised.round)
        if self._attempt and reject.promised > self._attempt.ballot:
            self._abandon_ballot(now)

    def handle_accept_reply(self, source: str, reply: AcceptReply) -> BatchHeader | None:
        """Return the committed value's header if `reply` completes the quorum."""
        attempt = self._attempt
        if attempt is None or attempt.proposal is None or attempt.ballot != reply.ballot:
            return None
        if reply.is_accepted and self._context.acceptor.get_register(self._image_id).promised == reply.ballot:
            return attempt.proposal.header
        if source == attempt.voter:
            attempt.is_reply_due, attempt.is_value_missing = False, True
        return None

    def _create_ballot(self, register: Register) -> Ballot:
        next_round = max(register.promised.round, self._highest_round) + 1
        return Ballot(next_round, self._context.site, self._context.incarnation)

    def _create_prepare(self, ballot: Ballot) -> Prepare:
        return Prepare(self._image_id, ballot, self._context.stamps.get_stamp(self._image_id))

    def _start_ballot(self, register: Register, now: float) -> None:
        if voters := self._list_live_voters(now):
            self._attempt = _Attempt(self._create_ballot(register), voters[0])
            self._context.acceptor.handle_prepare(self._create_prepare(self._attempt.ballot))

    def _abandon_ballot(self, now: float) -> None:
        backoff_s = _double_timeout(self._context.backoff_s, self._preemption_count)
        self._retry_time = now + backoff_s * self._context.rng.uniform(0.5, 1.5)
        self._preemption_count += 1
        self._attempt = None

    def _accept_locally(self, attempt: _Attempt, value: CommittedBatch) -> None:
        proposal = Proposal(attempt.ballot, BatchHeader.from_batch(value))
        if isinstance(self._context.acceptor.handle_accept(Accept(proposal, None, value)), AcceptReply):
            attempt.proposal, attempt.request_time, attempt.is_reply_due = proposal, -math.inf, False

    def _list_live_voters(self, now: float) -> list[str]:
        return [peer for peer in self._context.peers if self._context.monitor.is_live(peer, now)]

    def _send_request(self, attempt: _Attempt, priority: Priority, now: float) -> None:
        voters = self._list_live_voters(now)
        if not voters:
            return
        if attempt.is_reply_due or attempt.voter not in voters:
            attempt.voter = next((voter for voter in voters if voter != attempt.voter), attempt.voter)
            attempt.is_value_missing = False
            if attempt.proposal is None:
                attempt.required = None  # Any voter's promise completes the quorum.
        attempt.request_time = now + self._context.monitor.get_reply_timeout_s(attempt.voter)
        attempt.is_reply_due = True
        if attempt.proposal:
            self._send_accept(attempt, attempt.proposal, priority, now)
        elif attempt.required:
            attempt.request_time = self._schedule_transfer(attempt, TYPICAL_BATCH_BYTES, now)
            self._context.outbox.send(attempt.voter, RegisterRequest(self._image_id, priority))
        else:
            self._context.outbox.send(attempt.voter, self._create_prepare(attempt.ballot))

    def _send_accept(self, attempt: _Attempt, proposal: Proposal, priority: Priority, now: float) -> None:
        stamp = self._context.stamps.get_stamp(self._image_id)
        value = self._context.acceptor.find_value(proposal.header)
        deadline = attempt.transfer_deadlines.get(attempt.voter)
        if value and (deadline is None or (attempt.is_value_missing and now >= deadline)):
            deadline = self._schedule_transfer(attempt, estimate_size_bytes(value), now)
            attempt.transfer_deadlines[attempt.voter] = deadline
            attempt.is_reply_due = attempt.is_value_missing = False
            self._context.outbox.send(attempt.voter, Accept(proposal, stamp, value), priority)
        else:
            self._context.outbox.send(attempt.voter, Accept(proposal, stamp, None))

    def _schedule_transfer(self, attempt: _Attempt, size_bytes: int, now: float) -> float:
        """Count one transfer of batch bytes, and return the time at which it is presumed lost."""
        timeout_s = self._context.monitor.get_transfer_timeout_s(attempt.voter, size_bytes)
        attempt.transfer_count += 1
        return now + _double_timeout(timeout_s, attempt.transfer_count - 1)
