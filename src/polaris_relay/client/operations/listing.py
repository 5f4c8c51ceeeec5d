"""Merges the ledgers' views of images and references into one listing."""

import math
from collections.abc import AsyncIterator, Container
from functools import partial

import msgspec

from polaris_relay.client.operator import (
    MAX_LISTED_OBJECTS,
    AsyncOperatorClient,
    list_unreachable_sites,
    select_replies,
)
from polaris_relay.model.api import CopyState, ObjectSummary
from polaris_relay.model.deliveries import select_first_delivery
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

_PAGE_OVERLAP_S = 0.001
"""Makes the next page include every object with the readout time of the previous page's last."""


class Listing(msgspec.Struct):
    objects: list[ObjectSummary]
    """Oldest readout first."""
    unreachable_sites: dict[str, str]
    """Error message by site."""


def _rank_summary(summary: ObjectSummary) -> tuple[int, bool, bool, int, bool]:
    """Highest for a site that knows the latest files, declarations and abandonments of the object."""
    return (
        summary.total_bytes,
        summary.has_pending_additions,
        summary.partial,
        -summary.missing_file_count,
        summary.saved,
    )


def merge_summaries(
    summaries: dict[str, ObjectSummary], sites: list[str], unreachable_sites: Container[str]
) -> ObjectSummary:
    """Combine the `summaries` of one object, by site. Only a site's own report counts for its copy."""

    def get_copy_state(site: str) -> CopyState:
        if (own := summaries.get(site)) is None:
            return CopyState.UNKNOWN if site in unreachable_sites else CopyState.MISSING
        state = own.copies.get(site, CopyState.UNKNOWN)
        if state is CopyState.HELD and own.batch is None and own.exposure != exposure:
            return CopyState.UNKNOWN  # It may hold a rival, or a resubmission with another readout time.
        # A site that is cut off holds every file that it knows of.
        has_unknown_files = own.total_bytes < latest.total_bytes or latest.missing_file_count
        return CopyState.MISSING if state is CopyState.HELD and has_unknown_files else state

    # Both proposers can declare a commit, and subscribers can have the batch from the earlier time.
    batches = [summary.batch for summary in summaries.values() if summary.batch]
    batch = min(batches, key=lambda batch: batch.commit_time or math.inf, default=None)
    delivery = select_first_delivery(batch.delivery for batch in batches)
    latest = max(summaries.values(), key=_rank_summary)
    published = (item for item in summaries.values() if item.batch)
    exposure = max(published, key=_rank_summary, default=latest).exposure
    # A summit that has lost an image's first files can have fewer bytes than a site that lacks the additions.
    saved = latest.saved and all(item.saved for item in summaries.values() if item.has_pending_additions)
    return msgspec.structs.replace(
        latest,
        exposure=exposure,
        saved=saved,
        copies={site: get_copy_state(site) for site in sites},
        partial_copies=[
            site
            for site, own in summaries.items()
            if site in own.partial_copies
            and latest.missing_file_count
            and own.total_bytes == latest.total_bytes
        ],
        retired=any(summary.retired for summary in summaries.values()),
        batch=batch and msgspec.structs.replace(batch, delivery=delivery),
    )


async def list_cluster_objects(
    client: AsyncOperatorClient, kind: ObjectKind, since: float | None = None, until: float | None = None
) -> Listing:
    """List the objects read out between `since` and `until`. A rebuilding ledger counts as unreachable."""
    results = await client.query_sites(
        lambda site: list_site_objects(client, site, kind, since, until, requires_catalog=True)
    )
    return Listing(merge_listings(select_replies(results), list(results)), list_unreachable_sites(results))


def merge_listings(listings: dict[str, list[ObjectSummary]], sites: list[str]) -> list[ObjectSummary]:
    """Combine the `listings` of the `sites` that answered. Oldest readout first."""
    unreachable_sites = set(sites) - listings.keys()
    summaries_by_key: dict[ObjectKey, dict[str, ObjectSummary]] = {}
    for site, summaries in listings.items():
        for summary in summaries:
            summaries_by_key.setdefault(summary.object_key, {}).setdefault(site, summary)
    objects = [
        merge_summaries(summaries_by_site, sites, unreachable_sites)
        for summaries_by_site in summaries_by_key.values()
    ]
    return sorted(objects, key=lambda summary: (summary.exposure.readout_time, summary.object_key))


async def list_site_objects(
    client: AsyncOperatorClient,
    site: str,
    kind: ObjectKind,
    since: float | None,
    until: float | None,
    *,
    requires_catalog: bool = False,
) -> list[ObjectSummary]:
    pages = generate_object_pages(client, site, kind, since, until, requires_catalog=requires_catalog)
    return [summary async for page in pages for summary in page]


async def generate_object_pages(
    client: AsyncOperatorClient,
    site: str,
    kind: ObjectKind,
    since: float | None,
    until: float | None,
    *,
    requires_catalog: bool = False,
) -> AsyncIterator[list[ObjectSummary]]:
    """Yield the site's objects, newest first. Consecutive pages overlap."""
    list_page = partial(client.list_objects, site, kind, since, requires_catalog=requires_catalog)
    while len(page := await list_page(until)) == MAX_LISTED_OBJECTS:
        yield page
        previous_until, until = until, page[-1].exposure.readout_time + _PAGE_OVERLAP_S
        if until == previous_until:
            raise InvalidInputError(f"more than {MAX_LISTED_OBJECTS} objects have readout_time={until:.0f}")
    yield page
