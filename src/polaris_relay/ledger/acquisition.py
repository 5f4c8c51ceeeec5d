"""Obtains the files that a site lacks: the backlog after an outage, repairs, and the refill of a disk.

Each object in a window repeats one cycle until the site holds it: query the relays, then request the
missing files from a neighbor. `pushed_images` spares most fresh images the whole cycle, and the others its
first query. Windows bound the memory and the work per tick, whatever the backlog.

Invariants:
- Only a copy that a reachable site reports now counts, and objects with the fewest copies go first.
- Objects share a window only if they have the same urgency, the same number of copies and the same state
  of search. Neither a long class nor an unobtainable file can therefore hide another object.
- A neighbor that is full, or has evicted an object, still passes its files on: the site that lacks them
  requests them on that neighbor's behalf.
"""

import itertools
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from functools import reduce
from operator import and_

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.eviction import EVICTING_ROLES, REQUIRED_COPY_COUNT
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.pushed_images import MIN_FILES_PER_OBJECT, PushedImages
from polaris_relay.ledger.share_queries import ShareQueryTracker
from polaris_relay.ledger.source_selection import SourceSelector, TransitRoute
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import group_by_count, join_sequences
from polaris_relay.protocol.custody_messages import FileRequest, Urgency
from polaris_relay.protocol.network import NetworkView
from polaris_relay.protocol.object_store_messages import RestoreRequest
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.storage.space import BULK_LIMIT, EVICTION_LIMIT, REFILL_LIMIT

WINDOW_OBJECTS = 128
WINDOW_FILES = 6000
PIPELINED_OBJECTS = 8
"""Only this many objects of a window are requested from a neighbor that is still obtaining them."""
MAX_CONCURRENT_REFILLS = 32
MIN_SITES_TO_WAIT = 3
"""A site waits for an absent relay only while this many other sites report the object."""
WINDOW_UPDATE_S_PER_OBJECT = 0.003
"""Long windows follow the inventories this much later, so that they cost a fixed share of a core."""
FRESH_RETRY_S = 1.0
_MAX_BATCH_INTERVAL_S = 10.0
"""After this long without a batch, fetching no longer waits for batches, so that images are still saved."""
MIN_RETRY_S = 2.0
MAX_RETRY_S = 16.0
MAX_FAILURE_COUNT = 4
"""The search for an object that no routable site lists ends after this many requests without a file."""
SEARCH_INTERVAL_S = 30.0
"""Minimum time between two passes over the objects whose search has failed."""
STALL_FAILURE_COUNT = 5
"""After this many requests without a file, a window's first object no longer waits for a neighbor's copy."""
MAX_TRANSIT_BYTES = 256 * 10**6
"""A window requests this much at a time through a full neighbor, whose transit cache must hold it."""


