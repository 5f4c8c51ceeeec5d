"""Pooled HTTPS connections to the cluster's nodes, authenticated by a client certificate.

Requests use blocking sockets in threads. OpenSSL releases the interpreter lock, so concurrent uploads
encrypt on several cores, and the pool is not tied to one event loop. See journal/ingest-client.md.
"""

import asyncio
import contextlib
import http.client
import math
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Generic, TypeVar, cast
from urllib.parse import urlencode

import msgspec

from polaris_relay.model.api import Milestone, ObjectStatus
from polaris_relay.model.config import ClusterConfig, NodeConfig
from polaris_relay.model.credentials import create_client_context, get_peer_generation
from polaris_relay.model.errors import AuthenticationError, ProtocolError, RetryableError
from polaris_relay.model.generations import GenerationTable
from polaris_relay.model.http_errors import MAX_ERROR_BODY_BYTES, create_http_error
from polaris_relay.model.identifiers import ObjectKey

DEFAULT_TIMEOUT_S = 5.0
_CONNECT_TIMEOUT_S = 3.5
"""Allows two SYN retransmissions. It is short because `abort` cannot interrupt a TCP connect."""
_SUBSTITUTION_DELAY_S = 0.5
_MAX_CONCURRENT_REQUESTS = 512
_IDLE_TIMEOUT_S = 45.0
"""Exceeds the interval between images, so only the connections that a backlog added expire."""

T = TypeVar("T")


class UnreachableError(RetryableError):
    """The node gave no reply."""


class Request(msgspec.Struct, frozen=True):
    """An idempotent request: it is sent again if a pooled connection turns out to be closed."""

    method: str
    path: str
    query: Mapping[str, object] = {}
    """Parameters whose value is None are omitted."""
    headers: Mapping[str, str] = {}
    body: bytes | Callable[[], Iterator[bytes]] | None = None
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


class _Connection(http.client.HTTPConnection):
    """Unlike HTTPSConnection, it exposes its socket during the TLS handshake, which can then be aborted."""

    def __init__(
        self, node_name: str, node: NodeConfig, context: ssl.SSLContext, generations: GenerationTable
    ) -> None:
        super().__init__(node.public_host or node.host, node.http_port)
        self.release_time = 0.0
        self._node_name = node_name
        self._context = context
        self._generations = generations
        self._peer_generation: int | None = None

    def connect(self) -> None:
        super().connect()
        self._peer_generation = None
        self.sock = self._context.wrap_socket(
            self.sock, server_hostname=self.host, do_handshake_on_connect=False
        )

    def authenticate_peer(self) -> None:
        """Complete the handshake if necessary. Raises ConnectionError if the peer has been replaced."""
        if self._peer_generation is None:
            tls_socket = cast(ssl.SSLSocket, self.sock)
            tls_socket.do_handshake()
            self._peer_generation = get_peer_generation(tls_socket)
        if not self._generations.accept_generation(self._node_name, self._peer_generation):
            raise ConnectionError(f"a replaced host answers there: generation={self._peer_generation}")


class _Exchange(Generic[T]):
    """One request and its reply. `execute` blocks a worker thread, and `abort` unblocks it."""

    def __init__(
        self,
        connection: _Connection,
        request: Request,
        read_reply: Callable[[http.client.HTTPResponse], T],
    ) -> None:
        self._connection = connection
        self._request = request
        self._read_reply = read_reply
        self._is_aborted = False

    def execute(self) -> T:
        try:
            return self._read_reply(self._send_request())
        except BaseException:
            self._connection.close()
            raise

    def abort(self) -> None:
        self._is_aborted = True
        if (tls_socket := self._connection.sock) is not None:
            with contextlib.suppress(OSError):
                # SSLSocket.shutdown would also discard the TLS state that the worker thread is using.
                socket.socket.shutdown(tls_socket, socket.SHUT_RDWR)

    def _send_request(self) -> http.client.HTTPResponse:
        connection, request = self._connection, self._request
        if connection.sock is None:
            connection.timeout = min(request.timeout_s or math.inf, _CONNECT_TIMEOUT_S)
            connection.connect()
        if self._is_aborted:
            raise ConnectionAbortedError
        connection.sock.settimeout(request.timeout_s)
        connection.authenticate_peer()
        body = request.body() if callable(request.body) else request.body
        connection.request(request.method, request.target, body, request.headers)
        return connection.getresponse()


