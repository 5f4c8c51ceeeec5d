"""The HTTP route of a ledger for `polaris attest` (docs/commit.md)."""

import logging

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.attestation import ATTESTATION_PATH, AttestationReply
from polaris_relay.node.http_server import require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.runtime.http import create_json_response

logger = logging.getLogger(__name__)


def create_attestation_route(driver: LedgerDriver) -> web.RouteDef:
    def attest_disks(core: LedgerCore, now: float) -> AttestationReply:
        awaited_sites = core.publisher.attest_disks()
        logger.warning("an operator has attested this ledger's disks: awaited_sites=%s", awaited_sites)
        return AttestationReply(awaited_sites)

    async def handle_request(request: web.Request) -> web.Response:
        return create_json_response(await driver.call_core(attest_disks))

    return web.post(ATTESTATION_PATH, require_role(handle_request))
