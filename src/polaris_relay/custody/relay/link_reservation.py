"""Keeps a slow link empty for a batch that the standby site is about to send across it. Sans-I/O.

Priorities cannot recall chunks that TCP already has, and those triple a batch's time on the link. So when an
image is too large to reach the primary site in time, the standby's relays send no chunk towards that site
until the batch is on its way. See journal/transport-messages.md.

Invariants:
- One image reserves the link once, for at most `failover_threshold_s`.
- The link is then free for at least as long, so files move at any cadence.
"""

import math
from dataclasses import dataclass

from cachetools import FIFOCache

from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole
from polaris_relay.model.custody_messages import Chunk
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.network import NetworkView
from polaris_relay.transport.capacity import SLOW_LINK_BYTES_PER_S
from polaris_relay.transport.routing import estimate_transfer_s, find_tree_path

_RELEASE_DELAY_S = 0.2
"""Time for the batch to follow the ledger's notice. From then on the transport pauses bulk by itself."""
_RECENT_IMAGE_COUNT = 2


@dataclass
class _Image:
    start_time: float
    release_time: float
    received_bytes: int = 0


class LinkReservation:
    def __init__(self, config: ClusterConfig, site: str) -> None:
        self._config = config
        self._site = site
        self._images: FIFOCache[ObjectKey, _Image] = FIFOCache(_RECENT_IMAGE_COUNT)
        self._reserving_image: _Image | None = None
        """The last image that was allowed to reserve the link."""
        self._slow_site: str | None = None
        """The next site on the route to the primary site, if that route is slow."""
        self._max_share_bytes = 0.0
        """This relay's share of the largest image that crosses within `failover_threshold_s`."""
        self._is_reserved = False

    def is_reserved(self, peer: str) -> bool:
        return self._is_reserved and self._config.nodes[peer].site == self._slow_site

    def handle_view(self, view: NetworkView) -> None:
        config, primary_site = self._config, self._config.get_site(SiteRole.PRIMARY)
        path = find_tree_path(config, view.live_links, self._site, primary_site)
        transfer_s = estimate_transfer_s(config, view, self._site, primary_site, SLOW_LINK_BYTES_PER_S)
        self._slow_site = None
        if config.sites[self._site].role is SiteRole.STANDBY and path and transfer_s and transfer_s > 1:
            rate = SLOW_LINK_BYTES_PER_S / transfer_s / len(config.list_nodes(self._site, NodeRole.RELAY))
            self._slow_site, self._max_share_bytes = path[1], rate * config.cluster.failover_threshold_s

    def handle_fresh_chunk(self, chunk: Chunk, readout: float, now: float) -> None:
        if (key := chunk.file.object_key) not in self._images:
            self._images[key] = self._admit_image(readout, now)
        self._images[key].received_bytes += chunk.size
        self.handle_tick(now)

    def handle_image_resolved(self, key: ObjectKey, now: float) -> None:
        if image := self._images.get(key):
            image.release_time = min(image.release_time, now + _RELEASE_DELAY_S)

    def handle_tick(self, now: float) -> None:
        """An image is presumed as large as the previous one, so that not even its first chunk is sent."""
        is_large = any(image.received_bytes > self._max_share_bytes for image in self._images.values())
        image = self._reserving_image
        self._is_reserved = is_large and image is not None and now < image.release_time

    def _admit_image(self, readout: float, now: float) -> _Image:
        previous = self._reserving_image
        if previous and now - previous.release_time < previous.release_time - previous.start_time:
            return _Image(now, -math.inf)
        self._reserving_image = _Image(now, min(readout, now) + self._config.cluster.failover_threshold_s)
        return self._reserving_image
