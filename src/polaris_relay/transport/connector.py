"""Opens and authenticates streams.

Invariant: no frame is parsed unless the certificate names a node that shares a channel with this one, and no
frame is acted on if that node has been replaced.
"""

import asyncio
import contextlib
import itertools
import logging
import secrets
import socket
import ssl
import time
from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.runtime.encryption import create_codecs, create_stream_secret
from polaris_relay.runtime.framing import FrameDecoder
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.security.credentials import (
    create_client_context,
    create_server_context,
    get_peer_generation,
    get_peer_identity,
)
from polaris_relay.security.generations import GenerationTable
from polaris_relay.transport import sockets
from polaris_relay.transport.capacity import MAX_STREAM_COUNT
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable
from polaris_relay.transport.frames import (
    Frame,
    Header,
    Hello,
    ReplacementNotice,
    consume_bytes,
    encode_frame,
)
from polaris_relay.transport.handshake_limits import HandshakeBudget, HandshakeWindow
from polaris_relay.transport.peering import ChannelSpec

logger = logging.getLogger(__name__)

ALPN_PROTOCOL = "polaris-gcm/1"
"""Names the format of the frames that follow the `Hello`."""

_DIAL_INTERVAL_S = 0.2
"""Attempts overlap, because the kernel would repeat a lost SYN only after a second or more."""
_ACCEPT_RETRY_S = 0.05
"""Lets descriptors become free after the listener has run out of them."""
_HANDSHAKE_TIMEOUT_S = 5.0
_ACCEPT_TIMEOUT_S = 20.0
"""The dialer's handshake ends first. If the acceptor then timed out, its close would fail the channel."""
_MAX_HANDSHAKE_COUNT = 1024
_WARNING_INTERVAL_S = 10.0
_REPLACEMENT_CHECK_INTERVAL_S = 2.0
_NOTICE_TIMEOUT_S = 1.0
"""Time for a replaced peer to read its notice. Closing the socket earlier could reset the connection."""


