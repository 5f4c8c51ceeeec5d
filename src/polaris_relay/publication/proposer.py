"""The proposer of single-decree Paxos for one image. See docs/commit.md.

Invariants:
- Every ballot runs prepare, and no process uses a ballot twice.
- A phase ends when a majority of each site of the ballot has confirmed its vote.
- A result with a retired reference is proposed only if a ledger has already accepted it.
- Only the process that owns the ballot declares the commit.

Every ledger of the proposing site has a Proposer. The active one starts at once. Its siblings start in turn
if they see no progress, so no ballot waits for the detection of a failure.

The batch bytes go to one ledger of each other site, which passes them to its siblings. They go to the same
site again only if a ledger lacks them, and their recipient is silent or the transfer has timed out.
The summit gets only a reference if it has a preview of them.

With many open images, messages are the limit. An early prepare then goes only to a majority until it times
out, and a small batch goes to every ledger directly.
"""

import dataclasses
import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.publication_messages import (
    NO_BALLOT,
    AcceptReply,
    AcceptRequest,
    Ballot,
    BatchHeader,
    BatchReference,
    PrepareReply,
    PrepareRequest,
    Proposal,
    Register,
    RegisterRequest,
    VoteRejection,
    VoteReply,
)
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.publication.ballot_slots import EARLY_URGENCY, BallotSlots
from polaris_relay.publication.context import VoterContext
from polaris_relay.publication.peers import (
    SMALL_BATCH_BYTES,
    TYPICAL_BATCH_BYTES,
    double_timeout,
    estimate_size_bytes,
    list_quorum_sites,
)
from polaris_relay.publication.poll import Poll, RetryTimer
from polaris_relay.publication.result_choice import Offer, ResultChooser

_TAKEOVER_MARGIN_S = 0.1
"""A proposer that is waiting for votes repeats its request this long before its next sibling would start."""
_MAX_TIMED_REQUESTS = 16
_MAX_DEFERRAL_S = 8.0
"""The longest wait for a proposer whose replies may be lost, or that commits only other images."""


class Value(NamedTuple):
    header: BatchHeader
    batch: CommittedBatch

    @classmethod
    def from_batch(cls, batch: CommittedBatch) -> "Value":
        return cls(BatchHeader.from_batch(batch), batch)


class _Transfer(NamedTuple):
    recipient: str
    deadline: float
    """When the bytes are presumed lost."""


@dataclasses.dataclass
class _Attempt:
    ballot: Ballot
    poll: Poll
    timer: RetryTimer = dataclasses.field(default_factory=RetryTimer)
    send_times: dict[int, float] = dataclasses.field(default_factory=dict)
    """By request number. Each repeat has its own number, so no sample of a round trip is ambiguous."""
    is_prepared: bool = False
    reported_ballot: Ballot = NO_BALLOT
    """The highest accepted ballot in the promises. The value must come from this ballot or a higher one."""
    holder: str = ""
    """The ledger that has the bytes of `reported_ballot`."""
    fetch_deadline: float | None = None
    value: Value | None = None
    """Set in the accept phase."""
    transfers: dict[str, _Transfer] = dataclasses.field(default_factory=dict)
    """The last transfer of the bytes to each site."""
    replies: dict[str, bool] = dataclasses.field(default_factory=dict)
    """For each ledger that has answered an accept since the last timeout, whether it has the bytes."""
    is_referenced: bool = False
    """Whether the last request has relied on the summit's preview."""


