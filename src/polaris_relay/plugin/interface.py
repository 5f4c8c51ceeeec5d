"""The interface that a pipeline plug-in implements. See docs/pipelines.md."""

import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from polaris_relay.fits.header import Header as Header
from polaris_relay.model.alert_flags import AlertFlag as AlertFlag
from polaris_relay.model.extra_fields import parse_declaration

Pixels = NDArray[np.float32]
Parameters = Mapping[str, bool | int | float | str]
"""The pipeline's table in the configuration file."""


def _get_unknown_positions(positions: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.full(np.shape(positions), np.nan)


@dataclass(frozen=True)
class Image:
    """One image extension of a file whose digest has been verified."""

    pixels: Pixels
    """Indexed [y, x], with BSCALE and BZERO applied and NaN where undefined. A plug-in may overwrite it."""
    saturation: float
    """Pixels at or above this value are saturated. Infinite if the file gives no limit."""
    header: Header
    file: os.PathLike[str]
    """Resolved by `path`, so that a pipeline which does not open the file pays for no copy."""
    hdu_index: int
    compute_sky_positions: Callable[[NDArray[np.float64]], NDArray[np.float64]] = _get_unknown_positions
    """Maps zero-based (x, y) rows of the file to ICRS (ra, dec) in degrees; NaN without a usable WCS."""
    gain: float | None = None
    """Electrons for each unit of `pixels`, as the header states it. None if that is absent or ambiguous."""

    @property
    def path(self) -> Path:
        """A private copy of the file, for other HDUs or an external program. It lasts for this job."""
        return Path(self.file)


@dataclass(frozen=True)
class Detections:
    """Columns of equal length, in any row order. Every value is finite unless its field says otherwise."""

    x: ArrayLike
    """Zero-based column in the science image; the center of the first pixel is 0."""
    y: ArrayLike
    flux: ArrayLike
    """Science minus reference, in the units of the science image."""
    flux_error: ArrayLike
    """Standard deviation of `flux`, above 0."""
    reliability: ArrayLike | None = None
    """From 0 for an artifact, such as a cosmic ray, to 1 for a point source. None if not classified."""
    reference_x: ArrayLike | None = None
    """Zero-based column in the reference that the plug-in received. None unless sources confirm it."""
    reference_y: ArrayLike | None = None
    flux_scale: ArrayLike | None = None
    """Counts of a constant source in the science image over its counts in the reference, above 0.

    None unless it was measured.
    """
    warning: str | None = None
    """Why the detections may be incomplete. Subscribers see it among the batch's problems."""
    extras: Mapping[str, ArrayLike] = field(default_factory=dict)
    """The columns of `declare_extra_fields`. None, a masked or non-finite value and empty text are null."""
    flags: ArrayLike | None = None
    """The AlertFlag bits of each detection. None if the pipeline raises no flags."""
    reference_distance: ArrayLike | None = None
    """Science pixels to the nearest source of the reference. NaN where the reference has none."""
    reference_flux: ArrayLike | None = None
    """The flux of that source, in the units of the science image. NaN where the reference has none."""
    limiting_flux: float | None = None
    """The flux of a 5-sigma point source, or more if parts of the image are shallower. None if unknown."""
    flux_scale_error: ArrayLike | None = None
    """The standard deviation of `flux_scale` over its value. It adds to the errors of calibrated values."""
    typical_flux_scale: float | None = None
    """`flux_scale` for the image as a whole, which calibrates `limiting_flux`. None unless measured."""
    typical_flux_scale_error: float | None = None
    """The part of `flux_scale_error` that all positions have. The rest also affects a stated zero point."""
    reference_corners: ArrayLike | None = None
    """The science image's outer corners as four (x, y) rows in the reference, if sources confirm them.

    Their order in the science image is (-0.5, -0.5), (width - 0.5, -0.5), and on around the image.
    """
    unsearched_boxes: ArrayLike | None = None
    """Up to 16 rows (x_min, y_min, x_max, y_max) around the science pixels that were not searched."""
    limiting_host_fraction: float | None = None
    """On a source of the reference, this fraction of that source's flux adds to `limiting_flux`."""
    searched_box: ArrayLike | None = None
    """(x_min, y_min, x_max, y_max) in science pixels. `limiting_flux` does not hold outside it."""
    unsearched_mask: ArrayLike | None = None
    """Rows of equal cells that cover the science image. True where `limiting_flux` does not hold."""
    reference_lattice: ArrayLike | None = None
    """Like `reference_corners` for 5 by 5 equally spaced points, row by row, if the distortions differ."""


Pipeline = Callable[[Image, Image, Parameters], Detections]
"""Called with (science, reference, parameters) for each pair of extensions. Their shapes are equal."""


def declare_extra_fields(**types_by_name: str) -> Callable[[Pipeline], Pipeline]:
    """Return a decorator for a pipeline with `Detections.extras`.

    Each type is "boolean", "long", "float", "double" or "string".
    """
    declaration = parse_declaration(types_by_name)

    def add_declaration(pipeline: Pipeline) -> Pipeline:
        vars(pipeline)["extra_fields"] = declaration
        return pipeline

    return add_declaration


def accept_any_reference_shape(pipeline: Pipeline) -> Pipeline:
    """Decorate a pipeline that takes the reference as stored, even if the science image has another shape.

    Any other pipeline receives such a reference registered onto the science image's grid.
    """
    vars(pipeline)["accepts_any_reference_shape"] = True
    return pipeline
