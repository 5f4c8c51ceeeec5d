"""Starts pipeline runs for the science files that a relay holds, and reports results to its ledgers."""

import heapq
import itertools
import zlib
from collections.abc import Iterable
from functools import partial

from cachetools import FIFOCache

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.relay.instructions import Instruction, LookUpCustody, RunTask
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
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.runtime.host import count_pipeline_workers

MAX_CACHED_RESULT_BYTES = 64 * 1024**2
_MIN_RESULT_BYTES = 32 * 1024
"""The least that a result counts, which limits the cache to 2,048 results."""
MAX_PREPARED_RUNS = 32
"""Runs issued in addition to one per worker, so that no worker waits for the store to find its files."""
_OTHER_SITE_DELAY_S = 600.0
"""A late image of the other processing site's half lets images pass that were read out this much later."""


def _measure_result(result: DetectorResult) -> int:
    return min(max(result.size_bytes, _MIN_RESULT_BYTES), MAX_CACHED_RESULT_BYTES)


class TaskScheduler:
    """Issues runs earliest deadline first. Each processing site starts with another half of the late images.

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
        self._settings = config.settings
        self._ledgers = config.list_ledgers(site)
        self._is_primary = config.sites[site].role is SiteRole.PRIMARY
        self._shares_backlog = config.settings.standby_mode == "hot"
        self._siblings = [name for name in config.list_nodes(site, NodeRole.RELAY) if name != node_name]
        self._urgencies = urgencies
        self._outbox = outbox
        self._instructions = instructions
        self._unfinished: set[DetectorTask] = set()
        self._queue: list[tuple[SchedulingKey, int, RunTask]] = []
        self._arrival_indexes = itertools.count()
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
        order = self._rank_image(task.image_key, readout_monotonic, now)
        if task not in self._unfinished and task not in self._results:
            self._unfinished.add(task)
            callback = partial(self._handle_outcome, task, order.readout_monotonic)
            get_order = partial(self._apply_backlog_share, task.image_key, order)
            run = RunTask(task, get_order(now), callback, get_order)
            heapq.heappush(self._queue, (run.order, next(self._arrival_indexes), run))
            self._issue_runs(now)

    def cancel_queued_tasks(self, object_key: ObjectKey) -> None:
        """Drop the tasks of an image that has a batch. A later ProcessRequest would start them again."""
        self._unfinished -= {run.task for *_, run in self._queue if run.task.image_key == object_key}
        self._queue = [entry for entry in self._queue if entry[-1].task in self._unfinished]
        heapq.heapify(self._queue)

    def handle_request(self, ledger: str, request: ProcessRequest, sent_time: float, now: float) -> None:
        unstarted: dict[FileKey, DetectorTask] = {}
        for task in request.tasks:
            if task in self._results:
                self._unsent[ledger][task] = self._results[task]
            elif task not in self._unfinished:
                unstarted[task.science] = task
        if unstarted:
            # After a restart, the request may be the only source of the readout time that orders queries.
            key = next(iter(unstarted.values())).image_key
            order = self._rank_image(key, sent_time - request.age_s, now)
            callback = partial(self._start_held_tasks, unstarted, order.readout_monotonic)
            self._instructions.append(LookUpCustody(list(unstarted), callback, request_key=ProcessRequest))

    def send_results(self) -> None:
        for ledger, results in self._unsent.items():
            for message in ProcessResults.create_messages(results.items()):
                self._outbox.send(ledger, message)
            results.clear()

    def _rank_image(self, key: ObjectKey, readout_monotonic: float, now: float) -> SchedulingKey:
        return self._urgencies.rank_object(key, SchedulingKey(Urgency.FRESH, readout_monotonic), now)

    def _apply_backlog_share(self, key: ObjectKey, order: SchedulingKey, now: float) -> SchedulingKey:
        """The first result of either site is committed, so equal orders would process each image twice."""
        order = order.apply_deadline(self._settings, now)
        is_for_primary = zlib.crc32(key.object_id.encode()) % 2 == 0
        if order.is_fresh or not self._shares_backlog or is_for_primary == self._is_primary:
            return order
        return order._replace(readout_monotonic=order.readout_monotonic + _OTHER_SITE_DELAY_S)

    def _issue_runs(self, now: float) -> None:
        while self._queue and self._free_run_count:
            order, arrival_index, run = heapq.heappop(self._queue)
            if (current_order := run.get_order(now)) > order:
                heapq.heappush(self._queue, (current_order, arrival_index, run))
            else:
                self._free_run_count -= 1
                self._instructions.append(run)

    def _start_held_tasks(
        self,
        tasks: dict[FileKey, DetectorTask],
        readout_monotonic: float,
        held: Iterable[FileCustody],
        now: float,
    ) -> None:
        for custody in held:
            if custody.is_complete:
                self.start_task(tasks[custody.file], readout_monotonic, now)

    def _handle_outcome(
        self,
        task: DetectorTask,
        readout_monotonic: float,
        outcome: DetectorResult | FileKey | None,
        now: float,
    ) -> None:
        self._unfinished.discard(task)
        self._free_run_count += 1
        self._issue_runs(now)
        if isinstance(outcome, DetectorResult):
            self._results[task] = outcome
            for results in self._unsent.values():
                results[task] = outcome
        elif outcome == task.reference:
            urgency = self._rank_image(task.image_key, readout_monotonic, now).urgency
            files_by_target = {self._node_name: [task.reference]}
            request = FileRequest(files_by_target, min(urgency, Urgency.REFERENCE), now - readout_monotonic)
            for sibling in self._siblings:
                self._outbox.send(sibling, request)
