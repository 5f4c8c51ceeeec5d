import pytest

from polaris_relay.config.file import load_config
from polaris_relay.deployment.certificates import list_outdated_names
from tests.deployment.loopback import run_polaris

HOST_OPTIONS = [
    "--host=summit=s.test",
    "--host=base=b0.test,b1.test,b2.test",
    "--host=main=m.test",
    "--host=archive=a.test",
]


@pytest.fixture
def config_path(tmp_path):
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS, "--ledgers-per-site=1", "--relays-per-site=3")
    return tmp_path / "polaris.toml"


def test_replacement_renews_only_its_host_and_keeps_the_comments(config_path):
    text = "# Rack plan.\n" + config_path.read_text().replace('host = "m.test"', 'host = "m.test"  # Rack 4.')
    config_path.write_text(text)
    old_keys = {path: path.read_bytes() for path in config_path.parent.glob("credentials/*.key")}
    run_polaris("hosts", "replace", "m.test=m2.test", "--config", config_path)
    first_generation = load_config(config_path).nodes["main-ledger"].generation
    assert "No other node" in run_polaris("hosts", "replace", "m2.test", "--config", config_path)

    config = load_config(config_path)
    expected_names = ["main-gateway-0", "main-ledger", "main-relay-0", "main-relay-1", "main-relay-2"]
    replaced = {name: (node.host, node.generation) for name, node in config.nodes.items() if node.generation}
    generation = config.nodes["main-ledger"].generation
    assert generation > first_generation > 0
    assert replaced == dict.fromkeys(expected_names, ("m2.test", generation))
    assert sorted(path.stem for path, key in old_keys.items() if path.read_bytes() != key) == expected_names
    assert list_outdated_names(config) == []
    assert config_path.read_text().startswith("# Rack plan.")
    assert config_path.read_text().count("# Rack 4.") == 5
    assert list(config_path.parent.glob("hosts/m.test/*/*main*")) == []


def test_growth_uses_the_other_hosts_and_their_free_ports(config_path):
    run_polaris("hosts", "grow", "base", "--config", config_path)
    config = load_config(config_path.parent / "clients/ingest/polaris.toml")
    added = [config.nodes[name] for name in config.list_ledgers("base")[1:]]
    assert [(node.host, node.port, node.data_directory) for node in added] == [
        ("b1.test", 7401, "/var/lib/polaris/base-ledger-1"),
        ("b2.test", 7402, "/var/lib/polaris/base-ledger-2"),
    ]
    assert (config_path.parent / "hosts/b2.test/systemd/polaris-base-ledger-2.service").exists()
    assert '"b2.test:8402"' in (config_path.parent / "clients/monitor/prometheus.yml").read_text()
    assert "already has three" in run_polaris(
        "hosts", "grow", "base", "--config", config_path, expected_status=1
    )


@pytest.mark.parametrize(
    ("bundle", "arguments", "expected_message"),
    [
        (".", ["replace", "b3.test"], "unknown host 'b3.test'"),
        (".", ["replace", "b0.test=b1.test"], "host b1.test already runs base-relay-1"),
        (".", ["replace", "b0.test=b9.test", "b1.test=b9.test"], "b9.test already runs"),
        (".", ["replace", "b0.test=https://b9"], "expected a host name or an IP address"),
        (".", ["grow", "main"], "needs two more hosts besides m.test"),
        (".", ["grow", "main", "m.test", "x.test"], "needs two more hosts besides m.test"),
        (".", ["grow", "bse"], "did you mean 'base'?"),
        ("clients/admin", ["replace", "b0.test"], "cannot load the authority's key"),
    ],
)
def test_invalid_command_changes_nothing(config_path, bundle, arguments, expected_message):
    path = config_path.parent / bundle / "polaris.toml"
    text = path.read_text()
    assert expected_message in run_polaris("hosts", *arguments, "--config", path, expected_status=1)
    assert path.read_text() == text
