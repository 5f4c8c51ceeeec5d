"""One lock per file name, which serializes the state changes of every version of that name."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from weakref import WeakValueDictionary

from polaris_relay.model.identifiers import FileKey, ObjectKey


class FileLock(threading.Condition):
    """Not reentrant. A thread that holds a FileLock waits for another only in `FileLocks.lock_files`."""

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

    @contextmanager
    def lock_files(self, files: Iterable[FileKey]) -> Iterator[None]:
        """Hold the locks of `files`. Every caller acquires them in the same order, so none deadlocks."""
        with ExitStack() as locks:
            for _, file in sorted({(file.object_key, file.name): file for file in files}.items()):
                locks.enter_context(self.get_lock(file))
            yield
