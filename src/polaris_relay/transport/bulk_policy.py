"""Decides when pixels give way to more urgent work. Sans-I/O. See journal/decisions/bulk-pause.md.

Class order alone is not enough: bulk that has started shares the link's queue and the relay's event loop with
whatever comes later. So the policy has three levels:

- While this relay receives a new image, it starts no bulk chunk to any peer, and no chunk at all on a slow
  long link, which the image's batch is about to need.
- While any relay of the site has urgent transfers on a link, nothing of class BULK is written to that link.
- While a batch is unacknowledged on a link that is slow, the chunks that TCP already has are throttled.

Invariants:
- An image pauses bulk only within MAX_ARRIVAL_PAUSE_S of its readout.
- A steady stream of images does not starve bulk. It pauses a relay for at most _PAUSE_SHARE of the time, and
  a link that is not slow only for the first MAX_LINK_PAUSE_S. Class order still applies.
"""

import math

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import LONG_RTT_S
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable

MAX_ARRIVAL_PAUSE_S = 3.0
PROCESSING_PAUSE_S = 0.25
"""Time after a fresh chunk in which the next one arrives, or the pipeline finishes a stand-in file."""
_PAUSE_SHARE = 1 / 3
MAX_LINK_PAUSE_S = 10.0
_MIN_GAP_S = 0.25
"""Urgent transfers with shorter gaps between them count as one pause."""


class BulkPolicy:
    def __init__(self, table: ChannelTable) -> None:
        self._table = table
        self._pause_end_time = self._budget_time = -math.inf
        self._budget_s = 0.0
        self._link_pauses: dict[str, tuple[float, float]] = {}
        """When the latest pause of each link began, and when the link last had urgent transfers."""

    def handle_fresh_chunk(self, readout_time: float, now: float) -> None:
        """Record the arrival of a fresh chunk from another relay."""
        end_time = min(now + PROCESSING_PAUSE_S, readout_time + MAX_ARRIVAL_PAUSE_S)
        self._budget_s = min(self._budget_s + _PAUSE_SHARE * (now - self._budget_time), MAX_ARRIVAL_PAUSE_S)
        self._budget_time, start_time = now, max(self._pause_end_time, now)
        if (added_s := min(end_time - start_time, self._budget_s)) > 0:
            self._pause_end_time = min(start_time + added_s, end_time)
            self._budget_s -= added_s

    def is_relay_paused(self, now: float) -> bool:
        return now < self._pause_end_time

    def is_chunk_paused(self, channel: Channel, priority: Priority, now: float) -> bool:
        return self.is_relay_paused(now) and (
            priority is Priority.BULK or (channel.is_measured_slow and channel.rtt_s > LONG_RTT_S)
        )

    def is_link_paused(self, channel: Channel, now: float) -> bool:
        link = channel.spec.link
        reports = (sibling.peer_feedback for sibling in self._table.local)
        return link is not None and (
            self._has_urgent_transfers(link, now)
            or any(report and link in report.urgent_links for report in reports)
        )

    def is_link_slow(self, channel: Channel, now: float) -> bool:
        return any(other.is_slow(now) for other in self._list_link_channels(channel))

    def is_link_throttled(self, channel: Channel, now: float) -> bool:
        has_batch = any(other.has_undelivered_batch() for other in self._list_link_channels(channel))
        return has_batch and self.is_link_slow(channel, now)

    def list_urgent_links(self, now: float) -> list[str]:
        """Return the links on which this relay's siblings must pause."""
        return [link for link in self._table.by_link if self._has_urgent_transfers(link, now)]

    def _list_link_channels(self, channel: Channel) -> list[Channel]:
        return [] if channel.spec.link is None else self._table.by_link[channel.spec.link]

    def _has_urgent_transfers(self, link: str, now: float) -> bool:
        """No alert waits for the fresh chunks on an archival link, so they only go first."""
        is_fresh_urgent = link not in self._table.archival_links
        channels = self._table.by_link[link]
        if not any(
            channel.pending_bytes[Priority.ALERT] or (is_fresh_urgent and channel.is_sending_fresh(now))
            for channel in channels
        ):
            return False
        start_time, last_time = self._link_pauses.get(link, (now, now))
        start_time = now if now > last_time + _MIN_GAP_S else start_time
        self._link_pauses[link] = start_time, now
        return now < start_time + MAX_LINK_PAUSE_S or any(channel.is_slow(now) for channel in channels)
