"""A node's connection to the cluster: drives the sans-I/O transport classes with sockets and a clock.

Every method runs on the event loop's thread, and times are readings of `time.monotonic()`. No callback runs
inside `send` or `notify_chunks`, so callbacks may call both.
"""

import asyncio
import functools
import logging
import math
import random
import ssl
import time
from collections.abc import Callable, Iterable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import LinkStatus
from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Priority
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.runtime.framing import Buffer
from polaris_relay.runtime.memory_budget import MemoryBudget
from polaris_relay.runtime.tasks import FATAL_CONTEXT_KEY, TaskSet
from polaris_relay.security.credentials import get_peer_generation
from polaris_relay.security.generations import GenerationTable
from polaris_relay.transport.bundles import decode_bundles
from polaris_relay.transport.channel import IDLE_FEEDBACK_INTERVAL_S, Channel, LinkUsage
from polaris_relay.transport.channel_table import ChannelStatus, ChannelTable, sum_sent_bytes
from polaris_relay.transport.chunk_handler import ChunkHandler
from polaris_relay.transport.chunk_receiver import ChunkReceiver
from polaris_relay.transport.connector import Connector
from polaris_relay.transport.encrypted_stream import EncryptedStream, StreamCallbacks
from polaris_relay.transport.frames import (
    Bundle,
    BundleList,
    ChunkHeader,
    Feedback,
    Fragment,
    Frame,
    Hello,
    LinkReport,
    Padding,
    ReplacementNotice,
    Resumption,
    StreamEnd,
)
from polaris_relay.transport.link_state import LinkStateTable
from polaris_relay.transport.router import MessageRouter
from polaris_relay.transport.scheduler import Scheduler
from polaris_relay.transport.sockets import is_bbr_available
from polaris_relay.transport.transfer import Stream

logger = logging.getLogger(__name__)

_TICK_INTERVAL_S = 0.05
"""While a channel is active, stalled or being dialed. Otherwise a tick comes when a heartbeat is due."""
_IDLE_TICK_INTERVAL_S = 0.25
_ESTIMATE_INTERVAL_S = 0.5
_ACKNOWLEDGEMENT_DELAY_S = 0.01
"""Only the window waits for an acknowledgement, and it has room for 0.15 s."""
_RESUMED_CONTROL_STREAM_COUNT = 2
_RESUMPTION_TIMEOUT_RTT_COUNT, _RETRANSMISSION_TIMEOUT_S = 4, 0.2
"""The answer to a Resumption has time for one retransmission."""
_MIN_TIMER_S = 0.001
"""uvloop rounds a shorter delay to zero, and runs a timer up to this much early."""


