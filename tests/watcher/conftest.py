import pytest

from tests.watcher.simulated_summit import WatchedCluster


@pytest.fixture
async def observatory(tmp_path):
    watched_cluster = WatchedCluster(tmp_path)
    yield watched_cluster
    await watched_cluster.kill_watcher()
