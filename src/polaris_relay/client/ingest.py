"""Submits images and references to the summit.

Every step is idempotent, so the client repeats declare, upload and wait until the requested milestone is
reached. That covers a restart of any summit node, even with an empty disk, and a change of ledger replica.
A submission succeeds only if the sealed manifests list the digest of every local file.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from cachetools import FIFOCache

from polaris_relay.client.blocking import AsyncClient, BlockingClient, create_blocking_method
from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.declaration import (
    InputPaths,
    complete_declaration,
    create_declaration,
    list_input_files,
)
from polaris_relay.client.journal import IngestJournal, get_journal_path
from polaris_relay.client.ledgers import LedgerSelector
from polaris_relay.client.own_files import OwnFiles, check_digests, list_sealed_files
from polaris_relay.client.progress import ProgressCallback
from polaris_relay.client.upload import MAX_UPLOADS_PER_RELAY, FileUploader, UploadClass, UploadScheduler
from polaris_relay.client.upload_guard import UploadGuard
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import (
    Abandonment,
    ClockComparison,
    Declaration,
    Milestone,
    ObjectStatus,
    SummitIdentity,
    UploadPlan,
)
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import ImageManifest, scale_retry_interval
from polaris_relay.model.rival_ids import create_rival_error
from polaris_relay.model.watchers import IMAGE_LOOKUPS_PATH, ImageLookup
from polaris_relay.protocol.scheduling import is_within_deadline
from polaris_relay.security.credentials import choose_client_name

logger = logging.getLogger(__name__)

FAILURE_TIMEOUT_S = 30.0
"""Without an explicit `timeout_s`, a call raises RetryableError after failing continuously for this long."""
_POLL_TIMEOUT_S = 1.0
"""Time between declarations while waiting, and so the delay in noticing that the summit lost a file."""
_MAX_POLL_TIMEOUT_S = 20.0
"""The time grows with the files of all waiting submissions, so that polling has a bounded cost."""
_POLL_TIMEOUT_GROWTH = 0.5
_MAX_GROWN_POLL_TIMEOUT_S = 5.0
"""It also grows to this share of the time already waited, because an outage makes every client wait."""
_POLL_HEDGE_SHARE = 0.75
"""A second replica is asked after this share of the first poll. A healthy summit holds an image well before.

Later polls wait until the reply is overdue, because each cancelled request costs a TLS handshake.
"""
_SLOW_WAIT_S = 30.0
"""After waiting this long for a milestone, the client logs the summit's reason once."""
_MAX_CLOCK_ERROR_S = 0.25
_MAX_REMEMBERED_DECLARATIONS = 1024
_MAX_CAMERA_PREFIX_LENGTH = 170
"""Leaves room for a readout time in `Declaration.camera_id`."""
_MAX_WAITING_OBJECTS = 4096
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 0.25

T = TypeVar("T")


class _MilestonePendingError(RetryableError):
    """The summit is answering, and the object has not reached the requested milestone yet."""


async def _retry_operation(
    operation: Callable[[], Awaitable[T]],
    object_key: ObjectKey,
    timeout_s: float | None,
    uploader: FileUploader | None = None,
) -> T:
    """FAILURE_TIMEOUT_S restarts whenever `uploader` has stored a further file."""
    stored_count = 0
    last_error: RetryableError | None = None
    first_failure_time = time.monotonic()
    warning_time = first_failure_time + _SLOW_WAIT_S
    delay_s = _MIN_RETRY_DELAY_S
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while True:
                try:
                    return await operation()
                except _MilestonePendingError as error:
                    last_error = error
                    if time.monotonic() > warning_time:
                        warning_time = math.inf
                        logger.warning(
                            "%s is %s", object_key, error, extra={"image_id": object_key.object_id}
                        )
                except RetryableError as error:
                    previous_count, stored_count = stored_count, uploader.stored_count if uploader else 0
                    is_first_failure = last_error is None or isinstance(last_error, _MilestonePendingError)
                    if is_first_failure or stored_count > previous_count:
                        first_failure_time = time.monotonic()
                        logger.warning("%s; retrying", error, extra={"image_id": object_key.object_id})
                    elif timeout_s is None and time.monotonic() - first_failure_time > FAILURE_TIMEOUT_S:
                        raise
                    last_error = error
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
    raise RetryableError(f"{object_key} timed out after {timeout_s:g} s: {last_error or 'still in progress'}")


