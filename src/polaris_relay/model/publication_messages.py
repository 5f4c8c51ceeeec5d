"""Messages of the commit protocol (between voters) and of batch replication (ledgers and gateways)."""

from typing import Annotated

import msgspec

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.camera_clock import ClockSample
from polaris_relay.model.manifest import Stamp
from polaris_relay.model.network import Message, Priority
from polaris_relay.model.sequence import SequenceNumber, SequenceSet

MAX_BATCHES_PER_REQUEST = 32


class BatchHeader(msgspec.Struct, frozen=True, array_like=True):
    """Identifies a register value without its bytes: equal headers imply equal values."""

    sequence: SequenceNumber
    image_id: str
    readout_time: float
    summary: BatchSummary

    @classmethod
    def from_batch(cls, batch: CommittedBatch) -> "BatchHeader":
        manifest = batch.manifest
        alert_count = batch.decode_batch().alert_count
        summary = BatchSummary(batch.digest, alert_count, batch.processing_site, batch.publication_time)
        return cls(manifest.sequence, manifest.object_id, manifest.exposure.readout_time, summary)


class Ballot(msgspec.Struct, frozen=True, order=True, array_like=True):
    round: Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
    site: str
    incarnation: bytes


NO_BALLOT = Ballot(0, "", b"")


class Proposal(msgspec.Struct, frozen=True, array_like=True):
    ballot: Ballot
    header: BatchHeader


class Register(msgspec.Struct, frozen=True, array_like=True):
    """One voter's state for an image whose committed batch it does not durably hold."""

    image_id: str
    promised: Ballot = NO_BALLOT
    accepted: Proposal | None = None
    value: CommittedBatch | None = None
    """The bytes of `accepted`. Omitted in a RecoveryReply."""
    decision: BatchHeader | None = None
    """The committed value, learned in recovery from a voter whose copy of it was quarantined."""
    stamp: Stamp | None = None
    """Everything that this voter has learned of the image's stamp. Release 0.3 did not store it."""

    @property
    def accepted_ballot(self) -> Ballot:
        return self.accepted.ballot if self.accepted else NO_BALLOT


class VoterHeartbeat(Message, frozen=True):
    """Periodic and on change: from each ledger to its siblings, and from an active one to every ledger."""

    incarnation: bytes
    is_active: bool = False
    """The sender is the active replica of its site. A ledger of release 0.3 never says so."""
    live_siblings: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The incarnation of each sibling that the sender hears."""
    site_size: int = 1
    is_recovered: bool = False
    is_writable: bool = True
    """False while the sender cannot store batches."""


class ContactProbe(Message, frozen=True):
    """Asks a ledger of another site for a ContactReply, which shows that a route works at this moment."""

    probe_time: float
    """On the sender's monotonic clock."""


class ContactReply(Message, frozen=True):
    probe_time: float


class MarkRequest(Message, frozen=True):
    """From a summit ledger that is about to release an image's manifest, to its siblings or its relays."""

    image_id: str | None
    """None asks only for the witness's incarnation."""
    requester: bytes
    """The sender's incarnation."""
    stamp: Stamp | None = None


class MarkReply(Message, frozen=True):
    image_id: str | None
    requester: bytes
    witness: bytes
    """The sender's incarnation."""
    is_first: bool
    """No other process than `requester` has had the image marked at this witness."""


class StampRequest(Message, frozen=True):
    image_id: str


class StampNotice(Message, frozen=True):
    image_id: str
    stamp: Stamp


class Prepare(Message, frozen=True):
    image_id: str
    ballot: Ballot
    stamp: Stamp | None


class Promise(Message, frozen=True):
    image_id: str
    ballot: Ballot
    accepted: Proposal | None
    holder: str | None = None
    """The sibling that has the bytes of `accepted`, if the sender does not."""


class Accept(Message, frozen=True):
    """Contains no age, so that a retransmission is byte-identical and the transport can deduplicate it."""

    proposal: Proposal
    stamp: Stamp | None
    value: CommittedBatch | None
    """None in a poll, which repeats the request without the bytes."""

    @property
    def image_id(self) -> str:
        return self.proposal.header.image_id


class AcceptReply(Message, frozen=True):
    image_id: str
    ballot: Ballot
    is_accepted: bool
    """False when the voter would accept, but has not received the bytes."""


class Reject(Message, frozen=True):
    image_id: str
    promised: Ballot


VoteRequest = Prepare | Accept
Vote = Promise | AcceptReply | Reject
"""Between sites, a request goes to a coordinator, and the reply is the vote of the coordinator's site."""


class SiblingVoteRequest(Message, frozen=True):
    """From a coordinator that has voted for `request` itself."""

    request: VoteRequest
    proposer: str
    coordinator: bytes
    """The sender's incarnation."""


class SiblingVoteReply(Message, frozen=True):
    vote: Vote
    proposer: str
    coordinator: bytes


class RegisterRequest(Message, frozen=True):
    """Asks for a voter's register with its accepted bytes."""

    image_id: str
    priority: Priority


class RegisterReply(Message, frozen=True):
    register: Register


class RecoveryRequest(Message, frozen=True):
    incarnation: bytes


class RecoveryReply(Message, frozen=True):
    """A snapshot of a voter's whole state, without batch bytes."""

    incarnation: bytes
    """The requester's."""
    registers: list[Register]
    committed: SequenceSet
    is_recovered: bool = False
    site_size: int = 1
    """The number of ledgers at the sender's site."""
    generations: dict[str, int] = msgspec.field(default_factory=dict)
    """The generation of each ledger that the sender knows to have been replaced at its site."""


class CommitNotice(Message, frozen=True):
    """Announces a commit to a voter that probably holds the bytes."""

    header: BatchHeader
    age_s: float | None
    commit_time: float | None = None


class BatchAdvertisement(Message, frozen=True):
    """Periodic. Lists the committed batches that the sender can deliver."""

    fingerprint: bytes
    sequences: SequenceSet | None
    """The whole set, or the additions to one that the receiver has acknowledged. None if that is current."""
    acknowledged: bytes
    """Fingerprint of the receiver's set as the sender knows it."""
    is_current: bool
    """The sender learns of new commits from a ledger."""
    is_following: bool
    """The sender is a gateway that asks the receiver to push each new batch."""
    clock_sample: ClockSample | None = None


class BatchRequest(Message, frozen=True):
    sequences: Annotated[list[SequenceNumber], msgspec.Meta(max_length=MAX_BATCHES_PER_REQUEST)]


class BatchTransfer(Message, frozen=True):
    batch: CommittedBatch
    age_s: float | None
    """None when the sender has no monotonic age, as after a restart."""
    commit_time: float | None = None
