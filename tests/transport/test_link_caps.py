"""`max_mbps` and `bulk_max_mbps` hold for the sum of a site's relays."""

import itertools
import random
import socket
import time
from collections import Counter, deque

import pytest
from msgspec.structs import replace

from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.network import Priority
from polaris_relay.transport.frames import BundleList, ChunkHeader, Fragment
from tests.polling import wait_until
from tests.transport.harness import BACKUP, CONFIG, PRIMARY, create_chunk, create_config, create_message
from tests.transport.virtual_node import VirtualNode

STEP_S = 0.005
BULK_CHUNK, FRESH_CHUNK = create_chunk(0, Urgency.BACKLOG), create_chunk(1)


def add_caps(config, **caps):
    return replace(config, links=config.links | {PRIMARY: replace(config.links[PRIMARY], **caps)})


class CappedSite:
    """The relays of `base`, on a primary link that acknowledges each transfer in the next step."""

    def __init__(self, relay_count, report_delay_s=0.015, **caps):
        config = add_caps(create_config(relay_count), **caps)
        self.nodes = [VirtualNode(f"base-relay-{index}", config=config) for index in range(relay_count)]
        self.channels = [node.table.by_link[PRIMARY][0] for node in self.nodes]
        self.now, self.paused_indexes, self.heard_count = 0.0, set(), relay_count
        self._report_delay_s, self._rng = report_delay_s, random.Random(1)
        self._reports = [deque() for _ in self.nodes]
        for node, channel in zip(self.nodes, self.channels, strict=True):
            channel.estimator.peak_rate = 1e8
            for sibling in node.table.local:
                sibling.start_session(2, 0.0)
                node.receive_feedback(sibling, echo_time=0.0)
            for other in node.table.by_link[BACKUP]:
                node.scheduler.end_session(other)
            self._send_report(node)

    def add_chunks(self, index, chunk, count=100_000):
        self.nodes[index].handler.add_chunks(self.channels[index].spec.peer, [chunk] * count)

    def measure_mbps(self, duration_s):
        """Return the rate of the payload, by index of the relay and by class."""
        rates_mbps = Counter()
        for _ in range(round(duration_s / STEP_S)):
            self.now += STEP_S
            for index in sorted(set(range(len(self.nodes))) - self.paused_indexes):
                for transfer in self._run_step(index):
                    rates_mbps[index, transfer.priority] += transfer.size * 8e-6 / duration_s
        return rates_mbps

    def _run_step(self, index):
        node, channel, reports = self.nodes[index], self.channels[index], self._reports[index]
        node.now = self.now
        node.receive_feedback(
            channel, acknowledged_ids=list(channel.transfers), link_peer_count=self.heard_count
        )
        node.take_frames(channel)
        while reports and reports[0][0] <= self.now:
            _, sibling, changes = reports.popleft()
            node.receive_feedback(node.get_channel(sibling), echo_time=None, **changes)
        channel.cap.settle_frames(self.now)
        if channel.cap.is_report_due:
            self._send_report(node)
        return channel.transfers.values()

    def _send_report(self, node):
        changes = {"send_time": self.now, "capped_bytes": {PRIMARY: node.table.caps[PRIMARY].create_report()}}
        for other, reports in zip(self.nodes, self._reports, strict=True):
            if other is not node:
                reports.append(
                    (self.now + self._rng.uniform(0, 2 * self._report_delay_s), node.name, changes)
                )


@pytest.mark.parametrize(("relay_count", "sender_count"), [(1, 1), (4, 1), (4, 4), (8, 7)])
@pytest.mark.parametrize(
    ("name", "chunk"), [("max_mbps", FRESH_CHUNK), ("max_mbps", BULK_CHUNK), ("bulk_max_mbps", BULK_CHUNK)]
)
@pytest.mark.parametrize(("cap_mbps", "duration_s"), [(10, 8.0), (200, 3.0)])
def test_site_sends_at_its_cap(relay_count, sender_count, name, chunk, cap_mbps, duration_s):
    site = CappedSite(relay_count, **{name: cap_mbps})
    for index in range(sender_count):
        site.add_chunks(index, chunk)
    rates_mbps = site.measure_mbps(duration_s)
    assert rates_mbps.total() == pytest.approx(cap_mbps, rel=0.1)
    assert len(rates_mbps) == sender_count and min(rates_mbps.values()) > cap_mbps / sender_count / 2


