"""Predicts `ra` and `dec` from `x` and `y`, with a polynomial for each detector and extension.

Invariants:
- A prediction uses integer arithmetic and exact conversions, as in gateway_api.column_predictions.
- The fit calls no BLAS routine, whose rounding may depend on addresses. A gateway can thus repeat a payload.
"""

from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway_api.column_predictions import Rows

Integers = NDArray[np.int64]
_Coefficient = Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]

_DEGREE = 4
_POWERS = [(i, j) for i in range(_DEGREE + 1) for j in range(_DEGREE + 1 - i)]
"""Of x and y in each term."""
_NAMES = "ra", "dec"
_PIXEL_BITS = 30
"""The fraction bits of a pixel coordinate that is scaled to the range from -1 to 1."""
_COEFFICIENT_BITS, _PREDICTION_BITS = 50, 44
"""Fraction bits of degrees. With the second, a double holds any angle exactly."""
_MIN_GROUP_ALERTS = 48
"""For fewer, the coefficients take more bytes than they save."""
_MAX_ERROR_DEGREES = 1e-5
_FIT_ITERATIONS = 2
"""The second removes the error that the normal equations amplify."""
_RIDGE = 1e-14


class PositionModel(msgspec.Struct, array_like=True):
    pixel_exponent: Annotated[int, msgspec.Meta(ge=0, le=_PIXEL_BITS)]
    """Two to this power exceeds every `x` and `y` of the fit."""
    coefficients: dict[_Coefficient, list[_Coefficient]]
    """By the result of `_get_group_keys`, those of `ra` and then of `dec`. Other rows keep their values."""


def _get_group_keys(rows: Rows) -> Integers:
    keys: Integers = rows["detector"].astype(np.int64) << 32 | rows["extension"]
    return keys


def _find_runs(rows: Rows) -> tuple[Integers, Integers]:
    """Return the key and the length of each run of rows with one detector and extension."""
    keys = _get_group_keys(rows)
    starts = np.flatnonzero(np.diff(keys, prepend=-1))
    return keys[starts], np.diff(starts, append=len(keys))


def _scale_pixels(rows: Rows, exponent: int) -> Integers:
    pixels = np.array([rows["x"], rows["y"]], np.float64)
    return np.ldexp(pixels, _PIXEL_BITS - exponent).astype(np.int64)


def _evaluate_polynomials(coefficients: Integers, counts: Integers, pixels: Integers) -> Integers:
    """`coefficients` has the shape (term, coordinate, run). Return each coordinate for each row."""

    def multiply(value: Integers, factor: Integers) -> Integers:
        high, low = value >> _PIXEL_BITS, value & (1 << _PIXEL_BITS) - 1
        product: Integers = high * factor + (low * factor >> _PIXEL_BITS)
        return product

    def get_term(i: int, j: int) -> Integers:
        return np.repeat(coefficients[_POWERS.index((i, j))], counts, axis=1)

    total = get_term(_DEGREE, 0)
    for i in reversed(range(_DEGREE)):
        inner = get_term(i, _DEGREE - i)
        for j in reversed(range(_DEGREE - i)):
            inner = multiply(inner, pixels[1]) + get_term(i, j)
        total = multiply(total, pixels[0]) + inner
    return total


def _invert_matrices(matrices: NDArray[np.float64]) -> NDArray[np.float64]:
    """Gauss-Jordan elimination of positive definite `matrices`, whose last axis is the run."""
    size = len(matrices)
    identity = np.broadcast_to(np.eye(size)[:, :, None], matrices.shape)
    table = np.concatenate((matrices * (1 + _RIDGE * identity), identity), axis=1)
    for index in range(size):
        row = table[index] / table[index, index]
        table -= table[:, index, None] * row
        table[index] = row
    return table[:, size:]


