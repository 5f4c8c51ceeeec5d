"""Decides when no reachable site has the missing files of an object, and lets its batch omit them.

Invariants:
- A batch waits for half of the deadline after the search for its files has failed, whatever the image's
  age, because a camera may upload them again or a relay may return. A file that comes later gets a
  supplementary image.
- An object is reported as lost only when every neighbor answers, and every absent relay has been given up.
"""

import math
from dataclasses import dataclass

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import FilesLost

_WAIT_DEADLINE_SHARE = 0.5
_MIN_WAIT_FOR_SAVED_S = 30.0
"""The camera of a saved image has left, so its batch waits at least as long as a host needs to restart."""
_REPEAT_INTERVAL_S = 1.0
_MAX_FAILED_SEARCHES = 256


@dataclass
class _FailedSearch:
    object_key: ObjectKey
    files: list[FileKey]
    start_time: float
    """Since when the reachable neighbors have supplied none of `files`."""


class LossDetector:
    def __init__(
        self,
        context: LedgerContext,
        images: ImageTracker,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
    ) -> None:
        self._context = context
        self._images = images
        self._holdings = holdings
        self._inventories = inventories
        links = [link.sites for link in context.config.links.values() if context.site in link.sites]
        self._neighbors = {site for sites in links for site in sites} - {context.site}
        standby_site = context.config.get_site(SiteRole.STANDBY)
        self._remote_sites = sorted(context.config.sites.keys() - {standby_site, context.site})
        self._unheard_sites = set(self._remote_sites)
        """The remote sites of which this process has had no inventory."""
        self._stored_inputs: object = None
        self._failed_searches: dict[SequenceNumber, _FailedSearch] = {}
        """At the summit, for the manifests that a batch waits for."""
        self._next_send_time = -math.inf
        self.lost = EMPTY_SEQUENCES
        """Objects that lack a file here, after a search of every neighbor, and that no site lists."""

    def admit_manifest(self, manifest: Manifest, now: float) -> None:
        """An object that is older than this process, and new to its catalog, may have reached any site."""
        context = self._context
        is_uninformed = context.role is SiteRole.SOURCE and bool(self._unheard_sites)
        if is_uninformed and context.timeline.estimate_manifest_age(manifest, now) > now - context.start_time:
            context.sets.remote_receipts = context.sets.remote_receipts.with_number(manifest.sequence)

    def record_failed_search(self, manifest: Manifest, files: list[FileKey], now: float) -> None:
        """Record that repeated requests to the neighbors have brought none of `files`."""
        context, sequence = self._context, manifest.sequence
        if self._may_have_reachable_copy(sequence):
            return
        age_s = context.timeline.estimate_manifest_age(manifest, now)
        if (
            age_s > _WAIT_DEADLINE_SHARE * context.config.get_deadline_s(manifest.exposure.instrument)
            and self._holdings.has_no_pending_relays
            and self._neighbors.issubset(self._inventories.reachable_sites)
            and all(self._inventories.get_inventory(site).has_all_relays for site in self._neighbors)
            and not self._may_have_unreachable_copy(sequence)
        ):
            self.lost = self.lost.with_number(sequence)
        searches = self._failed_searches
        has_capacity = sequence in searches or len(searches) < _MAX_FAILED_SEARCHES
        if context.role is SiteRole.SOURCE and has_capacity and self._images.is_awaited(sequence):
            searches.setdefault(sequence, _FailedSearch(manifest.object_key, files, now)).files = files

    def handle_file_stored(self, key: ObjectKey) -> None:
        if searches := self._failed_searches.items():
            self._failed_searches = {sequence: item for sequence, item in searches if item.object_key != key}

    def send_loss(self, role: SiteRole, loss: FilesLost) -> None:
        """The standby site reports a loss to the primary site, to which it may still be sending the files."""
        context = self._context
        context.outbox.send(context.replicas.get_active_ledger(context.config.get_site(role)), loss)

    def find_lost(self) -> SequenceSet:
        """Return the objects that lack a file at every site, as the active replica has determined."""
        siblings = self._inventories.sibling_inventories.values()
        lost = join_sequences([self.lost, *(inventory.lost for inventory in siblings)])
        return lost - self._context.sets.defeated

    def find_discarded(self) -> SequenceSet:
        """Return the defeated rivals that no site lists. Their cameras got a conflict, so none is a gap."""
        discarded = self._context.sets.defeated
        for site in self._context.config.sites if discarded else ():
            discarded -= self._inventories.get_inventory(site).receipts
        return discarded

    def handle_tick(self, now: float) -> None:
        if self._context.role is SiteRole.SOURCE:
            self._store_remote_receipts()
        if not self._context.replicas.is_active:
            self.lost, self._failed_searches = EMPTY_SEQUENCES, {}
        for site in self._context.config.sites if self.lost else ():
            self.lost -= self._inventories.get_inventory(site).receipts
        if self._failed_searches and now >= self._next_send_time:
            self._next_send_time = now + _REPEAT_INTERVAL_S
            self._send_due_losses(now)

    def _send_due_losses(self, now: float) -> None:
        wait_s = _WAIT_DEADLINE_SHARE * self._context.config.settings.deadline_s
        for sequence, search in list(self._failed_searches.items()):
            is_found = sequence in self._holdings.receipts or self._may_have_reachable_copy(sequence)
            min_wait_s = _MIN_WAIT_FOR_SAVED_S if self._may_have_unreachable_copy(sequence) else 0.0
            if is_found or not self._images.is_awaited(sequence):
                del self._failed_searches[sequence]
            elif now >= search.start_time + max(wait_s, min_wait_s) and self._holdings.has_no_recent_absence(
                now
            ):
                has_standby = (
                    self._context.config.get_site(SiteRole.STANDBY) in self._inventories.reachable_sites
                )
                self.send_loss(
                    SiteRole.STANDBY if has_standby else SiteRole.PRIMARY, FilesLost(sequence, search.files)
                )

    def _store_remote_receipts(self) -> None:
        """Inventories live in memory, and a restart in an outage must not make a saved file count as lost."""
        self._unheard_sites.difference_update(self._inventories.reachable_sites)
        receipts = [self._inventories.get_inventory(site).receipts for site in self._remote_sites]
        if (inputs := (receipts, bool(self._unheard_sites))) != self._stored_inputs:
            self._stored_inputs, sets = inputs, self._context.sets
            earlier = sets.remote_receipts if self._unheard_sites else EMPTY_SEQUENCES
            sets.remote_receipts = join_sequences([earlier, *receipts])

    def _may_have_unreachable_copy(self, sequence: SequenceNumber) -> bool:
        """Whether another site held the object until it or one of its relays stopped answering."""
        other_sites = self._context.config.sites.keys() - {self._context.site}
        return sequence in self._context.sets.remote_receipts or any(
            sequence in inventory.receipts or sequence in inventory.unavailable
            for inventory in map(self._inventories.get_inventory, other_sites)
        )

    def _may_have_reachable_copy(self, sequence: SequenceNumber) -> bool:
        """Whether a reachable site lists a copy, or no neighbor can be searched."""
        sites = set(self._inventories.reachable_sites) - {self._context.site}
        return self._neighbors.isdisjoint(sites) or any(
            sequence in self._inventories.get_inventory(site).receipts for site in sites
        )
