"""A relay that is stopping passes no request to a service that it has closed."""

import asyncio
from unittest import mock

import pytest

from polaris_relay.node import relay_server


async def test_services_close_after_the_mesh_and_the_driver_loops_have_stopped(monkeypatch):
    driver, is_started, events = mock.Mock(), asyncio.Event(), []

    async def run_loop():
        try:
            is_started.set()
            await asyncio.Event().wait()
        finally:
            events.append("loop")

    def create_driver(config, node_name, store, pool, tasks, disk_history):
        driver.start.side_effect = lambda: tasks.create_task(run_loop())
        return driver

    driver.mesh.start = mock.AsyncMock()
    for name in ("mesh", "uploads", "object_store"):
        getattr(driver, name).close = mock.AsyncMock(side_effect=lambda name=name: events.append(name))
    api = mock.Mock(close=mock.AsyncMock(), list_routes=list)
    monkeypatch.setattr(relay_server, "RelayDriver", create_driver)
    monkeypatch.setattr(relay_server, "RelayApi", mock.Mock(return_value=api))
    for name in ("FileAuthorizer", "record_process_metrics", "add_monitoring_routes", "serve_application"):
        monkeypatch.setattr(relay_server, name, mock.MagicMock())

    task = asyncio.create_task(relay_server.serve_relay(mock.Mock(), "relay", mock.Mock(), None, mock.Mock()))
    await is_started.wait()
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert (events[:2], set(events[2:])) == (["mesh", "loop"], {"uploads", "object_store"})
