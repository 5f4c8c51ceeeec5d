"""Copies and releases files inside a site until each relay holds the share that placement assigns.

That makes and removes second copies, and moves files after a relay failure, a resize or a drain.

Invariants:
- A relay releases a file only after the file's owners have read their copies from disk again.
- A ledger releases files only if every answering relay has replied with that ledger's own layout. The first
  owner then precedes the releasing relay in a ranking that all replicas share, so no two of them can each
  delete the copy that the other relies on.
- That ranking belongs to the file, whichever manifests list it (`shared_files`). The holders store the
  manifest that defines it before the read, and a ledger that lacks one of their manifests releases nothing.
- While a relay is absent, no file is moved only because of its placement.
"""

import itertools
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Manifest, scale_retry_interval
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import FileRequest, ReleaseFiles, Urgency
from polaris_relay.protocol.flow_control import MIN_LOAD, estimate_load
from polaris_relay.protocol.timers import get_next_period_time

WINDOW_OBJECTS = 16
QUERY_INTERVAL_S = 0.5
_CLAIM_TIMEOUT_S = 2.0
STALL_TIMEOUT_S = 30.0
"""An object leaves the window if no file is copied or released for this long."""


@dataclass
class _Job:
    has_second_copy: bool
    urgency: Urgency
    progress_time: float
    query_time: float | None = 0.0
    """None while a share query runs."""
    file_counts: tuple[int, ...] = ()
    """How many files each relay held at the last query."""
    object_key: ObjectKey | None = None
    """Known from the first query on."""
    targets: tuple[str, ...] = ()
    """The relays that have been sent copies without a query, and have yet to claim them."""
    awaited_files: set[FileKey] = field(default_factory=set)
    """The copies that were requested after the last query, and that no relay has reported since."""


