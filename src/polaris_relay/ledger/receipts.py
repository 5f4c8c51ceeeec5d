"""Computes which objects a site holds from the claims of its answering relays.

Invariant: a sequence is in `complete` only if the claims last passed to `update_claims` cover every file of
its manifest. Nothing else is an input and nothing is stored, so neither a ledger's history nor the order in
which it saw earlier reports can give a false receipt.

An object is regular if all the owners of one rule claim it, or all but those of one host if each file is on
two. Set operations decide that for any number of objects. Only the other objects need their manifests, and
each is evaluated once per change of its claims.
"""

from collections.abc import Callable, Mapping

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims, ShareRule, find_repeated, join_sequences

MAX_EVALUATED_FILES_PER_STEP = 8192
_MIN_FILES_PER_MANIFEST = 64
"""Loading a manifest costs as much as evaluating this many files."""


def _find_changes(previous: ShareClaims, current: ShareClaims) -> SequenceSet:
    if previous == current:
        return EMPTY_SEQUENCES
    itemized = previous.itemized.items() ^ current.itemized.items()
    changes = SequenceSet.from_numbers(sequence for sequence, _ in itemized)
    for rule in previous.by_rule | current.by_rule:
        before, after = (claims.by_rule.get(rule, EMPTY_SEQUENCES) for claims in (previous, current))
        changes |= before ^ after
    return changes


def _intersect_claims(
    rule: ShareRule, claimed: SequenceSet, claims: Mapping[str, SequenceSet]
) -> tuple[SequenceSet, SequenceSet]:
    """Return those of `claimed` that all hosts of the owners claim, and that at most one does not."""
    claims_by_host: dict[int, SequenceSet] = {}
    for relay in rule.owners:
        host = rule.get_host(relay)
        claims_by_host[host] = claims_by_host.get(host, claimed) & claims.get(relay, EMPTY_SEQUENCES)
    by_all = by_all_but_one = claimed
    for sequences in claims_by_host.values():
        by_all, by_all_but_one = by_all & sequences, (by_all_but_one & sequences) | by_all
    return by_all, by_all_but_one


