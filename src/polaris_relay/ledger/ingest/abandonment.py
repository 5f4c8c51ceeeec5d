"""Gives up files of a submission, so that its image can be saved without them."""

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents
from polaris_relay.ledger.ingest.keyed_files import get_file_name
from polaris_relay.ledger.ingest.open_objects import OpenObjects
from polaris_relay.ledger.ingest.sealing import Sealer
from polaris_relay.ledger.ingest.submission import convert_contents
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.api import Abandonment
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.sequence import EMPTY_SEQUENCES


class FileAbandoner:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        contents: ContentsIndex,
        acquirer: Acquirer,
        losses: LossDetector,
        open_objects: OpenObjects,
        sealer: Sealer,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._contents = contents
        self._acquirer = acquirer
        self._losses = losses
        self._open_objects = open_objects
        self._sealer = sealer

    def abandon_files(self, key: ObjectKey, abandonment: Abandonment, now: float) -> None:
        """A file that is present stays. Raises NotFoundError if the submission is not that of `key`."""
        if (submission_id := abandonment.submission_id) is None:
            raise InvalidInputError(
                f"an abandonment of {key} must name its submission: upgrade the client to this release, or "
                "send the submission_id of the upload plan"
            )
        contents, open_object = self._contents.get_contents(key), self._open_objects.objects.get(key)
        own = contents.find_exposure(submission_id)
        if own is not None and own is not contents:
            if (rival_id := self._contents.find_rival_id(own)) is None:
                raise RetryableError(f"{key} has two exposures, which are not published yet")
            self.abandon_files(ObjectKey(key.kind, rival_id), abandonment, now)
            return
        submission = open_object.find_submission(submission_id) if open_object else None
        if own is not None:  # The open submission of a sealed image may have joined it by its fingerprints.
            submission = self._open_objects.find_leading_submission(key) or convert_contents(contents)
        if submission is None or not submission.extends(contents):
            raise NotFoundError(f"{key} has no submission {submission_id.hex()}: declare it again")
        absent_names = submission.list_absent_names(contents)
        names = absent_names if abandonment.file_names is None else frozenset(abandonment.file_names)
        if undeclared_names := names - absent_names - set(map(get_file_name, submission.assignments)):
            raise InvalidInputError(f"{key} does not declare the file {min(undeclared_names)!r}")
        if not submission.files and names >= absent_names:
            raise ConflictError(f"cannot abandon every file of {key}: none has been uploaded")
        if new_names := (names & absent_names) - submission.abandoned_names - contents.abandoned_names:
            submission.abandoned_names |= new_names
            open_object = self._open_objects.add_submission(submission, now)
            self._open_objects.record_progress(open_object, now)
            self._open_objects.send_query(open_object, now)
        self._abandon_lost_files(key, contents, set(abandonment.file_names or ()))

    def find_abandonable_files(self, contents: ObjectContents) -> set[FileKey]:
        """Return the sealed files that the summit lacks after a failed search of every other site."""
        lost = self._losses.find_lost() if self._holdings.has_no_pending_relays else EMPTY_SEQUENCES
        manifests = (self._manifests.get_manifest(item) for item in contents.sequences if item in lost)
        return {e.file for item in filter(None, manifests) for e in self._holdings.list_missing_entries(item)}

    def _abandon_lost_files(self, key: ObjectKey, contents: ObjectContents, names: set[str]) -> None:
        """Their camera has uploaded them and may still have them, so only explicit `names` count."""
        lost_files = {file for file in self.find_abandonable_files(contents) if file.name in names}
        unheld_files = self._find_unheld_files(contents) if self._holdings.has_no_pending_relays else set()
        pending_files = unheld_files - lost_files if contents.has_batch else unheld_files | lost_files
        if pending_names := names.intersection(file.name for file in pending_files):
            raise RetryableError(
                f"cannot abandon {min(pending_names)!r} of {key} yet: the image needs its batch, and every "
                "site must have been searched for the file"
            )
        if lost_files:
            self._sealer.seal_replacement(contents, lost_files)

    def _find_unheld_files(self, contents: ObjectContents) -> set[FileKey]:
        """Return the files that the summit lacks, of the manifests that no site is known to have held."""
        receipts = [self._inventories.get_inventory(site).receipts for site in self._context.config.sites]
        return {
            file
            for sequence in contents.sequences
            if not self._inventories.was_saved(sequence) and not any(sequence in item for item in receipts)
            for file in self._acquirer.list_missing_files(sequence)
        }
