"""A user's program that calls the Python client libraries on behalf of the audit.

It runs as a script in the interpreter of the audited product, which may be an earlier release, so it imports
only modules that release 0.6.0 has. Usage: client_program.py CONFIG JOURNAL_DIRECTORY

Each input line is a JSON request with `request_id`, `method` and `arguments`. Requests run concurrently. Each
output line has that `request_id` and one of `result`, `event`, or `error` with `error_type`.
"""

import asyncio
import contextlib
import json
import math
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.config.file import load_config
from polaris_relay.model.api import Declaration, Milestone
from polaris_relay.model.batch import DETECTION_FIELDS
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure

_PIPELINE_ID = "builtin-1"
_PIPELINE_WORKER_COUNT = 3


def _create_file_key(kind: ObjectKind, path: Path) -> FileKey:
    data = path.read_bytes()
    return FileKey(ObjectKey(kind, path.parent.name), path.name, len(data), blake3(data).digest())


class RequestHandler:
    """Each public method serves the requests of its name."""

    def __init__(self, client: AsyncIngestClient, write_event: Callable[[object], None]) -> None:
        self._client = client
        self._write_event = write_event

    async def add_reference(self, paths: list[str], reference_id: str, wait: str) -> None:
        await self._client.add_reference(paths, reference_id, wait=Milestone(wait), timeout_s=math.inf)

    async def ingest_image(self, paths: list[str], image_id: str, wait: str, **options: Any) -> None:
        await self._client.ingest_image(paths, image_id, wait=Milestone(wait), timeout_s=math.inf, **options)

    async def declare_image(self, paths: list[str], image_id: str, **options: Any) -> str:
        key = ObjectKey(ObjectKind.IMAGE, image_id)
        declaration = create_declaration(key, list(map(Path, paths)), **options)
        declaration = await self._client.declare_object(declaration, timeout_s=math.inf)
        return msgspec.json.encode(declaration).decode()

    async def upload_files(self, declaration: str, paths: list[str]) -> None:
        decoded = msgspec.json.decode(declaration, type=Declaration)
        await self._client.upload_files(decoded, paths, timeout_s=math.inf)

    async def wait_until_saved(self, declaration: str, abandoned_names: list[str], timeout_s: float) -> None:
        decoded = msgspec.json.decode(declaration, type=Declaration)
        names_submission = hasattr(decoded, "submission_id")  # Release 0.6.0 takes the ID.
        target: Any
        if abandoned_names:
            target = decoded if names_submission else decoded.object_key.object_id
            await self._client.abandon_files(target, abandoned_names, timeout_s=timeout_s)
        target = decoded if names_submission else decoded.object_key
        await self._client.wait_for_milestone(target, Milestone.SAVED, timeout_s=timeout_s)

    async def is_saved(self, image_id: str) -> bool:
        """Ask for the status, as an operator does. A watcher's submission has no handle."""
        with contextlib.suppress(NotFoundError, RetryableError):
            status = await self._client.get_object_status(ObjectKey(ObjectKind.IMAGE, image_id))
            return Milestone.SAVED in status.milestones
        return False

    async def receive_batches(
        self,
        access: tuple[list[str], str, str],
        alert_filter: str | None,
        stall_interval: int,
        stall_s: float,
    ) -> None:
        """Write the fields of a Delivery for each batch, and stall after every `stall_interval` batches."""
        batch_count = 0
        async with AsyncSubscriber(*access, filter=alert_filter, start="earliest") as subscriber:
            async for batch in subscriber:
                digests = batch.batch_digest, blake3(batch.records).hexdigest()
                fields = batch.total_alert_count, batch.late, batch.processing_site
                self._write_event((batch.image_id, time.monotonic(), *digests, *fields))
                batch_count += 1
                if batch_count % stall_interval == 0:
                    await asyncio.sleep(stall_s)

    async def run_pipeline(self, path_pairs: list[tuple[str, str]]) -> list[list[Any]]:
        """Return the rows (x, y, psfFluxErr, psfFlux) for each pair of a science and a reference file."""
        from polaris_relay.pipeline.pool import WorkerPool  # A camera does not need this slow import.

        async def list_rows(science: Path, reference: Path) -> list[Any]:
            files = (
                _create_file_key(ObjectKind.IMAGE, science),
                _create_file_key(ObjectKind.REFERENCE, reference),
            )
            task = DetectorTask(*files, science.name, _PIPELINE_ID, Exposure(time.time()))
            result = await pool.run_task(task, science, reference, (0, 0.0))
            detections = np.frombuffer(result.detections, DETECTION_FIELDS)
            return list(detections[["x", "y", "psfFluxErr", "psfFlux"]].tolist())

        pool = WorkerPool(_PIPELINE_WORKER_COUNT, {})
        await pool.start()
        try:
            return await asyncio.gather(*(list_rows(*map(Path, pair)) for pair in path_pairs))
        finally:
            await pool.close()


async def _serve_request(client: AsyncIngestClient, request: dict[str, Any]) -> None:
    def write_reply(**fields: object) -> None:
        print(json.dumps({"request_id": request["request_id"], **fields}), flush=True)

    handler = RequestHandler(client, lambda event: write_reply(event=event))
    try:
        write_reply(result=await getattr(handler, request["method"])(**request["arguments"]))
    except Exception as error:
        write_reply(error=str(error), error_type=type(error).__name__)


async def _serve_requests(config_path: Path, journal_directory: Path) -> None:
    """Return at the end of the input, which also comes when the audit dies."""
    async with AsyncIngestClient(load_config(config_path), journal_directory) as client:
        tasks: set[asyncio.Task[None]] = set()
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.add(task := asyncio.create_task(_serve_request(client, json.loads(line))))
            task.add_done_callback(tasks.discard)


if __name__ == "__main__":
    asyncio.run(_serve_requests(*map(Path, sys.argv[1:])))
