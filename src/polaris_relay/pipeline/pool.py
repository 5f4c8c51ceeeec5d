"""The pool of pipeline workers of one relay. This module does not import numpy.

Invariants:
- A worker is idle or runs exactly one job. No worker is idle while a job is queued.
- Queued jobs start in ascending order, then in order of arrival. A running job is never preempted.
- A FAILED result is caused by the files or the pipeline. A fault of this relay (a corrupt copy, a missing
  plug-in, a worker that cannot start) raises an exception instead, so that it never enters a batch.
"""

import asyncio
import heapq
import itertools
import logging
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.batch import DetectorResult, DetectorStatus, describe_failed_attempt
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.cutout_types import MAX_CUTOUTS_PER_CALL, CutoutPosition, Cutouts
from polaris_relay.pipeline.jobs import CorruptInputError, FailureKind, Job, Reply
from polaris_relay.pipeline.processes import WorkerProcess, create_fork_server
from polaris_relay.pipeline.registry import list_pipeline_ids
from polaris_relay.runtime.tasks import TaskSet

if TYPE_CHECKING:
    from polaris_relay.plugin.interface import Parameters

__all__ = ["CorruptInputError", "WorkerPool"]

MAX_ATTEMPTS = 3
MAX_CRASHED_EXTENSIONS = 8
"""Bounds the delay of a batch by a pipeline that crashes or hangs in every extension of a mosaic."""
TIMEOUT_PARAMETER = "timeout_s"
"""Key of a pipeline's parameter table that sets the time limit of one attempt. The plug-in never sees it."""
_BASE_TIMEOUT_S = 15
"""Three attempts end within the 60 s deadline of the other detectors' alerts."""
_BYTES_PER_EXTRA_SECOND = 10_000_000
_MAX_START_BACKOFF_S = 60
_MAX_STARVED_RUNS = 6
"""For each attempt. The last has 32 times the timeout, which only a stopped or blocked worker exceeds."""
_MEMORY_PER_FILE_BYTE = 8.5
"""Four float32 images and smaller arrays, for a file of 16 bits a pixel."""
_MIN_PREFAULT_BYTES = 16 * 1024**2
_MAX_PREFAULT_BYTES = 320 * 1024**2

Order = tuple[int, float]

logger = logging.getLogger(__name__)


