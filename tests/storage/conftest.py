import asyncio
import threading

import pytest

from polaris_relay.storage import file_store
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.thread_pools import ThreadPools


@pytest.fixture
async def open_store(tmp_path, monkeypatch):
    """Returns a function that opens a FileStore, after closing the previous one."""
    monkeypatch.setattr(file_store, "MAINTENANCE_INTERVAL_S", 0.02)
    stores = []

    async def reopen_store(directory=tmp_path, capacity_bytes=None, worker_count=0, **options):
        if stores:
            await stores.pop().close()
        stores.append(await FileStore.open(directory, capacity_bytes, worker_count, **options))
        return stores[0]

    yield reopen_store
    for store in stores:
        await store.close()


class CallRecorder(list):
    """The (function name, arguments) of each call to a store, in the order in which the calls start."""

    def __init__(self):
        self.may_run = threading.Event()
        self.may_run.set()

    async def gather_queued(self, *coroutines):
        """Like `asyncio.gather`, but no call finishes before every coroutine has submitted its call."""
        self.may_run.clear()
        results = asyncio.gather(*coroutines)
        await asyncio.sleep(0)
        self.may_run.set()
        return await results


@pytest.fixture
def started_calls(monkeypatch):
    calls, start_call, run_call = CallRecorder(), ThreadPools._start_call, ThreadPools._run_call

    def record_call(pools, pool, call):
        calls.append((call.function.__name__, call.arguments))
        start_call(pools, pool, call)

    def run_call_when_allowed(pools, call):
        calls.may_run.wait()
        return run_call(pools, call)

    monkeypatch.setattr(ThreadPools, "_start_call", record_call)
    monkeypatch.setattr(ThreadPools, "_run_call", run_call_when_allowed)
    return calls
