"""Remembers the failed reads of other sites, because a host whose disks are read-only cannot record its own.

A ledger lists in its inventory the objects of which a relay has failed to read a file. If another process
of that site then omits one of them, the failure is *forgotten*. This ledger then counts no receipt of that
site for the object, and lists it for the site, which reads the files again.

Invariant: a failure ends here only when a process of its site has listed it, and then lists it no more.
"""

from collections.abc import Hashable

from msgspec.structs import replace

from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.custody_messages import Inventory


class FailedReadMemory:
    def __init__(self) -> None:
        self._listings: dict[str, tuple[Hashable, SequenceSet]] = {}
        """By site, the process that sent the last inventory, and its `failed_reads`."""
        self.forgotten: dict[str, SequenceSet] = {}
        """By site. Each change replaces the dictionary, so an inventory may contain it."""

    def record_inventory(self, site: str, process: Hashable, inventory: Inventory) -> None:
        last_process, last_listed = self._listings.get(site, (process, EMPTY_SEQUENCES))
        self._listings[site] = process, inventory.failed_reads
        if site in self.forgotten or (last_listed and process != last_process):
            sequences = self.forgotten.get(site, EMPTY_SEQUENCES)
            sequences |= last_listed if process != last_process else EMPTY_SEQUENCES
            by_site = self.forgotten | {site: sequences - inventory.failed_reads}
            self.forgotten = {name: remaining for name, remaining in by_site.items() if remaining}

    def correct_inventory(self, site: str, inventory: Inventory) -> Inventory:
        """Return `inventory` without the receipts that rest on a forgotten failure."""
        if not (sequences := self.forgotten.get(site)):
            return inventory
        return replace(
            inventory,
            receipts=inventory.receipts - sequences,
            duplicated=inventory.duplicated - sequences,
            unavailable=inventory.unavailable | (inventory.receipts & sequences),
        )
