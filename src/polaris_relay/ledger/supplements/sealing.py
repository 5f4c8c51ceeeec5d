"""Seals supplementary images: automatically for late or recovered files, and on request for any others.

The alerts that an image is owed are those of its stored science files, minus those that a committed batch
covers. How a file arrived makes no difference.

Invariant: a manifest of supplementary image n covers only what the committed batches of the parent and of
supplementary images 1 to n-1 lack. Its ID follows from n, and has a write-once register like any image ID.
Whichever ledger's manifest is committed, no detector's alerts are published twice, unless the same image
withdraws the earlier ones (see `chain`).
"""

import contextlib
import itertools
import logging
from collections.abc import Collection, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents
from polaris_relay.ledger.ingest.pairing import add_detector_card, has_lone_image, is_ignored, pair_entries
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.migration import infer_detectors
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.ledger.references.selection import (
    ReferenceIndex,
)
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.ledger.supplements.chain import SupplementChain
from polaris_relay.ledger.supplements.comparisons import FilePair, VersionComparer
from polaris_relay.ledger.supplements.coverage import Coverage
from polaris_relay.ledger.supplements.exposures import check_reference_labels
from polaris_relay.ledger.supplements.rivals import (
    convert_to_image,
    create_rival_manifest,
)
from polaris_relay.ledger.supplements.siblings import Siblings, find_siblings
from polaris_relay.ledger.supplements.slots import SlotCoverage, SupplementPlan, pair_named_files
from polaris_relay.ledger.supplements.terms import apply_file_terms, select_releasable_files
from polaris_relay.ledger.supplements.withholding import (
    MergedRulings,
    correct_sealed_entries,
    find_reason,
    list_withheld_files,
)
from polaris_relay.model.batch import CommittedBatch, DetectorStatus
from polaris_relay.model.errors import ConflictError, NotFoundError, PolarisError, RetryableError
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind, validate_identifier
from polaris_relay.model.manifest import (
    FileEntry,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    ReferenceManifest,
    ReferenceSelection,
    Rulings,
    SupplementaryManifest,
    get_parent_id,
    get_withdrawal,
)
from polaris_relay.model.rival_ids import format_rival_id, get_supplemented_id, is_rival_id
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.supplements import (
    ReprocessReply,
    ReprocessRequest,
    ReprocessState,
    WithdrawalRequest,
    WithheldAction,
    format_supplement_id,
)
from polaris_relay.model.withdrawals import Withdrawal, validate_reason
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.storage.batch_store import BatchStore

logger = logging.getLogger(__name__)

_SCAN_INTERVAL_S = 0.5
_MANIFESTS_PER_SCAN = 8
_SUMMARIES_PER_SCAN = 128
_PRIMARY_DELAY_S = 2.0
"""The standby site seals first, so that two sites rarely seal the same supplementary image."""


def _pair_with_parent(
    parent: ImageManifest,
    coverage: Coverage,
    entries: Sequence[FileEntry],
    reference: ReferenceManifest | None,
) -> tuple[FileEntry, ...]:
    """Pair `entries` as files of `parent`. Taken alone, they could have other detector names."""
    is_lone_image = has_lone_image([*coverage.attempted.values(), *entries], parent.missing_files)
    published = coverage.list_published_entries()
    return pair_entries(entries, reference, is_lone_image=is_lone_image, published=published)


def _name_unpaired_entry(entry: FileEntry, request: ReprocessRequest) -> FileEntry:
    """A client names a file without the card by its file name."""
    keyword, value = request.detector_keyword, request.detectors.get(entry.file.name, entry.file.name)
    is_renamed = entry.reference is None and value != entry.file.name
    return add_detector_card(entry, keyword, value) if keyword and is_renamed else entry


def _select_planned_exposure(chain: SupplementChain, plan: SupplementPlan) -> SupplementChain:
    if plan.reused_origin is not None and plan.released_key is None:
        return chain.select_new_exposure(plan.reused_origin)
    return chain.select_exposure(plan.released_key)


def _create_withdrawn_error(chain: SupplementChain) -> ConflictError:
    image_id = chain.exposure_id
    return ConflictError(
        f"image {image_id} is withdrawn by {chain.withdrawing_images[image_id].object_id}: to "
        "publish new alerts, use `polaris reprocess --supersede`"
    )


def _describe_creation(manifest: SupplementaryManifest) -> ReprocessReply:
    detectors = sorted(entry.detector for entry in manifest.parent_entries if entry.detector)
    return ReprocessReply(ReprocessState.CREATED, manifest.object_id, detectors, get_withdrawal(manifest))


def _check_science(parent: ImageManifest) -> None:
    if not parent.exposure.is_science:
        frame_type = "a calibration frame" if parent.exposure.is_calibration else "archive-only"
        raise ConflictError(f"image {parent.object_id} is {frame_type}, which yields no alerts")


