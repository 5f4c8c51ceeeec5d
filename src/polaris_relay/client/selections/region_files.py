"""Reads a sky region from a MOC, a HEALPix footprint, or a credible level of a HEALPix probability map."""

import io
import logging
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from astropy.io import fits
from astropy.utils.data import get_readable_fileobj
from cdshealpix import from_ring
from mocpy import MOC, STMOC, TimeMOC
from numpy.typing import NDArray

from polaris_relay.gateway_api.sky_selections import MAX_ORDER, MAX_ROW_COUNT
from polaris_relay.model.errors import InvalidInputError

logger = logging.getLogger(__name__)

DEFAULT_CREDIBLE_LEVEL = 0.9
_EQUATORIAL_FRAMES = ("C", "Q", "ICRS", "FK5", "CEL", "CELESTIAL", "EQU", "EQUATORIAL")
_PROBABILITY_COLUMNS = ("PROB", "PROBABILITY")
_TOTAL_PROBABILITY_TOLERANCE = 0.01

_Integers = NDArray[np.int64]


class WeightedRanges(NamedTuple):
    """Disjoint ranges of cells at MAX_ORDER, each with a positive weight that is uniform within it."""

    starts: _Integers
    sizes: _Integers
    weights: NDArray[np.float64]


class _SkyMap(NamedTuple):
    """The cells of a HEALPix map that have a positive density."""

    orders: _Integers
    cells: _Integers
    densities: NDArray[Any]
    is_footprint: bool = False


def read_weighted_ranges(source: Path | bytes | MOC, credible_level: float | None) -> WeightedRanges:
    """Return a sky map's probabilities, or the areas of a MOC. `encode_region` has accepted the arguments."""
    region = _read_file(source) if isinstance(source, Path | bytes) else source
    if isinstance(region, fits.BinTableHDU):
        orders, cells, densities, _ = _read_sky_map(region, credible_level)
        shifts = 2 * (MAX_ORDER - orders)
        return WeightedRanges(cells << shifts, 1 << shifts, densities * 0.25**orders)
    starts, stops = np.asarray(_project_to_space(region).to_depth29_ranges, np.int64).T
    return WeightedRanges(starts, stops - starts, (stops - starts).astype(np.float64))


def _project_to_space(region: MOC | STMOC) -> Any:
    all_time = TimeMOC.from_string("0/0-1")
    return region.query_by_time(all_time) if isinstance(region, STMOC) else region


def encode_region(source: Path | bytes | MOC, credible_level: float | None) -> bytes:
    """Return the document of `source`. The arguments are those of `sky_selections.read_region`."""
    if credible_level is not None and not 0 < credible_level <= 1:
        raise InvalidInputError(f"invalid credible level {credible_level:g}: expected above 0 and up to 1")
    region = _read_file(source) if isinstance(source, Path | bytes) else source
    if isinstance(region, fits.BinTableHDU):
        region = _compute_credible_region(_read_sky_map(region, credible_level), credible_level)
    elif not isinstance(region, MOC | STMOC):
        raise InvalidInputError(f"expected a path, bytes or a mocpy.MOC, found {type(region).__name__}")
    elif credible_level is not None:
        raise InvalidInputError("a MOC has no probabilities, so it takes no credible level")
    region = _project_to_space(region)
    order = int(region.max_order)
    ranges = np.asarray(region.to_depth29_ranges, np.int64) >> 2 * (MAX_ORDER - order)
    if not 0 < len(ranges) <= MAX_ROW_COUNT:
        raise InvalidInputError(f"expected 1 to {MAX_ROW_COUNT:,} ranges of cells, found {len(ranges):,}")
    _check_cells(order, ranges[:, 0])
    return msgspec.json.Encoder().encode_lines((order, start, stop - 1) for start, stop in ranges.tolist())


def _read_file(source: Path | bytes) -> Any:
    """Return a MOC, a space-time MOC, or the table HDU of a HEALPix map."""
    file = io.BytesIO(source) if isinstance(source, bytes) else source
    with get_readable_fileobj(file, encoding="binary") as stream:
        content = stream.read()
    if not content.startswith(b"SIMPLE"):
        text = content.decode("utf-8-sig").strip()
        moc_class = STMOC if text.startswith(("t", "[")) else MOC
        try:
            moc = moc_class.from_string(text, "json" if text.startswith(("{", "[")) else "ascii")
        except OSError as error:
            raise InvalidInputError(f"expected a FITS file, or a MOC as JSON or text: {error}") from error
        cells_by_order = msgspec.json.decode(text) if text.startswith("{") else {}
        for order in range(MAX_ORDER + 1):
            _check_cells(order, cells_by_order.get(str(order), []))
        return moc
    hdu = next((hdu for hdu in fits.open(io.BytesIO(content)) if isinstance(hdu, fits.BinTableHDU)), None)
    if hdu is None:
        raise InvalidInputError("expected a MOC or a HEALPix sky map, but the FITS file has no table")
    header = hdu.header
    if len(content) < hdu.fileinfo()["datLoc"] + hdu.size:
        raise InvalidInputError(f"the FITS file is truncated after {len(content):,} bytes")
    if (frame := str(header.get("COORDSYS", "C")).upper()) not in _EQUATORIAL_FRAMES:
        raise InvalidInputError(f"expected equatorial coordinates, found COORDSYS={frame!r}")
    if header["TFIELDS"] > 1 or header.get("ORDERING") not in ("NUNIQ", "RANGE", "RANGE29"):
        return hdu
    # mocpy would return a MOC of any dimension as a spatial one. Before version 2.0, the card was MOC.
    card = "MOCDIM" if "MOCDIM" in header or not isinstance(header.get("MOC"), str) else "MOC"
    dimension = header.get(card, "SPACE")
    if dimension in ("TIME.SPACE", "SPACETIME") or header["ORDERING"] == "RANGE29":
        return STMOC.from_fits(io.BytesIO(content))
    if dimension != "SPACE":
        raise InvalidInputError(f"expected a spatial or space-time MOC, found {card}={dimension!r}")
    return MOC.from_fits(io.BytesIO(content))


