"""Decides what each channel sends next. Sans-I/O.

Invariants:
- Classes are served in strict order. Within a class, messages precede chunks, and chunks precede duplicates.
- Fresh chunks take the peer's best channel. Bulk chunks take every live channel, when the policy allows.
- Only messages leave a stalled channel, so that a batch has the alternative route to itself.
- A chunk is taken from the handler only when a channel can send it. An express chunk needs no window.
"""

import math
from collections.abc import Callable, Sequence

from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.bulk_policy import BulkPolicy
from polaris_relay.transport.capacity import LONG_RTT_S
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable
from polaris_relay.transport.chunk_handler import ChunkHandler
from polaris_relay.transport.frames import MAX_APPENDED_CHUNKS, ChunkHeader, Feedback, Fragment
from polaris_relay.transport.router import MessageRouter
from polaris_relay.transport.transfer import Stream, Transfer

_DUPLICATION_DELAY_RTT_COUNT = 3.5
"""Sending a chunk and repairing one loss takes three round trips. An earlier duplicate gains nothing."""
_SHORT_DUPLICATION_DELAY_S = 0.25
"""On a short channel, a stream that has its share of the rate delivers a chunk in half of this time."""
_MAX_OVERDUE_STREAM_COUNT = 2
"""If more streams are late, the link or the peer is overloaded, and duplicates would add to its load."""
_FRAGMENT_PACING_GAIN = 1.1
"""The measured rate excludes headers and retransmissions, and the link's queue absorbs the rest."""
_MAX_FRAGMENT_BURST_S = 0.02
"""A late timer is made up for by this much of the link's time."""
_PRIORITIES = tuple(Priority)


