"""Finds a watcher's files that may have alerts under another image ID, also if its journal is lost.

The evidence is in the catalog: equal bytes or pixels in any other image, or the readout time of an image of
a release without keys, whose manifests have neither digests of pixels nor header times. The summit applies
the rule to each declaration. It may have lost its catalog, so a processing site repeats it before each batch.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from polaris_relay.fits.time_cards import SECONDS_PER_DAY, UNIX_EPOCH_MJD
from polaris_relay.ledger.ingest.keyed_files import classify_entries
from polaris_relay.model.api import Declaration
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.pixel_sample import decode_sample
from polaris_relay.model.submissions import predates_keys
from polaris_relay.storage.catalog import Catalog

_MAX_READOUT_DIFFERENCE_S = 120.0
"""Between the end of an exposure by its header, and the readout time that such a release gave its image."""
_MAX_EXAMINED_IMAGES = 256


def _compute_end_time(origin: FileOrigin) -> float | None:
    """Return the Unix time at which the exposure ended, by the file's header."""
    if origin.header_time_s is None:
        return None
    return origin.header_time_s + origin.duration_s - UNIX_EPOCH_MJD * SECONDS_PER_DAY


def find_readout_interval(
    origins: Iterable[FileOrigin | None], exposure: Exposure
) -> tuple[float | None, float | None] | None:
    """Return the readout times that an earlier image of the exposure may have. A bound of None is open.

    Return None if nothing shows that a file is older than its appearance.
    """
    origin = max(filter(None, origins), key=lambda item: item.predates_journal, default=None)
    if origin is None or not exposure.is_science:
        return None
    if (end_time := _compute_end_time(origin)) is None:
        return (None, None) if origin.predates_journal else None
    since = min(end_time, exposure.readout_time) - _MAX_READOUT_DIFFERENCE_S
    if origin.predates_journal:
        return since, None
    until = end_time + _MAX_READOUT_DIFFERENCE_S
    return (since, until) if until <= exposure.readout_time else None


def _has_unkeyed_image(catalog: Catalog, origins: Iterable[FileOrigin], exposure: Exposure) -> bool:
    if (interval := find_readout_interval(origins, exposure)) is None:
        return False
    # In an open interval any image may be of the exposure. Those of an earlier release precede the others.
    is_open = interval[1] is None
    rows = catalog.list_objects(ObjectKind.IMAGE, *interval, _MAX_EXAMINED_IMAGES, is_oldest_first=is_open)
    return any(
        predates_keys(catalog.get_manifest(row.sequence))
        for row in rows
        if row.exposure.key is None and (is_open or not row.exposure.has_other_labels(exposure))
    )


def find_first_image_id(
    catalog: Catalog, image_id: str, exposure: Exposure, file_digest: bytes, origin: FileOrigin
) -> str:
    """Return the ID of another image with the file's bytes or pixels, or else `image_id`."""
    for digest in filter(None, (origin.data_digest, file_digest, origin.content_digest)):
        if (first_id := catalog.find_digest_image(digest)) and first_id != image_id:
            return first_id
    if (sample := decode_sample(origin.sample)) is None:
        return image_id
    # No file appears before its exposure. That bounds the search, unless the header's date is in the future.
    end_time, since = _compute_end_time(origin), None
    if end_time is not None and end_time < exposure.readout_time + SECONDS_PER_DAY:
        since = end_time - SECONDS_PER_DAY
    return catalog.find_sample_image(sample, image_id, exposure.instrument, since)


def _find_reasons(
    catalog: Catalog,
    image_id: str,
    exposure: Exposure,
    origins: Iterable[tuple[bytes | None, FileOrigin | None]],
) -> dict[bytes, WithheldReason]:
    """Return the reason for each file that must be withheld, and is not yet. Both are by file digest."""
    unmarked = {digest: origin for digest, origin in origins if digest and origin and not origin.withheld}
    if not unmarked or not exposure.is_science:
        return {}
    if _has_unkeyed_image(catalog, unmarked.values(), exposure):
        return dict.fromkeys(unmarked, WithheldReason.PREDATES_KEYS)
    return {
        digest: WithheldReason.REPEATED_PIXELS
        for digest, origin in unmarked.items()
        if find_first_image_id(catalog, image_id, exposure, digest, origin) != image_id
    }


def find_published_files(
    catalog: Catalog, exposure: Exposure, entries: Sequence[FileEntry]
) -> dict[bytes, WithheldReason]:
    """Return, by file digest, why to withhold each of the `entries` of one image that is not withheld yet."""
    if not (science := [entry for entry in entries if entry.detector or entry.archived_detector]):
        return {}
    image_id = science[0].file.object_key.object_id
    return _find_reasons(catalog, image_id, exposure, ((item.file.digest, item.origin) for item in science))


def withhold_declared_files(catalog: Catalog, declaration: Declaration) -> Declaration:
    origins = ((file.digest, file.origin) for file in declaration.files if file.is_image)
    reasons = _find_reasons(catalog, declaration.object_key.object_id, declaration.exposure, origins)
    files = [
        replace(file, origin=replace(file.origin, withheld=reasons[file.digest]))
        if file.is_image and file.origin and file.digest in reasons
        else file
        for file in declaration.files
    ]
    return replace(declaration, files=files)


def withhold_entries(manifest: ImageManifest, reasons: Mapping[bytes, WithheldReason]) -> ImageManifest:
    """`reasons` is by file digest."""
    entries = (
        replace(entry, origin=replace(entry.origin, withheld=reasons[entry.file.digest]))
        if entry.origin and entry.file.digest in reasons
        else entry
        for entry in manifest.entries
    )
    return replace(manifest, entries=tuple(classify_entries(entries))) if reasons else manifest
