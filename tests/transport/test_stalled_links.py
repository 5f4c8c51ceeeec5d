"""Messages leave a link after two missed heartbeats, long before it times out."""

import pytest

from polaris_relay.protocol.network import LinkEstimate, Priority
from polaris_relay.transport.channel import NO_LINK_USAGE
from polaris_relay.transport.frames import Frame, LinkReport, LinkRoute, Padding
from tests.transport.harness import BACKUP, PRIMARY, create_config, create_message
from tests.transport.test_router import deliver_frames
from tests.transport.virtual_node import RTT_S, VirtualNode

MESSAGE = create_message(100_000)


@pytest.fixture
def relay() -> VirtualNode:
    node = VirtualNode("base-relay-0")
    receive_route(node, "base-archive", "main-archive", is_stalled=False)
    return node


def receive_route(node: VirtualNode, carrier_link: str, link: str, *, is_stalled: bool) -> None:
    report = LinkReport({link: LinkRoute(LinkEstimate(None, RTT_S, is_stalled), ())})
    node.link_state.put_report(node.table.by_link[carrier_link][0].spec, report)
    node.router.clear_routes()


def list_delivering_links(node: VirtualNode) -> list[str]:
    """Return the links whose new frames restore MESSAGE."""
    return [
        link
        for link, channels in node.table.by_link.items()
        if deliver_frames(
            VirtualNode("main-ledger"), [frame for channel in channels for frame in node.take_frames(channel)]
        )
    ]


def send_message(node: VirtualNode) -> list[str]:
    node.router.send_message("main-ledger", MESSAGE, Priority.ALERT, 0.0)
    return list_delivering_links(node)


@pytest.mark.parametrize(
    ("stalled_links", "expected"),
    [([PRIMARY], []), ([PRIMARY, BACKUP], ["base-archive"]), ([PRIMARY, BACKUP, "base-archive"], [])],
)
def test_message_in_flight_is_sent_again_only_on_another_route(
    relay: VirtualNode, stalled_links: list[str], expected: list[str]
) -> None:
    assert send_message(relay) == [PRIMARY, BACKUP]
    relay.stall_links(*stalled_links)
    assert list_delivering_links(relay) == expected
    assert PRIMARY in relay.router.view.live_links


def test_fragment_that_waits_for_a_writable_stream_leaves_the_stalled_link(relay: VirtualNode) -> None:
    streams = [stream for channel in relay.table.by_link[PRIMARY] for stream in channel.data_streams]
    for stream in streams:
        stream.is_writable = False
    assert send_message(relay) == [BACKUP]
    relay.stall_links(PRIMARY, BACKUP)
    frames = [
        frame for channel in relay.table.by_link["base-archive"] for frame in relay.take_frames(channel)
    ]
    first_copies = [frame for frame in frames if not frame.header.copy_index]  # A slow link drops the others.
    assert deliver_frames(VirtualNode("main-ledger"), first_copies)
    for stream in streams:
        stream.is_writable = True
    for channel in relay.table.by_link[PRIMARY]:
        assert not relay.take_frames(channel) and not any(channel.pending_bytes)


def test_stalled_link_is_used_if_there_is_no_other_route(relay: VirtualNode) -> None:
    relay.stall_links(PRIMARY, BACKUP, "base-archive")
    assert send_message(relay) == [PRIMARY]


def test_one_byte_ends_a_stall(relay: VirtualNode) -> None:
    relay.stall_links(PRIMARY)
    for channel in relay.table.by_link[PRIMARY]:
        channel.handle_bytes(1, 1.0)
    relay.router.clear_routes()
    assert send_message(relay) == [PRIMARY, BACKUP]


def test_stall_that_the_other_end_reports_is_avoided_and_not_reported_back(relay: VirtualNode) -> None:
    receive_route(relay, BACKUP, PRIMARY, is_stalled=True)
    assert send_message(relay) == [BACKUP]
    assert relay.link_state.create_report("base").routes[PRIMARY].estimate.is_stalled
    assert not relay.link_state.create_report("main").routes[PRIMARY].estimate.is_stalled


