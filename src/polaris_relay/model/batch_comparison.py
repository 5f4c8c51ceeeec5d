"""Detects the violation of "one batch for each image" from the summaries of several holders."""

from collections.abc import Collection, Mapping

from polaris_relay.model.api import BatchSummary


def _are_equal(summaries: Collection[BatchSummary]) -> bool:
    """Release 0.4.0 indexed no inputs, and the other listed fields vary by release or by node."""
    versions = {(item.digest, item.processing_site, item.publication_time) for item in summaries}
    return len(versions) == 1 and len({item.inputs for item in summaries} - {None}) <= 1


def find_differing_batches(
    batches_by_holder: Mapping[str, Mapping[str, BatchSummary]],
) -> dict[str, list[str]]:
    """Return the holders of each image ID for which two of them have different batches."""
    copies_by_image: dict[str, dict[str, BatchSummary]] = {}
    for holder, batches in batches_by_holder.items():
        for image_id, summary in batches.items():
            copies_by_image.setdefault(image_id, {})[holder] = summary
    return {
        image_id: list(copies)
        for image_id, copies in copies_by_image.items()
        if not _are_equal(copies.values())
    }
