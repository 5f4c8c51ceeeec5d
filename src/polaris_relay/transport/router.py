"""Hop-by-hop delivery of messages between any two nodes. Sans-I/O.

A small urgent message travels in a bundle (`bundles.py`), and any other message as fragments. Relays forward
fragments one by one, and only the destination reassembles them. An urgent message of one small fragment
travels as unacknowledged copies on control streams. Any other fragment is a transfer: it is acknowledged on
each hop, and routed again if its channel fails.

An urgent message races: it leaves its site through several relays and takes every link of a hop, so it waits
for no failure to be detected. Between routes, a stalled one is used only if there is no other. A heartbeat
takes one path, because forwarding its copies would be most of an idle relay's work.

Invariants:
- Only a relay can pass on a bundle or fragment whose source is another node.
- A node forwards or delivers the copies of a message once, as long as it remembers the message ID.
"""

import itertools
import logging
import random
from collections import Counter, OrderedDict, defaultdict

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import InvalidInputError, ProtocolError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Priority
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES, decode_message, encode_message
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport import fragments
from polaris_relay.transport.bundles import BundleBuilder, BundleWriter, validate_digest, validate_size
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable
from polaris_relay.transport.frames import Bundle, Fragment, Frame
from polaris_relay.transport.link_state import LinkStateTable
from polaris_relay.transport.routing import find_tree_path, list_neighbors
from polaris_relay.transport.transfer import FragmentQueue

logger = logging.getLogger(__name__)

_HEARTBEAT_ROUTE_PERIOD_S = 0.5
"""Heartbeats take the next relay in each such period. Those of one period share it, and so its wake-up."""
_REMEMBERED_ID_COUNT = 10_000
_REMEMBERED_ID_TIMEOUT_S = 20.0
"""A copy that arrives past either limit is delivered again, which every protocol allows."""
_RACED_COPY_COUNT = 3
"""At 1% loss, every copy of some fragment loses a packet in 22% of batches with two, and in 2% with three."""


