"""Routes, link state and the set of channels."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from polaris_relay.custody.placement import Placement
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import LinkEstimate, NetworkView
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.transport.link_state import LinkStateTable
from polaris_relay.transport.peering import list_channel_specs
from polaris_relay.transport.routing import (
    estimate_transfer_s,
    find_tree_path,
    list_neighbors,
    list_tree_neighbors,
)
from tests.transport.harness import BACKUP, CONFIG, PRIMARY, RELAY_LINKS

SPECS = {name: list_channel_specs(CONFIG, name) for name in CONFIG.nodes}


@pytest.mark.parametrize(
    ("dead_links", "expected"),
    [
        (set(), ["summit", "base", "main", "archive"]),
        ({PRIMARY}, ["summit", "base", "main", "archive"]),
        ({PRIMARY, BACKUP}, ["summit", "base", "archive"]),
        ({"summit-base"}, None),
    ],
)
def test_path_follows_the_cheapest_live_relay_links(dead_links: set[str], expected: list[str] | None) -> None:
    assert find_tree_path(CONFIG, CONFIG.links.keys() - dead_links, "summit", "archive") == expected


def test_tree_neighbors_exclude_the_bypass() -> None:
    assert list_neighbors(CONFIG, RELAY_LINKS, "base") == ["summit", "main", "archive"]
    assert list_tree_neighbors(CONFIG, RELAY_LINKS, "base") == ["summit", "main"]


def test_transfer_estimate_uses_the_slowest_measured_link_of_the_tree() -> None:
    links = {"summit-base": LinkEstimate(125e6, 0.0), BACKUP: LinkEstimate(1.25e6, 0.2)}
    assert estimate_transfer_s(CONFIG, NetworkView(live_links=links), "summit", "main", 60_000_000) == 48.1
    links[PRIMARY] = LinkEstimate(None, 0.2)
    assert estimate_transfer_s(
        CONFIG, NetworkView(live_links=links), "summit", "main", 60_000_000
    ) == pytest.approx(0.58)
    assert estimate_transfer_s(CONFIG, NetworkView(live_links=links), "summit", "archive", 1) is None


def exchange_reports(tables: dict[str, LinkStateTable], live_links: set[str]) -> None:
    for name, table in tables.items():
        table.own_links = {
            spec.link: LinkEstimate(5.0, 0.1) for spec in SPECS[name] if spec.link in live_links
        }
        for spec in SPECS[name]:
            if CONFIG.nodes[spec.peer].role is NodeRole.RELAY and spec.link in {None, *live_links}:
                table.put_report(spec, tables[spec.peer].create_report(CONFIG.nodes[name].site))
            else:
                table.remove_report(spec)


@settings(deadline=None, max_examples=30)
@given(st.lists(st.sets(st.sampled_from(sorted(RELAY_LINKS))), min_size=1, max_size=3))
def test_every_node_converges_to_the_live_links_that_it_can_reach(history: list[set[str]]) -> None:
    tables = {name: LinkStateTable(CONFIG, name) for name in CONFIG.nodes}
    for live_links in (RELAY_LINKS, *history):
        for _ in range(len(CONFIG.sites) + 2):
            exchange_reports(tables, live_links)
        for name, table in tables.items():
            site = CONFIG.nodes[name].site
            reachable = [
                link
                for link in live_links
                if find_tree_path(CONFIG, live_links, site, CONFIG.links[link].sites[0])
            ]
            assert table.compute_live_links() == dict.fromkeys(reachable, LinkEstimate(10.0, 0.1))


@pytest.mark.parametrize(("base_count", "main_count"), [(16, 16), (2, 5), (8, 3)])
def test_partners_are_the_relay_pairs_that_placement_uses(base_count: int, main_count: int) -> None:
    config = plan_cluster(ClusterOptions(relays_per_site=16)).config
    removed = {
        f"{site}-relay-{index}"
        for site, count in (("base", base_count), ("main", main_count))
        for index in range(count, 16)
    }
    nodes = {
        name: replace(node, host="127.0.0.1") for name, node in config.nodes.items() if name not in removed
    }
    config = replace(config, nodes=nodes)
    placement = Placement(config)
    assert {
        (relay, spec.peer)
        for relay in placement.list_relays("base")
        for spec in list_channel_specs(config, relay)
        if spec.link == PRIMARY and spec.is_partner
    } == {
        (placement.rank_relays("base", index)[0], placement.rank_relays("main", index)[0])
        for index in range(2000)
    }
