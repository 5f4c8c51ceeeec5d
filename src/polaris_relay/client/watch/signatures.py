"""A digest of an undated exposure that tolerates the quantization of tile compression.

It is the sum of the files' pixel samples, with one byte for each pixel: its value in small units, modulo 256.
New noise in the files changes the sum by more than any accepted quantization does.
"""

import itertools
import math
import statistics
import struct

from polaris_relay.fits.pixel_samples import PixelSample

_PIXEL_COUNT = 32
_SIGNATURE = struct.Struct(f">ff{_PIXEL_COUNT}s")
"""The unit, the quantization step of the sum, and the residue of each pixel."""
_MAX_MAGNITUDE = 1e30
"""Keeps the unit and the step within the range of a 32-bit float."""
_UNITS_PER_DIFFERENCE = 48
"""Units in the typical difference between neighboring pixels of the sum."""
_MAX_ERROR_STEPS = 2.0
"""Five standard deviations of the errors of rounding and of the unknown dither."""
_MAX_TOLERANCE_UNITS = 60
"""With this tolerance, two exposures with independent noise match with a probability of about 1e-7."""


def _sum_samples(samples: list[PixelSample | None]) -> tuple[PixelSample, float] | None:
    """Return the sum of the `samples` that vary, and its unit. None if fewer than half of them do."""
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
    total = PixelSample(
        tuple(map(math.fsum, zip(*(sample.values for sample in usable), strict=True))),
        math.hypot(*(sample.quantization_step for sample in usable)),
    )
    return total, statistics.median_low(differences) * math.sqrt(len(usable)) / _UNITS_PER_DIFFERENCE


def compute_signature(samples: list[PixelSample | None]) -> bytes:
    """`samples` has an item for each sampled image. Returns b"" if they cannot identify the exposure."""
    if (summed := _sum_samples(samples)) is None:
        return b""
    total, (unit,) = summed[0], struct.unpack("f", struct.pack("f", summed[1]))
    return _SIGNATURE.pack(
        unit, total.quantization_step, bytes(round(value / unit) % 256 for value in total.values)
    )


def matches_signature(samples: list[PixelSample | None], signature: bytes) -> bool:
    if len(signature) != _SIGNATURE.size or (summed := _sum_samples(samples)) is None:
        return False
    total, (unit, step, residues) = summed[0], _SIGNATURE.unpack(signature)
    if not unit > 0:
        return False
    tolerance = 1 + _MAX_ERROR_STEPS * math.hypot(step, total.quantization_step) / unit
    return tolerance <= _MAX_TOLERANCE_UNITS and all(
        abs(math.remainder(math.remainder(value / unit, 256) - residue, 256)) <= tolerance
        for value, residue in zip(total.values, residues, strict=True)
    )
