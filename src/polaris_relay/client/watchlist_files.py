"""Reads a watch list from any table that astropy reads, and finds its columns and their units."""

import logging
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import ascii as ascii_tables
from astropy.io import registry
from astropy.table import Table
from astropy.utils.data import get_readable_fileobj
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.sky_selections import MAX_NAME_BYTES, MAX_RADIUS_DEGREES, MAX_ROW_COUNT

logger = logging.getLogger(__name__)

_Floats = NDArray[np.float64]
_UNIT_PATTERN = "deg|degrees?|rad|radians?|arcsec|arcmin|mas|hours?|hms|dms"
_UNIT_ALIASES = {"degrees": "deg", "radians": "rad", "hours": "hour", "hms": "hour", "dms": "deg"}
_FRAME_PATTERN = "j?2000|icrs|mean"
_NAME_PATTERNS = {
    "ra": ["ra|rightascension", f"(ra|alpha)({_FRAME_PATTERN})|(coord|mean|s|target|obj)ra"],
    "dec": ["dec?|decl|declination", f"(dec?|delta)({_FRAME_PATTERN})|(coord|mean|s|target|obj)dec"],
    "radius": ["(match|search)radius", "radius"],
    "name": [
        "name",
        "(obj|object|source|target|iau)name|mainid|designation|identifier",
        "(obj|object|source|target)?id|object|source|target",
    ],
}
"""By role, patterns for a column's lowercase letters and digits. The first that matches a column decides."""
_MAIN_UCDS = {"ra": "pos.eq.ra;meta.main", "dec": "pos.eq.dec;meta.main", "name": "meta.id;meta.main"}
_SEXAGESIMAL = re.compile(
    r"""([+-]?)(\d+)[:hd°\s]\s*([0-5]?\d(?:\.\d*)?)(?:[:m'\s]\s*([0-5]?\d(?:\.\d*)?))?[ms'"]?"""
)
_ECSV_SIGNATURE = "# %ECSV"
_MIN_ROWS_FOR_UNIT_CHECK = 10


def encode_watchlist(source: Path | Table, radius_arcsec: float | None, columns: Mapping[str, str]) -> bytes:
    """Return the document of `source`. The arguments are those of `sky_selections.read_watchlist`."""
    if unknown_roles := columns.keys() - _NAME_PATTERNS.keys():
        raise InvalidInputError(
            f"invalid column role {min(unknown_roles)!r}: expected ra, dec, radius or name"
        )
    table = _read_table(source, columns) if isinstance(source, Path) else source
    if not 0 < len(table) <= MAX_ROW_COUNT:
        raise InvalidInputError(f"expected 1 to {MAX_ROW_COUNT:,} rows, found {len(table):,}")
    ra, dec = _read_positions(table, columns)
    radii = _read_radii(table, columns) if radius_arcsec is None else np.full(len(ra), radius_arcsec / 3600)
    names = _read_names(table, _find_column(table, "name", columns))
    is_null = np.isnan(ra) | np.isnan(dec)
    if is_null.all():
        raise InvalidInputError("no row has a position")
    for description, values, is_valid in (
        ("a right ascension from -360 to 360", ra, np.abs(ra) <= 360),
        ("a declination from -90 to 90", dec, np.abs(dec) <= 90),
        (
            f"a radius above 0 and up to {MAX_RADIUS_DEGREES}",
            radii,
            (radii > 0) & (radii <= MAX_RADIUS_DEGREES),
        ),
    ):
        for row in np.flatnonzero(~(is_valid | is_null))[:1]:
            raise InvalidInputError(f"row {row + 1}: expected {description} degrees, found {values[row]:g}")
    if is_null.any():
        first_row = is_null.argmax() + 1
        logger.warning(
            "ignoring %d watch list rows without a position, first row %d", is_null.sum(), first_row
        )
    values_by_column = (np.asarray(values)[~is_null].tolist() for values in (names, ra, dec, radii))
    return msgspec.json.Encoder().encode_lines(zip(*values_by_column, strict=True))


