import platform
import subprocess
import sys

import pytest

TRIMMING_PROGRAM = """
import os, time
from concurrent.futures import ThreadPoolExecutor
from polaris_relay.node.allocator import retain_freed_buffers, start_heap_trimming

def get_resident_mib():
    with open("/proc/self/statm") as file:
        return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

retain_freed_buffers()
start_heap_trimming(interval_s=0.05)
initial_mib = get_resident_mib()
buffers = list(ThreadPoolExecutor(1).map(os.urandom, [1024**2] * 48))
assert get_resident_mib() > initial_mib + 40
buffers = buffers[24]
while get_resident_mib() > initial_mib + 8:
    time.sleep(0.05)
"""
COLLECTION_PROGRAM = """
import gc, threading, weakref
from polaris_relay.node.allocator import start_periodic_collection

start_periodic_collection(interval_s=0.05)
initial_count = gc.get_stats()[0]["collections"]
decoded_entries = [[] for _ in range(10_000)]
assert gc.get_stats()[0]["collections"] == initial_count
cycle, is_collected = threading.Event(), threading.Event()
cycle.next = cycle
weakref.finalize(cycle, is_collected.set)
del cycle
is_collected.wait()
"""
GATEWAY_WORKER_PROGRAM = """
from unittest.mock import AsyncMock, Mock
from polaris_relay.node import allocator, gateway_worker, main

config = Mock(cluster=Mock(watchdog_timeout_s=30))
gateway_worker.pickle = Mock(load=lambda _: (config, "main-gateway-0", "info"))
gateway_worker.record_process_metrics = Mock()
gateway_worker.serve_subscribers = AsyncMock()
main.start_heap_trimming = Mock()
gateway_worker.main()
(interval_s,) = main.start_heap_trimming.call_args.args
assert interval_s < allocator.RELEASE_INTERVAL_S / 10
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")
def test_buffers_freed_around_a_live_one_return_to_the_kernel():
    subprocess.run([sys.executable, "-c", TRIMMING_PROGRAM], check=True, timeout=30)


def test_cycles_are_collected_on_a_timer_and_not_for_each_message():
    subprocess.run([sys.executable, "-c", COLLECTION_PROGRAM], check=True, timeout=30)


def test_gateway_workers_trim_their_heap_at_a_shorter_interval():
    subprocess.run([sys.executable, "-c", GATEWAY_WORKER_PROGRAM], check=True, timeout=30)
