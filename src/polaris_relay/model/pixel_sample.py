"""A few pixels of a file, which show whether tile compression has made it from another file."""

import math
import struct

import msgspec

MIN_SAMPLE_VALUES = 8
"""The distinct values of a sample. Padding, or a constant sky after rounding, is equal in all exposures."""
_MAX_VALUE = 1e38
_MIN_RESOLVED_STEPS = 4
_PREFIX_BYTES = struct.calcsize(">?f")


class PixelSample(msgspec.Struct, frozen=True):
    """Consecutive pixels of the middle row of a file's first image. An undefined one is NaN."""

    values: tuple[float, ...]
    quantization_step: float = 0.0
    is_tiled: bool = False

    def list_bounds(self, count: int) -> list[float]:
        """Return the lowest and the highest value that each of `count` pixels had before its quantization."""
        bounds = []
        for index in range(count):
            value = self.values[index * len(self.values) // count]
            error = _compute_error(value, self.quantization_step)
            is_bounded = abs(value) + error < _MAX_VALUE
            bounds += [value - error, value + error] if is_bounded else [-_MAX_VALUE, _MAX_VALUE]
        return bounds

    def is_other_encoding(self, other: "PixelSample", *, is_other_instrument: bool = False) -> bool:
        """Return whether one compression, decompression or quantization explains both samples.

        Two files without tiles are told apart by the digests of their data. A step above the range of the
        pixels agrees with any sky, so such a step of `other` is no evidence about another instrument's file.
        """
        step = max(self.quantization_step, other.quantization_step)
        if len(self.values) != len(other.values) or not (step or self.is_tiled or other.is_tiled):
            return False
        compared = []
        for own, value in zip(self.values, other.values, strict=True):
            if math.isfinite(own + value):
                if not abs(own - value) <= _compute_error(own, step):
                    return False
                compared.append(own)
        return 2 * len(compared) > len(self.values) and (
            not is_other_instrument
            or max(compared) - min(compared) >= _MIN_RESOLVED_STEPS * other.quantization_step
        )


def _compute_error(value: float, quantization_step: float) -> float:
    """Return the largest error that one quantization and two 32-bit floats can give `value`."""
    return 0.501 * quantization_step + 3e-7 * abs(value)


def encode_sample(sample: PixelSample) -> bytes:
    numbers = (
        item if abs(item) < _MAX_VALUE else math.nan for item in (sample.quantization_step, *sample.values)
    )
    return struct.pack(f">?f{len(sample.values)}f", sample.is_tiled, *numbers)


def decode_sample(data: bytes) -> PixelSample | None:
    """Return None if `data` is too short for a sample."""
    if (count := (len(data) - _PREFIX_BYTES) // 4) < MIN_SAMPLE_VALUES:
        return None
    is_tiled, step, *values = struct.unpack_from(f">?f{count}f", data)
    return PixelSample(tuple(values), abs(step), is_tiled)
