"""Reads stored objects from disk again: for `polaris verify`, for scrubbing, and before an eviction.

A damaged file is quarantined by its relay, which withdraws the site's receipt, which starts the repair.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial

from polaris_relay.ledger.share_queries import ShareQueryResult
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import VerifyProblem, VerifyReport
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import SequenceNumber, SequenceSet

CONCURRENT_OBJECTS = 4
MAX_REPORTED_PROBLEMS = 10_000
SCRUB_PASS_INTERVAL_S = 10.0
MIN_SCRUB_INTERVAL_S = 0.1
MAX_SCRUBBED_FILES_PER_S = 100
"""A small or absent file costs CPU time that its verified bytes do not reflect."""

BatchCheck = Callable[[Manifest, VerifyReport], None]
"""Verifies the batch of an image, and adds the outcome to the report."""


@dataclass(eq=False)
class Verification:
    remaining: Iterator[SequenceNumber]
    callback: Callable[["Verification", float], None]
    report: VerifyReport
    verified: SequenceSet = field(default_factory=SequenceSet)
    running_count: int = 0
    file_count: int = 0


class Verifier:
    def __init__(self, state: SiteState, check_batch: BatchCheck) -> None:
        self._state = state
        self._check_batch = check_batch

    def start_verification(
        self, sequences: Iterable[SequenceNumber], callback: Callable[[Verification, float], None], now: float
    ) -> None:
        self._start_surveys(Verification(iter(sequences), callback, VerifyReport(self._state.site)), now)

    def _start_surveys(self, verification: Verification, now: float) -> None:
        while verification.running_count < CONCURRENT_OBJECTS:
            if (sequence := next(verification.remaining, None)) is None:
                break
            if (manifest := self._state.manifests.get_manifest(sequence)) is None:
                verification.report.problems.append(VerifyProblem(f"manifest/{sequence}", "missing"))
            else:
                verification.running_count += 1
                self._state.share_queries.start_query(
                    manifest, partial(self._record_survey, verification), verify=True
                )
            del verification.report.problems[MAX_REPORTED_PROBLEMS:]
        if verification.running_count == 0:
            verification.callback(verification, now)

    def _record_survey(self, verification: Verification, result: ShareQueryResult, now: float) -> None:
        manifest, report = result.manifest, verification.report
        corrupt_names = [manifest.entries[index].file.name for index in result.corrupt_indexes]
        missing_names = sorted(
            {entry.file.name for entry in result.missing_entries}.difference(corrupt_names)
        )
        report.object_count += 1
        verification.file_count += len(manifest.entries)
        if corrupt_names:
            report.problems.append(VerifyProblem(str(manifest.object_key), "corrupt", corrupt_names))
        if not result.missing_entries:
            verification.verified = verification.verified.with_number(manifest.sequence)
            report.verified_bytes += manifest.total_bytes
        elif manifest.sequence in self._state.holdings.evicted:
            report.evicted_count += 1
        elif missing_names:
            report.problems.append(VerifyProblem(str(manifest.object_key), "missing", missing_names))
        if manifest.needs_batch:
            self._check_batch(manifest, report)
        verification.running_count -= 1
        self._start_surveys(verification, now)


class Scrubber:
    """Verifies one object at a time, at `scrub_mb_per_s` per relay. A pass continues across restarts."""

    def __init__(self, state: SiteState, verifier: Verifier) -> None:
        self._state = state
        self._verifier = verifier
        relay_count = len(state.placement.list_relays(state.site))
        self._rate_bytes_per_s = state.config.cluster.scrub_mb_per_s * 1e6 * relay_count
        self._next_scrub_time = state.start_time + SCRUB_PASS_INTERVAL_S

    def handle_tick(self, now: float) -> None:
        if now < self._next_scrub_time:
            return
        sets = self._state.sets
        sequence = next(iter(sets["unscrubbed"]), None)
        if sequence is None:
            sets["unscrubbed"] = self._state.manifests.sequences
            self._next_scrub_time = now + SCRUB_PASS_INTERVAL_S
        else:
            self._next_scrub_time = float("inf")
            self._verifier.start_verification([sequence], partial(self._schedule_next, sequence), now)

    def _schedule_next(self, sequence: SequenceNumber, verification: Verification, now: float) -> None:
        self._state.sets.set_membership("unscrubbed", sequence, False)
        self._next_scrub_time = now + max(
            verification.report.verified_bytes / self._rate_bytes_per_s,
            verification.file_count / MAX_SCRUBBED_FILES_PER_S,
            MIN_SCRUB_INTERVAL_S,
        )
