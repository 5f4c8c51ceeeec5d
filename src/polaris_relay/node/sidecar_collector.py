"""Brings the sidecars of a science file to the relay that runs an external pipeline on it."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from cachetools import LRUCache

from polaris_relay.fits.exposure_key import get_stem
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import (
    MAX_FILES_PER_OBJECT,
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    SubmittedManifest,
)
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import FileRequest, FilesLost, ShareQuery, Urgency
from polaris_relay.protocol.network import Envelope, Message, Priority
from polaris_relay.storage.file_store import FileStore

_FETCH_TIMEOUT_S = 0.5
"""A waiting run occupies one of the scheduler's slots. After this time, the ledger requests it again."""
_POLL_INTERVAL_S = 0.02
_MAX_CACHED_IMAGES = 16
_MAX_QUERIED_IMAGES = 256


def _get_write_time(entry: FileEntry) -> float:
    """Only a watched file has one, and only it can have versions. Sequence numbers do not order them."""
    return (entry.origin and entry.origin.readout_time) or 0.0


def _is_sidecar(entry: FileEntry, manifest: SubmittedManifest) -> bool:
    """The client has found no pixels in the file. A FITS table can still have `header_names`."""
    if entry.detector or entry.archived_detector:
        return False
    if entry.origin:
        return not entry.origin.data_digest
    return (
        entry.file.name in manifest.provenance.sidecar_names
        if manifest.provenance
        else not entry.header_names
    )


def _get_submission(manifest: ImageManifest) -> object:
    """Each ledger of a site can seal one submission."""
    return (manifest.provenance and manifest.provenance.submission_id) or manifest.sequence


def assign_sidecars(manifests: Sequence[Manifest]) -> dict[FileKey, list[FileKey]]:
    """Return the sidecars of each science file of one image.

    A sidecar whose name is an image file's stem, a dot and any suffix belongs to that file. Any other
    belongs to every file. The newest version of a name wins or, if exposures share the key, the nearest.
    """
    late_manifests = (item for item in manifests if isinstance(item, LateFilesManifest))
    replaced = {sequence for item in late_manifests for sequence in item.replaced_sequences or ()}
    current = [
        item for item in manifests if isinstance(item, SubmittedManifest) and item.sequence not in replaced
    ]
    if len({_get_submission(item) for item in current if isinstance(item, ImageManifest)}) > 1:
        return {file: files for item in current for file, files in assign_sidecars([item]).items()}
    entries = [(entry, _is_sidecar(entry, manifest)) for manifest in current for entry in manifest.entries]
    images = [entry for entry, is_sidecar in entries if not is_sidecar]
    image_names = {entry.file.name for entry in images}
    known_stems = set(map(get_stem, image_names))
    versions: dict[str, dict[str, list[FileEntry]]] = defaultdict(lambda: defaultdict(list))
    for entry, is_sidecar in entries:
        # A version of an image file can lack pixels, if its header was written first.
        if is_sidecar and (stem := entry.file.name) not in image_names:
            while stem and stem not in known_stems:
                stem = stem.rpartition(".")[0]
            versions[stem][entry.file.name].append(entry)
    is_key_reused = any(item.origin and item.origin.withheld is WithheldReason.KEY_REUSED for item in images)

    def select_version(image: FileEntry, candidates: list[FileEntry]) -> FileKey:
        if is_key_reused:
            return min(candidates, key=lambda item: abs(_get_write_time(item) - _get_write_time(image))).file
        return max(reversed(candidates), key=_get_write_time).file

    return {
        image.file: [
            select_version(image, candidates)
            for stem in dict.fromkeys((get_stem(image.file.name), ""))
            for candidates in versions[stem].values()
        ]
        for image in images
    }


class SidecarCollector:
    def __init__(
        self,
        node_name: str,
        siblings: Sequence[str],
        store: FileStore,
        send: Callable[[str, Message, Priority], None],
    ) -> None:
        self._node_name, self._siblings, self._store, self._send = node_name, siblings, store, send
        self._assignments: LRUCache[tuple[SequenceNumber, ...], dict[FileKey, list[FileKey]]] = LRUCache(
            _MAX_CACHED_IMAGES
        )
        self._queried: LRUCache[ObjectKey, dict[SequenceNumber, Manifest]] = LRUCache(_MAX_QUERIED_IMAGES)
        """A relay whose disk is full processes files from memory, and cannot store their manifests."""
        self._lost_files: LRUCache[FileKey, None] = LRUCache(MAX_FILES_PER_OBJECT)

    def handle_message(self, envelope: Envelope) -> None:
        match envelope.message:
            case ShareQuery(manifest=manifest):
                self._queried.setdefault(manifest.object_key, {})[manifest.sequence] = manifest
            case FilesLost(_, files):
                self._lost_files.update(dict.fromkeys(files))

    async def collect_sidecars(self, science: FileKey) -> dict[FileKey, Path | None] | None:
        """Return None if this relay lacks the manifest of `science`, or must wait for a sidecar.

        A sidecar has no path if it is absent and the ledger has given it up.
        """
        queried = dict(self._queried.get(science.object_key, {}))
        sequences = tuple(sorted({*await self._store.list_sequences(science.object_key), *queried}))
        if (assignment := self._assignments.get(sequences)) is None:
            found = [queried.get(item) or await self._store.get_manifest(item) for item in sequences]
            manifests = list(filter(None, found))
            if len(manifests) < len(sequences):
                return None
            assignment = self._assignments[sequences] = assign_sidecars(manifests)
        if (sidecars := assignment.get(science)) is None:
            return None
        paths: dict[FileKey, Path | None] = {}
        if missing := await self._find_paths(sidecars, paths):
            for sibling in self._siblings:
                request = FileRequest({self._node_name: missing}, Urgency.UNPROCESSED, 0.0)
                self._send(sibling, request, Priority.CONTROL)
        end_time = time.monotonic() + _FETCH_TIMEOUT_S
        while missing and time.monotonic() < end_time:
            await asyncio.sleep(_POLL_INTERVAL_S)
            missing = await self._find_paths(missing, paths)
        return None if missing else paths

    async def _find_paths(self, files: list[FileKey], paths: dict[FileKey, Path | None]) -> list[FileKey]:
        """Add to `paths` those of `files` that are here or lost, and return the others."""
        found = await asyncio.gather(*map(self._store.get_path, files))
        paths.update(
            (file, path) for file, path in zip(files, found, strict=True) if path or file in self._lost_files
        )
        return [file for file in files if file not in paths]
