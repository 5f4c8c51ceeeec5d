"""An image with its supplementary images, and the effect of the withdrawals among them.

A withdrawal retracts one image of the chain and all later ones. The remaining batches are thus a state that
the chain has had before, from which a superseding image publishes whatever they lack.

Invariants:
- A withdrawn batch still counts as covering its files until an image supersedes it, so that nothing but an
  operator's request publishes them again.
- Each detector and extension has alerts in at most one batch that is not withdrawn.
"""

from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.ledger.supplements.rivals import convert_to_image
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import BatchManifest, ImageManifest, get_withdrawal
from polaris_relay.model.withdrawals import Withdrawal


def _is_plain_withdrawal(manifest: BatchManifest) -> bool:
    return get_withdrawal(manifest) is not None and not manifest.batch_entries


class SupplementChain(NamedTuple):
    batches: list[CommittedBatch]
    """The committed batches, the parent's first."""
    next_key: ObjectKey
    """The first image without a batch."""
    is_pending: bool
    """Whether a manifest of `next_key` exists."""
    next_withdrawal: Withdrawal | None = None
    """What the image `next_key` supersedes."""

    @property
    def parent(self) -> ImageManifest:
        """The first image, with the inputs of the last superseding image, unless the next one supersedes."""
        parent = convert_to_image(self.batches[0].manifest)
        last = next(reversed(self._map_superseding_images().values()), None)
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
        return (
            self.next_withdrawal is None
            and not set(self._list_covering_ids()) - self.withdrawing_images.keys()
        )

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
        manifests = (item for item in self._map_superseding_images().values() if item.object_id == image_id)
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

    def _find_index(self, covering_ids: list[str], image_id: str) -> int:
        if image_id not in covering_ids:
            raise ConflictError(
                f"image {image_id} is a withdrawal, which has no alerts and cannot be undone: to publish "
                f"new alerts, run `polaris reprocess {self.parent.object_id} --supersede`"
            )
        return covering_ids.index(image_id)

    def _follow_replacements(self, image_id: str) -> str:
        superseding_images = self._map_superseding_images()
        while image_id in superseding_images:
            image_id = superseding_images[image_id].object_id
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
        manifests = (batch.manifest for batch in self.batches if not _is_plain_withdrawal(batch.manifest))
        return [manifest.object_id for manifest in manifests if manifest.object_id not in superseded_ids]
