"""Which processing site's result a proposer proposes while no ledger has accepted a value.

A crash of the pipeline may be a fault of the file or of one site's hosts, and only the other site's result
shows which. A result with crashes therefore waits for that result. Safety never depends on the choice.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from polaris_relay.model.batch import CommittedBatch, DetectorResult
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.publication.context import VoterContext

_MAX_AGE_DEADLINE_SHARE = 2 / 3
_MIN_WAIT_DEADLINE_SHARE = 1 / 6
"""A fresh image waits until it has the maximum age, and for at least the minimum time."""


class CrashCounts(NamedTuple):
    file_count: int
    extension_count: int


def count_crashes(results: Iterable[DetectorResult]) -> CrashCounts:
    problems = [problem for result in results for problem in result.list_problems() if problem.is_crash]
    file_count = sum(problem.extension is None for problem in problems)
    return CrashCounts(file_count, len(problems) - file_count)


class Offer(NamedTuple):
    """A site's result, which is encoded only if it is proposed."""

    manifest: BatchManifest
    create_batch: Callable[[], CommittedBatch]
    crash_counts: CrashCounts

    @classmethod
    def from_batch(cls, batch: CommittedBatch) -> "Offer":
        return cls(batch.manifest, lambda: batch, count_crashes(batch.decode_batch().results))


class ResultChooser:
    def __init__(self, context: VoterContext) -> None:
        self._config, self._replicas = context.config, context.replicas
        self._wait_end_time: float | None = None

    def choose_offer(self, offers: list[Offer], age_s: float | None, now: float) -> Offer | None:
        """Return the first of `offers` with the fewest crashes, or None to wait for a further one."""
        offer = min(offers, key=lambda item: item.crash_counts, default=None)
        if offer is None or len(offers) > 1 or not any(offer.crash_counts):
            return offer
        if not all(map(self._replicas.has_majority, self._config.processing_sites)):
            return offer
        if self._wait_end_time is None:
            self._wait_end_time = now + self._compute_wait_s(offer.manifest, age_s)
        return offer if now >= self._wait_end_time else None

    def _compute_wait_s(self, manifest: BatchManifest, age_s: float | None) -> float:
        deadline_s = self._config.get_deadline_s(manifest.exposure.instrument)
        if age_s is None or age_s > deadline_s:
            return deadline_s
        return max(_MAX_AGE_DEADLINE_SHARE * deadline_s - age_s, _MIN_WAIT_DEADLINE_SHARE * deadline_s)
