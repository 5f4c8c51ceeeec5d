"""Downloads the alerts of images with their cutouts, as one Avro file of packets for each image.

Invariants:
- A file named IMAGE_ID.packets.avro is synced, and has every selected alert with its three cutouts.
- The files are the only state of a download. Each records its batch and its selection of alerts.
- A history can change while the batch does not, so a file that one selected is compared with the gateway.
"""

import asyncio
import collections
import contextlib
import enum
import fcntl
import io
import itertools
import json
import os
import zlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

import fastavro
import msgspec

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.alert_batch import ENVELOPE_METADATA_KEY, AlertBatch
from polaris_relay.gateway_api.cutout_groups import MAX_GROUP_SIZE
from polaris_relay.gateway_api.stream import BINARY_QUERY, ImageListing
from polaris_relay.model.alerts import CUTOUT_FIELDS, define_packet_schema, parse_alert_id
from polaris_relay.model.avro import SYNC_MARKER, decode_long, encode_long, encode_optional_bytes
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    LimitExceededError,
    NotFoundError,
    PolarisError,
    ProtocolError,
    RetryableError,
    get_first_error,
)
from polaris_relay.model.identifiers import validate_identifier
from polaris_relay.runtime.durable import create_directory, open_descriptor, sync_directory, sync_file

COMPLETE_SUFFIX = ".packets.avro"
_PARTIAL_SUFFIX = f"{COMPLETE_SUFFIX}.partial"
_WITHDRAWN_SUFFIX = f"{COMPLETE_SUFFIX}.withdrawn"
_TEMPORARY_SUFFIX = f"{COMPLETE_SUFFIX}.tmp"
_SELECTION_METADATA_KEY = "polaris.selection"
_IMAGES_IN_FLIGHT = 8
_REQUESTS_IN_FLIGHT = 8
_RETRY_DELAY_S = 1.0
"""The gateway's Retry-After."""
_MAX_ATTEMPTS = 3
_MAX_RATE_LIMITED_ATTEMPTS = 120
_MAX_BLOCK_HEADER_BYTES = 20

T = TypeVar("T")


class PacketFileState(enum.StrEnum):
    DOWNLOADED = "downloaded"
    PRESENT = "present"
    """An earlier download has written the file."""
    WITHDRAWN = "withdrawn"
    """A listed image is left out. The file of an earlier download, or of an image ID, is renamed."""
    PARTIAL = "partial"
    """Some cutouts are null, because their pixels are unusable or under embargo."""
    UNAVAILABLE = "unavailable"
    """The image has no batch yet or may be withdrawn, or its pixels are unreachable. No file is written."""


class PacketFile(msgspec.Struct, frozen=True):
    image_id: str
    state: PacketFileState
    path: str | None = None
    alert_count: int = 0
    problem: str | None = None
    """Why the state is PARTIAL or UNAVAILABLE."""


class _AlertGroup(NamedTuple):
    """The alerts of one request."""

    detector: str
    indexes: list[int]
    records: list[bytes]


def _group_alerts(batch: AlertBatch) -> Iterator[_AlertGroup]:
    alerts = ((*parse_alert_id(alert_id)[1:], record) for alert_id, record in batch.split_records())
    for detector, members in itertools.groupby(alerts, lambda alert: alert[0]):
        while group := list(itertools.islice(members, MAX_GROUP_SIZE)):
            yield _AlertGroup(detector, [alert[1] for alert in group], [alert[2] for alert in group])


def _encode_block(records: list[bytes], cutouts: Iterable[Iterable[bytes | None]]) -> bytes:
    packets = (
        (record, *map(encode_optional_bytes, files)) for record, files in zip(records, cutouts, strict=True)
    )
    # Pixels are noise and FITS padding is runs, so run-length matching is twice as fast for 8% more bytes.
    compressor = zlib.compressobj(1, wbits=-zlib.MAX_WBITS, strategy=zlib.Z_RLE)
    body = compressor.compress(b"".join(itertools.chain.from_iterable(packets))) + compressor.flush()
    return b"".join((encode_long(len(records)), encode_long(len(body)), body, SYNC_MARKER))


