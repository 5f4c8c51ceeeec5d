"""FITS header cards, parsed on demand (FITS standard 4.0, section 4).

A card that nobody asks for is never parsed, so a non-standard card is harmless, and a header costs
microseconds. Clients and gateways use this module too, so it imports neither numpy nor astropy.
"""

import functools
import math
import mmap
import re
from collections.abc import Collection, Mapping

from polaris_relay.model.errors import InvalidInputError

FITS_BLOCK_BYTES = 2880
CARD_BYTES = 80
MAX_HEADER_BYTES = 2000 * FITS_BLOCK_BYTES
_MAX_AXIS_COUNT = 999
_MAX_LONG_STRING_BYTES = 1000 * CARD_BYTES

CardValue = bool | int | float | str

_VALUE_PATTERN = re.compile(r"\s*(?:'((?:[^']|'')*)'|([^/]*))[^/]*/?(.*)", re.DOTALL)
_NUMBER_PATTERN = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([ED][+-]?[0-9]+)?")


class CardError(InvalidInputError):
    """A value cannot be determined from the header. The message names the card at fault."""


def normalize_keyword(keyword: str) -> str:
    """Return the key of `keyword` in `Header.cards`: upper case, single spaces, no HIERARCH prefix."""
    return " ".join(keyword.upper().split()).removeprefix("HIERARCH ")


@functools.lru_cache(maxsize=512)
def _split_card(card: str) -> tuple[str, str]:
    """Return the value, without quotes, and the comment of `card` and its CONTINUE cards.

    The cache is effective because the files of an image have most of their cards in common.
    """
    value = comment = ""
    start = card.find("=", 8, CARD_BYTES) + 1
    if start != 9 and not (start and card.startswith("HIERARCH")):
        return value, comment
    for end in range(CARD_BYTES, len(card) + CARD_BYTES, CARD_BYTES):
        if match := _VALUE_PATTERN.match(card, start, end):
            value = value.removesuffix("&") + (match[1] or match[2] or "").replace("''", "'").rstrip()
            comment += match[3]
        if not value.endswith("&"):
            break
        start = end + 8
    return value.strip(), comment.strip()


@functools.lru_cache(maxsize=1024)  # The files of an image repeat most of their numbers.
def parse_number(text: str) -> float | None:
    """Return the finite number that `text` spells in FITS notation, with an E or D exponent, or None."""
    if not _NUMBER_PATTERN.fullmatch(text := text.upper()):
        return None
    number = float(text.replace("D", "E"))
    return number if math.isfinite(number) else None


