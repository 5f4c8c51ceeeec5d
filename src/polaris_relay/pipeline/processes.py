"""The relay's handles on its fork server and worker processes."""

import asyncio
import contextlib
import io
import logging
import os
import time
from pathlib import Path

import msgspec

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.pipeline_tables import PipelineTable
from polaris_relay.pipeline.jobs import (
    FRAME_LENGTH,
    MAX_CALL_DURATION_S,
    FailureKind,
    ImportRequest,
    Job,
    Reply,
    encode_frame,
)
from polaris_relay.runtime.fork_server import ForkServer

_PREFAULT_INTERVAL_S = 60.0
"""Below the idle time after which a worker releases its memory."""
_IMPORT_TIMEOUT_S = 120.0
_MAX_IMPORT_ATTEMPTS = 3
_READ_BUFFER_BYTES = 4 * 1024**2

_WORKER_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    # glibc would return each freed array to the kernel and fault its pages in again for the next file.
    "MALLOC_MMAP_MAX_": "0",
}
_MAX_FREE_BYTES = 512 * 1024**2
"""glibc keeps this much freed memory, and that of the consumed references."""

logger = logging.getLogger(__name__)
_reply_decoder: msgspec.msgpack.Decoder[list[Reply] | int] = msgspec.msgpack.Decoder(list[Reply] | int)


def create_fork_server(cache_budget_bytes: int) -> ForkServer:
    """`cache_budget_bytes` limits the references that each worker keeps."""
    environment = _WORKER_ENVIRONMENT | {"MALLOC_TRIM_THRESHOLD_": str(_MAX_FREE_BYTES + cache_budget_bytes)}
    return ForkServer(
        "polaris_relay.pipeline.fork_server", "the pipeline workers", environment, cache_budget_bytes
    )


