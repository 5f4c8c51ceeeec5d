"""Asks a site's relays to confirm their shares of a manifest.

A share query makes each relay store the manifest, check its files and claim them. The claims reach every
ledger in the relays' reports. The replies only tell the caller which files to request, move or release.

Invariant: the work that a ledger queues at its relays does not grow with the backlog. The queries of
transfers wait for a slot of their urgency. Callers limit the number of the other queries themselves.
"""

import functools
import itertools
import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import StorageFault
from polaris_relay.protocol.custody_messages import ShareQuery, ShareReply, Urgency
from polaris_relay.protocol.flow_control import estimate_load

QUERY_INTERVAL_S = 1.0
"""A query is repeated when its relay has answered none for this long, or one sent this much later."""
MAX_RUNNING_QUERIES = {Urgency.UNPROCESSED: 4, Urgency.REFERENCE: 2, Urgency.BACKLOG: 1, Urgency.REFILL: 1}
"""After the loss of its catalog a relay reads every file, and the last two must leave threads for alerts.

In this limit and the next two, a query counts as the `estimate_load` of its object.
"""
MAX_RUNNING_QUERIES_WITHOUT_ALERTS = 8
"""For each urgency, while no overdue batch needs the relays."""
THROTTLED_QUERY_INTERVAL_S = 2.0
"""Between the queries of a throttled urgency. A real-size object needs longer for its transfer anyway."""
_MAX_RUNNING_COUNT = 64
"""For each urgency, however small the objects are."""
MAX_RUNNING_VERIFICATIONS = 4
"""The claims that wait for a verification get no further one while this many are running."""
_CLAIM_INTERVAL_S, _AWAITED_CLAIM_INTERVAL_S = 0.25, 0.04
"""The least time between two groups of claims. Cameras wait for those of the source and standby sites."""
READ_TIMEOUT_S = 600.0
MIN_READ_BYTES_PER_S = 1e6
"""A relay has READ_TIMEOUT_S, plus the time for the whole object at this rate, to answer a query."""


@dataclass(frozen=True)
class ShareQueryResult:
    manifest: Manifest
    query_id: int
    replies: dict[str, ShareReply]
    """The reply of each answering relay."""

    @property
    def shares(self) -> dict[str, list[int]]:
        """The indexes of the manifest entries that each relay holds."""
        return {relay: reply.held for relay, reply in self.replies.items()}

    @property
    def missing_entries(self) -> list[FileEntry]:
        held = set[int]().union(*self.shares.values())
        return [entry for index, entry in enumerate(self.manifest.entries) if index not in held]


ShareQueryCallback = Callable[[ShareQueryResult, float], None]


@dataclass
class _Query:
    manifest: Manifest
    verify: bool
    urgency: Urgency | None
    callback: ShareQueryCallback
    is_needed: Callable[[], bool]
    replies: dict[str, ShareReply] = field(default_factory=dict)
    send_times: dict[tuple[str, bytes], float] = field(default_factory=dict)
    """By relay and incarnation, so that a restarted relay is asked again at once."""
    read_deadlines: dict[tuple[str, bytes], float] = field(default_factory=dict)

    @functools.cached_property
    def load(self) -> float:
        return estimate_load(self.manifest)


