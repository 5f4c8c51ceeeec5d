"""Verifies the copies of several sites at once."""

from collections.abc import Callable

import msgspec

from polaris_relay.client.operator import AsyncOperatorClient, list_unreachable_sites, select_replies
from polaris_relay.model.api import VerifyProblem, VerifyReport, VerifyRequest
from polaris_relay.model.errors import NotFoundError, PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind


class ClusterVerification(msgspec.Struct):
    is_intact: bool
    """Every selected site answered, and none found a gap or a mismatch."""
    sites: dict[str, VerifyReport]
    unreachable_sites: dict[str, str]


async def verify_cluster(
    client: AsyncOperatorClient,
    request: VerifyRequest,
    sites: list[str] | None = None,
    on_progress: Callable[[int, int], None] = lambda finished_count, site_count: None,
) -> ClusterVerification:
    """Verify `sites`, by default all. Raises NotFoundError if no site knows `request.image_id`."""
    if request.image_id is not None:
        object_key = ObjectKey(ObjectKind.IMAGE, request.image_id)
        select_replies(await client.query_sites(lambda site: client.get_object_status(site, object_key)))
    finished_sites = []

    async def verify_site(site: str) -> VerifyReport:
        try:
            return await client.verify_site(site, request.since, request.image_id)
        except NotFoundError:
            return VerifyReport(site, problems=[VerifyProblem(f"image/{request.image_id}", "missing")])
        finally:
            finished_sites.append(site)
            on_progress(len(finished_sites), len(sites or client.config.sites))

    results = await client.query_sites(verify_site, sites)
    reports = {
        site: VerifyReport(site, problems=[VerifyProblem(f"site/{site}", "unreachable")])
        if isinstance(result, PolarisError)
        else result
        for site, result in results.items()
    }
    is_intact = not any(report.problems for report in reports.values())
    return ClusterVerification(is_intact, reports, list_unreachable_sites(results))
