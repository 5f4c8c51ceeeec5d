"""The ledger process."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.senders import filter_senders
from polaris_relay.health.site_problems import find_batch_problems, find_neighbor_contacts, find_site_problems
from polaris_relay.ledger.event_queue import EventClass
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.api import LinkStatus, SiteStatus
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.arrivals_api import ArrivalsApi
from polaris_relay.node.attestation_api import list_attestation_routes
from polaris_relay.node.http_server import create_application, enforce_revocations, serve_application
from polaris_relay.node.ingest_api import IngestApi
from polaris_relay.node.ledger_api import LedgerApi
from polaris_relay.node.ledger_driver import LedgerDriver, LedgerStores, open_ledger_stores
from polaris_relay.node.ledger_listing import LedgerLister
from polaris_relay.node.metrics import record_process_metrics
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.node.reference_api import ReferenceApi
from polaris_relay.node.verification_api import VerificationApi
from polaris_relay.node.watcher_api import WatcherApi
from polaris_relay.protocol.admission import Admission
from polaris_relay.protocol.custody_messages import RelayTelemetry
from polaris_relay.protocol.gateway_messages import RevocationQuery, RevocationUpdate
from polaris_relay.protocol.membership_messages import AdmissionReply, AdmissionRequest
from polaris_relay.protocol.network import Envelope, NetworkView, Outgoing
from polaris_relay.protocol.report_changes import ReportDecoder
from polaris_relay.protocol.revocations import QUERY_INTERVAL_S, RevocationSet
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.transport.mesh import Mesh

_ADMISSION_INTERVAL_S = 0.1
_ADMISSION_WARNING_INTERVAL_S = 10.0

logger = logging.getLogger(__name__)


class Ledger:
    def __init__(self, config: ClusterConfig, node_name: str, stores: LedgerStores) -> None:
        on_message = filter_senders(config, node_name, self._handle_message)
        self.mesh = Mesh(config, node_name, on_message=on_message, on_view=self._handle_view)
        self.driver = LedgerDriver(config, node_name, self.mesh.generations, stores, self._send_messages)
        self._site = config.nodes[node_name].site
        self._max_deadline_s = config.max_deadline_s
        self._admission = Admission(config, node_name, self.mesh.generations, self.mesh.send)
        self.revocations = RevocationSet(config, node_name, self.mesh.send, self.mesh.generations)
        self._node_name = node_name
        self._reports = ReportDecoder(self.mesh.send)
        self.watchers = WatcherApi(config, Path(config.nodes[node_name].data_directory))
        self._telemetry: dict[str, RelayTelemetry] = {}
        self.is_summit = self._site == config.get_site(SiteRole.SOURCE)
        self._early_peers = config.list_nodes(self._site, NodeRole.RELAY) if self.is_summit else []
        """The peers before admission. To the commit protocol, the ledger is then cut off from all others."""

    @property
    def is_ready(self) -> bool:
        return self._admission.is_admitted and self.driver.is_ready

    async def wait_for_admission(self) -> None:
        """Return once the ledger may exchange messages with other ledgers."""
        warning_time = time.monotonic() + _ADMISSION_WARNING_INTERVAL_S
        while not self._admission.is_admitted:
            self._admission.send_requests()
            await asyncio.sleep(_ADMISSION_INTERVAL_S)
            if time.monotonic() >= warning_time:
                warning_time += _ADMISSION_WARNING_INTERVAL_S
                logger.warning(
                    "this new ledger joins when these ledgers run and know of it: %s",
                    ", ".join(self._admission.list_awaited_ledgers()),
                )
        self._handle_view(self.mesh.view)

    async def synchronize_revocations(self) -> None:
        while True:
            self.revocations.query_peers()
            await asyncio.sleep(QUERY_INTERVAL_S)

    def require_admission(self) -> None:
        if not self._admission.is_admitted:
            awaited_ledgers = ", ".join(self._admission.list_awaited_ledgers())
            raise RetryableError(f"{self._node_name} is not admitted yet, and waits for {awaited_ledgers}")

    async def collect_status(self) -> SiteStatus:
        self.require_admission()
        status = await self.driver.call_core(get_site_status)
        status.watchers = await self.watchers.update_states()
        status.watcher_problems = self.watchers.list_problems()
        links: dict[str, list[LinkStatus]] = {}
        for node in status.nodes:
            if node.name == self._node_name:
                node.storage_error = self.driver.storage_error or node.storage_error
            elif node.is_up and (telemetry := self._telemetry.get(node.name)):
                node.counters, node.disk_history = telemetry.counters, telemetry.disk_history
                node.pipeline_errors = node.pipeline_errors | telemetry.pipeline_errors
                for link in telemetry.links:
                    links.setdefault(link.name, []).append(link)
        status.links = [_merge_links(ends) for ends in links.values()]
        return status

    def _is_peer_permitted(self, node_name: str) -> bool:
        return self._admission.is_admitted or node_name in self._early_peers

    def _send_messages(self, messages: list[Outgoing]) -> None:
        for outgoing in messages:
            if self._is_peer_permitted(outgoing.destination):
                message = outgoing.update_age(time.monotonic(), self._max_deadline_s)
                try:
                    self.mesh.send(outgoing.destination, message, outgoing.priority)
                except InvalidInputError as error:
                    logger.error("cannot send a message: destination=%s: %s", outgoing.destination, error)

    def _handle_message(self, envelope: Envelope) -> None:
        if isinstance(envelope.message, AdmissionRequest | AdmissionReply):
            self._admission.handle_message(envelope)
            return
        if not self._is_peer_permitted(envelope.source):
            return
        if isinstance(envelope.message, RevocationQuery | RevocationUpdate):
            self.revocations.handle_message(envelope)
        elif isinstance(envelope.message, RelayTelemetry):
            self._telemetry[envelope.source] = envelope.message
        elif (message := self._reports.decode_message(envelope.source, envelope.message)) is not None:
            self.driver.post_message(Envelope(envelope.source, message, envelope.sent_time))

    def _handle_view(self, view: NetworkView) -> None:
        if self._admission.is_admitted or self.is_summit:
            self.driver.post_event(lambda core, now: core.handle_view(view, now), EventClass.CONTROL)


def _merge_links(ends: list[LinkStatus]) -> LinkStatus:
    """Combine the figures that a site's relays report for one link."""
    classes = dict.fromkeys(name for end in ends for name in end.sent_bytes)
    return LinkStatus(
        name=ends[0].name,
        is_up=any(end.is_up for end in ends),
        rtt_s=min((end.rtt_s for end in ends if end.rtt_s is not None), default=None),
        capacity_bytes_per_s=sum(end.capacity_bytes_per_s or 0 for end in ends) or None,
        sent_bytes={name: sum(end.sent_bytes.get(name, 0) for end in ends) for name in classes},
        congestion_control=ends[0].congestion_control,
    )


