"""The pauses between a ledger's steps, which let images share their wake-ups, syncs and frames.

About twenty steps lie on an image's path. Long pauses are therefore taken only while the host is short of
processors, and by ledgers that no image waits for. See journal/decisions/step-pacing.md.
"""

import math
import time
from typing import NamedTuple

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.runtime.scheduler_statistics import read_thread_wait_s

MIN_STEP_INTERVAL_S, MAX_STEP_INTERVAL_S = 0.02, 0.15
_STEP_INTERVAL_SHARE = 1 / 30
"""On a saturated host, events accumulate for this share of the time that an image is open."""
TICK_INTERVAL_S = 0.05
_MIN_TICK_INTERVAL_S, _MAX_TICK_INTERVAL_S = 0.1, 0.25
_SAMPLE_INTERVAL_S = 0.5
_MIN_WAIT_RATIO, _MAX_WAIT_RATIO = 0.5, 1.5
"""Of the time that the thread waits for a processor to the time that it runs."""


class Intervals(NamedTuple):
    step_s: float
    tick_s: float


class StepPacer:
    """Only the ledger's thread may call it."""

    def __init__(self) -> None:
        self._saturation = 0.0
        """From 0 on a host with idle processors to 1."""
        self._sample_time, self._wait_s, self._run_s = -math.inf, 0.0, 0.0

    def choose_intervals(self, core: LedgerCore, now: float) -> Intervals:
        if now >= self._sample_time + _SAMPLE_INTERVAL_S:
            self._measure_saturation(now)
        if not core.is_draining_backlog:
            return Intervals(0.0, TICK_INTERVAL_S)
        step_s = MAX_STEP_INTERVAL_S
        # A step admits only a few queued share queries, so long steps would limit the rate of a catch-up.
        if not _is_passive(core) or core.share_queries.has_queued_queries:
            step_s = min(_STEP_INTERVAL_SHARE * core.images.mean_open_s, step_s)
            step_s = max(self._saturation * step_s, MIN_STEP_INTERVAL_S)
        return Intervals(
            step_s, _MAX_TICK_INTERVAL_S if 2 * step_s > _MIN_TICK_INTERVAL_S else _MIN_TICK_INTERVAL_S
        )

    def _measure_saturation(self, now: float) -> None:
        wait_s, run_s = read_thread_wait_s(), time.thread_time()
        if run_s > self._run_s:
            wait_ratio = (wait_s - self._wait_s) / (run_s - self._run_s)
            saturation = (wait_ratio - _MIN_WAIT_RATIO) / (_MAX_WAIT_RATIO - _MIN_WAIT_RATIO)
            self._saturation += (min(max(saturation, 0.0), 1.0) - self._saturation) / 2
        self._sample_time, self._wait_s, self._run_s = now, wait_s, run_s


def _is_passive(core: LedgerCore) -> bool:
    """No batch waits for an archive, and only a failover waits for the other replicas of the primary site."""
    context = core.context
    return context.role is SiteRole.ARCHIVE or (
        context.role is SiteRole.PRIMARY
        and not context.replicas.is_active
        and context.replicas.has_majority(context.config.get_site(SiteRole.STANDBY))
    )
