"""Link outages, as ledgers record them and the night report shows them."""

import bisect
import math
from collections.abc import Iterable, Mapping

import msgspec


class LinkOutage(msgspec.Struct, frozen=True):
    link: str
    start_time: float
    """Unix time in seconds."""
    end_time: float | None
    """None while the link is down."""


def get_delivery_outage_name(site: str) -> str:
    """Return the `link` of the outages in which processing site `site` had contact with no gateway."""
    return f"{site} to any gateway"


def merge_outages(
    outages: Iterable[LinkOutage], min_uptimes_s: Mapping[str, float] | None = None
) -> list[LinkOutage]:
    """Join the overlapping outages of each link, such as those seen from its two ends. Oldest first.

    A link that fails again within its `min_uptimes_s` has not returned. One end can take a connection that
    the other has already closed for a new session.
    """
    merged: list[LinkOutage] = []
    for outage in sorted(outages, key=lambda outage: (outage.link, outage.start_time)):
        min_uptime_s = min_uptimes_s.get(outage.link, 0.0) if min_uptimes_s else 0.0
        if (
            merged
            and merged[-1].link == outage.link
            and outage.start_time <= (merged[-1].end_time or math.inf) + min_uptime_s
        ):
            end_time = max(merged[-1].end_time, outage.end_time, key=lambda time: time or math.inf)
            merged[-1] = LinkOutage(outage.link, merged[-1].start_time, end_time)
        else:
            merged.append(outage)
    return sorted(merged, key=lambda outage: outage.start_time)


def reconcile_outages(outages: Iterable[LinkOutage]) -> list[LinkOutage]:
    """Merge the records of several ledgers. An outage ends when any of them has seen the link return.

    A ledger that was stopped or paused at that time has recorded a later end, or none.
    """
    records = set(outages)
    ends = sorted({(item.link, item.end_time or math.inf) for item in records})
    trimmed = []
    for item in records:
        index = bisect.bisect_right(ends, (item.link, item.start_time))
        if index < len(ends) and ends[index] < (item.link, item.end_time or math.inf):
            trimmed.append(LinkOutage(item.link, item.start_time, ends[index][1]))
        else:
            trimmed.append(item)
    return merge_outages(trimmed)
