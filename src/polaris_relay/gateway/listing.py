"""The list of images for subscribers: this gateway's batches, and the sealed images that have none yet."""

import aiohttp
import msgspec

from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.model.api import BatchInputs, ObjectSummary
from polaris_relay.model.batch_listing import create_listed_header
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.credentials import create_client_context
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.image_selection import ImageSelection
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.publication_messages import BatchHeader
from polaris_relay.model.stream import BatchState, FrameType, ImageListing
from polaris_relay.model.times import format_time, parse_time

_LEDGER_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
_PAGE_SIZE = 1000
"""Small enough that a page does not delay the gateway's other work."""
_MAX_PAGE_COUNT = 100
_TIME_RESOLUTION_S = 0.001


class ImageLister:
    def __init__(self, config: ClusterConfig, node_name: str, replica: BatchReplica) -> None:
        self._replica = replica
        self._context = create_client_context(config, node_name)
        ledgers = (config.nodes[name] for name in config.list_ledgers(config.nodes[node_name].site))
        self._ledger_urls = [msgspec.structs.replace(ledger, public_host=None).url for ledger in ledgers]

    async def list_images(
        self, since: float | None, until: float | None, limit: int, selection: ImageSelection
    ) -> tuple[list[ImageListing], bool]:
        """Return the newest `limit` selected images, and whether a ledger supplied the pending ones."""
        if selection == ImageSelection():
            return await self._list_page(since, until, limit)
        selected: dict[str, ImageListing] = {}
        has_pending = True
        for _ in range(_MAX_PAGE_COUNT):
            page, has_answer = await self._list_page(since, until, _PAGE_SIZE)
            selected |= {image.image_id: image for image in page if selection.matches(image)}
            has_pending &= has_answer
            if len(selected) >= limit or len(page) < _PAGE_SIZE:
                return list(selected.values())[:limit], has_pending
            # Listed times are rounded and can be equal, so the pages overlap.
            until = parse_time(page[-1].readout_time, "readout_time") + _TIME_RESOLUTION_S
        raise InvalidInputError(
            f"a selection examines at most {_MAX_PAGE_COUNT * _PAGE_SIZE:,} images: narrow the time range"
        )

    async def _add_details(self, header: BatchHeader) -> BatchHeader:
        """Read the batch if an earlier release indexed it, which recorded fewer fields."""
        if header.summary.inputs is not None:
            return header
        batch = await self._replica.query_store(lambda store: store.get_batch(header.sequence))
        return header if batch is None else create_listed_header(batch, header.summary.commit_time)

    async def _list_page(
        self, since: float | None, until: float | None, limit: int
    ) -> tuple[list[ImageListing], bool]:
        summaries = await self._fetch_summaries({"since": since, "until": until, "limit": limit})
        headers = await self._replica.query_store(lambda store: store.list_headers(since, until, limit))
        headers = [await self._add_details(header) for header in headers]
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
            by_image_id[image_id] = _add_exposure(by_image_id[image_id], summary.exposure)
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
    listing = ImageListing(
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
        midpoint_mjd_tai=header.summary.midpoint_mjd_tai,
        **msgspec.structs.asdict(header.summary.inputs or BatchInputs()),
    )
    return _add_exposure(listing, header.summary.exposure) if header.summary.exposure else listing


def _add_exposure(listing: ImageListing, exposure: Exposure) -> ImageListing:
    frame_type = FrameType.CALIBRATION if exposure.is_calibration else FrameType.SCIENCE
    return msgspec.structs.replace(listing, field=exposure.field, band=exposure.band, frame_type=frame_type)
