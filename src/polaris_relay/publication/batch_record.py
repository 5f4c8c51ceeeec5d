"""A voter's record of the batches that it has held, which distinguishes a restart from a disk loss.

The record is outside the data directory. Only the completeness of answers depends on its content.

Invariants:
- It is created only when the ledger has recovered from each site with which its own site forms a quorum.
- It lists each value before the ledger accepts it, and each batch on which the ledger has voted before
  the ledger passes that batch on.
- A record that cannot be updated is deleted. While that fails too, the ledger abstains.
"""

import contextlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.partner import INCARNATION_BYTES
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.publication_messages import Proposal
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore

_RETRY_INTERVAL_S = 5.0


class _Acceptance(NamedTuple):
    image_id: str
    proposing_site: str
    sequence: SequenceNumber

    @classmethod
    def from_proposal(cls, proposal: Proposal) -> "_Acceptance":
        return cls(proposal.header.image_id, proposal.ballot.site, proposal.header.sequence)


class _Record(NamedTuple):
    sequences: SequenceSet
    acceptances: frozenset[_Acceptance]


class BatchRecord:
    def __init__(
        self,
        config: ClusterConfig,
        replicas: ReplicaMonitor,
        records: MembershipRecords,
        catch_ups: Mapping[str, CatchUp],
        registers: RegisterStore,
        batches: BatchStore,
    ) -> None:
        self._replicas, node_name = replicas, replicas.node_name
        node, summit_site = config.nodes[node_name], config.get_site(SiteRole.SOURCE)
        self._records = records
        self._name = node_name, f"votes-{node.generation}-batches"
        self._catch_ups = [item for site, item in catch_ups.items() if summit_site in (site, node.site)]
        self._site, self._sites = node.site, config.processing_sites
        self._registers = registers
        self._batches = batches
        self.is_stale = False
        """Whether the stored record can be neither updated nor deleted, so that the ledger must abstain."""
        self.is_trusted = False
        """The record may be from a snapshot of the host, unless an operator has attested this process."""
        self._sequences: SequenceSet | None = None
        self._inherited_acceptances: frozenset[_Acceptance] = frozenset()
        """Those of earlier processes, which may have passed their batches on."""
        with contextlib.suppress(CorruptDataError):
            record = decode_record(records.load_record(*self._name), _Record)
            self._sequences, self._inherited_acceptances = record
        self._acceptances = set(self._inherited_acceptances)
        """The values that were accepted for the images without a batch."""
        self._proposers: dict[_Acceptance, set[bytes]] = {}
        """The incarnations at this site from which this process has accepted each of them."""
        self._recorded_acceptances: frozenset[_Acceptance] = frozenset()
        """Those of this process's last successful update."""
        self._has_recovered = self._lacks_batch = False
        self._retry_time: float | None = None
        self.update_acceptances()

    @property
    def awaited_sites(self) -> list[str]:
        """Those from which the ledger must recover despite an attestation, because it has no record."""
        return [item.site for item in self._catch_ups if self._sequences is None and not item.is_recovered]

    def has_quorum_without(self, site: str) -> bool:
        """Return whether this ledger's site is in a quorum that does not include `site`."""
        return any(catch_up.site != site for catch_up in self._catch_ups)

    def has_recovered_without(self, site: str) -> bool:
        """Return whether the ledger has recovered from its site's quorums that do not include `site`."""
        return all(catch_up.is_recovered for catch_up in self._catch_ups if catch_up.site != site)

    def find_lost_batches(self) -> SequenceSet | None:
        """Return the batches that an earlier process may have had and this one lacks, or None if unknown."""
        if self._has_recovered:
            return EMPTY_SEQUENCES
        if self._sequences is None or not self.is_trusted:
            return None
        accepted = (item.sequence for item in self._acceptances & self._inherited_acceptances)
        return (self._sequences | SequenceSet.from_numbers(accepted)) - self._batches.sequences

    def find_unreported_batches(self, site: str) -> SequenceSet:
        """Return the accepted values whose commit neither this process nor `site` need know.

        An earlier process may have published its own proposal, and crashed before it stored the batch. A
        sibling may have published its proposal, and failed before its notice left.
        """
        heartbeats = map(self._replicas.get_heartbeat, self._replicas.list_live_ledgers(self._site))
        live = {self._replicas.incarnation, *(item.incarnation for item in heartbeats if item)}
        return SequenceSet.from_numbers(
            item.sequence
            for item in self._acceptances
            if item.proposing_site != site
            and (
                item.proposing_site != self._site
                or item in self._inherited_acceptances
                or not live.issuperset(self._proposers.get(item, ()))
            )
        )

    def handle_tick(self, now: float) -> None:
        if not (self._has_recovered and self._batches.is_writable):
            self.update_acceptances()
        if not self._has_recovered and all(catch_up.is_recovered for catch_up in self._catch_ups):
            self._has_recovered, self._sequences = True, EMPTY_SEQUENCES
            self._write_record(now)
        elif self._retry_time is not None and now >= self._retry_time:
            self._write_record(now)

    def record_acceptances(self, proposals: Iterable[Proposal], now: float) -> bool:
        """Return whether no later process can trust a record that lacks one of `proposals`."""
        acceptances = set(map(self._record_proposer, proposals))
        self._acceptances |= acceptances
        if not acceptances <= self._recorded_acceptances:
            self._write_record(now)
        return acceptances <= self._recorded_acceptances

    def record_batches(self, manifests: Iterable[BatchManifest]) -> None:
        """`finish_step` adds each new batch that has a register, unless its acceptance is recorded."""
        for manifest in manifests:
            acceptances = {_Acceptance(manifest.object_id, site, manifest.sequence) for site in self._sites}
            self._acceptances -= acceptances
            for acceptance in acceptances:
                self._proposers.pop(acceptance, None)
            if manifest.object_id in self._registers.registers:
                self._lacks_batch |= acceptances.isdisjoint(self._recorded_acceptances)

    def finish_step(self, now: float) -> None:
        if self._lacks_batch:
            self._write_record(now)

    def _record_proposer(self, proposal: Proposal) -> _Acceptance:
        acceptance = _Acceptance.from_proposal(proposal)
        if acceptance.proposing_site == self._site:
            self._proposers.setdefault(acceptance, set()).add(proposal.ballot.owner[:INCARNATION_BYTES])
        return acceptance

    def _write_record(self, now: float) -> None:
        """Update the record, or else delete it, which needs no free space."""
        acceptances, is_stored = frozenset(self._acceptances), False
        self._lacks_batch = False
        if self._sequences is not None:
            self._sequences |= self._batches.sequences
            record = encode_record(_Record(self._sequences, acceptances))
            is_stored = self._records.store_record(*self._name, record)
        self.is_stale = not (is_stored or self._records.delete_record(*self._name))
        self._retry_time = None if is_stored else now + _RETRY_INTERVAL_S
        if not self.is_stale:
            self._recorded_acceptances = acceptances

    def update_acceptances(self) -> None:
        """Add the values of merged registers, and remove those that have lost to another value.

        A later ballot replaces the register's proposal before it shows whether the earlier one won.
        """
        registers, batches = self._registers.registers, self._batches
        self._acceptances.update(
            self._record_proposer(accepted)
            for register in registers.values()
            if (accepted := register.accepted) and accepted.header.sequence not in batches.sequences
        )
        self._acceptances = {
            item
            for item in self._acceptances
            if not batches.find_header(item.image_id)
            and (item.image_id in registers or not self._has_recovered)
        }
        self._proposers = {
            item: owners for item, owners in self._proposers.items() if item in self._acceptances
        }
