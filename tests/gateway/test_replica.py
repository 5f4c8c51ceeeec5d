from msgspec.structs import replace

from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.gateway_batches import create_committed_batch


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
