"""Withholds a watcher's files that a release without keys may have published, if its journal is lost too.

The manifests of such a release have neither keys nor header times, so only their readout times are evidence.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from polaris_relay.fits.time_cards import SECONDS_PER_DAY, UNIX_EPOCH_MJD
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.ingest.readiness import Readiness
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest, Manifest
from polaris_relay.storage.catalog import CatalogRow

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


def withhold_earlier_files(
    declaration: Declaration, context: LedgerContext, contents: ContentsIndex, readiness: Readiness
) -> Declaration:
    """Raises RetryableError for a file older than its journal while this ledger may lack earlier images."""
    origins = [file.origin for file in declaration.files if file.is_image and file.origin]
    if not (origins and declaration.exposure.is_science):
        return declaration
    origin = max(origins, key=lambda item: item.predates_journal)
    if origin.predates_journal and not readiness.has_merged_history:
        raise RetryableError(
            f"{declaration.object_key} has a file that is older than its watcher's journal, and the summit "
            "ledger has not read the images of a processing site since its start"
        )
    rows = _list_candidates(origin, declaration.exposure, context)
    keys = (row.object_key for row in rows if row.exposure.key is None)
    if not any(_predates_keys(item) for key in keys for item in contents.get_contents(key).manifests):
        return declaration
    files = [
        replace(file, origin=replace(file.origin, withheld=WithheldReason.PREDATES_KEYS))
        if file.is_image and file.origin
        else file
        for file in declaration.files
    ]
    return replace(declaration, files=files)
