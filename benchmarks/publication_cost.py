"""CPU time, messages and latency of publication alone: from the detectors' results to every node's store.

Twelve publishers and two gateway replicators run in this process, with real stores, syncs and message
encodings. Time is virtual: a link adds its delay, and a step takes as long as it really does, as if each node
had its own core. The transport and the rest of the ledger are left out. Every stored batch is checked.
"""

import argparse
import heapq
import itertools
import random
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from statistics import median

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.batch import DETECTION_BYTES, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.network import Envelope, LinkEstimate, NetworkView, Outbox
from polaris_relay.protocol.wire import decode_message, encode_message
from polaris_relay.publication.assembly import encode_batch
from polaris_relay.publication.gateway_replication import GatewayReplicator
from polaris_relay.publication.open_image import ImageState, OpenImage
from polaris_relay.publication.publisher import Publisher
from polaris_relay.security.generations import GenerationTable, MembershipRecords
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.register_store import FileRegisterStore
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config

SITES = ("summit", "base", "main", "archive")
LINK_DELAYS_S = (0.001, 0.075, 0.075)
LINK_BYTES_PER_S = 125e6
START_TIME = 3.0
RESULT_DELAYS_S = {"base": 0.05, "main": 0.4}
"""From the readout."""

Event = Callable[[float], object]


@cache
def get_delay_s(*sites: str) -> float:
    start, stop = sorted(map(SITES.index, sites))
    return sum(LINK_DELAYS_S[start:stop]) + 0.0002


