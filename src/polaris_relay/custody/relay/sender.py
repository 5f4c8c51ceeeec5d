"""Decides which peer gets which file: new files are pushed down the routing tree, others are requested.

Nothing here is durable. A push that is dropped (a restart, an expiry, a dead peer) costs time only,
because the ledger of a site that lacks a file requests it.
"""

import heapq
import random
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.placement import Placement
from polaris_relay.custody.relay.instructions import Instruction, LookUpCustody, VerifyFile
from polaris_relay.custody.relay.push_credits import PushCredits
from polaris_relay.custody.relay.transfer_queue import FileTransfer, TransferQueue
from polaris_relay.custody.relay.urgency import UrgencyTracker
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.custody_messages import (
    CustodySignal,
    FileCustody,
    FileRequest,
    Forwarding,
    Refusal,
    Urgency,
)
from polaris_relay.protocol.network import NetworkView, Outbox
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.transport.routing import find_tree_path, list_neighbors, list_tree_neighbors

MAX_PUSHED_FILES = 16_384
PUSH_LIFETIME_S = 600.0
SUBSTITUTION_DELAY_S = 5.0
"""How long the topology must be stable before a request for an unreachable relay goes to its sibling."""
RECONNECTION_GRACE_S = 2.0
"""The relays of a site reconnect one by one. For this long after the first, a push waits for its own relay.

Otherwise the first relay would get every waiting file, and lack most references.
See journal/decisions/site-recovery.md.
"""
RESUMPTION_TIMEOUT_S = 10.0
"""Requested files resume by themselves after an outage this brief, without waiting for a new request."""
BYPASS_DEADLINE_SHARE = 1 / 6
"""A fresh file that has not left the summit after this share of the deadline also takes each bypass."""


@dataclass(slots=True)
class _Push:
    forwarding: Forwarding
    order: SchedulingKey
    expiry_time: float
    finished_sites: tuple[str, ...]
    """The site that the file came from, and the sites that have taken custody."""
    available: RangeSet = EMPTY_RANGES
    peers_by_site: dict[str, str] = field(default_factory=dict)
    uses_bypass: bool = False


@dataclass(slots=True)
class _DeferredRequest:
    """Requested files whose target has not connected yet, or has just disconnected."""

    target: str
    files: dict[FileKey, SchedulingKey]
    expiry_time: float