class Header:
    """The first card of each keyword. Keywords that are absent are looked up in `parent`."""

    def __init__(
        self,
        cards: dict[str, str],
        parent: "Header | None" = None,
        repeated_cards: dict[str, list[str]] | None = None,
    ) -> None:
        self.cards = cards
        """A long string's entry also holds its CONTINUE cards."""
        self.parent = parent
        self.repeated_cards = repeated_cards or {}
        """The cards after the first, for each keyword that occurs more than once."""

    def inherit_from(self, parent: "Header | None") -> "Header":
        """Return a header with the same cards and another `parent`."""
        return Header(self.cards, parent, self.repeated_cards)

    def copy(self) -> "Header":
        """Return a header that shares no mutable state with this one."""
        repeated_cards = {keyword: cards.copy() for keyword, cards in self.repeated_cards.items()}
        return Header(self.cards.copy(), self.parent and self.parent.copy(), repeated_cards)

    def list_cards(self, keyword: str) -> list[str]:
        """Return every card of `keyword` in the nearest header that has one."""
        if keyword in self.cards:
            return [self.cards[keyword], *self.repeated_cards.get(keyword, ())]
        return self.parent.list_cards(keyword) if self.parent else []

    def has_any_card(self, keywords: Collection[str]) -> bool:
        return not self.cards.keys().isdisjoint(keywords) or bool(
            self.parent and self.parent.has_any_card(keywords)
        )

    def get_text(self, keyword: str) -> str | None:
        """Return the value without quotes and comment, or None if it is absent or empty."""
        if keyword not in self.cards:
            return self.parent.get_text(keyword) if self.parent else None
        return _split_card(self.cards[keyword])[0] or None

    def describe_repetition(self, keyword: str) -> str | None:
        """Return a problem if `keyword` is repeated with another text or number."""
        if len(cards := self.list_cards(keyword)) < 2:
            return None
        texts = [text for card in cards if (text := _split_card(card)[0])]
        values = {text.upper() if (number := parse_number(text)) is None else number for text in texts}
        return (
            f"{keyword} is repeated with different values: {', '.join(texts):.80}"
            if len(values) > 1
            else None
        )

    def get_checked_text(self, keyword: str) -> str | None:
        """Like `get_text`. Raises CardError if a repeated card gives another value."""
        if problem := self.describe_repetition(keyword):
            raise CardError(problem)
        return self.get_text(keyword)

    def get_comment(self, keyword: str) -> str:
        cards = self.list_cards(keyword)
        return _split_card(cards[0])[1] if cards else ""

    def get_number(self, keyword: str) -> float | None:
        """Return the value, or None unless it is a finite number."""
        text = self.get_text(keyword)
        return None if text is None else parse_number(text)

    def get_checked_number(self, keyword: str) -> float | None:
        """Return the value, or None if it is absent or empty.

        Raises CardError if the value is not a number, or if a repeated card gives another one.
        """
        if not (cards := self.list_cards(keyword)):
            return None
        if len(cards) == 1 and (number := parse_number(_split_card(cards[0])[0])) is not None:
            return number
        texts = [text for card in cards if (text := _split_card(card)[0])]
        numbers = [parse_number(text) for text in texts]
        if None in numbers:
            raise CardError(f"{keyword}={texts[numbers.index(None)]!r:.60} is not a number")
        if len(numbers) > 1 and (problem := self.describe_repetition(keyword)):
            raise CardError(problem)
        return numbers[0] if numbers else None

    def describe_card(self, keyword: str) -> str:
        """Return the keyword and its value, for a message."""
        text = self.get_text(keyword)
        return f"{keyword} (absent)" if text is None else f"{keyword}={text!r:.60}"

    def get_count(self, keyword: str, default: int | None = None) -> int:
        """Return a non-negative integer. Raises InvalidInputError for any other value."""
        text = self.get_text(keyword)
        if text is None and default is not None:
            return default
        number = None if text is None else parse_number(text)
        if number is None or number < 0 or not number.is_integer():
            raise InvalidInputError(f"invalid FITS header: {keyword}={text!r} is not a non-negative integer")
        return int(number)

    def get_axes(self, keyword: str) -> list[int]:
        """Return the axis lengths under `keyword` (NAXIS or ZNAXIS), columns first."""
        axis_count = self.get_count(keyword)
        if axis_count > _MAX_AXIS_COUNT:
            raise InvalidInputError(f"invalid FITS header: {keyword}={axis_count} exceeds {_MAX_AXIS_COUNT}")
        return [self.get_count(f"{keyword}{axis + 1}") for axis in range(axis_count)]

    @property
    def data_bytes(self) -> int:
        """Size of the data that follows this header, without padding."""
        axes = self.get_axes("NAXIS")
        element_bytes = abs(int(self.get_number("BITPIX") or 8)) // 8
        return element_bytes * (math.prod(axes) + self.get_count("PCOUNT", 0)) if axes else 0


def round_up_to_block(size_bytes: int) -> int:
    return size_bytes + -size_bytes % FITS_BLOCK_BYTES


def parse_header(data: bytes | mmap.mmap, offset: int = 0) -> tuple[Header, int]:
    """Return the header that starts at `offset`, and the offset of its data."""
    cards: dict[str, str] = {}
    repeated_cards: dict[str, list[str]] = {}
    continued_keyword = None
    for start in range(offset, min(len(data), offset + MAX_HEADER_BYTES), CARD_BYTES):
        card = data[start : start + CARD_BYTES].decode("latin-1")
        keyword = card[:8].rstrip(" \0").upper()
        if keyword == "END":
            return Header(cards, None, repeated_cards), round_up_to_block(start + CARD_BYTES)
        if keyword == "HIERARCH":
            keyword = normalize_keyword(card[8:].partition("=")[0])
        if keyword == "CONTINUE":
            if continued_keyword is not None and len(cards[continued_keyword]) < _MAX_LONG_STRING_BYTES:
                cards[continued_keyword] += card
        elif keyword in cards:
            repeated_cards.setdefault(keyword, []).append(card)
            continued_keyword = None
        else:
            cards[keyword], continued_keyword = card, keyword
    raise InvalidInputError(
        f"truncated FITS header: no END card in {min(len(data) - offset, MAX_HEADER_BYTES)} bytes "
        f"from offset={offset}"
    )


def format_card(keyword: str, value: CardValue) -> str:
    if isinstance(value, str):
        text = "'" + value.replace("'", "''").ljust(8) + "'"
    elif isinstance(value, bool):
        text = ("T" if value else "F").rjust(20)
    else:
        text = str(value).upper().rjust(20)
    return f"{keyword:<8}= {text}".ljust(CARD_BYTES)


def format_hdu(cards: Mapping[str, CardValue], *data: bytes | memoryview) -> bytes:
    """Return a header and the concatenated `data`, each padded to a block. A value must fit in one card."""
    text = "".join(format_card(keyword, value) for keyword, value in cards.items()) + "END"
    padding = bytes(-sum(map(len, data)) % FITS_BLOCK_BYTES)
    return b"".join([text.ljust(round_up_to_block(len(text))).encode("ascii"), *data, padding])
