"""Finds the exposures of a chain that may be parts of one.

Released files share a batch only if their header times prove one exposure (see `slots`). The others have
separate `ExposureKey`s, so an operation on one of them must include or name the rest.
"""

import itertools
from typing import NamedTuple

from polaris_relay.ledger.supplements.chain import SupplementChain
from polaris_relay.ledger.supplements.exposures import ExposureKey, get_exposure_key
from polaris_relay.model.file_origin import WithheldReason, is_other_exposure
from polaris_relay.model.manifest import BatchManifest, FileEntry


class Siblings(NamedTuple):
    included: list[SupplementChain]
    """The later parts of the same exposure."""
    excluded: list[SupplementChain]
    """Its earlier parts, or all candidates if the evidence is ambiguous."""


class _Part(NamedTuple):
    manifest: BatchManifest
    """The first with a science file."""
    entries: list[FileEntry]

    @property
    def is_released(self) -> bool:
        return all(e.origin and e.origin.withheld is WithheldReason.KEY_REUSED for e in self.entries)

    def is_compatible(self, other: "_Part") -> bool:
        return not (
            self.manifest.exposure.has_other_labels(other.manifest.exposure)
            or is_other_exposure(self.entries[0].origin, other.entries[0].origin)
        )

    def shares_detector(self, other: "_Part") -> bool:
        detectors, references = {e.detector for e in self.entries}, {e.reference for e in self.entries}
        return any(
            e.detector in detectors or (e.reference and e.reference in references) for e in other.entries
        )


def _is_one_exposure(parts: list[_Part], deadline_s: float) -> bool:
    """The rule for an image's own files: one file for each detector, read out within `deadline_s`."""
    times = [part.manifest.exposure.readout_time for part in parts]
    return (
        max(times) - min(times) <= deadline_s
        # Only the pairing with one reference identifies the detectors of files with different names.
        and len({part.manifest.reference_id for part in parts}) == 1
        and all(any(entry.reference for entry in part.entries) for part in parts)
        and all(a.is_compatible(b) and not a.shares_detector(b) for a, b in itertools.combinations(parts, 2))
    )


def find_siblings(chain: SupplementChain, deadline_s: float) -> Siblings:
    """Return the exposures that agree with that of `chain` in labels and time, and lack its detectors."""
    first = chain.batches[0].manifest
    parts: dict[ExposureKey, _Part] = {}
    for manifest in (batch.manifest for batch in chain.batches):
        if entries := [entry for entry in manifest.batch_entries if entry.detector]:
            parts.setdefault(get_exposure_key(manifest), _Part(manifest, [])).entries.extend(entries)
    target_key = chain.released_key or get_exposure_key(first)
    if first.exposure.key is None or (target := parts.get(target_key)) is None:
        return Siblings([], [])
    compatible = {key: part for key, part in parts.items() if part is target or target.is_compatible(part)}
    released = {key: part for key, part in compatible.items() if part.is_released}
    is_certain = target.is_released and _is_one_exposure(list(released.values()), deadline_s)
    later_keys = list(released)[list(released).index(target_key) + 1 :] if is_certain else []
    other_keys = (
        k for k, part in compatible.items() if not (k in later_keys or target.shares_detector(part))
    )
    return Siblings(
        list(map(chain.select_exposure, later_keys)), list(map(chain.select_exposure, other_keys))
    )
