"""Digests of pixel samples that tolerate the quantization of tile compression.

The signature of an undated exposure has one byte for each of 32 pixels: the value in small units, modulo 256.
The pixels come from the files' samples in turn, so each has the error of one quantization. The errors of
another exposure exceed that. The camera ID of a dated exposure has room only for one bit of each pixel.
"""

import itertools
import math
import re
import statistics
import struct

from polaris_relay.fits.pixel_samples import PixelSample, compute_rounding_error

_PIXEL_COUNT = 32
_SIGNATURE = struct.Struct(f">ff{_PIXEL_COUNT}s")
"""The unit, the median quantization step, and the residue of each pixel."""
_MAX_MAGNITUDE = 1e30
"""Keeps the unit and the step within the range of a 32-bit float."""
_UNITS_PER_DIFFERENCE = 48
"""Units in the typical difference between neighboring pixels."""
_MAX_TOLERANCE_UNITS = 20
"""Limits the median pixel, so that independent noise matches with a probability of under 1e-10."""
_SIGN_MASK_DIGIT_COUNT = 7


def _select_pixels(samples: list[PixelSample | None]) -> tuple[list[float], list[float], float] | None:
    """Return the values, their quantization steps and the unit. None if under half of `samples` vary."""
    usable, differences = [], []
    for sample in filter(None, samples):
        values = (*sample.values, sample.quantization_step)
        if len(sample.values) == _PIXEL_COUNT and all(abs(value) < _MAX_MAGNITUDE for value in values):
            pairs = itertools.pairwise(sample.values)
            if (difference := statistics.median(abs(a - b) for a, b in pairs)) > 1 / _MAX_MAGNITUDE:
                usable.append(sample)
                differences.append(difference)
    if not usable or 2 * len(usable) < len(samples):
        return None
    sources = list(itertools.islice(itertools.cycle(usable), _PIXEL_COUNT))
    return (
        [sample.values[index] for index, sample in enumerate(sources)],
        [sample.quantization_step for sample in sources],
        statistics.median_low(differences) / _UNITS_PER_DIFFERENCE,
    )


def compute_signature(samples: list[PixelSample | None]) -> bytes:
    """`samples` has an item for each sampled image. Returns b"" if they cannot identify the exposure."""
    if (pixels := _select_pixels(samples)) is None:
        return b""
    values, steps, unit = pixels
    (unit,) = struct.unpack("f", struct.pack("f", unit))
    residues = bytes(round(value / unit) % 256 for value in values)
    return _SIGNATURE.pack(unit, statistics.median_low(steps), residues)


def matches_signature(samples: list[PixelSample | None], signature: bytes) -> bool:
    if len(signature) != _SIGNATURE.size or (pixels := _select_pixels(samples)) is None:
        return False
    (values, steps, _), (unit, earlier_step, residues) = pixels, _SIGNATURE.unpack(signature)
    if not unit > 0:
        return False
    tolerances = [  # A residue is rounded to half a unit.
        0.501 + compute_rounding_error(value, max(step, earlier_step)) / unit
        for value, step in zip(values, steps, strict=True)
    ]
    return statistics.median_low(tolerances) <= _MAX_TOLERANCE_UNITS and all(
        abs(math.remainder(math.remainder(value / unit, 256) - residue, 256)) <= tolerance
        for value, residue, tolerance in zip(values, residues, tolerances, strict=True)
    )


def _list_deviations(sample: PixelSample | None) -> list[float]:
    """Return the differences from the median of the pixels in a sign mask. A NaN pixel has none."""
    values = sample.values[: 4 * _SIGN_MASK_DIGIT_COUNT] if sample else ()
    median = statistics.median([*filter(math.isfinite, values)] or [0.0])
    return [value - median if math.isfinite(value) else 0.0 for value in values]


def compute_sign_mask(sample: PixelSample | None) -> str:
    """Return hexadecimal digits with a bit for each pixel, which is set if that is above the median."""
    mask = sum((deviation > 0) << index for index, deviation in enumerate(_list_deviations(sample)))
    return f"{mask:0{_SIGN_MASK_DIGIT_COUNT}x}"


def matches_sign_mask(sample: PixelSample | None, sign_mask: str) -> bool:
    """Compare the pixels that are farthest from the median, because quantization moves others across it."""
    if sample is None or not re.fullmatch(f"[0-9a-f]{{{_SIGN_MASK_DIGIT_COUNT}}}", sign_mask):
        return False
    deviations, mask = _list_deviations(sample), int(sign_mask, 16)
    tolerance = max(statistics.median(map(abs, deviations)), 2 * sample.quantization_step)
    return all(
        abs(deviation) <= tolerance or (deviation > 0) == (mask >> index & 1)
        for index, deviation in enumerate(deviations)
    )
