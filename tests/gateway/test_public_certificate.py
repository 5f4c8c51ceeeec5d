"""A gateway's public certificate, from an authority that the test creates."""

import asyncio
import json
import os
import signal
import ssl
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from msgspec.structs import replace

from polaris_relay.client.operations.observer import fetch_health
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import PublicCertificateConfig, Settings
from polaris_relay.config.file import load_config, write_config
from polaris_relay.gateway.public_certificate import PemPair, read_state
from polaris_relay.model.errors import ConfigError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.gateway.session import TIMEOUT_S, EventReader, list_processes

NAME = "localhost"
PEM = serialization.Encoding.PEM
NOW = datetime.now(UTC)


def issue_certificate(name, issuer=None, *, is_authority=False, remaining_days=89, key=None):
    """Return the certificate and its key. Its lifetime is 90 days."""
    key = key or ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    expiry = NOW + timedelta(remaining_days)
    usage = x509.KeyUsage(True, False, False, False, False, is_authority, is_authority, False, False)
    builder = (
        x509.CertificateBuilder(
            issuer_name,
            subject,
            key.public_key(),
            x509.random_serial_number(),
            expiry - timedelta(90),
            expiry,
        )
        .add_extension(x509.BasicConstraints(is_authority, None), True)
        .add_extension(usage, True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), False)
    )
    if not is_authority:
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
        builder = builder.add_extension(x509.ExtendedKeyUsage([x509.ExtendedKeyUsageOID.SERVER_AUTH]), False)
    return builder.sign(issuer_key, hashes.SHA256()), key


ROOT = issue_certificate("Test root", is_authority=True)
INTERMEDIATE = issue_certificate("Test intermediate", ROOT, is_authority=True)


def create_pair(name=NAME, **options):
    leaf, key = issue_certificate(name, INTERMEDIATE, **options)
    key_pem = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return PemPair(leaf.public_bytes(PEM) + INTERMEDIATE[0].public_bytes(PEM), key_pem)


def install_pair(directory, pair):
    """Replace two symbolic links, as certbot does."""
    paths = directory / "fullchain.pem", directory / "privkey.pem"
    for path, content in zip(paths, pair, strict=True):
        (target := directory / os.urandom(8).hex()).write_bytes(content)
        path.unlink(missing_ok=True)
        path.symlink_to(target)
    return PublicCertificateConfig(NAME, *map(str, paths))


def set_certificate(config, node_names, certificate):
    nodes = {name: replace(config.nodes[name], public_certificate=certificate) for name in node_names}
    return replace(config, nodes=config.nodes | nodes)


def test_every_truncation_of_either_file_keeps_the_previous_pair(tmp_path):
    previous, pair = create_pair(), create_pair()
    config = install_pair(tmp_path, pair)
    for path, content, parameter in zip(
        (config.chain_file, config.key_file), pair, pair._fields, strict=True
    ):
        for size in range(len(content) - 1):
            Path(path).write_bytes(content[:size])
            state = read_state(config, previous, NOW)
            assert state.pair == previous and state.problem.startswith(f"{parameter}_file is incomplete"), (
                size
            )
        Path(path).write_bytes(content.replace(b"\n", b"\r\n"))
    assert read_state(config, previous, NOW).problem is None


@pytest.mark.parametrize(
    ("pair", "expected"),
    [
        (create_pair()._replace(key=create_pair().key), "key_file is not the key of the certificate"),
        (create_pair(remaining_days=-1), "chain_file expired on"),
        (create_pair(remaining_days=91), "chain_file is not valid for localhost"),
        (create_pair("other.example.org"), "chain_file is not valid for localhost"),
    ],
    ids=["mismatched", "expired", "not_yet_valid", "other_name"],
)
def test_invalid_pair_is_not_served(tmp_path, pair, expected):
    for previous in (None, create_pair()):
        state = read_state(install_pair(tmp_path, pair), previous, NOW)
        assert state.pair == previous and state.problem.startswith(expected)


def test_unchanged_pair_is_reported_before_and_after_its_expiry(tmp_path):
    config = install_pair(tmp_path, pair := create_pair())
    problems = [read_state(config, pair, NOW + timedelta(days)).problem for days in (60, 80, 90)]
    assert problems[0] is None and "expires on" in problems[1] and "expired on" in problems[2]


@pytest.mark.parametrize(
    ("node_name", "name", "expected"),
    [
        ("main-gateway-0", "Gateway.example.org", "only the cluster's authority"),
        ("main-gateway-0", "main-gateway-0", "only the cluster's authority"),
        ("main-gateway-0", "https://alerts.example.org", "invalid value"),
        ("main-gateway-0", "192.0.2.1", "invalid value"),
        ("main-ledger", "alerts.example.org", "only a gateway"),
    ],
)
def test_unusable_name_is_refused(tmp_path, node_name, name, expected):
    config = GatewayHarness(tmp_path, 1, 1).config
    nodes = {
        key: replace(node, host="gateway.example.org", port=1000 + index, http_port=2000 + index)
        for index, (key, node) in enumerate(config.nodes.items())
    }
    certificate = PublicCertificateConfig(name, "fullchain.pem", "privkey.pem")
    write_config(set_certificate(replace(config, nodes=nodes), [node_name], certificate), tmp_path / "a.toml")
    with pytest.raises(ConfigError, match=expected):
        load_config(tmp_path / "a.toml")


