"""An image with its supplementary images, and the effect of the withdrawals among them.

A withdrawal retracts one image of the chain and all later ones of the same exposure. The remaining batches
are a state that the exposure has had before, from which a superseding image publishes whatever they lack.

Invariants:
- A chain describes and plans one exposure. The batches of the others affect only the next ID.
- A withdrawn batch still counts as covering its files until an image supersedes it, so that nothing but an
  operator's request publishes them again.
- Each detector and extension has alerts in at most one batch that is not withdrawn.
"""

import itertools
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.ledger.supplements.exposures import (
    ExposureKey,
    create_exposure_key,
    describe_released_exposure,
    get_exposure_key,
)
from polaris_relay.ledger.supplements.rivals import convert_to_image
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.file_origin import FileOrigin, WithheldReason, is_other_exposure
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import BatchManifest, FileEntry, ImageManifest, get_withdrawal
from polaris_relay.model.withdrawals import Withdrawal


def _is_withheld_reuse(entry: FileEntry) -> bool:
    return (
        not entry.detector and entry.origin is not None and entry.origin.withheld is WithheldReason.KEY_REUSED
    )


def _is_superseding(manifest: BatchManifest) -> bool:
    return get_withdrawal(manifest) is not None and bool(manifest.batch_entries)


class SupplementChain(NamedTuple):
    batches: list[CommittedBatch]
    """The committed batches, the parent's first."""
    next_key: ObjectKey
    """The first image without a batch."""
    is_pending: bool
    """Whether a manifest of `next_key` exists."""
    next_withdrawal: Withdrawal | None = None
    """What the image `next_key` supersedes."""
    released_key: ExposureKey | None = None
    """The exposure, unless it is that of the first image."""

    def select_exposure(self, key: ExposureKey | None) -> "SupplementChain":
        is_own = key == get_exposure_key(self.batches[0].manifest)
        return self._replace(released_key=None if is_own else key)

    def select_new_exposure(self, origin: FileOrigin) -> "SupplementChain":
        """Return the chain of a released exposure without a batch.

        An image that has only files which reuse a key takes the labels of the first, and is that exposure.
        """
        own = self.select_exposure(None)
        entries = [
            e for item in own.manifests for e in item.batch_entries if e.detector or e.archived_detector
        ]
        is_vacant = all(map(_is_withheld_reuse, entries)) and not own.is_withdrawn
        if is_vacant and entries and not is_other_exposure(origin, entries[0].origin):
            exposure = own.parent.exposure
            if not exposure.has_other_labels(replace(exposure, field=origin.field, band=origin.band)):
                return own
        keys = [get_exposure_key(batch.manifest) for batch in self.batches]
        return self.select_exposure(create_exposure_key(origin, keys))

    def select_image(self, image_id: str) -> "SupplementChain":
        """Return the chain of the exposure of `image_id`. Raises RetryableError without its batch."""
        for batch in self.batches:
            if batch.manifest.object_id == image_id:
                return self.select_exposure(self._get_released_key(batch.manifest))
        raise RetryableError(f"this ledger lacks the batch of {self.next_key}")

    @property
    def manifests(self) -> list[BatchManifest]:
        """Those of the exposure's batches."""
        manifests = (batch.manifest for batch in self.batches)
        return [item for item in manifests if self._get_released_key(item) == self.released_key]

    def list_manifests_from(self, image_id: str | None) -> list[BatchManifest]:
        """Return the manifest of `image_id`, and the later ones of every exposure."""
        manifests = (batch.manifest for batch in self.batches)
        return list(itertools.dropwhile(lambda item: item.object_id != image_id, manifests))

    @property
    def exposure_id(self) -> str:
        """The first image of the exposure."""
        return next((item.object_id for item in self.manifests), self.next_key.object_id)

    @property
    def parent(self) -> ImageManifest:
        """The first image, with the exposure's labels and the inputs of its last superseding image.

        If the next image supersedes, it has the original inputs.
        """
        parent = convert_to_image(self.batches[0].manifest)
        if self.released_key is not None:
            parent = describe_released_exposure(parent, self.released_key)
        last = next(filter(_is_superseding, reversed(self.manifests)), None)
        if last is None or self.next_withdrawal:
            return parent
        return replace(
            parent,
            reference_id=last.reference_id,
            pipeline_id=last.pipeline_id,
            reference_selection=last.reference_selection,
        )

    @property
    def superseded_ids(self) -> set[str]:
        """The images whose batches cover no file."""
        next_ids = self.next_withdrawal.image_ids if self.next_withdrawal else ()
        return {*self._map_superseding_images(), *next_ids}

    @property
    def is_withdrawn(self) -> bool:
        """Whether every batch is withdrawn. Only a superseding image can then publish further alerts."""
        covering_ids = set(self._list_covering_ids())
        is_covered = self.next_withdrawal is None and bool(covering_ids)
        return is_covered and covering_ids <= self.withdrawing_images.keys()

    @property
    def withdrawing_images(self) -> dict[str, BatchManifest]:
        """By withdrawn image, the first image that has withdrawn it."""
        return {
            image_id: batch.manifest
            for batch in reversed(self.batches)
            if (withdrawal := get_withdrawal(batch.manifest))
            for image_id in withdrawal.image_ids
        }

    def find_superseding_image(self, image_id: str) -> BatchManifest | None:
        """Return the superseding image that is, or has replaced, `image_id`, unless it is withdrawn."""
        image_id = self._follow_replacements(image_id)
        manifests = (item for item in self.manifests if item.object_id == image_id and _is_superseding(item))
        return None if image_id in self.withdrawing_images else next(manifests, None)

    def plan_withdrawal(self, image_id: str, reason: str) -> Withdrawal:
        """`image_id` must not be withdrawn yet."""
        covering_ids, withdrawn_ids = self._list_covering_ids(), self.withdrawing_images
        later_ids = covering_ids[self._find_index(covering_ids, image_id) :]
        return Withdrawal(tuple(item for item in later_ids if item not in withdrawn_ids), reason)

    def plan_supersession(self, image_id: str, reason: str) -> "SupplementChain":
        """Return the chain whose next image supersedes `image_id`, or the image that has replaced it.

        That image also replaces each withdrawn batch that has no replacement yet.
        """
        covering_ids, withdrawn_ids = self._list_covering_ids(), self.withdrawing_images
        index = self._find_index(covering_ids, self._follow_replacements(image_id))
        index = next((i for i, item in enumerate(covering_ids[:index]) if item in withdrawn_ids), index)
        return self._replace(next_withdrawal=Withdrawal(tuple(covering_ids[index:]), reason))

    def list_standing_ids(self) -> list[str]:
        """Return the images of the exposure that cover files and are not withdrawn."""
        withdrawn_ids = self.withdrawing_images
        return [item for item in self._list_covering_ids() if item not in withdrawn_ids]

    def is_superseded_with(self, image_id: str, reference_id: str, pipeline_id: str) -> bool:
        current = self.find_superseding_image(image_id)
        return current is not None and (current.reference_id, current.pipeline_id) == (
            reference_id,
            pipeline_id,
        )

    def find_unreplaced_image(self) -> str | None:
        """Return the first withdrawn image that no image has superseded."""
        withdrawn_ids = self.withdrawing_images
        return next((item for item in self._list_covering_ids() if item in withdrawn_ids), None)

    def _get_released_key(self, manifest: BatchManifest) -> ExposureKey | None:
        first, key = self.batches[0].manifest, get_exposure_key(manifest)
        return None if first.exposure.key is None or key == get_exposure_key(first) else key

    def _find_index(self, covering_ids: list[str], image_id: str) -> int:
        if image_id not in covering_ids:
            raise ConflictError(
                f"image {image_id} is a withdrawal, which has no alerts and cannot be undone: to publish "
                f"new alerts, run `polaris reprocess {self.exposure_id} --supersede`"
            )
        return covering_ids.index(image_id)

    def _follow_replacements(self, image_id: str) -> str:
        """Release 0.7.0 could supersede several exposures at once, and publish them in separate images."""
        superseding_images = self._map_superseding_images()
        while (manifest := superseding_images.get(image_id)) is not None:
            if self._get_released_key(manifest) != self.released_key:
                return next(iter(self._list_covering_ids()), image_id)
            image_id = manifest.object_id
        return image_id

    def _map_superseding_images(self) -> dict[str, BatchManifest]:
        """Return the manifest that has replaced each superseded image, in the order of their commits."""
        return {
            image_id: batch.manifest
            for batch in self.batches
            if (withdrawal := get_withdrawal(batch.manifest)) and batch.manifest.batch_entries
            for image_id in withdrawal.image_ids
        }

    def _list_covering_ids(self) -> list[str]:
        superseded_ids = self._map_superseding_images()
        first = self.batches[0].manifest
        manifests = (item for item in self.manifests if item.batch_entries or item is first)
        return [manifest.object_id for manifest in manifests if manifest.object_id not in superseded_ids]
