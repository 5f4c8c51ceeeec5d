"""The fault budget of the commit protocol: the summit and a partner never have a loss toward each other.

A loss begins when a ledger starts on an empty or old disk. It ends toward a site when the ledger has
recovered from that site, or stops for good.
"""

from collections.abc import Collection

from polaris_relay.config.cluster import ClusterConfig

_VOTING_SITES = ("summit", "base", "main")


class LossBudget:
    def __init__(self, config: ClusterConfig) -> None:
        self.dead_ledgers: set[str] = set()
        self.joining_sites: dict[str, set[str]] = {}
        """For each replacement that is no loss, the sites that it has not joined."""
        self._sites = {name: node.site for name, node in config.nodes.items()}
        self._ledgers = {ledger for site in config.sites for ledger in config.list_ledgers(site)}
        self._losses: dict[str, set[str]] = {}
        """For each ledger, the sites toward which it has a loss."""

    @property
    def unrecovered_ledgers(self) -> set[str]:
        return {ledger for ledger, sites in (*self._losses.items(), *self.joining_sites.items()) if sites}

    def permits_loss(self, nodes: Collection[str]) -> bool:
        sites = {self._sites[node] for node in nodes if node in self._ledgers}
        return not any(
            "summit" in (site, self._sites[ledger]) and site in loss_sites
            for site in sites
            for ledger, loss_sites in self._losses.items()
        )

    def record_loss(self, ledger: str) -> None:
        self.dead_ledgers.discard(ledger)
        self._losses[ledger] = self._list_other_sites(ledger)

    def record_death(self, ledger: str) -> None:
        self.record_recovery(ledger, (), ())
        self.dead_ledgers.add(ledger)

    def record_replacement(self, ledger: str, siblings: Collection[str]) -> None:
        """Record that only `ledger` of its site is replaced. It is a loss where a sibling is joining."""
        self.dead_ledgers.discard(ledger)
        self.joining_sites[ledger], self._losses[ledger] = self._list_other_sites(ledger), set()
        for sibling in siblings:
            self._losses[ledger] |= (sites := self.joining_sites.get(sibling, set()))
            self._losses[sibling] = self._losses.get(sibling, set()) | sites

    def record_recovery(
        self, ledger: str, unrecovered_sites: Collection[str], unjoined_sites: Collection[str]
    ) -> None:
        self._losses.get(ledger, set()).intersection_update(unrecovered_sites)
        self.joining_sites.get(ledger, set()).intersection_update(unjoined_sites)

    def _list_other_sites(self, ledger: str) -> set[str]:
        site = self._sites[ledger]
        return set(_VOTING_SITES) - {site} if site in _VOTING_SITES else set()
