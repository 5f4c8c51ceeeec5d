"""Non-blocking TCP and TLS sockets."""

import asyncio
import contextlib
import fcntl
import functools
import socket
import ssl
import sys
import termios
from collections.abc import Iterator

from polaris_relay.model.errors import ConfigError
from polaris_relay.transport.handshake_limits import HandshakeBudget

_KEEPALIVE_IDLE_S = 5
"""Keeps idle data streams in the tables of stateful firewalls."""
_KEEPALIVE_INTERVAL_S = 1
"""Linux resets a stream that has an unanswered probe after _STALL_TIMEOUT_MS of silence. Ten probes fit."""
_RECEIVE_BUFFER_BYTES = 4 * 1024**2
_SEND_BUFFER_BYTES = 4 * 1024**2
_STALL_TIMEOUT_MS = 15_000
"""Fails a stream that makes no progress while heartbeats still pass on others."""
_MAX_RETRANSMISSION_TIMEOUT_MS = 1000
"""Ends TCP's exponential back-off, so that streams resume soon after a brief cut. Needs Linux 6.15."""
_LINUX_TCP_OPTIONS = {"TCP_NOTSENT_LOWAT": 25, "TCP_RTO_MAX_MS": 44} if sys.platform == "linux" else {}
"""Values from linux/tcp.h that a Python built against old headers, such as conda's, does not define."""


def set_tcp_option(connection: socket.socket, name: str, value: int | bytes) -> bool:
    """Set a tuning option. Returns False if this platform lacks or forbids it."""
    try:
        option = _LINUX_TCP_OPTIONS.get(name) or getattr(socket, name)
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
    except (AttributeError, OSError):
        return False
    return True


@functools.cache
def is_bbr_available() -> bool:
    with socket.socket() as connection:
        return set_tcp_option(connection, "TCP_CONGESTION", b"bbr")


@contextlib.contextmanager
def close_on_error(connection: socket.socket) -> Iterator[None]:
    try:
        yield
    except BaseException:
        connection.close()
        raise


def _configure_socket(connection: socket.socket) -> None:
    connection.setblocking(False)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    set_tcp_option(connection, "TCP_KEEPIDLE", _KEEPALIVE_IDLE_S)
    set_tcp_option(connection, "TCP_KEEPINTVL", _KEEPALIVE_INTERVAL_S)
    set_tcp_option(connection, "TCP_USER_TIMEOUT", _STALL_TIMEOUT_MS)
    set_tcp_option(connection, "TCP_RTO_MAX_MS", _MAX_RETRANSMISSION_TIMEOUT_MS)
    set_tcp_option(connection, "TCP_NODELAY", 1)
    if _is_large_send_buffer_allowed():
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    set_tcp_option(connection, "TCP_CONGESTION", b"bbr")


def enlarge_receive_buffer(connection: socket.socket) -> None:
    """Start the buffer at the size that autotuning would reach. SO_RCVBUF would disable autotuning.

    Autotuning follows the bytes read, which packet loss holds back, so it would limit slow start. Linux grows
    the buffer to fit the low-water mark, within tcp_rmem, and does not shrink it afterwards.
    """
    with contextlib.suppress(OSError):
        for low_water_bytes in (_RECEIVE_BUFFER_BYTES, 1):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_bytes)


@functools.cache
def _is_large_send_buffer_allowed() -> bool:
    """Return whether SO_SNDBUF gives more than autotuning. Linux caps it at wmem_max, then doubles it."""
    with socket.socket() as connection, contextlib.suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
        return connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) > _SEND_BUFFER_BYTES
    return False


def count_unacknowledged_bytes(connection: socket.socket) -> int:
    """Return the bytes in the send buffer, or zero if the platform does not tell."""
    with contextlib.suppress(OSError):
        return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    return 0


def create_listener(host: str, port: int) -> socket.socket:
    """Return a listening socket. Accepted sockets inherit its options."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, backlog=1024)
    except OSError as error:
        raise ConfigError(f"cannot listen: listen_host={host} port={port}: {error.strerror}") from error
    _configure_socket(listener)
    return listener


async def accept_socket(listener: socket.socket) -> socket.socket:
    while True:
        try:
            return listener.accept()[0]
        except BlockingIOError:
            await _wait_until_ready(listener, is_write=False)


async def connect_socket(address: tuple[str, int], source_host: str | None) -> socket.socket:
    loop = asyncio.get_running_loop()
    candidates = await loop.getaddrinfo(*address, type=socket.SOCK_STREAM)
    # IPv4 first, because the default listen_host accepts nothing else.
    family, *_, resolved = min(candidates, key=lambda candidate: candidate[0] != socket.AF_INET)
    connection = socket.socket(family)
    with close_on_error(connection):
        _configure_socket(connection)
        if source_host is not None:
            # Behind address translation the configured address is not local, and the kernel chooses.
            with contextlib.suppress(OSError):
                connection.bind((source_host, 0))
        with contextlib.suppress(BlockingIOError):
            connection.connect(resolved)
        await _wait_until_ready(connection, is_write=True)
        if error_number := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, f"cannot connect: address={address}")
    return connection


async def start_tls(
    connection: socket.socket, context: ssl.SSLContext, server_name: str | None, budget: HandshakeBudget
) -> ssl.SSLSocket:
    """Run the handshake, as the server if `server_name` is None. Closes `connection` on failure."""
    with close_on_error(connection):
        connection.setblocking(False)
        secured = context.wrap_socket(
            connection, server_name is None, do_handshake_on_connect=False, server_hostname=server_name
        )
    with close_on_error(secured):
        while True:
            try:
                await budget.run_step(secured.do_handshake)
                return secured
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                await _wait_until_ready(secured, is_write=isinstance(error, ssl.SSLWantWriteError))


async def receive_into(connection: ssl.SSLSocket, buffer: memoryview) -> int:
    """Read at least one byte. Raises ConnectionError at the end of the stream."""
    while True:
        try:
            if byte_count := connection.recv_into(buffer):
                return byte_count
            raise ConnectionError("the peer closed the stream")
        except ssl.SSLWantReadError:
            await _wait_until_ready(connection, is_write=False)


async def _wait_until_ready(connection: socket.socket, *, is_write: bool) -> None:
    loop, is_ready, descriptor = asyncio.get_running_loop(), asyncio.Event(), connection.fileno()
    (loop.add_writer if is_write else loop.add_reader)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_writer if is_write else loop.remove_reader)(descriptor)
