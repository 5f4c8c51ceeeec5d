"""The state of each image at one ledger, from its manifest to its batch.

    manifest -> FRESH ----deadline----> LATE ---batch---> COMMITTED, or SUPERSEDED
            \\-> QUEUED --files here--/

The final states follow from the stores, and QUEUED is the absence of any other, so only FRESH and LATE images
have a record in memory. A restart therefore costs the same for any size of backlog.
"""

import itertools
from collections.abc import Callable, Iterable

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import BatchManifest, Manifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.publication.open_image import ImageState, OpenImage
from polaris_relay.storage.batch_store import BatchStore

MAX_OPEN_IMAGES = 64
"""No QUEUED image is opened while this many images are open."""
OPEN_IMAGE_TIMEOUT_S = 60.0
"""After this long, an open image no longer counts against MAX_OPEN_IMAGES."""


class ImageTracker:
    def __init__(
        self,
        manifests: ManifestIndex,
        sets: DurableSets,
        batches: BatchStore,
        is_fresh: Callable[[Manifest, float], bool],
        *,
        is_processing_site: bool,
    ) -> None:
        self._manifests = manifests
        self._sets = sets
        self._batches = batches
        self._is_fresh = is_fresh
        self._is_processing_site = is_processing_site
        self.open_images: dict[SequenceNumber, OpenImage] = {}
        self.without_local_batch = EMPTY_SEQUENCES
        """The FRESH, LATE and QUEUED images."""
        self.known_batches = EMPTY_SEQUENCES
        """The batches that this ledger holds or that a peer has advertised."""
        self.without_known_batch = EMPTY_SEQUENCES
        """Those of `without_local_batch` for which no peer has advertised a batch either."""

    @property
    def required(self) -> SequenceSet:
        """Other objects that open images are computed from. They are fetched even if evicted, and stay."""
        return join_sequences([image.inputs for image in self.open_images.values()])

    @property
    def superseded(self) -> SequenceSet:
        return self._sets.superseded

    @property
    def fresh_manifests(self) -> dict[SequenceNumber, BatchManifest]:
        images = self.open_images.items()
        return {sequence: image.manifest for sequence, image in images if image.state is ImageState.FRESH}

    def get_state(self, sequence: SequenceNumber) -> ImageState:
        """Return the state of a manifest that needs a batch."""
        if sequence in self._batches.decided:
            return ImageState.COMMITTED
        if sequence in self.superseded:
            return ImageState.SUPERSEDED
        return self.open_images[sequence].state if sequence in self.open_images else ImageState.QUEUED

    def is_awaited(self, sequence: SequenceNumber) -> bool:
        """Whether a batch waits for the manifest's files: its own, or that of a supplementary image."""
        if sequence in self.without_local_batch:
            return True
        manifest = self._manifests.get_manifest(sequence)
        if manifest is None:
            return False
        keys = self._manifests.list_rival_keys(manifest.object_key)
        for key in (manifest.object_key, *keys):
            keys += self._manifests.list_supplement_keys(key)
        return any(
            item in self.without_local_batch for key in keys for item in self._manifests.list_sequences(key)
        )

    def is_open(self, sequence: SequenceNumber) -> bool:
        return sequence in self.open_images

    def admit_manifest(self, manifest: BatchManifest, now: float) -> ImageState:
        """Give a new manifest, which needs a batch, its first state."""
        if (committed := self._batches.find_sequence(manifest.object_id)) is not None:
            self.record_batch(manifest.object_key)
            return ImageState.COMMITTED if committed == manifest.sequence else ImageState.SUPERSEDED
        if self._is_fresh(manifest, now):
            self.open_images.setdefault(manifest.sequence, OpenImage(manifest, ImageState.FRESH, now))
        return self.get_state(manifest.sequence)

    def record_batch(self, key: ObjectKey) -> None:
        """Supersede every manifest of the image except the one that its stored batch belongs to."""
        committed = self._batches.find_sequence(key.object_id)
        for sequence in self._manifests.list_sequences(key):
            if sequence != committed and sequence in self._manifests.images:
                self._sets.superseded = self._sets.superseded.with_membership(sequence, True)

    def update_states(self, now: float) -> None:
        """Close the images that have a batch, and move those that have passed their deadline."""
        self.without_local_batch = self._manifests.images - self._batches.decided - self.superseded
        for sequence, image in list(self.open_images.items()):
            if image.state is ImageState.FRESH and not self._is_fresh(image.manifest, now):
                image.state = ImageState.LATE
            is_useful = image.state is ImageState.FRESH or self._is_processing_site
            if sequence not in self.without_local_batch or not is_useful:
                del self.open_images[sequence]

    def record_known_batches(self, known: SequenceSet) -> None:
        self.known_batches = known
        self.without_known_batch = self.without_local_batch and self.without_local_batch - known

    def open_queued_images(self, candidates: Iterable[SequenceNumber], now: float) -> list[OpenImage]:
        """Move the first QUEUED `candidates` to LATE, up to MAX_OPEN_IMAGES, and return them."""
        if not self._is_processing_site:
            return []
        open_count = sum(now < image.open_time + OPEN_IMAGE_TIMEOUT_S for image in self.open_images.values())
        queued = (
            sequence
            for sequence in candidates
            if sequence in self.without_local_batch and sequence not in self.open_images
        )
        opened = []
        for sequence in itertools.islice(queued, max(0, MAX_OPEN_IMAGES - open_count)):
            if isinstance(manifest := self._manifests.get_manifest(sequence), BatchManifest):
                self.open_images[sequence] = OpenImage(manifest, ImageState.LATE, now)
                opened.append(self.open_images[sequence])
        return opened
