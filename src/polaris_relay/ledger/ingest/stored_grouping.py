"""Reads which exposure a stored manifest of release 0.6.0 or earlier belongs to. It names no submission.

These rules must not change: published batches and rival images follow from the groups that they yield.
"""

from msgspec import structs

from polaris_relay.model.manifest import FileEntry, ImageManifest, LateFilesManifest, Manifest, Provenance
from polaris_relay.model.unnamed_files import fit_placeholders

CameraManifest = ImageManifest | LateFilesManifest
_MAX_READOUT_DIFFERENCE_S = 10.0


def _continues(provenance: Provenance, earlier: Provenance | None) -> bool:
    if earlier is None or provenance.adds_files:
        return True
    is_same_camera = provenance.camera_id is not None and provenance.camera_id == earlier.camera_id
    is_identified = provenance.has_equal_files(earlier) or provenance.is_resubmission or is_same_camera
    return is_identified and not provenance.has_other_files(earlier)


def _is_retake(provenance: Provenance, manifest: CameraManifest, earlier: CameraManifest) -> bool:
    first = earlier.provenance
    if first is None or provenance.adds_files or provenance.is_resubmission:
        return False
    if provenance.has_equal_files(first) or provenance.declared_count < first.declared_count:
        return False
    difference_s = abs(manifest.exposure.readout_time - earlier.exposure.readout_time)
    return difference_s > _MAX_READOUT_DIFFERENCE_S or manifest.exposure.has_other_labels(earlier.exposure)


def _is_continuation(manifest: CameraManifest, earlier: CameraManifest) -> bool:
    """Return whether `manifest`, which has no science file in common with `earlier`, adds files to it."""
    provenance, is_late = manifest.provenance, isinstance(manifest, LateFilesManifest)
    is_declared = not {entry.file.name for entry in manifest.entries}.isdisjoint(earlier.missing_files)
    if provenance is None:
        # Release 0.4 did not record `adds_files`. A file without a detector header may be a renamed copy.
        has_unnamed_detector = any(entry.detector == entry.file.name for entry in manifest.entries)
        return is_declared or is_late or (earlier.provenance is None and not has_unnamed_detector)
    if manifest.exposure.has_other_labels(earlier.exposure):
        provenance = structs.replace(provenance, is_resubmission=False)
    if _is_retake(provenance, manifest, earlier):
        return False
    if provenance.adds_files or (is_late and provenance == earlier.provenance):
        return True
    return is_declared and _continues(provenance, earlier.provenance)


def _is_duplicate(manifest: CameraManifest, other: CameraManifest) -> bool:
    files, other_files = ({entry.file for entry in item.entries} for item in (manifest, other))
    return files == other_files and manifest.provenance == other.provenance


def _amends_any(manifest: Manifest, manifests: list[Manifest]) -> bool:
    return isinstance(manifest, LateFilesManifest) and any(
        isinstance(item, ImageManifest)
        and (item.exposure, item.provenance) == (manifest.exposure, manifest.provenance)
        for item in manifests
    )


def joins_manifests(
    manifest: CameraManifest, manifests: list[Manifest], entries: dict[str, FileEntry], rivals: list[Manifest]
) -> bool:
    """Return whether `manifest` belongs with `manifests`, with whose `entries` it has no conflict."""
    if _amends_any(manifest, rivals) and not _amends_any(manifest, manifests):
        return False
    if any(entry.detector and entry.file.name in entries for entry in manifest.entries):
        return True
    detectors = {(entry.detector, entry.header_names) for entry in entries.values() if entry.detector}
    if any((entry.detector, entry.header_names) in detectors for entry in manifest.entries):
        return False  # An exposure has each detector once.

    def completes_subset(other: CameraManifest) -> bool:
        # A subset without a science file fits several exposures, so only the first of them joins it.
        is_distinctive = not detectors or any(entry.detector for entry in other.entries)
        return isinstance(other, ImageManifest) and is_distinctive and _is_continuation(other, manifest)

    return any(
        _is_duplicate(manifest, other) or _is_continuation(manifest, other) or completes_subset(other)
        for other in manifests
        if isinstance(other, CameraManifest)
    )


def find_completion(manifests: list[Manifest], rivals: list[Manifest]) -> Manifest | None:
    """Return the rival that has every file of an image which is sealed with only sidecars."""
    first = manifests[0]
    if not rivals or not isinstance(first, ImageManifest) or not first.missing_files:
        return None
    entries = [entry for manifest in manifests for entry in manifest.entries]
    if any(entry.detector for entry in entries):
        return None
    for rival in (item for item in rivals if isinstance(item, ImageManifest)):
        files = {entry.file.name: entry.file for entry in rival.entries}
        if (
            fit_placeholders({*first.missing_files, *files}) == files.keys()
            and all(files.get(entry.file.name) == entry.file for entry in entries)
            and not (rival.provenance and rival.provenance.has_other_files(first.provenance))
            and not rival.exposure.has_other_labels(first.exposure)
        ):
            return rival
    return None
