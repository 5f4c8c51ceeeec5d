"""Draws the sequence numbers of the manifests that one ledger process seals.

Invariants:
- A sequence number is never reused, because each process draws new epochs and counts from 0.
- The images of an epoch have one program and equal terms, apart from `start_time`. Cursors omit the epochs
  that their principal may not see, and the other numbers have no gaps (journal/decisions/programs.md).

Relays claim the images of each set of owners as one set of ranges. If images with different owners, of the
first or the second copy, alternate in one epoch, every report grows with the history. After
MAX_OWNER_CHANGES within a program, each of its sets therefore gets an epoch.

The epochs of public batches have consecutive IDs, which cost a cursor nothing. The other IDs are random,
because a gap would count the hidden ones.
See journal/decisions/ledger-step.md and journal/decisions/cursor.md.
"""

from collections.abc import Hashable, Sequence

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.manifest import Exposure, FileEntry
from polaris_relay.model.sequence import SequenceNumber, create_epoch
from polaris_relay.security.access import EMPTY_CONFIG, PUBLIC, Resource, extract_terms, is_visible

MAX_OWNER_CHANGES = 64
_MAX_DISTINGUISHED_FILES = 32
"""An image with more files has the same owners as any other such image, unless a site has many relays."""


class SequenceAllocator:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex) -> None:
        self._context = context
        self._manifests = manifests
        self._next_numbers: dict[Hashable, SequenceNumber] = {}
        """Only manifests that yield a batch share an epoch, which keeps subscribers' cursors free of gaps."""
        self._owner_changes: dict[Hashable, tuple[Hashable, int]] = {}
        """By program, the last owners and the number of their changes."""
        self._last_public_epoch: int | None = None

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
            is_public = not exposure or is_visible(EMPTY_CONFIG, PUBLIC, exposure, Resource.ALERTS)
            number = SequenceNumber(self._create_epoch(is_consecutive=needs_batch and is_public), 0)
        self._next_numbers[key] = SequenceNumber(number.epoch, number.counter + 1)
        return number

    def _create_epoch(self, *, is_consecutive: bool) -> int:
        if is_consecutive and self._last_public_epoch is not None:
            epoch = self._last_public_epoch + 1
        else:
            newest_epoch = max(self._manifests.sequences.epochs, default=0)
            epoch = create_epoch(self._context.get_wall_time(), self._context.rng, newest_epoch)
        if is_consecutive:
            self._last_public_epoch = epoch
        return epoch

    def _choose_owners(self, program_key: Hashable, entries: Sequence[FileEntry]) -> Hashable:
        placement = self._context.placement
        indexes = sorted({entry.placement_index for entry in entries})[:_MAX_DISTINGUISHED_FILES]
        owners = tuple(
            frozenset(tuple(placement.rank_relays(site, index)[:2]) for index in indexes)
            for site in self._context.config.sites
        )
        last_owners, change_count = self._owner_changes.get(program_key, (None, 0))
        change_count += owners != last_owners
        self._owner_changes[program_key] = owners, change_count
        return owners if change_count > MAX_OWNER_CHANGES else None
