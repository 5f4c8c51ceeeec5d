"""Builds the celestial WCS of an image from its header (FITS standard 4.0, section 8).

wcslib replaces a card that it cannot parse, or that is absent, by a default, without an error. So it never
sees a header as written: it gets only WCS cards that were parsed here and formatted again, and a WCS that
needs a default for its reference point or scale is refused.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import Any

import numpy as np
from astropy import wcs
from astropy.io import fits
from numpy.typing import NDArray

from polaris_relay.fits.header import CardError, CardValue, Header, format_card, parse_number

Coordinates = NDArray[np.float64]
"""Rows of zero-based (x, y), or of (longitude, latitude) in degrees."""

_MAX_PIXEL_DEGREES = 0.9
"""Below the default scale of one degree, and above the pixel of an all-sky camera."""
_MAX_SIP_ORDER = 20
_MAX_LONGITUDE_PARAMETER = 4
"""The highest m of the PVi_m cards that the standard defines on the longitude axis."""
_AXIS_PAIRS = {("RA--", "DEC-"): "equatorial", ("GLON", "GLAT"): "galactic", ("ELON", "ELAT"): "ecliptic"}
_SYSTEMS = {"ICRS": "icrs", "J2000": "icrs", "FK5": "fk5", "FK4": "fk4", "FK4-NO-E": "fk4noeterms"}
_FIRST_JULIAN_EQUINOX = 1984
_PADDED_KEYWORD_PATTERN = re.compile(r"(CD|PC|PV)0*([12])[_-]0*([0-9]+)")
_KEYWORD_PATTERN = re.compile(
    r"(?P<linear>(CRVAL|CRPIX|CDELT|CROTA|(CD|PC)[12]_)[12]|L(ON|AT)POLE)"
    r"|(?P<number>(CD|PC)00[12]00[12]|PV[12]_[0-9]+|PROJP[0-9]"
    r"|PLTRA[HMS]|PLTDEC[DMS]|[XY]PIXELSZ|PPO[1-6]|CNPIX[12]|AMD[XY][0-9]+)"
    r"|(?P<sip>[AB]_(ORDER|[0-9]+_[0-9]+))"
    r"|(?P<verbatim>WAT[12]_[0-9]+|PLTDECSN|C[PQ](DIS|ERR)[12]|D[PQ][12]|D2IM(DIS|ERR)?[12]?|AXISCORR)"
)


@dataclass(frozen=True)
class Frame:
    """A celestial frame, as astropy.coordinates names it."""

    name: str
    equinox: str | None = None


@dataclass(frozen=True)
class CelestialWcs:
    project_pixels: Callable[[Coordinates], Coordinates]
    """Maps pixels to coordinates in the order of the header's axes."""
    longitude_axis: int
    frame: Frame
    problem: str | None = None
    """Why the positions may be inexact."""

    def compute_icrs_positions(self, positions: Coordinates) -> Coordinates:
        """Return (ra, dec) rows, with NaN for a pixel outside the domain of the projection."""
        if len(positions) == 0:
            return np.empty((0, 2))
        world = self.project_pixels(positions)
        longitudes, latitudes = world[:, self.longitude_axis] % 360, world[:, 1 - self.longitude_axis]
        if self.frame.name == "icrs":
            return np.column_stack([longitudes, latitudes])
        from astropy.coordinates import SkyCoord  # Most workers never need this 0.3 s import.

        attributes = {"equinox": self.frame.equinox} if self.frame.equinox else {}
        icrs = SkyCoord(longitudes, latitudes, unit="deg", frame=self.frame.name, **attributes).icrs
        return np.column_stack([icrs.ra.deg, icrs.dec.deg])


def _apply_inheritance(header: Header) -> Header:
    """Keep the primary header as the parent only if its WCS cards describe this extension."""
    own_header = header.inherit_from(None)
    if (inherit := own_header.get_text("INHERIT")) is not None:
        return header if inherit == "T" else own_header
    is_global = header.parent is not None and not header.parent.get_number("NAXIS")
    return header if is_global and "CTYPE1" not in header.cards else own_header


def _read_frame(header: Header, kind: str) -> Frame:
    if kind == "galactic":
        return Frame("galactic")
    system_keyword = "RADESYS" if header.get_text("RADESYS") else "RADECSYS"
    system = (header.get_checked_text(system_keyword) or "").upper()
    if system and system not in _SYSTEMS:
        raise CardError(f"{header.describe_card(system_keyword)} is not one of {', '.join(_SYSTEMS)}")
    equinox_keyword = "EQUINOX" if header.get_text("EQUINOX") else "EPOCH"
    name = _SYSTEMS.get(system)
    equinox = "" if name == "icrs" else (header.get_checked_text(equinox_keyword) or "").upper()
    # The label "J2000" is in common use for the ICRS, from which FK5 differs by 0.03 arcseconds.
    if name == "icrs" or (name is None and equinox in ("", "J2000", "J2000.0")):
        frame = Frame("icrs")
    else:
        year = parse_number(equinox.lstrip("JB")) if equinox else 2000 if name == "fk5" else 1950
        if year is None or not 1800 <= year <= 2200:
            raise CardError(f"{header.describe_card(equinox_keyword)} is not a year")
        name = name or ("fk4" if year < _FIRST_JULIAN_EQUINOX and equinox[0] != "J" else "fk5")
        frame = Frame(name, f"{'J' if name == 'fk5' else 'B'}{year}")
    return Frame("barycentricmeanecliptic", frame.equinox) if kind == "ecliptic" else frame


