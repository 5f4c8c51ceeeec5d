"""A voter's record of the batches that it has held, which distinguishes a restart from a disk loss.

The record is outside the data directory. Only the completeness of answers depends on it, and no vote does.

Invariants:
- It is created only when the ledger has recovered from each site with which its own site forms a quorum.
- It lists each batch on which the ledger has voted before the ledger passes that batch on.
- A record that cannot be updated is erased. One in a read-only directory is ignored.
"""

import contextlib
from collections.abc import Mapping

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

_RETRY_INTERVAL_S = 5.0


class BatchRecord:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        records: MembershipRecords,
        catch_ups: Mapping[str, CatchUp],
        registers: RegisterStore,
        batches: BatchStore,
    ) -> None:
        node, summit_site = config.nodes[node_name], config.get_site(SiteRole.SOURCE)
        self._records = records
        self._name = node_name, f"votes-{node.generation}-batches"
        self._catch_ups = [item for site, item in catch_ups.items() if summit_site in (site, node.site)]
        self._site = node.site
        self._registers = registers
        self._batches = batches
        self._acceptances: set[tuple[str, str, SequenceNumber]] = set()
        """The (image ID, proposing site, sequence) of each value accepted for an image without a batch."""
        self._sequences: SequenceSet | None = None
        with contextlib.suppress(CorruptDataError):
            sequences = decode_record(records.load_record(*self._name), SequenceSet)
            if records.store_record(node_name, f"votes-{node.generation}-probe", b""):
                self._sequences = sequences
        self._has_recovered = False
        self._retry_time: float | None = None

    def has_quorum_without(self, site: str) -> bool:
        """Return whether this ledger's site is in a quorum that does not include `site`."""
        return any(catch_up.site != site for catch_up in self._catch_ups)

    def has_recovered_without(self, site: str) -> bool:
        """Return whether the ledger has recovered from its site's quorums that do not include `site`."""
        return all(catch_up.is_recovered for catch_up in self._catch_ups if catch_up.site != site)

    def find_lost_batches(self) -> SequenceSet | None:
        """Return the batches that a disk loss before this process's start has removed, or None if unknown."""
        if self._has_recovered:
            return EMPTY_SEQUENCES
        return None if self._sequences is None else self._sequences - self._batches.sequences

    def find_unreported_batches(self, site: str) -> SequenceSet:
        """Return the accepted values whose commit only a site other than this one and `site` may know."""
        return SequenceSet.from_numbers(
            sequence
            for _, proposing_site, sequence in self._acceptances
            if proposing_site not in (self._site, site)
        )

    def handle_tick(self, now: float) -> None:
        self._update_acceptances()
        if not self._has_recovered and all(catch_up.is_recovered for catch_up in self._catch_ups):
            self._has_recovered, self._sequences = True, EMPTY_SEQUENCES
            self.record_batches(now)
        elif self._retry_time is not None and now >= self._retry_time:
            self.record_batches(now)

    def record_batches(self, now: float) -> None:
        """Add the stored batches to the record, if it exists."""
        if self._sequences is None:
            return
        self._sequences, self._retry_time = self._sequences | self._batches.sequences, None
        if not self._records.store_record(*self._name, encode_record(self._sequences)):
            self._records.store_record(*self._name, b"")  # An empty file needs no free block.
            self._retry_time = now + _RETRY_INTERVAL_S

    def _update_acceptances(self) -> None:
        """A later ballot replaces the register's proposal before it shows whether the earlier one won."""
        registers, batches = self._registers.registers, self._batches
        self._acceptances.update(
            (image_id, accepted.ballot.site, accepted.header.sequence)
            for image_id, register in registers.items()
            if (accepted := register.accepted) and accepted.header.sequence not in batches.sequences
        )
        self._acceptances = {item for item in self._acceptances if not batches.find_header(item[0])}