def exchange_feedback(node, peer, link=PRIMARY):
    """Return the stall timeout that `node` then applies to its channel to `peer`."""
    ends = [(node, node.get_channel(peer.name, link)), (peer, peer.get_channel(node.name, link))]
    for (sender, outgoing), (receiver, incoming) in (ends, ends[::-1]):
        sender.table.update_heartbeat_needs(0.0)
        outgoing.write_feedback(Priority.BULK, NO_LINK_USAGE, 0.0)
        receiver.scheduler.handle_feedback(incoming, sender.frames[outgoing][-1].header, 0.0)
    return ends[0][1].monitor.stall_timeout_s


def test_other_relay_sends_fast_heartbeats_only_while_the_partner_is_unresponsive():
    node, partner, other = (VirtualNode(name) for name in ("base-relay-0", "main-relay-0", "main-relay-1"))
    assert [exchange_feedback(node, peer) for peer in (partner, other)] == pytest.approx([0.35, 0.625])
    node.get_channel(partner.name, PRIMARY).monitor.silence_s = 0.4
    assert exchange_feedback(node, other) == pytest.approx(0.35)


def test_other_relay_that_dies_with_the_partner_stalls_as_soon_as_the_partner():
    node = VirtualNode("base-relay-0", config=create_config(3))
    channels = node.table.by_link[PRIMARY]
    for channel in channels:
        exchange_feedback(node, VirtualNode(channel.spec.peer, config=create_config(3)))
    for channel in channels[:2]:
        channel.monitor.silence_s = 0.36
    node.table.update_heartbeat_needs(0.36)
    assert [channel.monitor.is_stalled for channel in channels] == [True, True, False]


@pytest.mark.parametrize(("other_silence_s", "is_stalled"), [(0.36, True), (0.25, False)])
def test_link_stalls_with_its_partner_channel_unless_another_channel_delivers(other_silence_s, is_stalled):
    node = VirtualNode("base-relay-0")
    for name, silence_s in (("main-relay-0", 0.36), ("main-relay-1", other_silence_s)):
        exchange_feedback(node, VirtualNode(name))
        node.get_channel(name, PRIMARY).monitor.silence_s = silence_s
    node.table.mark_silent_links()
    assert node.table.estimate_links()[PRIMARY].is_stalled == is_stalled
    node.get_channel("main-relay-1", PRIMARY).handle_bytes(1, 0.0)
    assert not node.table.estimate_links()[PRIMARY].is_stalled


def test_idle_channel_sends_every_heartbeat_and_repeats_a_change_as_feedback():
    node = VirtualNode("base-relay-0")
    channel, feedback_times = node.get_channel("base-ledger"), []
    for now in (index / 4 for index in range(28)):
        assert now >= channel.next_heartbeat_time
        channel.write_heartbeat(Priority.BULK if now <= 4 else Priority.FRESH, NO_LINK_USAGE, now)
        if node.frames[channel].pop() != Frame(Padding()):
            feedback_times.append(now)
    assert feedback_times == [0, 0.25, 0.5, 0.75, 2.5, 4.25, 4.5, 4.75, 5, 6.75]


def test_idle_feedback_passes_through_every_phase_of_the_periodic_work():
    """K700. All round trips were sampled at the host's busiest time, so a short link counted as long."""
    node = VirtualNode("base-relay-0")
    channel, phases = node.get_channel("main-relay-0", PRIMARY), set()
    while (now := channel.next_heartbeat_time) < 20:
        channel.write_heartbeat(Priority.BULK, NO_LINK_USAGE, now)
        if node.frames[channel].pop() != Frame(Padding()) and now > 2:
            phases.add(round(10 * now) % 5)
    assert phases == set(range(5))


@pytest.mark.parametrize(("is_announced", "expected_silence_s"), [(True, 0.4), (False, 0.64)])
def test_link_stalls_sooner_only_if_the_peer_announces_faster_heartbeats(is_announced, expected_silence_s):
    node, peer = VirtualNode("base-relay-0"), VirtualNode("main-relay-0")
    channel, peer_channel = (
        node.get_channel("main-relay-0", PRIMARY),
        peer.get_channel("base-relay-0", PRIMARY),
    )
    peer_channel.write_feedback(Priority.BULK, NO_LINK_USAGE, 0.0)
    announced_s = peer.frames[peer_channel][-1].header.stall_timeout_s
    node.receive_feedback(channel, stall_timeout_s=announced_s if is_announced else None)
    silence_s = 0.0
    while not channel.monitor.is_stalled:
        silence_s += 0.08
        channel.monitor.check_timeout(silence_s)
    assert silence_s == pytest.approx(expected_silence_s)
