"""Applies `security.access` to the requests of readers, at ledgers and at relays."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from functools import partial

import aiohttp
import msgspec
from cachetools import TTLCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import ObjectStatus
from polaris_relay.model.errors import EmbargoError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    BatchManifest,
    Exposure,
    LateFilesManifest,
    Manifest,
    ReferenceManifest,
    SupplementaryManifest,
)
from polaris_relay.model.programs import PRIVATE_REFERENCE_ID
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.protocol.batch_listing import withhold_reference
from polaris_relay.security.access import (
    PUBLIC,
    Principal,
    Resource,
    describe_embargo,
    is_reference_visible,
    is_visible,
)
from polaris_relay.security.credentials import create_client_context
from polaris_relay.security.file_terms import get_start_time, list_image_exposures, map_file_exposures

_LEDGER_TIMEOUT = aiohttp.ClientTimeout(connect=2.0, sock_read=5.0)
_MAX_CACHED_FILES = 100_000
_CACHE_LIFETIME_S = 10.0

_ExposuresByFile = dict[FileKey, set[Exposure]]


def _get_confirmed_time(status: ObjectStatus) -> float:
    return -math.inf if status.confirmed_time is None else status.confirmed_time


def check_pixels(
    config: ClusterConfig, principal: Principal, exposures: set[Exposure], confirmed_time: float
) -> bool:
    """Return False if the object must appear absent. Raises EmbargoError if only its pixels are hidden."""
    withheld = [
        item for item in exposures if not is_visible(config, principal, item, Resource.PIXELS, confirmed_time)
    ]
    if not all(is_visible(config, principal, item, Resource.ALERTS) for item in withheld):
        return False
    if withheld:
        raise EmbargoError(describe_embargo(config, max(withheld, key=get_start_time)))
    return True


def restrict_status(
    config: ClusterConfig,
    principal: Principal,
    status: ObjectStatus,
    list_manifests: Callable[[ObjectKey], list[Manifest]],
) -> ObjectStatus | None:
    """Return what `principal` may see of `status`, or None if it is nothing. Raises EmbargoError."""
    if principal.is_unrestricted:
        return status
    exposures, file_exposures = _list_status_exposures(config, status)
    first_files = (entry.file for manifest in status.manifests[:1] for entry in manifest.entries)
    first_exposures = {item for file in first_files for item in file_exposures.get(file, ())}
    confirmed_time = _get_confirmed_time(status)
    if not check_pixels(config, principal, exposures | first_exposures, confirmed_time):
        return None
    hidden_files = {
        file
        for file, items in file_exposures.items()
        if not all(is_visible(config, principal, item, Resource.PIXELS, confirmed_time) for item in items)
    }
    status = _omit_files(status, hidden_files) if hidden_files else status
    status = _restrict_references(config, principal, status, list_manifests)
    status = _restrict_rivals(config, principal, status, list_manifests)
    if all(is_visible(config, principal, item, Resource.ALERTS) for item in exposures):
        return status
    # The embargo has ended and the alerts stay private, so only what a download needs remains.
    if is_supplement_id(status.summary.object_key.object_id):
        return None
    return ObjectStatus(
        status.site,
        replace(status.summary, batch=None),
        status.milestones,
        status.manifests,
        events=[],
        waiting_reason=None,
        missing_files=status.missing_files,
        abandoned_files=status.abandoned_files,
        unsealed_files=status.unsealed_files,
    )


def omit_private_alerts(config: ClusterConfig, status: ObjectStatus) -> ObjectStatus:
    """Return `status` for a camera, which follows the files of any image, and is a member of no program."""
    if all(
        is_visible(config, PUBLIC, item, Resource.ALERTS)
        for item in (status.summary.exposure, *list_image_exposures(status.manifests))
    ):
        return status
    summary = replace(status.summary, batch=None)
    events = [item for item in status.events if item.stage not in ("processed", "proposed", "committed")]
    return replace(status, summary=summary, events=events, detector_problems={}, supplement_ids=[])


def _list_status_exposures(
    config: ClusterConfig, status: ObjectStatus
) -> tuple[set[Exposure], _ExposuresByFile]:
    """Return the exposures that restrict the whole object, and the further ones of single files."""
    file_exposures = map_file_exposures(config, status.manifests)
    for file, exposure in status.unsealed_exposures:
        file_exposures.setdefault(file, set()).add(exposure)
    return {status.summary.exposure, *list_image_exposures(status.manifests)}, file_exposures


def _omit_files(status: ObjectStatus, hidden_files: set[FileKey]) -> ObjectStatus:
    """No hidden file counts toward completeness, so the result describes the image before their arrival."""
    manifests: list[Manifest] = []
    for manifest in status.manifests:
        entries = tuple(entry for entry in manifest.entries if entry.file not in hidden_files)
        is_ruling = isinstance(manifest, LateFilesManifest) and bool(manifest.rulings)
        if isinstance(manifest, SupplementaryManifest):  # A rival image lists every file of its exposure.
            kept = tuple(entry for entry in manifest.parent_entries if entry.file not in hidden_files)
            manifests.append(replace(manifest, parent_entries=kept))
        elif not is_ruling and (entries or not manifest.entries):
            manifests.append(replace(manifest, entries=entries))
    files = {entry.file for manifest in manifests for entry in manifest.entries}
    hidden_names = {file.name for file in hidden_files} - {file.name for file in files}
    hidden_digests = {file.digest.hex() for file in hidden_files}
    return replace(
        status,
        summary=replace(status.summary, total_bytes=sum(file.size for file in files)),
        manifests=manifests,
        waiting_reason=None,
        withheld_files=[item for item in status.withheld_files if item.blake3 not in hidden_digests],
        unheld_files=status.unheld_files
        and [name for name in status.unheld_files if name not in hidden_names],
        lost_files=[name for name in status.lost_files if name not in hidden_names],
        unsealed_files=[file for file in status.unsealed_files if file not in hidden_files],
        unsealed_exposures=[item for item in status.unsealed_exposures if item[0] not in hidden_files],
    )


def _restrict_references(
    config: ClusterConfig,
    principal: Principal,
    status: ObjectStatus,
    list_manifests: Callable[[ObjectKey], list[Manifest]],
) -> ObjectStatus:
    """Omit each reference that `principal` may not see, or whose program this ledger does not know yet."""
    is_named = partial(is_reference_visible, config, principal, status.summary.exposure)

    def is_id_visible(reference_id: str) -> bool:
        references = list_manifests(ObjectKey(ObjectKind.REFERENCE, reference_id))
        return all(is_named(item.exposure) for item in references) if references else not config.programs

    manifests, summary = list(status.manifests), status.summary
    for index, manifest in enumerate(manifests):
        if isinstance(manifest, ReferenceManifest):
            replaced_ids = manifest.replaced_ids and tuple(filter(is_id_visible, manifest.replaced_ids))
            manifests[index] = replace(manifest, replaced_ids=replaced_ids, preceding_images=EMPTY_SEQUENCES)
        elif (
            isinstance(manifest, BatchManifest)
            and manifest.reference_id
            and not is_id_visible(manifest.reference_id)
        ):
            field_name = "parent_entries" if isinstance(manifest, SupplementaryManifest) else "entries"
            entries = {field_name: tuple(replace(item, reference=None) for item in manifest.batch_entries)}
            manifests[index] = replace(
                manifest,
                reference_id=PRIVATE_REFERENCE_ID,
                reference_problem=None,
                reference_exposure=msgspec.UNSET,
                **entries,
            )
            status = replace(status, events=[], waiting_reason=None)
    if summary.batch and not is_named(summary.batch.reference_exposure):
        summary = replace(summary, batch=withhold_reference(summary.batch))
    return replace(status, summary=summary, manifests=manifests)


def _restrict_rivals(
    config: ClusterConfig,
    principal: Principal,
    status: ObjectStatus,
    list_manifests: Callable[[ObjectKey], list[Manifest]],
) -> ObjectStatus:
    """Omit the other exposures of the ID that `principal` may not see."""
    if not (status.rival_ids or status.has_other_exposures):
        return status
    key, own_sequences = status.summary.object_key, {item.sequence for item in status.manifests}
    rivals = [item for item in list_manifests(key) if item.sequence not in own_sequences]
    visible = [
        item
        for item in rivals
        if is_visible(config, principal, item.exposure, Resource.PIXELS, _get_confirmed_time(status))
    ]
    names = {entry.file.name for item in visible for entry in item.entries}
    rival_ids = [
        rival_id
        for rival_id in status.rival_ids
        if all(
            is_visible(config, principal, item.exposure, Resource.ALERTS)
            for item in list_manifests(ObjectKey(key.kind, rival_id))
        )
    ]
    return replace(
        status,
        rival_ids=rival_ids,
        rival_files=[name for name in status.rival_files if name in names],
        has_other_exposures=status.has_other_exposures and bool(visible or rival_ids),
        waiting_reason=status.waiting_reason if len(visible) == len(rivals) else None,
    )


def _list_files(config: ClusterConfig, status: ObjectStatus) -> Iterator[tuple[FileKey, set[Exposure]]]:
    exposures, file_exposures = _list_status_exposures(config, status)
    sealed_files = (entry.file for manifest in status.manifests for entry in manifest.batch_entries)
    for file in (*status.unsealed_files, *sealed_files):
        yield file, exposures | file_exposures[file] if file in file_exposures else exposures


class FileAuthorizer:
    """A relay has no manifests, so it asks a ledger of its site which exposure a file belongs to."""

    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self._config = config
        self._context = create_client_context(config, node_name)
        self._site = config.nodes[node_name].site
        ledgers = (config.nodes[name] for name in config.list_ledgers(self._site))
        self._ledger_urls = [replace(ledger, public_host=None).url for ledger in ledgers]
        self._clock_offset_s = -math.inf
        """From the monotonic clock to the confirmed time of the last status."""
        self._lock = asyncio.Lock()
        """Readers cost the ledger one request at a time, and the files of an image share it."""
        self._cache = TTLCache[ObjectKey, _ExposuresByFile](
            _MAX_CACHED_FILES, _CACHE_LIFETIME_S, getsizeof=lambda files: min(len(files), _MAX_CACHED_FILES)
        )

    async def check_file(self, principal: Principal, file: FileKey) -> bool:
        """Like `check_pixels`. A file that no ledger of the site knows appears absent."""
        if principal.is_unrestricted:
            return True
        if not (exposures := self._find_cached_exposures(file)):
            async with self._lock:
                exposures = self._find_cached_exposures(file) or await self._fetch_exposures(file)
        confirmed_time = time.monotonic() + self._clock_offset_s
        return bool(exposures) and check_pixels(self._config, principal, exposures, confirmed_time)

    def _find_cached_exposures(self, file: FileKey) -> set[Exposure]:
        return self._cache.get(file.object_key, {}).get(file, set())

    async def _fetch_exposures(self, file: FileKey) -> set[Exposure]:
        has_answer = False
        for url in list(self._ledger_urls):
            try:
                with contextlib.suppress(NotFoundError):
                    if file in (files := await self._fetch_files(url, file.object_key)):
                        self._cache[file.object_key] = files
                        return files[file]
                has_answer = True
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                self._ledger_urls.sort(key=url.__eq__)  # The next request tries this ledger last.
        if not has_answer:
            raise RetryableError(f"cannot check a reader's access: no ledger of site {self._site} answers")
        return set()

    async def _fetch_files(self, ledger_url: str, key: ObjectKey) -> _ExposuresByFile:
        """The files of a rival image are stored under the ID that it has lost."""
        async with aiohttp.ClientSession(ledger_url, timeout=_LEDGER_TIMEOUT) as session:
            statuses = [await self._fetch_status(session, key)]
            for rival_id in statuses[0].rival_ids:
                statuses.append(await self._fetch_status(session, ObjectKey(ObjectKind.IMAGE, rival_id)))
        self._clock_offset_s = _get_confirmed_time(statuses[0]) - time.monotonic()
        files: _ExposuresByFile = {}
        for status in statuses:
            for file, exposures in _list_files(self._config, status):
                files[file] = files[file] | exposures if file in files else exposures
        return files

    async def _fetch_status(self, session: aiohttp.ClientSession, key: ObjectKey) -> ObjectStatus:
        async with session.get(f"/v1/objects/{key}?requires_complete=1", ssl=self._context) as response:
            if response.status == 404:
                raise NotFoundError(str(key))
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=ObjectStatus)
