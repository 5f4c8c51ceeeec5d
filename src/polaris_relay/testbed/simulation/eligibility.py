"""Checks that an image waits for a dead host only if the rules of the commit leave it no quorum."""

from polaris_relay.model.config import SiteRole
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.manifest import Stamp
from polaris_relay.publication.peers import list_voting_sites
from polaris_relay.publication.stamps import grants_eligibility, requires_summit_vote
from polaris_relay.testbed.simulation.cluster import SimulatedCluster


def _has_eligible_quorum(cluster: SimulatedCluster, image_id: str) -> bool:
    """Judge by every part of the image's stamp that a running ledger holds."""
    summit_site = cluster.config.get_site(SiteRole.SOURCE)
    ledgers = [ledger for ledger in cluster.ledgers.values() if ledger.is_responsive]
    stamp: Stamp = {}
    for ledger in ledgers:
        if register := ledger.disk.registers.get(image_id):
            stamp |= register.stamp or {}
    eligible = {
        ledger.name
        for ledger in ledgers
        if (publisher := ledger.machine.publisher).is_recovered
        or grants_eligibility(stamp, publisher.replicas.incarnation, is_summit=ledger.site == summit_site)
    }
    sites = cluster.checker.find_majority_sites(eligible).intersection(list_voting_sites(cluster.config))
    return len(sites) > 1 and (summit_site in sites or not requires_summit_vote(stamp))


def wait_for_decidable_images(cluster: SimulatedCluster) -> None:
    """Raise PromiseViolationError unless every image that has an eligible quorum gets its batch."""
    keys = [submission.key for submission in cluster.camera.submissions]
    image_ids = {key.object_id for key in keys if key.kind is ObjectKind.IMAGE}

    def is_finished() -> bool:
        undecided_ids = image_ids - cluster.checker.published.keys()
        return not any(_has_eligible_quorum(cluster, image_id) for image_id in undecided_ids)

    cluster.wait_until(is_finished, "the batches that need no dead host")