def _read_table(path: Path, columns: Mapping[str, str]) -> Table:
    with get_readable_fileobj(path, encoding="binary") as stream:
        formats = registry.identify_format("read", Table, str(path), stream, [], {})
    if formats and not formats[0].startswith("ascii."):
        return Table.read(path, **({"use_names_over_ids": True} if formats == ["votable"] else {}))
    with get_readable_fileobj(path, encoding="binary") as stream:
        text = stream.read().decode("utf-8-sig") + "\n"
    options: dict[str, Any] = {"format": formats[0].removeprefix("ascii.")} if formats else {}
    if text.startswith(_ECSV_SIGNATURE):
        return ascii_tables.read(text, format="ecsv")
    if options.get("format") == "csv":
        text = _remove_leading_comments(text)
    if not text.isascii():
        options["fast_reader"] = False
    table = ascii_tables.read(text, **options)
    name_column = _find_column(table, "name", columns)
    if name_column and table[name_column].dtype.kind in "if":
        # As numbers, the names 007 and 1.10 would lose digits.
        options |= {"fast_reader": False, "converters": {name_column: str}}
        table[name_column] = ascii_tables.read(text, **options)[name_column]
    return table


def _remove_leading_comments(text: str) -> str:
    """astropy's CSV reader knows no comments. The last one is the header if a row with numbers follows it."""
    if (match := re.match(r"(?:#(.*\n))+(.*)", text)) is None:
        return text
    has_numbers = re.search(r"(^|,)\s*[-+]?\d", match[2])
    return text[match.start(1 if has_numbers and "," in match[1] else 2) :]


def _normalize_name(name: str) -> str:
    return re.sub("[^a-z0-9]", "", name.lower())


def _find_column(table: Table, role: str, columns: Mapping[str, str]) -> str | None:
    if role in columns:
        if columns[role] not in table.colnames:
            raise InvalidInputError(f"no column {columns[role]!r}: the columns are {_list_columns(table)}")
        return columns[role]
    suffix = "" if role == "name" else f"({_FRAME_PATTERN})?({_UNIT_PATTERN})?"
    ucds = {name: (table[name].info.meta or {}).get("ucd") for name in table.colnames}
    groups = [[name for name, ucd in ucds.items() if ucd and ucd == _MAIN_UCDS.get(role)]]
    groups += [
        [name for name in table.colnames if re.fullmatch(f"({pattern}){suffix}", _normalize_name(name))]
        for pattern in _NAME_PATTERNS[role]
    ]
    candidates = next(filter(None, groups), [])
    if len(candidates) > 1:
        raise InvalidInputError(
            f"the columns {' and '.join(map(repr, candidates))} could each be the {role}: "
            f"choose one with --watchlist-column {role}=COLUMN"
        )
    return candidates[0] if candidates else None


def _list_columns(table: Table) -> str:
    return ", ".join(map(repr, table.colnames))[:500]


def _get_unit(table: Table, name: str) -> Any:
    """Return the angular unit from the column's metadata or from the end of its name, or None."""
    text = str(table[name].unit or "").strip('"')
    if not text and (match := re.search(f".({_UNIT_PATTERN})$", _normalize_name(name))):
        text = match[1]
    text = {"h:m:s": "hour", "d:m:s": "deg"}.get(text, _UNIT_ALIASES.get(text.lower(), text))
    if not text:
        return None
    unit = units.Unit("hourangle" if text in ("h", "hour") else text.lower(), parse_strict="silent")
    if not unit.is_equivalent(units.deg):
        raise InvalidInputError(f"column {name!r} has the unit {text!r}: expected an angle")
    return unit


def _read_texts(table: Table, name: str) -> list[str]:
    """A masked value is empty."""
    values = np.asarray(table[name]).tolist()
    texts = [value.decode() if isinstance(value, bytes) else str(value) for value in values]
    is_masked = np.ma.getmaskarray(table[name]).tolist()
    return ["" if is_null else text.strip() for text, is_null in zip(texts, is_masked, strict=True)]


