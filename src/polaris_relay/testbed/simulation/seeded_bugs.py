"""Deliberate defects, patched into the production classes to show that the simulator's checks can fail."""

import contextlib
import enum
import random
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from msgspec.structs import replace

from polaris_relay.ledger import eviction
from polaris_relay.ledger.receipts import ReceiptCalculator
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.custody_messages import Chunk, FileCustody
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import Envelope
from polaris_relay.model.publication_messages import (
    Ballot,
    Prepare,
    RecoveryReply,
    RecoveryRequest,
    Register,
    VoteRequest,
)
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber
from polaris_relay.publication import proposer as proposer_module
from polaris_relay.publication import voter as voter_module
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.coordinator import Coordinator
from polaris_relay.publication.proposer import Phase, Proposer
from polaris_relay.publication.publisher import Publisher
from polaris_relay.publication.recovery import Recovery
from polaris_relay.publication.release import ManifestReleaser
from polaris_relay.publication.voter import Voter
from polaris_relay.storage.catalog import Catalog
from polaris_relay.testbed.simulation import commit_core, replica_bugs
from polaris_relay.testbed.simulation.loss_budget import LossBudget
from polaris_relay.testbed.simulation.relay_process import RelayProcess
from polaris_relay.testbed.simulation.replica_bugs import Original


class SeededBug(enum.StrEnum):
    SIGNAL_BEFORE_SYNC = "signal-before-sync"
    PUBLISH_BEFORE_COMMIT = "publish-before-commit"
    EVICT_WITH_ONE_COPY = "evict-with-one-copy"
    STORE_RECEIPTS = "store-receipts"
    VOTE_BEFORE_RECOVERY = "vote-before-recovery"
    STAMP_WITHOUT_TOKEN = "stamp-without-token"
    STAMP_AFTER_RECOVERY = "stamp-after-recovery"
    FIXED_FIRST_BALLOT = "fixed-first-ballot"
    OWN_PROMISE_LAST = "own-promise-last"
    INCARNATION_COUNTER = "incarnation-counter"
    FENCE_BY_INCARNATION = "fence-by-incarnation"
    ANSWER_ONLY_RECOVERED = "answer-only-recovered"
    MERGE_WITHOUT_BYTES = "merge-without-bytes"
    CONTINUE_SEQUENCE = "continue-sequence"
    LOCAL_SEQUENCE = "local-sequence"
    COORDINATOR_VOTES_LAST = "coordinator-votes-last"
    SIBLING_REPLIES_DIRECTLY = "sibling-replies-directly"
    SITES_IN_PARALLEL = "sites-in-parallel"
    SKIP_SILENT_SIBLING = "skip-silent-sibling"
    ASK_SITES_EARLY = "ask-sites-early"
    ANY_MAJORITY_ANSWERS = "any-majority-answers"
    SIMULTANEOUS_BUDGET = "simultaneous-budget"
    EXTEND_ALONE = "extend-alone"
    EXTEND_WITH_ONE_RELAY = "extend-with-one-relay"
    DELETE_FOR_SIBLING = "delete-for-sibling"
    EXEMPT_RESUBMISSION = "exempt-resubmission"


def _signal_before_sync(
    original: Original, relay: RelayProcess, peer: str, chunk: Chunk, is_valid: bool, sent_time: float
) -> None:
    custody = FileCustody(chunk.file, chunk.blocks)
    relay.machine.handle_chunk_stored(peer, chunk, custody, sent_time, relay._scheduler.now)
    original(relay, peer, chunk, is_valid, sent_time)


def _store_receipts(original: Original, calculator: ReceiptCalculator, claims: object) -> None:
    previous = calculator.complete
    original(calculator, claims)
    calculator.complete |= previous


def _publish_before_commit(original: Original, publisher: Publisher, image: Any) -> Any:
    value = original(publisher, image)
    publisher._replicator.add_batch(value, None, image.readout_monotonic)
    return value