def _warn_of_unknown_declaration(status: ObjectStatus) -> None:
    """Warn if only resubmissions describe the image, because its camera may have declared more files."""
    manifests = [manifest for manifest in status.manifests if isinstance(manifest, ImageManifest)]
    if manifests and all(item.provenance and item.provenance.is_resubmission for item in manifests):
        logger.warning(
            "no site that answers has the camera's declaration of %s, so the image has only the resubmitted "
            "files: file_count=%d; if the camera declared more, submit all of them",
            status.summary.object_key,
            len({entry.file.name for manifest in status.manifests for entry in manifest.entries}),
            extra={"image_id": status.summary.object_key.object_id},
        )


def _check_declared_files(declaration: Declaration, status: ObjectStatus) -> None:
    """Refuse the milestone of a ledger that has missed `declaration`, because it was paused or cut off."""
    known_names = {file.name for file in list_sealed_files(status)}.union(status.abandoned_files)
    if absent_names := {file.name for file in declaration.files} - known_names:
        raise _MilestonePendingError(f"still without the file {min(absent_names)!r}")


def _check_labels(status: ObjectStatus, **labels: str | bool | None) -> None:
    """Raise ConflictError if one of `labels` is given, and differs from that of the sealed exposure."""
    key, exposure = status.summary.object_key, status.summary.exposure
    for name, value in labels.items():
        if value not in (None, "", actual := getattr(exposure, name)):
            raise ConflictError(f"{key} has these files, but was sealed with {name}={actual!r}")


