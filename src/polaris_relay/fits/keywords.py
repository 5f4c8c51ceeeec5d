"""The `[keywords]` table of the configuration, and the field, band and detector that a header names.

A key that the table sets replaces the common conventions for that quantity. See docs/fits.md.
"""

import enum
import re
import zlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from polaris_relay.fits.header import Header, normalize_keyword
from polaris_relay.model.errors import ConfigError

MAX_LABEL_LENGTH = 200
_KEYWORD_PATTERN = re.compile(r"[A-Z0-9_-]+([ .][A-Z0-9_-]+)*")
DETECTOR_RANGE_SEPARATOR = ".."
"""Between the first and the last CCD in the detector name of a file with several."""
DETECTOR_KEYWORDS = ("DETECTOR", "DETNAME", "CCDNAME", "CCDNUM", "CCDID", "CHIPID")
_FIELD_KEYWORDS = ("FIELD", "FIELDID", "OBJECT")
_BAND_KEYWORDS = ("BAND", "FILTBAND")
_WHEEL_KEYWORD_PATTERN = re.compile(
    r"FILTERS?|(FILTER|FILT|FILTNAM|FILTNME)[-_]?(0?[1-9]|[AB])|FILTNAME?|PUPIL|ESO INS FILT[1-9]? NAME"
)
_MAX_WHEEL_POSITION = 99
_WHEEL_AFFIX_PATTERN = re.compile(r"FILT(ERS?)?|NA?ME?|POS|ID|[-_ ]|(?<![0-9])0")
_EMPTY_SLOT_PATTERN = re.compile(
    r"\W*(clear|open|empty|none|blank|air|free|hole|no[ _-]?filter|not[ _-]?present|n/a|-+)"
    r"(([ _-]?[0-9]+){1,2}[LS]?|P| ?\(.*\))?\W*",
    re.IGNORECASE,
)
_LABEL_SEPARATOR_PATTERN = re.compile(r"[\s+,;/_-]+")

Keywords = str | tuple[str, ...]
"""One keyword, or several whose values are combined."""


class ExposurePhase(enum.StrEnum):
    START = "start"
    MIDDLE = "middle"
    END = "end"


class TimeScale(enum.StrEnum):
    UTC = "utc"
    TAI = "tai"
    GPS = "gps"
    TT = "tt"
    TDB = "tdb"
    TCG = "tcg"
    TCB = "tcb"


class DurationUnit(enum.StrEnum):
    MILLISECOND = "ms"
    SECOND = "s"
    MINUTE = "min"
    HOUR = "h"
    DAY = "d"


