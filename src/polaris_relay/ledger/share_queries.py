"""Asks a site's relays which files of a manifest they hold.

Receipts, repair, scrubbing, rebalancing and eviction all start from a survey. A survey ends when every
answering relay has replied, and a reply counts only while the relay has reported no loss after it.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

from polaris_relay.ledger.holdings import Shares, SiteHoldings, list_missing_indexes
from polaris_relay.model.custody_messages import RelayReport, ShareQuery, ShareReply
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.network import Outbox

QUERY_INTERVAL_S = 1.0


@dataclass(frozen=True)
class ShareQueryResult:
    manifest: Manifest
    query_id: int
    shares: Shares
    corrupt_indexes: list[int]

    @property
    def missing_entries(self) -> list[FileEntry]:
        return [self.manifest.entries[index] for index in list_missing_indexes(self.manifest, self.shares)]


ShareQueryCallback = Callable[[ShareQueryResult, float], None]


@dataclass
class _Survey:
    manifest: Manifest
    verify: bool
    callback: ShareQueryCallback
    shares: Shares = field(default_factory=dict)
    corrupt_indexes: set[int] = field(default_factory=set)
    next_query_times: dict[str, float] = field(default_factory=dict)
    generations: dict[str, int] = field(default_factory=dict)
    """Of the first query to each relay. Its reply follows the commit, whereas a report may precede it."""
    loss_versions: dict[str, int] = field(default_factory=dict)
    """Of each relay's last report without the sequence. An earlier reply may list a file that is lost."""


class ShareQueryTracker:
    def __init__(self, holdings: SiteHoldings, outbox: Outbox, rng: random.Random) -> None:
        self._holdings = holdings
        self._outbox = outbox
        self._rng = rng
        self._surveys: dict[int, _Survey] = {}

    def start_query(self, manifest: Manifest, callback: ShareQueryCallback, *, verify: bool = False) -> None:
        """`callback` runs exactly once, after the holdings have recorded the result."""
        self._surveys[self._rng.getrandbits(63)] = _Survey(manifest, verify, callback)

    def is_querying(self, key: ObjectKey) -> bool:
        return any(survey.manifest.object_key == key for survey in self._surveys.values())

    def handle_report(self, relay: str, report: RelayReport) -> None:
        previous = self._holdings.reports.get(relay)
        self._holdings.handle_report(relay, report)
        if self._holdings.reports.get(relay) is not report:
            return
        has_restarted = previous is None or previous.incarnation != report.incarnation
        for survey in self._surveys.values():
            if has_restarted:
                survey.generations.pop(relay, None)
                survey.loss_versions.pop(relay, None)
            if is_revoked := survey.manifest.sequence not in report.intact:
                survey.loss_versions[relay] = report.version
            if has_restarted or (is_revoked and survey.shares.get(relay)):
                survey.shares.pop(relay, None)
                survey.next_query_times.pop(relay, None)

    def handle_reply(self, relay: str, reply: ShareReply) -> None:
        known = self._holdings.reports.get(relay)
        if known is None or known.incarnation != reply.report.incarnation:
            return
        self.handle_report(relay, reply.report)
        if (survey := self._surveys.get(reply.query_id)) is None:
            return
        survey.corrupt_indexes.update(reply.corrupt)
        is_current = reply.report.version > survey.loss_versions.get(relay, 0)
        is_confirmed = is_current and survey.manifest.sequence in reply.report.intact
        if is_confirmed or not reply.held:
            survey.shares[relay] = reply.held
        elif reply.corrupt:
            survey.next_query_times.pop(relay, None)

    def advance_queries(self, now: float) -> None:
        """Finish the surveys that have all their replies, and send the queries that are due."""
        reports = self._holdings.reports
        for query_id, survey in list(self._surveys.items()):
            if reports.keys() <= survey.shares.keys():
                del self._surveys[query_id]
                shares = {relay: survey.shares[relay] for relay in reports}
                self._record_survey(survey, shares)
                survey.callback(
                    ShareQueryResult(survey.manifest, query_id, shares, sorted(survey.corrupt_indexes)), now
                )
        for query_id, survey in self._surveys.items():
            for relay, report in reports.items():
                if relay not in survey.shares and survey.next_query_times.get(relay, now) <= now:
                    interval_s = scale_retry_interval(QUERY_INTERVAL_S, len(survey.manifest.entries))
                    survey.next_query_times[relay] = now + interval_s
                    acknowledged = (report.incarnation, report.version)
                    generation = self._holdings.generations.get_newest(relay)
                    survey.generations.setdefault(relay, generation)
                    self._outbox.send(
                        relay, ShareQuery(query_id, survey.manifest, acknowledged, survey.verify, generation)
                    )

    def _record_survey(self, survey: _Survey, shares: Shares) -> None:
        self._holdings.record_survey(survey.manifest, shares)
        if not list_missing_indexes(survey.manifest, shares):
            for relay, report in self._holdings.reports.items():
                committed = min(survey.generations.get(relay, 0), report.generation or 0)
                self._holdings.generations.discard_older(relay, committed)
