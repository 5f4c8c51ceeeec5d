"""The HTTP routes of a ledger for `polaris attest` (docs/commit.md)."""

import logging
from collections.abc import Callable

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.attestation import ATTESTATION_PATH, NEW_IDS_PATH, AttestationReply
from polaris_relay.node.http_server import require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.runtime.http import create_json_response

logger = logging.getLogger(__name__)


def _attest_disks(core: LedgerCore, now: float) -> AttestationReply:
    awaited_sites = core.publisher.attest_disks()
    logger.warning("an operator has attested this ledger's disks: awaited_sites=%s", awaited_sites)
    return AttestationReply(awaited_sites)


def _attest_new_ids(core: LedgerCore, now: float) -> AttestationReply:
    core.publisher.attest_new_ids()
    logger.warning("an operator has attested that the IDs of new images are unused")
    return AttestationReply([])


def list_attestation_routes(driver: LedgerDriver) -> list[web.RouteDef]:
    def create_route(path: str, attest: Callable[[LedgerCore, float], AttestationReply]) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            return create_json_response(await driver.call_core(attest))

        return web.post(path, require_role(handle_request))

    return [create_route(ATTESTATION_PATH, _attest_disks), create_route(NEW_IDS_PATH, _attest_new_ids)]
