"""Recognizes an exposure that the cluster has and the journal lacks, and restores its journal entries.

Each declaration carries lookup keys that survive a rename, a header edit or a compression of the files. A
false match would drop alerts, so every queried key depends on pixels that a dead detector cannot repeat.
"""

import itertools
import math
import os
import secrets
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.client.watch.exposures import get_stem
from polaris_relay.client.watch.inspector import Inspection
from polaris_relay.client.watch.journal import FitsRecord, PendingImage
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.client.watch.signatures import (
    compute_sign_mask,
    compute_signature,
    matches_sign_mask,
    matches_signature,
)
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN
from polaris_relay.model.api import Declaration, DeclaredFile, ObjectStatus
from polaris_relay.model.manifest import FileEntry, ImageManifest, Provenance, ReferenceSelection
from polaris_relay.model.unnamed_files import is_placeholder
from polaris_relay.model.watchers import list_digest_keys, parse_camera_id

_KEY_BYTES = 8
_DECLARED_FILE_KEY_COUNT = 5
"""With the four keys of the whole exposure and a sign mask, this fills the 200 characters of a camera ID."""
_QUERIED_FILE_KEY_COUNT = 64
_QUERIED_DIGEST_KEY_COUNT = 32
_QUERIED_SAMPLE_COUNT = 8
"""The declaration had only the files that were on time, so its sample may be of another file."""
_QUERIED_EXTREME_COUNT = 3
"""Quantization can change the order of the nearly lowest or highest pixels of a sample."""


def _hash_key(*values: object) -> str:
    return blake3(msgspec.msgpack.encode(values)).hexdigest(_KEY_BYTES)


def _hash_record(record: FitsRecord) -> str:
    header = record.header
    return _hash_key(record.pixels.digest, header.time_s or header.time_cards, header.detector_names)


def _rank_sample_indexes(record: FitsRecord) -> list[int]:
    """Return the indexes of the sample by ascending value. Empty for an undated or constant file."""
    sample = record.pixels.sample
    if record.header.time_s is None or not (sample and sample.matches(sample)):
        return []
    indexes = (index for index, value in enumerate(sample.values) if math.isfinite(value))
    return sorted(indexes, key=sample.values.__getitem__)


class LookupKeys:
    """The keys of the complete FITS files of one exposure."""

    def __init__(self, records: list[FitsRecord], directory: Path) -> None:
        paths = [
            (os.path.relpath(item.stem_path, os.fsencode(directory)), item.pixels.digest) for item in records
        ]
        self._exposure_keys = [_hash_key(sorted(map(_hash_record, records))), _hash_key(sorted(paths))]
        """The first survives a rename, and the second an edit of the time."""
        times_s = [record.header.time_s for record in records if record.header.time_s is not None]
        self._time_key = _hash_key(min(times_s) if times_s else self._exposure_keys)
        dated = [record for record in records if _rank_sample_indexes(record)]
        self._file_keys = sorted(set(map(_hash_record, dated)))
        """These survive the deletion or the addition of other files."""
        dated.sort(key=lambda record: _hash_key(os.path.basename(record.stem_path)))
        self._sampled_records = dated[:_QUERIED_SAMPLE_COUNT]
        self._undated_records = [] if times_s else sorted(records, key=lambda record: record.stem_path)
        self._undated_samples = [sample for item in self._undated_records for sample in item.pixels.samples]
        self._stem_paths = sorted(path for path, _ in paths)

    def list_declared_keys(self) -> list[str]:
        keys = [self._time_key, *self._exposure_keys, *self._file_keys[:_DECLARED_FILE_KEY_COUNT]]
        for record in self._sampled_records[:1]:
            keys += _list_sample_keys(record, record.pixels.is_tile_compressed, 1)
            keys.append(compute_sign_mask(record.pixels.sample))
        if signature := compute_signature(self._undated_samples):
            has_tiles = any(record.pixels.is_tile_compressed for record in self._undated_records)
            keys += [_hash_key(self._stem_paths, has_tiles), *signature.hex(",", _KEY_BYTES).split(",")]
        return keys

    def list_path_keys(self) -> list[str]:
        """Return the keys of the undated images with these paths that only a signature can match."""
        return sorted(
            {
                _hash_key(self._stem_paths, has_tiles)
                for has_tiles in (False, True)
                if any(_may_change_pixels(record, has_tiles) for record in self._undated_records)
            }
        )

    def list_queried_keys(self) -> list[str]:
        sample_keys = _list_queried_sample_keys(self._sampled_records)
        return self._exposure_keys + sample_keys + self._file_keys[:_QUERIED_FILE_KEY_COUNT]

    def matches(self, declared_keys: list[str]) -> bool:
        """Whether the digests in `declared_keys` show that their image is this exposure."""
        shared_count = len(set(self._file_keys).intersection(declared_keys))
        comparable_count = min(len(self._file_keys), len(declared_keys) - len(self._exposure_keys) - 3)
        has_majority = 2 * shared_count > max(comparable_count, 0)
        return has_majority or not set(self._exposure_keys).isdisjoint(declared_keys)

    def matches_samples(self, declared_keys: list[str]) -> bool:
        """Whether the samples in `declared_keys` fit this exposure. Another one of its field may fit too."""
        path_key = next((key for key in self.list_path_keys() if key in declared_keys), None)
        if path_key is not None:
            signature = bytes.fromhex("".join(declared_keys[declared_keys.index(path_key) + 1 :]))
            return matches_signature(self._undated_samples, signature)
        return any(
            matches_sign_mask(record.pixels.sample, declared_keys[-1])
            for record in self._sampled_records
            if not set(_list_queried_sample_keys([record])).isdisjoint(declared_keys)
        )

    def has_same_files(self, declared_keys: list[str]) -> bool:
        """Whether the image with `declared_keys` has the pixels of every file, whatever their names."""
        return self._exposure_keys[0] in declared_keys


