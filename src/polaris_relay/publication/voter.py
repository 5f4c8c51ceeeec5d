"""One ledger's part in the commit protocol: acceptor, catch-ups, proposers and learner. See docs/commit.md.

Invariants:
- It votes in a ballot, or starts one, only after it has caught up with the ballot's other site.
- At the summit, it votes only if its VoteLog permits that.
- It accepts a value only if no stored batch record lacks that value.
- It answers a catch-up whether or not it has caught up itself, unless it is still joining that site.
- A batch reaches the replicator only when this process's own ballot has a quorum, or when another voter
  reports it as committed.

Vote requests wait for `finish_step`, so that they share the syncs of the vote log and the batch record. An
open image is examined there too: after an event of its own, when its timer is due, or when the live ledgers
change.
"""

import dataclasses
import itertools
import math
import random
from collections.abc import Callable

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.partner import Partner, encode_token
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.network import Envelope, Outbox, Priority
from polaris_relay.protocol.publication_messages import (
    MAX_BATCHES_PER_REQUEST,
    AcceptReply,
    AcceptRequest,
    BatchHeader,
    BatchReference,
    Candidate,
    CandidateOffer,
    CandidateQuery,
    CandidateRequest,
    CatchUpReply,
    CatchUpRequest,
    CommitNotice,
    ContactProbe,
    ContactReply,
    DecisionReply,
    DecisionRequest,
    PrepareReply,
    PrepareRequest,
    RegisterReply,
    RegisterRequest,
    ResultPreview,
    VoteRejection,
    VoteReply,
    VoteRequest,
)
from polaris_relay.protocol.timers import Timers, get_next_period_time
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.archive_witness import ArchiveWitness
from polaris_relay.publication.ballot_slots import BallotSlots
from polaris_relay.publication.batch_record import BatchRecord
from polaris_relay.publication.candidate import CandidateSender
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.context import VoterContext
from polaris_relay.publication.decisions import DecisionCopier
from polaris_relay.publication.membership import Membership
from polaris_relay.publication.partner_choice import FallbackPolicy, PartnerChooser
from polaris_relay.publication.peers import (
    HEARTBEATS_PER_TIMEOUT,
    SMALL_BATCH_BYTES,
    estimate_size_bytes,
    get_proposing_site,
    get_recheck_time,
    list_quorum_sites,
    select_priority,
)
from polaris_relay.publication.proposer import Proposer, Value
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.publication.result_choice import Offer
from polaris_relay.publication.vote_log import VoteLog
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

BUSY_IMAGE_COUNT = 8
_REQUESTS = PrepareRequest, AcceptRequest, CatchUpRequest
_REPLIES = PrepareReply, AcceptReply, VoteRejection, CatchUpReply


@dataclasses.dataclass
class _OpenCommit:
    """The work on an undecided image. Rivals, or the absence of its partner, give it both roles."""

    image_id: str
    deadline_s: float
    instrument: str = ""
    readout_monotonic: float | None = None
    sequences: set[SequenceNumber] = dataclasses.field(default_factory=set)
    offer: Offer | None = None
    proposer: Proposer | None = None
    incarnations: tuple[bytes, ...] | None = None
    """Those that every manifest of the image names, because an older token shows that the ID is not new.

    None until the first manifest arrives.
    """
    sender: CandidateSender | None = None
    sibling_value: Value | None = None
    """The candidate that a sibling has sent to the proposing site."""
    preview: CommittedBatch | None = None
    """The standby site's result, as it was sent or received."""
    preview_recipient: str | None = None
    notice: CommitNotice | None = None
    """A notice that has overtaken the preview, and perhaps the manifest."""