class Node:
    def __init__(self, config: ClusterConfig, name: str, directory: Path) -> None:
        self.name, self.site = name, config.nodes[name].site
        self.outbox, self.batches = Outbox(), FileBatchStore(directory / name)
        self.events: list[Event] = []
        self.step_time = self.tick_time = 0.0
        self.is_scheduled = False
        self.registers = FileRegisterStore(directory / name, 64_000_000)
        self.machine: Publisher | GatewayReplicator
        if config.nodes[name].role is NodeRole.GATEWAY:
            self.machine = GatewayReplicator(config, name, self.batches, self.outbox)
            return
        records = MembershipRecords(config)
        records.directory = directory / name / "membership"
        stores = GenerationTable(config, records), self.registers, self.batches
        self.machine = Publisher(
            config, name, random.randbytes(16), *stores, self.outbox, random.Random(), time.time
        )

    def finish_step(self, now: float) -> None:
        if isinstance(self.machine, Publisher):
            self.machine.finish_step(now)
            self.machine.take_events()
            self.registers.commit()
        else:
            self.machine.record_served_batches(time.time(), now)
            self.machine.take_new_batches()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        config = create_config(SimulationOptions(Scope.COMMIT, ledger_counts=dict.fromkeys(SITES, 3)))
        self._arguments = arguments
        self._nodes = {name: Node(config, name, directory) for name in config.nodes}
        self._queue: list[tuple[float, int, Event]] = []
        self._numbers = itertools.count()
        self._expected_data: dict[SequenceNumber, bytes] = {}
        self._result_times: dict[SequenceNumber, float] = {}
        """At main, for the images whose batches have not reached its gateway."""
        self.latencies_s: list[float] = []
        self.cpu_s: Counter[str] = Counter()
        self.message_counts: Counter[str] = Counter()
        links = {
            name: LinkEstimate(LINK_BYTES_PER_S, 2 * get_delay_s(*link.sites))
            for name, link in config.links.items()
            if link.role == "relay"
        }
        for node in self._nodes.values():
            peers = frozenset(name for name, peer in self._nodes.items() if peer.site == node.site)
            self._post_event(node, partial(node.machine.handle_view, NetworkView(peers, links)), 0.0)
            self._tick_node(node, 0.0)

    def run_load(self) -> int:
        """Return the number of images."""
        rng, readout_time = random.Random(1), START_TIME
        self._run_until(START_TIME)
        self.cpu_s.clear()
        self.message_counts.clear()
        while (readout_time := readout_time + rng.expovariate(self._arguments.rate)) < (
            START_TIME + self._arguments.duration_s
        ):
            self._submit_image(rng, readout_time)
        self._run_until(START_TIME + self._arguments.duration_s + 2.0)
        for node in self._nodes.values():
            stored = {sequence: node.batches.get_batch(sequence).data for sequence in node.batches.durable}
            assert stored == self._expected_data, f"{node.name} has {len(stored)} batches, or wrong ones"
        return len(self._expected_data)

    def _submit_image(self, rng: random.Random, readout_time: float) -> None:
        sequence = SequenceNumber(1, len(self._expected_data))
        keys = ObjectKey(ObjectKind.IMAGE, f"image-{sequence.counter}"), ObjectKey(ObjectKind.REFERENCE, "r")
        entries = []
        for index in range(self._arguments.file_count):
            science, reference = (FileKey(key, f"D{index}", 32_000, rng.randbytes(32)) for key in keys)
            entries.append(FileEntry(science, index, science.name, reference))
        manifest = ImageManifest(
            sequence=sequence,
            object_key=keys[0],
            exposure=Exposure(time.time() + readout_time),
            entries=tuple(entries),
            reference_id="r",
            pipeline_id="builtin-1",
        )
        results = {}
        for task in manifest.list_tasks():
            alert_count = int(rng.uniform(0, 2) * self._arguments.alert_count / len(entries))
            detections = rng.randbytes(DETECTION_BYTES * alert_count)
            results[task] = DetectorResult(task.detector, DetectorStatus.OK, detections=detections)
        self._expected_data[sequence] = encode_batch(manifest, results)
        self._result_times[sequence] = readout_time + RESULT_DELAYS_S["main"]
        for node in self._nodes.values():
            if isinstance(node.machine, Publisher) and node.site in RESULT_DELAYS_S:
                image = OpenImage(manifest, ImageState.FRESH, readout_time)
                manifest_time = readout_time + get_delay_s("summit", node.site)
                publish = partial(node.machine.publish_image, image, manifest, readout_time)
                self._schedule_event(manifest_time, partial(self._post_event, node, publish))
                envelope = Envelope(node.name, ProcessResults(list(results.items())), readout_time)
                deliver = partial(self._post_event, node, partial(node.machine.handle_message, envelope))
                self._schedule_event(readout_time + RESULT_DELAYS_S[node.site], deliver)

    def _schedule_event(self, due_time: float, event: Event) -> None:
        heapq.heappush(self._queue, (due_time, next(self._numbers), event))

    def _run_until(self, stop_time: float) -> None:
        while self._queue[0][0] < stop_time:
            now, _, event = heapq.heappop(self._queue)
            event(now)

    def _tick_node(self, node: Node, now: float) -> None:
        self._post_event(node, node.machine.handle_tick, now)
        self._schedule_event(now + self._arguments.tick_interval_s, partial(self._tick_node, node))

    def _post_event(self, node: Node, event: Event, now: float) -> None:
        node.events.append(event)
        if not node.is_scheduled:
            node.is_scheduled = True
            self._schedule_event(max(now, node.step_time), partial(self._run_step, node))

    def _deliver_message(self, node: Node, source: str, data: bytes, sent_time: float, now: float) -> None:
        node.machine.handle_message(Envelope(source, decode_message(data), sent_time), now)

    def _run_step(self, node: Node, now: float) -> None:
        events, node.events, node.is_scheduled = node.events, [], False
        start_time, start_cpu_s = time.perf_counter(), time.process_time()
        for event in events:
            event(now)
        node.finish_step(now)
        messages, encodings = node.outbox.take_messages(), {}
        for outgoing in messages:
            if id(outgoing.message) not in encodings:
                encodings[id(outgoing.message)] = encode_message(outgoing.message)
        sent_time = now + time.perf_counter() - start_time
        if node.batches.is_commit_due(now):
            node.batches.commit()
        self.cpu_s[node.name] += time.process_time() - start_cpu_s
        node.step_time = now + max(time.perf_counter() - start_time, self._arguments.step_interval_s)
        for outgoing in messages:
            peer, data = self._nodes[outgoing.destination], encodings[id(outgoing.message)]
            self.message_counts[type(outgoing.message).__name__] += 1
            delay_s = get_delay_s(node.site, peer.site) + len(data) / LINK_BYTES_PER_S
            deliver = partial(self._deliver_message, peer, node.name, data, sent_time)
            self._schedule_event(sent_time + delay_s, partial(self._post_event, peer, deliver))
        if node.name == "main-gateway-0":
            for sequence in [key for key in self._result_times if key in node.batches.sequences]:
                self.latencies_s.append(sent_time - self._result_times.pop(sequence))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=180.0, help="images a second")
    parser.add_argument("--duration-s", type=float, default=8.0)
    parser.add_argument("--file-count", type=int, default=1)
    parser.add_argument("--alert-count", type=int, default=10, help="the mean for an image")
    parser.add_argument(
        "--step-interval-s", type=float, default=0.025, help="0 for a ledger without a backlog"
    )
    parser.add_argument("--tick-interval-s", type=float, default=0.1)
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(parser.parse_args(), Path(directory))
        image_count = benchmark.run_load()
    for label, totals, scale in (
        ("core_ms", benchmark.cpu_s, 1000),
        ("messages", benchmark.message_counts, 1),
    ):
        items = [("total", totals.total()), *totals.most_common()]
        print(f"{label} an image:", *(f"{name}={scale * value / image_count:.2f}" for name, value in items))
    latencies_s = benchmark.latencies_s
    print(f"{image_count=} main's results to its gateway: {median(latencies_s)=:.3f} {max(latencies_s)=:.3f}")


if __name__ == "__main__":
    main()