class MessageRouter:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        table: ChannelTable,
        link_state: LinkStateTable,
        rng: random.Random,
    ) -> None:
        self.queue = FragmentQueue()
        self.counters: Counter[str] = Counter()
        self._config = config
        self._node_name = node_name
        self._site = config.nodes[node_name].site
        self._table = table
        self._link_state = link_state
        self._rng = rng
        self._is_relay = config.nodes[node_name].role is NodeRole.RELAY
        self._max_hop_count = 3 * len(config.sites)
        self._builder = BundleBuilder(node_name, config.nodes[node_name].generation, rng)
        self._writer = BundleWriter(self._list_channels, self._send_as_fragments)
        self._forwarded_bundles: list[Bundle] = []
        self._last_encoding: tuple[Message | None, bytes] = (None, b"")
        """A message for several destinations is encoded once."""
        self._reassembler = fragments.Reassembler()
        self._finished_ids: OrderedDict[int, float] = OrderedDict()
        """Expiry time by message ID, oldest first."""
        self._next_hops: dict[str, list[str]] = {}
        self._view: NetworkView | None = None

    @property
    def view(self) -> NetworkView:
        if self._view is None:
            live = [channel for channel in self._table.channels if channel.monitor.is_up]
            peers = frozenset(channel.spec.peer for channel in live)
            stalled = peers - {channel.spec.peer for channel in live if not channel.monitor.is_stalled}
            self._view = NetworkView(peers, self._link_state.compute_live_links(), stalled)
        return self._view

    def clear_routes(self) -> None:
        """Call after any change of a channel's state or of the link state."""
        if self._is_relay:
            self._link_state.update_own_links(self._table.estimate_links())
        self._next_hops.clear()
        self._view = None

    def is_stalled(self, channel: Channel) -> bool:
        link = self.view.live_links.get(channel.spec.link or "")
        return channel.monitor.is_stalled or (link is not None and link.is_stalled)

    def _list_channels(self, peer: str) -> list[Channel]:
        """Return the live channels to `peer`, starting with the best one for messages."""
        channels = self._table.list_live_channels(peer)
        return sorted(channels, key=self.is_stalled) if len(channels) > 1 else channels

    def has_responsive_hop(self, destination: str) -> bool:
        """Return whether a message to `destination` would leave on a channel that is not stalled."""
        return any(map(self._is_responsive, self._get_next_hops(destination)))

    def send_message(self, destination: str, message: Message, priority: Priority, now: float) -> None:
        """A small urgent message waits for `write_bundles`."""
        if message is not self._last_encoding[0]:
            self._last_encoding = message, encode_message(message)
        data = self._last_encoding[1]
        if len(data) <= fragments.SMALL_MESSAGE_BYTES and priority <= Priority.ALERT:
            self._builder.add_message(destination, data, priority, now, is_heartbeat=message.is_heartbeat)
            return
        self._last_encoding = None, b""
        if len(data) > MAX_MESSAGE_BYTES:
            raise InvalidInputError(
                f"message too large: type={type(message).__name__} size={len(data)} limit={MAX_MESSAGE_BYTES}"
            )
        if not self._get_next_hops(destination):
            self.counters["unroutable_fragments"] += 1
            return
        if priority <= Priority.ALERT:
            self.write_bundles(now)  # The message must not overtake them.
        body = fragments.compress_message(data) or data
        is_raced = (
            priority <= Priority.ALERT
            and self._config.nodes[destination].site != self._site
            and len(body) <= fragments.MAX_RACED_BYTES
        )
        payloads = fragments.split_body(body, is_raced=is_raced)
        first = Fragment(
            source=self._node_name,
            destination=destination,
            message_id=self._rng.getrandbits(63),
            digest=fragments.compute_digest(body),
            priority=priority,
            index=0,
            required_count=len(payloads),
            body_bytes=len(body),
            is_compressed=body is not data,
            reserved=False,
            sent_time=now,
            source_generation=self._config.nodes[self._node_name].generation,
            is_heartbeat=message.is_heartbeat,
        )
        for copy_index in range(_RACED_COPY_COUNT if is_raced and len(payloads) > 1 else 1):
            for index, payload in enumerate(payloads):
                self.forward_fragment(replace(first, index=index, copy_index=copy_index), payload)

    def validate_route(self, peer: str, item: Bundle | Fragment) -> None:
        """Raise ProtocolError unless `peer` may send `item` to this node."""
        is_source_valid = item.source == peer or self._config.nodes[peer].role is NodeRole.RELAY
        if not (is_source_valid and (self._is_relay or item.destination == self._node_name)):
            raise ProtocolError(
                f"only relays forward messages: peer={peer} source={item.source[:100]!r} "
                f"destination={item.destination[:100]!r}"
            )

    def count_invalid_message(self, error: ProtocolError) -> None:
        """The channel stays up: its peer may only have forwarded a message of a newer software version."""
        self.counters["invalid_messages"] += 1
        logger.warning("message dropped: %s", error)

    def exclude_duplicates(self, bundles: list[Bundle]) -> list[Bundle]:
        """Most received bundles are spare copies, which need no further check."""
        return [bundle for bundle in bundles if bundle.bundle_id not in self._finished_ids]

    def handle_bundle(self, bundle: Bundle, sent_time: float, now: float) -> list[Envelope]:
        """Return the messages of `bundle`, or keep it for `write_bundles`. Raises ProtocolError."""
        if bundle.bundle_id in self._finished_ids:
            return []
        self._validate_source(bundle.source)
        if bundle.destination != self._node_name:
            validate_size(bundle)
            self._mark_finished(bundle.bundle_id, now)
            bundle.sent_time = sent_time
            bundle.hop_count += 1
            self._forwarded_bundles.append(bundle)
            return []
        validate_digest(bundle)
        self._mark_finished(bundle.bundle_id, now)
        envelopes = []
        for data in bundle.messages:
            try:
                envelopes.append(Envelope(bundle.source, decode_message(data), sent_time))
            except ProtocolError as error:
                self.count_invalid_message(error)
        return envelopes

    def write_bundles(self, now: float) -> float:
        """Write the new and the forwarded bundles. Returns the time at which to call again, or infinity."""
        by_peer: defaultdict[str, list[Bundle]] = defaultdict(list)
        forwarded, self._forwarded_bundles = self._forwarded_bundles, []
        self._last_encoding = None, b""
        for bundle in forwarded + self._builder.take_bundles():
            hops = self._get_next_hops(bundle.destination)
            if not hops or bundle.hop_count > self._max_hop_count:
                self.counters["unroutable_fragments"] += len(bundle.messages)
            elif bundle.hop_count or len(hops) == 1:
                by_peer[hops[0]].append(bundle)
            elif bundle.is_heartbeat:
                by_peer[hops[int(now / _HEARTBEAT_ROUTE_PERIOD_S) % len(hops)]].append(bundle)
            else:
                by_peer[hops[0]].append(bundle)
                by_peer[hops[1]].append(replace(bundle, is_spare=True))
        return self._writer.write_frames(by_peer, now)

    def _send_as_fragments(self, peer: str, bundle: Bundle) -> None:
        for message_id, data in enumerate(bundle.messages, bundle.bundle_id + 1):
            body = fragments.compress_message(data) or data
            fragment = Fragment(
                source=bundle.source,
                destination=bundle.destination,
                message_id=message_id,
                digest=fragments.compute_digest(body),
                priority=Priority.CONTROL,
                index=0,
                required_count=1,
                body_bytes=len(body),
                is_compressed=body is not data,
                reserved=False,
                sent_time=bundle.sent_time,
                hop_count=bundle.hop_count,
                source_generation=bundle.source_generation,
                is_heartbeat=bundle.is_heartbeat,
            )
            if not self._write_copies(peer, fragment, body):
                self._queue_fragment(peer, fragment, body)

    def _validate_source(self, source: str) -> None:
        if source not in self._config.nodes:
            raise ProtocolError(f"message from an unknown node: source={source[:100]!r}")

    def handle_fragment(
        self, fragment: Fragment, payload: Buffer, sent_time: float, now: float
    ) -> Envelope | None:
        """Forward `fragment`, or return the message that it completes. Raises ProtocolError."""
        self._validate_source(fragment.source)
        if fragment.message_id in self._finished_ids:
            return None
        if fragment.destination != self._node_name:
            if _is_sent_as_copies(fragment, payload):
                self._mark_finished(fragment.message_id, now)
            self.forward_fragment(
                replace(fragment, sent_time=sent_time, hop_count=fragment.hop_count + 1), payload
            )
            return None
        data = self._reassembler.add_fragment(fragment, payload, now)
        if data is None:
            return None
        self._mark_finished(fragment.message_id, now)
        return Envelope(fragment.source, decode_message(data), sent_time)

    def forward_fragment(self, fragment: Fragment, payload: Buffer) -> None:
        hops = self._get_next_hops(fragment.destination)
        if not hops or fragment.hop_count > self._max_hop_count:
            self.counters["unroutable_fragments"] += 1
            return
        # The source spreads a message over several relays, and each part then stays on its own path.
        hops = hops if fragment.source == self._node_name else hops[:1]
        if _is_sent_as_copies(fragment, payload):
            hops = [hops[fragment.message_id % len(hops)]] if fragment.is_heartbeat else hops
            hops = [peer for peer in hops[:2] if not self._write_copies(peer, fragment, payload)]
        else:
            hops = [hops[(fragment.index + fragment.copy_index + sum(fragment.digest)) % len(hops)]]
        for peer in hops:
            self._queue_fragment(peer, fragment, payload)

    def _queue_fragment(self, peer: str, fragment: Fragment, payload: Buffer) -> None:
        if not self.queue.add_fragment(peer, self._choose_links(peer, fragment), fragment, payload):
            self.counters["unqueued_fragments"] += 1

    def _write_copies(self, peer: str, fragment: Fragment, payload: Buffer) -> bool:
        """Write one copy on each link, and two on the best unless it is slow. False if that is congested."""
        results, channels = [], self._list_channels(peer)
        for index, channel in enumerate(channels[:1] if fragment.is_heartbeat else channels):
            is_slow = channel.is_measured_slow and channel.spec.partner_count > 1
            copy_count = 1 if index or is_slow or fragment.is_heartbeat else 2
            results.append(channel.write_control(Frame(fragment, payload), copy_count))
            channel.sent_bytes[fragment.priority.name] += len(payload) if results[-1] else 0
        return results[0]

    def _mark_finished(self, message_id: int, now: float) -> None:
        self._finished_ids[message_id] = now + _REMEMBERED_ID_TIMEOUT_S
        while len(self._finished_ids) > _REMEMBERED_ID_COUNT or next(iter(self._finished_ids.values())) < now:
            self._finished_ids.popitem(last=False)

    def _choose_links(self, peer: str, fragment: Fragment) -> list[str | None]:
        channels = self._list_channels(peer)
        others = channels[1:] if fragment.priority <= Priority.ALERT else []
        return [
            channel.spec.link for channel in (*channels[:1], *itertools.filterfalse(self.is_stalled, others))
        ]

    def _select_view(self, site: str) -> NetworkView:
        """Return the view without its stalled links, unless `site` is reachable only through one."""
        view = self.view.exclude_stalled_links()
        return view if find_tree_path(self._config, view.live_links, self._site, site) else self.view

    def _is_responsive(self, peer: str) -> bool:
        return not all(map(self.is_stalled, self._table.list_live_channels(peer)))

    def _get_next_hops(self, destination: str) -> list[str]:
        if destination not in self._next_hops and destination in self._config.nodes:
            hops = self._find_next_hops(destination)
            self._next_hops[destination] = list(filter(self._is_responsive, hops)) or hops
        return self._next_hops.get(destination, [])

    def _find_next_hops(self, destination: str) -> list[str]:
        """Return the live peers that lead to `destination`, most preferred first."""
        config, site = self._config, self._config.nodes[destination].site
        view = self._select_view(site)
        path = find_tree_path(config, view.live_links, self._site, site)
        if destination in view.live_peers:
            return [destination]
        if path is None or len(path) == 1:
            return []
        remote_relays = [
            peer
            for peer in self._table.by_peer
            if self._is_relay and peer in view.live_peers and config.nodes[peer].site == path[1]
        ]
        return remote_relays or [
            channel.spec.peer
            for channel in self._table.local
            if channel.monitor.is_up
            and path[1] in list_neighbors(config, self._link_state.list_links(channel.spec), self._site)
        ]


def _is_sent_as_copies(fragment: Fragment, payload: Buffer) -> bool:
    is_small = fragment.required_count == 1 and len(payload) <= fragments.SMALL_MESSAGE_BYTES
    return is_small and fragment.priority <= Priority.ALERT
