"""What a ledger knows of its site's bucket.

The bucket is the truth: it holds an object if it has the manifest and no damage marker. The stored sets only
spare a restarted ledger a listing of ten years, and a listing that never ends corrects them.

Invariant: no object counts as held unless this process has just listed the damage markers, and has listed
which groups of manifests exist.
"""

import math

from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.object_store_messages import RecordKind

CONTACT_TIMEOUT_S = 10.0
ERROR_DURATION_S = 20.0
"""An error is reported for this long, which exceeds the interval at which the failed request is repeated."""
_SET_NAMES = {
    RecordKind.MANIFEST: "bucket_manifests",
    RecordKind.BATCH: "bucket_batches",
    RecordKind.DAMAGE: "bucket_damage",
}


class BucketContents:
    def __init__(self, sets: DurableSets, start_time: float) -> None:
        self._sets = sets
        self._start_time = start_time
        self._contact_time = self._error_time = -math.inf
        self._last_error: str | None = None
        self.is_reachable = False
        self.is_listed = False
        """Whether this process has listed every group. The stored sets may be new, or an old snapshot."""
        self.error: str | None = None
        self.uploaded = EMPTY_SEQUENCES
        """Objects whose files are in the bucket, and whose manifests are still to be written."""
        self.unmarked = EMPTY_SEQUENCES
        """Damaged objects whose markers are still to be written."""
        self.vanished = EMPTY_SEQUENCES
        """Objects whose manifests have left the bucket. Their files may still be there."""
        self.unreadable = dict.fromkeys(RecordKind, EMPTY_SEQUENCES)
        """Records that are listed, and cannot be restored."""

    def get_records(self, kind: RecordKind) -> SequenceSet:
        records: SequenceSet = getattr(self._sets, _SET_NAMES[kind])
        return records

    @property
    def stored(self) -> SequenceSet:
        """The objects that the bucket held when it last answered."""
        return self.get_records(RecordKind.MANIFEST) - self.get_records(RecordKind.DAMAGE) - self.unmarked

    @property
    def held(self) -> SequenceSet:
        return self.stored if self.is_reachable else EMPTY_SEQUENCES

    def may_have_files(self, sequence: SequenceNumber) -> bool:
        is_known = sequence in self.get_records(RecordKind.MANIFEST) or sequence in self.vanished
        return self.is_reachable and is_known

    def handle_tick(self, now: float) -> None:
        self.is_reachable = now < self._contact_time + CONTACT_TIMEOUT_S
        self.error = self._last_error if now < self._error_time + ERROR_DURATION_S else None
        if not self.is_reachable and now > self._start_time + CONTACT_TIMEOUT_S:
            self.error = self.error or f"no reply from the bucket: timeout_s={CONTACT_TIMEOUT_S:g}"

    def record_contact(self, now: float) -> None:
        if not self.is_reachable:
            self._last_error = None
        self._contact_time = now

    def record_listing(self, now: float, *, is_complete: bool) -> None:
        self.record_contact(now)
        self.is_listed = is_complete

    def record_error(self, error: str, now: float) -> None:
        self._last_error, self._error_time = error, now

    def update_records(self, kind: RecordKind, present: SequenceSet, absent: SequenceSet) -> None:
        if kind is RecordKind.MANIFEST:
            self.vanished = (self.vanished | (absent & self.get_records(kind))) - present
        setattr(self._sets, _SET_NAMES[kind], (self.get_records(kind) - absent) | present)

    def clear_records(self) -> None:
        """Delete the stored listing of a bucket that the site no longer uses."""
        for name in _SET_NAMES.values():
            setattr(self._sets, name, EMPTY_SEQUENCES)

    def record_upload(self, sequence: SequenceNumber) -> None:
        """Record that every file of the object has just been uploaded, or was found intact."""
        self.uploaded = self.uploaded.with_number(sequence)
        self.unmarked = self.unmarked.without_number(sequence)

    def record_damage(self, sequence: SequenceNumber) -> None:
        self.uploaded = self.uploaded.without_number(sequence)
        self.unmarked = self.unmarked.with_number(sequence)

    def record_unreadable(self, kind: RecordKind, sequence: SequenceNumber) -> None:
        self.unreadable[kind] = self.unreadable[kind].with_number(sequence)
        if kind is RecordKind.MANIFEST:  # Only an upload, which checks every file, may write a manifest.
            self.record_damage(sequence)

    def record_write(self, kind: RecordKind, sequence: SequenceNumber) -> None:
        written = SequenceSet.from_numbers([sequence])
        self.update_records(kind, written, EMPTY_SEQUENCES)
        self.unreadable[kind] -= written
        if kind is RecordKind.DAMAGE:
            self.unmarked -= written
