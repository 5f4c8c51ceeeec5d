"""Decides when pixels give way to more urgent work. Sans-I/O. See journal/decisions/bulk-pause.md.

Class order alone is not enough: bulk that has started shares the link's queue and the relay's event loop with
whatever comes later. So the policy has three levels:

- While this relay receives a new image, it starts no bulk chunk to any peer, and no chunk at all on a slow
  long link, which the image's batch is about to need.
- While any relay of the site has urgent transfers on a link, nothing of class BULK is written to that link.
- While a batch is unacknowledged on a link that is slow, the chunks that TCP already has are throttled.

Invariants:
- An image pauses bulk only within MAX_PAUSE_S of its readout.
- The first two levels apply to bursts. Each pauses bulk for at most a third of the time, and not at all under
  a steady stream of images. Class order still applies.
"""

import math

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import LONG_RTT_S
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable

MAX_PAUSE_S = 3.0
PROCESSING_PAUSE_S = 0.25
"""Time after a fresh chunk in which the next one arrives, or the pipeline finishes a stand-in file."""
_PAUSE_S_PER_IDLE_S = 0.5


class _PauseBudget:
    """A token bucket that urgent work drains, and that only the time without urgent work refills."""

    def __init__(self) -> None:
        self._remaining_s = MAX_PAUSE_S
        self._update_time = self.urgent_end_time = -math.inf
        self._is_frozen = True

    def record_urgent_work(self, end_time: float, now: float, *, is_frozen: bool = False) -> None:
        """Urgent work lasts from `now` to `end_time`. `is_frozen` stops the bucket until the next call."""
        if not self._is_frozen:
            idle_start_time = min(max(self.urgent_end_time, self._update_time), now)
            remaining_s = max(self._remaining_s - (idle_start_time - self._update_time), 0.0)
            self._remaining_s = min(remaining_s + _PAUSE_S_PER_IDLE_S * (now - idle_start_time), MAX_PAUSE_S)
        self._update_time, self.urgent_end_time, self._is_frozen = now, end_time, is_frozen

    def is_paused(self, now: float) -> bool:
        return now < min(self.urgent_end_time, self._update_time + self._remaining_s)


class BulkPolicy:
    def __init__(self, table: ChannelTable) -> None:
        self._table = table
        self._relay_budget = _PauseBudget()
        self._link_budgets = {link: _PauseBudget() for link in table.by_link}

    def handle_fresh_chunk(self, readout_time: float, now: float) -> None:
        """Record the arrival of a fresh chunk from another relay."""
        end_time = min(now + PROCESSING_PAUSE_S, readout_time + MAX_PAUSE_S)
        self._relay_budget.record_urgent_work(max(end_time, self._relay_budget.urgent_end_time), now)

    def is_relay_paused(self, now: float) -> bool:
        return self._relay_budget.is_paused(now)

    def is_chunk_paused(self, channel: Channel, priority: Priority, now: float) -> bool:
        return self.is_relay_paused(now) and (
            priority is Priority.BULK or (channel.is_measured_slow and channel.rtt_s > LONG_RTT_S)
        )

    def is_link_paused(self, channel: Channel, now: float) -> bool:
        if (link := channel.spec.link) is None:
            return False
        self._observe_link(link, now)
        return self._link_budgets[link].is_paused(now) or self.is_link_throttled(channel, now)

    def is_link_slow(self, channel: Channel, now: float) -> bool:
        return any(other.is_slow(now) for other in self._list_link_channels(channel))

    def is_link_throttled(self, channel: Channel, now: float) -> bool:
        has_batch = any(other.has_undelivered_batch() for other in self._list_link_channels(channel))
        return has_batch and self.is_link_slow(channel, now)

    def observe_links(self, now: float) -> list[str]:
        """Return the links on which this relay has urgent transfers. Call after each scheduling pass."""
        return [link for link in self._table.by_link if self._observe_link(link, now)]

    def _list_link_channels(self, channel: Channel) -> list[Channel]:
        return [] if channel.spec.link is None else self._table.by_link[channel.spec.link]

    def _observe_link(self, link: str, now: float) -> bool:
        """Charge the whole site's urgent transfers to the budget, and return whether this relay has any.

        No alert waits for the fresh chunks on an archival link, so they only go first.
        """
        is_fresh_urgent = link not in self._table.archival_links
        channels = self._table.by_link[link]
        has_own_transfers = any(
            channel.pending_bytes[Priority.ALERT] or (is_fresh_urgent and channel.is_sending_fresh(now))
            for channel in channels
            if channel.transfers
        )
        reports = (sibling.peer_feedback for sibling in self._table.local)
        is_urgent = has_own_transfers or any(report and link in report.urgent_links for report in reports)
        # An outage is no gap between images. A refill would pause the start of each catch-up.
        is_down = not any(channel.monitor.is_up and not channel.monitor.is_stalled for channel in channels)
        self._link_budgets[link].record_urgent_work(math.inf if is_urgent else now, now, is_frozen=is_down)
        return has_own_transfers
