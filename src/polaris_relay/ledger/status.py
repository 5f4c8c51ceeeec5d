"""Answers operators' questions from the state of a LedgerCore."""

import itertools
import math
from collections.abc import Generator
from typing import NoReturn

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger import health_facts
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.submission import Submission, list_absent_names
from polaris_relay.ledger.listing_completeness import check_catalog_complete
from polaris_relay.ledger.summaries import (
    CustodySnapshot,
    get_copy_states,
    list_object_rows,
    select_newest,
)
from polaris_relay.model.api import (
    PIPELINE_NOT_INSTALLED,
    CopyState,
    Milestone,
    NodeStatus,
    ObjectStatus,
    ObjectSummary,
    SiteStatus,
    VerifyProblem,
    VerifyRequest,
    WithheldFile,
)
from polaris_relay.model.batch import Problem
from polaris_relay.model.batch_outcome import has_detectors, list_detector_problems
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, Exposure, Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.publication.waits import describe_partner
from polaris_relay.storage.catalog import CatalogRow
from polaris_relay.transport.routing import list_neighbors

_MAX_SUMMED_OBJECTS = 5000
_MAX_LISTED_LOSSES = 32
_MAX_LISTED_WAITS = 32


def has_reached(core: LedgerCore, key: ObjectKey, milestone: Milestone) -> bool:
    return core.milestones.has_reached(key, milestone)


def raise_unknown_object(core: LedgerCore, key: ObjectKey, *, requires_complete: bool) -> NoReturn:
    # A camera asks the source site about new IDs, and must not wait for a rebuild.
    if core.ingest is None or requires_complete:
        check_catalog_complete(core, str(key))
    raise NotFoundError(f"site {core.context.site} knows no {key.kind} {key.object_id!r}")


def get_object_status(
    core: LedgerCore, key: ObjectKey, now: float, *, requires_complete: bool = False
) -> ObjectStatus:
    contents = core.contents.get_contents(key)
    manifests = contents.manifests or core.manifests.list_manifests(key)
    submission = core.ingest.find_submission(key) if core.ingest else None
    if manifests:
        exposure = manifests[0].exposure
    elif submission is not None:
        exposure = submission.exposure
    else:
        raise_unknown_object(core, key, requires_complete=requires_complete)
    missing_names, abandoned_names = list_absent_names(contents, submission)
    unsealed_files = sorted(set(submission.files.values()) - contents.files) if submission else []
    provenances = contents.list_provenances() or ([submission.get_provenance()] if submission else [])
    reason: str | None = None
    if missing_names:
        reason = (
            f"partial: {len(missing_names)} declared files have not arrived, such as {missing_names[0]!r}"
        )
        if core.ingest and submission and core.ingest.is_waiting_for_space(key, now):
            reason = f"the disk is full, so the summit refuses uploads; {reason}"
        elif core.ingest and core.ingest.was_refused_for_space(key):
            reason = f"the summit refused uploads for lack of space, and has space for them now; {reason}"
        if core.ingest and (rival_count := core.ingest.count_rival_files(key, missing_names)):
            reason += f"; {rival_count} of them were uploaded for another submission"
    elif contents.is_contested:
        reason = "two cameras sent different bytes; the committed batch will decide between them"
    elif not contents.is_complete or unsealed_files:
        reason = "the manifest is not sealed yet"
    replaced = contents.replaced_sequences
    waits = (_explain_wait(core, item.sequence) for item in manifests if item.sequence not in replaced)
    reason = reason or next(filter(None, waits), None)
    if reason is None and contents.sequences and not core.inventories.is_saved(*contents.sequences):
        reason = "no two sites have both the first and the late files"
    if commit_wait := next(filter(None, (_explain_commit_wait(core, item) for item in manifests)), None):
        is_about_files = reason is not None and not reason.startswith("no batch yet")
        reason = f"{reason + '; ' if reason and is_about_files else ''}no batch yet; {commit_wait}"
    confirmed_time = core.context.site_clocks.get_confirmed_time(now)
    return ObjectStatus(
        confirmed_time=confirmed_time if math.isfinite(confirmed_time) else None,
        site=core.context.site,
        summary=_summarize_contents(core, key, exposure, contents, submission),
        milestones=core.milestones.list_milestones(contents.sequences if contents.is_complete else []),
        manifests=manifests,
        missing_files=missing_names,
        abandoned_files=abandoned_names,
        events=core.stages.list_events(key, exposure, now),
        waiting_reason=reason,
        detector_problems=_list_detector_problems(core, key),
        committed_sequence=core.batches.find_sequence(key.object_id)
        if key.kind is ObjectKind.IMAGE
        else None,
        supplement_ids=core.manifests.list_supplement_ids(key),
        unsealed_files=unsealed_files,
        unsealed_exposures=submission.list_file_exposures(unsealed_files) if submission else [],
        withheld_files=[
            WithheldFile(file.name, file.digest.hex(), reason)
            for file, reason in core.withheld.list_files(key).items()
        ],
        has_other_exposures=bool(contents.rivals),
        submission_id=provenances[0].submission_id if provenances else b"",
        rival_ids=[item.object_id for item in core.manifests.list_rival_keys(key)],
        rival_files=sorted(
            {entry.file.name for m in contents.rivals for entry in m.entries if entry.detector}
        ),
        unheld_files=sorted(
            file.name
            for sequence in contents.sequences
            for file in core.acquirer.list_missing_files(sequence)
        ),
        lost_files=sorted(file.name for file in core.ingest.find_abandonable_files(contents))
        if core.ingest
        else [],
    )


