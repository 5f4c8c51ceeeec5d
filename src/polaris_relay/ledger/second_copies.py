"""Decides which objects this site holds on two hosts, so that one dead host at every site loses no file.

Sites are ranked: archives, primary, source, standby. An object's second copy belongs at the first site that
is reachable and has the object, two hosts and space. No message assigns it: each site decides from the
current inventories. See journal/decisions/second-copy.md.

A site starts a copy in the gap between two images, and only while no other site lists it as planned. It
drops a plan that it has not started when a preceding site has one. So one site copies at a time, until an
object has had no second copy for COPY_TIMEOUT_S.

Invariants:
- A site releases a second copy only for lack of space, or while a preceding site reports one, or any
  site reports the object in its object store.
- Second copies go before any file is refused, and inessential ones before any object is evicted or an
  essential one lacks space. `storage.space` has the limits.
- An object waits for its first copy once. No restart of a ledger or a relay starts that wait again.
"""

import itertools
import math
from collections.abc import Iterable, Iterator

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import MIN_LOAD, estimate_load
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.storage.space import UPGRADE_FREE_FRACTION, CopyLimits, get_copy_limits

PLAN_INTERVAL_S, _PASSIVE_PLAN_INTERVAL_S = 0.5, 2.0
PLAN_DELAY_S = 5.0
"""A site lists a copy as planned for this long before it starts, so that a preceding site can take it."""
COPY_TIMEOUT_S = 40.0
"""After this long a new object waits for no other site and no gap, so that it meets COPY_DEADLINE_S."""
COPY_DEADLINE_S = 60.0
GAP_DURATION_S = 12.0
"""Copies start only this soon after a batch, so that they end before the camera's next readout."""
MAX_CADENCE_S = 60.0
"""No further image is expected unless the last two batches, and the present, are at most this far apart."""
RESTART_DELAY_S = 10.0
"""A second copy that is no longer reported is replaced this much later than a new one is made."""
NEW_WINDOW_OBJECTS = 16
OLD_WINDOW_OBJECTS = 4
RELEASE_WINDOW_OBJECTS = 16
"""Of large objects. See `estimate_load`."""
RECENT_OBJECT_COUNT = 64
"""This many of the newest images from before an upgrade, and of the other objects, count as new."""

_ROLE_ORDER = (SiteRole.ARCHIVE, SiteRole.PRIMARY, SiteRole.SOURCE, SiteRole.STANDBY)


class _ExpiringSet:
    def __init__(self) -> None:
        self._groups: list[tuple[float, SequenceSet]] = []

    def add_sequences(self, sequences: SequenceSet, lifetime_s: float, now: float) -> None:
        groups = [*self._groups, (now + lifetime_s, sequences)]
        self._groups = [(end_time, group) for end_time, group in groups if group and end_time > now]

    def get_sequences(self, now: float) -> SequenceSet:
        return join_sequences(group for end_time, group in self._groups if end_time > now)


