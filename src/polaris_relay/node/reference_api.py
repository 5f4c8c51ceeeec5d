"""HTTP routes of a ledger that retire a reference and reprocess an image (docs/http-api.md)."""

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.status import check_bucket_restored
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.supplements import ReprocessReply, ReprocessRequest
from polaris_relay.node.http_server import read_json_body, require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.runtime.http import create_json_response


class ReferenceApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/objects/reference/{id}/retirement", require_role(self._retire_reference)),
            web.post("/v1/objects/image/{id}/supplements", require_role(self._reprocess_image)),
        ]

    async def _retire_reference(self, request: web.Request) -> web.Response:
        reference_id = request.match_info["id"]
        reply = await self._driver.call_core(
            lambda core, now: core.retire_reference(reference_id), is_write=True
        )
        return create_json_response(reply)

    async def _reprocess_image(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, ReprocessRequest)

        def reprocess_image(core: LedgerCore, now: float) -> ReprocessReply:
            if core.supplements is None:
                raise InvalidInputError(
                    f"this route is served by the ledgers of the processing sites, not by {core.context.site}"
                )
            check_bucket_restored(core, ObjectKey(ObjectKind.IMAGE, request.match_info["id"]))
            return core.supplements.reprocess_image(request.match_info["id"], body)

        return create_json_response(await self._driver.call_core(reprocess_image, is_write=True))
