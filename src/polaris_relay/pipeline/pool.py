"""The pool of pipeline workers of one relay. This module does not import numpy.

Invariants:
- A worker is idle or runs exactly one call. No worker is idle while a job is queued.
- Queued jobs start in ascending order, then in order of arrival. Within one image, a worker prefers the jobs
  whose references it has cached. References are prepared only while no job is queued.
- Small jobs share a call. Only the job that was running is charged with a crash or a timeout, and the others
  return to the queue. A running job is never preempted.
- A FAILED result is caused by the files or the pipeline. A fault of this relay (a corrupt copy, a missing
  plug-in, a worker that cannot start) raises an exception instead, so that it never enters a batch.
"""

import asyncio
import bisect
import contextlib
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from cachetools import TTLCache

from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.batch import DetectorResult, DetectorStatus, describe_failed_attempt
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.pipeline_tables import PipelineTable, parse_command_settings
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.cutout_types import MAX_CUTOUTS_PER_CALL, CutoutPosition, Cutouts
from polaris_relay.pipeline.jobs import REFERENCE_TTL_S, CorruptInputError, FailureKind, Job, Reply
from polaris_relay.pipeline.processes import WorkerProcess, create_fork_server
from polaris_relay.pipeline.registry import list_pipeline_ids
from polaris_relay.runtime.tasks import TaskSet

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
_MAX_CALL_JOBS = 64
_MAX_CALL_BYTES = 2_000_000
"""Of the science files of a call with several jobs."""
_REQUEUE_DELAY_S = 1.0
"""After this time, the running job of a call may hang, so the others return to the queue."""
_MAX_TRACKED_REFERENCES = 8192
_FULL_CACHE_DELAY_S = 5.0
"""A worker in whose cache a reference did not fit leaves the preparations to the others for this long."""

Order = tuple[int, float]


class _QueuedJob(NamedTuple):
    order: Order
    arrival_index: int
    job: Job
    future: asyncio.Future[Reply]


logger = logging.getLogger(__name__)