@pytest.mark.parametrize("report_delay_s", [0.015, 0.1])
def test_cap_holds_while_the_senders_change(report_delay_s):
    site, rng, rates_mbps = CappedSite(4, report_delay_s, max_mbps=100), random.Random(2), []
    for _ in range(20):
        for node in site.nodes:
            node.handler.queues.clear()
        for index in rng.sample(range(4), rng.randint(1, 4)):
            site.add_chunks(index, rng.choice([FRESH_CHUNK, BULK_CHUNK]), 1000)
        rates_mbps.append(site.measure_mbps(0.5).total())
    assert sum(rates_mbps) / len(rates_mbps) == pytest.approx(100, rel=0.1)


@pytest.mark.parametrize("is_dead", [False, True], ids=["cut off", "dead"])
def test_cap_holds_for_relays_that_do_not_hear_each_other(monkeypatch, is_dead):
    site = CappedSite(2, max_mbps=100)
    monkeypatch.setattr(site, "_send_report", lambda node: None)
    for index, node in enumerate(site.nodes):
        site._reports[index].clear()
        site.add_chunks(index, BULK_CHUNK)
        node.scheduler.end_session(node.get_channel(site.nodes[1 - index].name))
    if is_dead:
        site.paused_indexes, site.heard_count = {1}, 1
    site.measure_mbps(2.5)
    assert site.measure_mbps(2.0).total() == pytest.approx(100, rel=0.1)


def test_relay_that_was_paused_regains_its_share():
    site = CappedSite(2, max_mbps=100)
    for index in range(2):
        site.add_chunks(index, BULK_CHUNK)
    site.measure_mbps(1.0)
    site.paused_indexes = {0}
    assert site.measure_mbps(2.0).total() == pytest.approx(100, rel=0.1)
    site.paused_indexes = set()
    assert site.measure_mbps(2.0)[0, Priority.BULK] > 25


def test_fresh_chunks_take_the_whole_cap_from_the_bulk_of_other_relays():
    site = CappedSite(4, max_mbps=100)
    for index in range(4):
        site.add_chunks(index, BULK_CHUNK)
    site.measure_mbps(1.0)
    site.add_chunks(0, FRESH_CHUNK)
    rates_mbps = site.measure_mbps(5.0)
    assert rates_mbps[0, Priority.FRESH] > 90 and rates_mbps.total() < 110


def test_exhausted_bulk_cap_delays_no_fresh_chunk():
    site = CappedSite(2, bulk_max_mbps=1)
    site.add_chunks(0, BULK_CHUNK)
    site.measure_mbps(0.1)
    site.add_chunks(0, FRESH_CHUNK, 200)
    frames = site.nodes[0].take_frames(site.channels[0])
    assert [chunk for frame in frames for chunk in frame.header.chunks] == [FRESH_CHUNK] * 200


@pytest.mark.parametrize(("size", "header_type"), [(500, BundleList), (40_000, Fragment)])
def test_exhausted_cap_delays_no_vote_and_no_batch(size, header_type):
    site = CappedSite(2, max_mbps=1)
    node, channel = site.nodes[0], site.channels[0]
    site.add_chunks(0, FRESH_CHUNK)
    site.measure_mbps(0.1)
    node.router.send_message(channel.spec.peer, create_message(size), Priority.ALERT, node.now)
    assert {type(frame.header) for frame in node.take_frames(channel)} == {header_type}


def test_capped_sender_does_not_take_the_link_for_slow():
    site = CappedSite(1, bulk_max_mbps=5)
    site.add_chunks(0, BULK_CHUNK)
    node, channel, received_bytes = site.nodes[0], site.channels[0], 0
    for _ in range(2000):
        node.now += STEP_S
        received_bytes += sum(channel.pending_bytes)
        node.receive_feedback(
            channel, acknowledged_ids=list(channel.transfers), received_bytes=received_bytes
        )
        node.take_frames(channel)
    assert received_bytes > 5e6 and channel.estimator.capacity is None and not channel.is_slow(node.now)


