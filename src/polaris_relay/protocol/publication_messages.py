"""Messages of the commit protocol (between voters) and of batch replication (ledgers and gateways)."""

from typing import Annotated

import msgspec
from blake3 import blake3

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.camera_clock import ClockSample
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.partner import Partner
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.site_clocks import SiteTime
from polaris_relay.protocol.network import Message, Priority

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


class BatchReference(msgspec.Struct, frozen=True, array_like=True):
    """With a header, it restores a value from any batch that has the same manifest and the same data."""

    manifest_digest: bytes
    failover_reason: str | None

    @classmethod
    def from_batch(cls, batch: CommittedBatch) -> "BatchReference":
        return cls(blake3(msgspec.msgpack.encode(batch.manifest)).digest(), batch.failover_reason)

    def restore_value(self, header: BatchHeader, source: CommittedBatch | None) -> CommittedBatch | None:
        """Return the value that `header` identifies, or None if `source` has other contents."""
        summary = header.summary
        if source is None or source.digest != summary.digest:
            return None
        if self.from_batch(source).manifest_digest != self.manifest_digest:
            return None
        envelope_fields = summary.processing_site, summary.publication_time, self.failover_reason
        return CommittedBatch(source.manifest, source.data, *envelope_fields)


class Ballot(msgspec.Struct, frozen=True, order=True, array_like=True):
    round: Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
    site: str
    owner: bytes
    """Starts with the proposer's incarnation."""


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
    """The bytes of `accepted`. Omitted in a CatchUpReply."""
    decision: BatchHeader | None = None
    """The committed value, learned in a catch-up from a voter whose copy of it was quarantined."""

    @property
    def accepted_ballot(self) -> Ballot:
        return self.accepted.ballot if self.accepted else NO_BALLOT


class VoterHeartbeat(Message, frozen=True):
    """Periodic and on change: from each ledger to its siblings, and from an active one to every ledger."""

    incarnation: bytes
    is_active: bool = False
    """The sender is the active replica of its site."""
    live_siblings: dict[str, bytes] = msgspec.field(default_factory=dict)
    """The incarnation of each sibling that the sender has contact with."""
    site_size: int = 1
    is_recovered: bool = False
    is_writable: bool = True
    """False while the sender cannot store batches or manifests."""
    protocol_version: int = 3
    """A ledger of release 0.6.0 has 2, and sends no candidate to a peer with a lower value."""
    silent_sites: tuple[str, ...] = ()
    """Of the sites that can share a quorum of two with the sender, those whose majority it does not hear."""
    abstaining_ledgers: tuple[str, ...] = ()
    """Of the sender and its live siblings, those that can neither update nor delete their batch record."""
    awaited_sites: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict)
    """For the sender and its live siblings at the summit, `VoteLog.awaited_sites` unless it is empty."""
    is_repeat: bool = False
    """Whether the previous heartbeat had the same content."""

    @property
    def is_heartbeat(self) -> bool:
        return self.is_repeat


class ContactProbe(Message, frozen=True):
    """From a summit ledger, periodically, to find out which site can be the partner of new images."""

    probe_time: float
    """On the sender's monotonic clock."""

    @property
    def is_heartbeat(self) -> bool:
        return True


class ContactReply(Message, frozen=True):
    probe_time: float
    can_vote: bool = False
    """Whether the sender has caught up with the summit, and does not abstain."""
    site_size: int = 1

    @property
    def is_heartbeat(self) -> bool:
        return True


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """The process that created a request or a reply of a vote or a catch-up."""

    ledger: str
    incarnation: bytes
    generation: int
    site_size: int
    """The number of ledgers at its site."""
    generations: dict[str, int]
    """The generation of each voter that it knows to have been replaced."""
    supports_vote_log: bool = True
    """A ledger of release 0.6.0 ignores some votes without it."""


class PrepareRequest(Message, frozen=True):
    origin: Origin
    number: int
    """Unique for the origin's incarnation. A reply echoes both, as `number` and `requester`."""
    partner: Partner | None
    """The proposing site. Release 0.6.0 sends None in a ballot of all three sites."""
    image_id: str
    ballot: Ballot
    incarnations: tuple[bytes, ...] = ()
    """The summit processes that each of the image's manifests names."""


class AcceptRequest(Message, frozen=True):
    """A ledger that gets the bytes from another site forwards the request to its siblings."""

    origin: Origin
    number: int
    partner: Partner | None
    proposal: Proposal
    batch: CommittedBatch | None
    """None in a repeat."""
    incarnations: tuple[bytes, ...] = ()
    reference: BatchReference | None = None
    """Restores the bytes from a ResultPreview."""
    is_sent_to_all: bool = False
    """Whether the siblings get the bytes from the proposer, so that nothing is forwarded."""

    @property
    def ballot(self) -> Ballot:
        return self.proposal.ballot

    @property
    def image_id(self) -> str:
        return self.proposal.header.image_id


class PrepareReply(Message, frozen=True):
    origin: Origin
    number: int
    requester: bytes
    image_id: str
    accepted: Proposal | None


class AcceptReply(Message, frozen=True):
    origin: Origin
    number: int
    requester: bytes
    image_id: str
    is_accepted: bool
    """False when the voter would accept, but has not received the bytes."""


class VoteRejection(Message, frozen=True):
    origin: Origin
    number: int
    requester: bytes
    image_id: str
    promised: Ballot


