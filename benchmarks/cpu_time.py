"""CPU time of running processes (Linux only)."""

import contextlib
import os
from pathlib import Path

GATEWAY_QUERY_MODULE = "polaris_relay.node.gateway_queries"
"""It starts 15 s after its gateway and serves no stream, so its imports are no cost of a connection."""


def read_machine_cpu_time() -> float:
    """Return the seconds in which any core was busy, also with interrupts."""
    user, nice, system, _, _, hard, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + hard + soft) / os.sysconf("SC_CLK_TCK")


def read_process_cpu_time(pid: int) -> float:
    """Return the user and system seconds of process `pid`."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def list_process_tree(pid: int, excluded_module: str | None = None) -> list[int]:
    """Return `pid` and its running descendants, without the subtrees that run `excluded_module`."""
    if excluded_module in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
        return []
    pids = [pid]
    for children_path in Path(f"/proc/{pid}/task").glob("*/children"):  # Any thread can be the parent.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child_pid in children_path.read_text().split():
                with contextlib.suppress(FileNotFoundError):
                    pids += list_process_tree(int(child_pid), excluded_module)
    return pids


def read_cpu_time(pid: int, excluded_module: str | None = None) -> float:
    """Return the user and system seconds of process `pid` and of its running children."""
    cpu_s = 0.0
    for member_pid in list_process_tree(pid, excluded_module):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            cpu_s += read_process_cpu_time(member_pid)
    return cpu_s
