"""Selects the batches from which the health model takes the publishing site and the detector problems.

Each instrument has its own window of newest images, so that the images of another cannot end its problem.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.repairs import count_unrepaired_losses, is_retracted
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog

RECENT_IMAGE_COUNT = 10
"""A detector problem degrades the cluster's health until this many images of its instrument have followed."""
MAX_LISTED_INSTRUMENTS = 32
"""Limits the size of a status. Further instruments with detector problems are only counted."""
_MAX_HEADERS_PER_TICK = 128
_MAX_HEADERS_PER_QUERY = 2048
"""Bounds the delay of a commit by a status request."""
_STATE_PREFIX = "affected-instrument/"


class _Image(NamedTuple):
    order_time: float
    image_id: str
    is_science: bool


class _Window:
    """The newest images, and the newest science image, which may be older than all of them."""

    def __init__(self) -> None:
        self.images: list[_Image] = []
        """Oldest first."""
        self.science_image: _Image | None = None

    def add_image(self, image: _Image) -> None:
        if all(item.image_id != image.image_id for item in self.images):
            bisect.insort(self.images, image)
            del self.images[:-RECENT_IMAGE_COUNT]
        if image.is_science:
            self.science_image = max(image, self.science_image or image)


class RecentBatchSelector:
    """The windows with losses are kept in `catalog`, because a restart reads only the newest batches."""

    def __init__(self, batches: BatchStore, catalog: Catalog) -> None:
        self._batches = batches
        self._catalog = catalog
        self._newest = _Window()
        self._windows = defaultdict[str, _Window](_Window)
        """By instrument. The name is empty for images without one."""
        self._affected_ids: dict[str, list[str]] = {}
        """For each instrument with unrepaired losses, the selected images, newest first."""
        self._summaries: dict[str, BatchSummary] | None = None
        for key, record in catalog.list_state(_STATE_PREFIX).items():
            instrument = key.removeprefix(_STATE_PREFIX)
            self._affected_ids[instrument] = []
            for image in msgspec.json.decode(record, type=list[_Image]):
                if batches.find_sequence(image.image_id) is not None:
                    self._windows[instrument].add_image(image)
        self._sequences = batches.sequences
        self._add_headers(batches.list_headers(None, None, _MAX_HEADERS_PER_QUERY), self._affected_ids)

    @property
    def unlisted_instrument_count(self) -> int:
        return max(len(self._affected_ids) - MAX_LISTED_INSTRUMENTS, 0)

    def handle_tick(self) -> None:
        self._read_new_batches(_MAX_HEADERS_PER_TICK)

    def get_summaries(self) -> dict[str, BatchSummary]:
        """Return `SiteStatus.recent_batches`."""
        self._read_new_batches(_MAX_HEADERS_PER_QUERY)
        if self._summaries is None:
            self._summaries = {}
            newest_ids = (image.image_id for image in reversed(self._newest.images))
            affected_ids = itertools.islice(self._affected_ids.values(), MAX_LISTED_INSTRUMENTS)
            for image_id in itertools.chain(newest_ids, *affected_ids):
                later_ids = (format_supplement_id(image_id, number) for number in itertools.count(1))
                for chain_id in itertools.chain([image_id], later_ids):
                    if (summary := self._batches.get_summary(chain_id)) is None:
                        break
                    self._summaries[chain_id] = summary
        return self._summaries

    def _read_new_batches(self, limit: int) -> None:
        if self._sequences == self._batches.sequences:
            return
        sequences = list(itertools.islice(reversed(self._batches.sequences - self._sequences), limit))
        self._sequences = (self._sequences & self._batches.sequences) | SequenceSet.from_numbers(sequences)
        self._add_headers(filter(None, map(self._batches.get_listed_header, sequences)))

    def _add_headers(self, headers: Iterable[BatchHeader], changed_instruments: Iterable[str] = ()) -> None:
        changed = dict.fromkeys(changed_instruments)
        for header in headers:
            outcome, exposure = header.summary.outcome, header.summary.exposure
            instrument = (exposure.instrument if exposure else None) or ""
            if instrument in self._affected_ids or (outcome and outcome.losses):
                changed[instrument] = None
            if is_supplement_id(header.image_id):
                changed[instrument] = None
                continue
            # No image is read out after its publication. `commit_time` shares any error of `readout_time`.
            order_time = min(header.readout_time, header.summary.publication_time)
            image = _Image(order_time, header.image_id, bool(outcome and outcome.detector_count))
            self._newest.add_image(image)
            self._windows[instrument].add_image(image)
        for instrument in changed:
            self._evaluate_instrument(instrument)
        self._summaries = None

    def _evaluate_instrument(self, instrument: str) -> None:
        """Select the window's images, and its science image if no detector of that was subtracted."""
        window = self._windows[instrument]
        images, science = window.images[::-1], window.science_image
        outcome = self._get_outcome(science.image_id) if science and science not in images else None
        if science and outcome and outcome.is_failure:
            images.append(science)
        if any(self._has_losses(image.image_id) for image in images):
            self._affected_ids[instrument] = [image.image_id for image in images]
            self._catalog.put_state(_STATE_PREFIX + instrument, msgspec.json.encode(images))
        elif self._affected_ids.pop(instrument, None) is not None:
            self._catalog.delete_state(_STATE_PREFIX + instrument)

    def _get_outcome(self, image_id: str) -> BatchOutcome | None:
        return summary.outcome if (summary := self._batches.get_summary(image_id)) else None

    def _has_losses(self, image_id: str) -> bool:
        if (outcome := self._get_outcome(image_id)) is None or not outcome.losses:
            return False
        is_owed = not is_retracted(image_id, self._get_outcome)
        return is_owed and bool(count_unrepaired_losses(image_id, outcome, self._get_outcome))
