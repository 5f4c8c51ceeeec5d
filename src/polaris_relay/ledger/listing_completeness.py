"""What the answers of a ledger, or the batches of a gateway, may lack.

Invariant: a ledger denies an object, or lists its objects as complete, only after `check_catalog_complete`.
"""

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.custody_messages import Inventory

_MAX_PENDING_IMAGES = 256


def check_catalog_complete(core: LedgerCore, subject: str) -> None:
    """Raise RetryableError if the site may store `subject` although this ledger lacks its manifest."""
    site, bucket = core.context.site, core.bucket
    unrestored = bucket.stored - core.manifests.sequences
    if unrestored or (core.context.config.sites[site].object_store is not None and not bucket.is_listed):
        raise RetryableError(
            f"site {site} may have {subject} in its object store: "
            f"unrestored_manifest_count={len(unrestored)} is_listed={bucket.is_listed}"
        )
    if reason := core.rebuild.reason:
        raise RetryableError(f"site {site} may have {subject}, because its ledger is still reading: {reason}")


def _get_summit_inventory(core: LedgerCore) -> Inventory:
    return core.inventories.get_inventory(core.context.config.get_site(SiteRole.SOURCE))


def check_listing_complete(core: LedgerCore, offered: SequenceSet) -> None:
    """Raise RetryableError if `core` lacks a manifest in `offered`, or the summit may hold unknown images.

    The summit has sealed every image, so its catalog is the one that must be complete.
    """
    summit_site = core.context.config.get_site(SiteRole.SOURCE)
    if summit_site not in (core.context.site, *core.inventories.reachable_sites):
        raise RetryableError(f"the listing may be incomplete: site {summit_site} is unreachable")
    if core.rebuild.reason if core.ingest else _get_summit_inventory(core).is_rebuilding:
        raise RetryableError(f"the listing may be incomplete: site {summit_site} is reading its manifests")
    if unknown := offered - core.manifests.sequences:
        raise RetryableError(f"the listing is incomplete: unknown_manifest_count={len(unknown)}")


def has_summit_inventory(core: LedgerCore, batches: SequenceSet) -> bool:
    """Whether the summit sent its inventory after it had sealed the images of `batches`."""
    return not batches - _get_summit_inventory(core).manifests


def list_pending_exposures(core: LedgerCore, stored: SequenceSet, batches: SequenceSet) -> list[Exposure]:
    """Return the science images outside `stored`. Of the unsealed ones, all that precede `batches` count."""
    if not has_summit_inventory(core, batches):
        raise RetryableError("the summit has not reported which images it has yet to seal")
    pending = core.manifests.images - core.images.superseded - stored
    if len(pending) > _MAX_PENDING_IMAGES:
        raise RetryableError(f"too many images to examine: pending_count={len(pending)}")
    manifests = filter(None, map(core.manifests.get_manifest, pending))
    sealed = (manifest.exposure for manifest in manifests if manifest.exposure.is_science)
    return [*sealed, *_get_summit_inventory(core).unsealed]
