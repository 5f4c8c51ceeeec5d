"""HTTP routes of a ledger. docs/http-api.md describes them."""

from collections.abc import Awaitable, Callable

from aiohttp import web

from polaris_relay.ledger import status as ledger_status
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.listing_completeness import (
    check_catalog_complete,
    check_listing_complete,
    has_summit_inventory,
    list_pending_exposures,
)
from polaris_relay.model.announcements import ANNOUNCEMENTS_PATH, Announcement
from polaris_relay.model.api import (
    MANIFEST_MERGES_PATH,
    Abandonment,
    Declaration,
    Milestone,
    PipelineActivation,
    SiteStatus,
)
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.submissions import MAX_WAIT_S, WAITS_PATH
from polaris_relay.node.edge_access import find_edge_site, find_withheld_images, get_gateway_name
from polaris_relay.node.http_server import (
    OBJECT_KIND_PATTERN,
    get_object_key,
    get_principal,
    get_query_number,
    read_json_body,
    require_role,
)
from polaris_relay.node.ingest_api import require_ingest
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.ledger_listing import LedgerLister
from polaris_relay.node.object_access import omit_private_alerts
from polaris_relay.node.status_service import StatusQuery, StatusService
from polaris_relay.protocol.gateway_messages import PENDING_IMAGES_PATH
from polaris_relay.runtime.http import create_json_response
from polaris_relay.security.credentials import CredentialRole, get_peer_identity

_REPLICATION_TIMEOUT_S = 2.0
DEFAULT_LIST_LIMIT = 1000
_MANIFEST_SYNC_TIMEOUT_S = 2.0
MAX_LIST_LIMIT = 10_000


