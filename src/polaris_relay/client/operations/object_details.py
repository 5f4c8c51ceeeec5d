"""Everything that the ledgers know about one image or reference, for `polaris status` and the dashboard."""

import contextlib

import msgspec

from polaris_relay.client.operations.listing import merge_summaries
from polaris_relay.client.operator import AsyncOperatorClient, list_unreachable_sites, select_replies
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.notes import describe_outcome
from polaris_relay.health.publishing import describe_failover
from polaris_relay.health.timeliness import AlertState, ImageHealth, evaluate_images
from polaris_relay.model.api import ObjectStatus, ObjectSummary, Stage, StageEvent
from polaris_relay.model.batch import DetectorStatus, Problem
from polaris_relay.model.batch_outcome import get_status_label
from polaris_relay.model.deliveries import UNDELIVERED
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.repairs import find_withdrawal
from polaris_relay.model.rival_ids import get_supplemented_id
from polaris_relay.model.supplements import RETRIED_STATUSES
from polaris_relay.model.times import format_time


class DetectorProblemRow(msgspec.Struct):
    detector: str
    extension: str | None
    status: str
    reason: str


class StageRow(msgspec.Struct):
    age_s: float
    site: str
    stage: Stage
    duration_s: float | None
    """Time since the site's previous stage."""


class ObjectDetails(msgspec.Struct, kw_only=True):
    summary: ObjectSummary
    properties: dict[str, object]
    alert_state: AlertState | None
    """None for a reference."""
    batch_description: str | None
    waiting_reasons: dict[str, str | None]
    """By site, for the sites that answered."""
    detector_problems: list[DetectorProblemRow]
    events: dict[str, list[StageEvent]]
    stages: list[StageRow]
    """The `events` of all sites, in order of time."""
    unreachable_sites: dict[str, str]


async def fetch_object_details(
    client: AsyncOperatorClient, key: ObjectKey, wall_time: float
) -> ObjectDetails:
    """Raises NotFoundError if no site knows `key`, and RetryableError if only a silent one may."""
    config = client.config
    results = await client.query_sites(lambda site: client.get_object_status(site, key))
    statuses, unreachable_sites = select_replies(results), list_unreachable_sites(results)
    summaries = {site: status.summary for site, status in statuses.items()}
    summary = merge_summaries(summaries, list(config.sites), unreachable_sites)
    waiting_reasons = {
        site: statuses[site].waiting_reason if site in statuses else "the manifest has not arrived"
        for site in config.sites
        if site not in unreachable_sites
    }
    image, repaired_names, withdrawal_properties = None, {}, {}
    if key.kind is ObjectKind.IMAGE:
        supplements = await _fetch_supplements(client, statuses)
        image, *_ = evaluate_images(config, [summary, *supplements], wall_time)
        withdrawal_properties = await _describe_withdrawals(client, summary, statuses, supplements)
        repaired_names = _find_repaired_detectors(statuses, supplements)
        if summary.batch is None:
            pipeline_ids = {
                manifest.pipeline_id
                for status in statuses.values()
                for manifest in status.manifests
                if isinstance(manifest, BatchManifest)
            }
            waiting_reasons |= await _explain_broken_pipelines(client, pipeline_ids)
    problems = max((status.detector_problems for status in statuses.values()), key=len)
    return ObjectDetails(
        summary=summary,
        properties=_collect_properties(config, summary, statuses) | withdrawal_properties,
        alert_state=image.state if image else None,
        batch_description=_describe_batch(config, image) if image else None,
        waiting_reasons=waiting_reasons,
        detector_problems=[
            _describe_problem(detector, problem, image, repaired_names.get(detector))
            for detector, detector_problems in problems.items()
            for problem in detector_problems
        ],
        events={site: status.events for site, status in statuses.items()},
        stages=_list_stages(statuses),
        unreachable_sites=unreachable_sites,
    )


async def _describe_withdrawals(
    client: AsyncOperatorClient,
    summary: ObjectSummary,
    statuses: dict[str, ObjectStatus],
    supplements: list[ObjectSummary],
) -> dict[str, object]:
    """Return the properties of an image that is withdrawn, or that withdraws others."""
    manifests = (manifest for status in statuses.values() for manifest in status.manifests)
    if parent_id := next(filter(None, map(get_supplemented_id, manifests)), None):
        parent_key = ObjectKey(ObjectKind.IMAGE, parent_id)
        results = await client.query_sites(lambda site: client.get_object_status(site, parent_key), statuses)
        supplements = await _fetch_supplements(client, select_replies(results))
    outcomes = {item.object_key.object_id: item.batch.outcome for item in supplements if item.batch}
    properties: dict[str, object] = {}
    if summary.batch and summary.batch.outcome and (withdrawal := summary.batch.outcome.withdrawal):
        properties |= {
            "withdrawn_image_ids": list(withdrawal.image_ids),
            "withdrawal_reason": withdrawal.reason,
        }
    if found := find_withdrawal(summary.object_key.object_id, outcomes.get):
        properties |= {"withdrawn_by": found[0], "withdrawn_because": found[1].reason}
    return properties


def _find_repaired_detectors(
    statuses: dict[str, ObjectStatus], supplements: list[ObjectSummary]
) -> dict[str, str]:
    """Return the supplementary image with the alerts of each detector. A missing one has its file's name."""
    outcomes = {item.object_key.object_id: item.batch.outcome for item in supplements if item.batch}
    supplement_ids = {
        name: image_id
        for image_id, outcome in outcomes.items()
        if outcome and not find_withdrawal(image_id, outcomes.get)
        for name in outcome.completed_files
    }
    entries = (entry for status in statuses.values() for item in status.manifests for entry in item.entries)
    return supplement_ids | {
        entry.detector: supplement_ids[entry.file.name]
        for entry in entries
        if entry.detector and entry.file.name in supplement_ids
    }


