"""Small urgent messages, which share frames. Sans-I/O. See journal/decisions/message-bundles.md.

A source puts the messages for one destination into a bundle. Each hop puts the bundles for one peer into a
frame, whatever their sources and destinations, and decodes none of their messages.

A bundle's first copy leaves with the next `write_frames`, on the best channel. Its spare copies race it
through another relay, on another stream and on the other links. They leave at the same time if the peer has
had no spare copies for SPARE_INTERVAL_S, and otherwise at the end of that interval, in one frame.

Invariant: the first copies of the messages from one source to one destination are written in order.
"""

import math
import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.framing import MAX_HEADER_BYTES
from polaris_relay.transport import fragments
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.frames import Bundle, BundleList, Frame

SPARE_INTERVAL_S = 0.025
"""A sixth of the round trip after which TCP repairs a lost packet on an ocean link."""
_FRAME_BYTES = 32_000
"""A frame ends with the bundle that reaches this size. Compressed, it is about TCP's initial window."""
_BUNDLE_OVERHEAD_BYTES = 100
_MAX_BUNDLE_SPAN_S = 0.1
"""A bundle has the `sent_time` of its first message, which adds up to this much to the ages in the others."""

_encode = msgspec.msgpack.Encoder().encode
_decoder = msgspec.msgpack.Decoder(list[Bundle])


def decode_bundles(header: BundleList) -> list[Bundle]:
    """Raises ProtocolError."""
    data = (
        fragments.decompress_message(header.data, MAX_HEADER_BYTES) if header.is_compressed else header.data
    )
    return decode_untrusted(_decoder, data)


def validate_size(bundle: Bundle) -> None:
    """A false size could make a forwarded frame too large, which would close the next channel."""
    size = sum(map(len, bundle.messages))
    if not len(bundle.messages) <= size == bundle.size <= fragments.SMALL_MESSAGE_BYTES:
        raise ProtocolError(
            f"invalid bundle size: source={bundle.source} declared={bundle.size} actual={size} "
            f"limit={fragments.SMALL_MESSAGE_BYTES}"
        )


def validate_digest(bundle: Bundle) -> None:
    if fragments.compute_digest(b"".join(bundle.messages)) != bundle.digest:
        raise ProtocolError(f"bundle digest mismatch: source={bundle.source} size={bundle.size}")


class BundleBuilder:
    """The messages that this node has sent since the last `take_bundles`."""

    def __init__(self, node_name: str, generation: int, rng: random.Random) -> None:
        self.bundles: list[Bundle] = []
        self._node_name, self._generation, self._rng = node_name, generation, rng
        self._newest: dict[str, Bundle] = {}
        """By destination."""

    def add_message(
        self, destination: str, data: bytes, priority: Priority, now: float, *, is_heartbeat: bool
    ) -> None:
        bundle = self._newest.get(destination)
        if (
            bundle is None
            or bundle.size + len(data) > fragments.SMALL_MESSAGE_BYTES
            or now > bundle.sent_time + _MAX_BUNDLE_SPAN_S
        ):
            bundle_id = self._rng.getrandbits(62)
            bundle = Bundle(self._node_name, self._generation, destination, bundle_id, [], is_heartbeat=True)
            self._newest[destination], bundle.sent_time = bundle, now
            self.bundles.append(bundle)
        bundle.messages.append(data)
        bundle.size += len(data)
        bundle.is_heartbeat &= is_heartbeat
        if priority is Priority.ALERT:
            bundle.alert_bytes += len(data)

    def take_bundles(self) -> list[Bundle]:
        bundles, self.bundles, self._newest = self.bundles, [], {}
        for bundle in bundles:
            bundle.digest = fragments.compute_digest(b"".join(bundle.messages))
        return bundles


@dataclass
class _SpareQueue:
    bundles: list[Bundle] = field(default_factory=list)
    due_time: float = -math.inf


