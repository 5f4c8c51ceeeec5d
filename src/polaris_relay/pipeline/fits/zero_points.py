"""The photometric zero point of an image: the magnitude of a source whose pixel values sum to 1.

Each calibration card gives one value, or two if it may refer to one count or to one count per second. The
zero point is the value of a card that has only one, provided that no other card contradicts it.
"""

import functools
import math
import re

from astropy import units

from polaris_relay.fits.header import CardError, Header
from polaris_relay.fits.keywords import KeywordMap, describe_absent_keywords, list_keywords
from polaris_relay.fits.time_cards import read_duration_s

_PIXEL_KEYWORDS = ("MAGZP", "MAGZERO", "PHOTZP")
"""These are read for the stored pixel values, as most archives that write them define them."""
_ASSUMED_KEYWORD = "MAGZERO"
"""The one of _PIXEL_KEYWORDS that some archives define for one count per second."""
_UNDEFINED_KEYWORDS = ("ZEROPT", "ZEROPNT", "ZP", "ZPT", "ZPMAG", "MAG_ZP", "ZP_AB")
"""These refer to one count in some files, and to one count per second in others."""
_FLUX_KEYWORDS = ("BUNIT", "FLUXMAG0", "PHOTFLAM")
_NOMINAL_KEYWORD = "MAGZPT"
"""Like _UNDEFINED_KEYWORDS, and often for an airmass of 1, so it is read only without another card."""
_ALL_KEYWORDS = (*_PIXEL_KEYWORDS, *_UNDEFINED_KEYWORDS, *_FLUX_KEYWORDS, _NOMINAL_KEYWORD)
_MAX_ZERO_POINT = 50
_MAX_DISAGREEMENT = 0.05
_AB_MAGNITUDE_OF_JANSKY = 8.9
_AB_MAGNITUDE_OF_FLAM = -2.408
"""Of 1 erg/s/cm2/Angstrom at a pivot wavelength of 1 Angstrom."""
_RATE_PATTERN = re.compile(r"(/\s*|\bper[\s-]+|\b(1|one)[\s-]*)s(ecs?|econds?)?\b|\bs(ec)?\W{0,3}-1", re.I)
_RATE_WORD_PATTERN = re.compile(r"\b((count)?rate|[ce]ps)\b", re.I)
_DURATION_PATTERN = re.compile(
    rf"\b(exp(osure)?[\s_-]*time|unit (exposure|time))\b|{_RATE_WORD_PATTERN.pattern}", re.I
)
_COUNT_UNIT_PATTERN = re.compile(r"(adu|dn|count|ct|electron|e-?)s?\b", re.IGNORECASE)
_UNIT_SYNONYMS = {"nanomaggy": "3.631 uJy", "nanomaggies": "3.631 uJy", "nmgy": "3.631 uJy"}


def is_rate_unit(unit_name: str) -> bool:
    return bool(_RATE_PATTERN.search(unit_name) or _RATE_WORD_PATTERN.search(unit_name))


def _compute_rate_offset(header: Header, keywords: KeywordMap) -> float:
    """Return what a zero point for one count per second needs added, to apply to this image's pixels."""
    if is_rate_unit(header.get_text("BUNIT") or ""):
        return 0.0
    if (duration_s := read_duration_s(header, keywords)) == 0:
        raise CardError("the zero point is per second, and the exposure's duration is 0")
    return 2.5 * math.log10(duration_s)


def _list_alternatives(zero_point: float, header: Header, keywords: KeywordMap) -> list[float]:
    """Return `zero_point` as that of one count and, if it differs, as that of one count per second."""
    try:
        offset = _compute_rate_offset(header, keywords)
    except CardError:
        offset = math.nan
    return [zero_point] if offset == 0 else [zero_point, zero_point + offset]


@functools.lru_cache(maxsize=16)
def _convert_to_jansky(unit_name: str, pixel_steradians: float | None) -> float | None:
    """Return the flux density of a pixel value of 1, or None unless `unit_name` is a calibrated unit."""
    try:
        unit = units.Unit(_UNIT_SYNONYMS.get(unit_name.lower(), unit_name))
        if pixel_steradians and unit.is_equivalent(units.Jy / units.sr):
            unit *= units.Unit(pixel_steradians * units.sr)
        # A logarithmic unit, such as mag(AB), converts to Jy but is no UnitBase.
        jansky = float(unit.to(units.Jy)) if isinstance(unit, units.UnitBase) else 0
    except (ArithmeticError, TypeError, ValueError):
        return None
    return jansky if 0 < jansky < math.inf else None


