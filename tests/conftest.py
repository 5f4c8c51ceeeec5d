"""Fixtures that run a local cluster with the `tiny` profile."""

import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest

from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions

StartCluster = Callable[..., Awaitable[LocalCluster]]


@pytest.fixture
async def start_cluster(tmp_path: Path) -> AsyncIterator[StartCluster]:
    """`await start_cluster(**fields of ClusterOptions)` returns a ready cluster that ends with the test."""
    cluster_indexes = itertools.count()
    async with contextlib.AsyncExitStack() as clusters:

        async def start_tiny_cluster(**options: Any) -> LocalCluster:
            directory = tmp_path / f"cluster-{next(cluster_indexes)}"
            cluster = LocalCluster(directory, ClusterOptions(**{"profile": "tiny", **options}))
            return await clusters.enter_async_context(cluster)

        yield start_tiny_cluster


@pytest.fixture
async def tiny_cluster(start_cluster: StartCluster) -> LocalCluster:
    return await start_cluster()


def pytest_xdist_auto_num_workers() -> int:
    """A test cluster runs about 30 processes, so each pytest worker gets several cores."""
    return max(1, min(8, len(os.sched_getaffinity(0)) // 4))
