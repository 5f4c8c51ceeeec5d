"""Starts pipeline runs for the science files that a relay holds, and reports results to its ledgers."""

import zlib
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial

from cachetools import FIFOCache

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.relay.instructions import Instruction, LookUpCustody, RunTask
from polaris_relay.custody.relay.transfer_queue import SMALL_IMAGE_BYTES
from polaris_relay.custody.relay.urgency import UrgencyTracker
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.protocol.custody_messages import (
    FileCustody,
    FileRequest,
    ProcessRequest,
    ProcessResults,
    Urgency,
)
from polaris_relay.protocol.flow_control import MAX_WINDOW_FILES, FairQueue
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.runtime.host import count_pipeline_workers

MAX_CACHED_RESULT_BYTES = 64 * 1024**2
_MIN_RESULT_BYTES = 32 * 1024
"""The least that a result counts, which limits the cache to 2,048 results."""
MAX_PREPARED_RUNS = 32
"""Runs issued in addition to one per worker, so that no worker waits for the store to find its files."""
_OTHER_SITE_DELAY_S = 600.0
"""An image of the other processing site's half lets those of its class pass that are this much younger."""
_MAX_DUPLICATED_IMAGES = 3
"""Both sites process a fresh image at once, unless this many others are already waiting for the workers."""
_LATE_RUN_DELAY_S = 10.0
"""Among the issued runs, a late one lets the fresh ones pass that are issued up to this much later."""
_LARGE_RUN_DELAY_S = 2.0
"""Likewise for the run of a file over SMALL_IMAGE_BYTES. The issued runs of a mosaic take about a second."""
_MAX_AWAITED_FILES = 8 * MAX_WINDOW_FILES
_RUN_OVERHEAD_BYTES = 1_000_000
"""An instrument is charged the size of each science file, and this much for the run itself."""


@dataclass(eq=False)
class _QueuedImage:
    key: ObjectKey
    order: SchedulingKey
    tasks: deque[DetectorTask] = field(default_factory=deque)
    has_started: bool = False


def _measure_result(result: DetectorResult) -> int:
    return min(max(result.size_bytes, _MIN_RESULT_BYTES), MAX_CACHED_RESULT_BYTES)


