"""What a gateway advertises of the others.

Invariant: a silent gateway is left out only if this one is current and has a route to its site.
Across a partition nothing is known, and subscribers may well reach the other side.
The load of another edge site's gateway is withheld, so that it gets only the subscribers that name it, and
those that find no other gateway.
"""

import math

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.state import Advertisement
from polaris_relay.gateway_api import cursor_sections
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.gateway_messages import GatewayStatus, RevocationQuery
from polaris_relay.protocol.network import Envelope, NetworkView
from polaris_relay.transport.routing import estimate_transfer_s

STATUS_INTERVAL_S = 0.5


class PeerGateways:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self.names = [
            name for name, node in config.nodes.items() if node.role is NodeRole.GATEWAY and name != node_name
        ]
        self.view = NetworkView()
        self._config = config
        self._site = config.nodes[node_name].site
        self._timeout_s = config.settings.link_timeout_s + STATUS_INTERVAL_S
        self._silence_start_times = dict.fromkeys(self.names, math.inf)
        self._statuses: dict[str, tuple[float, GatewayStatus]] = {}

    def handle_message(self, envelope: Envelope, now: float) -> None:
        if envelope.source in self._silence_start_times:
            self._silence_start_times[envelope.source] = now
            if isinstance(envelope.message, RevocationQuery) and envelope.message.status is not None:
                self._statuses[envelope.source] = now, envelope.message.status

    @property
    def has_peer_without_sections(self) -> bool | None:
        """None if that depends on a gateway that has sent no status to this process."""
        if any(status.cursor_version < cursor_sections.VERSION for _, status in self._statuses.values()):
            return True
        return None if len(self._statuses) < len(self.names) else False

    def create_advertisement(self, own: GatewayStatus, now: float) -> Advertisement:
        view, nodes = self.view.exclude_stalled_links(), self._config.nodes
        for name in self.names:
            has_route = estimate_transfer_s(self._config, view, self._site, nodes[name].site, 0) is not None
            start_time = self._silence_start_times[name]
            self._silence_start_times[name] = (
                min(start_time, now) if own.is_current and has_route else math.inf
            )
        names = [name for name in self.names if now - self._silence_start_times[name] < self._timeout_s]
        return Advertisement(
            [nodes[name].url for name in names],
            [nodes[name].url for name in names if nodes[name].site != self._site],
            own.load,
            [self._get_load(name, now) for name in names],
        )

    def _get_load(self, name: str, now: float) -> int | None:
        if (site := self._config.nodes[name].site) != self._site and site in self._config.edge_sites:
            return None
        receive_time, status = self._statuses.get(name, (-math.inf, GatewayStatus(0, False)))
        return status.load if status.is_current and now - receive_time < self._timeout_s else None
