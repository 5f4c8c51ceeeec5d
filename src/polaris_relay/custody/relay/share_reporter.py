"""A relay's side of its site's bookkeeping: reports, share confirmations and releases.

Invariants:
- A report states what the store claims at that moment. It does not depend on what any ledger has seen.
- No confirmation of an object starts between its release and the end of the deletion, and no report in
  that interval claims the released share.
- A release is obeyed only if the query that it names is recent, is this relay's latest one for the object
  from any ledger, and that ledger has not reconnected since.
"""

import itertools
import math
from collections.abc import Hashable
from functools import partial
from typing import NamedTuple, Protocol

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.placement import Placement
from polaris_relay.custody.relay.instructions import ConfirmShare, DeleteFiles, Instruction, LoadManifest
from polaris_relay.custody.relay.ledger_group import LedgerGroup
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, Share, ShareClaims, ShareRule, StorageFault, join_sequences
from polaris_relay.protocol.custody_messages import (
    MAX_MANIFESTS_PER_REQUEST,
    EvictionNotice,
    ManifestDelivery,
    ManifestRequest,
    RelayReport,
    ReleaseFiles,
    ReportRequest,
    ShareQuery,
    ShareReply,
    SlowUpload,
)
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.timers import get_next_period_time

REPORT_INTERVAL_S = 0.5
_CHANGE_INTERVAL_S = 2.0
"""Further new claims wait for the periodic report, because the ledger that asked has them already."""
CONFIRMATION_TIMEOUT_S = 20.0
"""A repeated query is ignored for this long while its first confirmation runs."""
RELEASE_TIMEOUT_S = 120.0
"""A release is ignored this long after its query was answered, because its ledger may have been paused."""
MAX_TRACKED_QUERIES = 4096
_MAX_CACHED_SHAPES = 64


class StoreState(Protocol):
    """In-memory properties of a relay's file store."""

    @property
    def manifests(self) -> SequenceSet: ...
    @property
    def claims(self) -> ShareClaims: ...
    @property
    def faults(self) -> tuple[StorageFault, ...]: ...
    @property
    def free_bytes(self) -> int: ...
    @property
    def capacity_bytes(self) -> int: ...
    def take_unlisted_files(self) -> dict[ObjectKey, list[FileKey]]: ...
    def get_unlisted_age_s(self, key: ObjectKey) -> float: ...


class _Query(NamedTuple):
    query_id: int
    ledger: str
    sequence: SequenceNumber
    reply_time: float = -math.inf


class _Deletion(NamedTuple):
    released: SequenceSet
    evicted: SequenceSet


