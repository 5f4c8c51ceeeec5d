"""Deliberate defects, patched into the production classes to show that the simulator's checks can fail."""

import contextlib
import enum
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from msgspec.structs import replace

from polaris_relay.ledger import eviction
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.receipts import ReceiptCalculator
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.partner import Partner
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import Chunk, FileCustody
from polaris_relay.protocol.publication_messages import VoteRequest
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.membership import Membership
from polaris_relay.publication.poll import Poll
from polaris_relay.publication.proposer import Proposer
from polaris_relay.publication.publisher import Publisher
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.vote_log import VoteLog
from polaris_relay.publication.voter import Voter
from polaris_relay.testbed.simulation import commit_bugs, commit_core
from polaris_relay.testbed.simulation.camera import SimulatedCamera
from polaris_relay.testbed.simulation.commit_bugs import Original
from polaris_relay.testbed.simulation.ledger_stores import MemoryDigestLog
from polaris_relay.testbed.simulation.loss_budget import LossBudget
from polaris_relay.testbed.simulation.relay_process import RelayProcess


class SeededBug(enum.StrEnum):
    SIGNAL_BEFORE_SYNC = "signal-before-sync"
    PUBLISH_BEFORE_COMMIT = "publish-before-commit"
    EVICT_WITH_ONE_COPY = "evict-with-one-copy"
    STORE_RECEIPTS = "store-receipts"
    CONTINUE_SEQUENCE = "continue-sequence"
    LOCAL_SEQUENCE = "local-sequence"
    NO_FRESHNESS = "no-freshness"
    MISSING_TOKEN_IS_FRESH = "missing-token-is-fresh"
    FRESHNESS_ONLY_FOR_MAIN = "freshness-only-for-main"
    ONE_NAMED_SIBLING_SUFFICES = "one-named-sibling-suffices"
    NEW_TOKEN_ON_RETRY = "new-token-on-retry"
    TOKEN_OF_ANY_PARENT = "token-of-any-parent"
    TOKEN_NAMES_ONLY_ISSUER = "token-names-only-issuer"
    HEARTBEATS_CHOOSE_PARTNER = "heartbeats-choose-partner"
    REGISTER_PER_PARTNER = "register-per-partner"
    DELETE_WITHOUT_BATCH = "delete-without-batch"
    FIXED_FIRST_BALLOT = "fixed-first-ballot"
    INCARNATION_COUNTER = "incarnation-counter"
    UNCONFIRMED_PREPARE = "unconfirmed-prepare"
    UNCONFIRMED_ACCEPT = "unconfirmed-accept"
    UNCONFIRMED_CATCH_UP = "unconfirmed-catch-up"
    ANY_INCARNATION_CONFIRMS = "any-incarnation-confirms"
    MAJORITY_OF_ALL_LEDGERS = "majority-of-all-ledgers"
    MERGE_WITHOUT_BYTES = "merge-without-bytes"
    MERGE_ONE_PARTNER = "merge-one-partner"
    LOSS_ENDS_BEFORE_BATCHES = "loss-ends-before-batches"
    WAIT_FOR_JOINING_SIBLING = "wait-for-joining-sibling"
    JOIN_WITHOUT_SIBLINGS = "join-without-siblings"
    JOIN_WITHOUT_DECISIONS = "join-without-decisions"
    JOIN_BOTH_SITES_AT_ONCE = "join-both-sites-at-once"
    IGNORE_GENERATIONS = "ignore-generations"
    ANSWER_ONLY_AFTER_CATCH_UP = "answer-only-after-catch-up"
    OVERLAPPING_LOSSES = "overlapping-losses"
    NO_VOTE_LOG = "no-vote-log"
    TRUST_ABSENT_LOG = "trust-absent-log"
    GUARD_READS_CURRENT_LOG = "guard-reads-current-log"
    REBUILD_ONLY_NEW_LOG = "rebuild-only-new-log"
    REBUILD_WITHOUT_ENTRIES = "rebuild-without-entries"
    SYNCHRONIZE_WITHOUT_DECISIONS = "synchronize-without-decisions"


