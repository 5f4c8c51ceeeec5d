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
