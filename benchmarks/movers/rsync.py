"""rsync to an rsync daemon. It checksums whole files, but neither encrypts nor syncs."""

import contextlib
from collections.abc import AsyncIterator

from movers.common import PreparedTransfer, Workload, open_peer_link, partition_files


@contextlib.asynccontextmanager
async def prepare_transfer(workload: Workload, processes: int = 1) -> AsyncIterator[PreparedTransfer]:
    """rsync uses one stream. `processes` clients share the files, as they would under fpsync or xargs."""
    async with open_peer_link(workload) as link:
        config_path = workload.run_directory / "rsyncd.conf"
        config_path.write_text(
            f"address = {link.receiver_address}\nlisten backlog = 1024\nreverse lookup = no\n"
            f"[output]\npath = {link.output_directory}\nread only = no\nuid = 0\ngid = 0\n"
        )
        await link.start_servers(["rsync", "--daemon", "--no-detach", f"--config={config_path}"])
        destination = f"rsync://{link.receiver_address}/output/"
        commands = [
            ["rsync", "--recursive", "--whole-file", "--inplace", f"{directory}/", destination]
            for directory in partition_files(workload, processes)
        ]
        yield link.describe_transfer(lambda: link.run_clients(*commands))
