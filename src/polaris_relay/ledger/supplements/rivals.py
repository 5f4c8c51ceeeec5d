"""The manifests of rival images.

A rival image is a SupplementaryManifest with every file and the exposure of a sealed submission that has lost
its ID. The files stay stored under that ID, and their own manifests keep them in custody.

Invariant: rival image n is sealed only for an exposure that the committed rival images 1 to n-1 lack, and its
ID has a write-once register. Each exposure therefore gets one rival image.
"""

import re

from msgspec import UNSET
from msgspec.structs import replace

from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import (
    BatchManifest,
    FileEntry,
    ImageManifest,
    SupplementaryManifest,
)
from polaris_relay.model.sequence import SequenceNumber

_COMPRESSION_SUFFIX_PATTERN = re.compile(r"\.(fz|gz|bz2)\Z")


def convert_to_image(manifest: BatchManifest) -> ImageManifest:
    """Return `manifest` as the parent of supplementary images. A rival image has no ImageManifest."""
    if isinstance(manifest, ImageManifest):
        return manifest
    names = set(ImageManifest.__struct_fields__).intersection(manifest.__struct_fields__)
    image = ImageManifest(**{name: getattr(manifest, name) for name in names})
    return replace(image, entries=manifest.parent_entries)


def create_rival_manifest(
    sequence: SequenceNumber,
    key: ObjectKey,
    rival: ObjectContents,
    winner: ObjectContents,
    published_digests: set[bytes],
) -> SupplementaryManifest:
    """A file with one of `published_digests`, or a compressed copy of one of `winner`, is only archived."""
    first, committed = rival.manifests[0], winner.manifests[0]
    assert isinstance(first, ImageManifest) and isinstance(committed, ImageManifest)
    # Names alone do not show a copy, because another camera may compress its files.
    is_same_exposure = first.exposure.readout_time == committed.exposure.readout_time or (
        first.provenance is not None and first.provenance.is_resubmission and first.exposure.key is None
    )
    stems = {_COMPRESSION_SUFFIX_PATTERN.sub("", name) for name in winner.entries if is_same_exposure}

    def has_alerts(entry: FileEntry) -> bool:
        name = entry.file.name
        is_converted = name not in winner.entries and _COMPRESSION_SUFFIX_PATTERN.sub("", name) in stems
        return is_converted or entry.file.digest in published_digests

    entries = (entry for _, entry in sorted(rival.entries.items()))
    return SupplementaryManifest(
        sequence=sequence,
        object_key=key,
        exposure=first.exposure,
        reference_id=first.reference_id,
        pipeline_id=first.pipeline_id,
        reference_selection=first.reference_selection,
        parent_image_id=first.object_id,
        parent_entries=tuple(
            replace(entry, detector=None, reference=None) if has_alerts(entry) else entry for entry in entries
        ),
        absent_detectors=tuple(sorted(rival.absent_names)) or UNSET,
        partner=committed.partner,  # The same at every ledger, whichever exposure it seals.
        incarnations=committed.incarnations,
    )
