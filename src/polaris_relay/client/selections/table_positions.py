"""Converts the angles in a table's columns to degrees, and its positions to the ICRS."""

import itertools
import logging
import re
from typing import Any

import numpy as np
from astropy import units
from astropy.coordinates import FK4, FK5, FK4NoETerms, SkyCoord
from astropy.table import Table
from numpy.typing import NDArray

from polaris_relay.client.selections.table_files import FRAME_KEY, UNIT_KEY, list_header_frames
from polaris_relay.gateway_api.angles import SEXAGESIMAL, SIXTIETHS, normalize_angle, parse_sexagesimal
from polaris_relay.model.errors import InvalidInputError

Floats = NDArray[np.float64]

logger = logging.getLogger(__name__)

_UNITS = {
    "h+m+s*": "hms",
    "d+m+s*": "dms",
    "h+|hrs?|hours?|hourangle": "hourangle",
    "d+|degs?|degrees?": "deg",
    "rad|radians?": "rad",
    "arcmin|arcminutes?": "arcmin",
    "arcsec|arcseconds?": "arcsec",
    "mas|milliarcsec(?:onds?)?": "mas",
    "microarcsec(?:onds?)?": "uas",
}
"""By pattern for the lowercase letters of its spelling, a unit or one of _SEXAGESIMAL_UNITS."""
_SEXAGESIMAL_UNITS = {"hms": "hourangle", "dms": "deg"}
UNIT_PATTERN = "|".join(_UNITS)
_FALSE_RADIUS_UNIT = re.compile(r"(?i)(?!.*radius).*(rad|[a-z]mas)")
"""A name whose end is a part of a word, or abbreviates "radius"."""
_UNKNOWN_PREFIXED_UNIT = re.compile(
    r"(?i)(?:(?<![^\W_])|(?<=radius))[mnu\N{MICRO SIGN}](?:deg|arcsec|arcmin)"
    r"|(?:milli|micro)[\W_]?(?:deg|arcmin)"
)
_AMBIGUOUS_UNITS = ("hrs", "mas", "rad")
"""Inside a name, these can also abbreviate an instrument, a survey or "radius"."""
FRAME_PATTERN = "j?2000(?:0)?|icrs|mean"
EQUINOX_PATTERN = r"[bj]?1[89]\d\d0?"
RA_PATTERN, DEC_PATTERN = "ra|rightascension", "dec?|decl|declination"
OWNER_PATTERN = "coord|mean|s|target|obj"
_QUANTITY = f"(?:{OWNER_PATTERN})?(?:{RA_PATTERN}|{DEC_PATTERN}|alpha|delta)"
_LONG_UNIT = f"(?=.{{3}})(?:{UNIT_PATTERN})"
"""A shorter one, such as "h", can also be a band."""
_PART_PREFIX = f"(ra|dec?)?({FRAME_PATTERN}|{EQUINOX_PATTERN})?"
_PART_SUFFIX = rf"({FRAME_PATTERN}|{EQUINOX_PATTERN}|\d)?"
_MINUTES = re.compile(f"{_PART_PREFIX}(m|mm|(arc)?min(ute)?s?){_PART_SUFFIX}")
_SECONDS = re.compile(f"{_PART_PREFIX}(s+|(arc)?sec(ond)?s?){_PART_SUFFIX}")
_MAGNITUDE = re.compile(r"m\d?")
_WHOLE_NUMBER = r"(?i)[^\w.,]?\s*\d+([.,]0*)?|nan"
_DECIMAL_NUMBER = r"(?i)[^\w.,]?\d*[.,]?\d*(e[-+]?\d+)?|nan"
_SIGN_WORD = ".*sign(?!at).*"
"""It does not match "designation"."""
_SIGN = re.compile(rf"(?i)dec?\d*-|{_SIGN_WORD}")
_OLD_EQUINOX = re.compile(r"\b(?:B1[89]\d\d|1855|1875|1900|1950|1975)\b")
_OTHER_FRAME = re.compile(
    r"(?i)\b(?:FK4|(?:equinox|FK5)\W*J?(?!2000)\d{4}|JNow\b|(?:equinox|equator) of date"
    r"|apparent (?:coord\w*|positions?|places?|RA\b)|(?:coord\w*|positions?|frame)(?:\s*[:=]| are)\s*apparent"
    r"|J(?!2000|2015\.5|2016)20\d\d(?!(?:\.\d+)?[-+\N{MINUS SIGN}]\d|\d)"
    r"|(?:B1[89]\d\d|J19\d\d(?!\.\d+[-+])|(?<![.:])(?<!C )1950)(?![-+]?\d))"
)
"""In free text, a mention of a frame that is not J2000. A name such as J1939+2134 is none, nor are
Gaia's epochs J2015.5 and J2016."""
_EPOCH = re.compile(r"(?i)\bEp(och)?\W*J[\d.]+")
_FRAME_COLUMNS = {
    "equinox|eq|equi": r"(?i)(J?2000(\.0*)?|ICRS|nan)?",
    "epoch": r"(?!B|1950(\.0*)?$|1900(\.0*)?$).*",
    "radesys|radecsys|coordsys": r"(?i)(ICR[SF]\d?|FK5|J?2000(\.0*)?|eq(u|uatorial)?"
    r"|c(el|elestial)?|nan|[\W_])*",
    # These names also stand for an exposure and for a photometric or stellar system.
    "frame|system": r"(?i)(?!J(?!2000)\d{4}(\.\d*)?$|gal(actic)?$|ecl(iptic)?$"
    r"|(g?appt|CIRS|GCRS|TETE)$"
    r"|.*(FK4|B1[89]|1950|FK5\D*(?!2000)\d{4}|apparent|JNow|of.date)).*",
}
"""By pattern for a column's name, the values that leave its row in the ICRS."""
_PART = re.compile(f"{_MINUTES.pattern}|{_SECONDS.pattern}|(ra|dec?)[dc][ms]|{_SIGN_WORD}")
_MIN_ROWS_FOR_UNIT_CHECK = 10


