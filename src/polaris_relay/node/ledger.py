"""The ledger process."""

import asyncio
import contextlib
from pathlib import Path

from polaris_relay.gateway.revocations import RevocationSet
from polaris_relay.health.site_problems import find_batch_problems, find_site_problems
from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.api import LinkStatus, SiteStatus
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.custody_messages import RelayTelemetry
from polaris_relay.model.network import Envelope, NetworkView, Outgoing
from polaris_relay.node.http_server import create_application, serve_application
from polaris_relay.node.ledger_api import LedgerApi
from polaris_relay.node.ledger_driver import LedgerDriver, LedgerStores, open_ledger_stores
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.node.reference_api import ReferenceApi
from polaris_relay.transport.mesh import Mesh


class Ledger:
    def __init__(self, config: ClusterConfig, node_name: str, stores: LedgerStores) -> None:
        self.driver = LedgerDriver(config, node_name, stores, self._send_messages)
        self.mesh = Mesh(config, node_name, on_message=self._handle_message, on_view=self._handle_view)
        self._revocations = RevocationSet(config, node_name, self.mesh.send)
        self._node_name = node_name
        self._telemetry: dict[str, RelayTelemetry] = {}

    async def collect_status(self) -> SiteStatus:
        status = await self.driver.call_core(lambda core, now: get_site_status(core))
        links: dict[str, list[LinkStatus]] = {}
        for node in status.nodes:
            if node.name == self._node_name:
                node.storage_error = self.driver.storage_error
            elif node.is_up and (telemetry := self._telemetry.get(node.name)):
                node.counters, node.pipeline_errors = telemetry.counters, telemetry.pipeline_errors
                for link in telemetry.links:
                    links.setdefault(link.name, []).append(link)
        status.links = [_merge_links(ends) for ends in links.values()]
        return status

    def _send_messages(self, messages: list[Outgoing]) -> None:
        for outgoing in messages:
            self.mesh.send(outgoing.destination, outgoing.message, outgoing.priority)

    def _handle_message(self, envelope: Envelope) -> None:
        self._revocations.handle_message(envelope)
        if isinstance(envelope.message, RelayTelemetry):
            self._telemetry[envelope.source] = envelope.message
        else:
            self.driver.post_event(lambda core, now: core.handle_message(envelope, now))

    def _handle_view(self, view: NetworkView) -> None:
        self.driver.post_event(lambda core, now: core.handle_view(view, now))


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


async def run_ledger(config: ClusterConfig, node_name: str) -> None:
    stores = await open_ledger_stores(Path(config.nodes[node_name].data_directory))
    ledger = Ledger(config, node_name, stores)
    app = create_application()
    app.add_routes(LedgerApi(ledger.driver, ledger.collect_status).list_routes())
    app.add_routes(ReferenceApi(ledger.driver).list_routes())
    add_monitoring_routes(
        app,
        is_ready=lambda: ledger.driver.is_ready,
        collect=ledger.collect_status,
        list_channels=ledger.mesh.get_channel_statuses,
        find_problems=lambda status: [*find_site_problems(config, status), *find_batch_problems(status)],
    )
    async with contextlib.AsyncExitStack() as stack:
        await ledger.mesh.start()
        stack.push_async_callback(ledger.mesh.close)
        ledger.driver.start()
        stack.push_async_callback(ledger.driver.close)
        await stack.enter_async_context(serve_application(app, config, node_name))
        await asyncio.Event().wait()
