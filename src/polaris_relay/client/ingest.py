"""The camera's client. It submits images and references to the summit, and keeps no state about them."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from polaris_relay.client.blocking import AsyncClient, BlockingClient, create_blocking_method
from polaris_relay.client.camera.delivery import Deliveries
from polaris_relay.client.camera.journal import IngestJournal, get_journal_path
from polaris_relay.client.camera.retries import Retries
from polaris_relay.client.camera.submission_handle import (
    SubmissionHandle,
    SubmissionStatus,
    create_submission_status,
)
from polaris_relay.client.camera.summit import Summit, Token, add_token
from polaris_relay.client.camera.upload import MAX_UPLOADS_PER_RELAY
from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.declaration import (
    InputPaths,
    complete_declaration,
    create_declaration,
    list_input_files,
)
from polaris_relay.client.progress import ProgressCallback
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.announcements import ANNOUNCEMENTS_PATH, Announcement, AnnouncementReply
from polaris_relay.model.api import Abandonment, Declaration, Milestone, ObjectStatus
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import ImageManifest
from polaris_relay.model.submissions import WaitUpdate
from polaris_relay.security.credentials import choose_client_name

logger = logging.getLogger(__name__)

_MIN_REPORT_DELAY_S = 0.02

T = TypeVar("T")


async def _retry_operation(
    key: ObjectKey, timeout_s: float | None, operation: Callable[[], Awaitable[T]]
) -> T:
    async with Retries(key, timeout_s).limit_time() as retries:
        return await retries.retry_operation(operation)


def _get_handle(submission: object, method: str) -> SubmissionHandle:
    if isinstance(submission, SubmissionHandle):
        return submission
    if isinstance(submission, Declaration) and submission.submission_id:
        return SubmissionHandle(submission.object_key, submission.submission_id, submission)
    raise InvalidInputError(
        f"{method} needs a submission, because an ID can name another exposure: pass the result of "
        "declare_object or upload_files, or the `handle` of the result of ingest_image"
    )


def _convert_update(handle: SubmissionHandle, update: WaitUpdate) -> SubmissionStatus:
    assert update.status is not None
    return create_submission_status(update.status, handle, dict(reversed(update.files)))


def _check_declared(declaration: Declaration, names: Iterable[str]) -> None:
    if undeclared := set(names) - {file.name for file in declaration.files}:
        raise InvalidInputError(f"{declaration.object_key} does not declare the file {min(undeclared)!r}")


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
        credential_name = choose_client_name(config, "ingest", "admin")
        self._connections = ConnectionPool(config, credential_name, reloads_config=True)
        self.journal = IngestJournal(get_journal_path(config, journal_directory))
        self.config = config
        self._summit = Summit(self._connections, self.journal)
        self._deliveries = Deliveries(self._connections, self.journal, self._summit)

    async def finish_background_work(self) -> None:
        await self._deliveries.finish_watches()

    async def close(self) -> None:
        """Waits briefly while a fresh image is unsaved, in case a relay that holds it goes silent."""
        await self.finish_background_work()
        await self._deliveries.close()
        self._summit.close()
        self._connections.close()
        self.journal.close()

    async def open_connections(self) -> None:
        """Connect to the summit's live nodes now, so that the first image pays for no TLS handshake."""
        relay_names = self._connections.get_config().list_nodes(self._summit.site, NodeRole.RELAY)
        await asyncio.gather(
            self._summit.open_streams(),
            *map(self._connections.check_health, relay_names),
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
        program: str | None = None,
        submission_id: bytes | None = None,
        wait: Milestone = Milestone.HELD,
        resubmit: bool = False,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> SubmissionStatus:
        """Submit the files and directories in `paths` as one image, and return when it reaches `wait`.

        `readout_time` (Unix seconds) defaults to now, and `field` to `archive_only` default to the
        FITS headers. `program` defaults to the instrument's, and never changes later.
        Pass `resubmit` if the image may have been submitted without this client's journal.
        `submission_id` states which submission the files belong to, if their fingerprints cannot show it.
        Raises ConflictError if `image_id` already names other bytes, or is sealed with another given label.
        """
        start_time, object_key = time.time(), ObjectKey(ObjectKind.IMAGE, image_id)
        files = await asyncio.to_thread(list_input_files, paths)

        def describe_files() -> Declaration:
            declaration = create_declaration(
                object_key,
                files,
                reference_id=reference_id,
                readout_time=start_time if readout_time is None else readout_time,
                field=field,
                band=band,
                is_calibration=is_calibration,
                instrument=instrument,
                archive_only=archive_only,
                program=program,
                config=self.config,
            )
            return replace(
                declaration, submission_id=submission_id, is_readout_time_default=readout_time is None
            )

        credit = self._deliveries.take_start_credit(
            instrument, start_time if readout_time is None else readout_time
        )
        status = await self._submit_files(
            object_key, describe_files, files, Milestone(wait), resubmit, timeout_s, on_progress, credit
        )
        _check_labels(
            status, field=field, band=band, instrument=instrument and instrument.strip(), program=program
        )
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
        program: str | None = None,
        wait: Milestone = Milestone.DISTRIBUTED,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> SubmissionStatus:
        """Register a reference. By default, return when both processing sites hold it."""
        object_key = ObjectKey(ObjectKind.REFERENCE, reference_id)
        files = await asyncio.to_thread(list_input_files, paths)
        declaration = await asyncio.to_thread(
            create_declaration,
            object_key,
            files,
            field=field,
            band=band,
            instrument=instrument,
            program=program,
            config=self.config,
        )
        status = await self.submit_object(declaration, files, Milestone(wait), False, timeout_s, on_progress)
        _check_labels(
            status, field=field, band=band, instrument=instrument and instrument.strip(), program=program
        )
        return status

    async def announce_field(
        self,
        field: str | None = None,
        band: str | None = None,
        *,
        instrument: str | None = None,
        reference_id: str | None = None,
    ) -> str | None:
        """Have the workers prepare the reference of the next image, which will have these labels.

        Returns the ID of that reference, or None if none matches. No result depends on this call, so it
        does not retry: it raises RetryableError if no summit ledger answers.
        """
        announcement = Announcement(field, band, instrument, reference_id)
        request = Request.with_json("POST", ANNOUNCEMENTS_PATH, announcement)
        return (await self._summit.request_json(request, AnnouncementReply)).reference_id

    async def submit_object(
        self,
        declaration: Declaration,
        files: list[Path],
        milestone: Milestone,
        resubmit: bool = False,
        timeout_s: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> SubmissionStatus:
        """Declare, upload `files` (all or some of those declared), and wait for `milestone`."""
        return await self._submit_files(
            declaration.object_key, lambda: declaration, files, milestone, resubmit, timeout_s, on_progress
        )

    async def declare_object(
        self, declaration: Declaration, *, resubmit: bool = False, timeout_s: float | None = None
    ) -> Declaration:
        """Announce the files. Returns `declaration` with its token and submission ID, for later calls."""
        key = declaration.object_key
        camera_id = declaration.camera_id or await asyncio.to_thread(self.journal.get_camera_id)
        declaration = replace(declaration, camera_id=camera_id, is_single_host=False)
        declaration = await asyncio.to_thread(self._complete_declaration, declaration)

        async def attempt_declaration() -> Declaration:
            accepted = add_token(declaration, await self._summit.fetch_token(key, resubmit))
            accepted = replace(
                accepted, submission_id=(await self._summit.request_plan(accepted)).submission_id
            )
            await self._deliveries.record_declaration(accepted)
            return accepted

        return await _retry_operation(key, timeout_s, attempt_declaration)

    async def upload_files(
        self,
        declaration: Declaration,
        paths: InputPaths,
        *,
        timeout_s: float | None = None,
        digests: dict[str, bytes] | None = None,
    ) -> SubmissionHandle:
        """Upload some files of `declaration` (from `declare_object`), and return when they are durable.

        Wait for the returned handle before deleting them. `digests` has BLAKE3 digests by name. A file with
        other bytes is not stored, and raises an error.
        """
        files = {path.name: path for path in await asyncio.to_thread(list_input_files, paths)}
        _check_declared(declaration, files)

        async def attempt_upload() -> SubmissionHandle:
            handle = await self._deliveries.upload_files(declaration, uploader)
            # Another camera may have won meanwhile, or the summit may have closed the submission.
            end_time, delay_s = time.monotonic() + self.config.settings.link_timeout_s, _MIN_REPORT_DELAY_S
            while True:
                handle, plan = await self._deliveries.declare_again(handle, None)
                if not (names := files.keys() & {item.name for item in plan.uploads if item.is_needed}):
                    return handle
                if time.monotonic() > end_time:
                    raise RetryableError(f"{handle.object_key} is still without the file {min(names)!r}")
                await asyncio.sleep(delay_s)  # The relay's report has not reached this ledger yet.
                delay_s *= 2

        with self._deliveries.open_uploader(declaration, files) as uploader:
            uploader.require_digests(digests or {})
            async with Retries(declaration.object_key, timeout_s).limit_time() as retries:
                retries.count_progress = lambda: uploader.stored_count
                return await retries.retry_operation(attempt_upload)

    async def deliver_files(
        self,
        declaration: Declaration,
        paths_by_name: Mapping[str, Path],
        *,
        resubmit: bool = False,
        timeout_s: float | None = None,
    ) -> SubmissionHandle:
        """Add files to a keyed image, and return when a summit relay has them durably.

        With `resubmit`, no commit token is sent. Raises InvalidInputError if a file no longer has its
        declared digest, and ConflictError if the image ID belongs to another exposure key, or to none.
        """
        key = declaration.object_key
        _check_declared(declaration, paths_by_name)

        async def attempt_delivery() -> SubmissionHandle:
            token = await self._summit.fetch_token(key, resubmit)
            return await self._deliveries.upload_files(add_token(declaration, token), uploader)

        with self._deliveries.open_uploader(declaration, paths_by_name) as uploader:
            async with Retries(key, timeout_s).limit_time() as retries:
                retries.count_progress = lambda: uploader.stored_count
                return await retries.retry_operation(attempt_delivery)

    async def wait_for_milestone(
        self,
        submission: SubmissionHandle | Declaration,
        milestone: Milestone,
        *,
        timeout_s: float | None = None,
    ) -> SubmissionStatus:
        """Return when the whole of `submission`, with the files of its handle, reaches `milestone`.

        Uploads nothing. Raises UploadRequiredError if the summit has lost one of those files, and
        ConflictError if the ID names another exposure or other bytes.
        """
        handle = _get_handle(submission, "wait_for_milestone")
        async with Retries(handle.object_key, timeout_s).limit_time() as retries:
            return _convert_update(
                *await self._deliveries.wait_for_handle(handle, Milestone(milestone), retries)
            )

    async def wait_for_files(
        self,
        handle: SubmissionHandle,
        milestone: Milestone = Milestone.SAVED,
        *,
        timeout_s: float | None = None,
    ) -> str:
        """Like `wait_for_milestone`, but for only the files of `handle`, even in a partial keyed image.

        Returns the ID of the image that has them, which is a rival image if another exposure has won the ID.
        """
        if handle.declaration is None or handle.declaration.exposure.key is None:
            raise InvalidInputError(
                f"{handle.object_key} has no exposure key, so it is saved only as a whole"
            )
        async with Retries(handle.object_key, timeout_s).limit_time() as retries:
            _, update = await self._deliveries.wait_for_handle(
                handle, Milestone(milestone), retries, is_per_file=True
            )
        return update.rival_id or handle.object_key.object_id

    async def abandon_files(
        self,
        submission: SubmissionHandle | Declaration,
        file_names: Iterable[str] | None = None,
        *,
        timeout_s: float | None = None,
    ) -> SubmissionStatus:
        """Give up `file_names`, by default every missing file, so that the image can be saved without them.

        A file that arrives all the same is stored and processed. A sealed file of which no site has a copy is
        given up only if `file_names` lists it, and the result's `handle` then omits it.
        """
        handle = _get_handle(submission, "abandon_files")
        key, names = handle.object_key, None if file_names is None else list(file_names)

        async def attempt_abandonment() -> SubmissionStatus:
            current = (
                (await self._deliveries.declare_again(handle, None))[0] if handle.declaration else handle
            )
            abandonment = Abandonment(names, current.submission_id)
            request = Request.with_json("POST", f"/v1/objects/{key}/abandonment", abandonment)
            try:
                status = await self._summit.request_json(request, ObjectStatus)
            except NotFoundError as error:
                raise (RetryableError(str(error)) if handle.declaration else error) from None
            abandoned_names = set(status.abandoned_files).intersection(names or ())
            files = tuple(file for file in handle.files if file.name not in abandoned_names)
            return create_submission_status(status, replace(current, files=files), {})

        return await _retry_operation(key, timeout_s, attempt_abandonment)

    async def get_object_status(
        self, object_key: ObjectKey, *, timeout_s: float | None = None
    ) -> ObjectStatus:
        """Return the summit's view of whichever exposure has the ID. Raises NotFoundError if it has none."""
        request = Request("GET", f"/v1/objects/{object_key}")
        return await _retry_operation(
            object_key, timeout_s, partial(self._summit.request_json, request, ObjectStatus)
        )

    async def list_reference_files(self, declaration: Declaration) -> dict[str, str]:
        """Return the detector of each file, by name, in the reference that `declaration` would get."""
        request = Request.with_json("POST", "/v1/reference-predictions", declaration)
        return await self._summit.request_json(request, dict[str, str])

    async def _submit_files(
        self,
        key: ObjectKey,
        describe_files: Callable[[], Declaration],
        files: list[Path],
        milestone: Milestone,
        resubmit: bool,
        timeout_s: float | None,
        on_progress: ProgressCallback | None,
        credit: contextlib.AbstractAsyncContextManager[None] | None = None,
    ) -> SubmissionStatus:
        """`credit` is held from the start until the first attempt to upload a science image has ended."""
        async with Retries(key, timeout_s).limit_time() as retries, contextlib.AsyncExitStack() as credits:
            await credits.enter_async_context(credit or contextlib.nullcontext())
            declaration, token_requests = await self._prepare_declaration(
                key, describe_files, files, resubmit
            )
            if not declaration.exposure.is_science:
                await credits.aclose()  # Its upload waits for those of science images.

            async def upload_files(_: object = None, ledger: str | None = None) -> SubmissionHandle:
                async with credits:
                    token = await (
                        token_requests.pop() if token_requests else self._summit.fetch_token(key, resubmit)
                    )
                    return await self._deliveries.upload_files(
                        add_token(declaration, token), uploader, ledger
                    )

            paths = {path.name: path for path in files}
            with self._deliveries.open_uploader(declaration, paths, on_progress) as uploader:
                retries.count_progress = lambda: uploader.stored_count
                handle = await retries.retry_operation(upload_files)
                status = _convert_update(
                    *await self._deliveries.wait_for_milestone(handle, milestone, retries, upload_files)
                )
        if resubmit:
            _warn_of_unknown_declaration(status)
        return status

    async def _prepare_declaration(
        self, key: ObjectKey, describe_files: Callable[[], Declaration], files: list[Path], resubmit: bool
    ) -> tuple[Declaration, list[asyncio.Task[Token]]]:
        """The request for the token, and its sync, overlap `describe_files`, which runs on a thread."""
        token_requests = [asyncio.create_task(self._summit.fetch_token(key, resubmit))]
        # Marks the exception as retrieved, in case `describe_files` fails too.
        token_requests[0].add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            declaration = await asyncio.to_thread(lambda: self._complete_declaration(describe_files()))
            _check_declared(declaration, (path.name for path in files))
        except BaseException:
            token_requests[0].cancel()
            raise
        if len(files) == len(declaration.files):
            # No other host takes part, so a concurrent call with the same declaration is another camera.
            camera_id = declaration.camera_id or secrets.token_hex(16)
            declaration = replace(declaration, camera_id=camera_id, is_single_host=True)
        return declaration, token_requests

    def _complete_declaration(self, declaration: Declaration) -> Declaration:
        """Return `declaration` with every file that this journal has declared for its submission."""
        is_journaled = declaration.object_key.kind is ObjectKind.IMAGE and declaration.exposure.key is None
        earlier = self.journal.find_declaration(declaration.object_key) if is_journaled else None
        return complete_declaration(declaration, earlier) if earlier else declaration


class IngestClient(BlockingClient[AsyncIngestClient]):
    """The synchronous form of AsyncIngestClient."""

    def __init__(self, config: ClusterConfig, journal_directory: Path | None = None) -> None:
        super().__init__(AsyncIngestClient(config, journal_directory))
        self.journal = self._async_client.journal

    open_connections = create_blocking_method(AsyncIngestClient.open_connections)
    ingest_image = create_blocking_method(AsyncIngestClient.ingest_image)
    add_reference = create_blocking_method(AsyncIngestClient.add_reference)
    announce_field = create_blocking_method(AsyncIngestClient.announce_field)
    declare_object = create_blocking_method(AsyncIngestClient.declare_object)
    submit_object = create_blocking_method(AsyncIngestClient.submit_object)
    upload_files = create_blocking_method(AsyncIngestClient.upload_files)
    deliver_files = create_blocking_method(AsyncIngestClient.deliver_files)
    wait_for_files = create_blocking_method(AsyncIngestClient.wait_for_files)
    get_object_status = create_blocking_method(AsyncIngestClient.get_object_status)
    abandon_files = create_blocking_method(AsyncIngestClient.abandon_files)
    wait_for_milestone = create_blocking_method(AsyncIngestClient.wait_for_milestone)
