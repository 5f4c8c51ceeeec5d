"""Reads and writes of large payloads that bypass the page cache, where the file system allows it.

Filling the page cache costs more processor time than all other work of a hop. Direct I/O is no substitute
for a sync. A small write, an unaligned transfer, and one that the file system rejects use the page cache.
"""

import errno
import fcntl
import os
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext

from polaris_relay.protocol.block_digests import Buffer
from polaris_relay.runtime.buffers import PAGE_BYTES, allocate_buffer, is_page_aligned
from polaris_relay.runtime.durable import write_at_offset

MIN_DIRECT_BYTES = 512 * 1024
"""Each direct transfer waits for the device, whereas small buffered writes share one writeback."""
LARGE_FILE_BYTES = 4 * 1024**2
MAX_LARGE_TRANSFERS = 3
"""Each sync of a small file or a ledger waits for what the device has queued. See K606 in journal/bugs/."""
_O_DIRECT = getattr(os, "O_DIRECT", 0)
_large_transfer_slots = threading.Semaphore(MAX_LARGE_TRANSFERS)


def limit_device_queue(file_bytes: int) -> AbstractContextManager[object]:
    """Return the context for a transfer or sync of a file of `file_bytes`. Enter it without a FileLock."""
    return _large_transfer_slots if file_bytes > LARGE_FILE_BYTES else nullcontext()


def write_payload(descriptor: int, payload: Buffer, offset: int, *, is_direct: bool) -> None:
    """Write all of `payload`, without syncing it. No other thread may use `descriptor`."""
    view, written_bytes = memoryview(payload), 0
    if is_direct and len(view) >= MIN_DIRECT_BYTES and _is_eligible(offset) and is_page_aligned(view):
        with _try_direct_io(descriptor):
            pages = view[: len(view) - len(view) % PAGE_BYTES]
            write_at_offset(descriptor, pages, offset)
            written_bytes = len(pages)
    write_at_offset(descriptor, view[written_bytes:], offset + written_bytes)


def read_payload(descriptor: int, size: int, offset: int, *, is_direct: bool) -> Buffer:
    """Return `size` bytes, or fewer at the end of the file. No other thread may use `descriptor`."""
    if size < MIN_DIRECT_BYTES and not is_direct:
        return os.pread(descriptor, size, offset)
    buffer = allocate_buffer(size + -size % PAGE_BYTES)
    if is_direct and _is_eligible(offset):
        with _try_direct_io(descriptor):
            return buffer[: min(os.preadv(descriptor, [buffer], offset), size)]
    return buffer[: os.preadv(descriptor, [buffer[:size]], offset)]


def read_file_directly(path: str, size: int) -> Buffer:
    """Read a file of `size` bytes from the device, in three system calls. A longer file gives more bytes.

    Raises OSError, also if the file system has no direct I/O.
    """
    if not _O_DIRECT:
        raise OSError(errno.EINVAL, "this system has no O_DIRECT", path)
    buffer = allocate_buffer(size + PAGE_BYTES - size % PAGE_BYTES)
    descriptor = os.open(path, os.O_RDONLY | _O_DIRECT)
    try:
        return buffer[: os.preadv(descriptor, [buffer], 0)]
    finally:
        os.close(descriptor)


def _is_eligible(offset: int) -> bool:
    return bool(_O_DIRECT) and offset % PAGE_BYTES == 0


@contextmanager
def _try_direct_io(descriptor: int) -> Iterator[None]:
    """Suppress EINVAL, with which a file system rejects the flag or the alignment of a transfer."""
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, _O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    try:
        yield
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
