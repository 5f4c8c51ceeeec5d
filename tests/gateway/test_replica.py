import contextlib
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.deployment import authority
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.credentials import get_certificate_path, read_expiry_time
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.publication.samples import create_batch


async def test_start_time_is_exact_when_equal_readout_times_span_pages(tmp_path):
    config, name = plan_cluster(ClusterOptions()).config, "main-gateway-0"
    config.nodes[name] = replace(config.nodes[name], data_directory=str(tmp_path))
    readout_times = [50.0, 10.0, *[30.0] * 7, 20.0, 40.0, 40.0, 19.0]

    def put_batches(store):
        for counter, readout_time in enumerate(readout_times):
            batch = Batch(image_id=f"image-{counter}", results=())
            store.put_batch(create_committed_batch(batch, SequenceNumber(1, counter), readout_time))

    replica = BatchReplica(config, name)
    await replica.open()
    await replica.query_store(put_batches)
    await replica.commit_batches()
    earlier = await replica.find_sequences_before(20.0, page_size=2)
    await replica.close()
    assert [sequence.counter for sequence in earlier] == [1, 12]


async def test_gateway_that_restarts_in_a_partition_still_knows_the_old_epochs(tmp_path, monkeypatch):
    config, name = plan_cluster(ClusterOptions()).config, "base-gateway-0"
    config.nodes[name] = replace(config.nodes[name], data_directory=str(tmp_path))
    monkeypatch.setattr("polaris_relay.gateway.replica.MAX_UNSKETCHED_EPOCHS", 0)
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        store.put_batch(create_batch())
        store.commit()
    results = []
    for is_current in (False, True, False):
        await (replica := BatchReplica(config, name)).open()
        replica._replicator.handle_tick, replica._replicator.is_current = lambda now: None, is_current
        results.append((await replica.process_events())[0].knows_old_epochs)
        await replica.close()
    assert results == [False, True, True]


@pytest.mark.parametrize("expired_name", ["main-gateway-0", "ca"])
async def test_gateway_with_an_expired_certificate_records_no_delivery(tmp_path, monkeypatch, expired_name):
    if expired_name == "ca":
        monkeypatch.setattr(authority, "AUTHORITY_VALIDITY", authority.CERTIFICATE_VALIDITY / 2)
    config, name = plan_cluster(ClusterOptions()).config, "main-gateway-0"
    config = replace(config, settings=replace(config.settings, credentials_directory=str(tmp_path / "keys")))
    config.nodes[name] = replace(config.nodes[name], data_directory=str(tmp_path))
    create_credentials(config)
    expiry_time = read_expiry_time(get_certificate_path(config, expired_name))
    await (replica := BatchReplica(config, name)).open()
    replica.is_ready, replicator, results = True, replica._replicator, []
    for offset_s in (-1, 1):
        replicator.set_serving, replicator.record_served_batches = Mock(), Mock()
        monkeypatch.setattr(time, "time", Mock(return_value=expiry_time + offset_s))
        await replica.process_events()
        results.append((*replicator.set_serving.call_args.args, replicator.record_served_batches.called))
    await replica.close()
    assert results == [(True, True), (False, False)]
