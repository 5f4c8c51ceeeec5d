"""Reads stored objects from disk again: for `polaris verify`, for scrubbing, and before an eviction.

A damaged file is quarantined by its relay, which withdraws the site's receipt, which starts the repair.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.object_store.requests import BucketRequestTracker
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.share_queries import ShareQueryResult, ShareQueryTracker
from polaris_relay.model.api import VerifyProblem, VerifyReport
from polaris_relay.model.manifest import BatchManifest, Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import ScrubProgress
from polaris_relay.protocol.flow_control import MIN_LOAD, estimate_load
from polaris_relay.protocol.object_store_messages import BucketReply, RecordKind
from polaris_relay.protocol.timers import get_next_period_time

CONCURRENT_OBJECTS = 4
"""A verification reads this many large objects at a time, or small ones of as much load."""
_FRESH_LOAD_SHARE = 1 / 4
"""Batches are read within a step, so fewer are while fresh images wait for the ledger."""
MAX_REPORTED_PROBLEMS = 10_000
BATCH_SCRUB_INTERVAL_S = 0.5
BATCHES_PER_SCRUB = 5
SCRUB_PASS_INTERVAL_S = 10.0
MIN_SCRUB_INTERVAL_S = 0.04
THROTTLED_INTERVAL_FACTOR = 40
MAX_SCRUBBED_FILES_PER_S = 250
"""A small or absent file costs CPU time that its verified bytes do not reflect."""


BatchCheck = Callable[[list[Manifest], VerifyReport], None]
"""Verifies the batches of images, and adds the outcomes to the report. Small ones share a read."""


@dataclass(eq=False)
class Verification:
    remaining: Iterator[SequenceNumber]
    callback: Callable[["Verification", float], None]
    report: VerifyReport
    needs_one_copy: bool = False
    """Whether the object store is read only for files that the relays lack."""
    verified: SequenceSet = field(default_factory=SequenceSet)
    running_count: int = 0
    load: float = 0.0
    """Of the running objects."""
    finished_count: int = 0
    file_count: int = 0
    unchecked_images: list[Manifest] = field(default_factory=list)
    """Those whose batches have yet to be read."""
    unchecked_load: float = 0.0

    def cancel(self) -> None:
        """Start no further object. `callback` follows the running ones."""
        self.remaining = iter(())


def _list_storage_problems(result: ShareQueryResult) -> list[VerifyProblem]:
    """Return one problem for each relay that could not access a path of the object."""
    return [
        VerifyProblem(
            str(result.manifest.object_key),
            "storage_error",
            [fault.file_name for fault in reply.faults if fault.file_name],
            cause=f"{relay}: {reply.faults[0].cause}",
        )
        for relay, reply in result.replies.items()
        if reply.faults
    ]


def _list_bucket_problems(manifest: Manifest, reply: BucketReply) -> Iterator[VerifyProblem]:
    subject, cause = str(manifest.object_key), "the object store"
    for problem, names in (("missing", reply.missing_names), ("corrupt", reply.corrupt_names)):
        if names:
            yield VerifyProblem(subject, problem, names, cause)
    for kind in reply.damaged_records:
        record = (
            f"batch/{manifest.object_id}" if kind is RecordKind.BATCH else f"manifest/{manifest.sequence}"
        )
        yield VerifyProblem(record, "corrupt", cause=cause)
    if reply.error:
        yield VerifyProblem(subject, "storage_error", cause=reply.error)


class Verifier:
    def __init__(
        self,
        site: str,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        share_queries: ShareQueryTracker,
        bucket: BucketContents,
        bucket_requests: BucketRequestTracker,
        losses: LossDetector,
        second_copies: SecondCopyPlanner,
        check_batches: BatchCheck,
    ) -> None:
        self._losses = losses
        self._second_copies = second_copies
        self._site = site
        self._manifests = manifests
        self._holdings = holdings
        self._share_queries = share_queries
        self._bucket = bucket
        self._bucket_requests = bucket_requests
        self._check_batches = check_batches
        self._batch_verifications: list[Verification] = []
        self._max_load: float = CONCURRENT_OBJECTS

    @property
    def has_pending_batches(self) -> bool:
        return bool(self._batch_verifications)

    def start_verification(
        self,
        sequences: Iterable[SequenceNumber],
        callback: Callable[[Verification, float], None],
        now: float,
        *,
        needs_one_copy: bool = False,
    ) -> Verification:
        verification = Verification(iter(sequences), callback, VerifyReport(self._site), needs_one_copy)
        self._start_queries(verification, now)
        return verification

    def start_batch_verification(
        self, sequences: Iterable[SequenceNumber], callback: Callable[[Verification, float], None]
    ) -> Verification:
        """Read only this replica's batches. The site's files are the same for every replica."""
        self._batch_verifications.append(Verification(iter(sequences), callback, VerifyReport(self._site)))
        return self._batch_verifications[-1]

    def handle_tick(self, now: float, *, has_fresh_images: bool) -> None:
        self._max_load = CONCURRENT_OBJECTS * (_FRESH_LOAD_SHARE if has_fresh_images else 1.0)
        for verification in list(self._batch_verifications):
            load = 0.0
            while load < self._max_load and (sequence := next(verification.remaining, None)) is not None:
                manifest = self._manifests.get_manifest(sequence)
                load += estimate_load(manifest) if manifest else MIN_LOAD
                verification.finished_count += 1
                if isinstance(manifest, BatchManifest):
                    verification.unchecked_images.append(manifest)
            self._read_batches(verification)
            if load < self._max_load:
                self._batch_verifications.remove(verification)
                verification.callback(verification, now)

    def _start_queries(self, verification: Verification, now: float) -> None:
        while verification.load < self._max_load or verification.running_count < CONCURRENT_OBJECTS:
            if (sequence := next(verification.remaining, None)) is None:
                break
            if (manifest := self._manifests.get_manifest(sequence)) is None:
                verification.finished_count += 1
                verification.report.problems.append(VerifyProblem(f"manifest/{sequence}", "missing"))
            else:
                verification.running_count += 1
                verification.load += estimate_load(manifest)
                self._share_queries.start_query(
                    manifest, partial(self._check_bucket, verification), verify=True
                )
            del verification.report.problems[MAX_REPORTED_PROBLEMS:]
        if verification.running_count == 0 or verification.unchecked_load >= self._max_load / 2:
            self._read_batches(verification)
        if verification.running_count == 0:
            verification.callback(verification, now)

    def _read_batches(self, verification: Verification) -> None:
        self._check_batches(verification.unchecked_images, verification.report)
        verification.unchecked_images, verification.unchecked_load = [], 0.0
        del verification.report.problems[MAX_REPORTED_PROBLEMS:]

    def _check_bucket(self, verification: Verification, result: ShareQueryResult, now: float) -> None:
        manifest, callback = result.manifest, partial(self._record_outcome, verification, result)
        if manifest.sequence in self._bucket.stored and (
            result.missing_entries or not verification.needs_one_copy
        ):
            self._bucket_requests.start_check(manifest, manifest.entries, callback)
        else:
            callback(None, now)

    def _find_unrepaired_names(self, result: ShareQueryResult) -> set[str]:
        """Return the files that a relay has lost, and of which the site has one copy and expects two."""
        manifest = result.manifest
        lost = set[int]().union(*(reply.lost for reply in result.replies.values()))
        if not lost or result.missing_entries:
            return set()
        has_second_copy = self._second_copies.expects_second_copy(manifest.sequence)
        expected_counts = Counter(
            itertools.chain(*self._holdings.assign_shares(manifest, has_second_copy).values())
        )
        held_counts = Counter(itertools.chain(*result.shares.values()))
        return {manifest.entries[i].file.name for i in lost if held_counts[i] < expected_counts[i]}

    def _find_single_copy_names(self, result: ShareQueryResult) -> set[str]:
        """Return the files of a missing second copy. A dead or emptied relay has no record of their loss."""
        if result.manifest.sequence not in self._second_copies.missing or result.missing_entries:
            return set()
        held_counts = Counter(itertools.chain(*result.shares.values()))
        return {result.manifest.entries[i].file.name for i, count in held_counts.items() if count < 2}

    def _record_outcome(
        self,
        verification: Verification,
        result: ShareQueryResult,
        bucket_reply: BucketReply | None,
        now: float,
    ) -> None:
        manifest, report = result.manifest, verification.report
        replies = result.replies.values()
        corrupt_names = sorted({manifest.entries[i].file.name for reply in replies for i in reply.corrupt})
        fault_names = {fault.file_name for reply in replies for fault in reply.faults}
        missing_names = sorted({e.file.name for e in result.missing_entries} - fault_names - {*corrupt_names})
        report.problems += _list_storage_problems(result)
        report.object_count += 1
        verification.file_count += len(manifest.entries)
        if corrupt_names:
            report.problems.append(VerifyProblem(str(manifest.object_key), "corrupt", corrupt_names))
        deleted_names = {manifest.entries[i].file.name for reply in replies for i in reply.missing}
        deleted_names |= self._find_unrepaired_names(result)
        deleted_names |= self._find_single_copy_names(result) - fault_names - {*corrupt_names}
        if redundant_names := sorted(deleted_names - set(() if bucket_reply else missing_names)):
            report.problems.append(VerifyProblem(str(manifest.object_key), "missing", redundant_names))
        if bucket_reply:
            report.problems += _list_bucket_problems(manifest, bucket_reply)
            missing_names = []
        if not result.missing_entries or (bucket_reply and bucket_reply.is_success):
            verification.verified = verification.verified.with_number(manifest.sequence)
            report.verified_bytes += manifest.total_bytes
        elif manifest.sequence in self._holdings.evicted:
            report.evicted_count += 1
        elif missing_names and manifest.sequence not in self._losses.find_discarded():
            report.problems.append(VerifyProblem(str(manifest.object_key), "missing", missing_names))
        if isinstance(manifest, BatchManifest):
            verification.unchecked_images.append(manifest)
            verification.unchecked_load += estimate_load(manifest)
        verification.running_count -= 1
        verification.finished_count += 1
        verification.load -= estimate_load(manifest)
        self._start_queries(verification, now)


class Scrubber:
    """Verifies objects at `scrub_mb_per_s` per relay, small ones in groups. A pass continues across restarts.

    The pass waits for an absent relay until the site gives that relay up, because the relay's files are not
    read. The other relays are scrubbed in separate passes meanwhile.
    """

    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        verifier: Verifier,
    ) -> None:
        self._manifests = manifests
        self._holdings = holdings
        self._sets = context.sets
        self._verifier = verifier
        self._period_s = context.period_s
        relay_count = len(context.placement.list_relays(context.site))
        self._rate_bytes_per_s = context.config.settings.scrub_mb_per_s * 1e6 * relay_count
        self.progress: ScrubProgress | None = None
        self._has_started_absence_pass = False
        self._interval_s = 0.0
        """The time that the last objects take at the configured rate."""
        self._next_scrub_time = self._next_batch_time = context.start_time + SCRUB_PASS_INTERVAL_S

    def handle_tick(self, now: float, *, is_throttled: bool) -> None:
        delay_s = (THROTTLED_INTERVAL_FACTOR - 1) * self._interval_s if is_throttled else 0.0
        if now < self._next_scrub_time + delay_s or not self._holdings.reports:
            return
        sets, has_absence = self._sets, not self._holdings.has_no_pending_relays
        if has_absence and not self._has_started_absence_pass:
            sets.unscrubbed_during_absence = sets.unscrubbed_during_absence or sets.unscrubbed
        self._has_started_absence_pass = has_absence
        if sequences := self._select_objects(
            sets.unscrubbed_during_absence if has_absence else sets.unscrubbed
        ):
            # An idle ledger ticks only on the period, which must not lower the rate.
            start_time, self._next_scrub_time = max(self._next_scrub_time, now - self._period_s), math.inf
            self._verifier.start_verification(
                sequences, partial(self._schedule_next, sequences, start_time), now
            )
            return
        self._next_scrub_time = now + SCRUB_PASS_INTERVAL_S
        if has_absence:
            sets.unscrubbed_during_absence = self._manifests.sequences
        else:
            sets.unscrubbed = self._manifests.sequences

    def adopt_progress(self, progress: ScrubProgress | None) -> None:
        """Follow the pass of a sibling, so that this replica continues it if it becomes active."""
        if progress and (self.progress is None or progress.object_count > self.progress.object_count):
            self.progress, last, known = progress, progress.last_sequence, self._manifests.sequences
            later = known.select_epochs([epoch for epoch in known.epochs if epoch >= last.epoch])
            self._sets.unscrubbed = later - SequenceSet(
                {last.epoch: RangeSet.from_range(0, last.counter + 1)}
            )

    def scrub_batches(self, now: float) -> None:
        """Verify the next batches if they are due. A replica that is not active calls this on each tick."""
        if now < self._next_batch_time:
            return
        if not (sequences := list(itertools.islice(self._sets.unscrubbed_batches, BATCHES_PER_SCRUB))):
            self._sets.unscrubbed_batches = self._manifests.images
            self._next_batch_time = now + SCRUB_PASS_INTERVAL_S
        else:
            self._sets.unscrubbed_batches -= SequenceSet.from_numbers(sequences)
            self._next_batch_time = get_next_period_time(now, BATCH_SCRUB_INTERVAL_S)
            self._verifier.start_batch_verification(sequences, lambda verification, now: None)

    def _select_objects(self, remaining: SequenceSet) -> list[SequenceNumber]:
        """Return the next objects that take one period, or else the next one."""
        sequences: list[SequenceNumber] = []
        total_s = 0.0
        for sequence in remaining:
            manifest = self._manifests.get_manifest(sequence)
            size = (manifest.total_bytes, len(manifest.entries)) if manifest else (0, 0)
            total_s += self._estimate_interval(*size)
            if sequences and total_s > self._period_s:
                break
            sequences.append(sequence)
        return sequences

    def _estimate_interval(self, byte_count: int, file_count: int, object_count: int = 1) -> float:
        return max(
            byte_count / self._rate_bytes_per_s,
            file_count / MAX_SCRUBBED_FILES_PER_S,
            object_count * MIN_SCRUB_INTERVAL_S,
        )

    def _schedule_next(
        self, sequences: list[SequenceNumber], start_time: float, verification: Verification, now: float
    ) -> None:
        """The interval runs from `start_time`, so that slow replies do not lower the configured rate."""
        sets, scrubbed = self._sets, SequenceSet.from_numbers(sequences)
        sets.unscrubbed_during_absence -= scrubbed
        if self._holdings.has_no_pending_relays and not self._has_started_absence_pass:
            sets.unscrubbed -= scrubbed
            object_count = len(sequences) + (self.progress.object_count if self.progress else 0)
            self.progress = ScrubProgress(object_count, sequences[-1])
        byte_count = verification.report.verified_bytes
        self._interval_s = self._estimate_interval(byte_count, verification.file_count, len(sequences))
        self._next_scrub_time = start_time + self._interval_s
