"""Keeps the monotonic readout times of the images without a batch across restarts of a ledger.

Without one, an age comes from the camera's clock, which may have stepped since the readout. A record is exact
while the host's wall clock and monotonic clock have the offset that it states. Otherwise it is a minimum age.
"""

import contextlib
from typing import NamedTuple

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import BatchManifest, Exposure
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

_KEY_PREFIX = "readout/"
_MAX_OFFSET_CHANGE_S = 1.0


class _Record(NamedTuple):
    sequence: SequenceNumber
    key: ObjectKey
    exposure: Exposure
    readout_monotonic: float
    offset_s: float
    """Of the wall clock from the monotonic clock."""


class ReadoutRecords:
    def __init__(self, context: LedgerContext, start_wall_time: float) -> None:
        self._context = context
        self._sequences = EMPTY_SEQUENCES
        current_offset_s = start_wall_time - context.start_time
        for record in context.catalog.list_state(_KEY_PREFIX).values():
            with contextlib.suppress(CorruptDataError):
                sequence, key, exposure, readout, offset_s = decode_record(record, _Record)
                self._sequences = self._sequences.with_number(sequence)
                if abs(offset_s - current_offset_s) < _MAX_OFFSET_CHANGE_S:
                    context.timeline.record_readout(key, exposure, readout)
                else:  # A reboot only shortens a monotonic age, and only a reboot makes it negative.
                    has_rebooted = readout > context.start_time
                    shift_s = offset_s - current_offset_s if has_rebooted else 0.0
                    context.timeline.record_latest_readout(key, exposure, readout + shift_s)

    def store_readouts(self, manifests: list[BatchManifest], finished: SequenceSet, now: float) -> None:
        """Also delete the records of `finished`, which then costs no sync of its own."""
        context, offset_s = self._context, self._context.get_wall_time() - now
        for sequence in self._sequences & finished:
            context.catalog.delete_state(f"{_KEY_PREFIX}{sequence}")
        self._sequences -= finished
        for manifest in manifests:
            key, exposure = manifest.object_key, manifest.exposure
            age_s = context.timeline.get_monotonic_age(key, exposure.instrument, exposure.readout_time, now)
            if age_s is not None and manifest.sequence not in finished:
                record = _Record(manifest.sequence, key, exposure, now - age_s, offset_s)
                context.catalog.put_state(
                    f"{_KEY_PREFIX}{manifest.sequence}", encode_record(record, is_fast=True)
                )
                self._sequences = self._sequences.with_number(manifest.sequence)
