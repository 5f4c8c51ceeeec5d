"""Collects the newest alerts of one search within its limits, and joins them into the result table."""

import math
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from polaris_relay.gateway.sky_selections.selector import MatchReport
from polaris_relay.gateway_api.alert_search import MAX_LIMIT, MAX_UNLIMITED_ALERTS
from polaris_relay.model.alert_fields import ALERT_FIELDS
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.extra_fields import PREFIX, ExtraType
from polaris_relay.search.tables import ALERT_ID, ARROW_TYPES, ID_PARTS, IMAGE_ID, INDEX, READOUT_TIME

MATCHES = "matches"
"""A column with the list of each alert's watch list matches, nearest first."""
WITHDRAWN_BY = "withdrawnBy"
MAX_RESULT_BYTES = 512 * 1024**2
_MAX_TOTAL_BYTES = 1024**3
_EXEMPT_BYTES = 1024**2
"""A result of this size is accepted whatever the other searches hold."""
_MAX_WARNINGS = 5
_MATCH_TYPE = pa.struct({"name": pa.string(), "separation_arcsec": pa.float64()})
_BASE_SCHEMA = pa.schema(
    {READOUT_TIME: pa.float64(), IMAGE_ID: pa.string(), INDEX: pa.int32()}
    | {field.name: ARROW_TYPES[ExtraType(field.type)] for field in ALERT_FIELDS if field.name != ALERT_ID}
)


class ResultSet:
    def __init__(self, limit: int | None, has_watchlist: bool, open_results: set["ResultSet"]) -> None:
        """`open_results` are those of all searches in progress, which share a memory limit."""
        self._limit = limit
        self._open_results = open_results
        schema = (
            _BASE_SCHEMA.append(pa.field(MATCHES, pa.list_(_MATCH_TYPE))) if has_watchlist else _BASE_SCHEMA
        )
        self._tables = [schema.empty_table()]
        self._row_count = 0
        self.size_bytes = 0
        self.earliest_time = -math.inf
        """An alert that was read out earlier cannot change the result."""
        self.is_truncated = False
        self.warnings: list[str] = []

    def add_warnings(self, warnings: list[str]) -> None:
        self.warnings = list(dict.fromkeys(self.warnings + warnings))[:_MAX_WARNINGS]

    def add_text_column(self, name: str) -> None:
        """Give the result this column even if it has no row. Call it before `add_rows`."""
        self._tables = [self._tables[0].schema.append(pa.field(name, pa.string())).empty_table()]

    def add_rows(self, table: pa.Table, report: MatchReport | None) -> None:
        types = (
            field.type.value_type if pa.types.is_dictionary(field.type) else field.type
            for field in table.schema
        )
        table = table.cast(pa.schema(zip(table.column_names, types, strict=True)))
        if report is not None:
            matches = report.matches
            offsets = np.flatnonzero(np.diff(matches.alert_indexes, prepend=-1, append=-1)).astype(np.int32)
            values = [matches.list_names(report.watchlist.segments), matches.compute_separations_arcsec()]
            structs = pa.StructArray.from_arrays(values, fields=list(_MATCH_TYPE))
            table = table.append_column(MATCHES, pa.ListArray.from_arrays(offsets, structs))
        self._tables.append(table)
        self._row_count += len(table)
        self.size_bytes += table.nbytes
        if self._limit is None and self._row_count > MAX_UNLIMITED_ALERTS:
            raise InvalidInputError(
                f"more than {MAX_UNLIMITED_ALERTS:,} alerts match: narrow the search, or set a limit of "
                f"up to {MAX_LIMIT:,} to get the newest ones"
            )
        if self._limit is not None and self._row_count > 1.5 * self._limit:
            self.discard_surplus()
        if self.size_bytes > MAX_RESULT_BYTES:
            raise InvalidInputError(
                f"the result exceeds {MAX_RESULT_BYTES >> 20} MiB: lower the limit, or omit extra fields"
            )
        if (
            self.size_bytes > _EXEMPT_BYTES
            and sum(r.size_bytes for r in self._open_results) > _MAX_TOTAL_BYTES
        ):
            raise RetryableError(f"the searches in progress hold {_MAX_TOTAL_BYTES >> 20} MiB of results")

    def discard_surplus(self) -> None:
        """Drop the alerts that are older than the newest `limit`."""
        if self._limit is None or self._row_count <= self._limit:
            return
        times = [table[READOUT_TIME].to_numpy() for table in self._tables]
        index = self._row_count - self._limit
        self.earliest_time = np.partition(np.concatenate([*times, [math.inf]]), index)[index]
        self.is_truncated = True
        self._tables = [
            table.filter(part >= self.earliest_time) for table, part in zip(self._tables, times, strict=True)
        ]
        if sum(map(len, self._tables)) > 1.25 * self._limit:
            self.join_tables()  # It also orders the alerts of the oldest readout, and drops the first ones.
        self._tables = list(filter(len, self._tables)) or self._tables[:1]
        self._row_count = sum(map(len, self._tables))
        self.size_bytes = sum(table.nbytes for table in self._tables)

    def join_tables(self) -> pa.Table:
        """Return the newest `limit` alerts, in the order of their readout times and then of their batch."""
        table = pa.concat_tables(_unify_extras(self._tables), promote_options="default").combine_chunks()
        order = pc.sort_indices(table, [(name, "ascending") for name in (READOUT_TIME, *ID_PARTS)])
        if self._limit is not None and len(order) > self._limit:
            self.is_truncated, order = True, order[len(order) - self._limit :]
        self._tables = [table.take(order)]
        return self._tables[0]


def _unify_extras(tables: list[pa.Table]) -> list[pa.Table]:
    """Give an extra field one spelling and one type. If pipelines disagree, that is double or else text."""
    schemas = dict.fromkeys(table.schema for table in tables)
    fields_by_name = defaultdict(list)
    for field in (field for schema in schemas for field in schema if field.name.startswith(PREFIX)):
        fields_by_name[field.name.lower()].append(field)

    def unify_field(field: pa.Field) -> pa.Field:
        others = fields_by_name.get(field.name.lower(), [field])
        types = {other.type for other in others}
        wider_type = pa.float64() if all(map(pa.types.is_floating, types)) else pa.string()
        return pa.field(others[0].name, field.type if len(types) == 1 else wider_type)

    unified = {schema: pa.schema(map(unify_field, schema)) for schema in schemas}
    return [
        table
        if (schema := unified[table.schema]) == table.schema
        else table.rename_columns(schema.names).cast(schema)
        for table in tables
    ]
