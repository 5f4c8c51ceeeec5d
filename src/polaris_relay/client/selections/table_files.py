"""Reads the tables of a file, and keeps what the file states about their coordinate frames.

A frame is a pair of a reference system and an equinox, as the file spells them, and either can be None. A
column's `meta[FRAME_KEY]` has the frame that the column refers to. A table's `meta[FRAME_KEY]` lists the
frames that its file declares without naming a column.
"""

import contextlib
import csv
import functools
import io
import itertools
import logging
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from astropy.coordinates import frame_transform_graph
from astropy.io import ascii as ascii_tables
from astropy.io import fits, registry, votable
from astropy.table import Column, Table
from astropy.time import Time
from astropy.utils.data import get_readable_fileobj

from polaris_relay.model.errors import InvalidInputError

logger = logging.getLogger(__name__)

FRAME_KEY = "stated_frame"
UNIT_KEY = "stated_unit"
"""In a column's `meta`, the entry of a text file's row of units."""

HeaderTest = Callable[[Sequence[str]], bool]

_DELIMITERS = ",;\t| "
_MAX_HEADER_LINE = 2000
_RULE = re.compile(r"[+|,;\s]*[-=][-=+|,;\s]*")
_UNIT_ROW = re.compile(r"(?i)\b(deg|degrees?|rad|d+:m+:s+)\b")
_NUMBER_START = re.compile(r"\s*[-+\N{MINUS SIGN}\N{EN DASH}]?\s*[.,]?\d")
_NUMBERED_NAME = re.compile(r"#\d+")
_PROSE_WORDS = {"and", "&", "are", "for", "from", "in", "is", "of", "the", "with"}
_TAB_WIDTHS = (8, 4)
_VIZIER_COLUMN = re.compile(r"#Column\t(.*?)\t.*?\t(.*)\t\[ucd=(.*)\]")


class _AmbiguousLayoutError(InvalidInputError):
    """astropy must not try the text, because it would guess, and then misread or drop rows."""


def read_tables(path: Path, is_header: HeaderTest) -> list[Table]:
    """`is_header` recognizes the column names of a text table, which can follow a title or comments."""
    with get_readable_fileobj(path, encoding="binary") as stream:
        content = stream.read()
    formats = registry.identify_format("read", Table, str(path), io.BytesIO(content), [], {})
    if "fits" in formats:
        return _read_fits(content)
    if "votable" in formats or b"<VOTABLE" in content[:4096]:
        return _read_votable(content)
    if formats and not formats[0].startswith("ascii."):
        return [Table.read(path)]
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = content.count(b"\n", 0, error.start) + 1
        raise InvalidInputError(f"line {line_number} is not UTF-8 text: save the table as UTF-8") from None
    if text.startswith("# %ECSV"):
        return [ascii_tables.read(text, format="ecsv")]
    if re.search("(?im)^Byte-by-byte Description", text[:1_000_000]):
        return [ascii_tables.read(text, format="cds")]
    # VizieR introduces each table with such a line.
    sections = text.split("\n#Table\t")
    tables = [_read_text(section, is_header) for section in sections[1:] or sections]
    return [table for table in tables if table is not None]


def _read_fits(content: bytes) -> list[Table]:
    hdus, tables = fits.open(io.BytesIO(content)), []
    for hdu in hdus:
        if isinstance(hdu, fits.BinTableHDU | fits.TableHDU):
            tables.append(table := Table.read(hdu, unit_parse_strict="silent"))
            table.meta["name"] = hdu.name
            table.meta[FRAME_KEY] = list_header_frames(hdu.header) or list_header_frames(hdus[0].header)
            for number, name in enumerate(hdu.columns.names, 1):
                if isinstance(column := table.columns.get(name), Column):
                    _annotate_fits_column(column, hdu.header, number)
    return tables


def _annotate_fits_column(column: Column, header: Any, number: int) -> None:
    column.description = (
        column.description or header.get(f"TCOMM{number}") or header.comments[f"TTYPE{number}"]
    )
    column.meta.setdefault("ucd", header.get(f"TUCD{number}"))
    if any(frame := (header.get(f"RADE{number}"), header.get(f"EQUI{number}"))):
        column.meta[FRAME_KEY] = frame


