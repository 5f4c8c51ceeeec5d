import asyncio
import contextlib
import shutil
from functools import partial
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment import certificates, token_keys
from polaris_relay.deployment.bundles import write_bundles
from polaris_relay.gateway.browser_access import TicketIssuer
from polaris_relay.gateway.state import GatewayState
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.model.errors import AuthenticationError, InvalidInputError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.http_server import create_application, refuse_replaced_nodes, refuse_revoked_readers
from polaris_relay.protocol.gateway_messages import RevocationQuery, RevocationUpdate
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.security.credentials import (
    TRUSTED_TOKEN_KEYS_FILE,
    create_client_context,
    create_server_context,
    get_credential_path,
)
from polaris_relay.security.generations import GenerationTable
from polaris_relay.security.tokens import (
    compute_holder_id,
    issue_token,
    list_tokens,
    list_trusted_key_ids,
    read_revocations,
    revoke_key,
    revoke_token,
    split_pem_blocks,
)
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

GATEWAY, LEDGER = "main-gateway-0", "base-ledger"
REVOKED_IDS = {compute_holder_id("reader")}


@pytest.fixture
def config(tmp_path):
    config = plan_cluster(ClusterOptions()).config
    nodes = {name: replace(node, data_directory=str(tmp_path / name)) for name, node in config.nodes.items()}
    config = replace(
        config, nodes=nodes, settings=Settings(credentials_directory=str(tmp_path / "credentials"))
    )
    certificates.create_credentials(config)
    return config


def rotate_key(config):
    for run_step in (token_keys.add_key, token_keys.use_key, token_keys.retire_keys):
        run_step(config)


def create_unrecorded_revocation(config):
    """Return a revocation that the credentials lack, as after their restore from a backup."""
    revocation = certificates.revoke_reader(config, "reader")
    shutil.rmtree(f"{config.settings.credentials_directory}/tokens")
    return revocation


def install_bundle(config, node_name, output_directory):
    write_bundles(config, output_directory)
    directory = output_directory / "hosts" / config.nodes[node_name].host / "credentials"
    return replace(config, settings=Settings(credentials_directory=str(directory)))


@pytest.mark.parametrize("earlier_rotation_count", [0, 1])
def test_revocation_outlives_its_key_and_reaches_an_empty_node(config, tmp_path, earlier_rotation_count):
    for _ in range(earlier_rotation_count):
        rotate_key(config)
    ledger = RevocationSet(install_bundle(config, LEDGER, tmp_path / "old"), LEDGER, Mock())
    ledger.add_revocation(create_unrecorded_revocation(config))
    rotate_key(config)

    def send_message(destination, message, priority):
        if destination in nodes:
            nodes[destination].handle_message(Envelope(*nodes.keys() - {destination}, message, 0.0))

    nodes = {
        name: RevocationSet(install_bundle(config, name, tmp_path / name), name, send_message)
        for name in (GATEWAY, LEDGER)
    }
    key_ids = set(read_revocations(config))
    assert len(key_ids - REVOKED_IDS) == len(key_ids) == earlier_rotation_count + 1
    assert (nodes[LEDGER].token_ids, nodes[GATEWAY].token_ids) == (REVOKED_IDS | key_ids, key_ids)
    nodes[GATEWAY].query_peers()
    assert nodes[GATEWAY].token_ids == REVOKED_IDS | key_ids


def test_stored_revocation_outlives_credentials_that_never_had_its_key(config, tmp_path):
    restored_config = install_bundle(config, LEDGER, tmp_path / "backup")
    rotate_key(config)
    RevocationSet(config, LEDGER, Mock()).add_revocation(create_unrecorded_revocation(config))
    key_ids = set(list_trusted_key_ids(restored_config))
    assert RevocationSet(restored_config, LEDGER, Mock()).token_ids == REVOKED_IDS | key_ids


def test_emptied_node_keeps_its_revocations_without_a_peer(config, tmp_path):
    host_config = install_bundle(config, GATEWAY, tmp_path / "bundles")
    RevocationSet(host_config, GATEWAY, Mock()).add_revocation(create_unrecorded_revocation(config))
    shutil.rmtree(config.nodes[GATEWAY].data_directory)
    assert RevocationSet(host_config, GATEWAY, Mock()).token_ids == REVOKED_IDS


