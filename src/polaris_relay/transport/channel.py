"""The streams to one peer over one link, and the transfers on them. Sans-I/O.

Invariants:
- A transfer is acknowledged, refused, or returned by `close_stream` or `end_session`.
- A stream fails alone, unless it is the last control stream.
- A transfer is written only to a stream with almost nothing unsent, in class order.
- Control streams carry no transfers.
"""

import itertools
import math
from collections import Counter, deque
from typing import NamedTuple

from polaris_relay.config.cluster import Settings
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.transport.capacity import (
    FAST_CHANNEL_STREAM_COUNT,
    LINK_STREAM_COUNT,
    LONG_RTT_S,
    MAX_STREAM_COUNT,
    SLOW_LINK_BYTES_PER_S,
    CapacityEstimator,
)
from polaris_relay.transport.frames import (
    BundleList,
    ChunkHeader,
    Feedback,
    Fragment,
    Frame,
    LinkReport,
    Padding,
)
from polaris_relay.transport.link_cap import LinkCap
from polaris_relay.transport.link_monitor import LinkMonitor
from polaris_relay.transport.peering import ChannelSpec
from polaris_relay.transport.rate_control import BbrRateController, RateController, SenderState
from polaris_relay.transport.retirement import StreamRetirement
from polaris_relay.transport.stream_demand import StreamDemand, count_minimum_streams
from polaris_relay.transport.stream_watchdog import StreamWatchdog
from polaris_relay.transport.transfer import Stream, Transfer

_TAIL_PADDING_INTERVAL_S = 0.02
_MAX_CHUNK_PADDING_FRAMES_PER_S = 250
"""The interval grows while many streams carry chunks, and is at its minimum for an image's last ones."""
_CHUNK_TRANSMISSION_S = 0.15
"""On a link that is not slow, a stream has transmitted a chunk this long after the write."""
_SLOW_LINK_STREAMS_PER_S = 4
_LINK_MESSAGE_STREAM_COUNT = 16
"""Streams of a fast link on which a batch finds no chunk ahead of it, even after the rate has collapsed."""
_EXPRESS_STREAM_COUNT = 2
"""Streams of a short channel that carry only express chunks and messages. One may be repairing a loss."""
_MIN_BATCH_BYTES = 64 * 1024
"""A smaller message, such as a manifest, takes a few packets on each stream and needs no empty link."""
_OVERDUE_RTT_COUNT = 4
_PROBE_PAYLOAD = bytes(64 * 1024)
_PROBE_DURATION_S = 4.0
_UNMEASURED_PROBE_DURATION_S = 30.0
"""Urgent traffic or a busy host can interrupt a measurement."""
_CAPPED_PROBE_S = 1.0
"""The probe counts as bulk, and may take this much of a link's cap from a backlog."""
_SLOW_LINK_PROBE_INTERVAL_S = 60.0
"""A probe after each reconnection would keep a slow link that flaps saturated in both directions."""
_REVERSE_PROBE_SHARE = 0.25
"""Only batches travel upstream, and they need smaller windows than images."""
_BULK_READ_AHEAD = 2
"""Chunks loading per stream. With one, a relay that is busy receiving starves the next hop."""
_MAX_READ_AHEAD_BYTES = 48 * 1024**2
_MAX_IDLE_BYTES_PER_S = 16_000
"""Heartbeats and control messages stay below this rate."""
_MAX_HEDGE_WAIT_FACTOR = 4
"""A hedge has stopped too if its channel has since delivered this many times the unacknowledged bytes."""
_ACKNOWLEDGEMENT_REPEAT_COUNT = 3
"""Consecutive feedback frames use different streams, so a repeat bypasses a stream that lost a packet."""
_SPARE_RATE_SHARE = 0.25
_MAX_SPARE_BURST_S = 0.2
"""A burst of spare copies fits the 50 ms queue of a link."""
_ACTIVITY_TIMEOUT_S = 1.0
"""Feedback repeats a change, and the rate estimates see the end of a transfer, for this long."""
IDLE_FEEDBACK_INTERVAL_S = 2.0
"""Gives ten samples to the filters of the round trip and of the clock offset."""
_FLAP_MEMORY_S = 60.0
"""For this long after a session has been resumed, a fast link keeps a spare stream for each one in use."""
_WARM_UP_S = 2.0
"""The spare streams carry chunks for this long, which opens their TCP windows."""
_HEARTBEAT = Frame(Padding())


