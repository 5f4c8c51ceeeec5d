"""Decides when pixels give way to more urgent work. Sans-I/O. See journal/decisions/bulk-pause.md.

Class order alone is not enough: bulk that has started shares the link's queue and the relay's event loop with
whatever comes later. So the policy has three levels:

- While this relay receives a new image, it starts no bulk chunk to any peer, and no chunk at all on a slow
  long link, which the image's batch is about to need.
- While any relay of the site has urgent transfers on a link, nothing of class BULK is written to that link.
- While a batch is unacknowledged on a link that is slow, the chunks that TCP already has are throttled.

Invariant: an image pauses bulk only within MAX_ARRIVAL_PAUSE_S of its readout.
"""

import math

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import LONG_RTT_S
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable

MAX_ARRIVAL_PAUSE_S = 3.0
PROCESSING_PAUSE_S = 0.25
"""Time after a fresh chunk in which the next one arrives, or the pipeline finishes a stand-in file."""


class BulkPolicy:
    def __init__(self, table: ChannelTable) -> None:
        self._table = table
        self._pause_end_time = -math.inf

    def handle_fresh_chunk(self, readout_time: float, now: float) -> None:
        """Record the arrival of a fresh chunk from another relay."""
        end_time = min(now + PROCESSING_PAUSE_S, readout_time + MAX_ARRIVAL_PAUSE_S)
        self._pause_end_time = max(self._pause_end_time, end_time)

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
        return any(
            channel.pending_bytes[Priority.ALERT] or (is_fresh_urgent and channel.is_sending_fresh(now))
            for channel in self._table.by_link[link]
        )
