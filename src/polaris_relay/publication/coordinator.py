"""The vote of a whole site. Any replica can coordinate one, for its own proposer or for another site's.

Invariants:
- The coordinator votes first. The driver syncs that vote before it sends the request to the siblings.
- A sibling replies to the coordinator, and its reply counts only for the incarnation that asked for it.
- One such reply completes the vote. A single ledger votes alone.
- A promise reports the higher of the pair's two accepted proposals.

The coordinator keeps no state of its own: a reply that echoes its incarnation proves that it has voted.
"""

from msgspec.structs import replace

from polaris_relay.model.network import Outbox, Priority
from polaris_relay.model.publication_messages import (
    Accept,
    AcceptReply,
    Promise,
    Reject,
    SiblingVoteReply,
    SiblingVoteRequest,
    Vote,
    VoteRequest,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.replicas import ReplicaMonitor


class Coordinator:
    def __init__(self, replicas: ReplicaMonitor, acceptor: Acceptor, outbox: Outbox) -> None:
        self._replicas = replicas
        self._acceptor = acceptor
        self._outbox = outbox

    def start_vote(self, request: VoteRequest, proposer: str) -> Vote | None:
        """Return the site's answer if it needs no sibling, and None if it comes later or never."""
        vote = self._acceptor.cast_vote(request)
        if not self._replicas.siblings or vote is None or not _is_granted(vote):
            return vote
        for sibling in self._replicas.siblings:
            self._ask_sibling(sibling, request, proposer)
        return None

    def handle_sibling_request(self, source: str, message: SiblingVoteRequest) -> None:
        if (vote := self._acceptor.cast_vote(message.request)) is not None:
            self._outbox.send(source, SiblingVoteReply(vote, message.proposer, message.coordinator))

    def handle_sibling_reply(self, source: str, reply: SiblingVoteReply) -> Vote | None:
        """Return the site's answer to `reply.proposer`, if `reply` completes one."""
        if reply.coordinator != self._replicas.incarnation:
            return None
        vote, register = reply.vote, self._acceptor.get_register(reply.vote.image_id)
        if isinstance(vote, Promise):
            if register.promised != vote.ballot or self._acceptor.find_decision(vote.image_id):
                return Reject(vote.image_id, register.promised)
            if vote.accepted and vote.accepted.ballot > register.accepted_ballot:
                return replace(vote, holder=source)
            return Promise(vote.image_id, vote.ballot, register.accepted)
        if not _is_granted(vote) and isinstance(vote, AcceptReply):
            if register.accepted and register.accepted.ballot == vote.ballot:
                request = Accept(register.accepted, register.stamp, register.value)
                self._ask_sibling(source, request, reply.proposer)
            return None
        return vote

    def _ask_sibling(self, sibling: str, request: VoteRequest, proposer: str) -> None:
        priority = Priority.ALERT if isinstance(request, Accept) and request.value else Priority.CONTROL
        self._outbox.send(
            sibling, SiblingVoteRequest(request, proposer, self._replicas.incarnation), priority
        )


def _is_granted(vote: Vote) -> bool:
    return isinstance(vote, Promise) or (isinstance(vote, AcceptReply) and vote.is_accepted)