@np.errstate(all="ignore")
def fit_positions(rows: Rows) -> PositionModel:
    """Return a model of the runs that a polynomial describes well."""
    keys, counts = _find_runs(rows)
    starts = np.cumsum(counts) - counts
    angles = np.array([rows[name] for name in _NAMES])
    extents = np.maximum.reduceat(np.maximum(np.abs(rows["x"]), np.abs(rows["y"])), starts)
    is_fitted = (counts >= _MIN_GROUP_ALERTS) & (extents < 2.0 ** (_PIXEL_BITS - 1))
    exponent = int(extents[is_fitted].max(initial=0)).bit_length()
    if not is_fitted.any():
        return PositionModel(exponent, {})
    pixels = _scale_pixels(rows, exponent)
    x_powers, y_powers = (
        np.cumprod([np.ones(len(rows)), *[np.ldexp(values, -_PIXEL_BITS)] * (2 * _DEGREE)], axis=0)
        for values in pixels
    )
    moments = {
        (i, j): np.add.reduceat(x_powers[i] * y_powers[j], starts)
        for i in range(2 * _DEGREE + 1)
        for j in range(2 * _DEGREE + 1 - i)
    }
    inverses = _invert_matrices(np.array([[moments[i + m, j + n] for m, n in _POWERS] for i, j in _POWERS]))
    targets = np.ldexp(angles, _COEFFICIENT_BITS).astype(np.int64)
    coefficients = np.zeros((len(_POWERS), len(_NAMES), len(counts)), np.int64)
    coefficients[0] = targets[:, starts]
    errors = (targets - coefficients[0].repeat(counts, axis=1)).astype(np.float64)
    for _ in range(_FIT_ITERATIONS):
        sums = np.array(
            [np.add.reduceat(errors * (x_powers[i] * y_powers[j]), starts, 1) for i, j in _POWERS]
        )
        coefficients += (inverses[:, :, None] * sums).sum(axis=1).astype(np.int64)
        errors = (targets - _evaluate_polynomials(coefficients, counts, pixels)).astype(np.float64)
    max_errors = np.maximum.reduceat(
        np.abs(errors).max(axis=0) + 0 * angles.sum(axis=0), starts
    )  # NaN if null.
    is_fitted &= max_errors < _MAX_ERROR_DEGREES * 2.0**_COEFFICIENT_BITS
    is_fitted &= np.isin(keys, keys[~is_fitted], invert=True)  # All runs of a key share its coefficients.
    lists = coefficients.T[is_fitted].reshape(-1, len(_NAMES) * len(_POWERS)).tolist()
    return PositionModel(exponent, dict(zip(keys[is_fitted].tolist(), lists, strict=True)))


def _predict_positions(rows: Rows, model: PositionModel) -> tuple[NDArray[np.bool_], Integers]:
    """Return which rows the model covers, and for each of them the bits of its `ra` and `dec`."""
    keys, counts = _find_runs(rows)
    is_modeled = np.isin(keys, list(model.coefficients))
    is_covered = is_modeled.repeat(counts)
    table = np.array([model.coefficients[key] for key in keys[is_modeled].tolist()], np.int64)
    coefficients = table.reshape(-1, len(_NAMES), len(_POWERS)).T
    pixels = _scale_pixels(rows if is_covered.all() else rows[is_covered], model.pixel_exponent)
    values = _evaluate_polynomials(coefficients, counts[is_modeled], pixels)
    values = (values >> _COEFFICIENT_BITS - _PREDICTION_BITS).clip(-(2**53), 2**53)
    return is_covered, np.ldexp(values.astype(np.float64), -_PREDICTION_BITS).view(np.int64)


def subtract_positions(rows: Rows, model: PositionModel) -> None:
    is_covered, predictions = _predict_positions(rows, model)
    for name, bits in zip(_NAMES, predictions, strict=True):
        residuals = rows[name].view("<i8")[is_covered] - bits
        rows[name].view("<i8")[is_covered] = residuals << 1 ^ residuals >> 63


def add_positions(rows: Rows, model: PositionModel) -> None:
    """The inverse of `subtract_positions`, for any selection of its rows."""
    is_covered, predictions = _predict_positions(rows, model)
    for name, bits in zip(_NAMES, predictions, strict=True):
        encoded = rows[name].view("<i8")[is_covered]
        rows[name].view("<i8")[is_covered] = bits + (encoded >> 1 & 2**63 - 1 ^ -(encoded & 1))
