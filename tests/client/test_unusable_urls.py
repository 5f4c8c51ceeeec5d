"""One URL that a reverse proxy answers, or whose certificate is invalid, does not decide a request."""

from datetime import timedelta

import pytest
from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives import serialization

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway_api.alert_search import ALERTS_PATH, COMPLETE_HEADER
from polaris_relay.gateway_api.stream import CUTOUT_PATH
from polaris_relay.model.errors import RetryableError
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
