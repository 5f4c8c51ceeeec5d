"""Produces payloads. A *payload* is the bytes of one batch in a stream, without its Checkpoint.

Invariant: a payload depends only on its batch, late flag, format, selector and warnings. Streams and workers
therefore share it, and a stream that has released one can encode it again.
"""

import time
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec
from blake3 import blake3
from cachetools import LRUCache

from polaris_relay.gateway.columns import JoinedColumns
from polaris_relay.gateway.encoding import EncodedBatch, StreamFormat
from polaris_relay.gateway.scheduler import Account, Computation, Steps
from polaris_relay.gateway.shared_cache import SharedCache
from polaris_relay.gateway.sky_selections.selector import AlertSelector, SelectedAlerts
from polaris_relay.model.sequence import SequenceNumber

PAYLOAD_CACHE_BYTES = 16 * 1024**2
_MIN_SOURCE_FRACTION = 0.9
"""A source of which a list needs less is not encoded for it, so that a costly selector does no extra work."""
_MAX_ENCODED_PARTS = 2
"""Each costs an evaluation of the selector."""
_SLOW_SELECTION_S = 1.0
"""A selection that took longer is kept, because its payloads may have the wrong late flag by then."""
_MAX_KEPT_ALERTS = 1_000_000
_decode_payloads = msgspec.msgpack.Decoder(list[bytes]).decode


class PayloadKey(NamedTuple):
    sequence: SequenceNumber
    stream_format: StreamFormat
    selector_key: tuple[str, ...]
    is_late: bool
    warnings: tuple[str, ...] = ()


class Part(NamedTuple):
    source: "BatchList"
    index_pairs: list[tuple[int, int]]
    """For each batch of the part, its index in the divided list and in `source`."""


class BatchList:
    """Batches that are encoded together, so that a selector is evaluated once for all of them."""

    def __init__(
        self, batches: Sequence[EncodedBatch], late_flags: Sequence[bool], warnings: tuple[str, ...] = ()
    ) -> None:
        self.batches = batches
        self.late_flags = late_flags
        self.warnings = warnings
        identities = [batch.identity for batch in batches]
        self.digest = blake3(msgspec.msgpack.encode((identities, late_flags, warnings))).digest()
        self.divisions: list[list[Part]] = []
        """Ways to take the payloads from lists that more streams need, the best first."""
        self.is_preview = False

    @cached_property
    def _columns(self) -> JoinedColumns:
        return JoinedColumns([batch.columns for batch in self.batches])

    def select_alerts(self, selector: AlertSelector) -> Steps[list[SelectedAlerts]]:
        if len(self.batches) > 1 and not (selector.reads_extras or selector.needs_history):
            yield from selector.verify_selections()
            selected = yield from selector.select_alerts(self._columns)
            return selected.split_batches(self._columns)
        selections = []
        for batch in self.batches:
            selections.append((yield from batch.select_alerts(selector)))
        return selections


