"""Finds the stored files of an image that no committed batch was computed from."""

from collections.abc import Mapping

from msgspec.structs import replace

from polaris_relay.model.manifest import FileEntry, Manifest


def list_late_entries(
    committed: Manifest,
    manifests: list[Manifest],
    attempted: Mapping[str, FileEntry],
    detectors: Mapping[str, str],
) -> list[FileEntry]:
    """Return an entry with a unique detector name for each science file that came after `committed`.

    `manifests` are those that agree with `committed`. `detectors` names the files that they leave unnamed.
    """
    added_names = {entry.file.name for item in manifests if item.is_supplement for entry in item.entries}
    missing_names = added_names.union(committed.missing_files) - attempted.keys()
    used_names = {entry.detector for entry in attempted.values()}
    late_entries = []
    for manifest in manifests:
        for entry in manifest.entries:
            name = entry.file.name
            if name in missing_names and (detector := entry.detector or detectors.get(name)):
                detector = name if detector in used_names else detector
                late_entries.append(replace(entry, detector=detector))
                missing_names.remove(name)
                used_names.add(detector)
    return late_entries


def infer_detectors(committed: Manifest, reference: Manifest) -> dict[str, str]:
    """Return the reference's detector names by file name, if the image's files are named like its files.

    Release 0.3.0 stored late files without a detector name, and a ledger cannot read their headers.
    """
    names = {entry.file.name: entry.detector for entry in reference.entries if entry.detector}
    science = [entry for entry in committed.entries if entry.detector]
    return names if all(names.get(entry.file.name) == entry.detector for entry in science) else {}
