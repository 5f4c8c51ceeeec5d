"""One emulated link between the sites `sender` and `receiver`, for running other programs across it."""

import contextlib
import os
from collections.abc import AsyncIterator
from typing import TypeVar

from polaris_relay.config.cluster import ClusterConfig, LinkConfig, NodeConfig, SiteConfig, SiteRole
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.conditions import LinkConditions
from polaris_relay.testbed.network.emulator import NetworkEmulator

LINK_NAME = "sender-receiver"
SITES = ("sender", "receiver")

EmulatorT = TypeVar("EmulatorT", bound=NetworkEmulator)


@contextlib.asynccontextmanager
async def run_single_link(
    emulator_class: type[EmulatorT], conditions: LinkConditions
) -> AsyncIterator[EmulatorT]:
    """Yield a started emulator. Its configuration has one node for each site, with the site's name."""
    config = ClusterConfig(
        sites=dict.fromkeys(SITES, SiteConfig(SiteRole.ARCHIVE)),
        nodes={
            site: NodeConfig(site, NodeRole.RELAY, host="", port=0, http_port=0, data_directory="")
            for site in SITES
        },
        links={LINK_NAME: LinkConfig(SITES)},
    )
    with contextlib.closing(reserve_address_block(str(os.getpid()))) as addresses:
        network = emulator_class(config, addresses)
        try:
            await network.start({LINK_NAME: conditions})
            yield network
        finally:
            await network.close()
