"""The current report of each relay of a site, and what follows from those reports.

Invariant: a report with claims is current only if it echoes a nonce that this ledger drew after it last lost
or replaced that relay's report, or if it has a higher version than such a report. A delayed report, from
before a reconnection or from an earlier process, therefore gives no receipt.

A relay on a read-only host cannot record a failed read, so its next process claims the file again. That claim
counts only after a verification. Other sites remember the failure too: see `failed_reads`.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.receipts import ReceiptCalculator
from polaris_relay.ledger.shared_files import SharedPlacementChecker, unify_placement
from polaris_relay.model.identifiers import NodeRole, ObjectKey
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims, StorageFault, join_sequences
from polaris_relay.protocol.custody_messages import RelayReport, ReportRequest
from polaris_relay.protocol.network import NetworkView
from polaris_relay.storage.space import RESERVE_LIMIT, SpaceLimit

REQUEST_INTERVAL_S = 0.25

_RESTART_DEADLINE_SHARE = 1 / 6
_MIN_WAIT_S = 30.0
_ABSENCE_RESOLUTION_S = 5.0
_MAX_IMMEDIATE_EVALUATIONS = 64
"""Up to this many held objects keep their receipts while their claims pass from one rule to another."""


@dataclass(frozen=True)
class _Absence:
    start_time: float
    deadline: float
    """When the relay is given up, and the site fetches its files again."""
    sequences: SequenceSet
    """The objects that were complete when the relay stopped answering."""


class _BucketShare(NamedTuple):
    """The objects for which the site's object store may stand in."""

    held: SequenceSet = EMPTY_SEQUENCES
    awaited: SequenceSet = EMPTY_SEQUENCES
    """The object store is not answering."""


@dataclass(frozen=True)
class _Derived:
    """The sets that follow from one state of the reports, each computed when it is first read."""

    calculator: ReceiptCalculator
    shared: SharedPlacementChecker
    claims: dict[str, ShareClaims]
    complete: SequenceSet
    unevaluated: SequenceSet
    manifests: SequenceSet
    migrated_evictions: SequenceSet
    absences: dict[str, _Absence]
    bucket: _BucketShare

    @cached_property
    def local_receipts(self) -> SequenceSet:
        return self.complete & self.manifests

    @cached_property
    def offloaded(self) -> SequenceSet:
        return (self.bucket.held & self.manifests) - self.complete

    @cached_property
    def receipts(self) -> SequenceSet:
        return self.local_receipts | self.offloaded

    @cached_property
    def evicted(self) -> SequenceSet:
        evicted = join_sequences([self.migrated_evictions, *(c.evicted for c in self.claims.values())])
        return (evicted & self.manifests) - self.receipts

    @cached_property
    def unavailable(self) -> SequenceSet:
        awaited = join_sequences([self.unevaluated, *(a.sequences for a in self.absences.values())])
        return ((awaited | self.bucket.awaited) & self.manifests) - self.receipts - self.evicted

    @cached_property
    def misplaced(self) -> SequenceSet:
        return self.local_receipts - self.calculator.find_placed() - self.shared.placed

    @cached_property
    def duplicated(self) -> SequenceSet:
        return self.receipts & (self.calculator.find_duplicated() | self.shared.duplicated | self.bucket.held)

    @cached_property
    def with_second_copies(self) -> SequenceSet:
        by_rule = self.calculator.find_with_second_copies() - self.shared.placed
        return self.local_receipts & (by_rule | self.shared.duplicated)