def normalize_name(name: str) -> str:
    return re.sub("[^a-z0-9]", "", name.lower())


def remove_repetition(name: str) -> str:
    """Remove the suffix that a repeated column name gets, as in "ra_1"."""
    return re.sub(r"_\d$", "", name)


def read_texts(table: Table, name: str) -> list[str]:
    """A masked value is empty."""
    values = np.asarray(table[name]).tolist()
    texts = [value.decode() if isinstance(value, bytes) else str(value) for value in values]
    is_masked = np.ma.getmaskarray(table[name]).tolist()
    return ["" if is_null else text.strip() for text, is_null in zip(texts, is_masked, strict=True)]


def _remove_frames(name: str) -> str:
    return re.sub(f"{FRAME_PATTERN}|{EQUINOX_PATTERN}", "", normalize_name(name))


def _list_words(name: str) -> list[str]:
    name = re.sub(r"(?<=\d{4})\.0(?!\d)", "", name)  # The dot of J2000.0 separates no words.
    return list(filter(None, map(_remove_frames, re.split(r"[\W_]+|(?<=[a-z])(?=[A-Z])", name))))


def _find_unit_in_name(name: str, is_radius: bool) -> str | None:
    """Return the unit's spelling. It follows the quantity, is in brackets, or has three letters or more."""
    if is_radius and _FALSE_RADIUS_UNIT.fullmatch(name):
        return None
    if match := _UNKNOWN_PREFIXED_UNIT.search(name):
        raise InvalidInputError(
            f"column {name!r} has the unit {match[0]!r}: expected deg, arcmin, arcsec or mas"
        )
    words, stem = _list_words(remove_repetition(name)), _remove_frames(remove_repetition(name))
    if len(words) > 1 and re.search(r"(?<![A-Z])(rad|Rad|RAD)[\W_]*$", name):
        words[-1] = "radians" if words[-1] == "rad" else words[-1]  # This is no "RAd".
    for start in range(len(words)):
        if match := re.fullmatch(f"{_QUANTITY}({UNIT_PATTERN})|({_LONG_UNIT})", "".join(words[start:])):
            return match[1] or match[2]
    if match := re.fullmatch(f".*?({_LONG_UNIT})", stem):
        if match[1] in ("rad", "mas") and re.match("ra(?!dius)|de", stem):
            raise InvalidInputError(
                f"the end of column {name!r} could be the unit {match[1]}: rename it to a name such as ra_deg"
            )
        return match[1]
    if is_radius:
        return None
    candidates = [_remove_frames(text) for text in re.findall(r"[(\[](.*?)[)\]]", name)]
    if unit := next(filter(re.compile(UNIT_PATTERN).fullmatch, candidates), None):
        return unit
    unit = next(filter(re.compile(_LONG_UNIT).fullmatch, words[1:]), None)
    if unit in _AMBIGUOUS_UNITS:
        raise InvalidInputError(
            f"the word {unit} in column {name!r} could be a unit: rename it to a name such as ra_deg"
        )
    return unit


