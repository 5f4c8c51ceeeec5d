"""Which objects a site holds, and which relays each of them relies on.

Invariant: a sequence is in `receipts` only if a survey found every file, and every relay that held one
is answering and has reported no loss since. An empty or rolled-back relay disk, a quarantined file and a
lost relay catalog all show as a smaller `intact` set, and all withdraw the receipt in the same way.
A disk that is rolled back to an earlier, smaller share of an object still lists it as `intact`. That shows
as a smaller `confirmation_count`, which withdraws every receipt that relies on the relay.
A rolled-back ledger has no record of the losses that it has acknowledged since. Each withdrawal and each
reconnection therefore starts a generation, and an unaccepted `generation` withdraws the same receipts.
"""

import logging
from functools import reduce
from operator import or_

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.generations import Generations
from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.model.custody_messages import RelayReport
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import NetworkView
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.space import get_reserved_bytes

logger = logging.getLogger(__name__)

Shares = dict[str, list[int]]
"""The indexes of the manifest entries that each answering relay holds."""

_SHARE_PREFIX = "share/"
_PLACED_PREFIX = "placed/"


def list_missing_indexes(manifest: Manifest, shares: Shares) -> list[int]:
    return sorted(set(range(len(manifest.entries))).difference(*shares.values()))


class SiteHoldings:
    def __init__(
        self, config: ClusterConfig, site: str, incarnation: bytes, sets: DurableSets, now: float
    ) -> None:
        self._site = site
        self._sets = sets
        self.generations = Generations(sets, incarnation)
        self._placement = Placement(config)
        self._relays = config.list_nodes(site, NodeRole.RELAY)
        self._replacement_timeout_s = config.cluster.relay_replacement_timeout_s
        self.reports: dict[str, RelayReport] = {}
        """The newest report of each relay that is answering."""
        self._absence_times = dict.fromkeys(self._relays, now)
        self._live_peers: frozenset[str] = frozenset()
        self._receipts: SequenceSet | None = None
        # The set of correctly placed objects is named after the layout, so a resize empties it.
        self._placed_name = _PLACED_PREFIX + self._placement.compute_layout_id(site)
        for name in sets.list_names(_PLACED_PREFIX):
            if name != self._placed_name:
                sets[name] = EMPTY_SEQUENCES
        for name in sets.list_names(_SHARE_PREFIX):
            if name.removeprefix(_SHARE_PREFIX) not in self._relays:
                self._withdraw_receipts(sets[name])

    @property
    def complete(self) -> SequenceSet:
        """Objects whose files were all present when last seen, including those awaiting release."""
        return self._sets["complete"]

    @property
    def evicted(self) -> SequenceSet:
        return self._sets["evicted"]

    @property
    def receipts(self) -> SequenceSet:
        if self._receipts is None:
            self._receipts = self.complete - self.evicted - self._join_shares(list(self._absence_times))
        return self._receipts

    @property
    def misplaced(self) -> SequenceSet:
        return self.receipts - self._sets[self._placed_name]

    @property
    def has_all_relays(self) -> bool:
        return not self._absence_times

    def get_share(self, relay: str) -> SequenceSet:
        return self._sets[_SHARE_PREFIX + relay]

    def find_unavailable(self, now: float) -> SequenceSet:
        """Return the complete objects that wait for a relay which is absent and not yet given up."""
        if self.has_all_relays:
            return EMPTY_SEQUENCES
        deadline = now - self._replacement_timeout_s
        abandoned = [relay for relay, time in self._absence_times.items() if time < deadline]
        return self.complete - self.evicted - self.receipts - self._join_shares(abandoned)

    def has_free_space(self, reserve_multiple: float) -> bool:
        """Whether every answering relay has `reserve_multiple` times its reserve free."""
        return all(
            report.free_bytes >= reserve_multiple * get_reserved_bytes(report.capacity_bytes)
            for report in self.reports.values()
        )

    def handle_report(self, relay: str, report: RelayReport) -> None:
        if relay not in self._relays or relay not in self._live_peers:
            return
        known = self.reports.get(relay)
        if known and known.incarnation == report.incarnation and known.version >= report.version:
            return
        self.reports[relay] = report
        if self._absence_times.pop(relay, None) is not None:
            self._receipts = None
        if self._is_rolled_back(relay, report):
            if share := self.get_share(relay):
                logger.warning(
                    "the catalog of %s or of this ledger was lost or rolled back: withdrawn_receipt_count=%d",
                    relay,
                    len(share),
                )
            self._withdraw_receipts(share)
            self._start_generation(relay)
            self._sets.set_count(relay, 0)
        elif known is None or known.intact != report.intact:
            self._withdraw_receipts(self.get_share(relay) - report.intact)
        if known is None or known.incarnation != report.incarnation:
            self._start_generation(relay)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self._live_peers = view.live_peers
        for relay in [relay for relay in self.reports if relay not in view.live_peers]:
            del self.reports[relay]
            self._absence_times[relay] = now
            self._receipts = None

    def record_survey(self, manifest: Manifest, shares: Shares) -> None:
        sequence = manifest.sequence
        if list_missing_indexes(manifest, shares):
            if not any(sequence in self.get_share(relay) for relay in self._relays if relay not in shares):
                self._withdraw_receipts(SequenceSet.from_numbers([sequence]))
            return
        self._sets.set_membership("complete", sequence, True)
        self._sets.set_membership("evicted", sequence, False)
        self._sets.set_membership(self._placed_name, sequence, self._is_placed(manifest, shares))
        for relay in self._relays:
            self._record_share(relay, sequence, bool(shares.get(relay)))
        self._receipts = None

    def record_eviction(self, sequence: SequenceNumber) -> None:
        self._sets.set_membership("evicted", sequence, True)
        self._receipts = None

    def assign_shares(self, manifest: Manifest) -> Shares:
        """Return the share that each relay should hold."""
        shares: Shares = {relay: [] for relay in self._relays}
        for index, entry in enumerate(manifest.entries):
            for relay in self._placement.list_owners(self._site, entry):
                shares[relay].append(index)
        return shares

    def _is_rolled_back(self, relay: str, report: RelayReport) -> bool:
        if report.generation is not None and not self.generations.is_accepted(relay, report.generation):
            return True
        count = report.confirmation_count
        return count is not None and count < self._sets.get_count(relay)

    def _start_generation(self, relay: str) -> None:
        """Does nothing for an absent `relay`, whose next report starts one."""
        if (report := self.reports.get(relay)) and report.generation is not None:
            self.generations.start_generation(relay, report.generation)

    def _record_share(self, relay: str, sequence: SequenceNumber, has_files: bool) -> None:
        if not has_files and sequence in self.get_share(relay):
            self._start_generation(relay)
        self._sets.set_membership(_SHARE_PREFIX + relay, sequence, has_files)
        if has_files and (report := self.reports.get(relay)) and report.confirmation_count:
            self._sets.set_count(relay, report.confirmation_count)

    def _is_placed(self, manifest: Manifest, shares: Shares) -> bool:
        return all(
            sorted(shares.get(relay, [])) == indexes
            for relay, indexes in self.assign_shares(manifest).items()
        )

    def _join_shares(self, relays: list[str]) -> SequenceSet:
        return reduce(or_, map(self.get_share, relays), EMPTY_SEQUENCES)

    def _withdraw_receipts(self, sequences: SequenceSet) -> None:
        if sequences & self.complete:
            for relay in self.reports:
                if sequences & self.get_share(relay):
                    self._start_generation(relay)
            for name in ["complete", *self._sets.list_names(_SHARE_PREFIX)]:
                self._sets[name] -= sequences
            self._receipts = None
