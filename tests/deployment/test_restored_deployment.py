"""The administrator's commands after a restore of their directory, and after their own interruption."""

import shutil
import ssl
import time
from pathlib import Path

import pytest
from typer.testing import CliRunner

from polaris_relay.cli import certificates, hosts, init, token
from polaris_relay.config.file import load_config, write_config
from tests.deployment.loopback import run_polaris
from tests.deployment.test_hosts_command import HOST_OPTIONS

INIT_OPTIONS = [*HOST_OPTIONS, "--ledgers-per-site=1", "--relays-per-site=3"]


@pytest.fixture
def config_path(tmp_path):
    run_polaris("init", "--directory", tmp_path / "deployment", *INIT_OPTIONS)
    return tmp_path / "deployment/polaris.toml"


def replace_main_host(config_path):
    run_polaris("hosts", "replace", "m.test", "--config", config_path)
    return read_bundled_generation(config_path)


def read_bundled_generation(config_path):
    return load_config(config_path.parent / "hosts/m.test/polaris.toml").nodes["main-relay-2"].generation


def test_new_configuration_takes_the_generations_of_restored_certificates(config_path):
    generation = replace_main_host(config_path)
    certificate = (path := config_path.parent / "credentials/main-relay-2.pem").read_bytes()
    config_path.unlink()
    run_polaris("init", "--directory", config_path.parent, *INIT_OPTIONS)
    assert (read_bundled_generation(config_path), path.read_bytes()) == (generation, certificate)
    assert replace_main_host(config_path) > generation


def test_replacement_from_an_outdated_backup_has_a_higher_generation(config_path, tmp_path):
    backup_directory = shutil.copytree(config_path.parent, tmp_path / "backup")
    generation = replace_main_host(config_path)
    time.sleep(1)  # The resolution of a generation.
    assert replace_main_host(backup_directory / "polaris.toml") > generation


@pytest.mark.parametrize("command", ["renew", "add-ca"])
def test_outdated_configuration_lowers_no_generation(config_path, command):
    text = config_path.read_text()
    generation = replace_main_host(config_path)
    config_path.write_text(text)
    assert "polaris init" in run_polaris("certificates", command, "--config", config_path, expected_status=1)
    assert read_bundled_generation(config_path) == generation


def test_added_relay_continues_the_generation_of_its_name(config_path):
    new_node = load_config(config_path).nodes["main-relay-2"]
    generation = replace_main_host(config_path)
    config = load_config(config_path)
    del config.nodes["main-relay-2"]
    for added_nodes in ({}, {"main-relay-2": new_node}):
        config.nodes.update(added_nodes)
        write_config(config, config_path)
        run_polaris("init", "--directory", config_path.parent)
    assert read_bundled_generation(config_path) == generation


@pytest.mark.parametrize(
    ("module", "command", "rename_count"),
    [
        (hosts, "replace m.test=m2.test", 3),
        (hosts, "replace m.test=m2.test", 20),
        (hosts, "grow base", 12),
        (certificates, "add-reader alice", 12),
        (token, "use-key", 12),
        (certificates, "renew", 1),
    ],
)
def test_interrupted_command_can_be_completed(config_path, monkeypatch, module, command, rename_count):
    run_polaris("token", "add-key", "--config", config_path)
    arguments, replace_path, targets = [*command.split(), "--config", str(config_path)], Path.replace, []

    def replace_or_interrupt(path, target):
        if len(targets) == rename_count:
            raise SystemExit(137)
        targets.append(target)
        return replace_path(path, target)

    monkeypatch.setattr(Path, "replace", replace_or_interrupt)
    assert CliRunner().invoke(module.app, arguments).exit_code == 137
    if command == "renew":
        run_polaris("init", "--directory", config_path.parent)
    else:
        run_polaris(module.__name__.rpartition(".")[2], *arguments)
    for name, node in load_config(config_path).nodes.items():
        stem = config_path.parent / "hosts" / node.host / "credentials" / name
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(f"{stem}.pem", f"{stem}.key")


def test_first_init_that_is_interrupted_between_the_authoritys_files_can_be_completed(tmp_path, monkeypatch):
    replace_path, authority_paths = Path.replace, []

    def replace_or_interrupt(path, target):
        if Path(target).name in ("ca.pem", "ca.key"):
            authority_paths.append(target)
            if len(authority_paths) == 2:
                raise SystemExit(137)
        return replace_path(path, target)

    monkeypatch.setattr(Path, "replace", replace_or_interrupt)
    assert CliRunner().invoke(init.app, ["--directory", str(tmp_path), *INIT_OPTIONS]).exit_code == 137
    run_polaris("init", "--directory", tmp_path)
    assert (tmp_path / "hosts/m.test/credentials/ca.pem").exists()
