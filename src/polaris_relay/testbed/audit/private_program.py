"""Submits images of a private program, withdraws or supersedes some, and requests them with two tokens.

The other subscribers are no members, so these images are outside the other checks and the fault schedule.
"""

import asyncio
import contextlib
import itertools
import random
import ssl
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import aiohttp
from blake3 import blake3

from polaris_relay.gateway_api.stream import BatchEnvelope
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.product import ClientError, Product
from polaris_relay.testbed.audit.record import AuditRecord, MemberDelivery, ProgramRecord, WithdrawalRecord
from polaris_relay.testbed.audit.standing_alerts import StandingAlertReader
from polaris_relay.testbed.audit.workload import PRIVATE_PROGRAM, get_detector
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.scenario.definition import SubscriberTable
from polaris_relay.testbed.scenario.record import RunClock
from polaris_relay.testbed.scenario.subscribers import RecordingSubscriber

_WITHDRAWAL_COMMANDS = ((), ("withdraw",), ("reprocess", "--supersede", "--reference-id", "reference-0"))
"""For the images in turn. The first stands, because a search omits withdrawn alerts also for a member."""
_BATCH_ROUTE = "/v1/images/{}/batch?format=record"
ROUTES = (
    _BATCH_ROUTE,
    "/v1/alerts/{}",
    "/v1/alerts/{}/cutouts/science",
    "/v1/images?allow_partial=true",
    "/v1/alerts?allow_partial=true&filter=alertId='{}'",
)
_NO_TIMEOUT = "--timeout", 86_400
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=5)
_REQUEST_INTERVAL_S = 0.5


def is_private(image_id: str) -> bool:
    return image_id.startswith(PRIVATE_PROGRAM)


class _Member(RecordingSubscriber):
    def __init__(self, site: str, clock: RunClock, record: ProgramRecord) -> None:
        super().__init__(f"member-{site}", SubscriberTable("sse", site), clock, lambda delivery: None)
        self._deliveries = record.deliveries.setdefault(site, [])

    def record_delivery(self, batch: BatchEnvelope, alerts: bytes) -> None:
        if is_private(batch.image_id):
            self._deliveries.append(
                MemberDelivery(batch.image_id, batch.batch_digest, batch.withdrawn_image_id)
            )