def _count_records(stream: BinaryIO) -> int:
    """Return the number of records after the header, without reading them. Raises ValueError if truncated."""
    record_count, offset, size = 0, stream.tell(), os.fstat(stream.fileno()).st_size
    while offset < size:
        data = os.pread(stream.fileno(), _MAX_BLOCK_HEADER_BYTES, offset)
        count, length = decode_long(data, 0)
        body_size, length = decode_long(data, length)
        record_count, offset = record_count + count, offset + length + body_size + len(SYNC_MARKER)
    if offset != size:
        raise ValueError(f"the last block ends at offset {offset}, and the file at {size}")
    return record_count


async def _retry_request(send_request: Callable[[], Awaitable[T]]) -> T:
    failure_count = 0
    for _ in range(_MAX_RATE_LIMITED_ATTEMPTS):
        try:
            return await send_request()
        except RetryableError as error:
            failure_count += not isinstance(error, LimitExceededError)
            if failure_count == _MAX_ATTEMPTS:
                raise
        await asyncio.sleep(_RETRY_DELAY_S)
    return await send_request()


class _PacketDownloader:
    def __init__(self, subscriber: AsyncSubscriber, output_directory: Path) -> None:
        self._subscriber = subscriber
        self._directory = output_directory
        query = {name: value for name, value in subscriber.batch_query.items() if name not in BINARY_QUERY}
        self._selection = json.dumps(query, sort_keys=True)
        self._may_use_history = "history" in query.get("filter", "").lower()
        self._request_slots = asyncio.Semaphore(_REQUESTS_IN_FLIGHT)

    async def download_image(self, image: ImageListing | str) -> PacketFile:
        image_id = image if isinstance(image, str) else image.image_id
        validate_identifier(image_id, "image ID")
        path = self._get_path(image_id, COMPLETE_SUFFIX)
        if isinstance(image, ImageListing) and (result := self._resolve_from_listing(image, path)):
            return result
        async with self._request_slots:
            batch = await _retry_request(partial(self._subscriber.fetch_batch, image_id))
        if batch.may_be_withdrawn:
            problem = "it may be withdrawn, because no gateway that answers has every batch"
            return PacketFile(image_id, PacketFileState.UNAVAILABLE, problem=problem)
        result = PacketFile(image_id, PacketFileState.PRESENT, str(path), batch.alert_count)
        try:
            if self._count_stored_alerts(path, batch.batch_digest, batch.alerts_digest) is None:
                path.unlink(missing_ok=True)  # It is damaged, or the history has changed.
                result = await self._write_file(batch)
        except RetryableError as error:
            return PacketFile(image_id, PacketFileState.UNAVAILABLE, problem=str(error))
        if not (batch.withdrawn_by and result.path):
            return result
        path = Path(result.path).replace(self._get_path(image_id, _WITHDRAWN_SUFFIX))
        return msgspec.structs.replace(result, state=PacketFileState.WITHDRAWN, path=str(path))

    def _resolve_from_listing(self, image: ImageListing, path: Path) -> PacketFile | None:
        """Return the result of an image that needs no request."""
        if image.withdrawn_by:
            self._get_path(image.image_id, _PARTIAL_SUFFIX).unlink(missing_ok=True)
            with contextlib.suppress(FileNotFoundError):
                path.replace(self._get_path(image.image_id, _WITHDRAWN_SUFFIX))
            return PacketFile(image.image_id, PacketFileState.WITHDRAWN)
        if image.batch_digest is None:
            return PacketFile(image.image_id, PacketFileState.UNAVAILABLE, problem="it has no batch yet")
        if (
            alert_count := self._count_stored_alerts(path, image.batch_digest)
        ) is None or self._may_use_history:
            return None
        return PacketFile(image.image_id, PacketFileState.PRESENT, str(path), alert_count)

    def _get_path(self, image_id: str, suffix: str) -> Path:
        return self._directory / f"{image_id}{suffix}"

    def _count_stored_alerts(
        self, path: Path, batch_digest: str, alerts_digest: str | None = None
    ) -> int | None:
        """Return None unless `path` is a whole file with any `alerts_digest` that is given.

        Raises ConflictError if it has another selection or batch.
        """
        with (
            contextlib.suppress(FileNotFoundError, EOFError, LookupError, ValueError, ProtocolError),
            path.open("rb") as stream,
        ):
            metadata = fastavro.reader(stream).metadata
            envelope, selection = (
                json.loads(metadata[ENVELOPE_METADATA_KEY]),
                metadata[_SELECTION_METADATA_KEY],
            )
            if (selection, envelope["batch_digest"]) != (self._selection, batch_digest):
                raise ConflictError(
                    f"{path} has another selection or batch, so use another --output: {selection}"
                )
            if alerts_digest not in (None, envelope["alerts_digest"]):
                return None
            return count if (count := _count_records(stream)) == envelope["alert_count"] else None
        return None

    def _encode_header(self, batch: AlertBatch) -> bytes:
        output, schema = io.BytesIO(), define_packet_schema(batch.schema_version)
        metadata = batch.to_avro_metadata() | {_SELECTION_METADATA_KEY: self._selection}
        fastavro.writer(output, schema, [], "deflate", metadata=metadata, sync_marker=SYNC_MARKER)
        return output.getvalue()

    async def _write_file(self, batch: AlertBatch) -> PacketFile:
        temporary_path = self._get_path(batch.image_id, _TEMPORARY_SUFFIX)
        partial_path = self._get_path(batch.image_id, _PARTIAL_SUFFIX)
        omitted_count, first_error = 0, None
        try:
            with temporary_path.open("wb") as stream:
                stream.write(self._encode_header(batch))
                async with contextlib.aclosing(self._generate_blocks(batch)) as blocks:
                    async for block, alert_count, error in blocks:
                        stream.write(block)
                        if error is not None:
                            omitted_count, first_error = omitted_count + alert_count, first_error or error
                stream.flush()
                await asyncio.to_thread(sync_file, stream.fileno())
            if omitted_count:
                temporary_path.replace(partial_path)
                problem = f"{omitted_count:,} of {batch.alert_count:,} alerts lack cutouts: {first_error}"
                state = PacketFileState.PARTIAL
                return PacketFile(batch.image_id, state, str(partial_path), batch.alert_count, problem)
            path = temporary_path.replace(self._get_path(batch.image_id, COMPLETE_SUFFIX))
        finally:
            temporary_path.unlink(missing_ok=True)
        partial_path.unlink(missing_ok=True)
        return PacketFile(batch.image_id, PacketFileState.DOWNLOADED, str(path), batch.alert_count)

    async def _generate_blocks(
        self, batch: AlertBatch
    ) -> AsyncGenerator[tuple[bytes, int, PolarisError | None], None]:
        unstarted = (
            asyncio.create_task(self._fetch_block(batch.image_id, group)) for group in _group_alerts(batch)
        )
        tasks = collections.deque(itertools.islice(unstarted, _REQUESTS_IN_FLIGHT))
        try:
            while tasks:
                yield await tasks[0]
                tasks.popleft()
                tasks += itertools.islice(unstarted, 1)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _fetch_block(self, image_id: str, group: _AlertGroup) -> tuple[bytes, int, PolarisError | None]:
        """Return the packets of `group`, their number, and why their cutouts are null."""
        cutouts: Iterable[Iterable[bytes | None]]
        fetch_cutouts, problem = self._subscriber.fetch_cutouts, None
        try:
            async with self._request_slots:
                cutouts = await _retry_request(
                    partial(fetch_cutouts, image_id, group.detector, group.indexes)
                )
        except (AuthenticationError, NotFoundError) as error:
            cutouts, problem = [[None] * len(CUTOUT_FIELDS)] * len(group.records), error
        return await asyncio.to_thread(_encode_block, group.records, cutouts), len(group.records), problem


async def download_packets(
    subscriber: AsyncSubscriber,
    images: Iterable[ImageListing | str],
    output_directory: str | Path,
    *,
    on_result: Callable[[PacketFile], object] = lambda result: None,
) -> list[PacketFile]:
    """Write the alerts that `subscriber` selects in each of `images`, and return the results in that order.

    `images` are results of `list_images`, of which the withdrawn ones are left out, or image IDs. The
    download is complete if no result has a `problem`. A repeated call fetches only what is absent or partial.
    Raises RetryableError if no gateway answers or another download uses `output_directory`, and ConflictError
    if a file there has another selection.
    """
    create_directory(directory := Path(output_directory))
    downloader, pending = _PacketDownloader(subscriber, directory), enumerate(images)
    results: dict[int, PacketFile] = {}

    async def download_pending_images() -> None:
        for index, image in pending:
            results[index] = await downloader.download_image(image)
            on_result(results[index])

    with open_descriptor(directory) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise RetryableError(f"another download is writing into {directory}") from None
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(_IMAGES_IN_FLIGHT):
                    tasks.create_task(download_pending_images())
        except ExceptionGroup as errors:
            raise get_first_error(errors) from None
        sync_directory(directory)
    return [result for _, result in sorted(results.items())]
