"""Finds the cutouts of alerts, singly and for the full-packet stream."""

import asyncio
import itertools
from bisect import bisect_right
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.feed import Feed
from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.model.alerts import get_detections, parse_alert_id
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.gateway_messages import CUTOUT_KINDS, AlertPosition, CutoutFiles
from polaris_relay.model.manifest import DetectorTask

_ALERTS_PER_REQUEST = 128
"""A request decodes its detector once, and returns at most 10 MB."""
_REQUESTS_IN_FLIGHT = 8
_RETRY_INTERVAL_S = 1.0

PacketFields = tuple[bytes, Sequence[bytes | None]]
"""An alert's Avro record and its cutouts."""


def _list_positions(result: DetectorResult, indexes: list[int]) -> tuple[AlertPosition, ...]:
    extension_stops = list(itertools.accumulate(result.extension_counts))
    coordinates = get_detections(result)[indexes][["x", "y"]].tolist()
    return tuple(
        (bisect_right(extension_stops, index), x, y)
        for index, (x, y) in zip(indexes, coordinates, strict=True)
    )


async def fetch_alert_cutouts(feed: Feed, alert_id: str) -> CutoutFiles:
    image_id, detector, index = parse_alert_id(alert_id)
    sequence = await feed.backend.call_method(GatewayBackend.find_sequence, image_id)
    results = (await feed.get_batch(sequence)).batch.results
    result = next((result for result in results if result.detector == detector), None)
    task = (await feed.backend.call_method(GatewayBackend.get_tasks, sequence)).get(detector)
    if result is None or task is None or index >= result.alert_count:
        raise NotFoundError(f"the batch of image {image_id} has no alert {alert_id[:350]!r}")
    (cutouts,) = await feed.backend.call_method(
        GatewayBackend.get_cutouts, task, _list_positions(result, [index])
    )
    return cutouts


def _group_alerts(
    batch: EncodedBatch, indexes: NDArray[np.intp]
) -> Iterator[tuple[str, tuple[AlertPosition, ...], list[bytes]]]:
    """Yield the detector, positions and Avro records of each request for the alerts at `indexes`."""
    offset = 0
    for result in batch.batch.results:
        start, stop = np.searchsorted(indexes, [offset, offset + result.alert_count])
        for first in range(start, stop, _ALERTS_PER_REQUEST):
            group = indexes[first : min(first + _ALERTS_PER_REQUEST, stop)]
            positions = _list_positions(result, (group - offset).tolist())
            yield result.detector, positions, batch.avro_records[group].tolist()
        offset += result.alert_count


async def _fetch_packets(
    feed: Feed, task: DetectorTask, positions: tuple[AlertPosition, ...], records: list[bytes]
) -> list[PacketFields]:
    """Wait until some relay can compute the cutouts."""
    while True:
        try:
            cutouts = await feed.backend.call_method(GatewayBackend.get_cutouts, task, positions)
        except NotFoundError:
            return [(record, [None] * len(CUTOUT_KINDS)) for record in records]
        except RetryableError:
            await asyncio.sleep(_RETRY_INTERVAL_S)
        else:
            return list(zip(records, cutouts, strict=True))


async def generate_packets(
    feed: Feed, batch: EncodedBatch, alert_filter: AlertFilter
) -> AsyncGenerator[PacketFields, None]:
    """Yield each alert that passes `alert_filter` with its cutouts, in batch order."""
    tasks = await feed.backend.call_method(GatewayBackend.get_tasks, batch.served.sequence)
    requests = (
        asyncio.create_task(_fetch_packets(feed, tasks[detector], positions, records))
        for detector, positions, records in _group_alerts(batch, alert_filter.select_indexes(batch.columns))
    )
    in_flight = deque(itertools.islice(requests, _REQUESTS_IN_FLIGHT))
    try:
        while in_flight:
            for packet in await in_flight.popleft():
                yield packet
            in_flight.extend(itertools.islice(requests, 1))
    finally:
        for request in in_flight:
            request.cancel()
