"""One lock per file name, which serializes the state changes of every version of that name.

The locks are members of one set, so a batch takes all of its locks in one step and cannot deadlock.
"""

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

from polaris_relay.model.identifiers import FileKey, ObjectKey

_Name = tuple[ObjectKey, str]


class FileLocks:
    def __init__(self) -> None:
        self.held_names: set[_Name] = set()
        self.mutex = threading.Lock()
        self.released = threading.Condition(self.mutex)
        self.notified = threading.Condition(self.mutex)

    def get_lock(self, file: FileKey) -> "FileLock":
        return FileLock(self, {(file.object_key, file.name)})

    def lock_files(self, files: Iterable[FileKey]) -> "FileLock":
        return FileLock(self, {(file.object_key, file.name) for file in files})


class FileLock:
    """A condition variable with spurious wake-ups. Not reentrant, and its holder waits for no other one."""

    __slots__ = ("_locks", "_names")

    def __init__(self, locks: FileLocks, names: set[_Name]) -> None:
        self._locks, self._names = locks, names

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *exception_details: object) -> None:
        self.release()

    def acquire(self, blocking: bool = True) -> bool:
        locks = self._locks
        with locks.mutex:
            while not locks.held_names.isdisjoint(self._names):
                if not blocking:
                    return False
                locks.released.wait()
            locks.held_names |= self._names
        return True

    def release(self) -> None:
        with self._locks.mutex:
            self._release_names()

    @contextmanager
    def release_temporarily(self) -> Iterator[None]:
        self.release()
        try:
            yield
        finally:
            self.acquire()

    def wait_for(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            with self._locks.mutex:
                self._release_names()
                self._locks.notified.wait()
            self.acquire()

    def notify_all(self) -> None:
        with self._locks.mutex:
            self._locks.notified.notify_all()

    def _release_names(self) -> None:
        self._locks.held_names -= self._names
        self._locks.released.notify_all()