def _read_flux_card(header: Header, keyword: str, keywords: KeywordMap) -> list[float]:
    """Return the possible AB zero points that `keyword`, one of _FLUX_KEYWORDS, implies."""
    unit_name = header.get_text("BUNIT")
    if keyword == "BUNIT":
        jansky = unit_name and _convert_to_jansky(unit_name, header.get_number("PIXAR_SR"))
        return [_AB_MAGNITUDE_OF_JANSKY - 2.5 * math.log10(jansky)] if jansky else []
    if (value := header.get_checked_number(keyword) or 0) <= 0:
        return []
    if keyword == "FLUXMAG0":
        return [2.5 * math.log10(value)]
    # PHOTFLAM converts a count rate. An image that was converted to another unit often keeps the card.
    wavelength = header.get_checked_number("PHOTPLAM") or 0
    if wavelength <= 0 or (unit_name and not _COUNT_UNIT_PATTERN.match(unit_name)):
        return []
    zero_point = _AB_MAGNITUDE_OF_FLAM - 2.5 * math.log10(value) - 5 * math.log10(wavelength)
    if unit_name is None:
        return _list_alternatives(zero_point, header, keywords)
    return [zero_point + _compute_rate_offset(header, keywords)]


def _read_card(header: Header, keyword: str, keywords: KeywordMap) -> list[float]:
    """Return the possible zero points by `keyword`: none if it is absent, and two if it is ambiguous."""
    if keyword in _FLUX_KEYWORDS:
        return _read_flux_card(header, keyword, keywords)
    if (zero_point := header.get_checked_number(keyword)) is None:
        return []
    # Pipelines write 0, 99 or -999 when the calibration fails.
    if not 0 < zero_point < _MAX_ZERO_POINT:
        raise CardError(f"{header.describe_card(keyword)} is not a zero point")
    if (is_per_second := keywords.zero_point_per_second) is not None:
        return [zero_point + (_compute_rate_offset(header, keywords) if is_per_second else 0)]
    is_ambiguous = (
        not (keywords.zero_point or keyword in _PIXEL_KEYWORDS)
        # This is MAGZPT itself, or a copy of it.
        or abs(zero_point - (header.get_number(_NOMINAL_KEYWORD) or 0)) < _MAX_DISAGREEMENT
        # Real comments say "per second" both rightly and wrongly, so one never selects a value.
        or any(pattern.search(header.get_comment(keyword)) for pattern in (_RATE_PATTERN, _DURATION_PATTERN))
    )
    return _list_alternatives(zero_point, header, keywords) if is_ambiguous else [zero_point]


def read_zero_point(header: Header, keywords: KeywordMap) -> float | None:
    """Return the zero point, or None without one. Raises CardError for an invalid or ambiguous one."""
    mapped = list_keywords(keywords.zero_point)
    if not (mapped or header.has_any_card(_ALL_KEYWORDS)):
        return None
    candidates = {
        keyword: values
        for keyword in mapped or (*_PIXEL_KEYWORDS, *_UNDEFINED_KEYWORDS, *_FLUX_KEYWORDS)
        if (values := _read_card(header, keyword, keywords))
    }
    if not candidates:
        if mapped:
            raise CardError(describe_absent_keywords("zero_point", mapped))
        if not (values := _read_card(header, _NOMINAL_KEYWORD, keywords)):
            return None
        candidates[_NOMINAL_KEYWORD] = values
    source = min(candidates, key=lambda keyword: len(candidates[keyword]))
    if len(candidates[source]) > 1:
        remedy = "the header lacks BUNIT" if source == "PHOTFLAM" else "set keywords.zero_point_per_second"
        raise CardError(
            f"{header.describe_card(source)} may refer to one count or to one count per second; {remedy}"
        )
    (zero_point,) = candidates[source]
    for keyword, values in candidates.items():
        if not any(abs(value - zero_point) <= _MAX_DISAGREEMENT for value in values):
            raise CardError(
                f"{header.describe_card(source)} and {header.describe_card(keyword)} give the zero points "
                f"{zero_point:.2f} and {values[0]:.2f}; set keywords.zero_point"
            )
    return zero_point


def describe_assumed_zero_point(header: Header, keywords: KeywordMap) -> str | None:
    """Return a problem if the valid zero point of `header` is read per count, and nothing confirms that."""
    if keywords.zero_point or keywords.zero_point_per_second is not None:
        return None
    if (zero_point := header.get_number(_ASSUMED_KEYWORD)) is None:
        return None
    offset = _list_alternatives(zero_point, header, keywords)[-1] - zero_point
    if not abs(offset) > _MAX_DISAGREEMENT:
        return None
    for keyword in {*_PIXEL_KEYWORDS, *_FLUX_KEYWORDS} - {_ASSUMED_KEYWORD}:
        if len(_read_card(header, keyword, keywords)) == 1:
            return None
    # A value that exceeds the nominal one by about the duration's term already includes that term.
    if abs(zero_point - offset - (header.get_number(_NOMINAL_KEYWORD) or math.inf)) < abs(offset) / 2:
        return None
    return (
        f"{header.describe_card(_ASSUMED_KEYWORD)} may refer to one count, or to one count per second, which "
        f"would add {offset:.2f} to the magnitudes; set keywords.zero_point_per_second"
    )
