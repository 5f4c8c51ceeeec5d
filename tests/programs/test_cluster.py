"""Programs on a running cluster with an edge site, through the commands of the manual."""

import asyncio
import contextlib
import json
import ssl
import subprocess
import time
from pathlib import Path
from urllib.parse import quote

import aiohttp
import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.config.file import load_config
from polaris_relay.gateway_api.cursor import decode_cursor
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.node.request_pacing import MAX_PENDING_REQUESTS
from polaris_relay.security.credentials import create_client_context
from tests.end_to_end.cli_cluster import POLARIS, CliCluster, read_files
from tests.expected_failures import parametrize_trigger
from tests.polling import block_until
from tests.programs.routes import GATEWAY_PROBES, Policy
from tests.programs.test_routes import list_served_routes

TOPOLOGY = """
[cluster]
deadline_s = 3600
[sites.asia]
role = "edge"
programs = ["secret", "survey", "other"]
[sites.foreign]
role = "edge"
[programs.secret]
private_alerts = true
[programs.survey]
embargo_hours = 80
[programs.expired]
embargo_hours = 1e-6
private_alerts = true
[instruments.private-camera]
program = "secret"
"""
INGEST_OPTIONS = {
    "image-public": (),
    "image-survey": ("--program", "survey", "--readout-time", "2020-01-01T00:00:00"),
    "image-borrower": ("--reference-id", "sky-secret"),
    "image-expired": ("--program", "expired"),
    "image-unknown": ("--program", "unknown"),
    "image-template": ("--reference-id", "sky-survey"),
    "image-secret": ("--instrument", "private-camera"),
}
PUBLIC_IDS = {"image-public", "image-survey", "image-template", "image-borrower"}
GATEWAYS = ["main-gateway-0", "asia-gateway-0"]


@pytest.fixture(scope="module")
def cli(tmp_path_factory):
    cli = CliCluster(directory := tmp_path_factory.mktemp("programs"))
    (topology_path := directory / "topology.toml").write_text(TOPOLOGY)
    options = "--profile", "tiny", "--network", "proxy", "--relays-per-site", 1, "--topology", topology_path
    with cli.start_command("cluster", "up", *options) as process:
        cli.sky.write_reference(sky_directory := cli.frames_directory / "sky")
        block_until(lambda: (cli.directory / "cluster.json").exists() or process.poll() is not None)
        cli.config = load_config(cli.description["config"])
        cli.read_output(
            "reference", "add", sky_directory, "--reference-id", "sky-survey", "--program", "survey"
        )
        cli.read_output(
            "reference", "add", sky_directory, "--reference-id", "sky-secret", "--program", "secret"
        )
        cli.read_output("reference", "add", sky_directory, "--reference-id", "sky")
        for index, (image_id, options) in enumerate(INGEST_OPTIONS.items()):
            options = "--image-id", image_id, "--reference-id", "sky", "--instrument", "", *options
            cli.read_output("ingest", cli.write_exposure(index), *options)
        cli.tokens = {
            "outsider": cli.read_output("token", "issue", "outsider", "--broker", "--programs", "other"),
            "public": cli.read_output("token", "issue", "public", "--broker"),
            "member": cli.read_output("token", "issue", "member", "--broker", "--programs", "secret,survey"),
        }
        cli.read_output("certificates", "add-reader", "outsider")
        cli.read_output("certificates", "add-reader", "member", "--programs", "secret,survey")
        cli.read_output("certificates", "renew", "readers/member")
        block_until(lambda: cli.run_command("verify").returncode == 0)
        for gateway in GATEWAYS:
            asyncio.run(wait_for_batches(cli, gateway))
        yield cli


async def wait_for_batches(cli, gateway):
    async with asyncio.timeout(120):
        for image_id in (*PUBLIC_IDS, "image-secret"):
            while (await request_gateway(cli, "member", f"/v1/images/{image_id}/batch", gateway))[0] != 200:
                await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def open_session(cli, holder, gateway):
    context = ssl.create_default_context(cafile=cli.description["ca_certificate"])
    async with aiohttp.ClientSession(
        cli.config.nodes[gateway].url,
        headers={"Authorization": f"Bearer {cli.tokens[holder].strip()}"},
        connector=aiohttp.TCPConnector(ssl=context),
    ) as session:
        yield session


