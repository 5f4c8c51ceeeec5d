"""Verifies the copies of several sites at once.

A site reads only the files that it knows of, so its listing is also compared with that of every other site.
"""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

import msgspec

from polaris_relay.client.operations.listing import generate_object_pages
from polaris_relay.client.operator import AsyncOperatorClient, list_unreachable_sites, select_replies
from polaris_relay.config.cluster import SiteRole
from polaris_relay.model.api import BatchSummary, ObjectSummary, VerifyProblem, VerifyReport, VerifyRequest
from polaris_relay.model.batch_comparison import find_differing_batches
from polaris_relay.model.errors import NotFoundError, PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

_PROGRESS_INTERVAL_S = 1.0


class ClusterVerification(msgspec.Struct):
    is_intact: bool
    """Every selected site answered, and none found a gap or a mismatch."""
    sites: dict[str, VerifyReport]
    unreachable_sites: dict[str, str]


class _SiteListing(msgspec.Struct):
    sizes: dict[ObjectKey, int] = {}
    """The bytes that the site knows of for each object."""
    batches: dict[str, BatchSummary] = {}

    def add_summaries(self, summaries: list[ObjectSummary]) -> None:
        self.sizes |= {summary.object_key: summary.total_bytes for summary in summaries}
        self.batches |= {
            summary.object_key.object_id: summary.batch for summary in summaries if summary.batch
        }


async def _list_objects(client: AsyncOperatorClient, request: VerifyRequest, site: str) -> _SiteListing:
    listing = _SiteListing()
    if request.image_id is not None:
        key = ObjectKey(ObjectKind.IMAGE, request.image_id)
        listing.add_summaries([(await client.get_object_status(site, key)).summary])
        return listing
    for kind in ObjectKind:
        async for page in generate_object_pages(client, site, kind, request.since, None):
            listing.add_summaries(page)
    return listing


def _list_unknown_objects(site: str, sizes_by_site: dict[str, dict[ObjectKey, int]]) -> list[ObjectKey]:
    """Return the objects of which another site knows more bytes than `site`."""
    own_sizes = sizes_by_site.get(site, {})
    return sorted(
        {
            key
            for sizes in sizes_by_site.values()
            for key, size in sizes.items()
            if size > own_sizes.get(key, 0)
        }
    )


async def _list_missing_batches(
    client: AsyncOperatorClient, request: VerifyRequest, site: str, listings: dict[str, _SiteListing]
) -> list[str]:
    """Return the IDs of the images that have a batch in `listings`, and still have none at `site`."""
    image_ids = {image_id for listing in listings.values() for image_id in listing.batches}
    if image_ids := image_ids - listings.get(site, _SiteListing()).batches.keys():
        # A batch may have been in transit during the first listing.
        image_ids -= (await _list_objects(client, request, site)).batches.keys()
    return sorted(image_ids)


async def verify_cluster(
    client: AsyncOperatorClient,
    request: VerifyRequest,
    sites: list[str] | None = None,
    on_progress: Callable[[int, int], None] = lambda finished_count, total_count: None,
) -> ClusterVerification:
    """Verify `sites`, by default all. Raises NotFoundError if no site knows `request.image_id`.

    `on_progress` gets the numbers of verified and of selected objects, summed over the sites.
    """
    listings = await client.query_sites(partial(_list_objects, client, request))
    if request.image_id is not None:
        select_replies(listings)
    replies = {site: item for site, item in listings.items() if not isinstance(item, PolarisError)}
    sizes_by_site = {site: listing.sizes for site, listing in replies.items()}
    differing_batches = find_differing_batches({site: listing.batches for site, listing in replies.items()})
    unlisted_sites = list_unreachable_sites(listings)
    total_counts = {site: len(sizes_by_site.get(site, ())) for site in sites or client.config.sites}
    finished_counts = dict.fromkeys(total_counts, 0)

    def record_progress(site: str, finished_count: int) -> None:
        finished_counts[site] = max(finished_counts[site], min(finished_count, total_counts[site]))
        on_progress(sum(finished_counts.values()), sum(total_counts.values()))

    async def poll_progress(site: str) -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            with contextlib.suppress(PolarisError):
                record_progress(site, (await client.get_verification_progress(site)).finished_count)

    async def verify_site(site: str) -> VerifyReport:
        polling = asyncio.create_task(poll_progress(site))
        try:
            if site in unlisted_sites:
                raise PolarisError(unlisted_sites[site])
            report = await client.verify_site(site, request.since, request.image_id)
            reported = {problem.subject for problem in report.problems}
            subjects = list(map(str, _list_unknown_objects(site, sizes_by_site)))
            image_ids = await _list_missing_batches(client, request, site, replies)
            subjects += [f"batch/{image_id}" for image_id in image_ids]
            report.problems += [VerifyProblem(name, "missing") for name in subjects if name not in reported]
            report.problems += [
                VerifyProblem(f"batch/{image_id}", "differs")
                for image_id, holders in differing_batches.items()
                if site in holders
            ]
            return report
        except NotFoundError:
            return VerifyReport(site, problems=[VerifyProblem(f"image/{request.image_id}", "missing")])
        finally:
            polling.cancel()
            await asyncio.gather(polling, return_exceptions=True)
            record_progress(site, total_counts[site])

    results = await client.query_sites(verify_site, sites)
    config = client.config
    if config.get_site(SiteRole.SOURCE) in unlisted_sites and unlisted_sites.keys() & config.processing_sites:
        # A saved image may be known only to these sites, whether or not they are selected.
        results |= {site: PolarisError(message) for site, message in unlisted_sites.items()}
    reports = {
        site: VerifyReport(site, problems=[VerifyProblem(f"site/{site}", "unreachable")])
        if isinstance(result, PolarisError)
        else result
        for site, result in results.items()
    }
    is_intact = not any(report.problems for report in reports.values())
    return ClusterVerification(is_intact, reports, unlisted_sites | list_unreachable_sites(results))
