"""The age of a batch that a restarted gateway replays after a backward step of the camera's clock."""

import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.protocol.publication_messages import BatchRequest
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from tests.publication.samples import create_batch

NAME = "base-gateway-0"
UNKNOWN_DOWNTIME = pytest.mark.xfail(
    strict=True, reason="K137: no monotonic clock shows the time from a commit to a reboot"
)


@pytest.mark.parametrize(
    ("commit_latency_s", "downtime_s", "uptime_s", "clock_step_s", "has_rebooted"),
    [
        (80, 0, 0, -120, False),
        (5, 0, 70, -120, False),
        (5, 10, 10, 0, False),
        (5, 70, 0, -120, False),
        (5, 10, 10, 0, True),
        (5, 0, 70, -120, True),
        pytest.param(5, 70, 0, -120, True, marks=UNKNOWN_DOWNTIME),
    ],
)
async def test_replayed_batch_keeps_its_age(
    tmp_path, monkeypatch, commit_latency_s, downtime_s, uptime_s, clock_step_s, has_rebooted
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
    boot_time = read_monotonic() + downtime_s if has_rebooted else 0
    monkeypatch.setattr(time, "monotonic", lambda: read_monotonic() + elapsed_s - boot_time)
    monkeypatch.setattr(time, "time", lambda: read_wall_time() + elapsed_s)
    replica = BatchReplica(config, NAME)
    await replica.open()
    elapsed_s += uptime_s
    replica._replicator.camera_clock.set_time(readout_time + expected_age_s + clock_step_s, time.monotonic())
    served = await replica.create_served_batch(batch)
    await replica.close()
    assert expected_age_s - 1 < served.age_s < expected_age_s + 20


@pytest.mark.parametrize("camera_offset_s", [-120, 120])
async def test_cached_batch_uses_the_cameras_clock_once_that_is_known(tmp_path, monkeypatch, camera_offset_s):
    config, batch = plan_cluster(ClusterOptions()).config, create_batch()
    config.nodes[NAME] = replace(config.nodes[NAME], data_directory=str(tmp_path))
    config = replace(config, settings=replace(config.settings, credentials_directory=str(tmp_path)))
    create_credentials(config)
    camera_time = batch.manifest.exposure.readout_time + 30
    batch = replace(batch, publication_time=batch.manifest.exposure.readout_time)
    monkeypatch.setattr(time, "time", lambda: camera_time - camera_offset_s)
    replica = BatchReplica(config, NAME)
    await replica.open()
    backend = Mock(call_method=lambda *arguments: replica.create_served_batch(batch))
    worker = WorkerState(config, NAME, backend, Mock())
    first = await worker.get_batch(batch.manifest.sequence)
    assert await worker.get_batch(batch.manifest.sequence) is first

    replica._replicator.camera_clock.set_time(camera_time, time.monotonic())
    await worker.apply_update(*await replica._run_on_thread(lambda: replica._apply_events([])))
    second = await worker.get_batch(batch.manifest.sequence)
    await replica.close()
    assert 30 <= second.served.age_s < 50
    assert await worker.get_batch(batch.manifest.sequence) is second


def test_arrival_time_is_never_too_early(tmp_path):
    store, arrival_times = FileBatchStore(tmp_path), []
    for index in range(100):
        arrival_times.append(time.monotonic())
        store.put_batch(create_batch(index))
    store.commit()
    store.close()
    stop_time = time.monotonic()
    store = FileBatchStore(tmp_path)
    for index, arrival_time in enumerate(arrival_times):
        assert arrival_time <= store.get_latest_arrival_time(SequenceNumber(1, index)) < stop_time
    store.close()


@pytest.mark.parametrize(
    ("elapsed_s", "clock_step_s", "expected_age_s"),
    [
        (20, 0, None),
        (70, 0, None),
        (20, None, None),
        (20, -120, 25),
        (70, -120, 60),
        (70, None, 60),
    ],
)
def test_restarted_ledger_sends_an_age_that_the_cameras_clock_would_understate(
    tmp_path, elapsed_s, clock_step_s, expected_age_s
):
    """Without `clock_step_s`, the ledger has no sample of the camera's clock."""
    batch, store, outbox = create_batch(), FileBatchStore(tmp_path), Outbox()
    readout_time = batch.manifest.exposure.readout_time
    store.put_batch(batch, readout_time + 5)
    now = store.get_latest_arrival_time(batch.manifest.sequence) + elapsed_s
    replicator = BatchReplicator(plan_cluster(ClusterOptions()).config, "base-ledger", store, outbox)
    if clock_step_s is not None:
        replicator.camera_clock.set_time(readout_time + 5 + elapsed_s + clock_step_s, now)
    replicator.handle_message(Envelope(NAME, BatchRequest([batch.manifest.sequence]), now), now)
    store.close()
    (outgoing,) = outbox.take_messages()
    assert outgoing.message.age_s == pytest.approx(expected_age_s)
