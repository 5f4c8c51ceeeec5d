"""A ledger's answer to a relay that asks whether its files are orphans. See `custody.relay.orphans`.

Invariant: a reply covers every manifest and submission that this ledger, its site's relays and its site's
object store have had since the query was sent. A process that is younger than a query may have lost some.
Only a relay that the site has given up is left out.
"""

import itertools
import math
from collections.abc import Iterable

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.protocol.custody_messages import ORPHAN_QUERY_TIMEOUT_S, OrphanQuery, OrphanReply


class OrphanClassifier:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        bucket: BucketContents,
        ingest: IngestCore | None,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._bucket = bucket
        self._ingest = ingest
        self._down_times: dict[str, float] = {}
        """For each sibling, since when every query has found it down."""
        self._query_time = -math.inf

    def handle_query(self, relay: str, query: OrphanQuery, now: float) -> None:
        dead_ledgers = self._update_dead_ledgers(now)
        if now > self._context.start_time + ORPHAN_QUERY_TIMEOUT_S and self._has_all_manifests():
            # Files without any manifest may be the last bytes of an image whose summit has lost its disks.
            queried = (
                f for f in query.files if query.needs_space or self._manifests.list_sequences(f.object_key)
            )
            groups = itertools.groupby(queried, lambda file: file.object_key)
            orphans = [file for key, files in groups for file in self._select_orphans(key, files)]
            self._context.outbox.send(relay, OrphanReply(query.query_id, orphans, dead_ledgers))

    def _update_dead_ledgers(self, now: float) -> tuple[str, ...]:
        context = self._context
        is_continuous, self._query_time = now < self._query_time + 4 * ORPHAN_QUERY_TIMEOUT_S, now
        previous, live = (
            self._down_times if is_continuous else {},
            context.replicas.list_live_ledgers(context.site),
        )
        ledgers = context.config.list_ledgers(context.site)
        self._down_times = {ledger: previous.get(ledger, now) for ledger in ledgers if ledger not in live}
        timeout_s = context.config.settings.relay_replacement_timeout_s
        return tuple(ledger for ledger, time in self._down_times.items() if now >= time + timeout_s)

    def _has_all_manifests(self) -> bool:
        has_bucket = self._context.config.sites[self._context.site].object_store is not None
        stored = [self._bucket.stored, *(report.manifests for report in self._holdings.reports.values())]
        return (
            self._holdings.has_no_pending_relays
            and (self._bucket.is_listed or not has_bucket)
            and not any(sequences - self._manifests.sequences for sequences in stored)
        )

    def _select_orphans(self, key: ObjectKey, files: Iterable[FileKey]) -> list[FileKey]:
        """An object that the site is repairing keeps all its files: one may be a damaged last copy."""
        holdings, sets, ingest = self._holdings, self._context.sets, self._ingest
        if ingest and ingest.may_seal_files(key):
            return []
        listed: set[FileKey] = set()
        for sequence in self._manifests.list_sequences(key):
            is_settled = any(
                sequence in item for item in (holdings.receipts, holdings.evicted, sets.defeated)
            )
            # Release 0.3.0 left late files out of the manifests, and the migration seals them.
            is_migrating = ingest and sequence in sets.incomplete and sequence not in sets.searched
            if not (manifest := self._manifests.get_manifest(sequence)) or is_migrating or not is_settled:
                return []
            listed.update(entry.file for entry in manifest.entries)
        return [file for file in files if file not in listed]
