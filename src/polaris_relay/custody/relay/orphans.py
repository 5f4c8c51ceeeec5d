"""Deletes orphans: stored files that no manifest lists and no open submission can add to one.

A relay asks every ledger of the cluster about the files that none of its confirmed manifests lists.

Invariants:
- A file is deleted only if every ledger has named it as an orphan, in answer to one query and within
  ORPHAN_QUERY_TIMEOUT_S. Silence, a lost catalog or a wrong clock can only delay that. The exception is a
  ledger that both of its siblings report as dead.
- Any use of the object at this relay since the query cancels the deletion.

The retention is therefore no part of the safety argument.
See journal/bugs/storage/k224-losing-uploads-fill-the-disks.md.
"""

import itertools
import logging
import math
import random
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.custody.relay.share_reporter import ShareReporter, StoreState
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.protocol.custody_messages import ORPHAN_QUERY_TIMEOUT_S, OrphanQuery, OrphanReply
from polaris_relay.protocol.network import Outbox
from polaris_relay.storage.space import REFILL_SPACE_MULTIPLE, get_reserved_bytes

logger = logging.getLogger(__name__)

RETENTION_S = 86_400.0
"""Leaves an operator a day to copy the files of an exposure that its camera has given up."""
LOW_SPACE_RETENTION_S = 5.0
"""Most files have their manifest by then, and need no query."""
_MIN_QUERY_INTERVAL_S = 60.0
"""For an old file that a ledger keeps, and that the store finds again."""
_SIBLING_COUNT = 2
_SCAN_INTERVAL_S = 2.0
_MAX_CANDIDATE_OBJECTS = 4096
_MAX_QUERIED_OBJECTS = 32
_MAX_FILES_PER_OBJECT = 256
"""The store reports the remaining files again."""


class _Candidate(NamedTuple):
    files: frozenset[FileKey]
    discovery_time: float
    age_s: float
    """Of the newest file at `discovery_time`, so that a restart does not start the retention again."""

    def is_due(self, retention_s: float, now: float) -> bool:
        wait_s = max(retention_s - self.age_s, min(retention_s, _MIN_QUERY_INTERVAL_S))
        return now >= self.discovery_time + wait_s


class OrphanCollector:
    def __init__(
        self,
        config: ClusterConfig,
        store: StoreState,
        reporter: ShareReporter,
        outbox: Outbox,
        rng: random.Random,
    ) -> None:
        self._ledgers = [ledger for site in config.sites for ledger in config.list_ledgers(site)]
        self._store = store
        self._reporter = reporter
        self._outbox = outbox
        self._rng = rng
        self._candidates: dict[ObjectKey, _Candidate] = {}
        """In the order of their discovery."""
        self._next_scan_time = self._deadline = -math.inf
        self._query_id: int | None = None
        self._pending_ledgers: set[str] = set()
        self._death_reports: Counter[str] = Counter()
        """By ledger, how many replies to the running query have named it as dead."""
        self._queried: dict[ObjectKey, frozenset[FileKey]] = {}
        """The files of the running query that every reply so far has named."""

    def record_use(self, keys: Iterable[ObjectKey]) -> None:
        for key in keys if self._queried else ():
            self._queried.pop(key, None)

    def handle_tick(self, now: float) -> None:
        if now < self._next_scan_time:
            return
        self._next_scan_time = now + _SCAN_INTERVAL_S
        for key, files in self._store.take_unlisted_files().items():
            self._update_candidate(key, frozenset(files[:_MAX_FILES_PER_OBJECT]), now)
        if self._candidates and now > self._deadline:
            self._send_query(now)

    def handle_reply(self, ledger: str, reply: OrphanReply, now: float) -> None:
        if reply.query_id != self._query_id or ledger not in self._pending_ledgers or now > self._deadline:
            return
        self._pending_ledgers.remove(ledger)
        orphans = frozenset(reply.files)
        self._queried = {key: files & orphans for key, files in self._queried.items()}
        self._death_reports.update(set(reply.dead_ledgers))
        if any(self._death_reports[pending] < _SIBLING_COUNT for pending in self._pending_ledgers):
            return
        queried, self._queried, self._deadline = self._queried, {}, -math.inf
        for key, files in queried.items():
            self._candidates.pop(key, None)
            if files and self._reporter.delete_files(key, sorted(files)):
                message = "deleting %d files of %s that no manifest lists"
                logger.warning(message, len(files), key, extra={"image_id": key.object_id})

    def _update_candidate(self, key: ObjectKey, files: frozenset[FileKey], now: float) -> None:
        if files and (known := self._candidates.get(key)) and files <= known.files:
            self._candidates[key] = known._replace(files=files)
            return
        self._candidates.pop(key, None)
        if files and len(self._candidates) < _MAX_CANDIDATE_OBJECTS:
            self._candidates[key] = _Candidate(files, now, self._store.get_unlisted_age_s(key))

    def _send_query(self, now: float) -> None:
        low_bytes = REFILL_SPACE_MULTIPLE * get_reserved_bytes(self._store.capacity_bytes)
        needs_space = self._store.free_bytes < low_bytes
        retention_s = LOW_SPACE_RETENTION_S if needs_space else RETENTION_S
        due = ((key, item.files) for key, item in self._candidates.items() if item.is_due(retention_s, now))
        self._queried = dict(itertools.islice(due, _MAX_QUERIED_OBJECTS))
        if self._queried:
            self._query_id, self._deadline = self._rng.getrandbits(63), now + ORPHAN_QUERY_TIMEOUT_S
            self._pending_ledgers, self._death_reports = set(self._ledgers), Counter()
            query = OrphanQuery(self._query_id, sorted(itertools.chain(*self._queried.values())), needs_space)
            for ledger in self._ledgers:
                self._outbox.send(ledger, query)
