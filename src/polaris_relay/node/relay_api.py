"""HTTP routes of a relay: uploads from the camera and downloads for operators."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Collection
from functools import partial

from aiohttp import StreamReader, web

from polaris_relay.custody.relay.slow_uploads import SlowUploadTracker
from polaris_relay.ledger.ingest.tickets import Ticket, decode_ticket
from polaris_relay.model.api import DIGEST_HEADER, TICKET_HEADER
from polaris_relay.model.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PolarisError,
    RetryableError,
    StorageFullError,
)
from polaris_relay.model.identifiers import DIGEST_BYTES, MAX_FILE_BYTES, FileKey, ObjectKey, parse_digest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.node.http_server import (
    OBJECT_KIND_PATTERN,
    get_object_key,
    get_principal,
    get_query_number,
    require_role,
)
from polaris_relay.node.object_access import FileAuthorizer
from polaris_relay.node.relay_driver import RelayDriver
from polaris_relay.node.upload_service import UploadService
from polaris_relay.node.upload_stream import STALL_TIMEOUT_S, UploadStreamServer, compute_upload_memory
from polaris_relay.protocol.upload_messages import UPLOAD_PART_BYTES, UPLOAD_STREAM_PATH, FileStart
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.runtime.framing import Buffer
from polaris_relay.security.credentials import CredentialRole
from polaris_relay.storage.file_store import FileStore


class _WriteTracker:
    """Counts an upload as active until it is closed, except while the relay waits for the camera's bytes."""

    def __init__(self, uploads: SlowUploadTracker, tickets: Collection[Ticket], start_time: float) -> None:
        self._uploads, self._tickets, self._start_time = uploads, tickets, start_time
        self._start_writes()

    async def iterate_parts(self, parts: AsyncIterator[Buffer]) -> AsyncIterator[Buffer]:
        self.close()
        async for part in parts:
            self._start_writes()
            yield part
            self.close()
        self._start_writes()

    def close(self) -> None:
        while self._write_ids:
            self._uploads.finish_write(self._write_ids.pop(), time.monotonic())

    def _start_writes(self) -> None:
        self._write_ids = [
            self._uploads.start_write(ticket.object_key, ticket.exposure, self._start_time - ticket.age_s)
            for ticket in self._tickets
        ]


