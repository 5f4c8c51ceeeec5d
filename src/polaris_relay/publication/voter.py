"""One voting ledger's part in the commit protocol: acceptor, recovery, proposers and learner.

Invariant: a batch reaches the replicator only when this process's own ballot has a quorum, or when another
voter reports it as committed.
"""

import math
import random
from collections.abc import Callable

from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.errors import InvariantError
from polaris_relay.model.network import Envelope, Message, Outbox
from polaris_relay.model.publication_messages import (
    MAX_BATCHES_PER_REQUEST,
    Accept,
    AcceptReply,
    BatchHeader,
    CommitNotice,
    Prepare,
    Promise,
    RecoveryReply,
    RecoveryRequest,
    RegisterReply,
    RegisterRequest,
    Reject,
    VoterHeartbeat,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.peers import HEARTBEATS_PER_TIMEOUT, list_voters
from polaris_relay.publication.proposer import PRIMARY_BACKOFF_S, STANDBY_BACKOFF_S, Proposer, ProposerContext
from polaris_relay.publication.recovery import Recovery
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.publication.stamps import StampRegistry
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore


class Voter:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        incarnation: bytes,
        *,
        registers: RegisterStore,
        batches: BatchStore,
        stamps: StampRegistry,
        replicator: BatchReplicator,
        outbox: Outbox,
        rng: random.Random,
        get_readout_monotonic: Callable[[str], float | None],
    ) -> None:
        site = config.nodes[node_name].site
        self.acceptor = Acceptor(registers, batches, stamps)
        self._config = config
        self._incarnation = incarnation
        self._batches = batches
        self._stamps = stamps
        self._replicator = replicator
        self._outbox = outbox
        self._get_readout_monotonic = get_readout_monotonic
        self._peers = [voter for voter in list_voters(config) if voter != node_name]
        self._summit_ledger = config.get_ledger(config.get_site(SiteRole.SOURCE))
        self._recovery = Recovery(incarnation, self._peers, self.acceptor, batches, replicator, outbox)
        backoff_s = PRIMARY_BACKOFF_S if config.sites[site].role is SiteRole.PRIMARY else STANDBY_BACKOFF_S
        self._context = ProposerContext(
            site, incarnation, self._peers, backoff_s, self.acceptor, stamps, replicator.monitor, outbox, rng
        )
        self._proposers: dict[str, Proposer] = {}
        self._heartbeat_time = -math.inf

    def get_proposer(self, image_id: str) -> Proposer:
        if image_id not in self._proposers:
            self._proposers[image_id] = Proposer(self._context, image_id)
        return self._proposers[image_id]

    def remove_proposer(self, image_id: str) -> None:
        self._proposers.pop(image_id, None)

    def handle_message(self, envelope: Envelope, now: float) -> str | None:
        """Handle a message from another voter. Returns the ID of an image whose ballot may now advance."""
        source, message = envelope.source, envelope.message
        if source not in self._peers:
            return None
        match message:
            case VoterHeartbeat():
                self._stamps.record_incarnation(self._config.nodes[source].site, message.incarnation)
            case Prepare() | Accept():
                return self._handle_vote_request(source, message, now)
            case Promise() | Reject() | AcceptReply() if message.image_id in self._proposers:
                self._handle_vote(source, message, now)
                return message.image_id
            case CommitNotice():
                readout_monotonic = None if message.age_s is None else envelope.sent_time - message.age_s
                self._learn_commit(message.header, readout_monotonic, message.commit_time, now)
            case RegisterRequest():
                self._handle_register_request(source, message, now)
            case RegisterReply():
                self.acceptor.merge_register(message.register)
                return message.register.image_id
            case RecoveryRequest():
                self._stamps.record_incarnation(self._config.nodes[source].site, message.incarnation)
                self._recovery.handle_request(source, message)
            case RecoveryReply():
                self._recovery.handle_reply(source, message, now)
        return None

    def handle_tick(self, now: float) -> None:
        self._recovery.handle_tick(now)
        if now >= self._heartbeat_time:
            self._heartbeat_time = now + self._config.cluster.link_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._resolve_decisions(now)

    def _create_notice(self, header: BatchHeader, now: float) -> CommitNotice:
        age_s = self._replicator.get_age_s(header.sequence, now)
        return CommitNotice(header, age_s, self._batches.get_commit_time(header.image_id))

    def _handle_vote_request(self, source: str, request: Prepare | Accept, now: float) -> str:
        image_id = request.image_id if isinstance(request, Prepare) else request.proposal.header.image_id
        reply: Message | None
        if decision := self.acceptor.find_decision(image_id):
            reply = self._create_notice(decision, now)
        elif isinstance(request, Prepare):
            reply = self.acceptor.handle_prepare(request)
        else:
            reply = self.acceptor.handle_accept(request)
        if reply is not None:
            self._outbox.send(source, reply)
        return image_id

    def _handle_vote(self, source: str, vote: Promise | Reject | AcceptReply, now: float) -> None:
        proposer = self._proposers[vote.image_id]
        if isinstance(vote, Promise):
            proposer.handle_promise(source, vote)
        elif isinstance(vote, Reject):
            proposer.handle_reject(vote, now)
        elif header := proposer.handle_accept_reply(source, vote):
            self._declare_commit(header, source, now)

    def _handle_register_request(self, source: str, request: RegisterRequest, now: float) -> None:
        register = self.acceptor.get_register(request.image_id)
        if register.value is not None:
            self._outbox.send(source, RegisterReply(register), request.priority)
        elif decision := self.acceptor.find_decision(request.image_id):
            self._outbox.send(source, self._create_notice(decision, now))

    def _declare_commit(self, header: BatchHeader, accepting_voter: str, now: float) -> None:
        """Publish the value, notify the voters that hold its bytes, and push it to the other proposer."""
        value = self.acceptor.find_value(header)
        if value is None:
            raise InvariantError(f"the committed value is not in the proposer's register: header={header}")
        readout_monotonic = self._get_readout_monotonic(header.image_id)
        commit_time = None if readout_monotonic is None else header.readout_time + now - readout_monotonic
        self._replicator.add_batch(value, readout_monotonic, now, commit_time)
        for peer in self._peers:
            if peer == accepting_voter or self._config.nodes[peer].site == value.processing_site:
                self._outbox.send(peer, self._create_notice(header, now))
            elif peer != self._summit_ledger:
                self._replicator.push_batch(peer, value, now)

    def _learn_commit(
        self, header: BatchHeader, readout_monotonic: float | None, commit_time: float | None, now: float
    ) -> bool:
        """Publish the accepted bytes if `header` identifies them. Returns whether the batch is now held."""
        if header.sequence not in self._batches.sequences and (value := self.acceptor.find_value(header)):
            if readout_monotonic is None:
                readout_monotonic = self._get_readout_monotonic(header.image_id)
            self._replicator.add_batch(value, readout_monotonic, now, commit_time)
        return header.sequence in self._batches.sequences

    def _resolve_decisions(self, now: float) -> None:
        """Release the registers of stored batches, and announce the decisions whose bytes are missing here.

        The only other copy of a quarantined batch may be a register whose voter never learned of the commit.
        """
        unresolved = self.acceptor.list_quarantined(MAX_BATCHES_PER_REQUEST)
        for header in self.acceptor.list_open_decisions():
            if self._learn_commit(header, None, None, now):
                self.acceptor.release_register(header)
            else:
                unresolved.append(header)
        for header in unresolved:
            for peer in self._peers:
                self._outbox.send(peer, self._create_notice(header, now))