async def request_gateway(cli, holder, path, gateway=GATEWAYS[0]):
    """Return the status, and the headers and the body as text. A stream is read until it has caught up."""
    async with open_session(cli, holder, gateway) as session, session.get(path) as response:
        if response.content_type != "text/event-stream":
            return response.status, str(response.headers) + "\n" + (await response.read()).decode("latin-1")
        body = b""
        while b'"pending_count":0' not in body:
            body += await response.content.readany()
        return response.status, body.decode()


async def get_first_alert(cli, image_id):
    _, text = await request_gateway(cli, "member", f"/v1/images/{image_id}/batch")
    return json.loads(text.partition("\n")[2])["alerts"][0]


def create_subscriber(cli, holder):
    urls, ca_path = cli.description["sites"]["main"]["gateway_urls"], Path(cli.description["ca_certificate"])
    return AsyncSubscriber(urls, cli.tokens[holder].strip(), ca_path, start="earliest")


def get_reader_config(cli, name):
    return Path(cli.description["config"]).parent / "clients/readers" / name / "polaris.toml"


async def request_node(cli, reader, node_name, path):
    context = create_client_context(load_config(get_reader_config(cli, reader)), "reader")
    async with (
        aiohttp.ClientSession(cli.config.nodes[node_name].url) as session,
        session.get(path, ssl=context) as response,
    ):
        return response.status, await response.read()


@pytest.mark.parametrize("gateway", GATEWAYS)
@pytest.mark.parametrize("template", [path for paths in GATEWAY_PROBES.values() for path in paths])
async def test_only_a_member_learns_of_a_private_image(cli, gateway, template):
    alert = await get_first_alert(cli, "image-secret")
    path = template.format(image_id="image-secret", alert_id=quote(alert["alertId"]), **alert)
    status, text = await request_gateway(cli, "member", path, gateway)
    assert status == 200 and "image-secret" in text
    status, text = await request_gateway(cli, "outsider", path, gateway)
    if "image-secret" in path:
        absent = await request_gateway(cli, "outsider", path.replace("secret", "absent"), gateway)
        body = text.partition("\n")[2].replace("secret", "absent")
        assert status != 200 and (status, body) == (absent[0], absent[1].partition("\n")[2])
    else:
        assert status == 200
        assert not [name for name in ("secret", "expired", "unknown", "private-camera") if name in text]


@pytest.mark.parametrize("gateway", GATEWAYS)
@pytest.mark.parametrize(("holder", "expected_count"), [("outsider", 4), ("member", 5)])
async def test_cursors_and_pending_count_cover_only_visible_images(cli, gateway, holder, expected_count):
    def count_batches(heartbeat):
        return len(decode_cursor(heartbeat["cursor"], EMPTY_SEQUENCES).received), heartbeat["pending_count"]

    async with open_session(cli, holder, gateway) as session, asyncio.timeout(120):
        while not (status := await (await session.get("/v1/status")).json())["is_current"]:
            await asyncio.sleep(0.2)
        assert count_batches(status) == (expected_count, 0)
        for start in ("earliest", "latest", "2100-01-01T00:00:00Z"):
            async with session.get("/v1/batches/stream", params={"start": start}) as response:
                heartbeat_line, id_line = [await response.content.readline() for _ in range(2)]
            heartbeat = json.loads(heartbeat_line.removeprefix(b": heartbeat "))
            heartbeat["cursor"] = id_line.removeprefix(b"id: ").decode().strip()
            expected = (0, expected_count) if start == "earliest" else (expected_count, 0)
            assert count_batches(heartbeat) == expected


async def test_limits_count_only_visible_images(cli):
    async with create_subscriber(cli, "outsider") as subscriber:
        images = await subscriber.list_images(limit=4)
    assert {image.image_id for image in images} == PUBLIC_IDS and images[-1].program == "survey"


@pytest.mark.parametrize("gateway", GATEWAYS)
@pytest.mark.parametrize(
    ("image_id", "expected_status"),
    [("image-public", 200), ("image-survey", 403), ("image-template", 403), ("image-secret", 404)],
)
async def test_cached_cutouts_obey_the_embargo(cli, gateway, image_id, expected_status):
    path = f"/v1/alerts/{quote((await get_first_alert(cli, image_id))['alertId'])}/cutouts/reference"
    assert (await request_gateway(cli, "member", path, gateway))[0] == 200
    assert (await request_gateway(cli, "outsider", path, gateway))[0] == expected_status
    _, detector, index = (await get_first_alert(cli, image_id))["alertId"].split(":")
    path = f"/v1/images/{image_id}/cutouts?detector={detector}&indexes={index}"
    assert (await request_gateway(cli, "member", path, gateway))[0] == 200
    assert (await request_gateway(cli, "outsider", path, gateway))[0] == expected_status


