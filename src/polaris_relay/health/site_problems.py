"""The problems that one ledger can see. It exports them as metrics, and `health.cluster` merges them."""

import math
from collections.abc import Iterator

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.node_problems import create_storage_problem, find_outage_problems, has_live_relay
from polaris_relay.health.problems import (
    HealthProblem,
    ProblemKind,
    create_problem,
    format_count,
    format_names,
)
from polaris_relay.model.api import NodeStatus, SiteStatus
from polaris_relay.model.batch_outcome import BatchOutcome, format_problem_counts
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.repairs import (
    count_unrepaired_losses,
    is_retracted,
    list_later_outcomes,
)
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.model.times import format_time


def find_site_problems(config: ClusterConfig, status: SiteStatus) -> Iterator[HealthProblem]:
    site = status.site
    yield from find_outage_problems(config, site, status.nodes)
    for node in status.nodes:
        yield from _find_node_problems(node, status)
    for name in (name for name, is_up in status.watchers.items() if not is_up):
        message = f"The watcher {name} has stopped or cannot reach {site}: new images there are not submitted"
        yield create_problem(ProblemKind.WATCHER_DOWN, name, message)
    for name, problems in status.watcher_problems.items():
        if problems.error:
            yield create_problem(
                ProblemKind.WATCHER_FAILING, name, f"The watcher {name} fails: {problems.error}"
            )
        if problems.delay:
            yield create_problem(
                ProblemKind.WATCHER_WAITING, name, f"The watcher {name} waits: {problems.delay}"
            )
    if status.unavailable_count:
        yield create_problem(ProblemKind.FILES_UNAVAILABLE, site, _describe_unavailable_files(config, status))
    for link in status.links:
        if not link.is_up:
            yield create_problem(ProblemKind.LINK_DOWN, link.name, f"Link {link.name} is down")
    if has_live_relay(status.nodes):
        yield from _find_contact_problems(config, status)
    yield from _find_image_problems(status)
    if not status.has_live_gateway:
        message = f"Alerts are not being delivered from {site}: it has contact with no gateway"
        yield create_problem(ProblemKind.ALERTS_NOT_DELIVERED, site, message)
    if not status.is_recovered and config.sites[site].role is not SiteRole.ARCHIVE:
        sources = " and ".join(status.unrecovered_sites) or "the other sites"
        message = (
            f"A ledger of {site} has restarted and has not yet copied the votes and batches of {sources}"
        )
        yield create_problem(ProblemKind.LEDGER_NOT_RECOVERED, site, message)
    if status.object_store_error:
        message = f"The object store of {site} is failing: {status.object_store_error}"
        yield create_problem(ProblemKind.OBJECT_STORE_FAILING, site, message)
    if status.is_full or status.space_shortage:
        cause = f": {status.space_shortage}" if status.space_shortage else ""
        yield create_problem(ProblemKind.DISK_FULL, site, f"Site {site} has no space for its backlog{cause}")
    if count := status.second_copies_lacking_space:
        message = (
            f"Site {site} is short of space, and keeps no second copy of {format_count(count, 'object')}"
        )
        yield create_problem(ProblemKind.SECOND_COPIES_MISSING, site, message)
    elif count := status.missing_second_copy_count:
        message = f"Site {site} has yet to restore the second copy of {format_count(count, 'object')}"
        action = (
            "Start any relay that is down; copying resumes by itself. "
            "Until then, one dead host at every site at once can lose files."
        )
        yield create_problem(ProblemKind.SECOND_COPIES_MISSING, site, message, action)


def find_neighbor_contacts(config: ClusterConfig, status: SiteStatus) -> dict[str, bool]:
    """Return, for each relay link of the site, whether any route reaches the site at its other end."""
    partitioned_sites = set(status.unreachable_sites) - set(status.linked_sites)
    return {
        name: partitioned_sites.isdisjoint(link.sites)
        for name, link in config.links.items()
        if link.role == "relay" and status.site in link.sites
    }


def find_batch_problems(status: SiteStatus) -> Iterator[HealthProblem]:
    """Yield the problems of the detectors in the newest batches that `status` lists, by instrument."""
    all_outcomes = {image_id: batch.outcome for image_id, batch in status.recent_batches.items()}
    image_ids: dict[str | None, list[str]] = {}
    for image_id, batch in status.recent_batches.items():
        image_ids.setdefault(batch.exposure.instrument if batch.exposure else None, []).append(image_id)
    for instrument in sorted(image_ids, key=str):
        yield from _find_instrument_problems(instrument, image_ids[instrument], all_outcomes)
    if count := status.unlisted_instrument_count:
        message = f"Detectors lack alerts in the last images of {format_count(count, 'further instrument')}"
        action = "`polaris images --problems` lists the images."
        yield create_problem(ProblemKind.DETECTORS_LOST, "further instruments", message, action)


def _find_instrument_problems(
    instrument: str | None, image_ids: list[str], all_outcomes: dict[str, BatchOutcome | None]
) -> Iterator[HealthProblem]:
    """`image_ids` is newest first."""
    suffix = f" of {instrument}" if instrument else ""
    outcomes = {
        image_id: outcome
        for image_id in image_ids
        if (outcome := all_outcomes[image_id])
        and outcome.detector_count
        and not is_supplement_id(image_id)
        and not is_retracted(image_id, all_outcomes.get)
    }
    affected = {
        image_id: losses
        for image_id, outcome in outcomes.items()
        if (losses := count_unrepaired_losses(image_id, outcome, all_outcomes.get))
    }
    if not affected:
        return
    newest_id = next(iter(outcomes))
    if all(
        item.is_failure for item in (outcomes[newest_id], *list_later_outcomes(newest_id, all_outcomes.get))
    ):
        description = format_problem_counts(outcomes[newest_id].losses)
        message = f"No detector of the newest image{suffix}, {newest_id}, was subtracted: {description}"
        subject = f"newest image{suffix}"
        yield create_problem(ProblemKind.SUBTRACTION_FAILED, subject, message, image_ids=[newest_id])
        if len(affected) == 1:
            return
    latest_id, *earlier_ids = affected
    message = (
        f"Detectors lack alerts in {len(affected)} of the last {format_count(len(outcomes), 'image')}"
        f"{suffix}, most recently {latest_id}: {format_problem_counts(affected[latest_id])}"
    )
    message += f". Earlier: {format_names(earlier_ids)}" if earlier_ids else ""
    subject = f"recent images{suffix}"
    yield create_problem(ProblemKind.DETECTORS_LOST, subject, message, image_ids=list(affected)[:6])


