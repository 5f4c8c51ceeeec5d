"""Submits the images of an audit in every documented way, with stalls and client deaths.

A camera submits an image until it is told that the image is saved, and never again: from then on, only the
cluster has it. A disturbed image has client processes of its own, so that a signal delays no other image.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from polaris_relay.storage.files.layout import list_directory
from polaris_relay.testbed.audit.claims import ClaimRecorder
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.product import ClientError, ClientProgram, Product, signal_process
from polaris_relay.testbed.audit.record import AuditRecord, ReferenceRecord, SubmissionRecord
from polaris_relay.testbed.audit.workload import (
    Disturbance,
    ImagePlan,
    IngestMethod,
    Reference,
    Workload,
    get_detector,
)
from polaris_relay.testbed.scenario.record import ImageRecord, RunClock
from polaris_relay.testbed.sky import PROFILES

_HOST_COUNT = 3
_FIRST_FILE_POLL_INTERVAL_S = 0.005
_UPLOAD_RETRY_INTERVAL_S = 5.0
_STATUS_INTERVAL_S = 0.25
_SUBSET_INTERVAL_S = 2.0
_COMMAND_TIMEOUT_S = 86_400
_LATE_HOST_COUNTS = {Disturbance.STALL: 2, Disturbance.STRAGGLER: 1, Disturbance.DEAD_READOUT_HOST: 1}
_CLIENT_SIGNALS = {Disturbance.STALL: signal.SIGSTOP, Disturbance.CLIENT_DEATH: signal.SIGKILL}


def _write_files(paths: list[Path], directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for path in paths:
        shutil.copyfile(path, directory / path.name)


class Cameras:
    def __init__(
        self,
        product: Product,
        workload: Workload,
        claims: ClaimRecorder,
        inspector: CopyInspector,
        record: AuditRecord,
        clock: RunClock,
    ) -> None:
        self._product = product
        self._workload = workload
        self._claims = claims
        self._inspector = inspector
        self._record = record
        self._clock = clock
        self._programs: dict[str, ClientProgram] = {}
        self._exit_stack = contextlib.AsyncExitStack()
        self._fields_with_reference: dict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._watcher_reports: dict[str, asyncio.Event] = defaultdict(asyncio.Event)

    @contextlib.asynccontextmanager
    async def start_clients(self) -> AsyncIterator[None]:
        """Run the processes that the undisturbed images share."""
        async with self._exit_stack as stack:
            for name in ("camera", "second-camera", "operator", *(f"host-{n}" for n in range(_HOST_COUNT))):
                self._programs[name] = await stack.enter_async_context(self._product.start_program(name))
            await stack.enter_async_context(self._run_watcher("watcher", PROFILES["tiny"].detector_count))
            yield

    async def submit_reference(self, reference: Reference, start_s: float) -> None:
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        key, entry = reference.key, ReferenceRecord(reference.field, self._clock.elapsed_s)
        self._record.references[key.object_id] = entry
        paths = self._workload.originals[key]
        with self._record_failure(key.object_id):
            await self._programs["operator"].call_method(
                "add_reference", paths=paths, reference_id=key.object_id, wait=reference.wait
            )
            entry.confirmed_s = self._clock.elapsed_s
        self._fields_with_reference[reference.field].set()

    async def submit_image(self, plan: ImagePlan, start_s: float) -> None:
        """Read the image out at `start_s`, or as soon as its field has a reference."""
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        await self._fields_with_reference[plan.field].wait()
        image_id, images, readout_s = plan.key.object_id, self._record.run.images, self._clock.elapsed_s
        images[image_id] = ImageRecord(image_id, len(images), readout_s)
        detectors = list(map(get_detector, self._workload.originals[plan.key]))
        self._record.submissions[image_id] = SubmissionRecord(plan, detectors, readout_s)
        submit = {
            IngestMethod.PYTHON: self._submit_with_library,
            IngestMethod.COMMAND: self._submit_with_command,
            IngestMethod.WATCHER: self._submit_with_watcher,
            IngestMethod.SEVERAL_HOSTS: self._submit_from_hosts,
        }[plan.method]
        observer = asyncio.create_task(self._record_punctual_detectors(plan))
        self._exit_stack.callback(observer.cancel)
        with self._record_failure(image_id):
            if plan.disturbance is Disturbance.SECOND_CAMERA:
                await self._submit_from_two_cameras(plan, time.time())
            elif plan.disturbance is Disturbance.SUBSETS:
                await self._submit_subsets(plan, time.time())
            else:
                await submit(plan, time.time())
                await self._claims.record_claim(plan.key, "saved")

        if observer.done():
            observer.result()
        observer.cancel()

    async def _record_punctual_detectors(self, plan: ImagePlan) -> None:
        await asyncio.sleep(self._record.run.deadline_s / 2)
        image_id = plan.key.object_id
        if (
            self._record.run.images[image_id].held_s is None
            and plan.disturbance is not Disturbance.SECOND_CAMERA
        ):
            directories = self._inspector.list_directories("summit", plan.key)
            names = {name for directory in directories for name in list_directory(directory)}
            paths = (path for path in self._workload.originals[plan.key] if path.name in names)
            self._record.submissions[image_id].punctual_detectors = list(map(get_detector, paths))

    @contextlib.contextmanager
    def _record_failure(self, object_id: str) -> Iterator[None]:
        try:
            yield
        except* ClientError as group:
            self._record.ingest_errors.append(f"the ingest of {object_id} failed: {group.exceptions[0]}")

    async def _wait_for_disturbance_end(self, plan: ImagePlan) -> None:
        await asyncio.sleep(plan.delay_s)
        self._record.submissions[plan.key.object_id].ready_s = self._clock.elapsed_s

    async def _disturb_client(
        self, plan: ImagePlan, process: asyncio.subprocess.Process, call: Awaitable[object]
    ) -> bool:
        """Await `call`, and signal `process` at the summit's first file. Return whether `call` completed."""
        task = asyncio.ensure_future(call)
        directories = self._inspector.list_directories("summit", plan.key)
        try:
            while plan.disturbance in _CLIENT_SIGNALS and not task.done():
                if any(map(os.path.exists, directories)):
                    signal_process(process, _CLIENT_SIGNALS[plan.disturbance])
                    await self._wait_for_disturbance_end(plan)
                    if plan.disturbance is Disturbance.CLIENT_DEATH:
                        await asyncio.gather(task, return_exceptions=True)
                        return False
                    signal_process(process, signal.SIGCONT)
                    break
                await asyncio.sleep(_FIRST_FILE_POLL_INTERVAL_S)
            await task
        finally:
            task.cancel()
        return True

    async def _call_program(
        self, plan: ImagePlan, name: str, call: Callable[[ClientProgram], Awaitable[object]]
    ) -> None:
        """Make `call` in a process with the journal of `name`, and again in a new one if that is killed."""
        async with self._product.start_program(name) as program:
            if await self._disturb_client(plan, program.process, call(program)):
                return
        async with self._product.start_program(name) as program:
            await call(program)

    async def _submit_with_library(self, plan: ImagePlan, readout_time: float) -> None:
        async def ingest_image(program: ClientProgram) -> None:
            paths = self._workload.originals[plan.key]
            await self._call_ingest(program, plan, paths, readout_time, "held")
            if plan.disturbance is Disturbance.NONE:  # Another reply may be read long after it was true.
                await self._claims.record_claim(plan.key, "ingested")
            await self._call_ingest(program, plan, paths, readout_time, "saved")

        if plan.disturbance is Disturbance.NONE:
            await ingest_image(self._programs["camera"])
        else:
            await self._call_program(plan, "camera", ingest_image)

    async def _call_ingest(
        self, program: ClientProgram, plan: ImagePlan, paths: list[Path], readout_time: float, wait: str
    ) -> None:
        options: dict[str, Any] = {
            "readout_time": readout_time,
            "reference_id": plan.reference_id,
            "wait": wait,
        }
        await program.call_method("ingest_image", paths=paths, image_id=plan.key.object_id, **options)

    async def _submit_from_two_cameras(self, plan: ImagePlan, readout_time: float) -> None:
        submission = self._record.submissions[plan.key.object_id]

        async def ingest_image(name: str, camera_index: int) -> None:
            paths = self._inspector.contested_exposures[plan.key][camera_index]
            try:
                await self._call_ingest(self._programs[name], plan, paths, readout_time, "saved")
            except ClientError as error:
                if error.error_type != "ConflictError":
                    raise
                submission.conflict_count += 1
                if f"{plan.key.object_id}+rival" in str(error):
                    submission.acknowledged_cameras.append(camera_index)
            else:
                if not self._record.run.images[plan.key.object_id].saved_s:
                    self._workload.originals[plan.key] = paths
                submission.acknowledged_cameras.append(camera_index)
                await self._claims.record_claim(plan.key, "saved", paths)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(ingest_image("camera", 0))
            tasks.create_task(ingest_image("second-camera", 1))

    async def _submit_subsets(self, plan: ImagePlan, readout_time: float) -> None:
        """Submit a third of the files late, one of them alone. Only after a conflict, submit every file."""
        image_id, paths, camera = (
            plan.key.object_id,
            self._workload.originals[plan.key],
            self._programs["camera"],
        )
        late_count = len(paths) // _HOST_COUNT

        async def ingest_subset(subset: list[Path]) -> None:
            try:
                await self._call_ingest(camera, plan, subset, time.time(), "saved")
            except ClientError as error:
                if error.error_type != "ConflictError":
                    raise
                await self._call_ingest(camera, plan, paths, readout_time, "saved")
            await self._claims.record_claim(plan.key, "saved")

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._wait_for_disturbance_end(plan))
            declaration = await camera.call_method(
                "declare_image", paths=paths, image_id=image_id, readout_time=readout_time
            )
            await camera.call_method("upload_files", declaration=declaration, paths=paths[late_count:])
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(ingest_subset(paths[:1]))
            await asyncio.sleep(_SUBSET_INTERVAL_S)
            tasks.create_task(ingest_subset(paths[1:late_count]))

    async def _submit_with_command(self, plan: ImagePlan, readout_time: float) -> None:
        image_id = plan.key.object_id
        arguments = (
            *("ingest", self._workload.originals[plan.key][0].parent, "--image-id", image_id),
            *("--readout-time", datetime.fromtimestamp(readout_time, UTC).isoformat()),
            *("--wait", "saved", "--timeout", _COMMAND_TIMEOUT_S),
        )
        async with self._product.start_command("command", *arguments) as process:
            if await self._disturb_client(plan, process, self._product.wait_for_command("command", process)):
                return
        await self._product.run_command("command", *arguments)

    @contextlib.asynccontextmanager
    async def _run_watcher(self, name: str, file_count: int) -> AsyncIterator[asyncio.subprocess.Process]:
        async def read_reports(output: asyncio.StreamReader) -> None:
            async for line in output:
                self._watcher_reports[json.loads(line)["image_id"]].set()

        (directory := self._get_watched_directory(name)).mkdir(exist_ok=True)
        arguments = (
            "ingest",
            "--watch",
            directory,
            "--file-count",
            file_count,
            "--image-id-pattern",
            ".+",
            "--json",
        )
        async with self._product.start_command(name, *arguments) as process:
            assert process.stdout is not None
            reader = asyncio.create_task(read_reports(process.stdout))
            try:
                yield process
            finally:
                reader.cancel()

    def _get_watched_directory(self, name: str) -> Path:
        return self._product.directory / f"{name}-input"

    async def _submit_with_watcher(self, plan: ImagePlan, _readout_time: float) -> None:
        image_id, paths = plan.key.object_id, self._workload.originals[plan.key]
        name = "watcher" if plan.disturbance is Disturbance.NONE else f"watcher-{image_id}"
        directory = self._get_watched_directory(name) / image_id
        late_count = len(paths) * _LATE_HOST_COUNTS.get(plan.disturbance, 0) // _HOST_COUNT
        late_count += plan.disturbance is Disturbance.LATE_FILE
        await asyncio.to_thread(_write_files, paths[late_count:], directory)

        async def write_late_files() -> None:
            await self._wait_for_disturbance_end(plan)
            await asyncio.to_thread(_write_files, paths[:late_count], directory)

        if plan.disturbance is Disturbance.CLIENT_DEATH:
            async with self._run_watcher(name, len(paths)) as process:
                await self._disturb_client(plan, process, process.wait())
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            if plan.disturbance is not Disturbance.NONE:
                await stack.enter_async_context(self._run_watcher(name, len(paths)))
            writer = tasks.create_task(write_late_files()) if late_count else None
            await self._watcher_reports[image_id].wait()
            while not await self._programs["camera"].call_method("is_saved", image_id=image_id):
                await asyncio.sleep(_STATUS_INTERVAL_S)
            if writer is not None and not writer.done():
                await self._claims.record_claim(plan.key, "saved")
                self._exit_stack.push_async_exit(stack.pop_all())  # It has yet to send the late files.

    async def _try_saving(self, declaration: str, abandoned_names: list[str]) -> bool:
        """Abandon `abandoned_names`, and return whether the image is saved within a timeout."""
        options: dict[str, Any] = {"abandoned_names": abandoned_names, "timeout_s": _UPLOAD_RETRY_INTERVAL_S}
        try:
            await self._programs["camera"].call_method("wait_until_saved", declaration=declaration, **options)
        except ClientError as error:
            if error.error_type not in ("RetryableError", "NotFoundError"):
                raise
            return False
        return True

    async def _submit_from_hosts(self, plan: ImagePlan, readout_time: float) -> None:
        image_id, paths = plan.key.object_id, self._workload.originals[plan.key]
        coordinator, submission = self._programs["camera"], self._record.submissions[image_id]
        declaration = await coordinator.call_method(
            "declare_image", paths=paths, image_id=image_id, readout_time=readout_time
        )
        shares = [paths[index::_HOST_COUNT] for index in range(_HOST_COUNT)]
        ready_hosts: set[int] = set()
        abandoned_names: list[str] = []

        async def upload_share(index: int, program: ClientProgram | None = None) -> None:
            program = program or self._programs[f"host-{index}"]
            await program.call_method("upload_files", declaration=declaration, paths=shares[index])

        async def run_host(index: int) -> None:
            if index < _LATE_HOST_COUNTS.get(plan.disturbance, 0):
                await self._wait_for_disturbance_end(plan)
            if index == 0 and plan.disturbance is Disturbance.DEAD_READOUT_HOST:
                abandoned_names.extend(path.name for path in shares[0])
                submission.abandoned_detectors = list(map(get_detector, shares[0]))
                self._workload.originals[plan.key] = [path for path in paths if path not in shares[0]]
                return
            if index == 0 and plan.disturbance is Disturbance.CLIENT_DEATH:
                await self._call_program(plan, "host-0", lambda program: upload_share(0, program))
            else:
                await upload_share(index)
            ready_hosts.add(index)

        async with asyncio.TaskGroup() as tasks:
            hosts = [tasks.create_task(run_host(index)) for index in range(_HOST_COUNT)]
            while not await self._try_saving(declaration, abandoned_names):
                await asyncio.gather(*map(upload_share, ready_hosts))
            if not all(host.done() for host in hosts):
                await self._claims.record_claim(plan.key, "saved")  # The disks may not be complete yet.