@pytest.mark.parametrize("holder", ["member", "outsider"])
async def test_packets_have_only_visible_alerts_and_cutouts(cli, holder):
    results = set()
    async with create_subscriber(cli, holder) as subscriber, asyncio.timeout(120):
        alert_count = sum(image.alert_count for image in await subscriber.list_images())
        async with contextlib.aclosing(subscriber.stream_packets()) as packets:
            for _ in range(alert_count):
                packet = await anext(packets)
                results.add((packet.alert_id.partition(":")[0], packet.cutout_science is not None))
    assert results == (
        {(image_id, True) for image_id in (*PUBLIC_IDS, "image-secret")}
        if holder == "member"
        else {(image_id, image_id == "image-public") for image_id in PUBLIC_IDS}
    )


@pytest.mark.parametrize("path", ["/v1/batches/standby", "/v1/packets/standby"])
async def test_standby_connection_announces_only_visible_images(cli, path):
    for holder, expected_ids in [("member", {"image-secret"}), ("outsider", set())]:
        image_ids = set()
        async with (
            open_session(cli, holder, GATEWAYS[0]) as session,
            session.ws_connect(path + "?start=earliest") as socket,
            asyncio.timeout(120),
        ):
            while not image_ids >= (expected_ids := expected_ids | PUBLIC_IDS - {"image-survey"}):
                image_ids.update((await socket.receive_json())["image_ids"])
        assert image_ids == expected_ids


@pytest.mark.parametrize(
    ("image_id", "expected_status"),
    [("image-survey", 403), ("image-secret", 404), ("image-unknown", 404), ("image-expired", 200)],
)
async def test_reader_who_knows_the_digest_gets_no_embargoed_file(cli, image_id, expected_status):
    content = (cli.frames_directory / str(list(INGEST_OPTIONS).index(image_id)) / "D000.fits.fz").read_bytes()
    path = f"/v1/files/image/{image_id}/D000.fits.fz?size={len(content)}&digest={blake3(content).hexdigest()}"
    for site in cli.config.sites:
        if image_id != "image-unknown":
            assert await request_node(cli, "member", f"{site}-relay-0", path) == (200, content)
        assert (await request_node(cli, "outsider", f"{site}-relay-0", path))[0] == expected_status
        status, body = await request_node(cli, "outsider", f"{site}-ledger", f"/v1/objects/image/{image_id}")
        assert status == expected_status and b"alert_count" not in body


async def test_reader_gets_neither_metrics_nor_an_embargoed_reference(cli):
    for node_name in ("main-ledger", "main-relay-0", "main-gateway-0"):
        assert (await request_node(cli, "member", node_name, "/metrics"))[0] == 403
    for reader, expected_status in [("member", 200), ("outsider", 403)]:
        status, _ = await request_node(cli, reader, "main-ledger", "/v1/objects/reference/sky-survey")
        assert status == expected_status


async def test_only_a_member_learns_the_name_of_a_private_reference(cli):
    """K680. An envelope is the same for all tokens, so a member finds the name in a listing or a status."""
    for holder in ("member", "outsider"):
        for image_id, expected_id in [("image-borrower", "(private)"), ("image-template", "sky-survey")]:
            _, text = await request_gateway(cli, holder, f"/v1/images/{image_id}/batch")
            assert json.loads(text.partition("\n")[2])["reference_id"] == expected_id
        _, listing = await request_gateway(cli, holder, "/v1/images?allow_partial=true")
        status, body = await request_node(cli, holder, "main-ledger", "/v1/objects/image/image-borrower")
        assert status == 200
        assert ("sky-secret" in listing) == (b"secret" in body) == (holder == "member")


