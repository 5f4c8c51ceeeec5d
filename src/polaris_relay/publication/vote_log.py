"""A summit ledger's record of the partners with which it has voted on each image ID. See docs/commit.md.

Quorums with different partners overlap only at the summit, whose data directory may be old or empty. The log
is outside that directory.

Invariants:
- The entry (partner, ID) is durable before the ledger promises or accepts in a ballot with that partner.
- It votes with one partner only if it is synchronized with the other, or if the log is complete for the other
  and lacks its entry. It therefore recovers any vote with the first partner before it votes with the second.
- A log becomes complete for a partner only when it has that partner's entry for each register and decision
  that the ledger held at a time when it was synchronized with the partner. No single entry is deleted.
"""

from collections.abc import Iterable, Mapping

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.partner import Partner
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.peers import get_proposing_site
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

_REBUILD_PAGE_SIZE = 4096
"""Limits how long each step of a rebuild delays the ledger's other work."""


def _format_entry(partner: Partner, image_id: str) -> str:
    return f"{partner}/{image_id}"


def _format_completion_marker(partner: Partner) -> str:
    return f"complete/{partner}"


class VoteLog:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        records: MembershipRecords,
        catch_ups: Mapping[str, CatchUp],
        registers: RegisterStore,
        batches: BatchStore,
    ) -> None:
        self._node_name = node_name
        self._log = records.open_log(node_name, f"votes-{config.nodes[node_name].generation}")
        if registers.has_unlogged_votes and self._log.clear_keys():  # The log may predate a downgrade.
            registers.has_unlogged_votes = False
            registers.request_sync()
        self._catch_ups = {partner: catch_ups[get_proposing_site(config, partner)] for partner in Partner}
        self._registers = registers
        self._batches = batches
        self._rebuild_cursors = {
            partner: "" for partner in Partner if _format_completion_marker(partner) not in self._log
        }
        """For each partner for which the log is incomplete, the last decided image ID that was added."""

    @property
    def may_abstain(self) -> bool:
        """Whether `explain_wait` can have a result for any image."""
        is_synchronized = all(catch_up.is_synchronized for catch_up in self._catch_ups.values())
        return not is_synchronized or self._log.write_error is not None

    def record_vote(self, partner: Partner, image_id: str) -> bool:
        """Return whether the ledger may vote on `image_id` with `partner`. If so, the entry is durable."""
        return self._find_awaited_partner(partner, image_id) is None and self._add_entries(
            partner, [image_id]
        )

    def advance_rebuild(self) -> None:
        """Registers are added first, because a decision may replace one behind the cursor."""
        for partner, cursor in list(self._rebuild_cursors.items()):
            if not self._catch_ups[partner].is_synchronized:
                continue
            decided_ids = self._batches.list_decided_ids(cursor, _REBUILD_PAGE_SIZE)
            if not self._add_entries(partner, [*(() if cursor else self._registers.registers), *decided_ids]):
                return
            if len(decided_ids) == _REBUILD_PAGE_SIZE:
                self._rebuild_cursors[partner] = decided_ids[-1]
            elif self._log.add_keys([_format_completion_marker(partner)]):
                del self._rebuild_cursors[partner]

    def explain_wait(self, partner: Partner, image_id: str) -> str | None:
        """Return why the ledger abstains from ballots on `image_id` with `partner`, or None."""
        if other := self._find_awaited_partner(partner, image_id):
            site = self._catch_ups[other].site
            cause = "its vote log is new" if other in self._rebuild_cursors else "it has restarted"
            return (
                f"it waits until {self._node_name} has read the votes of {site}, because {cause} and {site} "
                f"may have committed the ID: start most ledgers of {site}, or repair the links to it"
            )
        if self._log.write_error and _format_entry(partner, image_id) not in self._log:
            return f"it waits for the vote log of {self._node_name}: {self._log.write_error}"
        return None

    def _find_awaited_partner(self, partner: Partner, image_id: str) -> Partner | None:
        other = Partner.PRIMARY if partner is Partner.STANDBY else Partner.STANDBY
        if self._catch_ups[other].is_synchronized:
            return None
        return (
            other if other in self._rebuild_cursors or _format_entry(other, image_id) in self._log else None
        )

    def _add_entries(self, partner: Partner, image_ids: Iterable[str]) -> bool:
        return self._log.add_keys(_format_entry(partner, image_id) for image_id in image_ids)
