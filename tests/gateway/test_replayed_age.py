"""The age of a batch after a restart. A clock that has stepped back must not make it look younger."""

import time

import pytest
from msgspec.structs import replace

from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.model.deliveries import UNDELIVERED, Delivery
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchRequest
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.storage import batch_store
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, RecordingCluster
from tests.publication.samples import create_batch

NAME = "base-gateway-0"


def store_batch(directory, monkeypatch, age_s, has_rebooted):
    """The batch was committed 5 s after its readout, and its record was updated later."""
    batch, store = create_batch(), FileBatchStore(directory)
    store.put_batch(batch, batch.manifest.exposure.readout_time + 5, UNDELIVERED, time.monotonic() - age_s)
    store.commit()
    store.put_delivery(batch.manifest.sequence, Delivery(5, is_on_time=True))
    store.commit()
    store.close()
    if has_rebooted:
        monkeypatch.setattr(batch_store, "get_boot_id", lambda: "another boot")
    return batch


@pytest.mark.parametrize("clock_step_s", [0, -120, 120, None])
@pytest.mark.parametrize(
    ("age_s", "has_rebooted", "expected_age_s"),
    [(25, False, 25), (80, False, 80), (25, True, 60), (75, True, 60)],
)
async def test_replayed_batch_keeps_its_age_or_is_late(
    tmp_path, monkeypatch, age_s, has_rebooted, expected_age_s, clock_step_s
):
    """Without `clock_step_s`, the gateway has no sample of the camera's clock."""
    config, batch = (
        plan_cluster(ClusterOptions()).config,
        store_batch(tmp_path, monkeypatch, age_s, has_rebooted),
    )
    config.nodes[NAME] = replace(config.nodes[NAME], data_directory=str(tmp_path))
    replica = BatchReplica(config, NAME)
    await replica.open()
    if clock_step_s is not None:
        camera_time = batch.manifest.exposure.readout_time + age_s + clock_step_s
        replica._replicator.camera_clock.set_time(camera_time, time.monotonic())
    served = await replica.create_served_batch(batch)
    await replica.close()
    assert expected_age_s <= served.age_s < expected_age_s + 20


@pytest.mark.parametrize(
    ("age_s", "has_rebooted", "expected_age_s"), [(25, False, 25), (75, False, None), (25, True, None)]
)
def test_restarted_ledger_sends_the_age_of_a_batch_that_it_knows_to_be_on_time(
    tmp_path, monkeypatch, age_s, has_rebooted, expected_age_s
):
    now = time.monotonic()
    monkeypatch.setattr(time, "monotonic", lambda: now)
    batch, outbox = store_batch(tmp_path, monkeypatch, age_s, has_rebooted), Outbox()
    store = FileBatchStore(tmp_path)
    replicator = LedgerReplicator(plan_cluster(ClusterOptions()).config, "base-ledger", store, outbox)
    replicator.handle_message(Envelope(NAME, BatchRequest([batch.manifest.sequence]), now), now)
    store.close()
    (outgoing,) = outbox.take_messages()
    assert outgoing.message.age_s == pytest.approx(expected_age_s)
    assert outgoing.message.delivery == Delivery(5, is_on_time=True)


async def test_batch_that_was_served_without_its_age_is_served_again_with_it(tmp_path, monkeypatch):
    """K760: the workers replace their cached batch with each fresh one."""
    config, batch = plan_cluster(ClusterOptions()).config, store_batch(tmp_path, monkeypatch, 5, True)
    config.nodes[NAME] = replace(config.nodes[NAME], data_directory=str(tmp_path))
    replica, sequence = BatchReplica(config, NAME), batch.manifest.sequence
    await replica.open()
    assert (await replica.create_served_batch(batch)).age_s >= 60
    advertisement = BatchAdvertisement(b"", None, b"", False, False, fresh_ages=[(sequence, 5.0)])
    for expected_count in (1, 0):
        replica.add_event(Envelope("base-ledger", advertisement, time.monotonic()))
        state, fresh_batches = await replica.process_events()
        assert [5 <= item.age_s < 60 for item in fresh_batches] == [True] * expected_count
        assert sequence in state.fresh
    await replica.close()


def restart_without_ages(cluster, processes):
    """Restart `processes`. A simulated store keeps no ages, like a real one after a reboot."""
    for process in processes:
        process.crash_process()
    for process in processes:
        process.start_process()


@pytest.mark.parametrize("restarts_ledger", [False, True])
def test_gateway_relearns_the_age_of_a_stored_batch_before_it_is_current(restarts_ledger):
    """K760."""
    cluster = RecordingCluster()
    gateway, readout_monotonic = cluster.gateways[MAIN_GATEWAY], cluster.scheduler.now
    gateway.clock_error_s = cluster.ledgers[MAIN].clock_error_s = 3600.0
    cluster.publish_image()
    cluster.advance_past_failover()
    (sequence,) = gateway.batches.sequences
    if restarts_ledger:  # The gateway can then learn the age only from its own ledger.
        for source in (BASE, ARCHIVE, BASE_GATEWAY):
            cluster.network.add_filter(BatchAdvertisement, source=source, destination=MAIN_GATEWAY)
    restart_without_ages(cluster, [gateway, *[cluster.ledgers[MAIN]] * restarts_ledger])
    assert sequence in gateway.batches.sequences
    assert gateway.machine.get_readout_monotonic(sequence) is None
    cluster.wait_until(lambda: gateway.machine.is_current, "the catch-up")
    assert gateway.machine.get_readout_monotonic(sequence) == pytest.approx(readout_monotonic, abs=0.05)
