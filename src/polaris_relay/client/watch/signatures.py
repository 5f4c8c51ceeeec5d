"""A digest of an undated exposure that tolerates the quantization of tile compression.

It has one byte for each of 32 pixels: the value in small units, modulo 256. The pixels come from the files'
samples in turn, so each has the error of one quantization. The errors of another exposure exceed that.
"""

import itertools
import math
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