def test_ticket_ends_with_the_key_of_its_token(config):
    claims = list_tokens(config)[0]
    ticket = TicketIssuer(config, GATEWAY).issue_ticket(claims).ticket
    assert TicketIssuer(config, GATEWAY).verify_ticket(ticket) == claims
    rotate_key(config)
    with pytest.raises(AuthenticationError, match="invalid ticket"):
        TicketIssuer(config, GATEWAY).verify_ticket(ticket)


async def test_revocation_ends_an_open_download(config):
    async def generate_chunks():
        while True:
            yield b"pixels"
            await asyncio.sleep(0.01)

    async def send_file(request):
        return web.Response(body=generate_chunks())

    app, revocations = create_application(), RevocationSet(config, LEDGER, Mock())
    app.router.add_get("/", send_file)
    refuse_revoked_readers(app, lambda: revocations.token_ids)
    server = test_utils.TestServer(app)
    await server.start_server(ssl=create_server_context(config, LEDGER))
    async with contextlib.AsyncExitStack() as stack, aiohttp.ClientSession() as session:
        stack.push_async_callback(server.close)
        reader, admin = [
            await session.get(
                server.make_url("/"), ssl=create_client_context(config, name), raise_for_status=True
            )
            for name in ("reader", "admin")
        ]
        revocations.add_revocation(certificates.revoke_reader(config, "reader"))
        with pytest.raises(aiohttp.ClientError):
            await asyncio.wait_for(reader.read(), 30)
        admin.content.read_nowait()
        assert await admin.content.readany()


def connect_nodes(configs):
    def send_message(source, destination, message, priority):
        if destination in nodes:
            nodes[destination].handle_message(Envelope(source, message, 0.0))

    nodes = {name: RevocationSet(item, name, partial(send_message, name)) for name, item in configs.items()}
    return nodes


def test_host_from_a_backup_before_a_key_rotation_learns_later_revocations(config, tmp_path):
    names = GATEWAY, "main-relay-0", "main-ledger"
    configs = {name: install_bundle(config, name, tmp_path / "backup") for name in names}
    rotate_key(config)
    certificates.revoke_reader(config, "reader")
    nodes = connect_nodes(configs | {LEDGER: config})
    nodes[GATEWAY].query_peers()
    nodes[GATEWAY].query_peers()  # The next round informs the peers that had answered before LEDGER.
    assert [name for name in names if not nodes[name].token_ids >= REVOKED_IDS] == []


async def test_host_from_a_backup_before_a_key_rotation_refuses_the_retired_key(config, tmp_path):
    restored_config, token = install_bundle(config, GATEWAY, tmp_path / "backup"), issue_token(config, "old")
    rotate_key(config)
    rotate_key(config)
    nodes = connect_nodes(
        {GATEWAY: restored_config, LEDGER: install_bundle(config, LEDGER, tmp_path / "new")}
    )
    nodes[GATEWAY].query_peers()
    restored, current = (
        WorkerState(item, GATEWAY, Mock(), Mock(), Mock()) for item in (restored_config, config)
    )
    assert restored.authenticate_token(token).subject == "old"
    for worker in (restored, current):
        await worker.apply_update(GatewayState(revoked_token_ids=nodes[GATEWAY].token_ids), [])
    assert current.authenticate_token(issue_token(config, "new")).subject == "new"
    with pytest.raises(AuthenticationError, match="retired"):
        restored.authenticate_token(token)


def test_revocation_with_an_unknown_key_from_a_gateway_is_not_stored_or_forwarded(config, tmp_path):
    ledger_config = install_bundle(config, LEDGER, tmp_path / "bundles")
    rotate_key(config)
    nodes = connect_nodes({GATEWAY: config, LEDGER: ledger_config})
    nodes[GATEWAY].add_revocation(certificates.revoke_reader(config, "reader"))
    assert RevocationSet(ledger_config, LEDGER, Mock()).token_ids == set()
    other = "base-gateway-0"
    nodes[other] = Mock()
    nodes[LEDGER].handle_message(Envelope(other, RevocationQuery(b""), 0.0))
    assert nodes[other].handle_message.call_args.args[0].message.revocations == []


async def test_retirement_of_a_key_ends_its_open_streams(config):
    old_token = issue_token(config, "old")
    token_keys.add_key(config)
    token_keys.use_key(config)
    worker = WorkerState(config, GATEWAY, Mock(), Mock(), Mock())
    old_claims, new_claims = map(worker.authenticate_token, (old_token, issue_token(config, "new")))
    token_keys.retire_keys(config)
    await worker.apply_update(GatewayState(revoked_token_ids=frozenset(read_revocations(config))), [])
    worker.check_claims(new_claims)
    with pytest.raises(AuthenticationError, match="retired"):
        worker.check_claims(old_claims)


