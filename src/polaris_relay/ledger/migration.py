"""Every repair of what an earlier release stored at a ledger. Each one ends, and then costs nothing."""

import itertools
import math

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import REQUEST_INTERVAL_S, SiteHoldings
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import ImageManifest, ReferenceManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.model.shares import join_sequences
from polaris_relay.model.supplements import may_lack_detector_name
from polaris_relay.protocol.custody_messages import EvictionNotice
from polaris_relay.protocol.ingest_messages import UploadQuery, UploadReport
from polaris_relay.storage.catalog import Catalog

_OBSOLETE_KEY_PREFIXES = (
    "lookup/",
    "set/lookup-indexed",
    "set/with-unlisted-files",
    *("set/complete", "set/share/", "set/placed/", "count/", "generations/"),  # The receipts of 0.3.0.
    "set/examined-for-late-files",  # Release 0.4.0 overlooked some late files, so all are examined again.
)
_MAX_EXAMINED_PER_TICK = 8
_NOTICE_INTERVAL_S = 4 * REQUEST_INTERVAL_S
_SEARCH_INTERVAL_S = 10.0
"""Time between two passes over the partial images that some relay has not answered for."""


def delete_obsolete_state(catalog: Catalog) -> None:
    for prefix in _OBSOLETE_KEY_PREFIXES:
        for key in catalog.list_state(prefix):
            catalog.delete_state(key)


def infer_detectors(committed: ImageManifest, reference: ReferenceManifest) -> dict[str, str]:
    """Return the reference's detector names by file name, if the image's files are named like its files.

    Release 0.3.0 stored late files without a detector name, and a ledger cannot read their headers.
    """
    names = {entry.file.name: entry.detector for entry in reference.entries if entry.detector}
    science = [entry for entry in committed.entries if entry.detector]
    if not all(names.get(entry.file.name) == entry.detector for entry in science):
        return {}
    return {name: detector for name, detector in names.items() if may_lack_detector_name(committed, name)}


class Migration:
    """Indexes the manifests of release 0.3.0, seals the files that it left out, and moves its evictions."""

    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        contents: ContentsIndex,
        ingest: IngestCore | None,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._contents = contents
        self._ingest = ingest
        self._unqueried = EMPTY_SEQUENCES
        self._pass_time = self._notice_time = -math.inf
        self._searches: dict[ObjectKey, tuple[SequenceNumber, set[str]]] = {}
        """For each image of the current pass, its first manifest and the relays that have not answered."""
        # Release 0.5.0 counted complete rivals as defeated too, and gave them no rival image.
        context.sets.examined -= context.sets.defeated
        context.sets.examined_for_owed_alerts -= context.sets.defeated

    @property
    def has_pending_work(self) -> bool:
        return bool(self._unqueried or self._contents.list_unexamined())

    def handle_tick(self, now: float) -> None:
        manifests = self._manifests
        for sequence in itertools.islice(reversed(self._contents.list_unexamined()), _MAX_EXAMINED_PER_TICK):
            if manifest := manifests.get_manifest(sequence):
                self._contents.examine_object(manifest.object_key)
        if self._ingest is not None and self._holdings.has_no_pending_relays:
            self._search_next_image(now)
        if self._context.sets.migrated_evictions and now >= self._notice_time:
            self._notice_time = now + _NOTICE_INTERVAL_S
            self._move_evictions()

    def handle_report(self, relay: str, report: UploadReport, now: float) -> None:
        key = report.object_key
        if self._ingest is None or key not in self._searches or not report.is_complete:
            return
        self._ingest.adopt_files(key, report.unlogged_files, now)
        sequence, unanswered_relays = self._searches[key]
        unanswered_relays.discard(relay)
        # The report for an open object may answer another query.
        if not unanswered_relays and self._ingest.find_submission(key) is None:
            self._context.sets.searched = self._context.sets.searched.with_membership(sequence, True)

    def _move_evictions(self) -> None:
        """A relay drops its record of an object that it has no share of, so one relay's record is enough."""
        holdings, reports = self._holdings, self._holdings.reports
        holdings.drop_migrated_evictions(holdings.receipts)
        if holdings.has_all_relays and all(report.layout for report in reports.values()):
            holdings.drop_migrated_evictions(
                join_sequences(report.claims.evicted for report in reports.values())
            )
            if remaining := self._context.sets.migrated_evictions:
                for relay in reports:
                    self._context.outbox.send(relay, EvictionNotice(remaining))

    def _search_next_image(self, now: float) -> None:
        if not self._unqueried and now >= self._pass_time:
            self._unqueried = self._contents.incomplete - self._context.sets.searched
            self._searches.clear()
        if (sequence := next(reversed(self._unqueried), None)) is None:
            return
        self._unqueried, self._pass_time = self._unqueried.without_number(sequence), now + _SEARCH_INTERVAL_S
        if (manifest := self._manifests.get_manifest(sequence)) is None:
            return
        key, contents = manifest.object_key, self._contents.get_contents(manifest.object_key)
        if contents.provenance is not None:  # Only release 0.5 and later record it.
            self._context.sets.searched = self._context.sets.searched.with_membership(sequence, True)
            return
        self._searches[key] = sequence, set(self._holdings.reports)
        for relay in self._holdings.reports:
            self._context.outbox.send(relay, UploadQuery(key, tuple(sorted(contents.missing_names))))