async def read_reply(session, method, path):
    """A stream is read until it pauses."""
    async with session.request(
        method, path, json={"start": "earliest"} if method != "GET" else None
    ) as response:
        body = b""
        with contextlib.suppress(TimeoutError):
            timeout_s = 0.5 if path.endswith("start=earliest") else 60
            while data := await asyncio.wait_for(response.content.readany(), timeout_s):
                body += data
        return response.status, body


@pytest.mark.parametrize(
    ("policy", "method", "template"), sorted(list_served_routes(), key=lambda item: item[1:])
)
async def test_no_route_of_any_role_discloses_a_private_image(cli, policy, method, template):
    """It fails for a route with an unknown handler or path parameter."""
    alert, content = (
        await get_first_alert(cli, "image-secret"),
        (cli.frames_directory / "6/D000.fits.fz").read_bytes(),
    )
    is_cutout, is_file = "cutouts" in template, template.startswith("/v1/files/")
    path = template.format(
        kind="science" if is_cutout else "image",
        id="image-secret",
        image_id="image-secret",
        alert_id=quote(alert["alertId"]),
        name="D000.fits.fz" if is_file else "style.css" if "static" in template else "alert",
    )
    if is_file:
        path += f"?size={len(content)}&digest={blake3(content).hexdigest()}"
    elif path.endswith("/stream"):
        path += "?start=earliest"
    context = create_client_context(load_config(get_reader_config(cli, "outsider")), "reader")
    headers, statuses = {"Authorization": f"Bearer {cli.tokens['outsider'].strip()}"}, set()
    for node in (node for node in cli.config.nodes.values() if node.site in ("summit", "main", "asia")):
        async with aiohttp.ClientSession(
            node.url, headers=headers, connector=aiohttp.TCPConnector(ssl=context)
        ) as session:
            status, body = await read_reply(session, method, path)
            if "secret" in path:
                absent_reply = await read_reply(session, method, path.replace("secret", "absent"))
                assert (status, body.replace(b"secret", b"absent")) == absent_reply
            else:
                assert b"secret" not in body and b"private-camera" not in body
        if node.role != "gateway" or policy is not Policy.TRUSTED:
            statuses |= set() if b"404: Not Found" in body or status == 405 else {status}
    assert statuses and 500 not in statuses
    assert policy is not Policy.TRUSTED or statuses == {403}


async def test_edge_site_gets_only_the_programs_that_it_serves(cli):
    gateway = "foreign-gateway-0"
    async with create_subscriber(cli, "member") as subscriber, asyncio.timeout(120):
        assert len(await subscriber.list_images()) > len(PUBLIC_IDS)
        while (
            b'"is_current":true'
            not in (await request_gateway(cli, "public", "/v1/status", gateway))[1].encode()
        ):
            await asyncio.sleep(0.2)
    text = (await request_gateway(cli, "public", "/v1/batches/stream?start=earliest", gateway))[1]
    assert all(image_id in text for image_id in PUBLIC_IDS)
    path = f"/v1/alerts/{quote((await get_first_alert(cli, 'image-public'))['alertId'])}/cutouts/science"
    assert (await request_gateway(cli, "public", path, gateway))[0] == 200
    status, text = await request_gateway(cli, "member", "/v1/images/image-secret/batch", gateway)
    assert status == 503 and "sites.foreign.programs" in text

    def has_private_batch(name):
        paths = Path(cli.config.nodes[name].data_directory).rglob("*")
        return any(b"image-secret" in path.read_bytes() for path in paths if path.is_file())

    assert has_private_batch("asia-gateway-0") and not has_private_batch(gateway)


async def test_edge_gateway_learns_of_no_private_image_at_a_ledger(cli):
    async with aiohttp.ClientSession(cli.config.nodes["main-ledger"].url) as session:
        for gateway, is_served in [("asia-gateway-0", True), ("foreign-gateway-0", False)]:
            context = create_client_context(cli.config, gateway)
            async with session.post("/v1/pending-images", json=[{}], ssl=context) as response:
                programs = {item.get("program") for item in await response.json()}
            assert programs == {None, "survey"} | ({"secret"} if is_served else set())
            async with session.get("/v1/objects/image?applies_programs=1", ssl=context) as response:
                assert response.status == 403


async def test_camera_gets_nothing_about_private_alerts(cli):
    context = create_client_context(cli.config, "ingest")
    async with aiohttp.ClientSession(cli.config.nodes["summit-ledger"].url) as session:
        for image_id, is_public in [("image-survey", True), ("image-secret", False)]:
            async with session.get(f"/v1/objects/image/{image_id}", ssl=context) as response:
                status = await response.json()
            assert status["manifests"] and (status["summary"]["batch"] is not None) == is_public


