import errno
import os
import threading
import time
import tracemalloc
from unittest import mock

import pytest

from polaris_relay.runtime import digest_log, durable
from polaris_relay.runtime.digest_log import FileDigestLog

HEADER_BYTES, DIGEST_BYTES = 24, 8


@pytest.fixture
def path(tmp_path):
    """A log with the keys "a" and "b"."""
    path = tmp_path / "membership" / "ledger.votes-0"
    log = FileDigestLog(path)
    assert log.add_keys(["a"]) and log.add_keys(["b"])
    return path


def wait_for_index(log):
    while not log.poll_index():
        time.sleep(0.001)
    return log


def load_log(path):
    return wait_for_index(FileDigestLog(path))


def load_keys(path):
    return "".join(filter(load_log(path).__contains__, "abcd"))


def test_keys_survive_restarts_and_are_stored_once(path):
    content, log = path.read_bytes(), FileDigestLog(path)
    assert log.add_keys(["a", "b"]) and path.read_bytes() == content
    assert log.add_keys(["b", "c"])
    assert load_keys(path) == "abc"


@pytest.mark.parametrize("max_indexed_bytes", [0, digest_log.MAX_INDEXED_BYTES])
def test_any_corrupt_byte_or_truncation_discards_the_whole_log(path, monkeypatch, max_indexed_bytes):
    monkeypatch.setattr(digest_log, "MAX_INDEXED_BYTES", max_indexed_bytes)
    content = path.read_bytes()
    for offset in range(HEADER_BYTES + 2 * DIGEST_BYTES):
        for suffix in (b"", bytes([content[offset] ^ 1]) + content[offset + 1 :]):
            path.write_bytes(content[:offset] + suffix)
            assert load_keys(path) == ""
    assert load_log(path).add_keys(["c"])
    assert load_keys(path) == "c"


def test_log_of_another_generation_is_discarded(path):
    assert load_keys(path.rename(path.with_suffix(".votes-1"))) == ""


def test_torn_append_is_ignored(path):
    with path.open("r+b") as stream:
        stream.seek(HEADER_BYTES + 2 * DIGEST_BYTES)
        stream.write(b"\xff" * 13)
    assert FileDigestLog(path).add_keys(["c"])
    assert load_keys(path) == "abc"


@pytest.mark.parametrize("successful_sync_count", [0, 1])
def test_failed_sync_confirms_no_key(path, monkeypatch, successful_sync_count):
    log, successes = FileDigestLog(path), iter([True] * successful_sync_count)

    def sync_file(descriptor):
        if not next(successes, False):
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch:
        patch.setattr(durable, "sync_file", sync_file)
        assert not log.add_keys(["c"]) and not log.add_keys(["c"])
        assert "c" not in log and str(path) in log.write_error
    assert log.add_keys(["d"]) and log.write_error is None
    assert load_keys(path) == "abd"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_append_repairs_a_file_that_was_deleted_or_rolled_back_while_open(path, is_deleted):
    backup, log = path.read_bytes(), FileDigestLog(path)
    assert log.add_keys(["c"])
    path.unlink()
    if not is_deleted:
        path.write_bytes(backup)
    assert log.add_keys(["d"])
    assert load_keys(path) == "abcd"


@pytest.mark.skipif(not hasattr(os, "posix_fallocate"), reason="the platform cannot preallocate")
def test_space_for_thirty_thousand_keys_is_preallocated(path):
    assert path.stat().st_blocks * 512 >= 30_000 * DIGEST_BYTES


def test_year_of_images_needs_about_eight_bytes_each(path):
    keys = [f"standby/image-{index}" for index in range(365_000)]
    assert FileDigestLog(path).add_keys(keys)
    tracemalloc.start()
    log = load_log(path)
    memory_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert max(memory_bytes, path.stat().st_size) < 10 * len(keys)
    assert all(key in log and f"{key}x" not in log for key in keys[::100])


def test_log_distinguishes_the_keys_that_it_had_when_it_was_opened(path):
    assert FileDigestLog(path).add_keys(["old"])
    log, new_keys = FileDigestLog(path), [f"new-{index}" for index in range(20_000)]
    assert log.add_keys(new_keys)
    assert log.had_key_when_opened("old") and not any(map(log.had_key_when_opened, new_keys))


@pytest.fixture
def unindexed_log(path, monkeypatch):
    monkeypatch.setattr(digest_log, "MAX_INDEXED_BYTES", 80)
    log = FileDigestLog(path)
    assert log.add_keys(f"old-{index}" for index in range(11))
    log.limit_index()
    return log


def test_limited_index_forgets_keys_only_in_memory(path, unindexed_log):
    assert "old-0" not in unindexed_log and unindexed_log.had_key_when_opened("any")
    assert unindexed_log.add_keys(["new"]) and "new" in unindexed_log
    assert all(key in load_log(path) for key in ("old-0", "old-10", "new"))


def test_unindexed_log_keeps_its_keys_after_a_failed_append(path, unindexed_log):
    with mock.patch.object(durable, "sync_file", side_effect=[None, OSError(errno.EIO, "injected")]):
        assert not unindexed_log.add_keys(["failed"])
    assert unindexed_log.add_keys(["new"]) and unindexed_log.loss_count == 0
    assert [key in load_log(path) for key in ("old-0", "failed", "new")] == [True, False, True]


@pytest.mark.parametrize("is_deleted", [True, False])
def test_unindexed_log_reports_the_loss_of_its_file(path, unindexed_log, is_deleted):
    snapshot = path.read_bytes()
    assert unindexed_log.add_keys(["later"])
    path.unlink() if is_deleted else path.write_bytes(snapshot)
    assert unindexed_log.add_keys(["later", "new"]) and unindexed_log.loss_count == 1
    assert [key in load_log(path) for key in ("old-0", "later", "new")] == [False, True, True]


@pytest.fixture
def may_read(monkeypatch):
    """Every log counts as large, and its thread reads nothing until this event is set."""
    event, read_buckets = threading.Event(), digest_log._read_buckets
    monkeypatch.setattr(digest_log, "MAX_INDEXED_BYTES", 0)
    monkeypatch.setattr(digest_log, "_read_buckets", lambda *items: event.wait() and read_buckets(*items))
    return event


def test_large_log_accepts_keys_before_it_has_been_read(path, may_read):
    """K526."""
    log = FileDigestLog(path)
    assert log.add_keys(["c"]) and not log.poll_index() and log.had_key_when_opened("d")
    may_read.set()
    wait_for_index(log)
    assert list(map(log.had_key_when_opened, "abcd")) == [True, True, False, False]
    assert [key in log for key in "abcd"] == [True, True, True, False]
    assert load_keys(path) == "abc"


def test_append_does_not_validate_a_corrupt_log_that_has_not_been_read(path, may_read):
    content = bytearray(path.read_bytes())
    content[HEADER_BYTES] ^= 1
    path.write_bytes(content)
    log = FileDigestLog(path)
    assert log.add_keys(["c"])
    may_read.set()
    assert load_keys(path) == ""
    assert wait_for_index(log).loss_count == 1 and log.had_key_when_opened("d") and "b" not in log
    assert log.add_keys(["d"]) and load_keys(path) == "d"
