"""Frees space at the source and standby sites, oldest image first.

Invariant: an image is released only after two other sites have read their copies from disk again, in
answer to a request of this round. The standby counts only sites that never evict, so two concurrent
evictions cannot rely on each other's copy.

An image stays until this site has its batch. If only such images are left, a round verifies them meanwhile.

An image is evicted with all of its manifests. It stays while a manifest that cannot be evicted lists one of
its files. A partial image is evicted like any other, and its late files get manifests of their own.

An image of which the site has no file, as after a disk replacement, could only displace another. It is
recorded as evicted without being fetched. That deletes nothing, so the receipts of two other sites suffice.
The record follows a share query that has found no file, because a relay without a catalog claims none.

Each round carries its own evidence, so replicas that evict at the same time can only free more space than
was needed. A round expires on this ledger's clock and its release on the relay's, so a replica that resumes
after a pause deletes nothing on old evidence.
"""

import itertools
import logging
from collections import deque
from dataclasses import dataclass, field
from functools import partial, reduce
from operator import and_

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import (
    EvictionNotice,
    ReleaseFiles,
    VerificationReply,
    VerificationRequest,
)
from polaris_relay.storage.space import EVICTION_LIMIT

logger = logging.getLogger(__name__)

EVICTING_ROLES = (SiteRole.SOURCE, SiteRole.STANDBY)
REQUIRED_COPY_COUNT = 2
MAX_IMAGES_PER_ROUND = 1024
MAX_FILES_PER_ROUND = 4096
MAX_BYTES_PER_ROUND = 4 * 10**9
"""A round frees nothing until it ends, so it takes no further image once it has reached a limit."""
MAX_RELEASES_PER_TICK = 64
ROUND_TIMEOUT_S = 60.0
"""A round may take this long, or twice as long as the one before it did."""
REQUEST_INTERVAL_S = 480.0
"""A longer round repeats its request."""
RETRY_INTERVAL_S = 60.0
"""Other images go first for at least this long after an image could not be evicted."""
MAX_EXAMINED_IMAGES = 64
MAX_CONCURRENT_QUERIES = 4
ROUND_INTERVAL_S = 1.0
"""Lets the relays report the space that the last round freed."""
WITHDRAWAL_DELAY_S = 1.0
"""Files stay this long after their receipt is withdrawn, so that other sites stop counting them first.

If a ledger has not acknowledged the withdrawal, they stay until its last inventory has expired too.
"""


@dataclass
class _Round:
    request: VerificationRequest
    images: dict[ObjectKey, SequenceSet]
    """The manifests of each image that too few sites have verified so far."""
    start_time: float
    request_time: float
    deadline: float
    pending_ledgers: dict[str, str]
    """The ledger that was asked at each site that has not replied."""
    verified: list[SequenceSet] = field(default_factory=list)


@dataclass
class _Release:
    manifest: Manifest
    sequences: SequenceSet
    """All manifests of the image that were verified."""
    inventory_version: int
    """The first version of this ledger's inventory without the receipts."""
    query_time: float
    deadline: float


def _find_replicated(copies: list[SequenceSet], candidates: SequenceSet) -> SequenceSet:
    """Return the candidates that are in at least REQUIRED_COPY_COUNT of `copies`."""
    groups = itertools.combinations(copies, REQUIRED_COPY_COUNT)
    return join_sequences(reduce(and_, group, candidates) for group in groups)


