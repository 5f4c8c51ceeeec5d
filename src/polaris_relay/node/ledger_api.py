"""HTTP routes of a ledger. docs/http-api.md describes them."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable

from aiohttp import web

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger import status as ledger_status
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.ingest.waits import Session
from polaris_relay.model.api import (
    Abandonment,
    Declaration,
    Milestone,
    PipelineActivation,
    SiteStatus,
    SummitIdentity,
)
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.submissions import MAX_WAIT_S, WAITS_PATH, WaitReply, WaitRequest, WaitState
from polaris_relay.node.http_server import (
    OBJECT_KIND_PATTERN,
    get_object_key,
    get_query_number,
    read_json_body,
    require_role,
)
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.ledger_listing import LedgerLister
from polaris_relay.runtime.http import create_json_response
from polaris_relay.security.credentials import CredentialRole

_REPLICATION_TIMEOUT_S = 2.0
DEFAULT_LIST_LIMIT = 1000
_MANIFEST_SYNC_TIMEOUT_S = 2.0
MAX_LIST_LIMIT = 10_000


def _require_ingest(core: LedgerCore) -> IngestCore:
    if core.ingest is None:
        raise InvalidInputError(
            f"this route is served by the source site's ledger, not by {core.context.site}"
        )
    return core.ingest


def _check_listing_complete(core: LedgerCore, offered: SequenceSet) -> None:
    """Raise RetryableError if `core` lacks a manifest in `offered`, or the summit may hold unknown images."""
    summit_site = core.context.config.get_site(SiteRole.SOURCE)
    if summit_site not in (core.context.site, *core.inventories.reachable_sites):
        raise RetryableError(f"the listing may be incomplete: site {summit_site} is unreachable")
    if unknown := offered - core.manifests.sequences:
        raise RetryableError(f"the listing is incomplete: unknown_manifest_count={len(unknown)}")


class LedgerApi:
    def __init__(
        self, driver: LedgerDriver, lister: LedgerLister, collect_status: Callable[[], Awaitable[SiteStatus]]
    ) -> None:
        self._driver = driver
        self._lister = lister
        self._collect_status = collect_status

    def list_routes(self) -> list[web.RouteDef]:
        ingest, objects_path = CredentialRole.INGEST, f"/v1/objects/{OBJECT_KIND_PATTERN}"
        return [
            web.get("/v1/incarnation", require_role(self._get_incarnation, ingest)),
            web.post("/v1/declarations", require_role(self._declare_object, ingest)),
            web.post(WAITS_PATH, require_role(self._wait_for_submissions, ingest)),
            web.post("/v1/reference-predictions", require_role(self._predict_reference, ingest)),
            web.post("/v1/objects/image/{id}/abandonment", require_role(self._abandon_files, ingest)),
            web.get(objects_path + "/{id}", require_role(self._get_object, ingest, CredentialRole.READER)),
            web.get(objects_path, require_role(self._list_objects, CredentialRole.GATEWAY)),
            web.get("/v1/status", require_role(self._get_status)),
            web.get("/v1/outages", require_role(self._list_outages)),
            web.put("/v1/pipeline", require_role(self._activate_pipeline)),
        ]

    async def _get_incarnation(self, request: web.Request) -> web.Response:
        incarnation = await self._driver.call_core(lambda core, now: core.publisher.issue_token(now))
        return create_json_response(SummitIdentity(incarnation, time.monotonic()))

    async def _declare_object(self, request: web.Request) -> web.Response:
        declaration = await read_json_body(request, Declaration)
        plan = await self._driver.call_core(
            lambda core, now: _require_ingest(core).declare_object(declaration, now), is_write=True
        )
        return create_json_response(plan)

    async def _wait_for_submissions(self, request: web.Request) -> web.Response:
        body = await read_json_body(request, WaitRequest)
        session_id, loop, has_changes = (
            body.session_id or secrets.token_hex(),
            asyncio.get_running_loop(),
            asyncio.Event(),
        )

        def update_session(core: LedgerCore, now: float) -> Session:
            session = _require_ingest(core).waits.update_session(session_id, body, now)
            if body.timeout_s is not None:
                session.notify = lambda: loop.call_soon_threadsafe(has_changes.set)
                if session.changed:
                    session.notify()
            return session

        def take_updates(core: LedgerCore, now: float) -> None:
            waits = _require_ingest(core).waits
            for number, wait, update in waits.take_updates(session, now):
                reply.updates[number] = update
                if wait.includes_status and update.state is WaitState.REACHED:
                    update.status = ledger_status.get_object_status(core, wait.object_key, now)
            reply.poll_count = session.poll_count
            if body.session_id is None:
                waits.close_session(session)

        session = await self._driver.call_core(update_session)
        reply = WaitReply(session.start_time, 0, {})
        if body.timeout_s is not None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(has_changes.wait(), body.timeout_s)
            await self._driver.call_core(take_updates)
        return create_json_response(reply)

    async def _predict_reference(self, request: web.Request) -> web.Response:
        declaration = await read_json_body(request, Declaration)
        reference = await self._driver.call_core(
            lambda core, now: _require_ingest(core).predict_reference(declaration, now)
        )
        entries = reference.entries if reference else ()
        return create_json_response({entry.file.name: entry.detector for entry in entries if entry.detector})

    async def _abandon_files(self, request: web.Request) -> web.Response:
        key = ObjectKey(ObjectKind.IMAGE, request.match_info["id"])
        abandonment = await read_json_body(request, Abandonment)

        def abandon_files(core: LedgerCore, now: float) -> set[str]:
            """Return the names that were lost before. Those of a new manifest would need a new search."""
            ingest = _require_ingest(core)
            lost_files = ingest.find_abandonable_files(core.contents.get_contents(key))
            ingest.abandon_files(key, abandonment, now)
            return {file.name for file in lost_files}

        lost_names = await self._driver.call_core(abandon_files, is_write=True)
        status = await self._driver.call_core(
            lambda core, now: ledger_status.get_object_status(core, key, now)
        )
        status.lost_files = sorted(lost_names.difference(status.abandoned_files).union(status.lost_files))
        return create_json_response(status)

    async def _get_object(self, request: web.Request) -> web.Response:
        key, timeout_s = get_object_key(request), get_query_number(request, "timeout_s", MAX_WAIT_S)
        if (wait := request.query.get("wait")) is not None:
            if wait not in list(Milestone):
                raise InvalidInputError(f"invalid wait={wait[:40]!r}: expected one of {', '.join(Milestone)}")
            if "compares_digests" not in request.query:
                raise InvalidInputError(
                    f"a wait that names only {key} may describe another exposure: post the "
                    f"plan's submission_id to {WAITS_PATH}, and compare the digests of the reply"
                )
            await self._driver.wait_until(
                lambda core: core.milestones.has_reached(key, Milestone(wait)),
                MAX_WAIT_S if timeout_s is None else timeout_s,
            )
        requires_complete = "requires_complete" in request.query
        status = await self._driver.call_core(
            lambda core, now: ledger_status.get_object_status(
                core, key, now, requires_complete=requires_complete
            )
        )
        if wait is not None and status.abandoned_files:  # The caller may have uploaded one of them since.
            raise InvalidInputError(
                f"{key} has abandoned files, so a wait must name its submission: upgrade the client, "
                f"or post the wait to {WAITS_PATH}"
            )
        # A client of release 0.6.0 then accepts the milestones only for files that it has compared.
        status.has_other_exposures |= wait is not None
        return create_json_response(status)

    async def _list_objects(self, request: web.Request) -> web.StreamResponse:
        kind = ObjectKind(request.match_info["kind"])
        since, until = get_query_number(request, "since"), get_query_number(request, "until")
        limit = int(get_query_number(request, "limit", MAX_LIST_LIMIT) or DEFAULT_LIST_LIMIT)
        if "requires_complete" in request.query:
            offered = await self._driver.call_core(lambda core, now: core.offers.find_unknown_manifests())
            await self._driver.wait_until(
                lambda core: not offered - core.manifests.sequences, _MANIFEST_SYNC_TIMEOUT_S
            )
            await self._driver.call_core(lambda core, now: _check_listing_complete(core, offered))
        return await self._lister.list_objects(request, kind, since, until, limit)

    async def _get_status(self, request: web.Request) -> web.Response:
        return create_json_response(await self._collect_status())

    async def _list_outages(self, request: web.Request) -> web.Response:
        return create_json_response(
            await self._driver.call_core(lambda core, now: core.outages.list_outages())
        )

    async def _activate_pipeline(self, request: web.Request) -> web.Response:
        activation = await read_json_body(request, PipelineActivation)
        await self._driver.call_core(
            lambda core, now: _require_ingest(core).activations.activate_pipeline(activation.pipeline_id),
            is_write=True,
        )

        def is_replicated(core: LedgerCore) -> bool:
            return _require_ingest(core).activations.is_replicated

        await self._driver.wait_until(is_replicated, _REPLICATION_TIMEOUT_S)
        if not await self._driver.call_core(lambda core, now: is_replicated(core)):
            raise RetryableError(
                "the summit's other ledgers or a processing site have not confirmed the activation"
            )
        return create_json_response(activation)
