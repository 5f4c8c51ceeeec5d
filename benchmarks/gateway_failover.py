r"""Commit to the first and last library subscriber, while healthy and when a gateway fails (Linux, loopback).

Mock ledgers feed real gateways at main and base. Every subscriber is an AsyncSubscriber that starts at main,
and every detector has two warnings. The fault hits each --target just before a commit:

  pause     its processes stop, which looks like a silent death
  kill      its processes exit
  cut-off   only its main process stops, so its streams have heartbeats and no batches
  throttle  it runs for 5% of the time
  resets    it finds 1,000 reset connections in its listen backlog

A second failure, 4 s after the subscribers' gateway or standby has died:

  gateway_failover.py --fault pause --gateways 2 --interval-s 4 --dead main-gateway-0 --target base-gateway-0
  gateway_failover.py --fault pause --gateways 2 --interval-s 4 --dead base-gateway-0

50,000 subscribers on 8 gateways:

  gateway_failover.py --fault pause --subscribers 50000 --gateways 4 --workers 3 --spread \
      --load-processes 24 --interval-s 6 --settle-s 20

Every delivery is checked against its filter's oracle.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import logging
import multiprocessing
import os
import random
import signal
import socket
import statistics
import struct
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import uvloop
from cpu_time import GATEWAY_QUERY_MODULE, read_cpu_time
from msgspec.structs import replace

from polaris_relay.client.subscriber import AsyncSubscriber, GatewayAccess
from polaris_relay.client.subscription.tls_sessions import TlsContexts
from polaris_relay.config.cluster import NodeConfig
from polaris_relay.model.batch import DetectorStatus, Problem
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.cluster_processes import SupervisedProcess
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from polaris_relay.testbed.subscriber_load import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix
from polaris_relay.testbed.subscriber_load.worker import ReceivedBatch, SubscriberLog

FAULTS = ("pause", "kill", "cut-off", "throttle", "resets")
RESET_COUNT = 1000
WARNINGS = (
    Problem(DetectorStatus.OK, "the header has no time card, so the midpoint derives from the readout time"),
    Problem(DetectorStatus.OK, "ra and dec are null: neither the science nor the reference image has a WCS"),
)


class DeliveryLog(SubscriberLog):
    gateway_urls: list[str] = msgspec.field(default_factory=list)
    """The preferred gateway, followed by the gateway of each batch."""


async def run_subscribers(
    access: GatewayAccess, logs: list[DeliveryLog], count: int, pipe: Connection
) -> None:
    async def receive_batches(subscriber: AsyncSubscriber, log: DeliveryLog) -> None:
        async for batch in subscriber:
            log.receive_times.append(time.monotonic())
            log.batches.append(
                ReceivedBatch(*(getattr(batch, name) for name in ReceivedBatch.__struct_fields__))
            )
            log.gateway_urls.append(subscriber.gateway_url or "")

    urls, contexts = access.urls, TlsContexts(access.ca_certificate)
    subscribers = [
        AsyncSubscriber([log.gateway_urls[0], *urls], access.token, contexts, filter=log.load_filter.text)
        for log in logs
    ]
    tasks = []
    for index, (subscriber, log) in enumerate(zip(subscribers, logs, strict=True)):
        tasks.append(asyncio.create_task(receive_batches(subscriber, log)))
        while subscribers[max(0, index - 16)].gateway_url is None:
            await asyncio.sleep(0.01)
    while not all(subscriber.gateway_url for subscriber in subscribers):
        await asyncio.sleep(0.05)
    gc.disable()  # A collection's pause is an artifact of many subscribers in one process.
    pipe.send(None)
    while any(len(log.batches) < count for log in logs):
        await asyncio.sleep(0.2)
    pipe.send(logs)
    await asyncio.Event().wait()


def run_load_process(*arguments: object) -> None:
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)  # uvloop logs each reset TLS connection.
    raise_open_file_limit()
    uvloop.run(run_subscribers(*arguments))


async def inject_fault(fault: str, gateway: SupervisedProcess, node: NodeConfig) -> None:
    if fault == "cut-off":
        os.kill(gateway.pid, signal.SIGSTOP)
        return
    gateway.pause()
    if fault == "kill":
        await gateway.kill()
    if fault == "resets":
        for _ in range(RESET_COUNT):
            with socket.create_connection((node.host, node.http_port), timeout=1) as connection:
                connection.sendall(b"\x16\x03\x01")  # The start of a TLS record.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        gateway.resume()
    while fault == "throttle":
        await asyncio.sleep(0.2)
        gateway.resume()
        await asyncio.sleep(0.01)
        gateway.pause()


def read_loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


async def measure_fault(fault: str, options: argparse.Namespace, stack: contextlib.AsyncExitStack) -> dict:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    harness = GatewayHarness(directory, options.gateways, options.workers, sites=("main", "base"))
    await stack.enter_async_context(harness)
    logs = list(map(DeliveryLog, create_standard_mix(options.subscribers, options.seed)))
    preferred_urls = harness.access.urls if options.spread else harness.access.urls[:1]
    for log in logs:
        log.gateway_urls.append(random.choice(preferred_urls))
    context, pipes, pids = multiprocessing.get_context("spawn"), [], []
    for index in range(options.load_processes):
        pipe, child_pipe = context.Pipe()
        arguments = harness.access, logs[index :: options.load_processes], options.images + 2, child_pipe
        (process := context.Process(target=run_load_process, args=arguments)).start()
        stack.callback(process.kill)
        pipes.append(pipe)
        pids.append(process.pid)
    for pipe in pipes:
        await asyncio.to_thread(pipe.recv)
    await asyncio.sleep(options.settle_s)

    def read_usage() -> tuple[float, ...]:
        gateway_cpu_s = sum(
            read_cpu_time(gateway.pid, GATEWAY_QUERY_MODULE) for gateway in harness.gateways.values()
        )
        return gateway_cpu_s, sum(map(read_cpu_time, pids)), read_loopback_bytes() / 1e6

    def start_fault(fault: str, name: str) -> None:
        stack.push_async_callback(harness.gateways[name].kill)
        injection = inject_fault(fault, harness.gateways[name], harness.config.nodes[name])
        stack.callback(asyncio.create_task(injection).cancel)

    commit_times, start_usage = {}, read_usage()
    for index in range(options.images + 2):
        batch = create_random_batch(f"MC_O_20270108_{index:06}", 10_000, options.seed + index)
        batch = replace(batch, results=tuple(replace(result, problems=WARNINGS) for result in batch.results))
        if index == options.images - 1 and options.dead:
            start_fault("pause", options.dead)
            await asyncio.sleep(0.01)
        if index == options.images:
            usage = [
                round((stop - start) / index, 2)
                for start, stop in zip(start_usage, read_usage(), strict=True)
            ]
            for name in options.target or ["main-gateway-0"]:
                start_fault(fault, name)
            await asyncio.sleep(0.01)
        commit_times[batch.image_id] = time.monotonic()
        harness.commit_batch(create_committed_batch(batch, SequenceNumber(1, index), time.time()))
        await asyncio.sleep(options.interval_s)
    logs = [log for pipe in pipes for log in await asyncio.to_thread(pipe.recv)]
    checker = SubscriberLoad(harness.access._replace(urls=harness.access.urls[::-1]), [])
    assert not (problems := await checker.find_problems(logs)), problems[:5]
    times = group_receive_times(logs)
    last_s = [round(max(times[image_id]) - start, 2) for image_id, start in commit_times.items()]
    spreads_s = [round(max(times[image_id]) - min(times[image_id]), 2) for image_id in commit_times]
    return {
        "fault": fault,
        "healthy_last_s": statistics.median(last_s[:-2]),
        "healthy_first_s": [round(min(times[key]) - start, 3) for key, start in commit_times.items()][:-2],
        "healthy_spreads_s": spreads_s[:-2],
        "moves": [
            sum(log.gateway_urls[index] != log.gateway_urls[index + 1] for log in logs)
            for index in range(len(last_s))
        ],
        "fault_and_next_last_s": last_s[-2:],
        **dict(zip(("gateway_cpu_s", "subscriber_cpu_s", "megabytes"), usage, strict=True)),
    }


async def run_benchmark(options: argparse.Namespace) -> None:
    for fault in options.fault or FAULTS:
        async with contextlib.AsyncExitStack() as stack:
            print(json.dumps(await measure_fault(fault, options, stack)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: each in turn")
    parser.add_argument("--target", action="append", help="default: main-gateway-0")
    parser.add_argument("--dead", help="a gateway that is paused one image earlier")
    parser.add_argument("--subscribers", type=int, default=5000)
    parser.add_argument("--gateways", type=int, default=1, help="at each site")
    parser.add_argument("--spread", action="store_true", help="start the subscribers at every gateway")
    parser.add_argument("--workers", type=int, default=12, help="stream workers of each gateway")
    parser.add_argument("--load-processes", type=int, default=16)
    parser.add_argument("--images", type=int, default=4, help="healthy ones; CPU and bytes are their mean")
    parser.add_argument("--interval-s", type=float, default=2.0)
    parser.add_argument("--settle-s", type=float, default=10.5, help="time for the standby connections")
    parser.add_argument("--seed", type=int, default=0)
    logging.basicConfig(level=logging.ERROR)
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
