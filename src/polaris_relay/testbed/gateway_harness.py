"""Real gateway nodes fed by a mock ledger, to test and measure them without images or links.

The mock runs the production mesh and replicator in the caller's event loop. It takes batches as committed.
"""

import asyncio
import contextlib
import os
import ssl
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self

import aiohttp
from msgspec.structs import replace

from polaris_relay.client.subscriber import get_gateway_access
from polaris_relay.config.cluster import ClusterConfig, Settings
from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import Envelope, LinkEstimate, NetworkView, Outbox, Priority
from polaris_relay.protocol.publication_messages import BatchAdvertisement, ResultPreview
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.security.credentials import get_ca_path
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster import READINESS_POLL_INTERVAL_S
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.cluster_processes import SupervisedProcess, run_reaper
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST, AddressBlock, reserve_address_block
from polaris_relay.transport.mesh import Mesh

_OTHER_VOTER = "summit-ledger"
_TICK_INTERVAL_S = 0.05
_READY_TIMEOUT_S = 90.0


class _MockLedger:
    def __init__(self, config: ClusterConfig, name: str, is_partitioned: Callable[[], bool]) -> None:
        self._config = config
        self._name = name
        self._is_partitioned = is_partitioned
        self._outbox = Outbox()

    async def start(self, stack: contextlib.AsyncExitStack) -> None:
        directory = Path(self._config.nodes[self._name].data_directory)
        directory.mkdir(parents=True, exist_ok=True)
        self._store = stack.enter_context(contextlib.closing(FileBatchStore(directory)))
        self._replicator = LedgerReplicator(self._config, self._name, self._store, self._outbox)
        self._mesh = Mesh(
            self._config, self._name, on_message=self._handle_message, on_view=self._handle_view
        )
        self._revocations = RevocationSet(self._config, self._name, self._mesh.send)
        await self._mesh.start()
        stack.push_async_callback(self._mesh.close)
        stack.callback(asyncio.create_task(self._run_ticks()).cancel)

    def commit_batch(self, batch: CommittedBatch, age_s: float | None) -> None:
        now = time.monotonic()
        self._replicator.add_batch(batch, None if age_s is None else now - age_s, now)
        self._replicator.take_new_batches()
        self._flush_outbox()

    def send_preview(self, batch: CommittedBatch) -> None:
        for name in self._config.list_nodes(self._config.nodes[self._name].site, NodeRole.GATEWAY):
            self._mesh.send(name, ResultPreview(batch), Priority.ALERT)

    def _handle_message(self, envelope: Envelope) -> None:
        self._revocations.handle_message(envelope)
        self._replicator.handle_message(envelope, time.monotonic())
        self._flush_outbox()

    def _handle_view(self, view: NetworkView) -> None:
        links = dict.fromkeys(self._config.links, LinkEstimate(None, 0.0))  # The route to the mock voter.
        self._replicator.handle_view(replace(view, live_links=links), time.monotonic())

    async def _run_ticks(self) -> None:
        advertisement = BatchAdvertisement(b"", None, b"", is_current=True, is_following=False)
        while True:
            if not self._is_partitioned():
                self._handle_message(Envelope(_OTHER_VOTER, advertisement, time.monotonic()))
            self._replicator.handle_tick(time.monotonic())
            self._flush_outbox()
            await asyncio.sleep(_TICK_INTERVAL_S)

    def _flush_outbox(self) -> None:
        self._store.commit()
        for outgoing in self._outbox.take_messages():
            self._mesh.send(outgoing.destination, outgoing.message, outgoing.priority)


class GatewayHarness:
    def __init__(
        self,
        directory: Path,
        gateway_count: int,
        worker_count: int,
        settings: Settings | None = None,
        sites: Sequence[str] = ("main",),
    ) -> None:
        """Each of `sites` has one mock ledger and `gateway_count` gateways."""
        self.config_path = directory / "polaris.toml"
        self.gateways: dict[str, SupervisedProcess] = {}
        self.is_partitioned = False
        """While True, the ledger reaches no other voter, so the gateways are not current."""
        self._directory = directory
        options = ClusterOptions(
            relays_per_site=1, gateways_per_site=gateway_count, worker_count=worker_count
        )
        self.config = replace(plan_cluster(options).config, settings=settings or Settings())
        self._sites = sites
        self._gateway_names = [
            name for site in sites for name in self.config.list_nodes(site, NodeRole.GATEWAY)
        ]

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as stack:
            self._write_config(
                stack.enter_context(contextlib.closing(reserve_address_block(str(self._directory))))
            )
            self._ledgers = [
                _MockLedger(self.config, f"{site}-ledger", lambda: self.is_partitioned)
                for site in self._sites
            ]
            for ledger in self._ledgers:
                await ledger.start(stack)
            reaper = await stack.enter_async_context(run_reaper())
            for name in self._gateway_names:
                command = [
                    sys.executable,
                    "-m",
                    "polaris_relay",
                    "node",
                    name,
                    "--config",
                    str(self.config_path),
                ]
                self.gateways[name] = SupervisedProcess(
                    command, dict(os.environ), self._directory / f"{name}.log", reaper
                )
                stack.push_async_callback(self.gateways[name].stop)
                await self.gateways[name].start()
            await self.wait_until_ready()
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._stack.aclose()

    def remove_unstarted_gateways(self) -> None:
        """Call before entering. Subscribers otherwise keep trying the gateways of the other sites."""
        nodes = {
            name: node
            for name, node in self.config.nodes.items()
            if node.role is not NodeRole.GATEWAY or name in self._gateway_names
        }
        self.config = replace(self.config, nodes=nodes)

    def commit_batch(self, batch: CommittedBatch, age_s: float | None = 0.0) -> None:
        """`age_s` is the monotonic time since readout, or None if the ledger has lost it."""
        for ledger in self._ledgers:
            ledger.commit_batch(batch, age_s)

    def send_preview(self, batch: CommittedBatch) -> None:
        for ledger in self._ledgers:
            ledger.send_preview(batch)

    async def wait_until_ready(self) -> None:
        context = ssl.create_default_context(cafile=get_ca_path(self.config))
        async with aiohttp.ClientSession(raise_for_status=True) as session, asyncio.timeout(_READY_TIMEOUT_S):
            pending_urls = [self.config.nodes[name].url for name in self.gateways]
            while pending_urls:
                try:
                    async with session.get(f"{pending_urls[-1]}/readyz", ssl=context):
                        pending_urls.pop()
                except aiohttp.ClientError:
                    await asyncio.sleep(READINESS_POLL_INTERVAL_S)

    def _write_config(self, addresses: AddressBlock) -> None:
        hosts = {"host": LOOPBACK_HOST, "listen_host": LOOPBACK_HOST}
        nodes = {
            name: replace(node, **hosts, port=addresses.allocate_port(), http_port=addresses.allocate_port())
            for name, node in self.config.nodes.items()
        }
        write_config(replace(self.config, nodes=nodes), self.config_path)
        self.config = config = load_config(self.config_path)
        create_credentials(config)
        urls = [config.nodes[name].url for name in self._gateway_names]
        self.access = get_gateway_access(config)._replace(urls=urls)
