"""A ledger's persistent sequence sets and counts. A restart reads nothing else from the catalog."""

import msgspec

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.catalog import Catalog

_KEY_PREFIX = "set/"
_COUNT_PREFIX = "count/"


class DurableSets:
    """Named SequenceSets and counts. An unknown name is the empty set, or 0."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._sets = {
            key.removeprefix(_KEY_PREFIX): msgspec.msgpack.decode(value, type=SequenceSet)
            for key, value in catalog.list_state(_KEY_PREFIX).items()
        }
        self._changed_names: dict[str, None] = {}
        self._counts = {key: int(value) for key, value in catalog.list_state(_COUNT_PREFIX).items()}
        self._changed_counts: dict[str, int] = {}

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

    def list_names(self, prefix: str) -> list[str]:
        return [name for name in self._sets if name.startswith(prefix)]

    def get_count(self, name: str) -> int:
        return self._counts.get(_COUNT_PREFIX + name, 0)

    def set_count(self, name: str, count: int) -> None:
        if count != self.get_count(name):
            self._counts[_COUNT_PREFIX + name] = self._changed_counts[_COUNT_PREFIX + name] = count

    def write_changes(self) -> None:
        """Add the changed sets and counts to the catalog's transaction."""
        names, self._changed_names = self._changed_names, {}
        for name in names:
            self._catalog.put_state(_KEY_PREFIX + name, msgspec.msgpack.encode(self._sets[name]))
        counts, self._changed_counts = self._changed_counts, {}
        for key, count in counts.items():
            self._catalog.put_state(key, str(count).encode())
