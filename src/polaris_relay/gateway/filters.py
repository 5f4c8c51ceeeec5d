"""Compiles a filter's syntax tree into numpy operations, with SQL's three-valued logic.

A subscriber's text is never executed: each supported node type maps to one fixed function, and every other
node is rejected. Types are checked here, so a filter that compiles evaluates on any batch.
"""

import fnmatch
import functools
import math
import operator
import re
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray
from sqlglot import exp

from polaris_relay.gateway.columns import (
    FALSE,
    NUMBER_FIELDS,
    TEXT_FIELDS,
    TRUE,
    UNKNOWN,
    AlertColumns,
    Truth,
    compute_unit_vectors,
)
from polaris_relay.gateway.filter_syntax import FIELDS, parse_filter, reject_filter
from polaris_relay.model.batch import Batch

_Evaluator = Callable[[AlertColumns], Any]
"""Returns numbers or truth values: one per alert, or a scalar if no field is involved."""
_Operator = Callable[..., Any]

_COMPARISONS: dict[type, _Operator] = {
    exp.EQ: operator.eq,
    exp.NEQ: operator.ne,
    exp.LT: operator.lt,
    exp.LTE: operator.le,
    exp.GT: operator.gt,
    exp.GTE: operator.ge,
}
_CONNECTIVES: dict[type, _Operator] = {exp.And: np.minimum, exp.Or: np.maximum}
_ARITHMETIC: dict[type, _Operator] = {
    exp.Add: np.add,
    exp.Sub: np.subtract,
    exp.Mul: np.multiply,
    exp.Div: lambda dividend, divisor: np.where(divisor == 0, np.nan, dividend / divisor),
    exp.Neg: np.negative,
    exp.Abs: np.abs,
    exp.Sqrt: np.sqrt,
    exp.Log: lambda _base, value: np.where(value > 0, np.log10(value), np.nan),
}
_NO_ALERTS = AlertColumns(Batch(image_id="", results=()))


class AlertFilter:
    """A compiled filter. An empty `text` passes every alert."""

    def __init__(self, text: str) -> None:
        self.text = text
        try:
            self._evaluate = _compile_condition(parse_filter(text if text.strip() else "TRUE"))
        except RecursionError:
            reject_filter(0, "too many consecutive operators")

    def select_indexes(self, columns: AlertColumns) -> NDArray[np.intp]:
        with np.errstate(all="ignore"):
            return np.flatnonzero(np.broadcast_to(self._evaluate(columns) == TRUE, columns.alert_count))


@functools.lru_cache(maxsize=4096)
def compile_filter(text: str) -> AlertFilter:
    """Raises InvalidInputError, naming the position, if `text` is not a valid filter."""
    return AlertFilter(text)


def _reject_node(node: exp.Expr, expected: str) -> NoReturn:
    offset = min((child.meta["start"] for child in node.walk() if "start" in child.meta), default=0)
    reject_filter(offset, f"expected {expected}, found {node.sql()[:80]}")


def _get_field(node: exp.Expr) -> str | None:
    return FIELDS.get(node.name.lower()) if isinstance(node, exp.Column) and not node.table else None


def _is_condition(node: exp.Expr) -> bool:
    condition_types = (exp.Predicate, exp.Connector, exp.Not, exp.Boolean, exp.Anonymous)
    return isinstance(node, condition_types) or _get_field(node) == "isNegative"


def _combine_conditions(connective: _Operator, conditions: Iterable[_Evaluator]) -> _Evaluator:
    operands = list(conditions)
    return lambda columns: functools.reduce(connective, (operand(columns) for operand in operands))


def _negate_condition(condition: _Evaluator) -> _Evaluator:
    return lambda columns: TRUE - condition(columns)


def _compile_condition(node: exp.Expr) -> _Evaluator:
    node = node.unnest()
    condition = _compile_predicate(node)
    return _negate_condition(condition) if node.args.get("negate") else condition


def _compile_predicate(node: exp.Expr) -> _Evaluator:
    if type(node) in _CONNECTIVES:
        return _combine_conditions(_CONNECTIVES[type(node)], map(_compile_condition, node.flatten()))
    if type(node) in _COMPARISONS:
        return _compile_comparison(_COMPARISONS[type(node)], node.this, node.expression)
    match node:
        case exp.Not():
            return _negate_condition(_compile_condition(node.this))
        case exp.Between():
            bounds = ((operator.ge, node.args["low"]), (operator.le, node.args["high"]))
            return _combine_conditions(
                np.minimum, (_compile_comparison(compare, node.this, bound) for compare, bound in bounds)
            )
        case exp.In() if node.expressions:
            return _combine_conditions(
                np.maximum, (_compile_comparison(operator.eq, node.this, item) for item in node.expressions)
            )
        case exp.Like():
            return _compile_text_comparison(_matches_pattern, node.this.unnest(), node.expression.unnest())
        case exp.Is(expression=exp.Null()):
            return _compile_null_test(node.this.unnest())
        case exp.Is(expression=exp.Boolean()):
            operand, expected = _compile_condition(node.this), TRUE * node.expression.this
            return lambda columns: TRUE * (operand(columns) == expected)
        case exp.Boolean():
            return lambda columns: TRUE if node.this else FALSE
        case exp.Anonymous() if node.name.lower() == "cone":
            return _compile_cone(node)
        case exp.Column() if _get_field(node) == "isNegative":
            return lambda columns: TRUE * (columns.numbers["psfFlux"] < 0)
    _reject_node(node, "a condition")


