"""One voting replica's part in the commit protocol: acceptor, coordinator, recovery, proposers and learner.

Invariants:
- A batch reaches the replicator only when this process's own ballot has a quorum, or when another voter
  reports it as committed.
- A processing site votes for the other one only if the image's stamp permits a quorum without the summit.
"""

import math
import random
from collections.abc import Callable

from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.errors import InvariantError
from polaris_relay.model.network import Envelope, Outbox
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
    SiblingVoteReply,
    SiblingVoteRequest,
    StampNotice,
    StampRequest,
    Vote,
    VoteRequest,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.coordinator import Coordinator
from polaris_relay.publication.peers import HEARTBEATS_PER_TIMEOUT, list_voters
from polaris_relay.publication.proposer import Proposer, ProposerContext
from polaris_relay.publication.recovery import Recovery
from polaris_relay.publication.release import ManifestReleaser
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.publication.stamps import grants_eligibility, requires_summit_vote
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore


class Voter:
    def __init__(
        self,
        config: ClusterConfig,
        replicas: ReplicaMonitor,
        *,
        registers: RegisterStore,
        batches: BatchStore,
        replicator: BatchReplicator,
        outbox: Outbox,
        rng: random.Random,
        get_readout_monotonic: Callable[[str], float | None],
    ) -> None:
        self._summit_site = config.get_site(SiteRole.SOURCE)
        is_summit = replicas.site == self._summit_site
        self.acceptor = Acceptor(registers, batches, replicas.incarnation, is_summit=is_summit)
        self.releaser = ManifestReleaser(config, replicas, self.acceptor, outbox) if is_summit else None
        self.accepted_ids: set[str] = set()
        """The undecided images on which this process has completed its site's acceptance for another site."""
        self._config = config
        self._replicas = replicas
        self._batches = batches
        self._replicator = replicator
        self._outbox = outbox
        self._get_readout_monotonic = get_readout_monotonic
        self._peers = [voter for voter in list_voters(config) if voter != replicas.node_name]
        self._coordinator = Coordinator(replicas, self.acceptor, outbox)
        self._recovery = Recovery(config, replicas, self.acceptor, batches, replicator, outbox)
        self._context = ProposerContext(config, replicas, self.acceptor, self._coordinator, outbox, rng)
        self._proposers: dict[str, Proposer] = {}
        self._resolution_time = -math.inf

    def get_proposer(self, image_id: str) -> Proposer:
        if image_id not in self._proposers:
            self._proposers[image_id] = Proposer(self._context, image_id)
        return self._proposers[image_id]

    def remove_proposer(self, image_id: str) -> None:
        self._proposers.pop(image_id, None)
        self.accepted_ids.discard(image_id)

    def is_designated_proposer(self, image_id: str) -> bool:
        """Return whether this is the active replica, or the next one while that may not vote on the image."""
        replicas = self._replicas
        first = (self._list_eligible_replicas(image_id) or replicas.list_live_ledgers(replicas.site))[0]
        is_elected = replicas.is_active or first != replicas.get_active_ledger(replicas.site)
        return first == replicas.node_name and is_elected

    def can_site_vote(self, image_id: str) -> bool:
        """Return whether most replicas of this site are live and may vote on the image.

        Otherwise a ballot from here cannot succeed, and its promise would make this replica reject the
        ballots of the other processing site again and again.
        """
        return 2 * len(self._list_eligible_replicas(image_id)) > 1 + len(self._replicas.siblings)

    def lacks_stamp(self, image_id: str) -> bool:
        """Return whether a stamp that another voter holds could allow more ballots here."""
        is_eligible = self.acceptor.may_vote(image_id) and self.can_site_vote(image_id)
        return not is_eligible or not self.acceptor.get_stamp(image_id)

    def request_stamp(self, image_id: str) -> None:
        for ledger in self._peers if self._replicas.is_active else self._replicas.siblings:
            self._outbox.send(ledger, StampRequest(image_id))

    def handle_message(self, envelope: Envelope, now: float) -> str | None:
        """Handle a message from another voter. Returns the ID of an image whose ballot may now advance."""
        source, message = envelope.source, envelope.message
        if self.releaser:
            self.releaser.handle_message(envelope, now)
        if source not in self._peers:
            return None
        is_sibling = source in self._replicas.siblings
        match message:
            case Prepare() | Accept() if not is_sibling:
                self._handle_site_request(source, message, now)
                return message.image_id
            case Promise() | Reject() | AcceptReply() if not is_sibling:
                self._count_vote(source, message, now)
                return message.image_id
            case SiblingVoteRequest() if is_sibling:
                if not self._answer_if_decided(source, message.request.image_id, now):
                    self._coordinator.handle_sibling_request(source, message)
            case SiblingVoteReply() if is_sibling:
                if vote := self._coordinator.handle_sibling_reply(source, message):
                    self._deliver_site_vote(message.proposer, vote, now)
                return message.vote.image_id
            case CommitNotice():
                readout_monotonic = None if message.age_s is None else envelope.sent_time - message.age_s
                self._learn_commit(message.header, readout_monotonic, message.commit_time, now)
            case StampRequest(image_id) if stamp := self.acceptor.get_stamp(image_id):
                self._outbox.send(source, StampNotice(image_id, stamp))
            case StampNotice():
                self.acceptor.merge_stamp(message.image_id, message.stamp)
                return message.image_id
            case RegisterRequest():
                self._handle_register_request(source, message, now)
            case RegisterReply():
                self.acceptor.merge_register(message.register)
                return message.register.image_id
            case RecoveryRequest():
                self._recovery.handle_request(source, message)
            case RecoveryReply():
                self._recovery.handle_reply(source, message, now)
        return None

    def handle_tick(self, now: float) -> None:
        self._recovery.handle_tick(now)
        if self.releaser:
            self.releaser.handle_tick(now)
        if now >= self._resolution_time:
            self._resolution_time = now + self._config.cluster.link_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._resolve_decisions(now)

    def _list_eligible_replicas(self, image_id: str) -> list[str]:
        """Return this site's live replicas that may vote on the image, the active one first."""
        stamp = self.acceptor.get_stamp(image_id)

        def is_eligible(ledger: str) -> bool:
            heartbeat = self._replicas.get_heartbeat(ledger)
            if ledger == self._replicas.node_name or heartbeat is None:
                return self.acceptor.may_vote(image_id)
            return heartbeat.is_recovered or grants_eligibility(stamp, heartbeat.incarnation, is_summit=False)

        return list(filter(is_eligible, self._replicas.list_live_ledgers(self._replicas.site)))

    def _create_notice(self, header: BatchHeader, now: float) -> CommitNotice:
        age_s = self._replicator.get_age_s(header.sequence, now)
        return CommitNotice(header, age_s, self._batches.get_commit_time(header.image_id))

    def _answer_if_decided(self, source: str, image_id: str, now: float) -> bool:
        if decision := self.acceptor.find_decision(image_id):
            self._outbox.send(source, self._create_notice(decision, now))
        return decision is not None

    def _handle_site_request(self, source: str, request: VoteRequest, now: float) -> None:
        if self._answer_if_decided(source, request.image_id, now):
            return
        self.acceptor.merge_stamp(request.image_id, request.stamp)
        is_summit = self._replicas.site == self._summit_site
        is_permitted = is_summit or not requires_summit_vote(self.acceptor.get_stamp(request.image_id))
        if is_permitted and (vote := self._coordinator.start_vote(request, source)):
            self._deliver_site_vote(source, vote, now)

    def _deliver_site_vote(self, proposer: str, vote: Vote, now: float) -> None:
        if proposer == self._replicas.node_name:
            self._count_vote(proposer, vote, now)
            return
        self._outbox.send(proposer, vote)
        is_open = self.acceptor.find_decision(vote.image_id) is None
        if isinstance(vote, AcceptReply) and vote.is_accepted and is_open:
            self.accepted_ids.add(vote.image_id)

    def _count_vote(self, source: str, vote: Vote, now: float) -> None:
        proposer = self._proposers.get(vote.image_id)
        if proposer and (header := proposer.handle_vote(source, vote, now)):
            self._declare_commit(header, self._config.nodes[source].site, now)

    def _handle_register_request(self, source: str, request: RegisterRequest, now: float) -> None:
        register = self.acceptor.get_register(request.image_id)
        if register.value is not None:
            self._outbox.send(source, RegisterReply(register), request.priority)
        else:
            self._answer_if_decided(source, request.image_id, now)

    def _declare_commit(self, header: BatchHeader, accepting_site: str, now: float) -> None:
        """Publish the value, notify the sites that hold its bytes, and push it to the primary site.

        The standby site gets a batch that the primary committed with the summit from there.
        """
        value = self.acceptor.find_value(header)
        if value is None:
            raise InvariantError(f"the committed value is not in the proposer's register: header={header}")
        readout_monotonic = self._get_readout_monotonic(header.image_id)
        commit_time = None if readout_monotonic is None else header.readout_time + now - readout_monotonic
        self._replicator.add_batch(value, readout_monotonic, now, commit_time)
        holding_sites = (self._replicas.site, accepting_site, value.processing_site)
        notice = self._create_notice(header, now)
        for peer in self._peers:
            if self._config.nodes[peer].site in holding_sites:
                self._outbox.send(peer, notice)
        if (primary_site := self._config.get_site(SiteRole.PRIMARY)) not in holding_sites:
            self._replicator.push_batch(self._replicas.get_active_ledger(primary_site), value, now)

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
            if not self._learn_commit(header, None, None, now):
                unresolved.append(header)
            elif self.acceptor.release_register(header) and self.releaser:
                self.releaser.remove_image(header.image_id)
        for header in unresolved:
            for peer in self._peers:
                self._outbox.send(peer, self._create_notice(header, now))
