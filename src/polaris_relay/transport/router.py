"""Hop-by-hop delivery of messages between any two nodes. Sans-I/O.

Relays forward fragments one by one, and only the destination reassembles them. An urgent message of one
fragment travels as unacknowledged copies on control streams. Any other fragment is a transfer: it is
acknowledged on each hop, and routed again if its channel fails.

An urgent message races: it leaves its site through several relays and takes every link of a hop, so it waits
for no failure to be detected. Between routes, a stalled one is used only if there is no other. A heartbeat
takes one path, because forwarding its copies would be most of an idle relay's work.

Invariants:
- Only a relay can pass on a fragment whose source is another node.
- A node forwards or delivers the copies of a message once, as long as it remembers the message ID.
"""

import itertools
import random
from collections import Counter, OrderedDict

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.errors import InvalidInputError, ProtocolError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Priority
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES, decode_message, encode_message
from polaris_relay.runtime.framing import Buffer
from polaris_relay.transport import fragments
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.channel_table import ChannelTable
from polaris_relay.transport.frames import Fragment, Frame
from polaris_relay.transport.link_state import LinkStateTable
from polaris_relay.transport.routing import find_tree_path, list_neighbors
from polaris_relay.transport.transfer import FragmentQueue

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
        if self._config.nodes[self._node_name].role is NodeRole.RELAY:
            self._link_state.own_links = self._table.estimate_links()
        self._next_hops.clear()
        self._view = None

    def is_stalled(self, channel: Channel) -> bool:
        link = self.view.live_links.get(channel.spec.link or "")
        return channel.monitor.is_stalled or (link is not None and link.is_stalled)

    def _list_channels(self, peer: str) -> list[Channel]:
        """Return the live channels to `peer`, starting with the best one for messages."""
        return sorted(self._table.list_live_channels(peer), key=self.is_stalled)

    def has_responsive_hop(self, destination: str) -> bool:
        """Return whether a message to `destination` would leave on a channel that is not stalled."""
        return any(map(self._is_responsive, self._get_next_hops(destination)))

    def send_message(self, destination: str, message: Message, priority: Priority, now: float) -> None:
        data = encode_message(message)
        if len(data) > MAX_MESSAGE_BYTES:
            raise InvalidInputError(
                f"message too large: type={type(message).__name__} size={len(data)} limit={MAX_MESSAGE_BYTES}"
            )
        if not self._get_next_hops(destination):
            self.counters["unroutable_fragments"] += 1
            return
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

    def validate_fragment(self, peer: str, fragment: Fragment) -> None:
        """Raise ProtocolError unless `peer` may send `fragment` to this node."""
        nodes = self._config.nodes
        is_source_valid = fragment.source == peer or nodes[peer].role is NodeRole.RELAY
        is_relay = nodes[self._node_name].role is NodeRole.RELAY
        if not (is_source_valid and (is_relay or fragment.destination == self._node_name)):
            raise ProtocolError(
                f"only relays forward messages: peer={peer} source={fragment.source[:100]!r} "
                f"destination={fragment.destination[:100]!r}"
            )

    def handle_fragment(
        self, fragment: Fragment, payload: Buffer, sent_time: float, now: float
    ) -> Envelope | None:
        """Forward `fragment`, or return the message that it completes. Raises ProtocolError."""
        if fragment.source not in self._config.nodes:
            raise ProtocolError(f"message from an unknown node: source={fragment.source[:100]!r}")
        if fragment.message_id in self._finished_ids:
            return None
        if fragment.destination != self._node_name:
            if _is_sent_as_copies(fragment, payload):
                self._mark_finished(fragment, now)
            self.forward_fragment(
                replace(fragment, sent_time=sent_time, hop_count=fragment.hop_count + 1), payload
            )
            return None
        data = self._reassembler.add_fragment(fragment, payload, now)
        if data is None:
            return None
        self._mark_finished(fragment, now)
        return Envelope(fragment.source, decode_message(data), sent_time)

    def forward_fragment(self, fragment: Fragment, payload: Buffer) -> None:
        hops = self._get_next_hops(fragment.destination)
        if not hops or fragment.hop_count > 3 * len(self._config.sites):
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

    def _mark_finished(self, fragment: Fragment, now: float) -> None:
        self._finished_ids[fragment.message_id] = now + _REMEMBERED_ID_TIMEOUT_S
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
        is_relay = config.nodes[self._node_name].role is NodeRole.RELAY
        if destination in view.live_peers:
            return [destination]
        if path is None or len(path) == 1:
            return []
        remote_relays = [
            peer
            for peer in self._table.by_peer
            if is_relay and peer in view.live_peers and config.nodes[peer].site == path[1]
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