@parametrize_trigger("image_id", "image-absent", "image-secret", "K925: all cameras share one certificate")
async def test_camera_does_not_learn_of_another_cameras_private_image(cli, image_id):
    async with (
        aiohttp.ClientSession(cli.config.nodes["summit-ledger"].url) as session,
        session.get(
            f"/v1/objects/image/{image_id}", ssl=create_client_context(cli.config, "ingest")
        ) as response,
    ):
        assert response.status == 404


async def test_waits_of_readers_are_limited(cli):
    """K780"""
    query = "?wait=saved&compares_digests=1&timeout_s=60"
    async with asyncio.timeout(30):
        assert (await request_node(cli, "outsider", "main-ledger", f"/v1/objects/image/image-survey{query}"))[
            0
        ] == 403
    assert (await request_node(cli, "outsider", "main-ledger", f"/v1/objects/image/image-public{query}"))[
        0
    ] == 200
    context = create_client_context(load_config(get_reader_config(cli, "outsider")), "reader")
    connector = aiohttp.TCPConnector(ssl=context, limit=0)
    async with aiohttp.ClientSession(cli.config.nodes["main-ledger"].url, connector=connector) as session:
        path = f"/v1/objects/image/image-secret{query}"
        waits = [
            asyncio.create_task(read_reply(session, "GET", path)) for _ in range(MAX_PENDING_REQUESTS + 1)
        ]
        (refused,), pending = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        assert refused.result()[0] == 503
        assert (await read_reply(session, "GET", "/v1/objects/image/image-public"))[0] == 200
        for task in pending:
            task.cancel()


async def test_reader_learns_which_sites_the_summit_has_read(cli):
    """K805"""
    async with AsyncOperatorClient(load_config(get_reader_config(cli, "outsider"))) as client:
        assert await client.explain_incomplete_replies(["archive"], time.monotonic()) is None


def test_fetch_with_a_reader_bundle(cli, tmp_path):
    def fetch_image(reader, image_id, *options):
        options = options or ("--output", tmp_path / reader / image_id)
        command = [*POLARIS, "fetch", image_id, *options, "--config", get_reader_config(cli, reader)]
        return subprocess.run(command, env=cli.environment, capture_output=True, text=True)

    assert fetch_image("member", "image-secret").returncode == 0
    assert read_files(tmp_path / "member/image-secret") == read_files(cli.frames_directory / "6")
    assert fetch_image("member", "image-secret", "--batch").returncode == 0
    assert fetch_image("outsider", "image-expired").returncode == 0
    assert "'survey' are under embargo until" in fetch_image("outsider", "image-survey").stderr
    hidden, absent = (fetch_image("outsider", name) for name in ("image-secret", "image-absent"))
    assert hidden.returncode and hidden.stderr.replace("secret", "absent") == absent.stderr


def test_operator_lists_every_image_and_forwards_only_public_alerts(cli):
    listing = cli.read_json("images", "--since", "2019-01-01")
    assert {image["image_id"] for image in listing} >= INGEST_OPTIONS.keys()
    output = cli.read_output("subscribe", "--start", "earliest", "--no-follow", "--format", "jsonl")
    assert {image_id for image_id in INGEST_OPTIONS if image_id in output} == PUBLIC_IDS


async def test_withdrawal_has_the_program_of_its_image(cli):
    cli.read_output("withdraw", "image-expired", "--reason", "bad reference")
    path = "/v1/images/image-expired+supp1/batch"
    cli.tokens["owner"] = cli.read_output("token", "issue", "owner", "--programs", "expired")
    async with asyncio.timeout(120):
        while '"program":"expired"' not in (await request_gateway(cli, "owner", path))[1]:
            await asyncio.sleep(0.2)
    assert (await request_gateway(cli, "outsider", path))[0] == 404
    assert (await request_node(cli, "outsider", "main-ledger", "/v1/objects/image/image-expired+supp1"))[
        0
    ] == 404
    status, body = await request_node(cli, "outsider", "main-ledger", "/v1/objects/image/image-expired")
    assert status == 200 and b"supp1" not in body and b"bad reference" not in body
    for holder in ("owner", "outsider"):
        async with create_subscriber(cli, holder) as subscriber:
            options = [{}, {"include_withdrawn": True}]
            image_ids = [set((await subscriber.search_alerts(**item))["imageId"]) for item in options]
        assert image_ids == [PUBLIC_IDS, PUBLIC_IDS | ({"image-expired"} if holder == "owner" else set())]


