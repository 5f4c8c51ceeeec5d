"""The production watcher on a real directory, connected to a simulated cluster. All times are virtual."""

import asyncio
import contextlib
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch.inspection import WatchOptions
from polaris_relay.client.watch.watcher import open_watcher
from polaris_relay.config.cluster import Settings
from polaris_relay.ledger.ingest.tickets import decode_ticket
from polaris_relay.ledger.status import get_object_status
from polaris_relay.model.api import Milestone
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import InvalidInputError, RetryableError, UploadRequiredError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.submissions import Wait, WaitState
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.jobs import Job
from polaris_relay.pipeline.worker import run_job
from polaris_relay.protocol.custody_messages import ComparisonReply, ComparisonRequest
from polaris_relay.protocol.network import Outgoing, Priority
from polaris_relay.runtime.local_files import LocalFile, compute_file_key
from polaris_relay.testbed.simulation.cluster import MAIN, SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.process import WALL_CLOCK_ORIGIN
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

STEP_S = 0.5
DEADLINE_S = 18.0
_UPLOAD_GRACE_S = 2.0


class SimulatedClient:
    """The part of AsyncIngestClient that the watcher uses."""

    def __init__(self, observatory, journal_path):
        self._observatory, self._cluster = observatory, observatory.cluster
        self.config, self.journal = self._cluster.config, IngestJournal(journal_path)

    def _call_summit(self, function):
        ledger, results = self._cluster.ledgers[SUMMIT], []
        ledger.run_event(lambda: results.append(function(ledger.machine, self._cluster.scheduler.now)))
        if not results:
            raise RetryableError("the summit ledger does not answer")
        return results[0]

    async def deliver_files(self, declaration, paths_by_name, *, resubmit=False):
        key, observatory = declaration.object_key, self._observatory
        if observatory.refusal:
            raise observatory.refusal
        local_files = {name: LocalFile(path) for name, path in paths_by_name.items()}
        files = {
            name: FileKey(key, name, item.size, item.compute_digest()) for name, item in local_files.items()
        }
        if any(
            item.digest not in (None, files[item.name].digest)
            for item in declaration.files
            if item.name in files
        ):
            raise InvalidInputError("a file has changed")
        if resubmit:
            self.journal.erase_token(key.object_id)
        token = self.journal.record_token(
            key.object_id, self._call_summit(lambda core, now: core.publisher.issue_token(now))
        )
        observatory.tokens.setdefault(key.object_id, set()).add(token)
        readout_time = observatory.readout_times.setdefault(
            key, WALL_CLOCK_ORIGIN + self._cluster.scheduler.now
        )
        declaration = replace(
            declaration, token=token, exposure=replace(declaration.exposure, readout_time=readout_time)
        )
        plan = self._call_summit(lambda core, now: core.ingest.declare_object(declaration, now))
        plan.uploads.sort(key=lambda upload: upload.name in observatory.blocked_names)
        for upload in (upload for upload in plan.uploads if upload.is_needed and upload.name in files):
            while upload.name in observatory.blocked_names:
                await observatory.step_event.wait()
            file, relay = files[upload.name], self._cluster.relays[upload.relays[0]]
            if not (stored_path := observatory.get_stored_path(file)).exists():  # A thread may be reading it.
                stored_path.write_bytes(paths_by_name[upload.name].read_bytes())
            relay.run_event(relay.store_upload, file, decode_ticket(upload.ticket))
        return SubmissionHandle(key, plan.submission_id, declaration, tuple(files.values()))

    async def wait_for_files(self, handle, milestone, *, timeout_s):
        pairs = tuple((file.name, file.digest) for file in handle.files)
        is_keyed = handle.declaration.exposure.key is not None
        wait = Wait(handle.object_key, handle.submission_id, milestone, pairs, is_per_file=is_keyed)
        end_time = self._cluster.scheduler.now + _UPLOAD_GRACE_S
        while True:
            with contextlib.suppress(RetryableError):
                state = self._call_summit(lambda core, now: core.ingest.waits.examine_wait(wait, now)).state
                if state is WaitState.REACHED:
                    return handle.object_key.object_id
                if state is WaitState.DECLARE_AGAIN and self._cluster.scheduler.now > end_time:
                    break
            await self._observatory.step_event.wait()
        raise UploadRequiredError("the summit lacks files", tuple(name for name, _ in pairs))

    wait_for_milestone = wait_for_files

    async def abandon_files(self, handle, names, *, timeout_s):
        return await self.get_object_status(handle.object_key)

    async def get_object_status(self, key):
        return self._call_summit(lambda core, now: get_object_status(core, key, now))


