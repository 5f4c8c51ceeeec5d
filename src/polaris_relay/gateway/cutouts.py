"""Fetches cutouts from whichever relay of a processing site holds the pixels, and caches them.

The cache is a SharedRing, so the main process handles each byte once however many brokers receive it.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import partial

from cachetools import TTLCache

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.cache import LoadingCache
from polaris_relay.gateway.shared_ring import RingSpan, SharedRing
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.protocol.gateway_messages import AlertPosition, CutoutFiles, CutoutReply, CutoutRequest
from polaris_relay.protocol.network import Envelope, Message, Priority
from polaris_relay.runtime.shared_memory import create_memory_file
from polaris_relay.runtime.tasks import TaskSet

_INDEX_BYTES = 16 * 1024**2
_INDEX_BYTES_PER_ALERT = 1024
_LOCATE_TIMEOUT_S = 2.0
_COMPUTE_TIMEOUT_S = 30.0
_SILENCE_EXPIRY_S = 5.0
"""For this long, no request waits for a relay that has timed out. A batch needs hundreds of requests."""
_MAX_EDGE_REQUESTS = 256
_UNUSABLE_PREFIX = "the alert has no cutouts: "

CutoutSpans = list[RingSpan]
"""The files of one alert, in the order of CUTOUT_KINDS."""


class CutoutFetcher:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        send: Callable[[str, Message, Priority], None],
        may_send_cutouts: Callable[[str, DetectorTask], Awaitable[bool]],
    ) -> None:
        """`may_send_cutouts` decides the request of an edge gateway."""
        self._may_send_cutouts = may_send_cutouts
        sites = sorted(config.processing_sites, key=lambda site: site != config.nodes[node_name].site)
        self._relays_by_site = [config.list_nodes(site, NodeRole.RELAY) for site in sites]
        """This gateway's site first. An edge gateway asks the gateways that it follows instead."""
        if (site := config.nodes[node_name].site) in config.edge_sites:
            self._relays_by_site = [[name] for name in config.list_upstream_gateways(site)]
        self._edge_gateways = {name for name, node in config.nodes.items() if node.site in config.edge_sites}
        self._edge_requests = TaskSet()
        self._send = send
        self._replies: dict[int, asyncio.Queue[tuple[str, CutoutReply]]] = {}
        self._silent_relays = TTLCache[str, bool](len(config.nodes), _SILENCE_EXPIRY_S)
        self.ring = SharedRing(create_memory_file())
        self._index = LoadingCache[tuple[DetectorTask, tuple[AlertPosition, ...]], list[CutoutSpans]](
            _INDEX_BYTES, lambda alerts: len(alerts) * _INDEX_BYTES_PER_ALERT
        )

    def handle_message(self, envelope: Envelope) -> None:
        message = envelope.message
        if isinstance(message, CutoutReply):
            self._silent_relays.pop(envelope.source, None)
            if message.request_id in self._replies:
                self._replies[message.request_id].put_nowait((envelope.source, message))
        elif isinstance(message, CutoutRequest) and envelope.source in self._edge_gateways:
            if len(self._edge_requests) < _MAX_EDGE_REQUESTS:
                self._edge_requests.start_task(self._answer_edge_gateway(envelope.source, message))
            else:
                self._send(envelope.source, CutoutReply(message.request_id, None), Priority.CONTROL)

    async def _answer_edge_gateway(self, gateway: str, request: CutoutRequest) -> None:
        read = self.ring.read_value
        try:
            if not await self._may_send_cutouts(gateway, request.task):
                raise RetryableError(f"{gateway} may not get the cutouts of {request.task.image_key}")
            alerts = await self.locate_cutouts(request.task, request.positions) if request.positions else []
            cutouts = [(read(first), read(second), read(third)) for first, second, third in alerts]
            reply = CutoutReply(request.request_id, cutouts)
        except NotFoundError as error:
            reply = CutoutReply(request.request_id, None, str(error).removeprefix(_UNUSABLE_PREFIX))
        except RetryableError:
            reply = CutoutReply(request.request_id, None)
        self._send(gateway, reply, Priority.BULK if reply.cutouts else Priority.CONTROL)

    async def locate_cutouts(
        self, task: DetectorTask, positions: tuple[AlertPosition, ...]
    ) -> list[CutoutSpans]:
        """Raises RetryableError while the pixels are unreachable, and NotFoundError if they are unusable."""
        key = task, positions
        if (cached := self._index.values.get(key)) and self.ring.is_overwritten(cached[0][0]):
            del self._index.values[key]
        return await self._index.get_value(key, partial(self._fetch_cutouts, task, positions))

    async def _fetch_cutouts(
        self, task: DetectorTask, positions: tuple[AlertPosition, ...]
    ) -> list[CutoutSpans]:
        for relays in self._relays_by_site:
            holder, _ = await self._request_cutouts(relays, task, ())
            if holder is not None:
                _, cutouts = await self._request_cutouts([holder], task, positions)
                if len(cutouts) == len(positions):
                    return [list(map(self.ring.append_value, files)) for files in cutouts]
        raise RetryableError(f"no reachable relay holds both {task.science} and its reference file")

    async def _request_cutouts(
        self, relays: list[str], task: DetectorTask, positions: tuple[AlertPosition, ...]
    ) -> tuple[str | None, list[CutoutFiles]]:
        """Return the first of `relays` that succeeds and its cutouts, or (None, [])."""
        request = CutoutRequest(secrets.randbits(63), task, positions)
        replies = self._replies[request.request_id] = asyncio.Queue()
        for relay in relays:
            self._send(relay, request, Priority.CONTROL)
        awaited_relays = {relay for relay in relays if positions or relay not in self._silent_relays}
        try:
            timeout_s = _COMPUTE_TIMEOUT_S if positions else _LOCATE_TIMEOUT_S
            return await asyncio.wait_for(_receive_first_success(replies, awaited_relays), timeout_s)
        except TimeoutError:
            self._silent_relays.update(dict.fromkeys(awaited_relays, True))
            return None, []
        finally:
            del self._replies[request.request_id]


async def _receive_first_success(
    replies: asyncio.Queue[tuple[str, CutoutReply]], awaited_relays: set[str]
) -> tuple[str | None, list[CutoutFiles]]:
    """Removes each relay that replies from `awaited_relays`."""
    while awaited_relays:
        relay, reply = await replies.get()
        awaited_relays.discard(relay)
        if reply.error is not None:
            raise NotFoundError(_UNUSABLE_PREFIX + reply.error)
        if reply.cutouts is not None:
            return relay, reply.cutouts
    return None, []
