"""Costly and slow subscribers, and the metrics of a gateway with several workers."""

import asyncio
import contextlib
import os
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import pytest

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.gateway_api.image_selection import ImageSelection
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.listing_history import format_image_id, write_listing_history
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.gateway.session import TIMEOUT_S, list_processes
from tests.polling import wait_until

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


async def test_ordinary_subscriber_is_served_before_costly_streams_that_connected_earlier(gateway):
    token = issue_token(gateway.harness.config, "costly")
    patterns = " OR ".join(f"alertId LIKE '%{index}_a'" for index in range(150))
    async with contextlib.AsyncExitStack() as stack:
        readers = [
            await stack.enter_async_context(
                gateway.open_stream(token=token, filter=f"x = {index} OR {patterns}")
            )
            for index in range(12)
        ]
        ordinary = await stack.enter_async_context(gateway.open_stream(filter="snr > 59"))
        deliveries = [asyncio.create_task(reader.read_image_ids(1)) for reader in readers]
        await gateway.commit_image("contended", alert_count=20_000)
        assert await ordinary.read_image_ids(1) == ["contended"]
        assert not any(delivery.done() for delivery in deliveries)
        assert await asyncio.gather(*deliveries) == [["contended"]] * len(readers)
    await gateway.wait_for_counter("polaris_over_budget_slices_total", 1)


async def test_batch_that_waits_in_a_socket_past_its_deadline_is_late_whatever_the_wall_clock(
    gateway, monkeypatch
):
    async with (
        AsyncSubscriber(*gateway.harness.access) as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        delivery = asyncio.ensure_future(anext(batches))
        await wait_until(lambda: subscriber.gateway_url)
        await gateway.commit_image("timely")
        assert not (await delivery).late
        async with gateway.open_stream() as reader:
            deadline = time.monotonic() + 5
            await gateway.commit_image("buffered", age_s=55)
            assert not (await reader.read_until("batch"))["late"]
        await wait_until(lambda: time.monotonic() > deadline + 1)
        wall_time = time.time() - 3600
        monkeypatch.setattr("polaris_relay.client.subscription.alert_batch.time.time", lambda: wall_time)
        batch = await asyncio.wait_for(anext(batches), TIMEOUT_S)
    assert (batch.image_id, batch.late, batch.lag_s < 0) == ("buffered", True, True)


@pytest.mark.skipif(sys.platform != "linux", reason="requires /proc")
async def test_counters_never_decrease_across_workers_and_their_restarts(gateway):
    scrapes = [await gateway.fetch_counters() for _ in range(20)]
    os.kill(gateway.list_worker_pids()[0], signal.SIGKILL)
    await gateway.wait_for_counter("polaris_worker_restarts_total", 1)
    scrapes += [await gateway.fetch_counters() for _ in range(20)]
    assert scrapes[-1]["process_cpu_seconds_total"] > scrapes[0]["process_cpu_seconds_total"]
    for name in scrapes[0]:
        values = [scrape[name] for scrape in scrapes]
        assert values == sorted(values), name


def find_query_process(cluster, node_name):
    command = ["ps", "-A", "-ww", "-o", "pid=,ppid=,args="]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    parent_pid = cluster.get_pid(node_name)
    (pid,) = (int(row[0]) for row in rows if int(row[1]) == parent_pid and row[-1].endswith("_queries"))
    return pid


async def test_listings_of_a_large_catalog_run_where_no_alert_waits_for_them(tmp_path):
    """With the query processes stopped, listings make no progress and a batch is delivered all the same."""
    options, image_count = ClusterOptions(profile="tiny", relays_per_site=1, worker_count=1), 10_000
    write_listing_history(tmp_path / "cluster", options, image_count)
    sky, history = SyntheticSky(PROFILES["tiny"], 1), {"until": "2026-01-01"}
    newest_ids = [format_image_id(index) for index in reversed(range(image_count))]
    async with LocalCluster(tmp_path / "cluster", options) as cluster, contextlib.AsyncExitStack() as stack:
        access = get_gateway_access(cluster.config)
        subscriber = await stack.enter_async_context(AsyncSubscriber(*access, start="earliest"))
        camera = await stack.enter_async_context(AsyncIngestClient(cluster.config, tmp_path / "journal"))
        await camera.add_reference(sky.write_reference(tmp_path / "reference"), "reference")
        images = await subscriber.list_images(**history)
        assert [image.image_id for image in images] == newest_ids
        assert images[0].state == "pending" and images[1].state == "published"
        oldest = await subscriber.list_images(selection=ImageSelection(max_mjd=images[-2].midpoint_mjd_tai))
        assert oldest == images[-1:]

        gateway_name = cluster.config.list_nodes("main", NodeRole.GATEWAY)[0]
        pids = [find_query_process(cluster, name) for name in ("main-ledger", gateway_name)]
        assert [os.getpriority(os.PRIO_PROCESS, pid) for pid in pids] == [19, 19]
        for path in filter(Path.exists, (Path(f"/proc/{pid}/autogroup") for pid in pids)):
            assert path.read_text().split()[-1] == "19"
        tokens = [issue_token(cluster.config, f"lister-{index}") for index in range(10)]
        headers = [{"Authorization": f"Bearer {token}"} for token in tokens]
        connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=cluster.ca_path))
        http = await stack.enter_async_context(aiohttp.ClientSession(access.urls[0], connector=connector))

        async def list_image_ids(headers):
            async with http.get("/v1/images", params=history | {"limit": 1000}, headers=headers) as response:
                assert response.headers["Polaris-Includes-Pending"] == "true"
                return [image["image_id"] for image in await response.json()]

        with contextlib.ExitStack() as pause:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
                pause.callback(os.kill, pid, signal.SIGCONT)
            listings = [asyncio.create_task(list_image_ids(item)) for item in headers]
            await camera.ingest_image(sky.write_exposure(tmp_path / "exposure", 0).paths, "fresh")
            async with contextlib.aclosing(aiter(subscriber)) as batches:
                assert (await asyncio.wait_for(anext(batches), TIMEOUT_S)).alert_count
            assert not any(listing.done() for listing in listings)
        assert await asyncio.gather(*listings) == [newest_ids[:1000]] * len(tokens)

        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        # `ps` shows a zombie once the main thread has exited, while other threads still hold the sockets.
        await wait_until(lambda: not set(pids) & list_processes().keys())
        await wait_until(lambda: all(len(list(Path(f"/proc/{pid}").glob("task/*"))) <= 1 for pid in pids))
        assert await list_image_ids(headers[0]) == newest_ids[:1000]
        assert not any(map(cluster.get_restart_count, cluster.list_nodes()))
