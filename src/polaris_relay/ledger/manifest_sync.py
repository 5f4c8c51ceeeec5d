"""Replicates manifests: the summit pushes each new one, and every ledger requests those that it lacks."""

import itertools
import math

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.custody_messages import (
    MAX_MANIFESTS_PER_REQUEST,
    ManifestDelivery,
    ManifestRequest,
)
from polaris_relay.protocol.network import Envelope, Priority
from polaris_relay.transport.routing import estimate_transfer_s

REQUEST_TIMEOUT_S = 1.0
"""Time without a delivery after which the request goes to the next source."""
PUSH_GRACE_S = 0.2
"""Another site's inventory can overtake the push of a new manifest, so a request waits this long for it."""
_TYPICAL_REPLY_BYTES = 1_000_000


class ManifestSync:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        inventories: InventoryExchange,
        offers: ManifestOffers,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._inventories = inventories
        self._offers = offers
        self._requested = EMPTY_SEQUENCES
        self._request_expiry_time = 0.0
        self._timeout_count = 0
        self._complete_time = -math.inf
        """When no node last offered an unknown manifest."""
        self._complete_sites: list[str] = []
        """The sites that were reachable then. What another site offers is a backlog, which nobody pushes."""

    def push_manifest(self, manifest: Manifest, now: float) -> None:
        """Send a manifest that this ledger has sealed to its siblings, and to one ledger of each site.

        Every ledger of the standby site gets it, so that a failed one does not delay the commit.
        """
        replicas, standby_site = self._context.replicas, self._context.config.get_site(SiteRole.STANDBY)
        ledgers = [*map(replicas.get_active_ledger, self._inventories.reachable_sites), *replicas.siblings]
        for ledger in dict.fromkeys(ledgers + replicas.list_live_ledgers(standby_site)):
            self._send_manifest(ledger, manifest, now)

    def handle_request(self, ledger: str, request: ManifestRequest, now: float) -> None:
        for sequence in itertools.islice(reversed(request.sequences), MAX_MANIFESTS_PER_REQUEST):
            if (manifest := self._manifests.get_manifest(sequence)) is not None:
                self._send_manifest(ledger, manifest, now)

    def handle_delivery(self, envelope: Envelope, delivery: ManifestDelivery, now: float) -> None:
        """Store the manifest. The active replica passes one from another site on to its siblings."""
        manifest = delivery.manifest
        if delivery.age_s is not None:
            self._context.timeline.record_readout(
                manifest.object_key, manifest.exposure, envelope.sent_time - delivery.age_s
            )
        self._manifests.add_manifest(manifest)
        is_remote = self._context.config.nodes[envelope.source].site != self._context.site
        has_reached_siblings = (
            self._context.role is SiteRole.STANDBY and manifest.sequence not in self._requested
        )
        if is_remote and self._context.replicas.is_active and not has_reached_siblings:
            for sibling in self._context.replicas.siblings:
                self._send_manifest(sibling, manifest, now)

    def handle_tick(self, now: float) -> None:
        outstanding = self._requested - self._manifests.sequences
        if outstanding != self._requested:
            self._requested, self._request_expiry_time = outstanding, now + REQUEST_TIMEOUT_S
        if outstanding and now < self._request_expiry_time + self._context.lags.reply_lag_s:
            return
        self._timeout_count = self._timeout_count + 1 if outstanding else 0
        self._requested = EMPTY_SEQUENCES
        if not (offers := self._list_offers()):
            self._complete_time, self._complete_sites = now, self._inventories.reachable_sites
            return
        source, offered = offers[self._timeout_count % len(offers)]
        may_be_pushed = self._context.config.nodes[source].site in self._complete_sites
        if may_be_pushed and now < self._complete_time + PUSH_GRACE_S + self._context.lags.reply_lag_s:
            return
        # References come first, because ingest and processing wait for them. Then the newest images.
        references = offered & (self._context.sets.distributed | self._offers.find_unmerged_references())
        if self._context.lags.intake_lag_s:  # The queue may have the images.
            if not references:
                return
            offered = references
        ordered = itertools.chain(reversed(references), reversed(offered))
        self._requested = SequenceSet.from_numbers(itertools.islice(ordered, MAX_MANIFESTS_PER_REQUEST))
        self._request_expiry_time = now + REQUEST_TIMEOUT_S
        self._context.outbox.send(source, ManifestRequest(self._requested))

    def _send_manifest(self, ledger: str, manifest: Manifest, now: float) -> None:
        age_s = self._context.timeline.get_manifest_age(manifest, now)
        priority = Priority.ALERT if self._context.is_fresh(manifest, now) else Priority.BULK
        self._context.outbox.send(ledger, ManifestDelivery(manifest, age_s), priority)

    def _list_offers(self) -> list[tuple[str, SequenceSet]]:
        """Return each node that holds unknown manifests, with those manifests, nearest node first."""

        def estimate_distance(site: str) -> float:
            transfer_s = estimate_transfer_s(
                self._context.config, self._context.view, site, self._context.site, _TYPICAL_REPLY_BYTES
            )
            return float("inf") if transfer_s is None else transfer_s

        if not self._offers.find_unknown_manifests() and not self._offers.standby_relays.manifests_by_relay:
            return []
        holders = list(self._offers.list_relay_manifests().items())
        inventories = self._inventories
        holders += [
            (name, inventory.manifests) for name, inventory in inventories.sibling_inventories.items()
        ]
        # The other replicas get a manifest from the active one, so it crosses a link once.
        for site in sorted(
            inventories.reachable_sites if self._context.replicas.is_active else (), key=estimate_distance
        ):
            holders.append((inventories.get_source(site), inventories.get_inventory(site).manifests))
        return [(node, offered) for node, held in holders if (offered := held - self._manifests.sequences)]
