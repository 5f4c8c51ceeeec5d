"""P4 in the simulator: while a path is up, every detector's alerts reach a processing site in time."""

from collections.abc import Iterable, Iterator

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import SimulatedCluster

DEADLINE_S = 60.0
"""A schedule's shorter `deadline_s` only exercises the sealing of partial images."""
_POLL_INTERVAL_S = 0.5


def find_missing_alerts(cluster: SimulatedCluster, submission: Submission, site: str) -> Iterator[str]:
    """Yield what the living ledgers and gateways of `site` lack of an image and its supplementary images."""
    checker, image_id = cluster.checker, submission.key.object_id
    if submission.key.kind is not ObjectKind.IMAGE:
        return
    for file in filter(checker.is_awaiting_alerts, submission.files.values()):
        yield f"no batch has the alerts of {file}"
    batch_ids = {checker.alert_images.get((image_id, name), image_id) for name in submission.files}
    for batch_id in sorted({image_id, *batch_ids}):
        for holder in cluster.list_batch_holders():
            if holder.site == site and not holder.batches.find_header(batch_id):
                yield f"{holder.name} lacks the batch of {batch_id}"


def is_reference_missing_at_base(cluster: SimulatedCluster) -> bool:
    """Whether a file of the newest reference is at neither the summit nor `base`, which may delay a batch."""
    references = [item for item in cluster.camera.submissions if item.key.kind is ObjectKind.REFERENCE]
    file_sites = map(cluster.checker.find_file_sites, references[-1].files.values())
    return any(sites.isdisjoint(("summit", "base")) for sites in file_sites)


def check_deadline(cluster: SimulatedCluster, submissions: list[Submission], sites: Iterable[str]) -> None:
    """Advance the clock until `sites`, whose paths must be up, have the alerts of `submissions`."""
    deadline, cases = (
        cluster.scheduler.now + DEADLINE_S,
        [(item, site) for site in sites for item in submissions],
    )
    while missing := next((text for case in cases for text in find_missing_alerts(cluster, *case)), None):
        if cluster.scheduler.now >= deadline:
            raise PromiseViolationError(f"P4: {missing} after {DEADLINE_S:g} s with a path up")
        cluster.scheduler.advance_clock(_POLL_INTERVAL_S)
