"""Paths in a relay's data directory. User-supplied names appear only below the object directories."""

import functools
import os
from pathlib import Path

import msgspec
from blake3 import blake3

from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.durable import create_directory

MANIFESTS_PER_GROUP = 1000
_MAX_CACHED_PATHS = 1024
"""Creating a Path costs more than the system call that uses it."""


@functools.lru_cache(_MAX_CACHED_PATHS)
def _format_object_path(key: ObjectKey) -> str:
    # 4,096 shards keep ten years of images under 1,000 entries per directory.
    shard = blake3(key.object_id.encode()).hexdigest(2)[:3]
    return f"{key.kind}s/{shard}/{key.object_id}"


@functools.lru_cache(_MAX_CACHED_PATHS)
def _create_directory_path(root: Path, key: ObjectKey) -> Path:
    return root / _format_object_path(key)


@functools.lru_cache(_MAX_CACHED_PATHS)
def _create_file_path(root: Path, file: FileKey, is_alternate: bool) -> Path:
    if is_alternate:
        return root / f"alternates/{_format_object_path(file.object_key)}/{file.digest.hex()}/{file.name}"
    return _create_directory_path(root, file.object_key) / file.name


def _format_group_name(sequence: SequenceNumber) -> str:
    return f"{sequence.epoch:016x}-{sequence.counter // MANIFESTS_PER_GROUP}"


def format_partial_name(file: FileKey) -> str:
    return f"{blake3(msgspec.msgpack.encode(file)).hexdigest(16)}.v1"


def list_directory(directory: Path | str) -> set[str]:
    """Return the names in `directory`, which need not exist."""
    try:
        return set(os.listdir(directory))
    except FileNotFoundError:
        return set()


def create_file(path: Path | str) -> int:
    """Open a new file for writing, and return its descriptor. A missing directory is created durably."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    try:
        return os.open(path, flags, 0o666)
    except FileNotFoundError:
        create_directory(Path(path).parent)
        return os.open(path, flags, 0o666)


class StoreLayout:
    def __init__(self, root: Path) -> None:
        self.root = root = root.absolute()
        self._prefix = f"{root}/"
        self.partial_directory = root / "partial"
        self.manifest_directory = root / "manifests"
        self.quarantine_directory = root / "quarantine"
        self.catalog_path = root / "catalog.sqlite"
        self.catalog_marker_path = root / "catalog.current"

    def get_object_directory(self, key: ObjectKey) -> Path:
        return _create_directory_path(self.root, key)

    def format_object_directory(self, key: ObjectKey) -> str:
        """Like `get_object_directory`, without the cost of a Path."""
        return self._prefix + _format_object_path(key)

    def list_file_names(self, key: ObjectKey) -> set[str]:
        """Return the names of the object's files on disk, at primary and alternate paths."""
        alternates = f"{self._prefix}alternates/{_format_object_path(key)}"
        directories = [f"{alternates}/{digest}" for digest in list_directory(alternates)]
        return list_directory(self.format_object_directory(key)).union(*map(list_directory, directories))

    def get_file_path(self, file: FileKey, is_alternate: bool = False) -> Path:
        """Return the primary path of `file`, or the one used while other bytes occupy the primary path."""
        return _create_file_path(self.root, file, is_alternate)

    def get_partial_path(self, file: FileKey) -> Path:
        return self.partial_directory / format_partial_name(file)

    def get_manifest_path(self, sequence: SequenceNumber) -> Path:
        return self.manifest_directory / f"{_format_group_name(sequence)}/{sequence}.manifest"

    def format_manifest_table_path(self, sequence: SequenceNumber) -> str:
        return f"{self.manifest_directory}/{_format_group_name(sequence)}.table"
