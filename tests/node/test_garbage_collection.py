import subprocess
import sys

COLLECTION_PROGRAM = """
import gc, threading, weakref
from polaris_relay.node.garbage_collection import start_periodic_collection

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


def test_cycles_are_collected_on_a_timer_and_not_for_each_message():
    subprocess.run([sys.executable, "-c", COLLECTION_PROGRAM], check=True, timeout=30)
