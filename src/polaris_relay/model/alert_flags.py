"""The doubts that an alert can carry in its field `flags`."""

import enum


class AlertFlag(enum.IntFlag):
    """Subscribers see the lower-case names. Batches store the bits, so a value is never changed or reused."""

    PSF_UNCERTAIN = 1
    """The stars do not determine the point-spread function at this position."""
    SCALE_UNMEASURED = 2
    """The stars do not determine the flux scale between the science image and the reference."""
    NOISE_UNCERTAIN = 4
    """The residuals around this position do not follow the variance model."""
    NEAR_MASK = 8
    """The source overlaps masked or saturated pixels, or the edge of an image."""
    LOSSY_PIXELS = 16
    """Lossy compression has left it unknown whether the pixels here are sky, padding or undefined."""


FLAG_NAMES = tuple(name.lower() for name in AlertFlag.__members__)
FLAG_PREFIX = "flags."
"""Precedes the name of a flag in a filter."""


def format_flags(bits: int) -> str:
    """Return the form of `flags` in tables and filters. A bit of a later release is named by its index."""
    indexes = (index for index in range(bits.bit_length()) if bits >> index & 1)
    return ",".join(FLAG_NAMES[index] if index < len(FLAG_NAMES) else f"bit_{index}" for index in indexes)


def split_flags(text: str | None) -> list[str] | None:
    """Return the form of `flags` in records."""
    return None if text is None else text.split(",") if text else []