def _read_axis_types(header: Header) -> tuple[list[str], int, str]:
    """Return CTYPE1 and CTYPE2, the index of the longitude among them, and the kind of coordinates."""
    types = [(header.get_checked_text(f"CTYPE{axis}") or "").upper() for axis in (1, 2)]
    for axis in (0, 1):
        kind = _AXIS_PAIRS.get((types[axis][:4], types[1 - axis][:4]))
        if kind and types[0][4:] == types[1][4:] and types[0][4:].strip("-"):
            return types, axis, kind
    cards = " and ".join(map(header.describe_card, ("CTYPE1", "CTYPE2")))
    raise CardError(f"{cards} do not name a celestial projection")


@lru_cache(maxsize=4096)
def _classify_keyword(keyword: str) -> tuple[str, str | None]:
    """Return `keyword` without leading zeros in its indexes, and its group of _KEYWORD_PATTERN, if any."""
    padded = _PADDED_KEYWORD_PATTERN.fullmatch(keyword)
    standard_keyword = padded.expand(r"\1\2_\3") if padded else keyword
    match = _KEYWORD_PATTERN.fullmatch(standard_keyword)
    return standard_keyword, match.lastgroup if match else None


def _read_cards(header: Header, has_sip: bool) -> tuple[dict[str, CardValue], list[str], bool]:
    """Return the numeric WCS cards, the distortion cards that hold text, and whether all are linear."""
    numbers: dict[str, CardValue] = {}
    verbatim_cards: list[str] = []
    is_linear = True
    for keyword in {**header.parent.cards, **header.cards} if header.parent else header.cards:
        standard_keyword, group = _classify_keyword(keyword)
        # CTYPE decides whether SIP applies: a resampled image often keeps the coefficients of its source.
        if group is None or (group == "sip" and not has_sip):
            continue
        is_linear &= group == "linear"
        if group == "verbatim":
            verbatim_cards += header.list_cards(keyword)
        elif (number := header.get_checked_number(keyword)) is None:
            raise CardError(f"{keyword} has no value")
        elif numbers.setdefault(standard_keyword, number) != number:
            raise CardError(
                f"{standard_keyword} is repeated with different values, with and without leading zeros"
            )
    for keyword in ("A_ORDER", "B_ORDER") if has_sip else ():
        if numbers.get(keyword) not in range(_MAX_SIP_ORDER + 1):
            raise CardError(
                f"CTYPE1 declares SIP distortion, but {header.describe_card(keyword)} is no order"
            )
        numbers[keyword] = int(numbers[keyword])
    if absent := [name for name in ("CRVAL1", "CRVAL2", "CRPIX1", "CRPIX2") if name not in numbers]:
        raise CardError(f"the reference point is undefined: the header lacks {', '.join(absent)}")
    return numbers, verbatim_cards, is_linear


def _resolve_tangent_parameters(
    header: Header, cards: dict[str, CardValue], types: list[str], longitude_axis: int
) -> list[str]:
    """Return the axis types of a TAN header, and delete the PVi_m entries of `cards` that have no meaning.

    TAN has no parameters on the latitude axis, but SCAMP writes the polynomial of TPV under its name.
    """
    longitude, latitude = f"PV{1 + longitude_axis}_", f"PV{2 - longitude_axis}_"
    keywords = [keyword for keyword in cards if keyword.startswith("PV")]
    is_polynomial = bool(cards.get(f"{longitude}1") and cards.get(f"{latitude}1")) or any(
        cards[keyword] and int(keyword[4:]) > _MAX_LONGITUDE_PARAMETER for keyword in keywords
    )
    if is_polynomial and not types[0].endswith("-SIP"):
        return [f"{name[:5]}TPV" for name in types]
    for keyword in keywords:  # A polynomial beside SIP repeats that distortion.
        if is_polynomial or keyword.startswith(latitude) or int(keyword[4:]) > _MAX_LONGITUDE_PARAMETER:
            del cards[keyword]
    if cards.get(f"{longitude}2", 90) != 90:
        card = header.describe_card(f"{longitude}2")
        raise CardError(f"{card} may be a native latitude of TAN, or a term of an incomplete TPV polynomial")
    return types


def _check_polynomial(header: Header, cards: dict[str, CardValue]) -> None:
    """Raises CardError if the linear terms of a TPV polynomial map the image onto a line or a point."""
    keywords = ("PV1_1", "PV2_1", "PV1_2", "PV2_2")
    a, b, c, d = (float(cards.get(keyword, 0)) for keyword in keywords)
    if a * b == c * d:
        raise CardError(f"{', '.join(map(header.describe_card, keywords))} give TPV no pixel scale")


