"""Draws the faults of an audit. A seed fixes the schedule, but not the timing of the processes."""

import enum
import itertools
import math
import random

import msgspec
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.network.conditions import Direction

_DURATION_RANGE_S = (1.5, 20.0)
_LONG_DURATION_RANGE_S = (35.0, 70.0)
"""Longer than the watchdog and seal timeouts."""
_LONG_FAULT_SHARE = 0.04
_WHOLE_SITE_SHARE = 0.35
_WHOLE_HOST_SHARE = 0.5
_CLOCK_OFFSETS_S = (-86_400, -3600, -90, 90, 3600, 86_400)
_SYNC_FAILURE_PERCENTS = (10, 50, 100)
_MAX_OUTAGE_S = 100.0
_HOST_DEATH_PERIOD = (0.3, 0.9)
"""As shares of the run."""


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
    ROLLED_BACK_HOST = enum.auto()
    """Half of the rolled-back disks: each node also gets its old files in `credentials/membership/`."""
    CORRUPT_CATALOG = enum.auto()
    DELETED_CATALOG = enum.auto()
    CORRUPT_VOTES = enum.auto()
    IMAGE_BIT_ROT = enum.auto()
    REFERENCE_BIT_ROT = enum.auto()
    BATCH_BIT_ROT = enum.auto()
    FULL_DISK = enum.auto()
    FAILED_FSYNC = enum.auto()
    CLOCK_STEP = enum.auto()
    OCEAN_OUTAGE = enum.auto()
    """Once in each run, and longer than the deadline. A reference is added meanwhile."""
    HUNG_DISK = enum.auto()
    """The file system completes no write. Only a phase injects it, so that each seed keeps its faults."""
    HOST_DEATH = enum.auto()
    """Once at each site with three ledgers. A ledger, a relay and a gateway never return.

    Unless `duration_s` is 0, an operator then starts empty nodes under their names.
    """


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


def draw_faults(
    config: ClusterConfig, seed: int, fault_count: int, duration_s: float, host_replacement_s: float = 0
) -> list[Fault]:
    rng = random.Random(seed)
    kinds = [kind for kind, weight in _KIND_WEIGHTS.items() for _ in range(weight)]
    rng.shuffle(kinds)
    faults = [
        _draw_fault(config, rng, kind, rng.uniform(0, duration_s))
        for kind in itertools.islice(itertools.cycle(kinds), fault_count)
    ]
    ocean_links = tuple(list_cut_links(config, ["summit", "base"], is_one_way=False))
    faults.append(Fault(FaultKind.OCEAN_OUTAGE, *get_outage_period(duration_s), seed, links=ocean_links))
    for site in config.sites:
        if len(hosts := list_hosts(config, site)) > 1:
            start_s = duration_s * rng.uniform(*_HOST_DEATH_PERIOD)
            faults.append(
                Fault(FaultKind.HOST_DEATH, start_s, host_replacement_s, seed, nodes=rng.choice(hosts))
            )
    return sorted(faults, key=lambda fault: fault.start_s)


def get_outage_period(run_duration_s: float) -> tuple[float, float]:
    """Return the start and the duration of the ocean outage."""
    return 0.15 * run_duration_s, min(_MAX_OUTAGE_S, 0.45 * run_duration_s)


def list_hosts(config: ClusterConfig, site: str) -> list[tuple[str, ...]]:
    """Return the nodes of each ledger's host, which also runs the relay and the gateway of the same index."""
    nodes_by_role = [config.list_nodes(site, role) for role in NodeRole]
    return [
        tuple(nodes[index] for nodes in nodes_by_role if index < len(nodes))
        for index in range(len(config.list_ledgers(site)))
    ]


def _draw_fault(config: ClusterConfig, rng: random.Random, kind: FaultKind, start_s: float) -> Fault:
    is_long = kind is FaultKind.LONG_PAUSE or rng.random() < _LONG_FAULT_SHARE
    minimum_s, maximum_s = _LONG_DURATION_RANGE_S if is_long else _DURATION_RANGE_S
    links = _draw_links(config, rng, kind)
    fault = Fault(
        kind,
        start_s,
        duration_s=math.exp(rng.uniform(math.log(minimum_s), math.log(maximum_s))),
        seed=rng.getrandbits(32),
        nodes=() if links else tuple(_draw_nodes(config, rng, kind)),
        links=tuple(links),
        clock_offset_s=rng.choice(_CLOCK_OFFSETS_S) if kind is FaultKind.CLOCK_STEP else 0,
        sync_failure_percent=rng.choice(_SYNC_FAILURE_PERCENTS) if kind is FaultKind.FAILED_FSYNC else 0,
    )
    is_whole_host = kind is FaultKind.ROLLED_BACK_DISK and fault.seed % 2
    return replace(fault, kind=FaultKind.ROLLED_BACK_HOST) if is_whole_host else fault


def _draw_links(config: ClusterConfig, rng: random.Random, kind: FaultKind) -> list[tuple[str, Direction]]:
    if kind is FaultKind.LINK_DOWN:
        name = rng.choice([name for name, link in config.links.items() if link.role == "relay"])
        return [(name, "forward"), (name, "reverse")]
    if kind not in (FaultKind.SILENT_PARTITION, FaultKind.ONE_WAY_PARTITION):
        return []
    muted_sites = rng.sample(list(config.sites), rng.randrange(1, len(config.sites)))
    return list_cut_links(config, muted_sites, is_one_way=kind is FaultKind.ONE_WAY_PARTITION)


def list_cut_links(
    config: ClusterConfig, muted_sites: list[str], *, is_one_way: bool
) -> list[tuple[str, Direction]]:
    cut: list[tuple[str, Direction]] = []
    for name, link in config.links.items():
        first_site, second_site = link.sites
        if link.role != "relay" or (first_site in muted_sites) == (second_site in muted_sites):
            continue
        if not is_one_way or first_site in muted_sites:
            cut.append((name, "forward"))
        if not is_one_way or second_site in muted_sites:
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
    if rng.random() < _WHOLE_SITE_SHARE:
        return nodes
    if len(hosts := list_hosts(config, site)) > 1 and rng.random() < _WHOLE_HOST_SHARE:
        host = rng.choice(hosts)
        return [name for name in nodes if name in host]
    return [rng.choice(nodes)]
