"""Recovery of a replica after every start, because it cannot tell whether its disk is old.

Invariants:
- A replica's answer counts once the local durable state covers its snapshot: every promise, every accepted
  proposal with its bytes, and every committed batch.
- Only snapshots that echo this process's incarnation count, so each was taken after the process started.
- Both siblings answer first. If both had recovered, recovery ends.
- Otherwise, and only then, both other sites are asked. Each needs two recovered replicas, or all replicas.
- The answer of a replica does not count once another answer shows that it has been replaced.
- Every replica answers a request, whether or not it has recovered itself.

A snapshot holds the open registers without their bytes and one range set, so its size does not depend on the
number of committed batches. BatchReplicator fetches the missing batches.
"""

import itertools
import math

import msgspec

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.network import Outbox, Priority
from polaris_relay.model.publication_messages import RecoveryReply, RecoveryRequest, Register, RegisterRequest
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.peers import list_voting_sites
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import BatchReplicator
from polaris_relay.storage.batch_store import BatchStore

_RETRY_INTERVAL_S = 0.25
_REFRESH_INTERVAL_S = 2.0
"""A snapshot is replaced at this interval: its sender may since have recovered, or dropped listed bytes."""
_MAX_REQUESTED_REGISTERS = 8
_MAJORITY_COUNT = 2


class _Answer(msgspec.Struct, frozen=True):
    is_recovered: bool
    site_size: int
    generation: int


class _Snapshot(msgspec.Struct):
    """The part of a peer's state that the local state does not cover yet."""

    answer: _Answer
    registers: list[Register]
    committed: SequenceSet
    requested_ids: set[str] = set()


class Recovery:
    def __init__(
        self,
        config: ClusterConfig,
        replicas: ReplicaMonitor,
        acceptor: Acceptor,
        batches: BatchStore,
        replicator: BatchReplicator,
        outbox: Outbox,
    ) -> None:
        self._replicas = replicas
        self._acceptor = acceptor
        self._batches = batches
        self._replicator = replicator
        self._outbox = outbox
        sites = list_voting_sites(config)
        self._other_sites = [config.list_ledgers(site) for site in sites if site != replicas.site]
        """The replicas of each other voting site."""
        self._request_times: dict[str, float] = {}
        """When to repeat the request to each replica that has been asked."""
        self._snapshots: dict[str, _Snapshot] = {}
        self._answers: dict[str, _Answer] = {}
        self._generations: dict[str, int] = {}
        """The highest generation of each replica that any answer has stated."""

    def handle_request(self, source: str, request: RecoveryRequest) -> None:
        reply = RecoveryReply(
            request.incarnation,
            self._acceptor.list_registers(),
            self._batches.sequences,
            self._acceptor.is_recovered,
            site_size=1 + len(self._replicas.siblings),
        )
        self._outbox.send(source, reply)

    def handle_reply(self, source: str, reply: RecoveryReply, now: float) -> None:
        if reply.incarnation == self._replicas.incarnation and source in self._request_times:
            self._request_times[source] = now + _REFRESH_INTERVAL_S
            answer = _Answer(reply.is_recovered, reply.site_size, reply.generations.get(source, 0))
            self._snapshots[source] = _Snapshot(answer, reply.registers, reply.committed)
            self._discard_replaced_answers(reply.generations)
            self.handle_tick(now)

    def handle_tick(self, now: float) -> None:
        if self._acceptor.is_recovered:
            return
        self._merge_snapshots()
        if self._is_complete():
            self._acceptor.is_recovered = True
            self._request_times.clear()
            self._snapshots.clear()
            return
        for peer in self._list_needed_peers():
            if now >= self._request_times.get(peer, -math.inf):
                self._request_times[peer] = now + _RETRY_INTERVAL_S
                self._outbox.send(peer, RecoveryRequest(self._replicas.incarnation))

    def _discard_replaced_answers(self, generations: dict[str, int]) -> None:
        for peer, generation in generations.items():
            self._generations[peer] = max(generation, self._generations.get(peer, 0))
        for peer, generation in self._generations.items():
            if peer in self._answers and self._answers[peer].generation < generation:
                del self._answers[peer]
            if peer in self._snapshots and self._snapshots[peer].answer.generation < generation:
                del self._snapshots[peer]

    def _has_recovered_answer(self, peer: str) -> bool:
        return peer in self._answers and self._answers[peer].is_recovered

    def _has_sibling_answers(self) -> bool:
        return all(sibling in self._answers for sibling in self._replicas.siblings)

    def _has_site_answers(self, ledgers: list[str]) -> bool:
        """The answers state the size of their site, because the configuration here may be newer or older."""
        answers = [self._answers[ledger] for ledger in ledgers if ledger in self._answers]
        has_all = any(answer.site_size <= len(answers) for answer in answers)
        return has_all or sum(answer.is_recovered for answer in answers) >= _MAJORITY_COUNT

    def _is_complete(self) -> bool:
        siblings = self._replicas.siblings
        if siblings and all(map(self._has_recovered_answer, siblings)):
            return True
        return self._has_sibling_answers() and all(map(self._has_site_answers, self._other_sites))

    def _list_needed_peers(self) -> list[str]:
        peers = list(self._replicas.siblings)
        if self._has_sibling_answers():
            peers += itertools.chain(*itertools.filterfalse(self._has_site_answers, self._other_sites))
        return list(itertools.filterfalse(self._has_recovered_answer, peers))

    def _merge_snapshots(self) -> None:
        for peer, snapshot in list(self._snapshots.items()):
            snapshot.registers = list(
                itertools.filterfalse(self._acceptor.merge_register, snapshot.registers)
            )
            snapshot.committed -= self._batches.durable | self._replicator.refused
            self._request_registers(peer, snapshot)
            if not snapshot.registers and not snapshot.committed:
                del self._snapshots[peer]
                if not self._has_recovered_answer(peer):
                    self._answers[peer] = snapshot.answer

    def _request_registers(self, peer: str, snapshot: _Snapshot) -> None:
        for register in snapshot.registers[:_MAX_REQUESTED_REGISTERS]:
            if register.accepted and register.image_id not in snapshot.requested_ids:
                snapshot.requested_ids.add(register.image_id)
                self._outbox.send(peer, RegisterRequest(register.image_id, Priority.BULK))
