"""A subscriber's cursor file: the cursor on the first line, and a known gateway on each further one."""

import fcntl
from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO

from polaris_relay.client.subscription.gateways import parse_header_value
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.runtime.durable import create_directory, write_atomically


class CursorFile:
    def __init__(self, path: str | Path) -> None:
        self._path = Path(path).expanduser().resolve()
        self._lock_file: BinaryIO | None = None

    def read_content(self) -> tuple[str | None, list[str]]:
        """Return the cursor, or None if the file is absent, and the gateway URLs."""
        try:
            cursor, *urls = self._path.read_text("utf-8-sig", "replace").strip().splitlines() or [""]
        except FileNotFoundError:
            return None, []
        except OSError as error:
            raise InvalidInputError(f"cannot read cursor file {self._path}: {error.strerror}") from error
        return parse_header_value(cursor, f"cursor file {self._path}"), [url.strip() for url in urls]

    def write_content(self, cursor: str, urls: Sequence[str]) -> None:
        write_atomically(self._path, "".join(f"{line}\n" for line in (cursor, *urls)).encode())

    def acquire_lock(self) -> None:
        """Raises RetryableError if it is taken. The lock has its own file, which no write replaces."""
        if self._lock_file is not None:
            return
        create_directory(self._path.parent)
        lock_file = self._path.with_name(f".{self._path.name}.lock").open("ab")
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock_file.close()
            raise RetryableError(
                f"cursor file {self._path} is in use by another process, or by an open subscriber"
            ) from None
        self._lock_file = lock_file

    def release_lock(self) -> None:
        if self._lock_file is not None:
            fcntl.flock(self._lock_file, fcntl.LOCK_UN)  # A forked child may share the descriptor.
            self._lock_file.close()
            self._lock_file = None
