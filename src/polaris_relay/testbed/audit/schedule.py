"""Draws the faults of an audit. A seed fixes the schedule, but not the timing of the processes."""

import enum
import itertools
import math
import random

import msgspec

from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.testbed.network.conditions import Direction

_DURATION_RANGE_S = (1.5, 20.0)
_LONG_DURATION_RANGE_S = (35.0, 70.0)
"""Longer than the watchdog and seal timeouts."""
_LONG_FAULT_SHARE = 0.04
_WHOLE_SITE_SHARE = 0.35
_CLOCK_OFFSETS_S = (-86_400, -3600, -90, 90, 3600, 86_400)
_SYNC_FAILURE_PERCENTS = (10, 50, 100)


class FaultKind(enum.StrEnum):
    KILL = enum.auto()
    PAUSE = enum.auto()
    LONG_PAUSE = enum.auto()
    CLUSTER_RESTART = enum.auto()
    LINK_DOWN = enum.auto()
    SILENT_PARTITION = enum.auto()
    ONE_WAY_PARTITION = enum.auto()
    EMPTY_DISK = enum.auto()
    ROLLED_BACK_DISK = enum.auto()
    CORRUPT_CATALOG = enum.auto()
    DELETED_CATALOG = enum.auto()
    CORRUPT_VOTES = enum.auto()
    IMAGE_BIT_ROT = enum.auto()
    REFERENCE_BIT_ROT = enum.auto()
    BATCH_BIT_ROT = enum.auto()
    FULL_DISK = enum.auto()
    FAILED_FSYNC = enum.auto()
    CLOCK_STEP = enum.auto()


_KIND_WEIGHTS = {
    FaultKind.KILL: 16,
    FaultKind.PAUSE: 11,
    FaultKind.LONG_PAUSE: 1,
    FaultKind.CLUSTER_RESTART: 1,
    FaultKind.LINK_DOWN: 7,
    FaultKind.SILENT_PARTITION: 6,
    FaultKind.ONE_WAY_PARTITION: 6,
    FaultKind.EMPTY_DISK: 3,
    FaultKind.ROLLED_BACK_DISK: 2,
    FaultKind.CORRUPT_CATALOG: 4,
    FaultKind.DELETED_CATALOG: 4,
    FaultKind.CORRUPT_VOTES: 1,
    FaultKind.IMAGE_BIT_ROT: 12,
    FaultKind.REFERENCE_BIT_ROT: 6,
    FaultKind.BATCH_BIT_ROT: 8,
    FaultKind.FULL_DISK: 7,
    FaultKind.FAILED_FSYNC: 7,
    FaultKind.CLOCK_STEP: 8,
}
"""Occurrences of each kind in every 110 faults."""


class Fault(msgspec.Struct, frozen=True, omit_defaults=True):
    kind: FaultKind
    start_s: float
    duration_s: float
    seed: int
    """For the choices that depend on what is on disk."""
    nodes: tuple[str, ...] = ()
    links: tuple[tuple[str, Direction], ...] = ()
    clock_offset_s: int = 0
    sync_failure_percent: int = 0

    def __str__(self) -> str:
        targets = [*self.nodes, *map(":".join, self.links)]
        amount = self.clock_offset_s or self.sync_failure_percent
        return f"{self.kind}{f'({amount})' if amount else ''} {' '.join(targets)}"


def draw_faults(config: ClusterConfig, seed: int, fault_count: int, duration_s: float) -> list[Fault]:
    rng = random.Random(seed)
    kinds = [kind for kind, weight in _KIND_WEIGHTS.items() for _ in range(weight)]
    rng.shuffle(kinds)
    faults = [
        _draw_fault(config, rng, kind, rng.uniform(0, duration_s))
        for kind in itertools.islice(itertools.cycle(kinds), fault_count)
    ]
    return sorted(faults, key=lambda fault: fault.start_s)


def _draw_fault(config: ClusterConfig, rng: random.Random, kind: FaultKind, start_s: float) -> Fault:
    is_long = kind is FaultKind.LONG_PAUSE or rng.random() < _LONG_FAULT_SHARE
    minimum_s, maximum_s = _LONG_DURATION_RANGE_S if is_long else _DURATION_RANGE_S
    links = _draw_links(config, rng, kind)
    return Fault(
        kind,
        start_s,
        duration_s=math.exp(rng.uniform(math.log(minimum_s), math.log(maximum_s))),
        seed=rng.getrandbits(32),
        nodes=() if links else tuple(_draw_nodes(config, rng, kind)),
        links=tuple(links),
        clock_offset_s=rng.choice(_CLOCK_OFFSETS_S) if kind is FaultKind.CLOCK_STEP else 0,
        sync_failure_percent=rng.choice(_SYNC_FAILURE_PERCENTS) if kind is FaultKind.FAILED_FSYNC else 0,
    )


def _draw_links(config: ClusterConfig, rng: random.Random, kind: FaultKind) -> list[tuple[str, Direction]]:
    links = {name: link.sites for name, link in config.links.items() if link.role == "relay"}
    if kind is FaultKind.LINK_DOWN:
        name = rng.choice(list(links))
        return [(name, "forward"), (name, "reverse")]
    if kind not in (FaultKind.SILENT_PARTITION, FaultKind.ONE_WAY_PARTITION):
        return []
    muted_sites = rng.sample(list(config.sites), rng.randrange(1, len(config.sites)))
    cut: list[tuple[str, Direction]] = []
    for name, (first_site, second_site) in links.items():
        if (first_site in muted_sites) == (second_site in muted_sites):
            continue
        if kind is FaultKind.SILENT_PARTITION or first_site in muted_sites:
            cut.append((name, "forward"))
        if kind is FaultKind.SILENT_PARTITION or second_site in muted_sites:
            cut.append((name, "reverse"))
    return cut


def _draw_nodes(config: ClusterConfig, rng: random.Random, kind: FaultKind) -> list[str]:
    match kind:
        case FaultKind.CLUSTER_RESTART:
            return list(config.nodes)
        case FaultKind.IMAGE_BIT_ROT | FaultKind.REFERENCE_BIT_ROT:
            roles = [NodeRole.RELAY]
        case FaultKind.BATCH_BIT_ROT:
            roles = [NodeRole.LEDGER, NodeRole.GATEWAY]
        case FaultKind.CORRUPT_VOTES:
            roles = [NodeRole.LEDGER]
        case _:
            roles = list(NodeRole)
    site = rng.choice(list(config.sites))
    nodes = [name for role in roles for name in config.list_nodes(site, role)]
    return nodes if rng.random() < _WHOLE_SITE_SHARE else [rng.choice(nodes)]