def _collect_sequences(manifests: list[Manifest]) -> SequenceSet:
    return SequenceSet.from_numbers(manifest.sequence for manifest in manifests)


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
        self._deferred = EMPTY_SEQUENCES
        """Manifests that could not be evicted. They wait until `_retry_time`, or until no other is left."""
        self._retry_time = 0.0
        self._withdrawn = EMPTY_SEQUENCES
        self._verified_images: list[tuple[SequenceSet, float]] = []
        """The manifests of each verified image that is not yet withdrawn, and the deadline of its round."""
        self._pending_releases: deque[_Release] = deque()
        self._answered_releases: list[tuple[_Release, ShareQueryResult]] = []
        self._unqueried = EMPTY_SEQUENCES
        """Those of `holdings.unclaimed` that the current pass has yet to query."""
        self._absent = EMPTY_SEQUENCES
        """Those of `holdings.unclaimed` of which a query has found no file."""
        self._running_query_count = 0
        self._next_record_time = 0.0

    @property
    def has_pending_work(self) -> bool:
        return bool(self._pending_releases or self._unqueried)

    def handle_tick(self, now: float, *, second_copies: SecondCopyPlanner) -> None:
        """A round frees only the space that the releases of `second_copies` do not."""
        if now >= self._next_record_time:
            self._record_absent_images(now)
        self._start_queries()
        self._update_withdrawn()
        for _ in range(min(len(self._pending_releases), MAX_RELEASES_PER_TICK)):
            if not self._is_due(self._pending_releases[0], now):
                break
            release = self._pending_releases.popleft()
            self._share_queries.start_query(release.manifest, partial(self._record_answer, release))
        is_evicting = self._context.role in EVICTING_ROLES and self._replicas.is_active
        shortage_bytes = self._holdings.compute_shortage_bytes(EVICTION_LIMIT) if is_evicting else 0.0
        self._withdraw_verified_images(now, is_short=shortage_bytes > 0)
        if not self._round and 0 < shortage_bytes <= second_copies.release_bytes:
            self._next_round_time = now + ROUND_INTERVAL_S
        if self._round and not self._round.pending_ledgers.items() <= self._list_verifiers().items():
            self._finish_round(self._round, now)
        if self._round and now >= self._round.request_time + REQUEST_INTERVAL_S:
            self._send_requests(self._round, now)
        if now < self._next_round_time:
            return
        if self._round:
            self._finish_round(self._round, now)
        if shortage_bytes > 0 and not self._withdrawn:
            if (needed_bytes := shortage_bytes - second_copies.compute_release_bytes()) > 0:
                self._start_round(min(needed_bytes, MAX_BYTES_PER_ROUND), now)
            else:
                self._next_round_time = now + ROUND_INTERVAL_S

    def handle_reply(self, site: str, reply: VerificationReply, now: float) -> None:
        current = self._round
        if (
            not current
            or current.request.request_id != reply.request_id
            or site not in current.pending_ledgers
        ):
            return
        del current.pending_ledgers[site]
        current.verified.append(reply.verified)
        for key, sequences in list(current.images.items()):
            if sum(not sequences - verified for verified in current.verified) >= REQUIRED_COPY_COUNT:
                del current.images[key]
                self._verified_images.append((sequences, current.deadline))
        self._withdraw_verified_images(now, is_short=True)
        if not current.pending_ledgers or not current.images:
            self._finish_round(current, now)

    def _withdraw_verified_images(self, now: float, *, is_short: bool) -> None:
        """An image whose batch arrives after its round's deadline is verified again."""
        images, self._verified_images = self._verified_images, []
        for sequences, round_deadline in images:
            if sequences & self._images.without_local_batch:
                self._verified_images.append((sequences, round_deadline))
                continue
            deadline = round_deadline + WITHDRAWAL_DELAY_S + self._inventories.timeout_s
            manifest = self._manifests.get_manifest(next(iter(sequences)))
            if manifest and is_short and now <= deadline:
                self._withdrawn |= sequences
                version = self._inventories.version + 1
                self._pending_releases.append(
                    _Release(manifest, sequences, version, now + WITHDRAWAL_DELAY_S, deadline)
                )
        self._update_withdrawn()

    def _is_due(self, release: _Release, now: float) -> bool:
        is_acknowledged = self._inventories.is_acknowledged(release.inventory_version, now)
        return now >= release.query_time + (0.0 if is_acknowledged else self._inventories.timeout_s)

    def _update_withdrawn(self) -> None:
        """The other replicas follow the withdrawals of the active one."""
        active_ledger = self._replicas.get_active_ledger(self._context.site)
        active = (
            None if self._replicas.is_active else self._inventories.sibling_inventories.get(active_ledger)
        )
        announced = active.evicted & self._holdings.stored if active and active.evicted else EMPTY_SEQUENCES
        self._holdings.set_withdrawn(self._withdrawn | announced)

    def _list_verifiers(self) -> dict[str, str]:
        """Return the ledger to ask at each reachable site whose copy counts."""
        context = self._context
        return {
            site: self._replicas.get_active_ledger(site)
            for site in self._inventories.reachable_sites
            if context.role is SiteRole.SOURCE or context.config.sites[site].role not in EVICTING_ROLES
        }

    def _find_evictable(self, *, requires_batch: bool = True) -> SequenceSet:
        receipts = [self._inventories.get_inventory(site).receipts for site in self._list_verifiers()]
        needed = self._manifests.references | self._images.required
        if requires_batch:
            needed |= self._images.without_local_batch
        return _find_replicated(receipts, self._manifests.sequences - needed)

    def _list_released_manifests(self, key: ObjectKey, evictable: SequenceSet) -> list[Manifest]:
        """Return the `evictable` manifests of the image, or none if another manifest keeps it here."""
        manifests, defeated = self._manifests.list_manifests(key), self._context.sets.defeated
        released = [manifest for manifest in manifests if manifest.sequence in evictable]
        retained = _collect_sequences(manifests) - evictable - (defeated - self._holdings.receipts)
        if self._context.role is SiteRole.SOURCE and retained - defeated:
            return []
        overlapping = (other for manifest in released for other in self._manifests.list_overlapping(manifest))
        return [] if retained and any(other.sequence in retained for other in overlapping) else released

    def _start_round(self, needed_bytes: float, now: float) -> None:
        self._holdings.unclaimed = self._find_unclaimed()
        candidates = self._find_evictable()
        if not candidates & self._holdings.stored and not self._verified_images:
            candidates = self._find_evictable(requires_batch=False)
        if not (images := self._select_oldest(candidates, needed_bytes, now)):
            return
        request = VerificationRequest(self._context.rng.getrandbits(63), join_sequences(images.values()))
        self._next_round_time = deadline = now + max(ROUND_TIMEOUT_S, 2 * self._last_duration_s)
        self._round = _Round(request, images, now, now, deadline, self._list_verifiers())
        self._send_requests(self._round, now)

    def _find_unclaimed(self) -> SequenceSet:
        """Return the evictable images of which no relay claims a file or has recorded an eviction."""
        context, holdings = self._context, self._holdings
        has_bucket = context.config.sites[context.site].object_store is not None
        if has_bucket or not holdings.has_no_pending_relays or not self._replicas.is_active:
            return EMPTY_SEQUENCES
        evictable = self._find_evictable()
        candidates = evictable - holdings.receipts - holdings.stored - holdings.unavailable - holdings.evicted
        unclaimed = candidates - context.sets.needing_manifest_merge
        for sequence in itertools.islice(candidates - unclaimed, MAX_EXAMINED_IMAGES):
            manifest = self._manifests.get_manifest(sequence)
            if manifest and self._list_released_manifests(manifest.object_key, evictable):
                unclaimed = unclaimed.with_number(sequence)
        return unclaimed

    def _record_absent_images(self, now: float) -> None:
        holdings, self._next_record_time = self._holdings, now + ROUND_INTERVAL_S
        if holdings.unclaimed:
            holdings.unclaimed &= self._find_unclaimed()
        absent, self._absent = self._absent & holdings.unclaimed, EMPTY_SEQUENCES
        # A query ends the record at a relay without a share, and the owner's record may die with the owner.
        evicted = holdings.evicted - holdings.stored if self._replicas.is_active else EMPTY_SEQUENCES
        for relay, report in holdings.reports.items():
            if unrecorded := absent | (evicted - report.claims.evicted):
                self._context.outbox.send(relay, EvictionNotice(unrecorded))
        if not self._unqueried and not self._running_query_count:
            self._unqueried = holdings.unclaimed - absent
        self._unqueried &= holdings.unclaimed

    def _start_queries(self) -> None:
        """The newest images go first, because a relay that has lost its catalog stores those."""
        count = MAX_CONCURRENT_QUERIES - self._running_query_count if self._unqueried else 0
        for sequence in itertools.islice(reversed(self._unqueried), count):
            self._unqueried = self._unqueried.without_number(sequence)
            if manifest := self._manifests.get_manifest(sequence):
                self._running_query_count += 1
                self._share_queries.start_query(manifest, self._finish_query)

    def _finish_query(self, result: ShareQueryResult, now: float) -> None:
        self._running_query_count -= 1
        # A fault without a file name, such as that of a full disk, concerns only the manifest.
        if result.replies and not any(
            reply.held or any(fault.file_name for fault in reply.faults) for reply in result.replies.values()
        ):
            self._absent = self._absent.with_number(result.manifest.sequence)
        elif any(reply.faults for reply in result.replies.values()):
            self._holdings.unclaimed = self._holdings.unclaimed.without_number(result.manifest.sequence)

    def _send_requests(self, current: _Round, now: float) -> None:
        current.request_time = now
        for ledger in current.pending_ledgers.values():
            self._context.outbox.send(ledger, current.request)

    def _select_oldest(
        self, evictable: SequenceSet, needed_bytes: float, now: float
    ) -> dict[ObjectKey, SequenceSet]:
        """Return the manifests of as many of the oldest images as free `needed_bytes`."""
        holdings = self._holdings
        candidates = (evictable & holdings.stored) - self._deferred
        if self._deferred and (not candidates or now >= self._retry_time):
            self._deferred, self._next_round_time = EMPTY_SEQUENCES, now + ROUND_INTERVAL_S
            return {}
        selected: dict[ObjectKey, SequenceSet] = {}
        # Files may be here on their way to another site, which fetches its oldest images first.
        in_use = self._inventories.find_needed_by_peers(candidates)
        ordered = itertools.chain(
            self._manifests.iterate_by_readout(candidates - in_use, self._context.timeline.wall_time),
            filter(None, map(self._manifests.get_manifest, reversed(in_use))),
        )
        file_count = 0
        for manifest in itertools.islice(ordered, MAX_IMAGES_PER_ROUND):
            if needed_bytes <= 0 or file_count >= MAX_FILES_PER_ROUND:
                break
            file_count += len(manifest.entries)
            if not (released := self._list_released_manifests(manifest.object_key, evictable)):
                self._defer_manifests(_collect_sequences([manifest]), now)
            elif manifest.object_key not in selected:
                selected[manifest.object_key] = _collect_sequences(released)
                needed_bytes -= sum(file.size for file in {e.file for item in released for e in item.entries})
        return selected

    def _defer_manifests(self, sequences: SequenceSet, now: float) -> None:
        self._deferred |= sequences
        self._retry_time = now + max(RETRY_INTERVAL_S, 2 * self._last_duration_s)

    def _finish_round(self, finished: _Round, now: float) -> None:
        duration_s = min(now, finished.deadline) - finished.start_time
        if finished.pending_ledgers and finished.images:  # An interrupted round gives only a lower bound.
            duration_s = max(duration_s, self._last_duration_s)
        self._last_duration_s = duration_s
        if finished.images and (not finished.pending_ledgers or now >= finished.deadline):
            self._defer_manifests(join_sequences(finished.images.values()), now)
        self._round = None
        self._next_round_time = now + ROUND_INTERVAL_S

    def _record_answer(self, release: _Release, result: ShareQueryResult, now: float) -> None:
        self._answered_releases.append((release, result))

    def release_images(self, now: float) -> None:
        """Release the images whose queries this step has finished. They share one update of the holdings."""
        if not self._answered_releases:
            return
        answered, self._answered_releases = self._answered_releases, []
        self._withdrawn -= join_sequences(release.sequences for release, _ in answered)
        self._update_withdrawn()
        self._next_round_time = max(self._next_round_time, now + ROUND_INTERVAL_S)
        evictable, stored, offloaded = self._find_evictable(), self._holdings.stored, self._holdings.offloaded
        evicted: dict[str, SequenceSet] = {}
        for release, result in answered:
            verified = release.sequences
            released = self._list_released_manifests(result.manifest.object_key, verified & evictable)
            if now > release.deadline or _collect_sequences(released) != verified:
                continue
            self._send_release(result, released, is_eviction=bool(verified & stored or verified - offloaded))
            sequences = _collect_sequences([result.manifest, *(item for item in released if item.entries)])
            evicted |= {relay: evicted.get(relay, EMPTY_SEQUENCES) | sequences for relay in result.shares}
        for relay, sequences in evicted.items():
            self._holdings.record_evictions(relay, sequences, now)

    def _send_release(self, result: ShareQueryResult, released: list[Manifest], *, is_eviction: bool) -> None:
        manifest = result.manifest
        logger.warning(
            "evicting %s for lack of space", manifest.object_key, extra={"image_id": manifest.object_id}
        )
        # A relay obeys one release for each query, so that release has the files of the other manifests too.
        others = [other for other in released if other.entries and other.sequence != manifest.sequence]
        other_files = [entry.file for other in others for entry in other.entries]
        for relay, indexes in result.shares.items():
            if others and is_eviction:
                self._context.outbox.send(relay, EvictionNotice(_collect_sequences(others)))
            files = list(dict.fromkeys([*(manifest.entries[index].file for index in indexes), *other_files]))
            self._context.outbox.send(relay, ReleaseFiles(files, result.query_id, is_eviction))
