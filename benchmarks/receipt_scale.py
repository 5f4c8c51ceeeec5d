"""The cost of receipts in a catalog of ten years: 3.65 million images of 189 files, in 1,000 epochs.

Usage: python benchmarks/receipt_scale.py
"""

import random
import statistics
import time
from collections.abc import Callable

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import ShareClaims
from polaris_relay.protocol.custody_messages import RelayReport, ReportRequest
from polaris_relay.protocol.network import NetworkView, Outbox
from polaris_relay.protocol.wire import decode_message, encode_message
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.testbed.simulation.cluster import Scope, SimulationOptions, create_config
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk, MemoryCatalog

SITE = "archive"
EPOCH_COUNT, IMAGES_PER_EPOCH, FILE_COUNT = 1000, 3650, 189
FIRST_EPOCH = 2**60
REPETITION_COUNT = 50


def create_manifest(counter: int) -> ImageManifest:
    key = ObjectKey(ObjectKind.IMAGE, f"image-{counter}")
    entries = tuple(FileEntry(FileKey(key, str(index), 1, bytes(32)), index) for index in range(FILE_COUNT))
    sequence = SequenceNumber(FIRST_EPOCH, IMAGES_PER_EPOCH + counter)
    return ImageManifest(sequence=sequence, object_key=key, exposure=Exposure(1.0), entries=entries)


def measure_ms(function: Callable[[], object]) -> float:
    start_time = time.process_time()
    function()
    return 1000 * (time.process_time() - start_time)


class Site:
    """A ledger's holdings, and the claims of its relays."""

    def __init__(self, relay_count: int) -> None:
        config, outbox = create_config(SimulationOptions(Scope.SYSTEM, relay_count)), Outbox()
        self.placement = Placement(config)
        self.relays = tuple(self.placement.list_relays(SITE))
        counters = RangeSet.from_range(0, IMAGES_PER_EPOCH)
        history = SequenceSet({FIRST_EPOCH + epoch: counters for epoch in range(EPOCH_COUNT)})
        catalog = MemoryCatalog(LedgerDisk())
        ledger = config.list_ledgers(SITE)[0]
        replicas, timeline = ReplicaMonitor(config, ledger, b"", outbox), Timeline(CameraClock(), time.time)
        context = LedgerContext(
            config, ledger, catalog, outbox, replicas, timeline, random.Random(0), time.time, 0.0
        )
        context.sets.manifests = history
        self.manifests = ManifestIndex(catalog, context.sets)
        self.holdings = SiteHoldings(context, self.manifests, context.sets)
        self.holdings.handle_view(NetworkView(frozenset(self.relays)), 0.0)
        requests = (item.message for item in outbox.take_messages())
        self.nonces = tuple(request.nonce for request in requests if isinstance(request, ReportRequest))
        self.rule, self.shares = self.placement.assign_shares(SITE, create_manifest(0), self.relays, ())
        self.claims = dict.fromkeys(self.relays, ShareClaims({self.rule: history}))
        self.version = 0

    def encode_report(self, relay: str) -> bytes:
        self.version += 1
        report = RelayReport(
            incarnation=bytes(16),
            version=self.version,
            manifests=self.manifests.sequences,
            free_bytes=1,
            capacity_bytes=1,
            pipeline_ids=[],
            claims=self.claims[relay],
            nonces=self.nonces,
        )
        return encode_message(report)

    def measure_step_ms(self, relays: tuple[str, ...]) -> float:
        """Return the ledger's CPU time to decode one report of each of `relays` and derive the receipts."""
        encoded = {relay: self.encode_report(relay) for relay in relays}

        def run_step() -> object:
            for relay, data in encoded.items():
                report = decode_message(data)
                assert isinstance(report, RelayReport)
                self.holdings.handle_report(relay, report, 0.0)
            self.holdings.finish_step()
            return self.holdings.receipts, self.holdings.evicted, self.holdings.unavailable

        return measure_ms(run_step)

    def measure_image_ms(self, manifest: ImageManifest, *, is_itemized: bool) -> float:
        self.manifests.add_manifest(manifest)
        for relay, share in self.shares.items():
            candidates = {} if is_itemized else {self.rule: share}
            self.claims[relay] = self.claims[relay].with_share(manifest.sequence, share, candidates)
        duration_ms = self.measure_step_ms(self.relays)
        assert manifest.sequence in self.holdings.receipts
        return duration_ms


def main() -> None:
    print("relays  report_kb  start_ms  unchanged_report_ms  regular_image_ms  itemized_image_ms")
    for relay_count in (3, 12):
        site = Site(relay_count)
        start_ms = site.measure_step_ms(site.relays)
        assert len(site.holdings.receipts) == EPOCH_COUNT * IMAGES_PER_EPOCH
        counters = range(REPETITION_COUNT)
        samples = (
            [site.measure_step_ms(site.relays[:1]) for _ in counters],
            [site.measure_image_ms(create_manifest(n), is_itemized=False) for n in counters],
            [site.measure_image_ms(create_manifest(len(counters) + n), is_itemized=True) for n in counters],
        )
        report_kb = len(site.encode_report(site.relays[0])) / 1000
        print(
            relay_count,
            *(f"{value:.1f}" for value in (report_kb, start_ms, *map(statistics.median, samples))),
        )


if __name__ == "__main__":
    main()
