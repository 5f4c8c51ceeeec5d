"""What a relay claims to hold. A site's receipts are a function of its relays' current claims.

A share is the set of a manifest's files that one relay holds. Most shares are exactly what the placement
function assigns, so they are claimed in bulk, by naming the rule. Any other share lists its files.
"""

import operator
from collections.abc import Iterable, Mapping
from functools import reduce

import msgspec
from msgspec.structs import replace

from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet


def join_sequences(sets: Iterable[SequenceSet]) -> SequenceSet:
    return reduce(operator.or_, sets, EMPTY_SEQUENCES)


def find_repeated(sets: Iterable[SequenceSet]) -> SequenceSet:
    """Return the sequences that are in at least two of `sets`."""
    seen = repeated = EMPTY_SEQUENCES
    for sequences in sets:
        seen, repeated = seen | sequences, repeated | (seen & sequences)
    return repeated


def group_by_count(sequences: SequenceSet, sets: Iterable[SequenceSet]) -> list[SequenceSet]:
    """Partition `sequences`. Element i of the result has those that are in exactly i of `sets`."""
    groups = [sequences]
    for members in sets:
        promoted = [EMPTY_SEQUENCES, *(group & members for group in groups)]
        groups = [
            (group - members) | added
            for group, added in zip([*groups, EMPTY_SEQUENCES], promoted, strict=True)
        ]
    return groups


class ShareRule(msgspec.Struct, frozen=True, array_like=True):
    """The inputs of the placement function for one manifest, and the relays that it gives files to."""

    layout: tuple[str, ...] = ()
    """The site's relays that take files, in the order of the configuration."""
    absent: tuple[str, ...] = ()
    """Relays of `layout` whose files go to the next relay in their ranking."""
    owners: tuple[str, ...] = ()
    """Together these relays have every file. The tuple is empty for a manifest without files."""
    is_replicated: bool = False
    """Each file has two owners, which are on different hosts if the relays have more than one."""
    hosts: tuple[int, ...] = ()
    """For a replicated rule, a host number for each relay of `layout`. Empty if no two share a host."""

    def get_host(self, relay: str) -> int:
        index = self.layout.index(relay)
        return self.hosts[index] if self.hosts else index

    @property
    def has_two_hosts(self) -> bool:
        """Whether each file is on two hosts."""
        return self.is_replicated and len(set(map(self.get_host, self.owners))) > 1


class ShareClaims(msgspec.Struct, frozen=True, omit_defaults=True):
    """The share of each manifest that a relay has confirmed, and of which it has lost no file since."""

    by_rule: dict[ShareRule, SequenceSet] = {}
    """The share is exactly what the rule assigns to this relay. Several rules may describe one share."""
    itemized: dict[SequenceNumber, RangeSet] = {}
    """Indexes into the manifest's entries, for a share that no rule describes."""
    empty: SequenceSet = EMPTY_SEQUENCES
    """The share has no file."""
    evicted: SequenceSet = EMPTY_SEQUENCES
    """The site deleted these objects for lack of space, and this relay has not refilled its share."""

    @property
    def stored(self) -> SequenceSet:
        """The manifests of which the relay holds at least one file."""
        by_rule = (sequences for rule, sequences in self.by_rule.items() if rule.owners)
        return join_sequences(by_rule) | SequenceSet.from_numbers(self.itemized)

    @property
    def confirmed(self) -> SequenceSet:
        return join_sequences([*self.by_rule.values(), self.empty, SequenceSet.from_numbers(self.itemized)])

    def includes(self, other: "ShareClaims") -> bool:
        """Whether these claims withdraw nothing that `other` claims, and have the same evictions."""
        return (
            self.evicted == other.evicted
            and other.itemized.items() <= self.itemized.items()
            and not any(
                held - self.by_rule.get(rule, EMPTY_SEQUENCES) for rule, held in other.by_rule.items()
            )
        )

    def has_share(self, sequence: SequenceNumber) -> bool:
        return sequence in self.itemized or sequence in self.empty or bool(self.list_rules(sequence))

    def list_rules(self, sequence: SequenceNumber) -> list[ShareRule]:
        return [rule for rule, sequences in self.by_rule.items() if sequence in sequences]

    def with_share(
        self, sequence: SequenceNumber, held: RangeSet, candidates: Mapping[ShareRule, RangeSet]
    ) -> "ShareClaims":
        """Claim the entries `held` of a manifest. `candidates` has this relay's share under some rules."""
        return self.with_shares(SequenceSet.from_numbers([sequence]), held, candidates)

    def with_shares(
        self, sequences: SequenceSet, held: RangeSet, candidates: Mapping[ShareRule, RangeSet]
    ) -> "ShareClaims":
        """Like `with_share`, for manifests that have the same `held` and `candidates`."""
        claims = self.without_shares(sequences)
        # A file that only passes through, or was in flight at the eviction, must not start a refill.
        shares = [share for rule, share in candidates.items() if share and not rule.is_replicated]
        if not shares or any(not share - held for share in shares):
            claims = replace(claims, evicted=claims.evicted - sequences)
        rules = [rule for rule, share in candidates.items() if share == held and (held or not rule.owners)]
        if rules:
            added = {rule: claims.by_rule.get(rule, EMPTY_SEQUENCES) | sequences for rule in rules}
            return replace(claims, by_rule=claims.by_rule | added)
        if held:
            return replace(claims, itemized=claims.itemized | dict.fromkeys(sequences, held))
        return replace(claims, empty=claims.empty | sequences)

    def without_shares(self, sequences: SequenceSet) -> "ShareClaims":
        if not sequences:
            return self
        by_rule = {rule: rest for rule, claimed in self.by_rule.items() if (rest := claimed - sequences)}
        itemized = {sequence: held for sequence, held in self.itemized.items() if sequence not in sequences}
        return ShareClaims(by_rule, itemized, self.empty - sequences, self.evicted)

    def with_evictions(self, sequences: SequenceSet) -> "ShareClaims":
        return replace(self, evicted=self.evicted | sequences) if sequences else self


NO_CLAIMS = ShareClaims()


class StorageFault(msgspec.Struct, frozen=True):
    """An error of the operating system that keeps a relay from reading or writing a path."""

    object_key: ObjectKey
    file_name: str | None
    """None if the error concerns the manifest or the catalog."""
    cause: str
    """The text of the error, which names the path."""


class Share(msgspec.Struct, frozen=True):
    """The outcome of a confirmation. The numbers are indexes into the manifest's entries."""

    held: list[int]
    corrupt: list[int]
    """Files that this confirmation has read and quarantined."""
    faults: tuple[StorageFault, ...] = ()
    missing: tuple[int, ...] = ()
    """Indexed files that this verification did not find on the disk."""
    lost: tuple[int, ...] = ()
    """Files that were found missing or corrupt before this verification, and have not been stored again."""
