"""Replication of committed batches among ledgers and gateways: a push for latency, anti-entropy for the rest.

Invariants:
- Only committed batches enter the store, and a stored batch is never replaced by a different one.
- A ledger takes batches only from ledgers, so a gateway, which faces the internet, cannot inject one.
  No node takes batches from an edge site.
- Anti-entropy compares range sets, so its cost follows the difference and not the number of batches.
- A node is current only while `committed_sequences` has every batch that was committed before a recent time.
  The evidence is an advertisement between two voting sites, if neither may have lost a batch that only the
  third one knows. Other nodes get it with its age.

A ledger exchanges batches with its siblings. Only the active replica also does so with the other sites, so a
batch crosses a link once. A ledger that does not vote follows one of these peers, which pushes each new
batch. A node with a steady stream of batches advertises them on the period, and not on each change.

A gateway follows the first current peer among: its site's ledgers, the other ledgers (nearest first), and the
gateways across a gateway link. The followed peer pushes each new batch to it. So does every ledger of the
gateway's own site, which makes the failure of one of them cost no time. A gateway that follows its own site
also watches the nearest other one, and fetches from there a batch that its own ledgers are slow to send,
and the backlog if they cannot store it.
"""

import itertools
import logging
import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable
from functools import reduce
from operator import or_
from typing import NamedTuple

import msgspec
from blake3 import blake3
from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.deliveries import UNDELIVERED, Delivery
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox, Priority
from polaris_relay.protocol.publication_messages import (
    MAX_BATCHES_PER_REQUEST,
    BatchAdvertisement,
    BatchRequest,
    BatchTransfer,
    CommitNotice,
)
from polaris_relay.protocol.scheduling import ReadoutTracker
from polaris_relay.protocol.timers import RateLimit, get_next_period_time
from polaris_relay.publication.batch_record import BatchRecord
from polaris_relay.publication.deliveries import DeliveryLog
from polaris_relay.publication.peers import (
    HEARTBEATS_PER_TIMEOUT,
    SMALL_BATCH_BYTES,
    TYPICAL_BATCH_BYTES,
    PeerMonitor,
    estimate_size_bytes,
    list_voters,
    select_priority,
)
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.storage.batch_store import BatchStore

logger = logging.getLogger(__name__)

REPLICATION_MESSAGES = BatchAdvertisement, BatchRequest, BatchTransfer
_RECENT_BATCH_COUNT = 2
"""Batches that can be within their deadline at once, at a 35 s cadence and a 60 s deadline."""
_FETCH_BATCH_COUNT = 8
"""The source loads all batches of a request at once, per requester (journal/decisions/ledger-memory.md)."""
_ADVERTISEMENT_INTERVAL_S, _ADVERTISEMENT_BURST_COUNT = 0.5, 8
_MAX_TIMEOUT_DOUBLINGS = 3
_GATEWAY_OVERDUE_MARGIN_S = 0.1
"""Subscribers wait for this, and a needless copy costs only one batch on a link."""
_FINGERPRINT_BYTES = 16
_UNKNOWN_FINGERPRINT = b"?"
"""Matches no set, so a peer answers its acknowledgement with the whole set."""
_MAX_ADVERTISED_SETS = 64
_EVIDENCE_LINK_TIMEOUTS = 1.5
"""The lifetime of evidence. It ages by up to one heartbeat interval at each of up to four nodes."""


class NewBatch(NamedTuple):
    batch: CommittedBatch
    readout_monotonic: float | None


class _Peer(msgspec.Struct):
    advertisement: BatchAdvertisement
    sequences: SequenceSet = EMPTY_SEQUENCES
    fingerprint: bytes = b""
    """Of `sequences`."""
    push_deadlines: OrderedDict[SequenceNumber, float] = msgspec.field(default_factory=OrderedDict)
    """Until its deadline a pushed batch counts as in transit, and a request for it is ignored."""
    notices: dict[SequenceNumber, CommitNotice] = {}
    """For the batches in transit as previews, which the peer cannot publish without the notice."""
    latest_epoch: int = -1
    """The epoch that grew last. Supplementary images can have a higher one than the summit's images."""
    unfetched: SequenceSet = EMPTY_SEQUENCES
    evidence_time: float = -math.inf
    """Each batch that was committed before it is in `sequences`, in `unfetched` or in this node's store."""
    partial_evidence_time: float = -math.inf
    """Since it, new commits reach this node through the peer, but an earlier batch may be unknown."""
    advertisement_time: float = -math.inf
    clock_offset_s: float | None = None
    """The peer's monotonic clock minus this node's."""