def list_objects(
    core: LedgerCore, kind: ObjectKind, since: float | None, until: float | None, limit: int
) -> list[ObjectSummary]:
    rows = list_object_rows(core.context.catalog, kind, since, until, limit)
    summaries = summarize_rows(core, core.milestones.take_snapshot(), rows)
    return select_newest(summaries + list_stalled_objects(core, kind, since, until), limit)


def summarize_rows(
    core: LedgerCore, snapshot: CustodySnapshot, rows: list[CatalogRow]
) -> list[ObjectSummary]:
    def summarize_row(row: CatalogRow) -> ObjectSummary:
        if snapshot.is_self_contained(row):
            return snapshot.summarize_row(row, core.batches.get_summary)
        contents = core.contents.get_contents(row.object_key)
        exposure = contents.manifests[0].exposure if contents.is_sealed else row.exposure
        addition = None
        if core.ingest and core.ingest.has_pending_additions(row.object_key):
            addition = core.ingest.find_submission(row.object_key)
        return _summarize_contents(core, row.object_key, exposure, contents, addition)

    return list(map(summarize_row, rows))


def list_stalled_objects(
    core: LedgerCore, kind: ObjectKind, since: float | None, until: float | None
) -> list[ObjectSummary]:
    """Return the unsealed objects whose upload has stalled. The catalog has no row for them."""
    summaries = []
    for submission in _list_stalled_submissions(core, kind):
        key, exposure = submission.object_key, submission.exposure
        if (since or 0) <= exposure.readout_time < (math.inf if until is None else until):
            summaries.append(
                _summarize_contents(core, key, exposure, core.contents.get_contents(key), submission)
            )
    return summaries