class ShareQueryTracker:
    def __init__(self, context: LedgerContext, holdings: SiteHoldings) -> None:
        self._context = context
        self._holdings = holdings
        self._queries: dict[int, _Query] = {}
        self._changed: dict[int, _Query] = {}
        """The queries to advance in this step."""
        self._checked_processes: object = None
        self._queued: dict[Urgency, deque[_Query]] = {urgency: deque() for urgency in MAX_RUNNING_QUERIES}
        self._reply_times: dict[str, tuple[float, float]] = {}
        """By relay, when its last reply arrived, and when the query of that reply was sent."""
        self._claims: dict[SequenceNumber, tuple[Manifest, Collection[str] | None]] = {}
        self._claim_time = -math.inf
        is_awaited = context.role in (SiteRole.SOURCE, SiteRole.STANDBY)
        self._claim_interval_s = _AWAITED_CLAIM_INTERVAL_S if is_awaited else _CLAIM_INTERVAL_S
        self._admission_times = dict.fromkeys(MAX_RUNNING_QUERIES, -math.inf)
        """By urgency, the earliest time of the next throttled query."""

    def start_query(
        self,
        manifest: Manifest,
        callback: ShareQueryCallback,
        *,
        verify: bool = False,
        urgency: Urgency | None = None,
        is_needed: Callable[[], bool] = lambda: True,
    ) -> None:
        """`callback` runs once, when the current process of every answering relay has replied.

        A query that has waited for a slot is dropped, without a callback, unless it still `is_needed`.
        """
        query = _Query(manifest, verify, urgency, callback, is_needed)
        if urgency is None or urgency is Urgency.FRESH:
            self._admit_query(query)
        else:
            self._queued[urgency].append(query)

    @property
    def has_queued_queries(self) -> bool:
        return any(self._queued.values())

    @property
    def has_unsent_claims(self) -> bool:
        return bool(self._claims)

    def request_claim(self, manifest: Manifest, relays: Collection[str] | None = None) -> None:
        """Have `relays`, by default all, claim their shares. It is not repeated, and has no reply."""
        if self._context.replicas.is_active:
            self._claims[manifest.sequence] = manifest, relays

    def handle_reply(self, relay: str, reply: ShareReply, now: float) -> None:
        self._holdings.handle_report(relay, reply.report, now)
        for query_id, share in reply.other_shares.items():
            self._record_reply(relay, ShareReply.from_share(query_id, share, reply.report), now)
        self._record_reply(relay, reply, now)

    def _record_reply(self, relay: str, reply: ShareReply, now: float) -> None:
        if (query := self._queries.get(reply.query_id)) and not self._has_reply(query, relay):
            query.replies[relay], self._changed[reply.query_id] = reply, query
            self._reply_times[relay] = now, query.send_times.get((relay, reply.report.incarnation), -math.inf)
            if query.verify and self._has_reply(query, relay):
                self._holdings.record_verification(relay, query.manifest.sequence)

    def handle_tick(self, manifests: ManifestIndex) -> None:
        """Have the timers of every query checked, and start the verifications that `holdings` waits for."""
        self._checked_processes = None
        if not (unverified := self._holdings.find_unverified()):
            return
        running = [query.manifest.sequence for query in self._queries.values() if query.verify]
        due = unverified - SequenceSet.from_numbers(running)
        count = max(MAX_RUNNING_VERIFICATIONS - sum(sequence in unverified for sequence in running), 0)
        for manifest in filter(None, map(manifests.get_manifest, itertools.islice(due, count))):
            self.start_query(manifest, lambda result, now: None, verify=True)

    def advance_queries(
        self, now: float, *, has_overdue_alerts: bool, throttled: Collection[Urgency]
    ) -> None:
        """Finish the queries that have all their replies, and send those that are due."""
        reports = self._holdings.reports
        if self._claims and now >= self._claim_time:
            self._send_claims(now)
        if not self._queries and not self.has_queued_queries:
            return
        processes = [(relay, report.incarnation) for relay, report in reports.items()]
        if processes != self._checked_processes:
            self._checked_processes, self._changed = processes, self._queries.copy()
        for query_id, query in list(self._changed.items()):
            self._expire_reads(query_id, query, now)
            if all(self._has_reply(query, relay) for relay in reports):
                del self._queries[query_id], self._changed[query_id]
                replies = {relay: query.replies[relay] for relay in reports}
                result = ShareQueryResult(query.manifest, query_id, replies)
                query.callback(result, now)
        for urgency in (urgency for urgency, queued in self._queued.items() if queued):
            limit = MAX_RUNNING_QUERIES[urgency] if has_overdue_alerts else MAX_RUNNING_QUERIES_WITHOUT_ALERTS
            if urgency in throttled:
                self._admit_queued_queries(urgency, 1, THROTTLED_QUERY_INTERVAL_S, now)
            else:
                self._admit_queued_queries(urgency, limit, 0.0, now)
        changed, self._changed = self._changed, {}
        for query_id, query in changed.items():
            for relay, report in reports.items():
                process = (relay, report.incarnation)
                if not self._has_reply(query, relay) and self._is_send_due(query, process, now):
                    query.send_times[process] = now
                    acknowledged, absent = (report.incarnation, report.version), self._holdings.absent_relays
                    message = ShareQuery(
                        query_id,
                        query.manifest,
                        acknowledged,
                        query.verify,
                        absent,
                        accepts_other_shares=True,
                    )
                    self._context.outbox.send(relay, message)

    def _admit_queued_queries(self, urgency: Urgency, max_load: float, interval_s: float, now: float) -> None:
        """`interval_s` is the least time for each unit of load."""
        queued, times = self._queued[urgency], self._admission_times
        loads = [query.load for query in self._queries.values() if query.urgency is urgency]
        while queued and sum(loads) < max_load and len(loads) < _MAX_RUNNING_COUNT:
            if interval_s and now < times[urgency]:
                return
            if (query := queued.popleft()).is_needed():
                times[urgency] = max(times[urgency], now - interval_s * (1 - query.load))
                times[urgency] += interval_s * query.load
                loads.append(query.load)
                self._admit_query(query)

    def _send_claims(self, now: float) -> None:
        claims, self._claims, self._claim_time = self._claims, {}, now + self._claim_interval_s
        first_id, absent = self._context.rng.getrandbits(62), self._holdings.absent_relays
        for relay, report in self._holdings.reports.items():
            acknowledged = report.incarnation, report.version
            for query_id, (manifest, relays) in enumerate(claims.values(), first_id):
                if relays is None or relay in relays:
                    query = ShareQuery(query_id, manifest, acknowledged, False, absent, needs_reply=False)
                    self._context.outbox.send(relay, query)

    def _is_send_due(self, query: _Query, process: tuple[str, bytes], now: float) -> bool:
        if (send_time := query.send_times.get(process)) is None:
            return True
        interval_s = scale_retry_interval(QUERY_INTERVAL_S, len(query.manifest.entries))
        interval_s += self._context.lags.reply_lag_s
        reply_time, answered_send_time = self._reply_times.get(process[0], (-math.inf, -math.inf))
        return max(now - max(reply_time - send_time, 0.0), answered_send_time) >= send_time + interval_s

    def _expire_reads(self, query_id: int, query: _Query, now: float) -> None:
        """Answer with a fault for each relay that keeps reporting, and never finishes the query."""
        for relay, report in self._holdings.reports.items():
            if (process := (relay, report.incarnation)) not in query.read_deadlines:
                timeout_s = READ_TIMEOUT_S + query.manifest.total_bytes / MIN_READ_BYTES_PER_S
                query.read_deadlines[process] = now + timeout_s
            elif now > query.read_deadlines[process] and not self._has_reply(query, relay):
                key, cause = query.manifest.object_key, "reading the files timed out"
                names = [None, *(entry.file.name for entry in query.manifest.entries)]
                faults = tuple(StorageFault(key, name, cause) for name in names)
                query.replies[relay] = ShareReply(query_id, [], [], report, faults)

    def _admit_query(self, query: _Query) -> None:
        query_id = self._context.rng.getrandbits(63)
        self._queries[query_id] = self._changed[query_id] = query

    def _has_reply(self, query: _Query, relay: str) -> bool:
        reply, report = query.replies.get(relay), self._holdings.reports.get(relay)
        return reply is not None and report is not None and reply.report.incarnation == report.incarnation