def list_header_frames(header: Any) -> list[tuple[Any, Any]]:
    """Return the frame that the FITS or astropy keywords in the mapping `header` declare, if any."""
    # EPOCH is the former name of EQUINOX, and recent catalogs use it for the epoch of their positions.
    epoch = header.get("EPOCH")
    equinox = (
        epoch if not epoch or re.fullmatch(r"[BJ]?(1900|1950|2000)(\.0*)?", str(epoch)) else f"EPOCH={epoch}"
    )
    # SkyCoord.to_table() writes `frame` and `equinox`. Other writers use FRAME for an exposure's number.
    name = str(header.get("frame", header.get("FRAME"))).lower()
    system = name if name in frame_transform_graph.get_names() else None
    system = "FK4-NO-E" if system == "fk4noeterms" else system
    equinox = header.get("EQUINOX", header.get("equinox", equinox))
    if isinstance(equinox, Time):
        equinox = equinox.byear_str if name.startswith("fk4") else equinox.jyear_str
    frame = header.get("RADESYS", header.get("RADECSYS", system)), equinox
    return [frame] if any(frame) else []


def _read_votable(content: bytes) -> list[Table]:
    document, tables = votable.parse(io.BytesIO(content), verify="ignore"), []
    frames = {system.ID: (system.system, system.equinox) for system in document.iter_coosys()}
    parameters = [item for item in document.iter_fields_and_params() if isinstance(item, votable.tree.Param)]
    equinoxes = [
        (None, item.value)
        for item in parameters
        if "equinox" in f"{item.ucd} {item.name}".lower() and item.value
    ]
    for element in document.iter_tables():
        tables.append(table := element.to_table(use_names_over_ids=True))
        table.meta[FRAME_KEY] = [*frames.values(), *equinoxes]
        for field, column in zip(element.fields, table.itercols(), strict=True):
            column.meta[FRAME_KEY] = frames.get(field.ref)
        for field, name in zip(element.fields, table.colnames, strict=True):
            # astropy names a repeated "ra" "ra2" in a VOTable, and "ra_1" in other tables.
            if name == f"{field.name}2" and f"{field.name}_1" not in table.colnames:
                table.rename_column(name, f"{field.name}_1")
    return tables


def _read_text(text: str, is_header: HeaderTest) -> Table | None:
    """Every value is text, because the names 007 and 1.10 and the degrees -00 would change as numbers."""
    lines, error = io.StringIO(text, newline=None).readlines(), None
    if header := _find_header(lines, is_header):
        try:
            return _read_delimited(lines, *header, is_header)
        except _AmbiguousLayoutError:
            raise
        except (InvalidInputError, csv.Error) as caught:
            error = InvalidInputError(str(caught))
    # astropy recognizes fixed-width, LaTeX, HTML and SExtractor tables, and IPAC ones, which declare types.
    for converters in ({"*": str}, {}) if header is None or header[1] == " " else ():
        with contextlib.suppress(ValueError):
            table = ascii_tables.read(text + "\n", fast_reader=False, converters=converters)
            cards = {name.upper(): card["value"] for name, card in table.meta.get("keywords", {}).items()}
            table.meta[FRAME_KEY] = list_header_frames(cards)
            if error is None or is_header(table.colnames):
                return table
    if error is not None:
        raise error
    return None


def _split_header(line: str, delimiter: str) -> list[str]:
    return [cell.strip() for cell in next(_split_lines([line.lstrip("#")], delimiter), [])]


def _split_lines(lines: Iterable[str], delimiter: str, *, is_strict: bool = False) -> Any:
    if delimiter == " ":
        lines = (line.replace("\t", " ").strip() for line in lines)
    return csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=is_strict)


