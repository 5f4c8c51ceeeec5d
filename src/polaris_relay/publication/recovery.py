"""Recovery of a voter, which runs at every start because a process cannot tell that its disk is old.

Invariants:
- A voter has recovered when its durable state covers one snapshot from each of the other two voters: every
  promise, every accepted proposal with its bytes, and every committed batch.
- Only snapshots that echo this process's incarnation count, so each was taken after the process started.
- Every voter answers a request, whether or not it has recovered itself.

A snapshot holds the open registers without their bytes and one range set, so its size does not depend on the
number of committed batches. BatchReplicator fetches the missing batches.
"""

import itertools
import math

import msgspec

from polaris_relay.model.network import Outbox, Priority
from polaris_relay.model.publication_messages import RecoveryReply, RecoveryRequest, Register, RegisterRequest
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.storage.batch_store import BatchStore

_RETRY_INTERVAL_S = 0.25
_REFRESH_INTERVAL_S = 2.0
"""A snapshot is replaced at this interval, because its sender may since have dropped bytes that it lists."""
_MAX_REQUESTED_REGISTERS = 8


class _Snapshot(msgspec.Struct):
    """The part of a peer's state that the local state does not cover yet."""

    registers: list[Register]
    committed: SequenceSet
    requested_ids: set[str] = set()


class Recovery:
    def __init__(
        self,
        incarnation: bytes,
        peers: list[str],
        acceptor: Acceptor,
        batches: BatchStore,
        replicator: BatchReplicator,
        outbox: Outbox,
    ) -> None:
        self._incarnation = incarnation
        self._acceptor = acceptor
        self._batches = batches
        self._replicator = replicator
        self._outbox = outbox
        self._request_times = dict.fromkeys(peers, -math.inf)
        self._snapshots: dict[str, _Snapshot] = {}

    def handle_request(self, source: str, request: RecoveryRequest) -> None:
        reply = RecoveryReply(request.incarnation, self._acceptor.list_registers(), self._batches.sequences)
        self._outbox.send(source, reply)

    def handle_reply(self, source: str, reply: RecoveryReply, now: float) -> None:
        if reply.incarnation != self._incarnation or source not in self._request_times:
            return
        self._request_times[source] = now + _REFRESH_INTERVAL_S
        self._snapshots[source] = _Snapshot(reply.registers, reply.committed)
        self._merge_snapshots()

    def handle_tick(self, now: float) -> None:
        self._merge_snapshots()
        for peer, request_time in self._request_times.items():
            if now >= request_time:
                self._request_times[peer] = now + _RETRY_INTERVAL_S
                self._outbox.send(peer, RecoveryRequest(self._incarnation))

    def _merge_snapshots(self) -> None:
        for peer, snapshot in list(self._snapshots.items()):
            snapshot.registers = list(
                itertools.filterfalse(self._acceptor.merge_register, snapshot.registers)
            )
            snapshot.committed -= self._batches.durable | self._replicator.refused
            self._request_registers(peer, snapshot)
            if not snapshot.registers and not snapshot.committed:
                del self._snapshots[peer], self._request_times[peer]
                self._acceptor.is_recovered = not self._request_times

    def _request_registers(self, peer: str, snapshot: _Snapshot) -> None:
        for register in snapshot.registers[:_MAX_REQUESTED_REGISTERS]:
            if register.accepted and register.image_id not in snapshot.requested_ids:
                snapshot.requested_ids.add(register.image_id)
                self._outbox.send(peer, RegisterRequest(register.image_id, Priority.BULK))
