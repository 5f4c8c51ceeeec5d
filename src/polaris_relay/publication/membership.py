"""What a voter knows about replaced hosts, and whether it is a replacement that still has to join a site.

Invariants:
- A request or reply is handled only after the generations in it are durable here.
- Generations and joins are recorded outside the data directory, so a lost disk does not undo them.
"""

import itertools
import logging
from collections.abc import Collection

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.publication_messages import Origin
from polaris_relay.publication.peers import list_voters, list_voting_sites
from polaris_relay.security.generations import GenerationTable

logger = logging.getLogger(__name__)


def is_majority(site_sizes: Collection[int]) -> bool:
    """Return whether ledgers of one site, which have each reported one of `site_sizes`, are its majority.

    While a site grows, the local configuration may be newer or older than that of the site.
    """
    return 2 * len(site_sizes) > max(site_sizes, default=0)


class Membership:
    def __init__(
        self, config: ClusterConfig, node_name: str, incarnation: bytes, generations: GenerationTable
    ) -> None:
        node = config.nodes[node_name]
        self.voters = list_voters(config)
        self.other_sites = [site for site in list_voting_sites(config) if site != node.site]
        self.request_numbers = itertools.count(1)
        self._config = config
        self._generations = generations
        self._origin = Origin(
            node_name, incarnation, node.generation, len(config.list_ledgers(node.site)), {}
        )
        self._origin_revision = -1
        self._node_name = node_name
        self._join_facts = {
            site: f"joined-{config.sites[site].role}-{node.generation}" for site in self.other_sites
        }
        facts = generations.records.list_facts(node_name)
        self.joining_sites = {
            site for site, fact in self._join_facts.items() if node.generation and fact not in facts
        }
        if len(config.list_ledgers(node.site)) == 1:
            for site in sorted(self.joining_sites):
                self.finish_joining(site)

    def create_origin(self) -> Origin:
        if (revision := self._generations.revision) != self._origin_revision:
            known = {name: self._generations.get_generation(name) for name in self.voters}
            generations = {name: generation for name, generation in known.items() if generation}
            self._origin, self._origin_revision = replace(self._origin, generations=generations), revision
        return self._origin

    def accept_origin(self, origin: Origin) -> bool:
        """Record the generations in `origin`, and return whether its message may be handled."""
        if origin.site_size > 1 and origin.ledger in self.voters:
            self._generations.record_growth(self._config.nodes[origin.ledger].site)
        if not origin.generations:
            return origin.ledger in self.voters and self.is_current(origin)
        generations = {name: value for name, value in origin.generations.items() if name in self.voters}
        self._generations.merge_generations(generations)
        return (
            origin.ledger in self.voters
            and self.is_current(origin)
            and self._generations.store_generations(generations)
        )

    def is_current(self, origin: Origin) -> bool:
        has_grown = self._config.nodes[origin.ledger].site in self._generations.grown_sites
        is_outdated = has_grown and origin.site_size == 1
        return not is_outdated and origin.generation >= self._generations.get_generation(origin.ledger)

    def has_majority(self, origins: Collection[Origin], site: str) -> bool:
        nodes = self._config.nodes
        return is_majority([origin.site_size for origin in origins if nodes[origin.ledger].site == site])

    def finish_joining(self, site: str) -> None:
        """If the record cannot be stored, the next process joins `site` again."""
        if site in self.joining_sites:
            self._generations.records.store_fact(self._node_name, self._join_facts[site])
            self.joining_sites.remove(site)
            logger.info("joined site %s", site)
