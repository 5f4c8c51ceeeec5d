"""Replication of committed batches among ledgers and gateways: a push for latency, anti-entropy for the rest.

Invariants:
- Only committed batches enter the store, and a stored batch is never replaced by a different one.
- A ledger takes batches only from ledgers, so a gateway, which faces the internet, cannot inject one.
  No node takes batches from an edge site, which learns only of those that its programs may see, and
  of the terms of the others.
- Anti-entropy compares range sets, so its cost follows the difference and not the number of batches.

LedgerReplicator and GatewayReplicator select the peers. A node with a steady stream of batches advertises
them on the period, and not on each change.
"""

import logging
import math
from abc import ABC, abstractmethod
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.deliveries import UNDELIVERED, Delivery
from polaris_relay.model.manifest import BatchManifest, Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.site_clocks import SiteClocks
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox, Priority
from polaris_relay.protocol.publication_messages import (
    BatchAdvertisement,
    BatchRequest,
    BatchTransfer,
    CommitNotice,
)
from polaris_relay.protocol.scheduling import ReadoutTracker
from polaris_relay.protocol.timers import RateLimit, get_next_period_time
from polaris_relay.publication.batch_fetch import BatchFetcher
from polaris_relay.publication.batch_offers import (
    UNKNOWN_FINGERPRINT,
    BatchOffers,
    ReplicationPeer,
    compute_fingerprint,
)
from polaris_relay.publication.completeness import CompletenessEvidence
from polaris_relay.publication.deliveries import DeliveryLog
from polaris_relay.publication.epoch_terms import EpochTerms
from polaris_relay.publication.peers import (
    HEARTBEATS_PER_TIMEOUT,
    PeerMonitor,
    estimate_size_bytes,
    select_priority,
)
from polaris_relay.security.access import is_batch_withheld
from polaris_relay.storage.batch_store import BatchStore

logger = logging.getLogger(__name__)

REPLICATION_MESSAGES = BatchAdvertisement, BatchRequest, BatchTransfer
_ADVERTISEMENT_INTERVAL_S, _ADVERTISEMENT_BURST_COUNT = 0.5, 8
_MAX_ADVERTISED_SETS = 64
_OLD_PEER_TIMEOUT_S = 15.0
_MAX_STORED_AGES = 1024
"""Of the batches from before its start, a node advertises the ages of at most this many."""


class NewBatch(NamedTuple):
    batch: CommittedBatch
    readout_monotonic: float | None


class SourceRanking(NamedTuple):
    sources: list[str]
    """The live peers to fetch from, the preferred one first."""
    followed: str | None
    has_current_source: bool
    has_current_ledger: bool


