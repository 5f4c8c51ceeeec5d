"""Follows the files of fresh images as the relays report them, so that no share query has to find them.

A fresh image comes unasked. Once each of its files has been reported, the relays are told to claim it. Only
an image that has no receipt in time goes to the acquisition. Nothing here is evidence of a copy: a wrong
record delays a request or a claim.
"""

import math
from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import dataclass, field

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.share_queries import ShareQueryTracker
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry, Manifest, scale_retry_interval
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.timers import Timers

PUSH_GRACE_S = 1.0
"""Requests for a fresh image's files start this long after its manifest arrives, or later behind others."""
_MAX_GRACE_S = 5.0
_MAX_WAIT_DEADLINE_SHARE = 1 / 6
"""For this long, no file is requested while those of the image, or of an earlier one, are arriving."""
DISRUPTION_WINDOW_S = 3.0
"""No grace applies for this long after a relay or link has changed, because pushed files may be gone."""
MIN_FILES_PER_OBJECT = 48
"""The messages about an object cost as much as this many files."""
_MAX_RECORDED_FILES = 65_536
_MIN_FILES_PER_RECORD = 16


@dataclass(slots=True)
class _Record:
    files: set[FileKey] = field(default_factory=set)
    """The stored files until `manifest` arrives, and then the missing ones."""
    manifest: Manifest | None = None
    size: int = 0


@dataclass(slots=True)
class _Wait:
    file_count: int
    max_time: float
    """Arrivals prolong the wait until this time."""
    arrival_time: float = -math.inf


class PushedImages:
    def __init__(
        self, context: LedgerContext, holdings: SiteHoldings, share_queries: ShareQueryTracker
    ) -> None:
        self._context = context
        self._holdings = holdings
        self._share_queries = share_queries
        self._records: OrderedDict[ObjectKey, _Record] = OrderedDict()
        self._total_size = 0
        self._timeouts = Timers[SequenceNumber]()
        self._waits: dict[SequenceNumber, _Wait] = {}
        """In the order of the manifests' arrival."""
        self._file_count = 0
        self._disruption_time = context.start_time
        self.awaited = EMPTY_SEQUENCES
        """The images whose files or claims are on their way."""

    def admit_manifest(self, manifest: Manifest, now: float) -> None:
        key, context = manifest.object_key, self._context
        record = self._take_record(key)
        is_pushed = key.kind is ObjectKind.IMAGE and context.is_fresh(manifest, now)
        if not is_pushed or record.manifest or now <= self._disruption_time + DISRUPTION_WINDOW_S:
            return
        is_source = context.role is SiteRole.SOURCE  # It has sealed the files that its relays reported.
        missing = set() if is_source else {entry.file for entry in manifest.entries} - record.files
        self._await_image(manifest, now)
        if missing:
            self._put_record(key, _Record(missing, manifest))
        else:
            self._share_queries.request_claim(manifest)

    def handle_files_stored(self, files_by_key: Mapping[ObjectKey, list[FileKey]], now: float) -> None:
        for key, files in files_by_key.items():
            record = self._take_record(key)
            if record.manifest is None:
                record.files.update(files)
            else:
                record.files.difference_update(files)
                if wait := self._waits.get(record.manifest.sequence):
                    wait.arrival_time = now
            if record.files:
                self._put_record(key, record)
            elif record.manifest:
                self._await_image(record.manifest, now)
                self._share_queries.request_claim(record.manifest)

    def list_missing_entries(self, manifest: Manifest) -> list[FileEntry]:
        """Return the files that have not arrived, or none unless all arrivals of the image are known."""
        record = self._records.get(manifest.object_key)
        if record is None or record.manifest is None or record.manifest.sequence != manifest.sequence:
            return []
        return [entry for entry in manifest.entries if entry.file in record.files]

    def expect_no_push(self, manifest: Manifest) -> None:
        """Leave the missing files of `manifest` to the acquisition."""
        if self.list_missing_entries(manifest):
            self._release_images([manifest.sequence])

    def handle_disruption(self, now: float) -> None:
        """Pushes and reports may have been lost, so forget every image."""
        self._disruption_time, self._total_size = now, 0
        self._records.clear()
        self._release_images(list(self.awaited))

    def handle_tick(self, now: float) -> None:
        self._release_images(list(self.awaited & self._holdings.receipts))
        if not (expired := set(self._timeouts.take_due_items(now))):
            return
        arrival_time = -math.inf
        for sequence, wait in self._waits.items():
            arrival_time = max(arrival_time, wait.arrival_time)
            if sequence in expired and now < (due_time := min(arrival_time + PUSH_GRACE_S, wait.max_time)):
                expired.remove(sequence)
                self._timeouts.schedule_item(sequence, due_time)
        self._release_images(sorted(expired))

    def _await_image(self, manifest: Manifest, now: float) -> None:
        sequence = manifest.sequence
        if (wait := self._waits.get(sequence)) is None:
            max_wait_s = _MAX_WAIT_DEADLINE_SHARE * self._context.config.get_deadline_s(
                manifest.exposure.instrument
            )
            wait = _Wait(max(len(manifest.entries), MIN_FILES_PER_OBJECT), now + max_wait_s)
            self._waits[sequence], self.awaited = wait, self.awaited.with_number(sequence)
            self._file_count += wait.file_count
        grace_s = min(scale_retry_interval(PUSH_GRACE_S, self._file_count - wait.file_count), _MAX_GRACE_S)
        self._timeouts.cancel_item(sequence)
        self._timeouts.schedule_item(sequence, now + grace_s + self._context.lags.reply_lag_s)

    def _release_images(self, sequences: list[SequenceNumber]) -> None:
        for sequence in sequences:
            self._timeouts.cancel_item(sequence)
            if wait := self._waits.pop(sequence, None):
                self._file_count -= wait.file_count
        self.awaited -= SequenceSet.from_numbers(sequences)

    def _take_record(self, key: ObjectKey) -> _Record:
        record = self._records.pop(key, None) or _Record()
        self._total_size -= record.size
        return record

    def _put_record(self, key: ObjectKey, record: _Record) -> None:
        record.size = max(
            len(record.manifest.entries if record.manifest else record.files), _MIN_FILES_PER_RECORD
        )
        self._records[key] = record
        self._total_size += record.size
        while self._total_size > _MAX_RECORDED_FILES:
            self._take_record(next(iter(self._records)))
