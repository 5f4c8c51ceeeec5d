"""Decides when a processing ledger may count the vote of a summit ledger of release 0.5. See docs/commit.md.

Such a ledger has no vote log, and may have replaced a process that committed an ID with the other processing
site.

Invariant: its vote counts in a ballot with a partner only when a catch-up with that site, which began after
this ledger first heard from its process, is synchronized.
"""

from polaris_relay.config.cluster import SiteRole
from polaris_relay.protocol.publication_messages import Origin
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.context import VoterContext


class UnloggedVoteFilter:
    def __init__(self, context: VoterContext) -> None:
        config, site = context.config, context.replicas.site
        self._context = context
        self._summit_ledgers = config.list_ledgers(config.get_site(SiteRole.SOURCE))
        self._other_site = next(name for name in config.processing_sites if name != site)
        self._is_enabled = site in config.processing_sites
        self._incarnations: dict[str, bytes] = {}
        self.catch_ups: dict[str, CatchUp] = {}
        """By summit ledger, the catch-up for which its votes are waiting."""

    def record_origin(self, origin: Origin) -> None:
        if not self._is_enabled or origin.ledger not in self._summit_ledgers:
            return
        if origin.supports_vote_log:
            self._incarnations.pop(origin.ledger, None)
            self.catch_ups.pop(origin.ledger, None)
        elif self._incarnations.get(origin.ledger) != origin.incarnation:
            self._incarnations[origin.ledger] = origin.incarnation
            self.catch_ups[origin.ledger] = CatchUp(self._context, self._other_site)

    def remove_finished_catch_ups(self) -> None:
        self.catch_ups = {ledger: item for ledger, item in self.catch_ups.items() if not item.is_synchronized}

    def explain_wait(self) -> str | None:
        if not self.catch_ups:
            return None
        return (
            f"it may wait for the votes of {self._other_site}, because {min(self.catch_ups)} has no vote "
            f"log: upgrade that ledger, start most ledgers of {self._other_site}, or repair the links to it"
        )
