"""The simulated ingest client. It journals a token and retries until the object is saved."""

import dataclasses
from functools import partial

from msgspec.structs import replace

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.event_queue import EventClass
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone, UploadPlan
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry
from polaris_relay.model.submissions import Wait, WaitState
from polaris_relay.testbed.simulation.checker import SafetyChecker
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess
from polaris_relay.testbed.simulation.process import WALL_CLOCK_ORIGIN
from polaris_relay.testbed.simulation.relay_process import RelayProcess
from polaris_relay.testbed.simulation.scheduler import Scheduler

_FILE_SIZES = {"D0.fits": 7_000_000, "D1.fits": 3_000_000}
"""Two chunks and one chunk. On a backup link the image takes 8 s, which is above the failover threshold."""
OBJECT_BYTES = sum(_FILE_SIZES.values())
_RETRY_INTERVAL_S = 1.0
_MAX_UPLOAD_S = 0.4


@dataclasses.dataclass
class Submission:
    key: ObjectKey
    files: dict[str, FileKey]
    """The declared files, by name."""
    token: bytes | None = None
    sent_tokens: set[bytes | None] = dataclasses.field(default_factory=set)
    expected_incarnations: dict[bytes | None, set[bytes]] = dataclasses.field(default_factory=dict)
    """By token that a ledger has issued, the siblings that it must name because they were in contact."""
    is_first: bool = True
    is_finished: bool = False
    is_single_host: bool = True
    declaration: Declaration | None = None
    """What the running client process repeats. The next process has another readout time and camera ID."""
    stalled_names: set[str] = dataclasses.field(default_factory=set)
    """Files that the camera declares and does not upload for now."""
    has_fingerprints: bool = True
    """False for a coordinator that declares files which it has not read."""
    subset_names: set[str] | None = None
    """The only files that the running client process declares and uploads. None means all."""
    adds_files: bool = False
    """Whether the first declaration lacked `subset_names`."""
    instrument: str | None = None
    submission_id: bytes | None = None
    """That of the last plan."""


