"""K795: a query's alerts, withdrawals and repairs are those of its snapshot, whatever is stored later."""

import contextlib

import pytest
from msgspec.structs import replace

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.history_values import AlertPositions
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.state import StoreSnapshot
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.search.alert_query import parse_alert_query
from polaris_relay.search.histories import HistoryFinder
from polaris_relay.search.image_listing import _HeaderView
from polaris_relay.search.index import MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.search.light_curves import LightCurveSearch, parse_light_curve_query
from polaris_relay.search.results import ResultSet
from polaris_relay.search.scan import AlertScanner
from polaris_relay.search.sources import SourceReader
from polaris_relay.search.tables import DecodedBatch, TableColumns, create_table
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch

ORIGINAL = create_random_batch("E", 3, 1, 1)
REPLACEMENT = replace(ORIGINAL, image_id="E+supp1", withdrawal=Withdrawal(("E",), "bad"))
OTHER_COUNT = MIN_BATCHES_PER_FILE - 2


@pytest.fixture(params=["unindexed", "indexed"])
def snapshots(request, tmp_path):
    """The reader, and snapshots before and after a supersession. Each follows a query of the other."""
    others = [create_random_batch(f"other-{index}", 0, 1, 1) for index in range(OTHER_COUNT)]
    index, sequences = AlertIndex(tmp_path), []
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        for counter, batch in enumerate([*others, ORIGINAL, REPLACEMENT]):
            store.put_batch(create_committed_batch(batch, SequenceNumber(1, counter), 5))
            store.commit()
            sequences.append(store.durable)
        if request.param == "indexed":
            assert index.update_files(store.durable) and index.files
        yield SourceReader(tmp_path, index), [("E+supp1", sequences[-1]), ("E", sequences[-2])] * 2


def test_search_has_one_batch_of_the_exposure(snapshots):
    sources, cases = snapshots
    for expected_id, stored in cases:
        query, results = parse_alert_query({"filter": "", "format": "json"}), ResultSet(None, False, set())
        run_steps(AlertScanner(sources).find_alerts(query, None, None, stored, results))
        assert results.join_tables()["imageId"].to_pylist() == [expected_id] * 3


def test_light_curve_has_the_detection_of_the_standing_batch(snapshots):
    (sources, cases), alert = snapshots, list_alerts(ORIGINAL)[0]
    position = {"ra": str(alert.ra), "dec": str(alert.dec), "radius_arcsec": "1"}
    for expected_id, stored in cases:
        search = LightCurveSearch(sources, parse_light_curve_query(position, BatchSelection()))
        (point,), _ = run_steps(search.find_points(stored))
        assert point.alert_id.partition(":")[0] == expected_id


def test_history_counts_one_alert_of_the_exposure(snapshots):
    sources, cases = snapshots
    table = create_table([DecodedBatch(create_committed_batch(ORIGINAL, SequenceNumber(2, 0), 9))])[:3]
    columns = TableColumns(3, table.column_names, lambda name: table[name].combine_chunks())
    for _, stored in cases:
        arguments = stored, BatchSelection(), 0.0, AlertPositions.from_columns(columns), 9.0, 0
        assert run_steps(HistoryFinder(sources).find_history(*arguments))[0].tolist() == [1, 1, 1]


def test_listing_has_a_replacement_exactly_if_the_original_is_withdrawn(snapshots):
    sources, cases = snapshots
    for expected_id, stored in cases:
        withdrawn = run_steps(sources.withdrawals.read_withdrawals(stored))
        view = _HeaderView(sources.directory, StoreSnapshot(stored, [], 0, 0, True), withdrawn)
        image_ids = [header.image_id for header in view.list_headers(0, 10, len(stored))]
        assert len(image_ids) == len(stored)
        assert [item for item in image_ids if item[0] == "E" and item not in withdrawn] == [expected_id]