class _Fetch(msgspec.Struct):
    """The outstanding request for one class of batches."""

    source: str = ""
    sequences: SequenceSet = EMPTY_SEQUENCES
    progress_time: float = 0.0
    timeout_count: int = 0


def _compute_fingerprint(sequences: SequenceSet) -> bytes:
    encoded = msgspec.msgpack.encode(sorted(sequences.epochs.items()))
    return blake3(encoded).digest(_FINGERPRINT_BYTES) if sequences else b""


def _update_peer_sequences(peer: _Peer, advertised: SequenceSet, fingerprint: bytes) -> None:
    """Apply `advertised` as a whole set or as additions, whichever yields `fingerprint`."""
    for candidate in (advertised, peer.sequences | advertised):
        if _compute_fingerprint(candidate) == fingerprint:
            peer.latest_epoch = max((candidate - peer.sequences).epochs, default=peer.latest_epoch)
            peer.sequences, peer.fingerprint = candidate, fingerprint
            return
    peer.sequences, peer.fingerprint = candidate, _UNKNOWN_FINGERPRINT


def _find_newest_sequences(peer: _Peer) -> SequenceSet:
    candidates = peer.sequences, peer.sequences.select_epochs([peer.latest_epoch])
    newest = (itertools.islice(reversed(sequences), _RECENT_BATCH_COUNT) for sequences in candidates)
    return SequenceSet.from_numbers(itertools.chain.from_iterable(newest))