def _stamp_without_token(
    original: Original, publisher: Publisher, manifest: Manifest, incarnation_token: bytes | None
) -> None:
    """Every simulated submission has a current readout time, so trusting that time means stamping always."""
    original(publisher, manifest, publisher.create_incarnation_token())


def _stamp_after_recovery(
    original: Original, publisher: Publisher, manifest: Manifest, incarnation_token: bytes | None
) -> None:
    original(
        publisher,
        manifest,
        publisher.create_incarnation_token() if publisher.is_recovered else incarnation_token,
    )


def _use_fixed_first_ballot(original: Original, proposer: Proposer, register: Register) -> Any:
    is_first = proposer._replicas.site == "main" and proposer._preemption_count == 0
    return Ballot(1, "main", b"") if is_first else original(proposer, register)


def _skip_own_promise(
    original: Original, proposer: Proposer, attempt: Any, request: VoteRequest, now: float
) -> None:
    if isinstance(request, Prepare):
        attempt.enter_phase(Phase.REMOTE_PREPARE)
    else:
        original(proposer, attempt, request, now)


def _count_incarnations(original: Original, catalog: Catalog, rng: random.Random) -> bytes:
    incarnation = (int.from_bytes(catalog.list_state("starts").get("starts", b"")) + 1).to_bytes(16)
    catalog.put_state("starts", incarnation)
    return incarnation


def _fence_by_incarnation(original: Original, voter: Voter, envelope: Envelope, now: float) -> Any:
    incarnations, message = vars(voter).setdefault("last_incarnations", {}), envelope.message
    if isinstance(message, RecoveryRequest):
        incarnations[envelope.source] = message.incarnation
    if isinstance(message, Prepare) and incarnations.get(envelope.source) not in (
        None,
        message.ballot.incarnation,
    ):
        return None
    return original(voter, envelope, now)


def _answer_only_recovered(original: Original, recovery: Recovery, *arguments: object) -> None:
    """A voter without registers still answers, or a new cluster could not start."""
    if recovery._acceptor.is_recovered or not recovery._acceptor.list_registers():
        original(recovery, *arguments)


def _merge_without_bytes(
    original: Original, recovery: Recovery, source: str, reply: RecoveryReply, now: float
) -> None:
    registers = [replace(register, accepted=None) for register in reply.registers]
    original(recovery, source, RecoveryReply(reply.incarnation, registers, EMPTY_SEQUENCES), now)


def _continue_sequence(original: Original, allocator: SequenceAllocator, *, needs_batch: bool) -> object:
    if newest := next(reversed(allocator._state.manifests.images), None):
        allocator._next_numbers[True] = SequenceNumber(newest.epoch, newest.counter + 1)
    return original(allocator, needs_batch=needs_batch)


def _use_local_sequence(original: Original, publisher: Publisher, *arguments: object) -> None:
    original(publisher, *arguments)
    add_batch = publisher._replicator.add_batch

    def add_renumbered_batch(batch: CommittedBatch, *times: Any) -> None:
        image = publisher._images.get(batch.manifest.object_id)
        add_batch(replace(batch, manifest=image.manifest) if image else batch, *times)

    vars(publisher._replicator)["add_batch"] = add_renumbered_batch


