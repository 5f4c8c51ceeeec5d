"""Angles as people type them, for watch lists, commands and query parameters."""

import math
import re
import unicodedata

from polaris_relay.model.errors import InvalidInputError

SIXTIETHS = r"([0-5]?\d(?:\.\d*)?|60(?:\.0*)?)"
SEXAGESIMAL = re.compile(
    rf"""([+-]?)\s*(\d+)\s*([:hd°\s])\s*{SIXTIETHS}(?:\s*[:m'\s]\s*{SIXTIETHS})?[ms'"]*"""
)
_PUNCTUATION = str.maketrans("\N{MINUS SIGN}\N{EN DASH}\N{PRIME},", "--'.")
_DEGREES_PER_HOUR = 15
_MAX_ANGLE_LENGTH = 80


def normalize_angle(text: str) -> str:
    return unicodedata.normalize("NFKC", text).translate(_PUNCTUATION)


def parse_sexagesimal(text: str, degrees_per_unit: float) -> float | None:
    """Return the degrees of a normalized `text`, or None if it is not sexagesimal. It may state its unit."""
    if not (match := SEXAGESIMAL.fullmatch(text)):
        return None
    value = int(match[2]) + float(match[4]) / 60 + float(match[5] or 0) / 3600
    scale = {"h": _DEGREES_PER_HOUR, "d": 1, "°": 1}.get(match[3], degrees_per_unit)
    return (-value if match[1] == "-" else value) * scale


def _parse_coordinate(name: str, text: str, max_degrees: int, degrees_per_unit: float, form: str) -> float:
    normalized = normalize_angle(text).strip() if len(text) <= _MAX_ANGLE_LENGTH else ""
    try:
        degrees = parse_sexagesimal(normalized, degrees_per_unit)
        degrees = float(normalized) if degrees is None else degrees
    except ValueError:
        degrees = math.nan
    if not abs(degrees) <= max_degrees:
        raise InvalidInputError(
            f"invalid {name} {text[:_MAX_ANGLE_LENGTH]!r}: "
            f"expected {-max_degrees} to {max_degrees} degrees, or {form}"
        )
    return degrees


def parse_position(ra: str, dec: str) -> tuple[float, float]:
    """Return degrees. A plain number is in degrees, and a sexagesimal `ra` is in hours."""
    return (
        _parse_coordinate("ra", ra, 360, _DEGREES_PER_HOUR, "HH:MM:SS"),
        _parse_coordinate("dec", dec, 90, 1, "DD:MM:SS"),
    )