def _describe_unavailable_files(config: ClusterConfig, status: SiteStatus) -> str:
    relays = ", ".join(node.name for node in status.nodes if node.role is NodeRole.RELAY and not node.is_up)
    message = (
        f"{status.site} lacks files of {format_count(status.unavailable_count, 'image')}, "
        f"which are on {relays or 'a relay that has not reported yet'}"
    )
    if not has_live_relay(status.nodes):
        return f"{message}. No relay is left to fetch them again"
    parts = [f"{status.at_risk_count:,} at risk, with fewer than two other copies"]
    if fetched_count := status.unavailable_count - status.postponed_count:
        parts.append(f"{fetched_count:,} being fetched again now")
    if status.postponed_count:
        parts.append(
            f"{status.postponed_count:,} held by three other sites, and fetched again if the relay is absent "
            f"for {config.settings.relay_replacement_timeout_s:g} s"
        )
    return f"{message}: {'; '.join(parts)}"


def _find_node_problems(node: NodeStatus, status: SiteStatus) -> Iterator[HealthProblem]:
    if not node.is_up:
        return
    if history := node.disk_history:
        if history.mount_error:
            message = f"The disk of {node.name} is not mounted: {history.mount_error}"
            yield create_problem(ProblemKind.DISK_NOT_MOUNTED, node.name, message)
        if (status.oldest_needed_time or math.inf) < (start_time := history.empty_start_time or 0):
            message = (
                f"{node.name} started on an empty data directory at {format_time(start_time)}, and is being "
                f"refilled: {status.site} lacks {format_count(status.backlog_count, 'object')}"
            )
            yield create_problem(ProblemKind.DISK_REFILLING, node.name, message)
    if node.pipeline_errors:
        pipeline_ids, causes = ", ".join(node.pipeline_errors), dict.fromkeys(node.pipeline_errors.values())
        message = f"{node.name} cannot run {pipeline_ids}: {'; '.join(causes)}"
        yield create_problem(ProblemKind.PIPELINE_BROKEN, node.name, message)
    if node.counters.get("conflicting_batches"):
        message = f"{node.name} has refused a peer's batch, because it holds another one for the same image"
        yield create_problem(ProblemKind.BATCHES_DIFFER, node.name, message)
    if node.storage_error:
        yield create_storage_problem(node.name, node.storage_error)


def _find_contact_problems(config: ClusterConfig, status: SiteStatus) -> Iterator[HealthProblem]:
    """A silent site at the end of a live link has working relays, so only its ledgers are down."""
    for site in status.unreachable_sites:
        if site in status.linked_sites:
            ledgers = [NodeStatus(name, NodeRole.LEDGER, is_up=False) for name in config.list_ledgers(site)]
            yield from find_outage_problems(config, site, ledgers)
    if sites := ", ".join(site for site in status.unreachable_sites if site not in status.linked_sites):
        yield create_problem(
            ProblemKind.SITE_PARTITIONED, sites, f"{status.site} has no contact with {sites}"
        )


def find_commit_waits(status: SiteStatus) -> Iterator[HealthProblem]:
    for reason in dict.fromkeys(status.commit_waits.values()):
        image_ids = [image_id for image_id, other in status.commit_waits.items() if other == reason]
        message = f"No batch for {', '.join(image_ids)}: {reason}"
        yield create_problem(ProblemKind.PUBLICATION_STALLED, reason.partition(";")[0], message)


def _find_image_problems(status: SiteStatus) -> Iterator[HealthProblem]:
    for subject, names in status.lost_files.items():
        message = f"No site has an intact copy of {format_names(names)} of {subject}"
        yield create_problem(ProblemKind.FILES_LOST, subject, message)
    if status.overdue_count:
        message = f"No batch for {format_count(status.overdue_count, 'image')} past the deadline"
        yield _name_images(
            ProblemKind.PUBLICATION_STALLED, message, status.overdue_image_ids, status.overdue_count
        )
    yield from find_commit_waits(status)
    if status.withheld_count:
        examples = "; ".join(
            f"{image_id} ({', '.join(f'{count} {reason}' for reason, count in counts.items())})"
            for image_id, counts in status.withheld_reasons.items()
        )
        message = (
            f"Files of {format_count(status.withheld_count, 'image')} are archived without alerts: {examples}"
        )
        yield create_problem(ProblemKind.FILES_WITHHELD, "images", message)
    if status.partial_count:
        message = f"Declared files are missing from {format_count(status.partial_count, 'partial image')}"
        yield _name_images(
            ProblemKind.IMAGES_PARTIAL, message, status.partial_image_ids, status.partial_count
        )


def _name_images(kind: ProblemKind, message: str, image_ids: list[str], total_count: int) -> HealthProblem:
    """A ledger of release 0.6.0 reports no `image_ids`."""
    message += f": {format_names(image_ids, total_count=total_count)}" if image_ids else ""
    return create_problem(kind, "images", message, image_ids=image_ids)
