"""Withholds a watcher's files that a release without keys may have published, if its journal is lost too."""

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.model.api import Declaration
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import ImageManifest, Manifest

_MAX_READOUT_DIFFERENCE_S = 120.0
"""Between a file's modification time and the readout time that such a release gave its image."""
_MAX_EXAMINED_IMAGES = 256
_WATCHER_MARKER = ";lookup="
"""In the `camera_id` of a watcher of release 0.6, which an upgraded summit may have served."""


def _predates_keys(manifest: Manifest) -> bool:
    if not isinstance(manifest, ImageManifest):
        return False
    provenance = manifest.provenance
    return not provenance or not provenance.submission_id or _WATCHER_MARKER in (provenance.camera_id or "")


def withhold_earlier_files(
    declaration: Declaration, context: LedgerContext, contents: ContentsIndex
) -> Declaration:
    """Only a declaration without a token has files that are older than their watcher's journal."""
    exposure = declaration.exposure
    if declaration.token is not None or not exposure.is_science:
        return declaration
    times = (file.origin.modification_time for file in declaration.files if file.origin)
    oldest_time = min(filter(None, times), default=exposure.readout_time)
    keys = (
        row.object_key
        for time in {exposure.readout_time, oldest_time}
        for row in context.catalog.list_objects(
            ObjectKind.IMAGE,
            time - _MAX_READOUT_DIFFERENCE_S,
            time + _MAX_READOUT_DIFFERENCE_S,
            _MAX_EXAMINED_IMAGES,
        )
        if row.exposure.key is None and not row.exposure.has_other_labels(exposure)
    )
    if not any(_predates_keys(item) for key in keys for item in contents.get_contents(key).manifests):
        return declaration
    files = [
        replace(file, origin=replace(file.origin, withheld=WithheldReason.PREDATES_KEYS))
        if file.is_image and file.origin
        else file
        for file in declaration.files
    ]
    return replace(declaration, files=files)