class ShareReporter:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        ledgers: LedgerGroup,
        incarnation: bytes,
        store: StoreState,
        pipeline_ids: list[str],
        outbox: Outbox,
        instructions: list[Instruction],
    ) -> None:
        self._node_name = node_name
        self._site = config.nodes[node_name].site
        self._placement = Placement(config)
        self._layout = tuple(self._placement.list_relays(self._site))
        self._ledgers = ledgers
        self._incarnation = incarnation
        self._store = store
        self._pipeline_ids = pipeline_ids
        self._outbox = outbox
        self._instructions = instructions
        self.is_overloaded = False
        self.slow_uploads: tuple[SlowUpload, ...] = ()
        self._version = 0
        self._nonces: dict[str, int] = {}
        self._broadcast_claims = NO_CLAIMS
        self._claiming_ledgers: dict[str, None] = {}
        self._requesting_ledgers: dict[str, None] = {}
        self._has_unreported_releases = False
        self._unsent_shares: dict[str, dict[int, Share]] = {}
        """By ledger and query ID."""
        self._is_source = config.sites[self._site].role is SiteRole.SOURCE
        self._next_report_time = self._next_change_time = 0.0
        self._retry_times: FIFOCache[int, float] = FIFOCache(MAX_TRACKED_QUERIES)
        """By query ID, the time from which a repeated query starts another confirmation."""
        self._latest_queries: FIFOCache[ObjectKey, _Query] = FIFOCache(MAX_TRACKED_QUERIES)
        self._query_keys: FIFOCache[int, ObjectKey] = FIFOCache(MAX_TRACKED_QUERIES)
        self._candidates: FIFOCache[Hashable, dict[ShareRule, RangeSet]] = FIFOCache(_MAX_CACHED_SHAPES)
        """By the inputs of the placement function, which the images of a camera share."""
        self._running_deletions: dict[ObjectKey, _Deletion] = {}

    @property
    def has_unreported_claims(self) -> bool:
        return self._store.claims != self._broadcast_claims

    def handle_ledger_connected(self, ledger: str, now: float) -> None:
        for key in [key for key, query in self._latest_queries.items() if query.ledger == ledger]:
            del self._latest_queries[key]
        self._broadcast_report(now)

    def handle_tick(self, now: float) -> None:
        claims, previous = self._store.claims, self._broadcast_claims
        if now >= self._next_report_time:
            self._broadcast_report(now)
        elif claims != previous and (now >= self._next_change_time or not claims.includes(previous)):
            self._next_change_time = now + (0.0 if self._is_source else _CHANGE_INTERVAL_S)
            self._broadcast_report(now)

    def handle_report_request(self, ledger: str, request: ReportRequest) -> None:
        self._nonces[ledger], self._requesting_ledgers[ledger] = request.nonce, None

    def handle_query(self, ledger: str, query: ShareQuery, now: float) -> None:
        key = query.manifest.object_key
        if query.acknowledged[0] != self._incarnation:
            self._outbox.send(ledger, self._create_report())
        elif key not in self._running_deletions and now >= self._retry_times.get(query.query_id, now):
            if query.needs_reply:
                self._record_query(ledger, query, now)
                callback = partial(self._send_share, ledger, query)
            else:
                self._latest_queries.pop(key, None)
                callback = partial(self._finish_claim, ledger)
            candidates = self._list_candidate_shares(query.manifest, query.absent_relays)
            self._instructions.append(ConfirmShare(query.manifest, query.verify, candidates, callback))

    def send_claims(self, now: float) -> None:
        """Answer the finished queries, claims, releases and requests, with one report for many of them.

        At the summit, clients wait at all three ledgers.
        """
        while self._unsent_shares:
            ledger, shares = self._unsent_shares.popitem()
            reply = ShareReply.from_share(*shares.popitem(), self._create_report())
            self._outbox.send(ledger, replace(reply, other_shares=shares))
        ledgers = self._claiming_ledgers | self._requesting_ledgers
        is_broadcast = self._has_unreported_releases or (self._claiming_ledgers and self._is_source)
        self._claiming_ledgers, self._requesting_ledgers, self._has_unreported_releases = {}, {}, False
        if is_broadcast:
            self._broadcast_report(now)
        else:
            for ledger in ledgers:
                self._outbox.send(ledger, self._create_report())

    def handle_release(self, release: ReleaseFiles, now: float) -> None:
        key = self._query_keys.get(release.query_id)
        if key is None or not self._is_latest_query(key, release.query_id):
            return
        if now > (query := self._latest_queries.pop(key)).reply_time + RELEASE_TIMEOUT_S:
            return
        released = SequenceSet.from_numbers([query.sequence])
        evicted = released if release.is_eviction else EMPTY_SEQUENCES
        self.delete_files(key, [file for file in release.files if file.object_key == key], released, evicted)
        self._has_unreported_releases = True

    def delete_files(
        self,
        key: ObjectKey,
        files: list[FileKey],
        released: SequenceSet = EMPTY_SEQUENCES,
        evicted: SequenceSet = EMPTY_SEQUENCES,
    ) -> bool:
        """Start the deletion and return True, unless another one of the object is running."""
        if key in self._running_deletions:
            return False
        self._running_deletions[key] = _Deletion(released, evicted)
        self._instructions.append(DeleteFiles(files, evicted, partial(self._finish_deletion, key)))
        return True

    def handle_eviction_notice(self, notice: EvictionNotice) -> None:
        self._instructions.append(DeleteFiles([], notice.sequences, self._broadcast_report))

    def handle_manifest_request(self, ledger: str, request: ManifestRequest) -> None:
        for sequence in itertools.islice(request.sequences, MAX_MANIFESTS_PER_REQUEST):
            self._instructions.append(LoadManifest(sequence, partial(self._send_manifest, ledger)))

    def _list_candidate_shares(
        self, manifest: Manifest, absent: tuple[str, ...]
    ) -> dict[ShareRule, RangeSet]:
        """Return this relay's share under the rules that may describe it, including those that did so far."""
        shape = manifest.object_key.kind, tuple(entry.placement_index for entry in manifest.entries), absent
        if (candidates := self._candidates.get(shape)) is None:
            candidates = self._candidates[shape] = self._divide_files(manifest, absent)
        for rule in self._store.claims.list_rules(manifest.sequence):
            if rule not in candidates:
                shares = self._placement.apply_rule(self._site, manifest, rule)
                candidates = candidates | {rule: shares.get(self._node_name, EMPTY_RANGES)}
        return candidates

    def _divide_files(self, manifest: Manifest, absent: tuple[str, ...]) -> dict[ShareRule, RangeSet]:
        placement, site, layout = self._placement, self._site, self._layout
        candidates = {}
        for excluded in dict.fromkeys([(), tuple(relay for relay in layout if relay in absent)]):
            host_count = placement.count_hosts(site, excluded)
            for has_second_copy in (False, True)[:host_count]:
                rule, shares = placement.assign_shares(site, manifest, layout, excluded, has_second_copy)
                candidates[rule] = shares.get(self._node_name, EMPTY_RANGES)
        return candidates

    def _record_query(self, ledger: str, query: ShareQuery, now: float) -> None:
        key = query.manifest.object_key
        if query.query_id not in self._retry_times:
            self._latest_queries[key] = _Query(query.query_id, ledger, query.manifest.sequence)
            self._query_keys[query.query_id] = key
        elif not self._is_latest_query(key, query.query_id):
            self._latest_queries.pop(key, None)
        self._retry_times[query.query_id] = now + CONFIRMATION_TIMEOUT_S

    def _is_latest_query(self, key: ObjectKey, query_id: int) -> bool:
        return key in self._latest_queries and self._latest_queries[key].query_id == query_id

    def _finish_claim(self, ledger: str, share: Share, now: float) -> None:
        """No receipt needs the claim of a share without files, so the summit reports it with a tick."""
        if share.held or not self._is_source:
            self._claiming_ledgers[ledger] = None

    def _finish_deletion(self, key: ObjectKey, now: float) -> None:
        del self._running_deletions[key]

    def _broadcast_report(self, now: float) -> None:
        self._next_report_time = get_next_period_time(now, REPORT_INTERVAL_S)
        self._broadcast_claims = self._store.claims
        self._ledgers.send_to_all(self._create_report())

    def _send_share(self, ledger: str, query: ShareQuery, share: Share, now: float) -> None:
        key, query_id = query.manifest.object_key, query.query_id
        self._retry_times[query_id] = -math.inf
        if self._is_latest_query(key, query_id):
            self._latest_queries[key] = self._latest_queries[key]._replace(reply_time=now)
        if query.accepts_other_shares:
            self._unsent_shares.setdefault(ledger, {})[query_id] = share
        else:
            self._outbox.send(ledger, ShareReply.from_share(query_id, share, self._create_report()))

    def _send_manifest(self, ledger: str, manifest: Manifest | None, now: float) -> None:
        if manifest is not None:
            self._outbox.send(ledger, ManifestDelivery(manifest))

    def _create_report(self) -> RelayReport:
        deletions = self._running_deletions.values()
        claims = self._store.claims.without_shares(join_sequences(item.released for item in deletions))
        claims = claims.with_evictions(join_sequences(item.evicted for item in deletions))
        self._version += 1
        return RelayReport(
            incarnation=self._incarnation,
            version=self._version,
            manifests=self._store.manifests,
            free_bytes=self._store.free_bytes,
            capacity_bytes=self._store.capacity_bytes,
            pipeline_ids=self._pipeline_ids,
            claims=claims,
            layout=self._layout,
            nonces=tuple(self._nonces.values()),
            faults=self._store.faults,
            is_overloaded=self.is_overloaded,
            slow_uploads=self.slow_uploads,
        )
