"""The problems that one ledger can see. It exports them as metrics, and `health.cluster` merges them."""

from collections.abc import Iterator

from polaris_relay.health.problems import HealthProblem, ProblemKind, create_problem, format_count
from polaris_relay.model.api import NodeStatus, SiteStatus
from polaris_relay.model.batch_outcome import add_problem_counts, format_problem_counts
from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id

_MAX_NAMED_FILES = 5


def find_site_problems(config: ClusterConfig, status: SiteStatus) -> Iterator[HealthProblem]:
    site = status.site
    for node in status.nodes:
        yield from _find_node_problems(node)
    for link in status.links:
        if not link.is_up:
            yield create_problem(ProblemKind.LINK_DOWN, link.name, f"Link {link.name} is down")
    yield from _find_contact_problems(config, status)
    yield from _find_image_problems(config, status)
    if not status.has_live_gateway:
        message = f"Alerts are not being delivered from {site}: it hears from no gateway"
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
    if status.is_full:
        yield create_problem(ProblemKind.DISK_FULL, site, f"Site {site} has no space for its backlog")
    if count := status.second_copies_lacking_space:
        message = (
            f"Site {site} is short of space, and keeps no second copy of {format_count(count, 'object')}"
        )
        yield create_problem(ProblemKind.SECOND_COPIES_MISSING, site, message)


def find_batch_problems(status: SiteStatus) -> Iterator[HealthProblem]:
    """Yield the problems of the detectors in the newest batches that `status` lists."""
    outcomes = {
        image_id: batch.outcome
        for image_id, batch in status.recent_batches.items()
        if batch.outcome and batch.outcome.detector_count and not is_supplement_id(image_id)
    }
    affected = {
        image_id: outcome
        for image_id, outcome in outcomes.items()
        if sum(loss.count for loss in outcome.losses) > _count_recovered_detectors(status, image_id)
    }
    if not affected:
        return
    newest_id = next(iter(outcomes))
    if outcomes[newest_id].is_failure and not _count_recovered_detectors(status, newest_id):
        losses = format_problem_counts(outcomes[newest_id].losses)
        message = f"No detector of the newest image, {newest_id}, was subtracted: {losses}"
        yield create_problem(ProblemKind.SUBTRACTION_FAILED, "newest image", message)
        if len(affected) == 1:
            return
    totals = add_problem_counts(loss for outcome in affected.values() for loss in outcome.losses)
    message = (
        f"Detectors lack alerts in {len(affected)} of the last {format_count(len(outcomes), 'image')}, "
        f"most recently {next(iter(affected))}: {format_problem_counts(totals)}"
    )
    yield create_problem(ProblemKind.DETECTORS_LOST, "recent images", message)


def create_node_problem(name: str) -> HealthProblem:
    return create_problem(ProblemKind.NODE_DOWN, name, f"Node {name} is down")


def _count_recovered_detectors(status: SiteStatus, image_id: str) -> int:
    """A supplementary image has its parent's readout time, so the two are listed together."""
    supplement_ids = (
        format_supplement_id(image_id, number + 1) for number in range(len(status.recent_batches))
    )
    batches = filter(None, map(status.recent_batches.get, supplement_ids))
    return sum(batch.outcome.subtracted_count for batch in batches if batch.outcome)


def _find_node_problems(node: NodeStatus) -> Iterator[HealthProblem]:
    if not node.is_up:
        yield create_node_problem(node.name)
        return
    if node.pipeline_errors:
        pipeline_ids, causes = ", ".join(node.pipeline_errors), dict.fromkeys(node.pipeline_errors.values())
        message = f"{node.name} cannot run {pipeline_ids}: {'; '.join(causes)}"
        yield create_problem(ProblemKind.PIPELINE_BROKEN, node.name, message)
    if node.storage_error:
        message = f"The storage of {node.name} is failing: {node.storage_error}"
        yield create_problem(ProblemKind.STORAGE_FAILING, node.name, message)


def _find_contact_problems(config: ClusterConfig, status: SiteStatus) -> Iterator[HealthProblem]:
    """A silent site at the end of a live link has working relays, so only its ledgers are down."""
    for site in status.unreachable_sites:
        if site in status.linked_sites:
            yield from map(create_node_problem, config.list_nodes(site, NodeRole.LEDGER))
    if sites := ", ".join(site for site in status.unreachable_sites if site not in status.linked_sites):
        yield create_problem(
            ProblemKind.SITE_PARTITIONED, sites, f"{status.site} has no contact with {sites}"
        )


def _find_image_problems(config: ClusterConfig, status: SiteStatus) -> Iterator[HealthProblem]:
    for subject, names in status.lost_files.items():
        remainder = f" and {len(names) - _MAX_NAMED_FILES:,} more" if len(names) > _MAX_NAMED_FILES else ""
        message = (
            f"No site has an intact copy of {', '.join(names[:_MAX_NAMED_FILES])}{remainder} of {subject}"
        )
        yield create_problem(ProblemKind.FILES_LOST, subject, message)
    if status.overdue_count:
        count, deadline_s = format_count(status.overdue_count, "image"), config.cluster.deadline_s
        message = f"No batch for {count} past the {deadline_s:g} s deadline"
        yield create_problem(ProblemKind.PUBLICATION_STALLED, "images", message)
    for reason in dict.fromkeys(status.commit_waits.values()):
        image_ids = [image_id for image_id, other in status.commit_waits.items() if other == reason]
        message = f"No batch for {', '.join(image_ids)}: {reason}"
        yield create_problem(ProblemKind.PUBLICATION_STALLED, reason.partition(";")[0], message)
    if status.partial_count:
        message = f"Declared files are missing from {format_count(status.partial_count, 'partial image')}"
        yield create_problem(ProblemKind.IMAGES_PARTIAL, "images", message)
