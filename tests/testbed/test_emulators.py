"""Both link emulators, observed through real sockets at the two ends of one link."""

import asyncio
import contextlib
import random
import socket
import subprocess
import sys
import time

import pytest

from polaris_relay.config.file import get_link_address
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.testbed.network.addresses import reserve_address_block
from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions
from polaris_relay.testbed.network.emulator import EmulatorError
from polaris_relay.testbed.network.proxy import ProxyEmulator
from polaris_relay.testbed.network.selection import select_emulator
from polaris_relay.testbed.network.single_link import LINK_NAME, run_single_link

SOCKET_TIMEOUT_S = 30
SEND_SOCKET_SCRIPT = """
import socket, sys
created = socket.socket(type=int(sys.argv[1]))
socket.send_fds(socket.socket(fileno=0), [b"x"], [created.fileno()])
"""

packet_level = pytest.mark.parametrize("network", ["netns"], indirect=True)


@pytest.fixture(params=["proxy", "netns"])
async def network(request):
    try:
        emulator_class, _ = await select_emulator(request.param)
    except EmulatorError as error:
        pytest.skip(str(error))
    async with run_single_link(emulator_class, LinkConditions(rate_mbps=1000)) as emulator:
        yield emulator


def create_socket(network, site, socket_type=socket.SOCK_STREAM):
    """Return a socket that a process in the network of `site` created."""
    parent, child = socket.socketpair()
    with parent, child:
        command = [sys.executable, "-S", "-c", SEND_SOCKET_SCRIPT, str(int(socket_type))]
        subprocess.run(network.wrap_command(site, command), stdin=child, check=True)
        created = socket.socket(fileno=socket.recv_fds(parent, 1, 1)[1][0])
    created.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    created.settimeout(SOCKET_TIMEOUT_S)
    return created


def bind_receiver(network, socket_type=socket.SOCK_STREAM):
    node = network.config.nodes["receiver"]
    receiver = create_socket(network, "receiver", socket_type)
    receiver.bind((node.listen_host, node.port))
    return receiver


def get_receiver_address(network):
    return get_link_address(network.config, "receiver", LINK_NAME)


@pytest.fixture
def connection(network):
    with bind_receiver(network) as listener, create_socket(network, "sender") as sender:
        listener.listen()
        sender.connect(get_receiver_address(network))
        with listener.accept()[0] as receiver:
            receiver.settimeout(SOCKET_TIMEOUT_S)
            yield sender, receiver


async def check_transfer(sender, receiver, size_bytes):
    data = random.Random(size_bytes).randbytes(size_bytes)
    with receiver.makefile("rb") as stream:
        _, received = await asyncio.gather(
            asyncio.to_thread(sender.sendall, data), asyncio.to_thread(stream.read, size_bytes)
        )
    assert received == data


async def test_round_trip_takes_at_least_the_configured_time(network, connection):
    sender, receiver = connection
    await network.change_link(LINK_NAME, LinkChange(rtt_ms=200))
    start_time = time.monotonic()
    await check_transfer(sender, receiver, 1)
    await check_transfer(receiver, sender, 1)
    assert time.monotonic() - start_time >= 0.2


async def test_transfer_never_exceeds_the_rate(network, connection):
    await network.change_link(LINK_NAME, LinkChange(rate_mbps=20))
    start_time = time.monotonic()
    await check_transfer(*connection, 1_000_000)
    assert time.monotonic() - start_time >= 0.4
    assert (await network.get_counters(LINK_NAME, "forward")).delivered_bytes >= 1_000_000


async def test_one_way_blackhole_is_silent_and_the_connection_survives_it(network, connection):
    sender, receiver = connection
    await network.change_link(LINK_NAME, LinkChange(state="blackhole", direction="forward"))
    await check_transfer(receiver, sender, 100)
    sender.sendall(b"delayed")
    receiver.settimeout(0.3)
    with pytest.raises(TimeoutError):
        receiver.recv(100)

    await network.change_link(LINK_NAME, LinkChange(state="up"))
    receiver.settimeout(SOCKET_TIMEOUT_S)
    assert receiver.recv(100) == b"delayed"


async def test_link_that_is_down_fails_new_connections_without_a_timeout(network, connection):
    await network.change_link(LINK_NAME, LinkChange(state="down"))
    with create_socket(network, "sender") as sender, pytest.raises(OSError) as raised:
        sender.connect(get_receiver_address(network))
        sender.sendall(bytes(50_000_000))
    assert not isinstance(raised.value, TimeoutError)


async def test_end_of_stream_follows_the_last_byte(network, connection):
    sender, receiver = connection
    await network.change_link(LINK_NAME, LinkChange(rtt_ms=50))
    sender.sendall(b"last")
    sender.close()
    assert [receiver.recv(100), receiver.recv(100)] == [b"last", b""]


