"""Requests to whichever of the cluster's gateways answers first."""

import asyncio
import contextlib
import functools
import importlib.util
import ipaddress
import logging
import math
import random
import re
import time
import urllib.request
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from yarl import URL

from polaris_relay.client.racing import race_requests
from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.client.subscription.connection_delays import ConnectionDelays
from polaris_relay.client.subscription.gateway_clock import read_local_clock
from polaris_relay.client.subscription.gateway_ranking import GatewayRanking
from polaris_relay.client.subscription.gateway_replies import is_gateway_error, is_gateway_result
from polaris_relay.client.subscription.gateway_socket import GatewaySocket
from polaris_relay.client.subscription.selection_uploads import SelectionUploader
from polaris_relay.client.subscription.tls_sessions import TlsContexts, TlsPeer, is_handshake_refused
from polaris_relay.gateway_api.alert_search import COMPLETE_HEADER, WARNING_HEADER
from polaris_relay.gateway_api.sky_selections import SkySelection
from polaris_relay.gateway_api.socket_messages import ACTIVE_PARAMETER
from polaris_relay.gateway_api.stream import (
    BATCH_PATH,
    DEFAULT_STREAM_VERSION,
    IMAGES_PATH,
    SCHEMA_VERSION_HEADER,
    STANDBY_PATHS,
    STATUS_PATH,
    STREAM_VERSION,
    Heartbeat,
)
from polaris_relay.model.errors import (
    AuthenticationError,
    InvalidInputError,
    LimitExceededError,
    MissingSelectionError,
    NotFoundError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.http_errors import MAX_ERROR_BODY_BYTES, create_http_error, get_error_type
from polaris_relay.model.times import decode_time

EXPIRY_PATTERN = re.compile(r"token \w+ expired at (\d{4}-\d\d-\d\dT[\d:.]+Z)$")
_REQUESTED_VERSION = STREAM_VERSION if importlib.util.find_spec("numpy") else DEFAULT_STREAM_VERSION
"""The small installation lacks numpy, with which columns are decoded."""
_REQUEST_STAGGER_S = 1.0
"""Time that a gateway has to answer before the next one is tried in parallel (as in RFC 8305)."""
_RECONNECTION_STAGGER_RANGE_S = (1.0, 3.0)
"""After a failure, a slow gateway is probably busy, and handshakes with its siblings would add load."""
_QUERY_STAGGER_S = 5.0
"""A search is too costly to repeat elsewhere as soon as it is slow."""
_DEMOTION_INTERVAL_S = 60.0
"""Requests try a gateway last for this long after another one has overtaken it."""
_CONNECTION_TIMEOUT_S = 10.0
"""Outlasts the queue of TLS handshakes at a gateway to which thousands of subscribers move at once."""
_GROUPING_INTERVAL_S = 0.1
"""Gateways whose delays end within this time of each other are tried in one race."""
_UNSUPPORTED_TIMEOUT_S = 600.0
_SOCKET_TIMEOUT = aiohttp.ClientWSTimeout(ws_close=0.001)
"""A WebSocket is usually closed because its gateway is silent, so no reply is awaited."""
_KEEPALIVE_TIMEOUT_S = 55.0
"""Gateways close a connection that has been idle for 60 s."""
_VALIDITY_PERIOD_CODES = (9, 10)
"""OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED, which a renewal or time ends."""
_UPLOAD_CHUNK_BYTES = 256 * 1024
_UPLOAD_STALL_TIMEOUT_S = 30.0
_MAX_LIMITED_UPLOADS = 3
_REFUSAL_STATUSES = 401, 413, 414, 431
"""From a proxy, they concern the request itself and not the state of the gateway behind it."""
_TIMEOUT = aiohttp.ClientTimeout(connect=10.0, sock_read=60.0)
_NO_TIMEOUT = aiohttp.ClientTimeout()
"""For streams and status requests, which use a StallTolerantTimeout instead."""
_REQUEST_TIME = ContextVar[float]("request_time")
"""When the current task last sent a request, by `read_local_clock`."""

logger = logging.getLogger(__name__)

T = TypeVar("T")
StreamConnection = GatewaySocket | aiohttp.ClientResponse


def parse_gateway_url(text: str) -> str:
    """Normalize an HTTPS URL or HOST:PORT. A path is the prefix under which a reverse proxy serves /v1."""
    with contextlib.suppress(ValueError):
        url = URL(text.strip() if "://" in text else f"https://{text.strip()}")
        if url.scheme == "https" and url.host and not url.query_string:
            return str(url.origin()) + url.raw_path.partition("/v1/")[0].rstrip("/").removesuffix("/v1")
    raise InvalidInputError(f"invalid gateway URL {text[:200]!r}: expected https://HOST[:PORT][/PATH]")


def _find_proxy(url: str) -> str | None:
    """Apply HTTPS_PROXY and NO_PROXY. aiohttp's `trust_env` would also send credentials from .netrc."""
    proxies, target = urllib.request.getproxies(), URL(url)
    if not (proxy := proxies.get("https")) or urllib.request.proxy_bypass(target.raw_authority):
        return None
    for entry in proxies.get("no", "").split(","):  # urllib knows no address ranges.
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(target.host or "") in ipaddress.ip_network(entry.strip(), strict=False):
                return None
    return proxy if "://" in proxy else f"http://{proxy}"


async def _record_request_time(*_: object) -> None:
    _REQUEST_TIME.set(read_local_clock())


def parse_header_value(text: str, parameter: str) -> str:
    """Return `text` without surrounding whitespace. The error omits the value, which may be a secret."""
    value = text.strip()
    if not (value and value.isascii() and value.isprintable()):
        raise InvalidInputError(f"invalid {parameter}: expected one non-empty line of ASCII text")
    return value


def convert_early_expiry(error: PolarisError) -> PolarisError:
    """Return a RetryableError if a gateway calls a token expired that is valid by this host's clock."""
    with contextlib.suppress(ValueError):
        if (match := EXPIRY_PATTERN.search(str(error))) and time.time() < decode_time(match[1]):
            return RetryableError(f"{error}, which is in the future by this host's clock")
    return error


class _UntrustedCertificateError(AuthenticationError):
    """Shows that the client has a wrong CA only if every gateway causes it."""


class StreamRequest(NamedTuple):
    path: str
    query: Mapping[str, str]
    headers: Mapping[str, str]


class QueryResult(NamedTuple):
    body: bytes
    is_complete: bool
    warnings: list[str]
    headers: Mapping[str, str]


class FileToken(str):
    """A token that was read from `path`. Each request reads the file again, so it can be replaced."""

    path: Path

    def read_current(self) -> str:
        with contextlib.suppress(OSError, InvalidInputError):  # The file is being replaced.
            return parse_header_value(self.path.read_text("utf-8-sig", "replace"), "token")
        return self


class GatewayPool:
    """The known gateways and the connections to them. The first of `urls` is preferred."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_certificate: str | Path | TlsContexts | None,
        selections: Sequence[SkySelection] = (),
    ) -> None:
        """`selections` are uploaded to each gateway that reports them missing."""
        if not urls:
            raise InvalidInputError("expected at least one gateway URL")
        self.ranking = GatewayRanking([parse_gateway_url(url) for url in urls])
        self.delays = ConnectionDelays()
        self.source_address: tuple[str, int] | None = None
        self._headers = {
            "Authorization": f"Bearer {parse_header_value(token, 'token')}",
            SCHEMA_VERSION_HEADER: str(_REQUESTED_VERSION),
        }
        self._token = token
        self._contexts = (
            ca_certificate if isinstance(ca_certificate, TlsContexts) else TlsContexts(ca_certificate)
        )
        self._tls_peers: defaultdict[str, TlsPeer] = defaultdict(TlsPeer)
        self._closing_tasks: set[asyncio.Task[bool]] = set()
        self._uploader = SelectionUploader(selections, self._upload_selection)
        self._find_proxy = functools.cache(_find_proxy)
        self._session: aiohttp.ClientSession | None = None
        self._connected_urls: set[str] = set()
        """The gateways that have ever answered."""
        self._refusing_urls: set[str] | None = set()
        """Those whose last reply was a proxy's refusal. None once any request has succeeded."""
        self._demotion_end_times: defaultdict[str, float] = defaultdict(lambda: -math.inf)
        self._unsupported_times: defaultdict[tuple[str, bool], float] = defaultdict(lambda: -math.inf)
        """When a WebSocket was last refused, by URL and whether it was to begin with the stream."""

    def has_replaced_token(self) -> bool:
        """Return whether an open connection may have an older token than the next request would."""
        return isinstance(self._token, FileToken) and self._token.read_current() != self._token

    async def close(self) -> None:
        await asyncio.gather(*self._closing_tasks, return_exceptions=True)
        if self._session is not None:
            await self._session.close()
            self._session = None

    def close_connection(self, connection: StreamConnection | None) -> None:
        """A WebSocket closes in the background."""
        if isinstance(connection, aiohttp.ClientResponse):
            connection.close()
        elif connection is not None:
            self._closing_tasks.add(task := asyncio.create_task(connection.websocket.close()))
            task.add_done_callback(self._closing_tasks.remove)

    async def fetch_body(self, path: str, query: Mapping[str, str]) -> bytes:
        _, body = await self._race_with_discovery(lambda url: self._read_body(url, path, query))
        return body

    async def fetch_query_result(
        self, path: str, query: Mapping[str, str], *, logs_warning: Callable[[str], bool] = bool
    ) -> QueryResult:
        """Return a search, a listing or a batch, and log its warnings. A complete reply is preferred."""
        incomplete_replies: list[tuple[str, aiohttp.ClientResponse, bytes]] = []

        async def read_response(url: str, response: aiohttp.ClientResponse) -> bytes:
            with self.convert_errors(url):
                async with response:
                    return await response.read()

        async def open_response(url: str) -> aiohttp.ClientResponse:
            with self.convert_errors(url):
                response = await self._open_response(url, path, query, {}, _TIMEOUT)
            if response.headers.get(COMPLETE_HEADER) == "false":
                incomplete_replies.append((url, response, await read_response(url, response)))
                raise RetryableError(f"{url}: the reply is incomplete")
            return response

        is_cheap = path == IMAGES_PATH or path.endswith(BATCH_PATH.rpartition("}")[2])
        stagger_s = _REQUEST_STAGGER_S if is_cheap else _QUERY_STAGGER_S
        try:
            url, response = await self._race_with_discovery(
                open_response, aiohttp.ClientResponse.close, stagger_s
            )
        except (RetryableError, NotFoundError):
            if not incomplete_replies:
                raise
            url, response, body = max(incomplete_replies, key=lambda reply: len(reply[2]))
        else:
            body = await read_response(url, response)
        warnings = response.headers.getall(WARNING_HEADER, [])
        for warning in filter(logs_warning, warnings):
            logger.warning("%s: %s", url, warning)
        return QueryResult(body, response.headers.get(COMPLETE_HEADER) != "false", warnings, response.headers)

    async def fetch_status(self, url: str) -> Heartbeat:
        try:
            async with StallTolerantTimeout(_CONNECTION_TIMEOUT_S):
                return msgspec.json.decode(await self._read_body(url, STATUS_PATH, {}), type=Heartbeat)
        except (TimeoutError, msgspec.DecodeError, InvalidInputError) as error:
            raise RetryableError(f"{url}: no valid reply to {STATUS_PATH}: {error!r}") from error

    async def find_current_gateway(self, urls: Sequence[str]) -> tuple[str, Heartbeat] | None:
        """Return the first of `urls` that reports itself current, with its status."""

        async def fetch_current_status(url: str) -> Heartbeat:
            if not (status := await self.fetch_status(url)).is_current or status.pending_count:
                raise RetryableError(f"{url}: the gateway is not current")
            return status

        return await race_requests(urls, fetch_current_status, _REQUEST_STAGGER_S, lambda error: None)

    async def open_stream(
        self, request: StreamRequest, first_url: str
    ) -> tuple[str, StreamConnection, float]:
        """Return the URL, connection and request time of the first gateway that accepts `request`."""

        async def connect(url: str) -> tuple[StreamConnection, float]:
            await _record_request_time()
            socket = await self.open_socket(url, request, is_active=True)
            return socket or await self._open_response(url, *request, _NO_TIMEOUT), _REQUEST_TIME.get()

        urls = sorted(self.ranking.list_urls(), key=first_url.__ne__)
        url, result = await self.race_connections(
            urls, connect, lambda result: self.close_connection(result[0]), self.ranking.spread_s / 5
        )
        return url, *result

    async def open_socket(self, url: str, request: StreamRequest, *, is_active: bool) -> GatewaySocket | None:
        """Return None if the gateway, or a proxy before it, has no such WebSocket."""
        if time.monotonic() - self._unsupported_times[url, is_active] < _UNSUPPORTED_TIMEOUT_S:
            return None
        query = {**request.query, ACTIVE_PARAMETER: "true"} if is_active else request.query
        request = StreamRequest(STANDBY_PATHS[request.path], query, request.headers)
        connect = partial(self._get_session().ws_connect, timeout=_SOCKET_TIMEOUT)
        try:
            websocket, self._refusing_urls = await self._send_request(url, *request, connect), None
            return GatewaySocket(websocket, is_active=is_active)
        except aiohttp.WSServerHandshakeError as error:
            error_type = get_error_type(error.status)
            if error_type is MissingSelectionError:  # Only the body has the selection's digest.
                with contextlib.suppress(
                    InvalidInputError
                ):  # From release 0.6.0, if it has the selection now.
                    (await self._open_response(url, *request, _NO_TIMEOUT)).close()
                raise
            is_unsupported = error_type in (InvalidInputError, NotFoundError)
            if is_unsupported or is_active:  # An HTTP response names the cause, and keeps its connection.
                self._unsupported_times[url, is_active] = time.monotonic()
            if is_unsupported or (is_active and error_type is AuthenticationError):
                return None
            self.delays.record_retry_after(url, error.headers)
            raise

    async def race_connections(
        self,
        urls: Sequence[str],
        connect: Callable[[str], Awaitable[T]],
        discard_result: Callable[[T], None],
        added_stagger_s: float,
    ) -> tuple[str, T]:
        """Return the first success of `connect`. Each URL that fails or is overtaken loses its rank.

        The URLs that `delays` does not allow yet are left out, after a wait for the first that it allows.
        """

        async def connect_in_time(url: str) -> T:
            started_urls.append(url)
            try:
                with self.convert_errors(url):
                    async with StallTolerantTimeout(_CONNECTION_TIMEOUT_S + self.ranking.spread_s):
                        return await connect(url)
            except MissingSelectionError:  # The race starts again after the upload.
                raise
            except PolarisError as error:
                is_refusal = isinstance(getattr(error.__cause__, "os_error", None), ConnectionRefusedError)
                self.record_failure(url, is_refusal=is_refusal)
                raise

        delays_s = {url: self.delays.get_delay_s(url) for url in urls}
        await asyncio.sleep(min_delay_s := min(delays_s.values()))
        urls = [url for url in urls if delays_s[url] <= min_delay_s + _GROUPING_INTERVAL_S]
        started_urls: list[str] = []
        stagger_s = added_stagger_s + (
            random.uniform(*_RECONNECTION_STAGGER_RANGE_S) if self._connected_urls else _REQUEST_STAGGER_S
        )
        url, result = await self._race_gateways(connect_in_time, discard_result, stagger_s, urls)
        for overtaken_url in started_urls[: started_urls.index(url)]:
            self.ranking.record_failure(overtaken_url)
        return url, result

    def record_failure(self, url: str, *, is_refusal: bool = False) -> None:
        """Lower the rank of `url`, and delay the next connection to it."""
        self.ranking.record_failure(url)
        self.delays.record_failure(url, self.ranking.spread_s, is_refusal=is_refusal)

    @contextlib.contextmanager
    def convert_errors(self, url: str) -> Iterator[None]:
        """Raise RetryableError for a network failure, and AuthenticationError for a wrong CA."""
        try:
            yield
        except (aiohttp.ClientError, OSError) as error:
            if isinstance(error, aiohttp.ClientConnectorCertificateError):
                cause = error.certificate_error
                if self._connected_urls or getattr(cause, "verify_code", None) in _VALIDITY_PERIOD_CODES:
                    raise RetryableError(f"{url}: {cause}") from error
                raise _UntrustedCertificateError(
                    f"cannot verify the certificate of {url}; supply the cluster's CA certificate: {cause}"
                ) from error
            if isinstance(error, aiohttp.ClientHttpProxyError):  # Its text can hold the proxy's password.
                raise RetryableError(f"{url}: HTTPS_PROXY answered {error.status} {error.message}") from None
            is_closed = isinstance(error, aiohttp.ClientPayloadError)
            reason = "connection closed" if is_closed else getattr(error, "strerror", None) or str(error)
            raise RetryableError(f"{url}: {reason or 'timeout'}") from error

    async def _race_with_discovery(
        self,
        send_request: Callable[[str], Coroutine[Any, Any, T]],
        discard_result: Callable[[T], None] = lambda result: None,
        stagger_s: float = _REQUEST_STAGGER_S,
    ) -> tuple[str, T]:
        """If no known gateway can answer now, try the others that they advertise."""
        try:
            return await self._race_gateways(send_request, discard_result, stagger_s)
        except LimitExceededError:
            raise
        except RetryableError:
            known_urls = self.ranking.list_urls()
            with contextlib.suppress(RetryableError):
                _, status = await _race_urls(sorted(self._connected_urls), self.fetch_status)
                self.ranking.add_urls(status.gateway_urls)
                if urls := [url for url in self.ranking.list_urls() if url not in known_urls]:
                    return await self._race_gateways(send_request, discard_result, stagger_s, urls)
            raise

    async def _race_gateways(
        self,
        send_request: Callable[[str], Coroutine[Any, Any, T]],
        discard_result: Callable[[T], None] = lambda result: None,
        stagger_s: float = _REQUEST_STAGGER_S,
        urls: Sequence[str] = (),
    ) -> tuple[str, T]:
        async def send_checked_request(url: str) -> T:
            started_urls.append(url)
            return await self._uploader.check_request(url, send_request(url))

        started_urls: list[str] = []
        now = time.monotonic()
        url, result = await self._uploader.race_with_uploads(
            urls or sorted(self.ranking.list_urls(), key=lambda url: max(now, self._demotion_end_times[url])),
            lambda urls: _race_urls(urls, send_checked_request, discard_result, stagger_s),
        )
        for overtaken_url in started_urls[: started_urls.index(url)]:
            self._demotion_end_times[overtaken_url] = now + _DEMOTION_INTERVAL_S
        return url, result

    async def _upload_selection(self, url: str, selection: SkySelection) -> None:
        """The requests that found the selection missing may have used up the token's rate."""
        for _ in range(_MAX_LIMITED_UPLOADS):
            with contextlib.suppress(LimitExceededError):
                return await self._send_selection(url, selection)
            await asyncio.sleep(self.delays.get_delay_s(url))
        return await self._send_selection(url, selection)

    async def _send_selection(self, url: str, selection: SkySelection) -> None:
        async def generate_chunks() -> AsyncIterator[bytes]:
            for offset in range(0, len(selection.document), _UPLOAD_CHUNK_BYTES):
                yield selection.document[offset : offset + _UPLOAD_CHUNK_BYTES]
                timeout.reschedule(asyncio.get_running_loop().time() + _UPLOAD_STALL_TIMEOUT_S)

        path = selection.kind.upload_path
        with self.convert_errors(url):
            async with (
                asyncio.timeout(_UPLOAD_STALL_TIMEOUT_S) as timeout,
                await self._open_response(url, path, {}, {}, _NO_TIMEOUT, generate_chunks()) as response,
            ):
                await response.read()

    async def _read_body(self, url: str, path: str, query: Mapping[str, str]) -> bytes:
        timeout = _NO_TIMEOUT if path == STATUS_PATH else _TIMEOUT
        with self.convert_errors(url):
            async with await self._open_response(url, path, query, {}, timeout) as response:
                return await response.read()

    async def _open_response(
        self,
        url: str,
        path: str,
        query: Mapping[str, str],
        headers: Mapping[str, str],
        timeout: aiohttp.ClientTimeout,
        body: AsyncIterator[bytes] | None = None,
    ) -> aiohttp.ClientResponse:
        send = partial(
            self._get_session().request,
            "POST" if body else "GET",
            data=body,
            allow_redirects=False,
            timeout=timeout,
        )
        response = await self._send_request(url, path, query, headers, send)
        if is_gateway_result(path, response):
            self._refusing_urls = None
            return response
        async with response:
            error_body = await response.content.read(MAX_ERROR_BODY_BYTES)
        self.delays.record_retry_after(url, response.headers)
        error = create_http_error(url, response.status, error_body)
        if self._refusing_urls is not None:
            self._refusing_urls.discard(url)
        if isinstance(error, RetryableError) or is_gateway_error(path, response, error_body):
            raise convert_early_expiry(error)
        if self._refusing_urls is not None and response.status in _REFUSAL_STATUSES:
            self._refusing_urls.add(url)
            if self._refusing_urls.issuperset(self.ranking.list_urls()):
                raise type(error)(f"{error} ({response.content_type}): a proxy refuses every gateway URL")
        raise RetryableError(
            f"{error} ({response.content_type}), probably from a reverse proxy or for a wrong URL"
        )

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            connector = aiohttp.TCPConnector(
                keepalive_timeout=_KEEPALIVE_TIMEOUT_S, local_addr=self.source_address
            )
            trace = aiohttp.TraceConfig()
            trace.on_request_headers_sent.append(_record_request_time)
            self._session = aiohttp.ClientSession(
                connector=connector, timeout=_NO_TIMEOUT, trace_configs=[trace]
            )
        return self._session

    async def _send_request(
        self,
        url: str,
        path: str,
        query: Mapping[str, str],
        headers: Mapping[str, str],
        send: Callable[..., Awaitable[T]],
    ) -> T:
        if isinstance(self._token, FileToken):
            self._headers["Authorization"] = f"Bearer {self._token.read_current()}"
        target, peer = URL(url + path, encoded=True).with_query(query), self._tls_peers[url]
        # A session's own headers would also go to the proxy.
        send = partial(send, target, headers={**self._headers, **headers}, proxy=self._find_proxy(url))
        contexts = self._contexts.get_current()
        with peer.resume_sessions():
            try:
                result = await send(
                    ssl=contexts.fast_context if peer.accepts_fast_group else contexts.default_context
                )
            except aiohttp.ClientConnectorCertificateError:  # It has no `os_error` in aiohttp 3.13.0.
                raise
            except aiohttp.ClientConnectorError as error:
                if not (
                    contexts.is_restricted
                    and peer.accepts_fast_group
                    and is_handshake_refused(error.os_error)
                ):
                    raise
                result = await send(ssl=contexts.default_context)
                peer.accepts_fast_group = False
        self._connected_urls.add(url)
        return result


async def _race_urls(
    urls: Sequence[str],
    send_request: Callable[[str], Coroutine[Any, Any, T]],
    discard_result: Callable[[T], None] = lambda result: None,
    stagger_s: float = _REQUEST_STAGGER_S,
) -> tuple[str, T]:
    """Return the first success. Each URL is tried when the previous one has failed or is slow to answer.

    Only an invalid request fails at once, because another gateway may have what one gateway lacks.
    """
    errors: list[PolarisError] = []

    def record_error(error: PolarisError) -> None:
        if isinstance(error, InvalidInputError):
            raise error
        errors.append(error)

    if winner := await race_requests(urls, send_request, stagger_s, record_error, discard_result):
        return winner
    if errors and all(isinstance(error, _UntrustedCertificateError) for error in errors):
        raise errors[0]
    permanent_errors = (
        error for error in errors if not isinstance(error, RetryableError | _UntrustedCertificateError)
    )
    is_limited = any(isinstance(error, LimitExceededError) for error in errors)
    error_type = LimitExceededError if is_limited else RetryableError
    raise next(permanent_errors, error_type(f"no gateway is available: {'; '.join(map(str, errors))}"))
