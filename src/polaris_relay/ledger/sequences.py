"""Draws the sequence numbers of the manifests that one ledger process seals.

Invariants:
- A sequence number is never reused, because each process draws new epochs and counts from 0.
- The images of an epoch have one program and equal terms, apart from `start_time`. Cursors omit the epochs
  that their principal may not see, and the other numbers have no gaps (journal/decisions/programs.md).

Relays claim the images of each set of owners as one set of ranges. If images with different owners, of the
first or the second copy, alternate in one epoch, every report grows with the history. After
MAX_OWNER_CHANGES, each set therefore gets an epoch.
See journal/decisions/ledger-step.md.
"""

from collections.abc import Hashable, Sequence

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import Exposure, FileEntry
from polaris_relay.model.sequence import SequenceNumber, create_epoch
from polaris_relay.security.access import extract_terms

MAX_OWNER_CHANGES = 64
_MAX_EPOCHS = 48
"""Single-file images have at most 40 placements, unless their references predate that limit."""
_MAX_DISTINGUISHED_FILES = 32
"""An image with more files has the same owners as any other such image, unless a site has many relays."""


class SequenceAllocator:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex) -> None:
        self._context = context
        self._manifests = manifests
        self._next_numbers: dict[Hashable, SequenceNumber] = {}
        """Only manifests that yield a batch share an epoch, which keeps subscribers' cursors free of gaps."""
        self._last_owners: Hashable = None
        self._owner_change_count = 0

    def create_sequence(
        self, exposure: Exposure | None, *, needs_batch: bool, entries: Sequence[FileEntry] = ()
    ) -> SequenceNumber:
        """`exposure` is None for a reference. Sequence order breaks ties, so that follows the known ones."""
        program_key = extract_terms(exposure) if exposure and exposure.program else None
        owners = self._choose_owners(program_key, entries) if needs_batch and entries else None
        number = self._next_numbers.get(key := (needs_batch, program_key, owners))
        if number is None or (
            not (needs_batch or program_key)
            and number.epoch < max(self._manifests.references.epochs, default=0)
        ):
            newest_epoch = max(self._manifests.sequences.epochs, default=0)
            number = SequenceNumber(
                create_epoch(self._context.get_wall_time(), self._context.rng, newest_epoch), 0
            )
        self._next_numbers[key] = SequenceNumber(number.epoch, number.counter + 1)
        return number

    def _choose_owners(self, program_key: Hashable, entries: Sequence[FileEntry]) -> Hashable:
        placement = self._context.placement
        indexes = sorted({entry.placement_index for entry in entries})[:_MAX_DISTINGUISHED_FILES]
        owners = tuple(
            frozenset(tuple(placement.rank_relays(site, index)[:2]) for index in indexes)
            for site in self._context.config.sites
        )
        self._owner_change_count += owners != self._last_owners
        self._last_owners = owners
        has_epoch = (True, program_key, owners) in self._next_numbers or len(self._next_numbers) < _MAX_EPOCHS
        return owners if self._owner_change_count > MAX_OWNER_CHANGES and has_epoch else None
