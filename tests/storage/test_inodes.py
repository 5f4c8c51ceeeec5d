"""A file system's inodes count like its bytes."""

import os
from types import SimpleNamespace

import pytest

from polaris_relay.deployment.doctor.host_checks import check_disk
from polaris_relay.deployment.doctor.results import Severity
from polaris_relay.storage.files.disk_space import DiskSpace
from polaris_relay.storage.space import EVICTION_SPACE_MULTIPLE, get_reserved_bytes

BLOCK_BYTES, BLOCK_COUNT = 4096, 250_000


@pytest.mark.parametrize(
    ("inode_count", "free_inode_count", "is_short"),
    [(1000, 900, False), (1000, 100, True), (1000, 0, True), (0, 0, False)],
    ids=["plenty", "few", "none", "no inode table"],
)
def test_lack_of_inodes_is_a_lack_of_space(tmp_path, monkeypatch, inode_count, free_inode_count, is_short):
    counts = (*[BLOCK_COUNT] * 3, inode_count, free_inode_count, free_inode_count)
    monkeypatch.setattr(
        os, "statvfs", lambda path: os.statvfs_result((BLOCK_BYTES, BLOCK_BYTES, *counts, 0, 255))
    )
    free_bytes, capacity_bytes = DiskSpace(tmp_path, None, lambda: 10_000).measure_usage()
    assert (free_bytes < EVICTION_SPACE_MULTIPLE * get_reserved_bytes(capacity_bytes)) == is_short
    config = SimpleNamespace(nodes={"relay": SimpleNamespace(data_directory=tmp_path, capacity_gb=None)})
    result = check_disk(config, "relay")
    assert (result.severity is Severity.WARNING and "inodes" in result.detail) == is_short
