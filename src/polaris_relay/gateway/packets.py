"""Finds the cutouts of alerts, singly and for the full-packet stream."""

import asyncio
import contextlib
import itertools
from bisect import bisect_right
from collections.abc import AsyncGenerator, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.feed import Feed
from polaris_relay.gateway.scheduler import Account
from polaris_relay.model.alert_values import get_detections
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.gateway_messages import CUTOUT_KINDS, AlertPosition
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.runtime.tasks import TaskSet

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


async def fetch_alert_cutouts(feed: Feed, alert_id: str, account: Account) -> list[bytes]:
    image_id, detector, index = parse_alert_id(alert_id)
    async with account.acquire_turn():
        sequence = await feed.backend.call_method(GatewayBackend.find_sequence, image_id)
        results = (await feed.get_batch(sequence)).batch.results
        task = (await feed.backend.call_method(GatewayBackend.get_tasks, sequence)).get(detector)
    result = next((result for result in results if result.detector == detector), None)
    if result is None or task is None or index >= result.alert_count:
        raise NotFoundError(f"the batch of image {image_id} has no alert {alert_id[:350]!r}")
    (spans,) = await feed.backend.call_method(
        GatewayBackend.locate_cutouts, task, _list_positions(result, [index])
    )
    return list(map(feed.cutout_ring.read_value, spans))


def _group_alerts(
    batch: EncodedBatch, indexes: NDArray[np.intp], records: list[bytes]
) -> Iterator[tuple[str, tuple[AlertPosition, ...], list[bytes]]]:
    """Yield the detector, positions and Avro records of each request for the alerts at `indexes`."""
    offset = 0
    for result in batch.batch.results:
        start, stop = np.searchsorted(indexes, [offset, offset + result.alert_count])
        for first in range(start, stop, _ALERTS_PER_REQUEST):
            group = indexes[first : min(first + _ALERTS_PER_REQUEST, stop)]
            positions = _list_positions(result, (group - offset).tolist())
            yield result.detector, positions, records[first : first + len(group)]
        offset += result.alert_count


async def _prefetch_cutouts(feed: Feed, task: DetectorTask, positions: tuple[AlertPosition, ...]) -> None:
    with contextlib.suppress(NotFoundError, RetryableError):
        await feed.backend.call_method(GatewayBackend.locate_cutouts, task, positions)


async def _generate_cutouts(
    feed: Feed, task: DetectorTask, positions: tuple[AlertPosition, ...]
) -> AsyncGenerator[Sequence[bytes | None], None]:
    """Yield the cutouts at each position. Waits while no relay can compute them, and outlasts an eviction."""
    completed_count = 0
    while completed_count < len(positions):
        try:
            alerts = await feed.backend.call_method(GatewayBackend.locate_cutouts, task, positions)
            for spans in alerts[completed_count:]:
                yield list(map(feed.cutout_ring.read_value, spans))
                completed_count += 1
        except NotFoundError:
            for _ in positions[completed_count:]:
                yield [None] * len(CUTOUT_KINDS)
            return
        except RetryableError:
            await asyncio.sleep(_RETRY_INTERVAL_S)


async def generate_packets(
    feed: Feed, batch: EncodedBatch, indexes: NDArray[np.intp], records: list[bytes]
) -> AsyncGenerator[PacketFields, None]:
    """Yield the `records` of the alerts at `indexes` with their cutouts, in batch order."""
    tasks = await feed.backend.call_method(GatewayBackend.get_tasks, batch.served.sequence)
    groups = list(_group_alerts(batch, indexes, records))
    unrequested_groups, prefetches = iter(groups), TaskSet()
    try:
        for index, (detector, positions, group_records) in enumerate(groups):
            for next_detector, next_positions, _ in itertools.islice(
                unrequested_groups, 1 if index else _REQUESTS_IN_FLIGHT
            ):
                prefetches.start_task(_prefetch_cutouts(feed, tasks[next_detector], next_positions))
            async with contextlib.aclosing(_generate_cutouts(feed, tasks[detector], positions)) as cutouts:
                for record in group_records:
                    yield record, await anext(cutouts)
    finally:
        await prefetches.close()
