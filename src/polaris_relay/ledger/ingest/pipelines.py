"""The pipeline version that new images use, as far as one ledger knows it.

Invariant: the activation with the highest time wins. Every ledger stores the newest one that it knows, and
repeats it in its inventory. One site may lose its disks, so a ledger relies on its record only after it has
merged that of another voting site.
"""

import logging
import math

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import BatchManifest

ACTIVE_PIPELINE_KEY = "active-pipeline"
_TIME_KEY = "pipeline-activation-time"
_MIGRATION_KEY = "has-migrated-pipeline"
_RECENT_IMAGE_COUNT = 100
_MIGRATED_ACTIVATION_TIME = -1.0
"""Precedes every recorded activation."""

logger = logging.getLogger(__name__)


class PipelineSelector:
    def __init__(self, context: LedgerContext, inventories: InventoryExchange) -> None:
        self._context = context
        self._inventories = inventories
        self.activation = (-math.inf, "")
        """The time and the pipeline ID of the newest known activation. The ID is empty if there is none."""
        self.is_current = False
        """Whether this process has merged the activation of another voting site."""
        if stored := context.catalog.list_state(ACTIVE_PIPELINE_KEY):
            # Release 0.3.0 stored no time.
            activation_time = float(context.catalog.list_state(_TIME_KEY).get(_TIME_KEY, 0))
            self.activation = activation_time, stored[ACTIVE_PIPELINE_KEY].decode()
        elif context.role is SiteRole.SOURCE and not context.catalog.list_state(_MIGRATION_KEY):
            self._migrate_activation()
            context.catalog.put_state(_MIGRATION_KEY, b"1")

    @property
    def is_distributed(self) -> bool:
        """Whether both processing sites have reported the newest activation."""
        inventories = map(self._inventories.get_inventory, self._context.config.processing_sites)
        return all(inventory.pipeline_activation == self.activation for inventory in inventories)

    def get_active_pipeline(self, instrument: str | None = None, activated_id: str | None = None) -> str:
        """The instrument's `pipeline_id` overrides `activated_id`, which overrides the known activation."""
        config = self._context.config
        return (
            config.get_instrument(instrument).pipeline_id
            or activated_id
            or self.activation[1]
            or config.settings.pipeline_id
        )

    def select_pipeline(self, manifest: BatchManifest) -> str:
        """Return the pinned ID, or the active one if it is None or both processing sites have removed it."""
        pinned_id, active_id = manifest.pipeline_id, self.get_active_pipeline(manifest.exposure.instrument)
        inventories = map(self._inventories.get_inventory, self._context.config.processing_sites)
        is_replaced = pinned_id != active_id and all(
            pinned_id not in item.pipeline_ids and active_id in item.pipeline_ids for item in inventories
        )
        return active_id if pinned_id is None or is_replaced else pinned_id

    def activate_pipeline(self, pipeline_id: str) -> None:
        for site in self._context.config.processing_sites:
            if site not in self._inventories.reachable_sites:
                raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: site {site} is not answering")
            inventory = self._inventories.get_inventory(site)
            if pipeline_id not in inventory.pipeline_ids:
                raise ConflictError(
                    f"cannot activate pipeline {pipeline_id!r}: not every relay of site {site} has it "
                    f"(installed: {', '.join(inventory.pipeline_ids) or 'none'})"
                )
            if inventory.pipeline_activation is None:
                raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: upgrade site {site} first")
        self.merge_activation((max(self._context.get_wall_time(), self.activation[0] + 1), pipeline_id))

    def merge_activation(self, activation: tuple[float, str] | None) -> None:
        if activation is not None and activation > self.activation:
            self.activation = activation
            self._context.catalog.put_state(_TIME_KEY, repr(activation[0]).encode())
            self._context.catalog.put_state(ACTIVE_PIPELINE_KEY, activation[1].encode())

    def merge_peer_activations(self) -> None:
        inventories = self._inventories
        for inventory in inventories.list_peer_inventories():
            self.merge_activation(inventory.pipeline_activation)
        self.is_current = self.is_current or any(
            site in inventories.reachable_sites for site in inventories.list_other_voting_sites()
        )

    def _migrate_activation(self) -> None:
        """Without a record, releases before 0.6.0 used the newest image's version. An upgrade keeps it."""
        catalog = self._context.catalog
        for row in catalog.list_objects(ObjectKind.IMAGE, None, None, _RECENT_IMAGE_COUNT):
            manifest = catalog.get_manifest(row.sequence)
            if isinstance(manifest, BatchManifest) and manifest.pipeline_id:
                if manifest.pipeline_id != self._context.config.settings.pipeline_id:
                    logger.warning(
                        "activating the newest image's pipeline: pipeline_id=%s", manifest.pipeline_id
                    )
                    self.merge_activation((_MIGRATED_ACTIVATION_TIME, manifest.pipeline_id))
                return
