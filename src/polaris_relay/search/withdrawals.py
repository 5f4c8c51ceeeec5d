"""Which images a gateway's stored batches have withdrawn.

Index files never change, so they keep withdrawn alerts. Every query excludes those with this one predicate.
"""

import contextlib
import threading
from collections.abc import KeysView
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polaris_relay.gateway.scheduler import Steps
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.storage.readers import BatchReader

_SCANNED_IDS_PER_LOOKUP = 100
"""A scan of this many image IDs for the supplementary ones takes about as long as reading one header."""


class WithdrawnImages:
    """Thread-safe. It is derived from the batch headers, and only grows."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory
        self._lock = threading.Lock()
        self._examined = EMPTY_SEQUENCES
        self._withdrawing_ids: dict[str, str] = {}
        """By withdrawn image, the first supplementary image that has withdrawn it."""

    def read_withdrawals(self, stored: SequenceSet) -> Steps[None]:
        """Add the withdrawals among the durable batches `stored`. Call it at the start of each query."""
        if not (new_sequences := stored - self._examined):
            return
        with contextlib.closing(BatchReader(self._directory)) as batches:
            is_scan = len(new_sequences) * _SCANNED_IDS_PER_LOOKUP > len(stored)
            for sequence in batches.list_supplement_sequences() if is_scan else new_sequences:
                yield
                if sequence not in new_sequences:
                    continue
                if (header := batches.get_listed_header(sequence)) is None:
                    raise RetryableError(f"this gateway has lost the header of batch {sequence}")
                self.add_header(header)
        with self._lock:
            self._examined |= new_sequences

    def add_header(self, header: BatchHeader) -> None:
        """Add the withdrawal of a committed batch, if it has one. `header` is in the listed form."""
        if header.summary.outcome and (withdrawal := header.summary.outcome.withdrawal):
            for image_id in withdrawal.image_ids:
                # A superseding image names an earlier withdrawal's images again, and may be read first.
                withdrawing_ids = header.image_id, self._withdrawing_ids.get(image_id, header.image_id)
                self._withdrawing_ids[image_id] = min(withdrawing_ids, key=lambda item: (len(item), item))

    @property
    def image_ids(self) -> KeysView[str]:
        return self._withdrawing_ids.keys()

    def __bool__(self) -> bool:
        return bool(self._withdrawing_ids)

    def __contains__(self, image_id: str) -> bool:
        return image_id in self._withdrawing_ids

    def get_withdrawing_id(self, image_id: str) -> str | None:
        return self._withdrawing_ids.get(image_id)

    def flag_withdrawn(self, image_ids: pa.Array) -> NDArray[np.bool_]:
        """Return, for each of `image_ids`, whether it is withdrawn. The array may be dictionary-encoded."""
        return np.asarray(self.map_withdrawing_ids(image_ids).is_valid().to_numpy(zero_copy_only=False))

    def map_withdrawing_ids(self, image_ids: pa.Array) -> pa.Array:
        """Return `get_withdrawing_id` of each of `image_ids`."""
        is_sparse = pa.types.is_dictionary(image_ids.type) and len(image_ids) < len(image_ids.dictionary)
        encoded = pc.dictionary_encode(image_ids.cast(pa.string()) if is_sparse else image_ids)
        values = map(self._withdrawing_ids.get, encoded.dictionary.to_pylist())
        return pa.array(list(values), pa.string()).take(encoded.indices)
