"""The process that carries one link of the `proxy` emulator. Arguments: LISTEN_PORT:TARGET_PORT...

All connections of a direction share its rate. A blackhole stalls them, connection closes included, until the
link is up again, as TCP retransmission would. A link that is down in either direction resets them. The module
`emulator` describes the commands on standard input.
"""

import asyncio
import contextlib
import functools
import sys
import time

from polaris_relay.testbed.network.addresses import LOOPBACK_HOST

SEGMENT_DURATION_S = 0.002
"""Transmission time of one segment. Connections take turns at this granularity."""
MIN_SEGMENT_BYTES = 1448
MAX_SEGMENT_BYTES = 128 * 1024
MAX_SEGMENTS_IN_FLIGHT = 256
"""Bounds the memory of a connection whose receiver has stopped reading."""


class ProxyDirection:
    """Delays and paces the byte streams that cross a link in one direction."""

    def __init__(self) -> None:
        self.state = "down"
        self.delivered_bytes = 0
        self._bytes_per_s = 1.0
        self._delay_s = 0.0
        self._idle_time = 0.0
        """When the last accepted segment will have been transmitted."""
        self._is_up = asyncio.Event()

    def set_conditions(self, state: str, rate_mbps: float, delay_ms: float) -> None:
        self.state = state
        self._bytes_per_s = rate_mbps * 1e6 / 8
        self._delay_s = delay_ms / 1000
        if state == "up":
            self._is_up.set()
        else:
            self._is_up.clear()

    async def accept_segments(
        self, reader: asyncio.StreamReader, segments: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        """Queue each segment with its delivery time. An empty segment ends the stream."""
        while True:
            segment_bytes = int(self._bytes_per_s * SEGMENT_DURATION_S)
            try:
                data = await reader.read(min(max(segment_bytes, MIN_SEGMENT_BYTES), MAX_SEGMENT_BYTES))
            except OSError:
                data = b""
            await self._is_up.wait()
            transmitted_time = max(self._idle_time, time.monotonic()) + len(data) / self._bytes_per_s
            self._idle_time = transmitted_time
            await segments.put((transmitted_time + self._delay_s, data))
            if not data:
                return
            # Waking early keeps the link busy despite timer latency.
            await _sleep_until(transmitted_time - 2 * SEGMENT_DURATION_S)

    async def deliver_segments(
        self, segments: asyncio.Queue[tuple[float, bytes]], writer: asyncio.StreamWriter
    ) -> None:
        while True:
            delivery_time, data = await segments.get()
            await _sleep_until(delivery_time)
            await self._is_up.wait()
            if not data:
                writer.write_eof()
                return
            writer.write(data)
            self.delivered_bytes += len(data)
            await writer.drain()


class ProxyLink:
    def __init__(self) -> None:
        self._directions = (ProxyDirection(), ProxyDirection())
        self._connections: set[asyncio.Task[None]] = set()

    def accept_connection(
        self, target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self._is_down:
            writer.transport.abort()
            return
        task = asyncio.create_task(self._forward_connection(target_port, reader, writer))
        self._connections.add(task)
        task.add_done_callback(self._connections.discard)
        task.add_done_callback(lambda _: writer.close())

    def run_command(self, line: str) -> str:
        verb, direction_index, *arguments = line.split()
        direction = self._directions[int(direction_index)]
        if verb == "set":
            direction.set_conditions(arguments[0], float(arguments[1]), float(arguments[2]))
        if self._is_down:
            for connection in self._connections:
                connection.cancel()
        return f"{direction.delivered_bytes} 0 0 0"

    @property
    def _is_down(self) -> bool:
        return any(direction.state == "down" for direction in self._directions)

    async def _forward_connection(
        self, target_port: int, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        try:
            target_reader, target_writer = await asyncio.open_connection(LOOPBACK_HOST, target_port)
            streams = (client_reader, target_writer), (target_reader, client_writer)
            with contextlib.closing(target_writer):
                async with asyncio.TaskGroup() as tasks:
                    for direction, (reader, writer) in zip(self._directions, streams, strict=True):
                        segments = asyncio.Queue[tuple[float, bytes]](MAX_SEGMENTS_IN_FLIGHT)
                        tasks.create_task(direction.accept_segments(reader, segments))
                        tasks.create_task(direction.deliver_segments(segments, writer))
        except* OSError:
            pass  # One endpoint is gone. Closing both sockets tells the other.


async def _sleep_until(monotonic_time: float) -> None:
    await asyncio.sleep(monotonic_time - time.monotonic())


async def run_link(port_pairs: list[str]) -> None:
    link = ProxyLink()
    with contextlib.ExitStack() as servers:
        for port_pair in port_pairs:
            listen_port, target_port = map(int, port_pair.split(":"))
            accept_connection = functools.partial(link.accept_connection, target_port)
            server = await asyncio.start_server(accept_connection, LOOPBACK_HOST, listen_port, backlog=1024)
            servers.callback(server.close)
        while line := await asyncio.to_thread(sys.stdin.readline):
            print(link.run_command(line), flush=True)


if __name__ == "__main__":
    asyncio.run(run_link(sys.argv[1:]))
