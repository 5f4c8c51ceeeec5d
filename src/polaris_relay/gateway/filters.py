"""Compiles a filter into a stack program of numpy operations, and runs that program in short steps.

Invariants:
- A subscriber's text is never executed: each operator maps to one fixed function.
- Types are checked here, so a filter that compiles evaluates on any batch.
- Each token yields at most two instructions, and each instruction runs once.
- A subexpression that several filters have is evaluated once for a batch, up to _MAX_SHARED_VALUES of them.
"""

import enum
import functools
import operator
from collections.abc import Callable
from types import GeneratorType
from typing import Any, NamedTuple, NoReturn
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway import filter_operations as operations
from polaris_relay.gateway.columns import FALSE, TRUE, UNKNOWN, AlertColumns, compute_unit_vectors
from polaris_relay.gateway.extra_operands import ExtraOperand, Usage
from polaris_relay.gateway.filter_syntax import (
    FIELDS,
    HISTORY_FIELDS,
    Token,
    TokenKind,
    parse_filter,
    reject_filter,
)
from polaris_relay.gateway.history_values import COMPLETE_NAME, History, get_history_operand
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.model.alert_fields import FieldType
from polaris_relay.model.alert_flags import FLAG_PREFIX
from polaris_relay.model.extra_fields import PREFIX


class _Type(enum.StrEnum):
    """The values are the terms of error messages."""

    NUMBER = "a number"
    CONDITION = "a condition"
    TEXT = "text in single quotes"
    TEXT_FIELD = "a text field"
    NULL = "NULL"
    EXTRA = "an extra field"
    """It takes the type that its context requires."""


class _Instruction(NamedTuple):
    """Replaces the top `operand_count` values of the stack with `function(*arguments, *values)`."""

    function: Callable[..., Any]
    operand_count: int
    arguments: tuple[Any, ...] = ()
    reads_columns: bool = False
    """Whether the function takes the AlertColumns instead of values."""


class _Operand(NamedTuple):
    """What the compiler knows of a value."""

    type: _Type
    offset: int
    constant_index: int | None = None
    """If no field is involved, the index of the one instruction that returns the value."""
    extra_index: int | None = None
    """For an extra field, the index of the instruction that reads it."""


_NUMBER, _CONDITION = _Type.NUMBER, _Type.CONDITION
_COMPARISONS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_SIGNATURES: dict[tuple[str, int], tuple[Callable[..., Any], _Type, _Type]] = {
    ("AND", 2): (np.minimum, _CONDITION, _CONDITION),
    ("OR", 2): (np.maximum, _CONDITION, _CONDITION),
    ("NOT", 1): (operations.negate_truth, _CONDITION, _CONDITION),
    ("IS TRUE", 1): (functools.partial(operations.match_truth, TRUE), _CONDITION, _CONDITION),
    ("IS FALSE", 1): (functools.partial(operations.match_truth, FALSE), _CONDITION, _CONDITION),
    ("BETWEEN", 3): (operations.match_range, _NUMBER, _CONDITION),
    ("+", 2): (operations.compute_in_double(np.add), _NUMBER, _NUMBER),
    ("-", 2): (operations.compute_in_double(np.subtract), _NUMBER, _NUMBER),
    ("*", 2): (operations.compute_in_double(np.multiply), _NUMBER, _NUMBER),
    ("/", 2): (operations.compute_in_double(operations.divide_numbers), _NUMBER, _NUMBER),
    ("+", 1): (np.positive, _NUMBER, _NUMBER),
    ("-", 1): (np.negative, _NUMBER, _NUMBER),
    ("abs", 1): (np.abs, _NUMBER, _NUMBER),
    ("sqrt", 1): (operations.compute_in_double(np.sqrt), _NUMBER, _NUMBER),
    ("log10", 1): (operations.compute_in_double(operations.compute_log10), _NUMBER, _NUMBER),
}
"""By operator and operand count: the function, the type of its operands and the type of its result."""
_FIELD_TYPES = {FieldType.STRING: _Type.TEXT_FIELD, FieldType.BOOLEAN: _CONDITION}
_KEYWORD_CONSTANTS = {
    "TRUE": (_CONDITION, TRUE),
    "FALSE": (_CONDITION, FALSE),
    "NULL": (_Type.NULL, np.float64("nan")),
}
_EXTRA_USAGES = {_NUMBER: Usage.NUMBER, _CONDITION: Usage.CONDITION, _Type.TEXT_FIELD: Usage.TEXT}
_CONE_RANGES = {"right ascension": (-360, 360), "declination": (-90, 90), "radius": (0, 180)}


