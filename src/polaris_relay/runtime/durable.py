"""File operations that survive power loss. Unless stated, an effect is durable on return."""

import errno
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from polaris_relay.model.errors import RetryableError, StorageFullError

TEMPORARY_SUFFIX = ".tmp"


@contextmanager
def open_descriptor(path: Path | str, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def write_at_offset(descriptor: int, data: bytes | bytearray | memoryview, offset: int) -> None:
    """Write all of `data`, without syncing it."""
    view = memoryview(data)
    while view:
        written_bytes = os.pwrite(descriptor, view, offset)
        view, offset = view[written_bytes:], offset + written_bytes


def sync_file(descriptor: int) -> None:
    """Flush the file's data and size. After an OSError, the unsynced pages must be written again."""
    getattr(os, "fdatasync", os.fsync)(descriptor)


def sync_directory(directory: Path | str) -> None:
    with open_descriptor(directory) as descriptor:
        os.fsync(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing ancestors."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)


def write_atomically(path: Path, data: bytes, mode: int = 0o666) -> None:
    """Create or replace `path`, and its missing ancestors. A crash leaves the old content or `data`."""
    create_directory(path.parent)
    temporary_path = path.with_name(f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
    try:
        with open(temporary_path, "xb", opener=partial(os.open, mode=mode)) as stream:
            stream.write(data)
            stream.flush()
            sync_file(stream.fileno())
        temporary_path.replace(path)
    except OSError:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def write_private_file(path: Path, data: bytes) -> None:
    """Like `write_atomically`. No other user can read `data` at any time."""
    write_atomically(path, data, 0o600)


def drop_cached_pages(descriptor: int) -> None:
    """Evict the file's clean pages, so that the next read comes from the device (Linux only)."""
    if hasattr(os, "posix_fadvise"):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def quarantine_file(path: Path, quarantine_directory: Path) -> Path:
    """Move `path` into `quarantine_directory` under a unique name, and return its new path.

    On a disk too full for a new directory, the file gets that name in its own directory.
    """
    try:
        create_directory(quarantine_directory)
    except OSError:
        quarantine_directory = path.parent
    destination = path.rename(quarantine_directory / f"{path.name}.{secrets.token_hex(6)}.corrupt")
    sync_directory(path.parent)
    return destination


def convert_os_error(error: OSError, subject: object) -> RetryableError:
    """Return the error to raise for a failed write of `subject`."""
    error_type = StorageFullError if error.errno in (errno.ENOSPC, errno.EDQUOT) else RetryableError
    return error_type(f"cannot store {subject}: {error}")
