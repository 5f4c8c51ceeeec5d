"""Judges the liveness of the commit by P4 and by the table of waits in docs/commit.md.

After the random faults, one site stays unavailable. Every new image must then be on time at the other
processing site, and so must every earlier image. A wait is excused only if the faults explain it, which
ContactMonitor decides. A ledger's own state can cancel an excuse, and never grants one.
"""

import enum
import itertools

from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.supplements import format_supplement_id
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.deadline import DEADLINE_S, check_deadline
from polaris_relay.testbed.simulation.faults import FaultInjector
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess

SETTLING_TIME_S = 10.0
"""Longer than any failure detection, and than a catch-up that nothing blocks."""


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
    if is_attested := rng.random() < 0.5:
        injector.attest_intact_disks()
    sites = _REACHABLE_SITES[outage]
    _check_images(cluster, injector, site, sites)
    if not is_attested:
        image_count = len(_list_required_images(cluster, site, sites))
        injector.attest_intact_disks()
        if len(_list_required_images(cluster, site, sites)) > image_count:
            injector.counts["attestation_after_wait"] += 1
            _check_images(cluster, injector, site, sites)
    injector.end_faults()


def _list_required_images(cluster: SimulatedCluster, site: str, sites: set[str]) -> list[Submission]:
    return [item for item in cluster.camera.submissions if _must_commit(cluster, item, site, sites)]


def _check_images(cluster: SimulatedCluster, injector: FaultInjector, site: str, sites: set[str]) -> None:
    """Submit an image, and require at `site` its batch and each earlier one that has no excuse."""
    first_batches = _list_required_images(cluster, site, sites)
    earlier = [item for item in first_batches if _must_supplement(cluster, item, site, sites)]
    references = [item for item in cluster.camera.submissions if item.key.kind is ObjectKind.REFERENCE]
    submission = cluster.submit_object()
    if not _has_quorum(cluster, site, submission=None):
        injector.counts["outage_without_vote_logs"] += 1
    elif references and not _has_files(cluster, references[-1], sites):
        injector.counts["outage_without_reference"] += 1  # Some alerts follow in a supplementary image.
        _wait_for_batches(cluster, [submission], site, DEADLINE_S)
    else:
        injector.counts["images_across_outage"] += len(earlier)
        deadline = cluster.scheduler.now + DEADLINE_S
        check_deadline(cluster, [submission, *earlier], [site])
        _wait_for_batches(cluster, first_batches, site, deadline - cluster.scheduler.now)


def _wait_for_batches(
    cluster: SimulatedCluster, images: list[Submission], site: str, timeout_s: float
) -> None:
    """Wait for the first batch of each of `images`, whose supplementary images may be excused."""
    stores = [holder.batches for holder in cluster.list_batch_holders() if holder.site == site]
    image_ids = [item.key.object_id for item in images]
    cluster.wait_until(
        lambda: all(store.find_header(image_id) for store in stores for image_id in image_ids),
        f"the batches of {image_ids} at {site}",
        timeout_s,
    )


def _has_files(cluster: SimulatedCluster, submission: Submission, sites: set[str]) -> bool:
    files = submission.files.values() if cluster.relays else ()
    return all(cluster.checker.find_file_sites(file) & sites for file in files)


def _has_quorum(cluster: SimulatedCluster, site: str, submission: Submission | None) -> bool:
    """Whether most summit ledgers can tell if the absent site has committed the image of `submission`.

    A ledger can if it has had contact with that site since its start. If its log is complete for that site,
    it also can after an attestation, or if every token names it or should. None is a new image.
    """
    absent_site = "main" if site == "base" else "base"

    def must_vote(ledger: LedgerProcess) -> bool:
        publisher = ledger.machine.publisher
        if absent_site in ledger.contacted_sites or absent_site not in publisher.unsynchronized_sites:
            return True
        incarnation = publisher.replicas.incarnation
        is_named = submission is None or all(
            incarnation in (token or b"") or incarnation in submission.expected_incarnations.get(token, ())
            for token in submission.sent_tokens
        )
        return absent_site in ledger.logged_sites and (is_named or ledger.is_attested)

    ledgers = [ledger for ledger in cluster.camera.ledgers if ledger.name not in cluster.added_ledgers]
    return 2 * sum(must_vote(ledger) for ledger in ledgers if not ledger.is_destroyed) > len(ledgers)


def _list_supplement_ids(cluster: SimulatedCluster, submission: Submission) -> list[str]:
    """Return the IDs of the supplementary images that have a batch, and of the next if it is owed."""
    checker, image_id = cluster.checker, submission.key.object_id
    image_ids = (format_supplement_id(image_id, number) for number in itertools.count(1))
    published_ids = list(itertools.takewhile(checker.published.__contains__, image_ids))
    is_owed = image_id in checker.published and any(
        map(checker.is_awaiting_alerts, submission.files.values())
    )
    return published_ids + [format_supplement_id(image_id, len(published_ids) + 1)] * is_owed


def _must_commit(cluster: SimulatedCluster, submission: Submission, site: str, file_sites: set[str]) -> bool:
    if submission.key.kind is not ObjectKind.IMAGE or not _has_files(cluster, submission, file_sites):
        return False
    return _must_obtain_batch(cluster, submission, submission.key.object_id, site, file_sites)


def _must_supplement(
    cluster: SimulatedCluster, submission: Submission, site: str, file_sites: set[str]
) -> bool:
    batch_ids = _list_supplement_ids(cluster, submission)
    return all(_must_obtain_batch(cluster, submission, item, site, file_sites) for item in batch_ids)


def _must_obtain_batch(
    cluster: SimulatedCluster, submission: Submission, batch_id: str, site: str, file_sites: set[str]
) -> bool:
    """An open ID may wait for its quorum, and a published one for its batch."""
    if header := cluster.checker.published.get(batch_id):
        ledger_sites = file_sites - {"base"} if site == "main" else file_sites
        holders = [cluster.ledgers[name] for name in cluster.checker.find_batch_holders(header)]
        disks = [holder.disk for holder in holders if holder.site in ledger_sites]
        if not disks:
            return False
        if any(disk.knows_decision(header) for disk in disks):
            return True
    return bool(submission.sent_tokens) and _has_quorum(cluster, site, submission)
