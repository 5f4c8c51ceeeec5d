"""Tells a client which files to upload to which relays, once the summit has space for them."""

import math

from msgspec.structs import replace

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.open_objects import OpenObjects
from polaris_relay.ledger.ingest.space_grants import SpaceGrants, SpaceRequest
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.ledger.ingest.tickets import Ticket, encode_ticket
from polaris_relay.model.api import Declaration, Upload, UploadPlan
from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest


class UploadPlanner:
    def __init__(
        self,
        context: LedgerContext,
        holdings: SiteHoldings,
        acquirer: Acquirer,
        open_objects: OpenObjects,
    ) -> None:
        self._context = context
        self._holdings = holdings
        self._acquirer = acquirer
        self._open_objects = open_objects
        self._space_grants = SpaceGrants(
            self._count_missing_files, self._sum_stored_bytes, self._get_sibling_progress_time
        )
        open_objects.on_change = self._space_grants.record_change
        for key in open_objects.objects:
            self._space_grants.record_change(key)

    def handle_manifest(self, manifest: Manifest) -> None:
        if manifest.entries:
            self._space_grants.record_file_size(manifest.total_bytes / len(manifest.entries))

    def handle_tick(self, now: float) -> None:
        self._holdings.expected_bytes = self._space_grants.estimate_upload_bytes(now)

    def is_waiting_for_space(self, key: ObjectKey, now: float) -> bool:
        """Whether the object is queued for a grant, or was refused and does not fit yet."""
        open_object = self._open_objects.objects.get(key)
        is_refused = open_object and open_object.refusing_relays & self._list_responsive_relays()
        if is_refused or self._space_grants.is_waiting(key, now):
            return True
        return self.was_refused_for_space(key) and not self._has_space(key)

    def was_refused_for_space(self, key: ObjectKey) -> bool:
        """It stays True after the camera has stopped its retries."""
        return (open_object := self._open_objects.objects.get(key)) is not None and open_object.was_refused

    def _has_space(self, key: ObjectKey) -> bool:
        """Whether the missing files of the open object `key` fit, or no relay has reported its space."""
        count, free_sizes = self._count_missing_files(key), self._list_free_bytes()
        if not (count and free_sizes):
            return True
        missing_bytes = self._open_objects.objects[key].declared_bytes - self._sum_stored_bytes(key)
        missing_bytes = missing_bytes if missing_bytes > 0 else round(count * self._space_grants.file_bytes)
        return missing_bytes <= sum(free_sizes) and missing_bytes / count <= max(free_sizes)

    def find_held_files(self, key: ObjectKey, contents: ObjectContents) -> set[FileKey]:
        """Return the sealed and the uploaded files that need no further upload."""
        held_files = contents.files
        if open_object := self._open_objects.objects.get(key):
            for relay in self._list_responsive_relays() & open_object.files_by_relay.keys():
                held_files |= open_object.files_by_relay[relay]
        return held_files.difference(*map(self._acquirer.list_missing_files, contents.sequences))

    def create_plan(
        self, declaration: Declaration, submission: Submission, contents: ObjectContents, now: float
    ) -> UploadPlan:
        """Raises StorageFullError while the free space is granted to other objects."""
        key, relays = submission.object_key, self._list_responsive_relays()
        held_files = self.find_held_files(key, contents)
        age_s = self._context.timeline.estimate_age(key, submission.exposure, now)
        file_bytes = max(1, self._space_grants.file_bytes, *(file.size for file in submission.files.values()))
        full_relays = {relay for relay in relays if self._holdings.reports[relay].free_bytes < file_bytes}
        present_detectors = {submission.assignments[label].detector for label in submission.files}
        uploads = []
        for file in declaration.files:
            label = submission.get_label(file)
            assignment, stored = submission.assignments[label], submission.files.get(label)
            is_version = stored is None and assignment.detector in present_detectors
            if submission.is_keyed and (is_version or (assignment.origin and assignment.origin.withheld)):
                assignment = replace(assignment, reference=None)  # No worker starts on the file.
            ranking = self._context.placement.rank_relays(self._context.site, assignment.placement_index)
            ranking.sort(key=lambda relay: (relay not in relays, relay in full_relays))
            ticket = Ticket(
                object_key=submission.storage_key,
                name=file.name,
                assignment=replace(assignment, origin=None),
                pipeline_id=submission.pipeline_id,
                exposure=submission.exposure,
                age_s=age_s,
                submission_id=submission.submission_id,
                digest=stored.digest if stored else file.digest,
            )
            uploads.append(
                Upload(file.name, encode_ticket(ticket), ranking, stored, stored not in held_files)
            )
        plan = UploadPlan(uploads, submission.submission_id)
        self._grant_space(replace(declaration, object_key=key), plan, now)
        return plan

    def _list_responsive_relays(self) -> set[str]:
        return self._holdings.reports.keys() & self._context.view.responsive_peers

    def _count_missing_files(self, key: ObjectKey) -> int:
        if submission := self._open_objects.find_leading_submission(key):
            return len(submission.assignments.keys() - submission.files.keys() - submission.abandoned_names)
        return 0

    def _sum_stored_bytes(self, key: ObjectKey) -> int:
        submission = self._open_objects.find_leading_submission(key)
        return sum(file.size for file in submission.files.values()) if submission else 0

    def _get_sibling_progress_time(self, key: ObjectKey) -> float:
        submission = self._open_objects.find_leading_submission(key)
        if submission and submission.declaring_ledger in self._context.replicas.siblings:
            return self._open_objects.objects[key].progress_time
        return -math.inf

    def _list_free_bytes(self) -> list[int]:
        """Relays that share a host may report the same file system, so their reports are averaged."""
        reports, nodes = self._holdings.reports, self._context.config.nodes
        hosts = self._context.placement.number_hosts(tuple(reports)) or range(len(reports))
        return [
            report.free_bytes // (1 if nodes[relay].capacity_gb else hosts.count(host))
            for (relay, report), host in zip(reports.items(), hosts, strict=True)
        ]

    def _grant_space(self, declaration: Declaration, plan: UploadPlan, now: float) -> None:
        key, exposure = declaration.object_key, declaration.exposure
        deadline_s = self._context.config.get_deadline_s(exposure.instrument)
        is_recent = self._context.timeline.estimate_age(key, exposure, now) < deadline_s
        request = SpaceRequest(
            object_key=key,
            file_count=len(plan.uploads),
            missing_count=sum(upload.is_needed for upload in plan.uploads),
            total_bytes=declaration.total_bytes,
            is_fresh=is_recent and exposure.is_science,
            readout_time=exposure.readout_time,
        )
        if open_object := self._open_objects.objects.get(key):
            open_object.declared_bytes = max(open_object.declared_bytes, declaration.total_bytes or 0)
        if self._context.replicas.is_active or not self._holdings.reports:
            try:
                self._space_grants.request_grant(request, self._list_free_bytes(), now)
            except StorageFullError:
                if open_object:
                    self._open_objects.set_refused(open_object, True)
                raise
            if open_object and open_object.was_refused:
                self._open_objects.set_refused(open_object, not self._has_space(key))
        else:
            is_reserved = open_object is None or open_object.is_known_to_active
            self._space_grants.check_spare_space(
                request, self._list_free_bytes(), now, is_reserved=is_reserved
            )
