"""Profiles and topology files."""

import pytest
from msgspec.structs import replace

from polaris_relay.config.cluster import LinkConfig, SiteRole
from polaris_relay.config.file import format_config
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.conditions import LinkConditions


def plan_topology(tmp_path, text, **options):
    path = tmp_path / "topology.toml"
    path.write_text(text)
    return plan_cluster(ClusterOptions(topology=path, **options))


def test_standin_profile_has_the_standard_nodes_and_links():
    config, conditions = plan_cluster(ClusterOptions())
    assert [len(config.list_nodes(site, NodeRole.RELAY)) for site in config.sites] == [2, 2, 2, 2]
    assert [name for name in config.nodes if "gateway" in name] == ["base-gateway-0", "main-gateway-0"]
    assert conditions == {
        "summit-base": LinkConditions(1000, rtt_ms=2),
        "base-main-primary": LinkConditions(1000, rtt_ms=150, loss_percent=1),
        "base-main-backup": LinkConditions(10, rtt_ms=150, loss_percent=1),
        "main-archive": LinkConditions(1000, rtt_ms=150, loss_percent=1),
        "base-archive": LinkConditions(10, rtt_ms=150, loss_percent=1),
        "public-internet": LinkConditions(1000, rtt_ms=150, loss_percent=1, state="down"),
    }


def test_topology_file_adds_to_the_standard_topology(tmp_path):
    text = """
        cluster.deadline_s = 30
        sites.mirror.relay_count = 3
        links.main-mirror = { sites = ["main", "mirror"], cost = 5, rtt_ms = 40 }
        links.base-main-backup.rate_mbps = 50
    """
    config, conditions = plan_topology(tmp_path, text, profile="full", rate_scale=2)
    assert (config.settings.deadline_s, config.settings.failover_threshold_s) == (30, 1)
    assert config.sites["mirror"].role is SiteRole.ARCHIVE
    assert len(config.list_nodes("mirror", NodeRole.RELAY)) == 3
    assert config.links["main-mirror"] == LinkConfig(("main", "mirror"), cost=5)
    assert config.links["base-main-backup"] == LinkConfig(("base", "main"), cost=100)
    assert (conditions["main-mirror"].rtt_ms, conditions["base-main-backup"].rate_mbps) == (40, 100)


def test_complete_configuration_keeps_its_nodes_but_not_its_directories(tmp_path):
    expected = plan_cluster(ClusterOptions(relays_per_site=3, profile="full")).config
    nodes = {name: replace(node, port=7000, http_port=7001) for name, node in expected.nodes.items()}
    expected = replace(expected, nodes=nodes)
    text = format_config(expected).replace('"data/', '"/srv/')
    text = text.replace("[cluster]", '[cluster]\ncredentials_directory = "/etc/polaris"')
    assert plan_topology(tmp_path, text).config == expected


@pytest.mark.parametrize(
    ("text", "expected_key"),
    [
        ("links.summit-main.cost = 2", "links.summit-main.sites"),
        ("links.summit-base.loss_percent = 101", "loss_percent"),
        ('links.summit-base.direction = "forward"', "links.summit-base.direction"),
        ("sites.base.relays = 2", "relays"),
        ("cluster.deadline = 5", "deadline"),
    ],
)
def test_topology_error_names_the_key(tmp_path, text, expected_key):
    with pytest.raises(PolarisError, match=expected_key):
        plan_topology(tmp_path, text)
