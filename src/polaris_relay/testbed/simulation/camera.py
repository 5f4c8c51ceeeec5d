"""The simulated ingest client. It journals a token and retries until the object is saved."""

import dataclasses

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.ledger.status import has_reached
from polaris_relay.model.api import Declaration, DeclaredFile, Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry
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
    token: bytes | None = None
    is_first: bool = True
    is_finished: bool = False


class SimulatedCamera:
    def __init__(self, scheduler: Scheduler, summit: LedgerProcess, relays: dict[str, RelayProcess]) -> None:
        self.submissions: list[Submission] = []
        self._scheduler = scheduler
        self._summit = summit
        self._relays = relays

    def create_submission(self, kind: ObjectKind = ObjectKind.IMAGE) -> Submission:
        key = ObjectKey(kind, f"{kind}-{len(self.submissions)}")
        files = {
            name: FileKey(key, name, size, self._scheduler.rng.randbytes(32))
            for name, size in _FILE_SIZES.items()
        }
        self.submissions.append(Submission(key, files))
        return self.submissions[-1]

    def submit_until_finished(self, submission: Submission) -> None:
        if not submission.is_finished:
            self.submit_once(submission)
            self._scheduler.call_later(_RETRY_INTERVAL_S, self.submit_until_finished, submission)

    def resubmit_object(self, submission: Submission) -> None:
        """Submit again without a token, as `polaris ingest --resubmit` does."""
        submission.token, submission.is_first, submission.is_finished = None, False, False
        self.submit_until_finished(submission)

    def submit_once(self, submission: Submission) -> None:
        if self._summit.is_responsive:
            self._summit.run_event(self._send_request, submission)

    def _send_request(self, submission: Submission) -> None:
        core = self._summit.machine
        if submission.is_first:
            submission.is_first = False
            submission.token = core.state.incarnation if isinstance(core, LedgerCore) else core.incarnation
        self._scheduler.trace_event("camera submits", submission.key)
        exposure = Exposure(WALL_CLOCK_ORIGIN + self._scheduler.now)
        if isinstance(core, LedgerCore):
            is_image = submission.key.kind is ObjectKind.IMAGE
            milestone = Milestone.SAVED if is_image else Milestone.DISTRIBUTED
            submission.is_finished = has_reached(core, submission.key, milestone)
            self._upload_files(core, submission, exposure)
        else:
            entries = [FileEntry(file, 0, name, reference=file) for name, file in submission.files.items()]
            core.seal_image(submission.key, exposure, entries, submission.token)
            submission.is_finished = self._summit.batches.find_header(submission.key.object_id) is not None

    def _upload_files(self, core: LedgerCore, submission: Submission, exposure: Exposure) -> None:
        assert core.sealer is not None
        files = [DeclaredFile(name) for name in submission.files]
        declaration = Declaration(submission.key, exposure, files, token=submission.token)
        try:
            plan = core.sealer.declare_object(declaration, self._scheduler.now)
            self._summit.disk.check_space()
        except RetryableError:
            submission.is_finished = False
            return
        for upload in (upload for upload in plan.uploads if upload.is_needed):
            submission.is_finished = False
            relay = next(
                (self._relays[name] for name in upload.relays if self._relays[name].is_responsive), None
            )
            if relay is not None:
                upload_s = self._scheduler.rng.uniform(0, _MAX_UPLOAD_S)
                file, ticket = submission.files[upload.name], decode_ticket(upload.ticket)
                self._scheduler.call_later(upload_s, relay.create_callback(relay.store_upload), file, ticket)
