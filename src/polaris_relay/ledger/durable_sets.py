"""A ledger's persistent sets, counts and generations. A restart reads nothing else from the catalog."""

import msgspec

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.catalog import Catalog

_KEY_PREFIX = "set/"
_COUNT_PREFIX = "count/"
_GENERATIONS_PREFIX = "generations/"


class DurableSets:
    """Named SequenceSets, counts and lists of generations. An unknown name is the empty set, 0 or [0]."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._sets = {
            key.removeprefix(_KEY_PREFIX): msgspec.msgpack.decode(value, type=SequenceSet)
            for key, value in catalog.list_state(_KEY_PREFIX).items()
        }
        self._changed_names: dict[str, None] = {}
        self._counts = {key: int(value) for key, value in catalog.list_state(_COUNT_PREFIX).items()}
        self._generations = {
            key: msgspec.json.decode(value, type=list[int])
            for key, value in catalog.list_state(_GENERATIONS_PREFIX).items()
        }
        self._changed_values: dict[str, int | list[int]] = {}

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
            self._counts[_COUNT_PREFIX + name] = self._changed_values[_COUNT_PREFIX + name] = count

    def get_generations(self, name: str) -> list[int]:
        return self._generations.get(_GENERATIONS_PREFIX + name, [0])

    def set_generations(self, name: str, generations: list[int]) -> None:
        if generations != self.get_generations(name):
            key = _GENERATIONS_PREFIX + name
            self._generations[key] = self._changed_values[key] = generations

    def write_changes(self) -> None:
        """Add the changed values to the catalog's transaction."""
        names, self._changed_names = self._changed_names, {}
        for name in names:
            self._catalog.put_state(_KEY_PREFIX + name, msgspec.msgpack.encode(self._sets[name]))
        values, self._changed_values = self._changed_values, {}
        for key, value in values.items():
            self._catalog.put_state(key, msgspec.json.encode(value))
