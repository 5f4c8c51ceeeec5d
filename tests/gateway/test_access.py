import asyncio
import json
import shutil
from pathlib import Path

import aiohttp
import pytest
from typer.testing import CliRunner

from polaris_relay.cli.token import app
from polaris_relay.client.subscription.gateways import EXPIRY_PATTERN
from polaris_relay.deployment.certificates import revoke_reader
from polaris_relay.security.credentials import create_client_context
from polaris_relay.security.tokens import issue_token, read_revocations, revoke_token
from tests.gateway.session import TIMEOUT_S

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def run_token_command(gateway, *arguments):
    result = await asyncio.to_thread(
        CliRunner().invoke, app, [*arguments, "--config", str(gateway.harness.config_path)]
    )
    assert result.exit_code == 0, result.exception
    return result.stdout.strip()


async def post_revocation(gateway, revocation, holder_name="admin"):
    context = create_client_context(gateway.harness.config, holder_name)
    async with gateway.http.post("/v1/revocations", data=revocation, ssl=context) as response:
        return response.status


async def test_stream_limit_spans_workers_and_a_closed_stream_is_released(gateway):
    token = issue_token(gateway.harness.config, "one stream", max_streams=1, requests_per_s=1000)
    async with gateway.open_stream(token=token):
        for _ in range(8):
            status, body = await gateway.fetch_json("/v1/batches/stream", token=token)
            assert status == 429 and "max_streams=1" in body["error"]
    await gateway.wait_for_status(200, "/v1/batches/stream", token=token)


async def test_request_rate_is_limited_per_token(gateway):
    token = issue_token(gateway.harness.config, "slow", max_streams=1, requests_per_s=1)
    await gateway.wait_for_status(429, "/v1/status", token=token)
    assert (await gateway.fetch_json("/v1/status"))[0] == 200
    await gateway.wait_for_status(200, "/v1/status", token=token)


async def test_expired_token_is_refused(gateway):
    status, body = await gateway.fetch_json(
        "/v1/status", token=issue_token(gateway.harness.config, "old", lifetime_s=-1)
    )
    assert status == 401 and "expired" in body["error"]
    assert EXPIRY_PATTERN.search(body["error"])


async def test_packet_stream_needs_a_broker_token(gateway):
    status, body = await gateway.fetch_json(
        "/v1/packets/stream", token=issue_token(gateway.harness.config, "astronomer")
    )
    assert status == 403 and "not a broker token" in body["error"]


async def test_token_is_not_accepted_as_a_revocation(gateway):
    assert await post_revocation(gateway, gateway.token) == 401
    assert (await gateway.fetch_json("/v1/status"))[0] == 200


async def test_token_key_alone_revokes_nothing(gateway):
    config = gateway.harness.config
    token = issue_token(config, "victim", token_id="f" * 16)
    revocation = revoke_token(config, "f" * 16)
    async with gateway.http.post("/v1/revocations", data=revocation) as response:
        assert response.status == 403
    assert await post_revocation(gateway, revocation, "monitor") == 403
    assert (await gateway.fetch_json("/v1/status", token=token))[0] == 200


async def test_revoked_reader_gets_no_metrics(gateway):
    async def fetch_status():
        context = create_client_context(gateway.harness.config, "reader")
        async with gateway.http.get("/metrics", ssl=context) as response:
            return response.status

    assert await fetch_status() == 200
    assert await post_revocation(gateway, revoke_reader(gateway.harness.config, "reader")) == 204
    async with asyncio.timeout(TIMEOUT_S):
        while await fetch_status() != 403:
            await asyncio.sleep(0.02)


async def test_revocation_ends_streams_and_survives_a_wiped_gateway(gateway):
    config = gateway.harness.config
    token = await run_token_command(gateway, "issue", "visitor")
    (row,) = [
        row
        for row in json.loads(await run_token_command(gateway, "list", "--json"))
        if row["subject"] == "visitor"
    ]
    async with gateway.open_stream(token=token) as reader:
        failure = asyncio.create_task(reader.read_until("error"))
        await run_token_command(gateway, "revoke", row["token_id"])
        assert await failure == {"status": 401, "error": f"token {row['token_id']} is revoked"}
        with pytest.raises(aiohttp.ClientError):
            await reader.read_event()
    states = {
        row["subject"]: row["state"] for row in json.loads(await run_token_command(gateway, "list", "--json"))
    }
    assert states["visitor"] == "revocation pending"  # The configuration's other gateway does not run.
    assert (await gateway.fetch_json("/v1/status", token=read_revocations(config)[row["token_id"]]))[0] == 401

    while not Path(config.nodes["main-ledger"].data_directory, "revocations.record").exists():
        await asyncio.sleep(0.02)
    await gateway.process.kill()
    shutil.rmtree(config.nodes[gateway.name].data_directory)
    shutil.rmtree(Path(config.settings.credentials_directory, "tokens"))
    Path(config.settings.credentials_directory, "membership", f"{gateway.name}.revocations").unlink()
    await gateway.process.start()
    await gateway.harness.wait_until_ready()
    await gateway.wait_for_status(200, "/v1/status")
    assert (await gateway.fetch_json("/v1/status", token=token))[0] == 401
