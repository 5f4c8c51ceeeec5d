"""The list of images for subscribers: this gateway's batches, and the sealed images that have none yet."""

import asyncio
import contextlib
import math
from collections import deque
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from cachetools import LRUCache

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.scheduler import Account, Steps
from polaris_relay.gateway.state import StoreSnapshot
from polaris_relay.gateway_api.image_selection import ImageSelection
from polaris_relay.gateway_api.instruments import list_unstated_warnings
from polaris_relay.gateway_api.stream import MAX_LISTED_IMAGES, BatchState, FrameType, ImageListing
from polaris_relay.model.api import BatchInputs, ObjectSummary
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.repairs import find_repaired_statuses
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.times import decode_time, format_time
from polaris_relay.protocol.batch_listing import (
    create_listed_header,
    get_batch_inputs,
    get_exposure,
    withhold_reference,
)
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.search.withdrawals import WithdrawalIndex, WithdrawnImages
from polaris_relay.security.access import Principal, Resource, is_reference_visible, is_visible
from polaris_relay.security.credentials import create_client_context
from polaris_relay.storage.readers import BatchReader, read_batch

_LEDGER_TIMEOUT = aiohttp.ClientTimeout(connect=2.0, sock_read=30.0)
"""A ledger's query process can be slow on a busy host, and its handshakes are not."""
_MAX_LEDGER_REQUESTS = 2
_PAGE_SIZE = 1000
_MAX_EXAMINED_IMAGES = 100_000
_MAX_CACHED_HEADERS = 20_000
_TIME_RESOLUTION_S = 0.001
_SUMMARY_DECODER = msgspec.json.Decoder(list[ObjectSummary])


class _HeaderView:
    """The listed headers of the batches of `snapshot`. A batch that is stored later counts as pending."""

    def __init__(self, directory: Path, snapshot: StoreSnapshot, withdrawn: WithdrawnImages) -> None:
        self._directory = directory
        self._durable = snapshot.durable
        self._unstored = {header.image_id: header for header in snapshot.unstored_headers}
        self.withdrawn = withdrawn

    def list_headers(self, since: float, until: float, limit: int) -> list[BatchHeader]:
        row_count = limit
        with contextlib.closing(BatchReader(self._directory)) as batches:
            while True:
                rows = batches.list_headers(since, until, row_count)
                headers = self._remove_later(batches, rows)
                if len(rows) < row_count or len(headers) >= limit:
                    break
                row_count *= 2
        headers += [header for header in self._unstored.values() if since <= header.readout_time < until]
        return sorted(headers, key=lambda header: -header.readout_time)[:limit]

    def find_header(self, image_id: str) -> BatchHeader | None:
        if image_id in self._unstored:
            return self._unstored[image_id]
        with contextlib.closing(BatchReader(self._directory)) as batches:
            header = batches.find_listed_header(image_id)
            return header if header and self._remove_later(batches, [header]) else None

    def _remove_later(self, batches: BatchReader, headers: list[BatchHeader]) -> list[BatchHeader]:
        """A quarantined batch is not durable either, and stays listed as published."""
        if all(header.sequence in self._durable for header in headers):
            return headers
        later = batches.read_durable_sequences() - self._durable
        return [header for header in headers if header.sequence not in later]

    def find_outcome(self, image_id: str) -> BatchOutcome | None:
        return header.summary.outcome if (header := self.find_header(image_id)) else None


