"""The state of each image at one ledger, from its manifest to its batch.

    manifest -> QUEUED --a credit--> FRESH --deadline--> LATE --batch--> COMMITTED, or SUPERSEDED
                      \\-deadline, files here, and a credit-/

Only FRESH and LATE images are open, and a ledger requests results, and fresh files, only for those. Fresh and
late images have a window of credits each, so neither starves the other. An image keeps its credit until it
has a batch, except while it can make no progress. Of such images a bounded number stay open past their
deadlines, and the others are QUEUED again. A QUEUED image costs a queue entry until its deadline, and no
memory afterwards. A step and a restart therefore cost the same for any size of backlog.
"""

import heapq
import itertools
import math
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.lag import MAX_LAG_S
from polaris_relay.ledger.late_images import LateImageQueue
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import INITIAL_WINDOW_IMAGES, LATE_SHARE, FairQueue, ImageWindow
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.publication.open_image import ImageState, OpenImage, WaitCause
from polaris_relay.storage.batch_store import BatchStore

CREDIT_TIMEOUT_S = 60.0
"""An open image returns its credit this long after it, or the last image that was opened before it, moved."""
MAX_WAITING_IMAGES = 128
"""For each WaitCause, this many late images stay open. They show when the wait ends."""
MAX_IMAGES_WITHOUT_CREDIT = 2048
"""Then a waiting image keeps its credit until its deadline, which bounds the scans of the open images."""
_MIN_LATE_CREDITS = 4
_MAX_CHECK_INTERVAL_S = 3.0
"""The age of an open image changes when the camera's clock becomes known."""
_MAX_OPEN_SAMPLE_S = 20.0
_DRAIN_WINDOW_S = 30.0
_MIN_DRAIN_S = 5.0
_MAX_START_DEADLINE_SHARE = 2 / 3
_MIN_WAIT_DEADLINE_SHARE = 1 / 6
"""A queued image that is this old, and has waited this long, lets pass those that can still be on time."""


class _QueueEntry(NamedTuple):
    order: SchedulingKey
    demotion_time: float
    readout_time: float


@dataclass(slots=True)
class _Credit:
    order: int
    """Counts the images in the order of opening."""
    start_time: float
    progress_time: float
    """When CREDIT_TIMEOUT_S starts."""