class BundleWriter:
    def __init__(
        self,
        list_channels: Callable[[str], list[Channel]],
        send_as_fragments: Callable[[str, Bundle], None],
    ) -> None:
        """`send_as_fragments` gets the bundles for a congested peer, and for one of release 0.6.0."""
        self._list_channels, self._send_as_fragments = list_channels, send_as_fragments
        self._spare_queues: defaultdict[str, _SpareQueue] = defaultdict(_SpareQueue)
        self._waiting_queues: dict[str, _SpareQueue] = {}

    def write_frames(self, bundles_by_peer: dict[str, list[Bundle]], now: float) -> float:
        """Write what is due, and return the time at which more is due."""
        for peer, bundles in bundles_by_peer.items():
            self._write_first_copies(peer, bundles)
        due_time = math.inf
        for peer, queue in list(self._waiting_queues.items()):
            if now < queue.due_time:
                due_time = min(due_time, queue.due_time)
                continue
            del self._waiting_queues[peer]
            bundles, queue.bundles, queue.due_time = queue.bundles, [], now + SPARE_INTERVAL_S
            self._write_spare_copies(peer, bundles, now)
        return due_time

    def _write_first_copies(self, peer: str, bundles: list[Bundle]) -> None:
        if not (channels := self._list_channels(peer)):
            return
        first_copies = [bundle for bundle in bundles if not bundle.is_spare]
        if not _accepts_bundles(channels[0]):
            for bundle in bundles:
                self._send_as_fragments(peer, bundle)
        elif channels[0].spec.link is not None:
            self._write_bundles(channels[0], first_copies)
            self._queue_spare_copies(peer, [bundle for bundle in bundles if not bundle.is_heartbeat])
        elif first_copies:  # Inside a site, a second copy would take the same stream.
            queue = self._waiting_queues.pop(peer, None) or _SpareQueue()
            self._write_bundles(channels[0], queue.bundles + bundles)
            queue.bundles = []
        else:
            self._queue_spare_copies(peer, bundles)

    def _queue_spare_copies(self, peer: str, bundles: list[Bundle]) -> None:
        if bundles:
            queue = self._waiting_queues[peer] = self._spare_queues[peer]
            queue.bundles += bundles

    def _write_spare_copies(self, peer: str, bundles: list[Bundle], now: float) -> None:
        """A congested channel gets none. A slow link that relays share gets one copy from each of them."""
        frames = None
        for index, channel in enumerate(self._list_channels(peer)):
            if not index and channel.is_measured_slow and channel.spec.partner_count > 1:
                copies = _create_frames([bundle for bundle in bundles if bundle.is_spare], channel)
            else:
                copies = frames = frames or _create_frames(bundles, channel)
            for header, group in copies:
                if _accepts_bundles(channel) and channel.reserve_spare_bytes(len(header.data), now):
                    _write_frame(channel, header, group)

    def _write_bundles(self, channel: Channel, bundles: list[Bundle]) -> None:
        for header, group in _create_frames(bundles, channel):
            for bundle in () if _write_frame(channel, header, group) else group:
                self._send_as_fragments(channel.spec.peer, bundle)


def _accepts_bundles(channel: Channel) -> bool:
    return channel.peer_feedback is not None and channel.peer_feedback.accepts_bundles


def _create_frames(bundles: list[Bundle], channel: Channel) -> list[tuple[BundleList, list[Bundle]]]:
    """Return the header of each frame, and its bundles. Only a link is worth compression."""
    frames, start_index, size = [], 0, 0
    for stop_index, bundle in enumerate(bundles, 1):
        size += bundle.size + _BUNDLE_OVERHEAD_BYTES
        if size >= _FRAME_BYTES or stop_index == len(bundles):
            data = _encode(group := bundles[start_index:stop_index])
            compressed = None if channel.spec.link is None else fragments.compress_message(data)
            frames.append((BundleList(compressed or data, compressed is not None), group))
            start_index, size = stop_index, 0
    return frames


def _write_frame(channel: Channel, header: BundleList, bundles: list[Bundle]) -> bool:
    """Return False if all control streams are congested."""
    if not channel.write_control(Frame(header)):
        return False
    if channel.spec.link is not None:
        alert_bytes = sum([bundle.alert_bytes for bundle in bundles])
        if alert_bytes:
            alert_bytes = (
                len(header.data) * alert_bytes // max(sum(bundle.size for bundle in bundles), alert_bytes)
            )
        channel.sent_bytes["ALERT"] += alert_bytes
        channel.sent_bytes["CONTROL"] += len(header.data) - alert_bytes
    return True
