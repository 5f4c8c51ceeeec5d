"""Samples the CPU time and the thread states of a run's processes from /proc (Linux only)."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from polaris_relay.testbed.scenario.record import ProcessSample, ProcessState, RunClock, RunRecord
from polaris_relay.testbed.worker_process import WorkerProcess, serve_parent

_MIN_INTERVAL_S = 0.05
_TREE_REFRESH_SAMPLE_COUNT = 20

ProcessGroups = dict[int, tuple[str, str]]
"""By PID, the group of that process and the group of its descendants."""


def _read_file(path: str) -> bytes:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 4096)
    finally:
        os.close(descriptor)


def _list_descendants(pid: int) -> list[int]:
    children = []
    with contextlib.suppress(OSError):  # The process or a thread has exited.
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += list(map(int, path.read_text().split()))
    return [*children, *(item for child in children for item in _list_descendants(child))]


def _read_state(pid: int, group: str) -> ProcessState:
    fields = _read_file(f"/proc/{pid}/stat").rpartition(b") ")[2].split()
    states = bytearray()
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError):
            states += _read_file(f"/proc/{pid}/task/{thread_id}/stat").rpartition(b") ")[2][:1]
    user_s, system_s = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13])
    return ProcessState(group, user_s, system_s, states.count(b"R"), states.count(b"D"))


class ProcessSampler:
    def __init__(self) -> None:
        self._groups: dict[int, str] = {}
        self._sample_count = 0

    async def read_states(self, roots: ProcessGroups) -> dict[int, ProcessState]:
        if self._sample_count % _TREE_REFRESH_SAMPLE_COUNT == 0:
            self._groups = {pid: groups[0] for pid, groups in roots.items()}
            self._groups |= {child: roots[pid][1] for pid in roots for child in _list_descendants(pid)}
        self._sample_count += 1
        states = {}
        for pid, group in self._groups.items():
            with contextlib.suppress(OSError):
                states[pid] = _read_state(pid, group)
        return states


async def serve_sampler() -> None:
    await serve_parent(ProcessSampler())


async def sample_processes(
    sampler: WorkerProcess, list_roots: Callable[[], ProcessGroups], record: RunRecord, clock: RunClock
) -> None:
    """Run until cancelled. `sampler` runs `serve_sampler`, and uses at most half a core."""
    while True:
        start_s = clock.elapsed_s
        states = await sampler.channel.call_method(ProcessSampler.read_states, list_roots())
        elapsed_s = clock.elapsed_s - start_s
        record.process_samples.append(ProcessSample(start_s + elapsed_s / 2, states))
        await asyncio.sleep(max(_MIN_INTERVAL_S - elapsed_s, elapsed_s))