class LinkUsage(NamedTuple):
    """What a node tells its siblings of its traffic on the links. `Feedback` describes the fields."""

    urgent_links: list[str]
    capped_bytes: dict[str, list[int]]


NO_LINK_USAGE = LinkUsage([], {})


class Channel:
    def __init__(
        self, spec: ChannelSpec, settings: Settings, *, uses_bbr: bool, cap: LinkCap | None = None
    ) -> None:
        self.spec = spec
        self.cap = cap
        """The channels of a link share it."""
        self.max_rate = (cap.get_rate(Priority.FRESH) if cap else math.inf) / spec.partner_count
        """An even share of the link's `max_mbps`, in bytes per second."""
        self.monitor = LinkMonitor(settings.link_timeout_s, is_link=spec.link is not None)
        self.estimator = CapacityEstimator()
        self.watchdog = StreamWatchdog()
        self.rate_controller = (
            BbrRateController(self.monitor, self.estimator, spec.partner_count)
            if uses_bbr and settings.rate_control
            else RateController(self.monitor, self.estimator, spec.partner_count, uses_bbr=uses_bbr)
        )
        self.sent_bytes: Counter[str] = Counter()
        """Payload by class name, and under "duplicate" and "probe"."""
        self.ended_session_count = 0
        self.lowest_written_priority = Priority.BULK
        """FRESH while the scheduler pauses bulk, so that chunks that are already loaded wait too."""
        self.needs_fast_heartbeats = True
        self._settings = settings
        self._last_transfer_id = 0
        self._control_write_count = 0
        self._probe_start_time = math.inf
        self.parked_streams: dict[Stream, None] = {}
        """The data streams that were idle when the last session ended. They carry nothing until resumed."""
        self._clear_session()
        self.update_limits()

    def _clear_session(self) -> None:
        self.session_id: int | None = None
        self.control_streams: list[Stream] = []
        self.data_streams: dict[Stream, int] = {}
        """Unacknowledged bytes by stream."""
        self.peer_feedback: Feedback | None = None
        self.next_heartbeat_time = self._next_feedback_time = 0.0
        self.idle_time = 0.0
        """Until then the channel is active: each heartbeat is feedback, and ticks examine its streams."""
        self.is_resumed = False
        """Whether the session has streams of the previous one."""
        self.unconfirmed_streams: set[Stream] = set()
        """The streams on which the dialer has sent a Resumption, and received none."""
        self._sent_state: tuple[object, ...] = ()
        self.transfers: dict[int, Transfer] = {}
        """Loading, ready and written transfers by ID, oldest first."""
        self.pending_bytes = [0] * len(Priority)
        """Size of `transfers` by class."""
        self._transfer_counts = [0] * len(Priority)
        self._demand = StreamDemand()
        self._throttled_streams: set[Stream] = set()
        self._overdue_streams: set[Stream | None] = set()
        self._last_hedge = 0.0, 0
        """The time of the last hedge, and the channel's delivered bytes at that time."""
        self._unwritten_bytes = [0] * len(Priority)
        self._ready_ids: list[deque[int]] = [deque() for _ in Priority]
        self._express_stream_count = 0
        """Above zero once a short channel has had an express chunk. Those pass the socket buffers."""
        self._received_bytes = 0
        self._acknowledged_ids: deque[list[int]] = deque([[]], _ACKNOWLEDGEMENT_REPEAT_COUNT)
        self._refused_ids: list[int] = []
        self._sent_report: LinkReport | None = None
        self.retirement = StreamRetirement(self.data_streams, self.transfers.values())
        self._next_padding_time = self._fresh_write_time = 0.0
        self._spare_time = 0.0
        """When a slow link's share for spare copies will have carried those that were written."""
        self.next_fragment_time = 0.0
        """On a slow link, no urgent fragment starts before this time."""
        share = (1.0 if self.spec.is_upstream else _REVERSE_PROBE_SHARE) / self.spec.partner_count
        max_bytes = _CAPPED_PROBE_S * self.cap.get_rate(Priority.BULK) if self.cap else math.inf
        self._probe_bytes = min(self._settings.link_probe_mb * 1e6, max_bytes) * share

    @property
    def rtt_s(self) -> float:
        return self.monitor.rtt_s or 0.0

    @property
    def keeps_idle_streams(self) -> bool:
        return self.spec.is_partner and self.rtt_s > LONG_RTT_S

    @property
    def is_measured_slow(self) -> bool:
        """An overflow bounds the rate too, because messages can keep interrupting the probe's measurement."""
        bound = self.estimator.peak_rate if self.rate_controller.has_overflowed else math.inf
        rate = min(self.estimator.capacity or bound, self.max_rate)
        return rate * self.spec.partner_count < SLOW_LINK_BYTES_PER_S

    @property
    def is_throttled(self) -> bool:
        return bool(self._throttled_streams)

    @property
    def has_idle_stream(self) -> bool:
        """Whether one of the streams that chunks use has nothing unacknowledged."""
        return not all(itertools.islice(self.data_streams.values(), self.limits.stream_count))

    @property
    def capacity(self) -> float | None:
        """The measured capacity, or the share of the link's cap once the channel has carried half of it."""
        if self.estimator.capacity is not None:
            return min(self.estimator.capacity, self.max_rate)
        return self.max_rate if 2 * self.estimator.peak_rate > self.max_rate else None

    @property
    def downstream_capacity(self) -> float | None:
        """Capacity in the direction in which images travel, in bytes per second."""
        if self.spec.is_upstream:
            return self.capacity
        return self.peer_feedback.capacity_bytes_per_s if self.peer_feedback else None

    def start_session(self, session_id: int, now: float) -> None:
        self.session_id = session_id
        if not (self.is_measured_slow and now < self._probe_start_time + _SLOW_LINK_PROBE_INTERVAL_S):
            self._probe_start_time = math.inf
        self.mark_active(now)
        self.monitor.start_session(now)
        self.estimator.start_session()
        self.watchdog.restart_timeouts(now)

    def mark_active(self, now: float) -> None:
        self.idle_time = now + _ACTIVITY_TIMEOUT_S

    def end_session(self, *, parks_streams: bool = False) -> list[Transfer]:
        """Close every stream or park the idle ones, and return the transfers that were not acknowledged."""
        transfers, feedback = list(self.transfers.values()), self.peer_feedback
        self.close_parked_streams()
        if parks_streams and self.keeps_idle_streams and feedback and feedback.accepts_resumption:
            self.parked_streams = {
                stream: None for stream, size in self.data_streams.items() if not size and stream.is_idle
            }
        for stream in (*self.control_streams, *self.data_streams, *self.retirement.streams):
            if stream not in self.parked_streams:
                stream.close()
        self.monitor.end_session()
        self.ended_session_count += 1
        self._clear_session()
        self.rate_controller.end_session()
        self.update_limits()
        return transfers

    def close_parked_streams(self) -> None:
        while self.parked_streams:
            self.parked_streams.popitem()[0].close()

    def resume_stream(self, stream: Stream, *, is_control: bool) -> None:
        """Take `stream` out of `parked_streams`, for the current session."""
        del self.parked_streams[stream]
        self.is_resumed = True
        if is_control:
            stream.set_unsent_limit(0)
            stream.congestion.set_pacing_limit(math.inf)

    def close_stream(self, stream: Stream) -> list[Transfer]:
        """Close `stream`, and return its unacknowledged transfers."""
        transfer_ids = [key for key, transfer in self.transfers.items() if transfer.stream is stream]
        transfers = [self.remove_transfer(transfer_id) for transfer_id in transfer_ids]
        if stream in self.control_streams:
            self.control_streams.remove(stream)
            self._sent_report = None
        self.data_streams.pop(stream, None)
        self.parked_streams.pop(stream, None)
        self.unconfirmed_streams.discard(stream)
        self.retirement.streams.discard(stream)
        stream.close()
        return transfers

    def count_required_streams(self, *, is_control: bool) -> int:
        if is_control:
            return 1 if self.spec.link is None else 4 if self.spec.is_partner else 3
        requested_count = self.peer_feedback.stream_count if self.peer_feedback else 0
        stream_count = min(
            max(self._count_sending_streams(), requested_count),
            MAX_STREAM_COUNT + self._count_message_streams(),
        )
        if self.is_measured_slow:
            # The handshakes of a whole pool would overflow a slow link's queue, and delay those of the
            # streams that chunks wait for.
            added_count = int(self.monitor.session_age_s * _SLOW_LINK_STREAMS_PER_S)
            return min(stream_count, self.limits.stream_count + 1 + added_count)
        return stream_count

    def count_missing_streams(self, *, is_control: bool) -> int:
        open_count = len(self.control_streams if is_control else self.data_streams)
        return self.count_required_streams(is_control=is_control) - open_count

    def _count_sending_streams(self) -> int:
        is_rate_known = self.estimator.capacity is not None or self.rate_controller.has_overflowed
        rate = self.estimator.peak_rate if is_rate_known else math.inf
        if not (is_rate_known or self.spec.is_upstream):
            rate = self.downstream_capacity or math.inf
        minimum_count = count_minimum_streams(self.spec, self.rtt_s, min(rate, self.max_rate))
        stream_count = max(minimum_count, min(self.limits.stream_count, self._demand.stream_count))
        message_count = self._count_message_streams() * (stream_count >= FAST_CHANNEL_STREAM_COUNT)
        if self._has_spare_streams(_FLAP_MEMORY_S):
            stream_count = max(stream_count, 2 * min(self.limits.stream_count, stream_count))
        stream_count += message_count + self._express_stream_count
        return max(stream_count, len(self._overdue_streams) + 1)  # A hedge needs another stream.

    def _has_spare_streams(self, max_age_s: float) -> bool:
        is_recent = self.is_resumed and self.monitor.session_age_s < max_age_s
        return is_recent and self.spec.is_upstream and not self.is_measured_slow

    def _count_message_streams(self) -> int:
        """Return the streams that a pool keeps free of chunks. A smaller pool has idle ones anyway."""
        return math.ceil(_LINK_MESSAGE_STREAM_COUNT / self.spec.partner_count)

    def _count_chunk_streams(self, multiple: int = 1) -> int:
        open_count = len(self.data_streams)
        usable_count = max(
            open_count - self._count_message_streams(), min(open_count, FAST_CHANNEL_STREAM_COUNT)
        )
        return min(multiple * self.limits.stream_count, usable_count)

    def _find_chunk_streams(self) -> set[Stream]:
        """Return the streams with unacknowledged data below the class ALERT."""
        return {
            item.stream for item in self.transfers.values() if item.stream and item.priority > Priority.ALERT
        }

    def _list_express_streams(self) -> list[Stream]:
        """They are the first ones, so that they stay the same while the pool grows and shrinks."""
        count = min(self._express_stream_count, len(self.data_streams) // 2) * (self.rtt_s <= LONG_RTT_S)
        return list(itertools.islice(self.data_streams, count))

    def _choose_express_stream(self) -> Stream:
        """Return an idle one, or else the one that has waited least. A stopped one has few bytes too."""
        wait_starts = dict.fromkeys(self._list_express_streams() or self.data_streams, math.inf)
        for item in self.transfers.values():
            if item.stream in wait_starts:
                wait_starts[item.stream] = min(wait_starts[item.stream], item.write_time)
        return max(wait_starts, key=wait_starts.__getitem__)

    def _list_usable_streams(self, priority: Priority) -> list[Stream]:
        if priority > Priority.ALERT:
            stream_count = self._count_chunk_streams(2 if self._has_spare_streams(_WARM_UP_S) else 1)
            streams = list(self.data_streams)[len(self._list_express_streams()) :]
            return [] if self._throttled_streams else streams[:stream_count]
        chunk_streams = self._find_chunk_streams() if self.rtt_s > LONG_RTT_S else set()
        return [stream for stream in self.data_streams if stream not in chunk_streams] or list(
            self.data_streams
        )

    def update_limits(self, sibling_rate: float = 0.0) -> None:
        self.limits = self.rate_controller.compute_limits(
            sibling_rate, is_flapping=self._has_spare_streams(_FLAP_MEMORY_S)
        )

    def write_control(self, frame: Frame, copy_count: int = 1) -> bool:
        """Write `frame` to up to `copy_count` control streams, in rotation. False if all are congested."""
        streams = [stream for stream in self.control_streams if stream.is_writable]
        for _ in streams[:copy_count]:
            self._control_write_count += 1
            streams[self._control_write_count % len(streams)].write_frame(frame)
            if self.cap:
                header = frame.header
                self.cap.record_frame(len(header.data if isinstance(header, BundleList) else frame.payload))
        return bool(streams)

    def reserve_spare_bytes(self, byte_count: int, now: float) -> bool:
        """Return whether a spare copy may be written. On a slow link they get a share of the rate."""
        if not self.is_measured_slow:
            return True
        if self._spare_time > now + _MAX_SPARE_BURST_S:
            return False
        rate = min(self.estimator.capacity or self.estimator.peak_rate, self.max_rate)
        rate = max(rate, _MAX_IDLE_BYTES_PER_S)
        self._spare_time = max(self._spare_time, now) + byte_count / (_SPARE_RATE_SHARE * rate)
        return True

    def write_report(self, report: LinkReport) -> None:
        """Send `report` if it has changed. Reports use one stream, so they arrive in order."""
        if report != self._sent_report and self.control_streams:
            self._sent_report = report
            self.control_streams[0].write_frame(Frame(report))

    def write_heartbeat(self, lowest_accepted: Priority, usage: LinkUsage, now: float) -> None:
        """On an idle channel, most heartbeats are empty frames, which cost far less to handle."""
        if now < self.idle_time or now >= self._next_feedback_time:
            self.write_feedback(lowest_accepted, usage, now)
        else:
            self.write_control(_HEARTBEAT)
        self.next_heartbeat_time = get_next_period_time(now, self.monitor.heartbeat_interval_s)

    def write_feedback(self, lowest_accepted: Priority, usage: LinkUsage, now: float) -> None:
        usage = usage if self.spec.link is None else NO_LINK_USAGE
        self.monitor.set_heartbeat_rate(
            is_fast=self.needs_fast_heartbeats
            or self.peer_feedback is None
            or self.peer_feedback.needs_fast_heartbeats
        )
        feedback = Feedback(
            send_time=now,
            echo_time=self.monitor.get_echo_time(now),
            received_bytes=self._received_bytes,
            acknowledged_ids=[transfer_id for ids in self._acknowledged_ids for transfer_id in ids],
            refused_ids=self._refused_ids,
            lowest_accepted=lowest_accepted,
            urgent_links=usage.urgent_links,
            stream_count=self._count_sending_streams(),
            capacity_bytes_per_s=self.capacity,
            stall_timeout_s=self.monitor.announced_stall_timeout_s,
            accepts_bundles=True,
            needs_fast_heartbeats=self.needs_fast_heartbeats,
            capped_bytes=usage.capped_bytes,
            accepts_resumption=True,
            link_peer_count=self.cap.peer_count if self.cap else 0,
        )
        state = (lowest_accepted, feedback.urgent_links, feedback.stream_count, feedback.stall_timeout_s)
        if state != self._sent_state:
            self._sent_state = state
            self.mark_active(now)
        if self.write_control(Frame(feedback)):
            self._acknowledged_ids.append([])
            self._refused_ids = []
            interval_s = self.monitor.heartbeat_interval_s
            # A heartbeat earlier each time. At a fixed phase, every sample of the round trip could include
            # the wait for a processor behind the periodic work of the host's nodes (K700).
            self._next_feedback_time = now + IDLE_FEEDBACK_INTERVAL_S - 1.5 * interval_s
            self.next_heartbeat_time = get_next_period_time(now, interval_s)

    def handle_bytes(self, byte_count: int, now: float) -> None:
        self._received_bytes += byte_count
        self.monitor.handle_bytes(now)

    def record_receipt(self, transfer_id: int, *, is_accepted: bool) -> None:
        (self._acknowledged_ids[-1] if is_accepted else self._refused_ids).append(transfer_id)

    def handle_feedback(self, feedback: Feedback, now: float) -> None:
        if self.monitor.handle_heartbeat(feedback.send_time, feedback.echo_time, now):
            previous, self.peer_feedback = self.peer_feedback, feedback
            if previous is None or (previous.stream_count, previous.needs_fast_heartbeats) != (
                feedback.stream_count,
                feedback.needs_fast_heartbeats,
            ):
                self.mark_active(now)
            self.monitor.peer_stall_timeout_s = feedback.stall_timeout_s
            self.estimator.add_sample(feedback.send_time, feedback.received_bytes, self.rtt_s)
        if not self.spec.is_dialer:
            self.retirement.close_streams()
            if self.monitor.session_age_s > self._settings.link_timeout_s:
                self.close_parked_streams()  # The dialer has closed them.
        else:
            self.retirement.retire_surplus(self.count_required_streams(is_control=False), now)

    def is_accepted(self, priority: Priority) -> bool:
        """Return whether the peer currently takes transfers of class `priority`."""
        feedback = self.peer_feedback
        return bool(self.data_streams and feedback and priority <= feedback.lowest_accepted)

    def is_sending_fresh(self, now: float) -> bool:
        """Return whether a fresh chunk may still await its first transmission."""
        is_slow = self.estimator.peak_rate * self.spec.partner_count < SLOW_LINK_BYTES_PER_S
        if is_slow or self.rtt_s <= LONG_RTT_S or now < self._fresh_write_time + _CHUNK_TRANSMISSION_S:
            return self.pending_bytes[Priority.FRESH] > 0
        return self._unwritten_bytes[Priority.FRESH] > 0

    def has_undelivered_batch(self) -> bool:
        return self.pending_bytes[Priority.ALERT] > 0 and any(
            isinstance(item.header, Fragment)
            and item.priority is Priority.ALERT
            and item.header.body_bytes >= _MIN_BATCH_BYTES
            and not (item.is_delivered or item.header.copy_index)
            for item in self.transfers.values()
        )

    def create_hedge(self, now: float) -> Transfer | None:
        """Return a duplicate of an overdue stream's oldest chunk, or padding of the size of its transfer."""
        if not self.transfers:
            self._overdue_streams.clear()
            return None
        if self.monitor.is_stalled:
            self.watchdog.restart_timeouts(now)
        self.watchdog.restart_stream_timeouts(self._throttled_streams, now)
        is_delivering = self.estimator.recent_rate >= _MAX_IDLE_BYTES_PER_S
        overdue = self.watchdog.list_overdue_transfers(
            self.transfers.values(), now, is_delivering=is_delivering
        )
        self._overdue_streams = {transfer.stream for transfer in overdue}
        if overdue and self._is_hedge_progressing(now):
            return None
        for transfer in overdue if self.data_streams.keys() - self._overdue_streams else ():
            if not (self.is_accepted(transfer.priority) and self.watchdog.acquire_hedge(transfer, now)):
                continue
            self._last_hedge = now, self.estimator.delivered_bytes
            if isinstance(transfer.header, ChunkHeader) and not (transfer.is_duplicated or transfer.original):
                return transfer.create_duplicate(is_hedge=True)
            return Transfer(Padding(), Priority.BULK, transfer.size, bytes(transfer.size), is_hedge=True)
        return None

    def _is_hedge_progressing(self, now: float) -> bool:
        """Whether a slow link explains why a hedge is unacknowledged. Another would only take its rate."""
        hedge_time, earlier_bytes = self._last_hedge
        delivered_bytes = self.estimator.delivered_bytes - earlier_bytes
        is_busy = _MAX_IDLE_BYTES_PER_S * (now - hedge_time) <= delivered_bytes
        has_hedge = any(transfer.is_hedge for transfer in self.transfers.values())
        return has_hedge and is_busy and delivered_bytes < _MAX_HEDGE_WAIT_FACTOR * sum(self.pending_bytes)

    def is_slow(self, now: float) -> bool:
        """Return whether a long link has measured slow, or is as slow now while chunks are long overdue."""
        slow_rate = SLOW_LINK_BYTES_PER_S / self.spec.partner_count
        if self.rtt_s <= LONG_RTT_S:
            return False
        if self._throttled_streams or self.is_measured_slow:
            return True
        overdue_time = now - _OVERDUE_RTT_COUNT * self.rtt_s
        overdue_bytes = sum(
            item.size for item in self.transfers.values() if item.stream and item.write_time < overdue_time
        )
        return self.estimator.recent_rate < min(slow_rate, overdue_bytes / (now - overdue_time))

    def throttle_chunks(self, *, is_throttled: bool) -> None:
        """Slow down or release the streams that carry only chunks. No chunk is written meanwhile."""
        if is_throttled == bool(self._throttled_streams):
            return
        urgent_streams = {item.stream for item in self.transfers.values() if item.priority <= Priority.ALERT}
        self._throttled_streams = self._find_chunk_streams() - urgent_streams if is_throttled else set()
        self.rate_controller.throttle_streams(
            self._throttled_streams, self.data_streams, self._count_chunk_streams()
        )

    def has_capacity(self, priority: Priority) -> bool:
        """Return whether a new transfer would be written promptly. Lower classes never count against it."""
        limits = self.limits
        stream_bytes = (
            _BULK_READ_AHEAD * limits.bulk_chunk_bytes if priority is Priority.BULK else limits.chunk_bytes
        )
        read_ahead_bytes = min(
            max(limits.stream_count * stream_bytes, 8 * limits.chunk_bytes), _MAX_READ_AHEAD_BYTES
        )
        return (
            not any(self._ready_ids[: min(priority, Priority.ALERT) + 1])
            and sum(self._unwritten_bytes[: priority + 1]) < read_ahead_bytes
            and sum(self.pending_bytes[: priority + 1]) < self.limits.window_bytes
        )

    def observe_load(self, now: float) -> None:
        """Call after each scheduling pass, when free capacity means that there was nothing to send."""
        self._demand.add_sample(self._transfer_counts, self.pending_bytes, self.rtt_s, now)
        if self.has_capacity(self.lowest_written_priority) and not any(
            self._ready_ids[: self.lowest_written_priority + 1]
        ):
            state = SenderState.APPLICATION_LIMITED if self.transfers else SenderState.IDLE
        else:
            state = SenderState.BLOCKED
        if self._throttled_streams:
            state = SenderState.IDLE  # The rate says nothing of the link.
        self.rate_controller.observe_sender(
            state, self.data_streams, self.lowest_written_priority, self._count_chunk_streams(), now
        )

    def observe_idle(self, now: float) -> None:
        """Call in place of a scheduling pass while there is neither a transfer nor anything to send."""
        self._demand.add_sample(self._transfer_counts, self.pending_bytes, self.rtt_s, now)
        self.rate_controller.observe_sender(SenderState.IDLE, self.data_streams, Priority.BULK, 1, now)

    def pad_tails(self, now: float) -> None:
        """Follow unacknowledged urgent data, and the end of bulk data, with empty frames.

        TCP detects a lost packet when a later one arrives. With nothing behind it, a lost last packet or
        retransmission would wait for the retransmission timeout.
        """
        is_long = self.rtt_s > LONG_RTT_S
        if not (is_long or self._express_stream_count) or now < self._next_padding_time or not self.transfers:
            return
        is_bulk_tail = not any(self._unwritten_bytes) and self.has_capacity(Priority.BULK)
        if is_bulk_tail or any(self.pending_bytes[: Priority.BULK]):
            streams = [
                stream
                for stream in (self.data_streams if is_long else self._list_express_streams())
                if self.data_streams[stream] and stream.is_writable and stream not in self._throttled_streams
            ]
            for stream in streams:
                stream.write_frame(Frame(Padding()))
                if self.cap:
                    self.cap.record_frame(0)
            has_messages = any(self.pending_bytes[: Priority.FRESH])
            interval_s = 0.0 if has_messages else len(streams) / _MAX_CHUNK_PADDING_FRAMES_PER_S
            self._next_padding_time = now + max(interval_s, _TAIL_PADDING_INTERVAL_S)

    def is_probe_due(self, now: float) -> bool:
        duration_s = _PROBE_DURATION_S if self.estimator.capacity else _UNMEASURED_PROBE_DURATION_S
        return self._probe_bytes > 0 and self.keeps_idle_streams and now < self._probe_start_time + duration_s

    def create_probe(self, now: float) -> Transfer | None:
        """Return padding, until the session has had enough bytes or time to open its TCP windows."""
        if not self.is_probe_due(now):
            return None
        # Padding is never queued behind other data, where it would precede the chunks that come later.
        if self._unwritten_bytes[Priority.BULK] or len(self.data_streams) < min(
            LINK_STREAM_COUNT / self.spec.partner_count, self._count_sending_streams()
        ):
            return None
        self._probe_start_time = min(self._probe_start_time, now)
        return Transfer(Padding(), Priority.BULK, len(_PROBE_PAYLOAD), _PROBE_PAYLOAD)

    def add_transfer(self, transfer: Transfer) -> int:
        """Reserve window for `transfer`, and return its ID. IDs are unique across sessions."""
        self._last_transfer_id += 1
        self.transfers[self._last_transfer_id] = transfer
        self._transfer_counts[transfer.priority] += 1
        self.pending_bytes[transfer.priority] += transfer.size
        self._unwritten_bytes[transfer.priority] += transfer.cost_bytes
        return self._last_transfer_id

    def remove_transfer(self, transfer_id: int) -> Transfer:
        """Release the window of a loading, ready or written transfer."""
        transfer = self.transfers.pop(transfer_id)
        self._transfer_counts[transfer.priority] -= 1
        self.pending_bytes[transfer.priority] -= transfer.size
        if transfer.stream is None:
            self._unwritten_bytes[transfer.priority] -= transfer.cost_bytes
            if transfer_id in self._ready_ids[transfer.priority]:
                self._ready_ids[transfer.priority].remove(transfer_id)
        elif transfer.stream in self.data_streams:
            self.data_streams[transfer.stream] -= transfer.size
        return transfer

    def mark_ready(self, transfer_id: int, now: float) -> None:
        transfer = self.transfers[transfer_id]
        if transfer.is_hedge and (
            streams := [stream for stream in self.data_streams if stream not in self._overdue_streams]
        ):
            self._write_transfer(transfer_id, min(streams, key=self.data_streams.__getitem__), now)
        elif transfer.is_express and self.rtt_s <= LONG_RTT_S and self.data_streams:
            self._express_stream_count = _EXPRESS_STREAM_COUNT
            self._write_transfer(transfer_id, self._choose_express_stream(), now)
        else:
            ready_ids = self._ready_ids[transfer.priority]
            if transfer.is_express:
                ready_ids.insert(sum(self.transfers[item].is_express for item in ready_ids), transfer_id)
            else:
                ready_ids.append(transfer_id)
            self.write_transfers(now)

    def write_transfers(self, now: float) -> None:
        """Write each ready transfer to the writable stream with the fewest unacknowledged bytes."""
        for priority, ready_ids in enumerate(self._ready_ids[: self.lowest_written_priority + 1]):
            usable_streams = self._list_usable_streams(Priority(priority)) if ready_ids else []
            while ready_ids:
                streams = [stream for stream in usable_streams if stream.is_writable]
                if not streams:
                    return
                self._write_transfer(
                    ready_ids.popleft(), min(streams, key=self.data_streams.__getitem__), now
                )

    def _write_transfer(self, transfer_id: int, stream: Stream, now: float) -> None:
        transfer = self.transfers[transfer_id]
        transfer.stream, transfer.write_time = stream, now
        self._unwritten_bytes[transfer.priority] -= transfer.cost_bytes
        self.data_streams[stream] += transfer.size
        self._probe_bytes -= transfer.size
        if transfer.priority is Priority.FRESH:
            self._fresh_write_time = now
        stream.set_unsent_limit(self.limits.unsent_bytes)
        self.rate_controller.prepare_write(stream, transfer.priority, self._count_chunk_streams(), now)
        stream.write_frame(Frame(transfer.header, transfer.payload, transfer_id))
        if isinstance(transfer.header, Padding):
            self.sent_bytes["probe"] += transfer.size
        else:
            self.sent_bytes["duplicate" if transfer.original else transfer.priority.name] += transfer.size
        if isinstance(transfer.header, ChunkHeader | Padding):
            transfer.payload = b""  # Only fragments are sent again from memory.
