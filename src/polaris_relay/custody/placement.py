"""The placement function: which relays of a site should hold a file.

Consecutive placement indexes spread evenly over the relays, and appending a relay to a site moves only
the files that the new relay takes. See journal/placement.md.
"""

from collections.abc import Container

from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import FileEntry

REFERENCE_COPY_COUNT = 2
"""At a processing site, the relay that takes over a detector already has its reference."""


def rank_positions(placement_index: int, relay_count: int) -> list[int]:
    """Return a permutation of range(relay_count), most preferred first."""
    owner, index_at_owner = 0, placement_index
    for size in range(2, relay_count + 1):
        # The relay that brings the site to `size` takes every size-th file of each earlier relay.
        cycle, phase = divmod(index_at_owner, size)
        taken_phase = owner + 1 if 2 * owner + 1 >= size - 1 else owner
        if phase == taken_phase:
            owner, index_at_owner = size - 1, cycle * (size - 1) + owner
        else:
            index_at_owner -= cycle + (phase > taken_phase)
    others = [(owner + step) % relay_count for step in range(1, relay_count)]
    rotation = index_at_owner % len(others) if others else 0
    return [owner, *others[rotation:], *others[:rotation]]


class Placement:
    def __init__(self, config: ClusterConfig) -> None:
        self._processing_sites = config.processing_sites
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
        relays = self._relays[site]
        return [relays[position] for position in rank_positions(placement_index, len(relays))]

    def choose_relay(self, site: str, placement_index: int, live_relays: Container[str]) -> str | None:
        return next(
            (relay for relay in self.rank_relays(site, placement_index) if relay in live_relays), None
        )

    def list_owners(self, site: str, entry: FileEntry) -> list[str]:
        """Return the relays that hold `entry` when every relay of `site` is up."""
        is_replicated = entry.file.object_key.kind is ObjectKind.REFERENCE and site in self._processing_sites
        return self.rank_relays(site, entry.placement_index)[: REFERENCE_COPY_COUNT if is_replicated else 1]
