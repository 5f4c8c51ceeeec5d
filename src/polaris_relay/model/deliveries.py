"""The record of when a gateway could first serve a batch."""

import math
from collections.abc import Iterable

import msgspec


class Delivery(msgspec.Struct, frozen=True):
    latency_s: float | None = None
    """From readout. None while no gateway has reported the batch."""
    is_on_time: bool = False
    """Whether the gateway knew the batch's monotonic age, and that was below the deadline."""
    deadline_s: float | msgspec.UnsetType = msgspec.UNSET
    """The deadline that applied then. Release 0.7.0 does not record it."""


UNDELIVERED = Delivery()


def select_first_delivery(deliveries: Iterable[Delivery | None]) -> Delivery | None:
    """None stands for a batch without a record, such as one that release 0.6.0 committed."""
    return min(
        filter(None, deliveries),
        key=lambda item: (not item.is_on_time, math.inf if item.latency_s is None else item.latency_s),
        default=None,
    )
