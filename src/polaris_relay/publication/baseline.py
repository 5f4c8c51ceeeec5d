"""What a processing site's ledger knew when it was first synchronized with the other processing site.

The two sites could commit an image without the summit only under release 0.4, so those commits precede that
synchronization. A ledger that still has what it knew then has all of them, even after a restart.

Invariant: the record lists every decision and open register that the ledger held at that time.
"""

import contextlib
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore


class _Record(NamedTuple):
    decisions: SequenceSet
    open_ids: frozenset[str]


class VoteBaseline:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        records: MembershipRecords,
        catch_up: CatchUp,
        registers: RegisterStore,
        batches: BatchStore,
    ) -> None:
        """`catch_up` is the one with the other processing site."""
        self._records = records
        self._name = node_name, f"votes-{config.nodes[node_name].generation}-baseline"
        self._catch_up = catch_up
        self._registers = registers
        self._batches = batches
        self._record: _Record | None = None
        if registers.is_upgrading:  # The record may predate a downgrade.
            records.store_record(*self._name, b"")
        else:
            with contextlib.suppress(CorruptDataError):
                self._record = decode_record(records.load_record(*self._name), _Record)

    def create_record(self) -> None:
        """Create the record if it is absent and the ledger is synchronized. The next process may retry."""
        if self._record is None and self._catch_up.is_synchronized:
            self._record = _Record(self._decisions, frozenset(self._registers.registers))
            self._records.store_record(*self._name, encode_record(self._record))

    def covers_image(self, image_id: str) -> bool:
        """Return whether the ledger would know of a commit of `image_id` by the two processing sites."""
        record = self._record
        return (
            record is not None and image_id not in record.open_ids and not record.decisions - self._decisions
        )

    @property
    def _decisions(self) -> SequenceSet:
        return self._batches.decided | self._batches.copied_decisions