def _list_queried_sample_keys(records: list[FitsRecord]) -> list[str]:
    keys = []
    for record in records:
        for has_tiles in (False, True):
            if _may_change_pixels(record, has_tiles):
                keys += _list_sample_keys(record, has_tiles, _QUERIED_EXTREME_COUNT)
    return keys


def _may_change_pixels(record: FitsRecord, had_tiles: bool) -> bool:
    """Whether an earlier version of `record`, with or without tiles, may have another pixel digest."""
    return (
        had_tiles != record.pixels.is_tile_compressed
        or record.pixels.is_lossy
        or record.pixels.has_unstable_encoding
    )


def list_file_digest_keys(files: dict[WatchedFile, Inspection]) -> list[str]:
    """Return the keys by which the summit finds `files` in an image that declared no lookup keys."""
    records = {digest: item.record for item in files.values() if item.record for digest in item.digests}
    digests = [digest for digest, record in records.items() if record.pixels.has_noise]
    return list_digest_keys(digests or records, _QUERIED_DIGEST_KEY_COUNT)


def has_identical_files(status: ObjectStatus, files: dict[WatchedFile, Inspection]) -> bool:
    """Whether the image `status` has the bytes of all FITS `files`, or of one with a time and with noise."""
    digests = {entry.file.digest for manifest in status.manifests for entry in manifest.entries}
    matches = [(item.record, not digests.isdisjoint(item.digests)) for item in files.values() if item.record]
    return all(is_match for _, is_match in matches) or any(
        is_match and _rank_sample_indexes(record) for record, is_match in matches
    )


def get_submission_id(status: ObjectStatus) -> str:
    """Several images can share a camera ID that has no lookup keys."""
    submission_id, lookup_keys = parse_camera_id(get_provenance(status).camera_id)
    return submission_id if lookup_keys else str(status.summary.object_key)


def _list_sample_keys(record: FitsRecord, has_tiles: bool, extreme_count: int) -> list[str]:
    """Return keys that survive a tile compression: the time, the name and the sample's extreme pixels."""
    indexes, name = _rank_sample_indexes(record), os.path.basename(record.stem_path)
    return [
        _hash_key(record.header.time_s, record.header.detector_names, name, has_tiles, extremes)
        for extremes in itertools.product(indexes[:extreme_count], indexes[-extreme_count:])
    ]


def _find_image_manifest(status: ObjectStatus) -> ImageManifest | None:
    """That of a rival image follows its SupplementaryManifest."""
    return next((item for item in status.manifests if isinstance(item, ImageManifest)), None)