class WorkerPool:
    def __init__(
        self,
        worker_count: int,
        parameters_by_pipeline_id: Mapping[str, PipelineTable],
        get_keywords: Callable[[str | None], KeywordMap] = lambda _instrument: COMMON_KEYWORDS,
        reference_cache_bytes: int = 0,
    ) -> None:
        """The workers have equal shares of `reference_cache_bytes`."""
        self._get_keywords = get_keywords
        self._parameters = {name: dict(table) for name, table in parameters_by_pipeline_id.items()}
        self._timeouts_s = {
            name: _validate_timeout(name, table.pop(TIMEOUT_PARAMETER))
            for name, table in self._parameters.items()
            if TIMEOUT_PARAMETER in table
        }
        self._fork_server = create_fork_server(reference_cache_bytes // max(worker_count, 1))
        self._has_cache = reference_cache_bytes > 0
        self._workers = [WorkerProcess(self._fork_server, index) for index in range(worker_count)]
        self._idle_workers: list[WorkerProcess] = []
        """A stack: under light load, the same few workers stay in the processor's caches."""
        self._queue: list[_QueuedJob] = []
        """Sorted."""
        self._preparations: TTLCache[bytes, tuple[Job, int]] = TTLCache(
            _MAX_TRACKED_REFERENCES, REFERENCE_TTL_S
        )
        """By digest of the reference, those that no worker has started, and their earlier attempts."""
        self._full_workers: TTLCache[WorkerProcess, bool] = TTLCache(
            max(worker_count, 1), _FULL_CACHE_DELAY_S
        )
        self._used_references: TTLCache[bytes, bool] = TTLCache(_MAX_TRACKED_REFERENCES, REFERENCE_TTL_S)
        self._holders: TTLCache[bytes, WorkerProcess] = TTLCache(_MAX_TRACKED_REFERENCES, REFERENCE_TTL_S)
        """By digest, the last worker that was told to cache a reference. Only speed depends on this."""
        self._arrival_counter = itertools.count()
        self._tasks = TaskSet(is_essential=True)
        self.pipeline_ids = list_pipeline_ids(self._parameters)
        self._start_error: str | None = None
        self._errors = {
            name: f"the table [pipelines.{name}] names no installed pipeline: installed={self.pipeline_ids}"
            + '; command must be a list, such as ["PROGRAM", "{science}", "{output}"]' * ("command" in table)
            for name, table in self._parameters.items()
            if name not in self.pipeline_ids
        }
        """By pipeline ID, the cause of its latest import or job if that was UNAVAILABLE."""
        self.counters: Counter[str] = Counter()
        self._is_closed = False
        self._check_lock = asyncio.Lock()
        self.is_ready = False
        """True once a worker has started."""

    async def start(self) -> None:
        """Start the workers in the background. Jobs queue until one is ready."""
        for worker in self._workers:
            self._tasks.start_task(self._start_worker(worker))

    def get_errors(self) -> dict[str, str]:
        """Return why this pool cannot run a pipeline, by pipeline ID."""
        if self._start_error is not None:
            return dict.fromkeys(self.pipeline_ids, self._start_error)
        return dict(self._errors)

    def needs_sidecars(self, task: DetectorTask) -> bool:
        settings = parse_command_settings(task.pipeline_id, self._parameters.get(task.pipeline_id, {}))
        return bool(settings and settings.sidecars)

    async def check_pipelines(self) -> dict[str, str]:
        """Import each installed pipeline in a short-lived worker, and return the errors by pipeline ID."""
        worker = WorkerProcess(self._fork_server, len(self._workers))
        async with self._check_lock:  # Checks share a worker index, so one would end the worker of another.
            for pipeline_id in self.pipeline_ids:
                try:
                    reply = await worker.import_pipeline(pipeline_id, self._parameters.get(pipeline_id, {}))
                except RetryableError as error:
                    return dict.fromkeys(self.pipeline_ids, str(error))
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
        if size_bytes := _compute_prefault_bytes(file_size):
            for worker in reversed(self._idle_workers):
                if worker.request_prefault(size_bytes):
                    return

    def prepare_reference(self, reference: FileKey, path: Path, instrument: str | None) -> None:
        """Have an idle worker verify, decode and mask `reference`, which a job is expected to need."""
        if self._has_cache and not self._is_closed and reference.digest not in self._holders:
            task = DetectorTask(reference, reference, "", "", Exposure(0))
            job = Job(task, "", str(path), keywords=self._get_keywords(instrument), is_preparation=True)
            self._queue_preparation(job)

    async def run_task(
        self,
        task: DetectorTask,
        science_path: Path,
        reference_path: Path,
        order: Order,
        science_copy_path: Path | None = None,
        sidecar_paths: Mapping[FileKey, Path | None] = {},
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
            keeps_reference=task.reference.digest in self._used_references,
            sidecar_paths=[(file, str(path) if path else None) for file, path in sidecar_paths.items()],
        )
        if self._has_cache:
            self._used_references[task.reference.digest] = True
            self._preparations.pop(task.reference.digest, None)
        reply = await self._submit_job(job, order)
        status = DetectorStatus.NO_REFERENCE if task.is_footprint_only else DetectorStatus.FAILED
        return reply.result or DetectorResult(
            task.detector, status, reply.reason, reply.midpoint_mjd_tai, footprints=reply.footprints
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
        self._queue_jobs([_QueuedJob(order, next(self._arrival_counter), job, future)])
        reply = await future
        if reply.is_reference_cached:
            self.counters["reference_cache_hits"] += 1
        if job.runs_pipeline:
            is_unavailable = reply.failure is FailureKind.UNAVAILABLE
            self._record_error(job.task.pipeline_id, reply.reason if is_unavailable else None)
        if reply.corrupt_file is not None:
            raise CorruptInputError(reply.corrupt_file)
        if reply.failure is FailureKind.UNAVAILABLE:
            raise RetryableError(reply.reason)
        return reply

    def _queue_jobs(self, entries: list[_QueuedJob]) -> None:
        for entry in entries:
            bisect.insort(self._queue, entry)
            self._wake_worker(entry.job)

    def _wake_worker(self, job: Job) -> None:
        if self._idle_workers:
            holder = self._holders.get(job.task.reference.digest)
            index = self._idle_workers.index(holder) if holder in self._idle_workers else -1
            self._tasks.start_task(self._drain_queue(self._idle_workers.pop(index)))

    def _record_error(self, pipeline_id: str, error: str | None) -> None:
        if error is None:
            self._errors.pop(pipeline_id, None)
        else:
            self._errors[pipeline_id] = error

    async def _check_pipelines_until_usable(self) -> None:
        for failure_count in itertools.count():
            if errors := await self.check_pipelines():
                logger.error("unusable pipelines: %s", errors)
            if errors.keys().isdisjoint(self.pipeline_ids):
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
        while True:
            if entries := self._take_jobs(worker):
                try:
                    await self._run_call(worker, entries)
                except BaseException:
                    for entry in entries:
                        entry.future.cancel()
                    raise
            elif worker not in self._full_workers and (digest := next(iter(self._preparations), None)):
                if preparation := self._preparations.pop(digest, None):
                    with contextlib.suppress(RetryableError):  # The job that needs it reports any failure.
                        await self._run_preparation(worker, *preparation)
            else:
                return self._idle_workers.append(worker)

    async def _run_preparation(self, worker: WorkerProcess, job: Job, attempt_count: int) -> None:
        digest = job.task.reference.digest
        self._holders[digest] = worker
        reply = (await worker.run_jobs([job], self._get_timeout_s(job), 0))[0]
        if reply.is_reference_cached:
            self.counters["prepared_references"] += 1
            if size_bytes := _compute_prefault_bytes(job.task.reference.size):
                worker.request_prefault(size_bytes, is_forced=True)  # The reference took the free heap.
        elif self._holders.pop(digest, None) and not (reply.failure or reply.corrupt_file):
            self._full_workers[worker] = True
            self._queue_preparation(job, attempt_count + 1)

    def _queue_preparation(self, job: Job, attempt_count: int = 0) -> None:
        if max(attempt_count, len(self._full_workers)) >= len(self._workers):
            self._preparations.clear()
            return
        self._preparations[job.task.reference.digest] = job, attempt_count
        if available := [worker for worker in self._idle_workers if worker not in self._full_workers]:
            self._idle_workers.remove(available[-1])
            self._tasks.start_task(self._drain_queue(available[-1]))

    def _take_jobs(self, worker: WorkerProcess) -> list[_QueuedJob]:
        """Remove the jobs of the next call of `worker` from the queue: at most an equal share."""
        while self._queue and self._queue[0].future.done():
            del self._queue[0]
        if not self._queue:
            return []
        first = self._queue[0].job
        if not first.runs_pipeline:
            return [self._queue.pop(0)]
        candidates = [
            entry
            for entry in itertools.takewhile(
                lambda entry: (
                    entry.job.runs_pipeline and entry.job.task.pipeline_id == first.task.pipeline_id
                ),
                self._queue[:_MAX_CALL_JOBS],
            )
            if not entry.future.done()
        ]
        if len(self._workers) > 1:
            candidates.sort(
                key=lambda entry: (
                    entry.job.task.image_key != first.task.image_key
                    or self._holders.get(entry.job.task.reference.digest) is not worker
                ),
            )
        entries: list[_QueuedJob] = []
        size_bytes = 0
        for entry in candidates[: -(-len(self._queue) // len(self._workers))]:
            if (size_bytes := size_bytes + entry.job.task.science.size) > _MAX_CALL_BYTES and entries:
                break
            entries.append(entry)
            del self._queue[bisect.bisect_left(self._queue, entry[:2])]
            self._assign_reference(entry.job, worker)
        return entries

    def _assign_reference(self, job: Job, worker: WorkerProcess) -> None:
        digest = job.task.reference.digest
        if job.keeps_reference:
            self._holders[digest] = worker
        elif (holder := self._holders.pop(digest, None)) and holder is not worker:
            holder.remove_reference(digest)

    async def _run_call(self, worker: WorkerProcess, entries: list[_QueuedJob]) -> None:
        """Each of `entries` gets its reply or returns to the queue, where a finished one is skipped."""
        jobs, unqueued = [entry.job for entry in entries], entries.copy()

        def requeue_jobs(running: _QueuedJob | None = None) -> None:
            self._queue_jobs([entry for entry in unqueued if not (entry is running or entry.future.done())])
            unqueued[:] = [entry for entry in unqueued if entry is running]

        timer = None
        if len(jobs) > 1:
            timer = asyncio.get_running_loop().call_later(
                _REQUEUE_DELAY_S, lambda: requeue_jobs(entries[worker.read_job_index()])
            )
        timeout_s = self._get_timeout_s(jobs[0])
        try:
            replies = await worker.run_jobs(jobs, timeout_s, timeout_s / 2)
        except RetryableError as error:
            replies = {0: Reply(failure=FailureKind.UNAVAILABLE, reason=str(error))}
        finally:
            if timer:
                timer.cancel()
        for index, reply in replies.items():
            entry = entries[index]
            if reply.failure and not entry.future.done():
                # It is the last reply. The other jobs must not wait for the further attempts.
                requeue_jobs(running=entry)
                self._queue[:] = [other for other in self._queue if other is not entry]
                try:
                    reply = await _add_footprints(
                        worker, entry.job, await self._retry_job(worker, entry.job, reply)
                    )
                except RetryableError as error:
                    reply = Reply(failure=FailureKind.UNAVAILABLE, reason=str(error))
            if not entry.future.done():
                entry.future.set_result(reply)
        requeue_jobs()

    def _get_timeout_s(self, job: Job) -> float:
        default_timeout_s = _BASE_TIMEOUT_S + job.task.science.size // _BYTES_PER_EXTRA_SECOND
        return self._timeouts_s.get(job.task.pipeline_id, default_timeout_s)

    async def _retry_job(self, worker: WorkerProcess, job: Job, reply: Reply) -> Reply:
        """Continue from the `reply` of the first run.

        After MAX_ATTEMPTS, each crash inside an extension fails that extension, and the rest run again.
        """
        file, timeout_s, attempt = job.task.science, self._get_timeout_s(job), 0
        while (
            reply := await _repeat_starved_run(worker, job, timeout_s, reply)
        ).failure is FailureKind.CRASH:
            attempt = min(attempt + 1, MAX_ATTEMPTS)
            reason = f"{describe_failed_attempt(attempt, MAX_ATTEMPTS)} on {file.name}: {reply.reason}"
            logger.warning("pipeline %s", reason, extra={"image_id": file.object_key.object_id})
            if attempt == MAX_ATTEMPTS:
                if reply.extension_index is None or len(job.failed_extensions) == MAX_CRASHED_EXTENSIONS:
                    return Reply(failure=FailureKind.CRASH, reason=reason)
                failed_extensions = job.failed_extensions | {reply.extension_index: reason}
                job = msgspec.structs.replace(job, failed_extensions=failed_extensions)
            reply = (await worker.run_jobs([job], timeout_s, timeout_s / 2))[0]
        return reply


def _compute_prefault_bytes(file_size: int) -> int:
    """Return the memory of a job on a file of `file_size`, or 0 if it is too small to fault in ahead."""
    size_bytes = min(int(_MEMORY_PER_FILE_BYTE * file_size), _MAX_PREFAULT_BYTES)
    return size_bytes if size_bytes >= _MIN_PREFAULT_BYTES else 0


async def _add_footprints(worker: WorkerProcess, job: Job, reply: Reply) -> Reply:
    """Locate a failed detector by its headers. If that fails too, its corners stay unknown."""
    if not job.runs_pipeline or reply.failure not in (
        FailureKind.INVALID_INPUT,
        FailureKind.CRASH,
    ):
        return reply
    located = await worker.run_jobs(
        [msgspec.structs.replace(job, is_footprint_only=True)], _BASE_TIMEOUT_S, 0
    )
    return msgspec.structs.replace(
        reply, footprints=located[0].footprints, midpoint_mjd_tai=located[0].midpoint_mjd_tai
    )


async def _repeat_starved_run(worker: WorkerProcess, job: Job, timeout_s: float, reply: Reply) -> Reply:
    """Repeat a starved run with twice the timeout, so that an overloaded host fails no detector."""
    for run_index in range(1, _MAX_STARVED_RUNS):
        if reply.failure is not FailureKind.STARVED:
            break
        image_id = job.task.science.object_key.object_id
        logger.warning("pipeline worker starved: %s", reply.reason, extra={"image_id": image_id})
        reply = (await worker.run_jobs([job], timeout_s * 2**run_index, timeout_s / 2))[0]
    if reply.failure is not FailureKind.STARVED:
        return reply
    reason = f"{reply.reason}; the worker was stopped or blocked in {_MAX_STARVED_RUNS} runs"
    return msgspec.structs.replace(reply, failure=FailureKind.CRASH, reason=reason)


def _validate_timeout(pipeline_id: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float) or not 0 < value <= 1e9:
        raise ConfigError(
            f"pipelines.{pipeline_id}.{TIMEOUT_PARAMETER}: expected seconds above 0, got {value!r}"
        )
    return value