class RelayApi:
    """Also the UploadSink of its upload streams."""

    def __init__(self, driver: RelayDriver, store: FileStore, authorizer: FileAuthorizer) -> None:
        self._authorizer = authorizer
        self._driver = driver
        self._store = store
        self._upload_streams = UploadStreamServer(self, store.memory)

    async def close(self) -> None:
        await self._upload_streams.close()

    def list_routes(self) -> list[web.RouteDef]:
        routes = [
            web.get(
                f"/v1/files/{OBJECT_KIND_PATTERN}/{{id}}/{{name:[^/]+}}",
                require_role(self._get_file, CredentialRole.READER),
            )
        ]
        if self._driver.uploads is not None:
            routes += [
                web.put("/v1/files", require_role(self._put_file, CredentialRole.INGEST)),
                web.get(
                    UPLOAD_STREAM_PATH, require_role(self._upload_streams.offer_stream, CredentialRole.INGEST)
                ),
                web.post(
                    UPLOAD_STREAM_PATH, require_role(self._upload_streams.start_stream, CredentialRole.INGEST)
                ),
            ]
        return routes

    async def _put_file(self, request: web.Request) -> web.Response:
        if (size := request.content_length) is None:
            raise web.HTTPLengthRequired(text="an upload needs a Content-Length header")
        if size > MAX_FILE_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_FILE_BYTES, size)
        digest = parse_digest(request.headers.get(DIGEST_HEADER, "")).hex()
        start = FileStart(request.headers.get(TICKET_HEADER, ""), size, digest)
        async with self._store.memory.reserve_transfer(compute_upload_memory(size)):
            await self.store_file(start, _read_parts(request.content, size), lambda: start.digest)
        return web.Response(status=204)

    async def store_file(
        self, start: FileStart, parts: AsyncIterator[Buffer], get_digest: Callable[[], str]
    ) -> None:
        ticket, start_time, uploads = decode_ticket(start.ticket), time.monotonic(), self._get_uploads()
        file = FileKey(ticket.object_key, ticket.name, start.size, bytes(DIGEST_BYTES))
        if start.digest:
            file = _identify_file(ticket, start.size, start.digest)
        log_writes = []

        def log_upload() -> FileKey:
            nonlocal file
            file = _identify_file(ticket, start.size, get_digest())
            log_writes.append(uploads.log_upload(ticket.submission_id, file))
            return file

        try:
            with contextlib.closing(_WriteTracker(self._driver.slow_uploads, [ticket], start_time)) as writes:
                listener = partial(
                    self._forward_upload, {(ticket.object_key, ticket.name): ticket}, start_time
                )
                await self._store.write_file(file, writes.iterate_parts(parts), log_upload, listener)
        except (ConnectionError, TimeoutError) as error:
            raise RetryableError(f"the upload of {file} was interrupted") from error
        except RetryableError as error:
            self._finish_upload(ticket, file, start_time, error)
            raise
        self._finish_upload(ticket, file, start_time, None)
        await asyncio.shield(log_writes[0])

    async def store_batch(self, files: list[tuple[FileStart, Buffer]]) -> list[PolarisError | None]:
        start_time, uploads = time.monotonic(), self._get_uploads()
        errors: list[PolarisError | None] = [None] * len(files)
        accepted: dict[int, tuple[Ticket, FileKey]] = {}
        for index, (start, _) in enumerate(files):
            try:
                ticket = decode_ticket(start.ticket)
                accepted[index] = ticket, _identify_file(ticket, start.size, start.digest)
            except PolarisError as error:
                errors[index] = error
        log_writes = {uploads.log_upload(ticket.submission_id, file) for ticket, file in accepted.values()}
        tickets_by_name = {(ticket.object_key, ticket.name): ticket for ticket, _ in accepted.values()}
        tickets = {ticket.object_key: ticket for ticket, _ in accepted.values()}.values()
        with contextlib.closing(_WriteTracker(self._driver.slow_uploads, tickets, start_time)):
            outcomes = await self._store.write_files(
                [(file, files[index][1]) for index, (_, file) in accepted.items()],
                partial(self._forward_upload, tickets_by_name, start_time),
            )
        for (index, (ticket, file)), outcome in zip(accepted.items(), outcomes, strict=True):
            errors[index] = outcome
            self._finish_upload(ticket, file, start_time, outcome)
        for log_write in log_writes:
            await asyncio.shield(log_write)
        return errors

    def _get_uploads(self) -> UploadService:
        assert self._driver.uploads is not None
        return self._driver.uploads

    def _forward_upload(
        self, tickets: dict[tuple[ObjectKey, str], Ticket], start_time: float, file: FileKey, blocks: RangeSet
    ) -> None:
        ticket = tickets[file.object_key, file.name]
        forwarding, readout = ticket.create_forwarding(file), start_time - ticket.age_s
        self._driver.forward_upload(file, blocks, forwarding, ticket.urgency, readout)

    def _finish_upload(
        self, ticket: Ticket, file: FileKey, start_time: float, error: PolarisError | None
    ) -> None:
        if error is None:
            self._get_uploads().report_upload(ticket.submission_id, file)
            forwarding, readout = ticket.create_forwarding(file), start_time - ticket.age_s
            self._driver.handle_file_ingested(file, forwarding, ticket.urgency, readout)
        elif isinstance(error, RetryableError):
            self._get_uploads().record_write_error(file, lacks_space=isinstance(error, StorageFullError))

    async def _get_file(self, request: web.Request) -> web.StreamResponse:
        size = int(get_query_number(request, "size", MAX_FILE_BYTES) or 0)
        digest = parse_digest(request.query.get("digest", ""))
        file = FileKey(get_object_key(request), request.match_info["name"], size, digest)
        # Checked first, so that the reply does not show whether this relay holds a hidden file.
        if not await self._authorizer.check_file(get_principal(request), file):
            raise NotFoundError(f"this relay does not hold {file}")
        if (path := await self._store.get_path(file)) is not None:
            with contextlib.suppress(FileNotFoundError):  # The file may have just been released.
                # web.FileResponse is unsuitable: it serves a sibling NAME.gz in place of NAME.
                return web.Response(body=path.open("rb"), content_type="application/octet-stream")
        if self._driver.object_store is not None and "local" not in request.query:
            return await self._driver.object_store.send_file(request, file)
        raise NotFoundError(f"this relay does not hold {file}")


def _identify_file(ticket: Ticket, size: int, digest: str) -> FileKey:
    file = FileKey(ticket.object_key, ticket.name, size, parse_digest(digest))
    if ticket.digest not in (None, file.digest):
        raise ConflictError(f"{file} is already stored with other bytes: digest={file.digest.hex()}")
    return file


async def _read_parts(body: StreamReader, size: int) -> AsyncIterator[Buffer]:
    """Yield `body` in the parts that an upload stream would carry."""
    for offset in range(0, size, UPLOAD_PART_BYTES):
        part = unfilled = allocate_buffer(min(size - offset, UPLOAD_PART_BYTES))
        while unfilled:
            async with asyncio.timeout(STALL_TIMEOUT_S):
                data = await body.read(len(unfilled))
            if not data:
                raise InvalidInputError(f"the body is shorter than its Content-Length: size={size}")
            unfilled[: len(data)] = data
            unfilled = unfilled[len(data) :]
        yield part