class ImageTracker:
    def __init__(self, context: LedgerContext, manifests: ManifestIndex, batches: BatchStore) -> None:
        self._context = context
        self._manifests = manifests
        self._sets = context.sets
        self._batches = batches
        self._is_processing_site = context.site in context.config.processing_sites
        self._fresh_window = ImageWindow[SequenceNumber](max_image_count=INITIAL_WINDOW_IMAGES)
        self._late_window = ImageWindow[SequenceNumber](max_image_count=INITIAL_WINDOW_IMAGES)
        self._credits: dict[SequenceNumber, _Credit] = {}
        self._orders = itertools.count()
        self._finished_order: float = math.inf
        """The lowest order among the images that have got their batch since the last scan."""
        self._input_counts: Counter[SequenceNumber] = Counter()
        self._required: SequenceSet | None = EMPTY_SEQUENCES
        self._opened = EMPTY_SEQUENCES
        self._absent_sites: list[str] = []
        self._check_times: dict[SequenceNumber, float] = {}
        self._queue: FairQueue[SequenceNumber] = FairQueue(context.config)
        self._queue_entries: dict[SequenceNumber, _QueueEntry] = {}
        self._queue_deadlines: list[tuple[float, SequenceNumber]] = []
        """A heap. It also has the images that left the queue before their deadline."""
        self._late_queue = LateImageQueue(context.config, self._load_manifest)
        self._waiting_counts: Counter[WaitCause] = Counter()
        """Of the late open images."""
        self._suspended_images: list[OpenImage] = []
        self.find_wait_cause: Callable[[OpenImage, BatchManifest | None, float], WaitCause | None] = (
            lambda image, resolved, now: None
        )
        self._batch_inputs: object = None
        self._backlog_samples = deque([(context.start_time, 0)])
        """The time and the number of images without a batch, once a second."""
        self._tick_time = self._scan_time = context.start_time
        self.fresh = EMPTY_SEQUENCES
        """The images without a batch that are within their deadline, whether they are FRESH or QUEUED."""
        self.fresh_manifests: dict[SequenceNumber, BatchManifest] = {}
        """Those of the FRESH images."""
        self.mean_open_s = 0.0
        """The time from credit to batch of the recent images."""
        self.batch_time = -math.inf
        """When an image last got its batch."""
        self.open_images: dict[SequenceNumber, OpenImage] = {}
        self.without_local_batch = EMPTY_SEQUENCES
        """The FRESH, LATE and QUEUED images."""
        self.known_batches = EMPTY_SEQUENCES
        """The batches that this ledger holds or that a peer has advertised."""
        self.without_known_batch = EMPTY_SEQUENCES
        """Those of `without_local_batch` for which no peer has advertised a batch either."""

    @property
    def required(self) -> SequenceSet:
        """Other objects that open images are computed from. They are fetched even if evicted, and stay."""
        if self._required is None:
            self._required = SequenceSet.from_numbers(self._input_counts)
        return self._required

    @property
    def superseded(self) -> SequenceSet:
        return self._sets.superseded

    @property
    def overdue(self) -> SequenceSet:
        """The images without a batch here that are past their deadline."""
        return self.without_local_batch - self.fresh

    @property
    def suspended(self) -> SequenceSet:
        """The late images that were closed because they could make no progress."""
        return self._late_queue.suspended

    @property
    def preferred(self) -> SequenceSet:
        """See LateImageQueue."""
        return self._late_queue.preferred

    @property
    def window_load(self) -> float:
        """The share of the credits that is in use, in the fuller window."""
        return max(self._fresh_window.load, self._late_window.load)

    def estimate_drain_time_s(self) -> float | None:
        """Return the time until every image has a batch, or None unless their number has recently fallen.

        The rate is that since the recent peak, because the growth before it says nothing of the drain.
        """
        peak_time, peak_count = max(self._backlog_samples, key=lambda sample: (sample[1], sample[0]))
        time, count = self._backlog_samples[-1]
        return count * (time - peak_time) / (peak_count - count) if time - peak_time >= _MIN_DRAIN_S else None

    def get_state(self, sequence: SequenceNumber) -> ImageState:
        """Return the state of a manifest that needs a batch."""
        if sequence in self._batches.decided:
            return ImageState.COMMITTED
        if sequence in self.superseded:
            return ImageState.SUPERSEDED
        return self.open_images[sequence].state if sequence in self.open_images else ImageState.QUEUED

    def is_awaited(self, sequence: SequenceNumber) -> bool:
        """Whether a batch waits for the manifest's files: its own, or that of a supplementary image."""
        if sequence in self.without_local_batch:
            return True
        manifest = self._manifests.get_manifest(sequence)
        if manifest is None:
            return False
        keys = self._manifests.list_rival_keys(manifest.object_key)
        for key in (manifest.object_key, *keys):
            keys += self._manifests.list_supplement_keys(key)
        return any(
            item in self.without_local_batch for key in keys for item in self._manifests.list_sequences(key)
        )

    def is_open(self, sequence: SequenceNumber) -> bool:
        return sequence in self.open_images

    def admit_manifest(self, manifest: BatchManifest, now: float) -> ImageState:
        """Give a new manifest, which needs a batch, its first state."""
        if (committed := self._batches.find_sequence(manifest.object_id)) is not None:
            self.record_batch(manifest.object_key)
            return ImageState.COMMITTED if committed == manifest.sequence else ImageState.SUPERSEDED
        if manifest.sequence not in self.fresh and self._context.is_fresh(manifest, now):
            self.fresh = self.fresh.with_number(manifest.sequence)
            if not self._queue and self._fresh_window.has_room(manifest.exposure.instrument or ""):
                self._open_image(manifest, ImageState.FRESH, now)
            else:
                self._queue_image(manifest, now)
        elif self._is_processing_site and manifest.sequence not in self.fresh:
            exposure = manifest.exposure
            self._late_queue.add_image(manifest.sequence, exposure.instrument or "", exposure.readout_time)
        return self.get_state(manifest.sequence)

    def record_batch(self, key: ObjectKey) -> None:
        """Supersede every manifest of the image except the one that its stored batch belongs to."""
        committed = self._batches.find_sequence(key.object_id)
        for sequence in self._manifests.list_sequences(key):
            self._remove_from_queue(sequence)
            self._late_queue.remove_image(sequence)
            if sequence != committed and sequence in self._manifests.images:
                self._sets.superseded = self._sets.superseded.with_membership(sequence, True)

    def update_states(self, now: float) -> None:
        """Close the images that have a batch."""
        inputs = self._manifests.images, self._batches.decided, self.superseded
        if inputs == self._batch_inputs:
            return
        self._batch_inputs, previous = inputs, self.without_local_batch
        self.without_local_batch = inputs[0] - inputs[1] - inputs[2]
        self.fresh &= self.without_local_batch
        if previous - self.without_local_batch:
            self.batch_time = now
        for sequence in self._opened - self.without_local_batch:
            self._finish_image(sequence, now)

    def record_inputs(self, image: OpenImage, inputs: SequenceSet) -> None:
        """Set `image.inputs`."""
        if inputs == image.inputs:
            return
        for sequences, change in ((inputs, 1), (image.inputs, -1)):
            for sequence in sequences:
                count = self._input_counts[sequence] = self._input_counts[sequence] + change
                if not count:
                    del self._input_counts[sequence]
                if count <= 1:
                    self._required = None
        image.inputs = inputs

    def record_known_batches(self, known: SequenceSet) -> None:
        self.known_batches = known
        self.without_known_batch = self.without_local_batch and self.without_local_batch - known

    def handle_tick(self, now: float, *, is_congested: bool, unknown: SequenceSet) -> None:
        """Apply the deadlines, and adapt the windows. `unknown` has the manifests that only peers hold."""
        self._expire_queued_images(now)
        self._adapt_windows(now, is_congested=is_congested)
        if now >= self._scan_time:
            self._scan_time = get_next_period_time(now, self._context.period_s)
            self._expire_open_images(now)
        if now >= self._backlog_samples[-1][0] + 1:
            self._backlog_samples.append(
                (now, len(self.without_local_batch) + len(unknown - self.known_batches))
            )
            while self._backlog_samples[0][0] < now - _DRAIN_WINDOW_S:
                self._backlog_samples.popleft()

    def open_fresh_images(self, now: float) -> list[OpenImage]:
        """Open and return the fresh QUEUED images that get a credit."""
        opened = []
        while (sequence := self._queue.find_first_accepted(self._fresh_window.has_room)) is not None:
            order, demotion_time, _ = entry = self._queue_entries[sequence]
            if order.is_fresh and now >= demotion_time:
                self._queue_entries[sequence] = entry = entry._replace(
                    order=order.demote_to(Urgency.UNPROCESSED)
                )
                self._queue.add_item(sequence, entry.order)
                continue
            if sequence in self.fresh and (manifest := self._load_manifest(sequence)):
                self._queue.record_service(order, len(manifest.batch_entries), now)
                opened.append(self._open_image(manifest, ImageState.FRESH, now))
            self._remove_from_queue(sequence)
        return opened

    def open_late_images(self, available: list[SequenceSet], now: float) -> Iterator[OpenImage]:
        """Open and yield the late images of `available` that get a credit. `available[0]` is held here."""
        closed = self.overdue - self._opened if self._is_processing_site else EMPTY_SEQUENCES
        self._late_queue.update_preferred(self.overdue - available[0])
        for manifest in self._late_queue.take_images(closed, available, self._late_window.has_room, now):
            image = self._open_image(manifest, ImageState.LATE, now)
            image.suspension_time = self._late_queue.find_suspension_time(manifest.sequence)
            yield image

    def update_credit(self, image: OpenImage, resolved: BatchManifest | None, now: float) -> None:
        """Let the open `image` hold a credit only while it can make progress. This may close a late one."""
        sequence, previous = image.manifest.sequence, image.wait_cause
        credit = self._credits.get(sequence)
        if self._absent_sites and self._awaits_absent_site(image.manifest):
            cause: WaitCause | None = WaitCause.VOTES
        else:
            cause = self.find_wait_cause(image, resolved, now)
            is_full = len(self.open_images) - len(self._credits) >= MAX_IMAGES_WITHOUT_CREDIT
            if is_full and credit is not None and image.state is ImageState.FRESH:
                cause = None
        has_expired = credit is not None and now >= credit.progress_time + CREDIT_TIMEOUT_S
        if cause is None and (has_expired or previous is WaitCause.TIMEOUT):
            cause = WaitCause.TIMEOUT
        image.wait_cause = cause
        if cause is None:
            if previous is not None:
                self._take_credit(image, now)
                self._late_queue.request_retry()
            return
        self._return_credit(sequence)
        if image.state is ImageState.LATE and cause is not previous:
            self._count_waiting_image(image, cause, now)

    def take_suspended_images(self) -> list[OpenImage]:
        """Return the images that were closed without a batch since the last call."""
        images, self._suspended_images = self._suspended_images, []
        return images

    def _count_waiting_image(self, image: OpenImage, cause: WaitCause, now: float) -> None:
        self._waiting_counts[cause] += 1
        if self._waiting_counts[cause] > MAX_WAITING_IMAGES:
            self._close_image(image.manifest.sequence)
            self._late_queue.suspend_image(image.manifest.sequence, now)
            self._suspended_images.append(image)

    def _adapt_windows(self, now: float, *, is_congested: bool) -> None:
        """The wait for new images, for requests or for another ledger shrinks no window."""
        lags, elapsed_s, self._tick_time = self._context.lags, now - self._tick_time, now
        is_busy = lags.is_busy
        for window in (self._fresh_window, self._late_window):
            window.adapt_limit(is_congested or lags.work_lag_s > MAX_LAG_S, elapsed_s, is_busy=is_busy)
        if self._queue and (is_busy or lags.lag_s > MAX_LAG_S):
            late_count = self._fresh_window.max_image_count * LATE_SHARE / (1 - LATE_SHARE)
            self._late_window.max_image_count = max(late_count, _MIN_LATE_CREDITS)

    def _load_manifest(self, sequence: SequenceNumber) -> BatchManifest | None:
        manifest = self._manifests.get_manifest(sequence)
        return manifest if isinstance(manifest, BatchManifest) else None

    def _queue_image(self, manifest: BatchManifest, now: float) -> None:
        sequence, instrument = manifest.sequence, manifest.exposure.instrument or ""
        deadline_s = self._context.config.get_deadline_s(instrument)
        readout = now - max(self._context.timeline.estimate_manifest_age(manifest, now), 0.0)
        max_age_s = min(_MAX_START_DEADLINE_SHARE * deadline_s, deadline_s - 2 * self.mean_open_s)
        demotion_time = max(readout + max_age_s, now + _MIN_WAIT_DEADLINE_SHARE * deadline_s)
        order = SchedulingKey(Urgency.FRESH, readout, instrument)
        self._queue_entries[sequence] = _QueueEntry(order, demotion_time, manifest.exposure.readout_time)
        self._queue.add_item(sequence, order)
        heapq.heappush(self._queue_deadlines, (readout + deadline_s, sequence))

    def _remove_from_queue(self, sequence: SequenceNumber) -> None:
        self._queue.remove_item(sequence)
        self._queue_entries.pop(sequence, None)

    def _expire_queued_images(self, now: float) -> None:
        late = []
        while self._queue_deadlines and self._queue_deadlines[0][0] <= now:
            _, sequence = heapq.heappop(self._queue_deadlines)
            if self._is_processing_site and (entry := self._queue_entries.get(sequence)):
                self._late_queue.add_image(sequence, entry.order.instrument, entry.readout_time)
            self._remove_from_queue(sequence)
            if sequence not in self.open_images:
                late.append(sequence)
        self.fresh -= SequenceSet.from_numbers(late)

    def _expire_open_images(self, now: float) -> None:
        finished_order, self._finished_order = self._finished_order, math.inf
        replicas, sites = self._context.replicas, self._context.config.processing_sites
        self._absent_sites = [site for site in sites if not replicas.has_majority(site)]
        self._waiting_counts.clear()
        for sequence, image in list(self.open_images.items()):
            if (credit := self._credits.get(sequence)) and credit.order > finished_order:
                credit.progress_time = now
            if image.state is ImageState.FRESH and self._has_missed_deadline(image.manifest, now):
                image.state, self.fresh = ImageState.LATE, self.fresh.without_number(sequence)
                del self.fresh_manifests[sequence]
                if not self._is_processing_site:
                    self._close_image(sequence)
                    continue
            if image.state is ImageState.LATE and image.wait_cause is not None:
                self._count_waiting_image(image, image.wait_cause, now)
            if sequence in self.open_images:
                self.update_credit(image, image.resolved, now)

    def _has_missed_deadline(self, manifest: BatchManifest, now: float) -> bool:
        if now < self._check_times.get(manifest.sequence, now):
            return False
        remaining_s = self._context.config.get_deadline_s(manifest.exposure.instrument)
        remaining_s -= self._context.timeline.estimate_manifest_age(manifest, now)
        self._check_times[manifest.sequence] = now + min(remaining_s, _MAX_CHECK_INTERVAL_S)
        return remaining_s <= 0

    def _awaits_absent_site(self, manifest: BatchManifest) -> bool:
        """An image from before a summit restart may wait without limit, and must not delay new ones."""
        is_awaiting = self._context.replicas.is_summit_awaiting
        return any(is_awaiting(site, manifest.incarnations or ()) for site in self._absent_sites)

    def _open_image(self, manifest: BatchManifest, state: ImageState, now: float) -> OpenImage:
        sequence = manifest.sequence
        if state is ImageState.FRESH:
            self.fresh_manifests[sequence] = manifest
        self._opened = self._opened.with_number(sequence)
        image = self.open_images.setdefault(sequence, OpenImage(manifest, state, now))
        if state is ImageState.FRESH and self._awaits_absent_site(manifest):
            image.wait_cause = WaitCause.VOTES
        else:
            self._take_credit(image, now)
        return image

    def _take_credit(self, image: OpenImage, now: float) -> None:
        manifest = image.manifest
        window = self._fresh_window if image.state is ImageState.FRESH else self._late_window
        window.add_files(manifest.sequence, manifest.exposure.instrument or "", len(manifest.batch_entries))
        self._credits[manifest.sequence] = _Credit(next(self._orders), now, now)

    def _finish_image(self, sequence: SequenceNumber, now: float) -> None:
        if credit := self._credits.get(sequence):
            self._finished_order = min(self._finished_order, credit.order)
            image = self.open_images[sequence]
            self.mean_open_s += (min(now - credit.start_time, _MAX_OPEN_SAMPLE_S) - self.mean_open_s) / 16
            deadline_s = self._context.config.get_deadline_s(image.manifest.exposure.instrument)
            for window in (self._fresh_window, self._late_window):
                window.record_batch(sequence, (now - credit.start_time) / deadline_s)
        else:
            self._late_queue.request_retry()
        self._close_image(sequence)

    def _close_image(self, sequence: SequenceNumber) -> None:
        self.record_inputs(self.open_images.pop(sequence), EMPTY_SEQUENCES)
        self.fresh_manifests.pop(sequence, None)
        self._check_times.pop(sequence, None)
        self._opened = self._opened.without_number(sequence)
        self._return_credit(sequence)

    def _return_credit(self, sequence: SequenceNumber) -> None:
        self._credits.pop(sequence, None)
        self._fresh_window.remove_image(sequence)
        self._late_window.remove_image(sequence)
