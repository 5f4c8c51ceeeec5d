"""Which images the batches of a gateway's snapshot have withdrawn.

Index files never change, so they keep withdrawn alerts. Every query excludes those with this one predicate.
"""

import contextlib
import threading
from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polaris_relay.gateway.scheduler import Steps
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.storage.readers import BatchReader

_SCANNED_IDS_PER_LOOKUP = 100
"""A scan of this many image IDs for the supplementary ones takes about as long as reading one header."""


class WithdrawnImages:
    """The images that the batches `sequences` withdraw. Its answers never change."""

    def __init__(
        self, sequences: SequenceSet, withdrawals: Mapping[str, Mapping[SequenceNumber, str]]
    ) -> None:
        self.sequences = sequences
        self._withdrawals = withdrawals

    def __contains__(self, image_id: str) -> bool:
        return self.get_withdrawing_id(image_id) is not None

    def get_withdrawing_id(self, image_id: str) -> str | None:
        """Return the first one. A superseding image names the images of an earlier withdrawal again."""
        if (withdrawals := self._withdrawals.get(image_id)) is None:
            return None
        image_ids = (item for sequence, item in withdrawals.items() if sequence in self.sequences)
        return min(image_ids, key=lambda item: (len(item), item), default=None)

    def flag_withdrawn(self, image_ids: pa.Array) -> NDArray[np.bool_]:
        """Return, for each of `image_ids`, whether it is withdrawn. The array may be dictionary-encoded."""
        return np.asarray(self.map_withdrawing_ids(image_ids).is_valid().to_numpy(zero_copy_only=False))

    def map_withdrawing_ids(self, image_ids: pa.Array) -> pa.Array:
        """Return `get_withdrawing_id` of each of `image_ids`."""
        is_sparse = pa.types.is_dictionary(image_ids.type) and len(image_ids) < len(image_ids.dictionary)
        encoded = pc.dictionary_encode(image_ids.cast(pa.string()) if is_sparse else image_ids)
        values = map(self.get_withdrawing_id, encoded.dictionary.to_pylist())
        return pa.array(list(values), pa.string()).take(encoded.indices)


class WithdrawalIndex:
    """Thread-safe. It is derived from the batch headers, and only grows."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory
        self._lock = threading.Lock()
        self._examined = self._withdrawing_sequences = EMPTY_SEQUENCES
        self._withdrawals: dict[str, dict[SequenceNumber, str]] = {}
        """By withdrawn image, the ID of each batch that withdraws it. The values are never modified."""

    def read_withdrawals(
        self, stored: SequenceSet, unstored_headers: Iterable[BatchHeader] = ()
    ) -> Steps[WithdrawnImages]:
        """Return the withdrawals of the durable batches `stored` and of the listed `unstored_headers`."""
        unstored = SequenceSet.from_numbers(
            header.sequence for header in unstored_headers if self._add_header(header)
        )
        if new_sequences := stored - self._examined:
            found = []
            with contextlib.closing(BatchReader(self._directory)) as batches:
                is_scan = len(new_sequences) * _SCANNED_IDS_PER_LOOKUP > len(stored)
                for sequence in batches.list_supplement_sequences() if is_scan else new_sequences:
                    yield
                    if sequence not in new_sequences:
                        continue
                    if (header := batches.get_listed_header(sequence)) is None:
                        raise RetryableError(f"this gateway has lost the header of batch {sequence}")
                    if self._add_header(header):
                        found.append(sequence)
            with self._lock:
                self._withdrawing_sequences |= SequenceSet.from_numbers(found)
                self._examined |= new_sequences
        return WithdrawnImages((self._withdrawing_sequences & stored) | unstored, self._withdrawals)

    def _add_header(self, header: BatchHeader) -> bool:
        """Return whether the batch has a withdrawal."""
        if not (header.summary.outcome and (withdrawal := header.summary.outcome.withdrawal)):
            return False
        with self._lock:
            for image_id in withdrawal.image_ids:
                known = self._withdrawals.get(image_id, {})
                self._withdrawals[image_id] = known | {header.sequence: header.image_id}
        return True
