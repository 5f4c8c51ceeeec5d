"""What the parts of one voter share."""

import random
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.network import Outbox
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.membership import Membership
from polaris_relay.publication.replicas import ReplicaMonitor


class VoterContext(NamedTuple):
    config: ClusterConfig
    replicas: ReplicaMonitor
    membership: Membership
    acceptor: Acceptor
    outbox: Outbox
    rng: random.Random
