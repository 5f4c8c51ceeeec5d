import pytest

from polaris_relay.config.file import load_config, write_config
from polaris_relay.deployment.layout import HostLayout, create_config
from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.errors import ConfigError

ASIA_LINK = '[links.asia-main]\nsites = [\n    "asia",\n    "main",\n]\nrole = "gateway"'


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('site = "asia"\nrole = "gateway"', 'site = "asia"\nrole = "relay"', "can have only gateways"),
        ('site = "asia"', 'site = "main"', 'expected a gateway with site = "asia"'),
        (ASIA_LINK, ASIA_LINK.replace("gateway", "relay"), "links.asia-main.role: edge site 'asia' has no"),
        (ASIA_LINK, ASIA_LINK.replace('"main"', '"oceania"'), "cannot follow another edge site"),
        ('    "asia",', '    "archive",', "no link leads from edge site 'asia'"),
        ("[sites.asia]", '[sites.asia]\nobject_store = {bucket = "images"}', "stores no images"),
    ],
)
def test_invalid_edge_site_is_refused_with_its_cause(tmp_path, old, new, message):
    edge_hosts = {"asia": ["asia.test"], "oceania": ["oceania.test"]}
    layout = HostLayout({site: [f"{site}.test"] for site in STANDARD_SITES}, hosts_by_edge_site=edge_hosts)
    write_config(config := create_config(layout), path := tmp_path / "polaris.toml")
    assert load_config(path).all_sites == config.all_sites
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(ConfigError, match=message):
        load_config(path)
