"""The `instrument` parameter of streams and searches: one CSV row, because a name can contain a comma."""

import csv
import io
from collections.abc import Iterable, Mapping

from polaris_relay.model.errors import InvalidInputError

_UNSTATED_WARNING = "images that state no instrument, as all that release 0.6.0 submitted, are not selected"
INSTRUMENT_PARAMETER = "instrument"
MAX_PARAMETER_LENGTH = 4096

InstrumentSelection = frozenset[str] | None
"""None selects every image, including those that state no instrument."""


def is_selected(instrument: str | None, selection: InstrumentSelection) -> bool:
    return selection is None or instrument in selection


def list_unstated_warnings(image_count: int) -> list[str]:
    """Return the warning of a selection by instrument that omits `image_count` images without one."""
    return [f"{_UNSTATED_WARNING}: omitted_count={image_count}"] * (image_count > 0)


def is_unstated_warning(warning: str) -> bool:
    return warning.startswith(_UNSTATED_WARNING)


def format_instruments(names: Iterable[str]) -> str:
    """Return the value of the parameter. Raises InvalidInputError if a gateway would refuse it."""
    csv.writer(output := io.StringIO(), lineterminator="").writerow(names)
    parse_instruments({INSTRUMENT_PARAMETER: output.getvalue()})
    return output.getvalue()


def parse_instruments(query: Mapping[str, str]) -> InstrumentSelection:
    if (text := query.get(INSTRUMENT_PARAMETER)) is None:
        return None
    is_valid = len(text) <= MAX_PARAMETER_LENGTH and text.isprintable()
    names = frozenset(map(str.strip, next(csv.reader([text], skipinitialspace=True)) if is_valid else ()))
    if not names or "" in names:
        raise InvalidInputError(
            f"invalid instrument {text[:80]!r}: expected comma-separated names that are not empty, "
            f"with at most {MAX_PARAMETER_LENGTH} printable characters in all"
        )
    return names
