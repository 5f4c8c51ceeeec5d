"""The listed form of a batch header. It adds fields that the commit protocol neither sends nor compares."""

from msgspec.structs import replace

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import CommittedBatch, TimeSource
from polaris_relay.model.batch_outcome import summarize_outcome
from polaris_relay.model.publication_messages import BatchHeader


def create_listed_header(batch: CommittedBatch, commit_time: float | None) -> BatchHeader:
    header = BatchHeader.from_batch(batch)
    content = batch.decode_batch()
    dated = (result for result in content.results if result.time_source is not TimeSource.READOUT)
    summary = replace(
        header.summary,
        commit_time=commit_time,
        outcome=summarize_outcome(batch.manifest, content),
        failover_reason=batch.failover_reason,
        exposure=batch.manifest.exposure,
        midpoint_mjd_tai=next(filter(None, (result.midpoint_mjd_tai for result in dated)), None),
    )
    return replace(header, summary=summary)


def remove_listing_fields(header: BatchHeader) -> BatchHeader:
    """Return the header that `BatchHeader.from_batch` gives for the same batch."""
    listed = header.summary
    summary = BatchSummary(listed.digest, listed.alert_count, listed.processing_site, listed.publication_time)
    return replace(header, summary=summary)
