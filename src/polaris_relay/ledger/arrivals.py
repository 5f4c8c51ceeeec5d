"""Builds the pages of the arrivals feed from a ledger's current knowledge. The ledger stores nothing for it.

Invariants:
- A manifest enters a cursor only once it is listed, or visible and excluded by the selection. What a ledger
  does not know or hold stays outside, so an emptied or lagging ledger cannot cause a skip.
- A page does not depend on the images that its principal may not see, which have epochs of their own.
- The work is proportional to the visible manifests outside the cursor, and to the blocks of embargoed ones.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from urllib.parse import quote

from cachetools import LRUCache

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.open_objects import MAX_OPEN_OBJECTS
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
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.model.submissions import get_provenance
from polaris_relay.model.times import format_time
from polaris_relay.security.access import Principal, Resource, is_visible, may_become_visible
from polaris_relay.security.file_terms import get_start_time, list_image_exposures, map_file_exposures
from polaris_relay.storage.files.layout import StoreLayout

_MAX_PAGE_FILES = 2000
_MAX_PAGE_MANIFESTS = 5000
_MANIFESTS_PER_BLOCK = 1024
_MAX_CACHED_BLOCKS = 65_536
_ROWS_PER_QUERY = 500
_MAX_CACHED_EXPOSURES = 16_384

CameraManifest = ImageManifest | LateFilesManifest


class ArrivalCache:
    """What the requests to one ledger share."""

    def __init__(self) -> None:
        self.exposures = LRUCache[SequenceNumber, Exposure](_MAX_CACHED_EXPOSURES)
        self.embargoed_blocks = LRUCache[tuple[int, int], tuple[RangeSet, Exposure]](_MAX_CACHED_BLOCKS)
        """By epoch and first counter, embargoed manifests and the exposure whose embargo ends first."""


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
    if holdings.unavailable - cursor.examined:
        return f"images are unavailable: absent_relays={list(holdings.absent_relays)}"
    return None


class PageBuilder:
    """Its generators yield between manifests, where the caller may let the ledger take other steps."""

    def __init__(
        self,
        core: LedgerCore,
        request: ArrivalRequest,
        principal: Principal,
        cache: ArrivalCache,
        now: float,
    ) -> None:
        self._now, self._confirmed_time = now, core.context.site_clocks.get_confirmed_time(now)
        self._core, self._request, self._principal, self._cache = core, request, principal, cache
        self._config, self._site = core.context.config, core.context.site
        self._relays = {
            name: self._config.nodes[name] for name in self._config.list_nodes(self._site, NodeRole.RELAY)
        }
        self._layouts = {name: StoreLayout(Path(node.data_directory)) for name, node in self._relays.items()}
        self._arrivals: list[Arrival] = []
        self._sequences: list[list[SequenceNumber]] = []
        self._passed: set[SequenceNumber] = set()
        self._file_count = self._manifest_count = self._embargoed_count = 0
        self._has_unread_manifests = False
        self._examined = EMPTY_SEQUENCES
        self._waiting_id: str | None = None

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
            return ArrivalCursor(selection, (yield from self._select_visible(find_arrived(core))))
        if not has_time:
            return ArrivalCursor(selection)
        known = yield from self._select_visible(core.manifests.sequences)
        return ArrivalCursor(selection, known - (yield from self._search_catalog(selection)))

    def _select_visible(self, sequences: SequenceSet) -> Generator[None, None, SequenceSet]:
        """Return each epoch up to a visible manifest. Embargoes end in nearly the order of the counters."""
        references, epochs = sequences & self._core.manifests.references, {}
        for epoch, counters in (sequences - references).epochs.items():

            def is_hidden(counter: int, epoch: int = epoch, counters: RangeSet = counters) -> bool:
                counter = next(reversed(counters & RangeSet.from_range(0, counter + 1)))
                exposure = self._read_exposure(SequenceNumber(epoch, counter))
                return exposure is None or not self._is_visible(exposure)

            start, stop = counters.boundaries[0], counters.boundaries[-1]
            if is_hidden(stop - 1):
                stop = start + bisect_left(range(start, stop), True, key=is_hidden)
            candidates = counters & RangeSet.from_range(start, stop) if start < stop else EMPTY_RANGES
            if visible := candidates - (yield from self._find_embargoed(epoch, candidates)):
                epochs[epoch] = visible
            yield
        return SequenceSet(epochs) | references

    def _find_embargoed(self, epoch: int, counters: RangeSet) -> Generator[None, None, RangeSet]:
        """Return the hidden ones of `counters`, which end with a visible manifest.

        A released image that follows an embargoed one was open when that was sealed, so there are at most
        MAX_OPEN_OBJECTS of them.
        """
        embargoed, visible_count = EMPTY_RANGES, 0
        for counter in reversed(counters):
            exposure = self._read_exposure(SequenceNumber(epoch, counter))
            if exposure is None or not self._is_visible(exposure):
                embargoed, visible_count = embargoed | RangeSet.from_range(counter, counter + 1), 0
            elif (visible_count := visible_count + 1) > MAX_OPEN_OBJECTS or is_visible(
                self._config, self._principal, exposure, Resource.PIXELS
            ):
                break  # Without an embargo for this principal, the whole epoch is visible.
            yield
        return embargoed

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
        unseen, self._examined = find_arrived(self._core) - cursor.examined, cursor.examined
        references = unseen & self._core.manifests.references
        unseen -= references
        for epoch in sorted(unseen.epochs):
            yield from self._examine_epoch(epoch, unseen)
        cursor.examined |= SequenceSet.from_numbers(self._passed) | references
        reason = _explain_incompleteness(self._core, cursor, self._now)
        if reason is None and self._waiting_id is not None:
            reason = f"the site is fetching earlier files of image {self._waiting_id} again"
        has_more = self._is_full or self._has_unread_manifests
        return ArrivalPage(self._arrivals, encode_cursor(cursor), has_more, reason, self._sequences)

    def _examine_epoch(self, epoch: int, unseen: SequenceSet) -> Iterator[None]:
        """An image can be sealed long after its declaration, so a released one may follow embargoed ones."""
        counters, blocks = unseen.epochs[epoch], self._cache.embargoed_blocks
        first_start = counters.boundaries[0] // _MANIFESTS_PER_BLOCK * _MANIFESTS_PER_BLOCK
        for start in range(first_start, counters.boundaries[-1], _MANIFESTS_PER_BLOCK):
            embargoed, earliest = blocks.get((epoch, start), (EMPTY_RANGES, None))
            if earliest is None or self._is_visible(earliest):
                embargoed, earliest = EMPTY_RANGES, None
            for counter in (counters & RangeSet.from_range(start, start + _MANIFESTS_PER_BLOCK)) - embargoed:
                if self._is_full:
                    return
                sequence = SequenceNumber(epoch, counter)
                if sequence in self._passed or (exposure := self._read_exposure(sequence)) is None:
                    continue
                if self._is_visible(exposure):
                    if not self._request.selection.matches(exposure) or self._add_arrival(sequence, unseen):
                        self._passed.add(sequence)
                        self._manifest_count += 1
                elif not may_become_visible(self._config, exposure):
                    return
                else:
                    embargoed |= RangeSet.from_range(counter, counter + 1)
                    earliest = min(earliest or exposure, exposure, key=get_start_time)
                    blocks[epoch, start] = embargoed, earliest
                    self._embargoed_count += 1
                    if self._embargoed_count >= _MAX_PAGE_MANIFESTS:  # The other epochs still get their turn.
                        self._has_unread_manifests = True
                        return
                yield
            yield

    def _is_visible(self, exposure: Exposure) -> bool:
        return is_visible(self._config, self._principal, exposure, Resource.PIXELS, self._confirmed_time)

    def _read_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        """A replay must not displace the ledger's cached manifests. The index has a corrupt one refetched."""
        return self._core.context.catalog.get_manifest(sequence) or self._core.manifests.get_manifest(
            sequence
        )

    def _read_exposure(self, sequence: SequenceNumber) -> Exposure | None:
        if (exposure := self._cache.exposures.get(sequence)) is None and (
            manifest := self._read_manifest(sequence)
        ):
            exposure = self._cache.exposures[sequence] = manifest.exposure
        return exposure

    def _add_arrival(self, sequence: SequenceNumber, unseen: SequenceSet) -> bool:
        """List the image of `sequence` if that changes its files. Return False if it cannot be listed now."""
        arrived = find_arrived(self._core)
        if sequence not in arrived or (manifest := self._read_manifest(sequence)) is None:
            return False
        if not (isinstance(manifest, CameraManifest) and (manifest.entries or manifest.abandoned_files)):
            return True
        if sequence in (hidden_sequences := self._find_hidden_manifests(manifest)):
            return False
        manifests, missing_names, abandoned_names, has_first = self._find_exposure(manifest)
        if manifests[0].sequence in hidden_sequences:
            return False
        manifests = [item for item in manifests if item.sequence not in hidden_sequences]
        exposure = manifest.exposure
        held = [item for item in manifests if item.sequence in arrived]
        if any(item not in held and item.sequence in self._examined for item in manifests):
            # This line would name files as missing that the consumer has, and no later one would correct it.
            self._waiting_id = manifest.object_id
            return False
        new_sequences = [
            item.sequence for item in held if item.sequence in unseen and item.sequence not in self._passed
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
                is_complete=has_first and not missing_names,
                missing_files=sorted(missing_names),
                abandoned_files=sorted(abandoned_names),
                files=list(files.values()),
            )
        )
        self._sequences.append(new_sequences)
        self._passed.update(new_sequences)
        self._file_count += len(files)
        return True

    def _find_hidden_manifests(self, manifest: Manifest) -> set[SequenceNumber]:
        """Return the manifests of the same ID that list a file which the principal may not see."""
        is_single = self._core.contents.has_single_complete_manifest(manifest.sequence)
        manifests = [manifest] if is_single else self._core.manifests.list_manifests(manifest.object_key)
        if not all(map(self._is_visible, list_image_exposures(manifests))):
            return {item.sequence for item in manifests}
        exposures = map_file_exposures(self._config, manifests)
        hidden_files = {file for file, items in exposures.items() if not all(map(self._is_visible, items))}
        return {item.sequence for item in manifests if any(e.file in hidden_files for e in item.entries)}

    def _find_exposure(
        self, manifest: CameraManifest
    ) -> tuple[list[CameraManifest], frozenset[str], frozenset[str], bool]:
        """Return the manifests of the same exposure, and its missing and abandoned names.

        The last value is whether its ImageManifest is known. The abandonment of a lost file replaces that.
        """
        if not self._core.contents.has_single_complete_manifest(manifest.sequence):
            contents = self._core.contents.get_contents(manifest.object_key)
            for exposure in (contents, *contents.list_complete_rivals()):
                if manifest.sequence in (sequences := exposure.sequences):
                    manifests = [
                        item
                        for item in exposure.manifests
                        if isinstance(item, CameraManifest) and item.sequence in sequences
                    ]
                    has_first = any(isinstance(item, ImageManifest) for item in exposure.manifests)
                    return manifests, exposure.missing_names, exposure.abandoned_names, has_first
        abandoned_names = frozenset(manifest.abandoned_files)
        missing_names = frozenset(manifest.missing_files) - abandoned_names
        return [manifest], missing_names, abandoned_names, isinstance(manifest, ImageManifest)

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
