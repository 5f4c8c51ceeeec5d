"""A ledger's persistent sets of sequence numbers. A restart reads nothing else from the catalog."""

import msgspec

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.catalog import Catalog

_KEY_PREFIX = "set/"


class DurableSets:
    """Named SequenceSets. An unknown name is the empty set."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._sets = {
            key.removeprefix(_KEY_PREFIX): msgspec.msgpack.decode(value, type=SequenceSet)
            for key, value in catalog.list_state(_KEY_PREFIX).items()
        }
        self._changed_names: dict[str, None] = {}

    def __getitem__(self, name: str) -> SequenceSet:
        return self._sets.get(name, EMPTY_SEQUENCES)

    def __setitem__(self, name: str, sequences: SequenceSet) -> None:
        if sequences != self[name]:
            self._sets[name] = sequences
            self._changed_names[name] = None

    def set_membership(self, name: str, sequence: SequenceNumber, is_member: bool) -> None:
        if (sequence in self[name]) != is_member:
            self[name] = (
                self[name].with_number(sequence) if is_member else self[name].without_number(sequence)
            )

    def write_changes(self) -> None:
        """Add the changed sets to the catalog's transaction."""
        names, self._changed_names = self._changed_names, {}
        for name in names:
            self._catalog.put_state(_KEY_PREFIX + name, msgspec.msgpack.encode(self._sets[name]))