@pytest.mark.parametrize("is_stored_before_the_key_is_known", [False, True])
def test_key_cannot_revoke_its_successor_or_itself(config, tmp_path, is_stored_before_the_key_is_known):
    old_config = install_bundle(config, GATEWAY, tmp_path / "old")
    token_keys.add_key(config)
    new_id, old_id = list_trusted_key_ids(config)
    for key in split_pem_blocks(get_credential_path(config, TRUSTED_TOKEN_KEYS_FILE).read_bytes()):
        revoke_key(config, key)  # The old key still signs.
    forged = read_revocations(config)
    shutil.rmtree(f"{config.settings.credentials_directory}/tokens")
    if is_stored_before_the_key_is_known:
        RevocationSet(old_config, GATEWAY, Mock()).add_revocation(forged[new_id])
    revocations = RevocationSet(config, GATEWAY, Mock())
    revocations.handle_message(Envelope(LEDGER, RevocationUpdate(list(forged.values()), False), 0.0))
    assert revocations.token_ids == set()
    with pytest.raises(AuthenticationError, match="newer key"):
        revocations.add_revocation(forged[new_id])
    token_keys.use_key(config)
    token_keys.retire_keys(config)
    assert RevocationSet(config, GATEWAY, Mock()).token_ids == {old_id}


def test_revocation_has_the_same_size_for_every_token(config):
    issue_token(config, "a", token_id="0" * 16)
    issue_token(config, "é" * 200, token_id="1" * 16, programs=[f"{index:064}" for index in range(64)])
    assert len(revoke_token(config, "0" * 16)) == len(revoke_token(config, "1" * 16))


def test_revocation_at_one_relay_reaches_every_node_without_a_gateway(config, tmp_path):
    names = [name for name, node in config.nodes.items() if node.role is not NodeRole.GATEWAY]
    nodes = connect_nodes({name: install_bundle(config, name, tmp_path / name) for name in names})
    running_nodes = dict(nodes)
    nodes.clear()
    running_nodes["archive-relay-0"].add_revocation(create_unrecorded_revocation(config))
    nodes.update(running_nodes)
    for name in [name for name in names if config.nodes[name].role is NodeRole.LEDGER]:
        nodes[name].query_peers()
    assert [name for name in names if nodes[name].token_ids != REVOKED_IDS] == []


def test_replacement_reaches_every_node_and_no_gateway_can_claim_one(config, tmp_path):
    configs = {name: install_bundle(config, name, tmp_path / name) for name in config.nodes}
    GenerationTable(configs["base-relay-0"]).accept_generation("base-relay-0", 5)
    GenerationTable(configs[GATEWAY]).accept_generation("summit-ledger", 7)
    nodes = connect_nodes(configs)
    for name in [name for name, node in config.nodes.items() if node.role is not NodeRole.RELAY]:
        nodes[name].query_peers()
    tables = {name: GenerationTable(item) for name, item in configs.items()}
    assert {table.get_generation("base-relay-0") for table in tables.values()} == {5}
    assert [name for name, table in tables.items() if table.get_generation("summit-ledger")] == [GATEWAY]


async def test_certificate_of_a_removed_node_is_refused(config):
    nodes = {name: node for name, node in config.nodes.items() if name != GATEWAY}
    app = create_application()
    app.router.add_get("/", AsyncMock(side_effect=lambda request: web.Response()))
    refuse_replaced_nodes(app, lambda: GenerationTable(replace(config, nodes=nodes)))
    server = test_utils.TestServer(app)
    await server.start_server(ssl=create_server_context(config, LEDGER))
    async with contextlib.AsyncExitStack() as stack, aiohttp.ClientSession() as session:
        stack.push_async_callback(server.close)
        statuses = [
            (await session.get(server.make_url("/"), ssl=create_client_context(config, name))).status
            for name in (GATEWAY, "base-gateway-0", "reader")
        ]
    assert statuses == [403, 200, 200]


def test_token_that_restored_credentials_lack_can_be_revoked(config):
    issue_token(config, "alice", token_id="a" * 16)
    shutil.rmtree(f"{config.settings.credentials_directory}/tokens")
    revocations = RevocationSet(config, GATEWAY, Mock())
    revocations.add_revocation(revoke_token(config, "a" * 16))
    assert revocations.token_ids == {"a" * 16} == {claims.token_id for claims in list_tokens(config)}
    with pytest.raises(InvalidInputError, match="alice"):
        revoke_token(config, "alice")
