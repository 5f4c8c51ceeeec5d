"""The placement function: which relays of a site should hold a file.

Consecutive placement indexes spread evenly over the relays, and appending a relay to a site moves only
the files that the new relay takes. See journal/decisions/placement.md.
"""

import functools
from collections.abc import Container, Iterable, Mapping, Sequence

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.config.file import LOOPBACK_HOSTS
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.shares import ShareRule

_MAX_CACHED_DIVISIONS = 64
_MAX_STRIDED_RELAYS = 16
"""Beyond this, a relay has fewer of a camera's files than the stride, so striding is uneven."""
_TABLE_SIZE = 4096
_INTERLEAVED_BLOCK_SIZE = 8
_EQUIVALENT_INDEX_RANGE = range(1024)


@functools.lru_cache(_TABLE_SIZE)
def rank_positions(placement_index: int, relay_count: int) -> Sequence[int]:
    """Return a permutation of range(relay_count), most preferred first."""
    if relay_count <= _MAX_STRIDED_RELAYS:
        owner, index_at_owner = _find_strided_owner(placement_index, relay_count)
    else:
        owner, index_at_owner = _build_owner_table(relay_count)[placement_index % _TABLE_SIZE]
    others = [(owner + step) % relay_count for step in range(1, relay_count)]
    rotation = index_at_owner % len(others) if others else 0
    return [owner, *others[rotation:], *others[:rotation]]


def _find_strided_owner(placement_index: int, relay_count: int) -> tuple[int, int]:
    """Return the position of the file's relay, and the file's index among that relay's files."""
    owner, index_at_owner = 0, placement_index
    for size in range(2, relay_count + 1):
        # The relay that brings the site to `size` takes every size-th file of each earlier relay.
        cycle, phase = divmod(index_at_owner, size)
        taken_phase = owner + 1 if 2 * owner + 1 >= size - 1 else owner
        if phase == taken_phase:
            owner, index_at_owner = size - 1, cycle * (size - 1) + owner
        else:
            index_at_owner -= cycle + (phase > taken_phase)
    return owner, index_at_owner


