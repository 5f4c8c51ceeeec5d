"""The order in which a processing site opens its late images. Sans-I/O.

The backlog is a set of sequence numbers, and only a manifest names its instrument. The queue therefore reads
the oldest images ahead, and also remembers each instrument's newest ones, which so pass another's backlog.
An image that was closed because it could make no progress is *suspended*, and is retried after all others.
Memory, and the manifests that one call reads, are bounded for any size of backlog.
"""

import itertools
import math
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import FairQueue
from polaris_relay.protocol.scheduling import SchedulingKey

READ_AHEAD_COUNT = 64
_MAX_RECENT_IMAGES, _MAX_RECENT_IMAGES_PER_INSTRUMENT = 4096, 64
_MAX_PREFERRED_IMAGES, _MAX_PREFERRED_IMAGES_PER_INSTRUMENT = 64, 4
RETRY_INTERVAL_S = 30.0
"""Between the passes over the suspended images, unless a waiting image has begun to make progress."""
_FAILING_RETRY_COUNT, _FAILURE_WINDOW_S = 4, 1.0
"""For this long after a suspension, a tick retries only this many images."""
_MAX_SNAPSHOTS = 32
"""They cover UNKNOWN_REFERENCE_TIMEOUT_S."""


class LateImageQueue:
    def __init__(
        self, config: ClusterConfig, load_manifest: Callable[[SequenceNumber], BatchManifest | None]
    ) -> None:
        self.suspended = EMPTY_SEQUENCES
        self.preferred = EMPTY_SEQUENCES
        """A few late images of each instrument, whose files do not wait behind another's backlog."""
        self._preferred_instruments: dict[SequenceNumber, str] = {}
        self._load_manifest = load_manifest
        self._queue: FairQueue[SequenceNumber] = FairQueue(config)
        self._orders: dict[SequenceNumber, SchedulingKey] = {}
        """Of the images in `_queue`."""
        self._read_ahead: set[SequenceNumber] = set()
        self._recent: OrderedDict[SequenceNumber, SchedulingKey] = OrderedDict()
        self._recent_counts: Counter[str] = Counter()
        self._recent_set = EMPTY_SEQUENCES
        """Those of `_recent` that are not in `_queue`."""
        self._retried = EMPTY_SEQUENCES
        """Those of `suspended` that the current pass has not reached."""
        self._retry_time = self._suspension_time = -math.inf
        self._snapshots: deque[tuple[float, SequenceSet]] = deque(maxlen=_MAX_SNAPSHOTS)
        """Earlier values of `suspended`, with their times."""

    def add_image(self, sequence: SequenceNumber, instrument: str, readout_time: float) -> None:
        """Record an image that has just become late, or that has arrived late."""
        if sequence in self._recent or self._recent_counts[instrument] >= _MAX_RECENT_IMAGES_PER_INSTRUMENT:
            return
        self._recent[sequence] = SchedulingKey(Urgency.UNPROCESSED, readout_time, instrument)
        self._recent_counts[instrument] += 1
        self._recent_set = self._recent_set.with_number(sequence)
        if len(self._recent) > _MAX_RECENT_IMAGES:
            self.remove_image(next(iter(self._recent)))

    def remove_image(self, sequence: SequenceNumber) -> None:
        if self._orders.pop(sequence, None):
            self._queue.remove_item(sequence)
            self._read_ahead.discard(sequence)
        if order := self._recent.pop(sequence, None):
            self._recent_set = self._recent_set.without_number(sequence)
            self._recent_counts -= Counter([order.instrument])

    def update_preferred(self, absent: SequenceSet) -> None:
        """`absent` has the late images whose files are not here."""
        instruments = {key: value for key, value in self._preferred_instruments.items() if key in absent}
        counts = Counter(instruments.values())
        is_shared = len({*self._recent_counts, *(order.instrument for order in self._orders.values())}) > 1
        for sequence in self._recent_set & absent if is_shared else ():
            if len(instruments) >= _MAX_PREFERRED_IMAGES:
                break
            instrument = self._recent[sequence].instrument
            if sequence not in instruments and counts[instrument] < _MAX_PREFERRED_IMAGES_PER_INSTRUMENT:
                instruments[sequence] = instrument
                counts[instrument] += 1
        self._preferred_instruments, self.preferred = instruments, SequenceSet.from_numbers(instruments)

    def suspend_image(self, sequence: SequenceNumber, now: float) -> None:
        if not self.suspended:
            self._retry_time = now + RETRY_INTERVAL_S
        self.suspended, self._suspension_time = self.suspended.with_number(sequence), now

    def request_retry(self) -> None:
        self._retry_time = -math.inf

    def find_suspension_time(self, sequence: SequenceNumber) -> float:
        """Return a time by which the image had been suspended, or infinity."""
        return next((time for time, sequences in self._snapshots if sequence in sequences), math.inf)

    def take_images(
        self,
        closed: SequenceSet,
        available: list[SequenceSet],
        has_room: Callable[[str], bool],
        now: float,
    ) -> Iterator[BatchManifest]:
        """Yield images to open that are in `closed` and in a set of `available`, preferably the first."""
        self.suspended &= closed
        self._retried &= closed
        available = [sequences & closed for sequences in available]
        self._start_pass(now)
        self._fill_queue(available, now)
        for _ in range(READ_AHEAD_COUNT):
            if (sequence := self._queue.find_first_accepted(has_room)) is None:
                return
            order = self._orders[sequence]
            self.remove_image(sequence)
            if any(sequence in item for item in available) and (manifest := self._load_manifest(sequence)):
                self._queue.record_service(order, len(manifest.batch_entries), now)
                self.suspended = self.suspended.without_number(sequence)
                yield manifest

    def _start_pass(self, now: float) -> None:
        if self.suspended and now >= self._retry_time and not self._retried:
            self._retried, self._retry_time = self.suspended, now + RETRY_INTERVAL_S
        if self.suspended and (not self._snapshots or now >= self._snapshots[-1][0] + RETRY_INTERVAL_S):
            self._snapshots.append((now, self.suspended))

    def _fill_queue(self, available: list[SequenceSet], now: float) -> None:
        self._read_manifests(
            itertools.chain(*(item - self.suspended for item in available)), Urgency.UNPROCESSED
        )
        for sequence in itertools.chain(*(item & self._recent_set for item in available)):
            self._recent_set = self._recent_set.without_number(sequence)
            self._queue_image(sequence, self._recent[sequence])
        is_failing = now < self._suspension_time + _FAILURE_WINDOW_S
        retried = list(
            itertools.islice(self._retried, _FAILING_RETRY_COUNT if is_failing else READ_AHEAD_COUNT)
        )
        self._retried -= SequenceSet.from_numbers(self._read_manifests(retried, Urgency.BACKLOG))

    def _read_manifests(self, sequences: Iterable[SequenceNumber], urgency: Urgency) -> list[SequenceNumber]:
        """Queue the first of `sequences` that fit, and return them."""
        unread = itertools.filterfalse(self._orders.__contains__, sequences)
        read_count = sum(self._orders[sequence].urgency is urgency for sequence in self._read_ahead)
        selected = list(itertools.islice(unread, READ_AHEAD_COUNT - read_count))
        for manifest in filter(None, map(self._load_manifest, selected)):
            exposure = manifest.exposure
            self._queue_image(
                manifest.sequence, SchedulingKey(urgency, exposure.readout_time, exposure.instrument or "")
            )
            self._read_ahead.add(manifest.sequence)
        return selected

    def _queue_image(self, sequence: SequenceNumber, order: SchedulingKey) -> None:
        if sequence not in self._orders:
            self._orders[sequence] = order
            self._queue.add_item(sequence, order)
