"""The placement function: which relays of a site should hold a file.

Consecutive placement indexes spread evenly over the relays, and appending a relay to a site moves only
the files that the new relay takes. See journal/placement.md.
"""

import functools
from collections.abc import Container, Iterable, Sequence

from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.shares import ShareRule

REFERENCE_COPY_COUNT = 2
"""At a processing site, the relay that takes over a detector already has its reference."""
_MAX_STRIDED_RELAYS = 16
"""Beyond this, a relay has fewer of a camera's files than the stride, so striding is uneven."""
_TABLE_SIZE = 4096
_INTERLEAVED_BLOCK_SIZE = 8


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


class Placement:
    def __init__(self, config: ClusterConfig) -> None:
        self._processing_sites = config.processing_sites
        self._source_site = config.get_site(SiteRole.SOURCE)
        self._relays = {
            site: [
                name for name in config.list_nodes(site, NodeRole.RELAY) if not config.nodes[name].draining
            ]
            for site in config.sites
        }

    def list_relays(self, site: str) -> list[str]:
        """Return the relays of `site` that take files."""
        return self._relays[site]

    def rank_relays(self, site: str, placement_index: int) -> list[str]:
        return self._rank_layout(site, self._relays[site], placement_index)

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
        """Return the relays that hold `entry` when every relay of `site` is up."""
        return self.rank_relays(site, entry.placement_index)[
            : self._count_copies(site, entry.file.object_key)
        ]

    def assign_shares(
        self, site: str, manifest: Manifest, layout: tuple[str, ...], absent: tuple[str, ...]
    ) -> tuple[ShareRule, dict[str, RangeSet]]:
        """Divide the entries of `manifest` among the relays of `layout` that are not `absent`.

        Returns the rule that names this division, and the entry indexes of each relay that gets any.
        Relays store rules, so the result for given arguments must never change.
        """
        if not manifest.entries:
            return ShareRule(), {}
        copy_count = self._count_copies(site, manifest.object_key)
        indexes: dict[str, list[int]] = {relay: [] for relay in layout if relay not in absent}
        for index, entry in enumerate(manifest.entries):
            ranking = self._rank_layout(site, layout, entry.placement_index)
            for relay in [relay for relay in ranking if relay in indexes][:copy_count]:
                indexes[relay].append(index)
        shares = {relay: RangeSet.from_values(share) for relay, share in indexes.items() if share}
        return ShareRule(layout, absent, tuple(shares), copy_count > 1), shares

    def _count_copies(self, site: str, key: ObjectKey) -> int:
        return (
            REFERENCE_COPY_COUNT if key.kind is ObjectKind.REFERENCE and site in self._processing_sites else 1
        )

    def _rank_layout(self, site: str, layout: Sequence[str], placement_index: int) -> list[str]:
        if site == self._source_site:
            placement_index = interleave_index(placement_index)
        return [layout[position] for position in rank_positions(placement_index, len(layout))]
