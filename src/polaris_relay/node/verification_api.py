"""The routes of `polaris verify` on a ledger."""

import asyncio
import contextlib
import socket

from aiohttp import web

from polaris_relay.ledger import status as ledger_status
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.verification import Verification
from polaris_relay.model.api import VerifyProblem, VerifyProgress, VerifyReport, VerifyRequest
from polaris_relay.node.http_server import read_json_body, require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.request_pacing import RequestPacer
from polaris_relay.runtime.http import create_json_response
from polaris_relay.transport.sockets import set_tcp_option

_DISCONNECTION_CHECK_INTERVAL_S = 0.5
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 20, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 4}
"""A client whose host has lost power closes no connection. These end it after a minute."""
_THREAD_SHARE = 0.5


class VerificationApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._pacer = RequestPacer(driver, "verifications", _THREAD_SHARE)
        self._total_counts: dict[Verification, int] = {}
        """Of the running verifications."""

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/verify", require_role(self._verify_site)),
            web.get("/v1/verify", require_role(self._get_progress)),
        ]

    async def _verify_site(self, request: web.Request) -> web.Response:
        verify_request = await read_json_body(request, VerifyRequest)
        if connection := request.get_extra_info("socket"):
            with contextlib.suppress(OSError):  # The connection may be closed already.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name, value in _KEEPALIVE_OPTIONS.items():
                set_tcp_option(connection, name, value)
        loop = asyncio.get_running_loop()
        reports: asyncio.Queue[VerifyReport] = asyncio.Queue()

        def start_verification(core: LedgerCore, now: float) -> tuple[Verification, int]:
            def send_report(verification: Verification, now: float) -> None:
                # Every replica gets the operator's request, so the repair survives a takeover.
                core.acquirer.request_repairs(sequences)
                if not core.inventories.reachable_sites:
                    # Without a peer's inventory, this site cannot tell which manifests it lacks.
                    verification.report.problems.append(VerifyProblem("site/every other", "unreachable"))
                loop.call_soon_threadsafe(reports.put_nowait, verification.report)

            sequences = ledger_status.select_for_verification(core, verify_request)
            if verify_request.batches_only:
                return core.verifier.start_batch_verification(sequences, send_report), len(sequences)
            return core.verifier.start_verification(sequences, send_report, now), len(sequences)

        verification, total_count = await self._driver.call_core(start_verification)
        self._total_counts[verification] = total_count
        try:
            report = None
            while report is None and request.transport is not None:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_DISCONNECTION_CHECK_INTERVAL_S):
                        report = await reports.get()
            if report is None:
                raise ConnectionResetError("the client has disconnected")
            report.problems += await self._pacer.run_in_slices(
                lambda core: ledger_status.list_partial_images(core, verify_request)
            )
            return create_json_response(report)
        finally:
            self._driver.post_event(lambda core, now: verification.cancel())
            del self._total_counts[verification]

    async def _get_progress(self, request: web.Request) -> web.Response:
        finished_count = sum(verification.finished_count for verification in self._total_counts)
        return create_json_response(VerifyProgress(finished_count, sum(self._total_counts.values())))
