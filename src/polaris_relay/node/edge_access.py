"""Restricts a ledger's replies to the gateways of edge sites, whose hosts may belong to others."""

from aiohttp import web

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.security.access import is_batch_withheld
from polaris_relay.security.credentials import CredentialRole, get_peer_identity


def get_gateway_name(request: web.Request) -> str | None:
    name, role = get_peer_identity(request.get_extra_info("peercert"))
    return name if role is CredentialRole.GATEWAY else None


def find_edge_site(core: LedgerCore, gateway: str | None) -> str | None:
    node = core.context.config.nodes.get(gateway or "")
    return node.site if node and node.site in core.context.config.edge_sites else None


def find_withheld_images(core: LedgerCore, gateway: str | None) -> SequenceSet:
    """Return the images whose batches `gateway` never gets. One manifest classifies an epoch."""
    site, images = find_edge_site(core, gateway), core.manifests.images

    def is_withheld(epoch: int) -> bool:
        manifest = core.manifests.get_manifest(SequenceNumber(epoch, images.epochs[epoch].boundaries[0]))
        return manifest is None or is_batch_withheld(core.context.config, site or "", manifest.exposure)

    return images.select_epochs(filter(is_withheld, images.epochs) if site else ())
