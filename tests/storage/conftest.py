import pytest

from polaris_relay.storage import file_store
from polaris_relay.storage.file_store import FileStore


@pytest.fixture
async def open_store(tmp_path, monkeypatch):
    """Returns a function that opens a FileStore, after closing the previous one."""
    monkeypatch.setattr(file_store, "MAINTENANCE_INTERVAL_S", 0.02)
    stores = []

    async def reopen_store(directory=tmp_path, capacity_bytes=None):
        if stores:
            await stores.pop().close()
        stores.append(await FileStore.open(directory, capacity_bytes))
        return stores[0]

    yield reopen_store
    for store in stores:
        await store.close()