class WorkerPool:
    def __init__(
        self,
        worker_count: int,
        parameters_by_pipeline_id: Mapping[str, "Parameters"],
        get_keywords: Callable[[str | None], KeywordMap] = lambda _instrument: COMMON_KEYWORDS,
    ) -> None:
        self._get_keywords = get_keywords
        self._parameters = {name: dict(table) for name, table in parameters_by_pipeline_id.items()}
        self._timeouts_s = {
            name: _validate_timeout(name, table.pop(TIMEOUT_PARAMETER))
            for name, table in self._parameters.items()
            if TIMEOUT_PARAMETER in table
        }
        self._fork_server = create_fork_server()
        self._workers = [WorkerProcess(self._fork_server, index) for index in range(worker_count)]
        self._idle_workers: list[WorkerProcess] = []
        """A stack: under light load, the same few workers stay in the processor's caches."""
        self._queue: list[tuple[Order, int, Job, asyncio.Future[Reply]]] = []
        self._arrival_counter = itertools.count()
        self._tasks = TaskSet(is_essential=True)
        self._pipeline_ids = list_pipeline_ids()
        self._start_error: str | None = None
        self._errors = {
            name: f"the table [pipelines.{name}] names no installed pipeline: installed={self._pipeline_ids}"
            for name in self._parameters
            if name not in self._pipeline_ids
        }
        """By pipeline ID, the cause of its latest import or job if that was UNAVAILABLE."""
        self._is_closed = False
        self.is_ready = False
        """True once a worker has started."""

    async def start(self) -> None:
        """Start the workers in the background. Jobs queue until one is ready."""
        for worker in self._workers:
            self._tasks.start_task(self._start_worker(worker))

    def get_errors(self) -> dict[str, str]:
        """Return why this pool cannot run a pipeline, by pipeline ID."""
        if self._start_error is not None:
            return dict.fromkeys(self._pipeline_ids, self._start_error)
        return dict(self._errors)

    async def check_pipelines(self) -> dict[str, str]:
        """Import each installed pipeline in a short-lived worker, and return the errors by pipeline ID."""
        worker = WorkerProcess(self._fork_server, len(self._workers))
        for pipeline_id in self._pipeline_ids:
            try:
                reply = await worker.import_pipeline(pipeline_id, self._parameters.get(pipeline_id, {}))
            except RetryableError as error:
                return dict.fromkeys(self._pipeline_ids, str(error))
            finally:
                worker.disconnect()
            self._record_error(pipeline_id, reply.reason if reply.failure else None)
        return self.get_errors()

    async def close(self) -> None:
        """End every worker. Callers that are waiting for a job are cancelled."""
        self._is_closed = True
        for *_, future in self._queue:
            future.cancel()
        await self._tasks.close()
        for worker in self._workers:
            worker.disconnect()
        await self._fork_server.stop()

    def prepare_worker(self, file_size: int) -> None:
        """Have one more idle worker fault in its memory while a science file of `file_size` is arriving.

        On a virtual machine, the first use of that memory takes longer than the subtraction itself.
        """
        size_bytes = min(int(_MEMORY_PER_FILE_BYTE * file_size), _MAX_PREFAULT_BYTES)
        if size_bytes < _MIN_PREFAULT_BYTES:
            return
        for worker in reversed(self._idle_workers):
            if worker.request_prefault(size_bytes):
                return

    async def run_task(
        self,
        task: DetectorTask,
        science_path: Path,
        reference_path: Path,
        order: Order,
        science_copy_path: Path | None = None,
    ) -> DetectorResult:
        """Return the result of `task`, which is FAILED for an unusable file or after MAX_ATTEMPTS crashes.

        Raises CorruptInputError if a file is absent or fails its digest, and RetryableError if this relay
        cannot run the pipeline.
        """
        job = Job(
            task,
            str(science_path),
            str(reference_path),
            self._parameters.get(task.pipeline_id, {}),
            keywords=self._get_keywords(task.exposure.instrument),
            science_copy_path=str(science_copy_path) if science_copy_path else None,
            is_footprint_only=task.is_footprint_only,
        )
        reply = await self._submit_job(job, order)
        status = DetectorStatus.NO_REFERENCE if task.is_footprint_only else DetectorStatus.FAILED
        return reply.result or DetectorResult(
            task.detector, status, reply.reason, footprints=reply.footprints
        )

    async def compute_cutouts(
        self,
        task: DetectorTask,
        science_path: Path,
        reference_path: Path,
        positions: Sequence[CutoutPosition],
        order: Order,
    ) -> list[Cutouts]:
        """Raises like `run_task`, and InvalidInputError for an unusable file or position."""
        if len(positions) > MAX_CUTOUTS_PER_CALL:
            raise InvalidInputError(
                f"{len(positions)} cutout positions exceed the limit of {MAX_CUTOUTS_PER_CALL}"
            )
        job = Job(
            task,
            str(science_path),
            str(reference_path),
            cutout_positions=list(positions),
            keywords=self._get_keywords(task.exposure.instrument),
        )
        reply = await self._submit_job(job, order)
        if reply.failure is FailureKind.INVALID_INPUT:
            raise InvalidInputError(reply.reason)
        if reply.failure is FailureKind.CRASH:
            raise RetryableError(reply.reason)
        return reply.cutouts

    async def compare_files(
        self, task: DetectorTask, version_path: Path, original_path: Path, order: Order
    ) -> Comparison:
        """Raises like `run_task`. Files that crash the worker count as different, so that one is named."""
        reply = await self._submit_job(
            Job(task, str(version_path), str(original_path), is_comparison=True), order
        )
        return reply.comparison or Comparison(has_other_pixels=reply.failure is FailureKind.CRASH)

    async def _submit_job(self, job: Job, order: Order) -> Reply:
        if self._is_closed:
            raise RetryableError("the worker pool is closed")
        future: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._queue, (order, next(self._arrival_counter), job, future))
        if self._idle_workers:
            self._tasks.start_task(self._drain_queue(self._idle_workers.pop()))
        reply = await future
        if job.runs_pipeline:
            is_unavailable = reply.failure is FailureKind.UNAVAILABLE
            self._record_error(job.task.pipeline_id, reply.reason if is_unavailable else None)
        if reply.corrupt_file is not None:
            raise CorruptInputError(reply.corrupt_file)
        if reply.failure is FailureKind.UNAVAILABLE:
            raise RetryableError(reply.reason)
        return reply

    def _record_error(self, pipeline_id: str, error: str | None) -> None:
        if error is None:
            self._errors.pop(pipeline_id, None)
        else:
            self._errors[pipeline_id] = error

    async def _check_pipelines_until_usable(self) -> None:
        for failure_count in itertools.count():
            if errors := await self.check_pipelines():
                logger.error("unusable pipelines: %s", errors)
            if errors.keys().isdisjoint(self._pipeline_ids):
                return
            await asyncio.sleep(min(2**failure_count, _MAX_START_BACKOFF_S))

    async def _start_worker(self, worker: WorkerProcess) -> None:
        for failure_count in itertools.count():
            try:
                await worker.connect()
                break
            except RetryableError as error:
                logger.error("%s", error)
                self._start_error = str(error)
                await asyncio.sleep(min(2**failure_count, _MAX_START_BACKOFF_S))
        if not self.is_ready:
            self._tasks.start_task(self._check_pipelines_until_usable())
        self.is_ready, self._start_error = True, None
        await self._drain_queue(worker)

    async def _drain_queue(self, worker: WorkerProcess) -> None:
        while self._queue:
            *_, job, future = heapq.heappop(self._queue)
            if future.cancelled():
                continue
            try:
                reply = await _add_footprints(worker, job, await self._run_with_retries(worker, job))
            except RetryableError as error:
                reply = Reply(failure=FailureKind.UNAVAILABLE, reason=str(error))
            except BaseException:
                future.cancel()
                raise
            if not future.cancelled():
                future.set_result(reply)
        self._idle_workers.append(worker)

    async def _run_with_retries(self, worker: WorkerProcess, job: Job) -> Reply:
        """After MAX_ATTEMPTS, each crash inside an extension fails that extension, and the rest run again."""
        file = job.task.science
        default_timeout_s = _BASE_TIMEOUT_S + file.size // _BYTES_PER_EXTRA_SECOND
        timeout_s = self._timeouts_s.get(job.task.pipeline_id, default_timeout_s)
        attempt = 0
        while (reply := await _run_attempt(worker, job, timeout_s)).failure is FailureKind.CRASH:
            attempt = min(attempt + 1, MAX_ATTEMPTS)
            reason = f"{describe_failed_attempt(attempt, MAX_ATTEMPTS)} on {file.name}: {reply.reason}"
            logger.warning("pipeline %s", reason, extra={"image_id": file.object_key.object_id})
            if attempt < MAX_ATTEMPTS:
                continue
            if reply.extension_index is None or len(job.failed_extensions) == MAX_CRASHED_EXTENSIONS:
                return Reply(failure=FailureKind.CRASH, reason=reason)
            failed_extensions = job.failed_extensions | {reply.extension_index: reason}
            job = msgspec.structs.replace(job, failed_extensions=failed_extensions)
        return reply


