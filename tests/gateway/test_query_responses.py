"""Unusual but valid requests for listings and searches."""

import asyncio
import ssl

import pytest
from msgspec.structs import replace
from yarl import URL

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.errors import NotFoundError
from polaris_relay.testbed.gateway_batches import create_random_batch

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_head_of_a_listing_has_no_body(gateway):
    url, context = URL(gateway.url), ssl.create_default_context(cafile=gateway.ca_path)
    reader, writer = await asyncio.open_connection(url.host, url.port, ssl=context)
    headers = f"Host: {url.host}\r\nAuthorization: Bearer {gateway.token}\r\nConnection: close"
    writer.write(f"HEAD /v1/images?allow_partial=true HTTP/1.1\r\n{headers}\r\n\r\n".encode())
    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    assert (head.split()[1], body) == (b"200", b"")


async def test_cone_search_for_no_record_overflows_if_an_alert_matches(gateway):
    await gateway.commit_image("cone")
    for dec, radius, is_expected in ((-30, 5, True), (30, 5, False), (-30, 0, False)):
        async with gateway.send_request("/v1/scs", RA=150, DEC=dec, SR=radius, MAXREC=0) as response:
            text = await response.text()
        assert (response.status, "OVERFLOW" in text, "<TR>" in text) == (200, is_expected, False)


async def test_warning_may_quote_a_name_with_a_newline(gateway):
    await gateway.commit_image("newline")
    status, body = await gateway.fetch_json("/v1/alerts", filter='"extras.a\nb" > 1')
    assert status == 200 and "extras.a\nb" in body["warnings"][0]


@pytest.mark.parametrize(
    ("image_id", "detector"), [("braces", "CCD{1}"), ("lines", "A\nB"), ("slash", "A/%2F")]
)
async def test_alert_of_any_detector_name_has_its_routes(gateway, image_id, detector):
    batch = create_random_batch(image_id, 1, 1, detector_count=1)
    await gateway.commit_batch(replace(batch, results=(replace(batch.results[0], detector=detector),)))
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        alerts = await subscriber.search_alerts(alert_id=f"{image_id}:{detector}:0")
        assert alerts["detector"].tolist() == [detector]
        with pytest.raises(NotFoundError, match=f"the batch of image {image_id} has no alert"):
            await subscriber.fetch_cutout(f"{image_id}:{detector}:1")
