"""Names the late files that release 0.3.0 stored without a detector name."""

from polaris_relay.model.manifest import Manifest


def infer_detectors(committed: Manifest, reference: Manifest) -> dict[str, str]:
    """Return the reference's detector names by file name, if the image's files are named like its files.

    Release 0.3.0 stored late files without a detector name, and a ledger cannot read their headers.
    """
    names = {entry.file.name: entry.detector for entry in reference.entries if entry.detector}
    science = [entry for entry in committed.entries if entry.detector]
    return names if all(names.get(entry.file.name) == entry.detector for entry in science) else {}
