import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.protocol.network import Priority
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.conditions import LinkConditions
from polaris_relay.testbed.network.proxy import ProxyEmulator
from tests.polling import wait_until
from tests.transport.harness import CONFIG, RELAY_LINKS, MeshCluster


@pytest.fixture
async def stopped_cluster(tmp_path: Path) -> AsyncIterator[MeshCluster]:
    """The standard topology with running links and no running node."""
    settings = Settings(
        credentials_directory=str(tmp_path / "credentials"), link_timeout_s=1.5, link_probe_mb=0
    )
    with contextlib.closing(reserve_address_block(str(tmp_path))) as addresses:
        network = ProxyEmulator(replace(CONFIG, settings=settings), addresses)
        create_credentials(network.config)
        cluster = MeshCluster(network)
        try:
            await network.start(
                {
                    name: LinkConditions(1000, state="up" if name in RELAY_LINKS else "down")
                    for name in CONFIG.links
                }
            )
            yield cluster
        finally:
            await cluster.stop_nodes(*cluster.nodes)
            await network.close()


@pytest.fixture
async def cluster(stopped_cluster: MeshCluster, monkeypatch: pytest.MonkeyPatch) -> MeshCluster:
    """The standard topology with every channel up."""
    # All nodes share one thread, whose delay makes every link look long. Full pools take seconds to open.
    monkeypatch.setattr("polaris_relay.transport.channel.LINK_STREAM_COUNT", 4)
    for name in ("LINK_STREAM_COUNT", "FAST_CHANNEL_STREAM_COUNT", "SHORT_CHANNEL_STREAM_COUNT"):
        monkeypatch.setattr(f"polaris_relay.transport.stream_demand.{name}", 4)
    await stopped_cluster.start_nodes(*CONFIG.nodes)
    channels = [channel for node in stopped_cluster.nodes.values() for channel in node.mesh._table.channels]
    await wait_until(
        lambda: all(
            channel.is_accepted(Priority.BULK)
            for channel in channels
            if channel.spec.link != "public-internet"
        )
    )
    await stopped_cluster.wait_for_links(RELAY_LINKS)
    return stopped_cluster
