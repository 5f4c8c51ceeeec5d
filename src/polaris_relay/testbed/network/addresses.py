"""Reserves ports and subnets, so that many local clusters can run on one machine."""

import socket
import zlib
from pathlib import Path

from polaris_relay.model.errors import InvalidInputError, RetryableError

FIRST_PORT = 10_240
PORTS_PER_BLOCK = 256
BLOCK_COUNT = 88
"""The last block ends below port 32,768, where Linux by default starts to assign ephemeral ports."""
LOOPBACK_HOST = "127.0.0.1"


class AddressBlock:
    """A range of ports and a range of subnets, held by listening on the first port of the range."""

    def __init__(self, index: int, listener: socket.socket) -> None:
        self.index = index
        self.listener = listener
        first_port = FIRST_PORT + index * PORTS_PER_BLOCK
        self._unused_ports = iter(range(first_port + 1, first_port + PORTS_PER_BLOCK))

    def allocate_port(self) -> int:
        """Return the next port of the block that no other program listens on."""
        for port in self._unused_ports:
            if listener := _try_listen(port):
                listener.close()
                return port
        raise InvalidInputError(
            f"the local cluster needs more than {PORTS_PER_BLOCK - 1} ports: use fewer nodes or links"
        )

    def close(self) -> None:
        self.listener.close()


def reserve_address_block(key: str) -> AddressBlock:
    """Reserve a free block. The same `key` gets the same block whenever that block is free."""
    preferred_index = zlib.crc32(key.encode())
    indexes = [(preferred_index + offset) % BLOCK_COUNT for offset in range(BLOCK_COUNT)]
    # An outgoing connection can take an ephemeral port while the node that listens on it is down.
    safe_block_count = (_read_first_ephemeral_port() - FIRST_PORT) // PORTS_PER_BLOCK
    for index in sorted(indexes, key=lambda index: index >= safe_block_count):
        if listener := _try_listen(FIRST_PORT + index * PORTS_PER_BLOCK):
            return AddressBlock(index, listener)
    raise RetryableError(f"no free port range: at most {BLOCK_COUNT} local clusters can run at once")


def _read_first_ephemeral_port() -> int:
    try:
        return int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    except OSError:
        return FIRST_PORT + BLOCK_COUNT * PORTS_PER_BLOCK


def _try_listen(port: int) -> socket.socket | None:
    try:
        return socket.create_server((LOOPBACK_HOST, port))
    except OSError:
        return None
