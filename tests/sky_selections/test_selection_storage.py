import contextlib
import errno
import itertools
from unittest.mock import Mock

import pytest

from polaris_relay.gateway.sky_selections import files
from polaris_relay.model.errors import LimitExceededError, StorageFullError
from polaris_relay.security.tokens import DEFAULT_MAX_STREAMS, TokenClaims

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


@pytest.mark.parametrize("accepted_count", range(3))
def test_upload_continues_in_memory_when_the_disk_fills(directory, tmp_path, monkeypatch, accepted_count):
    write_bytes, write_counts = files.PartialSelection._write_bytes, itertools.count()

    def write_until_full(file, data):
        if file.path.is_relative_to(tmp_path) and next(write_counts) >= accepted_count:
            write_bytes(file, data[:3])
            raise OSError(errno.ENOSPC, "no space")
        write_bytes(file, data)

    monkeypatch.setattr(files.PartialSelection, "_write_bytes", write_until_full)
    memory = files.MemoryDirectory(tmp_path)
    with contextlib.closing(files.SelectionWriter(ALICE, directory, memory)) as writer:
        for segment in (b"first", b"second"):
            writer.append_segment(segment)
        writer.commit_file("list")
    assert files.MemoryDirectory(tmp_path).map_segments(ALICE, "list") == [b"first", b"second"]
    memory.delete_files()
    assert (memory.map_segments(ALICE, "list"), list_names(tmp_path)) == (None, [])
