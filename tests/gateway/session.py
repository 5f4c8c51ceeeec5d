"""A plain HTTP client for a GatewayHarness. It shares no code with the subscriber library."""

import asyncio
import contextlib
import itertools
import json
import ssl
import subprocess
import time

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.credentials import create_client_context
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch

TIMEOUT_S = 60


class EventReader:
    def __init__(self, response):
        self.response = response
        self.cursor = None
        self._buffer = b""

    async def read_event(self):
        """Return ("batch" | "heartbeat" | "error", JSON value)."""
        while b"\n\n" not in self._buffer:
            data = await self.response.content.readany()
            assert data, "the stream ended"
            self._buffer += data
        event, _, self._buffer = self._buffer.partition(b"\n\n")
        fields = dict(line.split(": ", 1) for line in event.decode().split("\n"))
        self.cursor = fields.get("id", self.cursor)
        name, body = (fields["event"], fields["data"]) if "data" in fields else fields[""].split(" ", 1)
        return name, json.loads(body)

    async def read_until(self, name, **expected):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                event_name, value = await self.read_event()
                if event_name == name and expected.items() <= value.items():
                    return value

    async def read_image_ids(self, count):
        return [(await self.read_until("batch"))["image_id"] for _ in range(count)]


class GatewaySession:
    def __init__(self, harness):
        self.harness = harness
        ((self.name, self.process),) = harness.gateways.items()
        (self.url,), self.token, self.ca_path = harness.access
        self._counters = itertools.count()

    async def __aenter__(self):
        connector = aiohttp.TCPConnector(
            ssl=ssl.create_default_context(cafile=self.ca_path), force_close=True
        )
        self.http = aiohttp.ClientSession(self.url, connector=connector)
        return self

    async def __aexit__(self, *exception):
        await self.http.close()

    def send_request(self, path, token=None, headers=None, **query):
        authorization = {"Authorization": f"Bearer {token or self.token}", "Accept-Encoding": "identity"}
        return self.http.get(path, params=query, headers=authorization | (headers or {}))

    async def fetch_json(self, path, **options):
        async with self.send_request(path, **options) as response:
            return response.status, await response.json()

    async def wait_for_status(self, expected_status, path, **options):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                async with self.send_request(path, **options) as response:
                    if response.status == expected_status:
                        return
                await asyncio.sleep(0.02)

    async def fetch_counters(self):
        context = create_client_context(self.harness.config, "monitor")
        async with self.http.get("/metrics", ssl=context, raise_for_status=True) as response:
            families = text_string_to_metric_families(await response.text())
        samples = (sample for family in families if family.type == "counter" for sample in family.samples)
        return {sample.name + "".join(sample.labels.values()): sample.value for sample in samples}

    async def wait_for_counter(self, name, minimum):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                if (await self.fetch_counters()).get(name, 0) >= minimum:
                    return
                await asyncio.sleep(0.05)

    @contextlib.asynccontextmanager
    async def open_stream(self, cursor=None, headers=None, **options):
        headers = (headers or {}) | ({"Last-Event-ID": cursor} if cursor else {})
        async with self.send_request("/v1/batches/stream", headers=headers, **options) as response:
            assert response.status == 200, await response.text()
            reader = EventReader(response)
            assert (await reader.read_event())[0] == "heartbeat"
            yield reader

    async def get_latest_cursor(self):
        async with self.open_stream(start="latest") as reader:
            return reader.cursor

    async def commit_image(self, image_id, alert_count=20, **options):
        return await self.commit_batch(
            create_random_batch(image_id, alert_count, 1, detector_count=3), **options
        )

    async def commit_batch(self, batch, age_s=0.0, readout_time=None, epoch=5):
        """Return the committed batch once the gateway serves it."""
        readout_time = readout_time or time.time() - (age_s or 0)
        committed = create_committed_batch(batch, SequenceNumber(epoch, next(self._counters)), readout_time)
        self.harness.commit_batch(committed, age_s)
        await self.wait_for_status(200, f"/v1/images/{batch.image_id}/batch", filter="FALSE")
        return committed

    def list_worker_pids(self):
        """The workers are the children of the fork server, which is the child of the main process."""
        parents = list_processes()
        return [pid for pid, parent_pid in parents.items() if parents.get(parent_pid) == self.process.pid]


def list_processes():
    """Return the parent of each process that is not a zombie."""
    rows = map(
        str.split, subprocess.check_output(["ps", "-A", "-o", "pid=,ppid=,stat="], text=True).splitlines()
    )
    return {int(pid): int(parent_pid) for pid, parent_pid, state in rows if not state.startswith("Z")}
