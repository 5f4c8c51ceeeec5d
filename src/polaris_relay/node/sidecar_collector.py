"""Brings the sidecars of a science file to the relay that runs an external pipeline on it."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from cachetools import LRUCache

from polaris_relay.fits.exposure_key import get_stem
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import ImageManifest, LateFilesManifest, Manifest, SubmittedManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import FileRequest, Urgency
from polaris_relay.protocol.network import Message, Priority
from polaris_relay.storage.file_store import FileStore

_FETCH_TIMEOUT_S = 0.5
"""A waiting run occupies one of the scheduler's slots. After this time, the ledger requests it again."""
_POLL_INTERVAL_S = 0.02
_MAX_CACHED_IMAGES = 16


def assign_sidecars(manifests: Sequence[Manifest]) -> dict[FileKey, list[FileKey]]:
    """Return the sidecars of each science file of one image. The newest version of a name wins.

    A sidecar whose name is an image file's stem, a dot and any suffix belongs to that file. Any other
    belongs to every file.
    """
    late_manifests = (item for item in manifests if isinstance(item, LateFilesManifest))
    replaced = {sequence for item in late_manifests for sequence in item.replaced_sequences or ()}
    current = [
        item for item in manifests if isinstance(item, SubmittedManifest) and item.sequence not in replaced
    ]
    if sum(isinstance(item, ImageManifest) for item in current) > 1:  # They may be of two exposures.
        return {file: files for item in current for file, files in assign_sidecars([item]).items()}
    sidecars: dict[str, FileKey] = {}
    stems: dict[FileKey, str] = {}
    for entry in (entry for manifest in current for entry in manifest.entries):
        has_pixels = entry.header_names or (entry.origin and entry.origin.data_digest)
        if entry.detector or entry.archived_detector or has_pixels:
            stems[entry.file] = get_stem(entry.file.name)
        else:
            sidecars[entry.file.name] = entry.file
    known_stems = set(stems.values())
    by_stem: dict[str, list[FileKey]] = defaultdict(list)
    for name, file in sidecars.items():
        while name and name not in known_stems:
            name = name.rpartition(".")[0]
        by_stem[name].append(file)
    return {file: [*by_stem[stem], *(by_stem[""] if stem else ())] for file, stem in stems.items()}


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

    async def collect_sidecars(self, science: FileKey) -> dict[FileKey, Path] | None:
        """Return None if this relay lacks the manifest of `science`, or cannot get a sidecar now."""
        sequences = tuple(await self._store.list_sequences(science.object_key))
        if (assignment := self._assignments.get(sequences)) is None:
            manifests = [manifest for item in sequences if (manifest := await self._store.get_manifest(item))]
            if len(manifests) < len(sequences):
                return None
            assignment = self._assignments[sequences] = assign_sidecars(manifests)
        if (sidecars := assignment.get(science)) is None:
            return None
        paths: dict[FileKey, Path] = {}
        if missing := await self._find_paths(sidecars, paths):
            for sibling in self._siblings:
                request = FileRequest({self._node_name: missing}, Urgency.UNPROCESSED, 0.0)
                self._send(sibling, request, Priority.CONTROL)
        end_time = time.monotonic() + _FETCH_TIMEOUT_S
        while missing and time.monotonic() < end_time:
            await asyncio.sleep(_POLL_INTERVAL_S)
            missing = await self._find_paths(missing, paths)
        return None if missing else paths

    async def _find_paths(self, files: list[FileKey], paths: dict[FileKey, Path]) -> list[FileKey]:
        """Add to `paths` those of `files` that are here, and return the others."""
        found = await asyncio.gather(*map(self._store.get_path, files))
        paths.update((file, path) for file, path in zip(files, found, strict=True) if path)
        return [file for file in files if file not in paths]
