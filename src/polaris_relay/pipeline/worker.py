"""A worker process: runs one job at a time, and reports every exception as a reply."""

import contextlib
import ctypes
import functools
import logging
import mmap
import os
import select
import socket
import time
from collections.abc import Callable
from typing import cast

import msgspec
import numpy as np

from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.pipeline_tables import parse_command_settings
from polaris_relay.pipeline.comparison import compare_files
from polaris_relay.pipeline.cutouts import compute_cutouts
from polaris_relay.pipeline.detection import MAX_REASON_LENGTH, run_pipeline
from polaris_relay.pipeline.inputs import (
    FilePair,
    open_file_pair,
    prepare_reference,
    read_stated_footprints,
    read_verified_file,
)
from polaris_relay.pipeline.jobs import (
    FRAME_LENGTH,
    MAX_CALL_DURATION_S,
    REFERENCE_TTL_S,
    CorruptInputError,
    FailureKind,
    ImportRequest,
    Job,
    Reply,
    encode_frame,
)
from polaris_relay.pipeline.private_copies import delete_abandoned_copies
from polaris_relay.pipeline.reference_cache import ReferenceCache
from polaris_relay.pipeline.registry import list_pipeline_ids, load_pipeline
from polaris_relay.plugin.interface import Parameters, Pipeline
from polaris_relay.runtime.fork_server import reap_children

logger = logging.getLogger(__name__)
_request_decoder = msgspec.msgpack.Decoder(list[Job] | int | bytes | ImportRequest)
_get_pipeline = functools.cache(load_pipeline)


def _describe_failure(failure: FailureKind, reason: str) -> Reply:
    return Reply(failure=failure, reason=reason[:MAX_REASON_LENGTH])


def _select_pipeline(job: Job, files: FilePair) -> Pipeline:
    if (settings := parse_command_settings(job.task.pipeline_id, job.parameters)) is None:
        return _get_pipeline(job.task.pipeline_id)
    from polaris_relay.pipeline.external_command import CommandPipeline

    sidecars = {
        file.name: None if path is None else read_verified_file(file, path)
        for file, path in job.sidecar_paths
    }
    return CommandPipeline(settings, files, sidecars)


@np.errstate(all="ignore")
def run_job(
    job: Job, report_extension: Callable[[int], None] | None = None, cache: ReferenceCache | None = None
) -> Reply:
    try:
        inputs = job.task, job.science_path, job.reference_path, job.keywords, job.science_copy_path
        if job.is_footprint_only:
            footprints, midpoint_mjd_tai = read_stated_footprints(*inputs)
            return Reply(footprints=footprints, midpoint_mjd_tai=midpoint_mjd_tai)
        if job.is_preparation and cache:
            prepare_reference(job.task.reference, job.reference_path, job.keywords, cache)
            return Reply()
        with open_file_pair(*inputs, cache if job.runs_pipeline else None, job.keeps_reference) as files:
            if job.is_comparison:
                return Reply(comparison=compare_files(files))
            if job.cutout_positions is not None:
                return Reply(cutouts=compute_cutouts(files, job.cutout_positions))
            pipeline, parameters = _select_pipeline(job, files), cast(Parameters, job.parameters)
            return Reply(
                result=run_pipeline(files, pipeline, parameters, job.failed_extensions, report_extension)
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
            if settings := parse_command_settings(pipeline_id, parameters):
                # Only a relay with such a table pays for the import of the table readers.
                from polaris_relay.pipeline.external_command import find_program

                if pipeline_id in list_pipeline_ids():
                    raise ConfigError(f"pipelines.{pipeline_id}.command: a plug-in has this ID; use another")
                find_program(settings)
            elif validate_parameters := getattr(_get_pipeline(pipeline_id), "validate_parameters", None):
                validate_parameters(parameters)
    except (RetryableError, ConfigError) as error:
        return _describe_failure(FailureKind.UNAVAILABLE, str(error))
    return Reply()


def _prefault_heap(size_bytes: int) -> None:
    """Touch each page of an array and free it. The allocator keeps the pages for the next job."""
    with contextlib.suppress(MemoryError):
        np.empty(size_bytes, np.uint8)[:: mmap.PAGESIZE] = 0


def _release_memory_if_idle(connection: socket.socket, cache: ReferenceCache) -> None:
    """A worker keeps its buffers and references only while images are arriving."""
    if not select.select([connection], [], [], REFERENCE_TTL_S)[0]:
        cache.clear()
        if hasattr(libc := ctypes.CDLL(None), "malloc_trim"):
            libc.malloc_trim(0)


def _run_call(
    jobs: list[Job],
    connection: socket.socket,
    progress_descriptor: int,
    cache: ReferenceCache,
    import_process_ids: set[int],
) -> list[Reply]:
    replies: list[Reply] = []
    end_time = time.monotonic() + MAX_CALL_DURATION_S

    def report_extension(index: int) -> None:
        nonlocal end_time
        end_time = 0.0  # The relay attributes the index to the last job that has started.
        connection.sendall(encode_frame(index))

    for job in jobs:
        if replies:
            os.write(progress_descriptor, b"\0")
        was_cached = job.runs_pipeline and cache.has_entry(job.task.reference.digest)
        reply = run_job(job, report_extension, cache)
        if was_cached or (job.is_preparation and cache.has_entry(job.task.reference.digest)):
            reply = msgspec.structs.replace(reply, is_reference_cached=True)
        # After an exception, a process that the import has started may still work on the job.
        if reap_children() - (set() if reply.failure is FailureKind.CRASH else import_process_ids):
            reply = msgspec.structs.replace(reply, has_leftover_processes=True)
        replies.append(reply)
        if reply.failure or reply.has_leftover_processes or time.monotonic() > end_time:
            break
    return replies


def serve_jobs(cache_budget_bytes: int, connection: socket.socket, progress_descriptor: int) -> None:
    """Reply to the calls on `connection` until the relay closes it."""
    delete_abandoned_copies()
    cache = ReferenceCache(cache_budget_bytes)
    import_process_ids: set[int] = set()
    # Reads are unbuffered, because `select` would not see a job that was read along with a prefault request.
    while prefix := connection.recv(FRAME_LENGTH.size, socket.MSG_WAITALL):
        request = _request_decoder.decode(connection.recv(FRAME_LENGTH.unpack(prefix)[0], socket.MSG_WAITALL))
        if isinstance(request, list):
            replies = _run_call(request, connection, progress_descriptor, cache, import_process_ids)
            connection.sendall(encode_frame(replies))
        elif isinstance(request, dict):
            connection.sendall(encode_frame([_import_pipeline(request)]))
            import_process_ids = reap_children()
        elif isinstance(request, bytes):
            cache.remove_entry(request)
        else:
            _prefault_heap(request)
        _release_memory_if_idle(connection, cache)
