"""HTTP routes of a relay: uploads from the camera and downloads for operators."""

import asyncio
import time
from collections.abc import AsyncIterator

from aiohttp import StreamReader, web

from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import DIGEST_HEADER, TICKET_HEADER
from polaris_relay.model.credentials import CredentialRole
from polaris_relay.model.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RetryableError,
    StorageFullError,
)
from polaris_relay.model.identifiers import MAX_FILE_BYTES, FileKey, parse_digest
from polaris_relay.model.upload_messages import UPLOAD_PART_BYTES, UPLOAD_STREAM_PATH, FileStart
from polaris_relay.node.http_server import OBJECT_KIND_PATTERN, get_object_key, get_query_number, require_role
from polaris_relay.node.relay_driver import RelayDriver
from polaris_relay.node.upload_stream import STALL_TIMEOUT_S, UploadStreamServer, compute_upload_memory
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.runtime.framing import Buffer
from polaris_relay.storage.file_store import FileStore


class RelayApi:
    def __init__(self, driver: RelayDriver, store: FileStore) -> None:
        self._driver = driver
        self._store = store
        self._upload_streams = UploadStreamServer(self._store_file, store.memory)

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
        start = FileStart(
            request.headers.get(TICKET_HEADER, ""), size, request.headers.get(DIGEST_HEADER, "")
        )
        async with self._store.memory.reserve_transfer(compute_upload_memory(size)):
            await self._store_file(start, _read_parts(request.content, size))
        return web.Response(status=204)

    async def _store_file(self, start: FileStart, parts: AsyncIterator[Buffer]) -> None:
        ticket = decode_ticket(start.ticket)
        readout = time.monotonic() - ticket.age_s
        file = FileKey(ticket.object_key, ticket.name, start.size, parse_digest(start.digest))
        if ticket.digest not in (None, file.digest):
            raise ConflictError(f"{file} is already stored with other bytes: digest={file.digest.hex()}")
        uploads = self._driver.uploads
        assert uploads is not None
        log_write = uploads.log_upload(ticket.submission_id, file)
        try:
            await self._store.write_file(file, parts)
        except (ConnectionError, TimeoutError) as error:
            raise RetryableError(f"the upload of {file} was interrupted") from error
        except RetryableError as error:
            if not isinstance(error, StorageFullError):
                uploads.record_write_error(file)
            raise
        uploads.report_upload(ticket.submission_id, file)
        self._driver.handle_file_ingested(file, ticket.create_forwarding(file), ticket.urgency, readout)
        await asyncio.shield(log_write)

    async def _get_file(self, request: web.Request) -> web.StreamResponse:
        size = int(get_query_number(request, "size", MAX_FILE_BYTES) or 0)
        digest = parse_digest(request.query.get("digest", ""))
        file = FileKey(get_object_key(request), request.match_info["name"], size, digest)
        if (path := await self._store.get_path(file)) is None:
            if self._driver.object_store is not None and "local" not in request.query:
                return await self._driver.object_store.send_file(request, file)
            raise NotFoundError(f"this relay does not hold {file}")
        # web.FileResponse is unsuitable: it serves a sibling NAME.gz in place of NAME.
        return web.Response(body=path.open("rb"), content_type="application/octet-stream")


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
