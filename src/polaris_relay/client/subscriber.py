"""The alert stream for scientists and brokers, in asynchronous and synchronous form.

Invariant: the cursor advances past a batch only after the caller has handled it, which the caller shows by
asking for the next one or by calling `commit_cursor`. The cursor file is synced once for each group of
batches, so a crash delivers the handled batches of one group again, with the same alert IDs and
`batch_digest`. No batch is ever skipped.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterator, Sequence
from datetime import date, datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple, TypedDict, TypeVar, Union, Unpack
from urllib.parse import quote

import msgspec

from polaris_relay.client.blocking import AsyncClient, BlockingClient, create_blocking_method
from polaris_relay.client.selections.sky_selections import compute_coverage, read_region, resolve_selection
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.cursor_file import CursorFile
from polaris_relay.client.subscription.event_stream import EventStream
from polaris_relay.client.subscription.full_disk import write_output
from polaris_relay.client.subscription.gateway_clock import GatewayClock
from polaris_relay.client.subscription.gateways import FileToken, GatewayPool, QueryResult, parse_header_value
from polaris_relay.client.subscription.light_curves import create_light_curve_table
from polaris_relay.client.subscription.search_results import SearchResult
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.gateway_api import stream
from polaris_relay.gateway_api.alert_search import (
    ALERT_PATH,
    ALERTS_PATH,
    ALLOW_PARTIAL,
    INCLUDE_WITHDRAWN,
    ResultFormat,
)
from polaris_relay.gateway_api.cutout_groups import CUTOUT_GROUP_PATH, decode_cutout_group
from polaris_relay.gateway_api.image_selection import ImageSelection
from polaris_relay.gateway_api.instruments import (
    INSTRUMENT_PARAMETER,
    format_instruments,
    is_unstated_warning,
)
from polaris_relay.gateway_api.light_curves import (
    COVERAGE_PATH,
    LIGHT_CURVE_PATH,
    MATCH_RADIUS_ARCSEC,
    CoveringImage,
    ExposureCoverage,
    LightCurvePoint,
)
from polaris_relay.gateway_api.sky_selections import SelectionKind, SkySelection
from polaris_relay.gateway_api.stream import BatchDelivery, ImageListing
from polaris_relay.gateway_api.stream_codec import StreamDecoder
from polaris_relay.model.alerts import Packet, parse_alert_id
from polaris_relay.model.errors import (
    InvalidInputError,
    LimitExceededError,
    PolarisError,
    ProtocolError,
    RetryableError,
)
from polaris_relay.model.extra_fields import parse_field_names
from polaris_relay.model.identifiers import NodeRole, validate_identifier
from polaris_relay.model.times import decode_time, format_time, parse_time
from polaris_relay.security.credentials import SUBSCRIBER_TOKEN_FILE, get_ca_path, get_credential_path

if TYPE_CHECKING:
    from astropy.table import Table
    from astropy.time import Time
    from mocpy import MOC

QueryTime = Union[str, date, "Time"]
"""A string or datetime without an offset is UTC."""

logger = logging.getLogger(__name__)

T = TypeVar("T")
_WARNING_TIMEOUT_S = 10.0


class GatewayAccess(NamedTuple):
    """The positional arguments of a subscriber."""

    urls: list[str]
    token: str
    ca_certificate: Path | None


class IncompleteListingError(RetryableError):
    """Every gateway that has answered may lack images. `images` has those that one of them listed."""

    def __init__(self, images: list[ImageListing]) -> None:
        super().__init__("images may be missing, because no reachable gateway has a complete listing")
        self.images = images


class StreamOptions(TypedDict, total=False):
    instrument: str | Sequence[str] | None
    """One name or several. The stream then has no batch, and a search no alert, of another instrument."""
    filter: str | None
    """A SQL WHERE expression over the alert fields, evaluated by the gateway."""
    watchlist: "SkySelection | Table | str | Path | None"
    """Passes only alerts near its positions: a table, its file, or the result of `read_watchlist`."""
    region: "SkySelection | MOC | str | Path | None"
    """Passes only alerts inside it: a MOC, a MOC or sky map file, or the result of `read_region`."""
    extras: str | Sequence[str] | None
    """The pipeline's extra fields to deliver as `alert.extras`: their names, or "*" for all."""
    footprints: bool
    """True adds `batch.footprints`: the corners, zero point and 5-sigma limit of each detector."""
    start: str | datetime
    """One of "latest" (the default), "earliest" or a readout time. A cursor overrides it."""
    cursor: str | None
    """An earlier `AlertBatch.cursor`. It takes precedence over the content of `cursor_file`."""
    cursor_file: str | Path | None
    """Holds the cursor and the known gateways between runs. One subscriber at a time can iterate with it."""
    follow: bool
    """False ends the iteration when a current gateway has nothing more to send. The default is True."""
    skip_empty: bool
    """True omits each batch in which no alert is selected, unless it withdraws an image."""


