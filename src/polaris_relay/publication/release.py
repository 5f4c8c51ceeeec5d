"""How a summit ledger issues tokens, and releases a manifest to the other sites. See docs/commit.md.

A token names the processes that were running before the image was submitted. The *extension* of its stamp
adds those that started later, but before any manifest of the image left the summit. Marks prove that.

A mark rules out every later extension, so marking waits until another site has answered a probe. An image
that is sealed just after a link has failed silently therefore still counts as unsent.

Invariants:
- Before a manifest leaves, this process and one *witness* mark its image. The witnesses are the two siblings,
  or the summit's relays if the ledger has no sibling.
- The incarnations of an extension are listed before any mark is set.
- The list joins the stamp only if processes that the token names, and that had no mark, overlap every pair
  that could have released the image: this process and a sibling, a single ledger, or all of its relays.
"""

import dataclasses
import math

from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.manifest import Manifest, Stamp
from polaris_relay.model.network import Envelope, Outbox
from polaris_relay.model.publication_messages import (
    ContactProbe,
    ContactReply,
    MarkReply,
    MarkRequest,
    StampNotice,
)
from polaris_relay.publication.acceptor import Acceptor
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.stamps import (
    TokenFlag,
    create_extension,
    encode_token,
    has_flag,
    list_incarnations,
)

_RETRY_INTERVAL_S = 0.25
_RELAY_POLL_INTERVAL_S = 0.5
_EXTENSION_TIMEOUT_S = 0.5
"""How long a manifest that could already leave waits for the replies that would extend its stamp."""
_MAJORITY_TIMEOUT_S = 20.0
"""How long a token or a release waits for ledgers that are starting. An ingest client retries for longer."""


@dataclasses.dataclass
class _Release:
    manifest: Manifest
    extension: Stamp
    is_first_mark: bool
    """Whether the token names this process, and it had no mark."""
    extension_deadline: float
    request_time: float = -math.inf
    first_marks: dict[str, bool] = dataclasses.field(default_factory=dict)
    """For each witness that has replied, whether the token names it and it had no mark."""


