"""The main process of a gateway: it replicates batches over the mesh, and its workers serve subscribers."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from polaris_relay.config.cluster import ClusterConfig, NodeConfig
from polaris_relay.custody.senders import filter_senders
from polaris_relay.gateway.arrival_tracker import ArrivalTracker
from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.peer_gateways import STATUS_INTERVAL_S
from polaris_relay.gateway.sky_selections.files import MemoryDirectory
from polaris_relay.gateway.state import GatewayState, ServedBatch
from polaris_relay.model.errors import ConfigError, RetryableError
from polaris_relay.node.gateway_supervisor import WorkerSupervisor
from polaris_relay.node.watchdog import monitor_progress
from polaris_relay.protocol.revocations import QUERY_INTERVAL_S
from polaris_relay.runtime.fork_server import ForkServer
from polaris_relay.runtime.host import get_core_count
from polaris_relay.security.tokens import list_trusted_key_ids
from polaris_relay.transport.mesh import Mesh

_CATCH_UP_LINK_TIMEOUTS = 2.5
"""A gateway without contact to another site for this many link timeouts at start serves what it holds."""
_FIRST_REVOCATION_INTERVAL_S = 0.2
_LISTEN_BACKLOG = 4096
_QUERY_PROCESS_INTERVAL_S = 15.0
"""Also the delay of its first start unless a query arrives, so that its imports delay no first batch."""


async def serve_gateway(config: ClusterConfig, node_name: str, fork_server: ForkServer) -> None:
    """Run until cancelled."""
    backend: GatewayBackend = GatewayBackend(config, node_name, lambda *arguments: mesh.send(*arguments))
    on_message = filter_senders(config, node_name, backend.handle_message)
    mesh = Mesh(config, node_name, on_message=on_message, on_view=backend.handle_view)
    node, key_ids = config.nodes[node_name], list_trusted_key_ids(config)
    _validate_token_keys(key_ids, backend.revocations.token_ids)
    async with contextlib.AsyncExitStack() as stack:
        _create_listener(node, reuse_port=False).close()  # Fails if another gateway has the port.
        stack.callback(MemoryDirectory(Path(node.data_directory)).delete_files)
        supervisors = []
        for index in range(node.worker_count or get_core_count()):
            listener = stack.enter_context(_create_listener(node, reuse_port=True))
            supervisors.append(WorkerSupervisor(config, fork_server, index, backend, listener))
        backend.on_preview = partial(_publish_preview, supervisors)
        await backend.replica.open()
        stack.push_async_callback(backend.replica.close)
        stack.callback(backend.queries.close)
        await mesh.start()
        stack.push_async_callback(mesh.close)
        try:
            async with asyncio.TaskGroup() as tasks:
                for supervisor in supervisors:
                    tasks.create_task(supervisor.supervise_worker())
                tasks.create_task(_synchronize_revocations(backend))
                tasks.create_task(backend.certificate.watch_files())
                tasks.create_task(_supervise_query_process(backend))
                catch_up_timeout_s = _CATCH_UP_LINK_TIMEOUTS * config.settings.link_timeout_s
                with monitor_progress("batch store") as report_progress:
                    await _replicate_batches(
                        backend,
                        mesh,
                        supervisors,
                        ArrivalTracker(config),
                        catch_up_timeout_s,
                        config.max_deadline_s,
                        report_progress,
                        key_ids,
                    )
        except* ConfigError as errors:
            raise errors.exceptions[0] from None


def _publish_preview(supervisors: list[WorkerSupervisor], preview: ServedBatch) -> None:
    for supervisor in supervisors:
        supervisor.publish_preview(preview)


def _validate_token_keys(key_ids: list[str], revoked_ids: frozenset[str]) -> None:
    """Such a gateway would end every subscriber with status 401, so it must not run."""
    if revoked_ids.issuperset(key_ids):
        raise ConfigError(
            f"every token key of this bundle is retired: {key_ids=}; install the current bundle or, "
            "if that is lost, rotate the token key"
        )


def _create_listener(node: NodeConfig, *, reuse_port: bool) -> socket.socket:
    """With `reuse_port`, the kernel spreads connections evenly over the workers' listeners."""
    family = socket.AF_INET6 if ":" in node.listen_host else socket.AF_INET
    address = node.listen_host, node.http_port
    return socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG, reuse_port=reuse_port)


async def _synchronize_revocations(backend: GatewayBackend) -> None:
    while True:
        backend.revocations.query_peers()
        await asyncio.sleep(
            QUERY_INTERVAL_S if backend.revocations.has_remote_reply else _FIRST_REVOCATION_INTERVAL_S
        )


async def _supervise_query_process(backend: GatewayBackend) -> None:
    while True:
        await asyncio.sleep(_QUERY_PROCESS_INTERVAL_S)
        with contextlib.suppress(RetryableError):
            await backend.verify_unreadable_batches()


async def _replicate_batches(
    backend: GatewayBackend,
    mesh: Mesh,
    supervisors: list[WorkerSupervisor],
    tracker: ArrivalTracker,
    catch_up_timeout_s: float,
    max_deadline_s: float,
    report_progress: Callable[[], None],
    key_ids: list[str],
) -> None:
    catch_up_deadline = time.monotonic() + catch_up_timeout_s
    revocations, published = backend.revocations, GatewayState()
    status_time = 0.0
    while True:
        backend.replica.is_serving = any(supervisor.is_responsive for supervisor in supervisors)
        backend.replica.is_ready = published.is_ready
        backend.replica.has_peer_without_sections = backend.peers.has_peer_without_sections
        state, fresh_batches = await backend.replica.process_events()
        report_progress()
        has_caught_up = (
            state.is_current and revocations.has_remote_reply
        ) or time.monotonic() > catch_up_deadline
        is_ready = published.is_ready or (
            has_caught_up and all(supervisor.has_started for supervisor in supervisors)
        )
        if time.monotonic() >= status_time:
            status_time = time.monotonic() + STATUS_INTERVAL_S
            backend.exchange_status(len(supervisors), is_ready and state.is_current)
        state = msgspec.structs.replace(
            state,
            revoked_token_ids=revocations.token_ids,
            is_ready=is_ready,
            advertisement=backend.advertisement,
        )
        if state != published:
            _validate_token_keys(key_ids, state.revoked_token_ids)
            published, arrivals = state, tracker.list_arrivals(state, fresh_batches)
            for supervisor in supervisors:
                supervisor.publish_state(state, fresh_batches, arrivals)
        for outgoing in await backend.replica.commit_batches():
            message = outgoing.update_age(time.monotonic(), max_deadline_s)
            mesh.send(outgoing.destination, message, outgoing.priority)
