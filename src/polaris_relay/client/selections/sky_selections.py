"""Creates the watch lists and sky regions that a subscriber takes. astropy and mocpy load on first use."""

import contextlib
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from polaris_relay.gateway_api.light_curves import ExposureCoverage
from polaris_relay.gateway_api.sky_selections import SelectionKind, SkySelection
from polaris_relay.model.errors import InvalidInputError, PolarisError

if TYPE_CHECKING:
    from astropy.table import Table
    from mocpy import MOC

_EXTRA_MODULES = ("astropy", "cdshealpix", "mocpy", "numpy")


def read_watchlist(
    source: "str | Path | Table",
    *,
    radius_arcsec: float | None = None,
    columns: Mapping[str, str] | None = None,
) -> SkySelection:
    """Return the watch list in a table file or an astropy table.

    `radius_arcsec` replaces the table's radii. `columns` maps any of "ra", "dec", "radius" and "name" to the
    name of a column, where detection fails.
    """
    with _convert_errors("watch list", source) as resolved_source:
        from polaris_relay.client.selections.watchlist_files import encode_watchlist

        document = encode_watchlist(resolved_source, radius_arcsec, columns or {})
    return SkySelection(SelectionKind.WATCHLIST, document)


def read_region(source: "str | Path | bytes | MOC", *, credible_level: float | None = None) -> SkySelection:
    """Return the region of a MOC, a footprint, or a sky map at `credible_level` (default 0.9).

    `source` is a MOC, the path of a file, or the content of a file.
    """
    with _convert_errors("region", source) as resolved_source:
        from polaris_relay.client.selections.region_files import encode_region

        return SkySelection(SelectionKind.REGION, encode_region(resolved_source, credible_level))


def compute_coverage(
    source: "str | Path | bytes | MOC", credible_level: float | None, exposures: list[ExposureCoverage]
) -> list[tuple[float, float]]:
    """Return `coverage.compute_probabilities` for arguments that `read_region` has accepted."""
    with _convert_errors("region", source) as resolved_source:
        from polaris_relay.client.selections.coverage import compute_probabilities
        from polaris_relay.client.selections.region_files import read_weighted_ranges

        return compute_probabilities(read_weighted_ranges(resolved_source, credible_level), exposures)


def resolve_selection(kind: SelectionKind, source: Any) -> SkySelection:
    """Return `source` if it is a SkySelection, and otherwise read it with the default options."""
    if not isinstance(source, SkySelection):
        return read_watchlist(source) if kind is SelectionKind.WATCHLIST else read_region(source)
    if source.kind is not kind:
        raise InvalidInputError(f"the argument {kind} is a {source.kind}")
    return source


@contextlib.contextmanager
def _convert_errors(description: str, source: Any) -> Iterator[Any]:
    """Yield `source`, as a Path if it names a file. Errors name that file."""
    if isinstance(source, str | os.PathLike):
        source = Path(source).expanduser()
        description += f" {source}"
    try:
        yield source
    except ImportError as error:
        advice = "; install the extra `sky`" if (error.name or "").partition(".")[0] in _EXTRA_MODULES else ""
        raise PolarisError(f"cannot read {description}: {error}{advice}") from error
    except (OSError, EOFError, LookupError, TypeError, ValueError) as error:
        reason = getattr(error, "strerror", None) or str(error).strip().partition("\n")[0]
        raise InvalidInputError(f"invalid {description}: {reason}") from error
