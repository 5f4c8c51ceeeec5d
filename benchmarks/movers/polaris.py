"""Polaris Relay with default settings: a backlog at base drains to main when the link between them comes up.

The clock includes reconnection and reconciliation, and stops when main has issued its last receipt. Bytes
count once they are verified and durable. The cluster has no archive site, so only one hop uses the machine.

With `connected=1` that link is up beforehand, and the backlog waits at the summit instead. The clock starts
when base has its first byte, so it includes base's work as a forwarding hop.
"""

import asyncio
import contextlib
import re
import time
from collections.abc import AsyncIterator

import tomli_w
from msgspec.structs import asdict, replace

from movers.common import PreparedTransfer, Workload
from polaris_relay.client.connections import Request
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.identifiers import NodeRole, ObjectKey
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange

LINK_NAME = "base-main-primary"
UPSTREAM_LINK_NAME = "summit-base"
LINK_PROBE_DURATION_S = 6
BACKLOG_AGE_S = 3600


@contextlib.asynccontextmanager
async def prepare_transfer(
    workload: Workload, relays: int | None = None, files_per_image: int = 189, connected: int = 0
) -> AsyncIterator[PreparedTransfer]:
    topology_path = workload.run_directory / "topology.toml"
    links = {LINK_NAME: asdict(workload.conditions), UPSTREAM_LINK_NAME: {"mtu": workload.conditions.mtu}}
    held_link_name = UPSTREAM_LINK_NAME if connected else LINK_NAME
    links[held_link_name]["state"] = "down"
    topology_path.write_text(tomli_w.dumps({"links": links}))
    options = ClusterOptions(
        profile="full",
        network="netns",
        relays_per_site=relays,
        gateways_per_site=0,
        worker_count=1,
        topology=topology_path,
        edit_config=remove_other_routes,
    )
    async with (
        LocalCluster(workload.run_directory / "cluster", options) as cluster,
        AsyncOperatorClient(cluster.config) as operator,
    ):
        milestone = Milestone.HELD if connected else Milestone.SAVED
        object_keys = await _ingest_backlog(cluster.config, workload, files_per_image, milestone)
        if connected:
            await asyncio.sleep(LINK_PROBE_DURATION_S)
            await cluster.change_link(held_link_name, LinkChange(state="up"))
            while not await _count_stored_bytes(operator, "base"):
                await asyncio.sleep(0.01)

        async def run_transfer() -> None:
            if not connected:
                await cluster.change_link(held_link_name, LinkChange(state="up"))
            for object_key in object_keys:
                await _wait_for_receipt(operator, object_key)

        yield PreparedTransfer(
            run_transfer,
            lambda: _count_stored_bytes(operator, "main"),
            lambda change: cluster.change_link(LINK_NAME, change),
            cluster.list_data_directories("main"),
        )


def remove_other_routes(config: ClusterConfig) -> ClusterConfig:
    return replace(
        config,
        sites={name: site for name, site in config.sites.items() if name != "archive"},
        nodes={name: node for name, node in config.nodes.items() if node.site != "archive"},
        links={name: config.links[name] for name in (UPSTREAM_LINK_NAME, LINK_NAME)},
    )


async def _ingest_backlog(
    config: ClusterConfig, workload: Workload, files_per_image: int, milestone: Milestone
) -> list[ObjectKey]:
    object_keys = []
    async with AsyncIngestClient(config, workload.run_directory / "journal") as client:
        for offset in range(0, len(workload.source_paths), files_per_image):
            status = await client.ingest_image(
                workload.source_paths[offset : offset + files_per_image],
                f"image-{len(object_keys)}",
                readout_time=time.time() - BACKLOG_AGE_S,
                is_calibration=True,
                wait=milestone,
                timeout_s=600,
            )
            object_keys.append(status.summary.object_key)
    return object_keys


async def _wait_for_receipt(operator: AsyncOperatorClient, object_key: ObjectKey) -> None:
    while True:
        try:
            status = await operator.get_object_status("main", object_key, Milestone.DISTRIBUTED, wait_s=5)
            if Milestone.DISTRIBUTED in status.milestones:
                return
        except NotFoundError:
            await asyncio.sleep(0.1)


async def _count_stored_bytes(operator: AsyncOperatorClient, site: str) -> int:
    request = Request("GET", "/metrics")
    relays = operator.config.list_nodes(site, NodeRole.RELAY)
    pages = await asyncio.gather(*(operator.connections.send_request(relay, request) for relay in relays))
    return int(sum(map(float, re.findall(rb"(?m)^polaris_stored_bytes_total\S* (\S+)", b"\n".join(pages)))))
