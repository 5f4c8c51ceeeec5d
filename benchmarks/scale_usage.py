"""CPU time, peak memory and backup link traffic of a local cluster, for scale.py. Linux only."""

import contextlib
import os
import re
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from cpu_time import read_process_cpu_time

from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import DIRECTIONS

BACKUP_LINK = "base-main-backup"


def read_peak_mib(cluster: LocalCluster, node_name: str) -> float:
    status = Path(f"/proc/{cluster.get_pid(node_name)}/status").read_text()
    return sum(map(int, re.findall(r"VmHWM:\s+(\d+)", status))) / 1024


def print_by_role(cluster: LocalCluster, label: str, get_value: Callable[[str], float]) -> None:
    """Print the range of a figure over the nodes of each role. Worker processes are excluded."""
    parts = []
    for role in NodeRole:
        values = [get_value(name) for name, node in cluster.config.nodes.items() if node.role is role]
        parts.append(f"{role}={min(values):.1f}..{max(values):.1f}")
    print(f"{label}:", *parts, f"load={os.getloadavg()[0]:.0f}", flush=True)


@contextlib.asynccontextmanager
async def report_usage(cluster: LocalCluster, label: str) -> AsyncIterator[None]:
    start_time = time.monotonic()
    cpu_s = {name: read_process_cpu_time(cluster.get_pid(name)) for name in cluster.config.nodes}
    counters = {
        direction: await cluster.get_link_counters(BACKUP_LINK, direction) for direction in DIRECTIONS
    }
    yield
    if exited := [name for name in cluster.config.nodes if cluster.get_restart_count(name)]:
        raise AssertionError(f"nodes exited during the measurement: {exited}")
    elapsed_s = time.monotonic() - start_time
    print_by_role(
        cluster,
        f"{label} cpu_percent",
        lambda name: 100 * (read_process_cpu_time(cluster.get_pid(name)) - cpu_s[name]) / elapsed_s,
    )
    print_by_role(cluster, f"{label} peak_mib", lambda name: read_peak_mib(cluster, name))
    rates = []
    for direction, before in counters.items():
        after = await cluster.get_link_counters(BACKUP_LINK, direction)
        rates.append(f"{direction}={(after.delivered_bytes - before.delivered_bytes) * 8e-6 / elapsed_s:.2f}")
    print(f"{label} backup_mbps:", *rates, flush=True)
