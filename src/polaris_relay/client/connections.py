"""Pooled HTTPS connections to the cluster's nodes, authenticated by a client certificate.

Requests use blocking sockets in threads. OpenSSL releases the interpreter lock, so concurrent uploads
encrypt on several cores, and the pool is not tied to one event loop. See journal/decisions/ingest-client.md.
"""

import asyncio
import contextlib
import http.client
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from polaris_relay.client.node_connection import Connection, TicketedFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import ReloadingConfig
from polaris_relay.model.api import Milestone, ObjectStatus
from polaris_relay.model.errors import (
    AuthenticationError,
    NotFoundError,
    PolarisError,
    ProtocolError,
    RetryableError,
)
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.times import format_time
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout
from polaris_relay.protocol.upload_messages import UPLOAD_STREAM_PATH
from polaris_relay.runtime.blocking_sockets import FrameSocket
from polaris_relay.security.credentials import ReloadingClientContext, get_certificate_path, read_expiry_time
from polaris_relay.security.generations import GenerationTable

DEFAULT_TIMEOUT_S = 5.0
_SUBSTITUTION_DELAY_S = 0.5
_MAX_SUBSTITUTION_DELAY_S = 2.0
_RELOAD_INTERVAL_S = 0.02
"""The requests within this time share one check of the configuration and credential files."""
_MAX_CONCURRENT_REQUESTS = 512
_IDLE_TIMEOUT_S = 45.0
"""Exceeds the interval between images, so only the connections that a backlog added expire."""

T = TypeVar("T")


class UnreachableError(RetryableError):
    """The node gave no reply."""


class UntrustedNodeError(AuthenticationError):
    """The node's certificate fails verification."""


class Request(msgspec.Struct, frozen=True):
    """An idempotent request: it is sent again if a pooled connection turns out to be closed."""

    method: str
    path: str
    query: Mapping[str, object] = {}
    """Parameters whose value is None are omitted."""
    headers: Mapping[str, str] = {}
    body: bytes | None = None
    timeout_s: float | None = DEFAULT_TIMEOUT_S
    """Limit on each socket operation, not on the whole request."""

    @classmethod
    def with_json(
        cls, method: str, path: str, value: object, timeout_s: float | None = DEFAULT_TIMEOUT_S
    ) -> "Request":
        headers = {"Content-Type": "application/json"}
        return cls(method, path, headers=headers, body=msgspec.json.encode(value), timeout_s=timeout_s)

    @property
    def target(self) -> str:
        query = urlencode({name: value for name, value in self.query.items() if value is not None})
        return f"{self.path}?{query}" if query else self.path


