"""Whether a ledger knows every reference that a client has seen distributed.

A ledger with that knowledge "has the reference history". It gets it by merging the references of a peer that
has it.

Invariant: a replacement is distributed only when it is stored at two sites that the proposer of any later
image can ask, because one site may lose its disks. The summit, which sealed it, is always one of them.

A ledger neither uses nor advertises the history before it has read the references that its relays store.

- The standby site holds every distributed reference, so it trusts its own record of having the history.
- Without a bypass, the standby site distributes references alone during an outage. Every image then reaches
  the primary site through the standby site's relays, so the primary site asks those if no ledger can tell.
- With a bypass, a replacement waits for the primary site, which therefore trusts its own record too.

A site that has lost its record takes the history from its relays' manifests. If those are lost too, it relies
on the summit's disks. The summit also lists the distributed references outside its data directory, which
exposes a rollback at the time of another site's loss, although the fault model excludes that.
"""

import contextlib
import math
from functools import reduce
from operator import and_, or_

import msgspec

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.references.order import find_refused_references
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import Inventory
from polaris_relay.security.generations import MembershipRecords

_HISTORY_KEY = "has-reference-history"
_NEW_CATALOG_RECORD = b"new"
"""The catalog has no manifest and no relay has reported, so any manifest on a relay predates the catalog."""
_DISTRIBUTED_RECORD_NAME = "references"
_FIRST_CONTACT_TIMEOUT_MULTIPLE = 2
"""For this many link timeouts after its start, a ledger expects a site that knows more than the summit."""
_OUTAGE_TIMEOUT_MULTIPLE = 3
"""After this many link timeouts without contact, a new reference no longer waits for the primary site."""


