from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client import verification
from polaris_relay.model.api import BatchSummary, VerifyReport, VerifyRequest
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster


@pytest.mark.parametrize(("main_digest", "expected_problems"), [("a", []), ("b", ["differs"] * 2)])
async def test_verify_reports_two_sites_with_different_batches(main_digest, expected_problems):
    config = plan_cluster(ClusterOptions()).config
    digests, key = {"base": "a", "main": main_digest}, ObjectKey(ObjectKind.IMAGE, "image")

    async def query_sites(query, sites=None):
        return {site: await query(site) for site in config.sites}

    async def get_object_status(site, object_key):
        batch = BatchSummary(digests[site], 1, "main", 1.0) if site in digests else None
        return Mock(summary=Mock(object_key=key, total_bytes=1, batch=batch))

    client = Mock(config=config, query_sites=query_sites, get_object_status=get_object_status)
    client.verify_site = AsyncMock(side_effect=lambda site, *arguments: VerifyReport(site))
    result = await verification.verify_cluster(client, VerifyRequest(None, "image"))
    assert [item.problem for report in result.sites.values() for item in report.problems] == expected_problems
    assert result.is_intact == (not expected_problems)
