import ssl
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from polaris_relay.deployment import certificates
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.security.credentials import create_client_context, get_ca_path
from tests.deployment.servers import fetch_text, serve_monitoring


def read_credentials(config):
    return {path.name: path.read_bytes() for path in Path(config.settings.credentials_directory).glob("*.*")}


@pytest.mark.parametrize(("name", "role"), [("ingest", "ingest"), ("base-relay-0", "relay")])
async def test_server_learns_the_name_and_role_of_the_peer(config, name, role):
    async with serve_monitoring(config, "main-ledger") as url:
        assert await fetch_text(f"{url}/identity", create_client_context(config, name)) == (
            200,
            f"{name} {role}",
        )


async def test_server_refuses_anonymous_foreign_and_tls_1_2_clients(config, tmp_path):
    other_config = replace(
        config, settings=replace(config.settings, credentials_directory=str(tmp_path / "other"))
    )
    certificates.create_credentials(other_config)
    foreign = create_client_context(other_config, "admin")
    foreign.load_verify_locations(get_ca_path(config))
    outdated = create_client_context(config, "admin")
    outdated.minimum_version = outdated.maximum_version = ssl.TLSVersion.TLSv1_2
    async with serve_monitoring(config, "main-ledger") as url:
        for context in (ssl.create_default_context(cafile=get_ca_path(config)), foreign, outdated):
            with pytest.raises(aiohttp.ClientError):
                await fetch_text(f"{url}/healthz", context)


def test_only_new_nodes_and_changed_addresses_get_new_certificates(config):
    before = read_credentials(config)
    config.nodes["main-relay-1"] = config.nodes["main-relay-0"]
    config.nodes["base-relay-0"] = replace(
        config.nodes["base-relay-0"], link_addresses={"summit-base": "a.test:1"}
    )
    certificates.create_credentials(config)
    changed_names = {name for name, data in read_credentials(config).items() if before.get(name) != data}
    assert changed_names == {"main-relay-1.pem", "main-relay-1.key", "base-relay-0.pem", "base-relay-0.key"}


async def test_old_certificate_works_until_its_authority_is_retired(config):
    certificates.add_authority(config)
    old_context = create_client_context(config, "admin")
    with pytest.raises(ConflictError, match="certificates renew"):
        certificates.retire_authorities(config)
    certificates.issue_certificates(config, certificates.list_holder_names(config))
    async with serve_monitoring(config, "main-ledger") as url:
        assert await fetch_text(f"{url}/identity", old_context) == (200, "admin admin")
    certificates.retire_authorities(config)
    async with serve_monitoring(config, "main-ledger") as url:
        assert (await fetch_text(f"{url}/healthz", create_client_context(config, "admin")))[0] == 200
        with pytest.raises(aiohttp.ClientError):
            await fetch_text(f"{url}/healthz", old_context)


def test_renewal_with_an_unknown_name_changes_nothing(config):
    before = read_credentials(config)
    with pytest.raises(InvalidInputError, match="unknown certificate holder 'ca'"):
        certificates.issue_certificates(config, ["admin", "ca"])
    assert read_credentials(config) == before


async def test_reader_who_is_added_during_a_rotation_is_valid_at_once(config):
    async with serve_monitoring(config, "main-ledger") as url:
        certificates.add_authority(config)
        certificates.add_reader(config, "alice")
        assert (await fetch_text(f"{url}/healthz", create_client_context(config, "readers/alice")))[0] == 200


def test_node_that_is_added_again_gets_a_certificate_of_a_trusted_authority(config):
    name = "base-relay-0"
    smaller = replace(config, nodes={key: node for key, node in config.nodes.items() if key != name})
    certificates.add_authority(smaller)
    certificates.issue_certificates(smaller, certificates.list_holder_names(smaller))
    certificates.retire_authorities(smaller)
    certificates.create_credentials(config)
    (authority,), (certificate,) = (certificates.read_certificates(config, key) for key in ("ca", name))
    certificate.verify_directly_issued_by(authority)