async def _read_frame(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(*FRAME_LENGTH.unpack(await reader.readexactly(FRAME_LENGTH.size)))


def _read_cpu_s(process_id: int) -> float:
    """Read the process's CPU clock. Unlike a read of /proc, this never releases the interpreter lock."""
    try:
        return time.clock_gettime(~process_id << 3 | 2)  # The clock ID that clock_getcpuclockid(3) returns.
    except OSError:
        return 0.0


def _is_starved(worker_id: int, min_cpu_s: float) -> bool:
    """Return whether the worker or a descendant is runnable, in disk I/O or stopped.

    That does not count if the descendants have used `min_cpu_s`.
    """
    statuses: dict[int, list[bytes]] = {}
    """By process ID, the fields of proc_pid_stat(5) from `state` on."""
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if fields := (path / "stat").read_bytes().rpartition(b")")[2].split():
                statuses[int(path.name)] = fields
    tree = [worker_id] if worker_id in statuses else []
    for parent_id in tree:
        tree += [child_id for child_id, fields in statuses.items() if int(fields[1]) == parent_id]
    cpu_ticks = sum(int(ticks) for process_id in tree[1:] for ticks in statuses[process_id][11:15])
    is_delayed = any(statuses[process_id][0] in b"RDT" for process_id in tree)
    return is_delayed and cpu_ticks / os.sysconf("SC_CLK_TCK") < min_cpu_s


class WorkerProcess:
    """One worker, replaced when it dies, times out, or leaves processes after a job.

    One coroutine at a time may use it.
    """

    def __init__(self, fork_server: ForkServer, index: int) -> None:
        self._fork_server, self._index = fork_server, index
        self._process_id = 0
        self._job_index, self._job_count = 0, 1
        self._progress_pipe: io.FileIO | None = None
        self._imported_ids: set[str] = set()
        self._next_prefault_time = 0.0
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Start the process unless it is running. Raises RetryableError if it cannot start."""
        if self._streams is not None and not self._streams[0].at_eof():
            return self._streams
        self.disconnect()
        try:
            read_descriptor, write_descriptor = os.pipe()
        except OSError as error:
            raise RetryableError(f"cannot create the progress pipe of a worker: {error}") from error
        os.set_blocking(read_descriptor, False)
        self._progress_pipe = io.FileIO(read_descriptor)
        with io.FileIO(write_descriptor, "w"):
            connection, self._process_id = await self._fork_server.fork_worker(self._index, write_descriptor)
        self._streams = await asyncio.open_unix_connection(sock=connection, limit=_READ_BUFFER_BYTES)
        return self._streams

    def disconnect(self) -> None:
        if self._streams is not None:
            self._streams[1].close()
            self._streams = None
        if self._progress_pipe is not None:
            self._progress_pipe.close()
            self._progress_pipe = None
        self._imported_ids.clear()
        self._next_prefault_time = 0.0

    def request_prefault(self, size_bytes: int, is_forced: bool = False) -> bool:
        """Have the idle worker fault in `size_bytes`. Returns False if it has died, or just did so."""
        is_recent = (now := time.monotonic()) < self._next_prefault_time and not is_forced
        if is_recent or self._streams is None or self._streams[1].is_closing():
            return False
        self._next_prefault_time = now + _PREFAULT_INTERVAL_S
        self._streams[1].write(encode_frame(size_bytes))
        return True

    def remove_reference(self, digest: bytes) -> None:
        """Have the worker remove a reference from its cache, after its current call."""
        if self._streams is not None and not self._streams[1].is_closing():
            self._streams[1].write(encode_frame(digest))

    async def import_pipeline(self, pipeline_id: str, parameters: PipelineTable) -> Reply:
        """No file causes the failure of an import, so even a crash or a timeout is UNAVAILABLE."""
        for _ in range(_MAX_IMPORT_ATTEMPTS):
            reply = (await self._send_request({pipeline_id: parameters}, _IMPORT_TIMEOUT_S, min_cpu_s=0))[0]
            if reply.failure is None:
                self._imported_ids.add(pipeline_id)
            if reply.failure is not FailureKind.CRASH:
                return reply
        reason = f"cannot import pipeline {pipeline_id!r}: {reply.reason}"
        return Reply(failure=FailureKind.UNAVAILABLE, reason=reason)

    async def run_jobs(self, jobs: list[Job], timeout_s: float, min_cpu_s: float) -> dict[int, Reply]:
        """Run `jobs`, which have one pipeline. Return at least one reply by index, and at most one failure.

        A worker that got less than `min_cpu_s` within `timeout_s` is STARVED, unless it sleeps.
        Both limits start again with each extension of a mosaic, and exclude the import of the pipeline.
        """
        self._job_index, self._job_count = 0, 1
        await self.connect()
        if jobs[0].runs_pipeline and jobs[0].task.pipeline_id not in self._imported_ids:
            reply = await self.import_pipeline(jobs[0].task.pipeline_id, jobs[0].parameters)
            if reply.failure:
                return {0: reply}
        return await self._send_request(jobs, timeout_s, min_cpu_s)

    def read_job_index(self) -> int:
        """Return the index of the last job that the current call has started."""
        if self._progress_pipe is not None and self._job_count > 1:
            self._job_index += len(self._progress_pipe.read(io.DEFAULT_BUFFER_SIZE) or b"")
        return min(self._job_index, self._job_count - 1)

    async def _send_request(
        self, request: list[Job] | ImportRequest, timeout_s: float, min_cpu_s: float
    ) -> dict[int, Reply]:
        reader, writer = await self.connect()
        self._job_index, self._job_count = 0, len(request)
        start_cpu_s = _read_cpu_s(self._process_id)
        failure, extension_index = FailureKind.CRASH, None
        try:
            async with asyncio.timeout(timeout_s + MAX_CALL_DURATION_S * (len(request) > 1)) as timeout:
                writer.write(encode_frame(request))
                while isinstance(message := _reply_decoder.decode(await _read_frame(reader)), int):
                    extension_index = message
                    start_cpu_s = _read_cpu_s(self._process_id)
                    timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
        except TimeoutError:
            reason = f"no result within timeout_s={timeout_s:g}"
            if _is_starved(self._process_id, min_cpu_s - (_read_cpu_s(self._process_id) - start_cpu_s)):
                failure = FailureKind.STARVED
        except (OSError, EOFError):
            reason = "the worker process died"
        except msgspec.DecodeError as error:
            reason = f"invalid reply from the worker process: {error}"
        else:
            self.read_job_index()  # This empties the pipe for the next call.
            # A replacement repeats the pipeline's import, so an exception alone does not cause one.
            if message[-1].has_leftover_processes:
                logger.warning("replacing a worker whose job left processes: process_id=%d", self._process_id)
                await self._replace_process()
            message[-1] = msgspec.structs.replace(message[-1], extension_index=extension_index)
            return dict(enumerate(message))
        job_index = self.read_job_index()
        await self._replace_process()
        return {job_index: Reply(failure=failure, reason=reason, extension_index=extension_index)}

    async def _replace_process(self) -> None:
        """Kill the worker and its descendants. If no new one starts, the next job tries again."""
        self.disconnect()
        with contextlib.suppress(RetryableError):
            await self.connect()
