"""Tells the relays that will process an image which reference files their workers should prepare.

A notice is a hint. It is sent once, nothing stores it, and no result depends on it.
"""

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.model.announcements import Announcement, AnnouncementReply
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Exposure, ReferenceManifest
from polaris_relay.protocol.ingest_messages import ReferenceNotice

MIN_DECLARED_FILE_BYTES = 2_000_000
"""A smaller file arrives so soon after its declaration that a notice would only add work."""


class FieldAnnouncer:
    def __init__(self, context: LedgerContext, references: ReferenceIndex) -> None:
        self._context, self._references = context, references

    def announce_field(self, announcement: Announcement) -> AnnouncementReply:
        instrument = (announcement.instrument or "").strip() or None
        if announcement.reference_id is None:
            program = self._context.config.get_program(instrument)
            exposure = Exposure(
                0, announcement.field, announcement.band, instrument=instrument, program=program
            )
            reference = self._references.find_newest_reference(exposure)
        else:
            reference = self._references.find_named_reference(announcement.reference_id)
        if reference is None:
            return AnnouncementReply(None)
        self._send_notices(
            reference, instrument, {entry.file for entry in reference.entries if entry.detector}
        )
        return AnnouncementReply(reference.object_id)

    def announce_submission(self, submission: Submission | None) -> None:
        """Stand in for a camera that announces nothing. A relay ignores a notice that it has acted on."""
        if submission is None or submission.files or submission.was_declared_late:
            return
        files = [item.reference for item in submission.assignments.values() if item.reference]
        if submission.reference_id is None or all(file.size < MIN_DECLARED_FILE_BYTES for file in files):
            return
        if reference := self._references.find_named_reference(submission.reference_id):
            self._send_notices(reference, submission.exposure.instrument, set(files))

    def _send_notices(
        self, reference: ReferenceManifest, instrument: str | None, files: set[FileKey]
    ) -> None:
        config, placement = self._context.config, self._context.placement
        entries = [entry for entry in reference.entries if entry.file in files]
        for site in config.processing_sites if entries else ():
            if config.sites[site].role is SiteRole.PRIMARY or config.settings.standby_mode == "hot":
                for relay, share in placement.assign_files(
                    site, entries, placement.list_relays(site)
                ).items():
                    self._context.outbox.send(relay, ReferenceNotice(share, instrument))
