"""The alerts of a batch as one column per field, for filters."""

import zlib
from collections.abc import Callable, Collection, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.extras import ExtraColumns
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.model.alert_fields import ALERT_FIELDS, FieldType
from polaris_relay.model.alert_values import AlertValues, TextValues, collect_values
from polaris_relay.model.avro import encode_string
from polaris_relay.model.batch import Batch

Truth = NDArray[np.int8]
"""SQL's three truth values, ordered so that AND is the minimum and OR the maximum."""
FALSE, UNKNOWN, TRUE = np.int8(0), np.int8(1), np.int8(2)
_TEXTS_PER_STEP = 1024


class TextColumn:
    """A string field in dictionary encoding, so that a predicate runs once for each distinct value."""

    def __init__(self, values: TextValues) -> None:
        self._values = values

    @cached_property
    def _texts(self) -> list[str | None]:
        return self._values.list_values() if self._values.is_numbered else self._values.texts

    @cached_property
    def _codes_by_text(self) -> dict[str, int]:
        texts = (text for text in dict.fromkeys(self._texts) if text is not None)
        return {text: code for code, text in enumerate(texts)}

    @cached_property
    def codes(self) -> NDArray[np.intp]:
        """The code of each alert's value, or -1 for null."""
        codes = [-1 if text is None else self._codes_by_text[text] for text in self._texts]
        return np.repeat(np.array(codes, np.intp), 1 if self._values.is_numbered else self._values.counts)

    def compute_checksums(self) -> NDArray[np.uint32]:
        """Return the CRC-32 of each value, or 0 for null. Unlike a code, it is the same in any batch."""
        return np.array([*(zlib.crc32(text.encode()) for text in self._codes_by_text), 0], np.uint32)[
            self.codes
        ]

    def _create_truth_table(self) -> Truth:
        return np.append(np.full(len(self._codes_by_text), FALSE), UNKNOWN)

    def match_set(self, texts: Collection[str]) -> Truth:
        table = self._create_truth_table()
        table[[self._codes_by_text[text] for text in texts if text in self._codes_by_text]] = TRUE
        return table[self.codes]

    def match_predicate(self, predicate: Callable[[str], object]) -> Steps[Truth]:
        table, texts = self._create_truth_table(), list(self._codes_by_text)
        for start in range(0, len(texts), _TEXTS_PER_STEP):
            matches = np.fromiter(map(predicate, texts[start : start + _TEXTS_PER_STEP]), bool)
            table[start : start + len(matches)] = TRUE * matches
            yield
        return table[self.codes]


class DeclinationIndex(NamedTuple):
    """The alerts that have a position, by ascending declination. A cone needs only a band of them."""

    indexes: NDArray[np.intp]
    unit_vectors: NDArray[np.float64]
    outside_truth: Truth
    """For every alert, the value of a cone that does not contain it."""


class AlertColumns:
    def __init__(self, batch: Batch) -> None:
        self._batch = batch
        self._set_values(collect_values(batch))

    def _set_values(self, all_values: AlertValues) -> None:
        self.alert_count = len(all_values["x"])
        self.values = all_values
        self.numbers: dict[str, NDArray[Any]] = {}
        """Each has the precision of its field. NaN is NULL."""
        self.operands: dict[str, Any] = {}
        """By field name, a TextColumn, a Truth or one of `numbers`."""
        for field in ALERT_FIELDS:
            values = self.values[field.name]
            if field.type is FieldType.STRING:
                self.operands[field.name] = TextColumn(values)
            elif field.type is FieldType.BOOLEAN:
                self.operands[field.name] = TRUE * values
            else:
                self.operands[field.name] = self.numbers[field.name] = np.ascontiguousarray(values)

    @cached_property
    def extras(self) -> ExtraColumns:
        return ExtraColumns(self._batch)

    @cached_property
    def alert_ids(self) -> list[str]:
        alert_ids: list[str] = self.values["alertId"].list_values()
        return alert_ids

    @cached_property
    def encoded_alert_ids(self) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
        """As Avro strings, in the form of `join_values`."""
        return join_values(list(map(encode_string, self.alert_ids)))

    @cached_property
    def shared_values(self) -> dict[object, Any]:
        """The values of subexpressions that several filters have."""
        return {}

    @cached_property
    def declination_index(self) -> DeclinationIndex:
        vectors = compute_unit_vectors(self.numbers["ra"], self.numbers["dec"])
        is_null = np.isnan(vectors[0])
        indexes = np.flatnonzero(~is_null)
        indexes = indexes[np.argsort(vectors[2, indexes])]
        return DeclinationIndex(indexes, vectors.take(indexes, axis=1), np.where(is_null, UNKNOWN, FALSE))


class JoinedColumns(AlertColumns):
    """The alerts of several batches, one after another. It has no extra fields."""

    def __init__(self, parts: Sequence[AlertColumns]) -> None:
        counts = [part.alert_count for part in parts]
        self.bounds = np.cumsum([0, *counts])
        """The index of each batch's first alert, and the number of alerts."""
        self.indexes_in_batch = np.concatenate(list(map(np.arange, counts)))
        self.parts = parts
        names = parts[0].values
        self._set_values({name: _concatenate_values([part.values[name] for part in parts]) for name in names})


def _concatenate_values(parts: list[Any]) -> Any:
    if not isinstance(parts[0], TextValues):
        return np.concatenate(parts)
    texts = [text for part in parts for text in part.texts]
    return parts[0]._replace(texts=texts, counts=[count for part in parts for count in part.counts])


def join_values(values: list[bytes]) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the concatenation of `values`, and the start and stop of each."""
    offsets = np.cumsum([0, *map(len, values)], dtype=np.int64)
    return np.frombuffer(b"".join(values), np.uint8), np.column_stack((offsets[:-1], offsets[1:]))


def compute_unit_vectors(ra: NDArray[np.float64], dec: NDArray[np.float64]) -> NDArray[np.float64]:
    longitude, latitude = np.radians(ra), np.radians(dec)
    radius = np.cos(latitude)
    return np.array([radius * np.cos(longitude), radius * np.sin(longitude), np.sin(latitude)])
