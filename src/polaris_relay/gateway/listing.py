"""The list of images for subscribers: this gateway's batches, and the sealed images that have none yet."""

import aiohttp
import msgspec

from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.model.api import ObjectSummary
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.credentials import create_client_context
from polaris_relay.model.publication_messages import BatchHeader
from polaris_relay.model.stream import BatchState, ImageListing
from polaris_relay.model.times import format_time

_LEDGER_TIMEOUT = aiohttp.ClientTimeout(total=2.0)


class ImageLister:
    def __init__(self, config: ClusterConfig, node_name: str, replica: BatchReplica) -> None:
        self._replica = replica
        self._context = create_client_context(config, node_name)
        ledgers = (config.nodes[name] for name in config.list_ledgers(config.nodes[node_name].site))
        self._ledger_urls = [msgspec.structs.replace(ledger, public_host=None).url for ledger in ledgers]

    async def list_images(
        self, since: float | None, until: float | None, limit: int
    ) -> tuple[list[ImageListing], bool]:
        """Return the newest `limit` images, and whether the ledger answered with the pending ones."""
        summaries = await self._fetch_summaries({"since": since, "until": until, "limit": limit})
        headers = await self._replica.query_store(lambda store: store.list_headers(since, until, limit))
        # An index that was rebuilt from the batch files has no commit times.
        commit_times = {s.object_key.object_id: s.batch.commit_time for s in summaries or [] if s.batch}
        listings = list(map(_describe_pending, summaries or [])) + [
            _describe_published(header, header.summary.commit_time or commit_times.get(header.image_id))
            for header in headers
        ]
        by_image_id = {listing.image_id: listing for listing in listings}
        for summary in summaries or []:
            image_id = summary.object_key.object_id
            by_image_id[image_id] = msgspec.structs.replace(
                by_image_id[image_id], partial=summary.partial, missing_file_count=summary.missing_file_count
            )
        newest_first = sorted(by_image_id.values(), key=lambda listing: listing.readout_time, reverse=True)
        return newest_first[:limit], summaries is not None

    async def _fetch_summaries(self, query: dict[str, float | None]) -> list[ObjectSummary] | None:
        parameters = {name: value for name, value in query.items() if value is not None}
        for url in list(self._ledger_urls):
            try:
                async with (
                    aiohttp.ClientSession(url, timeout=_LEDGER_TIMEOUT, raise_for_status=True) as session,
                    session.get("/v1/objects/image", params=parameters, ssl=self._context) as response,
                ):
                    return msgspec.json.decode(await response.read(), type=list[ObjectSummary])
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                # The next request tries this ledger last.
                self._ledger_urls.sort(key=url.__eq__)
        return None


def _describe_pending(summary: ObjectSummary) -> ImageListing:
    return ImageListing(
        summary.object_key.object_id, format_time(summary.exposure.readout_time), BatchState.PENDING
    )


def _describe_published(header: BatchHeader, commit_time: float | None) -> ImageListing:
    return ImageListing(
        image_id=header.image_id,
        readout_time=format_time(header.readout_time),
        state=BatchState.PUBLISHED,
        batch_digest=header.summary.digest,
        alert_count=header.summary.alert_count,
        processing_site=header.summary.processing_site,
        publication_time=format_time(header.summary.publication_time),
        commit_time=format_time(commit_time) if commit_time else None,
        outcome=header.summary.outcome,
        failover_reason=header.summary.failover_reason,
    )
