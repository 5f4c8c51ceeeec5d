import os
import platform
import subprocess
import sys

import pytest

TRIMMING_PROGRAM = """
import os, time
from concurrent.futures import ThreadPoolExecutor
from polaris_relay.node.allocator import retain_freed_buffers, start_heap_trimming, start_periodic_collection

def get_resident_mib():
    with open("/proc/self/statm") as file:
        return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

retain_freed_buffers()
start_periodic_collection()  # Starts a thread first, as in run_node.
start_heap_trimming()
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
REEXECUTION_PROGRAM = """
import os
from polaris_relay.node.allocator import reexecute_with_malloc

print(os.getpid(), os.environ["PYTHONMALLOC"], flush=True)
reexecute_with_malloc()
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")
def test_buffers_freed_around_a_live_one_return_to_the_kernel():
    subprocess.run([sys.executable, "-c", TRIMMING_PROGRAM], check=True, timeout=25)


def test_cycles_are_collected_on_a_timer_and_not_for_each_message():
    subprocess.run([sys.executable, "-c", COLLECTION_PROGRAM], check=True, timeout=30)


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")
@pytest.mark.parametrize("expected_allocators", [["", "malloc"], ["pymalloc"]])
def test_process_is_reexecuted_once_under_its_pid_unless_an_allocator_is_set(expected_allocators):
    command = [sys.executable, "-c", REEXECUTION_PROGRAM]
    environment = os.environ | {"PYTHONMALLOC": expected_allocators[0]}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        output, _ = process.communicate(timeout=30)
    assert output.splitlines() == [f"{process.pid} {name}" for name in expected_allocators]
