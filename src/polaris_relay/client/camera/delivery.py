"""Brings the files of one declaration to a milestone: it declares, uploads, and waits for a notification.

Every step is idempotent. If the summit has forgotten the submission or lost a file, the client declares again
and uploads what is missing. That covers a restart of any summit node, even with an empty disk. A milestone is
accepted only from a reply that names the submission and lists the digest of each of the caller's files.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec.structs import replace

from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.camera.retries import Retries
from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.camera.summit import Summit
from polaris_relay.client.camera.upload import FileUploader, UploadClass, UploadScheduler
from polaris_relay.client.camera.upload_guard import UploadGuard
from polaris_relay.client.camera.wait_sessions import WaitSessions
from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.progress import ProgressCallback
from polaris_relay.model.api import Declaration, Milestone, ObjectStatus, UploadPlan
from polaris_relay.model.errors import ConflictError, NotFoundError, PolarisError, UploadRequiredError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.submissions import Wait, WaitUpdate
from polaris_relay.runtime.tasks import TaskSet

logger = logging.getLogger(__name__)

_MAX_CONCURRENT_UPLOADS = 12
"""Of each UploadClass. Further objects are not declared yet, so that the started ones finish first."""
_MIN_GRACE_S = 0.5
"""The ledgers have this long to learn of an upload before the client declares again. It then doubles."""
_MAX_GRACE_S = 4.0
_SLOW_WAIT_S = 30.0
"""After waiting this long for a milestone, the client logs the summit's reason, for one object at a time."""
_EXPLANATION_TIMEOUT_S = 1.0

Redeclaration = Callable[[SubmissionHandle, str], Awaitable[SubmissionHandle]]
"""Declares again, first at the named ledger, and returns the new handle."""


def _is_fresh(exposure: Exposure, deadline_s: float) -> bool:
    return time.time() - exposure.readout_time < deadline_s