class Proposer:
    def __init__(
        self,
        context: VoterContext,
        image_id: str,
        partner: Partner,
        is_withdrawn: Callable[[BatchManifest], bool],
        slots: BallotSlots,
    ) -> None:
        self.is_fallback = False
        """Whether the image names the other processing site, which is absent."""
        self.incarnations: tuple[bytes, ...] = ()
        """The summit processes for which the image can be fresh."""
        self.candidate: Offer | None = None
        """The result of the other processing site."""
        self.offer: Offer | None = None
        """Set while this site may propose its own result."""
        self.summit_preview: CommittedBatch | None = None
        """The result that was sent to the summit, until an accept has referred to it."""
        self.readout_monotonic, self.instrument = 0.0, ""
        """They order the ballots that wait for a slot."""
        self.is_busy = False
        """Whether the ledger has many open images."""
        self.active_progress_time = -math.inf
        """When the active replica last notified this ledger of any commit."""
        self.other_request_time = -math.inf
        """When another proposer last asked this ledger for a vote on the image."""
        self._config, self._replicas, self._membership, self._acceptor, self._outbox, self._rng = context
        self._image_id = image_id
        self._partner = partner
        self._slots = slots
        self._is_withdrawn = is_withdrawn
        self._chooser = ResultChooser(context)
        self._sites = list_quorum_sites(self._config, partner)
        self._attempt: _Attempt | None = None
        self._highest_round = self._ballot_count = self._preemption_count = self._transfer_count = 0
        self._value_time: float | None = None
        self._preemption_time = self._retry_time = -math.inf

    @property
    def proposed_batch(self) -> CommittedBatch | None:
        return self._attempt.value.batch if self._attempt and self._attempt.value else None

    @property
    def awaits_replies(self) -> bool:
        """Whether the current phase has sent a request."""
        return self._attempt is not None and self._attempt.poll.number > 0

    def reset_backoff(self) -> None:
        if self._attempt:
            self._attempt.timer.reset_backoff()

    def advance_ballot(self, age_s: float | None, priority: Priority, now: float) -> float:
        """Take every step that is due, and return the time of the next one that needs no event.

        A late image sends nothing while a site of its quorum seems down.
        """
        if priority is Priority.BULK and not all(map(self._replicas.has_majority, self._sites)):
            return math.inf
        register = self._acceptor.get_register(self._image_id)
        if register.decision:
            return math.inf
        if self._attempt and register.promised > self._attempt.ballot:
            self._abandon_ballot(now)
        offer = None if register.value else self._choose_offer(age_s, now)
        if self._attempt is None:
            has_value = bool(register.value or offer)
            if now < (start_time := self._get_start_time(has_value, priority, now)):
                return start_time
            if not self._request_slot(priority, has_value=has_value):
                return math.inf
            self._attempt = _Attempt(self._create_ballot(register), self._create_poll())
        attempt = self._attempt
        if attempt.is_prepared and attempt.value is None:
            if (register.value or offer) and not self._request_slot(priority, has_value=True):
                return math.inf
            self._choose_value(attempt, register, offer, priority, now)
            if attempt.value is None:
                return attempt.fetch_deadline or math.inf
        timeout_s = self._replicas.peers.vote_timeout.get_timeout_s(self._get_reply_timeout_s(), now)
        has_timed_out = attempt.timer.is_due(timeout_s, now)
        if has_timed_out or attempt.poll.needs_repeat():
            if has_timed_out and attempt.poll.number:
                self._slots.record_timeout(self._image_id)
            self._send_requests(attempt, priority, now, has_timed_out=has_timed_out)
        return attempt.timer.get_due_time(timeout_s)

    def handle_reply(self, reply: VoteReply, now: float) -> Value | None:
        """Count `reply`, and return the value if it is now committed."""
        attempt = self._attempt
        if isinstance(reply, VoteRejection):
            self._highest_round = max(self._highest_round, reply.promised.round)
            if attempt and reply.promised > attempt.ballot:
                self._abandon_ballot(now)
            return None
        if attempt is None or not attempt.poll.has_sent(reply.number):
            return None
        if (send_time := attempt.send_times.get(reply.number)) is not None:
            self._replicas.peers.vote_timeout.record_reply(send_time, now)
        if isinstance(reply, PrepareReply):
            self._count_promise(attempt, reply)
            return None
        if not self._count_acceptance(attempt, reply):
            return None
        self._slots.record_quorum(self._image_id)
        return attempt.value

    def _request_slot(self, priority: Priority, *, has_value: bool) -> bool:
        urgency = Urgency.FRESH if priority is Priority.ALERT else Urgency.UNPROCESSED
        order = SchedulingKey(
            urgency if has_value else EARLY_URGENCY, self.readout_monotonic, self.instrument
        )
        return self._slots.request_slot(self._image_id, order)

    def _count_promise(self, attempt: _Attempt, reply: PrepareReply) -> None:
        if reply.accepted and reply.accepted.ballot > attempt.reported_ballot:
            attempt.reported_ballot, attempt.holder = reply.accepted.ballot, reply.origin.ledger
            self._acceptor.merge_register(Register(self._image_id, attempt.ballot, reply.accepted))
        attempt.poll.record_reply(reply.origin, reply.number)
        if attempt.poll.find_confirmed_quorum():
            self._slots.record_quorum(self._image_id)
            attempt.is_prepared, attempt.poll, attempt.timer = True, self._create_poll(), RetryTimer()

    def _count_acceptance(self, attempt: _Attempt, reply: AcceptReply) -> bool:
        ledger = reply.origin.ledger
        attempt.replies[ledger] = attempt.replies.get(ledger, False) or reply.is_accepted
        if reply.is_accepted:
            attempt.poll.record_reply(reply.origin, reply.number)
        elif attempt.is_referenced:  # The bytes follow at once.
            attempt.is_referenced, attempt.timer = False, RetryTimer()
        return attempt.poll.find_confirmed_quorum() is not None

    def _create_poll(self) -> Poll:
        membership, sites = self._membership, self._sites
        return Poll(membership, lambda origins: all(membership.has_majority(origins, site) for site in sites))

    def _create_ballot(self, register: Register) -> Ballot:
        """The request number keeps the ballot unique even if the image gets a second Proposer."""
        self._ballot_count += 1
        self._highest_round = max(register.promised.round, self._highest_round) + 1
        owner = self._replicas.incarnation + next(self._membership.request_numbers).to_bytes(8)
        return Ballot(self._highest_round, self._replicas.site, owner)

    def _get_reply_timeout_s(self) -> float:
        ledgers = map(self._replicas.get_active_ledger, self._sites)
        return max(map(self._replicas.peers.get_reply_timeout_s, ledgers))

    def _choose_offer(self, age_s: float | None, now: float) -> Offer | None:
        if not (self.candidate or self.offer):
            return None
        if self.candidate and self._is_withdrawn(self.candidate.manifest):
            self.candidate = None  # The next CandidateQuery then requests a new one.
        own_offer = self.offer if self.offer and not self._is_withdrawn(self.offer.manifest) else None
        return self._chooser.choose_offer(list(filter(None, (self.candidate, own_offer))), age_s, now)

    def _get_start_time(self, has_value: bool, priority: Priority, now: float) -> float:
        """Without a value, only the active ledger prepares, only once, and not for a late image."""
        replicas = self._replicas
        if not has_value:
            is_first_ballot = not (self._ballot_count or self.is_fallback)
            return (
                now if replicas.is_active and is_first_ballot and priority is not Priority.BULK else math.inf
            )
        self._value_time = now if self._value_time is None else self._value_time
        wait_time, start_time = self._preemption_time, self._retry_time
        if rank := replicas.list_live_ledgers(replicas.site).index(replicas.node_name):
            delay_s = rank * (self._get_reply_timeout_s() + _TAKEOVER_MARGIN_S)
            progress_time = min(
                max(self.active_progress_time, self._value_time), self._value_time + _MAX_DEFERRAL_S
            )
            wait_time, start_time = (
                max(wait_time, self._value_time),
                max(start_time, progress_time + delay_s),
            )
        # Another proposer's retry interval grows, so the tolerated silence grows with the time it has run.
        if self.other_request_time > wait_time:
            start_time += min(2 * (self.other_request_time - wait_time), _MAX_DEFERRAL_S)
        return start_time

    def _abandon_ballot(self, now: float) -> None:
        backoff_s = double_timeout(self._get_reply_timeout_s(), self._preemption_count)
        self._preemption_time, self._retry_time = now, now + backoff_s * self._rng.uniform(1.0, 1.5)
        self._preemption_count += 1
        self._attempt = None

    def _choose_value(
        self, attempt: _Attempt, register: Register, offer: Offer | None, priority: Priority, now: float
    ) -> None:
        """Reported bytes are requested once. If they do not come, a new ballot finds their current holder."""
        if register.accepted_ballot < attempt.reported_ballot:
            if attempt.fetch_deadline is None:
                attempt.fetch_deadline = self._schedule_transfer(attempt.holder, TYPICAL_BATCH_BYTES, now)
                self._outbox.send(attempt.holder, RegisterRequest(self._image_id, priority))
            elif now >= attempt.fetch_deadline:
                self._attempt, self._ballot_count = None, 0
                self._transfer_count += 1
        elif register.accepted and register.value:
            attempt.value = Value(register.accepted.header, register.value)
        elif offer:
            attempt.value = Value.from_batch(offer.create_batch())

    def _send_requests(
        self, attempt: _Attempt, priority: Priority, now: float, *, has_timed_out: bool
    ) -> None:
        is_first, ledgers = attempt.poll.number == 0, attempt.poll.list_repliers()
        attempt.timer.record_request(now)
        fields = self._membership.create_origin(), attempt.poll.start_request(), self._partner
        attempt.send_times[attempt.poll.number] = now
        if len(attempt.send_times) > _MAX_TIMED_REQUESTS:
            del attempt.send_times[next(iter(attempt.send_times))]
        if has_timed_out:
            ledgers = [ledger for site in self._sites for ledger in self._replicas.list_ledgers(site)]
        if attempt.value is None:
            if is_first and self.is_busy and self._value_time is None:
                ledgers = [ledger for site in self._sites for ledger in self._replicas.list_majority(site)]
            prepare = PrepareRequest(*fields, self._image_id, attempt.ballot, self.incarnations)
            for ledger in ledgers:
                self._outbox.send(ledger, prepare)
            return
        request = AcceptRequest(
            *fields, Proposal(attempt.ballot, attempt.value.header), None, self.incarnations
        )
        batch, recipients, is_sent_to_all = attempt.value.batch, [], False
        if has_timed_out:
            reference, preview, self.summit_preview = None, self.summit_preview, None
            if preview and (preview.data, preview.manifest) == (batch.data, batch.manifest):
                reference = BatchReference.from_batch(batch)
            attempt.is_referenced, request = reference is not None, replace(request, reference=reference)
            recipients = self._choose_recipients(attempt, batch, now)
            is_small = estimate_size_bytes(batch) < SMALL_BATCH_BYTES
            if is_sent_to_all := is_first and self.is_busy and is_small:
                recipients = ledgers
            with_bytes = replace(request, batch=batch, reference=None, is_sent_to_all=is_sent_to_all)
            for ledger in recipients:
                self._outbox.send(ledger, with_bytes, priority)
        for ledger in () if is_sent_to_all else ledgers:
            # The reply of a remote recipient shows that it is alive while the bytes are in transit.
            if ledger not in recipients or self._config.nodes[ledger].site != self._replicas.site:
                self._outbox.send(ledger, request)

    def _choose_recipients(self, attempt: _Attempt, batch: CommittedBatch, now: float) -> list[str]:
        """Return the ledgers that get the bytes with the next request, and record the transfers."""
        recipients, replies, attempt.replies = [], attempt.replies, {}
        is_repeat = bool(attempt.transfers)
        for site in self._sites:
            ledgers, is_local = self._replicas.list_ledgers(site), site == self._replicas.site
            if transfer := attempt.transfers.get(site):
                is_lost = now >= transfer.deadline or not (is_local or transfer.recipient in replies)
                ledgers = [ledger for ledger in ledgers if is_lost and replies.get(ledger) is False]
            elif not is_local:
                ledgers = [] if attempt.is_referenced else [self._replicas.get_active_ledger(site)]
            if ledgers:
                self._transfer_count += is_repeat
                deadline = self._schedule_transfer(ledgers[0], estimate_size_bytes(batch), now)
                attempt.transfers[site] = _Transfer(ledgers[0], deadline)
                recipients += ledgers if is_local else ledgers[:1]
        return recipients

    def _schedule_transfer(self, peer: str, size_bytes: int, now: float) -> float:
        """Return the time at which a transfer is presumed lost. Each repeated transfer doubles it."""
        timeout_s = self._replicas.peers.get_transfer_timeout_s(peer, size_bytes)
        return now + double_timeout(timeout_s, self._transfer_count)
