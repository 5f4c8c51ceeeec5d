"""The schedule of Python's cycle collector in a node."""

import gc
import threading
import time

_COLLECTION_INTERVAL_S = 30.0
_YOUNG_GENERATION_OBJECTS = 50_000


def start_periodic_collection(interval_s: float = _COLLECTION_INTERVAL_S) -> None:
    """Collect reference cycles every `interval_s`, and rarely in between. Call this after the imports.

    With the default thresholds, collections took over half of the time of a relay with a backlog.
    """

    def collect_cycles() -> None:
        while True:
            time.sleep(interval_s)
            gc.collect()

    gc.freeze()
    gc.set_threshold(_YOUNG_GENERATION_OBJECTS)
    threading.Thread(target=collect_cycles, name="cycle-collection", daemon=True).start()
