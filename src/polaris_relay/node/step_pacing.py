"""The pauses between a ledger's steps, which let images share their wake-ups, syncs and frames.

About twenty steps lie on an image's path. Long pauses are therefore taken only while the host is short of
processors, and by ledgers that no image waits for. See journal/decisions/step-pacing.md.
"""

from typing import NamedTuple

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.runtime.scheduler_statistics import SaturationMonitor

MIN_STEP_INTERVAL_S, MAX_STEP_INTERVAL_S = 0.02, 0.15
_STEP_INTERVAL_SHARE = 1 / 30
"""On a saturated host, events accumulate for this share of the time that an image is open."""
TICK_INTERVAL_S = 0.05
_MIN_TICK_INTERVAL_S, _MAX_TICK_INTERVAL_S = 0.1, 0.25


class Intervals(NamedTuple):
    step_s: float
    tick_s: float


class StepPacer:
    """Only the ledger's thread may call it."""

    def __init__(self) -> None:
        self._monitor = SaturationMonitor()

    def choose_intervals(self, core: LedgerCore, now: float) -> Intervals:
        saturation = self._monitor.measure_saturation(now)
        if not core.is_draining_backlog:
            return Intervals(0.0, TICK_INTERVAL_S)
        step_s = MAX_STEP_INTERVAL_S
        # A step admits only a few queued share queries, so long steps would limit the rate of a catch-up.
        if not _is_passive(core) or core.share_queries.has_queued_queries:
            step_s = min(_STEP_INTERVAL_SHARE * core.images.mean_open_s, step_s)
            step_s = max(saturation * step_s, MIN_STEP_INTERVAL_S)
        return Intervals(
            step_s, _MAX_TICK_INTERVAL_S if 2 * step_s > _MIN_TICK_INTERVAL_S else _MIN_TICK_INTERVAL_S
        )


def _is_passive(core: LedgerCore) -> bool:
    """No batch waits for an archive, and only a failover waits for the other replicas of the primary site."""
    context = core.context
    return context.role is SiteRole.ARCHIVE or (
        context.role is SiteRole.PRIMARY
        and not context.replicas.is_active
        and context.replicas.has_majority(context.config.get_site(SiteRole.STANDBY))
    )
