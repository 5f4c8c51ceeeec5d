"""The acceptor of single-decree Paxos, with one write-once register for each image ID. See docs/commit.md.

Invariants:
- A voter that knows an image to be decided never votes on it again, even if its copy is quarantined.
- Accepted bytes are dropped only for a higher accepted proposal, or for the durable committed batch.
- An acceptor never infers a commit.
- The driver syncs the registers before it sends any reply.
"""

import itertools

from msgspec.structs import replace

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    BatchHeader,
    Origin,
    PrepareReply,
    PrepareRequest,
    Register,
    VoteRejection,
    VoteReply,
    VoteRequest,
)
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.register_store import RegisterStore


class Acceptor:
    def __init__(self, registers: RegisterStore, batches: BatchStore) -> None:
        self.has_merged = False
        """Set by each merge of a register. The caller resets it."""
        self._store = registers
        self._batches = batches

    @property
    def is_synced(self) -> bool:
        return self._store.is_synced

    def get_register(self, image_id: str) -> Register:
        return self._store.registers.get(image_id) or Register(image_id)

    def find_decision(self, image_id: str) -> BatchHeader | None:
        return self._batches.find_decision(image_id) or self.get_register(image_id).decision

    def find_value(self, header: BatchHeader) -> CommittedBatch | None:
        """Return the accepted bytes if they are the value that `header` identifies."""
        register = self.get_register(header.image_id)
        return register.value if register.accepted and register.accepted.header == header else None

    def would_refuse(self, request: VoteRequest) -> bool:
        """Return whether `cast_vote` would reject the ballot, or report that it lacks the bytes."""
        if request.ballot < self.get_register(request.image_id).promised:
            return True
        return not (
            isinstance(request, PrepareRequest) or request.batch or self.find_value(request.proposal.header)
        )

    def cast_vote(self, request: VoteRequest, origin: Origin) -> VoteReply | None:
        """Vote on an image for which `find_decision` has no result. Returns None to abstain."""
        register = self.get_register(request.image_id)
        fields = origin, request.number, request.origin.incarnation, request.image_id
        ballot = request.ballot
        if ballot < register.promised:
            return VoteRejection(*fields, register.promised)
        if isinstance(request, PrepareRequest):
            if ballot != register.promised:
                self._store.put_register(replace(register, promised=ballot))
            return PrepareReply(*fields, register.accepted)
        # The checksummed set also covers a batch that a corrupt index entry hides from find_decision.
        sequence = request.proposal.header.sequence
        if sequence in self._batches.decided or sequence in self._batches.copied_decisions:
            return None
        if value := self.find_value(request.proposal.header) or request.batch:
            self._update_register(replace(register, promised=ballot, accepted=request.proposal, value=value))
        return AcceptReply(*fields, is_accepted=value is not None)

    def merge_register(self, other: Register) -> bool:
        """Keep the higher promise and the higher accepted proposal of `other` and the local register.

        Returns whether the local state now covers `other`. It does not while the accepted bytes are missing.
        """
        header = self._batches.find_header(other.image_id)
        if header and header.sequence in self._batches.decided:
            return True
        register = self.get_register(other.image_id)
        promised = max(register.promised, other.promised)
        register = replace(register, promised=promised, decision=register.decision or other.decision)
        if other.accepted and other.accepted.ballot > register.accepted_ballot:
            value = self.find_value(other.accepted.header) or other.value
            if value is not None:
                register = replace(register, accepted=other.accepted, value=value)
        self._update_register(register)
        self.has_merged = True
        return register.accepted_ballot >= other.accepted_ballot

    def list_registers(self) -> list[Register]:
        """Return every register without its bytes, and a closed register for each quarantined batch."""
        registers = [replace(register, value=None) for register in self._store.registers.values()]
        return registers + [Register(header.image_id, decision=header) for header in self.list_quarantined()]

    def list_quarantined(self, limit: int | None = None) -> list[BatchHeader]:
        sequences = itertools.islice(reversed(self._batches.decided - self._batches.sequences), limit)
        return list(filter(None, map(self._batches.get_header, sequences)))

    def delete_registers(self, headers: list[BatchHeader]) -> None:
        """Delete each register whose batch is durable here and reads back intact."""
        durable = self._batches.durable
        image_ids = {header.sequence: header.image_id for header in headers if header.sequence in durable}
        for sequence in self._batches.verify_batches(image_ids):
            self._store.delete_register(image_ids[sequence])

    def _update_register(self, register: Register) -> None:
        if register != self.get_register(register.image_id):
            self._store.put_register(register)
