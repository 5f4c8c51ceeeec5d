"""Frees space at the source and standby sites, oldest image first.

Invariant: an image is released only after two other sites have read their copies from disk again, in
answer to a request of this round. The standby counts only sites that never evict, so two concurrent
evictions cannot rely on each other's copy.

Each round carries its own evidence, so replicas that evict at the same time can only free more space than
was needed. A round expires on this ledger's clock and its release on the relay's, so a replica that resumes
after a pause deletes nothing on old evidence.
"""

import itertools
import logging
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import and_

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import EVICTION_SPACE_MULTIPLE, SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import (
    EvictionNotice,
    ReleaseFiles,
    VerificationReply,
    VerificationRequest,
)

logger = logging.getLogger(__name__)

EVICTING_ROLES = (SiteRole.SOURCE, SiteRole.STANDBY)
REQUIRED_COPY_COUNT = 2
MAX_IMAGES_PER_ROUND = 8
MAX_BYTES_PER_ROUND = 4 * 10**9
"""A round frees nothing until it ends, so it takes no further image once it has this many bytes."""
ROUND_TIMEOUT_S = 60.0
MAX_ROUND_TIMEOUT_S = 480.0
"""A round may take twice as long as the one before it did, within these two limits."""
ROUND_INTERVAL_S = 1.0
"""Lets the relays report the space that the last round freed."""


@dataclass
class _Round:
    request_id: int
    sequences: SequenceSet
    start_time: float
    deadline: float
    pending_ledgers: dict[str, str]
    """The ledger that was asked at each site that has not replied."""
    verified: list[SequenceSet] = field(default_factory=list)


def _find_replicated(copies: list[SequenceSet], candidates: SequenceSet) -> SequenceSet:
    """Return the candidates that are in at least REQUIRED_COPY_COUNT of `copies`."""
    groups = itertools.combinations(copies, REQUIRED_COPY_COUNT)
    return join_sequences(reduce(and_, group, candidates) for group in groups)


class Evictor:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        inventories: InventoryExchange,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._inventories = inventories
        self._replicas = context.replicas
        self._round: _Round | None = None
        self._next_round_time = 0.0
        self._last_duration_s = 0.0

    def handle_tick(self, now: float, *, has_second_copies: bool) -> None:
        """No round starts while the site `has_second_copies` that it can release instead."""
        if has_second_copies and not self._round:
            self._next_round_time = now + ROUND_INTERVAL_S
        if self._round and not self._round.pending_ledgers.items() <= self._list_verifiers().items():
            self._finish_round(self._round, now)
        if now < self._next_round_time:
            return
        if self._round:
            self._finish_round(self._round, now)
        is_evicting = self._context.role in EVICTING_ROLES and self._replicas.is_active
        if is_evicting and not self._holdings.has_free_space(EVICTION_SPACE_MULTIPLE):
            self._start_round(now)

    def handle_reply(self, site: str, reply: VerificationReply, now: float) -> None:
        current = self._round
        if not current or current.request_id != reply.request_id or site not in current.pending_ledgers:
            return
        del current.pending_ledgers[site]
        current.verified.append(reply.verified)
        evictable = _find_replicated(current.verified, current.sequences)
        current.sequences -= evictable
        for manifest in filter(None, map(self._manifests.get_manifest, evictable)):
            self._share_queries.start_query(manifest, partial(self._release_image, current.deadline))
        if not current.pending_ledgers or not current.sequences:
            self._finish_round(current, now)

    def _list_verifiers(self) -> dict[str, str]:
        """Return the ledger to ask at each reachable site whose copy counts."""
        context = self._context
        return {
            site: self._replicas.get_active_ledger(site)
            for site in self._inventories.reachable_sites
            if context.role is SiteRole.SOURCE or context.config.sites[site].role not in EVICTING_ROLES
        }

    def _find_evictable(self) -> SequenceSet:
        receipts = [self._inventories.get_inventory(site).receipts for site in self._list_verifiers()]
        needed = self._manifests.references | self._images.without_local_batch | self._images.required
        return _find_replicated(receipts, (self._holdings.stored & self._manifests.sequences) - needed)

    def _start_round(self, now: float) -> None:
        if not (sequences := self._select_oldest(self._find_evictable())):
            return
        request = VerificationRequest(self._context.rng.getrandbits(63), sequences)
        deadline = now + min(max(ROUND_TIMEOUT_S, 2 * self._last_duration_s), MAX_ROUND_TIMEOUT_S)
        self._next_round_time = deadline
        self._round = _Round(request.request_id, sequences, now, deadline, self._list_verifiers())
        for ledger in self._round.pending_ledgers.values():
            self._context.outbox.send(ledger, request)

    def _select_oldest(self, evictable: SequenceSet) -> SequenceSet:
        """Return as many of the oldest images as the fullest relay needs to release."""
        needed_bytes = min(-self._holdings.compute_spare_bytes(EVICTION_SPACE_MULTIPLE), MAX_BYTES_PER_ROUND)
        selected: list[SequenceNumber] = []
        for sequence in itertools.islice(evictable, MAX_IMAGES_PER_ROUND):
            if needed_bytes > 0 and (manifest := self._manifests.get_manifest(sequence)):
                selected.append(sequence)
                needed_bytes -= manifest.total_bytes
        return SequenceSet.from_numbers(selected)

    def _finish_round(self, finished: _Round, now: float) -> None:
        duration_s = min(now, finished.deadline) - finished.start_time
        if finished.pending_ledgers and finished.sequences:  # An interrupted round gives only a lower bound.
            duration_s = max(duration_s, self._last_duration_s)
        self._last_duration_s = duration_s
        self._round = None
        self._next_round_time = now + ROUND_INTERVAL_S

    def _release_image(self, deadline: float, result: ShareQueryResult, now: float) -> None:
        manifest = result.manifest
        if now > deadline or manifest.sequence not in (evictable := self._find_evictable()):
            return
        logger.warning(
            "evicting %s for lack of space", manifest.object_key, extra={"image_id": manifest.object_id}
        )
        # Another manifest that lists the same files would otherwise fetch them again.
        released = {entry.file for entry in manifest.entries}
        covered = SequenceSet.from_numbers(
            other.sequence
            for other in self._manifests.list_manifests(manifest.object_key)
            if other.sequence != manifest.sequence
            and other.sequence in evictable
            and all(entry.file in released for entry in other.entries)
        )
        for relay, indexes in result.shares.items():
            if covered:
                self._context.outbox.send(relay, EvictionNotice(covered))
            files = [manifest.entries[index].file for index in indexes]
            self._context.outbox.send(relay, ReleaseFiles(files, result.query_id, is_eviction=True))
            self._holdings.record_eviction(relay, manifest.sequence, now)
