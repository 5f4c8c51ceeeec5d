"""One URL that a reverse proxy answers, or whose certificate is invalid, does not decide a request."""

import asyncio
from datetime import timedelta

import pytest
from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.gateway_api.alert_search import ALERTS_PATH, COMPLETE_HEADER
from polaris_relay.gateway_api.sky_selections import SelectionKind, SkySelection
from polaris_relay.gateway_api.stream import CUTOUT_PATH
from polaris_relay.model.errors import AuthenticationError, InvalidInputError, RetryableError
from polaris_relay.security.credentials import CA_NAME, get_ca_path, get_certificate_path, get_key_path

NAMES = "main-gateway-0", "base-gateway-0"


@pytest.mark.parametrize("status", [200, 400, 403, 404])
@pytest.mark.parametrize(
    ("content_type", "text"), [("text/html", "<html></html>"), ("application/json", '{"message": "down"}')]
)
async def test_reply_of_a_reverse_proxy_is_neither_a_result_nor_final(
    config, serve_node, status, content_type, text
):
    async def send_page(request):
        return web.Response(status=status, text=text, content_type=content_type)

    async def send_alerts(request):
        return web.Response(text="alertId\n", content_type="text/csv", headers={COMPLETE_HEADER: "true"})

    async def send_cutout(request):
        return web.Response(body=b"SIMPLE", content_type="image/fits")

    await serve_node(NAMES[0], [web.get("/{path:.*}", send_page)])
    await serve_node(NAMES[1], [web.get(ALERTS_PATH, send_alerts), web.get(CUTOUT_PATH, send_cutout)])
    urls = [config.nodes[name].url for name in NAMES]
    async with AsyncSubscriber(urls, "token", get_ca_path(config)) as subscriber:
        assert await subscriber.export_alerts("csv") == b"alertId\n"
    async with AsyncSubscriber(urls, "token", get_ca_path(config)) as subscriber:
        assert await subscriber.fetch_cutout("image-0:D1:0") == b"SIMPLE"
    async with AsyncSubscriber(urls[0], "token", get_ca_path(config)) as subscriber:
        with pytest.raises(RetryableError, match=f"HTTP status {status}.*reverse proxy"):
            await subscriber.export_alerts("csv")


async def test_expired_certificate_is_retryable_and_named(config, serve_node):
    path = get_certificate_path(config, NAMES[0])
    original = x509.load_pem_x509_certificate(path.read_bytes())
    start_time = original.not_valid_before_utc - timedelta(days=2)
    builder = x509.CertificateBuilder(
        original.issuer,
        original.subject,
        original.public_key(),
        original.serial_number,
        start_time,
        start_time + timedelta(days=1),
        list(original.extensions),
    )
    key = serialization.load_pem_private_key(get_key_path(config, CA_NAME).read_bytes(), None)
    certificate = builder.sign(key, original.signature_hash_algorithm)
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
    await serve_node(NAMES[0], [])
    async with AsyncSubscriber(config.nodes[NAMES[0]].url, "token", get_ca_path(config)) as subscriber:
        with pytest.raises(RetryableError, match="certificate has expired"):
            await subscriber.fetch_batch("image-0")


async def test_unverifiable_certificate_is_not_final_while_another_gateway_is_down(config, serve_node):
    await serve_node(NAMES[0], [])
    async with AsyncSubscriber([config.nodes[name].url for name in NAMES], "token") as subscriber:
        with pytest.raises(RetryableError, match="CA certificate"):
            await subscriber.fetch_batch("image-0")


@pytest.mark.parametrize(("status", "error_type"), [(401, AuthenticationError), (414, InvalidInputError)])
async def test_stream_fails_if_a_proxy_has_only_ever_refused_it_at_every_url(
    config, serve_node, status, error_type
):
    """K430."""

    async def send_page(request):
        return web.Response(status=status, text="<html></html>", content_type="text/html")

    urls = [config.nodes[name].url for name in NAMES]
    await serve_node(NAMES[0], [web.get("/{path:.*}", send_page)])
    async with AsyncSubscriber(urls, "token", get_ca_path(config)) as subscriber:
        with pytest.raises(RetryableError):  # The other gateway may return.
            await subscriber.export_alerts("csv")
        await serve_node(NAMES[1], [web.get("/{path:.*}", send_page)])
        with pytest.raises(error_type, match="a proxy refuses every gateway URL"):
            await asyncio.wait_for(anext(aiter(subscriber)), 60)


async def test_upload_that_exceeds_the_rate_is_repeated_before_any_other_request(config, serve_node):
    """K871. The request that finds the watch list missing takes the last one of the token's burst."""
    methods, selection = [], SkySelection(SelectionKind.WATCHLIST, b"a,1,2,3\n")

    async def handle_request(request):
        methods.append(request.method)
        if methods[-2:] == ["GET", "POST"]:
            return web.json_response({"error": "limit"}, status=429, headers={"Retry-After": "0"})
        if request.method == "GET" and "POST" not in methods:
            return web.json_response({"error": f"lacks {selection.digest}"}, status=424)
        return web.Response(text="result", headers={COMPLETE_HEADER: "true"})

    await serve_node(NAMES[0], [web.route("*", "/{path:.*}", handle_request)])
    pool = GatewayPool([config.nodes[NAMES[0]].url], "token", get_ca_path(config), [selection])
    try:
        assert await pool.fetch_body(ALERTS_PATH, {}) == b"result"
    finally:
        await pool.close()
    assert methods == ["GET", "POST", "POST", "GET"]
