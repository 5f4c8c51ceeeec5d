"""Judges the liveness of the commit by P4 and by the table of waits in docs/commit.md.

It calls no production logic. After the random faults, one site stays unavailable. Every new image must then
be on time at the other processing site, and so must every earlier image.
"""

import enum
import itertools

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.deadline import DEADLINE_S, check_deadline
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess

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
    if not _has_quorum(cluster, submission, site):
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


def _has_quorum(cluster: SimulatedCluster, submission: Submission, site: str) -> bool:
    """Whether the summit and `site` can tell if the absent site has committed the image.

    A ledger can if it has been synchronized with that site since its start. With a partner, only the summit's
    ledgers need to, and each also can if its log is complete for that site and cannot hold a vote with it.
    """
    absent_site = "main" if site == "base" else "base"
    has_partner = None not in map(get_token_partner, submission.sent_tokens)

    def can_vote(ledger: LedgerProcess) -> bool:
        return absent_site not in ledger.machine.publisher.unsynchronized_sites or (
            has_partner
            and absent_site in ledger.logged_sites
            and (absent_site, submission.key.object_id) not in ledger.possible_votes
        )

    def has_majority(voting_site: str) -> bool:
        names = set(cluster.config.list_ledgers(voting_site)).difference(cluster.added_ledgers)
        ledgers = [cluster.ledgers[name] for name in names]
        return 2 * sum(not ledger.is_destroyed and can_vote(ledger) for ledger in ledgers) > len(ledgers)

    return has_majority("summit") and (has_partner or has_majority(site))


def _must_commit(cluster: SimulatedCluster, submission: Submission, site: str, file_sites: set[str]) -> bool:
    """An open image may wait for its quorum, a published one for its batch, and either for its files."""
    if submission.key.kind is not ObjectKind.IMAGE or not _has_files(cluster, submission, file_sites):
        return False
    if header := cluster.checker.published.get(submission.key.object_id):
        ledger_sites = file_sites - {"base"} if site == "main" else file_sites
        holders = [cluster.ledgers[name] for name in cluster.checker.find_batch_holders(header)]
        disks = [holder.disk for holder in holders if holder.site in ledger_sites]
        if not disks:
            return False
        if any(disk.knows_decision(header) for disk in disks):
            return True
    return bool(submission.sent_tokens) and _has_quorum(cluster, submission, site)