class SecondCopyPlanner:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        sets: DurableSets,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._inventories = inventories
        self._sets = sets
        sites = context.config.sites
        ranking = sorted(sites, key=lambda site: (_ROLE_ORDER.index(sites[site].role), site))
        self._preceding_sites = ranking[: ranking.index(context.site)]
        self._before_upgrade = (sets.second_copy_examined or manifests.sequences) - sets.second_copy_admitted
        for known in (manifests.images, manifests.sequences - manifests.images):
            self._before_upgrade -= SequenceSet.from_numbers(
                itertools.islice(reversed(known), RECENT_OBJECT_COUNT)
            )
        self._once_protected = sets.second_copy_elsewhere
        self._inessential = EMPTY_SEQUENCES
        """The objects from before an upgrade, and those of `DurableSets.second_copy_elsewhere`."""
        self._displaced_bytes = 0.0
        """The space that the next essential copies lack."""
        self._preexisting = self._waited = manifests.sequences
        """The objects that are older than this process, and also those whose wait it has started."""
        self._owned = EMPTY_SEQUENCES
        """The objects of which this site has had a second copy, and has had no reason to release it."""
        self._unheard_sites = sites.keys() - {context.site}
        """The other sites from which this process has received no inventory."""
        self._reported_relays: set[str] = set()
        self._candidates = self._superseded = self._stalled = EMPTY_SEQUENCES
        self._unplanned = EMPTY_SEQUENCES
        """The held objects without a second copy for which the last plan makes none."""
        self._delayed, self._within_timeout, self._within_deadline = (_ExpiringSet() for _ in range(3))
        self._committed = self._releasable = EMPTY_SEQUENCES
        self._batch_times = (-math.inf, -math.inf)
        """When this ledger learned of the last two batches."""
        self._next_plan_time = context.start_time
        self.additions: dict[SequenceNumber, Urgency] = {}
        """The objects to copy now."""
        self.releases = EMPTY_SEQUENCES
        """The second copies to release now, for lack of space."""
        self.release_bytes = 0
        """Their size, as of the last plan."""
        self.planned = EMPTY_SEQUENCES
        """The objects that this site is copying or will copy."""
        self.unprotected = EMPTY_SEQUENCES
        """The saved objects of this site that no reachable site holds on two hosts."""
        self.lacking_space = EMPTY_SEQUENCES
        """Those of `unprotected` that this site has no space for, and no reachable site plans to copy."""
        self.missing = EMPTY_SEQUENCES
        """Those of `unprotected` whose copy is lost or overdue here, despite two hosts and space."""

    @property
    def redundant(self) -> SequenceSet:
        """The second copies that a preceding site has too. Their release reads the first copies again."""
        return self._releasable & self._superseded & self._find_optional_copies()

    def compute_release_bytes(self) -> int:
        """Return the size of the second copies that the present free space has the site release next."""
        return sum(manifest.total_bytes for manifest in self._select_releases())

    def keeps_second_copy(self, sequence: SequenceNumber) -> bool:
        return sequence in self._holdings.with_second_copies and sequence not in self._superseded

    def expects_second_copy(self, sequence: SequenceNumber) -> bool:
        """Whether this site keeps, or is going to make, a second copy of the held object."""
        is_planned = sequence not in self._unplanned and sequence not in self._superseded
        return is_planned or self.keeps_second_copy(sequence)

    def handle_tick(self, stalled: SequenceSet, now: float) -> None:
        """`stalled` are objects whose files cannot be copied or released at present."""
        if now < self._next_plan_time:
            return
        # Only the plan of the active replica is carried out.
        is_deferred = bool(self._images.fresh) and not self._context.replicas.is_active
        interval_s = _PASSIVE_PLAN_INTERVAL_S if is_deferred else PLAN_INTERVAL_S
        self._next_plan_time, self._stalled = get_next_period_time(now, interval_s), stalled
        self._sets.second_copy_admitted = self._manifests.sequences - self._before_upgrade
        self._sets.second_copy_examined = self._sets.second_copy_examined or self._manifests.sequences
        self._update_candidates(now)
        if is_gap := self._detect_gap(now):
            self._releasable = self._superseded
        previous, self.additions = self.additions, {}
        self.planned = self.releases = self.lacking_space = EMPTY_SEQUENCES
        inessential_bytes, essential_bytes = self._compute_shortages()
        selected = self._select_releases()
        self.release_bytes = sum(manifest.total_bytes for manifest in selected)
        if inessential_bytes > 0:
            # The files of an interrupted copy may have arrived, and no relay claims them until a query.
            interrupted = [item for item in previous if essential_bytes > 0 or item in self._inessential]
            self.releases = SequenceSet.from_numbers([*(item.sequence for item in selected), *interrupted])
            previous = {item: urgency for item, urgency in previous.items() if item not in self.releases}
        self._displaced_bytes = 0.0
        if self._context.placement.count_hosts(self._context.site, self._holdings.absent_relays) > 1:
            self._select_additions(previous, is_gap, now)
        single_copies = self._holdings.receipts - self._holdings.duplicated
        self._unplanned = single_copies - self.planned - (self._candidates & stalled)
        self._update_missing(now)

    def _update_missing(self, now: float) -> None:
        context, holdings = self._context, self._holdings
        # After a restart, the claims of the remaining relays still name the rule of a second copy.
        self._owned |= holdings.duplicated | (holdings.with_second_copies & self._preexisting)
        self._owned -= join_sequences([self._superseded, self.releases, holdings.evicted])
        self.missing = EMPTY_SEQUENCES
        is_informed = now >= context.start_time + context.config.settings.link_timeout_s
        if self.unprotected and is_informed and context.placement.count_hosts(context.site) > 1:
            overdue = self.unprotected - self._inessential - self._within_deadline.get_sequences(now)
            self.missing = (overdue | (self.unprotected & self._owned)) - self.lacking_space

    def _detect_gap(self, now: float) -> bool:
        """Return whether work that starts now stays off the alert path. An archive is never on it."""
        images = self._images
        previous, self._committed = self._committed, self._manifests.images - images.without_known_batch
        if self._committed - previous:
            self._batch_times = (self._batch_times[1], now)
        previous_time, last_time = self._batch_times
        is_observing = max(last_time - previous_time, now - last_time) <= MAX_CADENCE_S
        is_image_due = is_observing and now > last_time + GAP_DURATION_S
        is_in_flight = any(sequence in images.without_known_batch for sequence in images.fresh_manifests)
        return self._context.role is SiteRole.ARCHIVE or not (is_image_due or is_in_flight)

    def _update_candidates(self, now: float) -> None:
        context, inventories, holdings = self._context, self._inventories, self._holdings
        self._superseded = protected = self._find_superseding(context.site)
        for site in inventories.reachable_sites:
            inventory = inventories.get_inventory(site)
            protected |= inventory.duplicated | inventory.in_object_store
            self._superseded |= self._find_superseding(site)
        self._update_inessential()
        held = holdings.receipts - holdings.duplicated
        if context.role is SiteRole.SOURCE:
            held &= self._find_possibly_saved()
        self.unprotected, candidates = held - protected, held - self._superseded
        for site in set(self._preceding_sites).intersection(inventories.reachable_sites):
            inventory = inventories.get_inventory(site)
            if context.placement.count_hosts(site, inventory.absent_relays) > 1 and not inventory.is_full:
                # A copy moves only once: not to this site while the object is on its way to a preceding one.
                candidates -= protected - inventory.receipts
        added, self._candidates = candidates - self._candidates, candidates
        self._start_waits(added, now)
        self._once_protected |= self._superseded | holdings.duplicated

    def _find_possibly_saved(self) -> SequenceSet:
        """Until every other site has sent an inventory, any object older than this process may be saved."""
        other_sites = self._context.config.sites.keys() - {self._context.site}
        receipts = join_sequences(self._inventories.get_inventory(site).receipts for site in other_sites)
        return receipts | self._preexisting if self._unheard_sites else receipts

    def _find_superseding(self, site: str) -> SequenceSet:
        """Return the objects that need no second copy here, according to the last inventory of `site`."""
        inventory = self._inventories.get_inventory(site)
        if site in self._preceding_sites:
            return inventory.in_object_store | inventory.duplicated
        if site != self._context.site and site in self._context.config.processing_sites:
            return inventory.in_object_store | (inventory.duplicated & inventory.references)
        return inventory.in_object_store

    def _update_inessential(self) -> None:
        """Inventories live in memory, so a restart in an outage relies on the stored set."""
        sets, reachable_sites = self._sets, self._inventories.reachable_sites
        self._unheard_sites.difference_update(reachable_sites)
        unreachable_sites = self._context.config.sites.keys() - {self._context.site, *reachable_sites}
        is_informed = self._unheard_sites.isdisjoint(self._preceding_sites)
        earlier = EMPTY_SEQUENCES if is_informed else sets.second_copy_elsewhere
        last_listed = map(self._find_superseding, unreachable_sites)
        sets.second_copy_elsewhere = join_sequences([earlier, self._superseded, *last_listed])
        self._inessential = sets.second_copy_elsewhere | self._before_upgrade

    def _start_waits(self, added: SequenceSet, now: float) -> None:
        for relay in self._holdings.reports.keys() - self._reported_relays:
            # A ledger that has lost its catalog learns from these which objects are older than its process.
            self._reported_relays.add(relay)
            self._preexisting |= self._holdings.reports[relay].manifests
            self._waited |= self._preexisting
        waiting = (added - self._waited) | (added & self._inessential)
        self._waited |= added
        self._delayed.add_sequences(waiting - self._once_protected, PLAN_DELAY_S, now)
        self._delayed.add_sequences(added & self._once_protected, PLAN_DELAY_S + RESTART_DELAY_S, now)
        self._within_timeout.add_sequences(waiting, COPY_TIMEOUT_S, now)
        self._within_deadline.add_sequences(added, COPY_DEADLINE_S, now)
        # Until then, an existing second copy may only be unreported.
        report_time = self._context.start_time + self._context.config.settings.link_timeout_s
        self._delayed.add_sequences(added, report_time - now, now)

    def _select_additions(self, previous: dict[SequenceNumber, Urgency], is_gap: bool, now: float) -> None:
        inventories, sites = self._inventories, self._context.config.sites
        plans = {site: inventories.get_inventory(site).duplicating for site in inventories.reachable_sites}
        preceding_plans = join_sequences(plans.get(site, EMPTY_SEQUENCES) for site in self._preceding_sites)
        uploads = join_sequences(
            inventories.get_inventory(site).receipts
            for site in (self._context.site, *inventories.reachable_sites)
            if sites[site].object_store
        )
        timed_out = self._candidates - self._within_timeout.get_sequences(now)
        blocked = (join_sequences(plans.values()) | (uploads - timed_out)) if is_gap else self._candidates
        delayed = self._delayed.get_sequences(now) | (blocked - (timed_out & self.unprotected))
        new = self._candidates - self._once_protected - self._before_upgrade
        old = self._candidates - new - preceding_plans
        new -= preceding_plans - (timed_out & self.unprotected) - SequenceSet.from_numbers(previous)
        essential_limit, limit = self._get_limits(True).addition, self._get_limits(False).addition
        upgrade_limit = limit._replace(free_fraction=UPGRADE_FREE_FRACTION)
        added_bytes = 0
        for candidates, addition_limit, urgency, window_size in (
            (new, essential_limit, Urgency.BACKLOG, NEW_WINDOW_OBJECTS),
            (old - self._inessential, essential_limit, Urgency.REFILL, OLD_WINDOW_OBJECTS),
            ((old & self._inessential) - self._before_upgrade, limit, Urgency.REFILL, OLD_WINDOW_OBJECTS),
            (old & self._before_upgrade, upgrade_limit, Urgency.REFILL, OLD_WINDOW_OBJECTS),
        ):
            if not (candidates := candidates - self._stalled):
                continue
            # A copy that has started is finished, although its own files have reduced the free space.
            started = SequenceSet.from_numbers(sequence for sequence in previous if sequence in candidates)
            ready = candidates - started - delayed
            due = inventories.group_by_copy_count(ready) if ready else []
            ordered = itertools.chain(started, *map(reversed, due), candidates & (delayed - started))
            spare_bytes = self._holdings.compute_spare_bytes(addition_limit) - self._displaced_bytes
            fitting, oversized = EMPTY_SEQUENCES, list[Manifest]()
            for manifest in self._iterate_window(ordered, window_size):
                sequence = manifest.sequence
                if sequence not in started and added_bytes + manifest.total_bytes > spare_bytes:
                    oversized.append(manifest)
                    continue
                fitting = candidates
                if sequence in delayed and sequence not in started:
                    break
                self.additions[sequence] = urgency
                added_bytes += manifest.total_bytes
            if oversized and not candidates & self._inessential:
                self._displaced_bytes += added_bytes + sum(m.total_bytes for m in oversized) - spare_bytes
            fitting -= SequenceSet.from_numbers(manifest.sequence for manifest in oversized)
            self.planned |= fitting
            self.lacking_space |= candidates - fitting
        self.lacking_space = (self.lacking_space & self.unprotected) - join_sequences(plans.values())

    def _iterate_window(self, sequences: Iterable[SequenceNumber], window_size: float) -> Iterator[Manifest]:
        """Yield the first manifests, up to the load of `window_size` large objects."""
        window = itertools.islice(sequences, round(window_size / MIN_LOAD))
        for manifest in filter(None, map(self._manifests.get_manifest, window)):
            yield manifest
            if (window_size := window_size - estimate_load(manifest)) <= 0:
                return

    def _compute_shortages(self) -> tuple[float, float]:
        """Return the bytes to free by the release of inessential copies, and by that of any copies."""
        compute_spare_bytes = self._holdings.compute_spare_bytes
        inessential_bytes = max(-compute_spare_bytes(self._get_limits(False).release), self._displaced_bytes)
        return inessential_bytes, -compute_spare_bytes(self._get_limits(True).release)

    def _select_releases(self) -> list[Manifest]:
        """Inessential copies go first, and of each kind those of the objects with the most copies."""
        inessential_bytes, essential_bytes = self._compute_shortages()
        if inessential_bytes <= 0:
            return []
        copies, selected, selected_bytes = self._find_optional_copies() - self._stalled, [], 0
        kinds = [copies & self._inessential, *([copies - self._inessential] if essential_bytes > 0 else [])]
        groups = (group for kind in kinds for group in reversed(self._inventories.group_by_copy_count(kind)))
        for manifest in self._iterate_window(itertools.chain.from_iterable(groups), RELEASE_WINDOW_OBJECTS):
            needed_bytes = inessential_bytes if manifest.sequence in self._inessential else essential_bytes
            if selected_bytes >= needed_bytes:
                break
            selected.append(manifest)
            selected_bytes += manifest.total_bytes
        return selected

    def _find_optional_copies(self) -> SequenceSet:
        copies = self._holdings.with_second_copies
        is_processing_site = self._context.site in self._context.config.processing_sites
        return copies - self._manifests.references if is_processing_site else copies

    def _get_limits(self, is_essential: bool) -> CopyLimits:
        has_evictions = bool(self._holdings.evicted)
        return get_copy_limits(self._context.role, is_essential=is_essential, has_evictions=has_evictions)