def read_token_file(path: Path) -> FileToken:
    """Return a token with which a subscriber follows later changes of the file at `path`."""
    try:
        token = FileToken(parse_header_value(path.read_text("utf-8-sig", "replace"), f"token file {path}"))
    except OSError as error:
        raise InvalidInputError(f"cannot read token file {path}: {error.strerror}") from error
    token.path = path.absolute()
    return token


def get_gateway_access(config: ClusterConfig, token: str | None = None) -> GatewayAccess:
    """Return every gateway, the primary site's first. `token` defaults to the file subscriber.token."""
    gateways = [node for node in config.nodes.values() if node.role is NodeRole.GATEWAY]
    gateways.sort(key=lambda node: node.site != config.get_site(SiteRole.PRIMARY))
    token = token or read_token_file(get_credential_path(config, SUBSCRIBER_TOKEN_FILE))
    return GatewayAccess([node.url for node in gateways], token, get_ca_path(config))


def _format_query_time(value: QueryTime, parameter: str) -> str:
    if isinstance(value, date):
        value = value.isoformat()
    elif hasattr(value, "utc"):
        value = value.utc.isot
    return format_time(parse_time(str(value), parameter))


def _format_time_range(since: QueryTime | None, until: QueryTime | None) -> dict[str, str]:
    bounds = {"since": since, "until": until}
    return {name: _format_query_time(value, name) for name, value in bounds.items() if value is not None}


