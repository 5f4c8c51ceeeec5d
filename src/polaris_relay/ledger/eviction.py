"""Frees space at the source and standby sites, oldest image first.

Invariant: an image is released only after two other sites have read their copies from disk again, in
answer to a request of this round. The standby counts only sites that never evict, so two concurrent
evictions cannot rely on each other's copy.
"""

import itertools
import logging
from dataclasses import dataclass, field
from functools import reduce
from operator import and_, or_

from polaris_relay.ledger.share_queries import ShareQueryResult
from polaris_relay.ledger.site_state import EVICTION_SPACE_MULTIPLE, SiteState
from polaris_relay.model.config import SiteRole
from polaris_relay.model.custody_messages import ReleaseFiles, VerificationReply, VerificationRequest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.space import get_reserved_bytes

logger = logging.getLogger(__name__)

EVICTING_ROLES = (SiteRole.SOURCE, SiteRole.STANDBY)
REQUIRED_COPY_COUNT = 2
MAX_IMAGES_PER_ROUND = 8
ROUND_TIMEOUT_S = 60.0
ROUND_INTERVAL_S = 1.0
"""Lets the relays report the space that the last round freed."""


@dataclass
class _Round:
    request_id: int
    sequences: SequenceSet
    pending_sites: list[str]
    verified: list[SequenceSet] = field(default_factory=list)


def _find_replicated(copies: list[SequenceSet], candidates: SequenceSet) -> SequenceSet:
    """Return the candidates that are in at least REQUIRED_COPY_COUNT of `copies`."""
    groups = itertools.combinations(copies, REQUIRED_COPY_COUNT)
    return reduce(or_, (reduce(and_, group, candidates) for group in groups), EMPTY_SEQUENCES)


class Evictor:
    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._round: _Round | None = None
        self._next_round_time = 0.0

    def handle_tick(self, now: float) -> None:
        state = self._state
        if self._round and not set(self._round.pending_sites) <= set(state.inventories.reachable_sites):
            self._finish_round(now)
        if now < self._next_round_time:
            return
        self._finish_round(now)
        if state.role in EVICTING_ROLES and not state.holdings.has_free_space(EVICTION_SPACE_MULTIPLE):
            self._start_round(now)

    def handle_reply(self, site: str, reply: VerificationReply, now: float) -> None:
        current = self._round
        if current is None or current.request_id != reply.request_id or site not in current.pending_sites:
            return
        current.pending_sites.remove(site)
        current.verified.append(reply.verified)
        evictable = _find_replicated(current.verified, current.sequences)
        current.sequences -= evictable
        for sequence in evictable:
            if (manifest := self._state.manifests.get_manifest(sequence)) is not None:
                self._state.share_queries.start_query(manifest, self._release_image)
        if not current.pending_sites or not current.sequences:
            self._finish_round(now)

    def _list_verifying_sites(self) -> list[str]:
        state = self._state
        return [
            site
            for site in state.inventories.reachable_sites
            if state.role is SiteRole.SOURCE or state.config.sites[site].role not in EVICTING_ROLES
        ]

    def _find_evictable(self) -> SequenceSet:
        state = self._state
        receipts = [state.inventories.get_inventory(site).receipts for site in self._list_verifying_sites()]
        return _find_replicated(
            receipts, state.holdings.complete - state.manifests.references - state.images.without_local_batch
        )

    def _start_round(self, now: float) -> None:
        state = self._state
        if not (sequences := self._select_oldest(self._find_evictable())):
            return
        self._round = _Round(state.rng.getrandbits(63), sequences, self._list_verifying_sites())
        self._next_round_time = now + ROUND_TIMEOUT_S
        for site in self._round.pending_sites:
            state.outbox.send(
                state.config.get_ledger(site), VerificationRequest(self._round.request_id, sequences)
            )

    def _select_oldest(self, evictable: SequenceSet) -> SequenceSet:
        """Return as many of the oldest images as the fullest relay needs to release."""
        reports = self._state.holdings.reports.values()
        needed_bytes = len(reports) * max(
            EVICTION_SPACE_MULTIPLE * get_reserved_bytes(report.capacity_bytes) - report.free_bytes
            for report in reports
        )
        selected: list[SequenceNumber] = []
        for sequence in itertools.islice(evictable, MAX_IMAGES_PER_ROUND):
            if needed_bytes > 0 and (manifest := self._state.manifests.get_manifest(sequence)):
                selected.append(sequence)
                needed_bytes -= manifest.total_bytes
        return SequenceSet.from_numbers(selected)

    def _finish_round(self, now: float) -> None:
        self._round = None
        self._next_round_time = now + ROUND_INTERVAL_S

    def _release_image(self, result: ShareQueryResult, now: float) -> None:
        manifest = result.manifest
        if manifest.sequence not in self._find_evictable():
            return
        # A reply to another survey may predate the release, and would restore the receipt of deleted files.
        if self._state.share_queries.is_querying(manifest.object_key):
            return
        self._state.holdings.record_eviction(manifest.sequence)
        logger.warning(
            "evicting %s for lack of space", manifest.object_key, extra={"image_id": manifest.object_id}
        )
        for relay, indexes in result.shares.items():
            files = [manifest.entries[index].file for index in indexes]
            self._state.outbox.send(relay, ReleaseFiles(files, result.query_id))
