"""Withholds a watcher's files that a release without keys may have published, if its journal is lost too.

The manifests of such a release have neither keys nor header times, so only their readout times are evidence.
A ledger that may lack them takes a file that is older than its journal, and seals it once it has read them.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from polaris_relay.fits.time_cards import SECONDS_PER_DAY, UNIX_EPOCH_MJD
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents
from polaris_relay.ledger.ingest.readiness import Readiness
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.model.api import Declaration
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest, Manifest
from polaris_relay.storage.catalog import CatalogRow

HISTORY_REASON = (
    "it has a file that is older than its watcher's journal, and the summit ledger has not read the images "
    "of a processing site since its start"
)
_MAX_READOUT_DIFFERENCE_S = 120.0
"""Between the end of an exposure by its header, and the readout time that such a release gave its image."""
_MAX_EXAMINED_IMAGES = 256
_WATCHER_MARKER = ";lookup="
"""In the `camera_id` of a watcher of release 0.6, which an upgraded summit may have served."""


def _predates_keys(manifest: Manifest) -> bool:
    if not isinstance(manifest, ImageManifest):
        return False
    provenance = manifest.provenance
    return not provenance or not provenance.submission_id or _WATCHER_MARKER in (provenance.camera_id or "")


def _list_candidates(origin: FileOrigin, exposure: Exposure, context: LedgerContext) -> Iterable[CatalogRow]:
    """Return the images that may be of the exposure of the file with `origin`."""
    since = until = None
    if origin.header_time_s is not None:
        end_time = origin.header_time_s + origin.duration_s - UNIX_EPOCH_MJD * SECONDS_PER_DAY
        since = min(end_time, exposure.readout_time) - _MAX_READOUT_DIFFERENCE_S
        until = end_time + _MAX_READOUT_DIFFERENCE_S
    if origin.predates_journal:
        # Any later image may be. Those of an earlier release precede the others.
        return context.catalog.list_objects(
            ObjectKind.IMAGE, since, None, _MAX_EXAMINED_IMAGES, is_oldest_first=True
        )
    if until is None or until > exposure.readout_time:
        return ()  # Nothing shows that the file is older than its appearance.
    rows = context.catalog.list_objects(ObjectKind.IMAGE, since, until, _MAX_EXAMINED_IMAGES)
    return (row for row in rows if not row.exposure.has_other_labels(exposure))


class EarlierFileChecker:
    def __init__(self, context: LedgerContext, contents: ContentsIndex, readiness: Readiness) -> None:
        self._context = context
        self._contents = contents
        self._readiness = readiness

    def withhold_declared_files(self, declaration: Declaration) -> Declaration:
        origins = [file.origin for file in declaration.files if file.is_image and file.origin]
        if not self._may_be_published(origins, declaration.exposure):
            return declaration
        files = [
            replace(file, origin=_withhold_file(file.origin)) if file.is_image and file.origin else file
            for file in declaration.files
        ]
        return replace(declaration, files=files)

    def awaits_history(self, submission: Submission, contents: ObjectContents) -> bool:
        """Whether `submission` must not be sealed yet."""
        return not self._readiness.has_merged_history and bool(_list_older_files(submission, contents))

    def withhold_unsealed_files(self, submission: Submission, contents: ObjectContents) -> None:
        """Call this before a seal, because the ledger may have read earlier images since the declaration."""
        origins = _list_older_files(submission, contents)
        if self._may_be_published(list(origins.values()), submission.exposure):
            for label, origin in origins.items():
                assignment = submission.assignments[label]
                submission.assignments[label] = replace(assignment, origin=_withhold_file(origin))

    def _may_be_published(self, origins: list[FileOrigin], exposure: Exposure) -> bool:
        if not (origins and exposure.is_science):
            return False
        rows = _list_candidates(max(origins, key=lambda item: item.predates_journal), exposure, self._context)
        keys = (row.object_key for row in rows if row.exposure.key is None)
        return any(
            _predates_keys(item) for key in keys for item in self._contents.get_contents(key).manifests
        )


def _withhold_file(origin: FileOrigin) -> FileOrigin:
    return replace(origin, withheld=WithheldReason.PREDATES_KEYS)


def _list_older_files(submission: Submission, contents: ObjectContents) -> dict[str, FileOrigin]:
    """Return, by label, the unsealed science files that are older than their journal and not withheld."""
    return {
        label: origin
        for label, item in (submission.assignments.items() if submission.exposure.is_science else ())
        if (origin := item.origin)
        and origin.predates_journal
        and item.detector
        and not (origin.withheld or label in contents.entries)
    }
