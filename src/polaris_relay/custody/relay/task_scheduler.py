"""Starts pipeline runs for the science files that a relay holds, and reports results to its ledger."""

from collections.abc import Iterable
from functools import partial

from cachetools import FIFOCache

from polaris_relay.custody.relay.instructions import Instruction, LookUpCustody, RunTask
from polaris_relay.custody.relay.urgency import UrgencyTracker
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.model.custody_messages import (
    FileCustody,
    FileRequest,
    ProcessRequest,
    ProcessResults,
    Urgency,
)
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.network import Outbox

MAX_CACHED_RESULTS = 2048


class TaskScheduler:
    """A run that fails is not retried here: the ledger repeats its ProcessRequest until it has a result."""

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
        self._ledger = config.get_ledger(site)
        self._siblings = [name for name in config.list_nodes(site, NodeRole.RELAY) if name != node_name]
        self._urgencies = urgencies
        self._outbox = outbox
        self._instructions = instructions
        self._running: set[DetectorTask] = set()
        self._results: FIFOCache[DetectorTask, DetectorResult] = FIFOCache(MAX_CACHED_RESULTS)
        self._unsent: dict[DetectorTask, DetectorResult] = {}

    def start_task(self, task: DetectorTask, readout: float, now: float) -> None:
        urgency, readout = self._urgencies.rank_object(task.science.object_key, Urgency.FRESH, readout, now)
        if task not in self._running and task not in self._results:
            self._running.add(task)
            callback = partial(self._handle_outcome, task, readout)
            self._instructions.append(RunTask(task, (urgency, readout), callback))

    def handle_request(self, request: ProcessRequest, sent_time: float) -> None:
        unstarted: dict[FileKey, DetectorTask] = {}
        for task in request.tasks:
            if task in self._results:
                self._unsent[task] = self._results[task]
            elif task not in self._running:
                unstarted[task.science] = task
        if unstarted:
            callback = partial(self._start_held_tasks, unstarted, sent_time - request.age_s)
            self._instructions.append(LookUpCustody(list(unstarted), callback))

    def send_results(self) -> None:
        if self._unsent:
            self._outbox.send(self._ledger, ProcessResults(list(self._unsent.items())))
            self._unsent.clear()

    def _start_held_tasks(
        self, tasks: dict[FileKey, DetectorTask], readout: float, held: Iterable[FileCustody], now: float
    ) -> None:
        for custody in held:
            if custody.is_complete:
                self.start_task(tasks[custody.file], readout, now)

    def _handle_outcome(
        self, task: DetectorTask, readout: float, outcome: DetectorResult | FileKey | None, now: float
    ) -> None:
        self._running.discard(task)
        if isinstance(outcome, DetectorResult):
            self._results[task] = self._unsent[task] = outcome
        elif outcome == task.reference:
            urgency, _ = self._urgencies.rank_object(task.science.object_key, Urgency.FRESH, readout, now)
            files_by_target = {self._node_name: [task.reference]}
            request = FileRequest(files_by_target, min(urgency, Urgency.REFERENCE), now - readout)
            for sibling in self._siblings:
                self._outbox.send(sibling, request)
