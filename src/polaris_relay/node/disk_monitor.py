"""Pauses a node whose disk hangs, so that its peers take over as they do from a dead one.

Disk calls run in threads, so the event loop would keep sending heartbeats, and every peer would wait for the
node's replies. Blocking the loop stops all of its services at once, and every protocol tolerates a pause. The
node resumes when the disk answers. If that takes `watchdog_timeout_s` more, the watchdog ends the process.

A relay forwards files from memory without its disk, so it pauses only if a sibling with a working disk can
take over.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from queue import SimpleQueue

from polaris_relay.protocol.custody_messages import DiskQuery, DiskReply
from polaris_relay.protocol.network import Envelope, Message, Priority

logger = logging.getLogger(__name__)

CHECKS_PER_TIMEOUT = 5
"""The monitor counts its checks instead of reading a clock, so a pause of the process is no hang."""


def probe_disk(descriptor: int) -> None:
    """Wait for one write to reach the device. It needs no space. An error is an answer too."""
    with contextlib.suppress(OSError):
        os.utime(descriptor)
        os.fsync(descriptor)


class DiskMonitor:
    def __init__(self, run_probe: Callable[[], None], timeout_s: float) -> None:
        self._run_probe, self._timeout_s = run_probe, timeout_s
        self._siblings: Sequence[str] = ()
        self._send: Callable[[str, Message, Priority], None] | None = None
        self._querying_siblings: set[str] = set()
        self._has_reply = False
        """Whether a sibling has sent a DiskReply since the current probe started."""

    def require_takeover(
        self, siblings: Sequence[str], send: Callable[[str, Message, Priority], None]
    ) -> None:
        """From now on, pause only after one of `siblings` has completed a write during the hang."""
        self._siblings, self._send = siblings, send

    def handle_message(self, envelope: Envelope) -> None:
        match envelope.message:
            case DiskQuery():
                self._querying_siblings.add(envelope.source)
            case DiskReply():
                self._has_reply = True

    async def run_checks(self) -> None:
        """Until cancelled, block the event loop while a call of `run_probe` has run for over `timeout_s`."""
        requests: SimpleQueue[threading.Event | None] = SimpleQueue()

        def run_probes() -> None:
            while is_finished := requests.get():
                self._run_probe()
                is_finished.set()

        threading.Thread(target=run_probes, name="disk probe", daemon=True).start()
        try:
            while True:
                # Only a probe that starts after a query answers it, because both disks may hang at once.
                recipients, self._querying_siblings, self._has_reply = self._querying_siblings, set(), False
                requests.put(is_finished := threading.Event())
                await self._wait_for_probe(is_finished)
                self._send_to_siblings(recipients, DiskReply())
        finally:
            requests.put(None)

    async def _wait_for_probe(self, is_finished: threading.Event) -> None:
        timeout_s = self._timeout_s
        for check_count in itertools.count(1):
            await asyncio.sleep(timeout_s / CHECKS_PER_TIMEOUT)
            if is_finished.is_set():
                return
            if check_count >= CHECKS_PER_TIMEOUT and (self._send is None or self._has_reply):
                logger.error("the disk has completed no write for timeout_s=%g; pausing", timeout_s)
                is_finished.wait()
                logger.warning("the disk answers again; resuming")
                return
            if check_count == CHECKS_PER_TIMEOUT:
                logger.warning(
                    "the disk has completed no write for timeout_s=%g; no sibling can take over", timeout_s
                )
            self._send_to_siblings(self._siblings, DiskQuery())

    def _send_to_siblings(self, siblings: Iterable[str], message: Message) -> None:
        if self._send is not None:
            for sibling in siblings:
                self._send(sibling, message, Priority.CONTROL)