def get_unit(table: Table, name: str, *, is_radius: bool = False) -> str | None:
    """Return the name of the unit from the column's metadata or from its name."""
    column = table[name]
    if column.unit is not None and column.unit.is_equivalent(units.deg):
        return str(column.unit)
    if stated := str(column.unit or (column.info.meta or {}).get(UNIT_KEY, "")).strip("-"):
        text = normalize_name(stated)
    elif not (text := _find_unit_in_name(name, is_radius) or ""):
        return None
    for pattern, unit in _UNITS.items():
        if re.fullmatch(pattern, text):
            return unit
    raise InvalidInputError(f"column {name!r} has the unit {stated!r}: expected an angle")


def list_parts(table: Table, name: str) -> list[str]:
    """Return the columns of minutes and seconds that directly follow the column `name`."""
    following = table.colnames[table.colnames.index(name) + 1 :]
    parts = []
    for pattern, candidate in zip((_MINUTES, _SECONDS), following, strict=False):
        if not pattern.fullmatch(normalize_name(candidate)):
            break
        parts.append(candidate)
    return parts


def _find_sign(table: Table, name: str, parts: list[str]) -> str | None:
    """Return the column directly before or after a split declination that holds its sign."""
    index = table.colnames.index(name)
    neighbors = table.colnames[max(index - 1, 0) : index + len(parts) + 2]
    return next(filter(_SIGN.fullmatch, neighbors), None) if normalize_name(name).startswith("de") else None


def _has_only_matches(table: Table, name: str, pattern: str) -> bool:
    return all(map(re.compile(pattern).fullmatch, filter(None, read_texts(table, name))))


def _is_false_minutes(table: Table, name: str, other_name: str) -> bool:
    """Return whether a column such as `m` after the coordinate `name` holds another quantity than minutes.

    `other_name` is the other coordinate. Raises InvalidInputError if both readings are plausible.
    """
    parts, other_parts = list_parts(table, name), list_parts(table, other_name)
    if not parts or _names_coordinate(parts[0]):
        return False
    if unit := str(table[parts[0]].unit or (table[parts[0]].info.meta or {}).get(UNIT_KEY, "")).strip("-"):
        return "mag" in unit.lower()
    is_other_split = other_parts and _has_only_matches(table, other_name, _WHOLE_NUMBER)
    if is_other_split and len(parts) == 2:
        return False
    if not _has_only_matches(table, name, _WHOLE_NUMBER):
        return True
    if is_other_split and not _names_coordinate(other_parts[0]):
        return False
    if (
        len(parts) == 1
        and not other_parts
        and _MAGNITUDE.fullmatch(normalize_name(parts[0]))
        and table.colnames.index(other_name) < table.colnames.index(name)
        and {get_unit(table, name), get_unit(table, other_name)} <= {None, "deg"}
        and _has_only_matches(table, other_name, _DECIMAL_NUMBER)
    ):
        return True
    raise InvalidInputError(
        f"column {parts[0]!r} could be the minutes of column {name!r}, which has whole numbers: "
        "rename it to RAm or DEm if it is, and otherwise to a name such as mag"
    )


def _names_coordinate(part_name: str) -> bool:
    return normalize_name(part_name).startswith(("ra", "de"))


