"""Judges the liveness of the commit by P4 and by the table of waits in docs/commit.md.

It calls no production logic. After the random faults, one site stays unavailable. Every new image must then
be on time at the other processing site, and so must every earlier image that only ever named that site.
"""

import enum
import itertools

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.deadline import check_deadline, is_reference_missing_at_base
from polaris_relay.testbed.simulation.faults import FaultInjector

SETTLING_TIME_S = 10.0
"""Longer than any failure detection, and than a catch-up that nothing blocks."""
_PARTNER_SITES = {b"\x04": "base", b"\x08": "main"}
"""By the bytes of a token that follow the incarnation."""


class Outage(enum.StrEnum):
    OCEAN = "ocean_outage"
    BASE_LEDGERS = "base_ledger_outage"
    """Most ledgers of `base` are down, or cannot sync."""
    BASE = "base_outage"
    """Every node of `base` is down, and the summit has a bypass."""


def get_token_partner(token: bytes | None) -> str | None:
    return _PARTNER_SITES.get((token or b"")[16:])


def check_lasting_outage(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    """Begin an outage as the other faults end, and in half of the cases cut the power of the other sites."""
    rng = cluster.scheduler.rng
    outages = [Outage.OCEAN, Outage.OCEAN, Outage.BASE_LEDGERS]
    outage = rng.choice(outages + [Outage.BASE] * ("summit-main" in cluster.config.links))
    site = "base" if outage is Outage.OCEAN else "main"
    cluster.scheduler.trace_event("lasting outage:", outage)
    injector.counts[outage] += 1
    # If the summit restarts while `main` restarts or loses `base`, only `base` knows the newest reference.
    needs_references = bool(cluster.relays) and site == "main"
    cluster.scheduler.advance_clock(SETTLING_TIME_S if needs_references else 0.0)
    if outage is Outage.OCEAN:
        injector.isolate_sites(["summit", "base"])
    elif outage is Outage.BASE:
        injector.stop_processes(cluster.list_site_processes("base"))
    else:
        injector.disable_ledger_majority("base")
    if rng.random() < 0.5:
        cluster.scheduler.advance_clock(SETTLING_TIME_S if needs_references else rng.uniform(0, 2))
        injector.counts["power_cut_in_outage"] += 1
        restarted_sites = ["summit"] if needs_references else ["summit", site]
        for process in itertools.chain(*map(cluster.list_site_processes, restarted_sites)):
            process.crash_process()
            cluster.scheduler.call_later(rng.uniform(0, 3), process.start_process)
    cluster.scheduler.advance_clock(SETTLING_TIME_S)
    earlier = [item for item in cluster.camera.submissions if _must_commit(cluster, item, site)]
    submission = cluster.submit_object()
    if _is_reference_missing(cluster, site):
        injector.counts["outage_without_reference"] += 1
    else:
        injector.counts["images_across_outage"] += len(earlier)
        check_deadline(cluster, [submission, *earlier], [site])
    injector.end_faults()


def _is_reference_missing(cluster: SimulatedCluster, site: str) -> bool:
    """A missing reference may delay a batch."""
    if not cluster.relays:
        return False
    if site == "base":
        return is_reference_missing_at_base(cluster)
    references = [item for item in cluster.camera.submissions if item.key.kind is ObjectKind.REFERENCE]
    return not all(_has_files(cluster, reference, site) for reference in references)


def _has_files(cluster: SimulatedCluster, submission: Submission, site: str) -> bool:
    files = submission.files.values() if cluster.relays else ()
    return all(cluster.checker.find_file_sites(file) & {"summit", site} for file in files)


def _is_batch_unreachable(cluster: SimulatedCluster, submission: Submission, site: str) -> bool:
    """Whether the image was published, and faults have destroyed each copy on this side of the outage."""
    header = cluster.checker.published.get(submission.key.object_id)
    holders = cluster.checker.find_batch_holders(header) if header else set()
    return header is not None and not any(cluster.ledgers[name].site in ("summit", site) for name in holders)


def _must_commit(cluster: SimulatedCluster, submission: Submission, site: str) -> bool:
    """An image may wait for another partner, for a third site if it had none, or for unreachable bytes."""
    partners = set(map(get_token_partner, submission.sent_tokens))
    is_image = submission.key.kind is ObjectKind.IMAGE
    has_bytes = _has_files(cluster, submission, site) and not _is_batch_unreachable(cluster, submission, site)
    return is_image and partners == {site} and has_bytes
