"""The processor cores, memory and file descriptors that this process may use."""

import contextlib
import functools
import logging
import math
import os
import resource
from pathlib import Path

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole

OPEN_FILE_LIMIT = 1_048_576
_CACHE_MEMORY_SHARE = 1 / 8
_MAX_CACHE_BYTES_PER_WORKER = 1e9
_CONTAINER_LIMIT_PATH = Path("/sys/fs/cgroup/memory.max")

logger = logging.getLogger(__name__)


def get_core_count() -> int:
    """Unlike os.cpu_count, this respects the affinity that a container or taskset has set."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


@functools.cache
def get_boot_id() -> str:
    """Two readings of the monotonic clock are comparable only if they have the same boot ID."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def count_pipeline_workers(config: ClusterConfig, relay_name: str) -> int:
    """By default, the relays of a site that share a host divide its cores."""
    node = config.nodes[relay_name]
    hosts = [config.nodes[name].host for name in config.list_nodes(node.site, NodeRole.RELAY)]
    return node.worker_count or math.ceil(get_core_count() / hosts.count(node.host))


def _read_memory_bytes() -> int:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(OSError, ValueError):  # Only a container has the file, which may say "max".
        return min(memory_bytes, int(_CONTAINER_LIMIT_PATH.read_text()))
    return memory_bytes


def compute_reference_cache_bytes(config: ClusterConfig, relay_name: str) -> int:
    """By default, the processing relays of a host divide an eighth of its memory, up to 1 GB a worker."""
    node = config.nodes[relay_name]
    if node.reference_cache_gb is not None:
        return int(min(node.reference_cache_gb * 1e9, _read_memory_bytes()))
    relays = [name for site in config.processing_sites for name in config.list_nodes(site, NodeRole.RELAY)]
    relay_count = sum(config.nodes[name].host == node.host for name in relays)
    max_bytes = _MAX_CACHE_BYTES_PER_WORKER * count_pipeline_workers(config, relay_name)
    return int(min(_CACHE_MEMORY_SHARE * _read_memory_bytes() / relay_count, max_bytes))


def raise_open_file_limit() -> None:
    """Raise the soft limit to the hard limit, or to OPEN_FILE_LIMIT if there is no hard limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = OPEN_FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else hard_limit
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    except (OSError, ValueError) as error:
        logger.warning("cannot raise the open-file limit to %d: %s", soft_limit, error)
