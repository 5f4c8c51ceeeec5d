"""The catch-up of a voter with one other site, after every start, because its disk may be old or empty.

Invariants:
- The voter has *caught up* when its registers cover those of a confirmed majority of the site, with their
  bytes. It may then vote with that site.
- It is *synchronized* when those registers, and the decision of every batch that this majority listed, are
  durable here. The vote log depends on that.
- It has *recovered* when it also stores every batch that this majority listed. A disk loss ends there.
- A replacement that is joining the site also reads both siblings, and votes only once it has the
  decision of every batch that they and the majority listed.

An answer holds the open registers without their bytes and one range set, so its size does not depend on the
number of committed batches. BatchReplicator fetches the missing batches.
"""

import itertools
import math
from functools import reduce
from operator import or_

from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.publication_messages import (
    CatchUpReply,
    CatchUpRequest,
    Origin,
    Register,
    RegisterRequest,
)
from polaris_relay.publication.context import VoterContext
from polaris_relay.publication.peers import TYPICAL_BATCH_BYTES
from polaris_relay.publication.poll import Poll, RetryTimer

_MAX_REQUESTED_REGISTERS = 8
_REFRESH_INTERVAL_S = 2.0
"""While batches are missing, the catch-up is repeated at this interval: a listed batch may have been lost."""


class CatchUp:
    def __init__(self, context: VoterContext, site: str) -> None:
        self.site = site
        self.is_caught_up = self.is_synchronized = self.is_recovered = False
        self.timer = RetryTimer()
        self._config, self._replicas, self._membership, self._acceptor, self._outbox, _ = context
        self._poll = Poll(self._membership, self._is_quorum)
        self._replies: dict[str, CatchUpReply] = {}
        self._unmerged: dict[str, list[Register]] = {}
        """By ledger, the registers of its reply that the local ones do not cover yet."""
        self._fetch_deadlines: dict[str, float] = {}
        self._missing_batches: SequenceSet | None = None
        """The batches that the last confirmed quorum listed, and that are not durable here."""
        self.listed_batches: dict[str, SequenceSet] = {}
        """What each member of that quorum listed."""
        self._refresh_time = -math.inf
        self.joining_incarnations: set[bytes] = set()
        """The sibling processes that were joining at the same time as this one."""

    @property
    def is_joining(self) -> bool:
        return self.site in self._membership.joining_sites

    def handle_reply(self, reply: CatchUpReply) -> None:
        if self.is_recovered or not self._poll.has_sent(reply.number):
            return
        if reply.is_joining:
            # Neither of two replacements could ever read both siblings.
            if self.is_joining:
                self.joining_incarnations.add(reply.origin.incarnation)
            self._membership.finish_joining(self.site)
            return
        ledger = reply.origin.ledger
        previous = self._replies.get(ledger)
        if previous is None or previous.number < reply.number:
            self._replies[ledger], self._unmerged[ledger] = reply, reply.registers
            self._poll.record_reply(reply.origin, 0)

    def advance_catch_up(self, stored_batches: SequenceSet, decisions: SequenceSet, now: float) -> None:
        if self.is_recovered:
            return
        self._merge_replies(now)
        if quorum := self._poll.find_confirmed_quorum():
            self.listed_batches = {item.ledger: self._replies[item.ledger].batches for item in quorum}
            self._missing_batches = reduce(or_, self.listed_batches.values())
            self.is_caught_up = not self.is_joining
            self._poll, self._replies, self._unmerged = Poll(self._membership, self._is_quorum), {}, {}
            self._refresh_time = now + _REFRESH_INTERVAL_S
        if self._missing_batches is not None:
            self._missing_batches -= stored_batches
            if self._acceptor.is_synced and not self._missing_batches - decisions:
                self._membership.finish_joining(self.site)
                self.is_caught_up = self.is_synchronized = True
                self.is_recovered = not self._missing_batches
                if self.is_recovered:
                    return
        ledgers = self._config.list_ledgers(self.site)
        timeout_s = self._replicas.peers.get_reply_timeout_s(ledgers[0])
        if self._poll.needs_repeat() or (now >= self._refresh_time and self.timer.is_due(timeout_s, now)):
            self.timer.record_request(now)
            request = CatchUpRequest(self._membership.create_origin(), self._poll.start_request(), self.site)
            for ledger in ledgers + (self._replicas.siblings if self.is_joining else []):
                self._outbox.send(ledger, request)

    def _is_quorum(self, origins: list[Origin]) -> bool:
        has_siblings = {origin.ledger for origin in origins}.issuperset(self._replicas.siblings)
        return self._membership.has_majority(origins, self.site) and (has_siblings or not self.is_joining)

    def _merge_replies(self, now: float) -> None:
        """A reply can confirm only when the local registers cover it."""
        for ledger, registers in list(self._unmerged.items()):
            self._unmerged[ledger] = list(itertools.filterfalse(self._acceptor.merge_register, registers))
            if not self._unmerged[ledger]:
                del self._unmerged[ledger]
                self._poll.record_reply(self._replies[ledger].origin, self._replies[ledger].number)
        self._fetch_deadlines = {key: time for key, time in self._fetch_deadlines.items() if time > now}
        # The newest reply comes first, because the sender of an older one may have failed.
        for ledger in sorted(self._unmerged, key=lambda name: -self._replies[name].number):
            for count, register in enumerate(self._unmerged[ledger][:_MAX_REQUESTED_REGISTERS], start=1):
                if register.image_id not in self._fetch_deadlines:
                    peers = self._replicas.peers
                    timeout_s = peers.get_transfer_timeout_s(ledger, count * TYPICAL_BATCH_BYTES)
                    self._fetch_deadlines[register.image_id] = now + timeout_s
                    self._outbox.send(ledger, RegisterRequest(register.image_id, Priority.ALERT))
