"""CPU time of running processes (Linux only)."""

import contextlib
import os
from pathlib import Path


def read_cpu_time(pid: int) -> float:
    """Return the user and system seconds of process `pid` and of its running children."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    for children_path in Path(f"/proc/{pid}/task").glob("*/children"):  # Any thread can be the parent.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child_pid in children_path.read_text().split():
                with contextlib.suppress(FileNotFoundError):
                    cpu_s += read_cpu_time(int(child_pid))
    return cpu_s
