"""Measures the files that a rebuilt catalog does not list yet, so that they count against the capacity.

Each shard is measured again until it has no such file. That corrects the effect of a concurrent change.
"""

import contextlib
import os
import threading
import time
from pathlib import Path

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.storage.files.file_index import FileIndex
from polaris_relay.storage.files.layout import StoreLayout, list_directory

_MAX_SAMPLE_COUNT = 64

_Shard = tuple[ObjectKind, Path]
"""The kind of its objects, and the directory of their primary paths."""


class UnindexedFiles:
    """Thread-safe, except that only one thread may call `measure_shards`."""

    def __init__(self, layout: StoreLayout, index: FileIndex) -> None:
        self.total_bytes = 0
        self._layout = layout
        self._index = index
        self._sizes: dict[_Shard, int] = {}
        """The size of the unindexed files of each shard that has any."""
        self._unmeasured_shards: set[_Shard] = set()
        self._rebuild_count: int | None = None
        self.samples: list[FileKey] = []
        """Some unindexed files at primary paths, with zeros for their digests. The caller clears it."""
        self._mutex = threading.Lock()

    def record_adoption(self, file: FileKey) -> None:
        shard = file.object_key.kind, self._layout.get_object_directory(file.object_key).parent
        with self._mutex:
            self._set_size(shard, max(self._sizes.get(shard, 0) - file.size, 0))

    def measure_shards(self, duration_s: float) -> None:
        """Continue the current pass, or start the next one, for about `duration_s`."""
        if not self._index.summary.may_have_unindexed_files:
            return
        deadline, rebuild_count = time.monotonic() + duration_s, self._index.rebuild_count
        if rebuild_count != self._rebuild_count:
            self._unmeasured_shards |= self._list_shards()
            self._rebuild_count = rebuild_count
        elif not self._unmeasured_shards:
            with self._mutex:
                self._unmeasured_shards = set(self._sizes)
        while self._unmeasured_shards:
            shard = self._unmeasured_shards.pop()
            previous_size = self._sizes.get(shard)
            size = self._measure_shard(*shard)
            with self._mutex:
                if self._sizes.get(shard) == previous_size:  # Otherwise an adoption has outdated `size`.
                    self._set_size(shard, size)
            if time.monotonic() >= deadline:
                break
        if not self._unmeasured_shards and not self.total_bytes:
            self._index.record_all_files_indexed(rebuild_count)

    def _set_size(self, shard: _Shard, size: int) -> None:
        self.total_bytes += size - self._sizes.pop(shard, 0)
        if size:
            self._sizes[shard] = size

    def _list_shards(self) -> set[_Shard]:
        shards = set()
        for kind in ObjectKind:
            directory = self._layout.root / f"{kind}s"
            for parent in (directory, self._get_alternate_directory(directory)):
                with contextlib.suppress(OSError):
                    shards |= {(kind, directory / name) for name in list_directory(parent)}
        return shards

    def _get_alternate_directory(self, directory: Path) -> Path:
        return self._layout.root / "alternates" / directory.relative_to(self._layout.root)

    def _measure_shard(self, kind: ObjectKind, shard: Path) -> int:
        """A path that cannot be read, or that is not an object's, counts as empty."""
        size = 0
        for parent in (shard, self._get_alternate_directory(shard)):
            with contextlib.suppress(OSError):
                for object_id in list_directory(parent):
                    with contextlib.suppress(OSError, InvalidInputError):
                        size += self._measure_object(ObjectKey(kind, object_id), f"{parent}/{object_id}")
        return size

    def _measure_object(self, key: ObjectKey, directory: str) -> int:
        """The key of an index entry is its file's path below `directory`."""
        paths = [f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names]
        entries = self._index.copy_entries([key])[key]
        names = (path[len(directory) + 1 :] for path in paths)
        sizes = {name: os.stat(f"{directory}/{name}").st_size for name in names if name not in entries}
        if len(self.samples) < _MAX_SAMPLE_COUNT and directory == self._layout.format_object_directory(key):
            with contextlib.suppress(InvalidInputError):
                self.samples += [FileKey(key, name, size, bytes(32)) for name, size in sizes.items()]
        return sum(sizes.values())
