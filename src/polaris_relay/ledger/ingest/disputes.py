"""The recent objects for which a submission has lost, so that its clients accept no milestone of the winner.

A wait over HTTP names only the ID. For such an object, each wait therefore needs a declaration of its own
that the ledger has accepted since, which a loser cannot obtain.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from cachetools import FIFOCache

from polaris_relay.model.identifiers import ObjectKey

_MAX_DISPUTES = 4096
_GRACE_S = 2.0
"""No declaration counts this soon after the seal, when the clients of both cameras are likely to wait."""
_DECLARATION_TTL_S = 60.0
_MAX_DECLARATIONS = 256


@dataclass
class _Dispute:
    grace_end_time: float
    declaration_times: deque[float] = field(default_factory=lambda: deque(maxlen=_MAX_DECLARATIONS))


class Disputes:
    def __init__(self) -> None:
        self._disputes: FIFOCache[ObjectKey, _Dispute] = FIFOCache(_MAX_DISPUTES)

    def record_dispute(self, key: ObjectKey, now: float) -> None:
        self._disputes[key] = _Dispute(now + _GRACE_S)

    def record_declaration(self, key: ObjectKey, now: float) -> None:
        if (dispute := self._disputes.get(key)) and now >= dispute.grace_end_time:
            dispute.declaration_times.append(now)

    def admit_wait(self, key: ObjectKey, start_time: float) -> float | None:
        """Return None if a wait since `start_time` may succeed, or else from when a declaration counts."""
        if (dispute := self._disputes.get(key)) is None:
            return None
        time = max((item for item in dispute.declaration_times if item <= start_time), default=-math.inf)
        if time < start_time - _DECLARATION_TTL_S:
            return dispute.grace_end_time
        dispute.declaration_times.remove(time)
        return None
