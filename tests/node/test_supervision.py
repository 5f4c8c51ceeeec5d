"""The watchdog, crash handling, logs and data-directory lock, in real processes."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import time

import pytest

from polaris_relay.model.errors import ConflictError
from polaris_relay.node import main
from polaris_relay.node.watchdog import HANG_EXIT_CODE

WATCHDOG_TIMEOUT_S = 1.0
SCRIPT = """
import asyncio, logging, pathlib, threading, time
from polaris_relay.node.logs import configure_logging
from polaris_relay.node.main import lock_data_directory, run_under_watchdog
from polaris_relay.node.watchdog import monitor_progress
from polaris_relay.runtime.tasks import TaskSet

async def run_role():
    print("started", flush=True)
{body}
    await asyncio.Event().wait()

configure_logging("test-node")
with lock_data_directory(pathlib.Path()):
    run_under_watchdog(run_role, {timeout_s})
"""


@pytest.fixture
def start_role(tmp_path):
    processes = []

    def start_role(body="pass", **environment):
        script = SCRIPT.format(body=textwrap.indent(body, "    "), timeout_s=WATCHDOG_TIMEOUT_S)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        processes.append(
            subprocess.Popen(
                [sys.executable, "-c", script], cwd=tmp_path, env=os.environ | environment, **pipes
            )
        )
        assert processes[-1].stdout.readline() == "started\n"
        return processes[-1]

    yield start_role
    for process in processes:
        process.kill()
        process.communicate()


@pytest.mark.parametrize(
    ("body", "name"),
    [
        ("time.sleep(600)", "event loop"),
        ("with monitor_progress('state machine'): await asyncio.sleep(600)", "state machine"),
    ],
)
def test_hang_ends_the_process_and_is_named_in_the_log(start_role, body, name):
    process = start_role(body)
    assert process.wait(60) == HANG_EXIT_CODE
    assert f"no progress in {name} for" in json.loads(process.stderr.readline())["message"]


def test_process_survives_a_pause_longer_than_the_watchdog_timeout(start_role):
    process = start_role()
    process.send_signal(signal.SIGSTOP)
    time.sleep(1.5 * WATCHDOG_TIMEOUT_S)
    process.send_signal(signal.SIGCONT)
    time.sleep(0.3 * WATCHDOG_TIMEOUT_S)
    process.terminate()
    assert process.wait(60) == 0


@pytest.mark.parametrize(
    "body",
    [
        "1 / 0",
        "threading.Thread(target=lambda: 1 / 0).start()",
        "TaskSet(is_essential=True).start_task(asyncio.to_thread(lambda: 1 / 0))",
    ],
)
def test_unhandled_exception_in_a_thread_or_an_essential_task_ends_the_process(start_role, body):
    process = start_role(body)
    assert process.wait(60) == 1
    assert "ZeroDivisionError" in json.loads(process.stderr.readline())["exception"]


def test_exception_in_a_request_task_is_logged_and_the_process_continues(start_role):
    process = start_role("TaskSet().start_task(asyncio.to_thread(lambda: 1 / 0))")
    assert "ZeroDivisionError" in json.loads(process.stderr.readline())["exception"]
    process.terminate()
    assert process.wait(60) == 0


def test_systemd_is_notified_of_start_and_of_progress(start_role):
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager,
    ):
        manager.bind(f"{directory}/notify")
        manager.settimeout(60)
        start_role(NOTIFY_SOCKET=manager.getsockname())
        assert [manager.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


def test_log_entry_is_one_json_line_with_the_image_id(start_role):
    process = start_role(
        r"logging.getLogger('polaris_relay.custody').info('a\nb', extra={'image_id': 'i-1'})"
    )
    expected = {
        "level": "info",
        "node": "test-node",
        "logger": "custody",
        "message": "a\nb",
        "image_id": "i-1",
    }
    assert json.loads(process.stderr.readline()).items() > expected.items()


def test_data_directory_is_locked_until_its_process_dies(start_role, tmp_path, monkeypatch):
    monkeypatch.setattr(main, "_LOCK_TIMEOUT_S", 0)
    process = start_role()
    with pytest.raises(ConflictError, match="another node process"), main.lock_data_directory(tmp_path):
        pass
    process.kill()
    assert start_role().poll() is None