class AsyncSubscriber(AsyncClient):
    """`async for batch in subscriber` yields each AlertBatch once, across reconnections and sites.

    One of `urls` suffices, because gateways advertise each other. `ca_certificate` defaults to the system's
    trust store. Iteration raises InvalidInputError for a bad filter or cursor and AuthenticationError for a
    refused token, and RetryableError if `cursor_file` is in use. It logs other failures as warnings and
    retries without limit.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        ca_certificate: str | Path | None = None,
        **options: Unpack[StreamOptions],
    ) -> None:
        if unknown_names := options.keys() - StreamOptions.__annotations__.keys():
            raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
        selections = [
            resolve_selection(kind, source)
            for kind in SelectionKind
            if (source := options.get(kind)) is not None
        ]
        urls = [urls] if isinstance(urls, str) else urls
        self._selections = selections
        """The pool uploads each of them on demand, also those that are added later."""
        self._gateways = GatewayPool(urls, token, ca_certificate, selections)
        self._query = stream.BINARY_QUERY | {str(part.kind): part.digest for part in selections}
        if expression := options.get("filter"):
            if len(expression) > stream.MAX_FILTER_LENGTH:
                raise InvalidInputError(
                    f"invalid filter of {len(expression)} characters: {stream.FILTER_LENGTH_MESSAGE}"
                )
            self._query["filter"] = expression
        if options.get("footprints"):
            self._query[stream.FOOTPRINTS_PARAMETER] = "true"
        if extras := options.get("extras"):
            self._query["extras"] = ",".join(
                parse_field_names(extras if isinstance(extras, str) else ",".join(extras))
            )
        self.batch_query = self._query.copy()
        """A batch that is fetched by its ID may have any instrument."""
        if (names := options.get("instrument")) is not None:
            self._query[INSTRUMENT_PARAMETER] = format_instruments(
                [names] if isinstance(names, str) else names
            )
        start = options.get("start", "latest")
        is_keyword = start in ("earliest", "latest")
        self._start = (
            str(start) if is_keyword else _format_query_time(start, "start (earliest, latest or a time)")
        )
        self.follow = options.get("follow", True)
        self._skips_empty = options.get("skip_empty", False)
        self._cursor_file = CursorFile(path) if (path := options.get("cursor_file")) else None
        self._cursor_write: asyncio.Future[None] | None = None
        self.cursor: str | None = None
        """Covers every handled batch. Each new iteration starts here."""
        self._has_explicit_cursor = (cursor := options.get("cursor")) is not None
        if cursor is not None:
            self.cursor = parse_header_value(cursor, "cursor")
        self._read_cursor_file()
        self._uncommitted_cursor: str | None = None
        self._unsynced_cursor: str | None = None
        """`cursor`, while `cursor_file` has an earlier one."""
        self.gateway_url: str | None = None
        """The gateway that sent the latest batch or heartbeat. None until the first connection."""

    async def close(self) -> None:
        try:
            await self._release_cursor_file()
        finally:
            await self._gateways.close()

    def _read_cursor_file(self) -> None:
        if self._cursor_file is not None and not self._has_explicit_cursor:
            cursor, urls = self._cursor_file.read_content()
            self.cursor = cursor or self.cursor
            if not set(urls).isdisjoint(self._gateways.ranking.list_urls()):  # Else another cluster's.
                self._gateways.ranking.add_urls(urls)

    async def _release_cursor_file(self) -> None:
        try:
            await self._sync_cursor_file()
        finally:
            if self._cursor_file is not None:
                self._cursor_file.release_lock()

    async def __aiter__(self) -> AsyncGenerator[AlertBatch, None]:
        async with contextlib.aclosing(self._read_stream(stream.STREAM_PATH)) as events:
            async for event in events:
                if isinstance(event, BatchDelivery):
                    yield AlertBatch.from_delivery(event)

    async def stream_packets(self) -> AsyncGenerator[Packet, None]:
        """Yield each alert with its cutouts (broker tokens only). The cursor advances by whole batches."""
        # A new connection repeats the packets of the batches that the previous one left incomplete.
        yielded_ids_by_image: dict[str, set[str]] = defaultdict(set)
        async with contextlib.aclosing(self._read_stream(stream.PACKET_STREAM_PATH)) as events:
            async for event in events:
                if isinstance(event, BatchDelivery):
                    yielded_ids_by_image.pop(event.envelope.image_id, None)
                    if image_ids := event.envelope.withdrawn_image_ids:
                        logger.warning("the alerts of %s are withdrawn", ", ".join(image_ids))
                    continue
                yielded_ids = yielded_ids_by_image[parse_alert_id(event.alert_id)[0]]
                if event.alert_id not in yielded_ids:
                    yielded_ids.add(event.alert_id)
                    yield event

    async def stream_packet_batches(self) -> AsyncGenerator[tuple[AlertBatch, list[Packet]], None]:
        """Like `stream_packets`, but yield each batch together with all its packets."""
        packets_by_image: dict[str, dict[str, Packet]] = defaultdict(dict)
        async with contextlib.aclosing(self._read_stream(stream.PACKET_STREAM_PATH)) as events:
            async for event in events:
                if isinstance(event, BatchDelivery):
                    packets = packets_by_image.pop(event.envelope.image_id, {})
                    yield AlertBatch.from_delivery(event), list(packets.values())
                else:
                    packets_by_image[parse_alert_id(event.alert_id)[0]][event.alert_id] = event

    async def commit_cursor(self) -> None:
        """Mark the latest batch as handled and sync `cursor_file`. Call this before `break`."""
        self._mark_handled()
        await self._sync_cursor_file()

    def _mark_handled(self) -> None:
        if self._uncommitted_cursor is not None:
            self.cursor = self._unsynced_cursor = self._uncommitted_cursor
            self._uncommitted_cursor = None

    async def _sync_cursor_file(self) -> None:
        if (cursor := self._unsynced_cursor) is not None and self._cursor_file is not None:
            self._cursor_file.acquire_lock()
            if self._cursor_write is not None:
                await asyncio.wait([self._cursor_write])  # Its caller may have been cancelled.
            urls = sorted(self._gateways.ranking.list_urls())
            write = partial(self._cursor_file.write_content, cursor, urls)
            self._cursor_write = asyncio.get_running_loop().run_in_executor(None, write)
            # The batch has been handled, so the write proceeds even if the caller is cancelled.
            await asyncio.shield(self._cursor_write)
            self._has_explicit_cursor, self._unsynced_cursor = False, None

    async def fetch_start_cursor(self) -> str:
        """Return the cursor from which an iteration would start now. Retries until a gateway answers."""
        event_stream = self._create_stream(stream.STREAM_PATH)
        async with contextlib.aclosing(event_stream.read_events()) as events:
            heartbeat = await anext(events)
        if not (isinstance(heartbeat, stream.Heartbeat) and heartbeat.cursor):
            raise ProtocolError(f"the stream of {event_stream.gateway_url} did not open with a cursor")
        return heartbeat.cursor

    async def fetch_batch(self, image_id: str) -> AlertBatch:
        """Return the batch of `image_id`, with this subscriber's filter. Raises NotFoundError if none."""
        validate_identifier(image_id, "image ID")
        clock = GatewayClock()
        clock.add_sample(0.0)
        path = stream.BATCH_PATH.format(image_id=image_id)
        body, is_complete, _, headers = await self._gateways.fetch_query_result(path, self.batch_query)
        for event in StreamDecoder().decode_events(body):
            if isinstance(event, BatchDelivery):
                batch = AlertBatch.from_delivery(clock.update_late_flag(event))
                withdrawing_id = headers.get(stream.WITHDRAWN_BY_HEADER)
                return msgspec.structs.replace(
                    batch, withdrawn_by=withdrawing_id, may_be_withdrawn=not is_complete
                )
        raise ProtocolError(f"the gateway's reply holds no batch: image_id={image_id} size={len(body)}")

    async def fetch_cutout(
        self,
        alert_id: str,
        kind: Literal["science", "reference", "difference"] = "difference",
        file_format: Literal["fits", "png"] = "fits",
    ) -> bytes:
        parse_alert_id(alert_id)
        path = stream.CUTOUT_PATH.format(alert_id=quote(alert_id, safe=""), kind=quote(kind, safe=""))
        return await self._gateways.fetch_body(path, {"format": file_format})

    async def fetch_cutouts(self, image_id: str, detector: str, indexes: Sequence[int]) -> list[list[bytes]]:
        """Return the science, reference and difference FITS cutouts of up to 128 alerts of one detector."""
        validate_identifier(image_id, "image ID")
        query = {"detector": detector, "indexes": ",".join(map(str, indexes))}
        result = await self._gateways.fetch_query_result(CUTOUT_GROUP_PATH.format(image_id=image_id), query)
        return decode_cutout_group(result.body, len(indexes))

    async def list_images(
        self,
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        limit: int | None = stream.MAX_LISTED_IMAGES,
        selection: ImageSelection | None = None,
        *,
        allow_partial: bool = False,
    ) -> list[ImageListing]:
        """Return the newest `limit` selected images read out between `since` and `until`, newest first.

        A `limit` of None returns all. Raises IncompleteListingError, which has the known images, if no
        gateway can list them all. With `allow_partial` those are returned, and a warning is logged.
        """
        query = _format_time_range(since, until)
        query |= {name: str(value) for name, value in msgspec.to_builtins(selection or {}).items()}
        query["limit"] = str(stream.MAX_LISTED_IMAGES if limit is None else limit)
        images: dict[str, ImageListing] = {}
        is_complete = True
        while True:
            result = await self._fetch_listing_page(query)
            try:
                page = msgspec.json.decode(result.body, type=list[ImageListing])
            except msgspec.DecodeError as error:
                raise ProtocolError(f"invalid reply to {stream.IMAGES_PATH}: {error}") from error
            images |= {image.image_id: image for image in page}
            is_complete &= result.is_complete
            if limit is not None or len(page) < stream.MAX_LISTED_IMAGES:
                break
            # Listed times are rounded to 1 ms and can be equal, so the pages overlap.
            next_until = format_time(decode_time(page[-1].readout_time) + 0.001)
            if next_until == query.get("until"):
                raise InvalidInputError(f"over {len(page):,} images were read out at {page[-1].readout_time}")
            query["until"] = next_until
        if not (is_complete or allow_partial):
            raise IncompleteListingError(list(images.values()))
        return list(images.values())

    async def _fetch_listing_page(self, query: dict[str, str]) -> QueryResult:
        """The first request omits ALLOW_PARTIAL, which a gateway of release 0.6.0 refuses."""
        try:
            return await self._gateways.fetch_query_result(stream.IMAGES_PATH, query)
        except LimitExceededError:
            raise
        except RetryableError as error:
            with contextlib.suppress(InvalidInputError):
                partial_query = query | {ALLOW_PARTIAL: "true"}
                return await self._gateways.fetch_query_result(stream.IMAGES_PATH, partial_query)
            raise error

    def _create_stream(self, path: str) -> EventStream:
        return EventStream(self._gateways, path, self._query | {"start": self._start}, self.cursor)

    async def search_alerts(
        self,
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        limit: int | None = None,
        *,
        filter: str | None = None,
        alert_id: str | None = None,
        allow_partial: bool = False,
        include_withdrawn: bool = False,
    ) -> "Table":
        """Return the published alerts that this subscriber's stream would pass, oldest first.

        `since` and `until` bound the readout time, `limit` keeps the newest alerts, and `filter` replaces the
        subscriber's. `alert_id` looks up that alert instead, and raises NotFoundError if there is none.
        A result that may lack alerts raises RetryableError, or with `allow_partial` has a false
        `meta["is_complete"]`. `include_withdrawn` adds withdrawn alerts, and the column `withdrawnBy`.
        """
        result = await self._fetch_search_result(
            ResultFormat.COLUMNS, since, until, limit, filter, alert_id, allow_partial, include_withdrawn
        )
        table = await asyncio.to_thread(lambda: SearchResult.decode(result.body).to_table())
        table.meta.update(is_complete=result.is_complete, warnings=result.warnings)
        return table

    async def export_alerts(
        self,
        result_format: str,
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        limit: int | None = None,
        *,
        filter: str | None = None,
        alert_id: str | None = None,
        allow_partial: bool = False,
        include_withdrawn: bool = False,
    ) -> bytes:
        """Like `search_alerts`, but return a file in the format "csv", "parquet", "votable" or "json"."""
        arguments = result_format, since, until, limit, filter, alert_id, allow_partial, include_withdrawn
        return (await self._fetch_search_result(*arguments)).body

    async def _fetch_search_result(
        self,
        result_format: str,
        since: QueryTime | None,
        until: QueryTime | None,
        limit: int | None,
        filter: str | None,
        alert_id: str | None,
        allow_partial: bool,
        include_withdrawn: bool,
    ) -> QueryResult:
        query = {name: value for name, value in self._query.items() if name not in stream.BINARY_QUERY}
        query.pop(stream.FOOTPRINTS_PARAMETER, None)
        query |= _format_time_range(since, until) | {"format": str(result_format)}
        query |= {
            name: str(value)
            for name, value in {"limit": limit, "filter": filter}.items()
            if value is not None
        }
        path = ALERTS_PATH
        if alert_id is not None:
            parse_alert_id(alert_id)
            if names := query.keys() - {"format", "extras"}:
                raise InvalidInputError(f"the lookup of an alert ID takes no {min(names)}")
            path = ALERT_PATH.format(alert_id=quote(alert_id, safe=""))
        elif allow_partial:
            query[ALLOW_PARTIAL] = "true"
        if include_withdrawn:
            query[INCLUDE_WITHDRAWN] = "true"
        result = await self._gateways.fetch_query_result(path, query)
        # A gateway of release 0.6.0 only marks the reply. An incomplete lookup has its alert and a warning.
        if not (result.is_complete or allow_partial or alert_id):
            raise RetryableError(f"the result would be incomplete: {'; '.join(result.warnings)}")
        return result

    async def fetch_light_curve(
        self,
        ra: float,
        dec: float,
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        *,
        radius_arcsec: float = MATCH_RADIUS_ARCSEC,
        allow_partial: bool = False,
    ) -> "Table":
        """Return a row for each exposure of the ICRS position, which is in degrees, oldest first.

        The columns are the fields of LightCurvePoint. Of this subscriber's options only `instrument` applies.
        The other arguments and `meta` are those of `search_alerts`.
        """
        points, result = await self._fetch_light_curve(ra, dec, since, until, radius_arcsec, allow_partial)
        table = await asyncio.to_thread(create_light_curve_table, points)
        table.meta.update(is_complete=result.is_complete, warnings=result.warnings)
        return table

    async def list_light_curve_points(
        self,
        ra: float,
        dec: float,
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        *,
        radius_arcsec: float = MATCH_RADIUS_ARCSEC,
        allow_partial: bool = False,
    ) -> list[LightCurvePoint]:
        """Like `fetch_light_curve`, but without astropy."""
        return (await self._fetch_light_curve(ra, dec, since, until, radius_arcsec, allow_partial))[0]

    async def _fetch_light_curve(
        self,
        ra: float,
        dec: float,
        since: QueryTime | None,
        until: QueryTime | None,
        radius_arcsec: float,
        allow_partial: bool,
    ) -> tuple[list[LightCurvePoint], QueryResult]:
        query = {"ra": str(ra), "dec": str(dec), "radius_arcsec": str(radius_arcsec)}
        query |= _format_time_range(since, until)
        return await self._fetch_list(LIGHT_CURVE_PATH, query, list[LightCurvePoint], allow_partial)

    async def list_covering_images(
        self,
        region: "MOC | str | Path | bytes",
        since: QueryTime | None = None,
        until: QueryTime | None = None,
        selection: ImageSelection | None = None,
        *,
        credible_level: float | None = None,
        allow_partial: bool = False,
    ) -> list[CoveringImage]:
        """Return the published exposures that overlap `region`, oldest first, with what they have searched.

        `region` and `credible_level` are the arguments of `read_region`.
        """
        uploaded = await asyncio.to_thread(read_region, region, credible_level=credible_level)
        if uploaded not in self._selections:
            self._selections.append(uploaded)
        query = _format_time_range(since, until) | {str(uploaded.kind): uploaded.digest}
        exposures, _ = await self._fetch_list(COVERAGE_PATH, query, list[ExposureCoverage], allow_partial)
        if not exposures:
            return []
        first_time, last_time = (decode_time(exposures[index].readout_time) for index in (0, -1))
        time_range = format_time(max(first_time - 0.001, 0)), format_time(last_time + 0.001)
        listed = await self.list_images(*time_range, None, selection, allow_partial=allow_partial)
        images = {image.image_id: msgspec.structs.asdict(image) for image in listed}
        first_ids: dict[tuple[str, str, int], str] = {}
        for image in sorted(listed, key=lambda image: (len(image.image_id), image.image_id)):
            first = images[first_ids.setdefault(image.exposure_key, image.image_id)]
            has_detectors = image.outcome is not None and image.outcome.detector_count > 0
            if first["withdrawn_by"] and has_detectors and not image.withdrawn_by:
                names = {name: first[name] for name in ("image_id", "parent_image_id")}
                images[first["image_id"]] = images[image.image_id] | names | {"superseded_by": image.image_id}
        exposures = [exposure for exposure in exposures if exposure.image_id in images]
        shares = await asyncio.to_thread(compute_coverage, region, credible_level, exposures)
        return [
            CoveringImage(**images[exposure.image_id], probability=own, cumulative_probability=cumulative)
            for exposure, (own, cumulative) in zip(exposures, shares, strict=True)
        ]

    async def _fetch_list(
        self, path: str, query: dict[str, str], list_type: type[T], allow_partial: bool
    ) -> tuple[T, QueryResult]:
        query = query | {ALLOW_PARTIAL: str(allow_partial).lower()}
        if INSTRUMENT_PARAMETER in self._query:
            query[INSTRUMENT_PARAMETER] = self._query[INSTRUMENT_PARAMETER]
        result = await self._gateways.fetch_query_result(path, query)
        try:
            return msgspec.json.decode(result.body, type=list_type), result
        except msgspec.DecodeError as error:
            raise ProtocolError(f"invalid reply to {path}: {error}") from error

    async def _warn_of_unstated_instruments(self) -> None:
        """A stream has no warnings of its own, so a replay logs those of the shortest search of its range."""
        query = {INSTRUMENT_PARAMETER: self._query[INSTRUMENT_PARAMETER], "limit": "1", ALLOW_PARTIAL: "true"}
        query |= {} if self._start == "earliest" else {"since": self._start}
        with contextlib.suppress(PolarisError, TimeoutError):  # The stream reports any lasting failure.
            async with asyncio.timeout(_WARNING_TIMEOUT_S):
                await self._gateways.fetch_query_result(ALERTS_PATH, query, logs_warning=is_unstated_warning)

    async def _read_stream(self, path: str) -> AsyncGenerator[BatchDelivery | Packet, None]:
        if self._cursor_file is not None:
            self._cursor_file.acquire_lock()
            await self._sync_cursor_file()
            self._read_cursor_file()  # Another subscriber may have advanced it.
        if INSTRUMENT_PARAMETER in self._query and self.cursor is None and self._start != "latest":
            await self._warn_of_unstated_instruments()
        event_stream = self._create_stream(path)
        async with contextlib.aclosing(event_stream.read_events()) as events:
            async for event in events:
                self.gateway_url = event_stream.gateway_url
                if isinstance(event, Packet):
                    yield event
                    continue
                self._uncommitted_cursor = event.cursor
                if isinstance(event, BatchDelivery) and not (self._skips_empty and event.envelope.is_empty):
                    yield event
                self._mark_handled()
                if not isinstance(event, BatchDelivery) or event.ends_group:
                    await write_output(self._sync_cursor_file, "the cursor", waits_for_space=self.follow)
                if not self.follow and event_stream.is_current and event.pending_count == 0:
                    await self._release_cursor_file()
                    return


