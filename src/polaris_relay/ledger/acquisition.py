"""Obtains the files that a site lacks: the backlog after an outage, repairs, and the refill of a disk.

Each object in the window repeats one cycle until the site holds it: query the relays, then request the
missing files from a neighbor. Every urgency class has its own window, so memory and work per tick do not
depend on the size of the backlog, and a long class never hides a more urgent one.
"""

import itertools
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import and_

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import (
    BULK_SPACE_MULTIPLE,
    EVICTION_SPACE_MULTIPLE,
    REFILL_SPACE_MULTIPLE,
    SiteHoldings,
)
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.ledger.source_selection import SourceSelector
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.config import NodeRole
from polaris_relay.model.custody_messages import FileRequest, Urgency
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.network import NetworkView
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences

WINDOW_OBJECTS = 128
WINDOW_FILES = 6000
MAX_CONCURRENT_REFILLS = 32
MAX_UNSAVED_OBJECTS = 64
"""A client may be waiting for this many of the newest objects to be saved."""
PUSH_GRACE_S = 1.0
"""A fresh image's files are pushed. Requests for them start this long after its manifest arrives."""
DISRUPTION_WINDOW_S = 3.0
"""No grace applies for this long after a relay or link has changed, because pushed files may be gone."""
FRESH_RETRY_S = 1.0
MIN_RETRY_S = 2.0
MAX_RETRY_S = 16.0
DEFERRAL_FAILURE_COUNT = 4
DEFERRAL_S = 30.0
"""An object that no routable site holds leaves the window for this long, after that many requests."""


@dataclass(eq=False)
class Acquisition:
    manifest: Manifest
    urgency: Urgency
    request_time: float
    """No request is sent before this time."""
    query_time: float | None = 0.0
    """When the next cycle starts. None while a share query runs."""
    missing: dict[FileKey, FileEntry] = field(default_factory=dict)
    arrived: set[FileKey] = field(default_factory=set)
    """Files stored since the last share query started."""
    queued_file_count: int = 0
    """Files of this object and of those before it in its window."""
    failure_count: int = 0
    source: str | None = None
    holders: list[str] = field(default_factory=list)


