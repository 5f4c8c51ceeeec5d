"""The evidence that a ledger or gateway knows of every committed batch.

A node is current only while `committed_sequences` has every batch that was committed before a recent time.
The evidence is an advertisement between two voting sites, if neither may have lost a batch that only the
third one knows. Other nodes get it with its age.
"""

import math
from functools import reduce
from operator import or_

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.publication.batch_offers import BatchOffers, ReplicationPeer
from polaris_relay.publication.batch_record import BatchRecord
from polaris_relay.publication.peers import (
    list_voters,
)
from polaris_relay.storage.batch_store import BatchStore

_EVIDENCE_LINK_TIMEOUTS = 1.5
"""The lifetime of evidence. It ages by up to one heartbeat interval at each of up to four nodes."""


class CompletenessEvidence:
    """Its times are on the monotonic clock. The `record_` methods follow `reset_peer`."""

    def __init__(
        self, config: ClusterConfig, node_name: str, batches: BatchStore, offers: BatchOffers
    ) -> None:
        self.record: BatchRecord | None = None
        """Set at a voter."""
        self.voters = list_voters(config)
        self.is_voter = node_name in self.voters
        self._config = config
        self._batches = batches
        self._offers = offers

    @property
    def expiry_time(self) -> float:
        """The time at which this node stops being current, unless new evidence arrives."""
        return self._evidence_time + _EVIDENCE_LINK_TIMEOUTS * self._config.settings.link_timeout_s

    @property
    def partial_expiry_time(self) -> float:
        """Until this time the node learns of new commits, even if it is not current."""
        return self._partial_evidence_time + _EVIDENCE_LINK_TIMEOUTS * self._config.settings.link_timeout_s

    @property
    def _evidence_time(self) -> float:
        return max((peer.evidence_time for peer in self._offers.peers.values()), default=-math.inf)

    @property
    def _partial_evidence_time(self) -> float:
        return max(
            (peer.partial_evidence_time for peer in self._offers.list_ledger_peers()), default=-math.inf
        )

    def get_age_s(self, now: float) -> float:
        """Return `BatchAdvertisement.evidence_age_s`. Only what ledgers report is passed on."""
        return now - max((peer.evidence_time for peer in self._offers.list_ledger_peers()), default=-math.inf)

    def get_partial_age_s(self, now: float) -> float | None:
        """Return `BatchAdvertisement.partial_evidence_age_s`."""
        return now - self._partial_evidence_time if self.is_voter and now < self.partial_expiry_time else None

    def discard_evidence(self) -> None:
        for peer in self._offers.peers.values():
            peer.evidence_time = -math.inf

    def reset_peer(self, peer: ReplicationPeer, sent_time: float) -> None:
        """Call when `peer.sequences` is the set that `peer.advertisement` describes."""
        if (receiver_time := peer.advertisement.receiver_time) is not None:
            # After a long pause, the transport takes the messages that waited in a socket for new ones.
            # `receiver_time` lags by the one-way delay, which is below the link timeout.
            sent_time = min(sent_time, receiver_time + self._config.settings.link_timeout_s)
        peer.advertisement_time = sent_time
        peer.evidence_time = peer.partial_evidence_time = -math.inf

    def record_quorum(self, voter: str, peer: ReplicationPeer) -> None:
        """`voter` is at another voting site. Any two voting sites include a site of every quorum."""
        losses = peer.advertisement.lost, self.find_lost_batches(voter, peer.advertisement_time)
        if all(lost is not None and not (lost and lost - self._offers.known_sequences) for lost in losses):
            peer.evidence_time = peer.advertisement_time
        else:
            peer.partial_evidence_time = peer.advertisement_time

    def record_forwarded_evidence(self, peer: ReplicationPeer) -> None:
        self._offers.set_unfetched(peer, peer.advertisement.unfetched)
        if peer.advertisement.is_current:
            peer.evidence_time = peer.advertisement_time - peer.advertisement.evidence_age_s

    def record_forwarded_partial_evidence(self, peer: ReplicationPeer) -> None:
        if (age_s := peer.advertisement.partial_evidence_age_s) is not None:
            peer.partial_evidence_time = peer.advertisement_time - age_s

    def find_lost_batches(self, peer_name: str, now: float) -> SequenceSet | None:
        """Return `BatchAdvertisement.lost` for `peer_name`.

        A sibling gets this ledger's own losses. Another site gets those of a majority of this site, which
        has a voter of every commit with the third site. It also gets the values that the third site may have
        committed without reporting it.
        """
        if self.record is None or peer_name not in self.voters:
            return EMPTY_SEQUENCES
        if self._offers.is_local(peer_name):
            return self.record.find_lost_batches()
        site = self._config.nodes[peer_name].site
        unreported = self.record.find_unreported_batches(site)
        if not self.record.has_quorum_without(site):
            return unreported
        is_recovered = self.record.has_recovered_without(site)
        own_loss = EMPTY_SEQUENCES if is_recovered else self.record.find_lost_batches()
        recorded = [] if own_loss is None else [own_loss]
        for sibling in filter(None, map(self._offers.peers.get, self._offers.local_ledgers)):
            # Its siblings may have committed without this ledger since their last advertisement.
            is_recent = now < sibling.advertisement_time + self._config.settings.link_timeout_s
            if is_recent and (lost := sibling.advertisement.lost) is not None:
                accepted = sibling.advertisement.unreported.get(site, EMPTY_SEQUENCES)
                recorded.append(sibling.sequences | lost | accepted)
        if 2 * len(recorded) <= 1 + len(self._offers.local_ledgers):
            return None
        return reduce(or_, recorded, unreported) - self._batches.sequences - self._offers.refused

    def list_unreported_batches(self, peer_name: str) -> dict[str, SequenceSet]:
        if (record := self.record) is None or peer_name not in self._offers.local_ledgers:
            return {}
        return {
            site: found
            for site in self._offers.other_sites
            if (found := record.find_unreported_batches(site))
        }
