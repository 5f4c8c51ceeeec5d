"""Obtains the files that a site lacks: the backlog after an outage, repairs, and the refill of a disk.

Each object in the window repeats one cycle until the site holds it: survey the relays, then request the
missing files from a neighbor. Every urgency class has its own window, so memory and work per tick do not
depend on the size of the backlog, and a long class never hides a more urgent one.
"""

from dataclasses import dataclass, field
from functools import partial, reduce
from operator import and_, or_

from polaris_relay.ledger.share_queries import ShareQueryResult
from polaris_relay.ledger.site_state import BULK_SPACE_MULTIPLE, REFILL_SPACE_MULTIPLE, SiteState
from polaris_relay.ledger.source_selection import SourceSelector
from polaris_relay.model.config import NodeRole, SiteRole
from polaris_relay.model.custody_messages import FileRequest, FilesLost, Urgency
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

WINDOW_OBJECTS = 128
WINDOW_FILES = 6000
PUSH_GRACE_S = 1.0
"""A fresh image's files are pushed. Requests for them start this long after its manifest arrives."""
FRESH_RETRY_S = 1.0
MIN_RETRY_S = 2.0
MAX_RETRY_S = 16.0
DEFERRAL_FAILURE_COUNT = 4
DEFERRAL_S = 30.0
"""An object that no routable site holds leaves the window for this long, after that many requests."""


@dataclass(eq=False)
class Acquisition:
    manifest: Manifest
    urgency: Urgency
    request_time: float
    """No request is sent before this time."""
    survey_time: float | None = 0.0
    """When the next cycle starts. None while a survey runs."""
    missing: dict[FileKey, FileEntry] = field(default_factory=dict)
    arrived: set[FileKey] = field(default_factory=set)
    """Files stored since the last survey started."""
    queued_file_count: int = 0
    """Files of this object and of those before it in its window."""
    failure_count: int = 0
    source: str | None = None
    holders: list[str] = field(default_factory=list)