def _convert_to_cd_matrix(header: Header, cards: dict[str, CardValue]) -> dict[str, CardValue]:
    """Replace CDELTi with PCi_j or CROTA2 by CDi_j. wcslib would apply a TPV polynomial before CDELTi."""
    linear = {name: value for name, value in cards.items() if name.startswith(("CD", "PC", "CROTA"))}
    axes = {name: str(cards[name])[:5] + "TAN" for name in ("CTYPE1", "CTYPE2")}
    parameters = wcs.Wcsprm("".join(map(format_card, linear | axes, (linear | axes).values())).encode())
    matrix = parameters.get_cdelt()[:, None] * parameters.get_pc()
    if not {"CUNIT1", "CUNIT2"} & cards.keys():
        _check_parameters(parameters, header, cards)
    others = {name: value for name, value in cards.items() if name not in linear}
    return others | {f"CD{i + 1}_{j + 1}": float(value) for (i, j), value in np.ndenumerate(matrix)}


def _check_parameters(parameters: Any, header: Header, cards: dict[str, CardValue]) -> None:
    """Raises CardError unless the astropy.wcs.Wcsprm `parameters` have one plausible scale."""
    matrix = parameters.get_cdelt()[:, None] * parameters.get_pc()
    (a, b), (c, d) = matrix.tolist()
    if not (max(a * a + b * b, c * c + d * d) < _MAX_PIXEL_DEGREES**2 and a * d != b * c):
        keywords = ("CD1_1", "CD2_2") if parameters.has_cd() else ("CDELT1", "CDELT2")
        raise CardError(f"{' and '.join(map(header.describe_card, keywords))} give no pixel scale")
    has_both = parameters.has_cd() and any(name.startswith("PC") for name in cards)
    if has_both and np.abs(parameters.cd - matrix).max() > 1e-4 * np.abs(matrix).max():
        raise CardError("the CDi_j cards contradict the PCi_j and CDELTi cards")


def _project_linear(parameters: Any, positions: Coordinates) -> Coordinates:
    world: Coordinates = parameters.p2s(positions, 0)["world"]
    return world


def _project_distorted(transform: Any, positions: Coordinates) -> Coordinates:
    world: Coordinates = transform.all_pix2world(positions, 0)
    return world


def read_celestial_wcs(header: Header, open_hdus: Callable[[], Any]) -> CelestialWcs:
    """Return the WCS of `header`. `open_hdus` returns the file's HDUList, which may hold distortion tables.

    Raises CardError if the header has no celestial WCS, or an incomplete or invalid one.
    """
    header = _apply_inheritance(header)
    types, longitude_axis, kind = _read_axis_types(header)
    frame = _read_frame(header, kind)
    cards, verbatim_cards, is_linear = _read_cards(header, types[0].endswith("-SIP"))
    if types[0][5:8] == "TAN" and not is_linear:
        types = _resolve_tangent_parameters(header, cards, types, longitude_axis)
    if types[0][5:] == "TPV":
        _check_polynomial(header, cards)
    units = {
        name: unit
        for name in ("CUNIT1", "CUNIT2")
        if (unit := header.get_checked_text(name)) and unit != "deg"
    }
    if not units and abs(float(cards[f"CRVAL{2 - longitude_axis}"])) > 90:
        raise CardError(f"{header.describe_card(f'CRVAL{2 - longitude_axis}')} is not a latitude")
    cards |= {"CTYPE1": types[0], "CTYPE2": types[1], **units}
    try:
        written = _convert_to_cd_matrix(header, cards) if types[0][5:] == "TPV" else cards
        text = "".join([*map(format_card, written, written.values()), *verbatim_cards])
        if is_linear and not units and types[0][5:] == "TAN":
            # This is ten times faster than astropy.wcs.WCS, whose repairs such a header does not need.
            parameters = wcs.Wcsprm(text.encode("ascii"))
            project_pixels = partial(_project_linear, parameters)
        else:
            transform = wcs.WCS(fits.Header.fromstring(text), open_hdus() if verbatim_cards else None)
            parameters, project_pixels = transform.wcs, partial(_project_distorted, transform)
        _check_parameters(parameters, header, cards)
    except CardError:
        raise
    except Exception as error:  # An invalid WCS raises anything from KeyError to MemoryError.
        scale = (
            ("CD1_1", "CD2_2") if any(name[:3] in ("CD1", "CD2") for name in cards) else ("CDELT1", "CDELT2")
        )
        suspects = ", ".join(map(header.describe_card, ("CTYPE1", *units, *scale)))
        detail = str(error).strip().rpartition("\n")[2]
        raise CardError(f"the WCS with {suspects} is invalid: {detail:.120}") from error
    has_unused_sip = header.get_number("A_ORDER") and types[0][5:] == "TAN"
    problem = f"A_ORDER is present, but {header.describe_card('CTYPE1')} declares no SIP distortion"
    return CelestialWcs(project_pixels, longitude_axis, frame, problem if has_unused_sip else None)
