"""Finds the table and the columns of a watch list, and encodes its rows."""

import functools
import logging
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
from astropy.coordinates import SkyCoord
from astropy.table import Table
from numpy.typing import NDArray

from polaris_relay.client.selections.table_files import read_tables
from polaris_relay.client.selections.table_positions import (
    DEC_PATTERN,
    EQUINOX_PATTERN,
    FRAME_PATTERN,
    OWNER_PATTERN,
    RA_PATTERN,
    UNIT_PATTERN,
    Floats,
    get_unit,
    list_parts,
    normalize_name,
    read_degrees,
    read_positions,
    read_texts,
    remove_repetition,
)
from polaris_relay.gateway_api.sky_selections import MAX_NAME_BYTES, MAX_RADIUS_DEGREES, MAX_ROW_COUNT
from polaris_relay.model.errors import InvalidInputError

logger = logging.getLogger(__name__)


def _list_angle_patterns(name: str, alias: str) -> list[str]:
    frame, unit = f"({FRAME_PATTERN})?", f"({UNIT_PATTERN})?"
    return [
        f"({name}){frame}{unit}{frame}",
        f"(({alias})({FRAME_PATTERN})|({OWNER_PATTERN})({name})){frame}{unit}",
        f"({name}|{alias}){unit}({EQUINOX_PATTERN}){unit}",
    ]


_NAME_PATTERNS = {
    "ra": _list_angle_patterns(RA_PATTERN, "alpha"),
    "dec": _list_angle_patterns(DEC_PATTERN, "delta"),
    "radius": [f"(match|search)radius({UNIT_PATTERN})?", f"radius({UNIT_PATTERN})?"],
    "name": [
        "name",
        "(obj|object|source|target|iau)name|mainid|designation|identifier",
        "(obj|object|source|target)?id|object|source|target",
    ],
}
"""By role, patterns for a column's lowercase letters and digits. The first that matches a column decides."""
_MAIN_UCDS = {
    "ra": ("pos.eq.ra;meta.main", "POS_EQ_RA_MAIN"),
    "dec": ("pos.eq.dec;meta.main", "POS_EQ_DEC_MAIN"),
    "radius": (),
    "name": ("meta.id;meta.main", "ID_MAIN"),
}
_SIGN_COLUMN = re.compile(r"(?i)dec?\d*-")
_RADIUS_ABBREVIATION = re.compile(r"[\W_]*([Rr]ad|RAD)[\W_]*")
"""This is the right ascension in degrees only beside a column such as decd, and without another candidate."""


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
    """Return the one table of the file that has positions."""
    has_positions = functools.partial(_has_position_names, columns=columns)
    if not (tables := read_tables(path, has_positions)):
        raise InvalidInputError("found no table: expected a header row with the columns ra and dec")
    candidates = [
        table
        for table in tables
        if len(table) and (has_positions(table.colnames) or _list_main_columns(table, "ra"))
    ]
    if len(candidates) > 1:
        names = ", ".join(repr(table.meta.get("name") or _list_columns(table)[:40]) for table in candidates)
        raise InvalidInputError(
            f"{len(candidates)} tables have positions ({names[:500]}): save one of them in a file of its own"
        )
    return (candidates or tables)[0]


def _match_names(names: Sequence[str], role: str) -> list[str]:
    abbreviations = [name for name in names if _RADIUS_ABBREVIATION.fullmatch(name)]
    names = [name for name in names if not _SIGN_COLUMN.fullmatch(name) and name not in abbreviations]
    groups = (
        [name for name in names if re.fullmatch(pattern, normalize_name(name))]
        for pattern in _NAME_PATTERNS[role]
    )
    has_unit_d = role == "ra" and not {"ded", "decd"}.isdisjoint(map(normalize_name, names))
    return next(filter(None, groups), abbreviations if has_unit_d else [])


def _has_position_names(names: Sequence[str], columns: Mapping[str, str]) -> bool:
    return all(
        {columns[role], remove_repetition(columns[role])}.intersection(names)
        if role in columns
        else _match_names(names, role)
        for role in ("ra", "dec")
    )