@functools.cache
def _build_owner_table(relay_count: int) -> list[tuple[int, int]]:
    """Extend `_find_strided_owner`: each further relay takes the files that exceed an even share."""
    table = [_find_strided_owner(index, _MAX_STRIDED_RELAYS) for index in range(_TABLE_SIZE)]
    for size in range(_MAX_STRIDED_RELAYS + 1, relay_count + 1):
        file_counts = [0] * size
        for index, (old_owner, _) in enumerate(table):
            owner = size - 1 if file_counts[old_owner] > max(file_counts[-1], index // size) else old_owner
            table[index] = (owner, file_counts[owner])
            file_counts[owner] += 1
    return table


def interleave_index(placement_index: int) -> int:
    """Return the index that the source site uses. Permuting within blocks keeps its shares even.

    Each source relay then sends to several relays, so no single pair of hosts limits an image.
    """
    block, offset = divmod(placement_index, _INTERLEAVED_BLOCK_SIZE)
    return block * _INTERLEAVED_BLOCK_SIZE + (offset + block) % _INTERLEAVED_BLOCK_SIZE


@functools.lru_cache(_MAX_CACHED_DIVISIONS)
def _divide_files(rule: ShareRule, placement_indexes: tuple[int, ...]) -> Mapping[str, RangeSet]:
    """Return the positions in `placement_indexes` that each relay gets. Most images have the same input."""
    hosts = {relay: rule.get_host(relay) for relay in rule.layout if relay not in rule.absent}
    shares: dict[str, list[int]] = {relay: [] for relay in hosts}
    for index, placement_index in enumerate(placement_indexes):
        ranking = (rule.layout[position] for position in rank_positions(placement_index, len(rule.layout)))
        owners = [relay for relay in ranking if relay in hosts]
        if rule.is_replicated:
            owners[1:] = [relay for relay in owners if hosts[relay] != hosts[owners[0]]] or owners[1:]
        for relay in owners[: 1 + rule.is_replicated]:
            shares[relay].append(index)
    return {relay: RangeSet.from_values(share) for relay, share in shares.items() if share}


def _find_relay_hosts(config: ClusterConfig) -> dict[str, str]:
    """A cluster with one loopback address emulates a deployment, so each of its relays counts as a host."""
    hosts = {name: node.host for name, node in config.nodes.items() if node.role is NodeRole.RELAY}
    is_emulated = set(hosts.values()) <= {"", *LOOPBACK_HOSTS}
    return {name: name for name in hosts} if is_emulated else hosts


class Placement:
    def __init__(self, config: ClusterConfig) -> None:
        self._processing_sites = config.processing_sites
        self._source_site = config.get_site(SiteRole.SOURCE)
        self._hosts = _find_relay_hosts(config)
        self._relays = {
            site: [
                name for name in config.list_nodes(site, NodeRole.RELAY) if not config.nodes[name].draining
            ]
            for site in config.sites
        }

    def list_relays(self, site: str) -> list[str]:
        """Return the relays of `site` that take files."""
        return self._relays[site]

    def count_hosts(self, site: str, absent: Container[str] = ()) -> int:
        """Return the number of hosts that run a relay of `site` which takes files and is not `absent`."""
        return len({self._hosts[relay] for relay in self._relays[site] if relay not in absent})

    def number_hosts(self, layout: tuple[str, ...]) -> tuple[int, ...]:
        """Return `ShareRule.hosts` for `layout`."""
        hosts = [self._hosts.get(relay, relay) for relay in layout]
        return tuple(map(hosts.index, hosts)) if len(set(hosts)) < len(hosts) else ()

    def is_always_replicated(self, site: str, key: ObjectKey) -> bool:
        """At a processing site, the relay that takes over a detector must already have its reference."""
        return key.kind is ObjectKind.REFERENCE and site in self._processing_sites

    def rank_relays(self, site: str, placement_index: int) -> list[str]:
        layout = self._relays[site]
        positions = rank_positions(self._get_site_index(site, placement_index), len(layout))
        return [layout[position] for position in positions]

    def choose_relay(self, site: str, placement_index: int, live_relays: Container[str]) -> str | None:
        return next(
            (relay for relay in self.rank_relays(site, placement_index) if relay in live_relays), None
        )

    def assign_files(
        self, site: str, entries: Iterable[FileEntry], relays: Container[str]
    ) -> dict[str, list[FileKey]]:
        """Group the files of `entries` by the first of `relays` in each one's ranking."""
        files_by_relay: dict[str, list[FileKey]] = {}
        for entry in entries:
            if relay := self.choose_relay(site, entry.placement_index, relays):
                files_by_relay.setdefault(relay, []).append(entry.file)
        return files_by_relay

    def list_owners(self, site: str, entry: FileEntry) -> list[str]:
        """Return the relays that must hold `entry` when every relay of `site` is up, most preferred first."""
        rule = self._create_rule(site, entry.file.object_key, tuple(self._relays[site]), (), False)
        owners = _divide_files(rule, (self._get_site_index(site, entry.placement_index),))
        return [relay for relay in self.rank_relays(site, entry.placement_index) if relay in owners]

    def list_equivalent_indexes(self, placement_index: int) -> list[int]:
        """Return indexes whose reference files have the same holders at each processing site.

        There is one for each choice of the first owners at those sites and at the source site.
        """
        return self._indexes_by_holders.get(self._find_reference_holders(placement_index), [placement_index])

    @functools.cached_property
    def _indexes_by_holders(self) -> dict[frozenset[str], list[int]]:
        sites = (self._source_site, *self._processing_sites)
        indexes: dict[frozenset[str], dict[tuple[str, ...], int]] = {}
        for index in _EQUIVALENT_INDEX_RANGE:
            owners = tuple(self.rank_relays(site, index)[0] for site in sites)
            indexes.setdefault(self._find_reference_holders(index), {}).setdefault(owners, index)
        return {holders: list(by_owners.values()) for holders, by_owners in indexes.items()}

    def _find_reference_holders(self, placement_index: int) -> frozenset[str]:
        holders: set[str] = set()
        for site in self._processing_sites:
            ranking = self.rank_relays(site, placement_index)
            others = [relay for relay in ranking if self._hosts[relay] != self._hosts[ranking[0]]]
            holders.update(ranking[:1], (others or ranking[1:])[:1])
        return frozenset(holders)

    def assign_shares(
        self,
        site: str,
        manifest: Manifest,
        layout: tuple[str, ...],
        absent: tuple[str, ...],
        has_second_copy: bool = False,
    ) -> tuple[ShareRule, Mapping[str, RangeSet]]:
        """Divide the entries of `manifest` among the relays of `layout` that are not `absent`.

        Returns the rule that names this division, and the entry indexes of each relay that gets any.
        """
        rule = self._create_rule(site, manifest.object_key, layout, absent, has_second_copy)
        shares = self.apply_rule(site, manifest, rule)
        return (replace(rule, owners=tuple(shares)) if manifest.entries else ShareRule()), shares

    def apply_rule(self, site: str, manifest: Manifest, rule: ShareRule) -> Mapping[str, RangeSet]:
        """Return each owner's entry indexes. Relays store rules, so the result must never change."""
        indexes = tuple(self._get_site_index(site, entry.placement_index) for entry in manifest.entries)
        return _divide_files(rule, indexes)

    def _create_rule(
        self,
        site: str,
        key: ObjectKey,
        layout: tuple[str, ...],
        absent: tuple[str, ...],
        has_second_copy: bool,
    ) -> ShareRule:
        if has_second_copy or self.is_always_replicated(site, key):
            return ShareRule(layout, absent, is_replicated=True, hosts=self.number_hosts(layout))
        return ShareRule(layout, absent)

    def _get_site_index(self, site: str, placement_index: int) -> int:
        return interleave_index(placement_index) if site == self._source_site else placement_index
