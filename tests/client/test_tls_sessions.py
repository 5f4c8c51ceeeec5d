import ssl
from unittest.mock import Mock

import pytest
from aiohttp import web

from polaris_relay.client.subscription import tls_sessions
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.client.subscription.tls_sessions import list_offered_groups, should_offer_x25519
from polaris_relay.security.credentials import create_server_context, get_ca_path

SECP256R1, SECP384R1, X25519, X25519_MLKEM768 = 23, 24, 29, 4588


def create_context_with_group(name):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.set_ecdh_curve(name)
    except ssl.SSLError:
        pytest.skip(f"this version of Python cannot select the group {name}")
    return context


@pytest.mark.parametrize(("name", "group"), [("X25519", X25519), ("secp384r1", SECP384R1)])
def test_groups_are_read_from_the_client_hello(name, group):
    assert list_offered_groups(create_context_with_group(name)) == (group,)


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ((SECP384R1, SECP256R1, X25519), True),
        ((SECP384R1, SECP256R1), False),
        ((X25519, SECP384R1), False),
        ((X25519_MLKEM768, X25519), False),
        ((SECP384R1, X25519_MLKEM768, X25519), False),
        ((), False),
    ],
)
def test_x25519_replaces_only_a_slower_classical_group_and_only_if_the_host_allows_it(groups, expected):
    assert should_offer_x25519(groups) is expected


async def test_gateway_that_refuses_x25519_is_reached_with_the_default_groups(
    config, serve_node, monkeypatch
):
    def create_restricted_context(*arguments, **options):
        context = create_server_context(*arguments, **options)
        context.set_ecdh_curve("secp384r1")
        return context

    async def handle_request(request):
        return web.Response(text="reply")

    create_context_with_group("X25519")
    monkeypatch.setattr("tests.client.conftest.create_server_context", create_restricted_context)
    monkeypatch.setattr(tls_sessions, "should_offer_x25519", lambda groups: True)
    await serve_node("main-gateway-0", [web.get("/", handle_request)])
    url = config.nodes["main-gateway-0"].url
    pool = GatewayPool([url], "token", get_ca_path(config))
    assert await pool.fetch_body("/", {}) == b"reply"
    assert not pool._tls_peers[url].accepts_fast_group
    await pool.close()


def test_python_that_cannot_select_x25519_uses_the_default_groups(monkeypatch):
    monkeypatch.setattr(tls_sessions, "should_offer_x25519", lambda groups: True)
    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", Mock(side_effect=ssl.SSLError("UNKNOWN_GROUP")))
    assert not tls_sessions.TlsContexts(None).is_restricted
