"""Copies the decisions that a replacement or a summit ledger needs to vote. They are smaller than batches."""

import itertools
import math
from collections.abc import Mapping

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.network import Outbox, Priority
from polaris_relay.protocol.publication_messages import DecisionReply, DecisionRequest
from polaris_relay.publication.peers import TYPICAL_BATCH_BYTES
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.storage.batch_store import BatchStore

MAX_DECISIONS_PER_REQUEST = 256
"""Reading them delays the votes of the source by a few milliseconds."""


class DecisionCopier:
    def __init__(self, replicas: ReplicaMonitor, batches: BatchStore, outbox: Outbox) -> None:
        self._replicas = replicas
        self._batches = batches
        self._outbox = outbox
        self._requested = self._received = EMPTY_SEQUENCES
        self._request_deadline = -math.inf
        self._timeout_count = 0

    def request_decisions(self, offers: Mapping[str, SequenceSet], now: float) -> None:
        """Keep one request open. `offers` has the batches that each ledger has listed."""
        if self._requested and now < self._request_deadline:
            return
        self._timeout_count += bool(self._requested)
        known = self._batches.decided | self._batches.copied_decisions | self._received
        missing = {ledger: offered - known for ledger, offered in offers.items()}
        sources = sorted(filter(missing.get, missing), key=lambda name: name not in self._replicas.siblings)
        self._requested = EMPTY_SEQUENCES
        if sources and self._batches.is_writable:
            source = sources[self._timeout_count % len(sources)]
            sequences = itertools.islice(reversed(missing[source]), MAX_DECISIONS_PER_REQUEST)
            self._requested = SequenceSet.from_numbers(sequences)
            timeout_s = self._replicas.peers.get_transfer_timeout_s(source, TYPICAL_BATCH_BYTES)
            self._request_deadline = now + timeout_s
            self._outbox.send(source, DecisionRequest(self._requested))

    def handle_request(self, source: str, request: DecisionRequest) -> None:
        sequences = itertools.islice(request.sequences, MAX_DECISIONS_PER_REQUEST)
        headers = list(filter(None, map(self._batches.get_decision, sequences)))
        self._outbox.send(source, DecisionReply(headers), Priority.ALERT)

    def handle_reply(self, reply: DecisionReply) -> None:
        self._batches.put_decisions(reply.headers)
        sequences = SequenceSet.from_numbers(header.sequence for header in reply.headers)
        self._requested, self._received = self._requested - sequences, self._received | sequences
