"""The contract between the sans-I/O state machines and whatever carries their messages.

Delivery is best effort: a message may be lost, duplicated, delayed or reordered. State machines retry.
Every `now` and `sent_time` is a reading of the local monotonic clock, in seconds.
"""

import enum

import msgspec

_MIN_AGE_UPDATE_S = 0.02
"""After a shorter delay a message is unchanged, and its destinations can share one encoding."""


class Priority(enum.IntEnum):
    """Traffic classes. A lower value strictly precedes a higher one."""

    CONTROL = 0
    ALERT = 1
    FRESH = 2
    BULK = 3


class Message(msgspec.Struct, frozen=True, tag=True):
    """Base class of the messages between nodes. The class name is the wire tag."""

    @property
    def is_heartbeat(self) -> bool:
        """Whether the message is periodic and has no news, so that it needs no redundant copies."""
        return False


class Envelope(msgspec.Struct, frozen=True):
    """A received message."""

    source: str
    message: Message
    sent_time: float
    """When the source sent it, on the receiver's clock: `sent_time - age_s` is the time of readout."""


class Outgoing(msgspec.Struct, frozen=True):
    destination: str
    message: Message
    priority: Priority
    creation_time: float | None = None
    """The `now` of the event that created the message, if the driver sets `Outbox.now`."""

    def update_age(self, now: float, max_age_s: float) -> Message:
        """Return the message with its `age_s` as of `now`, after its wait for the end of the step.

        An age of `max_age_s` or more stays as it is, so that the transport recognizes a repeated message.
        """
        if self.creation_time is None or (delay_s := now - self.creation_time) < _MIN_AGE_UPDATE_S:
            return self.message
        age_s = getattr(self.message, "age_s", None)
        if age_s is None or age_s >= max_age_s:
            return self.message
        return msgspec.structs.replace(self.message, age_s=age_s + delay_s)


class Outbox:
    """Messages to send. The driver makes the machine's pending writes durable before it sends them."""

    def __init__(self) -> None:
        self._messages: list[Outgoing] = []
        self.now: float | None = None
        """The time of the current event. A driver sets it if its messages wait for the end of a step."""

    def send(self, destination: str, message: Message, priority: Priority = Priority.CONTROL) -> None:
        self._messages.append(Outgoing(destination, message, priority, self.now))

    def take_messages(self) -> list[Outgoing]:
        messages, self._messages = self._messages, []
        return messages


class LinkEstimate(msgspec.Struct, frozen=True):
    rate_bytes_per_s: float | None
    """Measured capacity of the whole link, summed over relays. None until traffic has measured it."""
    rtt_s: float
    is_stalled: bool = False
    """The link has missed two heartbeats, but has not timed out. Messages avoid it, and files do not."""


class NetworkView(msgspec.Struct, frozen=True):
    """One node's current estimate of the network's state. Safety never depends on it."""

    live_peers: frozenset[str] = frozenset()
    """Nodes that answer on a direct connection: this site's other nodes, and peers across a link."""
    live_links: dict[str, LinkEstimate] = {}
    """Every relay link of the cluster that works in both directions, as far as this node can learn."""
    stalled_peers: frozenset[str] = frozenset()
    """The live peers that have missed two heartbeats, but have not timed out."""

    @property
    def responsive_peers(self) -> frozenset[str]:
        return self.live_peers - self.stalled_peers

    def has_new_route(self, previous: "NetworkView") -> bool:
        """Return whether a peer or a link is live that is not in `previous`."""
        return bool(self.live_peers - previous.live_peers or self.live_links.keys() - previous.live_links)

    def exclude_stalled_links(self) -> "NetworkView":
        links = {name: link for name, link in self.live_links.items() if not link.is_stalled}
        return NetworkView(self.live_peers, links, self.stalled_peers)
