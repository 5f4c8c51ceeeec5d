"""Has the site's relays compare versions with the files that hold their slots.

A result depends only on the two files, so it is cached in memory and computed again after a restart.
"""

import itertools
from collections.abc import Iterable

from cachetools import LRUCache

from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry
from polaris_relay.model.supplements import Comparison
from polaris_relay.protocol.custody_messages import ComparisonReply, ComparisonRequest
from polaris_relay.protocol.network import Outbox

FilePair = tuple[FileKey, FileKey]
"""The original and the version."""

_MAX_RESULTS = 65_536
_MAX_ACTIVE_REQUESTS = 16
_REQUEST_TIMEOUT_S = 2.0
"""A relay that lacks the version does not answer. The request then goes to the end of the queue."""


class VersionComparer:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._results: LRUCache[FilePair, Comparison] = LRUCache(_MAX_RESULTS)
        self._queue: dict[FilePair, None] = {}
        self._request_times: dict[FilePair, float] = {}
        self._has_new_result = False

    def find_result(self, original: FileEntry, version: FileEntry) -> Comparison | None:
        digests = [entry.origin and entry.origin.data_digest for entry in (original, version)]
        return (
            Comparison()
            if digests[0] and digests[0] == digests[1]
            else self._results.get((original.file, version.file))
        )

    def take_progress(self) -> bool:
        """Return whether a result has arrived since the last call."""
        has_new_result, self._has_new_result = self._has_new_result, False
        return has_new_result

    def has_any_result(self, pairs: Iterable[FilePair]) -> bool:
        return any(pair in self._results for pair in pairs)

    def request_comparisons(self, pairs: Iterable[FilePair]) -> None:
        self._queue |= dict.fromkeys(pair for pair in pairs if pair not in self._request_times)

    def handle_reply(self, reply: ComparisonReply) -> None:
        self._results[pair := (reply.original, reply.version)] = reply.comparison
        self._has_new_result = True
        self._queue.pop(pair, None)
        self._request_times.pop(pair, None)

    def send_requests(self, relays: Iterable[str], now: float) -> None:
        for pair in [pair for pair, time in self._request_times.items() if now >= time + _REQUEST_TIMEOUT_S]:
            del self._request_times[pair]
            self._queue[pair] = None
        pairs = list(itertools.islice(self._queue, _MAX_ACTIVE_REQUESTS - len(self._request_times)))
        for pair in pairs:
            del self._queue[pair]
            self._request_times[pair] = now
        for relay, pair in itertools.product(relays, pairs):
            self._outbox.send(relay, ComparisonRequest(*pair))
