"""Requests to whichever of the cluster's gateways answers first."""

import asyncio
import contextlib
import functools
import logging
import math
import random
import time
import urllib.request
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec
from yarl import URL

from polaris_relay.client.selection_uploads import SelectionUploader
from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.client.tls_sessions import TlsContexts, TlsPeer, is_handshake_refused
from polaris_relay.model.alert_search import WARNING_HEADER
from polaris_relay.model.errors import AuthenticationError, InvalidInputError, PolarisError, RetryableError
from polaris_relay.model.http_errors import MAX_ERROR_BODY_BYTES, create_http_error
from polaris_relay.model.sky_selections import SkySelection
from polaris_relay.model.stream import (
    OVERLOAD_DELAY_S,
    SCHEMA_VERSION_HEADER,
    STATUS_PATH,
    STREAM_VERSION,
    Heartbeat,
)

_REQUEST_STAGGER_S = 1.0
"""Time that a gateway has to answer before the next one is tried in parallel (as in RFC 8305)."""
_RECONNECTION_STAGGER_RANGE_S = (0.5, 1.0)
"""After a failure, a slow gateway is probably busy, and handshakes with its siblings would add load."""
_QUERY_STAGGER_S = 5.0
_PROBE_TIMEOUT_S = 10.0
"""Outlasts the queue of TLS handshakes at a gateway to which thousands of subscribers move at once."""
_PROBE_INTERVAL_S = 0.25
_MAX_PROBE_INTERVAL_S = 1.0
_PROBES_PER_GATEWAY = 4
"""Polling then moves on within the site, in case only this one gateway is cut off."""
_WIDER_SEARCH_DELAY_RANGE_S = (0.3, 1.0)
"""Spreads out the handshakes with the siblings of a cut-off gateway, which are probably cut off too."""
_STANDBY_DELAY_RANGE_S = (2.0, 10.0)
"""Spreads out the standby handshakes of subscribers that connected at the same moment."""
_STANDBY_INTERVAL_S = 25.0
_FAILBACK_INTERVAL_RANGE_S = (20.0, 60.0)
"""Spreads out the subscribers that return to one gateway, and outlasts a short flap."""
_HOLD_DOWN_RANGE_S = (300.0, 600.0)
"""After leaving an overloaded gateway, a subscriber moves only for a failure during this time."""
_KEEPALIVE_TIMEOUT_S = 55.0
"""Gateways close a connection that has been idle for 60 s."""
_UPLOAD_CHUNK_BYTES = 256 * 1024
_UPLOAD_STALL_TIMEOUT_S = 30.0
_TIMEOUT = aiohttp.ClientTimeout(connect=10.0, sock_read=60.0)
_NO_TIMEOUT = aiohttp.ClientTimeout()
"""For streams and probes, which use a StallTolerantTimeout instead."""

logger = logging.getLogger(__name__)

T = TypeVar("T")


def parse_gateway_url(text: str) -> str:
    """Normalize an HTTPS URL or HOST:PORT. A path is the prefix under which a reverse proxy serves /v1."""
    with contextlib.suppress(ValueError):
        url = URL(text.strip() if "://" in text else f"https://{text.strip()}")
        if url.scheme == "https" and url.host and not url.query_string:
            return str(url.origin()) + url.raw_path.partition("/v1/")[0].rstrip("/").removesuffix("/v1")
    raise InvalidInputError(f"invalid gateway URL {text[:200]!r}: expected https://HOST[:PORT][/PATH]")


