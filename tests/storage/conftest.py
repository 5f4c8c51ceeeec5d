import socket
import threading

import pytest

from polaris_relay.storage import file_store
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.process import client
from polaris_relay.storage.process.server import serve_store


@pytest.fixture
async def open_store(tmp_path, monkeypatch):
    """Returns a function that opens a FileStore, after closing the previous one.

    The server runs in this process, so that a test can patch its system calls and constants.
    """
    monkeypatch.setattr(file_store, "MAINTENANCE_INTERVAL_S", 0.02)
    stores = []

    async def reopen_store(directory=tmp_path, capacity_bytes=None):
        if stores:
            await stores.pop().close()
        control, server_end = socket.socketpair()
        threading.Thread(target=serve_store, args=(server_end,), daemon=True).start()
        stores.append(await FileStore.open(control, directory, capacity_bytes))
        return stores[0]

    yield reopen_store
    for store in stores:
        await store.close()


@pytest.fixture
def started_calls(monkeypatch):
    """The (method name, arguments) of each call to a store, in the order in which the calls start."""
    calls, encode_message = [], client.encode_message

    def record_call(message, memory):
        calls.append(message)
        return encode_message(message, memory)

    monkeypatch.setattr(client, "encode_message", record_call)
    return calls
