import platform
import subprocess
import sys

import pytest

PROGRAM = """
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


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="requires glibc")
def test_buffers_freed_around_a_live_one_return_to_the_kernel():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True, timeout=30)
