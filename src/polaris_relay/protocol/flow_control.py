"""Bounds on the images in flight, and the queue that instruments share. Sans-I/O.

See journal/decisions/flow-control.md.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import Manifest
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.scheduling import SchedulingKey

MIN_WINDOW_IMAGES, INITIAL_WINDOW_IMAGES, MAX_WINDOW_IMAGES = 8, 16, 256
MAX_WINDOW_FILES = 1024
USUAL_WINDOW_IMAGES = 64
"""A window exceeds this size only while its images get their batches promptly."""
_PROMPT_DEADLINE_SHARE = 1 / 10
_TARGET_DEADLINE_SHARE = 1 / 4
"""A busy stage adapts its window until an image holds its credit for this share of its deadline."""
_GROWTH_PER_S = 1.4
"""The lag that a larger window causes shows only a second or two later."""
_RESERVED_SHARE = 1 / 8
"""An instrument that has less than this share of a full window may fill it to twice its limits."""
_MAX_SKIPPED_INSTRUMENTS = 32
LATE_SHARE = 1 / 5
"""Of a queue that fresh work has occupied for a whole deadline while late work was waiting."""

MIN_LOAD = 1 / 32
_LARGE_FILE_COUNT, _LARGE_BYTES = 128, 256 * 10**6

_Key = TypeVar("_Key", bound=Hashable)


def estimate_load(manifest: Manifest) -> float:
    """Return what an object counts in a window of copies or reads: 1 if it is large, and down to MIN_LOAD."""
    return min(
        max(len(manifest.entries) / _LARGE_FILE_COUNT, manifest.total_bytes / _LARGE_BYTES, MIN_LOAD), 1.0
    )


class ImageWindow(Generic[_Key]):
    """The images that one stage has in flight. It has room for the first image, whatever its size."""

    def __init__(
        self, max_file_count: int = MAX_WINDOW_FILES, max_image_count: float = USUAL_WINDOW_IMAGES
    ) -> None:
        self.max_image_count = max_image_count
        self._is_busy = False
        self._max_file_count = max_file_count
        self._images: dict[_Key, tuple[str, int]] = {}
        self._file_count = 0
        self._image_counts: Counter[str] = Counter()
        self._file_counts: Counter[str] = Counter()

    def __contains__(self, key: _Key) -> bool:
        return key in self._images

    @property
    def load(self) -> float:
        """The share of the nearer limit that is in use."""
        return self._compute_load(len(self._images), self._file_count)

    def adapt_limit(self, is_overloaded: bool, elapsed_s: float, *, is_busy: bool = False) -> None:
        """Halve the limit on images for each second of overload. Otherwise, raise it while it is reached.

        While the open images keep the stage busy, only `record_batch` raises it.
        """
        self._is_busy = is_busy
        if is_overloaded:
            used_count = min(self.max_image_count, len(self._images) or math.inf)
            self.max_image_count = max(used_count / 2 ** min(elapsed_s, 1.0), MIN_WINDOW_IMAGES)
        elif not is_busy:
            target = min(max(2 * len(self._images), INITIAL_WINDOW_IMAGES), MAX_WINDOW_IMAGES)
            grown = min(self.max_image_count * _GROWTH_PER_S ** min(elapsed_s, 1.0), USUAL_WINDOW_IMAGES)
            self.max_image_count = min(max(self.max_image_count, grown), target)

    def record_batch(self, key: _Key, deadline_share: float) -> None:
        """Add a credit if `key` has held its own for a small share of its deadline, else remove one."""
        if key not in self._images:
            return
        if deadline_share < _PROMPT_DEADLINE_SHARE:
            self.max_image_count = min(self.max_image_count + 1, MAX_WINDOW_IMAGES)
        elif self.max_image_count > USUAL_WINDOW_IMAGES:
            self.max_image_count -= 1
        elif self._is_busy and deadline_share < _TARGET_DEADLINE_SHARE:
            self.max_image_count = min(self.max_image_count + 0.5, USUAL_WINDOW_IMAGES)
        elif self._is_busy and self.max_image_count > INITIAL_WINDOW_IMAGES:
            self.max_image_count -= 0.5

    def has_room(self, instrument: str) -> bool:
        own_load = self._compute_own_load(instrument)
        if own_load >= _RESERVED_SHARE or self.load < 2:
            return self.load < (2 if own_load < _RESERVED_SHARE else 1)
        # One large image, or a limit that has shrunk, lets one instrument exceed the window by itself.
        largest = max(self._image_counts, key=self._compute_own_load)
        image_count = len(self._images) - self._image_counts[largest]
        return self._compute_load(image_count, self._file_count - self._file_counts[largest]) < 1

    def add_files(self, key: _Key, instrument: str, file_count: int) -> None:
        instrument, previous_count = self._images.get(key, (instrument, 0))
        self._image_counts[instrument] += key not in self._images
        self._images[key] = instrument, previous_count + file_count
        self._file_count += file_count
        self._file_counts[instrument] += file_count

    def remove_image(self, key: _Key) -> None:
        if key in self._images:
            instrument, file_count = self._images.pop(key)
            self._file_count -= file_count
            self._file_counts[instrument] -= file_count
            self._image_counts[instrument] -= 1
            if not self._image_counts[instrument]:
                del self._image_counts[instrument], self._file_counts[instrument]

    def _compute_own_load(self, instrument: str) -> float:
        return self._compute_load(self._image_counts[instrument], self._file_counts[instrument])

    def _compute_load(self, image_count: int, file_count: int) -> float:
        return max(image_count / self.max_image_count, file_count / self._max_file_count)


class _Class(Generic[_Key]):
    """The items of one urgency, under rate-controlled static priorities (Zhang and Ferrari, 1993).

    An instrument is eligible while it is within its share, which the virtual time measures as in WF2Q+
    (Bennett and Zhang, 1997). Each instrument of `items` is in one of the two heaps.
    """

    def __init__(self) -> None:
        self.items: dict[str, list[tuple[float, int, int, _Key]]] = {}
        """By instrument, a heap of readout, rank, entry number and item. It may have removed items."""
        self.eligible: list[tuple[float, int, float, str]] = []
        """A heap of deadline divided by weight, entry number, finish time at the entry, and instrument."""
        self.ineligible: list[tuple[float, int, str]] = []
        """A heap by `finish_times`."""
        self.finish_times: dict[str, float] = {}
        """By instrument, the virtual time at which its share covers the service that it has had."""
        self.virtual_time = 0.0
        self.total_weight = 0.0
        """Of the instruments of `items`."""


class FairQueue(Generic[_Key]):
    """Serves the most urgent class, in it the instruments by weight, and of each the oldest readout.

    Among the instruments that are within their shares, a short deadline and a large weight go first.
    Each operation takes logarithmic time, amortized, in the numbers of items and instruments.
    """

    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._classes: dict[Urgency, _Class[_Key]] = {urgency: _Class() for urgency in Urgency}
        self._entry_numbers: dict[_Key, int] = {}
        self._counter = itertools.count()
        self._starvation_time, self._late_credit = math.inf, 0.0
        self._is_drained = True
        """No class has an item, not even a removed one."""

    def __len__(self) -> int:
        return len(self._entry_numbers)

    def __contains__(self, item: _Key) -> bool:
        return item in self._entry_numbers

    def add_item(self, item: _Key, order: SchedulingKey, rank: int = 0) -> None:
        """Queue `item`, or move it. `rank`, and then the time of this call, order equal readouts."""
        queue, instrument = self._classes[order.urgency], order.instrument
        number = self._entry_numbers[item] = next(self._counter)
        self._is_drained = False
        if instrument not in queue.items:
            start_time = max(queue.virtual_time, queue.finish_times.get(instrument, 0.0))
            queue.finish_times[instrument] = start_time
            queue.total_weight += self._get_weight(instrument)
            heapq.heappush(queue.ineligible, (start_time, number, instrument))
        heapq.heappush(queue.items.setdefault(instrument, []), (order.readout_monotonic, rank, number, item))

    def remove_item(self, item: _Key) -> None:
        self._entry_numbers.pop(item, None)

    def get_first(self, highest_urgency: Urgency = Urgency.FRESH) -> _Key | None:
        """Return the next item among those that are at most as urgent as `highest_urgency`."""
        if self._is_drained:
            return None
        for urgency, queue in self._classes.items():
            if queue.items and urgency >= highest_urgency and (item := self._find_first(queue)) is not None:
                return item
        self._is_drained = highest_urgency is Urgency.FRESH
        return None

    def find_first_accepted(self, is_accepted: Callable[[str], bool]) -> _Key | None:
        """Return the next item of the instruments for which `is_accepted` is true.

        It gives up after _MAX_SKIPPED_INSTRUMENTS in a class. A window that refuses so many refuses all.
        """
        for queue in () if self._is_drained else self._classes.values():
            skipped: list[tuple[float, int, float, str]] = []
            while (item := self._find_first(queue)) is not None and not is_accepted(queue.eligible[0][-1]):
                item = None
                if len(skipped) >= min(len(queue.items) - 1, _MAX_SKIPPED_INSTRUMENTS):
                    break
                skipped.append(heapq.heappop(queue.eligible))
            for entry in skipped:
                heapq.heappush(queue.eligible, entry)
            if item is not None:
                return item
        return None

    def get_starved(self) -> _Key | None:
        """Return the late item that is due before the fresh ones, to give late work its LATE_SHARE."""
        return self._find_first(self._classes[Urgency.UNPROCESSED]) if self._late_credit > 0 else None

    def record_service(self, order: SchedulingKey, cost: float, now: float) -> None:
        """Charge `cost` to the instrument of the item that was served with `order`."""
        queue, instrument = self._classes[order.urgency], order.instrument
        weight = self._get_weight(instrument)
        # An instrument that has waited for its turn may catch up by one item.
        finish_time = queue.finish_times.get(instrument, queue.virtual_time) + cost / weight
        queue.finish_times[instrument] = max(finish_time, queue.virtual_time)
        queue.virtual_time += cost / max(queue.total_weight, weight)
        late_class, fresh_class = self._classes[Urgency.UNPROCESSED], self._classes[Urgency.FRESH]
        if self._find_first(late_class) is None or self._find_first(fresh_class) is None:
            self._starvation_time, self._late_credit = math.inf, 0.0
        elif not order.is_fresh:
            self._late_credit -= cost if self._late_credit > 0 else 0.0
        elif now >= self._starvation_time:
            self._late_credit += cost * LATE_SHARE / (1 - LATE_SHARE)
        else:
            deadline_s = self._config.get_deadline_s(late_class.eligible[0][-1])
            self._starvation_time = min(self._starvation_time, now + deadline_s)

    def _get_weight(self, instrument: str) -> float:
        return self._config.get_instrument(instrument).weight

    def _find_first(self, queue: _Class[_Key]) -> _Key | None:
        eligible, ineligible = queue.eligible, queue.ineligible
        while queue.items:
            if not eligible:
                if not ineligible:  # `find_first_accepted` has skipped the other instruments.
                    return None
                queue.virtual_time = max(queue.virtual_time, ineligible[0][0])
            while ineligible and ineligible[0][0] <= queue.virtual_time:
                finish_time, _, instrument = heapq.heappop(ineligible)
                priority = self._config.get_deadline_s(instrument) / self._get_weight(instrument)
                heapq.heappush(eligible, (priority, next(self._counter), finish_time, instrument))
            _, number, finish_time, instrument = eligible[0]
            items = queue.items[instrument]
            while items and self._entry_numbers.get(items[0][-1]) != items[0][-2]:
                heapq.heappop(items)
            if not items:
                heapq.heappop(eligible)
                del queue.items[instrument]
                queue.total_weight -= self._get_weight(instrument)
            elif finish_time != queue.finish_times[instrument]:
                heapq.heappop(eligible)
                heapq.heappush(ineligible, (queue.finish_times[instrument], number, instrument))
            else:
                return items[0][-1]
        queue.finish_times.clear()
        queue.virtual_time = queue.total_weight = 0.0
        return None