class AsyncIngestClient(AsyncClient):
    """Keeps its connections open between images. Several images may be in progress at once.

    A method with a `timeout_s` (which may be `math.inf`) retries until then and raises RetryableError.
    Without one, it waits as long as the summit answers, and tolerates failures for FAILURE_TIMEOUT_S.
    """

    def __init__(self, config: ClusterConfig, journal_directory: Path | None = None) -> None:
        self._summit = config.get_site(SiteRole.SOURCE)
        self._ledgers = LedgerSelector(config)
        credential_name = choose_client_name(config, "ingest", "admin")
        self._connections = ConnectionPool(config, credential_name, reloads_config=True)
        self.journal = IngestJournal(get_journal_path(config, journal_directory))
        self.config = config
        self._unfinished_file_count = 0
        self._wait_start_times: FIFOCache[ObjectKey, float] = FIFOCache(_MAX_WAITING_OBJECTS)
        self._settings = config.settings
        self._scheduler = UploadScheduler()
        self._guard = UploadGuard(
            self._connections, lambda key: self._poll_milestone(key, Milestone.SAVED), self.get_object_status
        )
        self._own_files: FIFOCache[ObjectKey, OwnFiles] = FIFOCache(_MAX_REMEMBERED_DECLARATIONS)
        """What `declare_object` and `upload_files` have sent, which `wait_for_milestone` checks."""
        self._unconfirmed: FIFOCache[ObjectKey, tuple[Declaration, bool]] = FIFOCache(
            _MAX_REMEMBERED_DECLARATIONS
        )
        """The declaration and `resubmit` of each `declare_object` or first `upload_files` that has failed."""
        self._failed_keys: FIFOCache[ObjectKey, dict[str, FileKey | None]] = FIFOCache(
            _MAX_REMEMBERED_DECLARATIONS
        )
        """The objects whose last submission has failed without storing its files under their ID.

        Each has the files of that submission by name. None is a file that was not read.
        """
        self._submitted_files: FIFOCache[ObjectKey, dict[str, FileKey]] = FIFOCache(
            _MAX_REMEMBERED_DECLARATIONS
        )
        """By name, the files that submissions have stored and have not seen saved. A wait checks them too."""

    async def finish_background_work(self) -> None:
        await self._guard.close()

    async def close(self) -> None:
        """Waits briefly while a fresh image is unsaved, in case a relay that holds it goes silent."""
        await self.finish_background_work()
        self._connections.close()
        self.journal.close()

    async def open_connections(self) -> None:
        """Connect to the summit's live nodes now, so that the first image pays for no TLS handshake."""
        config = self._connections.get_config()
        relay_names = config.list_nodes(self._summit, NodeRole.RELAY)
        await asyncio.gather(
            *map(self._connections.check_health, [*config.list_ledgers(self._summit), *relay_names]),
            *map(self._connections.open_upload_stream, relay_names * MAX_UPLOADS_PER_RELAY),
            return_exceptions=True,
        )

    async def ingest_image(
        self,
        paths: InputPaths,
        image_id: str,
        *,
        reference_id: str | None = None,
        readout_time: float | None = None,
        field: str | None = None,
        band: str | None = None,
        is_calibration: bool | None = None,
        instrument: str | None = None,
        archive_only: bool | None = None,
        wait: Milestone = Milestone.HELD,
        resubmit: bool = False,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> ObjectStatus:
        """Submit the files and directories in `paths` as one image, and return when it reaches `wait`.

        `readout_time` (Unix seconds) defaults to now, and `field` to `archive_only` default to the
        FITS headers. Pass `resubmit` if the image may have been submitted without this client's journal.
        Raises ConflictError if `image_id` already names other bytes, or is sealed with another given label.
        """
        readout_time = time.time() if readout_time is None else readout_time
        object_key = ObjectKey(ObjectKind.IMAGE, image_id)
        files = await self._list_submitted_paths(object_key, paths)
        describe_files = partial(
            create_declaration,
            object_key,
            files,
            reference_id=reference_id,
            readout_time=readout_time,
            field=field,
            band=band,
            is_calibration=is_calibration,
            instrument=instrument,
            archive_only=archive_only,
            config=self.config,
        )
        status = await self._submit_files(
            object_key, describe_files, files, Milestone(wait), resubmit, timeout_s, on_progress
        )
        _check_labels(status, field=field, band=band, instrument=instrument and instrument.strip())
        _check_labels(status, is_calibration=is_calibration, is_archive_only=archive_only)
        return status

    async def add_reference(
        self,
        paths: InputPaths,
        reference_id: str,
        *,
        field: str | None = None,
        band: str | None = None,
        instrument: str | None = None,
        wait: Milestone = Milestone.DISTRIBUTED,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> ObjectStatus:
        """Register a reference. By default, return when both processing sites hold it."""
        object_key = ObjectKey(ObjectKind.REFERENCE, reference_id)
        files = await self._list_submitted_paths(object_key, paths)
        with self._record_failure(object_key, files):
            declaration = await asyncio.to_thread(
                partial(
                    create_declaration, field=field, band=band, instrument=instrument, config=self.config
                ),
                *(object_key, files),
            )
        status = await self.submit_object(declaration, files, Milestone(wait), False, timeout_s, on_progress)
        _check_labels(status, field=field, band=band, instrument=instrument and instrument.strip())
        return status

    async def _list_submitted_paths(self, object_key: ObjectKey, paths: InputPaths) -> list[Path]:
        with self._record_failure(object_key, [Path()]):  # No abandonment can name the unlisted files.
            return await asyncio.to_thread(list_input_files, paths)

    @contextlib.contextmanager
    def _record_failure(
        self, object_key: ObjectKey, files: list[Path], error_type: type[BaseException] = BaseException
    ) -> Iterator[None]:
        """After an `error_type`, refuse a wait for `object_key`, because no digest describes `files`."""
        try:
            yield
        except error_type:
            self._failed_keys[object_key] = dict.fromkeys(path.name for path in files)
            raise

    async def declare_object(
        self, declaration: Declaration, *, resubmit: bool = False, timeout_s: float | None = None
    ) -> Declaration:
        """Announce the files. Returns `declaration` with its token, for each host's `upload_files`."""
        exposure = declaration.exposure
        self._unconfirmed[declaration.object_key] = declaration, resubmit
        own = self._own_files.get(declaration.object_key)
        declaration, is_retake = await asyncio.to_thread(self._identify_exposure, declaration, own, resubmit)

        async def attempt_declaration() -> Declaration:
            token, clocks = await self._fetch_token(declaration.object_key, resubmit)
            journaled = msgspec.structs.replace(declaration, token=token, clocks=clocks)
            plan = await self._request_plan(journaled)
            await self._record_declaration(journaled, is_retake)
            stored_files = {upload.stored for upload in plan.uploads if upload.stored}
            self._own_files[journaled.object_key] = OwnFiles(journaled, exposure, stored_files)
            self._unconfirmed.pop(journaled.object_key, None)
            self._failed_keys.pop(journaled.object_key, None)
            return journaled

        return await _retry_operation(attempt_declaration, declaration.object_key, timeout_s)

    async def _confirm_own_files(self, object_key: ObjectKey) -> OwnFiles | None:
        """Repeat a declaration that has failed, so that no request applies to an earlier exposure."""
        if unconfirmed := self._unconfirmed.get(object_key):
            await self.declare_object(unconfirmed[0], resubmit=unconfirmed[1])
        return self._own_files.get(object_key)

    def _identify_exposure(
        self, declaration: Declaration, own: OwnFiles | None, resubmit: bool
    ) -> tuple[Declaration, bool]:
        """Return `declaration` with a `camera_id`, and whether this coordinator has changed its readout time.

        Such a retake gets a separate `camera_id`, because the summit would take its readout time for the
        clock of another host. Hosts may share a journal if they have an explicit `camera_id`.
        """
        first = self.journal.find_declaration(declaration.object_key)
        is_identified = (
            resubmit
            or declaration.adds_files
            or any(file.fingerprint and file.is_image for file in declaration.files)
        )
        is_identified |= all(file.fingerprint for file in declaration.files)
        if first and (is_identified or first.exposure.readout_time == declaration.exposure.readout_time):
            declaration = complete_declaration(declaration, first)
        camera_id, readout_time = declaration.camera_id, declaration.exposure.readout_time
        has_changed = own and (own.declaration.camera_id, own.exposure.readout_time) != (
            camera_id,
            readout_time,
        )
        is_coordinator = camera_id is None or has_changed or (first and first.camera_id is None)
        camera_id = self.journal.get_camera_id() if camera_id is None else camera_id
        is_retake = bool(
            is_coordinator
            and not is_identified
            and first
            and first.camera_id in (camera_id, None)
            and first.exposure.readout_time != readout_time
        )
        if is_retake:
            camera_id = f"{camera_id[:_MAX_CAMERA_PREFIX_LENGTH]}@{readout_time:.6f}"
        return msgspec.structs.replace(declaration, camera_id=camera_id), is_retake

    async def upload_files(
        self,
        declaration: Declaration,
        paths: InputPaths,
        *,
        timeout_s: float | None = None,
        digests: dict[str, bytes] | None = None,
    ) -> None:
        """Upload some files of `declaration` (from `declare_object`), and return when they are durable.

        `digests` has BLAKE3 digests by name. A file with other bytes is not stored, and raises an error.
        """
        unconfirmed, own = self._unconfirmed.get(key := declaration.object_key), self._own_files.get(key)
        if not unconfirmed and (own is None or own.declaration != declaration):
            unconfirmed = self._unconfirmed[key] = declaration, False
        files = await asyncio.to_thread(list_input_files, paths)
        if undeclared := {path.name for path in files} - {file.name for file in declaration.files}:
            raise InvalidInputError(f"{declaration.object_key} does not declare the file {min(undeclared)!r}")

        async def attempt_upload() -> None:
            used_plan = await self._upload_declared_files(declaration, uploader)
            # Another camera may have won meanwhile, or the summit may have closed the submission.
            end_time, delay_s = time.monotonic() + self._settings.link_timeout_s, _MIN_RETRY_DELAY_S
            while True:
                plan = await self._request_plan(declaration)
                await uploader.check_plan(plan.uploads)
                needed_names = uploader.paths_by_name.keys() & {u.name for u in plan.uploads if u.is_needed}
                if not needed_names or not plan.submission_id:  # Release 0.3.0 has no submissions.
                    return
                if plan.submission_id != used_plan.submission_id or time.monotonic() > end_time:
                    raise _MilestonePendingError(f"still without the file {min(needed_names)!r}")
                await asyncio.sleep(delay_s)  # The relay's report has not reached this ledger yet.
                delay_s *= 2

        with (
            self._record_failure(key, files, ConflictError),
            contextlib.closing(self._create_uploader(declaration, files, None)) as uploader,
        ):
            uploader.require_digests(digests or {})
            await _retry_operation(attempt_upload, declaration.object_key, timeout_s, uploader)
        own = self._own_files.get(declaration.object_key)
        if own is None or own.declaration != declaration:
            own = self._own_files[declaration.object_key] = OwnFiles(declaration, declaration.exposure)
        if unconfirmed and unconfirmed[0].exposure == declaration.exposure:
            self._unconfirmed.pop(key, None)
        self._failed_keys.pop(key, None)
        own.uploaded_files |= uploader.list_file_keys()

    async def wait_for_milestone(
        self,
        object_key: ObjectKey,
        milestone: Milestone,
        *,
        timeout_s: float | None = None,
        force: bool = False,
    ) -> ObjectStatus:
        """Return the summit's view of `object_key` when it reaches `milestone`. Uploads nothing.

        An image reaches no milestone while a declared file is missing and not abandoned. Raises
        ConflictError if the ID names another exposure than this client has submitted, declared or
        uploaded. Without a declaration or an upload, it raises ConflictError for an ID with several
        exposures, unless `force` is set. The same applies after a submission of this client has failed
        without storing its files.
        """

        async def attempt_wait() -> ObjectStatus:
            if object_key in self._failed_keys and not force:
                raise ConflictError(
                    f"the last submission of {object_key} has failed: repeat it before waiting"
                )
            if (own := await self._confirm_own_files(object_key)) is None:
                status = await self._poll_milestone(object_key, milestone)
                if status.has_other_exposures and not force:
                    raise ConflictError(
                        f"{object_key} has had several exposures: repeat declare_object before waiting for it"
                    )
                return status
            await self._request_plan(own.declaration)  # The summit may have forgotten it.
            status = await self._poll_milestone(object_key, milestone)
            plan = await self._request_plan(
                own.declaration
            )  # Raises ConflictError if another camera has won.
            stored_files = {upload.stored for upload in plan.uploads if upload.stored}
            check_digests(own.uploaded_files, stored_files)
            if unsealed := (own.uploaded_files | stored_files) - list_sealed_files(status):
                await self._check_rival_images(status, unsealed)
                raise _MilestonePendingError(f"no manifest lists the file {min(unsealed).name!r} yet")
            own.check_exposure(status)
            _check_declared_files(own.declaration, status)
            return status

        async def attempt_verified_wait() -> ObjectStatus:
            status = await attempt_wait()
            submitted_files = set(() if force else self._submitted_files.get(object_key, {}).values())
            check_digests(submitted_files, sealed_files := list_sealed_files(status))
            if unsealed := submitted_files - sealed_files:
                raise RetryableError(
                    f"no manifest of {object_key} lists the file {min(unsealed).name!r}: submit it again"
                )
            return status

        return await _retry_operation(attempt_verified_wait, object_key, timeout_s)

    def _update_submitted_files(
        self, object_key: ObjectKey, added: Iterable[FileKey], removed_names: Container[str]
    ) -> None:
        files = self._submitted_files.pop(object_key, {}) | {file.name: file for file in added}
        if files := {name: file for name, file in files.items() if name not in removed_names}:
            self._submitted_files[object_key] = files

    async def _check_rival_images(self, status: ObjectStatus, files: set[FileKey]) -> None:
        """Raise ConflictError if a saved rival image of `status` has all of `files`."""
        for rival_id in status.rival_ids:
            rival = await self.get_object_status(ObjectKey(ObjectKind.IMAGE, rival_id))
            if rival.summary.saved and files <= list_sealed_files(rival):
                raise create_rival_error(status.summary.object_key, rival_id)

    async def abandon_files(
        self,
        image_id: str,
        file_names: Iterable[str] | None = None,
        *,
        timeout_s: float | None = None,
        force: bool = False,
    ) -> ObjectStatus:
        """Give up `file_names`, by default every missing file, so that the image can be saved without them.

        Returns the summit's view of the image. A file that arrives all the same is stored and processed.
        A sealed file of which no site has a copy is given up only if `file_names` lists it.
        An ID with several exposures needs `force`, unless this client has declared or uploaded the image.
        """
        object_key = ObjectKey(ObjectKind.IMAGE, image_id)
        names = None if file_names is None else list(file_names)

        async def attempt_abandonment() -> ObjectStatus:
            own = await self._confirm_own_files(object_key)
            abandonment = Abandonment(names, own.declaration if own else None, force)
            request = Request.with_json("POST", f"/v1/objects/{object_key}/abandonment", abandonment)
            return await self._request_json(request, ObjectStatus)

        status = await _retry_operation(attempt_abandonment, object_key, timeout_s)
        failed_files = self._failed_keys.get(object_key, {})
        kept_files = [file for name, file in failed_files.items() if name not in status.abandoned_files]
        if None not in kept_files:  # Otherwise no digest can show that the ID names the failed submission.
            self._failed_keys.pop(object_key, None)
            self._update_submitted_files(object_key, filter(None, kept_files), ())
        abandoned = set(status.abandoned_files).intersection(names or ())
        self._update_submitted_files(object_key, (), abandoned)
        if own := self._own_files.get(object_key):
            own.uploaded_files = {file for file in own.uploaded_files if file.name not in abandoned}
        return status

    async def get_object_status(
        self, object_key: ObjectKey, *, timeout_s: float | None = None
    ) -> ObjectStatus:
        """Return the summit's present view of `object_key`. Raises NotFoundError if it has none."""
        request = Request("GET", f"/v1/objects/{object_key}")
        return await _retry_operation(
            lambda: self._request_json(request, ObjectStatus), object_key, timeout_s
        )

    async def list_reference_files(self, declaration: Declaration) -> dict[str, str]:
        """Return the detector of each file, by name, in the reference that `declaration` would get."""
        request = Request.with_json("POST", "/v1/reference-predictions", declaration)
        return await self._request_json(request, dict[str, str])

    async def find_image_ids(self, lookup_keys: list[str]) -> list[str]:
        """Return the images that a watcher has declared with one of `lookup_keys`."""
        request = Request.with_json("POST", IMAGE_LOOKUPS_PATH, ImageLookup(lookup_keys))
        return await self._request_json(request, list[str])

    async def submit_object(
        self,
        declaration: Declaration,
        files: list[Path],
        milestone: Milestone,
        resubmit: bool = False,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> ObjectStatus:
        """Declare, upload `files` (all or some of those declared), and wait for `milestone`."""
        return await self._submit_files(
            declaration.object_key, lambda: declaration, files, milestone, resubmit, timeout_s, on_progress
        )

    async def _submit_files(
        self,
        object_key: ObjectKey,
        describe_files: Callable[[], Declaration],
        files: list[Path],
        milestone: Milestone,
        resubmit: bool,
        timeout_s: float | None,
        on_progress: ProgressCallback | None,
    ) -> ObjectStatus:
        """The request for the token, and its sync, overlap `describe_files`, which runs on a thread."""
        token_requests = [asyncio.create_task(self._fetch_token(object_key, resubmit))]
        # Marks the exception as retrieved, in case `describe_files` fails too.
        token_requests[0].add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            with self._record_failure(object_key, files):
                declaration = await asyncio.to_thread(
                    lambda: self._complete_declaration(describe_files(), resubmit)
                )
        except BaseException:
            token_requests[0].cancel()
            raise
        if len(files) == len(declaration.files):
            # No other host takes part, so a concurrent call with the same declaration is another camera.
            camera_id = declaration.camera_id or secrets.token_hex(16)
            declaration = msgspec.structs.replace(declaration, camera_id=camera_id, is_single_host=True)

        is_stored = False

        async def attempt_submission() -> ObjectStatus:
            nonlocal is_stored
            token, clocks = await (
                token_requests.pop() if token_requests else self._fetch_token(object_key, resubmit)
            )
            await self._upload_declared_files(
                msgspec.structs.replace(declaration, token=token, clocks=clocks), uploader
            )
            is_stored = True
            self._failed_keys.pop(object_key, None)
            status = await self._poll_milestone(object_key, milestone)
            sealed_files = sorted(list_sealed_files(status))
            try:
                await uploader.check_digests(sealed_files)
            except ConflictError as error:
                is_stored = False
                # Another replica may have sealed these files. Only a plan states the final decision.
                raise _MilestonePendingError(f"contested: {error}") from error
            if unsealed := uploader.paths_by_name.keys() - {file.name for file in sealed_files}:
                raise _MilestonePendingError(f"no manifest lists the file {min(unsealed)!r} yet")
            _check_declared_files(declaration, status)
            if resubmit:
                _warn_of_unknown_declaration(status)
            self._unconfirmed.pop(object_key, None)
            return status

        with contextlib.closing(self._create_uploader(declaration, files, on_progress)) as uploader:
            self._unfinished_file_count += len(declaration.files)
            try:
                status = await _retry_operation(attempt_submission, object_key, timeout_s, uploader)
            except BaseException as error:
                if not is_stored or isinstance(error, ConflictError):
                    read_files = {file.name: file for file in uploader.list_file_keys()}
                    self._failed_keys[object_key] = {
                        name: read_files.get(name) for name in uploader.paths_by_name
                    }
                else:
                    self._update_submitted_files(object_key, uploader.list_file_keys(), ())
                raise
            finally:
                self._unfinished_file_count -= len(declaration.files)
            saved_names = uploader.paths_by_name if Milestone.SAVED in status.milestones else ()
            self._update_submitted_files(object_key, uploader.list_file_keys(), saved_names)
            return status

    def _complete_declaration(self, declaration: Declaration, resubmit: bool) -> Declaration:
        """Return `declaration` with every file that this journal's camera has declared for the image."""
        if declaration.object_key.kind is not ObjectKind.IMAGE:
            return declaration
        earlier = self.journal.find_declaration(declaration.object_key)
        if earlier is None or (resubmit and earlier.camera_id is None):
            return declaration  # After a retake, the journal does not identify the exposure.
        return complete_declaration(declaration, earlier)

    async def _record_declaration(self, declaration: Declaration, is_retake: bool = False) -> None:
        if declaration.object_key.kind is ObjectKind.IMAGE:
            await asyncio.to_thread(self.journal.record_declaration, declaration, is_retake)

    async def _upload_declared_files(self, declaration: Declaration, uploader: FileUploader) -> UploadPlan:
        """Declare, and upload what the summit lacks. The journal's sync overlaps the uploads."""
        plan = await self._request_plan(declaration)
        await uploader.check_plan(plan.uploads)
        recording = asyncio.create_task(self._record_declaration(declaration))
        try:
            await uploader.upload_files(plan.uploads)
        finally:
            await recording
        return plan

    def _create_uploader(
        self, declaration: Declaration, files: list[Path], on_progress: ProgressCallback | None
    ) -> FileUploader:
        key, exposure = declaration.object_key, declaration.exposure

        def get_upload_class() -> UploadClass:
            if key.kind is not ObjectKind.IMAGE:
                return UploadClass.BULK
            if not exposure.is_science:
                return UploadClass.CALIBRATION
            is_fresh = is_within_deadline(time.time() - exposure.readout_time, self._settings)
            return UploadClass.FRESH if is_fresh else UploadClass.BULK

        return FileUploader(
            self._connections,
            self._scheduler,
            get_upload_class,
            key,
            exposure.readout_time,
            files,
            on_progress,
            self._guard.watch_upload,
        )

    async def _fetch_token(
        self, key: ObjectKey, resubmit: bool
    ) -> tuple[bytes | None, ClockComparison | None]:
        """Return the image's token, which is durable by then, and a clock comparison."""
        if key.kind is not ObjectKind.IMAGE:
            return None, None
        image_id = key.object_id
        token = None
        if resubmit:
            await asyncio.to_thread(self.journal.erase_token, image_id)
        clocks = await self._compare_clocks()
        if not resubmit:
            token = await asyncio.to_thread(self.journal.record_token, image_id, clocks.summit.incarnation)
        return token, clocks

    async def _compare_clocks(self) -> ClockComparison:
        """Ask a second time after a slow reply, because the error is up to the time that a request takes."""
        request, start_time = Request("GET", "/v1/incarnation"), time.monotonic()
        summit = await self._request_json(request, SummitIdentity)
        if time.monotonic() - start_time > _MAX_CLOCK_ERROR_S:
            summit = await self._request_json(request, SummitIdentity)
        return ClockComparison(summit, time.time())

    async def _request_plan(self, declaration: Declaration) -> UploadPlan:
        request = Request.with_json("POST", "/v1/declarations?compares_digests=1", declaration)
        return await self._request_json(request, UploadPlan)

    def _get_ledgers(self) -> LedgerSelector:
        self._ledgers.set_ledgers(self._summit, self._connections.get_config().list_ledgers(self._summit))
        return self._ledgers

    async def _request_json(self, request: Request, reply_type: type[T]) -> T:
        return await self._get_ledgers().call_ledger(
            self._summit, lambda ledger: self._connections.request_json(ledger, request, reply_type)
        )

    async def _poll_milestone(self, object_key: ObjectKey, milestone: Milestone) -> ObjectStatus:
        waited_s = time.monotonic() - self._wait_start_times.setdefault(object_key, time.monotonic())
        interval_s = min(max(_POLL_TIMEOUT_GROWTH * waited_s, _POLL_TIMEOUT_S), _MAX_GROWN_POLL_TIMEOUT_S)
        wait_s = min(scale_retry_interval(interval_s, self._unfinished_file_count), _MAX_POLL_TIMEOUT_S)
        is_first_poll = waited_s < _POLL_HEDGE_SHARE * _POLL_TIMEOUT_S
        if (slots := self._connections.long_poll_slots).locked():
            await asyncio.sleep(min(wait_s, max(_POLL_TIMEOUT_GROWTH * waited_s, _POLL_TIMEOUT_S)))
            wait_s = 0.0
        hedge_delay_s = _POLL_HEDGE_SHARE * interval_s if is_first_poll else wait_s + _POLL_TIMEOUT_S
        try:
            async with slots if wait_s else contextlib.nullcontext():
                status = await self._get_ledgers().call_ledger(
                    self._summit,
                    lambda ledger: self._connections.get_object_status(ledger, object_key, milestone, wait_s),
                    hedge_delay_s=hedge_delay_s,
                )
        except NotFoundError as error:
            # The ledger has restarted and lost the declaration.
            raise RetryableError(str(error)) from error
        if milestone not in status.milestones:
            reason = f": {status.waiting_reason}" if status.waiting_reason else ""
            raise _MilestonePendingError(f"not {milestone} yet{reason}")
        self._wait_start_times.pop(object_key, None)
        return status


class IngestClient(BlockingClient[AsyncIngestClient]):
    """The synchronous form of AsyncIngestClient."""

    def __init__(self, config: ClusterConfig, journal_directory: Path | None = None) -> None:
        super().__init__(AsyncIngestClient(config, journal_directory))

    open_connections = create_blocking_method(AsyncIngestClient.open_connections)
    ingest_image = create_blocking_method(AsyncIngestClient.ingest_image)
    add_reference = create_blocking_method(AsyncIngestClient.add_reference)
    declare_object = create_blocking_method(AsyncIngestClient.declare_object)
    submit_object = create_blocking_method(AsyncIngestClient.submit_object)
    upload_files = create_blocking_method(AsyncIngestClient.upload_files)
    abandon_files = create_blocking_method(AsyncIngestClient.abandon_files)
    wait_for_milestone = create_blocking_method(AsyncIngestClient.wait_for_milestone)
