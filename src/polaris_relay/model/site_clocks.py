"""The wall clock of each site, as an offset from this host's monotonic clock. Embargoes are measured by them.

Invariant: no single clock ends an embargo early. Each ledger samples its own clock, and ledgers and gateways
pass on the newest sample of each site. A sample stays valid without its site, because no step affects the
monotonic clock that advances it. See journal/decisions/embargo-clock.md.
"""

import math
import statistics
from typing import Annotated, NamedTuple

import msgspec

_MIN_SAMPLE_INTERVAL_S = 1.0
"""A sample must be newer by this much, so that none returns over a cycle with its delay."""


class SiteTime(msgspec.Struct, frozen=True, array_like=True):
    wall_time: Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)]
    age_s: Annotated[float, msgspec.Meta(ge=0, le=1e12)]
    """Time since the site's clock was read. `wall_time` includes it."""


class _Sample(NamedTuple):
    offset_s: float
    monotonic_time: float


class SiteClocks:
    def __init__(self) -> None:
        self._samples: dict[str, _Sample] = {}
        self._own_site: str | None = None
        self.confirmed_offset_s = -math.inf
        """From the monotonic clock to the latest time that most known clocks, and at least two, show."""

    def get_confirmed_time(self, now: float) -> float:
        return now + self.confirmed_offset_s

    def get_start_time(self, wall_time: float, now: float) -> float:
        """Return the start of a new embargo: `wall_time`, unless half of the known clocks are ahead of it."""
        others = (now + item.offset_s for site, item in self._samples.items() if site != self._own_site)
        return max(wall_time, statistics.median_high([wall_time, *others]))

    def set_own_time(self, site: str, wall_time: float, now: float) -> None:
        self._own_site = site
        self._set_sample(site, _Sample(wall_time - now, now))

    def list_times(self, now: float) -> dict[str, SiteTime]:
        return {
            site: SiteTime(now + item.offset_s, max(0.0, now - item.monotonic_time))
            for site, item in self._samples.items()
        }

    def merge_times(self, times: dict[str, SiteTime], sent_time: float) -> None:
        for site, item in times.items():
            sample, known = (
                _Sample(item.wall_time - sent_time, sent_time - item.age_s),
                self._samples.get(site),
            )
            if site != self._own_site and (
                known is None or sample.monotonic_time > known.monotonic_time + _MIN_SAMPLE_INTERVAL_S
            ):
                self._set_sample(site, sample)

    def _set_sample(self, site: str, sample: _Sample) -> None:
        self._samples[site] = sample
        if len(self._samples) > 1:
            self.confirmed_offset_s = statistics.median_low(item.offset_s for item in self._samples.values())
