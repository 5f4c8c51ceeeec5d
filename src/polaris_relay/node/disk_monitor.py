"""Pauses a node whose disk hangs, so that its peers take over as they do from a dead one.

Disk calls run in threads, so the event loop would keep sending heartbeats, and every peer would wait for the
node's replies. Blocking the loop stops all of its services at once, and every protocol tolerates a pause. The
node resumes when the disk answers. If that takes `watchdog_timeout_s` more, the watchdog ends the process.
"""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Callable
from queue import SimpleQueue

logger = logging.getLogger(__name__)

CHECKS_PER_TIMEOUT = 5
"""The monitor counts its checks instead of reading a clock, so a pause of the process is no hang."""


def probe_disk(descriptor: int) -> None:
    """Wait for one write to reach the device. It needs no space. An error is an answer too."""
    with contextlib.suppress(OSError):
        os.utime(descriptor)
        os.fsync(descriptor)


async def monitor_disk(run_probe: Callable[[], None], timeout_s: float) -> None:
    """Until cancelled, block the event loop while a call of `run_probe` has run for over `timeout_s`."""
    requests: SimpleQueue[threading.Event | None] = SimpleQueue()

    def run_probes() -> None:
        while is_finished := requests.get():
            run_probe()
            is_finished.set()

    threading.Thread(target=run_probes, name="disk probe", daemon=True).start()
    try:
        while True:
            requests.put(is_finished := threading.Event())
            for _ in range(CHECKS_PER_TIMEOUT):
                await asyncio.sleep(timeout_s / CHECKS_PER_TIMEOUT)
                if is_finished.is_set():
                    break
            else:
                logger.error("the disk has completed no write for timeout_s=%g; pausing", timeout_s)
                is_finished.wait()
                logger.warning("the disk answers again; resuming")
    finally:
        requests.put(None)
