"""Frees a site that is full of incomplete images, which it can neither complete nor upload as a whole.

The files of the newest ones go to the bucket without a manifest, and are fetched again in their turn.

Invariant: a file is released only after it has been read back from the bucket, and only while the site has
no receipt for its image and another site has one. So no promise rests on it.
"""

import itertools
import math
from functools import partial

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import ReleaseFiles
from polaris_relay.protocol.object_store_messages import BucketReply
from polaris_relay.storage.space import BULK_LIMIT, OFFLOAD_LIMIT

STALL_TIMEOUT_S = 5.0
"""The site has been too full to fetch a file for this long, with nothing else to upload or release."""
MAX_CONCURRENT_IMAGES = 16


class IncompleteImageReleaser:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        inventories: InventoryExchange,
        requests: BucketRequestTracker,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._inventories = inventories
        self._requests = requests
        self._running: set[SequenceNumber] = set()
        self._start_time = math.inf

    def handle_tick(self, now: float, *, has_other_work: bool) -> None:
        holdings = self._holdings
        if has_other_work or self._running or not holdings.compute_shortage_bytes(BULK_LIMIT):
            self._start_time = math.inf
            return
        self._start_time = min(self._start_time, now + STALL_TIMEOUT_S)
        if now < self._start_time:
            return
        candidates, needed_bytes = self._find_candidates(), holdings.compute_shortage_bytes(OFFLOAD_LIMIT)
        # The oldest image is fetched first, and keeps its files.
        count = min(max(len(candidates) - 1, 0), MAX_CONCURRENT_IMAGES)
        for sequence in itertools.islice(reversed(candidates), count):
            if needed_bytes > 0 and (manifest := self._manifests.get_manifest(sequence)):
                needed_bytes -= sum(entry.file.size for entry in holdings.list_stored_entries(manifest))
                self._running.add(sequence)
                self._share_queries.start_query(manifest, self._upload_files)

    def _find_candidates(self) -> SequenceSet:
        """An image with several manifests is left out, because those can share files."""
        holdings, images = self._holdings, self._images
        held_elsewhere = join_sequences(
            peer.receipts for peer in self._inventories.list_reachable_inventories()
        )
        needed = [self._manifests.references, images.required, images.without_local_batch]
        excluded = [
            *needed,
            holdings.receipts,
            holdings.unavailable,
            self._context.sets.needing_manifest_merge,
        ]
        return (holdings.stored & held_elsewhere) - join_sequences(excluded)

    def _upload_files(self, result: ShareQueryResult, now: float) -> None:
        self._requests.start_upload(result.manifest, result.shares, partial(self._read_files, result))

    def _read_files(self, result: ShareQueryResult, reply: BucketReply, now: float) -> None:
        manifest, indexes = result.manifest, set[int]().union(*result.shares.values())
        if not reply.is_success:
            self._running.remove(manifest.sequence)
            return

        def query_again(reply: BucketReply, now: float) -> None:
            verified = indexes if reply.is_success else set()
            self._share_queries.start_query(manifest, partial(self._release_files, verified))

        self._requests.start_check(manifest, [manifest.entries[i] for i in sorted(indexes)], query_again)

    def _release_files(self, verified: set[int], result: ShareQueryResult, now: float) -> None:
        manifest = result.manifest
        self._running.remove(manifest.sequence)
        if result.missing_entries and manifest.sequence in self._find_candidates():
            for relay, indexes in result.shares.items():
                if files := [manifest.entries[index].file for index in indexes if index in verified]:
                    self._context.outbox.send(relay, ReleaseFiles(files, result.query_id))