def get_site_status(core: LedgerCore, now: float) -> SiteStatus:
    """Return the status without link figures and node counters, which the driver adds."""
    inventory = core.inventories.get_inventory(core.context.site)
    backlog = inventory.manifests - inventory.receipts - inventory.unavailable - inventory.evicted
    backlog -= core.losses.find_discarded()
    recent_batches = core.recent_batches.get_summaries()
    visible_sites = [core.context.site, *core.inventories.reachable_sites]
    is_awaiting_reports = health_facts.is_awaiting_reports(core, now)
    unavailable = EMPTY_SEQUENCES if is_awaiting_reports else health_facts.find_unavailable_images(core)
    stalled = _list_stalled_submissions(core, ObjectKind.IMAGE)
    partial_ids = health_facts.list_image_ids(core, core.contents.incomplete, stalled)
    supplements = (core.context.sets.supplements & core.manifests.images) - core.images.superseded
    is_copying = health_facts.is_copying_batches(core, now)
    overdue = EMPTY_SEQUENCES if is_copying else core.overdue_images.find_overdue_images(now)
    overdue_submissions = [item for item in stalled if _is_submission_overdue(core, item, now)]
    return SiteStatus(
        site=core.context.site,
        wall_time=core.context.get_wall_time(),
        is_recovered=core.publisher.is_recovered,
        unrecovered_sites=core.publisher.unrecovered_sites,
        commit_waits=_list_commit_waits(core),
        active_ledger=core.context.replicas.get_active_ledger(core.context.site),
        unreachable_sites=[site for site in core.context.config.sites if site not in visible_sites],
        nodes=[
            _get_node_status(core, name)
            for name, node in core.context.config.nodes.items()
            if node.site == core.context.site
        ],
        links=[],
        image_count=len(core.manifests.images - core.images.superseded),
        held_count=len(
            ((inventory.receipts | core.context.sets.replaced) & core.manifests.images)
            - core.images.superseded
            - core.contents.incomplete
        ),
        evicted_count=len(inventory.evicted),
        misplaced_count=len(core.holdings.misplaced),
        backlog_count=len(backlog) + len(core.offers.find_unknown_manifests()),
        backlog_bytes=_estimate_bytes(core, backlog),
        batch_count=len(core.batches.sequences),
        unprocessed_count=len(core.images.without_local_batch),
        queued_count=len(core.images.without_local_batch) - len(core.images.open_images),
        credit_share=core.images.window_load,
        drain_time_s=core.images.estimate_drain_time_s(),
        publishing_site=next((summary.processing_site for summary in recent_batches.values()), None),
        pipeline_ids=list(inventory.pipeline_ids),
        active_pipeline_id=core.pipelines.get_active_pipeline()
        if core.context.role is SiteRole.SOURCE
        else None,
        partial_count=len(core.contents.incomplete) + len(stalled),
        partial_image_ids=partial_ids,
        overdue_count=len(overdue) + len(overdue_submissions),
        overdue_image_ids=health_facts.list_image_ids(core, overdue, overdue_submissions),
        is_awaiting_reports=is_awaiting_reports,
        unavailable_count=len(unavailable),
        postponed_count=len(unavailable and unavailable & core.acquirer.find_postponed()),
        at_risk_count=health_facts.count_unsaved_images(core, unavailable),
        space_shortage=_explain_space_shortage(core, partial_ids, now),
        oldest_needed_time=health_facts.find_oldest_needed_time(core),
        lacking_image_counts=_count_lacking_images(core),
        linked_sites=sorted(
            {
                site
                for name, link in core.context.config.links.items()
                if name in core.context.view.live_links
                for site in link.sites
            }
        ),
        is_full=inventory.is_full,
        lost_files=_list_lost_files(core),
        manifest_merge_ages_s={site: now - time for site, time in core.ingest.merge_times.items()}
        if core.ingest
        else {},
        outage_log_start_time=core.outages.first_time,
        supplement_count=len(supplements),
        held_supplement_count=len(supplements & inventory.receipts),
        withheld_count=len(core.withheld),
        withheld_reasons=core.withheld.count_newest_reasons(),
        second_copy_count=_count_second_copies(core, inventory.duplicated),
        object_store_count=len((core.bucket.stored & core.manifests.images) - core.images.superseded)
        if core.context.config.sites[core.context.site].object_store
        else None,
        object_store_error=core.bucket.error,
        single_host_count=len(core.second_copies.unprotected),
        second_copies_lacking_space=len(core.second_copies.lacking_space),
        missing_second_copy_count=len(core.second_copies.missing) if core.holdings.has_all_relays else 0,
        has_live_gateway=core.deliveries.has_live_gateway,
        recent_batches=recent_batches,
        unlisted_instrument_count=core.recent_batches.unlisted_instrument_count,
    )


