"""A request that is repeated until a quorum has confirmed its replies.

Invariant: a quorum is confirmed only if there is a request such that each member replied before it was sent,
and the same incarnation replied to it or to a later repeat. All members therefore held their state at the
instant at which that request was sent, so every catch-up that starts later finds it.
"""

import dataclasses
import math
from collections.abc import Callable

from polaris_relay.protocol.publication_messages import Origin
from polaris_relay.publication.membership import Membership

_MAX_RETRY_INTERVAL_S = 2.0
_RETRY_GROWTH = 0.25
"""Each unanswered request lengthens the retry interval by this share of the reply timeout."""


class RetryTimer:
    def __init__(self) -> None:
        self._send_time = -math.inf
        self._send_count = 0

    def is_due(self, timeout_s: float, now: float) -> bool:
        return now >= self.get_due_time(timeout_s)

    def get_due_time(self, timeout_s: float) -> float:
        interval_s = min(timeout_s * (1 + _RETRY_GROWTH * (self._send_count - 1)), _MAX_RETRY_INTERVAL_S)
        return self._send_time + max(timeout_s, interval_s)

    def record_request(self, now: float) -> None:
        self._send_time = now
        self._send_count += 1

    def reset_backoff(self) -> None:
        self._send_count = 0


@dataclasses.dataclass
class _Replier:
    origin: Origin
    first_number: int
    """The lowest number of a request that was sent after this incarnation's first reply."""
    last_number: int = 0
    """The highest number that it has replied to."""


class Poll:
    def __init__(self, membership: Membership, is_quorum: Callable[[list[Origin]], bool]) -> None:
        self.number = 0
        """The number of the latest request."""
        self._membership = membership
        self._is_quorum = is_quorum
        self._first_number = math.inf
        self._repliers: dict[str, _Replier] = {}

    def start_request(self) -> int:
        """Return the number of the next request, which is unique in this process."""
        self.number = next(self._membership.request_numbers)
        self._first_number = min(self._first_number, self.number)
        return self.number

    def has_sent(self, number: int) -> bool:
        """Return whether a reply with `number` belongs to this poll and not to an earlier one."""
        return self._first_number <= number <= self.number

    def record_reply(self, origin: Origin, number: int) -> None:
        replier = self._repliers.get(origin.ledger)
        if replier is None or replier.origin.incarnation != origin.incarnation:
            replier = self._repliers[origin.ledger] = _Replier(origin, self.number + 1)
        replier.last_number = max(replier.last_number, number)

    def needs_repeat(self) -> bool:
        """Return whether a quorum has replied, and no request has been sent since."""
        repliers = self._list_current_repliers()
        earlier = [replier.origin for replier in repliers if replier.first_number <= self.number]
        return (
            len(earlier) < len(repliers)
            and self._is_quorum([replier.origin for replier in repliers])
            and not (earlier and self._is_quorum(earlier))
        )

    def list_repliers(self) -> list[str]:
        """Return the ledgers whose replies to the next request can confirm."""
        return list(self._repliers)

    def find_confirmed_quorum(self) -> list[Origin] | None:
        if not (
            repliers := [item for item in self._repliers.values() if item.first_number <= item.last_number]
        ):
            return None
        repliers = [replier for replier in repliers if self._membership.is_current(replier.origin)]
        for number in sorted({replier.first_number for replier in repliers}):
            origins = [item.origin for item in repliers if item.first_number <= number <= item.last_number]
            if self._is_quorum(origins):
                return origins
        return None

    def _list_current_repliers(self) -> list[_Replier]:
        return [replier for replier in self._repliers.values() if self._membership.is_current(replier.origin)]
