"""Which channels a node has. A channel is the set of streams to one peer over one link."""

from dataclasses import dataclass

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.config.file import get_link_address
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.transport.routing import find_tree_path, get_remote_site


@dataclass(frozen=True)
class ChannelSpec:
    peer: str
    link: str | None
    """None inside a site."""
    is_dialer: bool
    address: tuple[str, int]
    source_host: str | None = None
    is_partner: bool = False
    """Whether placement sends files between these two relays when all relays are up."""
    partner_count: int = 1
    """Partner channels on the whole link. They share its capacity and its stream budget."""
    is_upstream: bool = False
    """Whether this end is the nearer one to the source site, and so sends the images."""


def list_channel_specs(config: ClusterConfig, node_name: str) -> list[ChannelSpec]:
    node = config.nodes[node_name]
    specs = [
        ChannelSpec(name, None, node_name < name, (peer.host, peer.port))
        for name, peer in config.nodes.items()
        if peer.site == node.site and name != node_name
    ]
    for name, link in config.links.items():
        if node.site in link.sites and node.role == link.role:
            specs += _list_link_specs(config, node_name, name)
    return specs


def _list_link_specs(config: ClusterConfig, node_name: str, link: str) -> list[ChannelSpec]:
    """Return a channel to each peer across `link`, starting with the peer at this node's own index."""
    node = config.nodes[node_name]
    remote_site = get_remote_site(config, link, node.site)
    peers = config.list_nodes(remote_site, node.role)
    rotation = config.list_nodes(node.site, node.role).index(node_name) % max(len(peers), 1)
    partners = _list_partners(config, node.site, remote_site)
    sites = config.links[link].sites
    source_site = config.get_site(SiteRole.SOURCE)
    upstream_site = min(
        sites, key=lambda site: len(find_tree_path(config, config.links, source_site, site) or ())
    )
    return [
        ChannelSpec(
            peer,
            link,
            is_dialer=node.site == sites[0],
            address=get_link_address(config, peer, link),
            source_host=get_link_address(config, node_name, link)[0] if link in node.link_addresses else None,
            is_partner=(node_name, peer) in partners,
            partner_count=max(len(partners), 1),
            is_upstream=node.site == upstream_site,
        )
        for peer in peers[rotation:] + peers[:rotation]
    ]


def _list_partners(config: ClusterConfig, site: str, remote_site: str) -> list[tuple[str, str]]:
    """A file keeps its relay index between sites, unless one of the larger site's extra relays has it.

    The source site interleaves its files, so any of its relays may send to any other relay.
    """
    local_relays, remote_relays = (
        [name for name in config.list_nodes(end, NodeRole.RELAY) if not config.nodes[name].draining]
        for end in (site, remote_site)
    )
    is_interleaved = config.get_site(SiteRole.SOURCE) in (site, remote_site)
    shared_count = 0 if is_interleaved else min(len(local_relays), len(remote_relays))
    return [
        (local, remote)
        for local_index, local in enumerate(local_relays)
        for remote_index, remote in enumerate(remote_relays)
        if local_index == remote_index or max(local_index, remote_index) >= shared_count
    ]