class SiteHoldings:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex, sets: DurableSets) -> None:
        self._context = context
        self._manifests = manifests
        self._sets = sets
        self._relays = context.config.list_nodes(context.site, NodeRole.RELAY)
        self._replacement_timeout_s = context.config.settings.relay_replacement_timeout_s
        self._calculator = ReceiptCalculator(context.placement, context.site, manifests)
        self._shared = SharedPlacementChecker(context, manifests, self._calculator)
        self.reports: dict[str, RelayReport] = {}
        """The current report of each relay that is answering."""
        self.report_times: dict[str, float] = {}
        """When each relay sent the last of its periodic reports that this ledger has handled."""
        self.revision = 0
        """Rises when a relay's claims or manifests change, or anything else that the sets depend on."""
        self.expected_bytes = 0
        """Size of the uploads that the summit is waiting for. It counts as used space."""
        self.next_file_bytes = 0
        """Size of the largest backlog file that the site is about to fetch."""
        self.next_refill_bytes = 0
        """Size of the evicted object that the site fetches next, once it has the space."""
        self.unclaimed = EMPTY_SEQUENCES
        """Images that are not fetched, because they count as evicted once a query has found no file."""
        self._nonces = {relay: context.rng.getrandbits(63) for relay in self._relays}
        self._echoed_incarnations: dict[str, bytes] = {}
        self._request_times: dict[str, float] = {}
        self._live_peers: frozenset[str] = frozenset()
        # Until a relay has reported, it may hold a part of any object that this ledger knew before.
        self._absence_durations_s = sets.read_absence_durations()
        self._absences = {
            relay: _Absence(context.start_time, self._compute_first_deadline(relay), manifests.sequences)
            for relay in self._relays
        }
        self._releases: dict[str, SequenceSet] = {}
        """Evictions that this ledger has sent to each relay since that relay last echoed a nonce."""
        self._failed_reads: dict[str, tuple[bytes, SequenceSet]] = {}
        """For each relay, its last incarnation and the objects for whose files that has reported a fault."""
        self._unverified = dict.fromkeys(self._relays, EMPTY_SEQUENCES)
        """Those objects, once the relay has restarted."""
        self._recalled = EMPTY_SEQUENCES
        """The failed reads that other sites list as forgotten by this one."""
        self._withdrawn = EMPTY_SEQUENCES
        self._abandoned: dict[str, SequenceSet] = {}
        self._derived: _Derived | None = None
        self._bucket = _BucketShare()

    @property
    def receipts(self) -> SequenceSet:
        """The objects of which answering relays, or the object store, hold the manifest and every file."""
        return self._get_derived().receipts

    @property
    def local_receipts(self) -> SequenceSet:
        """Those of `receipts` that do not rely on the object store."""
        return self._get_derived().local_receipts

    @property
    def offloaded(self) -> SequenceSet:
        """Those of `receipts` that rely on the object store."""
        return self._get_derived().offloaded

    @property
    def awaiting_object_store(self) -> SequenceSet:
        return self._bucket.awaited

    @property
    def evicted(self) -> SequenceSet:
        return self._get_derived().evicted

    @property
    def unavailable(self) -> SequenceSet:
        """The objects that may be complete once a relay, which is not yet given up, answers again."""
        return self._get_derived().unavailable

    @property
    def misplaced(self) -> SequenceSet:
        return self._get_derived().misplaced

    @property
    def duplicated(self) -> SequenceSet:
        """The objects of which answering relays hold each file on two hosts, or that the bucket holds."""
        return self._get_derived().duplicated

    @property
    def with_second_copies(self) -> SequenceSet:
        """The held objects of which all or some files have a second copy."""
        return self._get_derived().with_second_copies

    @property
    def stored(self) -> SequenceSet:
        """The objects of which an answering relay holds at least one file."""
        return join_sequences(report.claims.stored for report in self.reports.values())

    @property
    def absent_relays(self) -> tuple[str, ...]:
        return tuple(relay for relay in self._relays if relay not in self.reports)

    @property
    def has_all_relays(self) -> bool:
        return len(self.reports) == len(self._relays)

    @property
    def has_no_pending_relays(self) -> bool:
        """Whether a relay answers, and every relay that does not has been given up."""
        return bool(self.reports) and not self._absences

    @property
    def has_pending_work(self) -> bool:
        """Whether a report has to be requested, or claims wait for their evaluation."""
        is_requesting = any(relay in self._live_peers for relay in (*self.absent_relays, *self._releases))
        return is_requesting or bool(self._get_derived().unevaluated & self._manifests.sequences)

    def has_no_recent_absence(self, now: float) -> bool:
        """Whether a relay answers, and every other has been silent for longer than a restart takes."""
        restart_s = _RESTART_DEADLINE_SHARE * self._context.config.settings.deadline_s
        return bool(self.reports) and all(now >= a.start_time + restart_s for a in self._absences.values())

    def find_abandoned(self, sequences: SequenceSet) -> SequenceSet:
        """Return those of `sequences` that may be complete if a relay, which was given up, returns."""
        if not self._abandoned:
            return EMPTY_SEQUENCES
        return join_sequences(sequences & held for held in self._abandoned.values()) - self.receipts

    def find_undrained(self) -> SequenceSet:
        """Return the objects without a receipt of which a draining relay claims a file."""
        layout = self._context.placement.list_relays(self._context.site)
        stored = (report.claims.stored for relay, report in self.reports.items() if relay not in layout)
        return join_sequences(stored) - self.receipts

    def find_possible_shares(self, relay: str) -> SequenceSet:
        """Return the objects of which an answering relay claims a file, or may hold one that is needed."""
        claims = self.reports[relay].claims
        return claims.stored | (self._manifests.sequences - self.receipts - self.evicted - claims.confirmed)

    def list_missing_entries(self, manifest: Manifest) -> list[FileEntry]:
        """Return the files that no relay claims, or none while an answering relay has not looked for them."""
        claims = self._get_derived().claims.values()
        if not claims or not all(relay_claims.has_share(manifest.sequence) for relay_claims in claims):
            return []
        return self.list_unclaimed_entries(manifest)

    def list_unclaimed_entries(self, manifest: Manifest) -> list[FileEntry]:
        """Return the files that no relay claims, whether or not it has looked for them."""
        return self._get_derived().calculator.list_unclaimed_entries(manifest)

    def list_claimed_shares(self, manifest: Manifest) -> dict[str, RangeSet]:
        """Return the indexes of the entries that each answering relay claims."""
        return self._get_derived().calculator.list_shares(manifest)

    def list_stored_entries(self, manifest: Manifest) -> list[FileEntry]:
        """Return the files that the site is known to hold."""
        if manifest.sequence in self.receipts:
            return list(manifest.entries)
        missing = {entry.file for entry in self.list_missing_entries(manifest)}
        return [entry for entry in manifest.entries if entry.file not in missing] if missing else []

    def assign_shares(self, manifest: Manifest, has_second_copy: bool = False) -> Mapping[str, RangeSet]:
        """Return the share that each answering relay should hold."""
        placement, site = self._context.placement, self._context.site
        layout, manifest = tuple(placement.list_relays(site)), unify_placement(self._manifests, manifest)
        return placement.assign_shares(site, manifest, layout, self.absent_relays, has_second_copy)[1]

    def find_without_files(self) -> SequenceSet:
        return self._calculator.find_without_files()

    def find_under_replicated(self, references: SequenceSet) -> SequenceSet:
        """Return those of `references` that are held, and of which an answering relay lacks its own copy."""
        found = []
        for manifest in filter(
            None, map(self._manifests.get_manifest, references and references & self.receipts)
        ):
            claimed = self._calculator.list_shares(manifest)
            if any(share - claimed[relay] for relay, share in self.assign_shares(manifest).items()):
                found.append(manifest.sequence)
        return SequenceSet.from_numbers(found)

    def find_fault(self, key: ObjectKey) -> tuple[str, StorageFault] | None:
        """Return a relay that has a storage error for the object, and that error."""
        faults = ((relay, fault) for relay, report in self.reports.items() for fault in report.faults)
        return next(((relay, fault) for relay, fault in faults if fault.object_key == key), None)

    def has_free_space(self, limit: SpaceLimit, added_bytes: int = 0) -> bool:
        """Whether each answering relay stays above `limit` if they share `added_bytes`."""
        return self.compute_spare_bytes(limit) >= added_bytes

    def compute_required_bytes(self, manifest: Manifest) -> int:
        """Return the spare bytes that the object needs: those of its largest share, on every relay."""
        shares = self.assign_shares(manifest).values()
        sizes = (sum(manifest.entries[index].file.size for index in share) for share in shares)
        return len(self.reports) * max(sizes, default=0)

    def compute_shortage_bytes(self, limit: SpaceLimit) -> float:
        """Return the bytes to delete until the free space reaches `limit` and `next_file_bytes` fit."""
        next_bytes = len(self.reports) * self.next_file_bytes
        return max(
            0.0, next_bytes - self.compute_spare_bytes(RESERVE_LIMIT), -self.compute_spare_bytes(limit)
        )

    def compute_spare_bytes(self, limit: SpaceLimit) -> float:
        """Return the bytes that the answering relays can share and stay above `limit`.

        A negative result is the amount that they must delete together for the fullest to reach it.
        """
        if not (reports := self.reports.values()):
            return math.inf
        spare_bytes = min(
            item.free_bytes - limit.compute_relay_bytes(item.capacity_bytes) for item in reports
        )
        burst_bytes = limit.compute_burst_bytes(self._context.role, [item.capacity_bytes for item in reports])
        return len(reports) * spare_bytes - self.expected_bytes - burst_bytes

    def update_object_store(self, sequences: SequenceSet, is_reachable: bool) -> None:
        """`sequences` are the objects in the bucket that need no local copy. Only a relay can serve them."""
        bucket = _BucketShare(sequences) if is_reachable and self.reports else _BucketShare(awaited=sequences)
        if bucket != self._bucket:
            self._bucket = bucket
            self._invalidate_sets()

    def handle_report(self, relay: str, report: RelayReport, now: float) -> None:
        if relay not in self._live_peers:
            return
        known = self.reports.get(relay)
        if known and known.incarnation == report.incarnation and known.version >= report.version:
            return
        if self._nonces[relay] in report.nonces:
            self._renew_nonce(relay)
            self._echoed_incarnations[relay] = report.incarnation
            if self._releases.pop(relay, None):
                self._invalidate_sets()
        elif self._echoed_incarnations.get(relay) != report.incarnation:
            if report.claims != NO_CLAIMS:
                self._request_report(relay, now)
                return
            self._echoed_incarnations.pop(relay, None)
        self.reports[relay] = report
        self._record_faults(relay, report)
        self._absences.pop(relay, None)
        self._abandoned.pop(relay, None)
        if known is None or known.claims != report.claims:
            self._invalidate_sets()
        elif known.manifests != report.manifests:
            self.revision += 1

    def find_unverified(self) -> SequenceSet:
        """Return the objects whose claims wait for a verification."""
        return join_sequences(
            sequences & report.claims.stored
            for relay, report in self.reports.items()
            if (sequences := self._unverified[relay])
        )

    def find_failed_reads(self) -> SequenceSet:
        """Return the objects whose claims would wait for a verification, if every relay restarted now."""
        absent = (self._unverified[relay] for relay in self.absent_relays)
        current = (failed for _, failed in self._failed_reads.values())
        return join_sequences([self._recalled, self.find_unverified(), *absent, *current])

    def recall_failed_reads(self, sequences: SequenceSet) -> None:
        """Have every relay verify those of `sequences` that the last call did not have."""
        if sequences != self._recalled:
            added, self._recalled = sequences - self._recalled, sequences
            self._unverified = {relay: pending | added for relay, pending in self._unverified.items()}
            self._invalidate_sets()

    def record_verification(self, relay: str, sequence: SequenceNumber) -> None:
        """Record that the current process of `relay` has read its share."""
        if sequence in self._unverified[relay]:
            self._unverified[relay] = self._unverified[relay].without_number(sequence)
            self._invalidate_sets()

    def set_withdrawn(self, sequences: SequenceSet) -> None:
        """Count `sequences` as evicted, ahead of their release."""
        if sequences != self._withdrawn:
            self._withdrawn = sequences
            self._invalidate_sets()

    def record_evictions(self, relay: str, sequences: SequenceSet, now: float) -> None:
        """Count the shares as evicted until `relay` has reported whether it obeyed the releases."""
        self._releases[relay] = self._releases.get(relay, EMPTY_SEQUENCES) | sequences
        self._nonces[relay] = self._context.rng.getrandbits(63)
        self._request_times.pop(relay, None)
        self._request_report(relay, now)
        self._invalidate_sets()

    def handle_view(self, view: NetworkView, now: float) -> None:
        connected, self._live_peers = view.live_peers - self._live_peers, view.live_peers
        for relay in [relay for relay in self.reports if relay not in view.live_peers]:
            self._absences[relay] = _Absence(
                now, now + self._replacement_timeout_s, self.local_receipts | self.unavailable
            )
            del self.reports[relay]
            self._invalidate_sets()
        for relay in self._relays:
            if relay in connected:
                self._renew_nonce(relay)
                self._request_report(relay, now)

    def handle_tick(self, now: float) -> None:
        has_candidates = bool(self._context.sets.needing_manifest_merge)
        if has_candidates and self._shared.check_manifests(self.local_receipts, lambda: self.misplaced):
            self._invalidate_sets()
        for relay in self._relays:
            if relay in self._live_peers and (relay not in self.reports or relay in self._releases):
                self._request_report(relay, now)
            if (absence := self._absences.get(relay)) and now >= absence.deadline:
                self._abandoned[relay] = self._absences.pop(relay).sequences
                self._invalidate_sets()
        self._store_absence_durations(now)

    def _compute_first_deadline(self, relay: str) -> float:
        """A restart continues the wait for `relay`, which still gets the time to report to this process."""
        remaining_s = self._replacement_timeout_s - self._absence_durations_s.get(relay, 0.0)
        return self._context.start_time + max(remaining_s, min(self._replacement_timeout_s, _MIN_WAIT_S))

    def _store_absence_durations(self, now: float) -> None:
        durations_s = dict.fromkeys(self._abandoned, self._replacement_timeout_s)
        for relay, absence in self._absences.items():
            waited_s = self._replacement_timeout_s - (absence.deadline - now)
            if waited_s >= _ABSENCE_RESOLUTION_S:
                durations_s[relay] = waited_s - waited_s % _ABSENCE_RESOLUTION_S
        if durations_s != self._absence_durations_s:
            self._absence_durations_s = durations_s
            self._sets.write_absence_durations(durations_s)

    def drop_migrated_evictions(self, sequences: SequenceSet) -> None:
        self._sets.migrated_evictions -= sequences
        self._invalidate_sets()

    def finish_step(self) -> None:
        if self._get_derived().unevaluated:
            self._calculator.evaluate_irregular()

    def _invalidate_sets(self) -> None:
        self._derived = None
        self.revision += 1

    def _record_faults(self, relay: str, report: RelayReport) -> None:
        incarnation, failed = self._failed_reads.get(relay, (report.incarnation, EMPTY_SEQUENCES))
        if incarnation != report.incarnation:
            self._unverified[relay] |= failed
            failed = EMPTY_SEQUENCES
            self._invalidate_sets()
        for key in {fault.object_key for fault in report.faults if fault.file_name}:
            if added := SequenceSet.from_numbers(self._manifests.list_sequences(key)) - failed:
                failed, self.revision = failed | added, self.revision + 1
        self._failed_reads[relay] = report.incarnation, failed

    def _renew_nonce(self, relay: str) -> None:
        self._nonces[relay] = self._context.rng.getrandbits(63)
        self._echoed_incarnations.pop(relay, None)
        self._request_times.pop(relay, None)

    def _request_report(self, relay: str, now: float) -> None:
        if now >= self._request_times.get(relay, now):
            self._request_times[relay] = now + REQUEST_INTERVAL_S
            self._context.outbox.send(relay, ReportRequest(self._nonces[relay]))

    def _get_derived(self) -> _Derived:
        calculator, derived = self._calculator, self._derived
        if derived is None:
            current = {relay: report.claims for relay, report in self.reports.items()}
            for relay in current:
                released = self._releases.get(relay, EMPTY_SEQUENCES) | self._withdrawn
                current[relay] = current[relay].without_shares(released).with_evictions(released)
                if unverified := self._unverified[relay]:
                    current[relay] = current[relay].without_shares(unverified & current[relay].stored)
            was_complete = calculator.complete
            self._shared.discard_results(calculator.update_claims(current))
            if 0 < len(moving := calculator.unevaluated & was_complete) <= _MAX_IMMEDIATE_EVALUATIONS:
                calculator.evaluate_irregular(moving)
        elif (
            derived.complete is calculator.complete
            and derived.unevaluated is calculator.unevaluated
            and derived.manifests is self._manifests.sequences
        ):
            return derived
        else:
            current = derived.claims
        self._derived = _Derived(
            calculator,
            self._shared,
            current,
            calculator.complete,
            calculator.unevaluated,
            self._manifests.sequences,
            self._sets.migrated_evictions,
            self._absences.copy(),
            self._bucket,
        )
        return self._derived