def _list_main_columns(table: Table, role: str) -> list[str]:
    return [name for name in table.colnames if (table[name].info.meta or {}).get("ucd") in _MAIN_UCDS[role]]


def _find_column(table: Table, role: str, columns: Mapping[str, str]) -> str | None:
    if role in columns:
        if columns[role] not in table.colnames:
            raise InvalidInputError(f"no column {columns[role]!r}: the columns are {_list_columns(table)}")
        return columns[role]
    parts = [part for name in table.colnames for part in list_parts(table, name) if role in ("ra", "dec")]
    names = [name for name in table.colnames if name not in parts and not _SIGN_COLUMN.fullmatch(name)]
    main_names = [name for name in _list_main_columns(table, role) if name in names]
    candidates = main_names or _match_names(names, role)
    if role in ("ra", "dec"):
        # VizieR's computed columns begin with an underscore. They and split angles repeat another column.
        originals = [name for name in candidates if name[0] != "_" and not list_parts(table, name)]
        candidates = originals or [name for name in candidates if name[0] == "_"] or candidates
    if role != "name" and not main_names:
        candidates = [name for name in names if name in candidates or name.removesuffix("_1") in candidates]
    if len(candidates) > 1:
        raise InvalidInputError(
            f"the columns {' and '.join(map(repr, candidates))} could each be the {role}: "
            f"choose one with --watchlist-column {role}=COLUMN"
        )
    return candidates[0] if candidates else None


def _list_columns(table: Table) -> str:
    return ", ".join(map(repr, table.colnames))[:500]


def _read_positions(table: Table, columns: Mapping[str, str]) -> tuple[Floats, Floats]:
    ra_name, dec_name = (_find_column(table, role, columns) for role in ("ra", "dec"))
    if ra_name is not None and dec_name is not None:
        return read_positions(table, ra_name, dec_name)
    coordinates = [column for column in table.itercols() if isinstance(column, SkyCoord)]
    if len(coordinates) != 1:
        raise InvalidInputError(
            f"found no columns ra and dec among {_list_columns(table)}: add a header row, or name them with "
            "--watchlist-column ra=COLUMN --watchlist-column dec=COLUMN"
        )
    return coordinates[0].icrs.ra.deg, coordinates[0].icrs.dec.deg


def _read_radii(table: Table, columns: Mapping[str, str]) -> Floats:
    if (name := _find_column(table, "radius", columns)) is None:
        raise InvalidInputError(
            "found no radius: add a column radius_arcsec, or pass --watchlist-radius ARCSEC"
        )
    if get_unit(table, name, is_radius=True) is None:
        raise InvalidInputError(
            f"column {name!r} has no unit: rename it to radius_arcsec, radius_arcmin or radius_deg"
        )
    if table[name].dtype.kind not in "iuf" and (dec_name := _find_column(table, "dec", columns)):
        # The declinations show the file's decimal separator. The other character can group thousands.
        has_commas = any("," in text for text in read_texts(table[:100], dec_name))
        pattern = re.compile(rf"[1-9]\d?[{'.' if has_commas else ','}]\d{{3}}")
        for row, text in enumerate(read_texts(table, name)):
            if pattern.fullmatch(text):
                raise InvalidInputError(
                    f"row {row + 1}: {text!r} in column {name!r} is ambiguous: remove thousands separators"
                )
    return read_degrees(table, name)


def _read_names(table: Table, name_column: str | None) -> NDArray[np.object_]:
    """A row without a name gets its one-based number."""
    texts = read_texts(table, name_column) if name_column else [""] * len(table)
    for row, text in enumerate(texts):
        if len(text.encode()) > MAX_NAME_BYTES:
            raise InvalidInputError(f"row {row + 1}: the name exceeds {MAX_NAME_BYTES} bytes: {text[:100]!r}")
    return np.array([text or f"row {row + 1}" for row, text in enumerate(texts)], object)
