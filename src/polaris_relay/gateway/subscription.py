"""One open stream.

Invariants:
- The stream sends exactly the held batches that its cursor lacks, each once, fresh ones first. A batch that
  the BatchSelection does not match only advances the cursor, which the next event carries.
- Nothing is queued for a subscriber. One that stops reading holds a cursor, an offset into a payload that
  can be encoded again, and at most two unsent slices.
- A fresh batch never waits for bulk work: it cancels the preparation of a replayed batch, and makes the rest
  of one that is partly sent urgent.
- A packet stream leaves a batch between two packets, and resumes it later, if the batch is a replay or its
  cutouts are unavailable and a fresh batch is pending. At most two batches with available cutouts are
  unfinished, so a slow subscriber completes batches too.
- A batch that waits for its cutouts blocks no other, and follows only fresh ones after its timeout.
- A stream without packets is a member of a group (gateway.stream_groups), which sends its batches. The
  stream's own task only completes a blocked write, or repeats a batch that has failed in the group.
- A stream whose write of a fragment blocks rejoins its group at once, with that batch in transit, and its own
  task sends the other fragments (gateway.fragments). It sends at least one each time it joins.
- A heartbeat never interrupts a record.
- A stream that waits for a batch which the gateway fails to fetch is not current, so its client moves.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, TypeVar

from aiohttp import HttpVersion11, web

from polaris_relay.gateway.cohorts import StreamGroup
from polaris_relay.gateway.encoding import (
    SLICE_BYTES,
    AvroFormat,
    EncodedBatch,
    StreamFormat,
    encode_checkpoint,
)
from polaris_relay.gateway.fragments import EMPTY_FRAGMENT, FRAGMENT_QUEUE_BYTES, Transfer, split_payload
from polaris_relay.gateway.framing import encode_binary_frame, encode_http_chunk
from polaris_relay.gateway.interned_cursors import Backlog, InternedCursor
from polaris_relay.gateway.packets import PacketProgress, generate_packets
from polaris_relay.gateway.payloads import PayloadKey
from polaris_relay.gateway.rounds import Chunk, Round, slice_payload
from polaris_relay.gateway.scheduler import Account
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import UPDATE_INTERVAL_S
from polaris_relay.gateway.tls_transport import (
    LONG_QUEUE_BYTES,
    RECORD_BYTES,
    SHORT_QUEUE_BYTES,
    TlsTransport,
)
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.gateway_api.socket_messages import SLOW_HEARTBEAT_INTERVAL_S
from polaris_relay.gateway_api.stream import HEARTBEAT_INTERVAL_S, OVERLOAD_DELAY_S, Checkpoint, StreamFailure
from polaris_relay.gateway_api.stream_codec import encode_packet
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import TokenClaims

_STALL_TIMEOUT_S = 2.0
"""Time without progress after which a stream releases its payload."""
_FETCH_TIMEOUT_S = 5.0
"""Time for which a stream stays current while the oldest batch that it waits for does not arrive."""
_CUTOUT_RETRY_INTERVAL_S = 1.0
_MAX_WRITE_INTERVAL_S = 0.005
"""Time in writes after which a stream yields to the scheduler. A fast reader never blocks a write."""

T = TypeVar("T")


class _Delivery(NamedTuple):
    key: PayloadKey
    deadline_monotonic: float
    account: Account
    load_monotonic: float


class _Write(NamedTuple):
    """The rest of a batch, from `offset` in its payload."""

    key: PayloadKey
    account: Account
    checkpoint: bytes
    cursor: InternedCursor
    deadline_monotonic: float
    offset: int = 0
    delay_s: float = 0.0
    """To report after the batch."""


def get_transport(request: web.Request) -> TlsTransport:
    if not isinstance(request.transport, TlsTransport):
        raise RetryableError("the connection is closed")
    return request.transport


class Subscription:
    def __init__(
        self,
        worker: WorkerState,
        request: web.Request,
        claims: TokenClaims,
        cursor: InternedCursor,
        selector: AlertSelector,
        stream_format: StreamFormat,
        packet_format: AvroFormat | None,
        is_websocket: bool = False,
    ) -> None:
        """`packet_format` is set for the full-packet stream."""
        self._worker = worker
        self._transport = get_transport(request)
        encode_chunk = encode_http_chunk if request.version >= HttpVersion11 else bytes
        self._encode_chunk: Callable[[bytes], bytes] = encode_binary_frame if is_websocket else encode_chunk
        self._is_websocket = is_websocket
        """Its client judges `late` on receipt, so the time in the kernel's queue cannot falsify that flag."""
        self._claims = claims
        self.cursor = cursor
        self._selector = self._bound_selector = selector
        """The second has the histories of the batch in delivery, with which its payload can be restored."""
        if selector.needs_history:
            worker.histories.request_preparation()
        self._format = stream_format
        self._packet_format = packet_format
        self._packet_progress: dict[SequenceNumber, PacketProgress] = {}
        self._replay_time = 0.0
        """When a batch last went ahead of those that wait for their cutouts."""
        self._sequence: SequenceNumber | None = None
        """The batch in delivery."""
        self.urgent_account = worker.scheduler.get_account(claims, is_bulk=False)
        self.bulk_account = worker.scheduler.get_account(claims, is_bulk=True)
        self._payload = b""
        """The batch in delivery. It is empty between batches, and while the subscriber is stalled."""
        self.group: StreamGroup | None = None
        self._interrupted_write: _Write | None = None
        """The batch in which a write of the group has blocked."""
        self._transfer: Transfer | None = None
        """Of `cursor.in_transit`."""
        self._has_change = asyncio.Event()
        self._is_inside_batch = self._was_blocked = False
        self._write_time = self._heartbeat_time = 0.0
        self._idle_interval_s = HEARTBEAT_INTERVAL_S
        self._heartbeat_period_s = SLOW_HEARTBEAT_INTERVAL_S - random.random()
        """The random part spreads out the streams that have had a heartbeat in the same tick."""
        self._reported_peers = worker.peer_states
        self._open_time = self._idle_time = time.monotonic()
        """`_idle_time` is when the subscriber had taken every earlier byte."""
        self._preemption: asyncio.Timeout | None = None
        """Set while the stream waits for bulk work. It expires when a fresh batch arrives."""
        self._reported_cursor: InternedCursor | None = None
        self._reported_is_current: bool | None = None
        self._oldest_unfetched: SequenceNumber | None = None
        self._fetch_deadline = math.inf
        """For `_oldest_unfetched`."""

    async def send_batches(self) -> None:
        """Run until cancelled. Raises AuthenticationError when the token expires or is revoked."""
        self._write_chunk(self._format.preamble + self._encode_heartbeat(time.monotonic()))
        self._worker.listeners.schedule_item(self, self._get_heartbeat_time())
        self._worker.ungrouped_listeners.add(self)
        self._worker.payloads.shared_cache.count_stream(self._selector.digest, 1)
        try:
            while not self._transport.is_closing():
                self._has_change.clear()
                self._worker.check_claims(self._claims)
                if self._packet_format is not None or not await self._receive_in_group():
                    await self._send_next_batch()
        finally:
            self._worker.payloads.shared_cache.count_stream(self._selector.digest, -1)
            self._worker.groups.remove_member(self)
            self._worker.ungrouped_listeners.discard(self)
            self._worker.listeners.remove_item(self)

    def close(self, failure: StreamFailure) -> None:
        """End the stream without the final chunk, so that every HTTP client reports a failure."""
        if not self._is_inside_batch:
            preamble = b"" if self._write_time else self._format.preamble
            self._write_chunk(preamble + self._format.encode_event(failure))
        self._transport.close()

    def handle_change(self) -> None:
        self.leave_group()
        self._preempt_bulk_work()

    async def _receive_in_group(self) -> bool:
        """Wait until the group releases this stream. Return whether the cause was a blocked write."""
        worker = self._worker
        worker.ungrouped_listeners.remove(self)
        worker.groups.add_member(self, self._format, self._selector, self._encode_chunk)
        if had_transfer := self._transfer is not None:
            await self._send_fragments()
        await self._has_change.wait()
        worker.ungrouped_listeners.add(self)
        if (write := self._interrupted_write) is not None:
            self._interrupted_write = None
            await self._write_payload(write)
            if write.delay_s:
                self.report_delay(write.delay_s)
        if had_transfer or self._transfer is not None:
            self._was_blocked = False
            return True
        is_blocked, self._was_blocked = (
            self._was_blocked or self._transport.get_write_buffer_size() > 0,
            False,
        )
        if is_blocked:
            await self._transport.drain()
            self._idle_time = time.monotonic()
        return is_blocked

    async def _send_fragments(self) -> None:
        """Return when the group has released this stream. The end of the transfer does so."""
        transfer, account, uninterrupted_s = self._transfer, self.urgent_account, 0.0
        pacer = self._worker.pacer
        assert transfer is not None
        while True:
            if uninterrupted_s > _MAX_WRITE_INTERVAL_S:
                await account.run_call(lambda: None)
                uninterrupted_s = 0.0
            if self._transport.get_write_buffer_size() or not transfer.fragments:
                await self._wait_for_fragment(transfer)
                uninterrupted_s = 0.0
            if pacer and transfer.priority and transfer.sent_count < len(transfer.fragments):
                await pacer.wait_for_turn(transfer.priority, len(transfer.fragments[transfer.sent_count]))
            if self._is_inside_batch:
                return
            self._worker.check_claims(self._claims)
            if transfer.sent_count == len(transfer.fragments):
                self._finish_transfer(transfer)
                return
            start_time = time.monotonic()
            self._transport.write(transfer.fragments[transfer.sent_count])
            transfer.sent_count, self._write_time = transfer.sent_count + 1, time.monotonic()
            uninterrupted_s += self._write_time - start_time
            account.budget.charge_time(self._write_time - start_time, self._write_time)
            if self._has_change.is_set():
                return

    async def _wait_for_fragment(self, transfer: Transfer) -> None:
        """A stalled stream releases the fragments, and restores them when the subscriber reads again."""
        if not await self._drain_before_stall():
            transfer.fragments = []
            self._worker.counters["stalled_deliveries"] += 1
            if self._is_inside_batch:  # That write has a payload to release too.
                return
            await self._transport.drain()
        if not transfer.fragments:
            payload = await self._worker.get_payload(transfer.key, transfer.selector, self.urgent_account)
            transfer.fragments = await self.urgent_account.run_call(
                partial(split_payload, payload, self._encode_chunk)
            )

    def _finish_transfer(self, transfer: Transfer) -> None:
        self.leave_group()
        cursor, checkpoint = self._create_checkpoint(transfer.key.sequence, transfer.deadline_monotonic)
        self._write_chunk(EMPTY_FRAGMENT + checkpoint)
        self.cursor = self._reported_cursor = cursor
        self._transfer, self._idle_time = None, self._write_time
        self._count_delivery(transfer.key, transfer.size_bytes)

    def leave_group(self) -> None:
        self._worker.groups.remove_member(self)
        self._has_change.set()

    def write_chunks(
        self, current_round: Round, payloads: list[bytes], chunks: list[Chunk], selector: AlertSelector
    ) -> int:
        transport, max_unsent_bytes = self._transport, 0
        if self._transfer is not None:
            max_unsent_bytes = SLICE_BYTES + RECORD_BYTES * 3  # One fragment, and some small rounds.
        self._was_blocked = transport.get_write_buffer_size() > max_unsent_bytes
        if self._was_blocked or time.time() >= self._claims.expiry_time:
            self.leave_group()
            return 0
        data, batch_count, offset, is_fragment = chunks[0]
        if self._transfer is None:
            is_long = len(chunks) > 1 and self._is_websocket and current_round.is_fresh_large
            whole_bytes = LONG_QUEUE_BYTES if is_long else SHORT_QUEUE_BYTES
            transport.set_queue_size(FRAGMENT_QUEUE_BYTES if is_fragment else whole_bytes)
        if is_fragment and self._worker.pacer is not None:
            transport.write(self._encode_chunk(EMPTY_FRAGMENT))
            self._start_transfer(current_round, len(payloads[0]), chunks, 0, selector)
        elif len(chunks) == 1 and len(data) <= RECORD_BYTES:
            transport.write(data)
        else:
            transport.set_cork(True)
            for index, (data, batch_count, offset, is_fragment) in enumerate(chunks):  # noqa: B007
                transport.write(data)
                if transport.get_write_buffer_size():
                    break
            transport.set_cork(False)
            if is_fragment:
                self._start_transfer(current_round, len(payloads[0]), chunks, index + 1, selector)
        self._write_time = self._idle_time = time.monotonic()
        if batch_count:
            self.cursor = self._reported_cursor = current_round.get_cursor(batch_count - 1)
        if offset:
            checkpoint = current_round.get_checkpoint(self._format, batch_count)
            key = current_round.get_payload_key(batch_count, self._format, selector)
            cursor, self._bound_selector = current_round.get_cursor(batch_count), selector
            account = self.bulk_account if current_round.is_replay else self.urgent_account
            deadline = current_round.plan.deadlines[batch_count]
            self._interrupted_write = _Write(key, account, checkpoint, cursor, deadline, offset)
            self._payload = self._worker.payloads.intern_payload(key, payloads[batch_count])
            self._sequence, self._is_inside_batch = key.sequence, True
        if offset or batch_count < len(payloads) or transport.get_write_buffer_size() > max_unsent_bytes:
            self._was_blocked = True
            self.leave_group()
        return batch_count

    def _start_transfer(
        self,
        current_round: Round,
        size_bytes: int,
        chunks: list[Chunk],
        sent_count: int,
        selector: AlertSelector,
    ) -> None:
        key, deadline = (
            current_round.get_payload_key(0, self._format, selector),
            current_round.plan.deadlines[0],
        )
        fragments = [chunk.data for chunk in chunks[:-1]]
        priority = pacer.create_priority(size_bytes) if (pacer := self._worker.pacer) else None
        self._transfer = Transfer(key, selector, deadline, size_bytes, fragments, sent_count, priority)
        self.cursor = self._worker.cursors.intern_cursor(
            self.cursor.value, self.cursor.principal, key.sequence
        )

    def report_delay(self, delay_s: float) -> None:
        if self._interrupted_write is not None:
            self._interrupted_write = self._interrupted_write._replace(delay_s=delay_s)
            return
        self._worker.counters["delayed_deliveries"] += 1
        self._write_chunk(self._encode_heartbeat(time.monotonic(), round(delay_s, 2)))

    def _get_backlog(self) -> Backlog:
        return self._worker.cursors.get_backlog(self.cursor)

    def _preempt_bulk_work(self) -> None:
        if self._preemption is not None and not self._preemption.expired() and self._has_fresh_batch():
            self._preemption.reschedule(0)

    def set_heartbeats(self, *, is_slow: bool) -> None:
        self._idle_interval_s = self._heartbeat_period_s if is_slow else HEARTBEAT_INTERVAL_S
        if self in self._worker.listeners:
            self._worker.listeners.schedule_item(self, self._get_heartbeat_time())

    def handle_tick(self, now: float) -> float:
        is_due = now > self._get_heartbeat_time() - UPDATE_INTERVAL_S
        if is_due or self._reported_is_current != self._check_is_current(now):
            if time.time() >= self._claims.expiry_time:
                self.leave_group()
            if self._is_inside_batch or self._transport.get_write_buffer_size():
                return now
            self._write_chunk(self._encode_heartbeat(now))
        return self._get_heartbeat_time()

    def _get_heartbeat_time(self) -> float:
        """A busy stream needs heartbeats too, because they report on the other gateways."""
        has_news = self._reported_peers is not self._worker.peer_states
        period_s = HEARTBEAT_INTERVAL_S if has_news else self._heartbeat_period_s
        return min(self._heartbeat_time + period_s, self._write_time + self._idle_interval_s)

    def _check_is_current(self, now: float) -> bool:
        sequence = self._get_backlog().oldest_unfetched
        if sequence != self._oldest_unfetched:
            self._oldest_unfetched = sequence
            self._fetch_deadline = math.inf if sequence is None else now + _FETCH_TIMEOUT_S
        if self._worker.find_withheld_program(self._claims):  # `send_batches` is about to raise.
            return False
        return self._worker.state.is_receiving and now < self._fetch_deadline

    def _count_unknown_batches(self) -> int:
        """Return 1 if the client could otherwise conclude that it has had every batch."""
        return int(bool(self._reported_is_current) and not self._worker.state.is_current)

    def _encode_heartbeat(self, now: float, delay_s: float | None = None) -> bytes:
        worker, cursor = self._worker, self.cursor
        text = None if cursor is self._reported_cursor else cursor.text
        self._reported_cursor, self._reported_is_current = cursor, self._check_is_current(now)
        self._heartbeat_time, self._reported_peers = now, worker.peer_states
        return worker.encode_heartbeat(
            self._format,
            text,
            worker.cursors.get_backlog(cursor).batch_count + self._count_unknown_batches(),
            self._reported_is_current,
            now,
            delay_s,
            self._transport.is_public,
        )

    def _write_chunk(self, data: bytes) -> None:
        self._transport.write(self._encode_chunk(data))
        self._write_time = time.monotonic()

    def _find_fresh_batch(self) -> SequenceNumber | None:
        """Return the oldest pending fresh batch that does not wait for its cutouts.

        A batch whose packets have interrupted another's counts as fresh until it is complete.
        """
        begun = [
            sequence
            for sequence, progress in self._packet_progress.items()
            if progress.sent_count and progress.failure_time is None and sequence in self._worker.state.held
        ]
        if len(begun) > 1:
            return begun[-1]
        for sequence in self._get_backlog().fresh:
            if (progress := self._packet_progress.get(sequence)) is None or progress.failure_time is None:
                return sequence
        return None

    def _choose_other_batch(self, backlog: Backlog) -> SequenceNumber | None:
        """Serve the replay and each batch that waits for its cutouts in round-robin order."""
        held = self._worker.state.held
        waiting = {
            sequence: progress
            for sequence, progress in self._packet_progress.items()
            if progress.failure_time is not None and sequence in held
        }
        if not waiting:
            return backlog.next_sequence
        if timed_out := [sequence for sequence, progress in waiting.items() if progress.has_timed_out()]:
            return min(timed_out)
        retried = min(waiting, key=lambda sequence: waiting[sequence].attempt_time)
        if waiting[retried].attempt_time < self._replay_time:
            return retried
        self._replay_time = time.monotonic()
        pending = self._worker.cursors.get_pending(self.cursor)
        return next((sequence for sequence in pending if sequence not in waiting), retried)

    def _has_fresh_batch(self) -> bool:
        """Return whether a fresh batch waits for the one in delivery."""
        return self._find_fresh_batch() not in (None, self._sequence)

    async def _run_bulk_work(self, work: Awaitable[T]) -> T | None:
        """Return the result of `work`, or cancel it and return None when a fresh batch arrives."""
        try:
            async with asyncio.timeout(None) as self._preemption:
                self._preempt_bulk_work()
                return await work
        except TimeoutError:
            return None
        finally:
            self._preemption = None

    async def _send_next_batch(self) -> None:
        backlog = self._get_backlog()
        sequence = self._sequence = self._find_fresh_batch() or self._choose_other_batch(backlog)
        if sequence is None:
            if self._packet_format is not None:
                await self._has_change.wait()
            return
        try:
            if backlog.is_replay and sequence not in self._worker.state.fresh:
                delivery = await self._run_bulk_work(self._prepare_replay(sequence))
            else:
                delivery = await self._prepare_delivery(sequence, self.urgent_account)
        except RetryableError:  # The batch was quarantined, and the next update removes it from the backlog.
            await asyncio.sleep(UPDATE_INTERVAL_S)
            return
        if delivery is None:
            return
        delay_s = self._measure_delay(delivery)
        if self._packet_format is not None:
            delivery = await self._run_bulk_work(
                self._write_packets(sequence, self._packet_format, delivery.account)
            )
            if delivery is None:
                return
        await self._write_batch(delivery)
        if delay_s >= OVERLOAD_DELAY_S:
            self.report_delay(delay_s)
        await self._transport.drain()
        self._idle_time = time.monotonic()

    def _measure_delay(self, delivery: _Delivery) -> float:
        """Record and return the time for which the gateway's load has delayed `delivery`.

        It is 0 for a replay, for a batch from before this connection, and for a token beyond its budget.
        """
        now, account = time.monotonic(), delivery.account
        if account.is_bulk or delivery.load_monotonic < self._open_time or account.budget.get_delay_s(now):
            return 0.0
        delay_s = now - max(delivery.load_monotonic, self._idle_time)
        self._worker.record_delivery_delay(delay_s)
        return delay_s

    async def _prepare_replay(self, sequence: SequenceNumber) -> _Delivery | None:
        slots, account = self._worker.histories.bulk_slots, self.bulk_account
        async with slots if self._selector.needs_history else account.acquire_bulk_slot(sequence):
            return await self._prepare_delivery(sequence, self.bulk_account)

    async def _prepare_delivery(self, sequence: SequenceNumber, account: Account) -> _Delivery | None:
        """Encode the batch `sequence`. Returns None if the cursor skips it."""
        worker = self._worker
        batch = await worker.get_batch(sequence)
        if not batch.is_selected(self.cursor.value, self._selector.batch_selection):
            self.cursor = worker.cursors.advance_cursor(self.cursor, sequence)
            return None
        progress = self._packet_progress.get(sequence)
        # The rest of a batch's packets must be of the same alerts as the first ones.
        selector = (progress and progress.selector) or await worker.histories.bind_selector(
            self._selector, [batch]
        )
        self._bound_selector = selector
        return await self._load_payload(batch, account)

    async def _load_payload(
        self, batch: EncodedBatch, account: Account, warnings: tuple[str, ...] = ()
    ) -> _Delivery:
        worker = self._worker
        key = PayloadKey(
            batch.served.sequence, self._format, self._bound_selector.key, worker.is_late(batch), warnings
        )
        self._payload = await worker.get_payload(key, self._bound_selector, account)
        if worker.is_late(batch) and not key.is_late:  # The deadline has passed during the encoding.
            key = key._replace(is_late=True)
            self._payload = await worker.get_payload(key, self._bound_selector, account)
        return _Delivery(key, worker.get_deadline(batch), account, batch.served.load_monotonic)

    async def _write_packets(
        self, sequence: SequenceNumber, avro_format: AvroFormat, account: Account
    ) -> _Delivery | None:
        """Return the batch's delivery with the late flag as of the last packet, or None to retry later."""
        progress, self._payload = self._packet_progress.setdefault(sequence, PacketProgress()), b""
        progress.selector = self._bound_selector
        try:
            batch = await self._worker.get_batch(sequence)
            selected = await account.run_steps(batch.select_alerts(self._bound_selector))
            records = await account.run_steps(batch.list_records(selected, avro_format.schema.alert_version))
            packets = generate_packets(
                self._worker, batch, selected.indexes, records, progress, self._claims.principal
            )
            async with contextlib.aclosing(packets):
                async for record, cutouts, error in packets:
                    self._worker.check_claims(self._claims)
                    encode = partial(encode_packet, record, cutouts, avro_format.codec)
                    self._write_chunk(await self.bulk_account.run_call(encode))
                    progress.record_packet(error)
                    self._worker.counters["delivered_packets"] += 1
                    self._worker.counters["packets_without_cutouts"] += error is not None
                    await self._transport.drain()
        except RetryableError:
            progress.record_failure()
            self._preempt_bulk_work()
            await asyncio.sleep(_CUTOUT_RETRY_INTERVAL_S)
            return None
        return await self._load_payload(batch, account, progress.list_warnings())

    def _create_checkpoint(self, sequence: SequenceNumber, deadline: float) -> tuple[InternedCursor, bytes]:
        """Return the cursor after the batch `sequence`, and its encoded Checkpoint."""
        cursors = self._worker.cursors
        cursor = cursors.advance_cursor(self.cursor, sequence)
        pending_count = cursors.get_backlog(cursor).batch_count + self._count_unknown_batches()
        return cursor, encode_checkpoint(self._format, Checkpoint(cursor.text, pending_count, deadline))

    async def _write_batch(self, delivery: _Delivery) -> None:
        self._worker.check_claims(self._claims)
        cursor, checkpoint = self._create_checkpoint(delivery.key.sequence, delivery.deadline_monotonic)
        await self._write_payload(
            _Write(delivery.key, delivery.account, checkpoint, cursor, delivery.deadline_monotonic)
        )

    async def _write_payload(self, write: _Write) -> None:
        size, account, uninterrupted_s = len(self._payload), write.account, 0.0
        self._is_inside_batch, key = True, write.key
        for offset in range(write.offset, size, SLICE_BYTES):
            if self._transport.get_write_buffer_size() and not await self._drain_before_stall():
                await self._wait_for_reader(write.key)
            elif uninterrupted_s > _MAX_WRITE_INTERVAL_S:
                if account.is_bulk and self._find_fresh_batch() is None:
                    await self._run_bulk_work(account.run_call(lambda: None))
                else:
                    await self.urgent_account.run_call(lambda: None)
                uninterrupted_s = 0.0
            self._worker.check_claims(self._claims)
            start_time = time.monotonic()
            self._transport.set_cork(size > RECORD_BYTES)
            data = slice_payload(self._payload, offset, write.checkpoint, self._format)
            is_overdue = offset + SLICE_BYTES >= size and start_time > write.deadline_monotonic
            if is_overdue and (flagged := self._format.set_late_flag(data)):
                data, key = flagged, key._replace(is_late=True)
            self._write_chunk(data)
            uninterrupted_s += self._write_time - start_time
            account.budget.charge_time(self._write_time - start_time, self._write_time)
            if not account.is_bulk and not account.budget.get_delay_s(self._write_time):
                self._worker.scheduler.extend_pause(self._write_time)
        self._transport.set_cork(False)
        self._is_inside_batch, self._payload = False, b""
        self.cursor = self._reported_cursor = write.cursor
        self._packet_progress.pop(write.key.sequence, None)
        self._count_delivery(key, size)

    def _count_delivery(self, key: PayloadKey, size_bytes: int) -> None:
        self._worker.counters["delivered_batches"] += 1
        self._worker.counters["delivered_bytes"] += size_bytes
        self._worker.counters["late_deliveries"] += key.is_late

    async def _wait_for_reader(self, key: PayloadKey) -> None:
        """Release the payload, wait until the subscriber reads again, and restore the payload."""
        self._payload = b""
        self._worker.counters["stalled_deliveries"] += 1
        await self._transport.drain()
        if self._find_fresh_batch() is None:
            await self._run_bulk_work(self._restore_replay_payload(key))
        self._payload = self._payload or await self._worker.get_payload(
            key, self._bound_selector, self.urgent_account
        )

    async def _restore_replay_payload(self, key: PayloadKey) -> None:
        """This overtakes other replays, because the stream can send no heartbeat while it waits."""
        async with self.bulk_account.acquire_bulk_slot(key.sequence, is_first=True):
            self._payload = await self._worker.get_payload(key, self._bound_selector, self.bulk_account)

    async def _drain_before_stall(self) -> bool:
        try:
            async with asyncio.timeout(_STALL_TIMEOUT_S):
                await self._transport.drain()
        except TimeoutError:
            return False
        return True
