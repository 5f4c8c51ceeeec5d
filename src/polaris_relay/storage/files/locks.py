"""One lock per file name, which serializes the state changes of every version of that name."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

from polaris_relay.model.identifiers import FileKey, ObjectKey


class FileLock(threading.Condition):
    """Not reentrant. A thread that holds a FileLock never waits for another."""

    def __init__(self) -> None:
        super().__init__(threading.Lock())

    @contextmanager
    def release_temporarily(self) -> Iterator[None]:
        self.release()
        try:
            yield
        finally:
            self.acquire()


class FileLocks:
    def __init__(self) -> None:
        self._locks: WeakValueDictionary[tuple[ObjectKey, str], FileLock] = WeakValueDictionary()
        self._mutex = threading.Lock()

    def get_lock(self, file: FileKey) -> FileLock:
        key = (file.object_key, file.name)
        with self._mutex:
            return self._locks.get(key) or self._locks.setdefault(key, FileLock())