async def test_host_reaches_a_site_whose_link_is_down(network):
    await network.change_link(LINK_NAME, LinkChange(state="down"))
    node = network.config.nodes["receiver"]
    with bind_receiver(network) as listener:
        listener.listen()
        address = node.public_host or node.host, node.port
        with socket.create_connection(address, SOCKET_TIMEOUT_S) as client, listener.accept()[0] as server:
            await check_transfer(client, server, 100_000)


@packet_level
@pytest.mark.parametrize("mtu", [1500, 9000])
async def test_loss_applies_to_each_mtu_sized_packet(network, mtu, request):
    await network.change_link(LINK_NAME, LinkChange(mtu=mtu))
    connection = request.getfixturevalue("connection")
    await network.change_link(LINK_NAME, LinkChange(direction="forward", loss_percent=5, reorder_percent=1))
    await check_transfer(*connection, 4000 * mtu)
    counters = await network.get_counters(LINK_NAME, "forward")
    assert 0.8 * mtu < counters.delivered_bytes / counters.delivered_packets <= mtu
    # The bounds are 7 standard deviations from the mean.
    assert 0.025 < counters.lost_packets / (counters.lost_packets + counters.delivered_packets) < 0.075


def exchange_datagrams(network, count, size_bytes):
    """Send `count` numbered datagrams in one burst, and return the numbers in order of arrival."""
    received = []
    with (
        bind_receiver(network, socket.SOCK_DGRAM) as receiver,
        create_socket(network, "sender", socket.SOCK_DGRAM) as sender,
        contextlib.suppress(TimeoutError),
    ):
        sender.connect(get_receiver_address(network))
        for index in range(count):
            sender.send(bytes([index]) * size_bytes)
        while len(received) < count:
            received.append(receiver.recv(size_bytes)[0])
            receiver.settimeout(0.5)
    return received


@packet_level
async def test_full_queue_drops_the_tail_of_a_burst(network):
    await network.change_link(LINK_NAME, LinkChange(rate_mbps=0.1, queue_ms=200))
    received = exchange_datagrams(network, count=50, size_bytes=1000)
    counters = await network.get_counters(LINK_NAME, "forward")
    assert received[:3] == [0, 1, 2]
    assert counters.overflow_packets == 50 - len(received) > 0


@packet_level
async def test_reordering_changes_the_order_and_loses_nothing(network):
    await network.change_link(LINK_NAME, LinkChange(reorder_percent=30))
    received = exchange_datagrams(network, count=100, size_bytes=10)
    assert received != sorted(received) == list(range(100))


@pytest.mark.parametrize("network", ["proxy"], indirect=True)
async def test_invalid_change_names_the_value_and_changes_nothing(network):
    with pytest.raises(InvalidInputError, match="rate_mbps"):
        await network.change_link(LINK_NAME, LinkChange(state="down", rate_mbps=0))
    with pytest.raises(InvalidInputError, match=f"'ocean'.*{LINK_NAME}"):
        await network.change_link("ocean", LinkChange(state="down"))
    assert network.get_conditions(LINK_NAME, "forward") == LinkConditions(rate_mbps=1000)


async def test_default_is_the_proxy_on_two_cores_unless_netns_is_requested(monkeypatch):
    async def check_netns_support():
        pass

    monkeypatch.setattr(f"{select_emulator.__module__}.check_netns_support", check_netns_support)
    monkeypatch.setattr(f"{select_emulator.__module__}.get_core_count", lambda: 2)
    emulator_class, notice = await select_emulator(None)
    assert emulator_class is ProxyEmulator and "core_count=2" in notice
    assert (await select_emulator("netns"))[0].name == "netns"


async def test_default_is_the_proxy_with_a_reason_when_netns_is_unavailable(monkeypatch):
    monkeypatch.setenv("PATH", "")
    emulator_class, notice = await select_emulator(None)
    assert emulator_class is ProxyEmulator
    assert "netns emulator is unavailable" in notice and "cannot drop" in notice
    with pytest.raises(EmulatorError, match="netns emulator is unavailable"):
        await select_emulator("netns")


def test_clusters_with_the_same_key_get_different_ports():
    with (
        contextlib.closing(reserve_address_block("key")) as first,
        contextlib.closing(reserve_address_block("key")) as second,
    ):
        ports = [block.allocate_port() for block in (first, second) for _ in range(100)]
    assert len(set(ports)) == 200


async def test_reset_ends_a_connection_at_both_ends_during_a_silent_cut(network, connection):
    await network.change_link(LINK_NAME, LinkChange(state="blackhole", reset_connections=True))
    for end in connection:
        with contextlib.suppress(ConnectionError):
            assert await asyncio.to_thread(end.recv, 1) == b""
