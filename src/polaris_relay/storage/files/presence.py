"""Sorts the files of a query into held, absent and unknown, at the cost of one `stat` for each held file.

Queries repeat while a backlog drains, and the event loop waits for the interpreter lock while they run.
The unknown files take the full look-up, which locks a file and reconciles the index with the disk.

Invariant: stale knowledge can only make a file absent or unknown, never held.
"""

import contextlib
import os
import threading
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from cachetools import TTLCache

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.storage.files.file_index import FileIndex, IndexEntry
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.partial_store import PartialStore
from polaris_relay.storage.files.transit_cache import TransitCache

_MIN_FILES_PER_LISTING = 32
_MAX_ENTRIES_PER_LISTED_FILE = 32
"""Fewer files are looked up one by one if their directory has more entries than this for each of them."""
_MAX_CACHED_LISTINGS = 1024
_LISTING_TIMEOUT_S = 30.0
"""A file that another program adds to an object's directory is found within this time."""


class Presence(NamedTuple):
    held: set[FileKey]
    """Complete, unmodified and at their primary paths."""
    absent: set[FileKey]


class PresenceChecker:
    """Thread-safe. It takes no FileLock."""

    def __init__(
        self, layout: StoreLayout, index: FileIndex, partials: PartialStore, transit: TransitCache
    ) -> None:
        self._layout = layout
        self._index = index
        self._partials = partials
        self._transit = transit
        self._unindexed_names: TTLCache[tuple[ObjectKey, int], set[str]] = TTLCache(
            _MAX_CACHED_LISTINGS, _LISTING_TIMEOUT_S
        )
        self._mutex = threading.Lock()
        """Also keeps all but one checking thread out of the competition for the interpreter lock."""

    def check_files(self, files: Iterable[FileKey]) -> Presence:
        presence = Presence(set(), set())
        files_by_object = defaultdict(list)
        # The order follows a file's states, so a concurrent installation cannot hide it.
        for file in files:
            if not (self._transit.get_partial(file) or self._partials.may_exist(file)):
                files_by_object[file.object_key].append(file)
        with contextlib.suppress(RetryableError):  # The full look-up reports each error.
            entries_by_object = self._index.copy_entries(files_by_object)
            with self._mutex:
                for key, entries in entries_by_object.items():
                    with contextlib.suppress(OSError):
                        self._compare_entries(key, files_by_object[key], entries, presence)
        return presence

    def _compare_entries(
        self, key: ObjectKey, files: list[FileKey], entries: dict[str, IndexEntry], presence: Presence
    ) -> None:
        directory, unindexed_files = self._layout.format_object_directory(key), []
        for file in files:
            if (entry := entries.get(file.name)) is None:
                unindexed_files.append(file)
            elif (entry.digest, entry.size) == (file.digest, file.size):
                status = os.stat(f"{directory}/{file.name}")
                if (status.st_size, status.st_mtime_ns) == (entry.size, entry.mtime_ns):
                    presence.held.add(file)
        if not unindexed_files:
            return
        cache_key = (key, self._index.rebuild_count)
        names = self._unindexed_names.get(cache_key)
        is_directory_small = len(entries) < _MAX_ENTRIES_PER_LISTED_FILE * len(unindexed_files)
        if names is None and (is_directory_small or len(unindexed_files) >= _MIN_FILES_PER_LISTING):
            names = self._unindexed_names[cache_key] = self._layout.list_file_names(key) - entries.keys()
        if names is not None:
            names = names | {entry.name for entry in entries.values() if entry.is_alternate}
            presence.absent.update(file for file in unindexed_files if file.name not in names)