_TOKEN_EXCEPTIONS: dict[SeededBug, Callable[[Voter, VoteRequest], object]] = {
    SeededBug.NO_FRESHNESS: lambda voter, request: True,
    SeededBug.MISSING_TOKEN_IS_FRESH: lambda voter, request: not request.incarnations,
    SeededBug.FRESHNESS_ONLY_FOR_MAIN: lambda voter, request: request.partner is Partner.STANDBY,
    SeededBug.ONE_NAMED_SIBLING_SUFFICES: commit_bugs.names_any_sibling,
}
"""When each of these bugs takes an image for fresh although its token does not name the ledger."""


def _signal_before_sync(
    original: Original, relay: RelayProcess, peer: str, chunk: Chunk, is_valid: bool, sent_time: float
) -> None:
    custody = FileCustody(chunk.file, chunk.blocks)
    relay.machine.handle_chunk_stored(peer, chunk, custody, sent_time, relay._scheduler.now)
    original(relay, peer, chunk, is_valid, sent_time)


def _store_receipts(original: Original, calculator: ReceiptCalculator, claims: object) -> object:
    previous = calculator.complete
    changes = original(calculator, claims)
    calculator.complete |= previous
    return changes


def _publish_before_commit(original: Original, publisher: Publisher, image: Any) -> Any:
    value = original(publisher, image)
    publisher._replicator.add_batch(value, None, image.readout_monotonic)
    return value


def _continue_sequence(
    original: Original, allocator: SequenceAllocator, *arguments: object, **options: object
) -> object:
    if newest := next(reversed(allocator._manifests.images), None):
        allocator._next_numbers[True, None, None] = SequenceNumber(newest.epoch, newest.counter + 1)
    return original(allocator, *arguments, **options)


def _use_local_sequence(original: Original, publisher: Publisher, *arguments: object) -> None:
    original(publisher, *arguments)
    add_batch = publisher._replicator.add_batch

    def add_renumbered_batch(batch: CommittedBatch, *times: Any) -> None:
        image = publisher._images.get(batch.manifest.object_id)
        add_batch(replace(batch, manifest=image.batch_manifest) if image else batch, *times)

    vars(publisher._replicator)["add_batch"] = add_renumbered_batch