def _split_rows(
    lines: list[str], delimiter: str, first_line_number: int, is_comment: Callable[[int], bool]
) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and the values of each row that is no comment or rule, and is not empty.

    `is_comment` is called with the index of each line that begins with "#" outside a quoted value.
    """
    row_start = 0
    reader = _split_lines(
        (
            ""
            if index == row_start and (is_comment(index) if line[:1] == "#" else _RULE.fullmatch(line))
            else line
            for index, line in enumerate(lines)
        ),
        delimiter,
    )
    try:
        for row in reader:
            if reader.line_num - row_start > 1:
                next(_split_lines(lines[row_start : reader.line_num], delimiter, is_strict=True))
            if any(row):
                yield first_line_number + row_start, row
            row_start = reader.line_num
    except csv.Error:  # From the strict reader, or from a value that exceeds csv.field_size_limit().
        if reader.line_num - row_start <= 1:
            raise
        line_number = first_line_number + row_start
        raise _AmbiguousLayoutError(f"line {line_number} has an unclosed double quote") from None


def _is_prose(line: str, delimiter: str) -> bool:
    return delimiter == " " and not _PROSE_WORDS.isdisjoint(line.lower().split())


def _has_position(line: str, names: Sequence[str], delimiter: str, is_header: HeaderTest) -> bool:
    """Return whether `line`, without a leading "#", has numbers in the position columns among `names`."""
    cells = _split_header(line[: csv.field_size_limit()], delimiter)
    # Tabs that align the columns give empty cells, in the header or in the row.
    layouts = zip(names, cells, strict=False), zip(filter(None, names), filter(None, cells), strict=False)
    return any(is_header([name for name, cell in pairs if _NUMBER_START.match(cell)]) for pairs in layouts)


def _find_header(lines: list[str], is_header: HeaderTest) -> tuple[int, str] | None:
    """Return the index and delimiter of the header, which precedes every row.

    A comment is the header only if no other line is.
    """
    candidates = [
        (index, delimiter)
        for index, line in enumerate(lines[:_MAX_HEADER_LINE])
        if re.search("(?i)[a-z]", line) and len(line) < csv.field_size_limit() and line[0] not in "|\\<"
        for delimiter in _DELIMITERS
        if delimiter in line and is_header(_split_header(line, delimiter))
    ]
    indexes = sorted({index for index, _ in candidates})
    next_indexes = dict(itertools.pairwise(indexes))
    for index, delimiter in candidates:
        names = _split_header(lines[index], delimiter)
        following = (line for line in lines[index + 1 : next_indexes.get(index, 0)] if line[:1] != "#")
        if any(_has_position(line, names, delimiter, is_header) for line in following):
            candidates = [item for item in candidates if item[0] <= index]
            break
    # A title or comment that mentions both coordinates precedes the header, and has spaces as delimiters.
    return min(
        candidates,
        key=lambda item: (
            (is_comment := lines[item[0]].startswith("#")),
            _is_prose(lines[item[0]], item[1]),
            item[1] == " ",
            -item[0] if is_comment or item[1] == " " else item[0],
        ),
        default=None,
    )


def _warn_of_commented_rows(comments: dict[int, str], delimiter: str) -> None:
    """A comment with two numeric values may be a row with a name such as #a. The keys are line numbers."""
    separator = r"\s" if delimiter == " " else re.escape(delimiter)
    line_numbers = [
        line_number
        for line_number, line in comments.items()
        if len(re.findall(rf"{separator}[ \"]*[-+\N{{MINUS SIGN}}]?\.?\d", line)) >= 2
    ]
    if line_numbers:
        logger.warning(
            "ignoring %d rows that begin with '#', first line %d: put a name such as #a in double quotes",
            *(len(line_numbers), line_numbers[0]),
        )


def _list_cell_offsets(line: str, tab_width: int) -> list[int]:
    """Return the column at which an editor shows each value of the tab-delimited `line`."""
    return [
        len(line[: cell.start()].expandtabs(tab_width)) for cell in re.finditer(r"[^\t]*[^\s][^\t]*", line)
    ]


def _remove_alignment_tabs(lines: list[str], header_index: int) -> None:
    """Leave one tab between the values of `lines`, if runs of tabs align them and mark no empty cells."""
    header = lines[header_index].rstrip()
    rows = {
        index: line.rstrip("\n")
        for index, line in enumerate(lines[header_index + 1 :], header_index + 1)
        if "\t" in line.strip() and line[0] != "#" and not _RULE.fullmatch(line)
    }
    names = lines[header_index].rstrip("\n").split("\t")
    gaps = [index for index, name in enumerate(header.split("\t")) if index and not name]
    header_offsets = {width: _list_cell_offsets(header, width) for width in _TAB_WIDTHS}

    def suggests_alignment(line: str) -> bool:
        """A delimited row has no value past the last column, nor a misplaced one in an unnamed column."""
        cells = line.split("\t")
        prefixes = ("\t".join(cells[:index]) + "\t" for index in gaps if any(cells[index : index + 1]))
        return any(map(str.strip, cells[len(names) :])) or any(
            len(cells) != len(names) or len(prefix.expandtabs(width)) in offsets
            for prefix in prefixes
            for width, offsets in header_offsets.items()
        )

    if not any(map(suggests_alignment, rows.values())):
        return
    column_count = len(header_offsets[_TAB_WIDTHS[0]])
    for index, line in {header_index: header, **rows}.items():
        cells = list(filter(str.strip, line.split("\t")))
        is_complete = len(cells) == column_count and (gaps or "\t\t" not in line.rstrip())
        if not is_complete and not any(
            _list_cell_offsets(line, width) == offsets[: len(cells)]
            for width, offsets in header_offsets.items()
        ):
            raise _AmbiguousLayoutError(
                f"the values of line {index + 1} do not fit the {column_count} columns of the header: "
                "put exactly one tab between two columns"
            )
        lines[index] = "\t".join(cells) + "\n"


