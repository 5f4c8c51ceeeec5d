"""Checks that no ledger keeps a receipt for files that its site lacks.

Convergence alone cannot show this, because the next pass of the scrubber would correct the receipt.
"""

from collections.abc import Iterator

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.identifiers import FileKey
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import SimulatedCluster

_SAMPLE_INTERVAL_S = 0.5
MAX_FALSE_RECEIPT_S = 4.0
"""Longer than the detection of a dead relay, and than a report takes to replace the previous one."""


class ReceiptMonitor:
    """Start it when the faults have ended, because an isolated ledger cannot know of a loss."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._start_times: dict[tuple[str, FileKey], float] = {}

    def check_periodically(self) -> None:
        now = self._cluster.scheduler.now
        self._start_times = {key: self._start_times.get(key, now) for key in self._find_false_receipts()}
        for (ledger, file), start_time in self._start_times.items():
            if now > start_time + MAX_FALSE_RECEIPT_S:
                raise PromiseViolationError(f"P1: {ledger} keeps a receipt although its site lacks {file}")
        self._cluster.scheduler.call_later(_SAMPLE_INTERVAL_S, self.check_periodically)

    def _find_false_receipts(self) -> Iterator[tuple[str, FileKey]]:
        """Bit rot that no read has found yet does not make a receipt false."""
        for name, ledger in self._cluster.ledgers.items():
            if ledger.is_responsive and isinstance(ledger.machine, LedgerCore):
                disks = [relay.disk for relay in self._cluster.relays.values() if relay.site == ledger.site]
                manifests = map(ledger.disk.manifests.get, ledger.machine.holdings.receipts)
                for entry in (entry for manifest in filter(None, manifests) for entry in manifest.entries):
                    if not any(disk.is_complete(entry.file) for disk in disks):
                        yield name, entry.file
