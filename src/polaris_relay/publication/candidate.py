"""Delivers this site's result for one image to the site that proposes it.

An offer without the bytes goes first, because the recipient usually has the same result. The bytes go to that
site's active ledger once, unless its preview has shown that it has them. They go again only if another ledger
has become active, or if the recipient reports that it lacks them after the transfer has timed out.
"""

import math
from collections.abc import Callable, Mapping

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.publication_messages import (
    BatchReference,
    Candidate,
    CandidateOffer,
    CandidateQuery,
    ResultPreview,
)
from polaris_relay.publication.context import VoterContext
from polaris_relay.publication.peers import SMALL_BATCH_BYTES, double_timeout, estimate_size_bytes
from polaris_relay.publication.poll import RetryTimer
from polaris_relay.publication.proposer import Value

_MAX_QUEUE_S = 2.0


class CandidateSender:
    def __init__(
        self,
        context: VoterContext,
        site: str,
        create_batch: Callable[[], CommittedBatch],
        notice_times: Mapping[str, float],
    ) -> None:
        """`notice_times` has the arrival of each ledger's last CommitNotice."""
        self._notice_times = notice_times
        self.value: Value | None = None
        """Created for the first transfer, and kept so that the commit notice needs no bytes."""
        self._config, self._replicas, self._outbox = context.config, context.replicas, context.outbox
        self._site = site
        self._create_batch = create_batch
        self._timer = RetryTimer()
        self._recipient: str | None = None
        self._deadline = math.inf
        self._transfer_count = 0

    def handle_request(self, source: str, now: float) -> None:
        """Handle the answer of a ledger that has no value to propose."""
        if source == self._recipient and now >= self._deadline:
            self._recipient = None

    def advance_transfer(
        self, preview: CommittedBatch | None, age_s: float | None, priority: Priority, now: float
    ) -> float:
        """Send what is due, and return the time of the next query."""
        replicas = self._replicas
        if not replicas.is_active or not replicas.has_majority(self._site):
            return math.inf
        ledger = replicas.get_active_ledger(self._site)
        if (value := self.value) is None:
            self.value = value = Value.from_batch(self._create_batch())
            reference = BatchReference.from_batch(value.batch)
            self._outbox.send(ledger, CandidateOffer(value.header, reference, age_s))
            if reference.restore_value(value.header, preview):
                self._recipient, self._deadline = ledger, now
                self._timer.record_request(now)
            candidate = Candidate(value.batch, age_s)
            for sibling in replicas.siblings:
                self._outbox.send(sibling, candidate, priority)
            if priority is Priority.ALERT and estimate_size_bytes(value.batch) >= SMALL_BATCH_BYTES:
                self._send_gateway_previews(ResultPreview(value.batch))
        if ledger != self._recipient:
            timeout_s = replicas.peers.get_transfer_timeout_s(ledger, estimate_size_bytes(value.batch))
            self._recipient, self._deadline = ledger, now + double_timeout(timeout_s, self._transfer_count)
            self._transfer_count += 1
            self._timer.record_request(now)
            self._outbox.send(ledger, Candidate(value.batch, age_s), priority)
        elif now >= self._get_query_time(ledger):
            self._timer.record_request(now)
            self._outbox.send(ledger, CandidateQuery(value.header.image_id))
        return self._get_query_time(ledger)

    def _get_query_time(self, ledger: str) -> float:
        """The candidate may be in the queue of a ledger that commits other images, so that gets longer."""
        timeout_s = self._replicas.peers.get_reply_timeout_s(ledger)
        due_time = self._timer.get_due_time(timeout_s)
        return max(
            due_time, min(self._notice_times.get(ledger, -math.inf) + timeout_s, due_time + _MAX_QUEUE_S)
        )

    def _send_gateway_previews(self, preview: ResultPreview) -> None:
        """The site's gateways encode a large batch during the commit, and serve it only afterwards."""
        for gateway in self._config.list_nodes(self._replicas.site, NodeRole.GATEWAY):
            if gateway in self._replicas.peers.view.live_peers:
                self._outbox.send(gateway, preview, Priority.ALERT)
