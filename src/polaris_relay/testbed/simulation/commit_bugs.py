"""Simplifications of the commit protocol, as wrappers of the production functions.

Each wrapper receives the function that it replaces, then its arguments. `seeded_bugs` installs them.
"""

import random
import sys
from collections.abc import Callable
from functools import reduce
from operator import or_
from typing import Any
from unittest import mock

from msgspec.structs import replace

from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import ImageManifest, Manifest, SupplementaryManifest
from polaris_relay.model.partner import INCARNATION_BYTES, Partner, encode_token
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    Ballot,
    CatchUpReply,
    CatchUpRequest,
    Origin,
    PrepareRequest,
    Register,
    VoteReply,
    VoteRequest,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.catch_up import CatchUp
from polaris_relay.publication.membership import Membership
from polaris_relay.publication.poll import Poll, _Replier
from polaris_relay.publication.proposer import Proposer
from polaris_relay.publication.vote_log import VoteLog
from polaris_relay.publication.voter import Voter
from polaris_relay.storage.catalog import Catalog
from polaris_relay.testbed.simulation.camera import SimulatedCamera, Submission

Original = Callable[..., Any]


def take_new_token(
    original: Original, camera: SimulatedCamera, ledger: object, submission: Submission, *arguments: Any
) -> None:
    submission.is_first |= bool(submission.sent_tokens)
    original(camera, ledger, submission, *arguments)


def inherit_any_token(original: Original, index: ManifestIndex, manifest: Manifest) -> Any:
    if isinstance(manifest, SupplementaryManifest):
        parents = index.list_manifests(ObjectKey(ObjectKind.IMAGE, manifest.parent_image_id))
        if parent := next((item for item in parents if isinstance(item, ImageManifest)), None):
            manifest = replace(manifest, partner=parent.partner, incarnations=parent.incarnations)
    return original(index, manifest)


def name_only_issuer(original: Original, voter: Voter, now: float) -> Any:
    return original(voter, now)[: INCARNATION_BYTES + 1]


def trust_token_if(condition: Callable[[Voter, VoteRequest], object]) -> Callable[..., Any]:
    """Return a wrapper with which a ledger that the token does not name votes if `condition` holds."""

    def record_vote(original: Original, voter: Voter, request: VoteRequest, *arguments: object) -> Any:
        if condition(voter, request):
            request = replace(request, incarnations=(voter._replicas.incarnation,))
        return original(voter, request, *arguments)

    return record_vote


def names_any_sibling(voter: Voter, request: VoteRequest) -> bool:
    heartbeats = filter(None, map(voter._replicas.get_heartbeat, voter._replicas.siblings))
    return any(heartbeat.incarnation in request.incarnations for heartbeat in heartbeats)


def choose_by_heartbeats(original: Original, voter: Voter, now: float) -> bytes:
    return encode_token(
        bytes(16), Partner.STANDBY if voter._replicas.has_majority("base") else Partner.PRIMARY
    )


def keep_register_per_partner(
    original: Original, acceptor: Acceptor, request: VoteRequest, origin: Origin
) -> Any:
    if isinstance(request, PrepareRequest):
        promised = acceptor.get_register(request.image_id).promised
        if promised.site != request.ballot.site:
            acceptor._store.put_register(Register(request.image_id))
    return original(acceptor, request, origin)


def delete_for_advertised_batch(original: Original, voter: Voter, now: float) -> None:
    for register in voter._acceptor.list_registers():
        if register.accepted and register.accepted.header.sequence in voter._replicator.known_sequences:
            voter._registers.delete_register(register.image_id)
    original(voter, now)


def use_fixed_first_ballot(original: Original, proposer: Proposer, register: Register) -> Any:
    ballot = original(proposer, register)
    return Ballot(1, ballot.site, b"") if proposer._ballot_count == 1 else ballot


def count_incarnations(original: Original, catalog: Catalog, rng: random.Random) -> bytes:
    incarnation = (int.from_bytes(catalog.list_state("starts").get("starts", b"")) + 1).to_bytes(16)
    catalog.put_state("starts", incarnation)
    return incarnation


def count_first_reply(original: Original, proposer: Proposer, attempt: Any, reply: VoteReply) -> Any:
    if not isinstance(reply, AcceptReply) or reply.is_accepted:
        attempt.poll._repliers[reply.origin.ledger] = _Replier(reply.origin, 1, sys.maxsize)
    return original(proposer, attempt, reply)


def count_first_answer(original: Original, catch_up: CatchUp, now: float) -> None:
    original(catch_up, now)
    for replier in catch_up._poll._repliers.values():
        replier.first_number = 1


def confirm_with_any_incarnation(original: Original, poll: Poll, origin: Origin, number: int) -> None:
    original(poll, replace(origin, incarnation=b""), number)


def count_all_ledgers(original: Original, proposer: Proposer) -> Poll:
    ledger_count = sum(len(proposer._config.list_ledgers(site)) for site in proposer._sites)
    return Poll(proposer._membership, lambda origins: 2 * len(origins) > ledger_count)


def merge_without_bytes(original: Original, catch_up: CatchUp, reply: CatchUpReply) -> None:
    registers = [replace(register, accepted=None) for register in reply.registers]
    original(catch_up, replace(reply, registers=registers, batches=EMPTY_SEQUENCES))


def merge_one_partner(original: Original, catch_up: CatchUp, reply: CatchUpReply) -> None:
    registers = [register for register in reply.registers if register.promised.site == catch_up.site]
    original(catch_up, replace(reply, registers=registers))


def end_loss_before_batches(original: Original, catch_up: CatchUp, reply: CatchUpReply) -> None:
    original(catch_up, replace(reply, batches=EMPTY_SEQUENCES))


def wait_for_joining_sibling(original: Original, catch_up: CatchUp, reply: CatchUpReply) -> None:
    if not reply.is_joining:
        original(catch_up, reply)


def join_without_siblings(original: Original, catch_up: CatchUp, origins: list[Origin]) -> bool:
    return catch_up._membership.has_majority(origins, catch_up.site)


def join_without_decisions(
    original: Original, catch_up: CatchUp, stored_batches: SequenceSet, decisions: SequenceSet, now: float
) -> None:
    original(catch_up, stored_batches, reduce(or_, catch_up.listed_batches.values(), decisions), now)


def join_both_sites(original: Original, membership: Membership, site: str) -> None:
    for other_site in membership.other_sites:
        original(membership, other_site)


def answer_only_after_catch_up(original: Original, voter: Voter, request: CatchUpRequest) -> None:
    """A voter without registers still answers, or a new cluster could not start."""
    if any(catch_up.is_caught_up for catch_up in voter.catch_ups.values()) or not voter._registers.registers:
        original(voter, request)


def trust_absent_log(original: Original, log: VoteLog, *arguments: object) -> None:
    original(log, *arguments)
    log._incomplete_partners.clear()


def rebuild_only_new_log(original: Original, log: VoteLog, *arguments: object) -> None:
    original(log, *arguments)
    log._rebuild_cursors = dict.fromkeys(log._incomplete_partners, "")


def skip_rebuild_entries(original: Original, log: VoteLog) -> None:
    with mock.patch.object(log, "add_images", lambda *arguments: True):
        original(log)


def synchronize_without_decisions(original: Original, catch_up: CatchUp, *arguments: object) -> None:
    original(catch_up, *arguments)
    catch_up.is_synchronized = catch_up.is_caught_up
