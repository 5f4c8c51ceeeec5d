"""Conversion between Unix time and the ISO 8601 text that users type and read."""

import re
from datetime import UTC, datetime

from polaris_relay.model.errors import InvalidInputError

_TIME_PATTERN = re.compile(
    r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)([T _]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)? ?(Z|[+-]\d\d(:?\d\d){0,2})?)?"
)
"""`fromisoformat` takes any character as the separator, and any fraction as a fraction of a second."""


def parse_time(text: str, parameter: str) -> float:
    """Return the Unix time of the ISO 8601 date or time `text`. Without an offset it is UTC."""
    try:
        match = _TIME_PATTERN.fullmatch(text.strip().upper())
        parsed = datetime.fromisoformat(match[0]) if match else None
    except ValueError:
        parsed = None
    if parsed is None or not 1970 <= parsed.year <= 4999:
        raise InvalidInputError(
            f"invalid {parameter} {text[:80]!r}: expected an ISO 8601 time in the years 1970 to 4999, "
            "such as 2027-01-08T03:15:00Z"
        )
    return parsed.replace(tzinfo=parsed.tzinfo or UTC).timestamp()


def format_time(unix_time: float) -> str:
    """Return `unix_time` as ISO 8601 text in UTC, with milliseconds."""
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def decode_time(text: str) -> float:
    """The inverse of `format_time`. A stored time can lie outside the years that `parse_time` accepts."""
    return datetime.fromisoformat(text).timestamp()
