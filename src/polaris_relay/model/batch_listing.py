"""The listed form of a batch header. It adds fields that the commit protocol neither sends nor compares."""

from msgspec.structs import replace

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.batch_outcome import summarize_outcome
from polaris_relay.model.publication_messages import BatchHeader


def create_listed_header(batch: CommittedBatch, commit_time: float | None) -> BatchHeader:
    header = BatchHeader.from_batch(batch)
    summary = replace(header.summary, commit_time=commit_time, outcome=summarize_outcome(batch))
    return replace(header, summary=replace(summary, failover_reason=batch.failover_reason))


def remove_listing_fields(header: BatchHeader) -> BatchHeader:
    """Return the header that `BatchHeader.from_batch` gives for the same batch."""
    summary = replace(header.summary, commit_time=None, outcome=None, failover_reason=None)
    return replace(header, summary=summary)
