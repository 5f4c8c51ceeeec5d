"""A small `base` with a bucket keeps saving images during an ocean outage."""

import pytest

from polaris_relay.testbed.simulation.relay_process import RelayProcess
from tests.simulation import test_bucket_sites
from tests.simulation.test_repair import OCEAN_LINKS, cut_links
from tests.simulation.test_small_disks import FILE_SIZES, limit_capacity

create_bucket_cluster = test_bucket_sites.create_bucket_cluster


@pytest.mark.parametrize("is_uneven", [False, True])
def test_burst_passes_through_a_small_base_into_its_bucket(create_bucket_cluster, monkeypatch, is_uneven):
    """With `is_uneven`, the first file of every image arrives before the second file of any."""
    cluster, receive_chunk = create_bucket_cluster("base", retention_s=0.0), RelayProcess.receive_chunk
    cut_links(cluster, OCEAN_LINKS)
    limit_capacity(cluster, "base", 6_000_000)
    end_time = cluster.scheduler.now + 5.0

    def delay_second_file(relay, peer, chunk, *arguments):
        is_delayed = is_uneven and chunk.file.name == max(FILE_SIZES)
        delay_s = max(end_time - cluster.scheduler.now, 0.0) * is_delayed
        cluster.scheduler.call_later(
            delay_s, relay.create_callback(receive_chunk), relay, peer, chunk, *arguments
        )

    monkeypatch.setattr(RelayProcess, "receive_chunk", delay_second_file)
    submissions = [cluster.camera.create_submission(file_sizes=FILE_SIZES) for _ in range(16)]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
        cluster.scheduler.advance_clock(0.2 if is_uneven else 5.0)
    cluster.scheduler.advance_clock(120.0)
    assert [item.is_finished for item in submissions] == [True] * len(submissions)