async def _add_footprints(worker: WorkerProcess, job: Job, reply: Reply) -> Reply:
    """Locate a failed detector by its headers. If that fails too, its corners stay unknown."""
    if not job.runs_pipeline or reply.failure not in (
        FailureKind.INVALID_INPUT,
        FailureKind.CRASH,
    ):
        return reply
    located = await worker.run_job(msgspec.structs.replace(job, is_footprint_only=True), _BASE_TIMEOUT_S, 0)
    return msgspec.structs.replace(reply, footprints=located.footprints)


async def _run_attempt(worker: WorkerProcess, job: Job, timeout_s: float) -> Reply:
    """Repeat a starved run with twice the timeout, so that an overloaded host fails no detector."""
    min_cpu_s = timeout_s / 2
    for run_index in range(_MAX_STARVED_RUNS):
        reply = await worker.run_job(job, timeout_s * 2**run_index, min_cpu_s)
        if reply.failure is not FailureKind.STARVED:
            return reply
        image_id = job.task.science.object_key.object_id
        logger.warning("pipeline worker starved: %s", reply.reason, extra={"image_id": image_id})
    reason = f"{reply.reason}; the worker was stopped or blocked in {_MAX_STARVED_RUNS} runs"
    return msgspec.structs.replace(reply, failure=FailureKind.CRASH, reason=reason)


def _validate_timeout(pipeline_id: str, value: bool | int | float | str) -> float:
    if isinstance(value, bool | str) or not 0 < value <= 1e9:
        raise ConfigError(
            f"pipelines.{pipeline_id}.{TIMEOUT_PARAMETER}: expected seconds above 0, got {value!r}"
        )
    return value
