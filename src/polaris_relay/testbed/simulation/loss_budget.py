"""The disk losses of voting ledgers that the commit protocol must survive.

A loss lasts until its replica has recovered. Among the losses that overlap one recovery from a loss, only one
site may lose a majority of its ledgers.
"""

from collections.abc import Collection

from polaris_relay.model.config import ClusterConfig
from polaris_relay.publication.peers import list_voting_sites


class LossBudget:
    def __init__(self, config: ClusterConfig) -> None:
        self._site_ledgers = [set(config.list_ledgers(site)) for site in list_voting_sites(config)]
        self._overlaps: dict[str, set[str]] = {}
        """For each ledger whose loss lasts, the losses that overlap its current recovery."""

    @property
    def unrecovered_ledgers(self) -> set[str]:
        return set(self._overlaps)

    def permits_loss(self, ledgers: Collection[str]) -> bool:
        overlaps = [losses for name, losses in self._overlaps.items() if name not in ledgers]
        return all(
            self._is_survivable(losses.union(ledgers)) for losses in (self.unrecovered_ledgers, *overlaps)
        )

    def record_loss(self, ledger: str) -> None:
        for losses in self._overlaps.values():
            losses.add(ledger)
        self._overlaps[ledger] = self.unrecovered_ledgers | {ledger}

    def record_start(self, ledger: str) -> None:
        if ledger in self._overlaps:
            self._overlaps[ledger] = self.unrecovered_ledgers

    def record_recovery(self, ledger: str) -> None:
        self._overlaps.pop(ledger, None)

    def _is_survivable(self, losses: set[str]) -> bool:
        return sum(2 * len(losses & ledgers) > len(ledgers) for ledgers in self._site_ledgers) <= 1
