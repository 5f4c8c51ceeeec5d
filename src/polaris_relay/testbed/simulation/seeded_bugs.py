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
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.custody_messages import Chunk, FileCustody
from polaris_relay.publication import proposer as proposer_module
from polaris_relay.publication import voter as voter_module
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
from polaris_relay.testbed.simulation.loss_budget import LossBudget
from polaris_relay.testbed.simulation.relay_process import RelayProcess


class SeededBug(enum.StrEnum):
    SIGNAL_BEFORE_SYNC = "signal-before-sync"
    PUBLISH_BEFORE_COMMIT = "publish-before-commit"
    EVICT_WITH_ONE_COPY = "evict-with-one-copy"
    STORE_RECEIPTS = "store-receipts"
    CONTINUE_SEQUENCE = "continue-sequence"
    LOCAL_SEQUENCE = "local-sequence"
    NEW_PARTNER_ON_RETRY = "new-partner-on-retry"
    PARTNER_OF_ANY_PARENT = "partner-of-any-parent"
    NO_PARTNER_MEANS_BASE = "no-partner-means-base"
    PARTNER_DURING_UPGRADE = "partner-during-upgrade"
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
    CATCH_UP_ONLY_WITH_SUMMIT = "catch-up-only-with-summit"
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
    REBUILD_WITHOUT_ENTRIES = "rebuild-without-entries"
    SYNCHRONIZE_WITHOUT_DECISIONS = "synchronize-without-decisions"


_BUGS_WITHOUT_VOTE_LOG = (
    SeededBug.NO_VOTE_LOG,
    SeededBug.NEW_PARTNER_ON_RETRY,
    SeededBug.PARTNER_OF_ANY_PARENT,
    SeededBug.MERGE_ONE_PARTNER,
)
"""The vote log masks the last three, so they also disable it, as a rollback of the log would."""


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


def _continue_sequence(original: Original, allocator: SequenceAllocator, *, needs_batch: bool) -> object:
    if newest := next(reversed(allocator._manifests.images), None):
        allocator._next_numbers[True] = SequenceNumber(newest.epoch, newest.counter + 1)
    return original(allocator, needs_batch=needs_batch)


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
    (SeededBug.NEW_PARTNER_ON_RETRY, SimulatedCamera, "_send_request", commit_bugs.take_new_token),
    (SeededBug.PARTNER_OF_ANY_PARENT, ManifestIndex, "add_manifest", commit_bugs.inherit_any_partner),
    (SeededBug.NO_PARTNER_MEANS_BASE, proposer_module, "list_quorum_sites", commit_bugs.default_to_standby),
    (SeededBug.NO_PARTNER_MEANS_BASE, voter_module, "list_quorum_sites", commit_bugs.default_to_standby),
    (SeededBug.PARTNER_DURING_UPGRADE, Voter, "issue_token", commit_bugs.name_partner_while_upgrading),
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
    (SeededBug.CATCH_UP_ONLY_WITH_SUMMIT, CatchUp, "__init__", commit_bugs.catch_up_only_with_summit),
    (SeededBug.MERGE_WITHOUT_BYTES, CatchUp, "handle_reply", commit_bugs.merge_without_bytes),
    (SeededBug.MERGE_ONE_PARTNER, CatchUp, "handle_reply", commit_bugs.merge_one_partner),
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
    *((bug, VoteLog, "record_vote", lambda *arguments: True) for bug in _BUGS_WITHOUT_VOTE_LOG),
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
