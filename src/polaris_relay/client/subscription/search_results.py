"""Decodes the result of an alert search. Only `to_table` needs numpy and astropy."""

from typing import TYPE_CHECKING, Any, NamedTuple, Self

import msgspec

from polaris_relay.client.subscription.table_columns import create_column
from polaris_relay.gateway_api.alert_search import ResultField
from polaris_relay.model.errors import PolarisError, ProtocolError

if TYPE_CHECKING:
    from astropy.table import Table

_DTYPES = {"string": "U", "float": "f4", "double": "f8", "long": "i8", "boolean": "?"}


class SearchResult(NamedTuple):
    fields: list[ResultField]
    columns: list[list[Any]]

    @classmethod
    def decode(cls, body: bytes) -> Self:
        """`body` has the format `columns`."""
        try:
            header, *lines = body.splitlines()
            fields = msgspec.json.decode(header, type=list[ResultField])
            columns: list[list[Any]] = [[] for _ in fields]
            for line in lines:
                for column, values in zip(columns, msgspec.json.decode(line), strict=True):
                    column += values
        except (msgspec.DecodeError, TypeError, ValueError) as error:
            raise ProtocolError(f"invalid result of a search: {error}") from error
        return cls(fields, columns)

    def to_table(self) -> "Table":
        """A column is masked if it has a null value."""
        try:
            from astropy.table import Table
        except ImportError as error:
            raise PolarisError(f"cannot create a table: {error}; install the extra `tables`") from error
        columns = []
        for field, values in zip(self.fields, self.columns, strict=True):
            attributes = {"name": field.name, "unit": field.unit, "description": field.description}
            columns.append(create_column(values, _DTYPES[field.type], is_masked=None in values, **attributes))
        return Table(columns, copy=False)