def _normalize_cells(cells: Iterable[str]) -> list[str]:
    return [cell.strip('\N{BYTE ORDER MARK}#" ').lower() for cell in cells]


def _check_second_header(cells: list[str], names: list[str], is_header: HeaderTest, line_number: int) -> None:
    """Refuse the header `cells` of a concatenated list, unless its rows can be read with `names`."""
    pairs = itertools.zip_longest(_normalize_cells(names), _normalize_cells(cells), fillvalue="")
    is_equal = [first == second for first, second in pairs]
    # Any other cell may be a remark.
    changed = (cell for cell, is_same in zip(_normalize_cells(cells), is_equal, strict=False) if not is_same)
    is_rearranged = any("radius" in cell or cell in _normalize_cells(names) for cell in changed)
    if is_rearranged or not (is_header(list(itertools.compress(names, is_equal)))):
        raise _AmbiguousLayoutError(
            f"line {line_number} is a second header with other columns: give all rows the same columns"
        )


def _read_delimited(lines: list[str], header_index: int, delimiter: str, is_header: HeaderTest) -> Table:
    if delimiter == "\t":
        _remove_alignment_tabs(lines, header_index)
    names = _split_header(lines[header_index], delimiter)
    preamble, body = lines[:header_index], lines[header_index + 1 :]
    units: list[str] = []
    has_rule = len(body) > 1 and _RULE.fullmatch(body[1])
    has_units = body and _UNIT_ROW.search(body[0]) and len(_split_header(body[0], delimiter)) == len(names)
    if (has_units or (has_rule and delimiter != " ")) and not re.search(r"(^|[,;|\s])[-+]?\d", body[0]):
        units, body[0] = _split_header(body[0], delimiter), ""
    cells: list[str] = []  # One list for each row would cost more in garbage collection than in parsing.
    padding = [""] * len(names)
    comments: dict[int, str] = {}
    has_numeric_start = functools.cache(lambda: any(map(_NUMBER_START.match, body)))

    def record_comment(index: int) -> bool:
        """A first value such as #1 is a name, unless other rows begin with a number."""
        line = body[index]
        is_name = _NUMBERED_NAME.fullmatch(next(_split_lines([line], delimiter))[0].strip())
        if is_name and _has_position(line, names, delimiter, is_header) and not has_numeric_start():
            return False
        comments[header_index + 2 + index] = line
        return True

    for line_number, row in _split_rows(body, delimiter, header_index + 2, record_comment):
        if not any(map(_NUMBER_START.match, row)) and is_header(row):
            _check_second_header(row, names, is_header, line_number)
            continue
        if len(row) != len(names) and (delimiter == " " or any(row[len(names) :])):
            raise InvalidInputError(
                f"line {line_number} has {len(row)} values, and the header has "
                f"{len(names)}: put a value that contains {delimiter!r} in double quotes"
            )
        cells += row if len(row) == len(names) else (row + padding)[: len(names)]
    _warn_of_commented_rows(comments, delimiter)
    remarks = {
        number: line
        for number, line in comments.items()
        if not _has_position(line, names, delimiter, is_header)
    }
    for line_number, line in remarks.items():
        words, next_line = _split_header(line, delimiter), "".join(lines[line_number : line_number + 1])
        is_candidate = len(words) == len(names) and not _is_prose(line, delimiter)
        if is_candidate and _has_position(next_line, words, delimiter, is_header):
            _check_second_header(words, names, is_header, line_number)
    table = Table(meta={"comments": [*preamble, *remarks.values()]})
    annotations = {match[1]: match for match in map(_VIZIER_COLUMN.match, preamble) if match}
    columns = np.array(cells, object).reshape(-1, len(names)).T
    for number, (name, unit, values) in enumerate(zip(names, units + padding, columns, strict=False), 1):
        column = Column(values, meta={UNIT_KEY: unit}, copy=False)
        if match := annotations.get(name):
            column.description, column.meta["ucd"] = match[2], match[3]
        table.add_column(column, name=name or f"col{number}", rename_duplicate=True, copy=False)
    return table
