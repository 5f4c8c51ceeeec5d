"""Moves files to the relays that placement assigns, after a relay failure, a resize or a drain.

Invariants:
- A relay releases a file only after the file's owners have read their copies from disk again.
- A ledger releases files only if every relay has replied with that ledger's own layout. Two replicas whose
  configurations differ therefore cannot each delete the copy that the other relies on.
- While a relay is absent, only references are copied, and nothing is released.
"""

import itertools
from functools import partial

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.custody_messages import FileRequest, ReleaseFiles, Urgency
from polaris_relay.model.identifiers import FileKey, ObjectKind
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

WINDOW_OBJECTS = 16
QUERY_INTERVAL_S = 0.5


class Rebalancer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        timeline: Timeline,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._timeline = timeline
        self._layout = tuple(context.placement.list_relays(context.site))
        self._running: set[SequenceNumber] = set()
        self._next_query_time = 0.0
        self._absent_relays: tuple[str, ...] = ()
        self._copied = EMPTY_SEQUENCES
        """References that have all the copies that are possible without `_absent_relays`."""

    def handle_tick(self, under_replicated: SequenceSet, now: float) -> None:
        """`under_replicated` are new references, whose second copies do not wait for an absent relay."""
        if now < self._next_query_time:
            return
        self._next_query_time = now + QUERY_INTERVAL_S
        holdings, misplaced = self._holdings, EMPTY_SEQUENCES
        if holdings.absent_relays != self._absent_relays:
            self._absent_relays, self._copied = holdings.absent_relays, EMPTY_SEQUENCES
        if holdings.has_all_relays:
            misplaced = holdings.misplaced - self._images.without_local_batch
        elif holdings.is_settled and self._context.site in self._context.config.processing_sites:
            self._copied &= holdings.receipts
            misplaced = (holdings.misplaced & self._manifests.references) - self._copied
        ordered = itertools.chain(under_replicated, misplaced & self._manifests.references, misplaced)
        for sequence in itertools.islice(ordered, WINDOW_OBJECTS):
            if sequence not in self._running and (manifest := self._manifests.get_manifest(sequence)):
                self._running.add(sequence)
                self._share_queries.start_query(manifest, partial(self._handle_shares, False))

    def _handle_shares(self, is_verified: bool, result: ShareQueryResult, now: float) -> None:
        manifest, shares = result.manifest, result.shares
        self._running.discard(manifest.sequence)
        if any(reply.report.layout != self._layout for reply in result.replies.values()):
            return
        assigned = self._holdings.assign_shares(manifest)
        if not all(set(indexes) <= set(shares.get(relay, ())) for relay, indexes in assigned.items()):
            self._request_copies(result, assigned, now)
        elif not self._holdings.has_all_relays:
            self._copied = self._copied.with_number(manifest.sequence)
        elif is_verified:
            self._release_surplus(result, assigned)
        elif manifest.sequence in self._holdings.misplaced:
            self._running.add(manifest.sequence)
            self._share_queries.start_query(manifest, partial(self._handle_shares, True), verify=True)

    def _request_copies(self, result: ShareQueryResult, assigned: dict[str, RangeSet], now: float) -> None:
        manifest, shares = result.manifest, result.shares
        holders = {index: relay for relay, indexes in shares.items() for index in indexes}
        requests: dict[str, dict[str, list[FileKey]]] = {}
        for owner, indexes in assigned.items():
            for index in sorted(set(indexes).intersection(holders).difference(shares.get(owner, ()))):
                requests.setdefault(holders[index], {}).setdefault(owner, []).append(
                    manifest.entries[index].file
                )
        urgency = Urgency.REFERENCE if manifest.object_key.kind is ObjectKind.REFERENCE else Urgency.REFILL
        age_s = self._timeline.estimate_manifest_age(manifest, now)
        for holder, files_by_target in requests.items():
            self._context.outbox.send(holder, FileRequest(files_by_target, urgency, age_s))

    def _release_surplus(self, result: ShareQueryResult, assigned: dict[str, RangeSet]) -> None:
        for relay, indexes in result.shares.items():
            if surplus := sorted(set(indexes).difference(assigned.get(relay, ()))):
                files = [result.manifest.entries[index].file for index in surplus]
                self._context.outbox.send(relay, ReleaseFiles(files, result.query_id))
