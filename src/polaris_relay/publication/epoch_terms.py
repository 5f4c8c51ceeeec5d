"""The program of each epoch, which a gateway must know before it counts a batch that it does not hold.

Invariant: an advertisement that names a batch also has the terms of its epoch, if that has a program. One
header classifies an epoch, because its images have equal terms (ledger.sequences).
"""

from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.batch_listing import get_exposure
from polaris_relay.security.access import extract_terms
from polaris_relay.storage.batch_store import BatchStore


class EpochTerms:
    def __init__(self, batches: BatchStore) -> None:
        self._batches = batches
        self._stored_epochs: set[int] = set()
        """Those that a stored header has classified, which no advertisement changes."""
        self._terms: dict[int, Exposure] = {}
        self._program_epochs: dict[Exposure, frozenset[int]] | None = None

    def add_advertised_terms(self, terms_by_epoch: dict[int, Exposure]) -> None:
        for epoch in terms_by_epoch.keys() - self._terms.keys() - self._stored_epochs:
            self._terms[epoch], self._program_epochs = terms_by_epoch[epoch], None

    def select_terms(self, *sets: SequenceSet) -> dict[int, Exposure]:
        """Return the terms of each epoch of `sets` that has a program."""
        if not any(sets):
            return {}
        self._classify_stored_epochs()
        return {epoch: self._terms[epoch] for item in sets for epoch in item.epochs if epoch in self._terms}

    def get_program_epochs(self) -> dict[Exposure, frozenset[int]]:
        self._classify_stored_epochs()
        if self._program_epochs is None:
            epochs_by_terms: dict[Exposure, list[int]] = {}
            for epoch, terms in self._terms.items():
                epochs_by_terms.setdefault(terms, []).append(epoch)
            self._program_epochs = {terms: frozenset(epochs) for terms, epochs in epochs_by_terms.items()}
        return self._program_epochs

    def _classify_stored_epochs(self) -> None:
        held = self._batches.sequences
        for epoch in held.epochs.keys() - self._stored_epochs:
            if header := self._batches.get_listed_header(next(iter(held.select_epochs([epoch])))):
                self._stored_epochs.add(epoch)
                self._terms.pop(epoch, None)
                self._program_epochs = None
                if (terms := extract_terms(get_exposure(header))).program:
                    self._terms[epoch] = terms