def _check_cells(order: int, cells: Any) -> None:
    """mocpy would drop a cell that does not exist, or replace it with another."""
    cells, cell_count = np.asarray(cells), 12 * 4**order
    for cell in cells[(cells < 0) | (cells >= cell_count)][:1]:
        raise InvalidInputError(f"order {order} has no cell {cell}: expected 0 to {cell_count - 1}")


def _split_uniq(uniq: _Integers) -> tuple[_Integers, _Integers]:
    """Return the orders and the nested indexes of cells whose UNIQ number is 4 ** (order + 1) + index."""
    orders = np.searchsorted(4 ** np.arange(1, MAX_ORDER + 2), uniq, "right") - 1
    if not len(uniq) or orders.min() < 0:
        raise InvalidInputError("expected at least one cell, and UNIQ values of at least 4")
    return orders, uniq - 4 ** (orders + 1)


def _read_sky_map(hdu: Any, credible_level: float | None) -> _SkyMap:
    """NaN and negative values, which mark unseen pixels, count as 0."""
    names = {str(name).upper() for name in hdu.columns.names}
    if {"UNIQ", "PROBDENSITY"} <= names:
        orders, cells = _split_uniq(np.asarray(hdu.data["UNIQ"], np.int64))
        rows = np.flatnonzero(hdu.data["PROBDENSITY"] > 0)
        return _SkyMap(orders[rows], cells[rows], hdu.data["PROBDENSITY"][rows])
    value_names = names.intersection(_PROBABILITY_COLUMNS) or names - {"PIXEL"}
    if len(value_names) != 1:
        raise InvalidInputError(
            f"expected the columns UNIQ and PROBDENSITY, or PROB, found {', '.join(sorted(names))[:500]}"
        )
    column = value_names.pop()
    probabilities = hdu.data[column].ravel()
    is_explicit = "PIXEL" in names
    side_count = int(hdu.header["NSIDE"] if is_explicit else round((len(probabilities) / 12) ** 0.5))
    order = max(side_count.bit_length() - 1, 0)
    if side_count != 2**order or not (is_explicit or len(probabilities) == 12 * 4**order):
        raise InvalidInputError(
            f"{len(probabilities):,} pixels are no HEALPix map whose NSIDE is a power of 2"
        )
    if (ordering := hdu.header.get("ORDERING")) not in ("NESTED", "NEST", "RING"):
        raise InvalidInputError(f"expected ORDERING to be NESTED or RING, found {ordering!r}")
    if "COORDSYS" not in hdu.header:
        logger.warning("the HEALPix map has no COORDSYS card, and is read as equatorial")
    values = probabilities[rows := np.flatnonzero(probabilities > 0)]
    is_footprint = bool(len(rows) and values.min() == values.max())
    if not is_footprint:
        total = values.sum(dtype=np.float64)
        is_probability = column in _PROBABILITY_COLUMNS or abs(total - 1) <= _TOTAL_PROBABILITY_TOLERANCE
        if credible_level is None and not is_probability:
            raise InvalidInputError(
                f"column {column!r} is neither a mask nor a probability, because its total is {total:g}: "
                "pass --credible-level 1 for every positive pixel, or a lower level for a share of the total"
            )
    cells = np.asarray(hdu.data["PIXEL"], np.int64).ravel()[rows] if is_explicit else rows
    _check_cells(order, cells)
    if ordering == "RING" and len(cells):
        cells = from_ring(cells, order).astype(np.int64)
    return _SkyMap(np.full(len(cells), order), cells, values.astype(np.float64), is_footprint)


def _compute_credible_region(sky_map: _SkyMap, credible_level: float | None) -> Any:
    """Return the densest cells that together hold at least `credible_level` of the probability."""
    orders, cells, densities, is_footprint = sky_map
    credible_level = 1 if is_footprint else credible_level or DEFAULT_CREDIBLE_LEVEL
    rows = np.argsort(-densities, kind="stable")
    totals = np.cumsum(densities[rows] * 0.25 ** orders[rows])
    if not (len(rows) and np.isfinite(totals[-1])):
        raise InvalidInputError("expected a sky map whose total probability is positive and finite")
    rows = rows if credible_level == 1 else rows[: np.searchsorted(totals, credible_level * totals[-1]) + 1]
    orders = orders[rows]
    return MOC.from_healpix_cells(cells[rows].astype(np.uint64), orders.astype(np.uint8), int(orders.max()))