def test_repeated_ingest_keeps_the_program(cli):
    arguments = "ingest", cli.frames_directory / "1", "--image-id", "image-survey"
    assert "cannot change to 'secret'" in cli.read_error(*arguments, "--program", "secret")
    assert "invalid program name" in cli.read_error(*arguments, "--program", "")
    assert cli.read_json(*arguments)["exposure"]["program"] == "survey"


def test_arrivals_feed_withholds_embargoed_images_without_passing_them(cli, tmp_path):
    def fetch_arrivals(reader):
        options = "--site", "main", "--start", "earliest", "--no-follow", "--fetch", tmp_path / "archive"
        arguments = *options, "--cursor-file", tmp_path / "cursor", "--config", get_reader_config(cli, reader)
        result = subprocess.run([*POLARIS, "arrivals", *arguments], capture_output=True, check=True)
        return sorted(json.loads(line)["image_id"] for line in result.stdout.splitlines())

    assert fetch_arrivals("outsider") == ["image-borrower", "image-expired", "image-public", "image-template"]
    assert fetch_arrivals("member") == ["image-secret", "image-survey"]


async def test_live_streams_with_one_cursor_and_filter_share_no_private_data(cli):
    """It follows the tests that count images. The public one repeats the detections of the private one."""

    async def read_batches(response):
        batches = []
        while not batches or batches[-1]["image_id"] != "live-public":
            line = await response.content.readline()
            assert line
            if line.startswith(b"data:") and b'"image_id"' in line:
                batches.append(json.loads(line[5:]))
        return {item["image_id"]: len(item["alerts"]) for item in batches}

    # Several streams of each kind make it likely that one worker serves both tokens.
    requests = [
        (holder, text) for holder in ("member", "outsider") for text in ("", "history.count == 0")
    ] * 4
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(120):
        responses = []
        for holder, text in requests:
            session = await stack.enter_async_context(open_session(cli, holder, GATEWAYS[0]))
            request = session.get("/v1/batches/stream", params={"filter": text}, read_bufsize=2**20)
            responses.append(await stack.enter_async_context(request))
        directory = cli.write_exposure(len(INGEST_OPTIONS))
        for image_id, options in [("live-secret", ("--program", "secret")), ("live-public", ())]:
            arguments = (
                "ingest",
                directory,
                "--image-id",
                image_id,
                "--reference-id",
                "sky",
                "--instrument",
                "",
                *options,
            )
            await asyncio.to_thread(cli.read_output, *arguments)
            while (await request_gateway(cli, "member", f"/v1/images/{image_id}/batch"))[0] != 200:
                await asyncio.sleep(0.2)
        results = [await read_batches(response) for response in responses]
    unfiltered, member_new, outsider_unfiltered, outsider_new = results[:4]
    assert results == results[:4] * 4
    assert unfiltered["live-secret"] == unfiltered["live-public"] > 0
    assert outsider_unfiltered == {"live-public": unfiltered["live-public"]}
    assert member_new["live-public"] == 0 and outsider_new.keys() == {"live-public"}
    assert outsider_new["live-public"] > 0


@parametrize_trigger("has_instrument", True, False, "K921: ledgers have no FITS headers")
async def test_stored_image_gets_the_program_of_the_instrument_in_its_headers(cli, has_instrument):
    """An empty `--instrument` yields the manifest that release 0.7.0 stored for a bare declaration."""
    directory, image_id = cli.write_exposure(20 + has_instrument), f"stored-{has_instrument}"
    for path in directory.glob("*.fz"):
        with fits.open(path, mode="update", disable_image_compression=True) as hdus:
            hdus[0].header["INSTRUME"] = "private-camera"
    cli.read_output(
        "ingest", directory, "--image-id", image_id, *(() if has_instrument else ("--instrument", ""))
    )
    assert (await request_node(cli, "outsider", "summit-ledger", f"/v1/objects/image/{image_id}"))[0] == 404
