"""Detects that the disks of a ledger and of one of its relays are from different points in their history.

The ledger sends its newest generation for a relay with each ShareQuery, after the catalog has committed it.
The relay stores the largest one with its confirmations, and reports it. A generation that the ledger does not
accept therefore shows that one of the two catalogs has lost commits (journal/promise-audit.md).
"""

from polaris_relay.ledger.durable_sets import DurableSets

_NONCE_BYTES = 4
_NONCE_BITS = 8 * _NONCE_BYTES


class Generations:
    """A generation is a counter followed by a nonce, so a rolled-back ledger does not issue one twice."""

    def __init__(self, sets: DurableSets, incarnation: bytes) -> None:
        self._sets = sets
        self._nonce = int.from_bytes(incarnation[:_NONCE_BYTES])

    def get_newest(self, relay: str) -> int:
        return max(self._sets.get_generations(relay))

    def is_accepted(self, relay: str, generation: int) -> bool:
        return generation in self._sets.get_generations(relay)

    def start_generation(self, relay: str, reported: int) -> None:
        """Accept `reported` and a new generation, which exceeds every accepted one."""
        accepted = {*self._sets.get_generations(relay), reported}
        counter = (max(accepted) >> _NONCE_BITS) + 1
        self._sets.set_generations(relay, [*sorted(accepted), counter << _NONCE_BITS | self._nonce])

    def discard_older(self, relay: str, minimum: int) -> None:
        """Stop accepting the generations below `minimum`, which `relay` has committed."""
        accepted = self._sets.get_generations(relay)
        self._sets.set_generations(relay, [generation for generation in accepted if generation >= minimum])