def select_for_verification(core: LedgerCore, request: VerifyRequest) -> SequenceSet:
    """Manifests that only other ledgers hold are included, because each is a gap at this site."""
    if request.image_id is not None:
        key = ObjectKey(ObjectKind.IMAGE, request.image_id)
        sequences = core.manifests.list_sequences(key) + core.manifests.list_parent_sequences(key)
        sequences += core.contents.get_contents(key).sequences
        if not sequences and not (core.ingest and core.ingest.find_submission(key)):
            raise_unknown_object(core, key, requires_complete=True)
        return SequenceSet.from_numbers(sequences)
    if request.since is None:
        return core.manifests.sequences | core.offers.find_unknown_manifests()
    rows = (
        row
        for kind in ObjectKind
        for row in core.context.catalog.list_objects(kind, request.since, None, None)
    )
    return SequenceSet.from_numbers(row.sequence for row in rows) | core.offers.find_unknown_manifests()


def list_partial_images(
    core: LedgerCore, request: VerifyRequest
) -> Generator[None, None, list[VerifyProblem]]:
    """Name the missing files of the images that `request` selects, except those whose upload is running.

    It yields after each image, because their number has no limit.
    """
    keys = [] if request.image_id is None else [ObjectKey(ObjectKind.IMAGE, request.image_id)]
    if request.image_id is None:
        manifests = filter(None, map(core.manifests.get_manifest, core.contents.incomplete))
        submissions = _list_stalled_submissions(core, ObjectKind.IMAGE)
        for image in itertools.chain[Manifest | Submission](manifests, submissions):
            if image.exposure.readout_time >= (request.since or 0):
                keys.append(image.object_key)
            yield
    problems = []
    for key in keys:
        submission = core.ingest.find_submission(key) if core.ingest else None
        if missing_names := list_absent_names(core.contents.get_contents(key), submission)[0]:
            problems.append(VerifyProblem(str(key), "partial", missing_names))
        yield
    return problems


def _list_stalled_submissions(core: LedgerCore, kind: ObjectKind) -> list[Submission]:
    submissions = core.ingest.list_stalled_submissions() if core.ingest else []
    return [submission for submission in submissions if submission.object_key.kind is kind]


def _is_submission_overdue(core: LedgerCore, submission: Submission, now: float) -> bool:
    key, exposure = submission.object_key, submission.exposure
    return (
        exposure.is_science
        and any(item.detector for item in submission.assignments.values())
        and core.context.timeline.estimate_age(key, exposure, now)
        > core.context.config.get_deadline_s(exposure.instrument)
        and core.batches.find_sequence(key.object_id) is None
    )


def _explain_space_shortage(core: LedgerCore, image_ids: list[str], now: float) -> str | None:
    keys = (ObjectKey(ObjectKind.IMAGE, image_id) for image_id in image_ids)
    refused_ids = [
        key.object_id for key in keys if core.ingest and core.ingest.is_waiting_for_space(key, now)
    ]
    refusals = f"it refuses the uploads of {', '.join(refused_ids)}" if refused_ids else None
    return "; ".join(filter(None, [refusals, health_facts.find_space_shortage(core)])) or None


def _count_second_copies(core: LedgerCore, duplicated: SequenceSet) -> int:
    """A manifest without files is in `duplicated` at every site."""
    images = (duplicated & core.manifests.images) - core.images.superseded
    return len(images - core.holdings.find_without_files())


def _count_lacking_images(core: LedgerCore) -> dict[str, int]:
    images = core.manifests.images - core.images.superseded - core.context.sets.replaced
    inventories = {site: core.inventories.get_inventory(site) for site in core.context.config.sites}
    return {
        site: len(images - inventory.receipts - inventory.unavailable - inventory.evicted)
        for site, inventory in inventories.items()
        if inventory.manifests or site in (core.context.site, *core.inventories.reachable_sites)
    }


def _list_detector_problems(core: LedgerCore, key: ObjectKey) -> dict[str, list[Problem]]:
    sequence = core.batches.find_sequence(key.object_id) if key.kind is ObjectKind.IMAGE else None
    if sequence is None or (committed := core.batches.get_batch(sequence)) is None:
        return {}
    problems_by_detector = list_detector_problems(committed.manifest, committed.decode_batch())
    return {detector: problems for detector, problems in problems_by_detector.items() if problems}


