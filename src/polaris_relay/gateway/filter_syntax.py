"""Parses a filter into postfix order, in one pass, with the operator precedence of SQLite."""

import enum
import re
from typing import NamedTuple, NoReturn

from polaris_relay.gateway.history_values import HISTORY_NAMES
from polaris_relay.gateway_api.stream import FILTER_LENGTH_MESSAGE, MAX_FILTER_LENGTH
from polaris_relay.model.alert_fields import ALERT_FIELDS
from polaris_relay.model.alert_flags import FLAG_NAMES, FLAG_PREFIX
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import PREFIX

MAX_FILTER_TOKENS = 1024
MAX_FILTER_DEPTH = 16
_MAX_RECURSION_DEPTH = 200
"""Bounds a run of prefix operators, which needs no parentheses."""
FIELDS = {field.name.lower(): field for field in ALERT_FIELDS}
"""By lower-case name: SQL identifiers are case-insensitive."""
HISTORY_FIELDS = {name.lower(): name for name in HISTORY_NAMES}

_FUNCTIONS = ("abs", "cone", "log10", "sqrt")
_CONSTANTS = ("NULL", "TRUE", "FALSE")
_KEYWORDS = {"AND", "OR", "NOT", "IN", "BETWEEN", "LIKE", "IS", *_CONSTANTS}
_SYNONYMS = {"==": "=", "!=": "<>"}
_NOT_PRECEDENCE, _EQUALITY_PRECEDENCE, _SIGN_PRECEDENCE = 3, 4, 8
_PRECEDENCES = {
    "OR": 1,
    "AND": 2,
    **dict.fromkeys(("=", "<>", "IS", "IN", "LIKE", "BETWEEN", "NOT"), _EQUALITY_PRECEDENCE),
    **dict.fromkeys(("<", "<=", ">", ">="), 5),
    **dict.fromkeys("+-", 6),
    **dict.fromkeys("*/", 7),
}
"""Of the operators that follow their first operand. Here, NOT begins NOT IN and its like."""
_TOKEN_PATTERN = re.compile(
    r"""(?P<space> \s+ | --[^\n]* | /\*.*?\*/ )
    | (?P<number> (?> (?:[0-9]+\.?[0-9]* | \.[0-9]+) (?:[eE][-+]?[0-9]+)? ) (?![\w.]) )
    | (?P<text> '(?:[^']|'')*+' )
    | (?P<name> (?i:extras\.|flags\.|history\.)? [^\W\d]\w* | "[^"]*" )
    | (?P<unterminated> ['"] | /\* )
    | (?P<operator> [<>=!]= | <> | [-+*/<>=(),] )
    | (?P<unexpected> [\w.]+ | . )""",
    re.VERBOSE | re.DOTALL,
)


class TokenKind(enum.StrEnum):
    NUMBER = "number"
    TEXT = "text"
    NAME = "name"
    OPERATOR = "operator"
    END = "end"


class Token(NamedTuple):
    """A token of the input, or an item of the postfix output.

    In the output, a NAME is a field. An OPERATOR applies to the preceding `operand_count` values.
    `a IN (b, c)` becomes `a`, `IN (`, `b`, `IN ,`, `c`, `IN ,`, `IN )`, which evaluates each operand once.
    """

    kind: TokenKind
    value: str
    offset: int
    operand_count: int = 0


def reject_filter(offset: int, problem: str) -> NoReturn:
    raise InvalidInputError(f"invalid filter at position {offset + 1}: {problem}")


def parse_filter(text: str) -> list[Token]:
    """Return `text` in postfix order. Raises InvalidInputError with the one-based position of a mistake."""
    if len(text) > MAX_FILTER_LENGTH:
        reject_filter(MAX_FILTER_LENGTH, FILTER_LENGTH_MESSAGE)
    return _Parser(_tokenize_filter(text)).parse_filter()


def _tokenize_filter(text: str) -> list[Token]:
    tokens: list[Token] = []
    depth = 0
    for match in _TOKEN_PATTERN.finditer(text):
        group, value, offset = str(match.lastgroup), match[0], match.start()
        if group == "space":
            continue
        if group == "unterminated":
            reject_filter(offset, "unterminated quotation or comment")
        if group == "unexpected":
            reject_filter(offset, f"unexpected {value[:80]!r}")
        if len(tokens) == MAX_FILTER_TOKENS:
            reject_filter(
                offset,
                f"a filter has at most {MAX_FILTER_TOKENS} tokens; for many positions, use a watch list",
            )
        depth += (value == "(") - (value == ")")
        if depth > MAX_FILTER_DEPTH:
            reject_filter(offset, f"parentheses nest at most {MAX_FILTER_DEPTH} deep")
        if group == TokenKind.OPERATOR or value.upper() in _KEYWORDS:
            tokens.append(Token(TokenKind.OPERATOR, _SYNONYMS.get(value, value.upper()), offset))
        elif group == TokenKind.TEXT:
            tokens.append(Token(TokenKind.TEXT, value[1:-1].replace("''", "'"), offset))
        else:
            tokens.append(Token(TokenKind(group), value.strip('"'), offset))
    return [*tokens, Token(TokenKind.END, "", len(text))]