def get_provenance(status: ObjectStatus) -> Provenance:
    first = _find_image_manifest(status)
    return (first.provenance if first else None) or Provenance()


def has_same_time(image: PendingImage, status: ObjectStatus) -> bool:
    """Whether the sealed image `status` is that of `image`, or another watcher's with the same time."""
    own_id, own_keys = parse_camera_id(image.declaration.camera_id)
    sealed_id, sealed_keys = parse_camera_id(get_provenance(status).camera_id)
    return image.declaration.adds_files or own_id == sealed_id or own_keys[:1] == sealed_keys[:1] != []


def _pair_files(
    files: dict[WatchedFile, Inspection], entries: list[FileEntry]
) -> dict[WatchedFile, FileEntry]:
    """Pair by digest, and the remaining FITS files by their detector cards, or else by their stems."""
    pairs: dict[WatchedFile, FileEntry] = {}
    remaining = {entry.file.name: entry for entry in entries}

    def compare_files(file: WatchedFile, entry: FileEntry) -> tuple[bool, ...]:
        record, names = files[file].record, list(filter(None, entry.header_names))
        has_same_cards = bool(names) and record and list(filter(None, record.header.detector_names)) == names
        is_fits = bool(entry.detector) or FITS_SUFFIX_PATTERN.search(entry.file.name)
        has_same_stem = record and is_fits and stems[file.path.name] == stems[entry.file.name]
        return entry.file.digest in files[file].digests, bool(has_same_cards), bool(has_same_stem)

    stems = {name: get_stem(name) for name in [*remaining, *(file.path.name for file in files)]}
    scores = [(compare_files(file, entry), file, entry) for file in files for entry in entries]
    for score, file, entry in sorted(scores, key=lambda item: item[0], reverse=True):
        if any(score) and file not in pairs and entry.file.name in remaining:
            pairs[file] = remaining.pop(entry.file.name)
    return pairs


def restore_image(
    status: ObjectStatus, files: dict[WatchedFile, Inspection], has_same_files: bool
) -> tuple[PendingImage, list[FitsRecord]]:
    """Return the journal entries of the image `status`, for those of `files` that it has in any version.

    `has_same_files` means that the image has the pixels of all FITS `files`, whatever their names.
    """
    first, provenance = _find_image_manifest(status), get_provenance(status)
    assert isinstance(first, ImageManifest)
    entries = list({entry.file.name: entry for item in status.manifests for entry in item.entries}.values())
    pairs = _pair_files(files, entries)
    if has_same_files:
        unpaired = (entry for entry in entries if entry.detector and entry not in pairs.values())
        pairs |= dict(
            zip([file for file in files if files[file].record and file not in pairs], unpaired, strict=False)
        )
    pending_files, records = [], []
    for file, entry in pairs.items():
        pending, record = files[file].describe_file(file, entry.file.name), files[file].record
        if pending.digest != entry.file.digest:  # The local file is a later version of a vanished one.
            fingerprint = secrets.token_bytes(len(file.fingerprint))
            pending = msgspec.structs.replace(
                pending, fingerprint=fingerprint, size=entry.file.size, digest=entry.file.digest
            )
            if record:
                pixels = msgspec.structs.replace(record.pixels, content_key=b"")
                record = msgspec.structs.replace(record, fingerprint=fingerprint, pixels=pixels)
        pending_files.append(pending)
        records += [record] if record else []
    declared_files = [
        DeclaredFile(
            *(entry.file.name, entry.detector is not None, entry.detector, entry.header_names),
            provenance.fingerprints.get(entry.file.name),
        )
        for entry in entries
    ]
    declared_files += [DeclaredFile(name) for name in status.missing_files if not is_placeholder(name)]
    file_count = len(entries) + len(status.missing_files)
    declaration = Declaration(
        *(first.object_key, first.exposure, declared_files),
        reference_id=first.reference_id if first.reference_selection is ReferenceSelection.NAMED else None,
        camera_id=provenance.camera_id,
        is_single_host=len(pending_files) == file_count,
        file_count=file_count if file_count > len(declared_files) else None,
    )
    return PendingImage(get_submission_id(status), declaration, pending_files), records