class ConnectionPool:
    """Requests raise RetryableError if the node is unreachable, else the error that its reply names."""

    def __init__(self, config: ClusterConfig, credential_name: str, *, reloads_config: bool = False) -> None:
        self._config = config
        self._config_file = ReloadingConfig(config) if reloads_config else None
        self.certificate_expiry_times: dict[str, float] = {}
        """By node, the Unix time at which the certificate of its latest reply expires."""
        self._credential_name = credential_name
        self._credentials = ReloadingClientContext(config, credential_name)
        self._generations = GenerationTable(config)
        self._executor = ThreadPoolExecutor(_MAX_CONCURRENT_REQUESTS, thread_name_prefix="polaris-request")
        self._idle: defaultdict[tuple[str, bool], list[Connection]] = defaultdict(list)
        """By node name, and whether the connections are for uploads."""
        self._health_checks: dict[tuple[str, float | None], asyncio.Task[None]] = {}
        """By node name and timeout."""
        self._reply_times: defaultdict[str, float] = defaultdict(lambda: -math.inf)
        self._substitution_delay = AdaptiveTimeout(_MAX_SUBSTITUTION_DELAY_S)
        self._reload_time = -math.inf
        self.revision = 0
        """Grows when the configuration or the credentials change, which outdates every connection."""

    def close(self) -> None:
        for health_check in self._health_checks.values():
            health_check.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._close_idle_connections()

    def get_config(self) -> ClusterConfig:
        """Return the configuration, which with `reloads_config` is the file's current one."""
        if (now := time.monotonic()) < self._reload_time:
            return self._config
        self._reload_time = now + _RELOAD_INTERVAL_S
        if self._config_file is not None and self._config_file.reload_file():
            self._config = self._config_file.config
            self._generations = GenerationTable(self._config)
            self.revision += 1
            self._close_idle_connections()
        if self._credentials.reload_files():
            self.revision += 1
            self._close_idle_connections()
        return self._config

    def _close_idle_connections(self) -> None:
        for connections in list(self._idle.values()):
            while connections:
                connections.pop().close()

    async def stream_reply(
        self, node_name: str, request: Request, read_reply: Callable[[http.client.HTTPResponse], T]
    ) -> T:
        """Send `request`, and call `read_reply` in a thread to consume the whole of a successful reply."""

        def send_and_read(connection: Connection) -> T | NotFoundError:
            try:
                reply = connection.send_request(
                    request.method, request.target, request.body, request.headers, request.timeout_s
                )
            except NotFoundError as error:
                return error  # An exception would close the connection.
            return read_reply(reply)

        result = await self._use_connection(node_name, send_and_read, is_upload=False)
        if isinstance(result, NotFoundError):
            raise result
        return result

    async def open_upload_stream(self, node_name: str) -> None:
        """Leave an upload stream to the relay in the pool. Concurrent calls leave one each."""
        timeout_s = self._config.settings.link_timeout_s
        await self._use_connection(
            node_name,
            lambda connection: connection.open_stream(UPLOAD_STREAM_PATH, timeout_s),
            is_upload=True,
        )

    async def open_stream(self, node_name: str, path: str) -> FrameSocket:
        """Return a stream of the route `path`, which the caller must close."""

        def detach_socket(connection: Connection) -> FrameSocket:
            frame_socket = connection.open_stream(path, DEFAULT_TIMEOUT_S)
            connection.sock = None
            return frame_socket

        return await self._use_connection(node_name, detach_socket, is_upload=False)

    def close_upload_streams(self) -> None:
        """Close the idle upload streams."""
        for (_, is_upload), connections in list(self._idle.items()):
            while is_upload and connections:
                connections.pop().close()

    async def upload_files(
        self, node_name: str, files: Sequence[TicketedFile], timeout_s: float, *, hashes_first: bool = False
    ) -> list[PolarisError | None]:
        """Return each file's error, or None if it is durable. `timeout_s` limits each socket operation."""
        return await self._use_connection(
            node_name,
            lambda connection: connection.upload_files(files, timeout_s, hashes_first),
            is_upload=True,
        )

    async def send_request(self, node_name: str, request: Request) -> bytes:
        return await self.stream_reply(node_name, request, http.client.HTTPResponse.read)

    async def request_json(self, node_name: str, request: Request, reply_type: type[T]) -> T:
        try:
            return msgspec.json.decode(await self.send_request(node_name, request), type=reply_type)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"{node_name}: invalid reply to {request.path}: {error}") from error

    async def get_object_status(
        self,
        ledger_name: str,
        object_key: ObjectKey,
        wait: Milestone | None = None,
        wait_s: float = 0.0,
        *,
        requires_complete: bool = False,
    ) -> ObjectStatus:
        """Return the ledger's view of `object_key` once it reaches `wait`, or after `wait_s`.

        The caller must check that the manifests list its own files.
        """
        query = {"wait": wait, "timeout_s": wait_s, "compares_digests": 1} if wait else {}
        query |= {"requires_complete": 1} if requires_complete else {}
        timeout_s = wait_s + self._config.settings.link_timeout_s
        request = Request("GET", f"/v1/objects/{object_key}", query, timeout_s=timeout_s)
        return await self.request_json(ledger_name, request, ObjectStatus)

    async def check_health(self, node_name: str, timeout_s: float | None = None) -> None:
        timeout_s, start_time = timeout_s or self._config.settings.link_timeout_s, time.monotonic()
        await self.send_request(node_name, Request("GET", "/healthz", timeout_s=timeout_s))
        self._substitution_delay.record_reply(start_time, time.monotonic())

    async def wait_while_healthy(
        self,
        node_name: str,
        task: "asyncio.Task[T]",
        interval_s: float,
        substitute: str | None = None,
        timeout_s: float | None = None,
    ) -> T:
        """Return the result of `task`. Cancel it and raise RetryableError if a health check fails first.

        This tells a paused or powered-off node from one that is busy with a slow request. The check fails
        well before its timeout if `substitute`, a node that could take over the request, passes one.
        `timeout_s` is that of a check, by default `link_timeout_s`.
        """
        try:
            while not task.done():
                start_time = time.monotonic()
                if not (await asyncio.wait([task], timeout=interval_s))[0]:
                    probe = asyncio.create_task(
                        self.require_reply(node_name, start_time, substitute, timeout_s)
                    )
                    try:
                        await asyncio.wait([task, probe], return_when=asyncio.FIRST_COMPLETED)
                        if not task.done():
                            probe.result()
                    finally:
                        probe.cancel()
        except BaseException:
            task.cancel()
            raise
        return task.result()

    async def require_reply(
        self, node_name: str, start_time: float, substitute: str | None, timeout_s: float | None = None
    ) -> None:
        """Make one health check of `wait_while_healthy`. Any reply after `start_time` passes it."""
        if self._reply_times[node_name] > start_time:
            return
        health_check, delay_s = self._start_health_check(node_name, timeout_s), None
        if substitute is not None:
            delay_s = self._substitution_delay.get_timeout_s(_SUBSTITUTION_DELAY_S, time.monotonic())
        await asyncio.wait([health_check], timeout=delay_s)
        if substitute is not None and not health_check.done() and self._reply_times[node_name] <= start_time:
            substitute_check = self._start_health_check(substitute)
            await asyncio.wait([health_check, substitute_check], return_when=asyncio.FIRST_COMPLETED)
            if not health_check.done() and substitute_check.exception() is not None:
                await asyncio.wait([health_check])
        if self._reply_times[node_name] <= start_time:
            if not health_check.done():
                raise self.convert_error(node_name, TimeoutError())
            health_check.result()

    def _start_health_check(self, node_name: str, timeout_s: float | None = None) -> "asyncio.Task[None]":
        """Callers share one check, which outlives them: cancelling it would close its connection."""
        health_check = self._health_checks.get(key := (node_name, timeout_s))
        if health_check is None or health_check.done():
            health_check = self._health_checks[key] = asyncio.create_task(self.check_health(*key))
            # Marks the exception as retrieved, in case every caller has been cancelled.
            health_check.add_done_callback(lambda task: task.cancelled() or task.exception())
        return health_check

    async def _use_connection(self, node_name: str, call: Callable[[Connection], T], *, is_upload: bool) -> T:
        """Run `call` in a thread. It is repeated if a pooled connection turns out to be closed."""
        if (node := self.get_config().nodes.get(node_name)) is None:
            raise UnreachableError(f"{node_name} is not in this host's configuration: install the new bundle")
        idle_connections = self._idle[node_name, is_upload]
        while True:
            try:
                connection = idle_connections.pop()
            except IndexError:
                connection = Connection(node_name, node, self._credentials.context, self._generations)
            is_reused = connection.sock is not None
            try:
                result = await _wait_for_thread(self._executor.submit(_call_or_close, call, connection))
            except asyncio.CancelledError:
                connection.abort()
                raise
            except (OSError, http.client.HTTPException) as error:
                if is_reused and not isinstance(error, TimeoutError):
                    continue
                raise self.convert_error(node_name, error) from error
            self.certificate_expiry_times[node_name] = connection.certificate_expiry_time
            self._reply_times[node_name] = time.monotonic()
            if connection.sock is not None:
                _release_connection(idle_connections, connection)
            return result

    def convert_error(self, node_name: str, error: Exception) -> PolarisError:
        node = self._config.nodes.get(node_name)
        subject = f"{node_name} at {node.url}" if node else node_name
        if isinstance(error, ssl.SSLCertVerificationError):
            return UntrustedNodeError(f"cannot verify the certificate of {subject}: {error.verify_message}")
        # A node that rejects a certificate only closes the connection.
        expiry_time = read_expiry_time(path := get_certificate_path(self._config, self._credential_name))
        if expiry_time is not None and expiry_time < time.time():
            return AuthenticationError(
                f"this client's certificate {path} expired on {format_time(expiry_time)}: run "
                "`polaris certificates renew`, and install the new bundle"
            )
        reason = "timeout" if isinstance(error, TimeoutError) else getattr(error, "strerror", None) or error
        return UnreachableError(f"{subject} is unreachable: {reason}")


async def _wait_for_thread(future: Future[T]) -> T:
    """Unlike `asyncio.wrap_future`, this logs no error if the event loop closes while the thread finishes."""
    loop, is_done = asyncio.get_running_loop(), asyncio.Event()

    def notify_loop(future: Future[T]) -> None:
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(is_done.set)

    future.add_done_callback(notify_loop)
    try:
        await is_done.wait()
    finally:
        future.cancel()
    if future.cancelled():
        raise asyncio.CancelledError
    return future.result()


def _call_or_close(call: Callable[[Connection], T], connection: Connection) -> T:
    try:
        return call(connection)
    except BaseException:
        connection.close()
        raise


def _release_connection(idle_connections: list[Connection], connection: Connection) -> None:
    """Pool `connection`, and close those that have been idle for _IDLE_TIMEOUT_S."""
    connection.release_time = time.monotonic()
    with contextlib.suppress(IndexError):
        while idle_connections[0].release_time < connection.release_time - _IDLE_TIMEOUT_S:
            idle_connections.pop(0).close()
    idle_connections.append(connection)