def _estimate_bytes(core: LedgerCore, sequences: SequenceSet) -> int:
    """Extrapolate from the newest objects above _MAX_SUMMED_OBJECTS, because the query delays commits."""
    if len(sequences) <= _MAX_SUMMED_OBJECTS:
        return core.context.catalog.sum_bytes(sequences)
    newest = SequenceSet.from_numbers(itertools.islice(reversed(sequences), _MAX_SUMMED_OBJECTS))
    return core.context.catalog.sum_bytes(newest) * len(sequences) // _MAX_SUMMED_OBJECTS


def _list_lost_names(core: LedgerCore, sequence: SequenceNumber) -> list[str]:
    manifest = core.manifests.get_manifest(sequence)
    return [entry.file.name for entry in core.holdings.list_missing_entries(manifest)] if manifest else []


def _list_lost_files(core: LedgerCore) -> dict[str, list[str]]:
    sequences = itertools.islice(reversed(core.losses.find_lost()), _MAX_LISTED_LOSSES)
    return {
        str(manifest.object_key): names
        for manifest in filter(None, map(core.manifests.get_manifest, sequences))
        if (names := _list_lost_names(core, manifest.sequence))
    }


def _get_node_status(core: LedgerCore, name: str) -> NodeStatus:
    status = NodeStatus(
        name, core.context.config.nodes[name].role, is_up=name in core.context.view.live_peers
    )
    if name == core.context.replicas.node_name:
        status.is_up, status.counters = True, {**core.publisher.counters, **core.deliveries.counters}
        if core.context.replicas.is_abstaining:
            status.storage_error = "cannot write credentials/membership/, so it does not vote"
    elif status.is_up and not core.deliveries.is_writable_by_gateway.get(name, True):
        status.storage_error = "cannot store batches"
    elif status.role is NodeRole.RELAY:
        status.object_count = health_facts.count_relay_objects(core, name)
        if report := core.holdings.reports.get(name):
            status.free_bytes, status.capacity_bytes = report.free_bytes, report.capacity_bytes
            status.storage_error = report.faults[-1].cause if report.faults else None
            absent_ids = _list_required_pipelines(core) - set(report.pipeline_ids)
            status.pipeline_errors = dict.fromkeys(sorted(absent_ids), PIPELINE_NOT_INSTALLED)
    return status


def _list_required_pipelines(core: LedgerCore) -> set[str]:
    """Return the pipelines that new images are pinned to, if this site processes images."""
    config = core.context.config
    if core.context.site not in config.processing_sites:
        return set()
    return set(map(core.pipelines.get_active_pipeline, [None, *config.instruments]))


def _summarize_contents(
    core: LedgerCore,
    key: ObjectKey,
    exposure: Exposure,
    contents: ObjectContents,
    submission: Submission | None,
) -> ObjectSummary:
    """No site holds an object that lacks a declared file, whatever receipts its manifests have."""
    missing_names, abandoned_names = list_absent_names(contents, submission)
    sequences = contents.sequences if contents.is_complete else []
    total_bytes = sum(entry.file.size for entry in contents.entries.values())
    summary = _summarize_object(core, key, exposure, sequences, total_bytes)
    summary.partial, summary.missing_file_count = bool(missing_names or abandoned_names), len(missing_names)
    if missing_names and contents.sequences:
        copies = get_copy_states(core.milestones.get_site_copies(), contents.sequences)
        summary.partial_copies = [site for site, state in copies.items() if state is CopyState.HELD]
        summary.copies |= {site: state for site, state in copies.items() if state is CopyState.EVICTED}
    assignments = submission.assignments.values() if submission else ()
    summary.has_detectors = any(map(has_detectors, contents.manifests)) or any(
        a.detector for a in assignments
    )
    if core.ingest:
        provenance = contents.provenance or (submission.provenance if submission else None)
        lacks_first_files = provenance is not None and provenance.adds_files and not contents.has_batch
        summary.has_pending_additions = lacks_first_files or core.ingest.has_pending_additions(key)
    return summary


