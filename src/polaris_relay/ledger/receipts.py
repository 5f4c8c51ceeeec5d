"""Computes which objects a site holds from the claims of its answering relays.

Invariant: a sequence is in `complete` only if the claims last passed to `update_claims` cover every file of
its manifest. Nothing else is an input and nothing is stored, so neither a ledger's history nor the order in
which it saw earlier reports can give a false receipt.

An object is regular if all the owners of one rule claim it, which set operations decide for any number of
objects. Only the other objects need their manifests, and each is evaluated once per change of its claims.
"""

import operator
from collections.abc import Iterable, Mapping
from functools import reduce

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims, ShareRule, join_sequences

MAX_EVALUATED_FILES_PER_STEP = 8192
_MIN_FILES_PER_MANIFEST = 64
"""Loading a manifest costs as much as evaluating this many files."""


def _find_changes(previous: ShareClaims, current: ShareClaims) -> SequenceSet:
    if previous is current:
        return EMPTY_SEQUENCES
    itemized = previous.itemized.items() ^ current.itemized.items()
    changes = SequenceSet.from_numbers(sequence for sequence, _ in itemized)
    for rule in previous.by_rule | current.by_rule:
        before, after = (claims.by_rule.get(rule, EMPTY_SEQUENCES) for claims in (previous, current))
        changes |= (before - after) | (after - before)
    return changes


def _find_repeated(sets: Iterable[SequenceSet]) -> SequenceSet:
    """Return the sequences that are in at least two of `sets`."""
    seen = repeated = EMPTY_SEQUENCES
    for sequences in sets:
        seen, repeated = seen | sequences, repeated | (seen & sequences)
    return repeated


class ReceiptCalculator:
    def __init__(self, placement: Placement, site: str, manifests: ManifestIndex) -> None:
        self._placement = placement
        self._site = site
        self._manifests = manifests
        self._claims: Mapping[str, ShareClaims] = {}
        self._regular = self._evaluated_complete = EMPTY_SEQUENCES
        self.complete = EMPTY_SEQUENCES
        self.unevaluated = EMPTY_SEQUENCES
        """Irregular objects that may be complete, and wait for `evaluate_irregular`."""

    def update_claims(self, claims: Mapping[str, ShareClaims]) -> None:
        previous, self._claims = self._claims, claims
        changes = join_sequences(
            _find_changes(previous.get(relay, NO_CLAIMS), claims.get(relay, NO_CLAIMS))
            for relay in {**previous, **claims}
        )
        if not changes:
            return
        claimed = {rule: self._join_claims(rule) for rule in self._list_rules()}
        self._regular = join_sequences(map(self._find_regular, claimed))
        irregular = join_sequences(
            [
                _find_repeated(claimed.values()),
                *(sequences for rule, sequences in claimed.items() if rule.is_replicated),
                *(SequenceSet.from_numbers(relay_claims.itemized) for relay_claims in claims.values()),
            ]
        )
        self._evaluated_complete -= changes
        self.unevaluated = ((self.unevaluated | changes) & irregular) - self._regular
        self.complete = self._regular | self._evaluated_complete

    def evaluate_irregular(self) -> None:
        """Evaluate the newest of `unevaluated`, up to a limit that keeps the ledger's step short."""
        file_count = 0
        for sequence in reversed(self.unevaluated and self.unevaluated & self._manifests.sequences):
            if file_count >= MAX_EVALUATED_FILES_PER_STEP:
                return
            if (manifest := self._manifests.get_manifest(sequence)) is None:
                continue
            file_count += max(len(manifest.entries), _MIN_FILES_PER_MANIFEST)
            self.unevaluated = self.unevaluated.without_number(sequence)
            if not self.list_unclaimed_entries(manifest):
                self._evaluated_complete = self._evaluated_complete.with_number(sequence)
                self.complete = self.complete.with_number(sequence)

    def list_unclaimed_entries(self, manifest: Manifest) -> list[FileEntry]:
        unclaimed = RangeSet.from_range(0, len(manifest.entries))
        for share in self.list_shares(manifest).values():
            unclaimed -= share
        return [manifest.entries[index] for index in unclaimed]

    def list_shares(self, manifest: Manifest) -> dict[str, RangeSet]:
        """Return the indexes of the entries that each relay claims."""
        claimed: dict[str, RangeSet] = {}
        shares_by_rule: dict[ShareRule, dict[str, RangeSet]] = {}
        for relay, claims in self._claims.items():
            claimed[relay] = claims.itemized.get(manifest.sequence, EMPTY_RANGES)
            for rule in claims.list_rules(manifest.sequence)[:1]:
                if rule not in shares_by_rule:
                    _, shares = self._placement.assign_shares(self._site, manifest, rule.layout, rule.absent)
                    shares_by_rule[rule] = shares
                claimed[relay] = shares_by_rule[rule].get(relay, EMPTY_RANGES)
        return claimed

    def find_placed(self) -> SequenceSet:
        """Return the objects of which each relay holds exactly the share that the configuration assigns."""
        layout = tuple(self._placement.list_relays(self._site))
        rules = [r for r in self._list_rules() if not r.owners or (r.layout == layout and not r.absent)]
        placed = join_sequences(map(self._find_regular, rules))
        for claims in self._claims.values():
            assigned = join_sequences(claims.by_rule.get(rule, EMPTY_SEQUENCES) for rule in rules)
            placed -= claims.stored - assigned
        return placed

    def _list_rules(self) -> list[ShareRule]:
        return list(dict.fromkeys(rule for claims in self._claims.values() for rule in claims.by_rule))

    def _join_claims(self, rule: ShareRule) -> SequenceSet:
        return join_sequences(claims.by_rule.get(rule, EMPTY_SEQUENCES) for claims in self._claims.values())

    def _find_regular(self, rule: ShareRule) -> SequenceSet:
        if not rule.owners:
            return self._join_claims(rule)
        owner_claims = (self._claims.get(relay, NO_CLAIMS) for relay in rule.owners)
        return reduce(operator.and_, (claims.by_rule.get(rule, EMPTY_SEQUENCES) for claims in owner_claims))
