"""Gives each node of a local cluster its own ext4 file system, wall clock and fsync. Needs root on Linux."""

import asyncio
import contextlib
import dataclasses
import os
import shutil
import struct
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

from polaris_relay.runtime.durable import open_descriptor
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.namespace import run_setup_command

_SHIM_SOURCE = Path(__file__).with_name("fault_shim.c")
_DISK_SIZE = "3G"
_BLOCK_BYTES = 4096
_FILL_INTERVAL_S = 0.05


class NodeHost:
    def __init__(self, cluster_directory: Path, node_name: str) -> None:
        self.data_directory = cluster_directory / "data" / node_name
        self.control_path = cluster_directory / "hosts" / f"{node_name}.control"
        self.clock_offsets_s = {0}
        """Every offset that the node's wall clock has had."""
        self._image_path = self.control_path.with_suffix(".ext4")
        self._snapshot_directory = self.control_path.with_suffix(".snapshot")
        self._node_name = node_name
        self._records_snapshot: dict[Path, bytes] = {}
        self._filler_path = self.data_directory / "filler"

    @contextlib.asynccontextmanager
    async def mount_disk(self) -> AsyncIterator[None]:
        self.data_directory.mkdir(parents=True)
        image, directory = str(self._image_path), str(self.data_directory)
        await run_setup_command(["mkfs.ext4", "-q", "-m", "0", "-J", "size=16", image, _DISK_SIZE])
        await run_setup_command(["mount", "-o", "loop,discard,noinit_itable", image, directory])
        try:
            self._filler_path.touch()
            yield
        finally:
            await run_setup_command(["umount", "--lazy", directory])

    def set_process_faults(self, clock_offset_s: int = 0, sync_failure_percent: int = 0) -> None:
        self.clock_offsets_s.add(clock_offset_s)
        with open_descriptor(self.control_path, os.O_WRONLY | os.O_CREAT) as descriptor:
            os.write(descriptor, struct.pack("qq", clock_offset_s, sync_failure_percent))

    @contextlib.asynccontextmanager
    async def freeze_disk(self) -> AsyncIterator[None]:
        """Block every write. Not even SIGKILL ends a blocked thread, so the disk thaws on any exit."""
        try:
            await run_setup_command(["fsfreeze", "--freeze", str(self.data_directory)])
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.data_directory], check=False)

    def fill_disk(self) -> None:
        """Allocate every free block to a file that is not the node's."""
        size_bytes = 2**30
        with open_descriptor(self._filler_path, os.O_WRONLY) as descriptor:
            while size_bytes >= _BLOCK_BYTES and shutil.disk_usage(self.data_directory).free:
                try:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size_bytes)
                except OSError:
                    size_bytes //= 8

    async def keep_disk_full(self) -> None:
        """Until cancelled, also take the space that the node frees by eviction or from its reserve."""
        while True:
            self.fill_disk()
            await asyncio.sleep(_FILL_INTERVAL_S)

    def release_space(self) -> None:
        os.truncate(self._filler_path, 0)

    async def erase_disk(self) -> None:
        await run_setup_command(["rm", "-rf", *self._list_node_paths()])

    async def take_snapshot(self, membership_directory: Path) -> None:
        """Copy the node's files, and its own in `membership_directory`. It must be paused or killed."""
        paths = membership_directory.glob(f"{self._node_name}.*")
        self._records_snapshot = {path: path.read_bytes() for path in paths}
        self._snapshot_directory.mkdir()
        await _copy_paths(self._list_node_paths(), self._snapshot_directory)

    async def restore_snapshot(self) -> None:
        await self.erase_disk()
        await _copy_paths(list(map(str, self._snapshot_directory.iterdir())), self.data_directory)
        await asyncio.to_thread(shutil.rmtree, self._snapshot_directory)

    def restore_records(self, membership_directory: Path) -> None:
        """Return the node's vote log and other membership records to the last snapshot."""
        for path in list(membership_directory.glob(f"{self._node_name}.*")):
            path.unlink()
        for path, content in self._records_snapshot.items():
            path.write_bytes(content)

    def _list_node_paths(self) -> list[str]:
        return [str(path) for path in self.data_directory.iterdir() if path != self._filler_path]


async def _copy_paths(paths: list[str], directory: Path) -> None:
    if paths:
        await run_setup_command(["cp", "-a", *paths, str(directory)])


@contextlib.asynccontextmanager
async def run_cluster_on_hosts(
    directory: Path, options: ClusterOptions, python_path: str
) -> AsyncIterator[tuple[LocalCluster, dict[str, NodeHost]]]:
    """Yield a ready cluster, and the host of each node by name."""
    shim_path = directory / "hosts" / "fault_shim.so"
    shim_path.parent.mkdir(parents=True)
    await run_setup_command(
        ["cc", "-O2", "-shared", "-fPIC", "-o", str(shim_path), str(_SHIM_SOURCE), "-ldl"]
    )
    hosts = {name: NodeHost(directory, name) for name in plan_cluster(options).config.nodes}
    environments = {
        name: {
            **options.environments.get("*", {}),
            "LD_PRELOAD": str(shim_path),
            "POLARIS_FAULT_CONTROL": str(host.control_path),
        }
        for name, host in hosts.items()
    }
    async with contextlib.AsyncExitStack() as stack:
        for host in hosts.values():
            host.set_process_faults()
            await stack.enter_async_context(host.mount_disk())
        cluster = LocalCluster(
            directory, dataclasses.replace(options, environments=environments), python_path
        )
        yield await stack.enter_async_context(cluster), hosts
