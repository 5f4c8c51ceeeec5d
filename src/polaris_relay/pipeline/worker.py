"""A worker process: runs one job at a time, and reports every exception as a reply."""

import contextlib
import ctypes
import functools
import logging
import mmap
import select
import socket
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.pipeline.comparison import compare_files
from polaris_relay.pipeline.cutouts import compute_cutouts
from polaris_relay.pipeline.detection import MAX_REASON_LENGTH, run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair, read_stated_footprints
from polaris_relay.pipeline.jobs import (
    FRAME_LENGTH,
    CorruptInputError,
    FailureKind,
    ImportRequest,
    Job,
    Reply,
    encode_frame,
)
from polaris_relay.pipeline.private_copies import delete_abandoned_copies
from polaris_relay.pipeline.registry import load_pipeline
from polaris_relay.runtime.fork_server import reap_children

_IDLE_TIMEOUT_S = 120.0
"""Above the cadence, so that a worker keeps its buffers only while images are arriving."""

logger = logging.getLogger(__name__)
_request_decoder = msgspec.msgpack.Decoder(Job | int | ImportRequest)
_get_pipeline = functools.cache(load_pipeline)


def _describe_failure(failure: FailureKind, reason: str) -> Reply:
    return Reply(failure=failure, reason=reason[:MAX_REASON_LENGTH])


def run_job(job: Job, report_extension: Callable[[int], None] | None = None) -> Reply:
    try:
        paths = Path(job.science_path), Path(job.reference_path)
        if job.is_footprint_only:
            with np.errstate(all="ignore"):
                footprints = read_stated_footprints(job.task, *paths, job.keywords, job.science_copy_path)
            return Reply(footprints=footprints)
        with (
            open_file_pair(job.task, *paths, job.keywords, job.science_copy_path) as files,
            np.errstate(all="ignore"),
        ):
            if job.is_comparison:
                return Reply(comparison=compare_files(files))
            if job.cutout_positions is not None:
                return Reply(cutouts=compute_cutouts(files, job.cutout_positions))
            pipeline = _get_pipeline(job.task.pipeline_id)
            return Reply(
                result=run_pipeline(files, pipeline, job.parameters, job.failed_extensions, report_extension)
            )
    except CorruptInputError as error:
        return Reply(corrupt_file=error.file)
    except InvalidInputError as error:
        return _describe_failure(FailureKind.INVALID_INPUT, str(error))
    except RetryableError as error:
        return _describe_failure(FailureKind.UNAVAILABLE, str(error))
    except Exception as error:
        image_id = job.task.science.object_key.object_id
        logger.exception("pipeline job failed: file=%s", job.task.science, extra={"image_id": image_id})
        return _describe_failure(FailureKind.CRASH, f"{type(error).__name__}: {error}")


def _import_pipeline(request: ImportRequest) -> Reply:
    try:
        for pipeline_id, parameters in request.items():
            if validate_parameters := getattr(_get_pipeline(pipeline_id), "validate_parameters", None):
                validate_parameters(parameters)
    except (RetryableError, ConfigError) as error:
        return _describe_failure(FailureKind.UNAVAILABLE, str(error))
    return Reply()


def _prefault_heap(size_bytes: int) -> None:
    """Touch each page of an array and free it. The allocator keeps the pages for the next job."""
    with contextlib.suppress(MemoryError):
        np.empty(size_bytes, np.uint8)[:: mmap.PAGESIZE] = 0


def _release_memory_if_idle(connection: socket.socket) -> None:
    has_job = select.select([connection], [], [], _IDLE_TIMEOUT_S)[0]
    if not has_job and hasattr(libc := ctypes.CDLL(None), "malloc_trim"):
        libc.malloc_trim(0)


def serve_jobs(connection: socket.socket) -> None:
    """Reply to the jobs on `connection` until the relay closes it."""
    delete_abandoned_copies()
    import_process_ids: set[int] = set()
    # Reads are unbuffered, because `select` would not see a job that was read along with a prefault request.
    while prefix := connection.recv(FRAME_LENGTH.size, socket.MSG_WAITALL):
        request = _request_decoder.decode(connection.recv(FRAME_LENGTH.unpack(prefix)[0], socket.MSG_WAITALL))
        if isinstance(request, Job):
            reply = run_job(request, lambda index: connection.sendall(encode_frame(index)))
            # After an exception, a process that the import has started may still work on the job.
            spared_ids = set() if reply.failure is FailureKind.CRASH else import_process_ids
            reply = msgspec.structs.replace(reply, has_leftover_processes=bool(reap_children() - spared_ids))
            connection.sendall(encode_frame(reply))
        elif isinstance(request, dict):
            connection.sendall(encode_frame(_import_pipeline(request)))
            import_process_ids = reap_children()
        else:
            _prefault_heap(request)
        _release_memory_if_idle(connection)