@pytest.mark.parametrize(("peak_rate", "expected_rate"), [(1e6, None), (5e6, 12.5e6), (5e7, 12.5e6)])
def test_cap_that_traffic_has_approached_is_the_rate_by_which_base_fails_over(peak_rate, expected_rate):
    node = VirtualNode("base-relay-0", config=add_caps(CONFIG, max_mbps=100))
    node.get_channel("main-relay-0", PRIMARY).estimator.peak_rate = peak_rate
    node.receive_report("base-relay-1", PRIMARY)
    assert node.router.view.live_links[PRIMARY].rate_bytes_per_s == expected_rate


def test_fresh_chunks_avoid_a_cheap_link_whose_cap_is_far_below_the_rate_of_another():
    node = VirtualNode("base-relay-0", config=add_caps(CONFIG, max_mbps=10))
    backup = node.get_channel("main-relay-0", BACKUP)
    backup.estimator.capacity = 6e7
    node.handler.add_chunks("main-relay-0", [FRESH_CHUNK])
    assert [type(frame.header) for frame in node.take_frames(backup)] == [ChunkHeader]


async def test_meshes_share_one_cap(stopped_cluster):
    """Only the upper bound is asserted, because a loaded machine lowers the rate."""
    cluster, cap_mbps, chunk_count = stopped_cluster, 20, 40
    cluster.config = add_caps(cluster.config, max_mbps=cap_mbps)
    cluster.config = replace(cluster.config, links={PRIMARY: cluster.config.links[PRIMARY]})
    names = [f"{site}-relay-{index}" for site, index in itertools.product(("base", "main"), range(2))]
    await cluster.start_nodes(*names)
    await wait_until(lambda: all(len(node.mesh.view.live_peers) == 3 for node in cluster.nodes.values()))
    start_time = time.monotonic()
    for source, destination in zip(names[:2], names[2:], strict=True):
        chunks = [create_chunk(index, Urgency.BACKLOG) for index in range(chunk_count)]
        cluster.nodes[source].handler.add_chunks(destination, chunks)
        cluster.nodes[source].mesh.notify_chunks(destination)
    await wait_until(
        lambda: all(len(cluster.nodes[name].handler.received) == chunk_count for name in names[2:])
    )
    assert 2 * chunk_count * BLOCK_BYTES * 8e-6 / (time.monotonic() - start_time) < 1.1 * cap_mbps


@pytest.mark.slow
async def test_meshes_that_are_cut_off_from_each_other_share_one_cap(stopped_cluster):
    """Only the upper bound is asserted, because a loaded machine lowers the rate."""
    cluster, cap_mbps, chunk_count = stopped_cluster, 20, 40
    config = add_caps(cluster.config, max_mbps=cap_mbps)
    cluster.config = config = replace(config, links={PRIMARY: config.links[PRIMARY]})
    sources, destinations = ([f"{site}-relay-{index}" for index in range(2)] for site in ("base", "main"))
    await cluster.start_nodes(sources[1], *destinations)
    with socket.create_server((config.nodes[sources[1]].host, 0)) as silent_socket:
        sibling = replace(config.nodes[sources[1]], port=silent_socket.getsockname()[1])
        cluster.config = replace(config, nodes=config.nodes | {sources[1]: sibling})
        await cluster.start_nodes(sources[0])
        caps = [cluster.nodes[name].mesh._table.caps[PRIMARY] for name in sources]
        await wait_until(lambda: all(cap._bulk_bucket.site_share < 1 for cap in caps))
        start_time = time.monotonic()
        for source, destination in zip(sources, destinations, strict=True):
            chunks = [create_chunk(index, Urgency.BACKLOG) for index in range(chunk_count)]
            cluster.nodes[source].handler.add_chunks(destination, chunks)
            cluster.nodes[source].mesh.notify_chunks(destination)
        handlers = [cluster.nodes[name].handler for name in destinations]
        await wait_until(lambda: all(len(handler.received) == chunk_count for handler in handlers))
    assert 2 * chunk_count * BLOCK_BYTES * 8e-6 / (time.monotonic() - start_time) < 1.1 * cap_mbps