class PayloadEncoder:
    def __init__(self, shared_cache: SharedCache) -> None:
        self.shared_cache = shared_cache
        self._payloads = LRUCache[PayloadKey, bytes](
            PAYLOAD_CACHE_BYTES, lambda payload: min(len(payload), PAYLOAD_CACHE_BYTES)
        )
        """For the streams whose own task sends a batch, so that they share one copy."""
        self._slow_selections = LRUCache[tuple[bytes, bytes], SelectedAlerts](
            _MAX_KEPT_ALERTS, lambda selected: min(100 + len(selected.indexes), _MAX_KEPT_ALERTS)
        )
        self._computations: WeakValueDictionary[bytes, Computation[list[bytes]]] = WeakValueDictionary()

    def find_payload(self, key: PayloadKey) -> bytes | None:
        return self._payloads.get(key)

    def intern_payload(self, key: PayloadKey, payload: bytes) -> bytes:
        return self._payloads.setdefault(key, payload)

    async def load_payload(
        self, key: PayloadKey, batch: EncodedBatch, selector: AlertSelector, account: Account
    ) -> bytes:
        """`key` names `batch` and `selector`."""
        inputs = BatchList([batch], [key.is_late], key.warnings), key.stream_format, selector
        computation = self.share_computation(Computation(self.encode_payloads(*inputs)), *inputs)
        (payload,) = await account.run_computation(computation)
        self._payloads[key] = payload
        return payload

    def share_computation(
        self,
        computation: Computation[list[bytes]],
        batches: BatchList,
        stream_format: StreamFormat,
        selector: AlertSelector,
    ) -> Computation[list[bytes]]:
        """Return the running computation of the same payloads, or else register and return `computation`."""
        return self._computations.setdefault(_create_key(batches, stream_format, selector), computation)

    def encode_payloads(
        self, batches: BatchList, stream_format: StreamFormat, selector: AlertSelector
    ) -> Steps[list[bytes]]:
        """No worker waits for another: each encodes what it does not find in the shared cache."""
        for parts in () if selector.reads_extras or selector.needs_history else batches.divisions:
            if (results := self._find_parts(parts, stream_format, selector)) is None:
                continue
            payloads = [b""] * len(batches.batches)
            for (source, index_pairs), result in zip(parts, results, strict=True):
                result = result or (yield from self._encode_list(source, stream_format, selector))
                for index, source_index in index_pairs:
                    payloads[index] = result[source_index]
            return payloads
        return self._find_payloads(batches, stream_format, selector) or (
            yield from self._encode_list(batches, stream_format, selector)
        )

    def _find_parts(
        self, parts: list[Part], stream_format: StreamFormat, selector: AlertSelector
    ) -> list[list[bytes] | None] | None:
        """Return the cached payloads of each source, or None if to encode the others would be extra work."""
        results = []
        for source, index_pairs in parts:
            results.append(result := self._find_payloads(source, stream_format, selector))
            is_wasteful = len(index_pairs) < _MIN_SOURCE_FRACTION * len(source.batches)
            if result is None and (is_wasteful or results.count(None) > _MAX_ENCODED_PARTS):
                return None
        return results

    def _find_payloads(
        self, batches: BatchList, stream_format: StreamFormat, selector: AlertSelector
    ) -> list[bytes] | None:
        data = self.shared_cache.get_value(_create_key(batches, stream_format, selector))
        return None if data is None else _decode_payloads(data)

    def _select_alerts(self, batches: BatchList, selector: AlertSelector) -> Steps[list[SelectedAlerts]]:
        kept, start_time = self._slow_selections, time.monotonic()
        if batches.warnings or selector.reads_extras:  # Such a selection is modified, or holds whole columns.
            return (yield from batches.select_alerts(selector))
        if kept and all((batch.identity, selector.digest) in kept for batch in batches.batches):
            return [kept[batch.identity, selector.digest] for batch in batches.batches]
        selections = yield from batches.select_alerts(selector)
        if time.monotonic() - start_time > _SLOW_SELECTION_S:
            for batch, selected in zip(batches.batches, selections, strict=True):
                if selected.matches is None:  # Matches would keep their watch list mapped.
                    kept[batch.identity, selector.digest] = selected
        return selections

    def _encode_list(
        self, batches: BatchList, stream_format: StreamFormat, selector: AlertSelector
    ) -> Steps[list[bytes]]:
        payloads = []
        selections = yield from self._select_alerts(batches, selector)
        for batch, is_late, selected in zip(batches.batches, batches.late_flags, selections, strict=True):
            selected.warnings.extend(batches.warnings)
            count, has_matches = len(selected.indexes), selected.matches is not None
            is_whole = count == batch.alert_count and not (batch.is_large or has_matches or selected.extras)
            if selected.warnings or (count and not is_whole):
                payloads.append((yield from stream_format.encode_batch(batch, selected, is_late)))
                continue
            variant = (
                stream_format,
                is_late,
                selected.has_footprints,
                has_matches,
                count,
                selected.extras is None,
            )
            if (payload := batch.common_payloads.get(variant)) is None:
                payload = yield from stream_format.encode_batch(batch, selected, is_late)
                batch.common_payloads[variant] = payload
            payloads.append(payload)
        is_large = len(payloads) == 1 and batches.batches[0].is_large
        if batches.is_preview or not (is_large and self.shared_cache.has_single_stream(selector.digest)):
            key = _create_key(batches, stream_format, selector)
            self.shared_cache.store_value(key, msgspec.msgpack.encode(payloads))
        return payloads


def _create_key(batches: BatchList, stream_format: StreamFormat, selector: AlertSelector) -> bytes:
    return batches.digest + stream_format.digest + selector.digest
