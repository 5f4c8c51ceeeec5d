"""The production Publisher with the least custody that feeds it, for schedules that test only the commit.

Until it knows an image's batch, the summit repeats the manifest and a processing ledger sends itself results.
"""

import itertools
import random
from collections.abc import Callable

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, Exposure, FileEntry, ImageManifest
from polaris_relay.model.partner import decode_incarnations, decode_partner
from polaris_relay.model.sequence import SequenceNumber, create_epoch
from polaris_relay.protocol.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox
from polaris_relay.publication.open_image import ImageState, OpenImage
from polaris_relay.publication.publisher import Publisher
from polaris_relay.security.generations import GenerationTable
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog
from polaris_relay.storage.register_store import RegisterStore
from polaris_relay.testbed.simulation.relay_process import create_result


def create_incarnation(catalog: Catalog, rng: random.Random) -> bytes:
    """Draw the incarnation as LedgerCore does. A seeded bug replaces it with a counter in `catalog`."""
    return rng.randbytes(16)


class CommitCore:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        generations: GenerationTable,
        catalog: Catalog,
        registers: RegisterStore,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        get_wall_time: Callable[[], float],
    ) -> None:
        self.incarnation = create_incarnation(catalog, rng)
        self.publisher = Publisher(
            config, node_name, self.incarnation, generations, registers, batches, outbox, rng, get_wall_time
        )
        self._config = config
        self._node_name = node_name
        self._catalog = catalog
        self._batches = batches
        self._outbox = outbox
        self._rng = rng
        self._get_wall_time = get_wall_time
        self._epoch = create_epoch(get_wall_time(), rng)
        self._counters = itertools.count()
        rows = catalog.list_objects(ObjectKind.IMAGE, None, None, None)
        manifests = (catalog.get_manifest(row.sequence) for row in rows)
        self._unresolved = [manifest for manifest in manifests if isinstance(manifest, BatchManifest)]
        self._images: dict[SequenceNumber, OpenImage] = {}
        self._unsent: list[BatchManifest] = []

    def seal_image(
        self, key: ObjectKey, exposure: Exposure, entries: list[FileEntry], token: bytes | None
    ) -> None:
        if self._catalog.list_sequences(key):
            return
        manifest = ImageManifest(
            sequence=SequenceNumber(self._epoch, next(self._counters)),
            object_key=key,
            exposure=exposure,
            entries=tuple(entries),
            reference_id="reference",
            pipeline_id=self._config.settings.pipeline_id,
            partner=decode_partner(token),
            incarnations=decode_incarnations(token),
        )
        self._catalog.put_manifest(manifest)
        self._unresolved.append(manifest)
        self._unsent.append(manifest)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        if not isinstance(delivery := envelope.message, ManifestDelivery):
            self.publisher.handle_message(envelope, now)
            return
        assert isinstance(delivery.manifest, BatchManifest)
        manifest = delivery.manifest
        image = self._images.setdefault(manifest.sequence, OpenImage(manifest, ImageState.FRESH, now))
        self.publisher.publish_image(image, manifest, envelope.sent_time - (delivery.age_s or 0), now)
        if delivery.manifest not in self._unresolved:
            self._unresolved.append(delivery.manifest)
            self._send_results(delivery.manifest)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self.publisher.handle_view(view, now)

    def handle_tick(self, now: float) -> None:
        self.publisher.handle_tick(now)
        find_header = self._batches.find_header
        self._unresolved = [manifest for manifest in self._unresolved if not find_header(manifest.object_id)]
        for manifest in self._unresolved:
            if self._config.nodes[self._node_name].site in self._config.processing_sites:
                self._send_results(manifest)
            else:
                self._send_manifest(manifest, now)

    def finish_step(self, now: float) -> None:
        self.publisher.finish_step(now)
        self.publisher.take_events()
        unsent, self._unsent = self._unsent, []
        for manifest in unsent:
            self._send_manifest(manifest, now)

    def _send_manifest(self, manifest: BatchManifest, now: float) -> None:
        sites = self._config.processing_sites
        age_s = max(0.0, self._get_wall_time() - manifest.exposure.readout_time)
        delivery = ManifestDelivery(manifest, age_s)
        for ledger in itertools.chain(*map(self._config.list_ledgers, sites)):
            self._outbox.send(ledger, delivery)

    def _send_results(self, manifest: BatchManifest) -> None:
        results = [(task, create_result(task, self._rng)) for task in manifest.list_tasks()]
        self._outbox.send(self._node_name, ProcessResults(results))