class Deliveries:
    def __init__(self, connections: ConnectionPool, journal: IngestJournal, summit: Summit) -> None:
        self._connections = connections
        self._journal = journal
        self._summit = summit
        self._scheduler = UploadScheduler()
        self._credits = {item: asyncio.Semaphore(_MAX_CONCURRENT_UPLOADS) for item in UploadClass}
        self._start_credits: WeakValueDictionary[tuple[str | None, bool], asyncio.Semaphore] = (
            WeakValueDictionary()
        )
        self._sessions = WaitSessions(summit)
        self._guard = UploadGuard(connections, self._wait_until_saved, self._get_status)
        self._warning_time = -math.inf
        self._tasks = TaskSet()

    async def finish_watches(self) -> None:
        await self._guard.close()

    async def close(self) -> None:
        await self._sessions.close()
        await self._tasks.close()

    @contextlib.asynccontextmanager
    async def take_start_credit(self, instrument: str | None, readout_time: float) -> AsyncIterator[None]:
        """Bound the images whose headers are read ahead of their upload, which would starve the uploads.

        Each instrument has credits for its fresh images, and others for its late ones.
        """
        deadline = readout_time + self._connections.get_config().get_deadline_s(instrument)
        for is_fresh in (True, False) if time.time() < deadline else (False,):
            credits = asyncio.Semaphore(2 * _MAX_CONCURRENT_UPLOADS)
            async with self._start_credits.setdefault((instrument, is_fresh), credits):
                if not is_fresh or time.time() < deadline:
                    yield
                    return

    def open_uploader(
        self, declaration: Declaration, paths: Mapping[str, Path], on_progress: ProgressCallback | None = None
    ) -> contextlib.closing[FileUploader]:
        key, exposure = declaration.object_key, declaration.exposure
        deadline_s = self._connections.get_config().get_deadline_s(exposure.instrument)

        def get_upload_class() -> UploadClass:
            if key.kind is not ObjectKind.IMAGE:
                return UploadClass.BULK
            if not exposure.is_science:
                return UploadClass.CALIBRATION
            return UploadClass.FRESH if _is_fresh(exposure, deadline_s) else UploadClass.BULK

        uploader = FileUploader(
            self._connections,
            self._scheduler,
            get_upload_class,
            key,
            exposure.readout_time,
            paths,
            on_progress,
            self._guard.watch_upload,
        )
        uploader.require_digests({file.name: file.digest for file in declaration.files if file.digest})
        return contextlib.closing(uploader)

    async def record_declaration(self, declaration: Declaration) -> None:
        if declaration.object_key.kind is ObjectKind.IMAGE and declaration.exposure.key is None:
            await self._journal.run_write(partial(self._journal.record_declaration, declaration))

    async def upload_files(
        self, declaration: Declaration, uploader: FileUploader, first_ledger: str | None = None
    ) -> SubmissionHandle:
        """Declare, and upload what the summit lacks. The journal's sync overlaps the uploads."""
        async with self._credits[uploader.get_upload_class()]:
            plan = await self._summit.request_plan(declaration, first_ledger)
            await uploader.check_plan(plan)
            declaration = replace(declaration, submission_id=plan.submission_id, is_single_host=False)
            recording = asyncio.create_task(self.record_declaration(declaration))
            try:
                await uploader.upload_files(plan.uploads)
            finally:
                await recording
        files = tuple(sorted(uploader.list_file_keys()))
        return SubmissionHandle(declaration.object_key, plan.submission_id, declaration, files)

    async def declare_again(
        self, handle: SubmissionHandle, ledger: str | None
    ) -> tuple[SubmissionHandle, UploadPlan]:
        """Raises ConflictError if the summit has other bytes than those of `handle`."""
        if (declaration := handle.declaration) is None:
            raise NotFoundError(f"{handle.object_key} has no submission {handle.submission_id.hex()}")
        if declaration.exposure.key is not None and handle.files:  # The caller may have dropped some.
            names = {file.name for file in handle.files}
            declaration = replace(
                declaration, files=[file for file in declaration.files if file.name in names]
            )
        plan = await self._summit.request_plan(declaration, ledger)
        stored = {upload.name: upload.stored for upload in plan.uploads if upload.stored}
        if names := {file.name for file in handle.files if stored.get(file.name, file).digest != file.digest}:
            raise ConflictError(f"{handle.object_key} already has a file {min(names)!r} with other bytes")
        return replace(handle, submission_id=plan.submission_id), plan

    async def wait_for_handle(
        self, handle: SubmissionHandle, milestone: Milestone, retries: Retries, *, is_per_file: bool = False
    ) -> tuple[SubmissionHandle, WaitUpdate]:
        """Uploads nothing. Raises UploadRequiredError if the summit lacks a file of `handle`."""
        earlier_names: set[str] = set()

        async def check_files(handle: SubmissionHandle, ledger: str) -> SubmissionHandle:
            nonlocal earlier_names
            handle, plan = await self.declare_again(handle, ledger)
            names = {item.name for item in plan.uploads if item.is_needed} & {
                file.name for file in handle.files
            }
            # A ledger that has just reopened the submission has not asked its relays yet.
            lacking_names, earlier_names = sorted(names & earlier_names), names
            if lacking_names:
                message = (
                    f"the summit lacks the file {lacking_names[0]!r} of {handle.object_key}: upload it again"
                )
                raise UploadRequiredError(message, tuple(lacking_names))
            return handle

        return await self.wait_for_milestone(handle, milestone, retries, check_files, is_per_file=is_per_file)

    async def wait_for_milestone(
        self,
        handle: SubmissionHandle,
        milestone: Milestone,
        retries: Retries,
        redeclare: Redeclaration,
        *,
        is_per_file: bool = False,
    ) -> tuple[SubmissionHandle, WaitUpdate]:
        key, declaration, grace_s = handle.object_key, handle.declaration, _MIN_GRACE_S
        is_keyed = declaration is not None and declaration.exposure.key is not None
        declared_names = [file.name for file in declaration.files] if declaration and not is_keyed else []

        async def explain_wait() -> str:
            reason = self._sessions.find_failure() or await self._fetch_waiting_reason(key)
            return f"not {milestone} yet{f': {reason}' if reason else ''}"

        async def warn_of_slow_wait() -> None:
            if time.monotonic() >= self._warning_time + _SLOW_WAIT_S:
                self._warning_time = time.monotonic()
                logger.warning("%s is %s", key, await explain_wait(), extra={"image_id": key.object_id})

        is_saved = milestone is Milestone.SAVED
        warning = asyncio.get_running_loop().call_later(
            _SLOW_WAIT_S, lambda: self._tasks.start_task(warn_of_slow_wait())
        )
        try:
            while True:
                files = tuple((file.name, file.digest) for file in handle.files)
                wait = Wait(key, handle.submission_id, milestone, files, is_per_file, not is_per_file)
                retries.explain_wait = explain_wait
                with self._guard.share_wait(key) if is_saved else contextlib.nullcontext():
                    outcome = await self._sessions.wait_for_update(
                        wait, declared_names, grace_s, retries.failure_timeout_s
                    )
                if isinstance(outcome, WaitUpdate):
                    self._guard.record_saved(key, outcome.files if is_saved else ())
                    return handle, outcome
                handle = await retries.retry_operation(partial(redeclare, handle, outcome))
                grace_s = min(2 * grace_s, _MAX_GRACE_S)
        finally:
            warning.cancel()

    async def _get_status(self, key: ObjectKey) -> ObjectStatus:
        return await self._summit.request_json(Request("GET", f"/v1/objects/{key}"), ObjectStatus)

    async def _fetch_waiting_reason(self, key: ObjectKey) -> str | None:
        with contextlib.suppress(PolarisError, TimeoutError):
            return (await asyncio.wait_for(self._get_status(key), _EXPLANATION_TIMEOUT_S)).waiting_reason
        return None

    async def _wait_until_saved(self, key: ObjectKey, uploader: FileUploader) -> None:
        files = tuple((file.name, file.digest) for file in uploader.list_file_keys())
        wait = Wait(key, uploader.submission_id, Milestone.SAVED, files)
        await self._sessions.wait_for_update(wait, (), math.inf, None)