class WatchedCluster:
    def __init__(self, root: Path, **settings):
        settings = Settings(deadline_s=DEADLINE_S, seal_timeout_s=60.0, **settings)
        self.cluster = ScriptedCluster(
            SimulationOptions(Scope.SYSTEM, 1, 0, settings=settings, tick_interval_s=0.1)
        )
        self.root, self.directory, self.journal_path = (
            root,
            root / "camera",
            root / "journal" / "ingest.sqlite",
        )
        self.directory.mkdir()
        (root / "stored").mkdir()
        self.step_event, self.watcher, self._stack = asyncio.Event(), None, contextlib.AsyncExitStack()
        self.tokens, self.readout_times = {}, {}
        self.notices = []
        """The image ID, the path and the digest of each file in a notice."""
        self.refusal = None
        """An error that every upload raises."""
        self.blocked_names = set()
        """The files whose upload does not finish while they are in this set."""
        self._send_message, self.cluster.network.send_message = (
            self.cluster.network.send_message,
            self._intercept_message,
        )

    @property
    def now(self):
        return self.cluster.scheduler.now

    def set_link_state(self, is_up):
        self.cluster.network.cuts = [] if is_up else [("summit-base", site) for site in ("summit", "base")]
        self.cluster.update_topology()

    def erase_summit(self):
        for process in self.cluster.list_site_processes("summit"):
            process.replace_disk(None)
            process.start_process()

    def get_stored_path(self, file):
        return self.root / "stored" / file.digest.hex()

    def _intercept_message(self, source, outgoing):
        """Compare the uploaded bytes, as the relay's worker would."""
        if not isinstance(request := outgoing.message, ComparisonRequest):
            self._send_message(source, outgoing)
        elif all(
            map(
                self.cluster.relays[outgoing.destination].disk.holds_file, (request.original, request.version)
            )
        ):
            task = DetectorTask(request.version, request.original, "", "", Exposure(0.0))
            paths = (str(self.get_stored_path(file)) for file in (task.science, task.reference))
            comparison = run_job(Job(task, *paths, is_comparison=True)).comparison or Comparison()
            reply = ComparisonReply(request.original, request.version, comparison)
            self._send_message(outgoing.destination, Outgoing(source, reply, Priority.CONTROL))

    async def submit_object(self, key, paths, camera_id=None):
        """Submit `paths` without a key, and wait until they are saved."""
        client = SimulatedClient(self, self.root / "other-journal.sqlite")
        with contextlib.closing(client.journal):
            handle = await client.deliver_files(
                replace(create_declaration(key, paths), camera_id=camera_id),
                {path.name: path for path in paths},
            )
            milestone = Milestone.SAVED if key.kind is ObjectKind.IMAGE else Milestone.DISTRIBUTED
            wait = asyncio.create_task(client.wait_for_milestone(handle, milestone, timeout_s=None))
            await self.advance_until(wait.done)
            await wait

    async def start_watcher(self, **options):
        await self.kill_watcher()
        client = SimulatedClient(self, self.journal_path)
        self._stack.callback(client.journal.close)
        context = open_watcher(
            client, self.directory, WatchOptions(**options), lambda status: None, self._record_notice
        )
        self.watcher = await self._stack.enter_async_context(context)
        await self.watcher.run_step(self.now)

    async def kill_watcher(self):
        self.watcher = None
        await self._stack.aclose()

    def _record_notice(self, image_id, files):
        """A listed file must be in the image's manifests, and at two sites now."""
        manifests = self.cluster.ledgers[SUMMIT].machine.manifests.list_manifests(
            ObjectKey(ObjectKind.IMAGE, image_id)
        )
        stored = {entry.file.digest: entry.file for manifest in manifests for entry in manifest.entries}
        for file, digest in files:
            assert (
                compute_file_key(stored[digest].object_key, self.get_stored_path(stored[digest])).digest
                == digest
            )
            assert self.get_stored_path(stored[digest]).read_bytes() == file.path.read_bytes()
            assert any(
                len(self.cluster.checker.find_file_sites(entry.file)) >= 2
                for m in manifests
                for entry in m.entries
                if entry.file.digest == digest
            )
            self.notices.append((image_id, file.path, digest))

    async def advance_clock(self, duration_s=STEP_S):
        for _ in range(round(duration_s / STEP_S)):
            self.cluster.scheduler.advance_clock(STEP_S)
            event, self.step_event = self.step_event, asyncio.Event()
            event.set()
            await asyncio.sleep(0)
            if self.watcher:
                await self.watcher.run_step(self.now)
                await asyncio.sleep(0)

    async def advance_until(self, condition, timeout_s=60.0):
        end_time = self.now + timeout_s
        while not condition():
            assert self.now < end_time, f"the condition is false after timeout_s={timeout_s}"
            await self.advance_clock()

    def list_batches(self):
        """Return the digests of the files that each committed batch has alerts for, by image ID."""
        batches, digests = self.cluster.ledgers[MAIN].machine.batches, {}
        for image_id, header in self.cluster.checker.published.items():
            if batch := batches.get_batch(header.sequence):
                detectors = {
                    item.detector for item in batch.decode_batch().results if item.status is DetectorStatus.OK
                }
                digests[image_id] = [
                    e.file.digest for e in batch.manifest.batch_entries if e.detector in detectors
                ]
        return digests

    def list_withheld_files(self):
        """Return the reason of each file that `status` names, by digest."""
        core = self.cluster.ledgers[MAIN].machine
        statuses = (
            get_object_status(core, key, self.now)
            for key in self.readout_times
            if core.manifests.list_sequences(key)
        )
        return {
            bytes.fromhex(file.blake3): file.reason for status in statuses for file in status.withheld_files
        }
