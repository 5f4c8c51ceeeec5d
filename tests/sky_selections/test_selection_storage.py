from unittest.mock import Mock

import pytest

from polaris_relay.gateway.sky_selections import files
from polaris_relay.model.errors import LimitExceededError, StorageFullError
from polaris_relay.model.tokens import DEFAULT_MAX_STREAMS, TokenClaims

ALICE, BOB = (TokenClaims(letter * 16, letter, 2**40, DEFAULT_MAX_STREAMS, 50, False) for letter in "ab")


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """Each token has room for two files."""
    monkeypatch.setattr(files, "QUOTA_BYTES_PER_STREAM", files.MIN_CHARGED_BYTES // 8)
    return files.SelectionDirectory(tmp_path)


def store_file(directory, claims, name):
    file = directory.create_file(claims)
    try:
        file.append_segment(name.encode())
        directory.commit_file(claims, file, name)
    finally:
        file.close()


def list_names(tmp_path):
    return sorted(path.name for path in tmp_path.glob("*/*"))


def test_quota_evicts_only_unused_files_of_the_token(directory, tmp_path):
    for claims, name in ((BOB, "bob"), (ALICE, "first")):
        store_file(directory, claims, name)
    first = directory.map_segments(ALICE, "first")
    for name in ("second", "third"):
        store_file(directory, ALICE, name)
    assert list_names(tmp_path) == ["bob", "first", "third"]
    third = directory.map_segments(ALICE, "third")
    with pytest.raises(LimitExceededError, match="quota"):
        store_file(directory, ALICE, "fourth")
    store_file(directory, ALICE, "third")
    assert (first, third) == ([b"first"], [b"third"])
    del first
    store_file(directory, ALICE, "fourth")
    assert list_names(tmp_path) == ["bob", "fourth", "third"]
    assert directory.map_segments(BOB, "third") is None


def test_all_tokens_together_keep_to_a_share_of_the_disk(directory, tmp_path, monkeypatch):
    monkeypatch.setattr(files, "_SWEEP_INTERVAL_BYTES", 0)
    monkeypatch.setattr(files.shutil, "disk_usage", lambda path: Mock(total=15 * files.MIN_CHARGED_BYTES))
    store_file(directory, ALICE, "alice")
    segments = directory.map_segments(ALICE, "alice")
    with pytest.raises(StorageFullError):
        store_file(directory, BOB, "bob")
    del segments
    store_file(directory, BOB, "bob")
    assert list_names(tmp_path) == ["bob"]


@pytest.mark.parametrize(
    "corrupt", [lambda data: b"", lambda data: data[:-1], lambda data: b"\x01" + data[1:]]
)
def test_corrupt_file_is_deleted(directory, tmp_path, corrupt):
    store_file(directory, ALICE, "list")
    (path,) = tmp_path.glob("*/*")
    path.write_bytes(corrupt(path.read_bytes()))
    assert directory.map_segments(ALICE, "list") is None
    assert not path.exists()