class Rebalancer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        images: ImageTracker,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        second_copies: SecondCopyPlanner,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._images = images
        self._holdings = holdings
        self._share_queries = share_queries
        self._timeline = context.timeline
        self._layout = tuple(context.placement.list_relays(context.site))
        self._second_copies = second_copies
        self._jobs: dict[SequenceNumber, _Job] = {}
        self._next_tick_time = self._next_retry_time = 0.0
        self._absent_relays: tuple[str, ...] = ()
        self._copied = EMPTY_SEQUENCES
        """References that have all the copies that are possible without `_absent_relays`."""
        self.stalled = self._incomplete = EMPTY_SEQUENCES

    def handle_tick(self, under_replicated: SequenceSet, now: float) -> None:
        """`under_replicated` are new references, whose second copies do not wait for an absent relay."""
        if now < self._next_tick_time:
            return
        self._next_tick_time = get_next_period_time(now, QUERY_INTERVAL_S)
        if self._holdings.absent_relays != self._absent_relays:
            self._absent_relays, self._copied = self._holdings.absent_relays, EMPTY_SEQUENCES
            self._next_retry_time = now
        if now >= self._next_retry_time:
            self.stalled = EMPTY_SEQUENCES
        # An object that has been repaired is tried again at once.
        incomplete, self._incomplete = self._incomplete, self.stalled - self._holdings.receipts
        self.stalled -= incomplete - self._incomplete
        previous, self._jobs = self._jobs, {}
        for sequence, has_second_copy, urgency in self._list_work(under_replicated):
            job = self._jobs.setdefault(
                sequence, previous.get(sequence) or _Job(has_second_copy, urgency, now)
            )
            job.has_second_copy, job.urgency = has_second_copy, urgency
        # A query cancels the release of any other manifest of its object, so their jobs alternate.
        busy_keys = {job.object_key for job in self._jobs.values() if job.query_time is None}
        for sequence, job in sorted(self._jobs.items(), key=lambda item: item[1].query_time or 0.0):
            is_due = job.query_time is not None and job.query_time <= now
            manifest = self._manifests.get_manifest(sequence) if is_due else None
            if manifest and manifest.object_key not in busy_keys:
                busy_keys.add(manifest.object_key)
                is_new, job.object_key = job.object_key is None, manifest.object_key
                if self._copy_without_query(job, manifest, now, is_new=is_new):
                    continue
                job.query_time, job.awaited_files = None, set()
                callback = partial(self._handle_shares, job, None)
                # A new object's second copy is due within a minute, so its queries wait for no slot.
                slot_urgency = None if job.urgency is Urgency.BACKLOG else job.urgency
                self._share_queries.start_query(manifest, callback, urgency=slot_urgency)

    def handle_files_stored(self, files_by_key: Mapping[ObjectKey, list[FileKey]], now: float) -> None:
        """A job's last copy ends its wait for the next query, which has the relays claim the copies."""
        for job in self._jobs.values():
            if job.awaited_files and job.object_key and (files := files_by_key.get(job.object_key)):
                job.awaited_files.difference_update(files)
                if not job.awaited_files and job.query_time is not None:
                    job.query_time = now

    def _copy_without_query(self, job: _Job, manifest: Manifest, now: float, *, is_new: bool) -> bool:
        """Make the second copy of a small object from the claims: request it, and next have it claimed."""
        if job.targets:
            self._share_queries.request_claim(manifest, job.targets)
            job.targets, job.query_time = (), now + _CLAIM_TIMEOUT_S + self._context.lags.reply_lag_s
            return True
        is_addition = manifest.sequence in self._second_copies.additions
        if not (is_new and is_addition and estimate_load(manifest) <= MIN_LOAD):
            return False
        shares, assigned = (
            self._holdings.list_claimed_shares(manifest),
            self._holdings.assign_shares(manifest, True),
        )
        job.targets = self._request_copies(manifest, shares, assigned, job.urgency, now)
        return bool(job.targets)

    def _list_work(self, under_replicated: SequenceSet) -> Iterator[tuple[SequenceNumber, bool, Urgency]]:
        """Yield each object to work on, whether it is to have a second copy, and its urgency."""
        holdings, planner, references = self._holdings, self._second_copies, self._manifests.references
        misplaced = EMPTY_SEQUENCES
        if holdings.has_all_relays:
            misplaced = holdings.misplaced | holdings.find_undrained()
        elif holdings.has_no_pending_relays and self._context.site in self._context.config.processing_sites:
            self._copied &= holdings.receipts
            misplaced = (holdings.misplaced & references) - self._copied
        misplaced = (misplaced | planner.redundant) - self._images.without_local_batch - self.stalled
        ordered = itertools.chain(under_replicated - self.stalled, misplaced & references, misplaced)
        for sequence in itertools.islice(ordered, WINDOW_OBJECTS):
            yield sequence, planner.keeps_second_copy(sequence), Urgency.REFILL
        for sequence in planner.releases:
            yield sequence, False, Urgency.REFILL
        for sequence, urgency in planner.additions.items():
            yield sequence, True, urgency

    def _handle_shares(
        self, job: _Job, verified_sequences: SequenceSet | None, result: ShareQueryResult, now: float
    ) -> None:
        """If the query has read the files, `verified_sequences` are the manifests that listed them before."""
        manifest, shares = result.manifest, result.shares
        if self._jobs.get(manifest.sequence) is not job:
            return
        job.query_time = now + scale_retry_interval(0.0, len(manifest.entries))
        self._record_progress(job, result, now)
        if any(reply.report.layout != self._layout for reply in result.replies.values()):
            return
        if not (assigned := self._holdings.assign_shares(manifest, job.has_second_copy)):
            return
        lacking = {
            i for relay, indexes in assigned.items() for i in set(indexes) - set(shares.get(relay, ()))
        }
        # A site that is short of space cannot wait for a move to a relay that may be full.
        is_for_space = manifest.sequence in self._second_copies.releases
        overlapping = self._manifests.list_overlapping(manifest)
        retained = set() if is_for_space else self._list_second_copies(overlapping)
        surplus = {
            relay: files
            for relay, indexes in shares.items()
            if (
                files := [
                    manifest.entries[i].file
                    for i in indexes
                    if i not in lacking
                    and i not in assigned.get(relay, ())
                    and (relay, manifest.entries[i].file) not in retained
                ]
            )
        }
        # Only acquisition can supply a file that no relay has.
        if any(lacking.intersection(indexes) for indexes in shares.values()) and not is_for_space:
            self._request_copies(manifest, shares, assigned, job.urgency, now)
            job.awaited_files = {manifest.entries[index].file for index in lacking}
        elif not surplus:
            if lacking:
                self._record_stall(manifest.sequence, now)
            elif not self._holdings.has_all_relays:
                self._copied = self._copied.with_number(manifest.sequence)
        elif self._synchronize_manifests(result, overlapping):
            sequences = SequenceSet.from_numbers(item.sequence for item in (manifest, *overlapping))
            if sequences == verified_sequences:
                for relay, files in surplus.items():
                    self._context.outbox.send(relay, ReleaseFiles(files, result.query_id))
            else:
                job.query_time = None
                callback = partial(self._handle_shares, job, sequences)
                self._share_queries.start_query(manifest, callback, verify=True)

    def _list_second_copies(self, manifests: list[Manifest]) -> set[tuple[str, FileKey]]:
        """Return each relay and file of those `manifests` that are to have a second copy."""
        planner = self._second_copies
        return {
            (relay, manifest.entries[index].file)
            for manifest in manifests
            if planner.keeps_second_copy(manifest.sequence) or manifest.sequence in planner.additions
            for relay, indexes in self._holdings.assign_shares(manifest, True).items()
            for index in indexes
        }

    def _synchronize_manifests(self, result: ShareQueryResult, overlapping: list[Manifest]) -> bool:
        """Return whether this ledger and the holders have the same manifests. Sends those that they lack."""
        stored = [reply.report.manifests for reply in result.replies.values() if reply.held]
        unstored = [item for item in overlapping if any(item.sequence not in known for known in stored)]
        for manifest in unstored:
            self._share_queries.start_query(manifest, lambda result, now: None)
        return not unstored and all(
            result.manifest.sequence in known and not known - self._manifests.sequences for known in stored
        )

    def _record_progress(self, job: _Job, result: ShareQueryResult, now: float) -> None:
        """Jobs queue behind each other at the relays, so the progress of one renews the timeout of all."""
        file_counts = tuple(map(len, result.shares.values()))
        if job.file_counts and file_counts != job.file_counts:
            for other in self._jobs.values():
                if other.urgency >= job.urgency:
                    other.progress_time = now
        elif now > job.progress_time + STALL_TIMEOUT_S:
            self._record_stall(result.manifest.sequence, now)
        job.file_counts = file_counts

    def _record_stall(self, sequence: SequenceNumber, now: float) -> None:
        if not self.stalled:
            self._next_retry_time = now + 2 * STALL_TIMEOUT_S
        self.stalled = self.stalled.with_number(sequence)

    def _request_copies(
        self,
        manifest: Manifest,
        shares: Mapping[str, Iterable[int]],
        assigned: Mapping[str, RangeSet],
        urgency: Urgency,
        now: float,
    ) -> tuple[str, ...]:
        """Return the relays that are sent a file."""
        holders = {index: relay for relay, indexes in shares.items() for index in indexes}
        requests: dict[str, dict[str, list[FileKey]]] = {}
        for owner, indexes in assigned.items():
            for index in sorted(set(indexes).intersection(holders).difference(shares.get(owner, ()))):
                requests.setdefault(holders[index], {}).setdefault(owner, []).append(
                    manifest.entries[index].file
                )
        urgency = Urgency.REFERENCE if manifest.object_key.kind is ObjectKind.REFERENCE else urgency
        age_s = self._timeline.estimate_manifest_age(manifest, now)
        for holder, files_by_target in requests.items():
            self._context.outbox.send(holder, FileRequest(files_by_target, urgency, age_s))
        return tuple({target: None for files_by_target in requests.values() for target in files_by_target})