def _read_degrees(table: Table, name: str, sexagesimal_unit: Any) -> _Floats:
    """A null value is NaN. A number without a unit is in degrees."""
    column, unit = table[name], _get_unit(table, name)
    if column.ndim != 1:
        raise InvalidInputError(f"column {name!r} has several values in each row")
    scale = float((unit or units.deg).to(units.deg))
    if column.dtype.kind in "iuf":
        return np.where(np.ma.getmaskarray(column), np.nan, np.asarray(column, np.float64)) * scale
    sexagesimal_scale = (unit or sexagesimal_unit).to(units.deg)
    degrees = np.empty(len(column))
    for row, text in enumerate(_read_texts(table, name)):
        text = text.replace("\N{MINUS SIGN}", "-")
        if match := _SEXAGESIMAL.fullmatch(text):
            value = int(match[2]) + float(match[3]) / 60 + float(match[4] or 0) / 3600
            row_scale = {"h": 15, "d": 1, "°": 1}.get(text[match.end(2)], sexagesimal_scale)
            degrees[row] = (-value if match[1] == "-" else value) * row_scale
            continue
        try:
            degrees[row] = float(text or "nan") * scale
        except ValueError:
            raise InvalidInputError(f"row {row + 1}: {text[:80]!r} in column {name!r} is no angle") from None
    return degrees


def _read_positions(table: Table, columns: Mapping[str, str]) -> tuple[_Floats, _Floats]:
    ra_name, dec_name = (_find_column(table, role, columns) for role in ("ra", "dec"))
    if ra_name is None or dec_name is None:
        coordinates = [column for column in table.itercols() if isinstance(column, SkyCoord)]
        if len(coordinates) == 1:
            return coordinates[0].icrs.ra.deg, coordinates[0].icrs.dec.deg
        raise InvalidInputError(
            f"found no columns ra and dec among {_list_columns(table)}: add a header row, or name them with "
            "--watchlist-column ra=COLUMN --watchlist-column dec=COLUMN"
        )
    ra, dec = _read_degrees(table, ra_name, units.hourangle), _read_degrees(table, dec_name, units.deg)
    if table[ra_name].dtype.kind in "iuf" and _get_unit(table, ra_name) is None:
        is_finite = np.isfinite(ra + dec)
        _check_degrees(ra_name, ra[is_finite], dec[is_finite])
    return ra, dec


def _check_degrees(ra_name: str, ra: _Floats, dec: _Floats) -> None:
    """Refuse positions that cover the sky in hours or radians, and only a narrow strip in degrees."""
    if len(ra) < _MIN_ROWS_FOR_UNIT_CHECK:
        return
    could_be_hours = ra.max() <= 24 and np.ptp(ra) > 12 and np.ptp(dec) > 30
    could_be_radians = np.abs(ra).max() <= 2 * np.pi and np.ptp(ra) > np.pi and np.abs(dec).max() <= np.pi / 2
    if could_be_hours or could_be_radians:
        unit = "hour" if could_be_hours else "rad"
        raise InvalidInputError(
            f"column {ra_name!r} has no unit, and its values are at most {ra.max():g}: "
            f"give the position columns units, or names such as ra_deg or ra_{unit}"
        )


def _read_radii(table: Table, columns: Mapping[str, str]) -> _Floats:
    if (name := _find_column(table, "radius", columns)) is None:
        raise InvalidInputError(
            "found no radius: add a column radius_arcsec, or pass --watchlist-radius ARCSEC"
        )
    if _get_unit(table, name) is None:
        raise InvalidInputError(
            f"column {name!r} has no unit: rename it to radius_arcsec, radius_arcmin or radius_deg"
        )
    return _read_degrees(table, name, units.deg)


def _read_names(table: Table, name_column: str | None) -> NDArray[np.object_]:
    """A row without a name gets its one-based number."""
    texts = _read_texts(table, name_column) if name_column else [""] * len(table)
    for row, text in enumerate(texts):
        if len(text.encode()) > MAX_NAME_BYTES:
            raise InvalidInputError(f"row {row + 1}: the name exceeds {MAX_NAME_BYTES} bytes: {text[:100]!r}")
    return np.array([text or f"row {row + 1}" for row, text in enumerate(texts)], object)
