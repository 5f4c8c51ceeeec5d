"""A stream worker process of a gateway. It exits when its socket to the main process closes.

Run as a program, this module is the fork server that starts the workers. It creates their TLS context, so
they share its session ticket keys, which the library has no function to set.
"""

import asyncio
import socket
from functools import partial

from aiohttp import web
from OpenSSL import SSL

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.pacing import EgressPacer
from polaris_relay.gateway.process_metrics import TotalsCollector
from polaris_relay.gateway.public_certificate import CertificateSelector
from polaris_relay.gateway.request_errors import SubscriberRequestHandler
from polaris_relay.gateway.routes import create_application
from polaris_relay.gateway.shared_cache import SharedCache
from polaris_relay.gateway.shared_ring import SharedRing
from polaris_relay.gateway.sky_selections.selector import load_compiled_loops
from polaris_relay.gateway.tls_context import create_subscriber_context
from polaris_relay.gateway.tls_transport import accept_connections
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.gateway_api.cursor import MAX_CURSOR_LENGTH
from polaris_relay.health.edge_sites import find_gateway_problems
from polaris_relay.model.api import Liveness, NodeStatus
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.garbage_collection import start_periodic_collection
from polaris_relay.node.http_server import refuse_replaced_nodes, refuse_revoked_readers
from polaris_relay.node.logs import configure_logging, exit_after_crash
from polaris_relay.node.main import run_under_watchdog
from polaris_relay.node.metrics import record_process_metrics
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.runtime.fork_server import RunWorker, serve_fork_requests
from polaris_relay.runtime.rpc import RpcChannel
from polaris_relay.security.generations import GenerationTable

_IDLE_TIMEOUT_S = 60
"""For a connection without a request in progress."""


async def serve_subscribers(
    config: ClusterConfig,
    node_name: str,
    context: SSL.Context,
    shared_cache: SharedCache,
    pacer: EgressPacer | None,
    connection: socket.socket,
    listener_fd: int,
    ring_fd: int,
) -> None:
    backend = await RpcChannel.open(connection)
    worker = WorkerState(config, node_name, backend, SharedRing(ring_fd), shared_cache, pacer)
    totals = TotalsCollector()
    totals.replace_default_collectors()

    async def collect_status() -> NodeStatus:
        counters = await backend.call_method(GatewayBackend.get_counters)
        totals.metrics = await backend.call_method(GatewayBackend.collect_process_metrics)
        return NodeStatus(node_name, NodeRole.GATEWAY, is_up=True, counters=counters)

    node = config.nodes[node_name]
    fetch_certificate = partial(backend.call_method, GatewayBackend.get_certificate_state)
    certificate = CertificateSelector(node.public_certificate, context, fetch_certificate)

    def get_liveness() -> Liveness:
        is_edge, state = node.site in config.edge_sites, worker.state
        storage_error = "cannot store batches" if is_edge and not state.is_writable else None
        return Liveness("alive", is_edge and not state.is_receiving, certificate.state.problem, storage_error)

    app = create_application(worker)
    add_monitoring_routes(
        app,
        admits_readers=not config.programs,
        is_ready=lambda: worker.state.is_ready,
        collect=collect_status,
        get_liveness=get_liveness,
        find_problems=lambda status: list(find_gateway_problems(node_name, get_liveness())),
    )
    refuse_replaced_nodes(app, lambda: GenerationTable(config))  # The supervisor updates the records.
    refuse_revoked_readers(app, lambda: worker.state.revoked_token_ids)
    runner = web.AppRunner(app, handler_cancellation=True)
    await runner.setup()
    assert runner.server is not None
    create_handler = partial(
        SubscriberRequestHandler,
        runner.server,
        loop=asyncio.get_running_loop(),
        access_log=None,  # type: ignore[arg-type]
        keepalive_timeout=_IDLE_TIMEOUT_S,
        max_line_size=MAX_CURSOR_LENGTH,
        max_field_size=MAX_CURSOR_LENGTH,
    )

    async def serve_listener() -> None:
        await certificate.update_state()
        listener = socket.socket(fileno=listener_fd)
        await asyncio.gather(
            accept_connections(listener, context, create_handler, worker.handshakes), certificate.poll_state()
        )

    start_periodic_collection()
    async with asyncio.TaskGroup() as tasks:
        acceptor = tasks.create_task(serve_listener())
        announcer = tasks.create_task(worker.announcer.run_rounds())
        ticker = tasks.create_task(worker.run_ticks())
        scheduler = tasks.create_task(worker.scheduler.run_jobs())
        await backend.serve_object(worker)
        scheduler.cancel()
        acceptor.cancel()
        ticker.cancel()
        announcer.cancel()


def load_worker(config: ClusterConfig, node_name: str, log_level: str) -> RunWorker:
    configure_logging(node_name, log_level)
    record_process_metrics(config, node_name)
    context = create_subscriber_context(config, node_name)
    shared_cache, egress_mbps = SharedCache(), config.nodes[node_name].egress_mbps
    pacer = None if egress_mbps is None else EgressPacer(egress_mbps)
    load_compiled_loops()  # In a worker, this would stop all streams for a second at the first watch list.

    def run_worker(connection: socket.socket, *descriptors: int) -> None:
        try:
            run_under_watchdog(
                lambda: serve_subscribers(
                    config, node_name, context, shared_cache, pacer, connection, *descriptors
                ),
                config.settings.watchdog_timeout_s,
            )
        except BaseException as error:
            exit_after_crash(error)

    return run_worker


if __name__ == "__main__":
    serve_fork_requests(load_worker)
