import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from polaris_relay.config.file import get_link_address, load_config
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.deployment.systemd import EXECUTABLE_PATH, WATCHER_UNIT_NAME, format_unit
from tests.deployment.loopback import run_polaris

HOST_OPTIONS = [
    "--host=summit=s.test",
    "--host=base=b.test",
    "--host=main=m0.test, m1.test",
    "--host=archive=a.test",
]


def list_key_names(bundle):
    return sorted(path.stem for path in bundle.rglob("*.key"))


def test_each_bundle_holds_only_its_own_private_keys(tmp_path):
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS)
    bundles = [*tmp_path.glob("hosts/*"), *tmp_path.glob("clients/*")]
    assert {bundle.name: list_key_names(bundle) for bundle in bundles} == {
        "s.test": ["summit-ledger", *(f"summit-relay-{index}" for index in range(4))],
        "b.test": ["base-gateway-0", "base-ledger", *(f"base-relay-{index}" for index in range(4))],
        "m0.test": ["main-ledger", "main-relay-0", "main-relay-2"],
        "m1.test": ["main-gateway-0", "main-relay-1", "main-relay-3"],
        "a.test": ["archive-ledger", *(f"archive-relay-{index}" for index in range(4))],
        "admin": ["admin"],
        "ingest": ["ingest"],
        "monitor": ["monitor"],
        "reader": ["reader"],
    }
    secret_paths = [*tmp_path.rglob("*.key"), *tmp_path.rglob("*.token")]
    assert {path.stat().st_mode & 0o777 for path in secret_paths} == {0o600}


def test_site_with_three_hosts_gets_a_ledger_on_each(tmp_path):
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS, "--host=main=m2.test,m3.test")
    config = load_config(tmp_path / "polaris.toml")
    assert {name: config.nodes[name].host for name in config.list_ledgers("main")} == {
        "main-ledger": "m0.test",
        "main-ledger-1": "m1.test",
        "main-ledger-2": "m2.test",
    }
    assert config.list_ledgers("base") == ["base-ledger"]
    scrape_config = (tmp_path / "clients/monitor/prometheus.yml").read_text()
    for name in config.list_ledgers("main"):
        bundle = tmp_path / "hosts" / config.nodes[name].host
        assert [key_name for key_name in list_key_names(bundle) if "ledger" in key_name] == [name]
        assert f" node {name} --config" in (bundle / f"systemd/polaris-{name}.service").read_text()
        assert f'["{bundle.name}:8400"]\n        labels: {{site: "main", node: "{name}"' in scrape_config


def test_edge_site_gets_one_gateway_on_each_host_and_links_to_both_processing_sites(tmp_path):
    options = "--edge=asia=e0.test,e1.test", "--link-address=e0.test/asia-base=x.test"
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS, *options)
    assert '[sites.asia]\nrole = "edge"' in (tmp_path / "polaris.toml").read_text()
    config = load_config(tmp_path / "hosts/e1.test/polaris.toml")
    assert list(config.edge_sites) == ["asia"] and "asia" not in config.sites
    assert config.list_upstream_gateways("asia") == ["main-gateway-0", "base-gateway-0"]
    assert config.list_upstream_gateways("main") == ["base-gateway-0"]
    assert get_link_address(config, "asia-gateway-0", "asia-base")[0] == "x.test"
    assert list_key_names(tmp_path / "hosts/e1.test") == ["asia-gateway-1"]
    assert 'site_role: "edge"' in (tmp_path / "clients/monitor/prometheus.yml").read_text()


def test_node_counts_and_link_addresses_reach_the_bundles(tmp_path):
    options = [
        "--relays-per-site=4",
        "--gateways-per-site=3",
        "--link-address=m1.test/base-main-backup=x.test",
    ]
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS, *options, "--public-host=m1.test=alerts.test")
    config = load_config(tmp_path / "hosts/b.test/polaris.toml")
    assert len(config.nodes) == 4 + 4 * 4 + 2 * 3
    assert get_link_address(config, "main-relay-3", "base-main-backup") == ("x.test", 7401)
    assert get_link_address(config, "main-relay-3", "base-main-primary") == ("m1.test", 7401)
    assert config.nodes["main-gateway-0"].url == "https://alerts.test:8402"


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (HOST_OPTIONS[1:], "add --host summit=ADDRESS"),
        (["--ledgers-per-site=2"], "--ledgers-per-site: invalid value 2; expected 1 or 3"),
        (["--host=s.test"], "expected --host SITE=HOST"),
        ([*HOST_OPTIONS, "--link-address=m0.test/main-backup=x.test"], "did you mean 'base-main-backup'?"),
    ],
)
def test_invalid_options_write_nothing(tmp_path, options, expected_message):
    assert expected_message in run_polaris("init", "--directory", tmp_path, *options, expected_status=1)
    assert list(tmp_path.iterdir()) == []


def test_existing_configuration_is_never_overwritten(config_path):
    text = config_path.read_text()
    assert "exists" in run_polaris(
        "init", "--directory", config_path.parent, *HOST_OPTIONS, expected_status=1
    )
    assert config_path.read_text() == text


def test_removed_node_leaves_its_bundle(config, tmp_path):
    write_bundles(config, tmp_path)
    bundle = tmp_path / "hosts" / config.nodes.pop("main-gateway-0").host
    write_bundles(config, tmp_path)
    assert list_key_names(bundle) == ["main-ledger", "main-relay-0"]
    assert list(bundle.rglob("*gateway*")) == []


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed")
@pytest.mark.parametrize("data_directory", ["/var/lib/polaris/main-relay-0", '/data/100% "full" $disk'])
def test_systemd_accepts_the_unit(config, tmp_path, data_directory):
    config.nodes["main-relay-0"] = replace(config.nodes["main-relay-0"], data_directory=data_directory)
    unit_path = tmp_path / "polaris-main-relay-0.service"
    unit_path.write_text(format_unit(config, "main-relay-0").replace(EXECUTABLE_PATH, sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", unit_path], capture_output=True, text=True)
    assert result.returncode == 0 and unit_path.name not in result.stderr, result.stderr


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed")
def test_systemd_accepts_the_watchers_unit(tmp_path):
    run_polaris("init", "--directory", tmp_path, *HOST_OPTIONS)
    unit_path = tmp_path / "clients/ingest/systemd" / WATCHER_UNIT_NAME
    unit_path.write_text(unit_path.read_text().replace(EXECUTABLE_PATH, sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", unit_path], capture_output=True, text=True)
    assert result.returncode == 0 and unit_path.name not in result.stderr, result.stderr


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setpriv"), reason="needs root and setpriv")
def test_privileged_command_of_the_unit_cannot_write_through_a_link(config):
    (command,) = re.findall(r"^Exec\w+=[+!](.*)", format_unit(config, "main-relay-0"), re.MULTILINE)
    with tempfile.TemporaryDirectory() as directory:
        (root := Path(directory)).chmod(0o755)
        (target := root / "target").mkdir(mode=0o755)
        (root / "credentials").symlink_to(target)
        arguments = command.replace("/etc/polaris", directory).replace("=polaris", "=65534").split()
        assert subprocess.run(arguments).returncode != 0
        assert not any(target.iterdir())
        os.chown(target, 65534, 65534)
        assert subprocess.run(arguments).returncode == 0
        assert (target / "membership").stat().st_uid == 65534