class BatchReplicator:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        batches: BatchStore,
        outbox: Outbox,
        replicas: ReplicaMonitor | None = None,
    ) -> None:
        """A gateway has no `replicas`."""
        self.monitor = replicas.peers if replicas else PeerMonitor(config, node_name)
        self.camera_clock = CameraClock()
        self.counters: Counter[str] = Counter()
        self.is_current = False
        """Whether this node knows of all but the latest commits, and can learn of new ones."""
        self.refused = EMPTY_SEQUENCES
        """Batches that contradict a stored one. Empty unless faults have exceeded the fault model."""
        self.record: BatchRecord | None = None
        """Set at a voter."""
        self._config = config
        self._batches = batches
        self._outbox = outbox
        self._site = config.nodes[node_name].site
        self._is_gateway = config.nodes[node_name].role is NodeRole.GATEWAY
        self._voters = list_voters(config)
        self._is_voter = node_name in self._voters
        self._summit_ledgers = config.list_ledgers(config.get_site(SiteRole.SOURCE))
        self._is_summit_ledger = node_name in self._summit_ledgers
        sites = dict.fromkeys([self._site, *config.processing_sites, *config.sites])
        self._replicas = replicas
        self._ledgers = [name for site in sites for name in config.list_ledgers(site) if name != node_name]
        self._local_ledgers = list(filter(self._is_local, self._ledgers))
        self._other_sites = [site for site in sites if site != self._site]
        self._upstream_gateways = config.list_upstream_gateways(self._site)
        self._peers: dict[str, _Peer] = {}
        self._sources: list[str] = []
        self._followed: str | None = None
        self._has_current_ledger = False
        self._is_serving = True
        self._recent_fetch, self._backlog_fetch, self._watched_fetch = _Fetch(), _Fetch(), _Fetch()
        self._advertised = self._missing = self._overdue = EMPTY_SEQUENCES
        self._fingerprint = b""
        self._advertisement_limit = RateLimit(_ADVERTISEMENT_INTERVAL_S, _ADVERTISEMENT_BURST_COUNT)
        self._offered = self._unfetched_by_peers = EMPTY_SEQUENCES
        """The unions of the peers' `sequences` and `unfetched`."""
        self._has_missing = False
        """Whether a source offered a missing batch at the last `_fetch_missing`."""
        self._small_batch_count = 0
        """Received in a row. After MAX_BATCHES_PER_REQUEST of them, a request names that many."""
        self._advertised_sets: FIFOCache[bytes, SequenceSet] = FIFOCache(_MAX_ADVERTISED_SETS)
        self._heartbeat_time = self._overdue_time = -math.inf
        self.find_age_s: Callable[[BatchManifest, float], float | None] = lambda manifest, now: None
        """For a batch that comes without an age. A gateway serves one whose age is unknown as late."""
        self._readouts: ReadoutTracker[SequenceNumber] = ReadoutTracker()
        self._new_batches: list[NewBatch] = []
        self._deliveries = DeliveryLog(config, batches, self._ledgers, self._is_gateway)

    @property
    def known_sequences(self) -> SequenceSet:
        """The batches that this node holds or that a peer has advertised."""
        return self._batches.sequences | self._offered

    @property
    def committed_sequences(self) -> SequenceSet:
        """`known_sequences`, and the batches that the peers themselves have yet to fetch."""
        return self.known_sequences | self._unfetched_by_peers

    @property
    def has_old_peer(self) -> bool:
        """Whether the last advertisement of any peer was from release 0.6.0."""
        return any(peer.advertisement.echoed_deliveries is None for peer in self._peers.values())

    @property
    def evidence_expiry_time(self) -> float:
        """The monotonic time at which this node stops being current, unless new evidence arrives."""
        return self._evidence_time + _EVIDENCE_LINK_TIMEOUTS * self._config.settings.link_timeout_s

    @property
    def partial_evidence_expiry_time(self) -> float:
        """Until this monotonic time the node learns of new commits, even if it is not current."""
        return self._partial_evidence_time + _EVIDENCE_LINK_TIMEOUTS * self._config.settings.link_timeout_s

    @property
    def has_pending_work(self) -> bool:
        """Whether a tick may do more than send the periodic advertisements and notice a silent peer."""
        return self._has_missing or not self.is_current or self._advertised is not self._batches.sequences

    def has_summit_contact(self, now: float) -> bool:
        """Return whether a live peer reports contact with the summit, which may hold any image."""
        return self._has_contact_through(self._peers, now)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source, message = envelope.source, envelope.message
        if not isinstance(message, REPLICATION_MESSAGES):
            return
        if source not in self._ledgers and not self._is_gateway_node(source):
            return
        if isinstance(message, BatchAdvertisement):
            if message.clock_sample and (self._is_gateway or source in self._ledgers):
                self.camera_clock.merge_sample(message.clock_sample, envelope.sent_time)
            self._handle_advertisement(source, message, envelope.sent_time, now)
        elif isinstance(message, BatchRequest):
            self._handle_request(source, message, now)
        elif source in self._ledgers or (self._is_gateway and source in self._upstream_gateways):
            readout_monotonic = None if message.age_s is None else envelope.sent_time - message.age_s
            self.add_batch(message.batch, readout_monotonic, now, message.commit_time, message.delivery)
            is_small = estimate_size_bytes(message.batch) < SMALL_BATCH_BYTES
            self._small_batch_count = self._small_batch_count + 1 if is_small else 0
            for fetch in (self._recent_fetch, self._backlog_fetch, self._watched_fetch):
                if message.batch.manifest.sequence in fetch.sequences and not (
                    fetch.sequences - self._batches.sequences
                ):
                    self._fetch_missing(now)

    def handle_tick(self, now: float) -> None:
        has_changed = self._select_sources(now)
        if self._advertised is not self._batches.sequences:
            has_changed |= self._advertisement_limit.admit_event(now)
        if is_heartbeat_due := now >= self._heartbeat_time:
            interval_s = self._config.settings.link_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._heartbeat_time = get_next_period_time(now, interval_s)
        if now >= self._overdue_time:
            self._update_overdue(now)
        if has_changed or is_heartbeat_due:
            unfetched = self._compute_unfetched()
            for peer in self._list_recipients(now):
                # Of another site's ledgers, only the active one serves a gateway.
                if is_heartbeat_due or not self._is_gateway or self.monitor.is_live(peer, now):
                    self._send_advertisement(peer, unfetched, now)
        if has_changed or is_heartbeat_due or self._has_missing:
            self._fetch_missing(now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self.monitor.update_view(view)
        self.handle_tick(now)

    def set_serving(self, is_serving: bool) -> None:
        """Set `BatchAdvertisement.is_serving`. The next tick advertises a change."""
        if is_serving != self._is_serving:
            self._is_serving, self._heartbeat_time = is_serving, -math.inf

    def take_new_batches(self) -> list[NewBatch]:
        """Return the batches stored since the last call."""
        new_batches, self._new_batches = self._new_batches, []
        return new_batches

    def get_readout_monotonic(self, sequence: SequenceNumber) -> float | None:
        """Return the readout on the monotonic clock, if known. For a late batch it is an upper bound."""
        readout = self._readouts.get_readout(sequence)
        return self._batches.get_readout_monotonic(sequence) if readout is None else readout

    def record_served_batches(self, wall_time: float, now: float) -> None:
        """A gateway calls this after each step in which it accepts subscribers."""
        self._deliveries.record_served_batches(self.get_readout_monotonic, self.camera_clock, wall_time, now)

    def get_age_s(self, sequence: SequenceNumber, now: float) -> float | None:
        """Return the age, capped at the longest deadline, which lets the transport deduplicate transfers."""
        age_s = self._readouts.get_age_s(sequence, now)
        return None if age_s is None else min(age_s, self._config.max_deadline_s)

    def add_batch(
        self,
        batch: CommittedBatch,
        readout_monotonic: float | None,
        now: float,
        commit_time: float | None = None,
        delivery: Delivery | None = UNDELIVERED,
    ) -> None:
        """Store the committed `batch`, and push it to the gateways that follow this node."""
        sequence = batch.manifest.sequence
        if sequence in self._batches.sequences:
            self.counters["duplicate_batches"] += 1
            return
        if not self._check_consistency(batch):
            return
        commit_time = self._batches.get_commit_time(batch.manifest.object_id) or commit_time
        if readout_monotonic is None and (age_s := self.find_age_s(batch.manifest, now)) is not None:
            readout_monotonic = now - age_s
        delivery = self._deliveries.add_batch(sequence, delivery)
        self._batches.put_batch(batch, commit_time, delivery, readout_monotonic)
        self._new_batches.append(NewBatch(batch, readout_monotonic))
        if readout_monotonic is not None:
            self._readouts.record_readout(sequence, readout_monotonic)
        age_s = self.get_age_s(sequence, now)
        # A replica that refills its disk is not active, and must not send its gateways every old batch.
        if not self._is_active and self._select_priority(batch, age_s) is not Priority.ALERT:
            return
        for name, peer in self._peers.items():
            if peer.advertisement.is_following and (readout_monotonic is not None or self._is_local(name)):
                self.push_batch(name, batch, now)

    def push_batch(
        self, peer_name: str, batch: CommittedBatch, now: float, *, notice: CommitNotice | None = None
    ) -> None:
        """Send the stored `batch` to `peer_name` unasked, if that peer is live and lacks it.

        With `notice`, a preview carries the bytes. Advertisements then repeat the notice until the peer has
        the batch or the push times out, because the transport reroutes no small message after a link cut.
        """
        peer, sequence = self._peers.get(peer_name), batch.manifest.sequence
        if peer is None or sequence in peer.sequences or not self.monitor.is_live(peer_name, now):
            return
        deadlines = peer.push_deadlines
        while deadlines and next(iter(deadlines.values())) <= now:
            deadlines.popitem(last=False)
        queued_bytes = estimate_size_bytes(batch) * (len(deadlines) + 1)
        deadlines[sequence] = now + self.monitor.get_transfer_timeout_s(peer_name, queued_bytes)
        if notice is None:
            self._send_batch(peer_name, batch, now)
        else:
            peer.notices[sequence] = notice

    @property
    def _is_active(self) -> bool:
        return self._replicas is None or self._replicas.is_active

    @property
    def _evidence_time(self) -> float:
        return max((peer.evidence_time for peer in self._peers.values()), default=-math.inf)

    @property
    def _partial_evidence_time(self) -> float:
        return max((peer.partial_evidence_time for peer in self._list_ledger_peers()), default=-math.inf)

    def _has_contact_through(self, names: Iterable[str], now: float) -> bool:
        return any(
            name in self._peers
            and self._peers[name].advertisement.has_summit_contact
            and self.monitor.is_live(name, now)
            for name in names
        )

    def _reports_summit_contact(self, now: float) -> bool:
        """Reports pass only from the summit to ledgers and from ledgers to gateways, so none circulates."""
        names = self._ledgers if self._is_gateway else self._summit_ledgers
        return self._is_summit_ledger or self._has_contact_through(names, now)

    def _list_ledger_peers(self) -> list[_Peer]:
        return [self._peers[name] for name in self._ledgers if name in self._peers]

    def _compute_unfetched(self) -> SequenceSet:
        """What a gateway reports is not passed on, so a batch that no node has cannot circulate for ever."""
        advertised = (peer.sequences | peer.unfetched for peer in self._list_ledger_peers())
        return reduce(or_, advertised, EMPTY_SEQUENCES) - self._batches.sequences - self.refused

    def _list_partner_ledgers(self) -> list[str]:
        """Return the ledgers that this node exchanges advertisements with, those of its own site first."""
        if self._replicas is None:
            return self._ledgers
        sites = self._other_sites if self._is_active else []
        return self._local_ledgers + list(map(self._replicas.get_active_ledger, sites))

    def _is_gateway_node(self, name: str) -> bool:
        return name in self._config.nodes and self._config.nodes[name].role is NodeRole.GATEWAY

    def _is_local(self, name: str) -> bool:
        return self._config.nodes[name].site == self._site

    def _check_consistency(self, batch: CommittedBatch) -> bool:
        image_id, sequence = batch.manifest.object_id, batch.manifest.sequence
        stored = self._batches.find_header(image_id)
        if stored is None or (stored.sequence, stored.summary.digest) == (sequence, batch.digest):
            return True
        logger.critical(
            "refusing a second committed batch: stored=%s received_sequence=%s received_digest=%s",
            stored,
            sequence,
            batch.digest,
            extra={"image_id": image_id},
        )
        self.counters["conflicting_batches"] += 1
        self.refused = self.refused.with_number(sequence)
        return False

    def _select_priority(self, batch: CommittedBatch, age_s: float | None) -> Priority:
        return select_priority(age_s, self._config.get_deadline_s(batch.manifest.exposure.instrument))

    def _send_batch(self, peer_name: str, batch: CommittedBatch, now: float) -> None:
        sequence, summary = batch.manifest.sequence, self._batches.get_summary(batch.manifest.object_id)
        age_s = self.get_age_s(sequence, now)
        if age_s is None and (readout := self._batches.get_readout_monotonic(sequence)) is not None:
            deadline_s = self._config.get_deadline_s(batch.manifest.exposure.instrument)
            age_s = now - readout if now - readout < deadline_s else None
        records = (summary.commit_time, summary.delivery) if summary else (None, None)
        self._outbox.send(
            peer_name, BatchTransfer(batch, age_s, *records), self._select_priority(batch, age_s)
        )

    def _handle_request(self, source: str, request: BatchRequest, now: float) -> None:
        push_deadlines = self._peers[source].push_deadlines if source in self._peers else OrderedDict()
        for sequence in request.sequences:
            if push_deadlines.get(sequence, now) <= now and (batch := self._batches.get_batch(sequence)):
                self._send_batch(source, batch, now)

    def _handle_advertisement(
        self, source: str, advertisement: BatchAdvertisement, sent_time: float, now: float
    ) -> None:
        peer = self._peers.get(source) or self._peers.setdefault(source, _Peer(advertisement))
        peer.advertisement = advertisement
        self.monitor.record_message(source, now)
        self._deliveries.handle_advertisement(source, advertisement)
        if advertisement.sequences is not None:
            previous = peer.sequences
            _update_peer_sequences(peer, advertisement.sequences, advertisement.fingerprint)
            self._offered |= peer.sequences
            if previous - peer.sequences:
                self._offered = reduce(or_, (item.sequences for item in self._peers.values()))
            if self._has_missing or self._get_missing(source):
                self._fetch_missing(now)
        if advertisement.sender_time is not None:
            peer.clock_offset_s = advertisement.sender_time - sent_time
        if peer.fingerprint == advertisement.fingerprint:
            previous = peer.unfetched
            self._record_evidence(source, peer, sent_time)
            if peer.unfetched != previous:
                self._unfetched_by_peers = reduce(or_, (item.unfetched for item in self._peers.values()))

    def _record_evidence(self, source: str, peer: _Peer, sent_time: float) -> None:
        """Call when `peer.sequences` is the set that `peer.advertisement` describes."""
        advertisement = peer.advertisement
        if advertisement.receiver_time is not None:
            # After a long pause, the transport takes the messages that waited in a socket for new ones.
            # `receiver_time` lags by the one-way delay, which is below the link timeout.
            sent_time = min(sent_time, advertisement.receiver_time + self._config.settings.link_timeout_s)
        peer.unfetched, peer.advertisement_time = EMPTY_SEQUENCES, sent_time
        peer.evidence_time = peer.partial_evidence_time = -math.inf
        if self._is_gateway and advertisement.partial_evidence_age_s is not None:
            peer.partial_evidence_time = sent_time - advertisement.partial_evidence_age_s
        if self._is_voter and source in self._voters and not self._is_local(source):
            # Any two voting sites include a site of every quorum.
            losses = advertisement.lost, self._find_lost_batches(source, sent_time)
            if all(lost is not None and not (lost and lost - self.known_sequences) for lost in losses):
                peer.evidence_time = sent_time
            else:
                peer.partial_evidence_time = sent_time
        elif self._is_gateway or self._is_source_of_commits(source):
            peer.unfetched = advertisement.unfetched
            if advertisement.is_current:
                peer.evidence_time = sent_time - advertisement.evidence_age_s

    def _find_lost_batches(self, peer_name: str, now: float) -> SequenceSet | None:
        """Return `BatchAdvertisement.lost` for `peer_name`.

        A sibling gets this ledger's own losses. Another site gets those of a majority of this site, which
        has a voter of every commit with the third site. It also gets the values that the third site may have
        committed without reporting it.
        """
        if self.record is None or peer_name not in self._voters:
            return EMPTY_SEQUENCES
        if self._is_local(peer_name):
            return self.record.find_lost_batches()
        site = self._config.nodes[peer_name].site
        unreported = self.record.find_unreported_batches(site)
        if not self.record.has_quorum_without(site):
            return unreported
        is_recovered = self.record.has_recovered_without(site)
        own_loss = EMPTY_SEQUENCES if is_recovered else self.record.find_lost_batches()
        recorded = [] if own_loss is None else [own_loss]
        for sibling in filter(None, map(self._peers.get, self._local_ledgers)):
            # Its siblings may have committed without this ledger since their last advertisement.
            is_recent = now < sibling.advertisement_time + self._config.settings.link_timeout_s
            if is_recent and (lost := sibling.advertisement.lost) is not None:
                accepted = sibling.advertisement.unreported.get(site, EMPTY_SEQUENCES)
                recorded.append(sibling.sequences | lost | accepted)
        if 2 * len(recorded) <= 1 + len(self._local_ledgers):
            return None
        return reduce(or_, recorded, unreported) - self._batches.sequences - self.refused

    def _list_unreported_batches(self) -> dict[str, SequenceSet]:
        if (record := self.record) is None:
            return {}
        return {site: found for site in self._other_sites if (found := record.find_unreported_batches(site))}

    def _list_recipients(self, now: float) -> list[str]:
        if self._is_gateway:
            remote_peers = (name for name in sorted(self.monitor.view.live_peers) if not self._is_local(name))
            return self._ledgers + list(filter(self._is_gateway_node, remote_peers))
        gateways = filter(self._is_gateway_node, self._peers)
        served = (name for name in gateways if self._is_active or self._is_local(name))
        return self._list_partner_ledgers() + [name for name in served if self.monitor.is_live(name, now)]

    def _send_advertisement(self, peer_name: str, unfetched: SequenceSet, now: float) -> None:
        if self._advertised is not self._batches.sequences:
            self._advertised = self._batches.sequences
            self._fingerprint = _compute_fingerprint(self._advertised)
            self._advertised_sets[self._fingerprint] = self._advertised
        sequences, fingerprint = self._advertised, self._fingerprint
        is_edge = self._site in self._config.edge_sites
        if offers_nothing := is_edge or (self._is_gateway and peer_name in self._ledgers):
            sequences, fingerprint = EMPTY_SEQUENCES, b""
        peer = self._peers.get(peer_name)
        acknowledged = peer.advertisement.acknowledged if peer else _UNKNOWN_FINGERPRINT
        base = self._advertised_sets.get(acknowledged, EMPTY_SEQUENCES)
        evidence_time = max((ledger.evidence_time for ledger in self._list_ledger_peers()), default=-math.inf)
        keeps_records = (
            peer and peer.advertisement.echoed_deliveries is not None and self.monitor.is_live(peer_name, now)
        )
        advertisement = BatchAdvertisement(
            fingerprint=fingerprint,
            sequences=None if acknowledged == fingerprint else sequences - base,
            acknowledged=peer.fingerprint if peer else b"",
            is_current=self._has_current_ledger,
            is_following=peer_name == self._followed
            or (self._is_gateway and peer_name in self._local_ledgers),
            clock_sample=self.camera_clock.create_sample(now),
            unfetched=EMPTY_SEQUENCES if offers_nothing else unfetched,
            evidence_age_s=now - evidence_time,
            sender_time=now,
            receiver_time=None if peer is None or peer.clock_offset_s is None else now + peer.clock_offset_s,
            is_writable=self._batches.is_writable,
            is_serving=self._is_serving,
            lost=self._find_lost_batches(peer_name, now),
            unreported=self._list_unreported_batches() if peer_name in self._local_ledgers else {},
            partial_evidence_age_s=now - self._partial_evidence_time
            if self._is_voter and now < self.partial_evidence_expiry_time
            else None,
            deliveries=self._deliveries.list_unconfirmed_records(peer_name) if keeps_records else [],
            echoed_deliveries=self._deliveries.take_echoes(peer_name),
            has_summit_contact=self._reports_summit_contact(now),
        )
        self._outbox.send(peer_name, advertisement)
        if peer and peer.notices:
            self._repeat_notices(peer_name, peer, now)

    def _repeat_notices(self, peer_name: str, peer: _Peer, now: float) -> None:
        for sequence, notice in list(peer.notices.items()):
            if sequence in peer.sequences or peer.push_deadlines.get(sequence, now) <= now:
                del peer.notices[sequence]
            else:
                self._outbox.send(peer_name, replace(notice, age_s=self.get_age_s(sequence, now)))

    def _select_sources(self, now: float) -> bool:
        """Rank the live peers to fetch from, and return whether the ranking or `is_current` changed."""
        partners = self._list_partner_ledgers()
        sources = [name for name in partners if name in self._peers and self.monitor.is_live(name, now)]
        # A gateway follows the source with the least delay. A ledger avoids a second copy on a slow link.
        size_bytes = 0 if self._is_gateway else TYPICAL_BATCH_BYTES
        sources.sort(key=lambda name: self.monitor.estimate_transfer_s(name, size_bytes) or 0.0)
        if self._is_gateway:
            sources.sort(key=self.monitor.is_stalled_local_peer)
            sources += [name for name in self._upstream_gateways if self.monitor.is_live(name, now)]
            followed = next((name for name in sources if self._peers[name].advertisement.is_current), None)
            if followed is not None:
                # The site's other ledgers remain sources, because the followed one may have an empty disk.
                local = [name for name in sources if name != followed and name in self._local_ledgers]
                preceding = [name for name in sources[: sources.index(followed)] if name not in local]
                sources = [
                    *itertools.filterfalse(self.monitor.is_stalled_local_peer, local),
                    *preceding,
                    followed,
                    *itertools.islice(
                        filter(self._is_current_remote_ledger, sources), self._is_local(followed)
                    ),
                ]
            self._followed = followed or next(reversed(sources), None)
            is_current, has_current_ledger = followed is not None, followed in self._ledgers
        else:
            is_current = has_current_ledger = any(map(self._is_source_of_commits, sources))
            if not self._is_voter:
                self._followed = next(filter(self._is_source_of_commits, sources), None)
        if self.is_current and not is_current:  # However short the outage is, it can hide a commit.
            for peer in self._peers.values():
                peer.evidence_time = -math.inf
        state = sources, is_current and now < self.evidence_expiry_time, has_current_ledger
        has_changed = state != (self._sources, self.is_current, self._has_current_ledger)
        self._sources, self.is_current, self._has_current_ledger = state
        return has_changed

    def _is_current_remote_ledger(self, name: str) -> bool:
        return (
            name in self._ledgers and not self._is_local(name) and self._peers[name].advertisement.is_current
        )

    def _is_source_of_commits(self, ledger: str) -> bool:
        """Two voting sites are a quorum. Any other ledger depends on an active replica that is current."""
        is_current = self._peers[ledger].advertisement.is_current
        if not self._is_local(ledger):
            return ledger in self._voters and (self._is_voter or is_current)
        return (
            is_current
            and self._replicas is not None
            and ledger == self._replicas.get_active_ledger(self._site)
        )

    def _is_nearer_source_expected(self, index: int) -> bool:
        """Return whether a source before the one at `index` may be about to offer what that one offers."""
        if self._is_local(self._sources[index]):
            return False
        nearer = self._sources[:index]
        return any(self._is_gateway or (name in self._voters and not self._is_local(name)) for name in nearer)

    def _get_missing(self, source: str) -> SequenceSet:
        offered = self._peers[source].sequences
        if offered == self._batches.sequences:
            return EMPTY_SEQUENCES
        return offered - self._batches.sequences - self.refused

    def _update_overdue(self, now: float) -> None:
        """A missing batch is overdue once it has had time to reach the nearest source from any other."""
        times = (self.monitor.estimate_transfer_s(name, TYPICAL_BATCH_BYTES) or 0.0 for name in self._sources)
        timeout_s = self._config.settings.link_timeout_s
        margin_s = _GATEWAY_OVERDUE_MARGIN_S if self._is_gateway else timeout_s / HEARTBEATS_PER_TIMEOUT
        self._overdue_time = now + min(margin_s + max(times, default=0), timeout_s)
        missing = reduce(or_, filter(None, map(self._get_missing, self._sources)), EMPTY_SEQUENCES)
        self._overdue, self._missing = self._missing, missing

    def _fetch_missing(self, now: float) -> None:
        """Request the newest batches and, separately, the oldest, so that a backlog delays no fresh batch."""
        self._has_missing = False
        for index, source in enumerate(self._sources):
            missing = self._get_missing(source)
            self._has_missing |= bool(missing)
            if missing and self._is_nearer_source_expected(index):
                missing &= self._overdue
            if not missing:
                continue
            recent = missing & _find_newest_sequences(self._peers[source])
            nearer = self._sources[:index]
            is_watched = self._followed in nearer  # The other site, which the gateway does not follow.
            self._request_batches(
                self._watched_fetch if is_watched else self._recent_fetch, source, recent, now
            )
            if is_watched and any(self._peers[name].advertisement.is_writable for name in nearer):
                continue
            if self._batches.is_writable:
                self._request_batches(self._backlog_fetch, source, missing - recent, now)

    def _request_batches(self, fetch: _Fetch, source: str, missing: SequenceSet, now: float) -> None:
        if missing and not self._poll_fetch(fetch, now):
            are_small = self._small_batch_count >= MAX_BATCHES_PER_REQUEST
            count = MAX_BATCHES_PER_REQUEST if are_small else _FETCH_BATCH_COUNT
            sequences = list(itertools.islice(missing, count))
            fetch.source, fetch.progress_time = source, now
            fetch.sequences = SequenceSet.from_numbers(sequences)
            self._outbox.send(source, BatchRequest(sequences))

    def _poll_fetch(self, fetch: _Fetch, now: float) -> bool:
        """Record the progress of `fetch`, and return whether its batches are still expected."""
        if fetch.source not in self._sources:
            return False
        remaining = fetch.sequences & self._get_missing(fetch.source)
        if remaining != fetch.sequences:
            fetch.sequences, fetch.progress_time, fetch.timeout_count = remaining, now, 0
        if not remaining:
            return False
        timeout_s = self.monitor.get_transfer_timeout_s(fetch.source, TYPICAL_BATCH_BYTES)
        if now - fetch.progress_time < timeout_s * (1 << fetch.timeout_count):
            return True
        fetch.timeout_count = min(fetch.timeout_count + 1, _MAX_TIMEOUT_DOUBLINGS)
        return False