class LedgerApi:
    def __init__(
        self, driver: LedgerDriver, lister: LedgerLister, collect_status: Callable[[], Awaitable[SiteStatus]]
    ) -> None:
        self._driver = driver
        self._lister = lister
        self._statuses = StatusService(driver)
        self._collect_status = collect_status

    def list_routes(self) -> list[web.RouteDef]:
        ingest, objects_path = CredentialRole.INGEST, f"/v1/objects/{OBJECT_KIND_PATTERN}"
        return [
            web.post(ANNOUNCEMENTS_PATH, require_role(self._announce_field, ingest)),
            web.post("/v1/reference-predictions", require_role(self._predict_reference, ingest)),
            web.post("/v1/objects/image/{id}/abandonment", require_role(self._abandon_files, ingest)),
            web.get(
                objects_path + "/{id}",
                require_role(self._get_object, ingest, CredentialRole.READER, CredentialRole.RELAY),
            ),
            web.get(objects_path, require_role(self._list_objects, CredentialRole.GATEWAY)),
            web.post(PENDING_IMAGES_PATH, require_role(self._list_pending_images, CredentialRole.GATEWAY)),
            web.get("/v1/status", require_role(self._get_status)),
            web.get(MANIFEST_MERGES_PATH, require_role(self._get_merge_ages, CredentialRole.READER)),
            web.get("/v1/outages", require_role(self._list_outages)),
            web.put("/v1/pipeline", require_role(self._activate_pipeline)),
        ]

    async def _announce_field(self, request: web.Request) -> web.Response:
        announcement = await read_json_body(request, Announcement)
        reply = await self._driver.call_core(
            lambda core, now: require_ingest(core).announcer.announce_field(announcement)
        )
        return create_json_response(reply)

    async def _predict_reference(self, request: web.Request) -> web.Response:
        declaration = await read_json_body(request, Declaration)
        reference = await self._driver.call_core(
            lambda core, now: require_ingest(core).predict_reference(declaration, now)
        )
        entries = reference.entries if reference else ()
        return create_json_response({entry.file.name: entry.detector for entry in entries if entry.detector})

    async def _abandon_files(self, request: web.Request) -> web.Response:
        key = ObjectKey(ObjectKind.IMAGE, request.match_info["id"])
        abandonment = await read_json_body(request, Abandonment)

        def abandon_files(core: LedgerCore, now: float) -> set[str]:
            """Return the names that were lost before. Those of a new manifest would need a new search."""
            ingest = require_ingest(core)
            lost_files = ingest.find_abandonable_files(core.contents.get_contents(key))
            ingest.abandon_files(key, abandonment, now)
            return {file.name for file in lost_files}

        lost_names = await self._driver.call_core(abandon_files, is_write=True)
        status = await self._driver.call_core(
            lambda core, now: omit_private_alerts(
                core.context.config, ledger_status.get_object_status(core, key, now)
            )
        )
        status.lost_files = sorted(lost_names.difference(status.abandoned_files).union(status.lost_files))
        return create_json_response(status)

    async def _get_object(self, request: web.Request) -> web.Response:
        key, wait = get_object_key(request), request.query.get("wait")
        if wait is not None and wait not in list(Milestone):
            raise InvalidInputError(f"invalid wait={wait[:40]!r}: expected one of {', '.join(Milestone)}")
        if wait is not None and "compares_digests" not in request.query:
            raise InvalidInputError(
                f"a wait that names only {key} may describe another exposure: post the "
                f"plan's submission_id to {WAITS_PATH}, and compare the digests of the reply"
            )
        timeout_s = get_query_number(request, "timeout_s", MAX_WAIT_S)
        query = StatusQuery(
            key,
            get_peer_identity(request.get_extra_info("peercert")).role,
            get_principal(request),
            requires_complete="requires_complete" in request.query,
        )
        if wait is None:
            status = await self._statuses.get_status(query)
        else:
            timeout_s = MAX_WAIT_S if timeout_s is None else timeout_s
            status = await self._statuses.wait_for_status(query, Milestone(wait), timeout_s)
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
        if (
            "applies_programs" not in request.query
            and get_peer_identity(request.get_extra_info("peercert")).role is CredentialRole.GATEWAY
            and await self._driver.call_core(lambda core, now: bool(core.context.config.programs))
        ):
            raise InvalidInputError("a gateway of release 0.6.0 would list private images: upgrade it")
        gateway = get_gateway_name(request)
        if gateway and await self._driver.call_core(lambda core, now: find_edge_site(core, gateway)):
            raise web.HTTPForbidden(text=f"{gateway} is at an edge site, which may not list objects")
        if "requires_complete" in request.query:
            await self._require_all_manifests()
        if "requires_catalog" in request.query:
            await self._driver.call_core(lambda core, now: check_catalog_complete(core, f"further {kind}s"))
        return await self._lister.list_objects(request, kind, since, until, limit)

    async def _require_all_manifests(self) -> None:
        offered = await self._driver.call_core(lambda core, now: core.offers.find_unknown_manifests())
        await self._driver.wait_until(
            lambda core: not offered - core.manifests.sequences, _MANIFEST_SYNC_TIMEOUT_S
        )
        await self._driver.call_core(lambda core, now: check_listing_complete(core, offered))

    async def _list_pending_images(self, request: web.Request) -> web.Response:
        stored, gateway = await read_json_body(request, SequenceSet), get_gateway_name(request)

        def add_withheld(core: LedgerCore) -> SequenceSet:
            return stored | find_withheld_images(core, gateway)

        batches = await self._driver.call_core(lambda core, now: core.batches.sequences - add_withheld(core))
        await self._driver.wait_until(
            lambda core: has_summit_inventory(core, batches), _MANIFEST_SYNC_TIMEOUT_S
        )
        await self._require_all_manifests()
        return create_json_response(
            await self._driver.call_core(
                lambda core, now: list_pending_exposures(core, add_withheld(core), batches)
            )
        )

    async def _get_status(self, request: web.Request) -> web.Response:
        return create_json_response(await self._collect_status())

    async def _get_merge_ages(self, request: web.Request) -> web.Response:
        def get_merge_ages(core: LedgerCore, now: float) -> dict[str, float]:
            return {site: now - merge_time for site, merge_time in require_ingest(core).merge_times.items()}

        return create_json_response(await self._statuses.call_for_reader(get_merge_ages))

    async def _list_outages(self, request: web.Request) -> web.Response:
        return create_json_response(
            await self._driver.call_core(lambda core, now: core.outages.list_outages())
        )

    async def _activate_pipeline(self, request: web.Request) -> web.Response:
        activation = await read_json_body(request, PipelineActivation)
        await self._driver.call_core(
            lambda core, now: require_ingest(core).activations.activate_pipeline(activation.pipeline_id),
            is_write=True,
        )

        def is_replicated(core: LedgerCore) -> bool:
            return require_ingest(core).activations.is_replicated

        await self._driver.wait_until(is_replicated, _REPLICATION_TIMEOUT_S)
        if not await self._driver.call_core(lambda core, now: is_replicated(core)):
            raise RetryableError(
                "the summit's other ledgers or a processing site have not confirmed the activation"
            )
        return create_json_response(activation)
