"""The photometric zero point of an image: the magnitude of a source whose pixel values sum to 1."""

import functools
import math
import re

from astropy import units

from polaris_relay.model.fits_header import CardError, Header
from polaris_relay.model.keywords import KeywordMap, describe_absent_keywords, list_keywords
from polaris_relay.pipeline.fits.exposure_time import read_duration_s

_COUNT_KEYWORDS = ("MAGZP", "MAGZERO", "PHOTZP", "ZEROPT", "ZEROPNT", "ZP", "ZPT", "ZPMAG", "MAG_ZP", "ZP_AB")
_AMBIGUOUS_KEYWORD = "MAGZPT"
"""Some surveys define it for one count, and others for one count per second."""
_MAX_ZERO_POINT = 50
_MAX_DISAGREEMENT = 0.05
_AB_MAGNITUDE_OF_JANSKY = 8.9
_AB_MAGNITUDE_OF_FLAM = -2.408
"""Of 1 erg/s/cm2/Angstrom at a pivot wavelength of 1 Angstrom."""
_RATE_PATTERN = re.compile(r"(/\s*|\bper\s+|\b1\s*)s(ec|econd)?\b|\bs\^?-1", re.IGNORECASE)
_UNIT_SYNONYMS = {"nanomaggy": "3.631 uJy", "nanomaggies": "3.631 uJy", "nmgy": "3.631 uJy"}


def _has_rate_pixels(header: Header) -> bool:
    return _RATE_PATTERN.search(header.get_text("BUNIT") or "") is not None


def _compute_rate_offset(header: Header, keywords: KeywordMap) -> float:
    """Return what a zero point for one count per second needs added, to apply to this image's pixels."""
    if _has_rate_pixels(header):
        return 0.0
    if (duration_s := read_duration_s(header, keywords)) == 0:
        raise CardError("the zero point is per second, and the exposure's duration is 0")
    return 2.5 * math.log10(duration_s)


def _read_card(header: Header, keyword: str, keywords: KeywordMap) -> float | None:
    if (zero_point := header.get_checked_number(keyword)) is None:
        return None
    # Pipelines write 0, 99 or -999 when the calibration fails.
    if not 0 < zero_point < _MAX_ZERO_POINT:
        raise CardError(f"{header.describe_card(keyword)} is not a zero point")
    is_per_second = keywords.zero_point_per_second
    if is_per_second is None:
        is_per_second = _RATE_PATTERN.search(header.get_comment(keyword)) is not None
        is_ambiguous = keyword == _AMBIGUOUS_KEYWORD and not keywords.zero_point and not is_per_second
        if is_ambiguous and _compute_rate_offset(header, keywords) != 0:
            raise CardError(
                f"{keyword} may be the magnitude of one count or of one count per second; "
                "set keywords.zero_point_per_second"
            )
    return zero_point + (_compute_rate_offset(header, keywords) if is_per_second else 0)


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


def _derive_from_flux_calibration(header: Header, keywords: KeywordMap) -> float | None:
    """Return the AB zero point that a flux unit or a conversion factor implies."""
    unit_name = header.get_text("BUNIT")
    if unit_name and (jansky := _convert_to_jansky(unit_name, header.get_number("PIXAR_SR"))):
        return _AB_MAGNITUDE_OF_JANSKY - 2.5 * math.log10(jansky)
    if (zero_magnitude_flux := header.get_checked_number("FLUXMAG0") or 0) > 0:
        return 2.5 * math.log10(zero_magnitude_flux)
    sensitivity, wavelength = (header.get_checked_number(name) or 0 for name in ("PHOTFLAM", "PHOTPLAM"))
    if sensitivity > 0 and wavelength > 0:
        if unit_name is None:
            raise CardError("PHOTFLAM needs BUNIT, which says whether the pixels are counts or count rates")
        zero_point = _AB_MAGNITUDE_OF_FLAM - 2.5 * math.log10(sensitivity) - 5 * math.log10(wavelength)
        return zero_point + _compute_rate_offset(header, keywords)
    return None


def read_zero_point(header: Header, keywords: KeywordMap) -> float | None:
    """Return the zero point, or None without one. Raises CardError for an invalid or ambiguous one."""
    mapped = list_keywords(keywords.zero_point)
    values = {
        keyword: value
        for keyword in mapped or _COUNT_KEYWORDS
        if (value := _read_card(header, keyword, keywords)) is not None
    }
    if mapped and not values:
        raise CardError(describe_absent_keywords("zero_point", mapped))
    if not values:
        derived = _derive_from_flux_calibration(header, keywords)
        return _read_card(header, _AMBIGUOUS_KEYWORD, keywords) if derived is None else derived
    if max(values.values()) - min(values.values()) > _MAX_DISAGREEMENT:
        cards = " and ".join(map(header.describe_card, values))
        raise CardError(f"{cards} are different zero points; set keywords.zero_point")
    return next(iter(values.values()))
