"""The routes on which a summit ledger serves cameras: as HTTP requests, and on ingest streams."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.event_queue import EventClass
from polaris_relay.ledger.ingest.core import IngestCore
from polaris_relay.ledger.ingest.waits import NumberedUpdate, Session
from polaris_relay.ledger.status import get_object_status
from polaris_relay.model.api import Declaration, ErrorBody, ObjectStatus, SummitIdentity, UploadPlan
from polaris_relay.model.errors import InvalidInputError, PolarisError, ProtocolError, RetryableError
from polaris_relay.model.http_errors import get_error_status
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.submissions import WAITS_PATH, Wait, WaitReply, WaitRequest, WaitState, WaitUpdate
from polaris_relay.node.http_server import (
    DEFAULT_ERROR_STATUS,
    decode_json_body,
    detach_stream,
    read_json_body,
    require_role,
)
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.object_access import omit_private_alerts
from polaris_relay.protocol.ingest_stream import (
    INGEST_STREAM_PATH,
    MAX_REQUEST_MESSAGE_BYTES,
    RequestKind,
    StreamReply,
    StreamRequest,
    encode_body,
    encode_messages,
    request_decoder,
)
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.blocking_sockets import FrameSocket
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.message_stream import MessageStream
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.security.credentials import CredentialRole, get_peer_expiry_time

logger = logging.getLogger(__name__)

_MAX_CALLS_PER_STREAM = 1024


def require_ingest(core: LedgerCore) -> IngestCore:
    if core.ingest is None:
        raise InvalidInputError(
            f"this route is served by the source site's ledger, not by {core.context.site}"
        )
    return core.ingest


async def _get_identity(driver: LedgerDriver) -> SummitIdentity:
    incarnation = await driver.call_core(
        lambda core, now: core.publisher.issue_token(now), event_class=EventClass.CONTROL
    )
    return SummitIdentity(incarnation, time.monotonic())


async def _declare_object(driver: LedgerDriver, declaration: Declaration) -> UploadPlan:
    return await driver.call_core(
        lambda core, now: require_ingest(core).declare_object(declaration, now),
        is_write=True,
        event_class=EventClass.INTAKE,
        flow=declaration.exposure.instrument or "",
    )


class _StatusCache:
    """The statuses of one step of the ledger, which any number of waits share. Only its thread uses it."""

    def __init__(self) -> None:
        self._step_time: float | None = None
        self._statuses: dict[ObjectKey, ObjectStatus] = {}

    def get_status(self, core: LedgerCore, key: ObjectKey) -> ObjectStatus:
        if (step_time := core.context.outbox.now) is None or step_time != self._step_time:
            self._step_time, self._statuses = step_time, {}
        if key not in self._statuses:
            status = get_object_status(core, key, time.monotonic())
            self._statuses[key] = omit_private_alerts(core.context.config, status)
        return self._statuses[key]


class _ClientWaits:
    """The waits of one connection. `handle_outcome` runs on the event loop, after the step's commit."""

    def __init__(
        self,
        driver: LedgerDriver,
        statuses: _StatusCache,
        handle_outcome: Callable[[int, WaitUpdate | PolarisError], None],
    ) -> None:
        self._statuses = statuses
        self._driver = driver
        self._handle_outcome = handle_outcome
        self._session: Session | None = None
        """Only the driver's thread uses it."""

    def add_waits(self, waits: dict[int, Wait]) -> None:
        def add_to_session(core: LedgerCore, now: float) -> None:
            self._session = self._session or Session(partial(self._send_updates, core))
            for number, wait in waits.items():
                try:
                    require_ingest(core).waits.add_wait(self._session, number, wait)
                except PolarisError as error:
                    self._driver.call_after_commit(partial(self._handle_outcome, number, error))

        self._driver.post_event(add_to_session, EventClass.WORK)

    def remove_waits(self, numbers: list[int] | None = None) -> None:
        """None removes all."""

        def remove_from_session(core: LedgerCore, now: float) -> None:
            if self._session and core.ingest:
                core.ingest.waits.remove_waits(self._session, numbers or self._session.entries)

        self._driver.post_event(remove_from_session, EventClass.WORK)

    def _send_updates(self, core: LedgerCore, updates: list[NumberedUpdate]) -> None:
        outcomes: dict[int, WaitUpdate | PolarisError] = {}
        for number, wait, update in updates:
            outcomes[number] = update
            if wait.includes_status and update.state is WaitState.REACHED:
                try:
                    update.status = self._statuses.get_status(core, wait.object_key)
                except PolarisError as error:
                    outcomes[number] = error

        def deliver_outcomes() -> None:
            for number, outcome in outcomes.items():
                self._handle_outcome(number, outcome)

        self._driver.call_after_commit(deliver_outcomes)


