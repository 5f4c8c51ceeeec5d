"""Builds the pages of the arrivals feed from a ledger's current knowledge. The ledger stores nothing for it.

Invariants:
- A manifest enters a cursor only once it is listed, excluded by the selection, or in its program's queue.
  What a ledger does not know or hold stays outside, so an emptied or lagging ledger cannot cause a skip.
- While a program has a queue, its images are listed only from there, so none is listed twice.
- The work is proportional to the manifests outside the cursor. The images of a queue have equal terms, so
  their embargoes end in nearly the order of their sequence numbers, and only its first ones are examined.
"""

from collections import Counter
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from urllib.parse import quote

import msgspec
from blake3 import blake3
from cachetools import LRUCache

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.arrivals import (
    Arrival,
    ArrivalCursor,
    ArrivalPage,
    ArrivalRequest,
    ArrivalSelection,
    ArrivedFile,
    FileLocation,
    encode_cursor,
    get_frame_type,
)
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKind
from polaris_relay.model.manifest import Exposure, ImageManifest, LateFilesManifest, Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.model.submissions import get_provenance
from polaris_relay.model.times import format_time
from polaris_relay.security.access import Principal, Resource, is_visible
from polaris_relay.storage.files.layout import StoreLayout

QUEUE_CHECK_INTERVAL_S = 5.0
_MAX_PAGE_FILES = 2000
_MAX_PAGE_MANIFESTS = 5000
_MAX_EMBARGOED_PER_EPOCH = 8
"""A queue passes this many embargoed images, because images are not sealed in the order of declaration."""
_ROWS_PER_QUERY = 500
_MAX_CACHED_EXPOSURES = 16_384

CameraManifest = ImageManifest | LateFilesManifest
ExposureCache = LRUCache[SequenceNumber, Exposure]


def create_exposure_cache() -> ExposureCache:
    return LRUCache(_MAX_CACHED_EXPOSURES)


def find_arrived(core: LedgerCore) -> SequenceSet:
    """An evicted image counts, because a consumer that was away while the site held it must not miss it."""
    return core.holdings.receipts | core.holdings.evicted


def create_arrival_condition(examined: SequenceSet) -> Callable[[LedgerCore], bool]:
    """Return a test for a manifest outside `examined`, which costs little while the holdings are the same."""
    previous: tuple[SequenceSet, ...] = ()

    def has_arrival(core: LedgerCore) -> bool:
        nonlocal previous
        if (current := (core.holdings.receipts, core.holdings.evicted)) == previous:
            return False
        previous = current
        return any(sequences - examined for sequences in current)

    return has_arrival


def _explain_incompleteness(core: LedgerCore, cursor: ArrivalCursor, now: float) -> str | None:
    holdings, site = core.holdings, core.context.site
    if not (holdings.has_no_pending_relays or holdings.has_no_recent_absence(now)):
        return f"these relays do not answer: {', '.join(holdings.absent_relays)}"
    if core.context.config.sites[site].object_store and not core.bucket.is_listed:
        return "the ledger has not listed the site's bucket yet"
    claimed = join_sequences(
        [core.bucket.stored, *(report.manifests for report in holdings.reports.values())]
    )
    if claimed - core.manifests.sequences - cursor.examined:
        return "the ledger is still reading manifests"
    if holdings.unavailable - (cursor.examined - join_sequences(cursor.queues.values())):
        return f"images are unavailable: absent_relays={list(holdings.absent_relays)}"
    return None


def _get_queue_key(exposure: Exposure) -> int:
    if exposure.program is None:
        return 0
    terms = exposure.program_terms and msgspec.structs.replace(exposure.program_terms, start_time=0.0)
    return int.from_bytes(blake3(msgspec.msgpack.encode((exposure.program, terms))).digest(7))