class Subscriber(BlockingClient[AsyncSubscriber]):
    """The synchronous form of AsyncSubscriber: `for batch in subscriber`."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        ca_certificate: str | Path | None = None,
        **options: Unpack[StreamOptions],
    ) -> None:
        super().__init__(AsyncSubscriber(urls, token, ca_certificate, **options))

    commit_cursor = create_blocking_method(AsyncSubscriber.commit_cursor)
    fetch_start_cursor = create_blocking_method(AsyncSubscriber.fetch_start_cursor)
    fetch_batch = create_blocking_method(AsyncSubscriber.fetch_batch)
    fetch_cutout = create_blocking_method(AsyncSubscriber.fetch_cutout)
    fetch_cutouts = create_blocking_method(AsyncSubscriber.fetch_cutouts)
    list_images = create_blocking_method(AsyncSubscriber.list_images)
    search_alerts = create_blocking_method(AsyncSubscriber.search_alerts)
    fetch_light_curve = create_blocking_method(AsyncSubscriber.fetch_light_curve)
    list_light_curve_points = create_blocking_method(AsyncSubscriber.list_light_curve_points)
    list_covering_images = create_blocking_method(AsyncSubscriber.list_covering_images)
    export_alerts = create_blocking_method(AsyncSubscriber.export_alerts)

    @property
    def cursor(self) -> str | None:
        return self._async_client.cursor

    @property
    def gateway_url(self) -> str | None:
        return self._async_client.gateway_url

    def __iter__(self) -> Iterator[AlertBatch]:
        return self._iterate_blocking(aiter(self._async_client))

    def stream_packets(self) -> Iterator[Packet]:
        return self._iterate_blocking(self._async_client.stream_packets())

    def stream_packet_batches(self) -> Iterator[tuple[AlertBatch, list[Packet]]]:
        return self._iterate_blocking(self._async_client.stream_packet_batches())

    def _iterate_blocking(self, generator: AsyncGenerator[T, None]) -> Iterator[T]:
        async def get_next_item() -> T | None:
            return await anext(generator, None)

        while (item := self._run_coroutine(get_next_item())) is not None:
            yield item
