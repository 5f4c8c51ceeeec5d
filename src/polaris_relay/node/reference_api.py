"""HTTP routes of a ledger that retire a reference, and reprocess or withdraw an image (docs/http-api.md)."""

from collections.abc import Generator

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.listing_completeness import check_catalog_complete
from polaris_relay.ledger.status import raise_unknown_object
from polaris_relay.ledger.supplements.sealing import SupplementSealer
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.retirement import RetirementReply
from polaris_relay.model.supplements import ReprocessReply, ReprocessRequest, WithdrawalRequest
from polaris_relay.node.http_server import read_json_body, require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.request_pacing import RequestPacer
from polaris_relay.runtime.http import create_json_response

_THREAD_SHARE = 0.5


class ReferenceApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._pacer = RequestPacer(driver, "retirements", _THREAD_SHARE)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/objects/reference/{id}/retirement", require_role(self._retire_reference)),
            web.post("/v1/objects/image/{id}/supplements", require_role(self._reprocess_image)),
            web.post("/v1/objects/image/{id}/withdrawals", require_role(self._withdraw_image)),
        ]

    async def _retire_reference(self, request: web.Request) -> web.Response:
        key = ObjectKey(ObjectKind.REFERENCE, request.match_info["id"])

        def retire_reference(core: LedgerCore, now: float) -> Generator[None, None, RetirementReply]:
            if not core.manifests.list_sequences(key):
                raise_unknown_object(core, key, requires_complete=True)
            return core.retire_reference(key.object_id)

        work = await self._driver.call_core(retire_reference, is_write=True)
        return create_json_response(await self._pacer.run_in_slices(lambda core: work))

    async def _reprocess_image(self, request: web.Request) -> web.Response:
        body, image_id = await read_json_body(request, ReprocessRequest), request.match_info["id"]
        reply = await self._driver.call_core(
            lambda core, now: _get_sealer(core, image_id).reprocess_image(image_id, body), is_write=True
        )
        return create_json_response(reply)

    async def _withdraw_image(self, request: web.Request) -> web.Response:
        body, image_id = await read_json_body(request, WithdrawalRequest), request.match_info["id"]

        def withdraw_image(core: LedgerCore, now: float) -> ReprocessReply:
            if core.publisher.has_old_peer:
                raise ConflictError(
                    "a node still runs release 0.6.0, which would lose the withdrawal: finish the upgrade"
                )
            return _get_sealer(core, image_id).withdraw_image(image_id, body)

        return create_json_response(await self._driver.call_core(withdraw_image, is_write=True))


def _get_sealer(core: LedgerCore, image_id: str) -> SupplementSealer:
    if core.supplements is None:
        raise InvalidInputError(
            f"this route is served by the ledgers of the processing sites, not by {core.context.site}"
        )
    if not core.manifests.list_sequences(key := ObjectKey(ObjectKind.IMAGE, image_id)):
        check_catalog_complete(core, str(key))
    return core.supplements