_WRAPPERS: tuple[tuple[SeededBug, object, str, Callable[..., object]], ...] = (
    (SeededBug.SIGNAL_BEFORE_SYNC, RelayProcess, "receive_chunk", _signal_before_sync),
    (SeededBug.STORE_RECEIPTS, ReceiptCalculator, "update_claims", _store_receipts),
    (SeededBug.PUBLISH_BEFORE_COMMIT, Publisher, "_create_value", _publish_before_commit),
    (SeededBug.CONTINUE_SEQUENCE, SequenceAllocator, "create_sequence", _continue_sequence),
    (SeededBug.LOCAL_SEQUENCE, Publisher, "__init__", _use_local_sequence),
    *(
        (bug, Voter, "_record_vote", commit_bugs.trust_token_if(test))
        for bug, test in _TOKEN_EXCEPTIONS.items()
    ),
    (SeededBug.NEW_TOKEN_ON_RETRY, SimulatedCamera, "_send_request", commit_bugs.take_new_token),
    (SeededBug.TOKEN_OF_ANY_PARENT, ManifestIndex, "add_manifest", commit_bugs.inherit_any_token),
    (SeededBug.TOKEN_NAMES_ONLY_ISSUER, Voter, "issue_token", commit_bugs.name_only_issuer),
    (SeededBug.HEARTBEATS_CHOOSE_PARTNER, Voter, "issue_token", commit_bugs.choose_by_heartbeats),
    (SeededBug.HEARTBEATS_CHOOSE_PARTNER, ReplicaMonitor, "reports_silence", lambda *arguments: False),
    (SeededBug.REGISTER_PER_PARTNER, Acceptor, "cast_vote", commit_bugs.keep_register_per_partner),
    (SeededBug.DELETE_WITHOUT_BATCH, Voter, "_resolve_decisions", commit_bugs.delete_for_advertised_batch),
    (SeededBug.FIXED_FIRST_BALLOT, Proposer, "_create_ballot", commit_bugs.use_fixed_first_ballot),
    (SeededBug.INCARNATION_COUNTER, commit_core, "create_incarnation", commit_bugs.count_incarnations),
    (SeededBug.UNCONFIRMED_PREPARE, Proposer, "_count_promise", commit_bugs.count_first_reply),
    (SeededBug.UNCONFIRMED_ACCEPT, Proposer, "_count_acceptance", commit_bugs.count_first_reply),
    (SeededBug.UNCONFIRMED_CATCH_UP, CatchUp, "_merge_replies", commit_bugs.count_first_answer),
    (SeededBug.ANY_INCARNATION_CONFIRMS, Poll, "record_reply", commit_bugs.confirm_with_any_incarnation),
    (SeededBug.MAJORITY_OF_ALL_LEDGERS, Proposer, "_create_poll", commit_bugs.count_all_ledgers),
    (SeededBug.MERGE_WITHOUT_BYTES, CatchUp, "handle_reply", commit_bugs.merge_without_bytes),
    (SeededBug.MERGE_ONE_PARTNER, CatchUp, "handle_reply", commit_bugs.merge_one_partner),
    (SeededBug.MERGE_ONE_PARTNER, VoteLog, "record_vote", lambda *arguments: True),  # The log masks it.
    (SeededBug.MERGE_ONE_PARTNER, Voter, "_record_queued_votes", lambda *arguments: None),
    (SeededBug.LOSS_ENDS_BEFORE_BATCHES, CatchUp, "handle_reply", commit_bugs.end_loss_before_batches),
    (SeededBug.WAIT_FOR_JOINING_SIBLING, CatchUp, "handle_reply", commit_bugs.wait_for_joining_sibling),
    (SeededBug.JOIN_WITHOUT_SIBLINGS, CatchUp, "_is_quorum", commit_bugs.join_without_siblings),
    (SeededBug.JOIN_WITHOUT_DECISIONS, CatchUp, "advance_catch_up", commit_bugs.join_without_decisions),
    (SeededBug.JOIN_BOTH_SITES_AT_ONCE, Membership, "finish_joining", commit_bugs.join_both_sites),
    (SeededBug.IGNORE_GENERATIONS, Membership, "is_current", lambda *arguments: True),
    (
        SeededBug.ANSWER_ONLY_AFTER_CATCH_UP,
        Voter,
        "_handle_catch_up_request",
        commit_bugs.answer_only_after_catch_up,
    ),
    (SeededBug.OVERLAPPING_LOSSES, LossBudget, "permits_loss", lambda *arguments: True),
    (SeededBug.NO_VOTE_LOG, MemoryDigestLog, "had_key_when_opened", lambda *arguments: False),
    (SeededBug.NO_VOTE_LOG, VoteLog, "__init__", commit_bugs.trust_absent_log),
    (
        SeededBug.GUARD_READS_CURRENT_LOG,
        MemoryDigestLog,
        "had_key_when_opened",
        lambda _, log, key: key in log,
    ),
    (SeededBug.REBUILD_ONLY_NEW_LOG, VoteLog, "__init__", commit_bugs.rebuild_only_new_log),
    (SeededBug.TRUST_ABSENT_LOG, VoteLog, "__init__", commit_bugs.trust_absent_log),
    (SeededBug.REBUILD_WITHOUT_ENTRIES, VoteLog, "advance_rebuild", commit_bugs.skip_rebuild_entries),
    (
        SeededBug.SYNCHRONIZE_WITHOUT_DECISIONS,
        CatchUp,
        "advance_catch_up",
        commit_bugs.synchronize_without_decisions,
    ),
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