_WRAPPERS: tuple[tuple[SeededBug, object, str, Callable[..., object]], ...] = (
    (SeededBug.SIGNAL_BEFORE_SYNC, RelayProcess, "receive_chunk", _signal_before_sync),
    (SeededBug.STORE_RECEIPTS, ReceiptCalculator, "update_claims", _store_receipts),
    (SeededBug.PUBLISH_BEFORE_COMMIT, Publisher, "_create_value", _publish_before_commit),
    (SeededBug.VOTE_BEFORE_RECOVERY, Acceptor, "may_vote", lambda *arguments: True),
    (SeededBug.STAMP_WITHOUT_TOKEN, Publisher, "register_token", _stamp_without_token),
    (SeededBug.STAMP_AFTER_RECOVERY, Publisher, "register_token", _stamp_after_recovery),
    (SeededBug.FIXED_FIRST_BALLOT, Proposer, "_create_ballot", _use_fixed_first_ballot),
    (SeededBug.OWN_PROMISE_LAST, Proposer, "_ask_own_site", _skip_own_promise),
    (SeededBug.INCARNATION_COUNTER, commit_core, "create_incarnation", _count_incarnations),
    (SeededBug.FENCE_BY_INCARNATION, Voter, "handle_message", _fence_by_incarnation),
    (SeededBug.ANSWER_ONLY_RECOVERED, Recovery, "handle_request", _answer_only_recovered),
    (SeededBug.MERGE_WITHOUT_BYTES, Recovery, "handle_reply", _merge_without_bytes),
    (SeededBug.CONTINUE_SEQUENCE, SequenceAllocator, "create_sequence", _continue_sequence),
    (SeededBug.LOCAL_SEQUENCE, Publisher, "__init__", _use_local_sequence),
    (SeededBug.COORDINATOR_VOTES_LAST, Coordinator, "start_vote", replica_bugs.ask_siblings_first),
    (SeededBug.COORDINATOR_VOTES_LAST, Coordinator, "handle_sibling_reply", replica_bugs.vote_after_sibling),
    (
        SeededBug.SIBLING_REPLIES_DIRECTLY,
        Coordinator,
        "handle_sibling_request",
        replica_bugs.reply_to_proposer,
    ),
    (SeededBug.SITES_IN_PARALLEL, Proposer, "_ask_own_site", replica_bugs.ask_both_sites),
    (SeededBug.SITES_IN_PARALLEL, Proposer, "handle_vote", replica_bugs.count_sites_in_any_order),
    (SeededBug.SKIP_SILENT_SIBLING, Recovery, "_has_sibling_answers", replica_bugs.skip_silent_sibling),
    (SeededBug.ASK_SITES_EARLY, Recovery, "_list_needed_peers", replica_bugs.ask_other_sites_early),
    (SeededBug.ANY_MAJORITY_ANSWERS, Recovery, "_has_site_answers", replica_bugs.accept_any_majority),
    (SeededBug.SIMULTANEOUS_BUDGET, LossBudget, "permits_loss", replica_bugs.count_simultaneous_losses),
    (SeededBug.EXTEND_ALONE, ManifestReleaser, "_advance_release", replica_bugs.extend_without_witness),
    (SeededBug.EXTEND_WITH_ONE_RELAY, ManifestReleaser, "_may_extend", replica_bugs.extend_with_one_relay),
    (SeededBug.DELETE_FOR_SIBLING, Voter, "_resolve_decisions", replica_bugs.delete_for_advertised_batch),
    (
        SeededBug.EXEMPT_RESUBMISSION,
        proposer_module,
        "requires_summit_vote",
        replica_bugs.exempt_resubmission,
    ),
    (SeededBug.EXEMPT_RESUBMISSION, voter_module, "requires_summit_vote", replica_bugs.exempt_resubmission),
)


def _wrap_function(original: Original, wrapper: Callable[..., object]) -> Callable[..., object]:
    return lambda *arguments, **keywords: wrapper(original, *arguments, **keywords)


@contextlib.contextmanager
def inject_bug(bug: SeededBug | None) -> Iterator[None]:
    """Return a context in which this process runs with `bug`."""
    with contextlib.ExitStack() as stack:
        if bug is SeededBug.EVICT_WITH_ONE_COPY:
            stack.enter_context(mock.patch.object(eviction, "REQUIRED_COPY_COUNT", 1))
        for wrapped_bug, owner, name, wrapper in _WRAPPERS:
            if wrapped_bug is bug:
                stack.enter_context(
                    mock.patch.object(owner, name, _wrap_function(getattr(owner, name), wrapper))
                )
        yield
