"""The acceptor of single-decree Paxos, with one write-once register for each image ID. See docs/commit.md.

Invariants:
- A voter votes only if it has recovered, or the image's stamp makes it eligible.
- A voter that knows an image to be decided never votes on it again, even if its copy is quarantined.
- Accepted bytes are dropped only for a higher accepted proposal, or for the durable committed batch.
- An acceptor never infers a commit.
- The driver syncs the registers before it sends any reply.
"""

import itertools

from msgspec.structs import replace

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.manifest import Stamp
from polaris_relay.model.publication_messages import (
    Accept,
    AcceptReply,
    BatchHeader,
    Prepare,
    Promise,
    Register,
    Reject,
    Vote,
    VoteRequest,
)
from polaris_relay.publication.stamps import grants_eligibility
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore


class Acceptor:
    def __init__(
        self, registers: RegisterStore, batches: BatchStore, incarnation: bytes, *, is_summit: bool
    ) -> None:
        self.is_recovered = False
        self._store = registers
        self._batches = batches
        self._incarnation = incarnation
        self._is_summit = is_summit

    def get_register(self, image_id: str) -> Register:
        return self._store.registers.get(image_id) or Register(image_id)

    def find_decision(self, image_id: str) -> BatchHeader | None:
        return self._batches.find_header(image_id) or self.get_register(image_id).decision

    def find_value(self, header: BatchHeader) -> CommittedBatch | None:
        """Return the accepted bytes if they are the value that `header` identifies."""
        register = self.get_register(header.image_id)
        return register.value if register.accepted and register.accepted.header == header else None

    def may_vote(self, image_id: str) -> bool:
        stamp = self.get_stamp(image_id)
        return self.is_recovered or grants_eligibility(stamp, self._incarnation, is_summit=self._is_summit)

    def get_stamp(self, image_id: str) -> Stamp:
        return self.get_register(image_id).stamp or {}

    def merge_stamp(self, image_id: str, stamp: Stamp | None) -> None:
        """Add `stamp` to the register of an undecided image. An empty `stamp` creates the register too."""
        register = self.get_register(image_id)
        merged = register.stamp if stamp is None else stamp | (register.stamp or {})
        if merged != register.stamp and not self.find_decision(image_id):
            self._update_register(replace(register, stamp=merged))

    def cast_vote(self, request: VoteRequest) -> Vote | None:
        """Return this replica's own vote, or None if it must abstain."""
        self.merge_stamp(request.image_id, request.stamp)
        if not self.may_vote(request.image_id) or self.find_decision(request.image_id):
            return None
        return self._handle_prepare(request) if isinstance(request, Prepare) else self._handle_accept(request)

    def merge_register(self, other: Register) -> bool:
        """Keep the higher promise and the higher accepted proposal of `other` and the local register.

        Returns whether the local state now covers `other`. It does not while the accepted bytes are missing,
        or while the image's committed batch is not durable.
        """
        if header := self._batches.find_header(other.image_id):
            return header.sequence in self._batches.decided
        self.merge_stamp(other.image_id, other.stamp)
        register = self.get_register(other.image_id)
        promised = max(register.promised, other.promised)
        register = replace(register, promised=promised, decision=register.decision or other.decision)
        if other.accepted and other.accepted.ballot > register.accepted_ballot:
            value = self.find_value(other.accepted.header) or other.value
            if value is not None:
                register = replace(register, accepted=other.accepted, value=value)
        self._update_register(register)
        return register.accepted_ballot >= other.accepted_ballot

    def list_registers(self) -> list[Register]:
        """Return every register without its bytes, and a closed register for each quarantined batch."""
        registers = [replace(register, value=None) for register in self._store.registers.values()]
        return registers + [Register(header.image_id, decision=header) for header in self.list_quarantined()]

    def list_quarantined(self, limit: int | None = None) -> list[BatchHeader]:
        sequences = itertools.islice(reversed(self._batches.decided - self._batches.sequences), limit)
        return list(filter(None, map(self._batches.get_header, sequences)))

    def list_open_decisions(self) -> list[BatchHeader]:
        """Return the decision of each decided image that still has a register."""
        return list(filter(None, map(self.find_decision, self._store.registers)))

    def release_register(self, header: BatchHeader) -> bool:
        """Delete the register if the batch is durable here and reads back intact. Returns whether it is."""
        is_held = header.sequence in self._batches.durable and self._batches.verify_batch(header.sequence)
        if is_held:
            self._store.delete_register(header.image_id)
        return is_held

    def _handle_prepare(self, prepare: Prepare) -> Vote:
        register = self.get_register(prepare.image_id)
        if prepare.ballot < register.promised:
            return Reject(prepare.image_id, register.promised)
        self._update_register(replace(register, promised=prepare.ballot))
        return Promise(prepare.image_id, prepare.ballot, register.accepted)

    def _handle_accept(self, accept: Accept) -> Vote | None:
        ballot, header = accept.proposal.ballot, accept.proposal.header
        # The checksummed set also covers a batch that a corrupt index entry hides from find_decision.
        if header.sequence in self._batches.decided:
            return None
        register = self.get_register(header.image_id)
        if ballot < register.promised:
            return Reject(header.image_id, register.promised)
        value = self.find_value(header) or accept.value
        if value is not None:
            self._update_register(replace(register, promised=ballot, accepted=accept.proposal, value=value))
        return AcceptReply(header.image_id, ballot, is_accepted=value is not None)

    def _update_register(self, register: Register) -> None:
        if register != self.get_register(register.image_id):
            self._store.put_register(register)
