"""nats-server as the peer of fanout.py, on loopback with TLS. It has one subject for each distinct filter.

It filters and encodes nothing: it is given the payloads that a gateway sends. Each subscriber compares every
byte that it receives with what was published.
"""

import asyncio
import contextlib
import multiprocessing
import select
import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.security.credentials import get_ca_path, get_certificate_path, get_key_path

HOST = "127.0.0.1"


def open_connection(port: int, context: ssl.SSLContext, commands: bytes = b"") -> ssl.SSLSocket:
    connection = socket.create_connection((HOST, port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    assert connection.recv(65536).startswith(b"INFO")
    stream = context.wrap_socket(connection, server_hostname=HOST)
    stream.sendall(b'CONNECT {"verbose":false}\r\n%bPING\r\n' % commands)
    assert stream.recv(65536).startswith(b"PONG")
    return stream


def run_subscribers(pipe: Connection, port: int, ca_path: Path, subjects: list[int]) -> None:
    """For each set of payloads from `pipe`, reply once when ready, and then with the time of the last one."""
    raise_open_file_limit()
    context, poller, streams = ssl.create_default_context(cafile=ca_path), select.epoll(), {}
    context.set_ecdh_curve("X25519")
    for subject in subjects:
        stream = open_connection(port, context, b"SUB %d 1\r\n" % subject)
        stream.setblocking(False)
        streams[stream.fileno()] = stream, subject
        poller.register(stream, select.EPOLLIN)
    pipe.send(None)
    while payloads := pipe.recv():
        messages = {key: b"MSG %d 1 %d\r\n%b\r\n" % (key, len(data), data) for key, data in payloads.items()}
        offsets, remaining_count = dict.fromkeys(streams, 0), len(streams)
        pipe.send(None)
        while remaining_count:
            for descriptor, _ in poller.poll():
                stream, subject = streams[descriptor]
                with contextlib.suppress(ssl.SSLWantReadError):
                    while True:
                        data = stream.recv(65536)
                        if not offsets[descriptor] and data == b"PING\r\n":  # The first comes after 2 s.
                            continue
                        assert data and messages[subject].startswith(data, offsets[descriptor]), data[:80]
                        offsets[descriptor] += len(data)
                        remaining_count -= offsets[descriptor] == len(messages[subject])
        pipe.send(time.monotonic())


class NatsRun:
    def __init__(self, pid: int, publisher: ssl.SSLSocket, pipes: list[Connection]) -> None:
        self.pid = pid
        self._publisher = publisher
        self._pipes = pipes

    def expect_payloads(self, payloads: dict[int, bytes]) -> None:
        self._commands = b"".join(
            b"PUB %d %d\r\n%b\r\n" % (key, len(data), data) for key, data in payloads.items()
        )
        for pipe in self._pipes:
            pipe.send(payloads)
            pipe.recv()

    async def publish_payloads(self) -> float:
        """Return the time until the last subscriber has its payload."""
        start_time = time.monotonic()
        await asyncio.to_thread(self._publisher.sendall, self._commands)
        return max([await asyncio.to_thread(pipe.recv) for pipe in self._pipes]) - start_time


@contextlib.contextmanager
def start_nats(
    directory: Path, config: ClusterConfig, node_name: str, subjects: list[int], process_count: int
) -> Iterator[NatsRun]:
    """The server has the certificate of `node_name`, and one subscriber for each of `subjects`."""
    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    certificate_path, key_path = get_certificate_path(config, node_name), get_key_path(config, node_name)
    (directory / "nats.conf").write_text(
        f'listen: "{HOST}:{port}"\nmax_payload: 32MB\nping_interval: "20m"\nwrite_deadline: "60s"\n'
        f'tls {{cert_file: "{certificate_path}", key_file: "{key_path}", timeout: 60}}\n'
    )
    with contextlib.ExitStack() as stack:
        command = ["nats-server", "-c", directory / "nats.conf"]
        server = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, process_group=0))
        stack.callback(server.kill)
        assert any(b"Server is ready" in line for line in server.stderr)
        context, pipes = multiprocessing.get_context("spawn"), []
        for index in range(process_count):
            pipe, child_pipe = context.Pipe()
            arguments = child_pipe, port, get_ca_path(config), subjects[index::process_count]
            with child_pipe:
                (process := context.Process(target=run_subscribers, args=arguments)).start()
            stack.callback(process.kill)
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        publisher = open_connection(port, ssl.create_default_context(cafile=get_ca_path(config)))
        time.sleep(3)  # The server's first PING must not fall into a delivery.
        yield NatsRun(server.pid, stack.enter_context(publisher), pipes)
