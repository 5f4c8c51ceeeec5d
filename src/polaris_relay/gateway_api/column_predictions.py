"""Predicts the float fields that follow from others, so that a row needs only the residuals.

Invariant: a prediction uses integer arithmetic and exact conversions, so every processor computes the same
bits. Adding the residual thus restores any value, however poor the prediction is.
See journal/decisions/columnar-encoding.md.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

Bits = NDArray[np.int64]
"""Bit patterns of 32-bit floats."""
Rows = NDArray[np.void]

_MANTISSA_BITS, _SIGN_BIT = 23, 1 << 31
_ONE = np.array([0x3F800000])
_MAGNITUDE_PER_RELATIVE_FLUX = np.array([0x3F8AF967])
"""2.5 / ln(10)."""
_FRACTION_BITS = 32
_AB_MAGNITUDE_OF_NANOJANSKY, _MAGNITUDES_PER_DOUBLING = 134861973094, 3232284966
_MAGNITUDE_POLYNOMIAL = (
    46675334,
    -244526801,
    610102636,
    -1040667390,
    1525919442,
    -2328266786,
    4663047983,
    1191,
)
"""2.5 * log10(1 + x) for x from 0 to 1, highest power first. It and the two above have _FRACTION_BITS."""
_MAX_SAMPLED_ROWS = 256


def _get_bits(rows: Rows, name: str) -> Bits:
    return rows[name].view("<u4").astype(np.int64)


def _split_float(bits: Bits) -> tuple[Bits, Bits]:
    """Return the biased exponent, and the mantissa with its leading 1."""
    return bits >> _MANTISSA_BITS & 0xFF, bits & 0x7FFFFF | 0x800000


def _create_float(value: Bits, exponent: Bits | int) -> Bits:
    """Return the float nearest to `value` * 2 ** `exponent`, for a `value` from 1 to 2 ** 53."""
    rounded: Bits = value.astype(np.float64).view(np.int64) + (1 << 28) >> 29
    return rounded + (exponent + 127 - 1023 << _MANTISSA_BITS)


def _scale_floats(factor: Bits, numerator: Bits, denominator: Bits) -> Bits:
    """Return the absolute value of `factor` * `numerator` / `denominator`."""
    exponents, mantissas = zip(*map(_split_float, (factor, numerator, denominator)), strict=True)
    quotient = (mantissas[0] * mantissas[1] << 14) // mantissas[2]
    return _create_float(quotient, exponents[0] + exponents[1] - exponents[2] - 127 - _MANTISSA_BITS - 14)


def _predict_magnitude(rows: Rows, _: Bits) -> Bits:
    exponent, mantissa = _split_float(_get_bits(rows, "calibratedFlux"))
    fraction, logarithm = mantissa & 0x7FFFFF, np.zeros(len(rows), np.int64)
    for coefficient in _MAGNITUDE_POLYNOMIAL:
        logarithm = (logarithm * fraction >> _MANTISSA_BITS) + coefficient
    magnitude = _AB_MAGNITUDE_OF_NANOJANSKY - (exponent - 127) * _MAGNITUDES_PER_DOUBLING - logarithm
    return _create_float(np.abs(magnitude), -_FRACTION_BITS)


def _predict_calibrated_flux(rows: Rows, flux_scale: Bits) -> Bits:
    flux = _get_bits(rows, "psfFlux")
    return _scale_floats(flux, flux_scale, _ONE) | flux & _SIGN_BIT


def _scale_fields(*names: str) -> Callable[[Rows, Bits], Bits]:
    return lambda rows, _: _scale_floats(*(_get_bits(rows, name) for name in names))


_PREDICTORS: dict[str, Callable[[Rows, Bits], Bits]] = {
    "snr": lambda rows, _: _scale_floats(_ONE, _get_bits(rows, "psfFlux"), _get_bits(rows, "psfFluxErr")),
    "magnitudeErr": lambda rows, _: _scale_floats(_ONE, _MAGNITUDE_PER_RELATIVE_FLUX, _get_bits(rows, "snr")),
    "calibratedFlux": _predict_calibrated_flux,
    "calibratedFluxErr": _scale_fields("psfFluxErr", "calibratedFlux", "psfFlux"),
    "magnitude": _predict_magnitude,
}
"""Each reads only fields that are not predicted, or that precede it here."""


def subtract_predictions(rows: Rows) -> tuple[list[str], int]:
    """Replace values of `rows` with residuals. Return their fields, and the bits of a typical flux scale.

    A field keeps its values if they are nearer to each other than to their predictions, as nulls are.
    """
    sample = rows[:: 1 + len(rows) // _MAX_SAMPLED_ROWS]
    scales = _scale_floats(_ONE, _get_bits(sample, "calibratedFlux"), _get_bits(sample, "psfFlux"))
    flux_scale, names = np.sort(scales)[len(scales) // 2 :][:1] & 0x7FFFFFFF, []
    for name, predict in reversed(_PREDICTORS.items()):
        residuals = (_get_bits(rows, name) - predict(rows, flux_scale)).astype(np.int32)
        encoded = (residuals << 1 ^ residuals >> 31).view(np.uint32)
        values = rows[name].view("<u4")
        if np.log2(1.0 + encoded).sum() < np.log2(1.0 + (values[1:] ^ values[:-1])).sum():
            values[:] = encoded
            names.append(name)
    return names, int(flux_scale[0])


def add_predictions(rows: Rows, names: list[str], flux_scale: int) -> None:
    """The inverse of `subtract_predictions`, for any selection of its rows."""
    for name, predict in _PREDICTORS.items():
        if name in names:
            encoded = _get_bits(rows, name)
            residuals = encoded >> 1 ^ -(encoded & 1)
            rows[name].view("<u4")[:] = (predict(rows, np.array([flux_scale])) + residuals).astype(np.uint32)
