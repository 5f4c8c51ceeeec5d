"""Asks the standby site's relays which manifests they store, while that site's ledgers are silent.

Invariant: the relays of a read quorum and those of a write quorum overlap. The standby site confirms a
replacement without the primary site only when a write quorum stores its manifest.
"""

import math
from typing import NamedTuple

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.protocol.custody_messages import ManifestList, ManifestListRequest

_REQUEST_INTERVAL_S = 0.25
_EXPIRY_TIMEOUT_MULTIPLE = 2
"""After this many link timeouts, a relay that has not answered no longer offers its manifests."""


class _Reply(NamedTuple):
    request_time: float
    manifests: SequenceSet


class StandbyRelayPoll:
    def __init__(self, context: LedgerContext) -> None:
        self._context = context
        self._relays = context.config.list_nodes(context.config.get_site(SiteRole.STANDBY), NodeRole.RELAY)
        self._replies: dict[str, _Reply] = {}
        self._request_time = -math.inf
        self.write_quorum_size = len(self._relays) // 2 + 1

    @property
    def manifests_by_relay(self) -> dict[str, SequenceSet]:
        return {relay: reply.manifests for relay, reply in self._replies.items()}

    def has_read_quorum(self, since: float) -> bool:
        """Return whether enough relays have answered a request that was sent at or after `since`."""
        reply_count = sum(reply.request_time >= since for reply in self._replies.values())
        return reply_count + self.write_quorum_size > len(self._relays)

    def handle_list(self, relay: str, message: ManifestList) -> None:
        previous = self._replies.get(relay, _Reply(self._context.start_time, message.manifests))
        if relay in self._relays and previous.request_time <= message.request_time <= self._request_time:
            self._replies[relay] = _Reply(message.request_time, message.manifests)

    def expire_lists(self, now: float) -> None:
        oldest_time = now - _EXPIRY_TIMEOUT_MULTIPLE * self._context.config.settings.link_timeout_s
        self._replies = {
            relay: reply for relay, reply in self._replies.items() if reply.request_time > oldest_time
        }

    def request_lists(self, now: float) -> None:
        if now >= self._request_time + _REQUEST_INTERVAL_S:
            self._request_time = now
            for relay in self._relays:
                self._context.outbox.send(relay, ManifestListRequest(now))
