import json
import socket
import ssl
import time
from datetime import timedelta
from email.utils import formatdate
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polaris_relay.config.file import load_config
from polaris_relay.deployment import authority
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.deployment.certificates import issue_certificates
from polaris_relay.deployment.doctor import host_checks
from polaris_relay.deployment.doctor.runner import run_checks
from polaris_relay.security.credentials import get_key_path
from polaris_relay.security.generations import GenerationTable
from tests.deployment.loopback import run_polaris, write_loopback_config
from tests.deployment.servers import serve_monitoring

NODE_NAME = "base-relay-0"


async def describe_check(config, check, subject=NODE_NAME):
    results = await run_checks(config, [NODE_NAME])
    result = next(result for result in results if (result.check, result.subject) == (check, subject))
    return f"{result.severity}: {result.detail}"


def test_exit_status_is_1_only_after_an_error(config, config_path):
    assert "Errors: 0" in run_polaris("doctor", "--config", config_path)
    get_key_path(config, NODE_NAME).chmod(0o644)
    results = json.loads(run_polaris("doctor", "--config", config_path, "--json", expected_status=1))
    assert [result["subject"] for result in results if result["severity"] == "error"] == [f"{NODE_NAME}.key"]


@pytest.mark.parametrize("name", ["readers/a.key", "readers/a.token", "token-signing-next.private"])
def test_every_secret_must_be_private(config, name):
    (path := Path(config.settings.credentials_directory, name)).parent.mkdir(exist_ok=True)
    path.touch()
    path.chmod(0o644)
    assert [result.subject for result in host_checks.check_key_permissions(config)] == [path.name]


@pytest.mark.parametrize(("days", "expected"), [(-1, "error: expired"), (9, "warning: expires"), (99, "ok")])
async def test_certificate_expiry_is_reported(config, monkeypatch, days, expected):
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY", timedelta(days=days))
    issue_certificates(config, [NODE_NAME])
    assert (await describe_check(config, "certificate")).startswith(expected)


async def test_certificate_without_a_configured_address_is_an_error(config):
    config.nodes[NODE_NAME] = replace(config.nodes[NODE_NAME], public_host=config.nodes["main-ledger"].host)
    assert (await describe_check(config, "certificate")).startswith("error: it lacks a configured")


async def test_replaced_node_is_an_error(config):
    assert await describe_check(config, "membership") == "ok: generation 0"
    GenerationTable(config).accept_generation(NODE_NAME, 1)
    assert (await describe_check(config, "membership")).startswith(f"error: {NODE_NAME} has been replaced")


@pytest.mark.parametrize(
    ("node_name", "expected"),
    [
        ("summit-ledger", "error"),
        ("base-ledger", "error"),
        ("main-ledger", "error"),
        ("archive-ledger", "warning"),
        ("main-relay-0", "warning"),
    ],
)
def test_read_only_membership_directory_is_an_error_at_a_voting_ledger(
    config, monkeypatch, node_name, expected
):
    monkeypatch.setattr(host_checks.os, "access", lambda *arguments: False)
    assert host_checks.check_membership(config, node_name).severity == expected


def test_ledgers_that_share_a_host_are_a_warning(tmp_path):
    config = load_config(
        write_loopback_config(tmp_path, {"summit": 3, "base": 2, "main": 4}, ledgers_per_site=3)
    )
    assert [result.subject for result in host_checks.check_ledger_hosts(config)] == ["base", "archive"]


async def test_occupied_port_is_an_error(config):
    node = config.nodes[NODE_NAME]
    with socket.create_server((node.host, node.port)):
        assert (await describe_check(config, "ports")).startswith(f"error: cannot listen on {node.host}")
    assert (await describe_check(config, "ports")).startswith("ok: not running")


@pytest.mark.parametrize(("offset_s", "expected"), [(-600, "differs by -"), (600, "differs by +"), (0, "ok")])
async def test_clock_offset_of_another_node_is_reported(config, offset_s, expected):
    headers = {"Date": formatdate(time.time() + offset_s, usegmt=True)} if offset_s else {}
    async with serve_monitoring(config, "main-ledger", headers=headers):
        assert expected in await describe_check(config, "clock", "host")


async def test_backup_link_on_the_primary_route_is_a_warning(config):
    assert (await describe_check(config, "link", "base-main-backup")).startswith("warning: shares its route")


async def test_host_limits_are_warnings(config, monkeypatch):
    monkeypatch.setattr(host_checks, "is_bbr_available", lambda: False)
    monkeypatch.setattr("resource.getrlimit", lambda _: (1024, 4096))
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=10**12, free=10**6))
    assert (await describe_check(config, "bbr", "host")).startswith("warning: unavailable")
    assert (await describe_check(config, "open files", "host")).startswith("warning: hard limit 4096")
    assert (await describe_check(config, "disk")).startswith("warning: 0.0 of 1000.0 GB free")


def corrupt_signature(path):
    content = bytearray(ssl.PEM_cert_to_DER_cert(path.read_text()))
    content[-1] ^= 1
    path.write_text(ssl.DER_cert_to_PEM_cert(content))


@pytest.mark.parametrize(
    ("file_name", "damage_file"),
    [
        (f"{NODE_NAME}.pem", Path.unlink),
        ("token-signing.pub", Path.unlink),
        (f"{NODE_NAME}.pem", corrupt_signature),
    ],
)
def test_bundle_with_which_a_node_cannot_run_is_an_error(config, tmp_path, file_name, damage_file):
    write_bundles(config, tmp_path)
    bundle = tmp_path / "hosts" / config.nodes[NODE_NAME].host
    damage_file(bundle / "credentials" / file_name)
    assert "Errors: 1." in run_polaris("doctor", "--config", bundle / "polaris.toml", expected_status=1)


async def test_cluster_without_a_ledger_is_an_error(config):
    async with serve_monitoring(config, NODE_NAME):
        errors = {
            (item.check, item.subject) for item in await run_checks(config, []) if item.severity == "error"
        }
    assert ("ledger_majority_lost", "base") in errors


@pytest.mark.parametrize("local_nodes", [[], [NODE_NAME]])
async def test_cluster_that_has_stopped_is_an_error(config, local_nodes):
    Path(config.nodes[NODE_NAME].data_directory, "images").mkdir(parents=True)
    assert "site_down" in {
        item.check for item in await run_checks(config, local_nodes) if item.severity == "error"
    }
