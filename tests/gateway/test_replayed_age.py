"""The age of a batch that a restarted gateway replays after a backward step of the camera's clock."""

import time

import pytest
from msgspec.structs import replace

from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.publication.samples import create_batch

NAME = "base-gateway-0"
UNKNOWN_DOWNTIME = pytest.mark.xfail(
    strict=True, reason="K137: only the camera's clock shows the time from a commit to a gateway's start"
)


@pytest.mark.parametrize(
    ("commit_latency_s", "downtime_s", "uptime_s", "clock_step_s"),
    [
        (80, 0, 0, -120),
        (5, 0, 70, -120),
        (5, 10, 10, 0),
        pytest.param(5, 70, 0, -120, marks=UNKNOWN_DOWNTIME),
    ],
)
async def test_replayed_batch_keeps_its_age(
    tmp_path, monkeypatch, commit_latency_s, downtime_s, uptime_s, clock_step_s
):
    config, batch = plan_cluster(ClusterOptions()).config, create_batch()
    config.nodes[NAME] = replace(config.nodes[NAME], data_directory=str(tmp_path))
    readout_time, expected_age_s = (
        batch.manifest.exposure.readout_time,
        commit_latency_s + downtime_s + uptime_s,
    )
    replica = BatchReplica(config, NAME)
    await replica.open()
    await replica.query_store(lambda store: store.put_batch(batch, readout_time + commit_latency_s))
    await replica.query_store(lambda store: store.commit())
    await replica.close()

    read_monotonic, read_wall_time, elapsed_s = time.monotonic, time.time, downtime_s
    monkeypatch.setattr(time, "monotonic", lambda: read_monotonic() + elapsed_s)
    monkeypatch.setattr(time, "time", lambda: read_wall_time() + elapsed_s)
    replica = BatchReplica(config, NAME)
    await replica.open()
    elapsed_s += uptime_s
    replica._replicator.camera_clock.set_time(readout_time + expected_age_s + clock_step_s, time.monotonic())
    served = await replica.create_served_batch(batch)
    await replica.close()
    assert expected_age_s - 1 < served.age_s < expected_age_s + 20
