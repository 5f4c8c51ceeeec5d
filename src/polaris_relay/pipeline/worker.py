"""A worker process: runs one job at a time, and reports every exception as a reply."""

import ctypes
import functools
import logging
import os
import select
import socket
from pathlib import Path

import msgspec
import numpy as np

from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.model.fits_header import Header
from polaris_relay.pipeline.cutouts import compute_cutouts
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.fits import rice
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.jobs import FRAME_LENGTH, CorruptInputError, FailureKind, Job, Reply, encode_frame
from polaris_relay.pipeline.plugin import Image
from polaris_relay.pipeline.registry import BUILTIN_PIPELINE_ID, load_pipeline

_MAX_REASON_LENGTH = 600
_IDLE_TIMEOUT_S = 120.0
"""Above the cadence, so that a worker keeps its buffers only while images are arriving."""

logger = logging.getLogger(__name__)
_get_pipeline = functools.cache(load_pipeline)


def _describe_failure(failure: FailureKind, reason: str) -> Reply:
    return Reply(failure=failure, reason=reason[:_MAX_REASON_LENGTH])


def run_job(job: Job) -> Reply:
    try:
        paths = Path(job.science_path), Path(job.reference_path)
        with open_file_pair(job.task, *paths) as files, np.errstate(all="ignore"):
            if job.cutout_positions is not None:
                return Reply(cutouts=compute_cutouts(files, job.cutout_positions))
            return Reply(result=run_pipeline(files, _get_pipeline(job.task.pipeline_id), job.parameters))
    except CorruptInputError as error:
        return Reply(corrupt_file=error.file)
    except InvalidInputError as error:
        return _describe_failure(FailureKind.INVALID_INPUT, str(error))
    except (RetryableError, ConfigError) as error:
        return _describe_failure(FailureKind.UNAVAILABLE, str(error))
    except Exception as error:
        image_id = job.task.science.object_key.object_id
        logger.exception("pipeline job failed: file=%s", job.task.science, extra={"image_id": image_id})
        return _describe_failure(FailureKind.CRASH, f"{type(error).__name__}: {error}")


def load_compiled_code() -> None:
    """Run the decoder and the built-in pipeline once, so that forked workers share their machine code."""
    heap = np.frombuffer(bytes(16), np.uint8)
    rice.decode_tiles(heap, np.array([[8, 0]]), 1, 32, 32, 0, np.empty(1, np.float32))
    frames = np.zeros((2, 64, 64), np.float32)
    frames[:, 12::20, 12] = frames[0, 32, 40] = 1
    science, reference = (Image(pixels, np.inf, Header({}), Path(), 0) for pixels in frames)
    _get_pipeline(BUILTIN_PIPELINE_ID)(science, reference, {})


def _release_memory_if_idle(connection: socket.socket) -> None:
    has_job = select.select([connection], [], [], _IDLE_TIMEOUT_S)[0]
    if not has_job and hasattr(libc := ctypes.CDLL(None), "malloc_trim"):
        libc.malloc_trim(0)


def serve_jobs(connection: socket.socket) -> None:
    """Send the process ID, then reply to the jobs on `connection` until the relay closes it."""
    connection.sendall(encode_frame(os.getpid()))
    with connection.makefile("rb") as stream:
        while prefix := stream.read(FRAME_LENGTH.size):
            job = msgspec.msgpack.decode(stream.read(*FRAME_LENGTH.unpack(prefix)), type=Job)
            connection.sendall(encode_frame(run_job(job)))
            _release_memory_if_idle(connection)