class Mesh:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        *,
        on_message: Callable[[Envelope], None],
        on_view: Callable[[NetworkView], None],
        chunk_handler: ChunkHandler | None = None,
        memory: MemoryBudget | None = None,
    ) -> None:
        self.view = NetworkView()
        self.generations = GenerationTable(config)
        self._config = config
        self._node_name = node_name
        self._on_message, self._on_view = on_message, on_view
        self._handler = chunk_handler
        self._tasks = TaskSet()
        self._tick_timer: asyncio.TimerHandle | None = None
        self._tick_time = math.inf
        self._next_estimate_time = 0.0
        self._table = ChannelTable(config, node_name, uses_bbr=is_bbr_available())
        self._link_state = LinkStateTable(config, node_name)
        self._router = MessageRouter(config, node_name, self._table, self._link_state, random.Random())
        self._scheduler = Scheduler(self._table, self._router, chunk_handler, self._start_read)
        self._connector = Connector(
            config, node_name, self._table, self.generations, self._add_stream, self._resume_session
        )
        self._session_generations: dict[Channel, int] = {}
        """The generation in the peer's certificate, for each channel's latest session."""
        announce = functools.partial(self._write_feedback, self._table.channels)
        self._receiver = (
            None if chunk_handler is None else ChunkReceiver(chunk_handler, self._tasks, announce, memory)
        )
        self._is_running = False
        self._is_work_pending = self._has_spare_timer = False
        self._deliveries: list[tuple[list[Envelope], int]] = []
        """Messages of one source, and its generation."""
        self._peers_to_schedule: dict[str, None] = {}
        self._paced_peers: set[str] = set()
        """Peers for which a timer will run the scheduler."""
        self._channels_to_acknowledge: set[Channel] = set()
        self._usage = LinkUsage([], {link: cap.create_report() for link, cap in self._table.caps.items()})
        role = config.nodes[node_name].role
        self._siblings = [
            channel for channel in self._table.local if config.nodes[channel.spec.peer].role is role
        ]
        """The channels to the nodes that share this node's links."""
        self._stalled_channels: set[Channel] = set()
        self._is_view_pending = False
        self._is_bulk_paused = False

    async def start(self) -> None:
        """Listen and start dialing. Returns before any peer is connected."""
        if self._table.by_link and not is_bbr_available():
            logger.warning(
                "TCP BBR is unavailable: at 150 ms and 1% loss a link carries under 50 Mb/s instead of 900. "
                "Run `modprobe tcp_bbr` and add bbr to net.ipv4.tcp_allowed_congestion_control."
            )
        self._loop = asyncio.get_running_loop()
        self._connector.start()
        self._is_running = True
        self._request_tick(time.monotonic())

    async def close(self) -> None:
        self._is_running = False
        if self._tick_timer is not None:
            self._tick_timer.cancel()
        await self._connector.close()
        for channel in self._table.channels:
            channel.end_session()
        await self._tasks.close()

    def send(self, destination_node: str, message: Message, priority: Priority = Priority.CONTROL) -> None:
        """Send without blocking. The message is dropped if there is no route or its class's queue is full.

        Small urgent messages of one iteration of the event loop share frames. `message` must not change.
        Raises InvalidInputError if the encoded message exceeds MAX_MESSAGE_BYTES.
        """
        if not self._is_running:
            return
        if destination_node == self._node_name:
            self._loop.call_soon(self._on_message, Envelope(destination_node, message, time.monotonic()))
            return
        self._router.send_message(destination_node, message, priority, time.monotonic())
        self._request_work()

    def notify_chunks(self, peer: str) -> None:
        """Announce that the chunk handler has new chunks for `peer`."""
        self._request_scheduling([peer])

    def get_link_statuses(self) -> list[LinkStatus]:
        return self._table.list_statuses("bbr" if is_bbr_available() else "system default")

    def get_channel_statuses(self) -> list[ChannelStatus]:
        return self._table.list_channel_statuses()

    def get_counters(self) -> dict[str, int]:
        sent_bytes = sum_sent_bytes(self._table.channels)
        return {
            "tail_duplicate_bytes": sent_bytes["duplicate"],
            "probe_bytes": sent_bytes["probe"],
            "channel_failures": sum(channel.ended_session_count for channel in self._table.channels),
            **self._router.counters,
        }

    @property
    def _lowest_accepted(self) -> Priority:
        return self._receiver.lowest_accepted if self._receiver else Priority.BULK

    def _is_relay(self, node_name: str) -> bool:
        return self._config.nodes[node_name].role is NodeRole.RELAY

    def _add_stream(self, channel: Channel, connection: ssl.SSLSocket, hello: Hello) -> None:
        self._end_other_session(channel, hello.session_id)
        if channel.session_id is None:
            if (generation := get_peer_generation(connection)) != self._session_generations.get(channel):
                channel.close_parked_streams()
            self._session_generations[channel] = generation
        stream: EncryptedStream
        callbacks = StreamCallbacks(
            on_received=lambda byte_count, frames: self._handle_frames(channel, stream, byte_count, frames),
            on_writable=functools.partial(self.notify_chunks, channel.spec.peer),
            on_error=lambda error: self._handle_stream_error(channel, stream, error),
        )
        stream = EncryptedStream(connection, hello.stream_secret, callbacks, is_dialer=channel.spec.is_dialer)
        self._join_session(channel, stream, hello)

    def _resume_session(self, channel: Channel, session_id: int) -> None:
        """Start the dialer's session on the parked streams, which need no handshake and no slow start."""
        streams = list(channel.parked_streams)
        for index, stream in enumerate(streams):
            header = Resumption(session_id, is_control=index >= len(streams) - _RESUMED_CONTROL_STREAM_COUNT)
            self._join_session(channel, stream, header)
        if streams:
            channel.unconfirmed_streams.update(streams)
            timeout_s = _RESUMPTION_TIMEOUT_RTT_COUNT * channel.rtt_s + _RETRANSMISSION_TIMEOUT_S
            self._loop.call_later(timeout_s, self._close_unconfirmed_streams, channel, session_id)

    def _close_unconfirmed_streams(self, channel: Channel, session_id: int) -> None:
        """A firewall may have forgotten them during the outage, and drop their packets silently."""
        while channel.session_id == session_id and channel.unconfirmed_streams:
            error = TimeoutError("the peer has not resumed the stream")
            self._handle_stream_error(channel, channel.unconfirmed_streams.pop(), error)

    def _end_other_session(self, channel: Channel, session_id: int) -> None:
        if channel.session_id not in (None, session_id):
            self._fail_channel(channel, ConnectionError("the peer started a new session"))

    def _join_session(self, channel: Channel, stream: Stream, header: Hello | Resumption) -> None:
        if channel.session_id is None:
            channel.start_session(header.session_id, time.monotonic())
        if isinstance(header, Resumption):
            channel.resume_stream(stream, is_control=header.is_control)
            stream.write_frame(Frame(header))
        self._activate_channel(channel, time.monotonic())
        if header.is_control:
            channel.control_streams.append(stream)
            self._write_feedback([channel])
        else:
            channel.data_streams[stream] = 0
            self.notify_chunks(channel.spec.peer)

    def _handle_stream_error(self, channel: Channel, stream: Stream, error: Exception) -> None:
        if stream in channel.parked_streams:
            channel.close_stream(stream)
        elif isinstance(error, OSError) and channel.control_streams not in ([], [stream]):
            self._scheduler.close_stream(channel, stream)
            self._activate_channel(channel, time.monotonic())
            self._refresh_view()  # The stream may have lost a report.
        else:
            self._fail_channel(channel, error)

    def _fail_channel(self, channel: Channel, error: Exception) -> None:
        """The one boundary at which link failures and protocol violations are handled."""
        if channel.monitor.is_up or isinstance(error, ProtocolError):
            logger.warning("channel down: peer=%s link=%s: %s", channel.spec.peer, channel.spec.link, error)
        self._link_state.remove_report(channel.spec)
        self._scheduler.end_session(channel, parks_streams=isinstance(error, OSError))
        self._activate_channel(channel, time.monotonic())
        self._refresh_view()

    def _handle_frames(
        self, channel: Channel, stream: EncryptedStream, byte_count: int, frames: list[Frame]
    ) -> None:
        now = time.monotonic()
        if not self.generations.accept_generation(channel.spec.peer, self._session_generations[channel]):
            raise ProtocolError(f"the peer has been replaced: name={channel.spec.peer}")
        if byte_count and stream not in channel.parked_streams:
            channel.handle_bytes(byte_count, now)
        for frame in frames:
            if isinstance(frame.header, Resumption) and not channel.spec.is_dialer:
                self._end_other_session(channel, frame.header.session_id)
                if stream not in channel.parked_streams:  # It was not idle at this end.
                    self._scheduler.close_stream(channel, stream)
                    return
                self._join_session(channel, stream, frame.header)
                continue
            if stream in channel.parked_streams:
                channel.close_stream(stream)  # The peer has used it in the previous session.
                return
            is_accepted = self._handle_frame(channel, stream, frame, now)
            if frame.transfer_id:
                channel.record_receipt(frame.transfer_id, is_accepted=is_accepted)
                self._request_acknowledgement(channel)
                self._activate_channel(channel, now)

    def _handle_frame(self, channel: Channel, stream: EncryptedStream, frame: Frame, now: float) -> bool:
        """Return False to refuse the frame. Raises ProtocolError if the peer may not send it."""
        header, peer = frame.header, channel.spec.peer
        if isinstance(header, Padding):
            pass
        elif isinstance(header, BundleList):
            for bundle in self._router.exclude_duplicates(decode_bundles(header)):
                self._handle_messages(channel, bundle, b"", now)
        elif isinstance(header, Feedback):
            self._handle_feedback(channel, header, now)
        elif isinstance(header, Fragment):
            self._handle_messages(channel, header, frame.payload, now)
        elif isinstance(header, ChunkHeader) and self._receiver and self._is_relay(peer):
            sent_time = channel.monitor.convert_peer_time(header.sent_time, now)
            if header.chunk.urgency.priority is Priority.FRESH:
                self._scheduler.policy.handle_fresh_chunk(sent_time - header.chunk.age_s, now)
            return self._receiver.accept_chunks(peer, header.split_payload(frame.payload), sent_time)
        elif isinstance(header, LinkReport) and self._is_relay(peer):
            self._link_state.put_report(channel.spec, header)
            self._refresh_view()
        elif isinstance(header, StreamEnd) and not channel.spec.is_dialer:
            channel.retirement.retire_stream(stream)
            self._activate_channel(channel, now)
        elif isinstance(header, Resumption):
            channel.unconfirmed_streams.discard(stream)
        elif isinstance(header, ReplacementNotice):
            self._connector.handle_replacement_notice(peer, header)
        else:
            raise ProtocolError(f"unexpected frame: type={type(header).__name__} peer={peer}")
        return True

    def _handle_feedback(self, channel: Channel, feedback: Feedback, now: float) -> None:
        previous, had_transfers = channel.peer_feedback, bool(channel.transfers)
        self._scheduler.handle_feedback(channel, feedback, now)
        if previous is None:
            logger.info("channel up: peer=%s link=%s", channel.spec.peer, channel.spec.link)
            self._write_feedback([channel])
            self._refresh_view()
        elif previous.urgent_links != feedback.urgent_links:
            self._request_scheduling(self._table.by_peer)
        if (previous is None or now >= channel.idle_time) and self._connector.check_pools(channel):
            self._activate_channel(channel, now)
        if had_transfers or self._scheduler.has_work(channel, now):
            self.notify_chunks(channel.spec.peer)
        else:
            channel.observe_idle(now)

    def _handle_messages(
        self, channel: Channel, item: Bundle | Fragment, payload: Buffer, now: float
    ) -> None:
        self._router.validate_route(channel.spec.peer, item)
        if not self.generations.accept_generation(item.source, item.source_generation):
            self._router.counters["replaced_source_fragments"] += 1
            return
        sent_time = channel.monitor.convert_peer_time(item.sent_time, now)
        self._request_work()
        try:
            if isinstance(item, Bundle):
                self._deliveries.append(
                    (self._router.handle_bundle(item, sent_time, now), item.source_generation)
                )
            elif envelope := self._router.handle_fragment(item, payload, sent_time, now):
                self._deliveries.append(([envelope], item.source_generation))
        except ProtocolError as error:
            self._router.count_invalid_message(error)

    def _request_work(self) -> None:
        if not self._is_work_pending and self._is_running:
            self._is_work_pending = True
            self._loop.call_soon(self._run_pending_work)

    def _run_pending_work(self) -> None:
        """Deliver, forward and schedule once for all that an iteration of the event loop has collected."""
        deliveries, self._deliveries = self._deliveries, []
        for envelopes, generation in deliveries:
            # The source may have been replaced since the messages arrived.
            if envelopes and self.generations.accept_generation(envelopes[0].source, generation):
                self._deliver_messages(envelopes)
        self._is_work_pending = False
        spare_time = self._router.write_bundles(now := time.monotonic())
        if spare_time < math.inf and not self._has_spare_timer:
            self._has_spare_timer = True
            self._loop.call_later(max(spare_time - now, _MIN_TIMER_S), self._resume_spare_copies)
        for peer in self._router.queue.list_waiting_peers():
            self._peers_to_schedule[peer] = None
        if self._peers_to_schedule:
            self._run_scheduler()

    def _deliver_messages(self, envelopes: list[Envelope]) -> None:
        for envelope in envelopes:
            try:
                self._on_message(envelope)
            except Exception as error:  # Like that of any callback, it must not affect the others.
                self._loop.call_exception_handler({"message": "a message handler failed", "exception": error})

    def _resume_spare_copies(self) -> None:
        self._has_spare_timer = False
        self._request_work()

    def _request_acknowledgement(self, channel: Channel) -> None:
        if channel not in self._channels_to_acknowledge:
            self._channels_to_acknowledge.add(channel)
            self._loop.call_later(_ACKNOWLEDGEMENT_DELAY_S, self._write_feedback, [channel])

    def _write_feedback(self, channels: list[Channel]) -> None:
        for channel in channels:
            self._channels_to_acknowledge.discard(channel)
            channel.write_feedback(self._lowest_accepted, self._usage, time.monotonic())

    def _request_scheduling(self, peers: Iterable[str]) -> None:
        for peer in peers:
            self._peers_to_schedule[peer] = None
            self._request_work()

    def _run_scheduler(self) -> None:
        peers, self._peers_to_schedule = self._peers_to_schedule, {}
        for peer in peers:
            resume_time = self._scheduler.schedule_peer(peer, now := time.monotonic())
            for channel in self._table.by_peer.get(peer, ()):
                if channel.transfers:
                    self._activate_channel(channel, now)
            if resume_time is not None and peer not in self._paced_peers:
                self._paced_peers.add(peer)
                self._loop.call_later(max(resume_time - now, _MIN_TIMER_S), self._resume_peer, peer)
        urgent_links = self._scheduler.policy.observe_links(time.monotonic())
        self._report_capped_bytes()
        if urgent_links != self._usage.urgent_links:
            self._usage = self._usage._replace(urgent_links=urgent_links)
            self._write_feedback([channel for channel in self._siblings if self._is_relay(channel.spec.peer)])
            self._request_scheduling(self._table.by_peer)

    def _report_capped_bytes(self) -> None:
        caps = self._table.caps
        for cap in caps.values():
            cap.settle_frames(time.monotonic())
        if any(cap.is_report_due for cap in caps.values()):
            reports = {link: cap.create_report() for link, cap in caps.items()}
            self._usage = self._usage._replace(capped_bytes=reports)
            for channel in self._siblings:
                self._request_acknowledgement(channel)

    def _resume_peer(self, peer: str) -> None:
        self._paced_peers.remove(peer)
        self.notify_chunks(peer)

    def _start_read(self, channel: Channel, transfer_id: int, chunks: list[Chunk]) -> None:
        self._tasks.start_task(self._read_chunks(channel, transfer_id, chunks))

    async def _read_chunks(self, channel: Channel, transfer_id: int, chunks: list[Chunk]) -> None:
        contents: list[ChunkData | None] = []
        try:
            if self._handler is not None:
                contents = await self._handler.read_chunks(chunks)
        finally:
            self._scheduler.handle_chunk_read(channel, transfer_id, contents, time.monotonic())
            self.notify_chunks(channel.spec.peer)

    def _refresh_view(self) -> None:
        self._router.clear_routes()
        if not self._is_view_pending:
            self._is_view_pending = True
            self._loop.call_soon(self._publish_view)

    def _publish_view(self) -> None:
        self._is_view_pending = False
        self._table.update_heartbeat_needs(time.monotonic())
        self._scheduler.reroute_stalled_fragments()
        self._request_scheduling(self._table.by_peer)
        if self._is_relay(self._node_name):
            reports = {site: self._link_state.create_report(site) for site in self._config.sites}
            for channel in self._table.channels:
                channel.write_report(reports[self._config.nodes[channel.spec.peer].site])
        if self._is_running and self._router.view != self.view:
            self.view = self._router.view
            self._on_view(self.view)

    def _activate_channel(self, channel: Channel, now: float) -> None:
        channel.mark_active(now)
        if self._tick_time > now + _TICK_INTERVAL_S:
            self._request_tick(get_next_period_time(now, _TICK_INTERVAL_S))

    def _request_tick(self, tick_time: float) -> None:
        if self._is_running and tick_time < self._tick_time:
            if self._tick_timer is not None:
                self._tick_timer.cancel()
            self._tick_time = tick_time
            delay_s = max(tick_time - time.monotonic(), 0.0) + _MIN_TIMER_S
            self._tick_timer = self._loop.call_later(delay_s, self._run_tick)

    def _run_tick(self) -> None:
        try:
            self._handle_tick()
        except Exception as error:
            self._tick_time = -math.inf  # No further tick is requested.
            context = {"message": "a tick failed", "exception": error, FATAL_CONTEXT_KEY: True}
            self._loop.call_exception_handler(context)

    def _handle_tick(self) -> None:
        self.generations.validate_own_generation(self._node_name)
        now = time.monotonic()
        self._tick_time = math.inf
        next_time, is_active = get_next_period_time(now, _IDLE_TICK_INTERVAL_S), False
        stalled_channels = set()
        for channel in self._table.channels:
            if channel.session_id is not None:
                next_time = min(next_time, self._check_liveness(channel, now))
            if channel.monitor.is_stalled:
                stalled_channels.add(channel)
            if now < channel.idle_time or (channel.spec.is_dialer and not channel.monitor.is_up):
                is_active = True
                self._check_streams(channel, now)
        if self._is_bulk_paused != (is_paused := self._scheduler.policy.is_relay_paused(now)):
            self._is_bulk_paused = is_paused
            self._request_scheduling(self._table.by_peer)
        if is_active or stalled_channels:
            next_time = min(next_time, get_next_period_time(now, _TICK_INTERVAL_S))
            self._table.sample_link_rates(now)
        self._report_capped_bytes()
        self._check_view(stalled_channels, now, is_active=is_active)
        self._request_tick(next_time)

    def _check_view(self, stalled_channels: set[Channel], now: float, *, is_active: bool) -> None:
        if stalled_channels:
            self._table.mark_silent_links()
            stalled_channels = {channel for channel in self._table.channels if channel.monitor.is_stalled}
        if stalled_channels != self._stalled_channels:
            self._router.counters["channel_stalls"] += len(stalled_channels - self._stalled_channels)
            self._stalled_channels = stalled_channels
            self._refresh_view()
        elif now >= self._next_estimate_time and self._is_relay(self._node_name):
            interval_s = _ESTIMATE_INTERVAL_S if is_active else IDLE_FEEDBACK_INTERVAL_S
            self._next_estimate_time = get_next_period_time(now, interval_s)
            if self._link_state.update_own_links(self._table.estimate_links()):
                self._refresh_view()

    def _check_liveness(self, channel: Channel, now: float) -> float:
        """Return the time of the channel's next heartbeat, or that of its stall if no byte arrives."""
        monitor = channel.monitor
        if monitor.check_timeout(now):
            timeout_s = self._config.settings.link_timeout_s
            self._fail_channel(channel, TimeoutError(f"the peer is silent: link_timeout_s={timeout_s}"))
            return math.inf
        if now >= channel.next_heartbeat_time:
            channel.write_heartbeat(self._lowest_accepted, self._usage, now)
        remaining_s = monitor.stall_timeout_s - monitor.silence_s
        return min(channel.next_heartbeat_time, now + remaining_s if remaining_s > 0 else math.inf)

    def _check_streams(self, channel: Channel, now: float) -> None:
        if self._connector.check_pools(channel):
            channel.mark_active(now)
        if channel.transfers:
            self.notify_chunks(channel.spec.peer)
        if stopped_count := self._scheduler.check_streams(channel, now):
            self._router.counters["stopped_streams"] += stopped_count
            logger.warning(
                "replacing data streams that stopped: peer=%s link=%s count=%d",
                channel.spec.peer,
                channel.spec.link,
                stopped_count,
            )
            self._request_scheduling(self._router.queue.list_waiting_peers())
