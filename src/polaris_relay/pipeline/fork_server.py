"""The parent of a relay's workers. It imports the pipeline once and forks workers that share those pages.

Invariants:
- Standard input is a socket whose other end only the relay holds. At its end of file, however the relay
  ended, this process kills every worker and exits.
- A worker is reaped only after it has been sent SIGKILL, so its process ID cannot have been reused.
- This process has one thread, so forking is safe.
- Workers keep the relay's CPU priority. Alerts wait for them, and not for its backlog transfers and repairs.
"""

import contextlib
import ctypes
import gc
import os
import signal
import socket
import sys
import warnings
from collections.abc import Callable
from typing import NoReturn

from polaris_relay.pipeline.jobs import FORK_REQUEST, FORK_SERVER_READY

_PR_SET_PDEATHSIG = 1


ServeJobs = Callable[[socket.socket], None]


def _load_worker_code() -> ServeJobs:
    """Import here and not at module level, so that `main` can report a broken installation."""
    from polaris_relay.pipeline.warm_up import load_compiled_code
    from polaris_relay.pipeline.worker import serve_jobs

    load_compiled_code()
    return serve_jobs


def _run_worker(serve_jobs: ServeJobs, descriptor: int) -> NoReturn:
    try:
        if sys.platform == "linux":
            ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
        serve_jobs(socket.socket(fileno=descriptor))
    finally:
        os._exit(0)


def _kill_workers(process_ids: list[int]) -> None:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    for process_id in process_ids:
        os.waitpid(process_id, 0)


def _serve_fork_requests(control: socket.socket, serve_jobs: ServeJobs) -> None:
    process_ids: dict[int, int] = {}
    try:
        while True:
            request, descriptors, _, _ = socket.recv_fds(control, FORK_REQUEST.size, 1)
            if not request:
                return
            (worker_index,) = FORK_REQUEST.unpack(request)
            if worker_index in process_ids:
                _kill_workers([process_ids.pop(worker_index)])
            process_id = os.fork()
            if process_id == 0:
                _run_worker(serve_jobs, descriptors[0])
            process_ids[worker_index] = process_id
            os.close(descriptors[0])
    finally:
        _kill_workers(list(process_ids.values()))


def main() -> None:
    # Ctrl-C reaches the whole process group. The relay decides when its workers stop.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # astropy warns about each non-standard card of each file.
    warnings.simplefilter("ignore")
    control = socket.socket(fileno=sys.stdin.fileno())
    gc.disable()  # Collections would take a sixth of the start, and free almost nothing.
    try:
        serve_jobs = _load_worker_code()
    except Exception as error:
        control.sendall(f"{type(error).__name__}: {error}".encode(errors="replace"))
        sys.exit(1)
    # Collections in a worker would otherwise copy every page that holds an imported object.
    gc.freeze()
    gc.enable()
    with contextlib.suppress(ConnectionError):
        control.sendall(FORK_SERVER_READY)
        _serve_fork_requests(control, serve_jobs)
    os._exit(0)


if __name__ == "__main__":
    main()
