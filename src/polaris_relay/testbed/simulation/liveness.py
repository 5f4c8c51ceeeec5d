"""Judges the liveness of the commit by P4 and by the table of waits in docs/commit.md.

It calls no production logic. After the random faults, one site stays unavailable. Every new image must then
be on time at the other processing site, and so must every earlier image that has a partner.
"""

import enum
import itertools
import math

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.deadline import DEADLINE_S, check_deadline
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


_REACHABLE_SITES = {
    Outage.OCEAN: {"summit", "base"},
    Outage.BASE_LEDGERS: {"summit", "base", "main", "archive"},
    Outage.BASE: {"summit", "main", "archive"},
}
"""The sites whose relays can supply a file during each outage."""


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
    if outage is Outage.OCEAN:
        injector.isolate_sites(["summit", "base"])
    elif outage is Outage.BASE:
        injector.stop_processes(cluster.list_site_processes("base"))
    else:
        injector.disable_ledger_majority("base")
    if rng.random() < 0.5:
        cluster.scheduler.advance_clock(rng.uniform(0, 2))
        injector.counts["power_cut_in_outage"] += 1
        for process in itertools.chain(*map(cluster.list_site_processes, ["summit", site])):
            process.crash_process()
            cluster.scheduler.call_later(rng.uniform(0, 3), process.start_process)
    cluster.scheduler.advance_clock(SETTLING_TIME_S)
    sites = _REACHABLE_SITES[outage]
    earlier = [item for item in cluster.camera.submissions if _must_commit(cluster, item, site, sites)]
    references = [item for item in cluster.camera.submissions if item.key.kind is ObjectKind.REFERENCE]
    submission = cluster.submit_object()
    if not _has_summit_majority(cluster, submission, site):
        injector.counts["outage_without_vote_logs"] += 1
    elif references and not _has_files(cluster, references[-1], sites):
        injector.counts["outage_without_reference"] += 1  # Some alerts follow in a supplementary image.
        holders = [holder for holder in cluster.list_batch_holders() if holder.site == site]
        cluster.wait_until(
            lambda: all(holder.batches.find_header(submission.key.object_id) for holder in holders),
            "the batch of an image whose reference lacks a file",
            DEADLINE_S,
        )
    else:
        injector.counts["images_across_outage"] += len(earlier)
        check_deadline(cluster, [submission, *earlier], [site])
    injector.end_faults()


def _has_files(cluster: SimulatedCluster, submission: Submission, sites: set[str]) -> bool:
    files = submission.files.values() if cluster.relays else ()
    return all(cluster.checker.find_file_sites(file) & sites for file in files)


def _has_summit_majority(cluster: SimulatedCluster, submission: Submission, site: str) -> bool:
    """Whether most summit ledgers can tell if they have voted on the image with the site other than `site`.

    A ledger can if it has recovered from that site since its start. Otherwise it must have done so with its
    log and before the image, and must never have been asked for such a vote.
    """
    absent_site = "main" if site == "base" else "base"
    ledgers = [ledger for ledger in cluster.camera.ledgers if ledger.name not in cluster.added_ledgers]
    voter_count = sum(
        (
            ledger.first_recovery_times.get(absent_site, math.inf) <= submission.start_time
            and (absent_site, submission.key.object_id) not in ledger.requested_votes
        )
        or absent_site not in ledger.machine.publisher.unrecovered_sites
        for ledger in ledgers
        if not ledger.is_destroyed
    )
    return 2 * voter_count > len(ledgers)


def _is_batch_unreachable(cluster: SimulatedCluster, submission: Submission, sites: set[str]) -> bool:
    """Whether the image was published, and faults have destroyed each copy at the ledgers of `sites`."""
    header = cluster.checker.published.get(submission.key.object_id)
    holders = cluster.checker.find_batch_holders(header) if header else set()
    return header is not None and not any(cluster.ledgers[name].site in sites for name in holders)


def _must_commit(cluster: SimulatedCluster, submission: Submission, site: str, file_sites: set[str]) -> bool:
    """An image may wait for the vote logs, for a third site if it had no partner, or for its bytes."""
    partners = set(map(get_token_partner, submission.sent_tokens))
    ledger_sites = file_sites - {"base"} if site == "main" else file_sites
    return bool(
        submission.key.kind is ObjectKind.IMAGE
        and partners
        and None not in partners
        and _has_summit_majority(cluster, submission, site)
        and _has_files(cluster, submission, file_sites)
        and not _is_batch_unreachable(cluster, submission, ledger_sites)
    )