class _IngestStream:
    """The replies of one iteration of the event loop share a message."""

    def __init__(
        self,
        driver: LedgerDriver,
        statuses: _StatusCache,
        frame_socket: FrameSocket,
        expiry_time: float,
        streams: set[MessageStream],
    ) -> None:
        self._driver = driver
        self._expiry_time = expiry_time
        self._streams = streams
        self._stream = MessageStream(
            frame_socket, MAX_REQUEST_MESSAGE_BYTES, self._handle_message, self._handle_close
        )
        self._stream.pauses_reading = True
        self._waits = _ClientWaits(driver, statuses, self._send_reply)
        self._replies: list[StreamReply] = []
        self._calls: set[asyncio.Task[Any]] = set()

    async def start(self) -> None:
        await self._stream.start()
        self._streams.add(self._stream)
        self._stream.send_message(b"[]")

    def _handle_close(self) -> None:
        self._streams.discard(self._stream)
        self._waits.remove_waits()
        for call in self._calls:
            call.cancel()

    def _handle_message(self, message: bytes) -> None:
        if time.time() > self._expiry_time:
            raise ProtocolError("the client's certificate has expired")
        if not (requests := decode_untrusted(request_decoder, message)):
            answer = partial(self._stream.send_message, b"[]")
            self._driver.post_event(
                lambda core, now: self._driver.call_after_commit(answer), EventClass.CONTROL
            )
        for request in requests:
            try:
                self._handle_request(request)
            except PolarisError as error:
                self._send_reply(request.number, error)

    def _handle_request(self, request: StreamRequest) -> None:
        if request.kind is RequestKind.WAIT:
            self._waits.add_waits({request.number: decode_json_body(request.body, Wait)})
        elif request.kind is RequestKind.CANCELLATION:
            self._waits.remove_waits([request.number])
        elif len(self._calls) >= _MAX_CALLS_PER_STREAM:
            raise RetryableError(f"too many requests on one stream: limit={_MAX_CALLS_PER_STREAM}")
        elif request.kind is RequestKind.INCARNATION:
            self._start_call(request.number, _get_identity(self._driver))
        else:
            declaration = decode_json_body(request.body, Declaration)
            self._start_call(request.number, _declare_object(self._driver, declaration))

    def _start_call(self, number: int, call: Coroutine[Any, Any, object]) -> None:
        self._calls.add(task := asyncio.create_task(call))
        task.add_done_callback(partial(self._finish_call, number))

    def _finish_call(self, number: int, task: "asyncio.Task[object]") -> None:
        self._calls.remove(task)
        if task.cancelled():
            return
        if (error := task.exception()) is None or isinstance(error, PolarisError):
            self._send_reply(number, error or task.result())
        else:
            logger.error("cannot serve a request of an ingest stream", exc_info=error)
            self._stream.close()

    def _send_reply(self, number: int, outcome: object) -> None:
        status = 200
        if isinstance(outcome, PolarisError):
            status, outcome = get_error_status(outcome, DEFAULT_ERROR_STATUS), ErrorBody(str(outcome))
        if not self._replies:
            asyncio.get_running_loop().call_soon(self._flush_replies)
        self._replies.append(StreamReply(number, status, encode_body(outcome)))

    def _flush_replies(self) -> None:
        replies, self._replies = self._replies, []
        for message in encode_messages(replies):
            self._stream.send_message(message)


class IngestApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._streams: set[MessageStream] = set()
        self._tasks = TaskSet()
        self._statuses = _StatusCache()

    async def close(self) -> None:
        await self._tasks.close()
        for stream in list(self._streams):
            stream.close()

    def list_routes(self) -> list[web.RouteDef]:
        role = CredentialRole.INGEST
        return [
            web.get("/v1/incarnation", require_role(self._get_incarnation, role)),
            web.post("/v1/declarations", require_role(self._post_declaration, role)),
            web.post(WAITS_PATH, require_role(self._wait_for_submissions, role)),
            web.get(INGEST_STREAM_PATH, require_role(self._offer_stream, role)),
            web.post(INGEST_STREAM_PATH, require_role(self._start_stream, role)),
        ]

    async def _get_incarnation(self, request: web.Request) -> web.Response:
        return create_json_response(await _get_identity(self._driver))

    async def _post_declaration(self, request: web.Request) -> web.Response:
        declaration = await read_json_body(request, Declaration)
        return create_json_response(await _declare_object(self._driver, declaration))

    async def _wait_for_submissions(self, request: web.Request) -> web.Response:
        body, has_outcome = await read_json_body(request, WaitRequest), asyncio.Event()
        reply, errors = WaitReply({}), list[PolarisError]()

        def record_outcome(number: int, outcome: WaitUpdate | PolarisError) -> None:
            if isinstance(outcome, PolarisError):
                errors.append(outcome)
            else:
                reply.updates[number] = outcome
            has_outcome.set()

        waits = _ClientWaits(self._driver, self._statuses, record_outcome)
        try:
            waits.add_waits(body.waits)
            # Even `timeout_s=0` examines the waits.
            await self._driver.call_core(lambda core, now: None, event_class=EventClass.WORK)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(has_outcome.wait(), body.timeout_s)
        finally:
            waits.remove_waits()
        if errors:
            raise errors[0]
        return create_json_response(reply)

    async def _offer_stream(self, request: web.Request) -> web.Response:
        return web.Response(status=204)

    async def _start_stream(self, request: web.Request) -> web.Response:
        expiry_time = get_peer_expiry_time(request.get_extra_info("peercert"))
        stream = _IngestStream(
            self._driver, self._statuses, await detach_stream(request), expiry_time, self._streams
        )
        self._tasks.start_task(stream.start())
        return web.Response(status=204)
