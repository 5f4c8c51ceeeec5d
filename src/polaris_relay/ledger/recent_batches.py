"""Selects the batches from which the health model takes the publishing site and the detector problems."""

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.storage.batch_store import BatchStore

RECENT_IMAGE_COUNT = 10
"""A detector problem degrades the cluster's health until this many images have followed it."""
_HEADER_LIMITS = (16, 128, 2048)
"""The sizes of successive queries. The last bounds the delay of a commit by a status request."""


def _get_order_time(header: BatchHeader) -> float:
    """No image is read out after its publication. `commit_time` shares any error of `readout_time`."""
    return min(header.readout_time, header.summary.publication_time)


def _find_science_image(headers: list[BatchHeader]) -> BatchHeader | None:
    return next(
        (item for item in headers if item.summary.outcome and item.summary.outcome.detector_count), None
    )


class RecentBatchSelector:
    def __init__(self, batches: BatchStore) -> None:
        self._batches = batches
        self._sequences = EMPTY_SEQUENCES
        self._summaries: dict[str, BatchSummary] = {}

    def get_summaries(self) -> dict[str, BatchSummary]:
        """Return `SiteStatus.recent_batches`."""
        if self._sequences != self._batches.sequences:
            summaries = {}
            for header in self._select_images():
                summaries[header.image_id], number = header.summary, 1
                while summary := self._batches.get_summary(
                    image_id := format_supplement_id(header.image_id, number)
                ):
                    summaries[image_id], number = summary, number + 1
            self._sequences, self._summaries = self._batches.sequences, summaries
        return self._summaries

    def _select_images(self) -> list[BatchHeader]:
        """Return the newest images, and the newest science image if none of its detectors was subtracted."""
        for limit in _HEADER_LIMITS:
            headers = self._batches.list_headers(None, None, limit)
            images = [header for header in headers if not is_supplement_id(header.image_id)]
            images.sort(key=_get_order_time, reverse=True)
            # No batch beyond `limit` is newer than these.
            newest = [header for header in images if _get_order_time(header) >= headers[-1].readout_time]
            if len(headers) < limit or (len(newest) >= RECENT_IMAGE_COUNT and _find_science_image(newest)):
                break
        selected, science = images[:RECENT_IMAGE_COUNT], _find_science_image(images)
        if (
            science
            and science not in selected
            and science.summary.outcome
            and science.summary.outcome.is_failure
        ):
            selected.append(science)
        return selected
