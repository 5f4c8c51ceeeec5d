"""The schedule of Python's cycle collector in a node."""

import gc
import threading
import time

from polaris_relay.runtime.scheduler_statistics import read_cpu_wait_s

_COLLECTION_INTERVAL_S = 30.0
_YOUNG_GENERATION_OBJECTS = 50_000
_MAX_CPU_WAIT_SHARE = 0.05
_MAX_POSTPONEMENT_COUNT = 20
_MAX_FULL_COLLECTION_S = 0.1
"""A stream worker exceeds it with about 1,000 connections."""


def start_periodic_collection(interval_s: float = _COLLECTION_INTERVAL_S) -> None:
    """Collect reference cycles every `interval_s`, and rarely in between. Call this after the imports.

    With the default thresholds, collections took over half of the time of a relay with a backlog. A full
    collection stops the heartbeats too, and for longest on a busy host. While the process waits for a
    processor, or if the last full collection was slow, most collections therefore examine only the objects
    that are new since the last one.
    """

    def collect_cycles() -> None:
        postponement_count, full_collection_s = 0, 0.0
        while True:
            start_wait_s = read_cpu_wait_s()
            time.sleep(interval_s)
            is_busy = read_cpu_wait_s() - start_wait_s > _MAX_CPU_WAIT_SHARE * interval_s
            is_busy |= full_collection_s > _MAX_FULL_COLLECTION_S
            postponement_count = (postponement_count + 1) % _MAX_POSTPONEMENT_COUNT if is_busy else 0
            start_cpu_s = time.thread_time()
            gc.collect(1 if postponement_count else 2)
            if not postponement_count:
                full_collection_s = time.thread_time() - start_cpu_s

    gc.freeze()
    gc.set_threshold(_YOUNG_GENERATION_OBJECTS, 1, 2**30)
    threading.Thread(target=collect_cycles, name="cycle-collection", daemon=True).start()
