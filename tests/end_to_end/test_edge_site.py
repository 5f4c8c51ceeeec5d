"""An edge site in a cluster of `polaris cluster up --topology`."""

import json
import ssl
import urllib.error
import urllib.request

import pytest

from polaris_relay.security.tokens import parse_token_id
from tests.end_to_end.cli_cluster import CliCluster
from tests.expected_failures import parametrize_trigger
from tests.polling import block_until

TOPOLOGY = '[sites.asia]\nrole = "edge"\n'


def request_edge(cli, path, token=None, site="asia"):
    """Return the status and the response of the edge gateway. The library would try other gateways too."""
    description = cli.description
    (url,) = description["sites"][site]["gateway_urls"]
    context = ssl.create_default_context(cafile=description["ca_certificate"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    headers = {"Authorization": f"Bearer {token or description['subscriber_token']}"}
    try:
        return opener.open(urllib.request.Request(url + path, headers=headers), timeout=120)
    except urllib.error.HTTPError as error:
        return error


def read_edge_body(cli, path):
    bodies = []

    def try_request():
        with request_edge(cli, path) as response:
            bodies.append(response.read())
            return response.status == 200

    block_until(try_request)
    return bodies[-1]


def read_next_batch(response):
    return json.loads(next(line for line in response if line.startswith(b"data:")).removeprefix(b"data:"))


def read_edge_status(cli):
    status = json.loads(cli.run_command("status", "--json").stdout)
    kinds = [problem["kind"] for problem in status["problems"] if problem["subject"] == "asia-gateway-0"]
    return status["edge_sites"]["asia"]["state"], kinds


def set_edge_links(cli, state):
    for name in ("asia-main", "asia-base"):
        cli.read_output("cluster", "link", name, "--state", state)


@pytest.fixture(scope="module")
def cli(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("edge")
    cli = CliCluster(tmp_path)
    (topology_path := tmp_path / "topology.toml").write_text(TOPOLOGY)
    options = "--profile", "tiny", "--network", "proxy", "--relays-per-site", 1, "--topology", topology_path
    with cli.start_command("cluster", "up", *options) as process:
        cli.sky.write_reference(cli.frames_directory / "sky")
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        cli.read_output("reference", "add", cli.frames_directory / "sky", "--reference-id", "sky")
        yield cli


@parametrize_trigger("site", "main", "asia", "K995: no ledger lists images for an edge gateway")
def test_listing_of_a_current_gateway_is_complete(cli, site):
    def get_http_status(path):
        with request_edge(cli, path, site=site) as response:
            return response.status

    block_until(lambda: get_http_status("/v1/alerts?format=json") == 200)
    if site == "main":
        block_until(lambda: get_http_status("/v1/images") == 200)
    else:
        assert get_http_status("/v1/images") == 200


def test_edge_site_serves_subscribers_through_failures_and_is_no_custodian(cli):
    with request_edge(cli, "/v1/batches/stream?start=earliest") as stream:
        cli.read_output("ingest", cli.write_exposure(0), "--image-id", "first", "--wait", "distributed")
        batch = read_next_batch(stream)
        assert batch["batch_digest"] == cli.wait_for_archive("first")["batch_digest"]
        alert_ids = [alert["alertId"] for alert in batch["alerts"]]
        found = json.loads(read_edge_body(cli, "/v1/alerts?format=json"))["alerts"]
        assert alert_ids and sorted(alert["alertId"] for alert in found) == sorted(alert_ids)
        cutout = read_edge_body(cli, f"/v1/alerts/{alert_ids[0]}/cutouts/difference")
        assert cutout.startswith(b"SIMPLE  =")
        block_until(lambda: read_edge_status(cli) == ("up", []))
        assert ["asia", "up", "1/1"] in map(str.split, cli.run_command("status").stdout.decode().splitlines())

        cli.read_output("cluster", "kill", "main-gateway-0")
        (path,) = cli.directory.glob("**/asia-gateway-0/batches")
        moved_path = path.rename(path.with_suffix(".moved"))
        path.touch()
        cli.read_output("ingest", cli.write_exposure(1), "--image-id", "second")
        assert read_next_batch(stream)["image_id"] == "second"
        block_until(lambda: read_edge_status(cli) == ("degraded", ["storage_failing"]))
        path.unlink()
        moved_path.rename(path)
        block_until(lambda: read_edge_status(cli) == ("up", []))

        token = cli.read_output("token", "issue", "departed").strip()
        with request_edge(cli, "/v1/status", token) as response:
            assert response.status == 200
        set_edge_links(cli, "down")
        block_until(lambda: read_edge_status(cli) == ("degraded", ["edge_cut_off"]))
        with request_edge(cli, "/v1/alerts?format=json") as response:
            assert response.status == 503
        cli.read_output("ingest", cli.write_exposure(2), "--image-id", "third", "--wait", "saved")
        set_edge_links(cli, "up")
        assert read_next_batch(stream)["image_id"] == "third"

    cli.read_output("cluster", "kill", "asia")
    assert read_edge_status(cli) == ("down", ["node_down"])
    cli.read_output("token", "revoke", parse_token_id(token))
    cli.read_output("cluster", "start", "asia")

    def is_token_refused():
        with request_edge(cli, "/v1/status", token) as response:
            assert response.status != 200
            return response.status == 401

    block_until(is_token_refused)
