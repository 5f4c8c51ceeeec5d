"""What the listing of a ledger, or the batches of a gateway, may lack."""

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceSet

_MAX_PENDING_IMAGES = 256


def check_listing_complete(core: LedgerCore, offered: SequenceSet) -> None:
    """Raise RetryableError if `core` lacks a manifest in `offered`, or the summit may hold unknown images."""
    summit_site = core.context.config.get_site(SiteRole.SOURCE)
    if summit_site not in (core.context.site, *core.inventories.reachable_sites):
        raise RetryableError(f"the listing may be incomplete: site {summit_site} is unreachable")
    if unknown := offered - core.manifests.sequences:
        raise RetryableError(f"the listing is incomplete: unknown_manifest_count={len(unknown)}")


def list_pending_exposures(core: LedgerCore, stored: SequenceSet) -> list[Exposure]:
    pending = core.manifests.images - core.images.superseded - stored
    if len(pending) > _MAX_PENDING_IMAGES:
        raise RetryableError(f"too many images to examine: pending_count={len(pending)}")
    manifests = filter(None, map(core.manifests.get_manifest, pending))
    return [manifest.exposure for manifest in manifests if manifest.exposure.is_science]
