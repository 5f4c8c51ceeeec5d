"""Answers gateways' cutout requests and ledgers' comparison requests at the relay with the science file.

Placement need not put the reference on the same relay, so the relay fetches it from a sibling on demand. A
science file that no relay has is restored from the site's object store.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import InvalidInputError, PolarisError
from polaris_relay.model.identifiers import FileKey, NodeRole
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.pool import CorruptInputError, WorkerPool
from polaris_relay.protocol.custody_messages import ComparisonReply, ComparisonRequest, FileRequest, Urgency
from polaris_relay.protocol.gateway_messages import CutoutFiles, CutoutReply, CutoutRequest
from polaris_relay.protocol.network import Envelope, Message, Priority
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.file_store import FileStore

if TYPE_CHECKING:
    from polaris_relay.node.object_store_service import ObjectStoreService

logger = logging.getLogger(__name__)

MAX_ACTIVE_REQUESTS = 256
MAX_ACTIVE_LOOKUPS = 8192
"""Requests without positions. They go to every relay, and may wait for a slow object store."""
FETCH_TIMEOUT_S = 10.0
LOCATE_DELAY_S = 0.2
"""For a request without positions, a relay with both files answers first, then one without the reference."""
_MAX_COMPARISONS = 16
_POLL_INTERVAL_S = 0.05
_REQUEST_INTERVAL_S = 2.0


class CutoutService:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        store: FileStore,
        pool: WorkerPool,
        send: Callable[[str, Message, Priority], None],
        object_store: "ObjectStoreService | None",
    ) -> None:
        self._node_name = node_name
        relays = config.list_nodes(config.nodes[node_name].site, NodeRole.RELAY)
        self._siblings = [relay for relay in relays if relay != node_name]
        self._store = store
        self._pool = pool
        self._send = send
        self._object_store = object_store
        self._computations, self._lookups = TaskSet(), TaskSet()
        self._comparisons: set[ComparisonRequest] = set()

    def handle_message(self, envelope: Envelope) -> None:
        request = envelope.message
        if (
            isinstance(request, ComparisonRequest)
            and request not in self._comparisons
            and len(self._comparisons) < _MAX_COMPARISONS
        ):
            self._comparisons.add(request)
            self._computations.start_task(self._compare_files(envelope.source, request))
        if not isinstance(request, CutoutRequest):
            return
        tasks = self._computations if request.positions else self._lookups
        if len(tasks) >= (MAX_ACTIVE_REQUESTS if request.positions else MAX_ACTIVE_LOOKUPS):
            self._send(envelope.source, CutoutReply(request.request_id, None), Priority.CONTROL)
        else:
            tasks.start_task(self._answer_request(envelope.source, request))

    async def _answer_request(self, gateway: str, request: CutoutRequest) -> None:
        try:
            reply = CutoutReply(request.request_id, await self._compute_cutouts(request))
        except InvalidInputError as error:
            reply = CutoutReply(request.request_id, None, str(error))
        except PolarisError:
            reply = CutoutReply(request.request_id, None)
        self._send(gateway, reply, Priority.BULK if reply.cutouts else Priority.CONTROL)

    async def _compare_files(self, ledger: str, request: ComparisonRequest) -> None:
        """Send no reply if a file is absent or the pool fails. The ledger repeats its request."""
        original, version = request.original, request.version
        try:
            version_path = await self._store.get_path(version)
            if version_path is None and self._object_store is not None:
                self._object_store.request_restore(version, Urgency.BACKLOG)
            if version_path is None:
                return

            def request_original() -> None:
                self._request_from_siblings(original)
                if self._object_store is not None:
                    self._object_store.request_restore(original, Urgency.BACKLOG)

            if original_path := await self._wait_for_file(original, request_original, FETCH_TIMEOUT_S):
                task = DetectorTask(version, original, version.name, "", Exposure(0.0))
                order = Urgency.BACKLOG, time.monotonic()
                comparison = await self._pool.compare_files(task, version_path, original_path, order)
                self._send(ledger, ComparisonReply(original, version, comparison), Priority.CONTROL)
        except CorruptInputError as error:
            await self._store.verify_file(error.file)
        except PolarisError as error:
            logger.warning("cannot compare %s with an earlier version: %s", version, error)
        finally:
            self._comparisons.remove(request)

    async def _wait_for_file(
        self, file: FileKey, request_file: Callable[[], None], timeout_s: float
    ) -> Path | None:
        """Return the path of `file`, or None if `request_file` does not bring it within `timeout_s`."""
        request_time = start_time = time.monotonic()
        while (
            path := await self._store.get_path(file)
        ) is None and time.monotonic() < start_time + timeout_s:
            if time.monotonic() >= request_time:
                request_time += _REQUEST_INTERVAL_S
                request_file()
            await asyncio.sleep(_POLL_INTERVAL_S)
        return path

    def _request_from_siblings(self, file: FileKey) -> None:
        for sibling in self._siblings:
            self._send(
                sibling, FileRequest({self._node_name: [file]}, Urgency.REFERENCE, 0.0), Priority.CONTROL
            )

    async def _compute_cutouts(self, request: CutoutRequest) -> list[CutoutFiles] | None:
        science, reference = request.task.science, request.task.reference
        science_path = await self._store.get_path(science)
        if science_path is None and self._object_store is not None:
            if not request.positions:
                await asyncio.sleep(2 * LOCATE_DELAY_S)
                return [] if await self._object_store.has_file(science) else None
            restore_file = partial(self._object_store.request_restore, science, Urgency.REFERENCE)
            science_path = await self._wait_for_file(science, restore_file, FETCH_TIMEOUT_S)
        if science_path is None:
            return None
        timeout_s = (FETCH_TIMEOUT_S if request.positions else LOCATE_DELAY_S) if self._siblings else 0.0
        reference_path = await self._wait_for_file(
            reference, partial(self._request_from_siblings, reference), timeout_s
        )
        if not request.positions and (reference_path or self._siblings):
            return []
        if reference_path is None:
            return None
        positions = [CutoutPosition(*position) for position in request.positions]
        order = Urgency.BACKLOG, time.monotonic()  # After every subtraction that a batch waits for.
        try:
            results = await self._pool.compute_cutouts(
                request.task, science_path, reference_path, positions, order
            )
        except CorruptInputError as error:
            await self._store.verify_file(error.file)  # Quarantines the file, which starts its repair.
            return None
        return [(cutouts.science, cutouts.reference, cutouts.difference) for cutouts in results]
