"""The deadline of a backlog that has to pass through a summit with space for one image."""

from polaris_relay.testbed.simulation.deadline import DEADLINE_S
from tests.expected_failures import parametrize_trigger
from tests.simulation.test_repair import cut_links
from tests.simulation.test_small_disks import FILE_SIZES, create_cluster, limit_capacity


@parametrize_trigger("image_count", 4, 40, "K650: each image waits for the eviction of the one before it")
def test_backlog_gets_its_batches_within_the_deadline(image_count):
    cluster = create_cluster()
    limit_capacity(cluster, "summit", int(1.5 * sum(FILE_SIZES.values())))
    cut_links(cluster, ["summit-base"])
    submissions = [cluster.camera.create_submission(file_sizes=FILE_SIZES) for _ in range(image_count)]
    for submission in submissions:
        cluster.camera.submit_until_finished(submission)
    cluster.scheduler.advance_clock(5.0)
    cut_links(cluster, [])
    cluster.scheduler.advance_clock(DEADLINE_S)
    assert {item.key.object_id for item in submissions} <= cluster.checker.published.keys()
