"""Reads a sky region from a MOC, or from a credible level of a HEALPix probability map."""

import io
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from astropy.io import fits
from astropy.utils.data import get_readable_fileobj
from cdshealpix import from_ring
from mocpy import MOC
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.sky_selections import MAX_ORDER, MAX_ROW_COUNT

DEFAULT_CREDIBLE_LEVEL = 0.9
_EQUATORIAL_FRAMES = ("C", "Q", "ICRS", "CELESTIAL", "EQUATORIAL")
_PROBABILITY_COLUMNS = ("PROB", "PROBABILITY")

_Integers = NDArray[np.int64]


def encode_region(source: Path | MOC, credible_level: float | None) -> bytes:
    """Return the document of `source`. The arguments are those of `sky_selections.read_region`."""
    if credible_level is not None and not 0 < credible_level <= 1:
        raise InvalidInputError(f"invalid credible level {credible_level:g}: expected above 0 and up to 1")
    region = _read_file(source) if isinstance(source, Path) else source
    if isinstance(region, fits.BinTableHDU):
        region = _compute_credible_region(region, credible_level or DEFAULT_CREDIBLE_LEVEL)
    elif not isinstance(region, MOC):
        raise InvalidInputError(f"expected a path or a mocpy.MOC, found {type(region).__name__}")
    elif credible_level is not None:
        raise InvalidInputError("a MOC has no probabilities, so it takes no credible level")
    order = int(region.max_order)
    ranges = np.asarray(region.to_depth29_ranges, np.int64) >> 2 * (MAX_ORDER - order)
    if not 0 < len(ranges) <= MAX_ROW_COUNT:
        raise InvalidInputError(f"expected 1 to {MAX_ROW_COUNT:,} ranges of cells, found {len(ranges):,}")
    return msgspec.json.Encoder().encode_lines((order, start, stop - 1) for start, stop in ranges.tolist())


def _read_file(path: Path) -> Any:
    """Return a MOC, or the table HDU of a probability map."""
    with get_readable_fileobj(path, encoding="binary") as stream:
        content = stream.read()
    if not content.startswith(b"SIMPLE"):
        text = content.decode("utf-8-sig").strip()
        try:
            return MOC.from_string(text, "json" if text.startswith("{") else "ascii")
        except OSError as error:
            raise InvalidInputError(f"expected a FITS file, or a MOC as JSON or text: {error}") from error
    hdu = next((hdu for hdu in fits.open(io.BytesIO(content)) if isinstance(hdu, fits.BinTableHDU)), None)
    if hdu is None:
        raise InvalidInputError("expected a MOC or a HEALPix sky map, but the FITS file has no table")
    if (frame := str(hdu.header.get("COORDSYS", "C")).upper()) not in _EQUATORIAL_FRAMES:
        raise InvalidInputError(f"expected equatorial coordinates, found COORDSYS={frame!r}")
    if hdu.header.get("MOCDIM", "SPACE") != "SPACE":
        raise InvalidInputError(f"expected a spatial MOC, found MOCDIM={hdu.header['MOCDIM']!r}")
    ordering = hdu.header.get("ORDERING")
    if len(hdu.columns) > 1 or ordering not in ("NUNIQ", "RANGE"):
        return hdu
    values = np.asarray(hdu.data.field(0), np.int64)
    if ordering == "RANGE":
        return MOC.from_depth29_ranges(hdu.header["MOCORD_S"], values.reshape(-1, 2).astype(np.uint64))
    return _create_moc(*_split_uniq(values))


def _split_uniq(uniq: _Integers) -> tuple[_Integers, _Integers]:
    """Return the orders and the nested indexes of cells whose UNIQ number is 4 ** (order + 1) + index."""
    orders = np.searchsorted(4 ** np.arange(1, MAX_ORDER + 2), uniq, "right") - 1
    if not len(uniq) or orders.min() < 0:
        raise InvalidInputError("expected at least one cell, and UNIQ values of at least 4")
    return orders, uniq - 4 ** (orders + 1)


def _create_moc(orders: _Integers, cells: _Integers) -> Any:
    return MOC.from_healpix_cells(cells.astype(np.uint64), orders.astype(np.uint8), int(orders.max()))


def _compute_credible_region(hdu: Any, credible_level: float) -> Any:
    """Return the densest cells that together hold at least `credible_level` of the probability."""
    names = {name.upper() for name in hdu.columns.names}
    if {"UNIQ", "PROBDENSITY"} <= names:
        orders, cells = _split_uniq(np.asarray(hdu.data["UNIQ"], np.int64))
        rows = _select_densest(hdu.data["PROBDENSITY"], 0.25**orders, credible_level)
        return _create_moc(orders[rows], cells[rows])
    column = next((name for name in _PROBABILITY_COLUMNS if name in names), None)
    if column is None and len(names) > 1:
        raise InvalidInputError(
            f"expected the columns UNIQ and PROBDENSITY, or PROB, found {', '.join(hdu.columns.names)[:500]}"
        )
    probabilities = hdu.data.field(column or 0).ravel()
    is_explicit = "PIXEL" in names
    side_count = int(hdu.header["NSIDE"] if is_explicit else round((len(probabilities) / 12) ** 0.5))
    order = max(side_count.bit_length() - 1, 0)
    if side_count != 2**order or not (is_explicit or len(probabilities) == 12 * 4**order):
        raise InvalidInputError(
            f"{len(probabilities):,} pixels are no HEALPix map whose NSIDE is a power of 2"
        )
    if (ordering := hdu.header.get("ORDERING")) not in ("NESTED", "NEST", "RING"):
        raise InvalidInputError(f"expected ORDERING to be NESTED or RING, found {ordering!r}")
    rows = _select_densest(probabilities, np.ones(1), credible_level)
    cells = np.asarray(hdu.data["PIXEL"], np.int64).ravel()[rows] if is_explicit else rows
    return _create_moc(np.full(len(cells), order), from_ring(cells, order) if ordering == "RING" else cells)


def _select_densest(densities: NDArray[Any], areas: NDArray[Any], credible_level: float) -> _Integers:
    """NaN and negative `densities`, which mark unseen pixels, count as 0."""
    rows = np.flatnonzero(densities > 0)
    rows = rows[np.argsort(-densities[rows], kind="stable")]
    totals = np.cumsum(densities[rows] * np.broadcast_to(areas, len(densities))[rows])
    if not (len(rows) and np.isfinite(totals[-1])):
        raise InvalidInputError("expected a sky map whose total probability is positive and finite")
    return rows if credible_level == 1 else rows[: np.searchsorted(totals, credible_level * totals[-1]) + 1]
