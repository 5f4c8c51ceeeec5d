"""The proposer of single-decree Paxos for one image. See docs/commit.md.

Invariants:
- A ballot is (round, site, incarnation), above the proposer's own promise, and every ballot runs prepare.
- In each phase the proposer completes its own site's vote before it asks a coordinator at another site.
- The other site is the summit unless the image's stamp permits any quorum.
- A ballot stops as soon as its proposer has promised a higher one.
- Only the process that owns the ballot declares the commit.

The batch bytes go to one coordinator. The proposer then polls without them, and silence moves the ballot to
another coordinator. The bytes go to the same site again only if their recipient has failed or lacks them.
"""

import dataclasses
import enum
import math
import random
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import ClusterConfig, SiteRole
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
    Vote,
    VoteRequest,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.coordinator import Coordinator
from polaris_relay.publication.peers import TYPICAL_BATCH_BYTES, estimate_size_bytes, list_voting_sites
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.stamps import requires_summit_vote

_STANDBY_BACKOFF_S = 0.02
_PRIMARY_BACKOFF_S = 1.0
"""The standby competes only when the primary is slow, so the primary yields for several ocean round trips."""
_MAX_BACKOFF_S = 16.0
_MAX_DOUBLINGS = 10
_MAX_UNANSWERED_COUNT = 3
_PREFERRED_COORDINATOR_COUNT = 2
"""Two silent replicas suggest that their site cannot vote, so the other site comes before the third."""


class ProposerContext(NamedTuple):
    """What the proposers of one ledger share."""

    config: ClusterConfig
    replicas: ReplicaMonitor
    acceptor: Acceptor
    coordinator: Coordinator
    outbox: Outbox
    rng: random.Random


class Phase(enum.IntEnum):
    """The states of a ballot, in their order. The comment of each names what it waits for."""

    OWN_PREPARE = enum.auto()
    """The promise of the proposer's site."""
    REMOTE_PREPARE = enum.auto()
    """The promise of another site."""
    PREPARED = enum.auto()
    """The bytes of the highest proposal that was reported, or this site's result if there was none."""
    OWN_ACCEPT = enum.auto()
    """The acceptance of the proposer's site."""
    REMOTE_ACCEPT = enum.auto()
    """The acceptance of another site."""


class _Transfer(NamedTuple):
    recipient: str
    deadline: float
    """When the bytes are presumed lost."""


@dataclasses.dataclass
class _Attempt:
    ballot: Ballot
    phase: Phase = Phase.OWN_PREPARE
    request_count: int = 0
    """The requests that were sent in this phase."""
    request_time: float = -math.inf
    reported_ballot: Ballot = NO_BALLOT
    """The highest accepted ballot in the promises. The value must come from this ballot or a higher one."""
    holder: str = ""
    """The replica that has the bytes of `reported_ballot`."""
    coordinator: str = ""
    """The last recipient at another site."""
    is_reply_due: bool = False
    is_value_missing: bool = False
    """Whether `coordinator` has answered that it lacks the bytes."""
    transfers: dict[str, _Transfer] = dataclasses.field(default_factory=dict)
    """The last transfer of the bytes to each other site."""

    def enter_phase(self, phase: Phase) -> None:
        self.phase, self.request_count, self.request_time, self.is_reply_due = phase, 0, -math.inf, False


def _double_timeout(timeout_s: float, doubling_count: int) -> float:
    return max(timeout_s, min(timeout_s * (1 << min(doubling_count, _MAX_DOUBLINGS)), _MAX_BACKOFF_S))


