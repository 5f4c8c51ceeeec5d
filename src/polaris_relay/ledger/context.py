"""The values that every part of a ledger needs and that never change while it runs."""

import random
from dataclasses import dataclass

from polaris_relay.custody.placement import Placement
from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.model.network import Outbox


@dataclass(frozen=True)
class LedgerContext:
    config: ClusterConfig
    site: str
    placement: Placement
    outbox: Outbox
    rng: random.Random
    start_time: float

    @property
    def role(self) -> SiteRole:
        return self.config.sites[self.site].role