class TaskScheduler:
    """Shares the workers among instruments by weight, and issues the runs of each earliest deadline first.

    An image that has started keeps its class at its deadline, so that it finishes. Each processing site
    starts with another half of a backlog.

    A run that fails is not retried here: the ledger repeats its ProcessRequest until it has a result.
    """

    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        urgencies: UrgencyTracker,
        outbox: Outbox,
        instructions: list[Instruction],
    ) -> None:
        site = config.nodes[node_name].site
        self._node_name = node_name
        self._config = config
        self._ledgers = config.list_ledgers(site)
        self._is_primary = config.sites[site].role is SiteRole.PRIMARY
        self._shares_backlog = config.settings.standby_mode == "hot"
        self._siblings = [name for name in config.list_nodes(site, NodeRole.RELAY) if name != node_name]
        self._urgencies = urgencies
        self._outbox = outbox
        self._instructions = instructions
        self._unfinished: set[DetectorTask] = set()
        self._unfinished_counts: dict[ObjectKey, int] = {}
        self.has_finished_image = False
        """Whether the last unfinished task of an image has ended since `send_results`."""
        self._queue: FairQueue[_QueuedImage] = FairQueue(config)
        self._queued_images: dict[ObjectKey, _QueuedImage] = {}
        self._awaited: FIFOCache[FileKey, tuple[DetectorTask, float]] = FIFOCache(_MAX_AWAITED_FILES)
        """By science file, each requested task that has not started, with its readout."""
        self._free_run_count = count_pipeline_workers(config, node_name) + MAX_PREPARED_RUNS
        self._results: FIFOCache[DetectorTask, DetectorResult] = FIFOCache(
            MAX_CACHED_RESULT_BYTES, _measure_result
        )
        self._unsent: dict[str, dict[DetectorTask, DetectorResult]] = {name: {} for name in self._ledgers}
        """By ledger. A new result goes to every replica, and a repeated one to the replica that asked."""

    @property
    def has_unfinished_tasks(self) -> bool:
        return bool(self._unfinished)

    def start_task(self, task: DetectorTask, readout_monotonic: float, now: float) -> None:
        if task in self._unfinished or task in self._results:
            return
        self._unfinished.add(task)
        self._unfinished_counts[task.image_key] = self._unfinished_counts.get(task.image_key, 0) + 1
        if (image := self._queued_images.get(task.image_key)) is None:
            order = self._rank_task(task, readout_monotonic, now)
            image = self._queued_images[task.image_key] = _QueuedImage(task.image_key, order)
            self._queue_image(image)
        image.tasks.append(task)
        self._issue_runs(now)

    def cancel_queued_tasks(self, object_key: ObjectKey) -> None:
        """Drop the tasks of an image that has a batch. A later ProcessRequest would start them again."""
        if image := self._queued_images.pop(object_key, None):
            for task in image.tasks:
                self._finish_task(task)
            self._queue.remove_item(image)

    def handle_file_stored(self, file: FileKey, now: float) -> None:
        if file not in self._awaited:
            return
        task, readout_monotonic = self._awaited.pop(file)
        if self._rank_task(task, readout_monotonic, now).urgency <= Urgency.UNPROCESSED:
            self.start_task(task, readout_monotonic, now)

    def handle_request(self, ledger: str, request: ProcessRequest, sent_time: float, now: float) -> None:
        unstarted: dict[FileKey, DetectorTask] = {}
        for task in request.tasks:
            if task in self._results:
                self._unsent[ledger][task] = self._results[task]
            elif task not in self._unfinished:
                unstarted[task.science] = task
        if unstarted:
            # After a restart, the request may be the only source of the readout time that orders queries.
            order = self._rank_task(next(iter(unstarted.values())), sent_time - request.age_s, now)
            self._awaited.update((file, (task, order.readout_monotonic)) for file, task in unstarted.items())
            callback = partial(self._start_held_tasks, unstarted, order.readout_monotonic)
            self._instructions.append(LookUpCustody(list(unstarted), callback, request_key=ProcessRequest))

    def send_results(self) -> None:
        self.has_finished_image = False
        previous_results: dict[DetectorTask, DetectorResult] = {}
        messages: list[ProcessResults] = []
        for ledger, results in self._unsent.items():
            if results:
                if results != previous_results:  # The mesh encodes a repeated message object once.
                    previous_results, messages = results, ProcessResults.create_messages(results.items())
                for message in messages:
                    self._outbox.send(ledger, message)
                self._unsent[ledger] = {}

    def _finish_task(self, task: DetectorTask) -> None:
        self._unfinished.remove(task)
        if (unfinished_count := self._unfinished_counts.pop(task.image_key)) > 1:
            self._unfinished_counts[task.image_key] = unfinished_count - 1
        else:
            self.has_finished_image = True

    def _rank_task(self, task: DetectorTask, readout_monotonic: float, now: float) -> SchedulingKey:
        claimed = SchedulingKey(Urgency.FRESH, readout_monotonic, task.exposure.instrument or "")
        return self._urgencies.rank_object(task.image_key, claimed, now)

    def _queue_image(self, image: _QueuedImage) -> None:
        """The first result of either site is committed, so equal orders would process each image twice."""
        order, is_for_primary = image.order, zlib.crc32(image.key.object_id.encode()) % 2 == 0
        is_backlog = not order.is_fresh or len(self._queued_images) > _MAX_DUPLICATED_IMAGES
        if is_backlog and self._shares_backlog and is_for_primary != self._is_primary:
            order = order._replace(readout_monotonic=order.readout_monotonic + _OTHER_SITE_DELAY_S)
        self._queue.add_item(image, order)

    def _issue_runs(self, now: float) -> None:
        while self._free_run_count:
            if (image := (starved := self._queue.get_starved()) or self._queue.get_first()) is None:
                return
            order = image.order if image.has_started else image.order.apply_deadline(self._config, now)
            if order != image.order:
                image.order = order
                self._queue_image(image)
                continue
            task, image.has_started = image.tasks.popleft(), True
            self._queue.record_service(order, task.science.size + _RUN_OVERHEAD_BYTES, now)
            if not image.tasks:
                self.cancel_queued_tasks(image.key)
            self._free_run_count -= 1
            start_time = now if order.is_fresh or starved else now + _LATE_RUN_DELAY_S
            start_time += _LARGE_RUN_DELAY_S * (task.science.size > SMALL_IMAGE_BYTES)
            callback = partial(self._handle_outcome, task, order.readout_monotonic)
            self._instructions.append(RunTask(task, order.urgency, start_time, callback))

    def _start_held_tasks(
        self,
        tasks: dict[FileKey, DetectorTask],
        readout_monotonic: float,
        held: Iterable[FileCustody],
        now: float,
    ) -> None:
        for custody in held:
            if custody.is_complete:
                self._awaited.pop(custody.file, None)
                self.start_task(tasks[custody.file], readout_monotonic, now)

    def _handle_outcome(
        self,
        task: DetectorTask,
        readout_monotonic: float,
        outcome: DetectorResult | FileKey | None,
        now: float,
    ) -> None:
        self._finish_task(task)
        self._free_run_count += 1
        self._issue_runs(now)
        if isinstance(outcome, DetectorResult):
            self._results[task] = outcome
            for results in self._unsent.values():
                results[task] = outcome
        elif outcome == task.reference:
            order = self._rank_task(task, readout_monotonic, now)
            files_by_target = {self._node_name: [task.reference]}
            urgency = min(order.urgency, Urgency.REFERENCE)
            request = FileRequest(files_by_target, urgency, now - readout_monotonic, order.instrument)
            for sibling in self._siblings:
                self._outbox.send(sibling, request)
