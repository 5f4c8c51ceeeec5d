"""Simplifications of the rules for replicated ledgers, as wrappers of the production methods.

Each wrapper receives the method that it replaces, then that method's arguments. `seeded_bugs` installs them.
"""

from collections.abc import Callable, Collection
from typing import Any

from polaris_relay.model.manifest import Stamp
from polaris_relay.model.publication_messages import (
    Accept,
    AcceptReply,
    SiblingVoteReply,
    SiblingVoteRequest,
    Vote,
    VoteRequest,
)
from polaris_relay.publication.coordinator import Coordinator
from polaris_relay.publication.proposer import Phase, Proposer
from polaris_relay.publication.recovery import Recovery
from polaris_relay.publication.release import ManifestReleaser
from polaris_relay.publication.stamps import TokenFlag, has_flag
from polaris_relay.publication.voter import Voter
from polaris_relay.testbed.simulation.loss_budget import LossBudget

Original = Callable[..., Any]


def ask_siblings_first(
    original: Original, coordinator: Coordinator, request: VoteRequest, proposer: str
) -> Any:
    if not isinstance(request, Accept) or not request.value or not coordinator._replicas.siblings:
        return original(coordinator, request, proposer)
    vars(coordinator)["deferred_request"] = request
    for sibling in coordinator._replicas.siblings:
        coordinator._ask_sibling(sibling, request, proposer)
    return None


def vote_after_sibling(
    original: Original, coordinator: Coordinator, source: str, reply: SiblingVoteReply
) -> Any:
    if isinstance(reply.vote, AcceptReply) and (request := vars(coordinator).pop("deferred_request", None)):
        coordinator._acceptor.cast_vote(request)
    return original(coordinator, source, reply)


def reply_to_proposer(
    original: Original, coordinator: Coordinator, source: str, message: SiblingVoteRequest
) -> None:
    if message.proposer == source or not isinstance(message.request, Accept):
        original(coordinator, source, message)
    elif vote := coordinator._acceptor.cast_vote(message.request):
        coordinator._outbox.send(message.proposer, vote)


def ask_both_sites(
    original: Original, proposer: Proposer, attempt: Any, request: VoteRequest, now: float
) -> None:
    original(proposer, attempt, request, now)
    if isinstance(request, Accept) and request.value:
        proposer._outbox.send(attempt.coordinator, request)


def count_sites_in_any_order(
    original: Original, proposer: Proposer, source: str, vote: Vote, now: float
) -> Any:
    attempt, is_own_site = proposer._attempt, source == proposer._replicas.node_name
    if attempt and attempt.phase is Phase.OWN_ACCEPT and isinstance(vote, AcceptReply) and not is_own_site:
        vars(proposer)["early_vote"] = source, vote
    header = original(proposer, source, vote, now)
    if attempt and attempt.phase is Phase.REMOTE_ACCEPT and "early_vote" in vars(proposer):
        return original(proposer, *vars(proposer).pop("early_vote"), now)
    return header


def skip_silent_sibling(original: Original, recovery: Recovery) -> bool:
    return original(recovery) or any(sibling in recovery._answers for sibling in recovery._replicas.siblings)


def ask_other_sites_early(original: Original, recovery: Recovery) -> list[str]:
    others = (ledger for ledgers in recovery._other_sites for ledger in ledgers)
    return [*original(recovery), *(ledger for ledger in others if ledger not in recovery._answers)]


def accept_any_majority(original: Original, recovery: Recovery, ledgers: list[str]) -> bool:
    return 2 * sum(ledger in recovery._answers for ledger in ledgers) > len(ledgers)


def count_simultaneous_losses(original: Original, budget: LossBudget, ledgers: Collection[str]) -> bool:
    return budget._is_survivable(budget.unrecovered_ledgers.union(ledgers))


def extend_without_witness(original: Original, releaser: ManifestReleaser, release: Any, now: float) -> bool:
    extension = {incarnation.hex(): incarnation for incarnation in release.extension.values()}
    releaser._finish_release(release.manifest.object_id, extension if release.is_first_mark else None)
    return True


def extend_with_one_relay(
    original: Original, releaser: ManifestReleaser, release: Any, stamp: Stamp, first_marks: dict[str, bool]
) -> bool:
    return original(releaser, release, stamp, first_marks) or any(first_marks.values())


def delete_for_advertised_batch(original: Original, voter: Voter, now: float) -> None:
    for register in voter.acceptor.list_registers():
        if register.accepted and register.accepted.header.sequence in voter._replicator.known_sequences:
            voter.acceptor._store.delete_register(register.image_id)
    original(voter, now)


def exempt_resubmission(original: Original, stamp: Stamp) -> bool:
    return has_flag(stamp, TokenFlag.OUTAGE)
