"""The pipeline version that new images use, as far as one ledger knows it."""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import BatchManifest

ACTIVE_PIPELINE_KEY = "active-pipeline"
_RECENT_IMAGE_COUNT = 100


class PipelineSelector:
    def __init__(
        self, context: LedgerContext, manifests: ManifestIndex, inventories: InventoryExchange
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._inventories = inventories

    def get_active_pipeline(self) -> str:
        return self.find_active_pipeline() or self._context.config.settings.pipeline_id

    def find_active_pipeline(self) -> str | None:
        """Return the activated version. Without a record of one, as after a lost disk, the newest image's."""
        if stored := self._context.catalog.list_state(ACTIVE_PIPELINE_KEY):
            return stored[ACTIVE_PIPELINE_KEY].decode()
        for row in self._context.catalog.list_objects(ObjectKind.IMAGE, None, None, _RECENT_IMAGE_COUNT):
            manifest = self._manifests.get_manifest(row.sequence)
            if isinstance(manifest, BatchManifest) and manifest.pipeline_id:
                return manifest.pipeline_id
        return None

    def activate_pipeline(self, pipeline_id: str) -> None:
        for site in self._context.config.processing_sites:
            if site not in self._inventories.reachable_sites:
                raise ConflictError(f"cannot activate pipeline {pipeline_id!r}: site {site} is not answering")
            if pipeline_id not in (installed := self._inventories.get_inventory(site).pipeline_ids):
                raise ConflictError(
                    f"cannot activate pipeline {pipeline_id!r}: not every relay of site {site} has it "
                    f"(installed: {', '.join(installed) or 'none'})"
                )
        self._context.catalog.put_state(ACTIVE_PIPELINE_KEY, pipeline_id.encode())
