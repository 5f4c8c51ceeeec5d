"""Terminates the process when its event loop or a monitored thread hangs, so that its supervisor restarts it.

The watchdog counts its own checks instead of reading a clock. A process that was paused as a whole
(SIGSTOP, a suspended virtual machine) therefore resumes with its state, however long the pause.
A hang that holds the GIL also stops the watchdog thread and its notifications; systemd's WatchdogSec
then terminates the process.
"""

import asyncio
import contextlib
import faulthandler
import logging
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator

HANG_EXIT_CODE = os.EX_SOFTWARE
CHECKS_PER_TIMEOUT = 10
_DIAGNOSTICS_TIMEOUT_S = 2.0

logger = logging.getLogger(__name__)
_missed_checks: dict[str, int] = {}
"""Checks since the last progress report, by name of the monitored activity."""
_lock = threading.Lock()


@contextlib.contextmanager
def monitor_progress(name: str) -> Iterator[Callable[[], None]]:
    """Yield a function that the caller must call at least once per `watchdog_timeout_s`, from any thread.

    `name` is unique in the process. Without `start_watchdog`, nothing is enforced.
    """

    def report_progress() -> None:
        with _lock:
            _missed_checks[name] = 0

    report_progress()
    try:
        yield report_progress
    finally:
        with _lock:
            _missed_checks.pop(name, None)


async def monitor_event_loop(timeout_s: float) -> None:
    with monitor_progress("event loop") as report_progress:
        while True:
            await asyncio.sleep(timeout_s / CHECKS_PER_TIMEOUT)
            report_progress()


def start_watchdog(timeout_s: float) -> None:
    """Enforce `timeout_s` on every monitored activity for the rest of the process's life."""
    # Child processes must not inherit the variable: systemd accepts notifications from the main process only.
    address = os.environ.pop("NOTIFY_SOCKET", None)
    threading.Thread(target=_run_checks, args=(timeout_s, address), name="watchdog", daemon=True).start()


def _run_checks(timeout_s: float, notify_address: str | None) -> None:
    _notify_systemd(notify_address, "READY=1")
    while not (hung_names := _count_missed_check()):
        _notify_systemd(notify_address, "WATCHDOG=1")
        time.sleep(timeout_s / CHECKS_PER_TIMEOUT)
    # The hung thread may hold the logging lock or be blocked on stderr, so diagnostics can block as well.
    diagnostics = threading.Thread(target=_log_hang, args=(hung_names, timeout_s), daemon=True)
    diagnostics.start()
    diagnostics.join(_DIAGNOSTICS_TIMEOUT_S)
    os._exit(HANG_EXIT_CODE)


def _count_missed_check() -> list[str]:
    """Count one check against every activity, and return the names of those past the timeout."""
    with _lock:
        for name in _missed_checks:
            _missed_checks[name] += 1
        return [name for name, count in _missed_checks.items() if count > CHECKS_PER_TIMEOUT]


def _log_hang(hung_names: list[str], timeout_s: float) -> None:
    logger.critical("no progress in %s for timeout_s=%g; exiting", ", ".join(hung_names), timeout_s)
    faulthandler.dump_traceback(all_threads=True)


def _notify_systemd(address: str | None, state: str) -> None:
    """Send `state` to the service manager at `address`, if there is one, as sd_notify(3) specifies."""
    if not address:
        return
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifier:
        notifier.setblocking(False)
        notifier.sendto(state.encode(), "\0" + address[1:] if address.startswith("@") else address)
