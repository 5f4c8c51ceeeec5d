"""The conditions of an emulated link, changes to them, and traffic counters."""

from typing import Annotated, Literal

import msgspec

from polaris_relay.model.errors import InvalidInputError

Direction = Literal["forward", "reverse"]
"""`forward` is from the link's first site to its second."""
DIRECTIONS: tuple[Direction, Direction] = ("forward", "reverse")

LinkState = Literal["up", "down", "blackhole"]
"""Nothing crosses a link that is not up. `down` also fails new connections at once; `blackhole` is silent."""

RateMbps = Annotated[float, msgspec.Meta(ge=0.01, le=1_000_000)]
Milliseconds = Annotated[float, msgspec.Meta(ge=0, le=10_000)]
Percent = Annotated[float, msgspec.Meta(ge=0, le=100)]
Mtu = Annotated[int, msgspec.Meta(ge=576, le=65_000)]


class LinkConditions(msgspec.Struct, frozen=True):
    """The conditions of one direction of a link."""

    rate_mbps: RateMbps
    """Capacity. `netns` counts IP packets with their headers; `proxy` counts TCP payload."""
    rtt_ms: Milliseconds = 0.0
    """Each direction delays its traffic by half of this."""
    loss_percent: Percent = 0.0
    """Independent loss probability of each MTU-sized packet. A lost packet uses capacity."""
    queue_ms: Milliseconds = 50.0
    """Depth of the drop-tail queue, as transmission time at `rate_mbps`."""
    reorder_percent: Percent = 0.0
    """Share of packets that are delayed by a further 10 ms, so that later packets overtake them."""
    mtu: Mtu = 1500
    state: LinkState = "up"


class LinkChange(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """New values for some fields of LinkConditions. None leaves a field unchanged."""

    state: LinkState | None = None
    direction: Direction | None = None
    """The direction to change. None changes both."""
    rate_mbps: RateMbps | None = None
    rtt_ms: Milliseconds | None = None
    loss_percent: Percent | None = None
    queue_ms: Milliseconds | None = None
    reorder_percent: Percent | None = None
    mtu: Mtu | None = None
    reset_connections: bool = False
    """Also end every TCP connection across the link at both ends, as a restarted firewall would."""

    @property
    def directions(self) -> tuple[Direction, ...]:
        return DIRECTIONS if self.direction is None else (self.direction,)

    def check_ranges(self) -> None:
        """Raise InvalidInputError for a value that is out of range. Decoding makes the same checks."""
        for field in msgspec.structs.fields(LinkChange):
            value = getattr(self, field.name)
            try:
                msgspec.convert(value, field.type)
            except msgspec.ValidationError as error:
                raise InvalidInputError(f"invalid {field.name}={value!r}: {error}") from None

    def apply_to(self, conditions: LinkConditions) -> LinkConditions:
        self.check_ranges()
        values = {name: getattr(self, name) for name in LinkConditions.__struct_fields__}
        changed_values = {name: value for name, value in values.items() if value is not None}
        return msgspec.structs.replace(conditions, **changed_values)


class LinkCounters(msgspec.Struct, frozen=True):
    """Totals for one direction of a link. The proxy emulator sees no packets and counts only bytes."""

    delivered_bytes: int
    delivered_packets: int
    lost_packets: int
    """Packets dropped by random loss or because the link was not up."""
    overflow_packets: int
    """Packets dropped because the queue was full."""