class Acquirer:
    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._sources = SourceSelector(state)
        self.acquisitions: dict[SequenceNumber, Acquisition] = {}
        self._deferred = EMPTY_SEQUENCES
        self._deferral_expiry_time = 0.0
        self._topology: object = None
        self._window_inputs: object = None

    def handle_files_stored(self, files: list[FileKey], now: float) -> None:
        object_keys = {file.object_key for file in files}
        for acquisition in self.acquisitions.values():
            if acquisition.manifest.object_key in object_keys:
                self._record_arrivals(acquisition, files, now)

    def handle_tick(self, now: float) -> None:
        state = self._state
        if not state.holdings.has_all_relays and now < state.start_time + state.config.cluster.link_timeout_s:
            return
        if now >= self._deferral_expiry_time:
            self._deferred, self._deferral_expiry_time = EMPTY_SEQUENCES, now + DEFERRAL_S
        self._follow_topology(now)
        self._update_window(now)
        for acquisition in self.acquisitions.values():
            if acquisition.survey_time is not None and acquisition.survey_time <= now:
                self._start_cycle(acquisition)

    def _record_arrivals(self, acquisition: Acquisition, files: list[FileKey], now: float) -> None:
        acquisition.arrived.update(files)
        acquisition.failure_count = 0
        for file in files:
            acquisition.missing.pop(file, None)
        if acquisition.survey_time is None:
            return
        if not acquisition.missing:
            self._start_cycle(acquisition)
        elif (
            acquisition.urgency is not Urgency.FRESH and acquisition.source and now < acquisition.survey_time
        ):
            acquisition.survey_time = max(acquisition.survey_time, now + MIN_RETRY_S)

    def _follow_topology(self, now: float) -> None:
        reports = self._state.holdings.reports
        topology = (set(self._state.view.live_links), {report.incarnation for report in reports.values()})
        if topology != self._topology:
            self._topology = topology
            self._sources.update_routes()
            self._deferred = EMPTY_SEQUENCES
            for acquisition in self.acquisitions.values():
                acquisition.request_time = now
                self._reset_backoff(acquisition, now)

    def _reset_backoff(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count = 0
        if acquisition.survey_time is not None:
            acquisition.survey_time = min(acquisition.survey_time, max(now, acquisition.request_time))

    def _update_window(self, now: float) -> None:
        state = self._state
        inventories = [state.inventories.get_inventory(site) for site in state.config.sites]
        can_refill = state.holdings.has_free_space(REFILL_SPACE_MULTIPLE)
        inputs = (
            (inventories, state.inventories.reachable_sites, self._topology, can_refill),
            (
                state.images.without_local_batch,
                state.images.without_known_batch,
                list(state.images.fresh_manifests),
            ),
            (self._deferred, len(self.acquisitions)),
        )
        if inputs == self._window_inputs:
            return
        self._window_inputs = inputs
        previous, self.acquisitions = self.acquisitions, {}
        for urgency, sequences in self._classify_needed(can_refill).items():
            self._fill_window(urgency, sequences, previous, now)

    def _classify_needed(self, can_refill: bool) -> dict[Urgency, SequenceSet]:
        state = self._state
        own = state.inventories.get_inventory(state.site)
        needed = own.manifests - own.receipts - (EMPTY_SEQUENCES if can_refill else own.evicted)
        if not needed:
            return {}
        peers = state.list_reachable_inventories()
        held_elsewhere = reduce(
            and_, (peer.receipts | peer.unavailable | peer.evicted for peer in peers), needed
        )
        # An absent relay's files are fetched again at once only if processing or another site needs them.
        needed -= (
            (own.unavailable & held_elsewhere) - state.images.without_local_batch - state.manifests.references
        )
        obtainable = (state.inventories.get_inventory(site).receipts for site in self._sources.routable_sites)
        needed -= self._deferred - reduce(or_, obtainable, EMPTY_SEQUENCES)
        members = {
            Urgency.FRESH: SequenceSet.from_numbers(state.images.fresh_manifests),
            Urgency.UNPROCESSED: state.images.without_known_batch,
            Urgency.REFERENCE: state.manifests.references,
            Urgency.BACKLOG: needed - held_elsewhere,
            Urgency.REFILL: needed,
        }
        classes = {}
        for urgency, sequences in members.items():
            classes[urgency] = needed & sequences
            needed -= sequences
        return classes

    def _fill_window(
        self,
        urgency: Urgency,
        sequences: SequenceSet,
        previous: dict[SequenceNumber, Acquisition],
        now: float,
    ) -> None:
        file_count = 0
        for object_count, sequence in enumerate(sequences):
            if object_count >= WINDOW_OBJECTS or (file_count >= WINDOW_FILES and object_count >= 2):
                return
            acquisition = previous.get(sequence)
            if acquisition is None:
                if (manifest := self._state.manifests.get_manifest(sequence)) is None:
                    continue
                acquisition = Acquisition(manifest, urgency, now + PUSH_GRACE_S * (urgency is Urgency.FRESH))
            holders = self._sources.list_holders(sequence)
            if holders != acquisition.holders:
                self._reset_backoff(acquisition, now)
            acquisition.urgency, acquisition.holders = urgency, holders
            self.acquisitions[sequence] = acquisition
            file_count += len(acquisition.manifest.entries)
            acquisition.queued_file_count = file_count

    def _start_cycle(self, acquisition: Acquisition) -> None:
        acquisition.survey_time = None
        acquisition.arrived.clear()
        self._state.share_queries.start_query(acquisition.manifest, partial(self._finish_cycle, acquisition))

    def _finish_cycle(self, acquisition: Acquisition, result: ShareQueryResult, now: float) -> None:
        manifest = acquisition.manifest
        missing_entries = result.missing_entries
        if not missing_entries:
            self._state.timeline.record_stage(manifest.object_key, "receipt", now)
        acquisition.missing = {e.file: e for e in missing_entries if e.file not in acquisition.arrived}
        if not acquisition.missing:
            acquisition.survey_time = now if missing_entries else now + FRESH_RETRY_S
        elif now < acquisition.request_time:
            acquisition.survey_time = acquisition.request_time
        elif self.acquisitions.get(manifest.sequence) is acquisition:
            self._request_missing(acquisition, now)
            self._schedule_retry(acquisition, now)

    def _schedule_retry(self, acquisition: Acquisition, now: float) -> None:
        acquisition.failure_count += 1
        is_fresh = acquisition.urgency is Urgency.FRESH
        backoff_s = min(MIN_RETRY_S * 2 ** min(acquisition.failure_count - 1, 10), MAX_RETRY_S)
        interval_s = FRESH_RETRY_S if is_fresh or not acquisition.holders else backoff_s
        acquisition.survey_time = now + scale_retry_interval(interval_s, acquisition.queued_file_count)
        if not acquisition.holders and acquisition.failure_count >= DEFERRAL_FAILURE_COUNT:
            self._announce_loss(acquisition, now)
            if not is_fresh:
                self._deferred = self._deferred.with_number(acquisition.manifest.sequence)

    def _announce_loss(self, acquisition: Acquisition, now: float) -> None:
        """Give up the files that the summit lost before another site had them, as if they never came."""
        state, manifest = self._state, acquisition.manifest
        is_overdue = state.estimate_age(manifest, now) > state.config.cluster.deadline_s / 2
        has_searched = state.holdings.has_all_relays and acquisition.source is not None
        if (
            state.role is SiteRole.SOURCE
            and manifest.sequence in state.images.without_local_batch
            and is_overdue
            and has_searched
            and not self._may_have_unreachable_copy(manifest.sequence)
        ):
            for site in state.config.processing_sites:
                state.outbox.send(
                    state.config.get_ledger(site), FilesLost(manifest.sequence, list(acquisition.missing))
                )

    def _may_have_unreachable_copy(self, sequence: SequenceNumber) -> bool:
        """Whether a site last listed a copy, or a neighbor, through which files leave, cannot be searched."""
        state = self._state
        links = [link.sites for link in state.config.links.values() if state.site in link.sites]
        for site in state.config.sites.keys() - {state.site}:
            inventory = state.inventories.get_inventory(site)
            if sequence in inventory.receipts or sequence in inventory.unavailable:
                return True
            is_searchable = site in state.inventories.reachable_sites and inventory.has_all_relays
            if not is_searchable and any(site in sites for sites in links):
                return True
        return False

    def _request_missing(self, acquisition: Acquisition, now: float) -> None:
        state, sequence = self._state, acquisition.manifest.sequence
        acquisition.source = self._sources.choose_source(sequence, acquisition.failure_count)
        has_space = acquisition.urgency <= Urgency.REFERENCE or state.holdings.has_free_space(
            BULK_SPACE_MULTIPLE
        )
        if acquisition.source is None or not has_space:
            return
        files_by_target = state.assign_files(acquisition.missing.values(), state.holdings.reports)
        request = FileRequest(
            files_by_target, acquisition.urgency, state.estimate_age(acquisition.manifest, now)
        )
        sources: list[str | None] = [acquisition.source]
        if acquisition.urgency is Urgency.FRESH:
            # The first choice may only have been reconnecting, and alerts cannot wait for its next turn.
            sources.append(self._sources.choose_source(sequence, 0))
        for site in filter(None, dict.fromkeys(sources)):
            for relay in state.config.list_nodes(site, NodeRole.RELAY):
                state.outbox.send(relay, request, acquisition.urgency.request_priority)
