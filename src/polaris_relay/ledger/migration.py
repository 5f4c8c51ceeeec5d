"""Every repair of what an earlier release stored at a ledger. Each one ends, and then costs nothing."""

import itertools
import math

from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.ingest_messages import UploadQuery, UploadReport
from polaris_relay.model.manifest import ImageManifest, ReferenceManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.storage.catalog import Catalog

_OBSOLETE_KEY_PREFIXES = (
    *("set/complete", "set/share/", "set/placed/", "count/", "generations/"),  # The receipts of 0.3.0.
    "set/examined-for-late-files",  # Release 0.4.0 overlooked some late files, so all are examined again.
)
_MAX_EXAMINED_PER_TICK = 8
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
    return names if all(names.get(entry.file.name) == entry.detector for entry in science) else {}


class Migration:
    """Indexes the manifests of release 0.3.0, and seals the stored files that it left out of an image."""

    def __init__(self, state: SiteState, contents: ContentsIndex, ingest: IngestCore | None) -> None:
        self._state = state
        self._contents = contents
        self._ingest = ingest
        self._unqueried = EMPTY_SEQUENCES
        self._pass_time = -math.inf
        self._searches: dict[ObjectKey, tuple[SequenceNumber, set[str]]] = {}
        """For each image of the current pass, its first manifest and the relays that have not answered."""

    def handle_tick(self, now: float) -> None:
        manifests = self._state.manifests
        for sequence in itertools.islice(reversed(self._contents.list_unexamined()), _MAX_EXAMINED_PER_TICK):
            if manifest := manifests.get_manifest(sequence):
                self._contents.examine_object(manifest.object_key)
        if self._ingest is not None and self._state.holdings.is_settled:
            self._search_next_image(now)

    def handle_report(self, relay: str, report: UploadReport, now: float) -> None:
        key = report.object_key
        if self._ingest is None or key not in self._searches or not report.is_complete:
            return
        self._ingest.adopt_files(key, report.unlogged_files, now)
        sequence, unanswered_relays = self._searches[key]
        unanswered_relays.discard(relay)
        # The report for an open object may answer another query.
        if not unanswered_relays and self._ingest.find_submission(key) is None:
            self._state.sets.set_membership("searched", sequence, True)

    def _search_next_image(self, now: float) -> None:
        state = self._state
        if not self._unqueried and now >= self._pass_time:
            self._unqueried = self._contents.incomplete - state.sets["searched"]
            self._searches.clear()
        if (sequence := next(reversed(self._unqueried), None)) is None:
            return
        self._unqueried, self._pass_time = self._unqueried.without_number(sequence), now + _SEARCH_INTERVAL_S
        if (manifest := state.manifests.get_manifest(sequence)) is None:
            return
        key, contents = manifest.object_key, self._contents.get_contents(manifest.object_key)
        if contents.provenance is not None:  # Only release 0.5 and later record it.
            state.sets.set_membership("searched", sequence, True)
            return
        self._searches[key] = sequence, set(state.holdings.reports)
        for relay in state.holdings.reports:
            state.outbox.send(relay, UploadQuery(key, tuple(sorted(contents.missing_names))))
