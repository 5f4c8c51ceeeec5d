import contextlib

import pytest

from polaris_relay.ledger.ingest.space_grants import (
    REPORT_DELAY_S,
    REQUEST_TIMEOUT_S,
    SpaceGrants,
    SpaceRequest,
)
from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

FILE_COUNT, FILE_BYTES = 10, 100
IMAGE_BYTES = FILE_COUNT * FILE_BYTES


class Summit:
    def __init__(self):
        self.missing_counts = {}
        self.stored_file_bytes = FILE_BYTES
        self.grants = SpaceGrants(
            self.count_missing, lambda key: (FILE_COUNT - self.count_missing(key)) * self.stored_file_bytes
        )

    def count_missing(self, key):
        return self.missing_counts[int(key.object_id)]

    def list_granted(self, indexes, free_bytes, now=0.0, *, is_fresh=False, total_bytes=IMAGE_BYTES):
        granted = []
        for index in self.missing_counts:
            self.grants.record_change(ObjectKey(ObjectKind.IMAGE, str(index)))
        for index in indexes:
            key, missing_count = (
                ObjectKey(ObjectKind.IMAGE, str(index)),
                self.missing_counts.get(index, FILE_COUNT),
            )
            self.missing_counts[index] = missing_count
            with contextlib.suppress(StorageFullError):
                request = SpaceRequest(key, FILE_COUNT, missing_count, total_bytes, is_fresh, index)
                self.grants.request_grant(request, [free_bytes], now)
                granted.append(index)
        return granted


@pytest.fixture
def summit():
    return Summit()


@pytest.mark.parametrize(("free_bytes", "expected"), [(0, [0]), (1500, [0]), (3500, [0, 1, 2])])
def test_only_whole_images_get_space_and_one_always_does(summit, free_bytes, expected):
    assert summit.list_granted(range(5), free_bytes) == expected


def test_request_without_a_size_counts_as_the_latest_known_size(summit):
    summit.grants.record_file_size(FILE_BYTES)
    assert summit.list_granted(range(5), 2500, total_bytes=None) == [0, 1]


def test_stored_files_count_until_the_relays_have_reported_them(summit):
    assert summit.list_granted(range(3), 2500) == [0, 1]
    summit.missing_counts[0] = 0
    assert summit.list_granted([2], 2500, now=0.1) == []
    assert summit.list_granted([2], 2500, now=0.2 + REPORT_DELAY_S) == [2]


def test_image_whose_small_files_came_first_keeps_the_space_of_its_large_ones(summit):
    summit.stored_file_bytes, summit.missing_counts[0] = 1, 1
    assert summit.list_granted(range(2), 1900) == [0]


def test_partial_image_precedes_a_fresh_one_which_precedes_the_backlog(summit):
    summit.missing_counts[2] = 1
    assert summit.list_granted(range(3), 0) + summit.list_granted([3], 0, is_fresh=True) == [0]
    summit.missing_counts[0] = 0
    assert summit.list_granted([1], 0) + summit.list_granted([3], 0, is_fresh=True) == []
    assert summit.list_granted([2], 0) == [2]
    summit.missing_counts[2] = 0
    assert summit.list_granted([1], 0) + summit.list_granted([3], 0, is_fresh=True) == [3]


@pytest.mark.parametrize(("free_bytes", "expected"), [(0, [0]), (500, [1])])
def test_grant_ends_only_if_its_camera_leaves_free_space_unused(summit, free_bytes, expected):
    assert summit.list_granted([0, 1], free_bytes) == [0]
    assert summit.list_granted([1], free_bytes, now=REQUEST_TIMEOUT_S) == []
    assert summit.list_granted([0, 1], free_bytes, now=REQUEST_TIMEOUT_S + 1) == expected


def test_image_whose_files_fit_no_relay_does_not_block_smaller_ones(summit):
    assert summit.list_granted([0], 5000, total_bytes=10**12) + summit.list_granted([1], 5000) == [0]
    assert summit.list_granted([1], 5000, now=REQUEST_TIMEOUT_S) == []
    assert summit.list_granted([1], 5000, now=REQUEST_TIMEOUT_S + 1) == [1]


def test_object_whose_grant_ended_unused_waits_for_space_only_after_a_refusal(summit):
    key, now = ObjectKey(ObjectKind.IMAGE, "0"), REQUEST_TIMEOUT_S + 1
    assert summit.list_granted([0], 1500) == [0]
    assert summit.list_granted([1], 1500, now) == [1]
    assert not summit.grants.is_waiting(key, now)
    assert summit.list_granted([0], 1500, now + 1) == []
    assert summit.grants.is_waiting(key, now + 1)


@pytest.mark.parametrize("free_bytes", [10**9, 10 * IMAGE_BYTES], ids=["granted", "queued"])
def test_request_and_estimate_examine_only_the_objects_that_have_changed(free_bytes):
    examined_keys = []
    grants = SpaceGrants(lambda key: examined_keys.append(key) or FILE_COUNT, lambda key: 0)
    for index in range(1000):
        key = ObjectKey(ObjectKind.IMAGE, str(index))
        with contextlib.suppress(StorageFullError):
            request = SpaceRequest(key, FILE_COUNT, FILE_COUNT, IMAGE_BYTES, True, index)
            grants.request_grant(request, [free_bytes], index / 1000)
        assert grants.estimate_upload_bytes(index / 1000) == (index + 1) * IMAGE_BYTES
    assert len(examined_keys) == 1000


def test_image_whose_last_file_exceeds_the_free_space_keeps_its_grant_until_the_eviction(summit):
    """K595: a file of the mean size fits, but neither the missing file nor another whole image does."""
    summit.stored_file_bytes, summit.missing_counts[0] = 50, 1
    for now in range(30):
        assert summit.list_granted([0, 1], 500, now) == [0]
    assert summit.list_granted([1, 0], 1500, now=30) == [0]