def _rename_false_minutes(table: Table, ra_name: str, dec_name: str) -> Table:
    """Return a view of `table` in which `list_parts` does not take a magnitude `m` for minutes."""
    view = table
    for name, other_name in ((ra_name, dec_name), (dec_name, ra_name)):
        if _is_false_minutes(table, name, other_name):
            view, part_name = view.copy(copy_data=False), list_parts(table, name)[0]
            view.rename_column(part_name, f"{part_name} (no angle)")
    return view


def _check_unused_sign(table: Table, dec_name: str, dec: Floats) -> None:
    """Refuse a declination in one column whose negative sign is in another."""
    if list_parts(table, dec_name) or (dec < 0).any() or not (name := _find_sign(table, dec_name, [])):
        return
    values = set(read_texts(table, name))
    if values & {"-", "-1", "S"} and values <= {"", "+", "-", "1", "+1", "-1", "N", "S"}:
        raise InvalidInputError(
            f"column {name!r} could be the sign of column {dec_name!r}: put the sign into the declinations"
        )


def _check_unused_parts(table: Table, ra_name: str, dec_name: str) -> None:
    """Refuse a split position of which a column would be left out."""
    ra_parts, dec_parts = list_parts(table, ra_name), list_parts(table, dec_name)
    texts = (text for name in (ra_name, dec_name) for text in read_texts(table[:100], name))
    if not (ra_parts or dec_parts or all(re.fullmatch(r"[-+]?\d*(\.0)?", text) for text in texts)):
        return
    used_names = {
        ra_name,
        dec_name,
        *ra_parts,
        *dec_parts,
        (dec_parts and _find_sign(table, dec_name, dec_parts)) or None,
    }
    for name in (name for name in table.colnames if name not in used_names):
        values = set(read_texts(table[:100], name)) - {""}
        is_sign = dec_parts and len(values) and (values <= {"+", "-"} or values <= {"N", "S"})
        is_near = abs(table.colnames.index(name) - table.colnames.index(dec_name) - len(dec_parts) / 2) <= 2
        is_named_part = re.match("(?i)ra|de|sign", name) and (
            _PART.fullmatch(normalize_name(name)) or name[-1] == "-"
        )
        if is_named_part or (is_sign and is_near):
            raise InvalidInputError(
                f"column {name!r} could be a part of the position: name the columns RAh, RAm, RAs, DE-, DEd, "
                "DEm and DEs, in that order, with + or - as the sign"
            )


def _join_parts(table: Table, name: str, parts: list[str]) -> list[str]:
    """Return the sexagesimal texts of an angle that is split over the column `name` and `parts`."""
    signs = [""] * len(table)
    if sign_name := _find_sign(table, name, parts):
        signs = read_texts(table, sign_name)
        for row in np.flatnonzero(~np.isin(signs, ["+", "-", ""]))[:1]:
            raise InvalidInputError(f"row {row + 1}: expected + or - in column {sign_name!r}")
    elif table[name].dtype.kind in "iu" and normalize_name(name).startswith("de"):
        for row in np.flatnonzero(table[name] == 0)[:1]:
            raise InvalidInputError(f"row {row + 1}: the integer 0 in column {name!r} has no sign")
    columns = zip(signs, *(read_texts(table, part) for part in (name, *parts)), strict=True)
    return [
        sign + ":".join([whole.removesuffix(".0"), *rest]).rstrip(":") if whole else ""
        for sign, whole, *rest in columns
    ]


