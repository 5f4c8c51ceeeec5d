"""Answers gateways' cutout requests at the relay that stores the science file.

Placement need not put the reference on the same relay, so the relay fetches it from a sibling on demand.
"""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.model.custody_messages import FileRequest, Urgency
from polaris_relay.model.errors import InvalidInputError, PolarisError
from polaris_relay.model.gateway_messages import CutoutFiles, CutoutReply, CutoutRequest
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.network import Envelope, Message, Priority
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.pool import CorruptInputError, WorkerPool
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.file_store import FileStore

MAX_ACTIVE_REQUESTS = 256
FETCH_TIMEOUT_S = 10.0
LOCATE_DELAY_S = 0.5
"""A relay that lacks the reference answers a request without positions after one that has both files."""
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
    ) -> None:
        self._node_name = node_name
        relays = config.list_nodes(config.nodes[node_name].site, NodeRole.RELAY)
        self._siblings = [relay for relay in relays if relay != node_name]
        self._store = store
        self._pool = pool
        self._send = send
        self._tasks = TaskSet()

    def handle_message(self, envelope: Envelope) -> None:
        request = envelope.message
        if not isinstance(request, CutoutRequest):
            return
        if len(self._tasks) >= MAX_ACTIVE_REQUESTS:
            self._send(envelope.source, CutoutReply(request.request_id, None), Priority.CONTROL)
        else:
            self._tasks.start_task(self._answer_request(envelope.source, request))

    async def _answer_request(self, gateway: str, request: CutoutRequest) -> None:
        try:
            reply = CutoutReply(request.request_id, await self._compute_cutouts(request))
        except InvalidInputError as error:
            reply = CutoutReply(request.request_id, None, str(error))
        except PolarisError:
            reply = CutoutReply(request.request_id, None)
        self._send(gateway, reply, Priority.BULK if reply.cutouts else Priority.CONTROL)

    async def _fetch_reference(self, file: FileKey, timeout_s: float) -> Path | None:
        """Return the path of `file`, or None if no sibling has sent it within `timeout_s`."""
        request_time = start_time = time.monotonic()
        while (path := await self._store.get_path(file)) is None and self._siblings:
            if time.monotonic() >= start_time + timeout_s:
                break
            if time.monotonic() >= request_time:
                request_time += _REQUEST_INTERVAL_S
                request = FileRequest({self._node_name: [file]}, Urgency.REFERENCE, 0.0)
                for sibling in self._siblings:
                    self._send(sibling, request, Priority.CONTROL)
            await asyncio.sleep(_POLL_INTERVAL_S)
        return path

    async def _compute_cutouts(self, request: CutoutRequest) -> list[CutoutFiles] | None:
        if (science_path := await self._store.get_path(request.task.science)) is None:
            return None
        timeout_s = FETCH_TIMEOUT_S if request.positions else LOCATE_DELAY_S
        reference_path = await self._fetch_reference(request.task.reference, timeout_s)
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