class Proposer:
    def __init__(self, context: ProposerContext, image_id: str) -> None:
        self._config, self._replicas, self._acceptor, self._coordinator, self._outbox, self._rng = context
        self._image_id = image_id
        self._attempt: _Attempt | None = None
        self._highest_round = self._preemption_count = self._transfer_count = 0
        self._silence_counts: Counter[str] = Counter()
        self._retry_time = -math.inf

    @property
    def is_accepting(self) -> bool:
        return self._attempt is not None and self._attempt.phase >= Phase.OWN_ACCEPT

    @property
    def is_unanswered(self) -> bool:
        """Whether a site has left several requests unanswered, as ineligible replicas do."""
        attempt = self._attempt
        return attempt is not None and attempt.request_count > _MAX_UNANSWERED_COUNT

    def advance_ballot(
        self, create_value: Callable[[], CommittedBatch] | None, priority: Priority, now: float
    ) -> None:
        """Take every step that is due. `create_value` is None until this site has its own result."""
        register = self._acceptor.get_register(self._image_id)
        if register.decision or not self._acceptor.may_vote(self._image_id):
            return
        if self._attempt and register.promised > self._attempt.ballot:
            self._abandon_ballot(now)
        if not self._attempt and now >= self._retry_time and self._list_coordinators():
            # Without a value, a ballot is started only if it cannot preempt the other site's.
            is_harmless = register.promised.site in (NO_BALLOT.site, self._replicas.site)
            if create_value or register.value or is_harmless:
                self._attempt = _Attempt(self._create_ballot(register))
        previous_phase = None
        while (attempt := self._attempt) and attempt.phase != previous_phase:
            previous_phase = attempt.phase
            self._advance_phase(attempt, create_value, priority, now)

    def handle_vote(self, source: str, vote: Vote, now: float) -> BatchHeader | None:
        """Count the vote of the site that `source` coordinated. Returns the committed header, if any."""
        attempt = self._attempt
        if isinstance(vote, Reject):
            self._highest_round = max(self._highest_round, vote.promised.round)
            if attempt and vote.promised > attempt.ballot:
                self._abandon_ballot(now)
            return None
        if attempt is None or attempt.ballot != vote.ballot:
            return None
        is_own_site = source == self._replicas.node_name
        if not is_own_site and self._config.nodes[source].site not in self._list_partner_sites():
            return None
        self._silence_counts.pop(source, None)
        if isinstance(vote, Promise):
            if attempt.phase is (Phase.OWN_PREPARE if is_own_site else Phase.REMOTE_PREPARE):
                self._count_promise(attempt, source, vote)
        elif attempt.phase is (Phase.OWN_ACCEPT if is_own_site else Phase.REMOTE_ACCEPT):
            return self._count_accept_reply(attempt, source, vote)
        return None

    def _count_promise(self, attempt: _Attempt, source: str, promise: Promise) -> None:
        if promise.accepted and promise.accepted.ballot > attempt.reported_ballot:
            attempt.reported_ballot, attempt.holder = promise.accepted.ballot, promise.holder or source
            self._acceptor.merge_register(Register(self._image_id, promise.ballot, promise.accepted))
        attempt.coordinator = source
        attempt.enter_phase(Phase(attempt.phase + 1))

    def _count_accept_reply(self, attempt: _Attempt, source: str, reply: AcceptReply) -> BatchHeader | None:
        register = self._acceptor.get_register(self._image_id)
        if not reply.is_accepted:
            if source == attempt.coordinator:
                attempt.is_reply_due, attempt.is_value_missing = False, True
        elif attempt.phase is Phase.OWN_ACCEPT:
            attempt.enter_phase(Phase.REMOTE_ACCEPT)
        elif register.accepted and register.accepted.ballot == register.promised == reply.ballot:
            return register.accepted.header
        return None

    def _create_ballot(self, register: Register) -> Ballot:
        next_round = max(register.promised.round, self._highest_round) + 1
        return Ballot(next_round, self._replicas.site, self._replicas.incarnation)

    def _abandon_ballot(self, now: float) -> None:
        is_primary = self._config.sites[self._replicas.site].role is SiteRole.PRIMARY
        backoff_s = _PRIMARY_BACKOFF_S if is_primary else _STANDBY_BACKOFF_S
        backoff_s = _double_timeout(backoff_s, self._preemption_count)
        self._retry_time = now + backoff_s * self._rng.uniform(0.5, 1.5)
        self._preemption_count += 1
        self._attempt = None

    def _advance_phase(
        self,
        attempt: _Attempt,
        create_value: Callable[[], CommittedBatch] | None,
        priority: Priority,
        now: float,
    ) -> None:
        register = self._acceptor.get_register(self._image_id)
        prepare = Prepare(self._image_id, attempt.ballot, register.stamp)
        if attempt.phase is Phase.PREPARED:
            if register.accepted_ballot < attempt.reported_ballot:
                self._fetch_value(attempt, priority, now)
            elif value := register.value or (create_value() if create_value else None):
                attempt.enter_phase(Phase.OWN_ACCEPT)
                proposal = Proposal(attempt.ballot, BatchHeader.from_batch(value))
                self._ask_own_site(attempt, Accept(proposal, register.stamp, value), now)
        elif attempt.phase is Phase.OWN_PREPARE:
            if now >= attempt.request_time:
                self._ask_own_site(attempt, prepare, now)
        elif attempt.phase is Phase.REMOTE_PREPARE:
            if self._choose_coordinator(attempt, now):
                self._outbox.send(attempt.coordinator, prepare)
        elif register.accepted is None or register.accepted.ballot != attempt.ballot:
            self._abandon_ballot(now)
        elif attempt.phase is Phase.OWN_ACCEPT:
            if now >= attempt.request_time:
                self._ask_own_site(attempt, Accept(register.accepted, register.stamp, None), now)
        elif self._choose_coordinator(attempt, now):
            self._send_accept(
                attempt, Accept(register.accepted, register.stamp, register.value), priority, now
            )

    def _ask_own_site(self, attempt: _Attempt, request: VoteRequest, now: float) -> None:
        node_name = self._replicas.node_name
        attempt.request_count += 1
        attempt.request_time = now + self._replicas.peers.get_reply_timeout_s(node_name)
        if vote := self._coordinator.start_vote(request, node_name):
            self.handle_vote(node_name, vote, now)

    def _fetch_value(self, attempt: _Attempt, priority: Priority, now: float) -> None:
        """Request the reported bytes once. If they do not come, a new ballot finds their current holder."""
        if not attempt.request_count:
            attempt.request_count = 1
            attempt.request_time = self._schedule_transfer(attempt.holder, TYPICAL_BATCH_BYTES, now)
            self._outbox.send(attempt.holder, RegisterRequest(self._image_id, priority))
        elif now >= attempt.request_time:
            self._attempt = None

    def _list_partner_sites(self) -> list[str]:
        """Return the sites whose vote completes a quorum with this site's, the preferred one first."""
        if requires_summit_vote(self._acceptor.get_stamp(self._image_id)):
            return [self._config.get_site(SiteRole.SOURCE)]
        return [site for site in list_voting_sites(self._config) if site != self._replicas.site]

    def _list_coordinators(self) -> list[str]:
        sites = filter(self._replicas.has_majority, self._list_partner_sites())
        ranked = [pair for site in sites for pair in enumerate(self._replicas.list_live_ledgers(site))]
        ranked.sort(key=lambda pair: pair[0] >= _PREFERRED_COORDINATOR_COUNT)
        return [ledger for _, ledger in ranked]

    def _choose_coordinator(self, attempt: _Attempt, now: float) -> bool:
        """Select the recipient of the next request to another site, and return whether that is due now."""
        coordinators = self._list_coordinators()
        is_live = attempt.coordinator in coordinators
        if not coordinators or (is_live and now < attempt.request_time):
            return False
        if attempt.is_reply_due or not is_live:
            self._silence_counts[attempt.coordinator] += attempt.is_reply_due
            attempt.coordinator = min(coordinators, key=self._silence_counts.__getitem__)
            attempt.is_value_missing = False
        attempt.request_time = now + self._replicas.peers.get_reply_timeout_s(attempt.coordinator)
        attempt.request_count += 1
        attempt.is_reply_due = True
        return True

    def _send_accept(self, attempt: _Attempt, accept: Accept, priority: Priority, now: float) -> None:
        site = self._config.nodes[attempt.coordinator].site
        transfer = attempt.transfers.get(site)
        is_needed = (
            transfer is None
            or transfer.recipient not in self._replicas.list_live_ledgers(site)
            or (attempt.is_value_missing and now >= transfer.deadline)
        )
        if accept.value and is_needed:
            deadline = self._schedule_transfer(attempt.coordinator, estimate_size_bytes(accept.value), now)
            attempt.transfers[site] = _Transfer(attempt.coordinator, deadline)
            attempt.is_reply_due = attempt.is_value_missing = False
            self._outbox.send(attempt.coordinator, accept, priority)
        else:
            self._outbox.send(attempt.coordinator, Accept(accept.proposal, accept.stamp, None))

    def _schedule_transfer(self, peer: str, size_bytes: int, now: float) -> float:
        """Count one transfer of batch bytes, and return the time at which it is presumed lost."""
        timeout_s = self._replicas.peers.get_transfer_timeout_s(peer, size_bytes)
        self._transfer_count += 1
        return now + _double_timeout(timeout_s, self._transfer_count - 1)