_MAX_SHARED_VALUES = 32
"""Each takes at most 8 bytes for an alert."""


class _Subexpression:
    """One object for all equal subexpressions of the compiled filters."""

    use_count = 0


_SUBEXPRESSIONS: WeakValueDictionary[tuple[Any, ...], _Subexpression] = WeakValueDictionary()


def _intern_subexpression(instruction: _Instruction, operands: list[_Subexpression]) -> _Subexpression:
    arguments = (
        (item.dtype.char, item.tobytes()) if isinstance(item, np.ndarray | np.generic) else item
        for item in instruction.arguments
    )
    subexpression = _SUBEXPRESSIONS.setdefault(
        (instruction.function, *arguments, *operands), _Subexpression()
    )
    subexpression.use_count += 1
    return subexpression


class AlertFilter:
    """A compiled filter. An empty `text` passes every alert."""

    def __init__(self, text: str) -> None:
        self.text = text
        with np.errstate(all="ignore"):
            self.instructions = _Compiler().compile_tokens(parse_filter(text if text.strip() else "TRUE"))
        self.extra_operands: list[ExtraOperand] = [
            step.arguments[0] for step in self.instructions if step.function is ExtraOperand.get_values
        ]
        self.needs_history = any(step.function is get_history_operand for step in self.instructions)
        self._subexpressions: list[_Subexpression] = []
        """For each instruction, the subexpression whose value it returns."""
        self._ends: list[list[int]] = [[] for _ in self.instructions]
        """For each instruction, the last instructions of the subexpressions that it begins, longest first."""
        stack: list[tuple[int, _Subexpression]] = []
        for index, instruction in enumerate(self.instructions):
            operands = _pop_items(stack, instruction.operand_count)
            self._subexpressions.append(_intern_subexpression(instruction, [item for _, item in operands]))
            stack.append((operands[0][0] if operands else index, self._subexpressions[-1]))
            self._ends[stack[-1][0]].insert(0, index)

    def evaluate_in_steps(
        self, columns: AlertColumns, history: History | None = None
    ) -> Steps[NDArray[np.intp]]:
        """Return the indexes of the alerts that pass. `history` is required if `needs_history`."""
        if self.needs_history and not columns.alert_count:
            return np.empty(0, np.intp)
        stack: list[Any] = []
        # A history differs between tokens and over time, so nothing that may depend on it is shared.
        shared_values = {} if self.needs_history else columns.shared_values
        subexpressions, index = self._subexpressions, 0
        while index < len(subexpressions):
            for end in self._ends[index]:
                if (result := shared_values.get(subexpressions[end])) is not None:
                    break
            else:
                end, (function, operand_count, arguments, reads_columns) = index, self.instructions[index]
                operands = [columns] if reads_columns else _pop_items(stack, operand_count)
                if function in (operations.return_constant, operations.get_field):
                    result = function(*arguments, *operands)
                elif function is get_history_operand:
                    result = function(*arguments, history)
                else:
                    with np.errstate(all="ignore"):
                        result = function(*arguments, *operands)
                    result = (yield from result) if isinstance(result, GeneratorType) else result
                    if subexpressions[end].use_count > 1 and len(shared_values) < _MAX_SHARED_VALUES:
                        shared_values[subexpressions[end]] = result
                    yield
            stack.append(result)
            index = end + 1
        is_selected = stack.pop() == TRUE
        mask: NDArray[np.bool_] = (
            is_selected if is_selected.ndim else np.full(columns.alert_count, is_selected)
        )
        return mask.nonzero()[0]


@functools.lru_cache(maxsize=4096)
def compile_filter(text: str) -> AlertFilter:
    """Raises InvalidInputError, naming the position, if `text` is not a valid filter."""
    return AlertFilter(text)


def _pop_items(stack: list[Any], count: int) -> list[Any]:
    items = stack[len(stack) - count :]
    del stack[len(stack) - count :]
    return items


def _reject_operand(operand: _Operand, expected: str) -> NoReturn:
    reject_filter(operand.offset, f"expected {expected}, found {operand.type}")