class _Parser:
    def __init__(self, tokens: list[Token]) -> None:
        self._remaining = tokens[::-1]
        self._output: list[Token] = []
        self._recursion_depth = 0

    def parse_filter(self) -> list[Token]:
        self._parse_expression(0)
        if self._remaining[-1].kind is not TokenKind.END:
            self._reject_token("an operator")
        return self._output

    def _reject_token(self, expected: str) -> NoReturn:
        token = self._remaining[-1]
        location = "at the end" if token.kind is TokenKind.END else f"near {token.value[:80]!r}"
        reject_filter(token.offset, f"syntax error {location}: expected {expected}")

    def _peek_operator(self) -> str:
        token = self._remaining[-1]
        return token.value if token.kind is TokenKind.OPERATOR else ""

    def _accept_operator(self, *choices: str) -> str:
        """Consume and return the next token if it is one of `choices`. Otherwise, return ""."""
        return self._remaining.pop().value if self._peek_operator() in choices else ""

    def _expect_operator(self, *choices: str) -> str:
        return self._accept_operator(*choices) or self._reject_token(" or ".join(map(repr, choices)))

    def _emit_operator(self, name: str, offset: int, operand_count: int) -> None:
        self._output.append(Token(TokenKind.OPERATOR, name, offset, operand_count))

    def _parse_expression(self, outer_precedence: int) -> None:
        """Parse an operand and every following operator that binds tighter than `outer_precedence`."""
        self._recursion_depth += 1
        if self._recursion_depth > _MAX_RECURSION_DEPTH:
            reject_filter(self._remaining[-1].offset, f"operators nest at most {_MAX_RECURSION_DEPTH} deep")
        self._parse_operand()
        while _PRECEDENCES.get(self._peek_operator(), 0) > outer_precedence:
            token = self._remaining.pop()
            self._parse_operation(token.value, token.offset)
        self._recursion_depth -= 1

    def _parse_operand(self) -> None:
        token = self._remaining[-1]
        if token.kind in (TokenKind.NUMBER, TokenKind.TEXT) or self._peek_operator() in _CONSTANTS:
            self._output.append(self._remaining.pop())
        elif token.kind is TokenKind.NAME:
            self._parse_name(self._remaining.pop())
        elif self._accept_operator("("):
            self._parse_expression(0)
            self._expect_operator(")")
        elif self._accept_operator("NOT", "+", "-"):
            self._parse_expression(_NOT_PRECEDENCE if token.value == "NOT" else _SIGN_PRECEDENCE)
            self._emit_operator(token.value, token.offset, 1)
        else:
            self._reject_token("a condition, a number, text or a field")

    def _parse_name(self, token: Token) -> None:
        name = token.value.lower()
        if not self._accept_operator("("):
            if name.startswith(FLAG_PREFIX) and name.removeprefix(FLAG_PREFIX) not in FLAG_NAMES:
                reject_filter(
                    token.offset,
                    f"unknown flag {token.value[:80]!r}: expected one of {', '.join(FLAG_NAMES)}",
                )
            if (
                name not in FIELDS
                and name not in HISTORY_FIELDS
                and not name.startswith((FLAG_PREFIX, PREFIX))
            ):
                reject_filter(
                    token.offset,
                    f"unknown field {token.value[:80]!r}: expected one of "
                    f"{', '.join(field.name for field in ALERT_FIELDS)}, {', '.join(HISTORY_NAMES)}, "
                    f"{FLAG_PREFIX}NAME, {PREFIX}NAME, or 'text' in single quotes",
                )
            self._output.append(token._replace(value=name))
            return
        if name not in _FUNCTIONS:
            reject_filter(
                token.offset,
                f"unknown function {token.value[:80]!r}: expected one of {', '.join(_FUNCTIONS)}",
            )
        argument_count, separator = 0, self._accept_operator(")")
        while separator != ")":
            self._parse_expression(0)
            argument_count, separator = argument_count + 1, self._expect_operator(",", ")")
        self._emit_operator(name, token.offset, argument_count)

    def _parse_operation(self, operator: str, offset: int) -> None:
        """Parse what follows `operator`, whose first operand is already in the output."""
        is_negated = operator == "NOT"
        if is_negated:
            operator = self._expect_operator("IN", "BETWEEN", "LIKE", "NULL")
        if operator == "NULL":
            self._emit_operator("IS NULL", offset, 1)
        elif operator == "IS":
            is_negated = bool(self._accept_operator("NOT"))
            self._emit_operator(f"IS {self._expect_operator(*_CONSTANTS)}", offset, 1)
        elif operator == "IN":
            self._parse_list(offset)
        elif operator == "BETWEEN":
            self._parse_expression(_EQUALITY_PRECEDENCE)
            self._expect_operator("AND")
            self._parse_expression(_EQUALITY_PRECEDENCE)
            self._emit_operator(operator, offset, 3)
        else:
            self._parse_expression(_PRECEDENCES[operator])
            self._emit_operator(operator, offset, 2)
        if is_negated:
            self._emit_operator("NOT", offset, 1)

    def _parse_list(self, offset: int) -> None:
        separator = self._expect_operator("(")
        self._emit_operator("IN (", offset, 1)
        while separator != ")":
            self._parse_expression(0)
            self._emit_operator("IN ,", offset, 2)
            separator = self._expect_operator(",", ")")
        self._emit_operator("IN )", offset, 1)
