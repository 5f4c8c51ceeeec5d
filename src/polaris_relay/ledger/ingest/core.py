"""The summit ledger's side of ingest: it joins the parts that answer clients and seal their objects."""

from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.abandonment import FileAbandoner
from polaris_relay.ledger.ingest.activation import ActivationExchange
from polaris_relay.ledger.ingest.announcements import FieldAnnouncer
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.ingest.declarations import DeclarationResolver
from polaris_relay.ledger.ingest.open_objects import OpenObjects
from polaris_relay.ledger.ingest.pinning import Pinner
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.ingest.readiness import Readiness
from polaris_relay.ledger.ingest.sealing import STALL_TIMEOUT_S, Sealer
from polaris_relay.ledger.ingest.submission import Submission, convert_contents
from polaris_relay.ledger.ingest.upload_plans import UploadPlanner
from polaris_relay.ledger.ingest.waits import WaitRegistry
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.milestones import Milestones
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.api import Declaration, UploadPlan
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, Manifest, ReferenceManifest
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.ingest_messages import (
    DeclarationReport,
    PipelineUpdate,
    SubmissionUpdate,
    UnloggedFile,
    UploadReport,
)
from polaris_relay.protocol.network import Envelope

INGEST_MESSAGES = (UploadReport, SubmissionUpdate, PipelineUpdate, DeclarationReport)


class IngestCore:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        offers: ManifestOffers,
        references: ReferenceIndex,
        pipelines: PipelineSelector,
        contents: ContentsIndex,
        milestones: Milestones,
        acquirer: Acquirer,
        losses: LossDetector,
        sequences: SequenceAllocator,
        is_token_issuer: Callable[[bytes], bool],
    ) -> None:
        self._context = context
        self._contents = contents
        self._tick_time = context.start_time
        self._pinner = pinner = Pinner(context, inventories, offers, references, pipelines)
        self._open_objects = objects = OpenObjects(context, holdings, contents)
        self.announcer = FieldAnnouncer(context, references)
        self.activations = ActivationExchange(context, pipelines)
        self._readiness = readiness = Readiness(context, inventories, offers, objects, self.activations)
        self._resolver = DeclarationResolver(
            context,
            inventories,
            references,
            contents,
            pinner,
            objects,
            readiness,
            is_token_issuer,
        )
        self._planner = UploadPlanner(context, holdings, acquirer, objects)
        self._sealer = Sealer(context, manifests, holdings, images, offers, objects, sequences)
        abandoner = FileAbandoner(
            context, manifests, holdings, inventories, contents, acquirer, losses, objects, self._sealer
        )
        self.waits = WaitRegistry(contents, milestones, objects, self._planner, readiness)

        self.is_ready = readiness.is_ready
        self.merge_times = readiness.merge_times
        self.find_submission = objects.find_leading_submission
        self.list_unsealed_keys = objects.list_unsealed_keys
        self.may_seal_files = objects.may_seal_files
        self.is_waiting_for_space = self._planner.is_waiting_for_space
        self.was_refused_for_space = self._planner.was_refused_for_space
        self.seal_due_objects = self._sealer.seal_due_objects
        self.abandon_files = abandoner.abandon_files
        self.find_abandonable_files = abandoner.find_abandonable_files

    @property
    def has_open_objects(self) -> bool:
        return bool(self._open_objects.objects)

    def declare_object(self, declaration: Declaration, now: float) -> UploadPlan:
        submission, contents = self._resolver.resolve_declaration(declaration, now)
        self.announcer.announce_submission(submission)
        return self._planner.create_plan(declaration, submission, contents, now)

    def predict_reference(self, declaration: Declaration, now: float) -> ReferenceManifest | None:
        """Raises RetryableError instead of returning None while this ledger is catching up."""
        program = declaration.exposure.program or self._context.config.get_program(
            declaration.exposure.instrument
        )
        exposure = replace(declaration.exposure, program=program)
        reference = self._pinner.pin_declaration(replace(declaration, exposure=exposure), ()).reference
        if reference is None and self._readiness.may_lack_references(now):
            raise RetryableError("the summit ledger is reading the references of its relays and peers")
        return reference

    def has_pending_additions(self, key: ObjectKey) -> bool:
        open_object = self._open_objects.objects.get(key)
        return open_object is not None and open_object.has_pending_additions()

    def find_extended_manifests(self) -> SequenceSet:
        """Return the manifests of the complete images for which a camera may have further files."""
        if not self._readiness.has_read_declarations:
            return self._context.sets.needing_manifest_merge
        return self._open_objects.find_extended_manifests()

    def count_rival_files(self, key: ObjectKey, names: Iterable[str]) -> int:
        """Count the `names` that the most advanced submission of `key` lacks, and that another one has."""
        open_object = self._open_objects.objects.get(key)
        submissions = open_object.submissions.values() if open_object else ()
        return sum(any(name in submission.files for submission in submissions) for name in names)

    def list_unsealed_exposures(self) -> list[Exposure]:
        """Return the science images without a manifest. One without any file counts for `seal_timeout_s`."""
        idle_time = self._tick_time - self._context.config.settings.seal_timeout_s
        return [
            submission.exposure
            for key, open_object in self._open_objects.objects.items()
            if key.kind is ObjectKind.IMAGE and not open_object.contents.is_sealed
            for submission in open_object.submissions.values()
            if submission.exposure.is_science and (submission.files or open_object.progress_time > idle_time)
        ]

    def list_stalled_submissions(self) -> list[Submission]:
        """Return the most advanced submission of each unsealed object whose upload has stalled."""
        submissions = (
            open_object.find_leading_submission()
            for open_object in self._open_objects.objects.values()
            if not open_object.contents.is_sealed
            and self._tick_time >= open_object.progress_time + STALL_TIMEOUT_S
        )
        return [submission for submission in submissions if submission is not None]

    def adopt_files(self, key: ObjectKey, files: Sequence[UnloggedFile], now: float) -> None:
        """Seal those of `files` that the image lacks. The relays hold them, outside any submission."""
        if not files:
            return
        contents = self._contents.get_contents(key)
        if found := [item for item in files if item.file.name in contents.missing_names]:
            submission = self.find_submission(key) or convert_contents(contents)
            declaration = Declaration(key, submission.exposure, [item.description for item in found])
            self._resolver.assign_new_files(submission, declaration)
            submission.files = {item.file.name: item.file for item in found} | submission.files
            self._open_objects.record_progress(self._open_objects.add_submission(submission, now), now)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        match envelope.message:
            case UploadReport() as report:
                self._open_objects.handle_report(envelope.source, report, now)
            case SubmissionUpdate() as update:
                self._open_objects.handle_update(envelope.source, update, envelope.sent_time, now)
            case PipelineUpdate() as activation:
                self.activations.handle_update(envelope.source, activation)
            case DeclarationReport(records):
                self._open_objects.recover_submissions(envelope.source, records, now)

    def handle_manifest(self, manifest: Manifest) -> None:
        for open_object in self._open_objects.list_objects(manifest.object_key):
            self._sealer.record_sibling_manifest(open_object)
            self._open_objects.refresh_contents(open_object.key)
        self._planner.handle_manifest(manifest)
        self.waits.handle_change(manifest.object_key)

    def handle_tick(self, now: float) -> None:
        self._tick_time = now
        self._readiness.handle_tick(now)
        self.activations.handle_tick(now)
        self._open_objects.send_queries(now)
        self._planner.handle_tick(now)
