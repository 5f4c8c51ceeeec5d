"""The placement of files that several manifests of one object list.

A resubmitted image may give a file another placement index. The index in the manifest with the lowest
sequence number applies to all of them. Claims by rule still use each manifest's own indexes, so no rule
describes the shares of the other manifests, and their placement is checked file by file.
"""

import itertools
from collections.abc import Callable

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.receipts import ReceiptCalculator
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet

_MAX_CHECKS_PER_STEP = 8


def unify_placement(manifests: ManifestIndex, manifest: Manifest) -> Manifest:
    """Return `manifest` with the placement index that applies to each file."""
    earlier = [item for item in manifests.list_overlapping(manifest) if item.sequence < manifest.sequence]
    if not earlier:
        return manifest
    first_entries = {entry.file: entry for item in reversed(earlier) for entry in item.entries}
    return replace(
        manifest, entries=tuple(first_entries.get(entry.file, entry) for entry in manifest.entries)
    )


class SharedPlacementChecker:
    """Finds the overlapping manifests whose files are exactly on their assigned relays."""

    def __init__(
        self, context: LedgerContext, manifests: ManifestIndex, calculator: ReceiptCalculator
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._calculator = calculator
        self._candidates = self._checked = EMPTY_SEQUENCES
        self.placed = EMPTY_SEQUENCES
        self.duplicated = EMPTY_SEQUENCES
        """Those of `placed` of which each file is on two hosts."""

    def discard_results(self, sequences: SequenceSet) -> None:
        self._checked -= sequences
        self.placed -= sequences
        self.duplicated -= sequences

    def check_manifests(self, receipts: SequenceSet, find_misplaced: Callable[[], SequenceSet]) -> bool:
        """Check the next manifests that no current rule describes. Returns whether `placed` grew."""
        candidates, previous = self._context.sets.needing_manifest_merge, self.placed
        if candidates != self._candidates:
            self._candidates, self._checked = candidates, self.placed
        if not (unchecked := (candidates & receipts) - self._checked):
            return False
        misplaced = unchecked & find_misplaced()
        self._checked |= unchecked - misplaced
        for sequence in itertools.islice(misplaced, _MAX_CHECKS_PER_STEP):
            self._checked = self._checked.with_number(sequence)
            manifest = self._manifests.get_manifest(sequence)
            if manifest and self._manifests.list_overlapping(manifest):
                self._check_manifest(manifest)
        return self.placed != previous

    def _check_manifest(self, manifest: Manifest) -> None:
        placement, site = self._context.placement, self._context.site
        layout, unified = tuple(placement.list_relays(site)), unify_placement(self._manifests, manifest)
        claimed = {relay: share for relay, share in self._calculator.list_shares(manifest).items() if share}
        for has_second_copy in (False, True):
            rule, shares = placement.assign_shares(site, unified, layout, (), has_second_copy)
            if shares == claimed:
                self.placed = self.placed.with_number(manifest.sequence)
                self.duplicated = self.duplicated.with_membership(manifest.sequence, rule.has_two_hosts)