class PageBuilder:
    """Its generators yield between manifests, where the caller may let the ledger take other steps."""

    def __init__(
        self,
        core: LedgerCore,
        request: ArrivalRequest,
        principal: Principal,
        exposures: ExposureCache,
        now: float,
    ) -> None:
        self._now = now
        self._core, self._request, self._principal, self._exposures = core, request, principal, exposures
        self._config, self._site = core.context.config, core.context.site
        self._relays = {
            name: self._config.nodes[name] for name in self._config.list_nodes(self._site, NodeRole.RELAY)
        }
        self._layouts = {name: StoreLayout(Path(node.data_directory)) for name, node in self._relays.items()}
        self._arrivals: list[Arrival] = []
        self._sequences: list[list[SequenceNumber]] = []
        self._listed: dict[SequenceNumber, int] = {}
        """The queue key of each manifest in this page."""
        self._file_count = self._manifest_count = 0

    @property
    def _is_full(self) -> bool:
        return (
            len(self._arrivals) >= self._request.limit
            or self._file_count >= _MAX_PAGE_FILES
            or self._manifest_count >= _MAX_PAGE_MANIFESTS
        )

    def create_cursor(self) -> Generator[None, None, ArrivalCursor]:
        selection, core = self._request.selection, self._core
        has_time = selection.time_range != (None, None)
        if (self._request.start or ("earliest" if has_time else "latest")) == "latest":
            if not core.is_ready(self._now):
                raise RetryableError(f"the ledger does not know yet what site {self._site} holds")
            return ArrivalCursor(selection, find_arrived(core))
        known = core.manifests.sequences
        selected = (yield from self._search_catalog(selection)) if has_time else known
        return ArrivalCursor(selection, known - selected)

    def _search_catalog(self, selection: ArrivalSelection) -> Generator[None, None, SequenceSet]:
        """Use the index of readout times, so that a selection of one night does not read the others."""
        (since, until), limit, selected = selection.time_range, _ROWS_PER_QUERY, EMPTY_SEQUENCES
        while True:
            rows = self._core.context.catalog.list_objects(
                ObjectKind.IMAGE, since, until, limit, is_oldest_first=True
            )
            selected |= SequenceSet.from_numbers(row.sequence for row in rows)
            if len(rows) < limit:
                return selected
            last_time = rows[-1].exposure.readout_time
            since, limit = last_time, 2 * limit if last_time == since else _ROWS_PER_QUERY
            yield

    def build_page(self, cursor: ArrivalCursor) -> Generator[None, None, ArrivalPage]:
        """Advances `cursor`."""
        arrived, wall_time = find_arrived(self._core), self._core.context.get_wall_time()
        if not self._request.wait_s or abs(wall_time - cursor.queue_check_time) >= QUEUE_CHECK_INTERVAL_S:
            for key in list(cursor.queues):
                yield from self._examine_queue(cursor, key, arrived)
            if cursor.queues and not self._is_full:
                cursor.queue_check_time = wall_time
        yield from self._examine_new_manifests(cursor, arrived - cursor.examined)
        reason = _explain_incompleteness(self._core, cursor, self._now)
        return ArrivalPage(self._arrivals, encode_cursor(cursor), self._is_full, reason, self._sequences)

    def _examine_new_manifests(self, cursor: ArrivalCursor, unseen: SequenceSet) -> Iterator[None]:
        passed, queued_keys = [], set(cursor.queues)
        references = unseen & self._core.manifests.references
        for sequence in unseen - references:
            if self._is_full:
                break
            if sequence in self._listed or (exposure := self._read_exposure(sequence)) is None:
                continue
            self._manifest_count += 1
            if self._request.selection.matches(exposure):
                if (key := _get_queue_key(exposure)) in queued_keys or not self._is_visible(exposure):
                    queued_keys.add(key)
                elif not self._add_arrival(sequence, unseen):
                    continue
            passed.append(sequence)
            yield
        # The page may have listed other manifests of an image along with its first.
        examined = (SequenceSet.from_numbers([*passed, *self._listed]) & unseen) | references
        cursor.examined |= examined
        for key in queued_keys:
            listed = SequenceSet.from_numbers(
                item for item, item_key in self._listed.items() if item_key == key
            )
            cursor.queues[key] = (cursor.queues.get(key, EMPTY_SEQUENCES) | examined) - listed

    def _examine_queue(self, cursor: ArrivalCursor, key: int, arrived: SequenceSet) -> Iterator[None]:
        queued, passed = cursor.queues[key] & arrived, []
        unseen = queued | (arrived - cursor.examined)
        for epoch in sorted(queued.epochs):
            embargoed_count = 0
            for sequence in queued.select_epochs([epoch]):
                if self._is_full or embargoed_count == _MAX_EMBARGOED_PER_EPOCH:
                    break
                if (exposure := self._read_exposure(sequence)) is None:
                    continue
                is_own = _get_queue_key(exposure) == key and self._request.selection.matches(exposure)
                if not is_own or sequence in self._listed:
                    passed.append(sequence)
                elif not self._is_visible(exposure):
                    embargoed_count += 1
                    self._manifest_count -= 1  # It stays in the queue, so it must not fill every page.
                elif self._add_arrival(sequence, unseen):
                    passed.append(sequence)
                self._manifest_count += 1
                yield
        cursor.queues[key] -= SequenceSet.from_numbers([*passed, *self._listed])
        if not cursor.queues[key]:
            del cursor.queues[key]

    def _is_visible(self, exposure: Exposure) -> bool:
        return is_visible(self._config, self._principal, exposure, Resource.PIXELS)

    def _read_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        """A replay must not displace the ledger's cached manifests. The index has a corrupt one refetched."""
        return self._core.context.catalog.get_manifest(sequence) or self._core.manifests.get_manifest(
            sequence
        )

    def _read_exposure(self, sequence: SequenceNumber) -> Exposure | None:
        if (exposure := self._exposures.get(sequence)) is None and (
            manifest := self._read_manifest(sequence)
        ):
            exposure = self._exposures[sequence] = manifest.exposure
        return exposure

    def _add_arrival(self, sequence: SequenceNumber, unseen: SequenceSet) -> bool:
        """List the image of `sequence` if that changes its files. Return False if it cannot be listed now."""
        arrived = find_arrived(self._core)
        if sequence not in arrived or (manifest := self._read_manifest(sequence)) is None:
            return False
        if not (isinstance(manifest, CameraManifest) and (manifest.entries or manifest.abandoned_files)):
            return True
        manifests, missing_names, abandoned_names = self._find_exposure(manifest)
        key, exposure = _get_queue_key(manifest.exposure), manifest.exposure
        held = [item for item in manifests if item.sequence in arrived and self._is_visible(item.exposure)]
        new_sequences = [
            item.sequence
            for item in held
            if item.sequence in unseen
            and item.sequence not in self._listed
            and _get_queue_key(item.exposure) == key
        ]
        files = self._describe_files(held, new_sequences)
        unheld_files = {entry.file for item in manifests if item not in held for entry in item.entries}
        missing_names = missing_names | {file.name for file in unheld_files.difference(files)}
        self._arrivals.append(
            Arrival(
                image_id=manifest.object_id,
                site=self._site,
                readout_time=format_time(manifests[0].exposure.readout_time),
                instrument=exposure.instrument,
                field=exposure.field,
                band=exposure.band,
                program=exposure.program,
                frame_type=get_frame_type(exposure),
                submission_id=get_provenance(manifests[0]).submission_id.hex(),
                is_complete=not missing_names and any(isinstance(item, ImageManifest) for item in manifests),
                missing_files=sorted(missing_names),
                abandoned_files=sorted(abandoned_names),
                files=list(files.values()),
            )
        )
        self._sequences.append(new_sequences)
        self._listed |= dict.fromkeys(new_sequences, key)
        self._file_count += len(files)
        return True

    def _find_exposure(
        self, manifest: CameraManifest
    ) -> tuple[list[CameraManifest], frozenset[str], frozenset[str]]:
        """Return the manifests of the same exposure, its missing names and its abandoned names."""
        if not self._core.contents.has_single_complete_manifest(manifest.sequence):
            contents = self._core.contents.get_contents(manifest.object_key)
            for exposure in (contents, *contents.list_complete_rivals()):
                if manifest.sequence in (sequences := exposure.sequences):
                    manifests = [
                        item
                        for item in exposure.manifests
                        if isinstance(item, CameraManifest) and item.sequence in sequences
                    ]
                    return manifests, exposure.missing_names, exposure.abandoned_names
        abandoned_names = frozenset(manifest.abandoned_files)
        return [manifest], frozenset(manifest.missing_files) - abandoned_names, abandoned_names

    def _describe_files(
        self, manifests: list[CameraManifest], new_sequences: list[SequenceNumber]
    ) -> dict[FileKey, ArrivedFile]:
        core, key = self._core, manifests[0].object_key
        is_single = core.contents.has_single_complete_manifest(manifests[0].sequence)
        versions = {
            entry.file
            for item in (() if is_single else core.manifests.list_manifests(key))
            for entry in item.entries
        }
        version_counts = Counter(file.name for file in versions)
        directories = {name: layout.format_object_directory(key) for name, layout in self._layouts.items()}
        urls = {name: f"{node.url}/v1/files/{key}/" for name, node in self._relays.items()}
        bucket = self._config.sites[self._site].object_store
        files: dict[FileKey, ArrivedFile] = {}
        for manifest in manifests:
            shares = core.holdings.list_claimed_shares(manifest)
            is_in_bucket = manifest.sequence in core.bucket.stored
            for index, entry in enumerate(manifest.entries):
                if (file := entry.file) in files:
                    continue
                digest, has_usual_path = file.digest.hex(), version_counts[file.name] < 2
                target = f"{quote(file.name, safe='')}?size={file.size}&digest={digest}"
                locations = [
                    FileLocation(
                        urls[relay] + target,
                        relay,
                        self._relays[relay].host,
                        f"{directories[relay]}/{file.name}" if has_usual_path else None,
                    )
                    for relay, share in shares.items()
                    if index in share
                ]
                if bucket and is_in_bucket and has_usual_path:
                    locations.append(FileLocation(f"{bucket.url}images/{key.object_id}/{file.name}"))
                elif is_in_bucket and not locations:  # Any relay serves a file of the bucket.
                    locations = [FileLocation(urls[relay] + target) for relay in shares]
                is_new, camera_path = manifest.sequence in new_sequences, entry.origin and entry.origin.path
                detector = entry.detector or entry.archived_detector
                files[file] = ArrivedFile(
                    file.name, file.size, digest, is_new, detector, camera_path or None, locations
                )
        return files