def _find_proxy(url: str) -> str | None:
    """Apply HTTPS_PROXY and NO_PROXY. aiohttp's `trust_env` would also send credentials from .netrc."""
    proxy = urllib.request.getproxies().get("https")
    if not proxy or urllib.request.proxy_bypass(URL(url).raw_authority):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def parse_header_value(text: str, parameter: str) -> str:
    """Return `text` without surrounding whitespace. The error omits the value, which may be a secret."""
    value = text.strip()
    if not (value and value.isascii() and value.isprintable()):
        raise InvalidInputError(f"invalid {parameter}: expected one non-empty line of ASCII text")
    return value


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
        self._preferred_url = parse_gateway_url(urls[0])
        self.urls = [self._preferred_url]
        self.add_urls([parse_gateway_url(url) for url in urls])
        self._headers = {
            "Authorization": f"Bearer {parse_header_value(token, 'token')}",
            SCHEMA_VERSION_HEADER: str(STREAM_VERSION),
        }
        self._token = token
        self._contexts = (
            ca_certificate if isinstance(ca_certificate, TlsContexts) else TlsContexts(ca_certificate)
        )
        self._tls_peers: defaultdict[str, TlsPeer] = defaultdict(TlsPeer)
        self._probes: dict[str, asyncio.Task[Heartbeat]] = {}
        """The latest status request to each gateway."""
        self._uploader = SelectionUploader(selections, self._upload_selection)
        self._find_proxy = functools.cache(_find_proxy)
        self._hold_down_time = 0.0
        self._standby_url = ""
        self._session: aiohttp.ClientSession | None = None
        self._connected_urls: set[str] = set()
        """The gateways that have ever answered."""

    async def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)
        if self._session is not None:
            await self._session.close()
            self._session = None

    def add_urls(self, urls: Sequence[str]) -> None:
        """Add gateways in random order, so that a failed gateway's subscribers spread out."""
        new_urls = list({url for url in urls if url.startswith("https://")}.difference(self.urls))
        self.urls += random.sample(new_urls, len(new_urls))

    def promote_url(self, url: str) -> None:
        self.urls.sort(key=lambda other_url: other_url != url)

    def demote_url(self, url: str) -> None:
        self.urls.sort(key=lambda other_url: other_url == url)

    async def fetch_body(self, path: str, query: Mapping[str, str]) -> bytes:
        _, body = await self._race_gateways(lambda url: self._read_body(url, path, query))
        return body

    async def fetch_query_result(self, path: str, query: Mapping[str, str]) -> bytes:
        """Like `fetch_body`, for a request that is too costly to repeat elsewhere as soon as it is slow."""

        async def open_response(url: str) -> aiohttp.ClientResponse:
            with self.convert_errors(url):
                return await self._open_response(url, path, query, {}, _TIMEOUT)

        url, response = await self._race_gateways(
            open_response, aiohttp.ClientResponse.close, _QUERY_STAGGER_S
        )
        for warning in response.headers.getall(WARNING_HEADER, ()):
            logger.warning("%s: %s", url, warning)
        with self.convert_errors(url):
            async with response:
                return await response.read()

    async def open_stream(
        self, path: str, query: Mapping[str, str], headers: Mapping[str, str]
    ) -> tuple[str, aiohttp.ClientResponse]:
        """Return the URL and the response of the first gateway that accepts the request."""

        async def open_response(url: str) -> aiohttp.ClientResponse:
            with self.convert_errors(url):
                async with StallTolerantTimeout(_PROBE_TIMEOUT_S):
                    return await self._open_response(url, path, query, headers, _NO_TIMEOUT)

        stagger_s = (
            random.uniform(*_RECONNECTION_STAGGER_RANGE_S) if self._connected_urls else _REQUEST_STAGGER_S
        )
        return await self._race_gateways(open_response, aiohttp.ClientResponse.close, stagger_s)

    async def find_current_gateway(self, excluded_url: str, first_urls: Sequence[str] = ()) -> str:
        """Poll the other gateways, at first only `first_urls`, and return one that reports itself current."""
        if urls := [url for url in self.urls if url in first_urls]:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(*_WIDER_SEARCH_DELAY_RANGE_S)):
                    return await self._poll_gateways(urls)
        while not (urls := [url for url in self.urls if url != excluded_url]):
            await asyncio.sleep(_PROBE_INTERVAL_S)
        return await self._poll_gateways(urls)

    async def wait_for_failback(self, active_url: str) -> str:
        """Return the first configured URL once its gateway is current and fast, unless it is `active_url`."""
        while True:
            await asyncio.sleep(random.uniform(*_FAILBACK_INTERVAL_RANGE_S))
            if active_url == self._preferred_url or time.monotonic() < self._hold_down_time:
                continue
            if await self._fetch_delay(self._preferred_url) < OVERLOAD_DELAY_S / 2:
                return self._preferred_url

    async def find_faster_gateway(self, active_url: str, delay_s: float, is_repeated: bool) -> str | None:
        """Return the gateway to move to after a batch that waited for `delay_s` at `active_url`, or None.

        After one such batch, the probability of a move is the share of subscribers that would equalize the
        two gateways. Only if `is_repeated` is a move certain, and a further gateway worth a handshake.
        """
        if time.monotonic() < self._hold_down_time:
            return None
        other_urls = [url for url in self.urls if url != active_url]
        urls = other_urls[:1]
        if is_repeated and other_urls[1:]:
            urls.append(random.choice(other_urls[1:]))
        for url in urls:
            ratio = await self._fetch_delay(url) / delay_s
            if ratio < 0.5 and (is_repeated or random.random() < (1 - ratio) / 2):
                self._hold_down_time = time.monotonic() + random.uniform(*_HOLD_DOWN_RANGE_S)
                return url
        return None

    async def maintain_standby(self, active_url: str, standby_urls: Sequence[str]) -> None:
        """Keep an idle connection to one of `standby_urls`, so that failover needs no TLS handshake.

        That gateway is second in `urls`, even before it has answered. One that fails is replaced by the next.
        """
        # If the subscriber has left the site of its first gateway, that site is probably still down.
        has_left_site = self._preferred_url in standby_urls
        delay_s = random.uniform(*(_FAILBACK_INTERVAL_RANGE_S if has_left_site else _STANDBY_DELAY_RANGE_S))
        while standby_url := next((url for url in self.urls if url in standby_urls), None):
            self._standby_url = standby_url
            self.promote_url(standby_url)
            self.promote_url(active_url)
            await asyncio.sleep(delay_s)
            try:
                await self._fetch_status(standby_url)
            except PolarisError:
                self.demote_url(standby_url)
            delay_s = _STANDBY_INTERVAL_S

    @contextlib.contextmanager
    def convert_errors(self, url: str) -> Iterator[None]:
        """Raise RetryableError for a network failure, and AuthenticationError for a wrong CA."""
        try:
            yield
        except (aiohttp.ClientError, OSError) as error:
            if isinstance(error, aiohttp.ClientConnectorCertificateError) and not self._connected_urls:
                raise AuthenticationError(
                    f"cannot verify the certificate of {url}; supply the cluster's CA certificate: "
                    f"{error.certificate_error}"
                ) from error
            if isinstance(error, aiohttp.ClientHttpProxyError):  # Its text can hold the proxy's password.
                raise RetryableError(f"{url}: HTTPS_PROXY answered {error.status} {error.message}") from None
            is_closed = isinstance(error, aiohttp.ClientPayloadError)
            reason = "connection closed" if is_closed else getattr(error, "strerror", None) or str(error)
            raise RetryableError(f"{url}: {reason or 'timeout'}") from error

    async def _race_gateways(
        self,
        send_request: Callable[[str], Coroutine[Any, Any, T]],
        discard_result: Callable[[T], None] = lambda result: None,
        stagger_s: float = _REQUEST_STAGGER_S,
    ) -> tuple[str, T]:
        async def send_checked_request(url: str) -> T:
            return await self._uploader.check_request(url, send_request(url))

        return await self._uploader.race_with_uploads(
            self.urls, lambda urls: _race_requests(urls, send_checked_request, discard_result, stagger_s)
        )

    async def _upload_selection(self, url: str, selection: SkySelection) -> None:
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

    async def _poll_gateways(self, urls: list[str]) -> str:
        """Return one of `urls` that is current. Only one gateway of each site is polled at a time.

        Each site has its own polling loop, so that a silent one does not delay the others.
        """
        poll_count, interval_s = 0, _PROBE_INTERVAL_S
        while True:
            # A known gateway that is slow is probably busy, and handshakes with its siblings would add load.
            is_known = urls[0] in self._connected_urls or urls[0] == self._standby_url
            stagger_s = _MAX_PROBE_INTERVAL_S if is_known else _REQUEST_STAGGER_S
            with contextlib.suppress(PolarisError):
                url, status = await _race_requests(urls, self._fetch_status, stagger_s=stagger_s)
                if status.is_current:
                    return url
                poll_count += 1
                urls = sorted(urls, key=url.__eq__, reverse=poll_count % _PROBES_PER_GATEWAY != 0)
                if remote_urls := [other for other in urls if other != url and other in status.standby_urls]:
                    local_urls = [other for other in urls if other not in remote_urls]
                    return await self._poll_groups(remote_urls, local_urls)
            await asyncio.sleep(interval_s * random.uniform(0.5, 1.5))
            interval_s = min(2 * interval_s, _MAX_PROBE_INTERVAL_S)

    async def _poll_groups(self, *groups: list[str]) -> str:
        by_first_url = {urls[0]: urls for urls in groups}
        _, url = await _race_requests(list(by_first_url), lambda key: self._poll_gateways(by_first_url[key]))
        return url

    async def _fetch_status(self, url: str) -> Heartbeat:
        """A cancelled caller leaves the request running, because cancelling it would close the connection."""
        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(self._request_status(url))
            # Marks the exception as retrieved, in case every caller has been cancelled.
            self._probes[url].add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._probes[url])

    async def _request_status(self, url: str) -> Heartbeat:
        try:
            async with StallTolerantTimeout(_PROBE_TIMEOUT_S):
                return msgspec.json.decode(await self._read_body(url, STATUS_PATH, {}), type=Heartbeat)
        except (TimeoutError, msgspec.DecodeError, InvalidInputError) as error:
            raise RetryableError(f"{url}: no valid reply to {STATUS_PATH}: {error!r}") from error

    async def _fetch_delay(self, url: str) -> float:
        """Return the gateway's recent delivery delay, which is infinite unless it is current."""
        try:
            status = await self._fetch_status(url)
        except PolarisError:
            return math.inf
        return (status.delivery_delay_s or 0.0) if status.is_current else math.inf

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
        if self._session is None:
            connector = aiohttp.TCPConnector(keepalive_timeout=_KEEPALIVE_TIMEOUT_S)
            self._session = aiohttp.ClientSession(connector=connector)
        if isinstance(self._token, FileToken):
            self._headers["Authorization"] = f"Bearer {self._token.read_current()}"
        target, peer = URL(url + path, encoded=True).with_query(query), self._tls_peers[url]
        send_request = partial(
            self._session.request,
            "POST" if body else "GET",
            target,
            data=body,
            headers={**self._headers, **headers},  # A session's headers would also go to the proxy.
            allow_redirects=False,
            timeout=timeout,
            proxy=self._find_proxy(url),
        )
        contexts = self._contexts.get_current()
        with peer.resume_sessions():
            try:
                response = await send_request(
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
                response = await send_request(ssl=contexts.default_context)
                peer.accepts_fast_group = False
        self._connected_urls.add(url)
        if response.status == 200:
            return response
        async with response:
            raise create_http_error(url, response.status, await response.content.read(MAX_ERROR_BODY_BYTES))


async def _race_requests(
    urls: Sequence[str],
    send_request: Callable[[str], Coroutine[Any, Any, T]],
    discard_result: Callable[[T], None] = lambda result: None,
    stagger_s: float = _REQUEST_STAGGER_S,
) -> tuple[str, T]:
    """Return the first success. Each URL is tried when the previous one has failed or is slow to answer.

    Only an invalid request fails at once, because another gateway may have what one gateway lacks.
    """
    untried_urls = list(reversed(urls))
    urls_by_task: dict[asyncio.Task[T], str] = {}
    errors: list[PolarisError] = []
    try:
        while untried_urls or urls_by_task:
            if untried_urls:
                url = untried_urls.pop()
                urls_by_task[asyncio.create_task(send_request(url))] = url
            with contextlib.suppress(TimeoutError):
                async with StallTolerantTimeout(stagger_s if untried_urls else None):
                    await asyncio.wait(urls_by_task, return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in urls_by_task if task.done()]:
                try:
                    return urls_by_task.pop(task), task.result()
                except InvalidInputError:
                    raise
                except PolarisError as error:
                    errors.append(error)
    finally:
        for task in urls_by_task:
            if not task.cancel() and not task.cancelled() and task.exception() is None:
                discard_result(task.result())
    permanent_errors = (error for error in errors if not isinstance(error, RetryableError))
    raise next(permanent_errors, RetryableError(f"no gateway is available: {'; '.join(map(str, errors))}"))
