"""The operations of a compiled filter, in SQL's three-valued logic.

A number or truth value is an array with one element for each alert, or a scalar if no field is involved.
Each operation takes time linear in the number of alerts.

Arithmetic has double precision. A constant that is compared with a 32-bit field is first rounded to 32 bits,
as the field's values were, so a stored 0.9 equals the constant 0.9.
"""

import fnmatch
import functools
import math
import operator
import re
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.columns import FALSE, TRUE, UNKNOWN, AlertColumns, TextColumn, Truth
from polaris_relay.gateway.scheduler import Steps

Comparison = Callable[[Any, Any], Any]
_NUMBERS_BY_TRUTH = np.array([0.0, np.nan, 1.0])
_BAND_MARGIN = 1e-12
"""Exceeds the rounding error of a unit vector's component."""
_GLOB_TRANSLATION = str.maketrans({"%": "*", "_": "?", "*": "[*]", "?": "[?]", "[": "[[]"})


class ConstantSet:
    """The constant items of an IN list."""

    def __init__(self) -> None:
        self.items: set[Any] = set()
        self.has_null = False

    @functools.cached_property
    def sorted_numbers(self) -> NDArray[np.float64]:
        """The items and a final NaN, so that every result of a binary search is a valid index."""
        return np.array([*sorted(self.items), np.nan])


def round_constants(constants: Any, operand: Any) -> Any:
    """Round `constants` to the precision of `operand`, except those that would overflow or become 0."""
    if operand.dtype != np.float32:
        return constants
    rounded = np.float32(constants)
    if not constants.ndim and 0 < abs(float(rounded)) < math.inf:
        return rounded  # Unlike the result below, it lets a comparison run in 32 bits.
    return np.where(np.isinf(rounded) | (rounded == 0), constants, rounded)


def compute_in_double(function: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *operands: function(*(operand.astype(np.float64, copy=False) for operand in operands))


def divide_numbers(dividend: Any, divisor: Any) -> Any:
    quotient = dividend / divisor
    return quotient if divisor.all() else np.where(divisor == 0, np.nan, quotient)


def compute_log10(value: Any) -> Any:
    return np.where(value > 0, np.log10(value), np.nan)


def negate_truth(truth: Truth) -> Truth:
    return TRUE - truth


def convert_to_number(value: Any) -> Any:
    """Return a truth value as 0, NaN or 1, and a number unchanged."""
    return _NUMBERS_BY_TRUTH[value] if value.dtype == np.int8 else value


def _has_null(value: Any) -> bool:
    return math.isnan(
        value.dot(value) if value.ndim else value
    )  # A sum of squares is NaN only if an item is.


def compare_values(compare: Comparison, left: Any, right: Any) -> Truth:
    """Compare two numbers or two truth values."""
    left, right = convert_to_number(left), convert_to_number(right)
    left, right = (
        left if left.ndim else round_constants(left, right),
        right if right.ndim else round_constants(right, left),
    )
    truth: Truth = TRUE * compare(left, right).view(np.int8)  # A view avoids the slower mixed-type loop.
    if _has_null(left) or _has_null(right):
        return np.where(np.isnan(left) | np.isnan(right), UNKNOWN, truth)
    return truth


def match_range(value: Any, low: Any, high: Any) -> Truth:
    if value.ndim and not (low.ndim or high.ndim) and low <= high and not _has_null(value):
        is_inside = (value >= round_constants(low, value)) & (value <= round_constants(high, value))
        truth: Truth = TRUE * is_inside.view(np.int8)
        return truth
    return np.minimum(
        compare_values(np.greater_equal, value, low), compare_values(np.less_equal, value, high)
    )


def match_truth(expected: np.int8, truth: Truth) -> Truth:
    result: Truth = TRUE * (truth == expected)
    return result


def match_null(value: Any) -> Truth:
    result: Truth = TRUE * (
        value.codes < 0 if isinstance(value, TextColumn) else np.isnan(convert_to_number(value))
    )
    return result


def start_list(constants: ConstantSet, value: Any) -> tuple[Any, Truth]:
    """Return `value`, for the other items of the list, and whether it is one of `constants`."""
    if isinstance(value, TextColumn):
        truth = value.match_set(constants.items)
    else:
        number, items = convert_to_number(value), round_constants(constants.sorted_numbers, value)
        truth = np.where(np.isnan(number), UNKNOWN, TRUE * (items[np.searchsorted(items, number)] == number))
    return value, np.maximum(truth, UNKNOWN if constants.has_null else FALSE)


def match_list_item(state: tuple[Any, Truth], item: Any) -> tuple[Any, Truth]:
    value, truth = state
    return value, np.maximum(truth, compare_values(np.equal, value, item))


def finish_list(state: tuple[Any, Truth]) -> Truth:
    return state[1]


def compare_texts(compare: Comparison, left: TextColumn | str, right: TextColumn | str) -> Steps[Truth]:
    """Compare a text field with constant text, in either order."""
    column, text = (left, right) if isinstance(left, TextColumn) else (right, left)
    assert isinstance(column, TextColumn)
    if compare in (operator.eq, operator.ne):
        truth = column.match_set([str(text)])
        return truth if compare is operator.eq else negate_truth(truth)
    if column is left:
        return (yield from column.match_predicate(lambda value: compare(value, text)))
    return (yield from column.match_predicate(functools.partial(compare, text)))


def match_pattern(column: TextColumn, pattern: str) -> Steps[Truth]:
    """Evaluate LIKE by way of fnmatch, whose expressions never backtrack exponentially."""
    return column.match_predicate(re.compile(fnmatch.translate(pattern.translate(_GLOB_TRANSLATION))).match)


def return_constant(value: Any, *ignored_operands: Any) -> Any:
    return value


def match_cone(center: NDArray[np.float64], squared_chord: np.float64, columns: AlertColumns) -> Truth:
    """Compare chord lengths, which have no seam at RA 0, no pole and no rounding loss at small radii."""
    band = columns.declination_index
    margin = math.sqrt(squared_chord) + _BAND_MARGIN
    start, stop = band.unit_vectors[2].searchsorted((center[2, 0] - margin, center[2, 0] + margin)).tolist()
    offsets = band.unit_vectors[:, start:stop] - center
    offsets *= offsets
    truth = band.outside_truth.copy()
    truth[band.indexes[start:stop][offsets[0] + offsets[1] + offsets[2] <= squared_chord]] = TRUE
    return truth


def match_flag(name: str, columns: AlertColumns) -> Steps[Truth]:
    flags: TextColumn = columns.operands["flags"]
    return flags.match_predicate(lambda text: name in text.split(","))


def get_field(name: str, columns: AlertColumns) -> Any:
    return columns.operands[name]