@dataclass(eq=False)
class Acquisition:
    manifest: Manifest
    urgency: Urgency
    query_time: float | None = 0.0
    """When the next cycle starts. None while a share query runs."""
    is_new: bool = True
    """No cycle has started."""
    missing: dict[FileKey, FileEntry] = field(default_factory=dict)
    arrived: set[FileKey] = field(default_factory=set)
    """Files stored since the last share query started."""
    queued_file_count: int = 0
    """Files of this object and of those before it in its window."""
    queued_bytes: int = 0
    """Size of the objects before it in its window."""
    window_index: int = 0
    failure_count: int = 0
    is_stalled: bool = False
    """It has reached STALL_FAILURE_COUNT since its holders last changed."""
    transit_route: TransitRoute | None = None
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
        losses: LossDetector,
        bucket: BucketContents,
        pushed: PushedImages,
    ) -> None:
        self._pushed = pushed
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._inventories = inventories
        self._timeline = context.timeline
        self._losses = losses
        self._bucket = bucket
        self._sources = SourceSelector(context, inventories)
        self._is_active = self._is_throttled = False
        self._follows_batches = False
        """Whether the relays lack CPU time, and so fetch images no faster than those get their batches."""
        self._acquisitions_by_key: dict[ObjectKey, list[Acquisition]] = {}
        self.acquisitions: dict[SequenceNumber, Acquisition] = {}
        self._incomplete = EMPTY_SEQUENCES
        """Objects that a share query has found incomplete while no reachable site reported them."""
        self._exhausted = EMPTY_SEQUENCES
        """Those of `_incomplete` whose search has failed. They are searched again in passes."""
        self._deferred = EMPTY_SEQUENCES
        """Those of `_exhausted` that the current pass has searched."""
        self._next_pass_time = 0.0
        self._topology: object = None
        self._window_inputs: object = None
        self._window_topology: object = None
        self._window_fresh = EMPTY_SEQUENCES
        self._next_window_time = context.start_time
        self._stored_keys: dict[ObjectKey, None] = {}
        """Objects of which a file has arrived since `_confirm_stored_objects` last ran."""
        self._next_confirmation_time = context.start_time

    def list_missing_files(self, sequence: SequenceNumber) -> list[FileKey]:
        """Return the files that the site is known to lack and is trying to obtain, or cannot refill."""
        acquisition = self.acquisitions.get(sequence)
        if acquisition and self._is_active:
            return list(acquisition.missing)
        if (acquisition or sequence in self._incomplete) and (
            manifest := self._manifests.get_manifest(sequence)
        ):
            return [entry.file for entry in self._holdings.list_missing_entries(manifest)]
        inventories = map(self._inventories.get_inventory, self._context.config.sites)
        if (
            sequence in self._holdings.evicted
            and not any(sequence in inventory.receipts for inventory in inventories)
            and (manifest := self._manifests.get_manifest(sequence))
        ):
            return [entry.file for entry in self._holdings.list_unclaimed_entries(manifest)]
        return []

    def handle_files_stored(self, object_keys: Mapping[ObjectKey, list[FileKey]], now: float) -> None:
        if self._is_active:
            self._stored_keys |= dict.fromkeys(object_keys)
        for key in object_keys if self._incomplete else ():
            sequences = self._manifests.list_sequences(key)
            self._exhausted -= SequenceSet.from_numbers(sequences)
            self._incomplete -= SequenceSet.from_numbers(s for s in sequences if s not in self.acquisitions)
        for key, object_files in object_keys.items() if self._is_active else ():
            for acquisition in self._acquisitions_by_key.get(key, ()):
                self._record_arrivals(acquisition, object_files, now)

    def handle_tick(self, view: NetworkView, now: float, *, is_active: bool, is_throttled: bool) -> None:
        """A replica that is not active keeps its windows current, so that it can take over at once."""
        if is_active and not self._is_active:
            self._pushed.handle_disruption(now)  # Its predecessor's last claims may be missing.
            self._next_window_time = now
        self._is_active, self._is_throttled = is_active, is_throttled
        is_publishing = now < self._images.batch_time + _MAX_BATCH_INTERVAL_S
        self._follows_batches = is_throttled and is_publishing and self._context.role is not SiteRole.SOURCE
        startup_deadline = self._context.start_time + self._context.config.settings.link_timeout_s
        if not self._holdings.has_all_relays and now < startup_deadline:
            return
        if now >= self._next_pass_time:
            self._start_next_pass(now)
        self._follow_topology(view, now)
        self._pushed.handle_tick(now)
        self._update_window(now)
        if self._context.role in EVICTING_ROLES:
            self._holdings.next_file_bytes = self._find_next_file_bytes()
            self._holdings.next_refill_bytes = self._find_next_refill_bytes()
        if now >= self._next_confirmation_time:
            self._confirm_stored_objects(now)
        for acquisition in self.acquisitions.values() if is_active else ():
            if acquisition.query_time is not None and acquisition.query_time <= now:
                self._start_cycle(acquisition, now)

    def _find_next_file_bytes(self) -> int:
        """A refill is left out, because it must not cause an eviction."""
        sizes = (
            file.size
            for sequence, item in self.acquisitions.items()
            if not item.window_index and item.urgency >= Urgency.BACKLOG
            if item.holders and sequence not in self._holdings.evicted
            for file in item.missing
        )
        return max(sizes, default=0)

    def _find_next_refill_bytes(self) -> int:
        manifests = map(self._manifests.get_manifest, self._holdings.evicted - self._deferred)
        manifest = next((manifest for manifest in manifests if manifest and manifest.entries), None)
        return self._holdings.compute_required_bytes(manifest) if manifest else 0

    def _start_next_pass(self, now: float) -> None:
        """Each urgency has its own pass, which runs to its end, so that every object gets its turn."""
        self._next_pass_time = now + SEARCH_INTERVAL_S
        for sequences in self._split_by_alert_urgency(self._exhausted).values():
            if not any(sequence in sequences for sequence in self.acquisitions):
                self._deferred -= sequences

    def _confirm_stored_objects(self, now: float) -> None:
        """Query the evicted objects that have received files outside the windows, to claim those files."""
        keys, self._stored_keys, self._next_confirmation_time = self._stored_keys, {}, now + MIN_RETRY_S
        evicted = self._holdings.evicted | self._holdings.unclaimed
        for sequence in (
            sequence for key in keys if evicted for sequence in self._manifests.list_sequences(key)
        ):
            is_unclaimed = sequence in evicted and sequence not in self.acquisitions
            if is_unclaimed and (manifest := self._manifests.get_manifest(sequence)):
                self._share_queries.start_query(manifest, lambda result, now: None)

    def _record_arrivals(self, acquisition: Acquisition, files: list[FileKey], now: float) -> None:
        acquisition.arrived.update(files)
        acquisition.failure_count, had_missing = 0, bool(acquisition.missing)
        for file in files:
            acquisition.missing.pop(file, None)
        if acquisition.query_time is None:
            return
        if had_missing and not acquisition.missing:
            self._share_queries.request_claim(acquisition.manifest)
            acquisition.query_time = self._compute_retry_time(acquisition, FRESH_RETRY_S, now)
        elif not acquisition.missing:
            self._start_cycle(acquisition, now)
        elif acquisition.urgency is Urgency.FRESH:
            if acquisition.window_index:  # It shares the link with an earlier image, and is not lost.
                acquisition.query_time = max(acquisition.query_time, now + FRESH_RETRY_S)
        elif acquisition.source and now < acquisition.query_time:
            acquisition.query_time = max(acquisition.query_time, now + MIN_RETRY_S)

    def _follow_topology(self, view: NetworkView, now: float) -> None:
        reports = self._holdings.reports
        topology = (set(view.live_links), {report.incarnation for report in reports.values()})
        if topology != self._topology:
            self._topology = topology
            self._pushed.handle_disruption(now)
            self._sources.update_routes(view)
            self._deferred = EMPTY_SEQUENCES
            for acquisition in self.acquisitions.values():
                self._reset_backoff(acquisition, now)

    def _reset_backoff(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count = 0
        if acquisition.query_time is not None:
            acquisition.query_time = min(acquisition.query_time, now)

    def _update_window(self, now: float) -> None:
        images, holdings = self._images, self._holdings
        if self._context.sets.requested_repairs:
            self._context.sets.requested_repairs &= holdings.unavailable
        if not self._manifests.sequences - holdings.receipts - self._pushed.awaited:
            self.acquisitions, self._acquisitions_by_key, self._window_inputs = {}, {}, None
            self._incomplete = self._exhausted = self._deferred = EMPTY_SEQUENCES
            return
        is_recent = now < self._next_window_time and self._topology == self._window_topology
        if is_recent and not self._is_active:
            return
        fresh = self._find_fresh()
        if is_recent:
            if added := fresh - self._window_fresh - holdings.receipts:
                self._fill_window(
                    Urgency.FRESH, fresh & self._find_needed(EMPTY_SEQUENCES), self.acquisitions, now
                )
                self._window_fresh, self._window_inputs = self._window_fresh | added, None
            return
        self._window_topology, self._window_fresh = self._topology, fresh
        inventories = [self._inventories.get_inventory(site) for site in self._context.config.sites]
        refills = self._select_refills()
        inputs = (
            (inventories, self._inventories.reachable_sites, self._topology, refills, holdings.receipts),
            (images.without_local_batch, images.without_known_batch, images.required, images.preferred),
            (
                fresh,
                self._follows_batches,
                self._incomplete,
                self._exhausted,
                self._deferred,
                self._context.sets.requested_repairs,
            ),
            (
                holdings.unavailable,
                holdings.evicted,
                holdings.unclaimed,
                holdings.awaiting_object_store,
                self._manifests.sequences - self._pushed.awaited,
            ),
        )
        if inputs == self._window_inputs:
            return
        self._window_inputs = inputs
        previous, self.acquisitions, self._acquisitions_by_key = self.acquisitions, {}, {}
        for urgency, sequences in self._list_fitting_windows(self._find_needed(refills), previous):
            self._fill_window(urgency, sequences, previous, now)
        self._next_window_time = now + WINDOW_UPDATE_S_PER_OBJECT * len(self.acquisitions)
        if not self._is_active:
            self._next_window_time = get_next_period_time(self._next_window_time, self._context.period_s)

    def _select_refills(self) -> SequenceSet:
        """Return the oldest evicted objects that fit, so that a refill never causes the next eviction."""
        holdings, selected = self._holdings, []
        total_bytes = len(holdings.reports) * holdings.next_file_bytes
        for sequence in itertools.islice(holdings.evicted - self._deferred, MAX_CONCURRENT_REFILLS):
            if (acquisition := self.acquisitions.get(sequence)) and holdings.has_free_space(EVICTION_LIMIT):
                total_bytes += sum(file.size for file in acquisition.missing)
            elif holdings.has_free_space(REFILL_LIMIT) and (
                manifest := self._manifests.get_manifest(sequence)
            ):
                total_bytes += holdings.compute_required_bytes(manifest)
                if not holdings.has_free_space(REFILL_LIMIT, total_bytes):
                    break
            else:
                break
            selected.append(sequence)
        return SequenceSet.from_numbers(selected)

    def request_repairs(self, sequences: SequenceSet) -> None:
        """Fetch those of `sequences` that wait for an absent relay, without waiting any longer."""
        self._context.sets.requested_repairs |= sequences & self._holdings.unavailable

    def find_postponed(self) -> SequenceSet:
        """Return the objects that can wait for an absent relay, because they are safe and not needed."""
        images, peers = self._images, self._inventories.list_reachable_inventories()
        urgent = join_sequences([images.without_local_batch, images.required, self._manifests.references])
        waiting = self._holdings.unavailable - urgent - self._context.sets.requested_repairs
        groups = group_by_count(waiting, (peer.receipts for peer in peers))
        safe = join_sequences(groups[MIN_SITES_TO_WAIT:])
        return reduce(and_, (peer.receipts | peer.unavailable | peer.evicted for peer in peers), safe)

    def _find_needed(self, refills: SequenceSet) -> SequenceSet:
        needed = self._manifests.sequences - self._holdings.receipts
        self._incomplete &= needed
        needed -= self._pushed.awaited
        needed -= (self._holdings.evicted | self._holdings.unclaimed) - self._images.required - refills
        needed -= self._holdings.awaiting_object_store  # The disks could not hold what the bucket does.
        if self._follows_batches:
            queued = self._images.without_known_batch - SequenceSet.from_numbers(self._images.open_images)
            next_late = itertools.islice(
                queued - self._images.fresh - self._images.suspended, PIPELINED_OBJECTS
            )
            queued -= self._images.preferred
            needed -= queued - SequenceSet.from_numbers(next_late) - self._images.required
        replaced = self._context.sets.replaced
        # A refetch would undo the eviction of the replacement, but a late batch may wait for a failed search.
        if replaced and not self._images.overdue:
            needed -= replaced & self._losses.find_discarded()
        return needed and needed - self.find_postponed()

    def _find_fresh(self) -> SequenceSet:
        """Return the fresh images, and the references that they wait for."""
        fresh, images = self._images.fresh_manifests, self._images.open_images
        references = (self._images.required & self._manifests.references) - self._holdings.receipts
        if references:
            references &= join_sequences(images[sequence].inputs for sequence in fresh)
        return (SequenceSet.from_numbers(fresh) | references) - self._pushed.awaited

    def _split_by_alert_urgency(self, sequences: SequenceSet) -> dict[Urgency, SequenceSet]:
        """Partition `sequences`. BACKLOG has all those that no batch depends on."""
        images = self._images
        members = {
            Urgency.FRESH: self._find_fresh(),
            Urgency.UNPROCESSED: images.without_known_batch | (images.required & self._manifests.references),
            Urgency.REFERENCE: self._manifests.references | images.required,
            Urgency.BACKLOG: sequences,
        }
        classes = {}
        for urgency, selection in members.items():
            classes[urgency] = sequences & selection
            sequences -= selection
        return classes

    def _find_limited_by_space(self, needed: SequenceSet) -> SequenceSet:
        """Return the images that an evicting site needs for no batch, and that other sites hold."""
        context, images = self._context, self._images
        if (
            not needed
            or context.role not in EVICTING_ROLES
            or context.config.sites[context.site].object_store
        ):
            return EMPTY_SEQUENCES
        candidates = needed - self._manifests.references - images.required - self._holdings.evicted
        groups = group_by_count(
            candidates, (p.receipts for p in self._inventories.list_reachable_inventories())
        )
        if context.role is SiteRole.SOURCE:
            return join_sequences(groups[1:])
        return join_sequences(groups[REQUIRED_COPY_COUNT:]) - images.without_known_batch

    def _list_fitting_windows(
        self, needed: SequenceSet, previous: dict[SequenceNumber, Acquisition]
    ) -> Iterator[tuple[Urgency, SequenceSet]]:
        """A request cannot be cancelled, so a window has at most one optional object that does not fit."""
        optional = self._find_limited_by_space(needed)
        spare_bytes = self._holdings.compute_spare_bytes(EVICTION_LIMIT)
        references = needed & self._manifests.references
        if any(references & peer.receipts for peer in self._inventories.list_reachable_inventories()):
            spare_bytes = 0  # The space that the references leave is not known yet.
        for urgency, sequences in self._list_windows(needed):
            fitting: list[SequenceNumber] = []
            file_count = 0
            for sequence in itertools.islice(sequences & optional, WINDOW_OBJECTS):
                if (fitting and spare_bytes < 0) or file_count >= WINDOW_FILES:
                    break
                known = previous.get(sequence)
                if manifest := known.manifest if known else self._manifests.get_manifest(sequence):
                    fitting.append(sequence)
                    spare_bytes -= manifest.total_bytes
                    file_count += len(manifest.entries)
            if spare_bytes < 0:
                sequences -= optional - SequenceSet.from_numbers(fitting)
            yield urgency, sequences

    def _list_windows(self, needed: SequenceSet) -> Iterator[tuple[Urgency, SequenceSet]]:
        """Yield the candidates of each window, in the order in which they are requested."""
        inventories = self._inventories
        for site in self._sources.routable_sites if self._incomplete else ():
            self._exhausted -= inventories.get_inventory(site).receipts
            if site in inventories.reachable_sites:
                self._incomplete -= inventories.get_inventory(site).receipts
        self._exhausted &= self._incomplete
        self._deferred &= self._exhausted
        for urgency, sequences in self._split_by_alert_urgency(needed).items() if needed else ():
            if urgency is Urgency.FRESH:
                yield urgency, sequences
                continue
            if urgency is Urgency.UNPROCESSED:
                # Every late image waits for these, although they have the most copies.
                references = (sequences & self._manifests.references) - self._incomplete
                sequences -= references
                yield urgency, references
                if preferred := (sequences & self._images.preferred) - self._incomplete:
                    yield urgency, preferred
            unreported, *reported = inventories.group_by_copy_count(sequences)
            yield urgency, unreported - self._incomplete
            yield urgency, (unreported & self._incomplete) - self._exhausted
            for index, group in enumerate(filter(None, reported)):
                yield Urgency.REFILL if index and urgency is Urgency.BACKLOG else urgency, group
            yield urgency, (unreported & self._exhausted) - self._deferred

    def _fill_window(
        self,
        urgency: Urgency,
        sequences: SequenceSet,
        previous: dict[SequenceNumber, Acquisition],
        now: float,
    ) -> None:
        file_count = queued_bytes = 0
        for object_count, sequence in enumerate(sequences):
            if object_count >= WINDOW_OBJECTS or (file_count >= WINDOW_FILES and object_count >= 2):
                return
            acquisition = previous.get(sequence)
            if acquisition is None:
                if (manifest := self._manifests.get_manifest(sequence)) is None:
                    continue
                acquisition = Acquisition(manifest, urgency)
            holders = self._sources.list_holders(sequence)
            if holders != acquisition.holders:
                acquisition.is_stalled = False
                self._reset_backoff(acquisition, now)
            if (
                urgency < Urgency.BACKLOG <= acquisition.urgency
                or urgency is Urgency.FRESH < acquisition.urgency
            ):
                acquisition.query_time = now  # Its last query may still be queued behind the whole backlog.
            acquisition.urgency, acquisition.holders = urgency, holders
            if sequence not in self.acquisitions:
                self.acquisitions[sequence] = acquisition
                self._acquisitions_by_key.setdefault(acquisition.manifest.object_key, []).append(acquisition)
            file_count += len(acquisition.manifest.entries)
            acquisition.queued_file_count, acquisition.window_index = file_count, object_count
            acquisition.queued_bytes = queued_bytes
            if object_count < PIPELINED_OBJECTS:
                queued_bytes += acquisition.manifest.total_bytes
                if holders and not acquisition.transit_route and self._update_transit_route(acquisition):
                    self._reset_backoff(acquisition, now)

    def _update_transit_route(self, acquisition: Acquisition) -> TransitRoute | None:
        route = None
        if acquisition.window_index < PIPELINED_OBJECTS:
            sequence = acquisition.manifest.sequence
            route = self._sources.find_transit_route(sequence, is_stalled=acquisition.is_stalled)
        # A full neighbor fetches the files that a first batch waits for by itself.
        is_due = acquisition.urgency >= Urgency.REFERENCE and acquisition.queued_bytes < MAX_TRANSIT_BYTES
        acquisition.transit_route = route if route and (is_due or not route.uses_reserve) else None
        return acquisition.transit_route

    def _start_cycle(self, acquisition: Acquisition, now: float) -> None:
        acquisition.arrived.clear()
        is_first, acquisition.is_new = acquisition.is_new, False
        may_skip_query = is_first and (acquisition.urgency is Urgency.FRESH or not self._is_throttled)
        if may_skip_query and (entries := self._pushed.list_missing_entries(acquisition.manifest)):
            self._finish_cycle(acquisition, entries, now)
            return
        acquisition.query_time = None
        self._share_queries.start_query(
            acquisition.manifest,
            lambda result, now: self._finish_cycle(acquisition, result.missing_entries, now),
            urgency=acquisition.urgency,
            is_needed=lambda: self.acquisitions.get(acquisition.manifest.sequence) is acquisition,
        )

    def _finish_cycle(self, acquisition: Acquisition, missing_entries: list[FileEntry], now: float) -> None:
        manifest = acquisition.manifest
        acquisition.missing = {e.file: e for e in missing_entries if e.file not in acquisition.arrived}
        if acquisition.missing and not any(
            manifest.sequence in peer.receipts for peer in self._inventories.list_reachable_inventories()
        ):
            self._incomplete = self._incomplete.with_number(manifest.sequence)
        if not acquisition.missing:
            acquisition.query_time = now if missing_entries else now + FRESH_RETRY_S
        elif self.acquisitions.get(manifest.sequence) is acquisition:
            self._request_missing(acquisition, now)
            self._schedule_retry(acquisition, now)

    def _schedule_retry(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count += 1
        is_fresh = acquisition.urgency is Urgency.FRESH
        backoff_s = min(MIN_RETRY_S * 2 ** min(acquisition.failure_count - 1, 10), MAX_RETRY_S)
        if acquisition.transit_route:  # No receipt announces that the neighbor has the files.
            backoff_s = MIN_RETRY_S
        if acquisition.failure_count >= STALL_FAILURE_COUNT and not acquisition.window_index:
            acquisition.is_stalled = True
        interval_s = FRESH_RETRY_S if is_fresh or not acquisition.holders else backoff_s
        acquisition.query_time = self._compute_retry_time(acquisition, interval_s, now)
        if not acquisition.holders and acquisition.failure_count >= MAX_FAILURE_COUNT:
            if acquisition.source is not None:
                self._losses.record_failed_search(acquisition.manifest, list(acquisition.missing), now)
            if not is_fresh:
                self._exhausted = self._exhausted.with_number(acquisition.manifest.sequence)
                self._deferred = self._deferred.with_number(acquisition.manifest.sequence)

    def _compute_retry_time(self, acquisition: Acquisition, min_interval_s: float, now: float) -> float:
        file_count = max(acquisition.queued_file_count, MIN_FILES_PER_OBJECT * acquisition.window_index)
        return now + scale_retry_interval(min_interval_s, file_count) + self._context.lags.reply_lag_s

    def _estimate_age(self, acquisition: Acquisition, now: float) -> float:
        return self._timeline.estimate_age(
            acquisition.manifest.object_key, acquisition.manifest.exposure, now
        )

    def _is_queued_upstream(self, acquisition: Acquisition) -> bool:
        """Whether the neighbor has yet to obtain the object and many before it. Its receipt ends the wait."""
        if acquisition.urgency is Urgency.FRESH or acquisition.window_index < PIPELINED_OBJECTS:
            return False
        sequence = acquisition.manifest.sequence
        if not acquisition.holders:  # The inventory of a distant site can arrive before the route to it.
            return any(sequence in peer.receipts for peer in self._inventories.list_reachable_inventories())
        return len(self._sources.find_supply_path(sequence)) > 1

    def _request_missing(self, acquisition: Acquisition, now: float) -> None:
        context, holdings, sequence = self._context, self._holdings, acquisition.manifest.sequence
        acquisition.source = self._sources.choose_source(sequence, acquisition.failure_count)
        has_space = acquisition.urgency <= Urgency.REFERENCE or holdings.has_free_space(BULK_LIMIT)
        if not has_space or self._is_queued_upstream(acquisition):
            return
        urgency, age_s = acquisition.urgency, self._estimate_age(acquisition, now)
        missing = acquisition.missing.values()

        relays = list(holdings.reports)
        if acquisition.failure_count // 2 % 2:  # A storage error may keep a relay from taking its files.
            relays = [relay for relay in relays if not holdings.reports[relay].faults] or relays

        def create_request(entries: Collection[FileEntry]) -> FileRequest:
            targets = context.placement.assign_files(context.site, entries, relays)
            return FileRequest(targets, urgency, age_s, acquisition.manifest.exposure.instrument or "")

        if self._bucket.may_have_files(sequence):
            for relay, files in create_request(missing).files_by_target.items():
                context.outbox.send(relay, RestoreRequest(FileRequest({relay: files}, urgency, age_s)))
            if not acquisition.failure_count:
                return
        if urgency <= Urgency.REFERENCE and context.site in context.config.processing_sites:
            transit_requests = self._sources.address_transit_requests(
                sequence, missing, acquisition.failure_count
            )
            for relay, targets in transit_requests:
                context.outbox.send(relay, FileRequest(targets, urgency, age_s), urgency.request_priority)
        sources = [acquisition.source]
        if (
            acquisition.source
            and not acquisition.window_index
            and acquisition.failure_count >= MAX_FAILURE_COUNT - 1
        ):
            sources += self._sources.list_alternatives(acquisition.source, sequence)
        if route := self._update_transit_route(acquisition):
            self._request_transit(acquisition, route, age_s)
            sources.append(route.neighbor)
        if urgency is Urgency.FRESH:
            # The first choice may only have been reconnecting, and alerts cannot wait for its next turn.
            sources.append(self._sources.choose_source(sequence, 0))
        for site in filter(None, dict.fromkeys(sources)):
            self._send_requests(acquisition, site, missing, create_request)

    def _request_transit(self, acquisition: Acquisition, route: TransitRoute, age_s: float) -> None:
        """Have the missing files sent to the neighbor of `route`, from which a later cycle fetches them."""
        urgency, missing = acquisition.urgency, list(acquisition.missing.values())
        if route.uses_reserve:
            urgency, limit_bytes = Urgency.REFERENCE, MAX_TRANSIT_BYTES - acquisition.queued_bytes
            sizes = itertools.accumulate(entry.file.size for entry in missing)
            missing = missing[: 1 + sum(size < limit_bytes for size in sizes)]

        def create_request(entries: Collection[FileEntry]) -> FileRequest:
            shares = self._sources.assign_entries(route.neighbor, entries).items()
            return FileRequest({relay: [e.file for e in share] for relay, share in shares}, urgency, age_s)

        for site in route.sources:
            self._send_requests(acquisition, site, missing, create_request)

    def _send_requests(
        self,
        acquisition: Acquisition,
        site: str,
        missing: Collection[FileEntry],
        create_request: Callable[[Collection[FileEntry]], FileRequest],
    ) -> None:
        outbox, sequence, urgency = self._context.outbox, acquisition.manifest.sequence, acquisition.urgency
        # Only the first object of a window shows that its source is stalled. The others are queued behind it.
        is_stalled = not acquisition.window_index and acquisition.failure_count >= MAX_FAILURE_COUNT - 1
        is_broadcast = is_stalled or urgency is Urgency.FRESH
        requests = self._sources.address_requests(site, sequence, missing, is_broadcast=is_broadcast)
        for relay, entries in requests.items():
            outbox.send(relay, create_request(entries), urgency.request_priority)
        # A fresh image that no site lists is still arriving, so no bucket is searched for it.
        if urgency is not Urgency.FRESH or acquisition.holders:
            # A relay may be cut off from the bucket. An object of which nothing has arrived may be queued.
            is_due = not acquisition.window_index or len(missing) < len(acquisition.manifest.entries)
            rank = acquisition.failure_count // 2 if is_due else 0
            for relay, entries in self._sources.address_restores(site, sequence, missing, rank).items():
                outbox.send(relay, RestoreRequest(create_request(entries)), urgency.request_priority)