def _refuse_requests_until_admission(app: web.Application, ledger: Ledger) -> None:
    @web.middleware
    async def check_admission(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != "/healthz":
            ledger.require_admission()
        return await handler(request)

    app.middlewares.append(check_admission)


async def run_ledger(config: ClusterConfig, node_name: str) -> None:
    directory = Path(config.nodes[node_name].data_directory)
    stores = await open_ledger_stores(directory, round(config.settings.register_store_mb * 1e6))
    ledger = Ledger(config, node_name, stores)
    app = create_application()
    enforce_revocations(app, ledger.revocations)
    lister = LedgerLister(ledger.driver, node_name, directory)
    app.add_routes(LedgerApi(ledger.driver, lister, ledger.collect_status).list_routes())
    app.add_routes((ingest_api := IngestApi(ledger.driver)).list_routes())
    app.add_routes(ReferenceApi(ledger.driver).list_routes())
    app.add_routes(ArrivalsApi(ledger.driver).list_routes())
    app.add_routes(VerificationApi(ledger.driver).list_routes())
    app.add_routes(list_attestation_routes(ledger.driver))
    if ledger.is_summit:  # The summit takes pixels while it waits for its admission.
        app.add_routes(ledger.watchers.list_routes())
    else:
        _refuse_requests_until_admission(app, ledger)
    record_process_metrics(config, node_name)
    add_monitoring_routes(
        app,
        admits_readers=not config.programs,
        is_ready=lambda: ledger.is_ready,
        collect=ledger.collect_status,
        list_channels=ledger.mesh.get_channel_statuses,
        find_problems=lambda status: [*find_site_problems(config, status), *find_batch_problems(status)],
        find_contacts=lambda status: find_neighbor_contacts(config, status),
    )
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(lister.close)
        stack.push_async_callback(ingest_api.close)
        await ledger.mesh.start()
        stack.push_async_callback(ledger.mesh.close)
        async with serve_application(app, config, node_name, ledger.mesh.generations):
            if not ledger.is_summit:
                await ledger.wait_for_admission()
            ledger.driver.start()
            stack.push_async_callback(ledger.driver.close)
            await ledger.wait_for_admission()
            stack.push_async_callback((tasks := TaskSet(is_essential=True)).close)
            tasks.start_task(ledger.synchronize_revocations())
            if object_store := config.sites[config.nodes[node_name].site].object_store:
                # Only a site with an object store needs the slow import of botocore.
                from polaris_relay.node.object_store_sync import ObjectStoreSync

                await ObjectStoreSync(object_store, ledger.driver).run_forever()
            await asyncio.Event().wait()