class _Compiler:
    def __init__(self) -> None:
        self._instructions: list[_Instruction] = []
        self._open_lists: list[tuple[_Operand, operations.ConstantSet]] = []
        """The left operand and the constant items of each IN list whose end is still to come."""

    def compile_tokens(self, tokens: list[Token]) -> list[_Instruction]:
        stack: list[_Operand] = []
        for token in tokens:
            operands = _pop_items(stack, token.operand_count)
            offset = min([token.offset, *(operand.offset for operand in operands)])
            stack.append(self._compile_token(token, operands)._replace(offset=offset))
        self._require_type(stack.pop(), _CONDITION)
        return self._instructions

    def _compile_token(self, token: Token, operands: list[_Operand]) -> _Operand:
        match token.kind, token.value:
            case TokenKind.NUMBER, _:
                return self._emit_constant(_NUMBER, np.float64(token.value))
            case TokenKind.TEXT, _:
                return self._emit_constant(_Type.TEXT, token.value)
            case TokenKind.NAME, name if name.startswith(PREFIX):
                arguments = (ExtraOperand(name.removeprefix(PREFIX)),)
                self._instructions.append(_Instruction(ExtraOperand.get_values, 0, arguments, True))
                return _Operand(_Type.EXTRA, 0, extra_index=len(self._instructions) - 1)
            case TokenKind.NAME, name if name.startswith(FLAG_PREFIX):
                flag = name.removeprefix(FLAG_PREFIX)
                self._instructions.append(_Instruction(operations.match_flag, 0, (flag,), True))
                return _Operand(_CONDITION, 0)
            case TokenKind.NAME, name if name in HISTORY_FIELDS:
                self._instructions.append(_Instruction(get_history_operand, 0, (HISTORY_FIELDS[name],)))
                return _Operand(_CONDITION if name == COMPLETE_NAME else _NUMBER, 0)
            case TokenKind.NAME, _:
                field = FIELDS[token.value]
                self._instructions.append(_Instruction(operations.get_field, 0, (field.name,), True))
                return _Operand(_FIELD_TYPES.get(field.type, _NUMBER), 0)
            case _, "TRUE" | "FALSE" | "NULL":
                return self._emit_constant(*_KEYWORD_CONSTANTS[token.value])
            case _, "=" | "<>" | "<" | "<=" | ">" | ">=" | "LIKE":
                return self._compile_comparison(token.value, *operands)
            case _, "IS NULL":
                if operands[0].type is _Type.TEXT:
                    _reject_operand(operands[0], "a field before IS NULL")
                return self._emit_operation(_CONDITION, operands, operations.match_null)
            case _, "IN (" | "IN ," | "IN )":
                self._compile_list_part(token.value, operands[-1])
                return _Operand(_CONDITION, 0)
            case _, "cone":
                return self._compile_cone(token, operands)
        if (token.value, len(operands)) not in _SIGNATURES:
            reject_filter(
                token.offset, f"expected a number as the one argument of {token.value}, found {len(operands)}"
            )
        function, operand_type, result_type = _SIGNATURES[token.value, len(operands)]
        for operand in operands:
            self._require_type(operand, operand_type)
        return self._emit_operation(result_type, operands, function)

    def _require_type(self, operand: _Operand, expected: _Type) -> None:
        if operand.type is _Type.NULL and expected is _CONDITION and operand.constant_index is not None:
            self._instructions[operand.constant_index] = _Instruction(
                operations.return_constant, 0, (UNKNOWN,)
            )
        elif operand.type is _Type.EXTRA and operand.extra_index is not None and expected in _EXTRA_USAGES:
            instruction = self._instructions[operand.extra_index]
            arguments = (instruction.arguments[0]._replace(usage=_EXTRA_USAGES[expected]),)
            self._instructions[operand.extra_index] = instruction._replace(arguments=arguments)
        elif operand.type not in (expected, _Type.NULL):
            _reject_operand(operand, expected)

    def _infer_type(self, name: str, operand: _Operand, other: _Operand) -> _Operand:
        """Return `operand`. An extra field gets the type that suits a comparison with `other`."""
        is_equality = name in ("=", "<>") and other.type is _NUMBER
        if operand.extra_index is not None and other.constant_index is not None and is_equality:
            value = self._instructions[other.constant_index].arguments[0]
            if 2**53 <= abs(value) <= 2**63:
                reject_filter(other.offset, "this integer would be rounded: write it in single quotes")
        if operand.type is not _Type.EXTRA or other.type is _Type.NULL:
            return operand
        inferred = {_Type.TEXT: _Type.TEXT_FIELD, _CONDITION: _CONDITION}.get(other.type, _NUMBER)
        self._require_type(operand, inferred)
        return operand._replace(type=inferred)

    def _emit_constant(self, value_type: _Type, value: Any) -> _Operand:
        self._instructions.append(_Instruction(operations.return_constant, 0, (value,)))
        return _Operand(value_type, 0, len(self._instructions) - 1)

    def _take_constants(self, count: int) -> list[Any]:
        """Remove the last `count` instructions, which return constants, and return their values."""
        return [instruction.arguments[0] for instruction in _pop_items(self._instructions, count)]

    def _emit_operation(
        self, result_type: _Type, operands: list[_Operand], function: Callable[..., Any], *arguments: Any
    ) -> _Operand:
        if all(operand.constant_index is not None for operand in operands):
            return self._emit_constant(
                result_type, function(*arguments, *self._take_constants(len(operands)))
            )
        self._instructions.append(_Instruction(function, len(operands), arguments))
        return _Operand(result_type, 0)

    def _check_comparison(self, name: str, left: _Operand, right: _Operand) -> None:
        if _Type.EXTRA in (left.type, right.type):  # The other operand is NULL.
            return
        if name == "LIKE" and left.type is not _Type.TEXT_FIELD:
            _reject_operand(left, _Type.TEXT_FIELD)
        if left.type is _Type.TEXT_FIELD:
            self._require_type(right, _Type.TEXT)
        elif right.type is _Type.TEXT_FIELD:
            self._require_type(left, _Type.TEXT)
        else:
            first_type = right.type if left.type is _Type.NULL else left.type
            expected = _CONDITION if first_type is _CONDITION and name in ("=", "<>") else _NUMBER
            self._require_type(left, expected)
            self._require_type(right, expected)

    def _compile_comparison(self, name: str, left: _Operand, right: _Operand) -> _Operand:
        left, right = self._infer_type(name, left, right), self._infer_type(name, right, left)
        self._check_comparison(name, left, right)
        operands, types = [left, right], (left.type, right.type)
        if _Type.NULL in types:
            return self._emit_operation(_CONDITION, operands, operations.return_constant, UNKNOWN)
        if name == "LIKE":
            return self._emit_operation(_CONDITION, operands, operations.match_pattern)
        function = operations.compare_texts if _Type.TEXT in types else operations.compare_values
        return self._emit_operation(_CONDITION, operands, function, _COMPARISONS[name])

    def _compile_list_part(self, name: str, operand: _Operand) -> None:
        if name == "IN (":
            if operand.type in (_Type.TEXT, _Type.NULL):
                _reject_operand(operand, "a field, a number or a condition before IN")
            self._open_lists.append((operand, operations.ConstantSet()))
            self._instructions.append(_Instruction(operations.start_list, 1, (self._open_lists[-1][1],)))
        elif name == "IN )":
            self._open_lists.pop()
            self._instructions.append(_Instruction(operations.finish_list, 1))
        else:
            self._compile_list_item(*self._open_lists[-1], operand)

    def _compile_list_item(self, left: _Operand, constants: operations.ConstantSet, item: _Operand) -> None:
        left, item = self._infer_type("=", left, item), self._infer_type("=", item, left)
        self._open_lists[-1] = left, constants
        self._check_comparison("=", left, item)
        if item.constant_index is None:
            self._instructions.append(_Instruction(operations.match_list_item, 2))
            return
        (value,) = self._take_constants(1)
        if item.type is _Type.TEXT:
            constants.items.add(value)
        elif np.isnan(number := operations.convert_to_number(value)):
            constants.has_null = True
        else:
            constants.items.add(float(number))

    def _compile_cone(self, token: Token, operands: list[_Operand]) -> _Operand:
        if len(operands) != len(_CONE_RANGES):
            reject_filter(token.offset, "expected cone(RA, DEC, RADIUS) in degrees")
        for operand, (name, (minimum, maximum)) in zip(operands, _CONE_RANGES.items(), strict=True):
            index = operand.constant_index if operand.type is _NUMBER else None
            if index is None or not minimum <= self._instructions[index].arguments[0] <= maximum:
                reject_filter(
                    operand.offset, f"expected a constant {name} from {minimum} to {maximum} degrees"
                )
        ra, dec, radius = self._take_constants(len(operands))
        center = compute_unit_vectors(np.array([ra]), np.array([dec]))
        squared_chord = (2 * np.sin(np.radians(radius) / 2) + 1e-15) ** 2  # It includes the boundary.
        self._instructions.append(_Instruction(operations.match_cone, 0, (center, squared_chord), True))
        return _Operand(_CONDITION, 0)
