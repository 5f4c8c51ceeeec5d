"""The listed form of a batch header. It adds fields that the commit protocol neither sends nor compares."""

from msgspec.structs import replace

from polaris_relay.model.api import BatchInputs, BatchSummary
from polaris_relay.model.batch import CommittedBatch, DetectorStatus, TimeSource
from polaris_relay.model.batch_outcome import summarize_outcome
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.manifest import BatchManifest, Exposure
from polaris_relay.model.programs import PRIVATE_REFERENCE_ID
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.protocol.publication_messages import BatchHeader


def get_batch_inputs(manifest: BatchManifest) -> BatchInputs:
    """The reference and the pipeline are None if nothing was subtracted."""
    if any(entry.reference for entry in manifest.batch_entries):
        return BatchInputs(manifest.reference_id, manifest.pipeline_id, get_supplemented_id(manifest))
    return BatchInputs(parent_image_id=get_supplemented_id(manifest))


def create_listed_header(
    batch: CommittedBatch, commit_time: float | None, delivery: Delivery | None = None
) -> BatchHeader:
    manifest, content = batch.manifest, batch.decode_batch()
    processed = (
        item for item in content.results if item.status in (DetectorStatus.OK, DetectorStatus.TRUNCATED)
    )
    dated = (result for result in processed if result.time_source is not TimeSource.READOUT)
    summary = BatchSummary(
        batch.digest,
        content.alert_count,
        batch.processing_site,
        batch.publication_time,
        commit_time=commit_time,
        outcome=summarize_outcome(manifest, content),
        failover_reason=batch.failover_reason,
        exposure=manifest.exposure,
        midpoint_mjd_tai=next(filter(None, (result.midpoint_mjd_tai for result in dated)), None),
        inputs=get_batch_inputs(manifest),
        delivery=delivery,
        reference_exposure=manifest.reference_exposure or None,
    )
    return BatchHeader(manifest.sequence, manifest.object_id, manifest.exposure.readout_time, summary)


def get_exposure(listed_header: BatchHeader) -> Exposure:
    """Release 0.3.0, which had neither instruments nor programs, indexed only the readout time."""
    return listed_header.summary.exposure or Exposure(listed_header.readout_time)


def withhold_reference(summary: BatchSummary) -> BatchSummary:
    """Return the listed `summary` for a recipient who may not see the batch's reference."""
    if (inputs := summary.inputs) and inputs.reference_id:
        inputs = replace(inputs, reference_id=PRIVATE_REFERENCE_ID)
    return replace(summary, inputs=inputs, reference_exposure=None)


def replace_delivery(header: BatchHeader, delivery: Delivery) -> BatchHeader:
    return replace(header, summary=replace(header.summary, delivery=delivery))


def remove_listing_fields(header: BatchHeader) -> BatchHeader:
    """Return the header that `BatchHeader.from_batch` gives for the same batch."""
    listed = header.summary
    summary = BatchSummary(listed.digest, listed.alert_count, listed.processing_site, listed.publication_time)
    return replace(header, summary=summary)
