import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client.operations import verification
from polaris_relay.model.api import BatchSummary, VerifyProgress, VerifyReport, VerifyRequest
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

SITES = ("archive", "base", "main", "summit")


def create_client(digests):
    """The cluster has one image. `digests` has the batch digest of each site that lists a batch."""
    config, key = plan_cluster(ClusterOptions()).config, ObjectKey(ObjectKind.IMAGE, "image")

    async def query_sites(query, sites=None):
        return {site: await query(site) for site in sites or config.sites}

    async def get_object_status(site, object_key):
        batch = BatchSummary(digests[site], 1, "main", 1.0) if site in digests else None
        return Mock(summary=Mock(object_key=key, total_bytes=1, batch=batch))

    client = Mock(config=config, query_sites=query_sites, get_object_status=get_object_status)
    client.verify_site = AsyncMock(side_effect=lambda site, *arguments: VerifyReport(site))
    return client


async def list_problems(digests):
    result = await verification.verify_cluster(create_client(digests), VerifyRequest(None, "image"))
    problems = [
        (site, item.subject, item.problem)
        for site, report in result.sites.items()
        for item in report.problems
    ]
    assert result.is_intact == (not problems)
    return sorted(problems)


@pytest.mark.parametrize(("main_digest", "expected_sites"), [("a", ()), ("b", SITES)])
async def test_verify_reports_two_sites_with_different_batches(main_digest, expected_sites):
    problems = await list_problems(dict.fromkeys(SITES, "a") | {"main": main_digest})
    assert problems == [(site, "batch/image", "differs") for site in expected_sites]


async def test_verify_reports_a_batch_that_only_other_sites_list():
    problems = await list_problems({"summit": "a", "base": "a"})
    assert problems == [(site, "batch/image", "missing") for site in ("archive", "main")]


async def test_progress_is_reported_while_a_site_is_verifying(monkeypatch):
    monkeypatch.setattr(verification, "_PROGRESS_INTERVAL_S", 0.0)
    client, updates = create_client({}), asyncio.Queue()

    async def verify_site(site, *arguments):
        assert await updates.get() == (1, 1)
        return VerifyReport(site)

    client.verify_site = verify_site
    client.get_verification_progress = AsyncMock(return_value=VerifyProgress(1, 1))
    request = VerifyRequest(None, "image")
    result = await verification.verify_cluster(
        client, request, ["base"], lambda *counts: updates.put_nowait(counts)
    )
    assert result.is_intact