class BatchReplicator(ABC):
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        batches: BatchStore,
        outbox: Outbox,
        monitor: PeerMonitor,
        overdue_margin_s: float,
    ) -> None:
        self.monitor = monitor
        self.camera_clock = CameraClock()
        self.site_clocks = SiteClocks()
        self.epoch_terms = EpochTerms(batches)
        self.counters: Counter[str] = Counter()
        self.is_current = False
        """Whether this node knows of all but the latest commits, and can learn of new ones."""
        self._offers = offers = BatchOffers(config, node_name, batches)
        self.evidence = CompletenessEvidence(config, node_name, batches, offers)
        self._fetcher = BatchFetcher(
            config,
            batches,
            offers,
            monitor,
            outbox,
            overdue_margin_s=overdue_margin_s,
            is_early_source=self._is_early_source,
        )
        self._config = config
        self._batches = batches
        self._outbox = outbox
        self._has_current_ledger = False
        self._is_serving = True
        self._advertised = EMPTY_SEQUENCES
        self._fingerprint = b""
        self._advertisement_limit = RateLimit(_ADVERTISEMENT_INTERVAL_S, _ADVERTISEMENT_BURST_COUNT)
        self._advertised_sets: FIFOCache[bytes, SequenceSet] = FIFOCache(_MAX_ADVERTISED_SETS)
        self._heartbeat_time = -math.inf
        self.find_age_s: Callable[[BatchManifest, float], float | None] = lambda manifest, now: None
        """For a batch that comes without an age. A gateway serves one whose age is unknown as late."""
        self._readouts: ReadoutTracker[SequenceNumber] = ReadoutTracker()
        self._new_batches: list[NewBatch] = []
        self._is_gateway = offers.is_gateway(node_name)
        self._deliveries = DeliveryLog(config, batches, offers.ledgers, self._is_gateway)

    @property
    def offers(self) -> BatchOffers:
        return self._offers

    @property
    def known_sequences(self) -> SequenceSet:
        return self._offers.known_sequences

    @property
    def committed_sequences(self) -> SequenceSet:
        return self._offers.committed_sequences

    @property
    def refused(self) -> SequenceSet:
        return self._offers.refused

    @property
    def has_old_peer(self) -> bool:
        """Whether a peer advertises with release 0.6.0. A ledger that becomes passive stops advertising.

        For a gateway, a silent gateway counts too, because it may return and be given this one's cursors.
        """
        offers, min_time = self._offers, self._heartbeat_time - _OLD_PEER_TIMEOUT_S
        return any(
            peer.receive_time > min_time or (self._is_gateway and offers.is_gateway(name))
            for name, peer in offers.peers.items()
            if peer.advertisement.echoed_deliveries is None
        )

    @property
    def has_pending_work(self) -> bool:
        """Whether a tick may do more than send the periodic advertisements and notice a silent peer."""
        return (
            self._fetcher.has_missing
            or not self.is_current
            or self._advertised is not self._batches.sequences
        )

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source, message = envelope.source, envelope.message
        if not isinstance(message, REPLICATION_MESSAGES):
            return
        if source not in self._offers.ledgers and not self._offers.is_gateway(source):
            return
        if isinstance(message, BatchAdvertisement):
            if message.clock_sample and self._is_clock_source(source):
                self.camera_clock.merge_sample(message.clock_sample, envelope.sent_time)
            self._handle_advertisement(source, message, envelope.sent_time, now)
        elif isinstance(message, BatchRequest):
            self._handle_request(source, message, now)
        elif self._is_batch_source(source):
            readout_monotonic = None if message.age_s is None else envelope.sent_time - message.age_s
            self.add_batch(message.batch, readout_monotonic, now, message.commit_time, message.delivery)
            self._fetcher.record_transfer(message.batch, now)

    def handle_tick(self, now: float) -> None:
        has_changed = self._select_sources(now)
        if self._advertised is not self._batches.sequences:
            has_changed |= self._advertisement_limit.admit_event(now)
        if is_heartbeat_due := now >= self._heartbeat_time:
            interval_s = self._config.settings.link_timeout_s / HEARTBEATS_PER_TIMEOUT
            self._heartbeat_time = get_next_period_time(now, interval_s)
        self._fetcher.update_overdue(now)
        if has_changed or is_heartbeat_due:
            unfetched = self._offers.compute_unfetched()
            for peer in self._list_recipients(is_heartbeat_due, now):
                self._send_advertisement(peer, unfetched, now)
        if has_changed or is_heartbeat_due or self._fetcher.has_missing:
            self._fetcher.fetch_missing(now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self.monitor.update_view(view)
        self.handle_tick(now)

    def take_new_batches(self) -> list[NewBatch]:
        """Return the batches stored since the last call."""
        new_batches, self._new_batches = self._new_batches, []
        return new_batches

    def get_readout_monotonic(self, sequence: SequenceNumber) -> float | None:
        """Return the readout on the monotonic clock, if known. For a late batch it is an upper bound."""
        readout = self._readouts.get_readout(sequence)
        return self._batches.get_readout_monotonic(sequence) if readout is None else readout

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
        for name, peer in self._offers.peers.items():
            if peer.advertisement.is_following and (
                readout_monotonic is not None or self._offers.is_local(name)
            ):
                self.push_batch(name, batch, now)

    def push_batch(
        self, peer_name: str, batch: CommittedBatch, now: float, *, notice: CommitNotice | None = None
    ) -> None:
        """Send the stored `batch` to `peer_name` unasked, if that peer is live and lacks it.

        With `notice`, a preview carries the bytes. Advertisements then repeat the notice until the peer has
        the batch or the push times out, because the transport reroutes no small message after a link cut.
        """
        peer, sequence = self._offers.peers.get(peer_name), batch.manifest.sequence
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
    @abstractmethod
    def _is_active(self) -> bool:
        """Whether this node pushes late batches too."""

    @abstractmethod
    def _is_clock_source(self, name: str) -> bool:
        """Return whether this node accepts the camera clock samples of `name`."""

    @abstractmethod
    def _is_batch_source(self, name: str) -> bool:
        """Return whether this node stores the batches that `name` sends."""

    @abstractmethod
    def _is_early_source(self, name: str) -> bool:
        """See BatchFetcher."""

    @abstractmethod
    def _is_following(self, name: str) -> bool:
        """Return whether `name` should push each new batch to this node."""

    @abstractmethod
    def _offers_batches(self, name: str) -> bool:
        """Return whether `name` may fetch from this node, unless it is at an edge site."""

    @abstractmethod
    def _reports_summit_contact(self, now: float) -> bool:
        """Reports pass only from the summit to ledgers and from ledgers to gateways, so none circulates."""

    @abstractmethod
    def _list_recipients(self, is_heartbeat_due: bool, now: float) -> list[str]:
        """Return the nodes to send an advertisement to."""

    @abstractmethod
    def _rank_sources(self, now: float) -> SourceRanking: ...

    @abstractmethod
    def _record_evidence(self, source: str, peer: ReplicationPeer) -> None: ...

    def _sort_live_peers(self, names: list[str], size_bytes: int, now: float) -> list[str]:
        """Return the live peers among `names`, by their time to transfer `size_bytes`."""
        live = (name for name in names if name in self._offers.peers and self.monitor.is_live(name, now))
        return sorted(live, key=lambda name: self.monitor.estimate_transfer_s(name, size_bytes) or 0.0)

    def _select_sources(self, now: float) -> bool:
        """Rank the live peers to fetch from, and return whether the ranking or `is_current` changed."""
        sources, self._fetcher.followed, is_current, has_current_ledger = self._rank_sources(now)
        if self.is_current and not is_current:  # However short the outage is, it can hide a commit.
            self.evidence.discard_evidence()
        state = sources, is_current and now < self.evidence.expiry_time, has_current_ledger
        has_changed = state != (self._fetcher.sources, self.is_current, self._has_current_ledger)
        self._fetcher.sources, self.is_current, self._has_current_ledger = state
        return has_changed

    def _has_contact_through(self, names: Iterable[str], now: float) -> bool:
        return any(
            name in self._offers.peers
            and self._offers.peers[name].advertisement.has_summit_contact
            and self.monitor.is_live(name, now)
            for name in names
        )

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
        self._offers.refused = self._offers.refused.with_number(sequence)
        return False

    def _select_priority(self, batch: CommittedBatch, age_s: float | None) -> Priority:
        return select_priority(age_s, self._config.get_deadline_s(batch.manifest.exposure.instrument))

    def _send_batch(self, peer_name: str, batch: CommittedBatch, now: float) -> None:
        if is_batch_withheld(self._config, self._config.nodes[peer_name].site, batch.manifest.exposure):
            return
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
        push_deadlines = (
            self._offers.peers[source].push_deadlines if source in self._offers.peers else OrderedDict()
        )
        for sequence in request.sequences:
            if push_deadlines.get(sequence, now) <= now and (batch := self._batches.get_batch(sequence)):
                self._send_batch(source, batch, now)

    def _handle_advertisement(
        self, source: str, advertisement: BatchAdvertisement, sent_time: float, now: float
    ) -> None:
        peer = self._offers.peers.get(source) or self._offers.peers.setdefault(
            source, ReplicationPeer(advertisement)
        )
        peer.advertisement, peer.receive_time = advertisement, now
        self.monitor.record_message(source, now)
        self._deliveries.handle_advertisement(source, advertisement)
        if self._is_batch_source(source):
            self.site_clocks.merge_times(advertisement.site_times, sent_time)
            self.epoch_terms.add_advertised_terms(advertisement.epoch_terms)
            self._recover_readouts(advertisement.fresh_ages, sent_time - (advertisement.age_s or 0.0))
        if advertisement.sequences is not None:
            self._offers.update_sequences(peer, advertisement.sequences, advertisement.fingerprint)
            if self._fetcher.has_missing or self._offers.get_missing(source):
                self._fetcher.fetch_missing(now)
        if advertisement.sender_time is not None:
            peer.clock_offset_s = advertisement.sender_time - sent_time
        if peer.fingerprint == advertisement.fingerprint:
            peer.withheld_terms = advertisement.withheld_terms or frozenset()
            self.evidence.reset_peer(peer, sent_time)
            self._record_evidence(source, peer)

    def _recover_readouts(self, ages: list[tuple[SequenceNumber, float]], reference_time: float) -> None:
        """Record the `ages` that a reboot or the loss of the batch index has erased, and pass them on."""
        for sequence, age_s in ages:
            if sequence in self._batches.sequences and self.get_readout_monotonic(sequence) is None:
                self._readouts.record_readout(sequence, reference_time - age_s)
                for peer in self._offers.peers.values():
                    peer.needs_ages = True

    def _list_fresh_ages(self, sequences: SequenceSet, now: float) -> list[tuple[SequenceNumber, float]]:
        stored = (header.sequence for header in self._batches.list_headers(None, None, _MAX_STORED_AGES))
        return [
            (sequence, now - readout)
            for sequence in dict.fromkeys([*self._readouts.list_keys(), *stored])
            if (readout := self.get_readout_monotonic(sequence)) is not None
            and now - readout < self._config.max_deadline_s
            and sequence in sequences
        ]

    def _find_withheld_epochs(self, peer_name: str) -> dict[Exposure, frozenset[int]]:
        if (site := self._config.nodes[peer_name].site) not in self._config.edge_sites:
            return {}
        return {
            terms: epochs
            for terms, epochs in self.epoch_terms.get_program_epochs().items()
            if is_batch_withheld(self._config, site, terms)
        }

    def _send_advertisement(self, peer_name: str, unfetched: SequenceSet, now: float) -> None:
        if self._advertised is not self._batches.sequences:
            self._advertised = self._batches.sequences
            self._fingerprint = compute_fingerprint(self._advertised)
            self._advertised_sets[self._fingerprint] = self._advertised
        sequences, fingerprint = self._advertised, self._fingerprint
        is_edge = self._offers.site in self._config.edge_sites
        withheld: dict[Exposure, frozenset[int]] = {}
        if is_edge or not self._offers_batches(peer_name):
            sequences, fingerprint, unfetched = EMPTY_SEQUENCES, b"", EMPTY_SEQUENCES
        elif withheld := self._find_withheld_epochs(peer_name):
            epochs = frozenset[int]().union(*withheld.values())
            sequences, unfetched = sequences.omit_epochs(epochs), unfetched.omit_epochs(epochs)
            self._advertised_sets[fingerprint := compute_fingerprint(sequences)] = sequences
        peer = self._offers.peers.get(peer_name)
        acknowledged = peer.advertisement.acknowledged if peer else UNKNOWN_FINGERPRINT
        base = self._advertised_sets.get(acknowledged, EMPTY_SEQUENCES)
        additions = None if acknowledged == fingerprint else sequences - base
        fresh_ages = []
        # A peer that has restarted needs the whole set to become current, so it has the ages by then.
        if peer and (peer.needs_ages or (additions and not base)) and self.monitor.is_live(peer_name, now):
            fresh_ages, peer.needs_ages = self._list_fresh_ages(sequences, now), False
        keeps_records = (
            peer and peer.advertisement.echoed_deliveries is not None and self.monitor.is_live(peer_name, now)
        )
        advertisement = BatchAdvertisement(
            fingerprint=fingerprint,
            sequences=additions,
            acknowledged=peer.fingerprint if peer else b"",
            is_current=self._has_current_ledger,
            is_following=self._is_following(peer_name),
            clock_sample=self.camera_clock.create_sample(now),
            unfetched=unfetched,
            epoch_terms=self.epoch_terms.select_terms(additions or EMPTY_SEQUENCES, unfetched),
            evidence_age_s=self.evidence.get_age_s(now),
            sender_time=now,
            receiver_time=None if peer is None or peer.clock_offset_s is None else now + peer.clock_offset_s,
            is_writable=self._batches.is_writable,
            is_serving=self._is_serving,
            lost=self.evidence.find_lost_batches(peer_name, now),
            unreported=self.evidence.list_unreported_batches(peer_name),
            partial_evidence_age_s=self.evidence.get_partial_age_s(now),
            deliveries=self._deliveries.list_unconfirmed_records(peer_name) if keeps_records else [],
            echoed_deliveries=self._deliveries.take_echoes(peer_name),
            has_summit_contact=self._reports_summit_contact(now),
            fresh_ages=fresh_ages,
            age_s=0.0 if fresh_ages else None,
            site_times=self.site_clocks.list_times(now),
            withheld_terms=frozenset(withheld),
        )
        if withheld and (peer is None or peer.advertisement.withheld_terms is None):
            # Release 0.7.0 would take `sequences` as complete for the members of those programs too.
            advertisement = replace(advertisement, evidence_age_s=math.inf, partial_evidence_age_s=None)
        self._outbox.send(peer_name, advertisement)
        if peer and peer.notices:
            self._repeat_notices(peer_name, peer, now)

    def _repeat_notices(self, peer_name: str, peer: ReplicationPeer, now: float) -> None:
        for sequence, notice in list(peer.notices.items()):
            if sequence in peer.sequences or peer.push_deadlines.get(sequence, now) <= now:
                del peer.notices[sequence]
            else:
                self._outbox.send(peer_name, replace(notice, age_s=self.get_age_s(sequence, now)))