async def fetch_certificates(port, context):
    """Return the leaves of 24 new connections, which reach both workers. None stands for a refusal."""
    certificates = set()
    for _ in range(24):
        try:
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context, server_hostname=NAME)
        except (ssl.SSLError, ConnectionError) as error:
            assert not isinstance(error, ssl.SSLCertVerificationError)
            certificates.add(None)
        else:
            certificates.add(
                x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(True))
            )
            writer.transport.abort()
    return certificates


@pytest.mark.slow
async def test_gateway_reloads_in_every_worker_and_serves_both_kinds_of_client(tmp_path):
    """The third gateway has no public certificate."""
    harness = GatewayHarness(tmp_path, 3, 2, Settings(link_timeout_s=1.0, watchdog_timeout_s=12.0))
    harness.remove_unstarted_gateways()
    names = ["main-gateway-0", "main-gateway-1"]
    harness.config = set_certificate(
        harness.config, names, PublicCertificateConfig(NAME, "fullchain.pem", "privkey.pem")
    )
    (root_path := tmp_path / "root.pem").write_bytes(ROOT[0].public_bytes(PEM))
    context = ssl.create_default_context(cafile=root_path)

    async def wait_for_value(fetch_value, expected):
        async with asyncio.timeout(TIMEOUT_S):
            while await fetch_value() != expected:
                await asyncio.sleep(0.1)

    async def wait_for_pair(pair):
        await wait_for_value(lambda: fetch_certificates(node.http_port, context), {get_leaf(pair)})

    def get_leaf(pair):
        return x509.load_pem_x509_certificate(pair.chain)

    async def list_failing_gateways(text=""):
        problems = (await fetch_health(operator)).problems
        return [
            item.subject
            for item in problems
            if item.kind == "public_certificate_failing" and text in item.message
        ]

    async def fetch_peer_urls(url, tls_context):
        async with http.get(f"{url}/v1/status", ssl=tls_context) as response:
            return sorted((await response.json())["gateway_urls"])

    async with (
        harness,
        AsyncOperatorClient(harness.config) as operator,
        aiohttp.ClientSession(headers={"Authorization": f"Bearer {harness.access.token}"}) as http,
    ):
        node, peer = (harness.config.nodes[name] for name in names)
        assert await fetch_certificates(node.http_port, context) == {None}
        await wait_for_value(lambda: list_failing_gateways("cannot read chain_file"), names)
        install_pair(tmp_path, first := create_pair())
        await wait_for_pair(first)
        await wait_for_value(list_failing_gateways, [])

        cluster_context = ssl.create_default_context(cafile=harness.access.ca_certificate)
        await wait_for_value(
            lambda: fetch_peer_urls(node.url, cluster_context), sorted(harness.access.urls[1:])
        )
        assert await fetch_peer_urls(node.public_url, context) == [peer.public_url]
        async with http.get(node.public_url, ssl=context) as response:
            assert 'data-authority="public"' in await response.text()

        async with http.get(f"{node.public_url}/v1/batches/stream", ssl=context) as response:
            reader = EventReader(response)
            assert (await reader.read_until("heartbeat"))["gateway_urls"] == [peer.public_url]
            install_pair(tmp_path, second := create_pair(key=rsa.generate_private_key(65537, 2048)))
            await wait_for_pair(second)
            batch = create_random_batch("after-reload", 20_000, 1)
            harness.commit_batch(create_committed_batch(batch, SequenceNumber(5, 0), NOW.timestamp()))
            assert await reader.read_image_ids(1) == ["after-reload"]

        install_pair(tmp_path, create_pair()._replace(key=first.key))
        await wait_for_value(lambda: list_failing_gateways("is not the key"), names)
        parents, gateway_pid = list_processes(), harness.gateways[names[0]].pid
        os.kill(next(pid for pid in parents if parents.get(parents[pid]) == gateway_pid), signal.SIGKILL)
        await wait_for_pair(second)

        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "polaris_relay", "subscribe", "--url", node.public_url),
            *("--start", "earliest", "--no-follow", "--json", "--filter", "FALSE"),
            env=os.environ | {"SSL_CERT_FILE": str(root_path), "POLARIS_TOKEN": harness.access.token},
            stdout=asyncio.subprocess.PIPE,
        )
        assert json.loads((await process.communicate())[0])["image_id"] == "after-reload"
        assert not any("Traceback" in gateway.log_path.read_text() for gateway in harness.gateways.values())


@pytest.mark.parametrize("has_key", [False, True])
def test_chain_may_end_with_a_comment_or_its_key(tmp_path, has_key):
    pair = create_pair()
    pair = pair._replace(chain=pair.chain + (pair.key if has_key else b"# Renewed on 2027-01-08\n"))
    assert read_state(install_pair(tmp_path, pair), None, NOW) == (pair, None)
