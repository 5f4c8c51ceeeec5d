"""K801: a history is incomplete while the summit waits for the files of an earlier image."""

import pytest

from polaris_relay.ledger.listing_completeness import has_summit_inventory, list_pending_exposures
from polaris_relay.testbed.simulation.cluster import MAIN
from tests.simulation.test_sealing import FILE_SIZES, create_cluster, upload_once, wait_until_saved


def list_pending_times(cluster):
    core = cluster.ledgers[MAIN].machine
    stored = core.batches.sequences
    cluster.wait_until(lambda: has_summit_inventory(core, stored), "the summit's inventory", 2.0)
    return [exposure.readout_time for exposure in list_pending_exposures(core, stored, stored)]


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_unsealed_image_is_pending_until_it_has_its_batch(ledger_count):
    cluster = create_cluster(ledger_count, deadline_s=180.0)
    earlier = upload_once(cluster, stalled=["D3.fits"])
    later = upload_once(cluster)
    batches = cluster.ledgers[MAIN].machine.batches
    cluster.wait_until(lambda: batches.find_sequence(later.key.object_id), "the later batch")
    (pending_time,) = list_pending_times(cluster)
    assert pending_time < batches.find_header(later.key.object_id).readout_time
    upload_once(cluster, earlier)
    wait_until_saved(cluster, earlier)
    cluster.wait_until(lambda: batches.find_sequence(earlier.key.object_id), "the earlier batch")
    assert list_pending_times(cluster) == []


def test_declaration_without_any_file_is_pending_only_for_the_seal_timeout():
    cluster = create_cluster(seal_timeout_s=10.0)
    upload_once(cluster, stalled=FILE_SIZES)
    cluster.scheduler.advance_clock(3.0)
    assert len(list_pending_times(cluster)) == 1
    cluster.scheduler.advance_clock(10.0)
    assert list_pending_times(cluster) == []