def _describe_problem(
    detector: str, problem: Problem, image: ImageHealth | None, supplement_id: str | None
) -> DetectorProblemRow:
    is_whole_file = problem.status in RETRIED_STATUSES or (
        problem.status is DetectorStatus.MISSING and not problem.extension
    )
    if (supplement_id and is_whole_file) or (image and problem.status in image.repaired_statuses):
        reason = f"{problem.reason}; its alerts are in {supplement_id or 'a supplementary image'}"
        return DetectorProblemRow(detector, problem.extension, "repaired", reason)
    return DetectorProblemRow(detector, problem.extension, get_status_label(problem.status), problem.reason)


async def _explain_broken_pipelines(
    client: AsyncOperatorClient, pipeline_ids: set[str | None]
) -> dict[str, str]:
    """Return a waiting reason for each processing site at which a relay cannot run one of `pipeline_ids`."""
    results = await client.query_sites(client.get_site_status, client.config.processing_sites)
    return {
        site: f"no batch yet; {node.name} cannot run {pipeline_id}: {error}"
        for site, status in results.items()
        if not isinstance(status, PolarisError)
        for node in status.nodes
        for pipeline_id, error in node.pipeline_errors.items()
        if pipeline_id in pipeline_ids
    }


async def _fetch_supplements(
    client: AsyncOperatorClient, statuses: dict[str, ObjectStatus]
) -> list[ObjectSummary]:
    """Return the supplementary images, as a processing site that knows the most of them sees them."""
    site = max(
        statuses,
        key=lambda site: (len(statuses[site].supplement_ids), site in client.config.processing_sites),
    )
    summaries = []
    with contextlib.suppress(PolarisError):
        for image_id in statuses[site].supplement_ids:
            summaries.append(
                (await client.get_object_status(site, ObjectKey(ObjectKind.IMAGE, image_id))).summary
            )
    return summaries


def _collect_properties(
    config: ClusterConfig, summary: ObjectSummary, statuses: dict[str, ObjectStatus]
) -> dict[str, object]:
    manifests = [manifest for status in statuses.values() for manifest in status.manifests]
    # Only a ledger that has the batch knows whether the proposer has kept the summit's prediction.
    committed = [
        m for status in statuses.values() for m in status.manifests if m.sequence == status.committed_sequence
    ]
    first_manifest = next(
        (manifest for manifest in committed + manifests if isinstance(manifest, BatchManifest)), None
    )
    # The summit is the first to learn that a missing file has arrived.
    newest = statuses.get(config.get_site(SiteRole.SOURCE)) or max(
        statuses.values(), key=lambda status: len(status.manifests)
    )
    sealed_names = {entry.file.name for manifest in manifests for entry in manifest.entries}
    unsealed_files = [file for file in newest.unsealed_files if file.name not in sealed_names]
    return {
        f"{summary.object_key.kind}_id": summary.object_key.object_id,
        "parent_image_id": first_manifest and get_supplemented_id(first_manifest),
        "supplement_ids": max((status.supplement_ids for status in statuses.values()), key=len),
        "readout_time": format_time(summary.exposure.readout_time),
        "instrument": summary.exposure.instrument,
        "program": summary.exposure.program,
        "field": summary.exposure.field,
        "band": summary.exposure.band,
        "file_count": len(
            {entry.file.name for manifest in manifests for entry in manifest.batch_entries}
            | {file.name for file in unsealed_files}
        ),
        "total_bytes": summary.total_bytes + sum(file.size for file in unsealed_files),
        "partial": newest.summary.partial,
        "missing_files": newest.missing_files,
        "abandoned_files": newest.abandoned_files,
        "rival_ids": max((status.rival_ids for status in statuses.values()), key=len),
        "rival_files": max((status.rival_files for status in statuses.values()), key=len),
        "withheld_files": [
            f"{file.name} ({file.reason})"
            for file in max(statuses.values(), key=lambda status: len(status.manifests)).withheld_files
        ],
        "pinned_reference_id": first_manifest and first_manifest.reference_id,
        "pipeline_id": first_manifest and first_manifest.pipeline_id,
        "saved": summary.saved,
    } | ({"retired": summary.retired} if summary.object_key.kind is ObjectKind.REFERENCE else {})


def _describe_batch(config: ClusterConfig, image: ImageHealth) -> str:
    if (batch := image.summary.batch) is None:
        return f"not published yet, {image.elapsed_s:.0f} s after readout"
    commit_s = batch.availability_time - image.summary.exposure.readout_time
    parts = [
        f"{batch.alert_count:,} alerts, published by {batch.processing_site} {commit_s:.2f} s after readout"
    ]
    if batch.failover_reason:
        parts[0] += f" because {describe_failover(batch.failover_reason, config.get_site(SiteRole.PRIMARY))}"
    if image.is_available:
        parts.append(f"at a gateway after {image.elapsed_s:.2f} s")
    else:
        parts.append(
            "not delivered by any gateway" if batch.delivery == UNDELIVERED else "delivery time unknown"
        )
    if description := describe_outcome(batch.outcome, image.repaired_statuses):
        parts.append(description)
    return ", ".join([*parts, f"digest {batch.digest[:16]}"])


def _list_stages(statuses: dict[str, ObjectStatus]) -> list[StageRow]:
    rows = []
    for site, status in statuses.items():
        for previous, event in zip([None, *status.events], status.events, strict=False):
            rows.append(
                StageRow(event.age_s, site, event.stage, event.age_s - previous.age_s if previous else None)
            )
    return sorted(rows, key=lambda row: row.age_s)
