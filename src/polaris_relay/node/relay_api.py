"""HTTP routes of a relay: uploads from the camera and downloads for operators."""

import asyncio
import time

from aiohttp import web

from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import DIGEST_HEADER, TICKET_HEADER
from polaris_relay.model.credentials import CredentialRole
from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError, StorageFullError
from polaris_relay.model.identifiers import MAX_FILE_BYTES, FileKey, parse_digest
from polaris_relay.node.http_server import OBJECT_KIND_PATTERN, get_object_key, get_query_number, require_role
from polaris_relay.node.relay_driver import RelayDriver
from polaris_relay.storage.file_store import FileStore


class RelayApi:
    def __init__(self, driver: RelayDriver, store: FileStore) -> None:
        self._driver = driver
        self._store = store

    def list_routes(self) -> list[web.RouteDef]:
        routes = [
            web.get(f"/v1/files/{OBJECT_KIND_PATTERN}/{{id}}/{{name:[^/]+}}", require_role(self._get_file))
        ]
        if self._driver.uploads is not None:
            routes.append(web.put("/v1/files", require_role(self._put_file, CredentialRole.INGEST)))
        return routes

    async def _put_file(self, request: web.Request) -> web.Response:
        ticket = decode_ticket(request.headers.get(TICKET_HEADER, ""))
        readout = time.monotonic() - ticket.age_s
        if (size := request.content_length) is None:
            raise web.HTTPLengthRequired(text="an upload needs a Content-Length header")
        if size > MAX_FILE_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_FILE_BYTES, size)
        file = FileKey(
            ticket.object_key, ticket.name, size, parse_digest(request.headers.get(DIGEST_HEADER, ""))
        )
        if ticket.digest not in (None, file.digest):
            raise ConflictError(f"{file} is already stored with other bytes: digest={file.digest.hex()}")
        uploads = self._driver.uploads
        assert uploads is not None
        log_write = uploads.log_upload(ticket.submission_id, file)
        try:
            await self._store.write_file(file, request.content.iter_any())
        except ConnectionError as error:
            raise RetryableError(f"the upload of {file} was interrupted") from error
        except RetryableError as error:
            if not isinstance(error, StorageFullError):
                uploads.record_write_error(file)
            raise
        uploads.report_upload(ticket.submission_id, file)
        self._driver.handle_file_ingested(file, ticket.create_forwarding(file), ticket.urgency, readout)
        await asyncio.shield(log_write)
        return web.Response(status=204)

    async def _get_file(self, request: web.Request) -> web.Response:
        size = int(get_query_number(request, "size", MAX_FILE_BYTES) or 0)
        digest = parse_digest(request.query.get("digest", ""))
        file = FileKey(get_object_key(request), request.match_info["name"], size, digest)
        if (path := await self._store.get_path(file)) is None:
            raise NotFoundError(f"this relay does not hold {file}")
        # web.FileResponse is unsuitable: it serves a sibling NAME.gz in place of NAME.
        return web.Response(body=path.open("rb"), content_type="application/octet-stream")
