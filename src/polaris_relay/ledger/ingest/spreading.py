"""Spreads single-file images that share a reference over the relays. See journal/decisions/placement.md.

A science file has the placement index of its reference file, so one relay a site would take every image of a
fast camera, or of many cameras with one reference. Such an image gets another index with the same holders of
the reference. A reference that is rarely used keeps its images, so only one relay's workers decode it.
"""

import math
import zlib

from msgspec.structs import replace

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.ingest.submission import Submission

BUSY_INTERVAL_S = 0.5
"""A placement index is busy if the last image with it was declared this recently."""
MAX_SPREAD_INDEXES = 24
"""Each index that a process spreads images to needs its own epoch of sequence numbers."""


class FileSpreader:
    def __init__(self, placement: Placement) -> None:
        self._placement = placement
        self._use_times: dict[int, float] = {}
        self._spread_indexes: set[int] = set()

    def spread_file(self, submission: Submission, now: float) -> None:
        """Change the placement index of the new `submission` if it has one science file with a busy index."""
        science = [(label, item) for label, item in submission.assignments.items() if item.detector]
        if len(science) != 1 or science[0][1].reference is None:
            return
        label, assignment = science[0]
        index = assignment.placement_index
        use_time, self._use_times[index] = self._use_times.get(index, -math.inf), now
        if now < use_time + BUSY_INTERVAL_S:
            index = self.choose_index(index, submission.object_key.object_id)
            submission.assignments[label] = replace(assignment, placement_index=index)

    def choose_index(self, reference_index: int, image_id: str) -> int:
        indexes = self._placement.list_equivalent_indexes(reference_index)
        if is_exhausted := len(self._spread_indexes) >= MAX_SPREAD_INDEXES:
            indexes = [reference_index, *filter(self._spread_indexes.__contains__, indexes)]
        index = indexes[zlib.crc32(image_id.encode()) % len(indexes)]
        if not is_exhausted:
            self._spread_indexes.add(index)
        return index
