"""K876: only the watcher that has taken over a dead one's journal ends its record."""

import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.watchers import WatcherHeartbeat
from polaris_relay.node import watcher_api
from tests.expected_failures import parametrize_trigger


async def send_heartbeat(api, directory, journal_id):
    body = msgspec.json.encode(WatcherHeartbeat("camera", directory, journal_id=journal_id))
    await api._record_heartbeat(Mock(content_length=len(body), read=AsyncMock(return_value=body)))


@pytest.mark.parametrize("is_ledger_restarted", [False, True])
async def test_dead_watcher_stays_down_when_another_changes_its_directory(
    tmp_path, monkeypatch, is_ledger_restarted
):
    config, clock = Mock(settings=Mock(link_timeout_s=2.0)), Mock(return_value=0.0)
    monkeypatch.setattr(watcher_api, "time", Mock(monotonic=clock))
    api = watcher_api.WatcherApi(config, tmp_path)
    await send_heartbeat(api, "/north", "north")
    await send_heartbeat(api, "/south-1", "south")
    if is_ledger_restarted:
        api = watcher_api.WatcherApi(config, tmp_path)
    clock.return_value = 60.0
    await send_heartbeat(api, "/south-2", "south")
    assert await api.update_states() == {"camera:/north": False, "camera:/south-2": True}


@parametrize_trigger("watcher_count", 2, 3, "K973: a ledger refuses the watchers above its limit")
async def test_each_watcher_is_recorded(tmp_path, monkeypatch, watcher_count):
    monkeypatch.setattr(watcher_api, "_MAX_WATCHER_COUNT", 2)
    api = watcher_api.WatcherApi(Mock(settings=Mock(link_timeout_s=2.0)), tmp_path)
    for index in range(watcher_count):
        with contextlib.suppress(InvalidInputError):
            await send_heartbeat(api, f"/{index}", str(index))
    assert len(await api.update_states()) == watcher_count