def _may_have_batch(rival: ObjectContents, winner: ImageManifest) -> bool:
    """Whether release 0.5.0 may have committed `rival` with another partner than that of `winner`.

    A manifest with `incarnations` is from a later summit, whose vote log has permitted only one of the two.
    """
    images = [manifest for manifest in rival.manifests if isinstance(manifest, ImageManifest)]
    if winner.incarnations or all(manifest.incarnations for manifest in images):
        return False
    partners = {manifest.partner for manifest in images}
    return winner.partner is None or not partners <= {None, winner.partner}


class SupplementSealer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        references: ReferenceIndex,
        pipelines: PipelineSelector,
        contents: ContentsIndex,
        batches: BatchStore,
        knowledge: ReferenceKnowledge,
        sequences: SequenceAllocator,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._references = references
        self._pipelines = pipelines
        self._contents = contents
        self._batches = batches
        self._knowledge = knowledge
        self._sequences = sequences
        self._scan_time = 0.0
        self._unscanned = EMPTY_SEQUENCES
        self._due_times: dict[SequenceNumber, float] = {}
        self._with_failures = EMPTY_SEQUENCES
        """Unexamined manifests whose batch has a failed detector."""
        self._lost_files: dict[SequenceNumber, list[FileKey]] = {}
        """Manifests that are examined again when one of these files is stored, in the order of polling."""
        self.comparer = VersionComparer(context.outbox)
        self._awaited_pairs: dict[SequenceNumber, set[FilePair]] = {}
        """Manifests that are examined again when one of these comparisons has its result."""

    def handle_tick(self, now: float) -> None:
        """Examine the image manifests whose batch has a failure, or that have no batch of their own."""
        if now < self._scan_time or not self._context.replicas.is_active:
            return
        self._scan_time = get_next_period_time(now, _SCAN_INTERVAL_S)
        self._poll_lost_files()
        self.comparer.send_requests(self._holdings.reports, now)
        if self.comparer.take_progress():
            self._awaited_pairs = {
                sequence: pairs
                for sequence, pairs in self._awaited_pairs.items()
                if not self.comparer.has_any_result(pairs)
            }
        candidates = self._manifests.sequences - self._manifests.references - self._images.without_local_batch
        candidates -= self._context.sets.examined_for_owed_alerts
        self._find_failures(candidates & self._batches.decided)
        candidates -= self._batches.decided - self._with_failures
        candidates -= SequenceSet.from_numbers([*self._lost_files, *self._awaited_pairs])
        queue = self._unscanned & candidates or candidates
        sequences = list(itertools.islice(reversed(queue), _MANIFESTS_PER_SCAN))
        self._unscanned = queue - SequenceSet.from_numbers(sequences)
        delay_s = _PRIMARY_DELAY_S if self._context.role is SiteRole.PRIMARY else 0.0
        for sequence in sequences:
            if now >= self._due_times.setdefault(sequence, now + delay_s):
                del self._due_times[sequence]
                self._examine_manifest(sequence)

    def reprocess_image(self, image_id: str, request: ReprocessRequest) -> ReprocessReply:
        """Seal a supplementary image for the detectors of one exposure that have no alerts yet.

        A release applies to every exposure of the ID. So does a request that names only the first image.
        """
        parent_id = self._find_parent_id(image_id)
        if request.withheld_action:
            self._rule_on_withheld_files(parent_id, request)
        if request.withheld_action is WithheldAction.DISMISS:
            return ReprocessReply(ReprocessState.COMPLETE, parent_id)
        chain = self._load_chain(parent_id)
        if chain.is_pending:
            return ReprocessReply(ReprocessState.PENDING, chain.next_key.object_id)
        chain = chain.select_image(image_id)
        _check_science(chain.parent)
        has_all_exposures = request.withheld_action is not None or (
            image_id == parent_id and not (request.is_selected or request.reference_id)
        )
        reply = self._reprocess_chain(
            chain, request, has_all_exposures=has_all_exposures, has_siblings=not request.is_selected
        )
        is_continued = request.withheld_action or request.first_image_id
        if reply.state is ReprocessState.COMPLETE and chain.is_withdrawn and not is_continued:
            raise _create_withdrawn_error(chain)
        committed_ids = [item.object_id for item in chain.list_manifests_from(request.first_image_id)]
        return replace(reply, committed_ids=committed_ids)

    def withdraw_image(self, image_id: str, request: WithdrawalRequest) -> ReprocessReply:
        """Seal a supplementary image that withdraws or supersedes the image, unless a committed one does."""
        reason, chain = validate_reason(request.reason), self._load_chain(self._find_parent_id(image_id))
        if request.replacement is None and (manifest := chain.withdrawing_images.get(image_id)):
            chain = chain.select_image(image_id)
            current, siblings = chain.find_superseding_image(image_id), self._find_siblings(chain)
            others = (*siblings.excluded, *siblings.included)
            return ReprocessReply(
                ReprocessState.COMPLETE,
                manifest.object_id,
                withdrawal=get_withdrawal(manifest),
                superseding_id=current.object_id if current else None,
                sibling_ids=[item for other in others for item in other.list_standing_ids()],
            )
        if chain.is_pending:
            return ReprocessReply(ReprocessState.PENDING, chain.next_key.object_id)
        chain = chain.select_image(image_id)
        _check_science(parent := chain.parent)
        if chain.released_key is not None:
            # A release that is in progress may still owe the exposure further images.
            self._check_preconditions()
            if (coverage := self._seal_owed_slots(chain.select_exposure(None))) is None:
                return ReprocessReply(ReprocessState.PENDING, chain.next_key.object_id)
            self._check_comparisons(coverage)
        if request.replacement is not None:
            return self._supersede_exposure(chain, image_id, reason, request.replacement)
        image_ids = chain.plan_withdrawal(image_id, reason).image_ids
        if image_id == chain.list_standing_ids()[0]:
            siblings = self._find_siblings(chain)
            image_ids += tuple(item for other in siblings.included for item in other.list_standing_ids())
        manifest = self._create_manifest(chain, parent, withdrawal=Withdrawal(image_ids, reason))
        return _describe_creation(self._add_supplement(manifest))

    def _find_siblings(self, chain: SupplementChain) -> Siblings:
        return find_siblings(chain, self._context.config.get_deadline_s(chain.parent.exposure.instrument))

    def _supersede_exposure(
        self, chain: SupplementChain, image_id: str, reason: str, request: ReprocessRequest
    ) -> ReprocessReply:
        """Supersede the image, and in further requests its siblings. A selection names each by itself."""
        self._check_preconditions()
        included, excluded = self._find_siblings(chain)
        image_id = chain.exposure_id if request.is_selected else image_id
        planned = chain.plan_supersession(image_id, reason)
        is_whole = (
            planned.next_withdrawal == chain.plan_supersession(chain.exposure_id, reason).next_withdrawal
        )
        if request.is_selected or not is_whole:
            included, excluded = [], excluded + included
        reply, remaining = self._supersede_image(chain, image_id, reason, request), list(included)
        while reply.state is ReprocessState.COMPLETE and remaining:
            sibling = remaining.pop(0)
            sibling_reply = self._supersede_image(sibling, sibling.exposure_id, reason, request)
            reply = reply if sibling_reply.state is ReprocessState.COMPLETE else sibling_reply
        reference, pipeline_id = self._select_requested_inputs(planned, request, must_fit=True)
        sibling_ids = [
            item
            for other in excluded
            if not other.is_superseded_with(other.exposure_id, reference.object_id, pipeline_id)
            for item in other.list_standing_ids()
        ]
        return replace(reply, has_more=bool(remaining), sibling_ids=sibling_ids)

    def _supersede_image(
        self, chain: SupplementChain, image_id: str, reason: str, request: ReprocessRequest
    ) -> ReprocessReply:
        """A request with the inputs of the current superseding image publishes only what that one lacks."""
        planned = chain.plan_supersession(image_id, reason)
        reference, pipeline_id = self._select_requested_inputs(planned, request, must_fit=True)
        current = chain.find_superseding_image(image_id)
        if current and chain.is_superseded_with(image_id, reference.object_id, pipeline_id):
            if (withdrawn_id := chain.find_unreplaced_image()) is None:
                reply = self._reprocess_chain(chain, request)
                is_complete = reply.state is ReprocessState.COMPLETE
                return replace(
                    reply, image_id=current.object_id if is_complete else reply.image_id, has_more=False
                )
            planned = chain.plan_supersession(withdrawn_id, reason)
        reply = self._reprocess_chain(planned, request)
        if reply.state is ReprocessState.COMPLETE:
            raise ConflictError(f"image {image_id} has no stored science file to subtract again")
        return replace(reply, has_more=False)

    def _repeat_lost_withdrawal(self, manifest: Manifest) -> bool:
        """Seal the withdrawal of `manifest` again if another image has its ID. Return whether it waits."""
        committed = self._batches.find_sequence(manifest.object_id)
        if (withdrawal := get_withdrawal(manifest)) is None or committed in (None, manifest.sequence):
            return False
        assert isinstance(manifest, SupplementaryManifest)
        chain = self._load_chain(get_supplemented_id(manifest) or manifest.object_id)
        later = filter(None, map(get_withdrawal, chain.list_manifests_from(manifest.object_id)))
        if any(withdrawal.image_id in item.image_ids for item in later):
            return False
        is_named = manifest.reference_selection is ReferenceSelection.NAMED
        replacement = ReprocessRequest(manifest.reference_id if is_named else None, manifest.pipeline_id)
        request = WithdrawalRequest(withdrawal.reason, replacement if manifest.parent_entries else None)
        try:
            return self.withdraw_image(withdrawal.image_id, request).state is not ReprocessState.COMPLETE
        except (ConflictError, NotFoundError) as error:
            logger.error("dropped the queued %s: %s", manifest.object_key, error)
            return False

    def _find_parent_id(self, image_id: str) -> str:
        """One ledger cannot deny an image: it may lag, or have lost its catalog or disk."""
        if not (manifests := self._manifests.list_manifests(ObjectKey(ObjectKind.IMAGE, image_id))):
            raise RetryableError(f"this ledger has no manifest of image {image_id!r} yet")
        return get_supplemented_id(manifests[0]) or image_id

    def _reprocess_chain(
        self,
        chain: SupplementChain,
        request: ReprocessRequest,
        *,
        has_all_exposures: bool = False,
        has_siblings: bool = False,
    ) -> ReprocessReply:
        if (parent := chain.parent).exposure.key:
            return self._reprocess_slots(chain, request, has_all_exposures, has_siblings)
        if chain.is_withdrawn:
            raise _create_withdrawn_error(chain)
        coverage = Coverage(chain.batches, chain.superseded_ids)
        entries = [
            *coverage.attempted.values(),
            *self._list_late_entries(parent, coverage, request.detectors),
        ]
        dropped_files = self._contents.merge_manifests(parent.object_key, parent.sequence).dropped_files
        entries = [
            _name_unpaired_entry(entry, request)
            for entry in entries
            if coverage.lacks_alerts(entry) and entry.file not in dropped_files
        ]
        if not entries:
            return ReprocessReply(ReprocessState.COMPLETE, parent.object_id)
        self._check_preconditions()
        reference, pipeline_id = self._select_requested_inputs(chain, request, must_fit=request.is_selected)
        manifest = self._seal_files(chain, coverage, entries, reference, pipeline_id, request.reference_id)
        return _describe_creation(manifest)

    def _select_requested_inputs(
        self, chain: SupplementChain, request: ReprocessRequest, *, must_fit: bool
    ) -> tuple[ReferenceManifest, str]:
        """Without `must_fit`, the operator has named both the exposure and any reference."""
        parent = chain.parent
        pipeline_id = request.pipeline_id or self._pipelines.get_active_pipeline(
            parent.exposure.instrument, request.active_pipeline_id
        )
        if not (installed_ids := self._inventories.get_inventory(self._context.site).pipeline_ids):
            raise RetryableError(f"no relay of site {self._context.site} answers")
        if pipeline_id not in installed_ids:
            raise ConflictError(f"not every relay of site {self._context.site} has pipeline {pipeline_id!r}")
        if (reference := self._select_reference(parent, request.reference_id)) is None:
            raise NotFoundError(
                f"no reference matches field={parent.exposure.field!r} band={parent.exposure.band!r} "
                f"instrument={parent.exposure.instrument!r} of image {chain.exposure_id}: add one, or name "
                "one with `polaris reprocess --reference-id`"
            )
        if must_fit and request.reference_id:
            first_id = next((item.reference_id for item in chain.manifests), None)
            first = [item.exposure for item in self._references.list_manifests(first_id)] if first_id else []
            check_reference_labels(f"image {chain.exposure_id}", parent.exposure, reference, first)
        return reference, pipeline_id

    def pair_supplement(
        self, manifest: SupplementaryManifest, reference: ReferenceManifest
    ) -> tuple[FileEntry, ...]:
        """Pair the files of `manifest` with `reference`. Raises RetryableError without earlier batches."""
        if manifest.exposure.key:
            is_lone_image = [bool(entry.reference) for entry in manifest.parent_entries] == [True]
            return pair_named_files(manifest.parent_entries, reference, is_lone_image=is_lone_image)
        if (parent_id := get_supplemented_id(manifest)) is None:
            return _pair_with_parent(
                convert_to_image(manifest), Coverage([]), manifest.parent_entries, reference
            )
        chain = self._load_chain(parent_id, manifest.object_id)
        if chain.next_key != manifest.object_key:
            raise RetryableError(f"this ledger lacks the batch of {chain.next_key}")
        coverage = Coverage(
            chain.batches, chain._replace(next_withdrawal=get_withdrawal(manifest)).superseded_ids
        )
        return _pair_with_parent(chain.parent, coverage, manifest.parent_entries, reference)

    def _find_failures(self, decided: SequenceSet) -> None:
        """Read the summaries of the newest of `decided`, so that only a batch with failures is decoded."""
        self._with_failures &= decided
        for sequence in itertools.islice(reversed(decided - self._with_failures), _SUMMARIES_PER_SCAN):
            manifest = self._manifests.get_manifest(sequence)
            summary = self._batches.get_summary(manifest.object_id) if manifest else None
            losses = summary.outcome.losses if summary and summary.outcome else ()
            has_versions = manifest is not None and any(entry.archived_detector for entry in manifest.entries)
            if (
                summary is None
                or has_versions
                or (summary.outcome and summary.outcome.withdrawal)
                or any(loss.status is DetectorStatus.FAILED for loss in losses)
            ):
                self._with_failures = self._with_failures.with_number(sequence)
            else:
                self._mark_examined(sequence)

    def _poll_lost_files(self) -> None:
        for sequence in list(itertools.islice(self._lost_files, _MANIFESTS_PER_SCAN)):
            files = self._lost_files.pop(sequence)
            if not self._find_stored_files(files):
                self._lost_files[sequence] = files

    def _find_stored_files(self, files: Collection[FileKey]) -> set[FileKey]:
        keys = {file.object_key for file in files}
        manifests = (manifest for key in sorted(keys) for manifest in self._manifests.list_manifests(key))
        stored = {e.file for manifest in manifests for e in self._holdings.list_stored_entries(manifest)}
        return stored.intersection(files)

    def _mark_examined(self, sequence: SequenceNumber) -> None:
        sets = self._context.sets
        sets.examined_for_owed_alerts = sets.examined_for_owed_alerts.with_number(sequence)

    def _examine_manifest(self, sequence: SequenceNumber) -> None:
        """Mark the manifest as examined only when the committed batches cover all of its science files."""
        if (manifest := self._manifests.get_manifest(sequence)) is not None:
            with contextlib.suppress(RetryableError):
                if not self._repeat_lost_withdrawal(manifest):
                    self._publish_owed_files(sequence, get_supplemented_id(manifest) or manifest.object_id)

    def _publish_owed_files(self, sequence: SequenceNumber, image_id: str) -> None:
        """Seal a supplementary image if one is needed, or else record what `sequence` still waits for."""
        if self._batches.find_sequence(image_id) is None or (chain := self._load_chain(image_id)).is_pending:
            return
        self._check_preconditions()
        awaited_pairs: set[FilePair] = set()
        lost_files: Collection[FileKey] = ()
        if not (chain.parent.exposure.key or chain.is_withdrawn):
            coverage = Coverage(chain.batches, chain.superseded_ids)
            if self._seal_owed_files(chain, coverage):
                return
            lost_files = coverage.lost_files.values()
        if self._seal_rival_images(chain, awaited_pairs):
            return
        if chain.parent.exposure.key and chain.parent.exposure.is_science:
            if (slots := self._seal_owed_slots(chain)) is None:
                return
            awaited_pairs, lost_files = awaited_pairs | slots.awaited_pairs, slots.lost_files.values()
        primary = self._context.config.get_site(SiteRole.PRIMARY)
        # The standby site evicts files, so it compares only those that the primary site cannot be sent.
        if awaited_pairs and (
            self._context.site == primary or primary not in self._inventories.reachable_sites
        ):
            self.comparer.request_comparisons(sorted(awaited_pairs))
            self._awaited_pairs[sequence] = awaited_pairs
        elif lost_files:
            self._lost_files[sequence] = list(lost_files)
        else:
            self._mark_examined(sequence)

    def _reprocess_slots(
        self, chain: SupplementChain, request: ReprocessRequest, has_all_exposures: bool, has_siblings: bool
    ) -> ReprocessReply:
        """An exposure without a usable reference fails the request only when the others have their alerts."""
        self._check_preconditions()
        own = chain.select_exposure(None)
        reference = self._select_reference(own.parent, request.reference_id)
        coverage = self._cover_slots(own, reference or self._select_reference(chain.parent, None), request)
        attempts = chain.list_manifests_from(request.first_image_id)
        attempted_files = {entry.file for item in attempts for entry in item.batch_entries}
        keys = {chain.released_key}
        if has_siblings:
            keys |= {other.released_key for group in self._find_siblings(chain) for other in group}
        plans = [
            (planned, plan)
            for plan in coverage.plan_supplements((), is_retry=True, attempted_files=attempted_files)
            if not (planned := _select_planned_exposure(chain, plan)).is_withdrawn
            and (has_all_exposures or planned.released_key in keys)
        ]
        errors: list[PolarisError] = []
        for planned, plan in plans:
            must_fit = request.is_selected or planned.released_key != chain.released_key
            try:
                inputs = self._select_requested_inputs(planned, request, must_fit=must_fit)
            except (ConflictError, NotFoundError) as error:
                errors.append(error)
                continue
            reply = _describe_creation(self._seal_plan(planned, plan, *inputs, request.reference_id))
            return replace(reply, has_more=len(plans) > 1 or bool(coverage.awaited_pairs))
        if errors:
            raise errors[0]
        self._check_comparisons(coverage)
        return ReprocessReply(ReprocessState.COMPLETE, chain.exposure_id)

    def _check_comparisons(self, coverage: SlotCoverage) -> None:
        """Request the comparisons that `coverage` lacks, and raise RetryableError if there are any."""
        if coverage.awaited_pairs:
            self.comparer.request_comparisons(sorted(coverage.awaited_pairs))
            raise RetryableError(
                f"{len(coverage.awaited_pairs)} versions are being compared with their originals"
            )

    def _cover_slots(
        self, chain: SupplementChain, reference: ReferenceManifest | None, request: ReprocessRequest
    ) -> SlotCoverage:
        """Also withhold the files that turn out to be of another exposure."""
        parent = chain.parent
        contents = self._contents.merge_manifests(parent.object_key, parent.sequence)
        stored_manifests = self._list_storing_manifests(parent.object_id)
        corrections = correct_sealed_entries(
            self._context.catalog, contents, chain.batches, MergedRulings(stored_manifests)
        )
        if corrections != Rulings():
            self._seal_rulings(stored_manifests[0], corrections)
        rulings = MergedRulings(self._list_storing_manifests(parent.object_id))
        entries = contents.entries.values()
        coverage = SlotCoverage(
            chain.batches,
            entries,
            rulings,
            reference,
            self.comparer,
            contents.dropped_files,
            lambda entry: _name_unpaired_entry(entry, request),
            chain.superseded_ids,
        )
        if digests := coverage.reused_digests:
            self._seal_rulings(stored_manifests[0], Rulings(reused=tuple(sorted(digests))))
        return coverage

    def _list_storing_manifests(self, image_id: str) -> list[Manifest]:
        """Return the manifests of the ID that has the image's files and rulings: a rival's original ID."""
        manifests = self._manifests.list_manifests(ObjectKey(ObjectKind.IMAGE, image_id))
        if original_id := next(filter(None, map(get_parent_id, manifests)), None):
            return self._manifests.list_manifests(ObjectKey(ObjectKind.IMAGE, original_id)) or manifests
        return manifests

    def _rule_on_withheld_files(self, image_id: str, request: ReprocessRequest) -> None:
        manifests = self._list_storing_manifests(image_id)
        is_release = request.withheld_action is WithheldAction.RELEASE
        files = set(list_withheld_files(manifests, includes_dismissed=is_release))
        if is_rival_id(image_id):
            files &= self._contents.get_contents(ObjectKey(ObjectKind.IMAGE, image_id)).files
        if is_release:
            image = self._contents.get_contents(ObjectKey(ObjectKind.IMAGE, image_id)).manifests or manifests
            files = select_releasable_files(self._context.config, manifests, image[0], files)
        if digests := tuple(sorted({file.digest for file in files})):
            reference = self._find_requested_reference(request.reference_id)
            if is_release:
                self._check_release(image_id, manifests, files, reference)
            self._seal_rulings(
                manifests[0], Rulings(released=digests) if is_release else Rulings(dismissed=digests)
            )

    def _check_release(
        self,
        image_id: str,
        manifests: list[Manifest],
        files: Collection[FileKey],
        reference: ReferenceManifest | None,
    ) -> None:
        """A release cannot be undone, so one that would give no alerts, or wrong ones, is refused first."""
        rulings, chain = MergedRulings(manifests), self._load_chain(image_id)
        exposure = chain.parent.exposure if chain.batches else manifests[0].exposure
        # The remedy, `--supersede`, needs a file that is not withheld.
        has_alerts = any(entry.detector for batch in chain.batches for entry in batch.manifest.batch_entries)
        for entry in (entry for item in manifests for entry in item.entries if entry.file in files):
            labels = exposure
            if entry.origin and find_reason(entry, rulings) is WithheldReason.KEY_REUSED:
                labels = replace(exposure, field=entry.origin.field, band=entry.origin.band)
            elif has_alerts and chain.is_withdrawn:
                raise _create_withdrawn_error(chain)
            if reference is not None:
                check_reference_labels(f"the withheld file {entry.file.name}", labels, reference)

    def _seal_rulings(self, image: Manifest, rulings: Rulings) -> None:
        sequence = self._sequences.create_sequence(image.exposure, needs_batch=False)
        self._manifests.add_manifest(
            LateFilesManifest(
                sequence=sequence, object_key=image.object_key, exposure=image.exposure, rulings=rulings
            )
        )
        logger.warning(
            "sealed rulings on %s: reused_count=%d released_count=%d dismissed_count=%d",
            *(image.object_key, len(rulings.reused), len(rulings.released), len(rulings.dismissed)),
            extra={"image_id": image.object_id},
        )

    def _seal_plan(
        self,
        chain: SupplementChain,
        plan: SupplementPlan,
        reference: ReferenceManifest | None,
        pipeline_id: str,
        requested_id: str | None = None,
    ) -> SupplementaryManifest:
        paired = pair_named_files(plan.entries, reference, is_lone_image=plan.is_lone_image)
        parent = chain.parent
        if plan.reused_origin:
            manifests = self._list_storing_manifests(parent.object_id)
            parent = apply_file_terms(self._context.config, manifests, parent, [e.file for e in paired])
        return self._seal_supplement(
            chain, parent, paired, plan.extensions, reference, pipeline_id, requested_id
        )

    def _seal_rival_images(self, chain: SupplementChain, awaited_pairs: set[FilePair]) -> bool:
        """Seal the next image that a rival of the chain's parent is owed. Return whether any is owed.

        Adds the comparisons that keyed rivals need to `awaited_pairs`.
        """
        parent = chain.parent
        winner = self._contents.merge_manifests(parent.object_key, parent.sequence)
        published = self._images.known_batches  # Release 0.5.0 could commit both exposures.
        if not (
            rivals := [item for item in winner.list_complete_rivals() if item.sequences[0] not in published]
        ):
            return False
        if not self._context.replicas.is_recovered and any(_may_have_batch(item, parent) for item in rivals):
            return True
        batches, numbers = list(chain.batches), itertools.count(1)
        while self._batches.find_sequence(rival_id := format_rival_id(parent.object_id, next(numbers))):
            other = self._load_chain(rival_id)
            if other.is_pending or self._seal_rival_supplement(other, awaited_pairs):
                return True
            batches += other.batches
            if isinstance(image := other.batches[0].manifest, SupplementaryManifest):
                rivals = [rival for rival in rivals if not rival.is_described_by(image)]
        key = ObjectKey(ObjectKind.IMAGE, rival_id)
        if rivals and not self._manifests.list_manifests(key):
            entries = (entry for batch in batches for entry in batch.manifest.batch_entries)
            digests = {entry.file.digest for entry in entries if entry.detector}
            sequence = self._sequences.create_sequence(rivals[0].manifests[0].exposure, needs_batch=True)
            self._manifests.add_manifest(create_rival_manifest(sequence, key, rivals[0], winner, digests))
            logger.warning("sealed %s", key, extra={"image_id": parent.object_id})
        return bool(rivals)

    def _seal_rival_supplement(self, chain: SupplementChain, awaited_pairs: set[FilePair]) -> bool:
        """Seal a supplementary image of the rival image of `chain`. Return whether it is owed one."""
        if not (chain.parent.exposure.key and chain.parent.exposure.is_science):
            return not chain.is_withdrawn and self._seal_owed_files(
                chain, Coverage(chain.batches, chain.superseded_ids)
            )
        if coverage := self._seal_owed_slots(chain):
            awaited_pairs |= coverage.awaited_pairs
        return coverage is None

    def _seal_owed_slots(self, chain: SupplementChain) -> SlotCoverage | None:
        """Seal the supplementary image that a keyed image is owed, or else return its coverage."""
        coverage = self._cover_slots(chain, self._select_default_inputs(chain.parent)[0], ReprocessRequest())
        recovered_files = self._find_stored_files(coverage.lost_files.values())
        for plan in coverage.plan_supplements(recovered_files, is_retry=False):
            if not (planned := _select_planned_exposure(chain, plan)).is_withdrawn:
                self._seal_plan(planned, plan, *self._select_default_inputs(planned.parent))
                return None
        return coverage

    def _seal_owed_files(self, chain: SupplementChain, coverage: Coverage) -> bool:
        """Seal a supplementary image for the late and the recovered files. Return whether there are any."""
        parent = chain.parent
        entries = self._list_late_entries(parent, coverage, {}) if parent.exposure.is_science else []
        stored_files = self._find_stored_files(coverage.lost_files.values())
        recovered_names = sorted(name for name, file in coverage.lost_files.items() if file in stored_files)
        late_names = {entry.file.name for entry in entries}
        entries += [coverage.attempted[name] for name in recovered_names if name not in late_names]
        if not entries:
            return False
        self._seal_files(chain, coverage, entries, *self._select_default_inputs(parent))
        return True

    def _select_default_inputs(self, parent: ImageManifest) -> tuple[ReferenceManifest | None, str]:
        pinned = self._references.find_named_reference(parent.reference_id) if parent.reference_id else None
        # Without any reference, the batch names the files and the reason.
        reference = pinned or self._select_reference(parent, None)
        installed_ids = self._inventories.get_inventory(self._context.site).pipeline_ids
        pipeline_id = parent.pipeline_id
        if pipeline_id is None or (installed_ids and pipeline_id not in installed_ids):
            pipeline_id = self._pipelines.get_active_pipeline(parent.exposure.instrument)
        return reference, pipeline_id

    def _load_chain(self, parent_id: str, stop_id: str | None = None) -> SupplementChain:
        """The chain ends before `stop_id`, even if that image has a batch."""
        batches: list[CommittedBatch] = []
        numbers, image_id = itertools.count(1), parent_id
        while image_id != stop_id and (sequence := self._batches.find_sequence(image_id)) is not None:
            if (batch := self._batches.get_batch(sequence)) is None:
                raise RetryableError(f"the batch of image {image_id} is being repaired")
            # A camera of release 0.3.0 may have used the ID for an image with files of its own.
            if image_id == parent_id or isinstance(batch.manifest, SupplementaryManifest):
                batches.append(batch)
            if image_id == parent_id:
                # A ledger can hold the batch before the manifest, without which a rival's files would mix in.
                self._manifests.add_manifest(batch.manifest)
            image_id = format_supplement_id(parent_id, next(numbers))
        key = ObjectKey(ObjectKind.IMAGE, image_id)
        return SupplementChain(batches, key, not batches or bool(self._manifests.list_manifests(key)))

    def _list_late_entries(
        self, parent: ImageManifest, coverage: Coverage, detectors: dict[str, str]
    ) -> list[FileEntry]:
        if parent.reference_id and (reference := self._references.find_named_reference(parent.reference_id)):
            detectors = infer_detectors(parent, reference) | detectors
        ignored = self._context.config.get_instrument(parent.exposure.instrument).ignored_detectors
        detectors = {name: item for name, item in detectors.items() if not is_ignored(name, item, ignored)}
        contents = self._contents.merge_manifests(parent.object_key, parent.sequence)
        attempted_files = {entry.file for entry in coverage.attempted.values()}
        # A manifest that arrives later can join a rival to the image.
        for key in self._manifests.list_rival_keys(parent.object_key):
            manifests = self._manifests.list_manifests(key)
            attempted_files.update(e.file for item in manifests for e in item.batch_entries if e.detector)
        entries = (entry for entry in contents.entries.values() if entry.file not in attempted_files)
        named = (
            replace(entry, detector=entry.detector or detectors.get(entry.file.name)) for entry in entries
        )
        # Other bytes can take the name of a lost file that was abandoned after it had its alerts.
        return list(filter(coverage.lacks_alerts, named))

    def _check_preconditions(self) -> None:
        if reason := self._knowledge.explain_uncertainty():
            raise RetryableError(f"cannot select a reference: {reason}")
        if not self._pipelines.is_current:
            raise RetryableError(
                "cannot select a pipeline: no other voting site has answered since the start"
            )

    def _find_requested_reference(self, reference_id: str | None) -> ReferenceManifest | None:
        if reference_id is None:
            return None
        validate_identifier(reference_id, "reference ID")
        if (reference := self._references.find_named_reference(reference_id)) is None:
            self._check_preconditions()
            raise NotFoundError(
                f"reference {reference_id!r} is retired, or unknown at site {self._context.site}"
            )
        return reference

    def _select_reference(self, parent: ImageManifest, reference_id: str | None) -> ReferenceManifest | None:
        if reference := self._find_requested_reference(reference_id):
            return reference
        pinned = self._references.find_named_reference(parent.reference_id) if parent.reference_id else None
        if pinned is not None and parent.reference_selection is ReferenceSelection.NAMED:
            return pinned
        return self._references.find_newest_reference(parent.exposure) or pinned

    def _seal_files(
        self,
        chain: SupplementChain,
        coverage: Coverage,
        entries: list[FileEntry],
        reference: ReferenceManifest | None,
        pipeline_id: str,
        requested_id: str | None = None,
    ) -> SupplementaryManifest:
        paired = _pair_with_parent(chain.parent, coverage, entries, reference)
        extensions = {e.detector: coverage.list_retried_extensions(e) for e in paired if e.detector}
        return self._seal_supplement(
            chain, chain.parent, paired, extensions, reference, pipeline_id, requested_id
        )

    def _seal_supplement(
        self,
        chain: SupplementChain,
        parent: ImageManifest,
        paired: tuple[FileEntry, ...],
        extensions: dict[str, tuple[str, ...]],
        reference: ReferenceManifest | None,
        pipeline_id: str,
        requested_id: str | None,
    ) -> SupplementaryManifest:
        """`requested_id` is the reference that the operator has named."""
        named_id = requested_id or (
            parent.reference_id if parent.reference_selection is ReferenceSelection.NAMED else None
        )
        is_named = reference is not None and reference.object_id == named_id
        if chain.next_withdrawal and not any(entry.reference for entry in paired):
            raise ConflictError(
                f"no file of image {parent.object_id} pairs with a file of reference "
                f"{reference.object_id if reference else None}, so nothing is superseded"
            )
        manifest = replace(
            self._create_manifest(chain, parent, withdrawal=chain.next_withdrawal),
            reference_id=reference.object_id if reference else None,
            pipeline_id=pipeline_id,
            reference_selection=ReferenceSelection.NAMED if is_named else ReferenceSelection.NEWEST,
            parent_entries=paired,
            retried_extensions={detector: names for detector, names in extensions.items() if names},
        )
        return self._add_supplement(manifest)

    def _create_manifest(
        self, chain: SupplementChain, parent: ImageManifest, *, withdrawal: Withdrawal | None
    ) -> SupplementaryManifest:
        """Return the chain's next image, without files. It has a new sequence number, and must be added."""
        return SupplementaryManifest(
            sequence=self._sequences.create_sequence(parent.exposure, needs_batch=True),
            object_key=chain.next_key,
            exposure=parent.exposure,
            parent_image_id=get_parent_id(chain.batches[0].manifest) or parent.object_id,
            parent_entries=(),
            partner=parent.partner,  # That of the committed manifest, which is the same at every ledger.
            incarnations=parent.incarnations,
            withdrawal=withdrawal or UNSET,
            exposure_index=(chain.released_key and chain.released_key.exposure_index) or UNSET,
        )

    def _add_supplement(self, manifest: SupplementaryManifest) -> SupplementaryManifest:
        self._manifests.add_manifest(manifest)
        logger.warning(
            "sealed %s: detector_count=%d%s",
            *(manifest.object_key, len(manifest.parent_entries)),
            f" {manifest.withdrawal}" if manifest.withdrawal else "",
            extra={"image_id": get_supplemented_id(manifest)},
        )
        return manifest
