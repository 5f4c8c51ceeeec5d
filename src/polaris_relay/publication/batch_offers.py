"""Which batches the peers of a ledger or gateway have advertised, and which of them the node lacks."""

import math
from collections import OrderedDict
from functools import reduce
from operator import or_

import msgspec
from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.publication_messages import (
    BatchAdvertisement,
    CommitNotice,
)
from polaris_relay.storage.batch_store import BatchStore

_FINGERPRINT_BYTES = 16
UNKNOWN_FINGERPRINT = b"?"
"""Matches no set, so a peer answers its acknowledgement with the whole set."""


class ReplicationPeer(msgspec.Struct):
    advertisement: BatchAdvertisement
    sequences: SequenceSet = EMPTY_SEQUENCES
    fingerprint: bytes = b""
    """Of `sequences`."""
    push_deadlines: OrderedDict[SequenceNumber, float] = msgspec.field(default_factory=OrderedDict)
    """Until its deadline a pushed batch counts as in transit, and a request for it is ignored."""
    notices: dict[SequenceNumber, CommitNotice] = {}
    """For the batches in transit as previews, which the peer cannot publish without the notice."""
    needs_ages: bool = False
    """Whether this node has recovered the age of a batch since its last advertisement to the peer."""
    latest_epoch: int = -1
    """The epoch that grew last. Supplementary images can have a higher one than the summit's images."""
    unfetched: SequenceSet = EMPTY_SEQUENCES
    withheld_terms: frozenset[Exposure] = frozenset()
    """Of the epochs that `sequences` and `unfetched` omit. `evidence_time` does not cover those."""
    evidence_time: float = -math.inf
    """Each batch that was committed before it is in `sequences`, in `unfetched` or in this node's store."""
    partial_evidence_time: float = -math.inf
    """Since it, new commits reach this node through the peer, but an earlier batch may be unknown."""
    advertisement_time: float = -math.inf
    receive_time: float = -math.inf
    """When `advertisement` arrived."""
    clock_offset_s: float | None = None
    """The peer's monotonic clock minus this node's."""


def compute_fingerprint(sequences: SequenceSet) -> bytes:
    encoded = msgspec.msgpack.encode(sorted(sequences.epochs.items()))
    return blake3(encoded).digest(_FINGERPRINT_BYTES) if sequences else b""


def _update_peer_sequences(peer: ReplicationPeer, advertised: SequenceSet, fingerprint: bytes) -> None:
    """Apply `advertised` as a whole set or as additions, whichever yields `fingerprint`."""
    for candidate in (advertised, peer.sequences | advertised):
        if compute_fingerprint(candidate) == fingerprint:
            peer.latest_epoch = max((candidate - peer.sequences).epochs, default=peer.latest_epoch)
            peer.sequences, peer.fingerprint = candidate, fingerprint
            return
    peer.sequences, peer.fingerprint = candidate, UNKNOWN_FINGERPRINT


class BatchOffers:
    def __init__(self, config: ClusterConfig, node_name: str, batches: BatchStore) -> None:
        self.site = config.nodes[node_name].site
        self.peers: dict[str, ReplicationPeer] = {}
        self.refused = EMPTY_SEQUENCES
        """Batches that contradict a stored one. Empty unless faults have exceeded the fault model."""
        self._config = config
        self._batches = batches
        sites = dict.fromkeys([self.site, *config.processing_sites, *config.sites])
        self.ledgers = [name for site in sites for name in config.list_ledgers(site) if name != node_name]
        self.local_ledgers = list(filter(self.is_local, self.ledgers))
        self.other_sites = [site for site in sites if site != self.site]
        self._offered = self._unfetched_by_peers = EMPTY_SEQUENCES
        """The unions of the peers' `sequences` and `unfetched`."""

    @property
    def known_sequences(self) -> SequenceSet:
        """The batches that this node holds or that a peer has advertised."""
        return self._batches.sequences | self._offered

    @property
    def committed_sequences(self) -> SequenceSet:
        """`known_sequences`, and the batches that the peers themselves have yet to fetch."""
        return self.known_sequences | self._unfetched_by_peers

    def is_gateway(self, name: str) -> bool:
        return name in self._config.nodes and self._config.nodes[name].role is NodeRole.GATEWAY

    def is_local(self, name: str) -> bool:
        return self._config.nodes[name].site == self.site

    def list_ledger_peers(self) -> list[ReplicationPeer]:
        return [self.peers[name] for name in self.ledgers if name in self.peers]

    def get_missing(self, source: str) -> SequenceSet:
        offered = self.peers[source].sequences
        if offered == self._batches.sequences:
            return EMPTY_SEQUENCES
        return offered - self._batches.sequences - self.refused

    def compute_unfetched(self) -> SequenceSet:
        """What a gateway reports is not passed on, so a batch that no node has cannot circulate for ever."""
        advertised = (peer.sequences | peer.unfetched for peer in self.list_ledger_peers())
        return reduce(or_, advertised, EMPTY_SEQUENCES) - self._batches.sequences - self.refused

    def update_sequences(self, peer: ReplicationPeer, advertised: SequenceSet, fingerprint: bytes) -> None:
        previous = peer.sequences
        _update_peer_sequences(peer, advertised, fingerprint)
        self._offered |= peer.sequences
        if previous - peer.sequences:
            self._offered = reduce(or_, (item.sequences for item in self.peers.values()))

    def set_unfetched(self, peer: ReplicationPeer, unfetched: SequenceSet) -> None:
        previous, peer.unfetched = peer.unfetched, unfetched
        if unfetched != previous:
            self._unfetched_by_peers = reduce(or_, (item.unfetched for item in self.peers.values()))
