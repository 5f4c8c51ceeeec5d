"""The files that a pipeline may open. It never gets the path of a stored file.

A copy is in a temporary directory of its own, which the worker locks until the job ends. An unlocked
directory therefore belongs to a worker that was killed.
See journal/bugs/subtraction/k386-plug-in-isolation.md.
"""

import fcntl
import mmap
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from polaris_relay.model.errors import RetryableError
from polaris_relay.runtime.durable import open_descriptor

_PREFIX = "polaris-pipeline-input-"


class PrivateCopyError(RetryableError):
    """The host cannot store a copy or start a program. Neither the file nor the pipeline is at fault."""


@contextmanager
def convert_copy_errors(name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise PrivateCopyError(f"cannot copy {name} to TMPDIR for the pipeline: {error}") from error


def create_private_directory(stack: ExitStack) -> Path:
    """Return a new directory, which stays locked until `stack` deletes it. Raises OSError."""
    directory = Path(tempfile.mkdtemp(prefix=_PREFIX))
    stack.callback(shutil.rmtree, directory, ignore_errors=True)
    fcntl.flock(stack.enter_context(open_descriptor(directory)), fcntl.LOCK_EX)
    return directory


class PrivateCopy(os.PathLike[str]):
    """The path of a file `name` with `read_data()`. It is written on first use, and deleted with `stack`."""

    def __init__(self, name: str, read_data: Callable[[], bytes | mmap.mmap], stack: ExitStack) -> None:
        self._name, self.read_data, self._stack = name, read_data, stack
        self._path: Path | None = None

    def __fspath__(self) -> str:
        if self._path is None:
            with convert_copy_errors(self._name):
                directory = create_private_directory(self._stack)
                (directory / self._name).write_bytes(self.read_data())
            self._path = directory / self._name
        return str(self._path)


def delete_abandoned_copies() -> None:
    with suppress(OSError):
        for directory in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*"):
            # An empty directory may be about to be locked.
            with suppress(OSError):
                if any(directory.iterdir()):
                    with open_descriptor(directory) as descriptor:
                        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        shutil.rmtree(directory)
