"""The programs and embargoes that apply to each stored file of an image ID.

Invariants:
- A file is never more visible than the image whose ID it has.
- A keyed image can receive files of a later exposure, so each of its late manifests has terms of its own
  (`ledger.ingest.programs`). They restrict only that manifest's files.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import (
    Exposure,
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    ReferenceSelection,
)
from polaris_relay.model.programs import ProgramTerms


def get_start_time(exposure: Exposure) -> float:
    return exposure.program_terms.start_time if exposure.program_terms else 0.0


def delay_embargo(exposure: Exposure, start_time: float) -> Exposure:
    """Return `exposure` with an embargo that starts no earlier than `start_time`."""
    if exposure.program_terms is None or start_time <= exposure.program_terms.start_time:
        return exposure
    return replace(exposure, program_terms=replace(exposure.program_terms, start_time=start_time))


def get_cutout_exposure(exposure: Exposure, is_supplement: bool, publication_time: float) -> Exposure:
    """Release 0.7.0 gave the supplementary image of a reused key the embargo start of the first exposure."""
    if is_supplement and exposure.key:
        return delay_embargo(exposure, min(exposure.readout_time, publication_time))
    return exposure


def create_terms(config: ClusterConfig, program: str, start_time: float) -> ProgramTerms:
    table = config.programs.get(program)
    return table.create_terms(start_time) if table else ProgramTerms(start_time)


def is_marked_reused(entry: FileEntry) -> bool:
    return entry.origin is not None and entry.origin.withheld is WithheldReason.KEY_REUSED


def _derive_instrument_exposure(manifest: Manifest) -> Exposure | None:
    """Release 0.7.0 stored an image that states no instrument as public, and gave it that of a reference.

    Later releases select no reference with private alerts for such an image, so none of their images matches.
    """
    image = manifest.exposure
    if image.program or image.instrument is not None or not isinstance(manifest, ImageManifest):
        return None
    reference = manifest.reference_exposure
    if (
        not (reference and reference.instrument)
        or manifest.reference_selection is not ReferenceSelection.NEWEST
    ):
        return None
    if not (reference.program_terms and reference.program_terms.private_alerts):
        return None
    exposure = replace(image, program=reference.program, program_terms=reference.program_terms)
    return delay_embargo(exposure, image.readout_time)


def list_image_exposures(manifests: Sequence[Manifest]) -> set[Exposure]:
    """Return the exposures that restrict every file of `manifests`. A repetition may lack the program."""
    return {
        item.exposure for item in manifests if not (isinstance(item, LateFilesManifest) and item.exposure.key)
    } | set(filter(None, map(_derive_instrument_exposure, manifests)))


def map_file_exposures(config: ClusterConfig, manifests: Sequence[Manifest]) -> dict[FileKey, set[Exposure]]:
    """Return the exposures that restrict each file of `manifests`, besides `list_image_exposures`."""
    if not any(item.exposure.key for item in manifests):
        return {}
    image_exposures = list_image_exposures(manifests)
    rulings = (item.rulings for item in manifests if isinstance(item, LateFilesManifest) and item.rulings)
    reused_digests = {digest for item in rulings for digest in item.reused}
    science = (e for item in manifests for e in item.entries if e.detector or e.archived_detector)
    # Under the ID that replaces a taken one, every file is marked, and the image's terms are its own.
    has_first_exposure = not all(map(is_marked_reused, science))
    exposures: dict[FileKey, set[Exposure]] = {}
    for manifest in manifests:
        for entry in manifest.entries:
            if manifest.exposure not in image_exposures:
                exposures.setdefault(entry.file, set()).add(manifest.exposure)
            elif has_first_exposure and (is_marked_reused(entry) or entry.file.digest in reused_digests):
                derived = _derive_reused_exposure(config, manifest.exposure, entry)
                exposures.setdefault(entry.file, set()).add(derived)
    return exposures


def _derive_reused_exposure(config: ClusterConfig, image: Exposure, entry: FileEntry) -> Exposure:
    """Release 0.7.0 stored a file that reuses a key with the terms of `image`, and its own readout time."""
    start_time = (entry.origin and entry.origin.readout_time) or image.readout_time
    if (program := config.get_program(image.instrument)) in (None, image.program):
        return delay_embargo(image, start_time)
    assert program is not None
    return replace(image, program=program, program_terms=create_terms(config, program, start_time))
