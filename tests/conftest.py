"""Fixtures that run a local cluster with the `tiny` profile, and the `slow` marker."""

import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import hypothesis
import pytest

from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from tests.scheduling import DurationScheduler

StartCluster = Callable[..., Awaitable[LocalCluster]]

TESTS_DIRECTORY = Path(__file__).parent
SLOW_PATHS = (
    "dashboard/",
    "deployment/",
    "end_to_end/",
    "health/test_delivery_outages.py",
    "health/test_displays.py",
    "health/test_host_failures.py",
    "node/",
    "programs/test_cluster.py",
    "pipeline/test_pool.py",
    "search/test_commands.py",
    "simulation/test_schedules.py",
    "simulation/test_sealing.py",
    "testbed/test_cluster_command.py",
    "testbed/test_precompilation.py",
    "testbed/test_scenario.py",
)
SLOW_FIXTURES = {"gateway", "start_cluster", "start_observatory"}

# By default Hypothesis fails an example that takes over 200 ms, which a loaded host can cause.
hypothesis.settings.register_profile(
    "untimed", deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("untimed")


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


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help="Update tests/durations.json.")


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(DurationScheduler(TESTS_DIRECTORY / "durations.json"))


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    """A test cluster runs about 30 processes, so a worker that may start one gets more cores."""
    core_count = len(os.sched_getaffinity(0))
    return max(
        1, min(16, core_count // 2) if config.option.markexpr == "not slow" else min(8, core_count // 4)
    )


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Mark the tests that start nodes or browsers, or that run long simulations."""
    for item in items:
        path = item.path.relative_to(TESTS_DIRECTORY).as_posix()
        if path.startswith(SLOW_PATHS) or SLOW_FIXTURES.intersection(item.fixturenames):
            item.add_marker(pytest.mark.slow)