def _compare_numbers(compare: _Operator, left: Any, right: Any) -> Truth:
    truth: Truth = TRUE * compare(left, right)
    if np.isnan(left).any() or np.isnan(right).any():
        return np.where(np.isnan(left) | np.isnan(right), UNKNOWN, truth)
    return truth


def _compile_comparison(compare: _Operator, left: exp.Expr, right: exp.Expr) -> _Evaluator:
    left, right = left.unnest(), right.unnest()
    if _get_field(left) in TEXT_FIELDS:
        return _compile_text_comparison(compare, left, right)
    if _get_field(right) in TEXT_FIELDS:
        return _compile_text_comparison(lambda value, text: compare(text, value), right, left)
    is_boolean = _is_condition(left) and compare in (operator.eq, operator.ne)
    first, second = map(_compile_boolean_operand if is_boolean else _compile_number, (left, right))
    return lambda columns: _compare_numbers(compare, first(columns), second(columns))


def _compile_boolean_operand(node: exp.Expr) -> _Evaluator:
    condition = _compile_condition(node)
    return lambda columns: np.array([0.0, np.nan, 1.0])[condition(columns)]


def _compile_text_comparison(compare: _Operator, column: exp.Expr, literal: exp.Expr) -> _Evaluator:
    field, text = _get_field(column), literal.name
    if field is None or field not in TEXT_FIELDS:
        _reject_node(column, f"one of {', '.join(TEXT_FIELDS)}")
    if not literal.is_string:
        _reject_node(literal, f"text in single quotes to compare with {field}")
    return lambda columns: columns.evaluate_text(field, lambda value: compare(value, text))


@functools.lru_cache(maxsize=1024)
def _compile_pattern(pattern: str) -> re.Pattern[str]:
    """Translate a LIKE pattern by way of fnmatch, whose expressions never backtrack exponentially."""
    glob = pattern.translate(str.maketrans({"%": "*", "_": "?", "*": "[*]", "?": "[?]", "[": "[[]"}))
    return re.compile(fnmatch.translate(glob))


def _matches_pattern(value: str, pattern: str) -> bool:
    return _compile_pattern(pattern).match(value) is not None


def _compile_null_test(node: exp.Expr) -> _Evaluator:
    if _get_field(node) in TEXT_FIELDS:
        comparison = _compile_text_comparison(operator.eq, node, exp.Literal.string(""))
        return lambda columns: TRUE * (comparison(columns) == UNKNOWN)
    operand = _compile_boolean_operand(node) if _is_condition(node) else _compile_number(node)
    return lambda columns: TRUE * np.isnan(operand(columns))


def _compile_number(node: exp.Expr) -> _Evaluator:
    node = node.unnest()
    if type(node) in _ARITHMETIC and not (isinstance(node, exp.Log) and node.expression is None):
        function, operands = (
            _ARITHMETIC[type(node)],
            [_compile_number(child) for child in node.iter_expressions()],
        )
        return lambda columns: function(*[operand(columns) for operand in operands])
    if (field := _get_field(node)) is not None and field in NUMBER_FIELDS:
        return lambda columns: columns.numbers[field]
    if not isinstance(node, exp.Literal) or node.is_string:
        _reject_node(node, "a number")
    try:
        value = np.float64(node.name)
    except ValueError:
        _reject_node(node, "a number")
    return lambda columns: value


def _evaluate_constant(node: exp.Expr, name: str, minimum: float, maximum: float) -> float:
    with np.errstate(all="ignore"):
        value = _compile_number(node)(_NO_ALERTS)
    if np.ndim(value) or not minimum <= value <= maximum:
        _reject_node(node, f"a constant {name} from {minimum} to {maximum} degrees")
    return float(value)


def _compile_cone(node: exp.Expr) -> _Evaluator:
    """Compare chord lengths, which have no seam at RA 0, no pole and no rounding loss at small radii."""
    if len(node.expressions) != 3:
        _reject_node(node, "cone(RA, DEC, RADIUS) in degrees")
    ra = _evaluate_constant(node.expressions[0], "right ascension", -360, 360)
    dec = _evaluate_constant(node.expressions[1], "declination", -90, 90)
    radius = _evaluate_constant(node.expressions[2], "radius", 0, 180)
    center = compute_unit_vectors(np.array([ra]), np.array([dec]))
    squared_chord = (2 * math.sin(math.radians(radius) / 2) + 1e-15) ** 2  # Includes the boundary.

    def evaluate_cone(columns: AlertColumns) -> Truth:
        offsets = columns.unit_vectors - center
        return _compare_numbers(operator.le, np.einsum("ij,ij->j", offsets, offsets), squared_chord)

    return evaluate_cone
