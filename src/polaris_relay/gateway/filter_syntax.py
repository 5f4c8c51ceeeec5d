"""Parses a filter with sqlglot, after limiting its length, vocabulary and nesting."""

from typing import ClassVar, NoReturn

from sqlglot import Dialect, exp
from sqlglot.errors import ParseError, TokenError
from sqlglot.tokenizer_core import Token, TokenType
from sqlglot.tokens import Tokenizer

from polaris_relay.gateway.columns import NUMBER_FIELDS, TEXT_FIELDS
from polaris_relay.model.errors import InvalidInputError

MAX_FILTER_LENGTH = 4096
MAX_FILTER_TOKENS = 1024
MAX_FILTER_DEPTH = 16
FIELDS = {name.lower(): name for name in (*TEXT_FIELDS, *NUMBER_FIELDS, "isNegative")}
"""By lower-case name: SQL identifiers are case-insensitive."""

_MAX_TREE_DEPTH = 256
"""Keeps compilation and evaluation, which recurse, within Python's recursion limit."""
_FUNCTIONS = ("abs", "cone", "log10", "sqrt")
_KEYWORDS = (
    "AND",
    "OR",
    "NOT",
    "IN",
    "BETWEEN",
    "LIKE",
    "IS",
    "NULL",
    "TRUE",
    "FALSE",
    "<=",
    ">=",
    "<>",
    "!=",
    "==",
)
_SYMBOLS = {*_KEYWORDS, *"<>=+-*/(),."}


class _FilterTokenizer(Tokenizer):
    """Knows only the filter's keywords, so that `dec` is a field and not the type DECIMAL."""

    KEYWORDS: ClassVar[dict[str, TokenType]] = {keyword: Tokenizer.KEYWORDS[keyword] for keyword in _KEYWORDS}


def reject_filter(offset: int, problem: str) -> NoReturn:
    raise InvalidInputError(f"invalid filter at position {offset + 1}: {problem}")


def parse_filter(text: str) -> exp.Expr:
    """Return the syntax tree of `text`. Raises InvalidInputError with the one-based position of a mistake."""
    if len(text) > MAX_FILTER_LENGTH:
        reject_filter(MAX_FILTER_LENGTH, f"a filter has at most {MAX_FILTER_LENGTH} characters")
    tokens = _tokenize_filter(text)
    _check_tokens(tokens)
    try:
        (tree,) = Dialect().parser().parse_into(exp.Condition, tokens, text)
    except ParseError as error:
        location = (error.errors[0]["line"], error.errors[0]["col"])
        token = next((token for token in tokens if (token.line, token.col) == location), tokens[-1])
        reject_filter(token.start, f"syntax error near {token.text!r}")
    if tree is None:
        reject_filter(0, "expected a condition")
    *_, deepest_node = tree.bfs()
    if deepest_node.depth > _MAX_TREE_DEPTH:
        reject_filter(0, f"a filter chains at most {_MAX_TREE_DEPTH} operators")
    return tree


def _tokenize_filter(text: str) -> list[Token]:
    tokenizer = _FilterTokenizer()
    try:
        tokens = tokenizer.tokenize(text)
    except TokenError:
        remainder = text[tokenizer.tokens[-1].end + 1 :] if tokenizer.tokens else text
        reject_filter(len(text) - len(remainder.lstrip()), "unterminated quotation or comment")
    if not tokens:
        reject_filter(0, "expected a condition")
    if len(tokens) > MAX_FILTER_TOKENS:
        reject_filter(tokens[MAX_FILTER_TOKENS].start, f"a filter has at most {MAX_FILTER_TOKENS} tokens")
    return tokens


def _check_tokens(tokens: list[Token]) -> None:
    depth = 0
    for token, next_type in zip(tokens, [*(token.token_type for token in tokens[1:]), None], strict=True):
        if token.token_type in (TokenType.VAR, TokenType.IDENTIFIER):
            _check_name(token, is_call=next_type is TokenType.L_PAREN)
        elif (
            token.token_type not in (TokenType.NUMBER, TokenType.STRING)
            and token.text.upper() not in _SYMBOLS
        ):
            reject_filter(token.start, f"unexpected {token.text!r}")
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if depth > MAX_FILTER_DEPTH:
            reject_filter(token.start, f"parentheses nest at most {MAX_FILTER_DEPTH} deep")


def _check_name(token: Token, *, is_call: bool) -> None:
    if is_call and token.text.lower() not in _FUNCTIONS:
        reject_filter(
            token.start, f"unknown function {token.text!r}: expected one of {', '.join(_FUNCTIONS)}"
        )
    if not is_call and token.text.lower() not in FIELDS:
        reject_filter(
            token.start,
            f"unknown field {token.text!r}: expected one of {', '.join(FIELDS.values())}, "
            "or 'text' in single quotes",
        )
