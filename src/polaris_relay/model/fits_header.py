"""FITS header cards, parsed on demand (FITS standard 4.0, section 4).

A card that nobody asks for is never parsed, so a non-standard card is harmless, and a header costs
microseconds. Clients and gateways use this module too, so it imports neither numpy nor astropy.
"""

import math
import mmap
import re
from collections.abc import Mapping

from polaris_relay.model.errors import InvalidInputError

FITS_BLOCK_BYTES = 2880
CARD_BYTES = 80
MAX_HEADER_BYTES = 2000 * FITS_BLOCK_BYTES
_MAX_AXIS_COUNT = 999

CardValue = bool | int | float | str

_VALUE_PATTERN = re.compile(r"=\s*(?:'((?:[^']|'')*)'|([^/]*))")


class Header:
    """The first card of each keyword. Keywords that are absent are looked up in `parent`."""

    def __init__(self, cards: dict[str, str], parent: "Header | None" = None) -> None:
        self.cards = cards
        self.parent = parent

    def get_text(self, keyword: str) -> str | None:
        """Return the value without quotes and comment, or None if it is absent or empty."""
        if keyword not in self.cards:
            return self.parent.get_text(keyword) if self.parent else None
        match = _VALUE_PATTERN.match(self.cards[keyword], 8)
        if match is None:
            return None
        return (match[1] or match[2] or "").replace("''", "'").strip() or None

    def get_number(self, keyword: str) -> float | None:
        """Return the value, or None unless it is a finite number."""
        try:
            number = float((self.get_text(keyword) or "").upper().replace("D", "E"))
        except ValueError:
            return None
        return number if math.isfinite(number) else None

    def get_count(self, keyword: str, default: int | None = None) -> int:
        """Return a non-negative integer. Raises InvalidInputError for any other value."""
        text = self.get_text(keyword)
        if text is None and default is not None:
            return default
        number = self.get_number(keyword)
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
    for start in range(offset, min(len(data), offset + MAX_HEADER_BYTES), CARD_BYTES):
        card = data[start : start + CARD_BYTES].decode("latin-1")
        keyword = card[:8].rstrip(" \0").upper()
        if keyword == "END":
            return Header(cards), round_up_to_block(start + CARD_BYTES)
        cards.setdefault(keyword, card)
    raise InvalidInputError(
        f"truncated FITS header: no END card in {min(len(data) - offset, MAX_HEADER_BYTES)} bytes "
        f"from offset={offset}"
    )


def _format_card(keyword: str, value: CardValue) -> str:
    if isinstance(value, str):
        text = "'" + value.replace("'", "''").ljust(8) + "'"
    elif isinstance(value, bool):
        text = ("T" if value else "F").rjust(20)
    else:
        text = str(value).upper().rjust(20)
    return f"{keyword:<8}= {text}".ljust(CARD_BYTES)


def format_hdu(cards: Mapping[str, CardValue], *data: bytes | memoryview) -> bytes:
    """Return a header and the concatenated `data`, each padded to a block. A value must fit in one card."""
    text = "".join(_format_card(keyword, value) for keyword, value in cards.items()) + "END"
    padding = bytes(-sum(map(len, data)) % FITS_BLOCK_BYTES)
    return b"".join([text.ljust(round_up_to_block(len(text))).encode("ascii"), *data, padding])
