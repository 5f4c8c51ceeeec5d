"""Runs a range of seeds in worker processes and sums up the results."""

import logging
import multiprocessing
import signal
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

import msgspec
from blake3 import blake3

from polaris_relay.testbed.simulation.schedule import ScheduleResult

_SEEDS_PER_TASK = 4


class CampaignReport(msgspec.Struct):
    schedule_count: int
    violations: dict[int, str]
    """By seed."""
    counts: dict[str, int]
    fingerprint: str


def _initialize_worker() -> None:
    logging.disable()
    signal.signal(signal.SIGINT, signal.SIG_IGN)


def run_schedules(
    seeds: range, run_seed: Callable[[int], ScheduleResult], process_count: int
) -> Iterator[ScheduleResult]:
    """Yield the result of each seed, in order."""
    with multiprocessing.Pool(min(process_count, len(seeds)), _initialize_worker) as pool:
        yield from pool.imap(run_seed, seeds, _SEEDS_PER_TASK)


def summarize_results(
    results: Iterable[ScheduleResult], on_progress: Callable[[int], None]
) -> CampaignReport:
    schedule_count, violations, counts, hasher = 0, {}, Counter[str](), blake3()
    for schedule_count, result in enumerate(results, start=1):
        if result.violation is not None:
            violations[result.seed] = result.violation
        counts.update(result.counts)
        hasher.update(result.fingerprint.encode())
        on_progress(schedule_count)
    return CampaignReport(schedule_count, violations, dict(sorted(counts.items())), hasher.hexdigest(8))
