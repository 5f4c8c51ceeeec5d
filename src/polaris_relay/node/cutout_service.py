"""Answers gateways' cutout requests at a relay, from the files that it stores."""

import time
from collections.abc import Callable

from polaris_relay.model.custody_messages import Urgency
from polaris_relay.model.errors import InvalidInputError, PolarisError
from polaris_relay.model.gateway_messages import CutoutFiles, CutoutReply, CutoutRequest
from polaris_relay.model.network import Envelope, Message, Priority
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.pool import CorruptInputError, WorkerPool
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.file_store import FileStore

MAX_ACTIVE_REQUESTS = 256


class CutoutService:
    def __init__(
        self, store: FileStore, pool: WorkerPool, send: Callable[[str, Message, Priority], None]
    ) -> None:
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

    async def _compute_cutouts(self, request: CutoutRequest) -> list[CutoutFiles] | None:
        science_path = await self._store.get_path(request.task.science)
        reference_path = await self._store.get_path(request.task.reference)
        if science_path is None or reference_path is None:
            return None
        if not request.positions:
            return []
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