class Connector:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        table: ChannelTable,
        generations: GenerationTable,
        on_stream: Callable[[Channel, ssl.SSLSocket, Hello], None],
        on_session: Callable[[Channel, int], None],
    ) -> None:
        """`on_session` gets the ID of a session that this node dials, as soon as the peer's host answers."""
        self._config = config
        self._node = config.nodes[node_name]
        self._node_name = node_name
        self._table = table
        self._generations = generations
        self._on_stream, self._on_session = on_stream, on_session
        self._client_context = create_client_context(config, node_name)
        self._server_context = create_server_context(config, node_name)
        self._server_context.num_tickets = 0  # The acceptor sends no TLS record after the handshake.
        for context in (self._client_context, self._server_context):
            context.set_alpn_protocols([ALPN_PROTOCOL])
        self._tasks = TaskSet(is_essential=True)
        self._handshakes = TaskSet()
        self._budget = HandshakeBudget()
        self._windows = {channel: HandshakeWindow() for channel in table.channels}
        self._pool_events = {channel: asyncio.Event() for channel in table.channels if channel.spec.is_dialer}
        self._next_warning_time = 0.0

    def start(self) -> None:
        self._listener = sockets.create_listener(self._node.listen_host, self._node.port)
        self._tasks.start_task(self._accept_connections())
        self._tasks.start_task(self._check_for_replacement())
        for channel in self._table.channels:
            if channel.spec.is_dialer:
                self._tasks.start_task(self._dial_sessions(channel))

    async def close(self) -> None:
        if self._tasks:
            await self._tasks.close()
            await self._handshakes.close()
            self._listener.close()

    def check_pools(self, channel: Channel) -> bool:
        """Wake the dialer of `channel`, and return True, if the session has ended or lacks streams."""
        is_incomplete = channel.spec.is_dialer and (
            channel.session_id is None
            or any(channel.count_missing_streams(is_control=is_control) > 0 for is_control in (True, False))
        )
        if is_incomplete:
            self._pool_events[channel].set()
        return is_incomplete

    def handle_replacement_notice(self, peer: str, notice: ReplacementNotice) -> None:
        """Record that this node has been replaced. Gateways face the public, so only gateways trust one."""
        is_from_gateway = self._config.nodes[peer].role is NodeRole.GATEWAY
        if not is_from_gateway:
            self._generations.merge_generations(notice.site_generations)
        if self._node.role is NodeRole.GATEWAY or not is_from_gateway:
            self._generations.accept_generation(self._node_name, notice.generation)

    def _create_notice(self, peer: str) -> ReplacementNotice:
        nodes, get_generation = self._config.nodes, self._generations.get_generation
        names = (name for name in nodes if nodes[name].site == nodes[peer].site and get_generation(name))
        return ReplacementNotice(get_generation(peer), {name: get_generation(name) for name in names})

    async def _check_for_replacement(self) -> None:
        """No peer dials the address of a replaced host, so a node must ask the peers that are silent."""
        for round_index in itertools.count():
            await asyncio.sleep(_REPLACEMENT_CHECK_INTERVAL_S)
            if not (specs := [channel.spec for channel in self._table.channels if not channel.monitor.is_up]):
                continue
            recorded = await asyncio.to_thread(GenerationTable, self._config)  # By the host's other nodes.
            self._generations.accept_generation(self._node_name, recorded.get_generation(self._node_name))
            if specs := [spec for spec in specs if not spec.is_dialer]:
                self._handshakes.start_task(self._probe_peer(specs[round_index % len(specs)]))

    async def _probe_peer(self, spec: ChannelSpec) -> None:
        """The peer replies with a notice if this node has been replaced, and otherwise closes the socket."""
        with contextlib.suppress(OSError, ProtocolError):
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                connection = await sockets.connect_socket(spec.address, spec.source_host)
                with await sockets.start_tls(
                    connection, self._client_context, spec.peer, self._budget
                ) as secured:
                    await self._refuse_if_replaced(peer := self._authenticate_peer(secured), secured, None)
                    secured.sendall(b"".join(encode_frame(Frame(ReplacementNotice(0)))))
                    if isinstance(notice := await _read_header(secured), ReplacementNotice):
                        self.handle_replacement_notice(peer, notice)

    async def _accept_connections(self) -> None:
        while True:
            try:
                connection = await sockets.accept_socket(self._listener)
            except OSError as error:
                self._log_refusal("listener", error)
                await asyncio.sleep(_ACCEPT_RETRY_S)
                continue
            if len(self._handshakes) < _MAX_HANDSHAKE_COUNT:
                self._handshakes.start_task(self._accept_stream(connection))
            else:
                connection.close()

    async def _accept_stream(self, connection: socket.socket) -> None:
        try:
            async with asyncio.timeout(_ACCEPT_TIMEOUT_S):
                secured = await sockets.start_tls(connection, self._server_context, None, self._budget)
                with sockets.close_on_error(secured):
                    peer = self._authenticate_peer(secured)
                    hello = await _read_header(secured)
                    stream_secret = hello.stream_secret if isinstance(hello, Hello) else None
                    await self._refuse_if_replaced(peer, secured, stream_secret)
                    if isinstance(hello, ReplacementNotice):
                        self.handle_replacement_notice(peer, hello)
                        raise ConnectionError("a notice opens no stream")
                    if not isinstance(hello, Hello):
                        raise ProtocolError(
                            f"unexpected first frame: expected=Hello actual={type(hello).__name__}"
                        )
                    self._on_stream(self._find_channel(peer, hello), secured, hello)
        except (OSError, ProtocolError) as error:
            self._log_refusal("incoming", error)

    def _authenticate_peer(self, connection: ssl.SSLSocket) -> str:
        name, role = get_peer_identity(connection)
        if name not in self._table.by_peer or role.value != self._config.nodes[name].role.value:
            raise ProtocolError(f"the certificate is not that of a peer node: name={name} role={role}")
        if connection.selected_alpn_protocol() != ALPN_PROTOCOL:
            raise ProtocolError(f"the peer has another protocol: name={name} expected_alpn={ALPN_PROTOCOL}")
        return name

    async def _refuse_if_replaced(
        self, peer: str, connection: ssl.SSLSocket, stream_secret: bytes | None
    ) -> None:
        """A peer that has sent a `stream_secret` has left TLS, so its notice is an encrypted frame."""
        generation = get_peer_generation(connection)
        if self._generations.accept_generation(peer, generation):
            return
        newest = self._generations.get_generation(peer)
        with contextlib.suppress(OSError):
            notice = Frame(self._create_notice(peer))
            if stream_secret is None:
                connection.send(b"".join(encode_frame(notice)))
            else:
                encoder, _ = create_codecs(stream_secret, is_dialer=False)
                socket.socket.send(connection, b"".join(encode_frame(notice, encoder)))
            await asyncio.sleep(_NOTICE_TIMEOUT_S)
        raise ProtocolError(
            f"the peer has been replaced: name={peer} generation={generation} newest={newest}"
        )

    def _find_channel(self, peer: str, hello: Hello) -> Channel:
        for channel in self._table.by_peer[peer]:
            if channel.spec.link == hello.link and not channel.spec.is_dialer:
                if len(channel.control_streams) + len(channel.data_streams) >= 2 * MAX_STREAM_COUNT:
                    raise ProtocolError(f"too many streams: peer={peer} limit={2 * MAX_STREAM_COUNT}")
                return channel
        raise ProtocolError(f"the peer does not dial this link: peer={peer} link={str(hello.link)[:100]!r}")

    async def _dial_sessions(self, channel: Channel) -> None:
        was_up = False
        while True:
            connection = await _connect_repeatedly(channel.spec, self._config.settings.link_timeout_s)
            was_up = await self._run_session(channel, connection, opens_pools_early=was_up)
            await asyncio.sleep(channel.monitor.redial_delay_s if was_up else _DIAL_INTERVAL_S)

    async def _run_session(
        self, channel: Channel, connection: socket.socket, *, opens_pools_early: bool
    ) -> bool:
        """Keep the stream pools filled until the session ends, and return whether it was ever up.

        With `opens_pools_early` the pools open before the peer has answered, which saves two round trips.
        """
        session_id, was_up = secrets.randbits(63), False
        openings = {True: TaskSet(), False: TaskSet()}
        openings[True].start_task(self._open_stream(channel, session_id, connection, is_control=True))
        ended_count = channel.ended_session_count
        self._on_session(channel, session_id)
        try:
            while channel.ended_session_count == ended_count and (openings[True] or channel.session_id):
                was_up |= channel.monitor.is_up
                for is_control, tasks in openings.items() if was_up or opens_pools_early else ():
                    missing_count = channel.count_missing_streams(is_control=is_control)
                    for _ in range(min(missing_count, self._windows[channel].size) - len(tasks)):
                        tasks.start_task(self._open_stream(channel, session_id, None, is_control=is_control))
                opens_pools_early = False
                self._pool_events[channel].clear()
                await self._pool_events[channel].wait()
        finally:
            await asyncio.gather(*(tasks.close() for tasks in openings.values()))
        return was_up

    async def _open_stream(
        self, channel: Channel, session_id: int, connection: socket.socket | None, *, is_control: bool
    ) -> None:
        spec, ended_count = channel.spec, channel.ended_session_count
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                connection = connection or await sockets.connect_socket(spec.address, spec.source_host)
                secured = await sockets.start_tls(connection, self._client_context, spec.peer, self._budget)
            with sockets.close_on_error(secured):
                if (name := self._authenticate_peer(secured)) != spec.peer:
                    raise ProtocolError(f"wrong node at {spec.address}: expected={spec.peer} actual={name}")
                await self._refuse_if_replaced(name, secured, None)
                if channel.ended_session_count != ended_count:
                    raise ConnectionError("the session ended during the handshake")
                hello = Hello(spec.link, session_id, is_control, create_stream_secret())
                # The send buffer is empty. Nothing awaits from here on, so the session cannot end meanwhile.
                secured.sendall(b"".join(encode_frame(Frame(hello))))
                self._on_stream(channel, secured, hello)
        except (OSError, ProtocolError) as error:
            self._log_refusal(spec.peer, error)
        if channel.monitor.is_up:
            self._windows[channel].record_handshake(time.monotonic() - start_time)

    def _log_refusal(self, endpoint: str, error: Exception) -> None:
        """Warn of errors that need an operator, at a bounded rate. Failing links cause the others."""
        is_transient = isinstance(
            error, ConnectionError | TimeoutError | ssl.SSLEOFError | ssl.SSLZeroReturnError
        )
        if not is_transient and time.monotonic() >= self._next_warning_time:
            self._next_warning_time = time.monotonic() + _WARNING_INTERVAL_S
            logger.warning("cannot open a stream: endpoint=%s: %s", endpoint, error)


async def _read_header(connection: ssl.SSLSocket) -> Header:
    decoder, frame = FrameDecoder(), None
    while frame is None:
        frame = consume_bytes(decoder, await sockets.receive_into(connection, decoder.get_buffer()))
    return frame.header


async def _connect_repeatedly(spec: ChannelSpec, timeout_s: float) -> socket.socket:
    """Start an attempt every _DIAL_INTERVAL_S, or two to a partner, and return the first connection."""
    result: asyncio.Future[socket.socket] = asyncio.get_running_loop().create_future()

    async def attempt_connection() -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(timeout_s):
                connection = await sockets.connect_socket(spec.address, spec.source_host)
            if result.done():
                connection.close()
            else:
                result.set_result(connection)

    attempts = TaskSet()
    try:
        while not result.done():
            attempts.start_task(attempt_connection())
            await asyncio.wait([result], timeout=_DIAL_INTERVAL_S / (2 if spec.is_partner else 1))
    finally:
        await attempts.close()
    return result.result()
