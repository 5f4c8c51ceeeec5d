"""A node whose disk hangs stops its event loop, and resumes with the disk."""

import asyncio
import itertools
import os
import threading
from collections import Counter

import pytest

from polaris_relay.node import disk_monitor
from polaris_relay.protocol.network import Envelope
from tests.polling import wait_until

TIMEOUT_S = 0.05


async def test_event_loop_stops_while_the_disk_hangs(monkeypatch):
    is_pausing, iterations, observed_counts = threading.Event(), [], []
    has_resumed = asyncio.Event()

    def run_hanging_probe():
        is_pausing.wait()
        for _ in range(2):
            observed_counts.append(len(iterations))
            threading.Event().wait(4 * TIMEOUT_S)

    monkeypatch.setattr(disk_monitor.logger, "error", lambda *arguments: is_pausing.set())
    monkeypatch.setattr(disk_monitor.logger, "warning", lambda *arguments: has_resumed.set())
    monitor = asyncio.create_task(disk_monitor.DiskMonitor(run_hanging_probe, TIMEOUT_S).run_checks())
    while not has_resumed.is_set():
        iterations.append(await asyncio.sleep(0.001))
    monitor.cancel()
    assert observed_counts[0] == observed_counts[1] > 0


async def test_probe_repeats_and_treats_an_error_as_an_answer(tmp_path):
    counter, descriptor = itertools.count(), os.open(tmp_path, os.O_RDONLY)
    is_repeated, loop = asyncio.Event(), asyncio.get_running_loop()

    def run_probe():
        disk_monitor.probe_disk(2**20 if (index := next(counter)) else descriptor)
        if index == 2:
            loop.call_soon_threadsafe(is_repeated.set)

    os.utime(tmp_path, (0, 0))
    monitor = asyncio.create_task(disk_monitor.DiskMonitor(run_probe, TIMEOUT_S).run_checks())
    await is_repeated.wait()
    monitor.cancel()
    os.close(descriptor)
    assert tmp_path.stat().st_mtime > 0


@pytest.mark.parametrize("sibling_state", ["none", "dead", "hung", "working"])
async def test_relay_pauses_only_if_a_sibling_has_a_working_disk(monkeypatch, sibling_state):
    is_released, pauses, message_counts = threading.Event(), [], Counter()

    def record_pause(*arguments):
        pauses.append(arguments)
        is_released.set()

    def create_monitor(name, is_hung, siblings):
        def send_message(destination, message, priority):
            if destination in monitors:
                monitors[destination].handle_message(Envelope(name, message, 0.0))
            message_counts[name] += 1

        monitor = disk_monitor.DiskMonitor(is_released.wait if is_hung else lambda: None, TIMEOUT_S)
        monitor.require_takeover(siblings, send_message)
        return monitor

    monkeypatch.setattr(disk_monitor.logger, "error", record_pause)
    monitors = {"relay-0": create_monitor("relay-0", True, [] if sibling_state == "none" else ["relay-1"])}
    if sibling_state in ("hung", "working"):
        monitors["relay-1"] = create_monitor("relay-1", sibling_state == "hung", ["relay-0"])
    tasks = [asyncio.create_task(monitor.run_checks()) for monitor in monitors.values()]
    if sibling_state == "working":
        await wait_until(lambda: pauses)
    elif sibling_state == "none":
        for _ in range(4 * disk_monitor.CHECKS_PER_TIMEOUT):
            await asyncio.sleep(TIMEOUT_S / disk_monitor.CHECKS_PER_TIMEOUT)
    else:
        await wait_until(lambda: pauses or message_counts["relay-0"] > 3 * disk_monitor.CHECKS_PER_TIMEOUT)
    for task in tasks:
        task.cancel()
    is_released.set()
    assert bool(pauses) == (sibling_state == "working")
