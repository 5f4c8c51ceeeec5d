"""Extra fields in filters. A gateway knows no plug-in, so the filter's context gives each field its type."""

import enum
from typing import Any, NamedTuple

import numpy as np

from polaris_relay.gateway.columns import TRUE, UNKNOWN, AlertColumns, TextColumn
from polaris_relay.gateway.extras import ExtraColumn
from polaris_relay.model.alert_values import TextValues
from polaris_relay.model.extra_fields import PREFIX, ExtraType
from polaris_relay.model.extra_values import find_nulls, get_extra_type, list_values

_MAX_LISTED_CHARACTERS = 400


class Usage(enum.Enum):
    """The values are the stored types that the usage accepts."""

    ANY = frozenset(ExtraType)
    NUMBER = frozenset((ExtraType.LONG, ExtraType.FLOAT, ExtraType.DOUBLE))
    CONDITION = frozenset((ExtraType.BOOLEAN,))
    TEXT = frozenset((ExtraType.STRING, ExtraType.LONG))


class ExtraOperand(NamedTuple):
    name: str
    """In lowercase, without the prefix."""
    usage: Usage = Usage.ANY

    def get_values(self, columns: AlertColumns) -> Any:
        """Return the operand for `usage`. It is null if the batch lacks the field or has another type."""
        column = self._find_column(columns)
        values = np.full(columns.alert_count, np.nan) if column is None else column.values
        if self.usage is Usage.TEXT:
            texts = [None if value is None else str(value) for value in list_values(values)]
            return TextColumn(TextValues(texts, [1] * len(texts)))
        if self.usage is Usage.CONDITION:
            return np.where(find_nulls(values), UNKNOWN, TRUE * (values > 0))
        return np.where(find_nulls(values), np.nan, values if self.usage is Usage.NUMBER else 0.0)

    def describe_problem(self, columns: AlertColumns) -> str | None:
        """Return why the operand is null for every alert, if that is because of its name or type."""
        if not columns.alert_count or self._find_column(columns) is not None:
            return None
        if (column := columns.extras.get_column(self.name)) is not None:
            actual = get_extra_type(column.values)
            return f"{PREFIX}{self.name} is a {actual}, and is null as a {self.usage.name.lower()}"
        names = ", ".join(columns.extras.list_names())[:_MAX_LISTED_CHARACTERS]
        return f"this batch lacks {PREFIX}{self.name}; its extra fields are: {names or 'none'}"

    def _find_column(self, columns: AlertColumns) -> ExtraColumn | None:
        column = columns.extras.get_column(self.name)
        return column if column and get_extra_type(column.values) in self.usage.value else None