class Voter:
    def __init__(
        self,
        config: ClusterConfig,
        replicas: ReplicaMonitor,
        *,
        generations: GenerationTable,
        registers: RegisterStore,
        batches: BatchStore,
        replicator: BatchReplicator,
        outbox: Outbox,
        rng: random.Random,
        find_own_batch: Callable[[str], CommittedBatch | None],
    ) -> None:
        """`find_own_batch` returns this site's result for an image ID, if it is complete."""
        self._config = config
        self._find_own_batch = find_own_batch
        self._replicas = replicas
        self._registers = registers
        self._batches = batches
        self._replicator = replicator
        self._outbox = outbox
        self._acceptor = Acceptor(registers, batches)
        self._membership = Membership(config, replicas.node_name, replicas.incarnation, generations)
        self._context = VoterContext(config, replicas, self._membership, self._acceptor, outbox, rng)
        self.catch_ups = {site: CatchUp(self._context, site) for site in self._membership.other_sites}
        self.batch_record = BatchRecord(
            config, replicas, generations.records, self.catch_ups, registers, batches
        )
        self._witness = ArchiveWitness(
            config, replicas, replicator.offers, is_store_empty=not batches.decided
        )
        self._decisions = DecisionCopier(replicas, batches, outbox)
        self._peers = [voter for voter in self._membership.voters if voter != replicas.node_name]
        self._summit_site = config.get_site(SiteRole.SOURCE)
        self._chooser: PartnerChooser | None = None
        self.vote_log: VoteLog | None = None
        self._fallback: FallbackPolicy | None = None
        self._partner = (
            Partner.PRIMARY if config.sites[replicas.site].role is SiteRole.PRIMARY else Partner.STANDBY
        )
        """The partner in this site's own ballots, and in one whose request names none."""
        if replicas.site == self._summit_site:
            self._chooser = PartnerChooser(config, outbox)
            self.vote_log = VoteLog(config, replicas, generations.records, self.catch_ups, registers, batches)
        else:
            self._fallback = FallbackPolicy(config, replicas)
        self.is_withdrawn: Callable[[BatchManifest], bool] = lambda manifest: False
        self._commits: dict[str, _OpenCommit] = {}
        self.slots = BallotSlots(config)
        self._changed_ids: dict[str, None] = {}
        self._timers: Timers[str] = Timers()
        self._conditions: object = None
        """What every open image depends on, as of the last step."""
        self._queued_requests: dict[str, list[VoteRequest]] = {}
        self._quorum_catch_ups = {
            partner: [self.catch_ups[site] for site in sites if site != replicas.site]
            for partner in (None, *Partner)
            if replicas.site in (sites := list_quorum_sites(config, partner))
        }
        """For each partner with which this ledger votes."""
        self._resolution_time = self._sync_time = -math.inf
        self._notice_times: dict[str, float] = {}
        """When each ledger last reported a commit, which shows that it makes progress."""
        self._is_attested = False

    def attest_disks(self) -> list[str]:
        """Trust this host's records until the process exits. Returns the sites that it still waits for."""
        self._is_attested = True
        return self.vote_log.attest_disks() if self.vote_log else self.batch_record.awaited_sites

    def issue_token(self, now: float) -> bytes:
        replicas = self._replicas
        if self._chooser is None:
            return replicas.incarnation
        heartbeats = filter(None, map(replicas.get_heartbeat, replicas.siblings))
        sibling_incarnations = (heartbeat.incarnation for heartbeat in heartbeats)
        return encode_token(replicas.incarnation, self._chooser.choose_partner(now), sibling_incarnations)

    def open_image(self, manifest: BatchManifest, readout_monotonic: float | None) -> None:
        """Prepare a ballot for `manifest` if this site proposes it."""
        commit = self._open_commit(manifest)
        if readout_monotonic is not None:
            commit.readout_monotonic = readout_monotonic

    def offer_result(self, manifest: BatchManifest, offer: Offer | None) -> None:
        """Propose this site's result, or send it to the proposing site. None withdraws the last offer."""
        commit, site = self._open_commit(manifest), get_proposing_site(self._config, manifest.partner)
        commit.offer = offer
        if commit.proposer:
            commit.proposer.offer = commit.offer
        if site != self._replicas.site:
            commit.sender = (
                CandidateSender(self._context, site, offer.create_batch, self._notice_times)
                if offer
                else None
            )

    def send_preview(self, manifest: BatchManifest, now: float) -> None:
        """Send this site's result ahead, so that a later commit here sends no bytes to another site."""
        commit = self._commits.get(manifest.object_id)
        if not (commit and commit.proposer) or commit.preview or commit.readout_monotonic is None:
            return
        is_urgent = now - commit.readout_monotonic < commit.deadline_s
        if is_urgent and self._replicas.is_active and (batch := self._find_own_batch(manifest.object_id)):
            ledger = self._replicas.get_active_ledger(self._config.get_site(SiteRole.PRIMARY))
            commit.preview, commit.preview_recipient = batch, ledger
            self._outbox.send(ledger, preview := ResultPreview(batch), Priority.ALERT)
            if estimate_size_bytes(batch) >= SMALL_BATCH_BYTES:
                commit.proposer.summit_preview = batch
                self._outbox.send(
                    self._replicas.get_active_ledger(self._summit_site), preview, Priority.ALERT
                )

    def list_accepted_manifests(self) -> list[BatchManifest]:
        """Return the manifest of each value that this ledger has accepted, or has sent in an accept."""
        batches = [register.value for register in self._registers.registers.values()]
        batches += [commit.proposer.proposed_batch for commit in self._commits.values() if commit.proposer]
        return [batch.manifest for batch in batches if batch]

    def close_image(self, image_id: str) -> None:
        self._commits.pop(image_id, None)
        self._timers.cancel_item(image_id)
        self.slots.remove_image(image_id)

    def reset_backoffs(self) -> None:
        """Call this when a route has appeared, so that no request waits for a long retry interval."""
        for catch_up in self.catch_ups.values():
            catch_up.timer.reset_backoff()
        for commit in self._commits.values():
            if commit.proposer:
                commit.proposer.reset_backoff()
        self._conditions = None

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source, message = envelope.source, envelope.message
        if source not in self._membership.voters:
            return
        if isinstance(message, _REQUESTS) and not self._membership.accept_origin(message.origin):
            return
        if isinstance(message, _REPLIES) and not (
            self._membership.accept_origin(message.origin) and message.requester == self._replicas.incarnation
        ):
            return
        match message:
            case PrepareRequest() | AcceptRequest():
                self._queue_vote_request(source, message, now)
            case PrepareReply() | AcceptReply() | VoteRejection():
                self._handle_vote_reply(message, now)
            case Candidate():
                self._handle_candidate(envelope, message, now)
            case CandidateOffer():
                self._handle_offer(envelope, message, now)
            case ResultPreview(batch) if not self._acceptor.find_decision(batch.manifest.object_id):
                if self._replicas.site == self._summit_site:
                    self._forward_to_siblings(source, message)
                self._handle_preview(batch, now)
            case CandidateQuery(image_id) if not self._answer_if_decided(source, image_id, now):
                proposer = self._commits[image_id].proposer if image_id in self._commits else None
                if not (proposer and proposer.candidate) and not self._acceptor.get_register(image_id).value:
                    self._outbox.send(source, CandidateRequest(image_id))
            case CandidateRequest(image_id) if (commit := self._commits.get(image_id)) and commit.sender:
                commit.sender.handle_request(source, now)
                self._changed_ids[image_id] = None
            case CommitNotice():
                self._notice_times[source] = now
                readout_monotonic = None if message.age_s is None else envelope.sent_time - message.age_s
                self._handle_notice(message, readout_monotonic, now)
            case RegisterRequest():
                self._handle_register_request(source, message, now)
            case RegisterReply(register):
                self._acceptor.merge_register(register)
                self._advance_catch_ups(now)
                self._changed_ids[register.image_id] = None
            case CatchUpRequest():
                self._handle_catch_up_request(message)
            case CatchUpReply() if message.site in self.catch_ups:
                self.catch_ups[message.site].handle_reply(message)
                self._advance_catch_ups(now)
            case DecisionRequest():
                self._decisions.handle_request(source, message)
            case DecisionReply():
                self._decisions.handle_reply(message)
                self._advance_catch_ups(now)
            case ContactProbe():
                self._handle_probe(source, message, now)
            case ContactReply() if self._chooser:
                self._chooser.handle_reply(source, message)

    def handle_tick(self, now: float) -> None:
        self._advance_catch_ups(now)
        self._witness.handle_tick(now)
        if self._chooser:
            self._chooser.handle_tick(now)
        if self._fallback:
            self._fallback.handle_tick(now)
        if self._acceptor.has_merged or now >= self._resolution_time:
            self._acceptor.has_merged = False
            self.batch_record.update_acceptances()
        if now >= self._resolution_time:
            interval_s = self._config.settings.link_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._resolution_time = get_next_period_time(now, interval_s)
            self._resolve_decisions(now)
        self._changed_ids |= dict.fromkeys(self._timers.take_due_items(now))

    def finish_step(self, now: float) -> None:
        if self._queued_requests:
            requests = list(itertools.chain.from_iterable(self._queued_requests.values()))
            self._queued_requests = {}
            self._record_queued_votes(requests, now)
            for request in requests:
                self._handle_vote_request(request, now)
        if not self._commits:
            self._changed_ids.clear()
            return
        may_propose = self.may_vote(self._partner) and not self._witness.is_waiting
        peers, is_active = self._replicas.peers, self._replicas.is_active
        self.slots.start_step(
            is_active=is_active, is_busy=peers.is_busy, has_queued_votes=peers.has_queued_votes
        )
        is_fallback = self._fallback is not None and self._fallback.is_due(now)
        if (conditions := (may_propose, is_fallback, self._replicas.revision)) != self._conditions:
            self._conditions, self._changed_ids = conditions, dict.fromkeys(self._commits)
        changed_ids, self._changed_ids = self._changed_ids, {}
        for commit in filter(None, map(self._commits.get, changed_ids)):
            if is_fallback and commit.proposer is None and commit.incarnations is not None:
                self._create_proposer(commit).is_fallback = True
            self._advance_commit(commit, now, may_propose=may_propose)
        while image_ids := self.slots.assign_slots(now):
            for image_id in image_ids:
                self._advance_commit(self._commits[image_id], now, may_propose=may_propose)

    def may_vote(self, partner: Partner | None) -> bool:
        catch_ups = self._quorum_catch_ups.get(partner)
        if catch_ups is None or self.batch_record.is_stale:
            return False
        return all(catch_up.is_caught_up for catch_up in catch_ups)

    def _get_commit(self, image_id: str) -> _OpenCommit:
        """Create it if necessary. `finish_step` will examine it."""
        if image_id not in self._commits:
            self._commits[image_id] = _OpenCommit(image_id, self._config.settings.deadline_s)
        self._changed_ids[image_id] = None
        return self._commits[image_id]

    def _open_commit(self, manifest: BatchManifest) -> _OpenCommit:
        commit, named = self._get_commit(manifest.object_id), manifest.incarnations or ()
        commit.deadline_s = self._config.get_deadline_s(manifest.exposure.instrument)
        commit.sequences.add(manifest.sequence)
        commit.instrument = manifest.exposure.instrument or ""
        earlier = named if commit.incarnations is None else commit.incarnations
        commit.incarnations = tuple(incarnation for incarnation in earlier if incarnation in named)
        if commit.proposer:
            commit.proposer.incarnations = commit.incarnations
        elif get_proposing_site(self._config, manifest.partner) == self._replicas.site:
            self._create_proposer(commit)
        return commit

    def _create_proposer(self, commit: _OpenCommit) -> Proposer:
        proposer = commit.proposer = Proposer(
            self._context, commit.image_id, self._partner, self.is_withdrawn, self.slots
        )
        proposer.offer, proposer.incarnations = commit.offer, commit.incarnations or ()
        return proposer

    def _resume_accepted_value(self, image_id: str) -> None:
        """The proposer of an accepted value may fail, and the value may be the only copy of its manifest."""
        batch = self._acceptor.get_register(image_id).value
        if batch and self._replicas.site != self._summit_site:
            self._open_commit(batch.manifest)

    def _advance_commit(self, commit: _OpenCommit, now: float, *, may_propose: bool) -> None:
        age_s = None if commit.readout_monotonic is None else now - commit.readout_monotonic
        priority = select_priority(age_s, commit.deadline_s)
        due_time = get_recheck_time(len(self._commits), now)
        may_propose = may_propose and not any(map(self._witness.has_batch, commit.sequences))
        if commit.proposer and may_propose:
            commit.proposer.readout_monotonic = commit.readout_monotonic or 0.0
            commit.proposer.instrument = commit.instrument
            commit.proposer.is_busy = len(self._commits) >= BUSY_IMAGE_COUNT
            active_ledger = self._replicas.get_active_ledger(self._replicas.site)
            commit.proposer.active_progress_time = self._notice_times.get(active_ledger, -math.inf)
            due_time = min(due_time, commit.proposer.advance_ballot(age_s, priority, now))
        if not (commit.proposer and may_propose and commit.proposer.awaits_replies):
            self.slots.release_slot(commit.image_id)
        if commit.sender:
            due_time = min(due_time, commit.sender.advance_transfer(commit.preview, age_s, priority, now))
        self._timers.cancel_item(commit.image_id)
        self._timers.schedule_item(commit.image_id, due_time)

    def _advance_catch_ups(self, now: float) -> None:
        catch_ups = self.catch_ups.values()
        if not all(catch_up.is_recovered for catch_up in catch_ups):
            refused = self._replicator.refused
            stored_batches = self._batches.durable | refused if refused else self._batches.durable
            decisions = self._batches.decided | self._batches.copied_decisions
            offers: dict[str, SequenceSet] = {}
            for catch_up in catch_ups:
                catch_up.advance_catch_up(stored_batches, decisions, now)
                needs_decisions = catch_up.is_joining or (self.vote_log and not catch_up.is_synchronized)
                for ledger, listed in catch_up.listed_batches.items() if needs_decisions else ():
                    offers[ledger] = offers.get(ledger, EMPTY_SEQUENCES) | listed
            self._decisions.request_decisions(offers, now)
        if self.vote_log:
            self.vote_log.advance_rebuild()
            self._replicas.awaited_sites = self.vote_log.awaited_sites
        self.batch_record.is_trusted = self._is_attested and not (self.vote_log and self.vote_log.may_abstain)

    def _handle_catch_up_request(self, request: CatchUpRequest) -> None:
        origin = request.origin
        is_sibling = origin.ledger in self._replicas.siblings
        site = request.site if is_sibling else self._config.nodes[origin.ledger].site
        if (catch_up := self.catch_ups.get(site)) is None:
            return
        catch_up.timer.reset_backoff()
        fields = self._membership.create_origin(), request.number, origin.incarnation, request.site
        if not catch_up.is_joining and origin.incarnation not in catch_up.joining_incarnations:
            batches = self._batches.durable | self._batches.copied_decisions
            reply = CatchUpReply(*fields, self._acceptor.list_registers(), batches)
            self._outbox.send(origin.ledger, reply)
        elif is_sibling:
            self._outbox.send(origin.ledger, CatchUpReply(*fields, [], EMPTY_SEQUENCES, is_joining=True))

    def _handle_probe(self, source: str, probe: ContactProbe, now: float) -> None:
        """The driver sends no reply after a failed sync, so an idle ledger also syncs now and then."""
        if now >= self._sync_time:
            self._sync_time = now + self._config.settings.link_timeout_s
            self._registers.request_sync()
        catch_up = self.catch_ups.get(self._summit_site)
        can_vote = catch_up is not None and catch_up.is_caught_up and not self.batch_record.is_stale
        self._outbox.send(source, ContactReply(probe.probe_time, can_vote, 1 + len(self._replicas.siblings)))

    def _handle_candidate(self, envelope: Envelope, candidate: Candidate, now: float) -> None:
        manifest = candidate.batch.manifest
        if self._answer_if_decided(envelope.source, manifest.object_id, now):
            return
        commit = self._open_commit(manifest)
        if commit.readout_monotonic is None and candidate.age_s is not None:
            commit.readout_monotonic = envelope.sent_time - candidate.age_s
        if commit.proposer:
            commit.proposer.candidate = Offer.from_batch(candidate.batch)
        else:
            commit.sibling_value = Value.from_batch(candidate.batch)
        if not self.may_vote(manifest.partner):
            self._forward_to_siblings(envelope.source, candidate)

    def _restore_value(self, header: BatchHeader, reference: BatchReference) -> CommittedBatch | None:
        preview = commit.preview if (commit := self._commits.get(header.image_id)) else None
        return reference.restore_value(header, preview) or reference.restore_value(
            header, self._find_own_batch(header.image_id)
        )

    def _handle_offer(self, envelope: Envelope, offer: CandidateOffer, now: float) -> None:
        if batch := self._restore_value(offer.header, offer.reference):
            self._handle_candidate(envelope, Candidate(batch, offer.age_s), now)
        elif not self._answer_if_decided(envelope.source, offer.header.image_id, now):
            self._outbox.send(envelope.source, CandidateRequest(offer.header.image_id))

    def _handle_preview(self, batch: CommittedBatch, now: float) -> None:
        commit = self._open_commit(batch.manifest)
        commit.preview = batch
        if commit.notice:
            self._handle_notice(commit.notice, None, now)

    def _handle_notice(self, notice: CommitNotice, readout_monotonic: float | None, now: float) -> None:
        header, reference = notice.header, notice.reference
        if self._learn_commit(header, readout_monotonic, notice.commit_time, now) or reference is None:
            return
        commit = self._get_commit(header.image_id)
        commit.notice = notice
        if readout_monotonic is not None:
            commit.readout_monotonic = readout_monotonic
        if batch := self._restore_value(header, reference):
            self._replicator.add_batch(batch, commit.readout_monotonic, now, notice.commit_time)

    def _forward_to_siblings(self, source: str, message: Candidate | AcceptRequest | ResultPreview) -> None:
        if self._config.nodes[source].site != self._replicas.site:
            for sibling in self._replicas.siblings:
                self._outbox.send(sibling, message, Priority.ALERT)

    def _queue_vote_request(self, source: str, request: VoteRequest, now: float) -> None:
        image_id = request.image_id
        if isinstance(request, AcceptRequest):
            if request.reference and not request.batch:
                request = replace(
                    request, batch=self._restore_value(request.proposal.header, request.reference)
                )
            elif request.batch and not (request.is_sent_to_all or self._acceptor.find_decision(image_id)):
                self._forward_to_siblings(source, request)
        self._queued_requests.setdefault(image_id, []).append(request)

    def _record_queued_votes(self, requests: list[VoteRequest], now: float) -> None:
        """Write in advance, and only once, what `_record_vote` would write for each of `requests`."""
        image_ids: dict[Partner, list[str]] = {}
        proposals = []
        for request in requests if len(requests) > 1 else ():
            image_id, partner = request.image_id, request.partner or self._partner
            if not self.may_vote(partner) or self._acceptor.find_decision(image_id):
                continue
            if self._acceptor.would_refuse(request):
                continue
            if self.vote_log is None or self.vote_log.permits_vote(partner, image_id, request.incarnations):
                image_ids.setdefault(partner, []).append(image_id)
                proposals += [request.proposal] if isinstance(request, AcceptRequest) else []
        if self.vote_log is None or all(itertools.starmap(self.vote_log.add_images, image_ids.items())):
            self.batch_record.record_acceptances(proposals, now)

    def _handle_vote_request(self, request: VoteRequest, now: float) -> None:
        image_id, origin, partner = request.image_id, request.origin, request.partner or self._partner
        if not self._membership.is_current(origin) or self._answer_if_decided(origin.ledger, image_id, now):
            return
        if not (self.may_vote(partner) and self._record_vote(request, partner, now)):
            for catch_up in self.catch_ups.values():
                catch_up.timer.reset_backoff()
            return
        if reply := self._acceptor.cast_vote(request, self._membership.create_origin()):
            self._outbox.send(origin.ledger, reply)
        if isinstance(request, AcceptRequest) and request.batch:
            self._resume_accepted_value(image_id)
        is_other_ballot = origin.ledger != self._replicas.node_name and not isinstance(reply, VoteRejection)
        if is_other_ballot and (commit := self._commits.get(image_id)) and commit.proposer:
            commit.proposer.other_request_time = now
            self._changed_ids[image_id] = None

    def _record_vote(self, request: VoteRequest, partner: Partner, now: float) -> bool:
        """Return whether the vote is permitted, and recorded outside the data directory."""
        if self._acceptor.would_refuse(request):
            return True
        if self.vote_log and not self.vote_log.record_vote(partner, request.image_id, request.incarnations):
            return False
        return isinstance(request, PrepareRequest) or self.batch_record.record_acceptances(
            [request.proposal], now
        )

    def _handle_vote_reply(self, reply: VoteReply, now: float) -> None:
        if (commit := self._commits.get(reply.image_id)) and commit.proposer:
            if value := commit.proposer.handle_reply(reply, now):
                self._declare_commit(value, commit.readout_monotonic, now)
            else:
                self._changed_ids[reply.image_id] = None

    def _handle_register_request(self, source: str, request: RegisterRequest, now: float) -> None:
        register = self._acceptor.get_register(request.image_id)
        if register.value is not None:
            self._outbox.send(source, RegisterReply(register), request.priority)
        else:
            self._answer_if_decided(source, request.image_id, now)

    def _create_notice(self, header: BatchHeader, now: float) -> CommitNotice:
        age_s = self._replicator.get_age_s(header.sequence, now)
        return CommitNotice(header, age_s, self._batches.get_commit_time(header.image_id))

    def _answer_if_decided(self, source: str, image_id: str, now: float) -> bool:
        if decision := self._acceptor.find_decision(image_id):
            self._outbox.send(source, self._create_notice(decision, now))
        return decision is not None

    def _declare_commit(self, value: Value, readout_monotonic: float | None, now: float) -> None:
        """Publish the value, notify every voter, and push it to a processing site that cannot restore it."""
        header, batch = value
        commit_time = None if readout_monotonic is None else header.readout_time + now - readout_monotonic
        self._replicator.add_batch(batch, readout_monotonic, now, commit_time)
        commit, reference = self._commits[header.image_id], BatchReference.from_batch(batch)
        self.close_image(header.image_id)
        notice = replace(self._create_notice(header, now), reference=reference)
        for peer in self._peers:
            self._outbox.send(peer, notice)
        holding_sites = {self._replicas.site, batch.processing_site}
        for site in self._config.processing_sites:
            if site not in holding_sites:
                ledger = self._replicas.get_active_ledger(site)
                is_sent = ledger == commit.preview_recipient and reference.restore_value(
                    header, commit.preview
                )
                self._replicator.push_batch(ledger, batch, now, notice=notice if is_sent else None)

    def _learn_commit(
        self, header: BatchHeader, readout_monotonic: float | None, commit_time: float | None, now: float
    ) -> bool:
        """Publish the bytes that `header` identifies if they are here. Returns whether the batch is held."""
        if header.sequence not in self._batches.sequences and (batch := self._find_value(header)):
            if readout_monotonic is None and (commit := self._commits.get(header.image_id)):
                readout_monotonic = commit.readout_monotonic
            self._replicator.add_batch(batch, readout_monotonic, now, commit_time)
        return header.sequence in self._batches.sequences

    def _find_value(self, header: BatchHeader) -> CommittedBatch | None:
        if commit := self._commits.get(header.image_id):
            for value in (commit.sender.value if commit.sender else None, commit.sibling_value):
                if value and value.header == header:
                    return value.batch
        for request in self._queued_requests.get(header.image_id, ()):
            if isinstance(request, AcceptRequest) and request.batch and request.proposal.header == header:
                return request.batch
        return self._acceptor.find_value(header)

    def _resolve_decisions(self, now: float) -> None:
        """Delete the registers of stored batches, and announce the decisions whose bytes are missing here.

        The only other copy of a quarantined batch may be a register whose voter never learned of the commit.
        """
        unresolved = self._acceptor.list_quarantined(MAX_BATCHES_PER_REQUEST)
        stored = []
        for image_id in list(self._registers.registers):
            if (header := self._acceptor.find_decision(image_id)) is None:
                self._resume_accepted_value(image_id)
            elif self._learn_commit(header, None, None, now):
                stored.append(header)
            else:
                unresolved.append(header)
        self._acceptor.delete_registers(stored)
        for header in unresolved:
            for peer in self._peers:
                self._outbox.send(peer, self._create_notice(header, now))