class Acquirer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        inventories: InventoryExchange,
        timeline: Timeline,
        losses: LossDetector,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._inventories = inventories
        self._timeline = timeline
        self._losses = losses
        self._sources = SourceSelector(context.config, context.site, inventories)
        self._is_active = False
        self.acquisitions: dict[SequenceNumber, Acquisition] = {}
        self._deferred = EMPTY_SEQUENCES
        self._deferral_expiry_time = 0.0
        self._topology: object = None
        self._disruption_time = context.start_time
        self._window_inputs: object = None
        self._stored_keys: dict[ObjectKey, None] = {}
        """Objects of which a file has arrived since `_confirm_stored_objects` last ran."""
        self._next_confirmation_time = context.start_time

    def list_missing_files(self, sequence: SequenceNumber) -> list[FileKey]:
        """Return the files that the site is known to lack and is trying to obtain."""
        acquisition = self.acquisitions.get(sequence)
        if acquisition and self._is_active:
            return list(acquisition.missing)
        if (acquisition or sequence in self._deferred) and (
            manifest := self._manifests.get_manifest(sequence)
        ):
            return [entry.file for entry in self._holdings.list_missing_entries(manifest)]
        return []

    def handle_files_stored(self, files: list[FileKey], now: float) -> None:
        object_keys = dict.fromkeys(file.object_key for file in files)
        if self._is_active:
            self._stored_keys |= object_keys
        for key in object_keys if self._deferred else ():
            self._deferred -= SequenceSet.from_numbers(self._manifests.list_sequences(key))
        for acquisition in self.acquisitions.values() if self._is_active else ():
            if acquisition.manifest.object_key in object_keys:
                self._record_arrivals(acquisition, files, now)

    def handle_tick(self, view: NetworkView, now: float, *, is_active: bool) -> None:
        """A replica that is not active keeps its windows current, so that it can take over at once."""
        self._is_active = is_active
        startup_deadline = self._context.start_time + self._context.config.cluster.link_timeout_s
        if not self._holdings.has_all_relays and now < startup_deadline:
            return
        if now >= self._deferral_expiry_time:
            self._deferred, self._deferral_expiry_time = EMPTY_SEQUENCES, now + DEFERRAL_S
        self._follow_topology(view, now)
        self._update_window(now)
        if now >= self._next_confirmation_time:
            self._confirm_stored_objects(now)
        for acquisition in self.acquisitions.values() if is_active else ():
            if acquisition.query_time is not None and acquisition.query_time <= now:
                self._start_cycle(acquisition)

    def _confirm_stored_objects(self, now: float) -> None:
        """Query the evicted objects that have received files outside the windows, to claim those files."""
        keys, self._stored_keys, self._next_confirmation_time = self._stored_keys, {}, now + MIN_RETRY_S
        evicted = self._holdings.evicted
        for sequence in (
            sequence for key in keys if evicted for sequence in self._manifests.list_sequences(key)
        ):
            is_unclaimed = sequence in evicted and sequence not in self.acquisitions
            if is_unclaimed and (manifest := self._manifests.get_manifest(sequence)):
                self._share_queries.start_query(manifest, lambda result, now: None)

    def _record_arrivals(self, acquisition: Acquisition, files: list[FileKey], now: float) -> None:
        acquisition.arrived.update(files)
        acquisition.failure_count = 0
        for file in files:
            acquisition.missing.pop(file, None)
        if acquisition.query_time is None:
            return
        if not acquisition.missing:
            self._start_cycle(acquisition)
        elif acquisition.urgency is not Urgency.FRESH and acquisition.source and now < acquisition.query_time:
            acquisition.query_time = max(acquisition.query_time, now + MIN_RETRY_S)

    def _follow_topology(self, view: NetworkView, now: float) -> None:
        reports = self._holdings.reports
        topology = (set(view.live_links), {report.incarnation for report in reports.values()})
        if topology != self._topology:
            self._topology, self._disruption_time = topology, now
            self._sources.update_routes(view)
            self._deferred = EMPTY_SEQUENCES
            for acquisition in self.acquisitions.values():
                acquisition.request_time = now
                self._reset_backoff(acquisition, now)

    def _reset_backoff(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count = 0
        if acquisition.query_time is not None:
            acquisition.query_time = min(acquisition.query_time, max(now, acquisition.request_time))

    def _update_window(self, now: float) -> None:
        images, holdings = self._images, self._holdings
        inventories = [self._inventories.get_inventory(site) for site in self._context.config.sites]
        refills = self._select_refills()
        inputs = (
            (inventories, self._inventories.reachable_sites, self._topology, refills, holdings.receipts),
            (images.without_local_batch, images.without_known_batch, images.required),
            (list(images.fresh_manifests), self._deferred, len(self.acquisitions)),
        )
        if inputs == self._window_inputs:
            return
        self._window_inputs = inputs
        previous, self.acquisitions = self.acquisitions, {}
        for urgency, sequences in self._classify_needed(refills).items():
            self._fill_window(urgency, sequences, previous, now)

    def _select_refills(self) -> SequenceSet:
        """Return the oldest evicted objects that fit, so that a refill never causes the next eviction."""
        holdings, selected, total_bytes = self._holdings, [], 0
        for sequence in itertools.islice(holdings.evicted - self._deferred, MAX_CONCURRENT_REFILLS):
            if (acquisition := self.acquisitions.get(sequence)) and holdings.has_free_space(
                EVICTION_SPACE_MULTIPLE
            ):
                total_bytes += sum(file.size for file in acquisition.missing)
            elif holdings.has_free_space(REFILL_SPACE_MULTIPLE) and (
                manifest := self._manifests.get_manifest(sequence)
            ):
                total_bytes += manifest.total_bytes
                if not holdings.has_free_space(REFILL_SPACE_MULTIPLE, total_bytes):
                    break
            else:
                break
            selected.append(sequence)
        return SequenceSet.from_numbers(selected)

    def _find_postponed(self, held_elsewhere: SequenceSet) -> SequenceSet:
        """Return the objects that can wait for an absent relay, because nothing needs its files now."""
        unavailable = self._holdings.unavailable
        newest = itertools.islice(reversed(unavailable), MAX_UNSAVED_OBJECTS)
        unsaved = SequenceSet.from_numbers(itertools.filterfalse(self._inventories.is_saved, newest))
        urgent = (
            unsaved,
            self._images.without_local_batch,
            self._images.required,
            self._manifests.references,
        )
        return (unavailable & held_elsewhere) - join_sequences(urgent)

    def _classify_needed(self, refills: SequenceSet) -> dict[Urgency, SequenceSet]:
        images, holdings = self._images, self._holdings
        needed = self._manifests.sequences - holdings.receipts
        needed -= holdings.evicted - images.required - refills
        if not needed:
            return {}
        peers = self._inventories.list_reachable_inventories()
        held_elsewhere = reduce(
            and_, (peer.receipts | peer.unavailable | peer.evicted for peer in peers), needed
        )
        # Two sites that both wait for a relay may lack the same files, so neither can rely on the other.
        needed -= self._find_postponed(held_elsewhere - join_sequences(peer.unavailable for peer in peers))
        obtainable = (self._inventories.get_inventory(site).receipts for site in self._sources.routable_sites)
        needed -= self._deferred - join_sequences(obtainable)
        members = {
            Urgency.FRESH: SequenceSet.from_numbers(images.fresh_manifests),
            Urgency.UNPROCESSED: images.without_known_batch | (images.required & self._manifests.references),
            Urgency.REFERENCE: self._manifests.references | images.required,
            Urgency.BACKLOG: needed - held_elsewhere,
            Urgency.REFILL: needed,
        }
        classes = {}
        for urgency, sequences in members.items():
            classes[urgency] = needed & sequences
            needed -= sequences
        return classes

    def _fill_window(
        self,
        urgency: Urgency,
        sequences: SequenceSet,
        previous: dict[SequenceNumber, Acquisition],
        now: float,
    ) -> None:
        file_count = 0
        for object_count, sequence in enumerate(sequences):
            if object_count >= WINDOW_OBJECTS or (file_count >= WINDOW_FILES and object_count >= 2):
                return
            acquisition = previous.get(sequence)
            if acquisition is None:
                if (manifest := self._manifests.get_manifest(sequence)) is None:
                    continue
                is_pushed = urgency is Urgency.FRESH and now > self._disruption_time + DISRUPTION_WINDOW_S
                acquisition = Acquisition(manifest, urgency, now + PUSH_GRACE_S * is_pushed)
            holders = self._sources.list_holders(sequence)
            if holders != acquisition.holders:
                self._reset_backoff(acquisition, now)
            acquisition.urgency, acquisition.holders = urgency, holders
            self.acquisitions[sequence] = acquisition
            file_count += len(acquisition.manifest.entries)
            acquisition.queued_file_count = file_count

    def _start_cycle(self, acquisition: Acquisition) -> None:
        acquisition.query_time = None
        acquisition.arrived.clear()
        self._share_queries.start_query(acquisition.manifest, partial(self._finish_cycle, acquisition))

    def _finish_cycle(self, acquisition: Acquisition, result: ShareQueryResult, now: float) -> None:
        manifest = acquisition.manifest
        missing_entries = result.missing_entries
        acquisition.missing = {e.file: e for e in missing_entries if e.file not in acquisition.arrived}
        if not acquisition.missing:
            acquisition.query_time = now if missing_entries else now + FRESH_RETRY_S
        elif now < acquisition.request_time:
            acquisition.query_time = acquisition.request_time
        elif self.acquisitions.get(manifest.sequence) is acquisition:
            self._request_missing(acquisition, now)
            self._schedule_retry(acquisition, now)

    def _schedule_retry(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count += 1
        is_fresh = acquisition.urgency is Urgency.FRESH
        backoff_s = min(MIN_RETRY_S * 2 ** min(acquisition.failure_count - 1, 10), MAX_RETRY_S)
        interval_s = FRESH_RETRY_S if is_fresh or not acquisition.holders else backoff_s
        acquisition.query_time = now + scale_retry_interval(interval_s, acquisition.queued_file_count)
        if not acquisition.holders and acquisition.failure_count >= DEFERRAL_FAILURE_COUNT:
            if acquisition.source is not None:
                sequence, age_s = acquisition.manifest.sequence, self._estimate_age(acquisition, now)
                self._losses.record_failed_search(sequence, list(acquisition.missing), age_s)
            if not is_fresh:
                self._deferred = self._deferred.with_number(acquisition.manifest.sequence)

    def _estimate_age(self, acquisition: Acquisition, now: float) -> float:
        return self._timeline.estimate_age(
            acquisition.manifest.object_key, acquisition.manifest.exposure, now
        )

    def _request_missing(self, acquisition: Acquisition, now: float) -> None:
        context, holdings, sequence = self._context, self._holdings, acquisition.manifest.sequence
        acquisition.source = self._sources.choose_source(sequence, acquisition.failure_count)
        has_space = acquisition.urgency <= Urgency.REFERENCE or holdings.has_free_space(BULK_SPACE_MULTIPLE)
        if acquisition.source is None or not has_space:
            return
        targets = context.placement.assign_files(context.site, acquisition.missing.values(), holdings.reports)
        request = FileRequest(targets, acquisition.urgency, self._estimate_age(acquisition, now))
        sources: list[str | None] = [acquisition.source]
        if acquisition.urgency is Urgency.FRESH:
            # The first choice may only have been reconnecting, and alerts cannot wait for its next turn.
            sources.append(self._sources.choose_source(sequence, 0))
        for site in filter(None, dict.fromkeys(sources)):
            for relay in context.config.list_nodes(site, NodeRole.RELAY):
                context.outbox.send(relay, request, acquisition.urgency.request_priority)
