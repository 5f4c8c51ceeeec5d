"""Draws the sequence numbers of the manifests that one ledger process seals.

Invariant: a sequence number is never reused, because each process draws new epochs and counts from 0.
"""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.sequence import SequenceNumber, create_epoch


class SequenceAllocator:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex) -> None:
        self._context = context
        self._manifests = manifests
        self._next_numbers: dict[bool, SequenceNumber] = {}
        """Only manifests that yield a batch share an epoch, which keeps subscribers' cursors free of gaps."""

    def create_sequence(self, *, needs_batch: bool) -> SequenceNumber:
        """Sequence order breaks ties between references, so a new one follows the known ones."""
        number = self._next_numbers.get(needs_batch)
        if number is None or (
            not needs_batch and number.epoch < max(self._manifests.references.epochs, default=0)
        ):
            newest_epoch = max(self._manifests.sequences.epochs, default=0)
            number = SequenceNumber(
                create_epoch(self._context.get_wall_time(), self._context.rng, newest_epoch), 0
            )
        self._next_numbers[needs_batch] = SequenceNumber(number.epoch, number.counter + 1)
        return number
