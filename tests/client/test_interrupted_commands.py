"""What a command leaves behind when it ends while a request is open."""

import asyncio
import signal
import threading
from concurrent.futures import Future

import pytest
import typer

from polaris_relay.cli import arrivals
from polaris_relay.client.connections import ConnectionPool


def test_request_that_ends_while_the_event_loop_closes_logs_nothing(config, caplog):
    """The thread finds the loop open, and its notification arrives after the loop has closed."""
    is_started, is_abandoned, is_notifying, is_closed = (threading.Event() for _ in range(4))
    pool, loop = ConnectionPool(config, "admin"), asyncio.new_event_loop()
    notify_loop = loop.call_soon_threadsafe

    def notify_closed_loop(*arguments):
        is_notifying.set()
        is_closed.wait()
        notify_loop(*arguments)

    def send_request(connection):
        is_started.set()
        is_abandoned.wait()

    loop.call_soon_threadsafe = notify_closed_loop
    request = loop.create_task(pool._use_connection(next(iter(config.nodes)), send_request, is_upload=False))
    loop.run_until_complete(asyncio.sleep(0))
    assert is_started.wait(60)
    request.cancel()
    loop.run_until_complete(asyncio.wait([request]))
    is_abandoned.set()
    assert is_notifying.wait(60)
    loop.close()
    is_closed.set()
    pool._executor.shutdown()
    assert caplog.records == []


@pytest.mark.parametrize(("options", "expected_status"), [(["--no-follow"], 130), ([], None)])
def test_arrivals_that_should_end_by_themselves_fail_on_sigterm(monkeypatch, options, expected_status):
    async def print_until_signal(feed, max_count):
        signal.raise_signal(signal.SIGTERM)
        await asyncio.wrap_future(Future())

    monkeypatch.setattr(arrivals, "AsyncArrivalFeed", lambda *arguments, **options: None)
    monkeypatch.setattr(arrivals, "_print_arrivals", print_until_signal)
    command = typer.main.get_command(arrivals.app)
    arguments = ["--config", __file__, "--site", "main", *options]
    assert command.main(arguments, standalone_mode=False) == expected_status
