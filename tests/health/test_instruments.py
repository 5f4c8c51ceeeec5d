"""Detector problems are judged for each instrument, whatever the others publish."""

import contextlib
import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polaris_relay.health.site_problems import find_batch_problems
from polaris_relay.ledger import recent_batches
from polaris_relay.ledger.recent_batches import RECENT_IMAGE_COUNT, RecentBatchSelector
from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import BatchOutcome, ProblemCount
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.storage.catalog import SqliteCatalog
from tests.health.test_model import create_status

SUCCESS = BatchOutcome(2, 2)
FAILURE = BatchOutcome(2, 0, (ProblemCount(DetectorStatus.FAILED, 2, "a", "cause"),), ("a", "b"))
LOSS = BatchOutcome(2, 1, (ProblemCount(DetectorStatus.FAILED, 1, "a", "cause"),), ("a",))


class HeaderStore:
    """The part of a BatchStore that the selector reads."""

    def __init__(self):
        self.sequences, self._headers, self._by_id = EMPTY_SEQUENCES, {}, {}

    def add_batch(self, instrument, outcome, image_id=None):
        index = len(self._headers)
        sequence, image_id = SequenceNumber(1, index), image_id or f"image-{index}"
        exposure = Exposure(index, instrument=instrument)
        summary = BatchSummary("", 1, "main", index, outcome=outcome, exposure=exposure)
        header = SimpleNamespace(sequence=sequence, image_id=image_id, readout_time=index, summary=summary)
        self._headers[sequence] = self._by_id[image_id] = header
        self.sequences = self.sequences.with_number(sequence)

    def list_headers(self, since, until, limit):
        return list(itertools.islice(reversed(self._headers.values()), limit))

    def get_listed_header(self, sequence):
        return self._headers[sequence]

    def find_sequence(self, image_id):
        return self._by_id[image_id].sequence if image_id in self._by_id else None

    def get_summary(self, image_id):
        return self._by_id[image_id].summary if image_id in self._by_id else None


@pytest.fixture
def catalog(tmp_path):
    with contextlib.closing(SqliteCatalog(tmp_path)) as catalog:
        yield catalog


def list_problems(selector):
    status = replace(create_status("main"), recent_batches=selector.get_summaries())
    status.unlisted_instrument_count = selector.unlisted_instrument_count
    return [(problem.kind, problem.subject) for problem in find_batch_problems(status)]


@pytest.mark.parametrize(
    ("outcome", "expected"),
    [
        (FAILURE, ("subtraction_failed", "newest image of north")),
        (LOSS, ("detectors_lost", "recent images of north")),
    ],
)
@pytest.mark.parametrize("is_repaired", [False, True])
def test_problem_outlasts_other_instruments_and_a_restart(catalog, outcome, expected, is_repaired):
    store = HeaderStore()
    selector = RecentBatchSelector(store, catalog)
    store.add_batch("north", outcome)
    for _ in range(3000):
        store.add_batch("south", SUCCESS)
        selector.handle_tick()
    assert list_problems(selector) == [expected]
    assert next(iter(selector.get_summaries())) == "image-3000"
    selector = RecentBatchSelector(store, catalog)
    assert list_problems(selector) == [expected]

    if is_repaired:
        store.add_batch("north", BatchOutcome(2, 2, completed_files=("a", "b")), "image-0+supp1")
    for _ in range(0 if is_repaired else RECENT_IMAGE_COUNT):
        store.add_batch("north", SUCCESS)
    assert list_problems(selector) == list_problems(RecentBatchSelector(store, catalog)) == []


def test_instruments_beyond_the_limit_are_counted(catalog, monkeypatch):
    monkeypatch.setattr(recent_batches, "MAX_LISTED_INSTRUMENTS", 1)
    store = HeaderStore()
    selector = RecentBatchSelector(store, catalog)
    for instrument in ("east", "north", *["south"] * RECENT_IMAGE_COUNT):
        store.add_batch(instrument, SUCCESS if instrument == "south" else FAILURE)
        selector.handle_tick()
    assert [subject for _, subject in list_problems(selector)] == [
        "newest image of east",
        "further instruments",
    ]