class ReceiptCalculator:
    def __init__(self, placement: Placement, site: str, manifests: ManifestIndex) -> None:
        self._placement = placement
        self._site = site
        self._manifests = manifests
        self._claims: Mapping[str, ShareClaims] = {}
        self._claimed_by_all: dict[ShareRule, SequenceSet] = {}
        """The objects that every owner of each rule claims under it."""
        self._regular = self._evaluated_complete = EMPTY_SEQUENCES
        self.complete = EMPTY_SEQUENCES
        self.unevaluated = EMPTY_SEQUENCES
        """Irregular objects that may be complete, and wait for `evaluate_irregular`."""

    def update_claims(self, claims: Mapping[str, ShareClaims]) -> SequenceSet:
        """Replace the claims, and return the manifests whose claims have changed."""
        previous, self._claims = self._claims, claims
        changes = join_sequences(
            _find_changes(previous.get(relay, NO_CLAIMS), claims.get(relay, NO_CLAIMS))
            for relay in {**previous, **claims}
        )
        if not changes:
            return changes
        # The result for an object depends on its own claims alone, so only those that changed are examined.
        changed_claims: dict[ShareRule, dict[str, SequenceSet]] = {}
        for relay, relay_claims in claims.items():
            for rule, sequences in relay_claims.by_rule.items():
                changed_claims.setdefault(rule, {})[relay] = sequences & changes
        claimed = {rule: join_sequences(by_relay.values()) for rule, by_relay in changed_claims.items()}
        self._claimed_by_all = {
            rule: self._claimed_by_all.get(rule, EMPTY_SEQUENCES) - changes for rule in claimed
        }
        regular = EMPTY_SEQUENCES
        for rule, sequences in claimed.items():
            if sequences:
                by_all, by_all_but_one = _intersect_claims(rule, sequences, changed_claims[rule])
                self._claimed_by_all[rule] |= by_all
                regular |= by_all_but_one if rule.has_two_hosts else by_all
        needing_merge = join_sequences(
            [
                find_repeated(filter(None, claimed.values())),
                *(sequences for rule, sequences in claimed.items() if rule.is_replicated),
                *(SequenceSet.from_numbers(item.itemized) & changes for item in claims.values()),
            ]
        )
        self._regular = (self._regular - changes) | regular
        self._evaluated_complete -= changes
        self.unevaluated = (self.unevaluated - changes) | (needing_merge - regular)
        self.complete = self._regular | self._evaluated_complete
        return changes

    def evaluate_irregular(self, selection: SequenceSet | None = None) -> None:
        """Evaluate the newest of `selection` or `unevaluated`, up to a limit that keeps the step short."""
        file_count = 0
        for sequence in reversed((selection or self.unevaluated) & self._manifests.sequences):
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
        shares_by_rule: dict[ShareRule, Mapping[str, RangeSet]] = {}
        for relay, claims in self._claims.items():
            claimed[relay] = claims.itemized.get(manifest.sequence, EMPTY_RANGES)
            for rule in claims.list_rules(manifest.sequence)[:1]:
                if rule not in shares_by_rule:
                    shares_by_rule[rule] = self._placement.apply_rule(self._site, manifest, rule)
                claimed[relay] = shares_by_rule[rule].get(relay, EMPTY_RANGES)
        return claimed

    def find_placed(self) -> SequenceSet:
        """Return the objects of which each relay holds exactly the share that the configuration assigns."""
        layout = tuple(self._placement.list_relays(self._site))
        rules = [
            rule
            for rule in self._claimed_by_all
            if not rule.owners
            or (rule.layout == layout and not rule.absent and self._has_current_hosts(rule))
        ]
        return join_sequences(
            self._find_exclusive([rule for rule in rules if rule.is_replicated == is_replicated])
            for is_replicated in (False, True)
        )

    def _find_exclusive(self, rules: list[ShareRule]) -> SequenceSet:
        """Return the objects that all owners claim under one of `rules`, and no other relay does."""
        placed = self._join_unanimous(rules.__contains__)
        for claims in self._claims.values() if placed else ():
            assigned = join_sequences(claims.by_rule.get(rule, EMPTY_SEQUENCES) for rule in rules)
            placed -= claims.stored - assigned
        return placed

    def find_duplicated(self) -> SequenceSet:
        """Return the objects of which each file is on two hosts."""
        return self._join_unanimous(
            lambda rule: not rule.owners or (rule.has_two_hosts and self._has_current_hosts(rule))
        )

    def find_without_files(self) -> SequenceSet:
        return self._join_unanimous(lambda rule: not rule.owners)

    def find_with_second_copies(self) -> SequenceSet:
        """Return the objects of which at least some files are stored under a rule with two hosts."""
        claimed = join_sequences(self._join_claims(rule) for rule in self._list_rules() if rule.has_two_hosts)
        # A relay that gets no second copy of a small object has the same share under both kinds of rule.
        single = self._join_unanimous(lambda rule: not rule.is_replicated)
        return (claimed - single) | self._join_unanimous(lambda rule: rule.has_two_hosts)

    def _has_current_hosts(self, rule: ShareRule) -> bool:
        return not rule.is_replicated or rule.hosts == self._placement.number_hosts(rule.layout)

    def _join_unanimous(self, is_selected: Callable[[ShareRule], bool]) -> SequenceSet:
        return join_sequences(claimed for rule, claimed in self._claimed_by_all.items() if is_selected(rule))

    def _list_rules(self) -> list[ShareRule]:
        return list(dict.fromkeys(rule for claims in self._claims.values() for rule in claims.by_rule))

    def _join_claims(self, rule: ShareRule) -> SequenceSet:
        return join_sequences(claims.by_rule.get(rule, EMPTY_SEQUENCES) for claims in self._claims.values())
