"""Finds the files that a local process can still modify, through a descriptor or a shared mapping."""

import contextlib
import fcntl
import os
import signal
import stat
import sys
from collections.abc import Iterable
from pathlib import Path

from polaris_relay.runtime.durable import open_descriptor

_NETWORK_FILE_SYSTEMS = (b"nfs", b"cifs", b"smb")
"""Prefixes of the types that also refuse a lease when the server has not delegated the file."""


def find_writable_files(paths: Iterable[Path]) -> set[Path]:
    """Return those of `paths` that a visible process has open or mapped for writing.

    Linux grants the owner a read lease only without a writer. That takes no search of every process.
    """
    refused, undecided = set[Path](), set[Path]()
    for path in paths if sys.platform == "linux" else ():
        try:
            with open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
                fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO would end this process.
                fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            refused.add(path)
        except FileNotFoundError:
            continue
        except OSError:
            undecided.add(path)
    if refused and (devices := _list_network_devices()):
        for path in refused:
            with contextlib.suppress(OSError):
                if path.stat().st_dev in devices:
                    undecided.add(path)
    open_paths = list_paths_open_for_writing() if undecided else set()
    return (refused - undecided) | {path for path in undecided if os.path.realpath(path) in open_paths}


def list_paths_open_for_writing() -> set[str]:
    """Return what /proc shows: every process for root, else this user's. Empty on other systems."""
    paths = set()
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError), os.scandir(process_directory / "fd") as links:
            for link in links:
                # The mode of the link itself is the access mode of the descriptor (proc_pid_fd(5)).
                with contextlib.suppress(OSError):
                    if link.stat(follow_symlinks=False).st_mode & stat.S_IWUSR:
                        paths.add(os.readlink(link))
        with contextlib.suppress(OSError):
            for line in (process_directory / "maps").read_bytes().splitlines():
                if b"w-s " in line:  # The permissions of a writable shared mapping (proc_pid_maps(5)).
                    paths.add(os.fsdecode(line.split(maxsplit=5)[-1]))
    return paths


def _list_network_devices() -> set[int]:
    devices = set()
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
            if line.partition(b" - ")[2].startswith(_NETWORK_FILE_SYSTEMS):
                devices.add(os.makedev(*map(int, line.split()[2].split(b":"))))
    return devices