class PrivateProgram:
    def __init__(
        self, cluster: LocalCluster, product: Product, record: ProgramRecord, clock: RunClock
    ) -> None:
        self._cluster, self._product, self._record, self._clock = cluster, product, record, clock
        self._alert_ids: dict[str, str] = {}

    async def submit_image(self, image_id: str, paths: list[Path], start_s: float) -> None:
        """Two operators send each withdrawal at once, and one of them repeats it."""
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        record = self._record
        command = _WITHDRAWAL_COMMANDS[len(record.withdrawal_counts) % len(_WITHDRAWAL_COMMANDS)]
        record.withdrawal_counts[image_id] = int(bool(command))
        record.unfinished_ids.add(image_id)
        self._alert_ids[image_id] = f"{image_id}:{get_detector(paths[0])}:0"
        options = "--image-id", image_id, "--program", PRIVATE_PROGRAM, "--wait", "saved"
        await self._run_command("ingest", paths[0].parent, *options)
        while not any(item.image_id == image_id for items in record.deliveries.values() for item in items):
            await asyncio.sleep(_REQUEST_INTERVAL_S)
        for operator_count in (2, 1) if command else ():
            arguments = *command, image_id, "--reason", "audit"
            withdrawal = WithdrawalRecord("--supersede" in command, self._clock.elapsed_s)
            withdrawal = record.withdrawals.setdefault(image_id, withdrawal)
            await asyncio.gather(*(self._run_command(*arguments) for _ in range(operator_count)))
            withdrawal.confirmed_s = withdrawal.confirmed_s or self._clock.elapsed_s
        record.unfinished_ids.remove(image_id)

    async def _run_command(self, *arguments: object) -> None:
        try:
            await self._product.run_command("private-program", *arguments, *_NO_TIMEOUT)
        except ClientError as error:
            self._record.errors.append(f"polaris {' '.join(map(str, arguments))} failed: {error}")

    async def run_clients(self) -> None:
        """Run until cancelled."""
        cluster = self._cluster
        token = await self._product.run_command(
            "operator", "token", "issue", "member", "--programs", PRIVATE_PROGRAM
        )
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=cluster.ca_path))
        async with (
            aiohttp.ClientSession(connector=connector, timeout=_REQUEST_TIMEOUT) as session,
            asyncio.TaskGroup() as tasks,
        ):
            for site in cluster.config.processing_sites:
                tasks.create_task(_Member(site, self._clock, self._record).receive_batches(cluster, token))
            for url in cluster.list_gateway_urls():
                tasks.create_task(self._send_requests(session, url, token))
                reader = StandingAlertReader(session, url, token, self._record, self._clock)
                tasks.create_task(reader.send_queries(self._alert_ids))

    async def _send_requests(self, session: aiohttp.ClientSession, url: str, member_token: str) -> None:
        """The member's replies show that each request can disclose the image."""
        record = self._record
        for route in itertools.cycle(ROUTES):
            await asyncio.sleep(_REQUEST_INTERVAL_S)
            if not record.withdrawal_counts:
                continue
            image_id = random.choice(list(record.withdrawal_counts))
            path = route.format(self._alert_ids[image_id] if route.startswith("/v1/alerts") else image_id)
            for token in (self._cluster.subscriber_token, member_token):
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with session.get(
                        url + path, headers={"Authorization": f"Bearer {token}"}
                    ) as response:
                        body = await response.read()
                    is_listing = "allow_partial" in route
                    has_content = response.ok and (not is_listing or PRIVATE_PROGRAM.encode() in body)
                    if token != member_token:
                        if has_content or response.status == 403:  # 403 would disclose that the image exists.
                            record.disclosures.append(
                                f"{url}{path} answered a non-member with {response.status}"
                            )
                    elif has_content:
                        record.answered_routes.add(route)
                        if route == _BATCH_ROUTE:
                            record.batch_digests.setdefault(image_id, set()).add(blake3(body).hexdigest())

    def record_stored_batches(self, inspector: CopyInspector) -> None:
        """Blocks on disk reads."""
        for site in self._cluster.config.sites:
            batches = inspector.read_batches(site).items()
            self._record.stored_digests[site] = {
                key: batch.digest for key, batch in batches if is_private(key)
            }


def check_withdrawals(record: AuditRecord) -> Iterator[str]:
    """A member gets each batch and each withdrawal once, and no batch changes, wherever it is read."""
    program = record.program
    yield from program.errors
    yield from (f"a command for {image_id} has not ended" for image_id in sorted(program.unfinished_ids))
    digests = {
        image_id: set(program.batch_digests.get(image_id, ())) for image_id in program.withdrawal_counts
    }
    delivered = ((item.image_id, item.digest) for items in program.deliveries.values() for item in items)
    for image_id, digest in itertools.chain(
        delivered, *(items.items() for items in program.stored_digests.values())
    ):
        digests.setdefault(image_id, set()).add(digest)
    for image_id, versions in sorted(digests.items()):
        if len(versions) != 1:
            yield f"{image_id} has {len(versions)} versions of its batch"
        yield from (
            f"{site} lacks the batch of {image_id}"
            for site, stored in program.stored_digests.items()
            if image_id not in stored
        )
    for site, deliveries in program.deliveries.items():
        batch_counts = Counter(item.image_id for item in deliveries)
        withdrawal_counts = Counter(item.withdrawn_image_id for item in deliveries)
        for image_id in sorted(digests):
            counts = batch_counts[image_id], withdrawal_counts[image_id]
            if counts != (1, program.withdrawal_counts.get(image_id, 0)):
                yield f"the member at {site} has (batch_count, withdrawal_count)={counts} for {image_id}"


def check_privacy(record: AuditRecord) -> Iterator[str]:
    """No stream or route shows a private image to a token without its program, and each does to a member."""
    yield from record.program.disclosures
    for subscriber in record.run.subscribers:
        image_ids = filter(is_private, (delivery.image_id for delivery in subscriber.deliveries))
        yield from (f"{subscriber.name} is no member, and received {image_id}" for image_id in image_ids)
    for route in ROUTES if record.program.withdrawal_counts else ():
        if route not in record.program.answered_routes:
            yield f"{route} never showed a private image to the member"
