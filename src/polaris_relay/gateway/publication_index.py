"""A gateway's batch store, which also finds batches by their publication time. Cursors need that.

Invariant: each indexed batch has a row in `publications`. It is from the same transaction, or from the next
start if an earlier release has indexed the batch.
"""

import math
import time
from pathlib import Path

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.batch_store import FileBatchStore, _Entry

_QUIET_MARGIN_S = 120
"""Covers the time from a proposal until every current gateway knows its batch, and the clocks' errors."""
_QUIET_RESOLUTION_S = 60
_BACKFILL_PAGE_SIZE = 10_000
_SCHEMA = """
CREATE TABLE IF NOT EXISTS publications (
    publication_time REAL, epoch INTEGER, counter INTEGER, PRIMARY KEY (publication_time, epoch, counter)
) WITHOUT ROWID
"""
_SELECT_KEY = "SELECT epoch, counter FROM batches ORDER BY epoch, counter LIMIT 1 OFFSET ?"
_SELECT_PAGE = """
SELECT * FROM publications WHERE (publication_time, epoch, counter) > (?, ?, ?) ORDER BY 1, 2, 3 LIMIT ?
"""

Publication = tuple[float, float, float]
"""A publication time, an epoch and a counter."""


class GatewayBatchStore(FileBatchStore):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._database.write(_SCHEMA, key="publications")
        self._backfill_publications()
        ((newest_time,),) = self._database.query("SELECT max(publication_time) FROM publications")
        self.commit()
        self.quiet_time_s = 0
        self.recent = EMPTY_SEQUENCES
        """The batches that were published after `quiet_time_s`."""
        now = time.time()
        # Until it is current, a gateway may lack any batch after its newest one.
        self.advance_quiet_time(now + _QUIET_MARGIN_S if newest_time is None else min(now, newest_time))

    def put_batch(
        self,
        batch: CommittedBatch,
        commit_time: float | None = None,
        delivery: Delivery | None = None,
        readout_monotonic: float | None = None,
    ) -> None:
        super().put_batch(batch, commit_time, delivery, readout_monotonic)
        if batch.publication_time > self.quiet_time_s:
            self.recent = self.recent.with_number(batch.manifest.sequence)

    def advance_quiet_time(self, current_time: float, confirmed_time: float = -math.inf) -> None:
        """The gateway knows every batch that was committed by the Unix time `current_time`.

        This host's clock may be ahead, so a finite `confirmed_time` (model.site_clocks) limits that time.
        """
        if math.isfinite(confirmed_time):
            current_time = min(current_time, confirmed_time)
        quiet_time_s = (
            int(max(current_time - _QUIET_MARGIN_S, 0) // _QUIET_RESOLUTION_S) * _QUIET_RESOLUTION_S
        )
        if quiet_time_s != self.quiet_time_s:
            sequences, _ = self.list_publications((quiet_time_s, math.inf, 0), -1)
            unwritten = (
                key for key, item in self._unwritten.items() if item[1].publication_time > quiet_time_s
            )
            self.quiet_time_s, self.recent = quiet_time_s, sequences | SequenceSet.from_numbers(unwritten)

    def list_publications(self, after: Publication, limit: int) -> tuple[SequenceSet, Publication | None]:
        """Return up to `limit` indexed batches, or all for -1, and the last one if more may follow."""
        rows = self._database.query(_SELECT_PAGE, (*after, limit))
        sequences = SequenceSet.from_numbers(SequenceNumber(epoch, counter) for _, epoch, counter in rows)
        return sequences, rows[-1] if len(rows) == limit else None

    def find_publication_time(self, sequences: tuple[SequenceNumber, ...]) -> float:
        """Return the latest among those of `sequences` that are here."""
        headers = filter(None, map(self.get_header, sequences))
        return max((header.summary.publication_time for header in headers), default=math.inf)

    def _backfill_publications(self) -> None:
        """Add the rows of the batches that an earlier release has indexed.

        The first pass resumes where an interrupted start has ended. The second finds any other missing row.
        """
        ((batch_count,),) = self._database.query("SELECT count(*) FROM batches")
        clause = "(epoch, counter) >= (?, ?) ORDER BY epoch, counter LIMIT ?"
        for is_resuming in (True, False):
            ((row_count,),) = self._database.query("SELECT count(*) FROM publications")
            if row_count >= batch_count:
                return
            (start,) = self._database.query(_SELECT_KEY, (row_count if is_resuming else 0,))
            while entries := self._read_entries("batches", clause, *start, _BACKFILL_PAGE_SIZE):
                self._write_publications(entries)
                self.commit()
                start = entries[-1].header.sequence.epoch, entries[-1].header.sequence.counter + 1

    def _rebuild_index(self) -> None:
        self._database.write(_SCHEMA, key="publications")
        super()._rebuild_index()

    def _index_entries(self, entries: list[_Entry]) -> None:
        super()._index_entries(entries)
        self._write_publications(entries)

    def _write_publications(self, entries: list[_Entry]) -> None:
        for header in (entry.header for entry in entries):
            row = header.summary.publication_time, header.sequence.epoch, header.sequence.counter
            self._database.write("INSERT OR IGNORE INTO publications VALUES (?, ?, ?)", row, key=row)
