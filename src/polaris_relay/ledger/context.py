"""What every part of a ledger needs: its identity, its stores, its clocks and its view of the network."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.lag import LagMonitor
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.site_clocks import SiteClocks
from polaris_relay.protocol.network import NetworkView, Outbox
from polaris_relay.publication.peers import HEARTBEATS_PER_TIMEOUT
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.storage.catalog import Catalog

MAX_PERIOD_S = 0.5


@dataclass
class LedgerContext:
    config: ClusterConfig
    node_name: str
    catalog: Catalog
    outbox: Outbox
    replicas: ReplicaMonitor
    timeline: Timeline
    rng: random.Random
    get_wall_time: Callable[[], float]
    start_time: float
    view: NetworkView = field(default_factory=NetworkView)
    """The only field that is ever replaced."""
    site_clocks: SiteClocks = field(default_factory=SiteClocks)

    def __post_init__(self) -> None:
        self.site = self.config.nodes[self.node_name].site
        self.role = self.config.sites[self.site].role
        self.placement = Placement(self.config)
        self.sets = DurableSets(self.catalog)
        self.lags = LagMonitor()
        self.period_s = min(MAX_PERIOD_S, self.config.settings.link_timeout_s / HEARTBEATS_PER_TIMEOUT)
        """Periodic work runs on its multiples, and an idle ledger wakes for nothing else."""

    def is_fresh(self, manifest: Manifest, now: float) -> bool:
        deadline_s = self.config.get_deadline_s(manifest.exposure.instrument)
        return self.timeline.estimate_manifest_age(manifest, now) < deadline_s
