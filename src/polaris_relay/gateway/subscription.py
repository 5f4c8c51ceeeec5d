"""One open stream.

Invariants:
- The stream sends exactly the held batches that its cursor lacks, each once, fresh ones first.
- Nothing is queued for a subscriber. One that stops reading holds a cursor, an offset into a payload that
  can be encoded again, and at most one unsent slice.
- A heartbeat never interrupts a batch.
"""

import asyncio
import contextlib
import time

from aiohttp import HttpVersion11, web

from polaris_relay.gateway.encoding import StreamFormat, encode_checkpoint
from polaris_relay.gateway.feed import Feed, PayloadKey
from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.gateway.packets import generate_packets
from polaris_relay.gateway.positions import Position
from polaris_relay.gateway.state import UPDATE_INTERVAL_S
from polaris_relay.gateway.tls_transport import TlsTransport
from polaris_relay.model.avro import Codec
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.stream import HEARTBEAT_INTERVAL_S, StreamFailure
from polaris_relay.model.stream_codec import encode_packet
from polaris_relay.model.tokens import TokenClaims

_SLICE_BYTES = 32_760
"""With its 8 bytes of chunk framing, a slice fills two TLS records."""
_STALL_TIMEOUT_S = 2.0
"""Time without progress after which a stream releases its payload."""


class Subscription:
    def __init__(
        self,
        feed: Feed,
        request: web.Request,
        claims: TokenClaims,
        position: Position,
        alert_filter: AlertFilter,
        stream_format: StreamFormat,
        packet_codec: Codec | None,
    ) -> None:
        """`packet_codec` is set for the full-packet stream."""
        if not isinstance(request.transport, TlsTransport):
            raise RetryableError("the connection is closed")
        self._feed = feed
        self._transport = request.transport
        self._is_chunked = request.version >= HttpVersion11
        self._claims = claims
        self._position = position
        self._filter = alert_filter
        self._format = stream_format
        self._packet_codec = packet_codec
        self._has_change = asyncio.Event()
        self._is_inside_batch = False
        self._write_time = 0.0
        self._reported_position: Position | None = None
        self._reported_is_current: bool | None = None

    async def send_batches(self) -> None:
        """Run until cancelled. Raises AuthenticationError when the token expires or is revoked."""
        self._write_chunk(self._format.preamble + self._encode_heartbeat())
        self._feed.listeners.add(self)
        try:
            while not self._transport.is_closing():
                self._has_change.clear()
                self._feed.check_claims(self._claims)
                await self._send_next_batch()
        finally:
            self._feed.listeners.remove(self)

    def close(self, failure: StreamFailure) -> None:
        """End the stream without the final chunk, so that every HTTP client reports a failure."""
        if not self._is_inside_batch:
            self._write_chunk(self._format.encode_event(failure))
        self._transport.close()

    def handle_change(self) -> None:
        self._has_change.set()

    def handle_tick(self, now: float) -> None:
        is_due = now - self._write_time > HEARTBEAT_INTERVAL_S - UPDATE_INTERVAL_S / 2
        if not is_due and self._reported_is_current == self._feed.is_current:
            return
        if not self._is_inside_batch and not self._transport.get_write_buffer_size():
            self._write_chunk(self._encode_heartbeat())
        if time.time() >= self._claims.expiry_time:
            self._has_change.set()

    def _encode_heartbeat(self) -> bytes:
        feed, position = self._feed, self._position
        cursor = None if position is self._reported_position else position.text
        self._reported_position, self._reported_is_current = position, feed.is_current
        return feed.encode_heartbeat(
            self._format, cursor, feed.positions.get_backlog(position).batch_count, feed.is_current
        )

    def _write_chunk(self, data: bytes) -> None:
        self._transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._is_chunked else data)
        self._write_time = time.monotonic()

    async def _send_next_batch(self) -> None:
        backlog = self._feed.positions.get_backlog(self._position)
        if backlog.next_sequence is None:
            await self._has_change.wait()
            return
        try:
            async with self._feed.pacer.acquire_turn() if backlog.is_replay else contextlib.nullcontext():
                key = await self._prepare_payload()
        except RetryableError:  # The batch was quarantined, and the next update removes it from the backlog.
            await asyncio.sleep(UPDATE_INTERVAL_S)
            return
        if key is not None:
            if self._packet_codec is not None:
                key = await self._write_packets(key, self._packet_codec)
            await self._write_batch(key, is_urgent=not backlog.is_replay)
            await self._transport.drain()

    async def _prepare_payload(self) -> PayloadKey | None:
        """Choose the next batch and encode it. Returns None if there is none, or if the cursor skips it."""
        feed = self._feed
        sequence = feed.positions.get_backlog(self._position).next_sequence
        if sequence is None:
            return None
        batch = await feed.get_batch(sequence)
        if batch.served.readout_time < self._position.cursor.start_time_ms / 1000:
            self._position = feed.positions.advance_position(self._position, sequence)
            return None
        key = PayloadKey(sequence, self._format, self._filter, feed.is_late(batch))
        await feed.get_payload(key)
        return key._replace(is_late=feed.is_late(batch))  # The deadline can pass during the encoding.

    async def _write_packets(self, key: PayloadKey, codec: Codec) -> PayloadKey:
        """Return `key` with the late flag as of the last packet."""
        batch = await self._feed.get_batch(key.sequence)
        async with contextlib.aclosing(generate_packets(self._feed, batch, self._filter)) as packets:
            async for alert_record, cutouts in packets:
                self._feed.check_claims(self._claims)
                async with self._feed.pacer.acquire_turn():
                    self._write_chunk(encode_packet(alert_record, cutouts, codec))
                self._feed.counters["delivered_packets"] += 1
                await self._transport.drain()
        return key._replace(is_late=self._feed.is_late(batch))

    async def _write_batch(self, key: PayloadKey, *, is_urgent: bool) -> None:
        positions = self._feed.positions
        position = positions.advance_position(self._position, key.sequence)
        checkpoint = encode_checkpoint(
            self._format, position.text, positions.get_backlog(position).batch_count
        )
        self._is_inside_batch = True
        if self._format.is_checkpoint_first:
            await self._write_payload(key, checkpoint, b"", is_urgent)
        else:
            await self._write_payload(key, b"", checkpoint, is_urgent)
        self._is_inside_batch = False
        self._position = self._reported_position = position
        self._feed.counters["delivered_batches"] += 1
        self._feed.counters["late_deliveries"] += key.is_late

    async def _write_payload(self, key: PayloadKey, prefix: bytes, suffix: bytes, is_urgent: bool) -> None:
        payload = await self._feed.get_payload(key)
        size = len(payload)
        for offset in range(0, size, _SLICE_BYTES):
            if self._transport.get_write_buffer_size() and not await self._drain_before_stall():
                del payload
                await self._transport.drain()
                async with self._feed.pacer.acquire_turn():
                    payload = await self._feed.get_payload(key)
            stop = offset + _SLICE_BYTES
            self._write_chunk(
                (b"" if offset else prefix) + payload[offset:stop] + (b"" if stop < size else suffix)
            )
            if is_urgent:
                self._feed.pacer.extend_pause(self._write_time)
        self._feed.counters["delivered_bytes"] += size

    async def _drain_before_stall(self) -> bool:
        try:
            async with asyncio.timeout(_STALL_TIMEOUT_S):
                await self._transport.drain()
        except TimeoutError:
            return False
        return True