def _summarize_object(
    core: LedgerCore, key: ObjectKey, exposure: Exposure, sequences: list[SequenceNumber], total_bytes: int
) -> ObjectSummary:
    parents = core.manifests.list_parent_sequences(key)
    sequences = sequences + [sequence for sequence in parents if sequence not in core.context.sets.defeated]
    return ObjectSummary(
        object_key=key,
        exposure=exposure,
        total_bytes=total_bytes,
        copies=get_copy_states(core.milestones.get_site_copies(), sequences),
        saved=Milestone.SAVED in core.milestones.list_milestones(sequences),
        batch=core.batches.get_summary(key.object_id) if key.kind is ObjectKind.IMAGE else None,
        retired=key.kind is ObjectKind.REFERENCE
        and len(sequences) > 1
        and core.references.is_retired(key.object_id),
    )


def _explain_wait(core: LedgerCore, sequence: SequenceNumber) -> str | None:
    inventory = core.inventories.get_inventory(core.context.site)
    acquisition = core.acquirer.acquisitions.get(sequence)
    if acquisition and (failure := core.holdings.find_fault(acquisition.manifest.object_key)):
        return f"storage error at {failure[0]}: {failure[1].cause}; repair its disk"
    if sequence in core.losses.find_lost():
        names = ", ".join(_list_lost_names(core, sequence)[:10]) or "a file"
        return f"no site has an intact copy of {names}: ingest it again, or abandon it by name"
    if acquisition and (missing_files := core.acquirer.list_missing_files(sequence)):
        progress = f"{len(missing_files)} of {len(acquisition.manifest.entries)} files are missing"
        if shortage := health_facts.explain_space_shortage(core, acquisition):
            return f"{progress}, and the disk is full: {shortage}"
        if inventory.is_full:
            return f"{progress}, and the disk is full"
        if not list_neighbors(core.context.config, core.context.view.live_links, core.context.site):
            return f"{progress}, and no link is up"
        source = acquisition.source or "upstream"
        return f"{progress}, queued as {acquisition.urgency.name.lower()} from {source}"
    if sequence in inventory.unavailable and sequence in core.holdings.awaiting_object_store:
        return "it is in the object store, which is not answering"
    if sequence in inventory.unavailable:
        return "a relay that holds some of its files is not answering"
    if sequence in inventory.evicted:
        return "evicted; it is fetched again when space returns"
    if sequence in core.pushed.awaited and sequence not in inventory.receipts:
        return "its files are on their way"
    if sequence not in inventory.receipts:
        return "queued behind older or more urgent objects"
    if not core.inventories.is_saved(sequence):
        has_link = bool(list_neighbors(core.context.config, core.context.view.live_links, core.context.site))
        return f"no second site has confirmed a copy{'' if has_link else ', and no link is up'}"
    if core.milestones.is_unconfirmed(sequence):
        return "this ledger is fetching manifests, which may declare more files of the image"
    if sequence not in core.images.without_local_batch:
        return None
    if reason := core.pins.explain_wait(sequence):
        return f"no batch yet; {reason}"
    if not isinstance(manifest := core.manifests.get_manifest(sequence), BatchManifest):
        return "no batch yet"
    partner = describe_partner(core.context.config, manifest.partner)
    return f"no batch yet; {partner}; it waits for processing, or for the votes"


def _explain_commit_wait(core: LedgerCore, manifest: Manifest) -> str | None:
    if not isinstance(manifest, BatchManifest) or manifest.sequence not in core.images.without_known_batch:
        return None
    reason = core.publisher.explain_quorum_wait(manifest)
    return reason and f"{describe_partner(core.context.config, manifest.partner)}; {reason}"


def _list_commit_waits(core: LedgerCore) -> dict[str, str]:
    if core.publisher.can_all_quorums_vote:
        return {}
    sequences = itertools.islice(reversed(core.images.without_known_batch), _MAX_LISTED_WAITS)
    manifests = filter(None, map(core.manifests.get_manifest, sequences))
    manifests = filter(lambda item: item.exposure.is_science and has_detectors(item), manifests)
    return {item.object_id: reason for item in manifests if (reason := _explain_commit_wait(core, item))}