def read_degrees(table: Table, name: str, sexagesimal_unit: str = "deg") -> Floats:
    """A null value is NaN. A number without a unit is in degrees."""
    column, unit, parts = table[name], get_unit(table, name), list_parts(table, name)
    if column.ndim != 1:
        raise InvalidInputError(f"column {name!r} has several values in each row")
    if sexagesimal_unit == "deg" and not normalize_name(name).startswith("de"):
        parts = []
    scale, sexagesimal_scale = (
        float(units.Unit(_SEXAGESIMAL_UNITS.get(text, text)).to(units.deg))
        for text in (unit or "deg", unit or sexagesimal_unit)
    )
    takes_numbers = not parts and unit not in _SEXAGESIMAL_UNITS
    if takes_numbers:
        try:
            return np.where(np.ma.getmaskarray(column), np.nan, np.asarray(column, np.float64)) * scale
        except (TypeError, ValueError):
            pass
    degrees = np.empty(len(column))
    for row, original in enumerate(_join_parts(table, name, parts) if parts else read_texts(table, name)):
        text = normalize_angle(original)
        if (value := parse_sexagesimal(text, sexagesimal_scale)) is not None:
            degrees[row] = value
            continue
        try:
            degrees[row] = float(text or "nan") * scale
            if takes_numbers or not text:
                continue
        except ValueError:
            pass
        kind = "angle" if takes_numbers else "sexagesimal angle"
        raise InvalidInputError(f"row {row + 1}: {original[:80]!r} in column {name!r} is no {kind}")
    return degrees


def read_positions(table: Table, ra_name: str, dec_name: str) -> tuple[Floats, Floats]:
    """Return the ICRS right ascensions and declinations in degrees. A row without a position has NaN."""
    table = _rename_false_minutes(table, ra_name, dec_name)
    ra, dec = read_degrees(table, ra_name, "hourangle"), read_degrees(table, dec_name)
    _check_unused_parts(table, ra_name, dec_name)
    _check_unused_sign(table, dec_name, dec)
    is_valid = np.isfinite(ra) & (np.abs(dec) <= 90)
    if is_valid.any() and not list_parts(table, ra_name):
        _check_unnamed_parts(table, ra_name, dec_name, is_valid.argmax())
        first_text = read_texts(table[is_valid.argmax() :][:1], ra_name)[0]
        if get_unit(table, ra_name) is None and not SEXAGESIMAL.fullmatch(first_text):
            _check_degrees(ra_name, ra[is_valid], dec[is_valid])
    frame, dec_frame = (_find_column_frame(table, name) for name in (ra_name, dec_name))
    if frame and dec_frame and frame != dec_frame:
        raise InvalidInputError(f"column {ra_name!r} is in {frame}, and column {dec_name!r} in {dec_frame}")
    frame = frame or dec_frame or _find_table_frame(table, ra_name)
    if frame != "ICRS":
        system, _, equinox = frame.partition(" ")
        frame_class = {"FK4": FK4, "FK4-NO-E": FK4NoETerms, "FK5": FK5}.get(system)
        if frame_class is None:
            raise InvalidInputError(f"column {ra_name!r} is in {frame}: expected ICRS, FK5 or FK4")
        is_valid &= np.abs(ra) <= 360
        icrs = SkyCoord(ra[is_valid], dec[is_valid], unit="deg", frame=frame_class(equinox=equinox)).icrs
        ra[is_valid], dec[is_valid] = icrs.ra.deg, icrs.dec.deg
    return ra, dec


def _check_unnamed_parts(table: Table, ra_name: str, dec_name: str, row: Any) -> None:
    """Refuse whole hours and degrees that are each followed by a number that could be their minutes."""
    ra_index, dec_index = map(table.colnames.index, (ra_name, dec_name))
    if abs(ra_index - dec_index) < 2 or max(ra_index, dec_index) + 1 == len(table.colnames):
        return
    names = table.colnames[ra_index : ra_index + 2] + table.colnames[dec_index : dec_index + 2]
    patterns = [r"[-+]?\d\d?(\.0)?", SIXTIETHS] * 2
    if all(
        re.fullmatch(pattern, text.replace(",", ".") or "0")
        for name, pattern in zip(names, patterns, strict=True)
        for text in read_texts(table[row : row + 100], name)
    ) and not re.search("(?i)err|^e_", names[1]):
        raise InvalidInputError(
            f"column {ra_name!r} has whole numbers, and column {names[1]!r} could be their minutes: "
            "name the columns RAh, RAm, RAs, DEd, DEm and DEs, or put ra and dec side by side"
        )


