"""Keeps a relay's event loop free of bulk transfers while the relay works on a new image. Sans-I/O.

The transport gives fresh data priority on each link. A backlog on another link still competes for the one
event loop, through which every file and every pipeline run passes. See journal/bulk-pause.md.

Invariant: an image pauses bulk only within MAX_PAUSE_S of its readout.
"""

import math

MAX_PAUSE_S = 3.0
MAX_FILE_GAP_S = 0.15
"""After this long without a fresh chunk, the rest of the image is presumed to be limited by its link."""


class BulkPause:
    def __init__(self) -> None:
        self._end_time = -math.inf
        self._last_arrival_time = -math.inf
        self.is_active = False

    def handle_fresh_data(self, readout_monotonic: float, now: float) -> None:
        end_time = min(readout_monotonic, now) + MAX_PAUSE_S
        if now < end_time:
            self._end_time, self._last_arrival_time, self.is_active = max(self._end_time, end_time), now, True

    def handle_tick(self, now: float, *, has_unfinished_tasks: bool) -> None:
        is_busy = has_unfinished_tasks or now < self._last_arrival_time + MAX_FILE_GAP_S
        self.is_active = is_busy and now < self._end_time
