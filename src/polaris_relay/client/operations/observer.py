"""Asks every node for its state, and evaluates the cluster's health from the answers."""

import asyncio
import contextlib
import math
import time

import msgspec

from polaris_relay.client.connections import Request, UnreachableError, UntrustedNodeError
from polaris_relay.client.operations.listing import list_site_objects, merge_listings
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import CA_NAME, CLIENT_NAMES
from polaris_relay.health.cluster import TIMELINESS_RANGE_S, ClusterHealth, evaluate_health
from polaris_relay.health.sites import Observation, select_ledgers
from polaris_relay.model.api import Liveness, ObjectSummary
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.security.credentials import get_certificate_path, read_expiry_time

NEWEST_IMAGE_COUNT = 48
_FULL_LISTING_INTERVAL_S = 10.0


class _SiteRecords(msgspec.Struct):
    images: dict[ObjectKey, ObjectSummary] = {}
    listing_time: float = -math.inf
    """When `images` was last listed for the whole of TIMELINESS_RANGE_S, on the monotonic clock."""
    update_time: float = math.inf
    """When the newest of `images` were last requested with success, on the same clock."""
    reply_time: float = -math.inf
    """When they arrived, in Unix seconds."""


class HealthObserver:
    """Repeated calls read the newest images each time, and the older ones less often, to spare ledgers."""

    def __init__(self, client: AsyncOperatorClient) -> None:
        self._client = client
        self._records: dict[str, _SiteRecords] = {}
        self._updates: dict[str, asyncio.Task[None]] = {}

    @property
    def listing_monotonic(self) -> float:
        """When the newest images were last requested with success, at the site for which that is earliest."""
        return min((records.update_time for records in self._records.values()), default=math.inf)

    async def aclose(self) -> None:
        for task in self._updates.values():
            task.cancel()
        await asyncio.gather(*self._updates.values(), return_exceptions=True)

    async def observe_health(self, listing_timeout_s: float | None = None) -> ClusterHealth:
        """A busy ledger postpones listings. After `listing_timeout_s`, its previous images are used."""
        observation = await self.observe_nodes()
        ledgers = select_ledgers(observation.ledger_statuses)
        for site in ledgers.keys() - self._updates.keys():
            self._updates[site] = asyncio.create_task(self._update_records(site, ledgers[site]))
        if ledgers:
            timeout_s = listing_timeout_s if ledgers.keys() <= self._records.keys() else None
            await asyncio.wait([self._updates[site] for site in ledgers], timeout=timeout_s)
        for site in [site for site, task in self._updates.items() if task.done()]:
            self._updates.pop(site).result()
        self._records = {site: records for site, records in self._records.items() if site in ledgers}
        observation.listing_time = max((item.reply_time for item in self._records.values()), default=None)
        images = {site: list(records.images.values()) for site, records in self._records.items()}
        observation.images = merge_listings(images, list(self._client.config.sites))
        observation.time = time.time()
        return evaluate_health(self._client.config, observation)

    async def observe_nodes(self) -> Observation:
        """Return an observation without images, within about `link_timeout_s`."""
        nodes = self._client.config.nodes
        observation = Observation(time=time.time(), ledger_statuses={}, node_errors={})
        await asyncio.gather(*(self._observe_node(name, observation) for name in nodes))
        observation.certificate_expiry_times = self._list_expiry_times(observation)
        statuses = observation.ledger_statuses
        observation.ledger_statuses = {name: statuses[name] for name in nodes if name in statuses}
        return observation

    def _list_expiry_times(self, observation: Observation) -> dict[str, float]:
        """Return those of the nodes that have answered, and of this host's authority and clients."""
        config, node_times = self._client.config, self._client.connections.certificate_expiry_times
        times = {
            name: read_expiry_time(get_certificate_path(config, name)) for name in (CA_NAME, *CLIENT_NAMES)
        }
        times |= {name: node_times.get(name) for name in config.nodes if name not in observation.node_errors}
        return {name: expiry_time for name, expiry_time in times.items() if expiry_time is not None}

    async def _observe_node(self, name: str, observation: Observation) -> None:
        node = self._client.config.nodes[name]
        try:
            if node.role is NodeRole.LEDGER:
                observation.ledger_statuses[name] = await self._client.get_ledger_status(name)
            elif node.site in self._client.config.edge_sites or node.public_certificate is not None:
                request = Request("GET", "/healthz", timeout_s=self._client.config.settings.link_timeout_s)
                liveness = await self._client.connections.request_json(name, request, Liveness)
                if liveness.is_cut_off:
                    observation.cut_off_gateways.add(name)
                if liveness.storage_error is not None:
                    observation.edge_storage_errors[name] = liveness.storage_error
                if liveness.certificate_problem is not None:
                    observation.public_certificate_problems[name] = liveness.certificate_problem
            else:
                await self._client.connections.check_health(name)
        except PolarisError as error:
            if isinstance(error, RetryableError) and not isinstance(error, UnreachableError):
                observation.waiting_reasons[name] = str(error).removeprefix(f"{name}: ")
                return
            observation.node_errors[name] = str(error)
            if isinstance(error, UntrustedNodeError):
                observation.untrusted_nodes.add(name)
            elif isinstance(error.__cause__, ConnectionRefusedError):
                observation.stopped_nodes.add(name)

    async def _update_records(self, site: str, ledger: str) -> None:
        """A ledger that has just failed keeps its previous records until the next observation names it."""
        client, kind, now = self._client, ObjectKind.IMAGE, time.monotonic()
        with contextlib.suppress(PolarisError):
            records = self._records.get(site, _SiteRecords())
            newest = await client.list_objects(site, kind, limit=NEWEST_IMAGE_COUNT, ledger=ledger)
            images = {image.object_key: image for image in newest}
            if site in self._records:
                self._records[site] = _SiteRecords(
                    records.images | images, records.listing_time, now, time.time()
                )
            if now >= records.listing_time + _FULL_LISTING_INTERVAL_S:
                older = await list_site_objects(client, site, kind, time.time() - TIMELINESS_RANGE_S, None)
                images |= {image.object_key: image for image in older}
                self._records[site] = _SiteRecords(images, now, now, time.time())


async def fetch_health(client: AsyncOperatorClient) -> ClusterHealth:
    async with contextlib.aclosing(HealthObserver(client)) as observer:
        return await observer.observe_health()
