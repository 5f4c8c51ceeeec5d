"""The exposure key that a file states, and the image ID that follows from it (docs/watching.md).

Invariant: both are functions of one file and a KeyRule, and never of another file, a journal or the time.
"""

import hashlib
import os
import re
from collections.abc import Sequence
from datetime import datetime, timedelta
from pathlib import PurePath
from typing import NamedTuple

from polaris_relay.fits.files import FITS_SUFFIX_PATTERN
from polaris_relay.fits.header import Header, normalize_keyword
from polaris_relay.fits.keywords import KeywordMap, shorten_label
from polaris_relay.fits.time_cards import read_header_time_s

_MAX_IMAGE_ID_LENGTH = 110
"""Leaves room for the suffix of a supplementary image."""
_MJD_EPOCH = datetime(1858, 11, 17)
_INVALID_ID_PATTERN = re.compile(r"[^A-Za-z0-9._+-]|\+(?=supp|rival)")


class KeyRule(NamedTuple):
    """Where a camera states its keys. With neither field, that is OBSID or else the header time."""

    cards: Sequence[str] = ()
    path_pattern: re.Pattern[str] | None = None
    """Takes precedence over `cards`."""


class ExposureKey(NamedTuple):
    instrument: str | None
    key: str
    image_id: str


def find_exposure_key(
    rule: KeyRule, relative_path: PurePath, header: Header, instrument: str | None, keywords: KeywordMap
) -> ExposureKey | None:
    """Return None if the file lacks what `rule` names."""
    if rule.path_pattern:
        key = match_path(rule.path_pattern, relative_path)
        return ExposureKey(instrument, format_path_key(key), format_image_id(key)) if key else None
    if rule.cards:
        values = [header.get_text(normalize_keyword(card)) for card in rule.cards]
        key = "_".join(filter(None, values)) if all(values) else None
    else:
        key = header.get_text("OBSID") or _format_time(read_header_time_s(header, keywords))
    return create_exposure_key(instrument, key) if key else None


def create_exposure_key(instrument: str | None, key: str) -> ExposureKey:
    """The ID is INSTRUMENT-KEY. A checksum keeps it distinct if a character had to be replaced."""
    name = f"{instrument}-{key}" if instrument else key
    if _INVALID_ID_PATTERN.search(name):
        name = f"{name}_{compute_checksum(name)}"
    return ExposureKey(instrument, shorten_label(key) or key, format_image_id(name))


def match_path(pattern: re.Pattern[str], relative_path: PurePath) -> str | None:
    """Return the match in the first component that has one. The file's name counts without its suffix."""
    names = [*relative_path.parts[:-1], get_stem(relative_path.name)]
    return next((match[0] for name in names if (match := pattern.search(name)) and match[0]), None)


def format_path_key(match: str) -> str:
    """Escape the bytes that are not UTF-8, which neither a manifest nor the journal can hold."""
    return shorten_label(os.fsencode(match).decode(errors="backslashreplace")) or ""


def get_stem(file_name: str) -> str:
    """Return `file_name` without its suffix. NAME.fits.fz and the sidecar NAME.fits.json both give NAME."""
    return FITS_SUFFIX_PATTERN.sub("", os.path.splitext(FITS_SUFFIX_PATTERN.sub(".fits", file_name))[0])


def format_image_id(name: str) -> str:
    image_id = _INVALID_ID_PATTERN.sub("_", name)
    return shorten_text(image_id if image_id[:1].isalnum() else f"image{image_id}", _MAX_IMAGE_ID_LENGTH)


def shorten_text(text: str, max_length: int) -> str:
    """The checksum keeps different texts different."""
    return text if len(text) <= max_length else f"{text[: max_length - 9]}_{compute_checksum(text)}"


def compute_checksum(text: str) -> str:
    return hashlib.sha256(text.encode(errors="surrogateescape")).hexdigest()[:8]


def _format_time(time_s: float | None) -> str | None:
    """Return the ISO 8601 basic format, with as many of four decimals as are needed."""
    if time_s is None:
        return None
    seconds, fraction = divmod(round(time_s * 10_000), 10_000)
    try:
        instant = _MJD_EPOCH + timedelta(seconds=seconds)
    except OverflowError:
        return None
    return f"{instant:%Y%m%dT%H%M%S}" + f".{fraction:04d}".rstrip("0").rstrip(".")