VoteRequest = PrepareRequest | AcceptRequest
VoteReply = PrepareReply | AcceptReply | VoteRejection


class ResultProgress(Message, frozen=True):
    """From the primary site to the standby site: how many of an image's results it has."""

    image_id: str
    result_count: int


class Candidate(Message, frozen=True):
    """The result of the processing site that does not propose the image, for the site that does.

    The sender's siblings get it too, so that each can publish it on a CommitNotice.
    """

    batch: CommittedBatch
    age_s: float | None


class CandidateOffer(Message, frozen=True):
    """A Candidate without its bytes. The answer is a CandidateRequest if the recipient's result differs."""

    header: BatchHeader
    reference: BatchReference
    age_s: float | None


class ResultPreview(Message, frozen=True):
    """The result of a standby site that is waiting for the primary. Nobody votes on it.

    Whichever site's result is then committed, a message without bytes usually suffices to tell the other.
    A large result also goes to the summit, where one ledger forwards it, so that the accept needs no bytes.
    """

    batch: CommittedBatch


class CandidateQuery(Message, frozen=True):
    """Follows a Candidate until the commit. The answer is a CommitNotice, a CandidateRequest or nothing."""

    image_id: str


class CandidateRequest(Message, frozen=True):
    image_id: str


class RegisterRequest(Message, frozen=True):
    """Asks for a voter's register with its accepted bytes."""

    image_id: str
    priority: Priority


class RegisterReply(Message, frozen=True):
    register: Register


class CatchUpRequest(Message, frozen=True):
    origin: Origin
    number: int
    site: str
    """The site that the origin catches up with. A replacement also sends the request to its siblings."""


class CatchUpReply(Message, frozen=True):
    """A snapshot of a voter's whole state, without batch bytes."""

    origin: Origin
    number: int
    requester: bytes
    site: str
    registers: list[Register]
    batches: SequenceSet
    """Those that the sender durably stores, and those whose decisions it has copied."""
    is_joining: bool = False
    """The sender is a sibling that has not joined `site` either, and the snapshot is empty."""


class DecisionRequest(Message, frozen=True):
    """From a replacement or a summit ledger to a voter that has listed the batches."""

    sequences: SequenceSet


class DecisionReply(Message, frozen=True):
    headers: list[BatchHeader]


class CommitNotice(Message, frozen=True):
    """Announces a commit to a voter that probably holds the bytes."""

    header: BatchHeader
    age_s: float | None
    commit_time: float | None = None
    reference: BatchReference | None = None


DeliveryRecords = list[tuple[SequenceNumber, Delivery]]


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
    """The sender, a gateway or a ledger that does not vote, asks the receiver to push each new batch."""
    clock_sample: ClockSample | None = None
    unfetched: SequenceSet = EMPTY_SEQUENCES
    """The batches that the sender knows to be committed, and cannot deliver."""
    evidence_age_s: float = 0.0
    """The sender holds, or lists in `unfetched`, every batch that was committed at least this long ago."""
    sender_time: float | None = None
    """The sender's monotonic clock."""
    receiver_time: float | None = None
    """The receiver's monotonic clock, extrapolated from its latest `sender_time`."""
    is_writable: bool = True
    """False while the sender cannot store batches, and therefore fetches only the newest ones."""
    is_serving: bool = True
    """False from a gateway none of whose stream workers responds."""
    lost: SequenceSet | None = EMPTY_SEQUENCES
    """From a voter, the batches that it has voted on and may lack. None if it cannot tell."""
    unreported: dict[str, SequenceSet] = msgspec.field(default_factory=dict)
    """To a sibling: by site, the accepted values whose commit that site may not know."""
    partial_evidence_age_s: float | None = None
    """From a voter, the age of its newest advertisement that is no evidence only because of losses."""
    deliveries: DeliveryRecords = msgspec.field(default_factory=list)
    """To a ledger, the records that it has not echoed."""
    echoed_deliveries: DeliveryRecords | None = None
    """The last `deliveries` of the receiver. None from release 0.6.0, which keeps no records."""
    has_summit_contact: bool = True
    """The sender is or hears a summit ledger. From a gateway: it hears a ledger for which that holds."""
    epoch_terms: dict[int, Exposure] = msgspec.field(default_factory=dict)
    """For the epochs of `sequences` and `unfetched` that have a program, the result of `extract_terms`."""
    fresh_ages: list[tuple[SequenceNumber, float]] = msgspec.field(default_factory=list)
    """The ages in seconds of the sender's fresh batches, for a receiver that may have lost them."""
    age_s: float | None = None
    """With `fresh_ages`: the time from their computation until the message was sent."""
    site_times: dict[str, SiteTime] = msgspec.field(default_factory=dict)
    """By site. Empty unless a program is defined."""
    withheld_terms: frozenset[Exposure] | None = None
    """To an edge site, the terms of the epochs that it is not offered. Release 0.7.0 ignores and omits it."""

    @property
    def is_heartbeat(self) -> bool:
        return not (self.sequences or self.lost or self.fresh_ages)


class BatchRequest(Message, frozen=True):
    sequences: Annotated[list[SequenceNumber], msgspec.Meta(max_length=MAX_BATCHES_PER_REQUEST)]


class BatchTransfer(Message, frozen=True):
    batch: CommittedBatch
    age_s: float | None
    """None when the sender has no monotonic age. A gateway then flags the batch as late."""
    commit_time: float | None = None
    delivery: Delivery | None = None
