from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client import verification
from polaris_relay.model.api import BatchSummary, VerifyReport, VerifyRequest
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster

SITES = ("archive", "base", "main", "summit")


async def list_problems(digests):
    """Verify one image. `digests` has the batch digest of each site that lists a batch."""
    config, key = plan_cluster(ClusterOptions()).config, ObjectKey(ObjectKind.IMAGE, "image")

    async def query_sites(query, sites=None):
        return {site: await query(site) for site in config.sites}

    async def get_object_status(site, object_key):
        batch = BatchSummary(digests[site], 1, "main", 1.0) if site in digests else None
        return Mock(summary=Mock(object_key=key, total_bytes=1, batch=batch))

    client = Mock(config=config, query_sites=query_sites, get_object_status=get_object_status)
    client.verify_site = AsyncMock(side_effect=lambda site, *arguments: VerifyReport(site))
    result = await verification.verify_cluster(client, VerifyRequest(None, "image"))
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
