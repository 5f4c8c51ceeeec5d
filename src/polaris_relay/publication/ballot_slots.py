"""A congestion window for ballots, so that an overloaded proposer finishes some before it starts more.

Without it, all ballots advance together, their timeouts add to the load, and none commits until the last
phase. The first request of a phase needs a slot. A ballot returns it when it has nothing to wait for, or when
a request times out, so an image whose quorum is absent holds none. Safety does not depend on any of this.
"""

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.flow_control import MAX_WINDOW_IMAGES, USUAL_WINDOW_IMAGES, FairQueue
from polaris_relay.protocol.scheduling import SchedulingKey

MIN_SLOT_COUNT = 4
MIN_STEP_GRANTS = 8
EARLY_URGENCY = Urgency.BACKLOG
"""Of a prepare without a value. It may wait for a failed voter, so those get only half of the slots."""


class BallotSlots:
    def __init__(self, config: ClusterConfig) -> None:
        self._slot_count = USUAL_WINDOW_IMAGES
        self._max_slot_count = MAX_WINDOW_IMAGES
        self._max_grant_count, self._grant_count = MIN_STEP_GRANTS, 0
        """The limit on the slots that one step grants, and those that the current step has granted."""
        self._holders: set[str] = set()
        self._queue: FairQueue[str] = FairQueue(config)
        self._orders: dict[str, SchedulingKey] = {}
        """Of the queued images."""

    @property
    def is_congested(self) -> bool:
        """Whether more than a whole window of ballots is queued, although the window is small."""
        return self._slot_count < min(len(self._orders), USUAL_WINDOW_IMAGES)

    def start_step(self, *, is_active: bool, is_busy: bool, has_queued_votes: bool) -> None:
        """The arguments describe this ledger, as in its LagMonitor. Another one's delay is no congestion."""
        self._max_slot_count = MAX_WINDOW_IMAGES
        if has_queued_votes or not is_active:
            self._max_slot_count = MIN_SLOT_COUNT
        elif is_busy:
            self._max_slot_count = 2 * self._max_grant_count
        if is_busy or has_queued_votes:
            self._max_grant_count = max(self._max_grant_count // 2, MIN_STEP_GRANTS)
        elif self._grant_count >= self._max_grant_count:
            self._max_grant_count = min(self._max_grant_count + MIN_STEP_GRANTS, MAX_WINDOW_IMAGES)
        self._grant_count = 0

    def request_slot(self, image_id: str, order: SchedulingKey) -> bool:
        """Return whether the image has a slot. If not, a later `assign_slots` returns its ID."""
        if image_id not in self._holders:
            if not self._orders and self._has_free_slot(order):
                self._grant_slot(image_id)
            elif self._orders.get(image_id) != order:
                self._orders[image_id] = order
                self._queue.add_item(image_id, order)
        return image_id in self._holders

    def record_quorum(self, image_id: str) -> None:
        """A phase has ended. Add a slot if no request has timed out, and the window is small or full."""
        if image_id in self._holders and (self._orders or self._slot_count < USUAL_WINDOW_IMAGES):
            self._slot_count = min(self._slot_count + 1, MAX_WINDOW_IMAGES)

    def record_timeout(self, image_id: str) -> None:
        if image_id in self._holders:
            self._holders.remove(image_id)
            self._slot_count = max(self._slot_count - 1, MIN_SLOT_COUNT)

    def release_slot(self, image_id: str) -> None:
        self._holders.discard(image_id)

    def remove_image(self, image_id: str) -> None:
        self._holders.discard(image_id)
        if self._orders.pop(image_id, None):
            self._queue.remove_item(image_id)

    def assign_slots(self, now: float) -> list[str]:
        """Give the free slots to queued images, and return their IDs."""
        image_ids = []
        while image_id := self._queue.get_starved() or self._queue.get_first():
            if not self._has_free_slot(order := self._orders[image_id]):
                break
            self._queue.record_service(order, 1.0, now)
            self.remove_image(image_id)
            self._grant_slot(image_id)
            image_ids.append(image_id)
        return image_ids

    def _grant_slot(self, image_id: str) -> None:
        self._holders.add(image_id)
        self._grant_count += 1

    def _has_free_slot(self, order: SchedulingKey) -> bool:
        if self._grant_count >= self._max_grant_count:
            return False
        slot_count = min(self._slot_count, self._max_slot_count)
        return len(self._holders) < (slot_count / 2 if order.urgency is EARLY_URGENCY else slot_count)