class SimulatedCamera:
    def __init__(
        self,
        scheduler: Scheduler,
        ledgers: list[LedgerProcess],
        relays: dict[str, RelayProcess],
        checker: SafetyChecker,
    ) -> None:
        """`ledgers` are the summit's replicas."""
        self.submissions: list[Submission] = []
        self.stalled_names: set[str] = set()
        """Files that a stalled readout host uploads for no image."""
        self.renames_files = False
        """Whether an image's files have names of their own, and pair with the reference by their headers."""
        self._scheduler = scheduler
        self.ledgers = ledgers
        self._relays = relays
        self._checker = checker

    def create_submission(
        self,
        kind: ObjectKind = ObjectKind.IMAGE,
        file_sizes: dict[str, int] = _FILE_SIZES,
        instrument: str | None = None,
    ) -> Submission:
        key = ObjectKey(kind, f"{kind}-{len(self.submissions)}")
        files = {}
        for detector, size in file_sizes.items():
            digest = self._scheduler.rng.randbytes(32)
            name = f"{digest[:4].hex()}.fits" if self.renames_files and kind is ObjectKind.IMAGE else detector
            files[name] = FileKey(key, name, size, digest)
            if self.renames_files:
                self._checker.header_detectors[files[name]] = detector.partition(".")[0]
        self._checker.replaced_references[key.object_id] = self._list_replaced_references(instrument)
        self.submissions.append(Submission(key, files, instrument=instrument))
        return self.submissions[-1]

    def _list_replaced_references(self, instrument: str | None) -> set[str]:
        """A reference that is submitted again may become the newest once more."""
        references = [item for item in self.submissions if item.key.kind is ObjectKind.REFERENCE]
        references = [item for item in references if item.instrument == instrument]
        while references and not references.pop().is_finished:
            pass
        return {
            item.key.object_id for item in references if item.is_finished and None not in item.sent_tokens
        }

    def submit_until_finished(self, submission: Submission) -> None:
        if not submission.is_finished:
            self.submit_once(submission)
            self._scheduler.call_later(_RETRY_INTERVAL_S, self.submit_until_finished, submission)

    def restart_client(self) -> None:
        """Kill the client process. The next one has its journal, and declares each object anew."""
        for submission in self.submissions:
            submission.declaration = None

    def resubmit_object(self, submission: Submission) -> None:
        """Submit again without a token, as `polaris ingest --resubmit` does."""
        submission.token, submission.is_first, submission.is_finished = None, False, False
        submission.declaration = None
        self.submit_until_finished(submission)

    def submit_subset(self, submission: Submission, names: set[str], *, adds_files: bool = False) -> None:
        """Replace the client process by one that has only the files `names`, and the same journal."""
        was_finished, submission.is_finished = submission.is_finished, False
        submission.subset_names, submission.adds_files, submission.declaration = names, adds_files, None
        if was_finished:
            self.submit_until_finished(submission)

    def submit_once(
        self,
        submission: Submission,
        ledger: LedgerProcess | None = None,
        refusing_names: tuple[str, ...] = (),
    ) -> None:
        """Send one request to `ledger`, by default to any replica that answers.

        Like the client, it passes a refused request to each replica that is not in `refusing_names`.
        """
        if ledgers := [item for item in ([ledger] if ledger else self.ledgers) if item.is_responsive]:
            ledger = self._scheduler.rng.choice(ledgers) if len(ledgers) > 1 else ledgers[0]
            request = partial(self._send_request, ledger, submission, refusing_names)
            ledger.post_event(request, EventClass.INTAKE, submission.instrument or "")

    def _send_request(
        self, ledger: LedgerProcess, submission: Submission, refusing_names: tuple[str, ...]
    ) -> None:
        core = ledger.machine
        if submission.is_first:
            submission.token, submission.is_first = core.publisher.issue_token(self._scheduler.now), False
            submission.expected_incarnations[submission.token] = set(ledger.contacted_incarnations)
        submission.sent_tokens.add(submission.token)
        self._scheduler.trace_event("camera submits", submission.key, "to", ledger.name)
        if not isinstance(core, LedgerCore):
            exposure = Exposure(WALL_CLOCK_ORIGIN + self._scheduler.now)
            entries = [FileEntry(file, 0, name, reference=file) for name, file in submission.files.items()]
            core.seal_image(submission.key, exposure, entries, submission.token)
            submission.is_finished = ledger.batches.find_header(submission.key.object_id) is not None
            return
        submission.is_finished = False
        if plan := self._request_plan(ledger, core, submission, refusing_names):
            submission.submission_id = plan.submission_id
            submission.is_finished = self.has_reached(core, submission)
            self._start_uploads(plan, submission)
        if submission.is_finished:
            self._checker.check_declared_files(submission.files.values())

    def has_reached(self, core: LedgerCore, submission: Submission) -> bool:
        """Whether a wait of the running client would end, because the reply lists each of its files."""
        assert core.ingest is not None and submission.submission_id is not None
        milestone = Milestone.SAVED if submission.key.kind is ObjectKind.IMAGE else Milestone.DISTRIBUTED
        names = submission.subset_names or submission.files.keys() - submission.stalled_names
        files = tuple((name, submission.files[name].digest) for name in sorted(names))
        wait = Wait(submission.key, submission.submission_id, milestone, files)
        update = core.ingest.waits.examine_wait(wait, self._scheduler.now)
        return update.state is WaitState.REACHED and set(update.files).issuperset(files)

    def _prepare_declaration(self, submission: Submission) -> Declaration:
        if submission.declaration is None:
            submission.declaration = Declaration(
                submission.key,
                Exposure(WALL_CLOCK_ORIGIN + self._scheduler.now, instrument=submission.instrument),
                [
                    DeclaredFile(
                        name,
                        detector=self._checker.header_detectors.get(file),
                        fingerprint=file.digest if submission.has_fingerprints else None,
                    )
                    for name, file in submission.files.items()
                    if submission.subset_names is None or name in submission.subset_names
                ],
                camera_id=self._scheduler.rng.randbytes(8).hex(),
                is_single_host=submission.is_single_host,
                total_bytes=sum(file.size for file in submission.files.values()),
                adds_files=submission.adds_files,
                submission_id=submission.submission_id if submission.adds_files else None,
            )
        return replace(submission.declaration, token=submission.token)

    def _request_plan(
        self, ledger: LedgerProcess, core: LedgerCore, submission: Submission, refusing_names: tuple[str, ...]
    ) -> UploadPlan | None:
        assert core.ingest is not None
        try:
            plan = core.ingest.declare_object(self._prepare_declaration(submission), self._scheduler.now)
            ledger.disk.check_space()
            for upload in plan.uploads:
                if upload.stored and upload.stored != submission.files.get(upload.name, upload.stored):
                    raise ConflictError(
                        f"{submission.key} already has a file {upload.name!r} with other bytes"
                    )
        except RetryableError:
            refusing_names += (ledger.name,)
            unasked = (
                item for item in self.ledgers if item.is_responsive and item.name not in refusing_names
            )
            if next_ledger := next(unasked, None):
                self._scheduler.call_later(0, self.submit_once, submission, next_ledger, refusing_names)
            return None
        except ConflictError:
            if submission.subset_names is None or submission.adds_files:
                raise
            # The summit may refuse a subset, and must then accept the whole image.
            submission.subset_names, submission.declaration = None, None
            return None
        return plan

    def _start_uploads(self, plan: UploadPlan, submission: Submission) -> None:
        for upload in (upload for upload in plan.uploads if upload.is_needed):
            submission.is_finished = False
            file = submission.files[upload.name]
            relays = [self._relays[name] for name in upload.relays if self._relays[name].is_responsive]
            # Like the client, it passes a full relay over for the next.
            relay = min(relays, key=lambda relay: not relay.has_space(file), default=None)
            if relay is not None and upload.name not in submission.stalled_names | self.stalled_names:
                upload_s = self._scheduler.rng.uniform(0, _MAX_UPLOAD_S)
                ticket = decode_ticket(upload.ticket)
                self._scheduler.call_later(upload_s, relay.create_callback(relay.start_upload), file, ticket)