class Scheduler:
    def __init__(
        self,
        table: ChannelTable,
        router: MessageRouter,
        handler: ChunkHandler | None,
        start_read: Callable[[Channel, int, list[Chunk]], None],
    ) -> None:
        """The driver answers each `start_read(channel, transfer_id, chunks)` with `handle_chunk_read`."""
        self.policy = BulkPolicy(table)
        self._table = table
        self._router = router
        self._handler = handler
        self._start_read = start_read
        self._resume_time = math.inf

    def schedule_peer(self, peer: str, now: float) -> float | None:
        """Start every transfer to `peer` that the channels have capacity for.

        Returns the time at which to call again, if pacing or a link's cap has held a transfer back.
        """
        channels, self._resume_time = self._table.list_live_channels(peer), math.inf
        for channel in channels:
            if not (channel.transfers or channel.is_throttled or self.has_work(channel, now)):
                channel.observe_idle(now)
                continue
            channel.throttle_chunks(is_throttled=self.policy.is_link_throttled(channel, now))
            channel.lowest_written_priority = Priority.FRESH
            channel.write_transfers(now)
            for priority in _PRIORITIES:
                if priority is Priority.FRESH and channel is channels[0]:
                    self._start_express_chunks(channel, now)
                if not channel.is_accepted(priority):
                    break
                if priority is Priority.BULK:
                    if self.policy.is_link_paused(channel, now):
                        break
                    channel.lowest_written_priority = priority
                    channel.write_transfers(now)
                if priority is Priority.ALERT and not self._start_paced_fragments(channel, now):
                    break
                while self._may_start(channel, priority, now):
                    transfer = self._take_fragment(channel, priority, now)
                    if transfer is None and (channel is channels[0] or priority is Priority.BULK):
                        transfer = self._take_transfer(channel, priority, now)
                    if transfer is None:
                        break
                    self._start_transfer(channel, transfer, now)
            channel.observe_load(now)
            channel.pad_tails(now)
            if channel.next_fragment_time > now:
                self._resume_time = min(self._resume_time, channel.next_fragment_time)
        return self._resume_time if self._resume_time < math.inf else None

    def _start_express_chunks(self, channel: Channel, now: float) -> None:
        """A slow link has short queues, and no rate to spare."""
        if self._handler is None or channel.is_measured_slow or channel.is_throttled:
            return
        cap, max_bytes = channel.cap, channel.limits.chunk_bytes
        max_bytes = cap.limit_chunk_bytes(max_bytes, Priority.FRESH) if cap else max_bytes
        while not (cap and cap.compute_wait_s(channel, Priority.FRESH, now)) and (
            chunk := self._handler.take_express_chunk(channel.spec.peer, max_bytes)
        ):
            transfer = Transfer(ChunkHeader(chunk, b"", now), Priority.FRESH, chunk.size, is_express=True)
            self._start_transfer(channel, transfer, now)

    def _may_start(self, channel: Channel, priority: Priority, now: float) -> bool:
        if not channel.has_capacity(priority):
            return False
        if channel.cap and (wait_s := channel.cap.compute_wait_s(channel, priority, now)):
            self._resume_time = min(self._resume_time, now + wait_s)
            return False
        return True

    def has_work(self, channel: Channel, now: float) -> bool:
        """Return whether `schedule_peer` might start a transfer on `channel`."""
        peer = channel.spec.peer
        return (
            (self._handler is not None and self._handler.get_pending_priority(peer) is not None)
            or peer in self._router.queue.list_waiting_peers()
            or any(other.pending_bytes[Priority.FRESH] for other in self._table.by_peer[peer])
            or channel.is_probe_due(now)
        )

    def _start_paced_fragments(self, channel: Channel, now: float) -> bool:
        """Start the ALERT fragments that are due on a slow link. Returns False if others must wait.

        TCP would send each stream's fragment at once, and most of a batch would overflow the link's queue.
        """
        if not (channel.is_measured_slow and channel.rtt_s > LONG_RTT_S and channel.spec.link):
            return True
        estimate = self._router.view.live_links.get(channel.spec.link)
        link_rate = estimate.rate_bytes_per_s if estimate else None
        if link_rate is None:
            return True
        rate = _FRAGMENT_PACING_GAIN * link_rate / channel.spec.partner_count
        while channel.next_fragment_time <= now and self._may_start(channel, Priority.ALERT, now):
            if (transfer := self._take_fragment(channel, Priority.ALERT, now)) is None:
                return True
            start_time = max(channel.next_fragment_time, now - _MAX_FRAGMENT_BURST_S)
            channel.next_fragment_time = start_time + transfer.size / rate
            self._start_transfer(channel, transfer, now)
        return False

    def handle_chunk_read(
        self, channel: Channel, transfer_id: int, contents: Sequence[ChunkData | None], now: float
    ) -> None:
        """`contents` has the data of each chunk of the transfer. A chunk without data is dropped."""
        transfer = channel.transfers.get(transfer_id)
        if transfer is None or not isinstance(transfer.header, ChunkHeader):
            return
        reads = [(chunk, data) for chunk, data in zip(transfer.header.chunks, contents, strict=False) if data]
        if not reads:
            channel.remove_transfer(transfer_id)
            return
        first, *appended = ((chunk, data.block_digests) for chunk, data in reads)
        transfer.header = ChunkHeader(*first, transfer.header.sent_time, tuple(appended))
        transfer.payload = b"".join(data.payload for _, data in reads) if appended else reads[0][1].payload
        channel.mark_ready(transfer_id, now)

    def handle_feedback(self, channel: Channel, feedback: Feedback, now: float) -> None:
        previous = channel.peer_feedback
        channel.handle_feedback(feedback, now)
        link = channel.spec.link
        if feedback.capped_bytes and link is None and previous and channel.peer_feedback is feedback:
            send_time = channel.monitor.convert_peer_time(feedback.send_time, now)
            for name, cap in self._table.caps.items():
                earlier, report = (item.capped_bytes.get(name, ()) for item in (previous, feedback))
                cap.handle_report(earlier, report, send_time)
        elif link is not None and channel.cap:
            channel.cap.peer_count = sum(other.monitor.is_up for other in self._table.by_link[link])
            reports = (other.peer_feedback for other in self._table.local if other.monitor.is_up)
            node_count = 1 + sum(link in report.capped_bytes for report in reports if report)
            channel.cap.set_site_share(node_count / max(feedback.link_peer_count, node_count), now)
        is_secondary = link is not None and not channel.spec.is_partner
        channel.update_limits(
            self._table.by_link[link][0].estimator.peak_rate if link and is_secondary else 0.0
        )
        for transfer in _remove_written(channel, feedback.acknowledged_ids):
            if isinstance(transfer.header, Fragment):
                self._router.queue.handle_acknowledged(transfer, transfer.header)
            (transfer.original or transfer).is_delivered = True
            channel.watchdog.handle_receipt(transfer, channel.transfers.values(), now)
        self._return_transfers(channel.spec.peer, _remove_written(channel, feedback.refused_ids))

    def check_streams(self, channel: Channel, now: float) -> int:
        """Start a hedge if one is due, close the streams that have stopped, and return their number."""
        if hedge := channel.create_hedge(now):
            self._start_transfer(channel, hedge, now)
        stopped_streams = channel.watchdog.take_stopped_streams(now)
        for stream in stopped_streams:
            self.close_stream(channel, stream)
        return len(stopped_streams)

    def close_stream(self, channel: Channel, stream: Stream) -> None:
        """Close `stream`, route its fragments again, and report its chunks as lost."""
        self._return_transfers(channel.spec.peer, channel.close_stream(stream))

    def end_session(self, channel: Channel, *, parks_streams: bool = False) -> None:
        """Close `channel`, route its fragments again, and report its chunks as lost."""
        peer, transfers = channel.spec.peer, channel.end_session(parks_streams=parks_streams)
        self._router.clear_routes()
        self._return_transfers(peer, transfers + self._take_queued(channel, Priority.BULK))

    def reroute_stalled_fragments(self) -> None:
        """Route the urgent fragments of each stalled channel again, if they have another route."""
        for channel in filter(self._router.is_stalled, self._table.channels):
            transfer_ids = [
                transfer_id
                for transfer_id, transfer in channel.transfers.items()
                if isinstance(transfer.header, Fragment)
                and transfer.priority <= Priority.ALERT
                and self._router.has_responsive_hop(transfer.header.destination)
            ]
            peer, transfers = channel.spec.peer, list(map(channel.remove_transfer, transfer_ids))
            self._return_transfers(peer, transfers + self._take_queued(channel, Priority.ALERT))

    def _take_queued(self, channel: Channel, lowest_priority: Priority) -> list[Transfer]:
        transfers = []
        for priority in _PRIORITIES[: lowest_priority + 1]:
            while transfer := self._router.queue.take_transfer(
                channel.spec.peer, channel.spec.link, priority
            ):
                transfers.append(transfer)
        return transfers

    def _return_transfers(self, peer: str, transfers: list[Transfer]) -> None:
        for transfer in transfers:
            header = transfer.header
            if isinstance(header, Fragment):
                if self._router.queue.handle_lost(transfer, header):
                    self._router.forward_fragment(header, transfer.payload)
            elif (
                isinstance(header, ChunkHeader)
                and self._handler
                and not (transfer.original or transfer.is_delivered)
            ):
                for chunk in header.chunks:
                    self._handler.handle_chunk_lost(peer, chunk)

    def _take_fragment(self, channel: Channel, priority: Priority, now: float) -> Transfer | None:
        """Drop the spare copies on a slow link, where they would take longer than a retransmission."""
        queue, spec = self._router.queue, channel.spec
        while transfer := queue.take_transfer(spec.peer, spec.link, priority):
            header = transfer.header
            if not (
                isinstance(header, Fragment) and header.copy_index and self.policy.is_link_slow(channel, now)
            ):
                return transfer
            queue.handle_lost(transfer, header)
        return None

    def _take_transfer(self, channel: Channel, priority: Priority, now: float) -> Transfer | None:
        if self._handler is None or priority < Priority.FRESH:
            return None
        if self.policy.is_chunk_paused(channel, priority, now):
            return None
        peer = channel.spec.peer
        pending_priority = self._handler.get_pending_priority(peer)
        is_pending = pending_priority is not None and pending_priority <= priority
        max_bytes = (
            channel.limits.bulk_chunk_bytes if priority is Priority.BULK else channel.limits.chunk_bytes
        )
        allows_bulk = True
        if cap := channel.cap:
            max_bytes = cap.limit_chunk_bytes(max_bytes, priority)
            allows_bulk = not cap.is_bulk_limited(channel, now)
        if is_pending and (chunk := self._handler.take_chunk(peer, max_bytes, priority, allows_bulk)):
            chunks, total_bytes = [chunk], chunk.size
            while (
                chunk.file.block_count == 1
                and total_bytes + BLOCK_BYTES <= max(max_bytes, 2 * BLOCK_BYTES - 1)
                and len(chunks) <= MAX_APPENDED_CHUNKS
                and (chunk := self._handler.take_chunk(peer, BLOCK_BYTES, priority, allows_bulk))
            ):
                chunks.append(chunk)
                total_bytes += chunk.size
            header = ChunkHeader(chunks[0], b"", now, tuple((chunk, b"") for chunk in chunks[1:]))
            return Transfer(header, priority, total_bytes)
        return self._duplicate_tail(channel, now) if priority is Priority.FRESH else channel.create_probe(now)

    def _duplicate_tail(self, channel: Channel, now: float) -> Transfer | None:
        """Return a copy of the oldest overdue fresh chunk, unless it would delay other fresh chunks."""
        if not channel.has_idle_stream and channel.is_sending_fresh(now):
            return None
        is_long = channel.rtt_s > LONG_RTT_S
        if not is_long and sum(map(bool, channel.data_streams.values())) > 1:
            return None  # The delay is that of the link or the peer, not of one stream.
        delay_s = _DUPLICATION_DELAY_RTT_COUNT * channel.rtt_s if is_long else _SHORT_DUPLICATION_DELAY_S
        overdue_time = now - delay_s - 2 * channel.monitor.excess_delay_s
        overdue = [
            transfer
            for carrier in self._table.by_peer[channel.spec.peer]
            if carrier.pending_bytes[Priority.FRESH]
            for transfer in carrier.transfers.values()
            if transfer.priority is Priority.FRESH
            and isinstance(transfer.header, ChunkHeader)
            and transfer.stream is not None
            and transfer.write_time <= overdue_time
        ]
        if len({transfer.stream for transfer in overdue}) > _MAX_OVERDUE_STREAM_COUNT:
            return None
        for transfer in overdue:
            if not (transfer.is_duplicated or transfer.original):
                return transfer.create_duplicate()
        return None

    def _start_transfer(self, channel: Channel, transfer: Transfer, now: float) -> None:
        transfer_id = channel.add_transfer(transfer)
        if channel.cap:
            chunks = transfer.header.chunks if isinstance(transfer.header, ChunkHeader) else []
            bulk_bytes = sum(chunk.size for chunk in chunks if chunk.urgency.priority > transfer.priority)
            channel.cap.record_transfer(channel, transfer.priority, transfer.size, now, bulk_bytes=bulk_bytes)
        if isinstance(transfer.header, ChunkHeader):
            self._start_read(channel, transfer_id, transfer.header.chunks)
        else:
            channel.mark_ready(transfer_id, now)


def _remove_written(channel: Channel, transfer_ids: list[int]) -> list[Transfer]:
    """Remove the transfers that feedback names. A repeated or unknown ID is ignored."""
    return [
        channel.remove_transfer(transfer_id)
        for transfer_id in transfer_ids
        if transfer_id in channel.transfers and channel.transfers[transfer_id].stream is not None
    ]
