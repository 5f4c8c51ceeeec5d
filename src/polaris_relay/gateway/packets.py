"""Finds the cutouts of alerts, singly and for the full-packet stream."""

import asyncio
import itertools
import time
from bisect import bisect_right
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.cutouts import CutoutSpans
from polaris_relay.gateway.encoding import EncodedBatch
from polaris_relay.gateway.scheduler import Account
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.gateway_api.cutout_groups import MAX_GROUP_SIZE
from polaris_relay.model.alert_values import get_detections
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import EmbargoError, NotFoundError, PolarisError, RetryableError
from polaris_relay.protocol.gateway_messages import CUTOUT_KINDS, AlertPosition
from polaris_relay.security.access import Principal, Resource, describe_embargo, is_visible
from polaris_relay.security.file_terms import get_cutout_exposure

_REQUESTS_IN_FLIGHT = 8
CUTOUT_TIMEOUT_S = 60.0
"""Outlasts the restart of a relay. After it, alerts are worth more than their cutouts."""

PacketFields = tuple[bytes, Sequence[bytes | None], PolarisError | None]
"""An alert's Avro record, its cutouts, and why they are None."""


def _list_positions(result: DetectorResult, indexes: list[int]) -> tuple[AlertPosition, ...]:
    extension_stops = list(itertools.accumulate(result.extension_counts))
    coordinates = get_detections(result)[indexes][["x", "y"]].tolist()
    return tuple(
        (bisect_right(extension_stops, index), x, y)
        for index, (x, y) in zip(indexes, coordinates, strict=True)
    )


async def _find_embargo(
    worker: WorkerState, batch: EncodedBatch, principal: Principal
) -> EmbargoError | None:
    config, served, reference = worker.config, batch.served, batch.served.reference_exposure
    if all(
        is_visible(config, principal, item, Resource.PIXELS) for item in (served.exposure, reference) if item
    ):
        return None
    exposure = get_cutout_exposure(
        served.exposure, bool(batch.batch.parent_image_id), served.publication_time
    )
    confirmed_time = await worker.backend.call_method(GatewayBackend.get_confirmed_time)
    if not is_visible(config, principal, exposure, Resource.PIXELS, confirmed_time):
        return EmbargoError(describe_embargo(config, exposure))
    if reference and not is_visible(config, principal, reference, Resource.PIXELS, confirmed_time):
        return EmbargoError("the pixels of the image's reference are under embargo")
    return None


async def fetch_alert_cutouts(
    worker: WorkerState,
    image_id: str,
    detector: str,
    indexes: list[int],
    principal: Principal,
    account: Account,
) -> list[list[bytes]]:
    """Return the files of each of a detector's alerts at `indexes`, in the order of CUTOUT_KINDS."""
    sequence = await worker.find_sequence(image_id, principal)
    async with account.acquire_bulk_slot():
        batch = await worker.get_batch(sequence)
        if embargo := await _find_embargo(worker, batch, principal):
            raise embargo
        task = (await worker.backend.call_method(GatewayBackend.get_tasks, sequence)).get(detector)
    result = next((result for result in batch.batch.results if result.detector == detector), None)
    if result is None or task is None or max(indexes) >= result.alert_count:
        alert_id = f"{image_id}:{detector}:{max(indexes)}"
        raise NotFoundError(f"the batch of image {image_id} has no alert {alert_id[:350]!r}")
    alerts = await worker.backend.call_method(
        GatewayBackend.locate_cutouts, task, _list_positions(result, indexes)
    )
    return [list(map(worker.cutout_ring.read_value, spans)) for spans in alerts]


def _group_alerts(
    batch: EncodedBatch, indexes: NDArray[np.intp], records: list[bytes]
) -> Iterator[tuple[str, tuple[AlertPosition, ...], list[bytes]]]:
    """Yield the detector, positions and Avro records of each request for the alerts at `indexes`."""
    offset = 0
    for result in batch.batch.results:
        start, stop = np.searchsorted(indexes, [offset, offset + result.alert_count])
        for first in range(start, stop, MAX_GROUP_SIZE):
            group = indexes[first : min(first + MAX_GROUP_SIZE, stop)]
            positions = _list_positions(result, (group - offset).tolist())
            yield result.detector, positions, records[first : first + len(group)]
        offset += result.alert_count


class PacketProgress:
    """The packets of one batch that a stream has sent. A stream can leave the batch and resume it later."""

    def __init__(self) -> None:
        self.sent_count = 0
        self.selector: AlertSelector | None = None
        """With the history by which the packets were selected."""
        self.failure_time: float | None = None
        """Since when the next cutouts have been unavailable, on the monotonic clock."""
        self.attempt_time = 0.0
        """When the latest attempt failed."""
        self._omitted_count = 0
        self._omission_reason = ""

    def list_warnings(self) -> tuple[str, ...]:
        text = f"{self._omitted_count} packets have null cutouts: {self._omission_reason}"
        return (text,) if self._omitted_count else ()

    def record_packet(self, error: PolarisError | None) -> None:
        """`error` is why the packet has no cutouts."""
        self.sent_count += 1
        if error is not None:
            self._omitted_count += 1
            self._omission_reason = self._omission_reason or str(error)
        elif not self.has_timed_out():
            self.failure_time = None

    def record_failure(self) -> None:
        self.attempt_time = time.monotonic()
        self.failure_time = self.failure_time or self.attempt_time

    def check_failure(self, error: PolarisError) -> None:
        """Raise `error` unless the packet should go without its cutouts."""
        if isinstance(error, RetryableError) and not self.has_timed_out():
            raise error

    def has_timed_out(self) -> bool:
        return self.failure_time is not None and time.monotonic() - self.failure_time > CUTOUT_TIMEOUT_S


async def generate_packets(
    worker: WorkerState,
    batch: EncodedBatch,
    indexes: NDArray[np.intp],
    records: list[bytes],
    progress: PacketProgress,
    principal: Principal,
) -> AsyncGenerator[PacketFields, None]:
    """Yield the unsent `records` of the alerts at `indexes` with their cutouts, in batch order.

    Raises RetryableError while cutouts are unavailable, and omits them after CUTOUT_TIMEOUT_S.
    """
    if embargo := await _find_embargo(worker, batch, principal):
        for record in records[progress.sent_count :]:
            yield record, [None] * len(CUTOUT_KINDS), embargo
        return
    tasks = await worker.backend.call_method(GatewayBackend.get_tasks, batch.served.sequence)
    groups = list(_group_alerts(batch, indexes[progress.sent_count :], records[progress.sent_count :]))
    unstarted = (
        asyncio.create_task(worker.backend.call_method(GatewayBackend.locate_cutouts, tasks[name], positions))
        for name, positions, _ in groups
    )
    requests: deque[asyncio.Task[list[CutoutSpans]]] = deque()
    try:
        for _, _, group_records in groups:
            requests += itertools.islice(unstarted, _REQUESTS_IN_FLIGHT - len(requests))
            for index, record in enumerate(group_records):
                try:
                    spans = (await requests[0])[index]
                except (NotFoundError, RetryableError) as error:
                    progress.check_failure(error)
                    yield record, [None] * len(CUTOUT_KINDS), error
                else:  # A cutout that the ring has evicted is always requested again.
                    yield record, list(map(worker.cutout_ring.read_value, spans)), None
            requests.popleft()
    finally:
        for request in requests:
            if not request.cancel() and not request.cancelled():
                request.exception()  # Marks it as retrieved.