class ReferenceKnowledge:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        offers: ManifestOffers,
        records: MembershipRecords,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._offers = offers
        self._records = records
        self._primary_site = context.config.get_site(SiteRole.PRIMARY)
        self._source_site = context.config.get_site(SiteRole.SOURCE)
        self._primary_contact_time = context.start_time
        standby_site = context.config.get_site(SiteRole.STANDBY)
        self._has_bypass = any(
            link.role == "relay" and self._source_site in link.sites and standby_site not in link.sites
            for link in context.config.links.values()
        )
        is_primary = context.role is SiteRole.PRIMARY
        self._polls_standby_relays = is_primary and not self._has_bypass
        self._is_durable = context.role is SiteRole.STANDBY or (is_primary and self._has_bypass)
        stored = context.catalog.list_state(_HISTORY_KEY).get(_HISTORY_KEY)
        self._is_catalog_new = self._is_durable and stored in (None, _NEW_CATALOG_RECORD)
        self._is_record_pending = self._is_catalog_new and not manifests.sequences
        self._reported_relays: set[str] = set()
        self._first_report_time = math.inf
        self._has_read_relays = context.role is SiteRole.SOURCE
        self._uncataloged = EMPTY_SEQUENCES
        """Manifests that the relays held when they first reported, and that the catalog still lacks."""
        self.has_history = self._is_durable and stored == b"1"
        self._was_history_stored = context.role is SiteRole.SOURCE and stored == b"1"
        self.relies_on_summit = False
        """Whether this site has lost the history, and knows only what the summit's disks have kept."""
        self._refused_references = EMPTY_SEQUENCES
        self._recorded_references = EMPTY_SEQUENCES
        """At the summit, the distributed references that are listed outside the data directory."""
        with contextlib.suppress(msgspec.DecodeError):
            record = records.load_record(context.node_name, _DISTRIBUTED_RECORD_NAME)
            self._recorded_references = msgspec.msgpack.decode(record, type=SequenceSet)
        if self._is_record_pending:
            context.catalog.put_state(_HISTORY_KEY, _NEW_CATALOG_RECORD)
        elif self._is_catalog_new:
            # A catalog of release 0.3.0 has manifests and no record.
            self._is_catalog_new = stored is None
            self._record_history(stored is None)

    @property
    def has_complete_history(self) -> bool:
        """Whether a peer that merges this ledger's references has the history."""
        return self.has_history and self._has_read_relays

    @property
    def has_stored_history(self) -> bool:
        """A summit that has the history itself need not say so."""
        return (
            self._was_history_stored and not self.has_history and not self._offers.find_unmerged_references()
        )

    @property
    def lost_references(self) -> SequenceSet:
        """See `Inventory.lost_references`. A peer's `distributed` can arrive before the manifest does."""
        return self._recorded_references - (self._context.sets.distributed & self._manifests.references)

    def update_state(self, now: float) -> None:
        self._update_distributed(now)
        if self._context.role is SiteRole.SOURCE:
            self._update_summit_records()
        has_relay_history = self._merge_first_reports() and self._is_catalog_new
        if self._reported_relays and not self._has_read_relays:
            self._first_report_time = min(self._first_report_time, now)
            timeout_s = self._context.config.settings.link_timeout_s
            has_reports = self._holdings.has_all_relays or now >= self._first_report_time + timeout_s
            self._has_read_relays = has_reports and bool(self._holdings.reports) and not self._is_merging()
        if self._polls_standby_relays:
            self._poll_standby_relays(now)
        elif not self.has_history and (has_relay_history or self._has_merged_history()):
            self._record_history(True)
        elif self._is_record_pending and (self._reported_relays or self._manifests.sequences):
            self._record_history(False)
        source = self._get_reachable_inventory(self._source_site)
        timeout_s = _FIRST_CONTACT_TIMEOUT_MULTIPLE * self._context.config.settings.link_timeout_s
        self.relies_on_summit = (
            self._is_durable
            and not self.has_history
            and now > self._context.start_time + timeout_s
            and bool(source and source.has_stored_history)
        )

    def explain_uncertainty(self, *, needs_history: bool = True, since: float = -math.inf) -> str | None:
        """Return why this site may not know a reference that was distributed before `since`, or None."""
        if self._is_merging():
            return "this ledger is fetching manifests that may be references"
        if not self._has_read_relays:
            return "this ledger has just started, and its relays have not all reported"
        if not needs_history:
            return None
        if self._inventories.get_inventory(self._source_site).lost_references - self._manifests.references:
            return "the summit has lost a reference with its disks, and no site that has it has answered"
        if self.has_history or self.relies_on_summit or self._offers.standby_relays.has_read_quorum(since):
            return None
        if self._is_durable:
            return "this site started with empty disks, and no site that knows all references has answered"
        return "the summit has restarted, and the standby site's ledgers and most of its relays are silent"

    def _is_merging(self) -> bool:
        return bool(self._offers.find_unmerged_references() or self._uncataloged & self._manifests.references)

    def _get_reachable_inventory(self, site: str) -> Inventory | None:
        return self._inventories.get_inventory(site) if site in self._inventories.reachable_sites else None

    def _update_summit_records(self) -> None:
        siblings = self._inventories.sibling_inventories.values()
        self._was_history_stored |= any(sibling.has_stored_history for sibling in siblings)
        sets = self._context.sets
        sets.distributed |= self._recorded_references & self._manifests.references
        references = self._recorded_references | sets.distributed
        if self._inventories.has_reached_all_voters() and not self._offers.find_unmerged_references():
            references &= self._manifests.references  # No voting site has the others, so none is awaited.
        if references != self._recorded_references:
            self._recorded_references, record = references, msgspec.msgpack.encode(references)
            self._records.store_record(self._context.node_name, _DISTRIBUTED_RECORD_NAME, record)

    def _poll_standby_relays(self, now: float) -> None:
        """The history lasts only while its source answers, because the standby site may add to it alone."""
        poll, replicas = self._offers.standby_relays, self._context.replicas
        poll.expire_lists(now)
        self.has_history = self._has_merged_history(trusts_siblings=False)
        if listed := join_sequences(list(poll.manifests_by_relay.values())):
            self._context.sets.recovered_references |= listed & self._manifests.references
        if (
            not self.has_history
            and self._source_site in self._inventories.reachable_sites
            and replicas.list_live_ledgers(self._source_site)
            and not self._inventories.has_reached_all_voters()
        ):
            poll.request_lists(now)

    def _has_merged_history(self, *, trusts_siblings: bool = True) -> bool:
        """The voting sites together know every reference, even if each one has started with empty disks."""
        inventories = self._inventories
        peers = list(filter(None, map(self._get_reachable_inventory, inventories.list_other_voting_sites())))
        peers += inventories.sibling_inventories.values() if trusts_siblings else ()
        has_source = any(peer.has_reference_history for peer in peers) or inventories.has_reached_all_voters()
        return has_source and not self._offers.find_unmerged_references()

    def _merge_first_reports(self) -> bool:
        """Return whether the first report of a relay lists manifests, which then predate this process.

        A reference that only the relays remember may have been distributed, so it counts as delivered.
        """
        reports = self._holdings.reports
        stored = [reports[relay].manifests for relay in reports.keys() - self._reported_relays]
        self._reported_relays.update(reports)
        if self._context.role is not SiteRole.SOURCE and (stored or self._uncataloged):
            self._context.sets.recovered_references |= self._uncataloged & self._manifests.references
            self._uncataloged = reduce(or_, stored, self._uncataloged) - self._manifests.sequences
        return any(stored)

    def _record_history(self, has_history: bool) -> None:
        self.has_history, self._is_record_pending = has_history, False
        if self._is_durable or self._context.role is SiteRole.SOURCE:
            self._context.catalog.put_state(_HISTORY_KEY, b"1" if has_history else b"0")

    def _update_distributed(self, now: float) -> None:
        for inventory in self._inventories.list_peer_inventories():
            self._context.sets.distributed |= inventory.distributed
        if self._primary_site in self._inventories.reachable_sites:
            self._primary_contact_time = now
        pending = self._manifests.references - self._context.sets.distributed - self._refused_references
        if pending and not self._is_merging():  # An unmerged manifest may have the same ID.
            timeout_s = _OUTAGE_TIMEOUT_MULTIPLE * self._context.config.settings.link_timeout_s
            is_alone = self._context.role is SiteRole.STANDBY and now > self._primary_contact_time + timeout_s
            if is_alone:
                pending -= self._find_blocked_replacements(pending)
            sites = [self._context.site] if is_alone else self._context.config.processing_sites
            if not set(sites) <= {self._context.site, *self._inventories.current_sites}:
                return  # A silent site may have lost its disks since its last inventory.
            inventories = map(self._inventories.get_inventory, sites)
            receipts = (inventory.receipts - inventory.under_replicated for inventory in inventories)
            self._mark_distributed(reduce(and_, receipts, pending))

    def _mark_distributed(self, sequences: SequenceSet) -> None:
        for manifest in filter(None, map(self._manifests.get_manifest, sequences)):
            self._refused_references |= find_refused_references(
                self._context, self._manifests, manifest.object_key
            )
        self._context.sets.distributed |= sequences - self._refused_references

    def _find_blocked_replacements(self, pending: SequenceSet) -> SequenceSet:
        """Return the references that must wait for the primary site, which could not find out about them.

        One that replaces none for any image does not wait. A batch that misses it names its detectors.
        """
        if not self._has_bypass:
            stored = [report.manifests for report in self._holdings.reports.values()]
            quorum_size = self._offers.standby_relays.write_quorum_size
            pending = SequenceSet.from_numbers(
                sequence for sequence in pending if sum(sequence in held for held in stored) < quorum_size
            )
        return SequenceSet.from_numbers(
            manifest.sequence
            for manifest in filter(None, map(self._manifests.get_manifest, pending))
            if self._has_predecessor(manifest)
        )

    def _has_predecessor(self, manifest: Manifest) -> bool:
        """Return whether an image that would take `manifest` could take another reference without it."""
        catalog, exposure = self._context.catalog, manifest.exposure
        labels, own = (exposure.field, exposure.band), exposure.instrument
        return any(
            row.object_key != manifest.object_key
            for instrument in (None, *([own] if own else catalog.list_reference_instruments(*labels)))
            for row in catalog.find_references(*labels, instrument)
        )