class FileSender:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        urgencies: UrgencyTracker,
        outbox: Outbox,
        instructions: list[Instruction],
        rng: random.Random,
    ) -> None:
        self._config = config
        self._site = config.nodes[node_name].site
        self._placement = Placement(config)
        self._urgencies = urgencies
        self._outbox = outbox
        self._instructions = instructions
        self._create_query_id = partial(rng.getrandbits, 63)
        self.queues: dict[str, TransferQueue] = {}
        """One queue for each live peer relay."""
        self._pushes: dict[FileKey, _Push] = {}
        self._unsynced_uploads: dict[FileKey, RangeSet] = {}
        """The readable blocks of each upload that is pushed or withheld, and not durable yet."""
        self._credits = PushCredits(config, self._site)
        # An archive forwards only on a detour, so its pushes usually end by expiry.
        self._is_archive = config.sites[self._site].role is SiteRole.ARCHIVE
        self._push_lifetime_s = config.settings.deadline_s if self._is_archive else PUSH_LIFETIME_S
        self._grace_end_times: dict[str, float] = {}
        """Sites whose first relay has just connected."""
        self._downstream_sites: list[str] = []
        self._is_source = config.sites[self._site].role is SiteRole.SOURCE
        self._bypass_sites: list[str] = []
        """At the summit, the processing sites whose direct link is live and not in the routing tree."""
        self._bypass_times: list[tuple[float, FileKey]] = []
        """A heap."""
        self._stalled_peers: frozenset[str] = frozenset()
        self._topology_time = 0.0
        self._deferred_requests: list[_DeferredRequest] = []
        self._suspect_files: dict[FileKey, None] = {}

    @property
    def has_downstream_sites(self) -> bool:
        return bool(self._downstream_sites)

    @property
    def has_transfers(self) -> bool:
        return any(queue.has_transfers for queue in self.queues.values())

    def push_upload(
        self,
        file: FileKey,
        forwarding: Forwarding,
        order: SchedulingKey,
        now: float,
        unsynced_blocks: RangeSet | None = None,
    ) -> None:
        """Push a camera's file, or its `unsynced_blocks`, unless it needs a credit and gets none."""
        previous_blocks = self._unsynced_uploads.pop(file, None)
        if unsynced_blocks is not None:
            self._unsynced_uploads[file] = unsynced_blocks
        elif previous_blocks == file.all_blocks:
            return
        order = self._urgencies.rank_object(file.object_key, order, now)
        needs_credit = order.urgency <= Urgency.UNPROCESSED and file not in self._pushes
        if needs_credit and not self._credits.admit_file(file, forwarding, order, now):
            self._push_admitted_images(now)
        else:
            self._push_own_file(file, forwarding, order, now)

    def abort_upload(self, file: FileKey) -> None:
        if self._unsynced_uploads.pop(file, None) is not None:
            self._credits.take_file(file)
            self.drop_file(file)

    def push_file(
        self,
        custody: FileCustody,
        forwarding: Forwarding,
        order: SchedulingKey,
        origin_site: str,
        now: float,
    ) -> None:
        """Forward the blocks in `custody` to every downstream site. `order` is from `rank_object`."""
        file = custody.file
        push = self._pushes.get(file)
        is_new = push is None
        if push is None:
            if self._is_archive and not self._downstream_sites and not order.is_fresh:
                return  # Only a fresh file gains from a detour that opens later.
            expiry_time = now + self._push_lifetime_s
            push = self._pushes[file] = _Push(forwarding, order, expiry_time, (origin_site,))
            if self._is_source and order.is_fresh:
                delay_s = BYPASS_DEADLINE_SHARE * self._config.get_deadline_s(order.instrument)
                heapq.heappush(self._bypass_times, (now + delay_s, file))
        push.available |= custody.blocks
        self._route_push(file, push, now, is_new=is_new)

    def handle_image_resolved(self, object_key: ObjectKey, now: float) -> None:
        self._credits.return_credit(object_key, now)
        self._demote_object(object_key, Urgency.BACKLOG)
        self._push_admitted_images(now)

    def _push_admitted_images(self, now: float) -> None:
        for image in self._credits.take_admitted_images(now):
            for file, forwarding in image.files.items():
                self._push_own_file(file, forwarding, image.order, now)

    def _push_own_file(
        self, file: FileKey, forwarding: Forwarding, claimed: SchedulingKey, now: float
    ) -> None:
        order = self._urgencies.rank_object(file.object_key, claimed, now)
        blocks = self._unsynced_uploads.get(file) or file.all_blocks
        self.push_file(FileCustody(file, blocks), forwarding, order, self._site, now)

    def _demote_object(self, object_key: ObjectKey, urgency: Urgency) -> None:
        for queue in self.queues.values():
            queue.demote_object(object_key, urgency)

    def defer_archiving(self, is_deferred: bool) -> None:
        """Send only fresh files, and those that an alert or a second site may wait for, or again all."""
        for peer, queue in self.queues.items():
            queue.lowest_sent_urgency = (
                self._get_lowest_alert_urgency(peer) if is_deferred else Urgency.REFILL
            )

    def drop_file(self, file: FileKey) -> None:
        """Stop sending a file that this relay no longer holds."""
        self._pushes.pop(file, None)
        for queue in self.queues.values():
            queue.remove_transfer(file)

    def handle_request(self, request: FileRequest, sent_time: float) -> None:
        for target, files in request.files_by_target.items():
            if target in self._config.nodes:
                claimed = SchedulingKey(request.urgency, sent_time - request.age_s, request.instrument)
                callback = partial(self._send_requested, target, claimed)
                is_for_archiving = request.urgency > self._get_lowest_alert_urgency(target)
                self._instructions.append(
                    LookUpCustody(
                        files,
                        callback,
                        request_key=(target, request.urgency),
                        is_for_archiving=is_for_archiving,
                    )
                )

    def handle_signal(self, peer: str, signal: CustodySignal, now: float) -> None:
        if (queue := self.queues.get(peer)) is None:
            return
        for custody in signal.files:
            if queue.handle_custody(custody, signal.query_id, now):
                self._finish_push(custody.file, self._config.nodes[peer].site)
            elif custody.refusal is Refusal.CHECKSUM_MISMATCH:
                self._suspect_files[custody.file] = None

    def handle_view(self, view: NetworkView, now: float) -> None:
        peers = sorted(peer for peer in view.live_peers if self._config.nodes[peer].role is NodeRole.RELAY)
        downstream_sites = self._list_downstream_sites(view)
        neighbors = list_neighbors(self._config, view.live_links, self._site) if self._is_source else []
        self._bypass_sites = [
            site
            for site in neighbors
            if site in self._config.processing_sites and site not in downstream_sites
        ]
        previous_stalls, self._stalled_peers = self._stalled_peers, view.stalled_peers.intersection(peers)
        if peers == list(self.queues) and downstream_sites == self._downstream_sites:
            if previous_stalls != self._stalled_peers:
                self._route_fresh_pushes(now)
            return
        for site in self._find_sites(peers) - self._find_sites(self.queues):
            self._grace_end_times[site] = now + RECONNECTION_GRACE_S
        for peer in sorted(self.queues.keys() - peers):
            files = {
                item.file: item.order for item in self.queues[peer].list_transfers() if not item.forwarding
            }
            self._deferred_requests.append(_DeferredRequest(peer, files, now + RESUMPTION_TIMEOUT_S))
        self.queues = {
            peer: self.queues.get(peer) or TransferQueue(self._config, self._create_query_id)
            for peer in peers
        }
        self._downstream_sites = downstream_sites
        self._topology_time = now
        self._route_pushes(now)
        for request in self._deferred_requests:
            if request.target in self.queues:
                self._queue_files(self.queues[request.target], request.files, now)
        self._deferred_requests = [item for item in self._deferred_requests if item.target not in self.queues]

    def handle_tick(self, now: float) -> None:
        self._credits.handle_tick(now)
        self._push_admitted_images(now)
        self._deferred_requests = [item for item in self._deferred_requests if item.expiry_time > now]
        for site in [site for site, end_time in self._grace_end_times.items() if end_time <= now]:
            del self._grace_end_times[site]
            if not self.queues.keys() >= set(self._placement.list_relays(site)):
                self._route_pushes(now)
        while self._bypass_times and self._bypass_times[0][0] <= now:
            _, file = heapq.heappop(self._bypass_times)
            if push := self._pushes.get(file):
                push.uses_bypass = True
                if self._bypass_sites:
                    self._route_push(file, push, now, is_new=False)
        for object_key in self._urgencies.take_expired(now):
            self._demote_object(object_key, Urgency.UNPROCESSED)
        for queue in self.queues.values():
            queue.handle_tick(now)
        # A refusal can come from the receiver's bad disk, so only a local check quarantines the local copy.
        for file in self._suspect_files:
            self._instructions.append(VerifyFile(file, partial(self._handle_verification, file)))
        self._suspect_files.clear()
        while self._pushes:
            file, push = next(iter(self._pushes.items()))
            if push.expiry_time > now and len(self._pushes) <= MAX_PUSHED_FILES:
                break
            self.drop_file(file)

    def send_queries(self, now: float) -> None:
        for peer, queue in self.queues.items():
            for query in queue.take_queries(now):
                self._outbox.send(peer, query, query.priority)

    def _get_lowest_alert_urgency(self, peer: str) -> Urgency:
        is_archive = self._config.sites[self._config.nodes[peer].site].role is SiteRole.ARCHIVE
        return Urgency.FRESH if is_archive else Urgency.REFERENCE

    def _list_downstream_sites(self, view: NetworkView) -> list[str]:
        source_site = self._config.get_site(SiteRole.SOURCE)
        upstream_sites = find_tree_path(self._config, view.live_links, self._site, source_site) or []
        neighbors = list_tree_neighbors(self._config, view.live_links, self._site)
        return [site for site in neighbors if site not in upstream_sites]

    def _find_sites(self, peers: Iterable[str]) -> set[str]:
        return {self._config.nodes[peer].site for peer in peers}

    def _route_pushes(self, now: float) -> None:
        for file, push in self._pushes.items():
            self._route_push(file, push, now, is_new=False)

    def _route_fresh_pushes(self, now: float) -> None:
        for file, push in self._pushes.items():
            if push.order.apply_deadline(self._config, now).is_fresh:
                self._route_push(file, push, now, is_new=False)

    def _route_push(self, file: FileKey, push: _Push, now: float, *, is_new: bool) -> None:
        previous_peers = push.peers_by_site
        push.peers_by_site = {}
        uses_bypass = push.uses_bypass and push.order.apply_deadline(self._config, now).is_fresh
        for site in self._downstream_sites + (self._bypass_sites if uses_bypass else []):
            if site not in push.finished_sites:
                peer = self._choose_peer(file, push, site, previous_peers.get(site))
                if peer is not None:
                    push.peers_by_site[site] = peer
        for site, peer in previous_peers.items():
            if peer in self.queues and push.peers_by_site.get(site) != peer:
                self.queues[peer].remove_transfer(file)
        for site, peer in push.peers_by_site.items():
            if previous_peers.get(site) == peer and self.queues[peer].add_blocks(file, push.available):
                continue
            order = push.order if is_new else self._urgencies.rank_object(file.object_key, push.order, now)
            # A fresh file that has just arrived cannot be downstream, which saves the query's round trip.
            acknowledged = EMPTY_RANGES if is_new and order.is_fresh else None
            transfer = FileTransfer(file, order, push.available, push.forwarding, acknowledged)
            self.queues[peer].add_transfer(transfer)

    def _choose_peer(self, file: FileKey, push: _Push, site: str, current_peer: str | None) -> str | None:
        if current_peer in self.queues:
            transfer = self.queues[current_peer].get_transfer(file)
            if transfer is not None and transfer.has_started:
                return current_peer
        candidates = self._placement.list_relays(site) if site in self._grace_end_times else self.queues
        peer = self._placement.choose_relay(site, push.forwarding.placement_index, candidates)
        if peer in self._stalled_peers and push.order.is_fresh:
            responsive_peers = self.queues.keys() - self._stalled_peers
            peer = (
                self._placement.choose_relay(site, push.forwarding.placement_index, responsive_peers) or peer
            )
        return peer if peer in self.queues else None

    def _finish_push(self, file: FileKey, site: str) -> None:
        if (push := self._pushes.get(file)) is not None:
            finished_sites = {*push.finished_sites, site}
            push.finished_sites = tuple(sorted(finished_sites))
            if site != self._site and finished_sites.issuperset(self._downstream_sites):
                del self._pushes[file]

    def _send_requested(
        self, target: str, claimed: SchedulingKey, held: list[FileCustody], now: float
    ) -> None:
        files = {custody.file: claimed for custody in held if custody.is_complete}
        for file in files if self._is_source and self._config.nodes[target].site != self._site else ():
            if (forwarding := self._credits.take_file(file)) and claimed.is_fresh:
                self._push_own_file(file, forwarding, claimed, now)
        if (queue := self._find_request_queue(target, now)) is None:
            self._deferred_requests.append(_DeferredRequest(target, files, now + RECONNECTION_GRACE_S))
        else:
            self._queue_files(queue, files, now)

    def _queue_files(self, queue: TransferQueue, files: dict[FileKey, SchedulingKey], now: float) -> None:
        for file, claimed in files.items():
            order = self._urgencies.rank_object(file.object_key, claimed, now)
            queue.add_transfer(FileTransfer(file, order, file.all_blocks))

    def _find_request_queue(self, target: str, now: float) -> TransferQueue | None:
        site = self._config.nodes[target].site
        if target in self.queues or site == self._site or now < self._topology_time + SUBSTITUTION_DELAY_S:
            return self.queues.get(target)
        substitute = self._placement.choose_relay(site, 0, self.queues)
        return None if substitute is None else self.queues[substitute]

    def _handle_verification(self, file: FileKey, is_intact: bool, now: float) -> None:
        if not is_intact:
            self.drop_file(file)
