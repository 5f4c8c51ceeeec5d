"""GridFTP in extended block mode, pipelined over reused data channels. No encryption, checksum or sync."""

import contextlib
import shutil
import socket
from collections.abc import AsyncIterator
from pathlib import Path

from movers.common import PeerLink, PreparedTransfer, Workload, open_peer_link, partition_files

CONTROL_PORT = 2811


@contextlib.asynccontextmanager
async def prepare_transfer(
    workload: Workload, streams: int = 1, processes: int = 32, block_kib: int = 256
) -> AsyncIterator[PreparedTransfer]:
    """Each of `processes` clients sends a share of the files over `streams` parallel streams."""
    async with open_peer_link(workload) as link:
        shutil.chown(link.output_directory, "nobody")
        address, block_bytes = link.receiver_address, block_kib * 1024
        server_command = (
            f"globus-gridftp-server -allow-anonymous -anonymous-user nobody -port {CONTROL_PORT} "
            f"-control-interface {address} -data-interface {address} -blocksize {block_bytes}"
        )
        prefix = _create_resolver_prefix(link, workload.run_directory / "hosts")
        await link.start_servers([*prefix, *server_command.split()])
        client_command = f"globus-url-copy -fast -pipeline -parallel {streams} -block-size {block_bytes}"
        destination = f"ftp://{address}:{CONTROL_PORT}{link.output_directory}/"
        commands = [
            [*prefix, *client_command.split(), f"{directory.as_uri()}/", destination]
            for directory in partition_files(workload, processes)
        ]
        yield link.describe_transfer(lambda: link.run_clients(*commands))


def _create_resolver_prefix(link: PeerLink, hosts_path: Path) -> list[str]:
    """Return a command prefix with a private /etc/hosts. Globus needs reverse lookups without DNS."""
    hosts_path.write_text(
        f"127.0.0.1 localhost {socket.gethostname()}\n0.0.0.0 any\n"
        f"{link.sender_address} sender\n{link.receiver_address} receiver\n"
    )
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(hosts_path)]