class KeywordMap(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Names the FITS keywords of one instrument."""

    field: Keywords = ()
    band: Keywords = ()
    """Several keywords are filter wheels."""
    band_names: dict[str, str] = {}
    """The band of a filter name, or of several that are joined by "+". Any other name is its own band."""
    detector: Keywords = ()
    time: Keywords = ()
    """A date with a time of day, an MJD or a JD; or two keywords, the date and then the time of day."""
    time_marks: ExposurePhase = ExposurePhase.START
    """The instant of the exposure that `time` gives."""
    time_scale: TimeScale | None = None
    """Overrides TIMESYS."""
    exposure: str | None = None
    exposure_unit: DurationUnit | None = None
    """Overrides the unit in the card's comment and TIMEUNIT."""
    zero_point: str | None = None
    zero_point_per_second: bool | None = None
    """Whether the zero point is the magnitude of one count per second, and not of one count."""


COMMON_KEYWORDS = KeywordMap()
"""The table of a configuration without one."""


class HeaderLabel(NamedTuple):
    value: str | None
    problem: str | None = None
    """Why the value is absent or may not be the intended one."""


def list_keywords(keywords: Keywords | None) -> list[str]:
    """Return one entry of a KeywordMap as keys of `Header.cards`."""
    return [normalize_keyword(item) for item in ([keywords] if isinstance(keywords, str) else keywords or ())]


def validate_keywords(keywords: Keywords | None, key: str) -> None:
    """Raises ConfigError, which names the configuration's `key`, for a keyword that no header could have."""
    for keyword in list_keywords(keywords):
        if not _KEYWORD_PATTERN.fullmatch(keyword):
            raise ConfigError(
                f"{key}: invalid FITS keyword {keyword!a}; expected letters, digits, "
                "'-' and '_', and a list for several keywords"
            )


def validate_keyword_map(keywords: KeywordMap) -> None:
    """Raises ConfigError for an entry that no header could match."""
    for key in ("field", "band", "detector", "time", "exposure", "zero_point"):
        validate_keywords(getattr(keywords, key), f"keywords.{key}")
    for name, band in keywords.band_names.items():
        if not (name and name == name.strip() and band.strip()):
            raise ConfigError(
                f"keywords.band_names: invalid entry {name!a} = {band!a}; expected a filter name "
                "without surrounding spaces, and a band that is not empty"
            )
    if len(list_keywords(keywords.time)) > 2:
        raise ConfigError("keywords.time: expected one keyword, or two for the date and the time of day")
    if keywords.time_marks is not ExposurePhase.START and not keywords.time:
        raise ConfigError("keywords.time_marks: it describes keywords.time, which is not set")


def shorten_label(text: str | None) -> str | None:
    """Fit a long string into a manifest. The checksum keeps different strings different."""
    if text is None or len(text) <= MAX_LABEL_LENGTH:
        return text
    return f"{text[: MAX_LABEL_LENGTH - 9]}~{zlib.crc32(text.encode()):08x}"


def _join_values(header: Header, keywords: Sequence[str]) -> str | None:
    values = [value for keyword in keywords if (value := header.get_text(keyword))]
    return shorten_label("_".join(values)) if len(values) == len(keywords) else None


def _find_first_value(header: Header, keywords: Sequence[str]) -> str | None:
    return shorten_label(next(filter(None, map(header.get_text, keywords)), None))


def describe_absent_keywords(key: str, keywords: Sequence[str]) -> str:
    return f"the header lacks {' or '.join(keywords)}, which keywords.{key} names"


def get_detector_keyword(keywords: KeywordMap) -> str | None:
    """Return `keywords.detector` in the form of one keyword, or None if it is not set."""
    return shorten_label("+".join(list_keywords(keywords.detector))) or None


def find_detector_cards(header: Header, keywords: KeywordMap) -> dict[str, str]:
    """Return the values that can name the detector, by keyword: the configured one, then the common ones."""
    cards = {keyword: shorten_label(header.get_text(keyword)) for keyword in DETECTOR_KEYWORDS}
    if configured := get_detector_keyword(keywords):
        cards = {configured: _join_values(header, list_keywords(keywords.detector))} | cards
    return {keyword: value for keyword, value in cards.items() if value}


def find_instrument(header: Header) -> HeaderLabel:
    return HeaderLabel(shorten_label(header.get_text("INSTRUME")))


def find_field(header: Header, keywords: KeywordMap) -> HeaderLabel:
    if mapped := list_keywords(keywords.field):
        field = _join_values(header, mapped)
        return HeaderLabel(field, None if field else describe_absent_keywords("field", mapped))
    return HeaderLabel(_find_first_value(header, _FIELD_KEYWORDS))


def _get_wheel_label(keyword: str) -> str:
    """Return what distinguishes the wheel of `keyword`, such as "2" for both FILTER2 and FILTNAM2."""
    return _WHEEL_AFFIX_PATTERN.sub("", keyword)


def _remove_wheel_positions(header: Header, wheels: Sequence[str]) -> list[str]:
    """A number is a wheel's position if another card names that wheel's filter. Otherwise it is a name."""
    present = list(filter(header.get_text, wheels))
    named = {_get_wheel_label(keyword) for keyword in present if header.get_number(keyword) is None}
    # Beside a card for the first wheel, one without a label summarizes all wheels.
    has_summary = "" in named and not {"1", "A"}.isdisjoint(map(_get_wheel_label, present))
    has_named_first_wheel = not {"1", "A"}.isdisjoint(named)
    max_position = _MAX_WHEEL_POSITION if has_summary else 0
    return [
        keyword
        for keyword in present
        if (number := header.get_number(keyword)) is None
        or not (
            _get_wheel_label(keyword) in named
            or (named and number <= max_position)
            or (has_named_first_wheel and not _get_wheel_label(keyword) and number <= _MAX_WHEEL_POSITION)
        )
    ]


def _list_filters(header: Header, wheels: Sequence[str], band_names: Mapping[str, str]) -> list[str]:
    """Return the distinct filters in the light path. If every wheel is empty, return the first's value."""
    names = filter(None, map(header.get_text, _remove_wheel_positions(header, wheels)))
    values = list(dict.fromkeys(band_names.get(name, name) for name in names))
    filters = [value for value in values if not _EMPTY_SLOT_PATTERN.fullmatch(value)] or values[:1]
    # FILTER often summarizes the wheels' own cards.
    words = [set(_LABEL_SEPARATOR_PATTERN.split(value)) for value in filters]
    return filters[:1] if all(item <= words[0] for item in words) else filters


def find_band(header: Header, keywords: KeywordMap) -> HeaderLabel:
    """Return the band. Several filters are joined by "+", so only that combination's reference matches."""
    mapped = list_keywords(keywords.band)
    present = header.cards.keys() | (header.parent.cards if header.parent else ())
    wheels = (
        mapped
        or list(filter(header.get_text, _BAND_KEYWORDS))[:1]
        or sorted(filter(_WHEEL_KEYWORD_PATTERN.fullmatch, present))
    )
    filters = _list_filters(header, wheels, keywords.band_names)
    if len(filters) > 1 and (combination := keywords.band_names.get("+".join(filters))):
        filters = [combination]
    band = shorten_label("+".join(filters)) or None
    if mapped or len(filters) < 2:
        return HeaderLabel(band, describe_absent_keywords("band", mapped) if mapped and not band else None)
    return HeaderLabel(
        band,
        f"{', '.join(map(header.describe_card, wheels))} name several filters, so the band is {band!r}; "
        "set keywords.band in the configuration, or pass --band",
    )