class ConnectionPool:
    """Requests raise RetryableError if the node is unreachable, else the error that its reply names."""

    def __init__(self, config: ClusterConfig, credential_name: str) -> None:
        self._config = config
        self._context = create_client_context(config, credential_name)
        self._generations = GenerationTable(config)
        self._executor = ThreadPoolExecutor(_MAX_CONCURRENT_REQUESTS, thread_name_prefix="polaris-request")
        self._idle: dict[str, list[_Connection]] = {name: [] for name in config.nodes}
        self._health_checks: dict[str, asyncio.Task[None]] = {}

    def close(self) -> None:
        for health_check in self._health_checks.values():
            health_check.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)
        for connections in self._idle.values():
            while connections:
                connections.pop().close()

    async def stream_reply(
        self, node_name: str, request: Request, read_reply: Callable[[http.client.HTTPResponse], T]
    ) -> T:
        """Send `request`, and call `read_reply` in a thread to consume the whole of a successful reply."""

        def check_and_read_reply(reply: http.client.HTTPResponse) -> T:
            if reply.status >= 300:
                raise create_http_error(node_name, reply.status, reply.read(MAX_ERROR_BODY_BYTES))
            return read_reply(reply)

        while True:
            connection = self._take_connection(node_name)
            is_reused = connection.sock is not None
            exchange = _Exchange(connection, request, check_and_read_reply)
            try:
                result = await asyncio.get_running_loop().run_in_executor(self._executor, exchange.execute)
            except asyncio.CancelledError:
                exchange.abort()
                raise
            except (OSError, http.client.HTTPException) as error:
                if is_reused and not isinstance(error, TimeoutError):
                    continue
                raise self._convert_error(node_name, error) from error
            self._release_connection(node_name, connection)
            return result

    async def send_request(self, node_name: str, request: Request) -> bytes:
        return await self.stream_reply(node_name, request, http.client.HTTPResponse.read)

    async def request_json(self, node_name: str, request: Request, reply_type: type[T]) -> T:
        try:
            return msgspec.json.decode(await self.send_request(node_name, request), type=reply_type)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"{node_name}: invalid reply to {request.path}: {error}") from error

    async def get_object_status(
        self, ledger_name: str, object_key: ObjectKey, wait: Milestone | None = None, wait_s: float = 0.0
    ) -> ObjectStatus:
        """Return the ledger's view of `object_key` once it reaches `wait`, or after `wait_s`."""
        query = {"wait": wait, "timeout_s": wait_s} if wait else {}
        timeout_s = wait_s + self._config.cluster.link_timeout_s
        request = Request("GET", f"/v1/objects/{object_key}", query, timeout_s=timeout_s)
        return await self.request_json(ledger_name, request, ObjectStatus)

    async def check_health(self, node_name: str) -> None:
        timeout_s = self._config.cluster.link_timeout_s
        await self.send_request(node_name, Request("GET", "/healthz", timeout_s=timeout_s))

    async def wait_while_healthy(
        self, node_name: str, task: "asyncio.Task[T]", interval_s: float, substitute: str | None = None
    ) -> T:
        """Return the result of `task`. Cancel it and raise RetryableError if a health check fails first.

        This tells a paused or powered-off node from one that is busy with a slow request. The check fails
        well before its timeout if `substitute`, a node that could take over the request, passes one.
        """
        while not task.done():
            probe = asyncio.create_task(self._probe_node(node_name, interval_s, substitute))
            try:
                await asyncio.wait([task, probe], return_when=asyncio.FIRST_COMPLETED)
                if not task.done():
                    probe.result()
            except BaseException:
                task.cancel()
                raise
            finally:
                probe.cancel()
        return task.result()

    async def _probe_node(self, node_name: str, delay_s: float, substitute: str | None) -> None:
        await asyncio.sleep(delay_s)
        health_check = self._start_health_check(node_name)
        if substitute is not None:
            await asyncio.wait([health_check], timeout=_SUBSTITUTION_DELAY_S)
        if substitute is not None and not health_check.done():
            substitute_check = self._start_health_check(substitute)
            await asyncio.wait([health_check, substitute_check], return_when=asyncio.FIRST_COMPLETED)
            if not health_check.done() and substitute_check.exception() is None:
                raise self._convert_error(node_name, TimeoutError())
        await asyncio.shield(health_check)

    def _start_health_check(self, node_name: str) -> "asyncio.Task[None]":
        """Callers share one check, which outlives them: cancelling it would close its connection."""
        health_check = self._health_checks.get(node_name)
        if health_check is None or health_check.done():
            health_check = self._health_checks[node_name] = asyncio.create_task(self.check_health(node_name))
            # Marks the exception as retrieved, in case every caller has been cancelled.
            health_check.add_done_callback(lambda task: task.cancelled() or task.exception())
        return health_check

    def _take_connection(self, node_name: str) -> _Connection:
        with contextlib.suppress(IndexError):
            return self._idle[node_name].pop()
        return _Connection(node_name, self._config.nodes[node_name], self._context, self._generations)

    def _release_connection(self, node_name: str, connection: _Connection) -> None:
        """Pool `connection`, and close those to `node_name` that have been idle for _IDLE_TIMEOUT_S."""
        connections, connection.release_time = self._idle[node_name], time.monotonic()
        with contextlib.suppress(IndexError):
            while connections[0].release_time < connection.release_time - _IDLE_TIMEOUT_S:
                connections.pop(0).close()
        connections.append(connection)

    def _convert_error(self, node_name: str, error: Exception) -> Exception:
        subject = f"{node_name} at {self._config.nodes[node_name].url}"
        if isinstance(error, ssl.SSLCertVerificationError):
            return AuthenticationError(f"cannot verify the certificate of {subject}: {error.verify_message}")
        reason = "timeout" if isinstance(error, TimeoutError) else getattr(error, "strerror", None) or error
        return UnreachableError(f"{subject} is unreachable: {reason}")
