"""The child process that runs a relay's file store.

In the relay's own process, the store's threads would compete with the event loop for the interpreter lock
at every TLS record and every system call (journal/store-process.md). The two processes fail together.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import AsyncIterator
from pathlib import Path

from polaris_relay.node.allocator import retain_freed_buffers, start_heap_trimming, start_periodic_collection
from polaris_relay.node.logs import configure_logging, exit_after_crash
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.process.server import serve_store

_STORE_TUNABLES = "glibc.malloc.tcache_count=0"
"""The free blocks that glibc caches for each of 36 threads accumulate slowly, and pin their pages."""


@contextlib.asynccontextmanager
async def run_store_process(
    node_name: str, directory: Path, capacity_bytes: int | None
) -> AsyncIterator[FileStore]:
    control, server_end = socket.socketpair()
    log_level = logging.getLevelName(logging.getLogger("polaris_relay").getEffectiveLevel())
    tunables = ":".join(filter(None, [_STORE_TUNABLES, os.environ.get("GLIBC_TUNABLES")]))
    environment = os.environ | {"GLIBC_TUNABLES": tunables}
    with server_end:
        command = [sys.executable, "-P", "-m", __name__, node_name, log_level]
        process = subprocess.Popen(command, stdin=server_end.fileno(), env=environment)
    try:
        store = await FileStore.open(control, directory, capacity_bytes)
        try:
            yield store
        finally:
            await store.close()
    finally:
        process.kill()
        await asyncio.to_thread(process.wait)


def main() -> None:
    configure_logging(*sys.argv[1:])
    retain_freed_buffers()
    start_heap_trimming()
    start_periodic_collection()
    threading.excepthook = lambda arguments: exit_after_crash(arguments.exc_value)
    # A terminal or systemd signals the whole group. The relay then closes the store.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    serve_store(socket.socket(fileno=sys.stdin.fileno()))
    os._exit(0)


if __name__ == "__main__":
    main()
