"""Replicates manifests: the summit pushes each new one, and every ledger requests those that it lacks."""

import itertools
import math

from polaris_relay.ledger.references.knowledge import find_unmerged_references
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.custody_messages import MAX_MANIFESTS_PER_REQUEST, ManifestDelivery, ManifestRequest
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import Envelope, Priority
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.transport.routing import estimate_transfer_s

REQUEST_TIMEOUT_S = 1.0
"""Time without a delivery after which the request goes to the next source."""
PUSH_GRACE_S = 0.2
"""Another site's inventory can overtake the push of a new manifest, so a request waits this long for it."""
_TYPICAL_REPLY_BYTES = 1_000_000


class ManifestSync:
    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._requested = EMPTY_SEQUENCES
        self._request_expiry_time = 0.0
        self._timeout_count = 0
        self._complete_time = -math.inf
        """When no node last offered an unknown manifest."""
        self._complete_sites: list[str] = []
        """The sites that were reachable then. What another site offers is a backlog, which nobody pushes."""

    def push_manifest(self, manifest: Manifest, now: float) -> None:
        """Send a manifest that this ledger has sealed to its siblings, and to one ledger of each site."""
        replicas = self._state.replicas
        for ledger in (
            *map(replicas.get_active_ledger, self._state.inventories.reachable_sites),
            *replicas.siblings,
        ):
            self._send_manifest(ledger, manifest, now)

    def handle_request(self, ledger: str, request: ManifestRequest, now: float) -> None:
        for sequence in itertools.islice(reversed(request.sequences), MAX_MANIFESTS_PER_REQUEST):
            if (manifest := self._state.manifests.get_manifest(sequence)) is not None:
                self._send_manifest(ledger, manifest, now)

    def handle_delivery(self, envelope: Envelope, delivery: ManifestDelivery, now: float) -> None:
        """Store the manifest. One from another site goes on to the siblings, so it crosses a link once."""
        state, manifest = self._state, delivery.manifest
        if delivery.age_s is not None:
            state.timeline.record_readout(manifest.object_key, envelope.sent_time - delivery.age_s)
        state.manifests.add_manifest(manifest)
        if state.config.nodes[envelope.source].site != state.site:
            for sibling in state.replicas.siblings:
                self._send_manifest(sibling, manifest, now)

    def handle_tick(self, now: float) -> None:
        outstanding = self._requested - self._state.manifests.sequences
        if outstanding != self._requested:
            self._requested, self._request_expiry_time = outstanding, now + REQUEST_TIMEOUT_S
        if outstanding and now < self._request_expiry_time:
            return
        self._timeout_count = self._timeout_count + 1 if outstanding else 0
        self._requested = EMPTY_SEQUENCES
        if not (offers := self._list_offers()):
            self._complete_time, self._complete_sites = now, self._state.inventories.reachable_sites
            return
        source, offered = offers[self._timeout_count % len(offers)]
        may_be_pushed = self._state.config.nodes[source].site in self._complete_sites
        if may_be_pushed and now < self._complete_time + PUSH_GRACE_S:
            return
        # References come first, because ingest and processing wait for them. Then the newest images.
        references = offered & (self._state.distributed | find_unmerged_references(self._state))
        ordered = itertools.chain(reversed(references), reversed(offered))
        self._requested = SequenceSet.from_numbers(itertools.islice(ordered, MAX_MANIFESTS_PER_REQUEST))
        self._request_expiry_time = now + REQUEST_TIMEOUT_S
        self._state.outbox.send(source, ManifestRequest(self._requested))

    def _send_manifest(self, ledger: str, manifest: Manifest, now: float) -> None:
        state = self._state
        age_s = state.timeline.get_monotonic_age(manifest.object_key, now)
        priority = Priority.ALERT if state.is_fresh(manifest, now) else Priority.BULK
        state.outbox.send(ledger, ManifestDelivery(manifest, age_s), priority)

    def _list_offers(self) -> list[tuple[str, SequenceSet]]:
        """Return each node that holds unknown manifests, with those manifests, nearest node first."""
        state = self._state

        def estimate_distance(site: str) -> float:
            transfer_s = estimate_transfer_s(state.config, state.view, site, state.site, _TYPICAL_REPLY_BYTES)
            return float("inf") if transfer_s is None else transfer_s

        holders = [(relay, report.manifests) for relay, report in state.holdings.reports.items()]
        inventories = state.inventories
        holders += [
            (name, inventory.manifests) for name, inventory in inventories.sibling_inventories.items()
        ]
        # The other replicas get a manifest from the active one, so it crosses a link once.
        for site in sorted(
            inventories.reachable_sites if state.replicas.is_active else (), key=estimate_distance
        ):
            holders.append((inventories.get_source(site), inventories.get_inventory(site).manifests))
        return [(node, offered) for node, held in holders if (offered := held - state.manifests.sequences)]
