"""A node whose disk hangs stops its event loop, and resumes with the disk."""

import asyncio
import itertools
import os
import threading

from polaris_relay.node import disk_monitor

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
    monitor = asyncio.create_task(disk_monitor.monitor_disk(run_hanging_probe, TIMEOUT_S))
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
    monitor = asyncio.create_task(disk_monitor.monitor_disk(run_probe, TIMEOUT_S))
    await is_repeated.wait()
    monitor.cancel()
    os.close(descriptor)
    assert tmp_path.stat().st_mtime > 0
