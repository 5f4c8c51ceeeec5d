"""An expired certificate costs one node, and every message names it."""

from datetime import timedelta

import pytest

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.deployment import authority
from polaris_relay.deployment.certificates import issue_certificates
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import AuthenticationError
from tests.references.conftest import start_survey  # noqa: F401
from tests.references.survey import TIMEOUT_S, poll_until


async def test_clients_use_other_nodes_and_name_each_certificate(start_survey, tmp_path, monkeypatch):  # noqa: F811
    def reissue_certificates(validity, *names):
        monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY", validity)
        issue_certificates(cluster.config, names)

    async def restart_node(name):
        await cluster.kill_nodes(name)
        await cluster.start_nodes(name)

    async def read_certificate_problems():
        problems = (await survey.read_json("status"))["problems"]
        problems = {item["subject"]: item for item in problems if item["kind"].startswith("certificate")}
        return problems if problems.keys() >= set(expired_nodes) else None

    survey = await start_survey()
    cluster, expired_nodes = survey.cluster, ["summit-relay-0"]
    reissue_certificates(timedelta(days=10), "main-relay-1", "ingest")
    await restart_node("main-relay-1")
    # The relay must start while its certificate is valid.
    reissue_certificates(timedelta(seconds=20), *expired_nodes)
    await restart_node(*expired_nodes)

    async def has_expired():
        return (await poll_until(read_certificate_problems))["summit-relay-0"][
            "kind"
        ] == "certificate_invalid"

    await poll_until(has_expired)
    problems = await read_certificate_problems()
    assert {subject: problem["kind"] for subject, problem in problems.items()} == {
        "summit-relay-0": "certificate_invalid",
        "main-relay-1": "certificate_expiring",
        "ingest": "certificate_expiring",
    }
    assert "expired" in problems["summit-relay-0"]["message"]
    async with AsyncIngestClient(cluster.config, tmp_path / "journal") as camera:
        await camera.ingest_image(survey.paths, "image", wait=Milestone.SAVED, timeout_s=TIMEOUT_S)

    reissue_certificates(timedelta(seconds=-1), "ingest")
    async with AsyncIngestClient(cluster.config, tmp_path / "journal") as camera:
        with pytest.raises(AuthenticationError, match=r"ingest\.pem expired on"):
            await camera.ingest_image(survey.paths, "refused", timeout_s=10)