class ImageLister:
    def __init__(self, config: ClusterConfig, node_name: str, withdrawals: WithdrawalIndex) -> None:
        self._config = config
        self._withdrawals = withdrawals
        self._directory = Path(config.nodes[node_name].data_directory)
        self._context = create_client_context(config, node_name)
        ledgers = (config.nodes[name] for name in config.list_ledgers(config.nodes[node_name].site))
        self._ledger_urls = [msgspec.structs.replace(ledger, public_host=None).url for ledger in ledgers]
        self._ledger_requests = asyncio.Semaphore(_MAX_LEDGER_REQUESTS)
        self._detailed_headers = LRUCache[SequenceNumber, BatchHeader](_MAX_CACHED_HEADERS)

    async def list_images(
        self,
        account: Account,
        snapshot: StoreSnapshot,
        since: float,
        until: float,
        limit: int,
        selection: ImageSelection,
        principal: Principal,
    ) -> tuple[list[ImageListing], bool, list[str]]:
        """Return the newest `limit` selected images, whether all pending ones are known, and warnings."""
        steps = self._withdrawals.read_withdrawals(snapshot.durable, snapshot.unstored_headers)
        view = _HeaderView(self._directory, snapshot, await account.run_steps(steps))
        if selection == ImageSelection():
            page, hidden_ids, has_pending = await self._list_page(
                account, view, since, until, limit, principal
            )
            if not hidden_ids:
                return page, has_pending, []
        selected: dict[str, ImageListing] = {}
        examined_ids, has_pending, page_size = set[str](), True, _PAGE_SIZE
        unstated_ids, unselective = set[str](), msgspec.structs.replace(selection, instrument=None)
        while len(examined_ids) < _MAX_EXAMINED_IMAGES:
            if selection.needs_batch:
                until = await account.run_steps(self._skip_unselected(view, since, until, unselective))
            page, hidden_ids, has_answer = await self._list_page(
                account, view, since, until, page_size, principal
            )
            visible = [image for image in page if image.image_id not in hidden_ids]
            if selection.instrument is not None:
                unstated = (image for image in visible if image.instrument is None)
                unstated_ids.update(image.image_id for image in unstated if unselective.matches(image))
            selected |= {image.image_id: image for image in visible if selection.matches(image)}
            examined_ids.update({image.image_id for image in page} - hidden_ids)
            has_pending &= has_answer
            if len(selected) >= limit or len(page) < page_size:
                return list(selected.values())[:limit], has_pending, list_unstated_warnings(len(unstated_ids))
            # Listed times are rounded and can be equal, so the pages overlap.
            if (next_until := decode_time(page[-1].readout_time) + _TIME_RESOLUTION_S) < until:
                until, page_size = next_until, _PAGE_SIZE
            elif page_size < MAX_LISTED_IMAGES:
                page_size = min(2 * page_size, MAX_LISTED_IMAGES)
            else:
                raise InvalidInputError(
                    f"a listing supports fewer than {MAX_LISTED_IMAGES:,} images with one readout time: "
                    f"use a time range without {page[-1].readout_time}"
                )
        raise InvalidInputError(
            f"a selection examines at most {_MAX_EXAMINED_IMAGES:,} images: narrow the time range"
        )

    def _skip_unselected(
        self, view: _HeaderView, since: float, until: float, selection: ImageSelection
    ) -> Steps[float]:
        """Return an earlier `until` after which no published image is selected. It needs no ledger."""
        while len(headers := view.list_headers(since, until, _PAGE_SIZE)) == _PAGE_SIZE:
            for header in headers:
                yield
                if header.summary.exposure is None:
                    header = self._add_details(header)
                if selection.matches(self._add_repairs(view, _describe_published(header, None))):
                    return until
            previous_until, until = until, math.nextafter(headers[-1].readout_time, math.inf)
            if until == previous_until:
                break
        return until

    def _add_details(self, header: BatchHeader) -> BatchHeader:
        """Read the batch if an earlier release indexed it, which recorded fewer fields."""
        if header.summary.inputs is not None:
            return header
        if header.sequence not in self._detailed_headers:
            try:
                batch = read_batch(self._directory, header.sequence)
            except RetryableError:
                return header
            if header.summary.exposure is None:
                summary = create_listed_header(batch, header.summary.commit_time).summary
            else:
                summary = msgspec.structs.replace(header.summary, inputs=get_batch_inputs(batch.manifest))
            self._detailed_headers[header.sequence] = msgspec.structs.replace(header, summary=summary)
        return self._detailed_headers[header.sequence]

    def _add_repairs(self, view: _HeaderView, listing: ImageListing) -> ImageListing:
        """Supplementary images are looked up by ID, because a page can end between them and their parent."""
        if withdrawing_id := view.withdrawn.get_withdrawing_id(listing.image_id):
            return msgspec.structs.replace(listing, withdrawn_by=withdrawing_id)
        statuses = find_repaired_statuses(listing.image_id, listing.outcome, view.find_outcome)
        return msgspec.structs.replace(listing, repaired_statuses=statuses) if statuses else listing

    async def _list_page(
        self,
        account: Account,
        view: _HeaderView,
        since: float,
        until: float,
        limit: int,
        principal: Principal,
    ) -> tuple[list[ImageListing], set[str], bool]:
        """Return the newest `limit` images, the IDs hidden from `principal`, and whether it is complete."""
        async with self._ledger_requests:  # It also bounds the memory of the pages in progress.
            query = {"since": since, "until": until, "limit": limit}
            summaries, is_complete = await self._fetch_summaries(account, query)
            headers = await account.run_call(partial(view.list_headers, since, until, limit))
            listings = await account.run_steps(self._merge_listings(view, summaries, headers, principal))
        exposures = [(summary.object_key.object_id, summary.exposure) for summary in summaries]
        exposures += [(header.image_id, get_exposure(header)) for header in headers]
        hidden_ids = {
            image_id
            for image_id, exposure in exposures
            if not is_visible(self._config, principal, exposure, Resource.ALERTS)
        }
        return listings[:limit], hidden_ids, is_complete

    def _merge_listings(
        self,
        view: _HeaderView,
        summaries: list[ObjectSummary],
        headers: list[BatchHeader],
        principal: Principal,
    ) -> Steps[list[ImageListing]]:
        summaries_by_id = {summary.object_key.object_id: summary for summary in summaries}
        headers_by_id = {header.image_id: header for header in headers}
        listings = []
        for image_id in summaries_by_id | headers_by_id:
            yield
            # The two pages can end at different images of one readout time.
            summary, header = (
                summaries_by_id.get(image_id),
                headers_by_id.get(image_id) or view.find_header(image_id),
            )
            if header is None:
                listing = _describe_pending(summaries_by_id[image_id])
            else:
                reference = header.summary.reference_exposure
                if not is_reference_visible(self._config, principal, get_exposure(header), reference):
                    header = msgspec.structs.replace(header, summary=withhold_reference(header.summary))
                # An index that was rebuilt from the batch files has no commit times.
                ledger_time = summary.batch.commit_time if summary and summary.batch else None
                listing = _describe_published(
                    self._add_details(header), header.summary.commit_time or ledger_time
                )
            if summary is not None:
                counts = {"partial": summary.partial, "missing_file_count": summary.missing_file_count}
                listing = _add_exposure(msgspec.structs.replace(listing, **counts), summary.exposure)
            listings.append(self._add_repairs(view, listing))
        return sorted(listings, key=lambda listing: listing.readout_time, reverse=True)

    async def _fetch_summaries(
        self, account: Account, query: dict[str, float]
    ) -> tuple[list[ObjectSummary], bool]:
        """Return a ledger's images, and whether they are complete. An incomplete list is the fallback."""
        parameters = {name: max(value, 0) for name, value in query.items() if math.isfinite(value)}
        parameters["applies_programs"] = 1
        attempts = deque((url, True) for url in self._ledger_urls)
        while attempts:
            url, requires_complete = attempts.popleft()
            options = parameters | ({"requires_complete": 1} if requires_complete else {})
            try:
                async with (
                    aiohttp.ClientSession(url, timeout=_LEDGER_TIMEOUT, raise_for_status=True) as session,
                    session.get("/v1/objects/image", params=options, ssl=self._context) as response,
                ):
                    body = await response.read()
                return await account.run_call(partial(_SUMMARY_DECODER.decode, body)), requires_complete
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                if requires_complete and isinstance(error, aiohttp.ClientResponseError):
                    attempts.append((url, False))
                # The next request tries this ledger last.
                self._ledger_urls.sort(key=url.__eq__)
        return [], False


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
    frame_type = FrameType.SCIENCE if exposure.is_science else None
    return msgspec.structs.replace(
        listing,
        field=exposure.field,
        band=exposure.band,
        frame_type=FrameType.CALIBRATION if exposure.is_calibration else frame_type,
        instrument=exposure.instrument,
        program=exposure.program,
        archive_only=exposure.is_archive_only,
    )
