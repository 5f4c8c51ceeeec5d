"""What each credential may do on the HTTP routes of the test's own cluster."""

import contextlib
import http.client
import json
import ssl
from pathlib import Path

import pytest
from blake3 import blake3

from polaris_relay.config.file import load_config
from polaris_relay.model.api import DIGEST_HEADER, TICKET_HEADER
from polaris_relay.security.credentials import create_client_context, get_ca_path


@pytest.fixture
def send_request(cluster):
    """Sends one request with the named certificate, or with none. Returns the status and the body."""
    config = load_config(Path(cluster.description["config"]))

    def send_to_node(certificate, node_name, method, path, body=None, headers=None):
        if certificate is None:
            context = ssl.create_default_context(cafile=get_ca_path(config))
        else:
            context = create_client_context(config, certificate)
        address = config.nodes[node_name].url.removeprefix("https://")
        with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()

    return send_to_node


@pytest.fixture
def file_route(cluster) -> str:
    content = (cluster.frames_directory / "0" / "D000.fits.fz").read_bytes()
    return f"/v1/files/image/first/D000.fits.fz?size={len(content)}&digest={blake3(content).hexdigest()}"


def encode_declaration(image_id: str, file_name: str) -> str:
    fields = {
        "object_key": ["image", image_id],
        "exposure": {"readout_time": 1},
        "files": [{"name": file_name}],
    }
    return json.dumps(fields)


@pytest.mark.parametrize("node_name", ["summit-ledger", "summit-relay-0", "archive-relay-0"])
def test_subscriber_token_without_a_certificate_gets_no_reply(cluster, send_request, node_name):
    headers = {"Authorization": f"Bearer {cluster.description['subscriber_token']}"}
    assert send_request("admin", node_name, "GET", "/healthz")[0] == 200
    with pytest.raises((ssl.SSLError, ConnectionError)):
        send_request(None, node_name, "GET", "/healthz", headers=headers)


def test_gateway_requires_a_token_and_offers_no_ingest_or_raw_image(cluster, send_request, file_route):
    headers = {"Authorization": f"Bearer {cluster.description['subscriber_token']}"}
    assert send_request(None, "main-gateway-0", "GET", "/v1/images/first/batch")[0] == 401
    assert send_request(None, "main-gateway-0", "GET", "/v1/images/first/batch", headers=headers)[0] == 200
    for method, path in [
        ("GET", file_route),
        ("PUT", "/v1/files"),
        ("POST", "/v1/declarations"),
        ("PUT", "/v1/pipeline"),
    ]:
        assert send_request(None, "main-gateway-0", method, path, headers=headers)[0] == 404


def test_ingest_certificate_cannot_administer_or_read_images(send_request, file_route):
    routes = [
        ("PUT", "/v1/pipeline"),
        ("POST", "/v1/verify"),
        ("GET", "/v1/status"),
        ("GET", "/v1/objects/image"),
    ]
    for method, path in routes:
        assert send_request("ingest", "summit-ledger", method, path)[0] == 403
    relays = ["summit-relay-0", "summit-relay-1"]
    assert 200 in [send_request("admin", relay, "GET", file_route)[0] for relay in relays]
    assert [send_request("ingest", relay, "GET", file_route)[0] for relay in relays] == [403, 403]


def test_monitor_certificate_cannot_ingest(send_request):
    body = encode_declaration("unauthorized", "a.fits")
    assert send_request("monitor", "summit-ledger", "POST", "/v1/declarations", body)[0] == 403
    assert send_request("monitor", "summit-relay-0", "PUT", "/v1/files")[0] == 403
    assert send_request("monitor", "summit-relay-0", "POST", "/v1/upload-stream", bytes(32))[0] == 403


@pytest.mark.parametrize(
    ("image_id", "file_name"), [("..", "a"), ("a/../..", "a"), ("a", "../a"), ("a", "..")]
)
def test_names_that_are_not_one_path_component_are_refused(send_request, image_id, file_name):
    body = encode_declaration(image_id, file_name)
    status, reply = send_request("ingest", "summit-ledger", "POST", "/v1/declarations", body)
    assert status == 400
    assert (b"invalid file name" if image_id == "a" else b"invalid image ID") in reply


def test_download_route_refuses_a_relative_file_name(send_request, file_route):
    route = file_route.replace("D000.fits.fz", "..%2Ffirst%2FD000.fits.fz")
    assert send_request("admin", "summit-relay-0", "GET", route)[0] == 400


def test_upload_of_other_bytes_with_a_valid_ticket_overwrites_nothing(cluster, send_request, file_route):
    # Only a client that compares the stored digests gets the plan of a submission that it cannot name.
    body = json.dumps(json.loads(encode_declaration("first", "D000.fits.fz")) | {"is_single_host": True})
    (upload,) = json.loads(send_request("ingest", "summit-ledger", "POST", "/v1/declarations", body)[1])[
        "uploads"
    ]
    relay, headers = (
        upload["relays"][0],
        {TICKET_HEADER: upload["ticket"], DIGEST_HEADER: blake3(b"other").hexdigest()},
    )
    assert send_request("ingest", relay, "PUT", "/v1/files", b"other", headers)[0] == 409
    expected = (cluster.frames_directory / "0" / "D000.fits.fz").read_bytes()
    assert send_request("admin", relay, "GET", file_route) == (200, expected)