class ManifestReleaser:
    def __init__(
        self, config: ClusterConfig, replicas: ReplicaMonitor, acceptor: Acceptor, outbox: Outbox
    ) -> None:
        self._config = config
        self._replicas = replicas
        self._acceptor = acceptor
        self._outbox = outbox
        self._witnesses = replicas.siblings or config.list_nodes(replicas.site, NodeRole.RELAY)
        self._relay_incarnations: dict[str, bytes] = {}
        self._poll_time = -math.inf
        self._marks: dict[str, bytes] = {}
        """By image ID, the incarnation that asked for the mark first, so that its retries get one answer."""
        self._unprobed: dict[str, tuple[Manifest, float]] = {}
        """By image ID, each manifest that waits for the reply to a probe, and when its wait began."""
        self._probe_time = -math.inf
        self._token_deadline: float | None = None
        """Until when tokens are withheld. None while a token would name enough voters."""
        self._pending: dict[str, _Release] = {}
        self._released_ids: set[str] = set()
        self._new_releases: list[Manifest] = []

    def create_token(self) -> bytes:
        flags, incarnations = TokenFlag(0), list(self._list_voter_incarnations().values())
        if self._is_outage():
            flags |= TokenFlag.OUTAGE
        if self._relay_incarnations and len(self._relay_incarnations) == len(self._witnesses):
            flags |= TokenFlag.NAMES_ALL_RELAYS
            incarnations += self._relay_incarnations.values()
        return encode_token(self._replicas.incarnation, flags, incarnations)

    def check_token_readiness(self, now: float) -> None:
        """Raise RetryableError for a while if an image with a new token could not commit in this outage.

        After a power cut, the summit votes only through two replicas that the image's token names.
        """
        self._update_token_deadline(now)
        if self._token_deadline is not None and now < self._token_deadline:
            raise RetryableError(
                f"{self._replicas.node_name} hears neither a sibling nor the primary site, and waits for "
                f"remaining_s={self._token_deadline - now:.0f}"
            )

    def request_release(self, manifest: Manifest, now: float) -> bool:
        """Return whether `manifest` may leave now. If not, `take_releases` returns it once it may."""
        image_id = manifest.object_id
        if image_id in self._released_ids or self._acceptor.find_decision(image_id):
            return True
        if image_id in self._pending:
            return False
        if self._has_ledger_without_probes():
            self._unprobed.pop(image_id, None)
            return self._advance_release(self._start_release(manifest, now), now)
        if image_id not in self._unprobed:
            self._unprobed[image_id] = manifest, now
            if len(self._unprobed) == 1:
                self._send_probes(now)
        return False

    def take_releases(self) -> list[Manifest]:
        releases, self._new_releases = self._new_releases, []
        return releases

    def remove_image(self, image_id: str) -> None:
        """Forget the marks of an image whose batch is durable here. The decision now stands for them."""
        self._marks.pop(image_id, None)
        self._released_ids.discard(image_id)
        self._unprobed.pop(image_id, None)
        self._pending.pop(image_id, None)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source, message = envelope.source, envelope.message
        if isinstance(message, ContactReply):
            self._handle_contact(message.probe_time, now)
        if source not in self._witnesses:
            return
        if isinstance(message, MarkRequest) and message.image_id is not None:
            self._acceptor.merge_stamp(message.image_id, message.stamp)
            is_first = self._mark_image(message.image_id, message.requester)
            reply = MarkReply(message.image_id, message.requester, self._replicas.incarnation, is_first)
            self._outbox.send(source, reply)
        elif isinstance(message, MarkReply) and message.requester == self._replicas.incarnation:
            if not self._replicas.siblings:
                self._relay_incarnations[source] = message.witness
            if message.image_id is not None and (release := self._pending.get(message.image_id)):
                is_named = self._is_named(message.image_id, message.witness)
                release.first_marks[source] = message.is_first and is_named
                self._advance_pending([release], now)

    def handle_tick(self, now: float) -> None:
        self._update_token_deadline(now)
        if not self._replicas.siblings and now >= self._poll_time:
            self._poll_time = now + _RELAY_POLL_INTERVAL_S
            for relay in self._witnesses:
                self._outbox.send(relay, MarkRequest(None, self._replicas.incarnation))
        if self._unprobed and now >= self._probe_time:
            self._send_probes(now)
        self._advance_pending(list(self._pending.values()), now)

    def _update_token_deadline(self, now: float) -> None:
        sites = self._replicas.site, self._config.get_site(SiteRole.PRIMARY)
        if any(map(self._replicas.has_majority, sites)):
            self._token_deadline = None
        elif self._token_deadline is None:
            self._token_deadline = now + _MAJORITY_TIMEOUT_S

    def _list_remote_ledgers(self) -> list[str]:
        sites = (site for site in self._config.sites if site != self._replicas.site)
        return [ledger for site in sites for ledger in self._replicas.list_live_ledgers(site)]

    def _has_ledger_without_probes(self) -> bool:
        """Return whether a live ledger of release 0.3, which answers no probe, waits for manifests."""
        for site in self._config.sites:
            heartbeat = self._replicas.get_heartbeat(self._replicas.get_active_ledger(site))
            is_live = site != self._replicas.site and bool(self._replicas.list_live_ledgers(site))
            if is_live and not (heartbeat and heartbeat.is_active):
                return True
        return False

    def _send_probes(self, now: float) -> None:
        self._probe_time = now + _RETRY_INTERVAL_S
        for ledger in self._list_remote_ledgers():
            self._outbox.send(ledger, ContactProbe(now))

    def _handle_contact(self, probe_time: float, now: float) -> None:
        """Start the releases that the probe followed, unless their extension would name no proposer yet."""
        has_proposer = any(map(self._replicas.has_majority, self._config.processing_sites))

        def is_ready(image_id: str, start_time: float) -> bool:
            needs_proposer = not has_flag(self._acceptor.get_stamp(image_id), TokenFlag.OUTAGE)
            is_waiting = needs_proposer and not has_proposer and now < start_time + _MAJORITY_TIMEOUT_S
            return start_time <= probe_time and not is_waiting

        ready_ids = [image_id for image_id, (_, time) in self._unprobed.items() if is_ready(image_id, time)]
        manifests = [self._unprobed.pop(image_id)[0] for image_id in ready_ids]
        self._advance_pending([self._start_release(manifest, now) for manifest in manifests], now)
        if manifests and self._unprobed:
            self._send_probes(now)

    def _start_release(self, manifest: Manifest, now: float) -> _Release:
        image_id, own_incarnation = manifest.object_id, self._replicas.incarnation
        extension = create_extension(self._config, self._list_voter_incarnations())
        is_first = self._mark_image(image_id, own_incarnation) and self._is_named(image_id, own_incarnation)
        self._pending[image_id] = _Release(manifest, extension, is_first, now + _EXTENSION_TIMEOUT_S)
        return self._pending[image_id]

    def _is_outage(self) -> bool:
        """A standby ledger of release 0.3 would commit an image with an outage token without the summit.

        That release refuses a configuration in which any site has three ledgers.
        """
        primary_site, standby_site = self._config.processing_sites
        heartbeats = map(self._replicas.get_heartbeat, self._config.list_ledgers(standby_site))
        is_supported = any(heartbeat and heartbeat.is_active for heartbeat in heartbeats)
        is_supported |= any(len(self._config.list_ledgers(site)) > 1 for site in self._config.sites)
        return is_supported and not self._replicas.has_majority(primary_site)

    def _list_voter_incarnations(self) -> dict[str, bytes]:
        nodes, sites = self._config.nodes, self._config.sites
        return {
            ledger: incarnation
            for ledger, incarnation in self._replicas.incarnations.items()
            if sites[nodes[ledger].site].role is not SiteRole.ARCHIVE
        }

    def _is_named(self, image_id: str, incarnation: bytes) -> bool:
        return incarnation in list_incarnations(self._acceptor.get_stamp(image_id))

    def _mark_image(self, image_id: str, requester: bytes) -> bool:
        """Mark the image, and return whether no other process than `requester` has had it marked here."""
        if self._acceptor.find_decision(image_id):
            return False
        self._acceptor.merge_stamp(image_id, {})  # The deletion of this register later removes the mark.
        return self._marks.setdefault(image_id, requester) == requester

    def _advance_pending(self, releases: list[_Release], now: float) -> None:
        self._new_releases += [
            release.manifest for release in releases if self._advance_release(release, now)
        ]

    def _advance_release(self, release: _Release, now: float) -> bool:
        image_id = release.manifest.object_id
        stamp = self._acceptor.get_stamp(image_id)
        responsive = self._replicas.peers.view.responsive_peers.intersection(self._witnesses)
        is_extended = self._may_extend(release, stamp, release.first_marks)
        is_possible = self._may_extend(release, stamp, dict.fromkeys(responsive, True) | release.first_marks)
        is_waiting = is_possible and not is_extended and now < release.extension_deadline
        is_finished = self._has_witness_mark(release, stamp) and not is_waiting
        if is_finished:
            self._finish_release(image_id, release.extension if is_extended else None)
        elif now >= release.request_time:
            release.request_time = now + _RETRY_INTERVAL_S
            for witness in self._witnesses:
                self._outbox.send(witness, MarkRequest(image_id, self._replicas.incarnation, stamp))
        return is_finished

    def _has_witness_mark(self, release: _Release, stamp: Stamp) -> bool:
        """Relays need no mark if the image's token rules out an extension that would rely on them."""
        if release.first_marks or not self._witnesses:
            return True
        return not self._replicas.siblings and bool(stamp) and not has_flag(stamp, TokenFlag.NAMES_ALL_RELAYS)

    def _may_extend(self, release: _Release, stamp: Stamp, first_marks: dict[str, bool]) -> bool:
        if self._replicas.siblings:
            return release.is_first_mark and any(first_marks.values())
        are_relays_unmarked = all(first_marks.get(relay) for relay in self._witnesses)
        return release.is_first_mark or (has_flag(stamp, TokenFlag.NAMES_ALL_RELAYS) and are_relays_unmarked)

    def _finish_release(self, image_id: str, extension: Stamp | None) -> None:
        del self._pending[image_id]
        self._released_ids.add(image_id)
        if extension is not None:
            self._acceptor.merge_stamp(image_id, extension)
            for sibling in self._replicas.siblings:
                self._outbox.send(sibling, StampNotice(image_id, self._acceptor.get_stamp(image_id)))