def _check_degrees(ra_name: str, ra: Floats, dec: Floats) -> None:
    """Warn if every position would also be valid in hours, and refuse a list that covers the sky only so."""
    if ra.max() > 24 or ra.min() < -12:
        return
    fits_radians = np.abs(ra).max() <= 2 * np.pi and np.abs(dec).max() <= np.pi / 2
    description = f"column {ra_name!r} has no unit, and its values are at most {ra.max():g}"
    names = "ra_deg, ra_hour or ra_rad" if fits_radians else "ra_deg or ra_hour"
    advice = f"give the position columns units, or names such as {names}"
    covers_sky = np.ptp(ra) > np.pi if fits_radians else np.ptp(ra) > 12 and np.ptp(dec) > 30
    may_name_hours = not {"h", "hh", "hr"}.isdisjoint(_list_words(ra_name))
    if may_name_hours or (covers_sky and len(ra) >= _MIN_ROWS_FOR_UNIT_CHECK):
        raise InvalidInputError(f"{description}: {advice}")
    position = SkyCoord(ra[0], dec[0], unit="deg").to_string("hmsdms", precision=0)
    logger.warning(
        "%s; reading them as degrees, so the first position is %s. To state the unit, %s",
        *(description, position, advice),
    )


def _format_frame(system: object, equinox: object) -> str:
    """Return a text such as "FK4 B1950", with the defaults of the FITS standard.

    FK5 at J2000 differs from the ICRS by less than 0.04 arcseconds, and is returned as "ICRS".
    """
    name = str(system or "").upper().removeprefix("EQ_")
    if name not in ("", "FK4", "FK4-NO-E", "FK5"):
        return name
    text = str(equinox or (1950 if name.startswith("FK4") else 2000)).strip().upper()
    if not (match := re.fullmatch(r"([BJ]?)(\d{4}(?:\.\d*)?)", text)):
        raise InvalidInputError(f"{text[:80]!r} is no equinox: expected an EQUINOX such as J2000 or B1950")
    year = float(match[2])
    name = name or {"B": "FK4", "J": "FK5"}.get(match[1], "FK4" if year < 1984 else "FK5")
    frame = f"{name} {'J' if name == 'FK5' else 'B'}{year:g}"
    return "ICRS" if frame == "FK5 J2000" else frame


def _find_column_frame(table: Table, name: str) -> str | None:
    if stated := (table[name].info.meta or {}).get(FRAME_KEY):
        return _format_frame(*stated)
    if match := re.search(r"[bj]?(1[89]\d\d|2000)|(icrs)", normalize_name(name)):
        return "ICRS" if match[2] else _format_frame(None, match[0])
    return None


def _find_table_frame(table: Table, ra_name: str) -> str:
    """Return the frame of a column that states none itself. Only its table's keywords or description can."""
    declared = table.meta.get(FRAME_KEY) or list_header_frames(table.meta)
    frames = {_format_frame(*frame) for frame in declared}
    frames = {frame for frame in frames if frame.startswith(("ICRS", "FK"))} or frames
    if len(frames) != 1:
        # The standard of the CDS puts the equinox into the description. An epoch is no equinox.
        description = re.sub(r"(?i)\bEp(och)?\W*[BJ]?[\d.]+", "", table[ra_name].info.description or "")
        described = {_format_frame(None, text) for text in _OLD_EQUINOX.findall(description)}
        frames = described | ({"ICRS"} if re.search("J2000|ICRS", description) else set()) or frames
    advice = "add the equinox to the names of the position columns, as in ra_j2000 or ra_b1950"
    if len(frames) > 1:
        raise InvalidInputError(f"column {ra_name!r} could be in {' or '.join(sorted(frames))}: {advice}")
    if frames:
        return frames.pop()
    if match := _OTHER_FRAME.search(_EPOCH.sub("", " ".join(map(str, table.meta.get("comments", []))))):
        raise InvalidInputError(
            f"a comment mentions {match[0]}, and column {ra_name!r} has no frame: {advice}"
        )
    for name, (name_pattern, value_pattern) in itertools.product(table.colnames, _FRAME_COLUMNS.items()):
        if re.fullmatch(name_pattern, normalize_name(name)):
            for row, text in enumerate(read_texts(table, name)):
                if not re.fullmatch(value_pattern, text):
                    raise InvalidInputError(f"row {row + 1}: column {name!r} has {text[:80]!r}: {advice}")
    return "ICRS"
