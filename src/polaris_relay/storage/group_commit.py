"""Shares one sync among the threads that have changed the same file or directory."""

import errno
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager


class GroupCommit:
    """No timer delays a sync: a group is whatever has accumulated during the previous one."""

    def __init__(self) -> None:
        self._condition = threading.Condition(threading.Lock())
        self._started_count = 0
        self._finished_count = 0
        self._failure_count = 0

    @contextmanager
    def commit_changes(self, sync: Callable[[], None]) -> Iterator[None]:
        """Exit once the changes made in the context are durable, through this or another caller's `sync`.

        Raises OSError if any sync has failed since entry, because it may have dropped these changes too.
        """
        initial_failure_count = self._failure_count
        yield
        with self._condition:
            required_count = self._started_count + 1
            self._condition.wait_for(lambda: self._finished_count >= min(required_count, self._started_count))
            is_leader = self._finished_count < required_count
            self._started_count += is_leader
        if is_leader:
            self._run_sync(sync)
        if self._failure_count != initial_failure_count:
            raise OSError(errno.EIO, "a concurrent sync failed")

    def _run_sync(self, sync: Callable[[], None]) -> None:
        try:
            sync()
        except BaseException:
            self._failure_count += 1
            raise
        finally:
            with self._condition:
                self._finished_count += 1
                self._condition.notify_all()
