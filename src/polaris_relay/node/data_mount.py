"""Notices that a relay has started without its disk, or on an empty one.

The record of the previous start is in the membership directory, which is outside every data directory.
"""

import contextlib
import logging
import os
import time
from pathlib import Path

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import DiskHistory
from polaris_relay.runtime.durable import write_atomically
from polaris_relay.security.generations import MembershipRecords

logger = logging.getLogger(__name__)


class _MountRecord(msgspec.Struct, frozen=True):
    data_directory: str
    mount_point: str


def _find_mount_point(directory: Path) -> Path:
    directory = directory.resolve()
    return next(filter(os.path.ismount, (directory, *directory.parents)))


def check_data_directory(config: ClusterConfig, node_name: str) -> DiskHistory:
    """Compare the data directory with the previous start's. Call it before the store is opened."""
    directory = Path(config.nodes[node_name].data_directory)
    record_path = MembershipRecords(config).directory / f"{node_name}.mount"
    current, previous = _MountRecord(str(directory), str(_find_mount_point(directory))), None
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        previous = msgspec.json.decode(record_path.read_bytes(), type=_MountRecord)
    history = DiskHistory()
    if previous is not None and previous.data_directory == current.data_directory:
        if not any(path.is_dir() and path.name != "lost+found" for path in directory.iterdir()):
            history.empty_start_time = time.time()
        if Path(current.mount_point) in Path(previous.mount_point).parents:
            history.mount_error = (
                f"{directory} was on the file system at {previous.mount_point}, and is now on the one at "
                f"{current.mount_point}. If that is intended, delete {record_path} and restart the relay"
            )
            logger.error("the data disk is not mounted: %s", history.mount_error)
    if current != previous and history.mount_error is None:
        try:
            write_atomically(record_path, msgspec.json.encode(current))
        except OSError as error:
            logger.warning("cannot record the data directory's mount point: %s", error)
    return history
