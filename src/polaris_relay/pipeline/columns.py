"""Validates the `Detections` of a pipeline, and sorts their columns into a canonical order."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.detector_maps import LATTICE_SIDE
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.extra_columns import Declaration, convert_extras
from polaris_relay.plugin.interface import Detections

Columns = dict[str, NDArray[np.float64]]

_IMAGE_SHAPES = {
    "limiting_flux": (),
    "limiting_host_fraction": (),
    "typical_flux_scale": (),
    "typical_flux_scale_error": (),
    "reference_corners": (4, 2),
    "reference_lattice": (LATTICE_SIDE**2, 2),
    "searched_box": (4,),
}
"""The fields that describe the image, and are no columns."""
MAX_UNSEARCHED_BOXES = 16
_MAX_OUTSIDE_PIXELS = 32
"""The centroid of a source that the border truncates can lie outside the image."""
_ALL_FLAGS = sum(AlertFlag)
_NULLABLE_NAMES = ("reference_distance", "reference_flux", "limiting_flux")
_POSITIVE_NAMES = ("flux_scale", "typical_flux_scale", "limiting_flux")
_NON_NEGATIVE_NAMES = (
    "flux_scale_error",
    "typical_flux_scale_error",
    "reference_distance",
    "limiting_host_fraction",
)


class ValidDetections(NamedTuple):
    """By name, the fields of `Detections` that are not None."""

    columns: Columns
    """Also `snr` and the extra fields. The most significant row is first."""
    image_values: Columns
    unsearched_mask: NDArray[np.bool_] | None = None


def _convert_values(name: str, values: Any) -> NDArray[np.float64]:
    """Return `values` with NaN for each that is masked or that float32 cannot hold."""
    try:
        array = np.asarray(values, np.float64)
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"the pipeline returned {name} that is not numeric: {error}") from error
    is_valid = np.isfinite(array.astype(np.float32))
    if (mask := np.ma.getmask(values)) is not np.ma.nomask:
        is_valid = is_valid & ~mask
    return np.where(is_valid, array, np.nan)


def _has_any(flags: NDArray[np.bool_]) -> bool:
    """For a short array, this takes a fifth of the time of `flags.any()`."""
    return bool(np.count_nonzero(flags))


def _check_ranges(values: Columns) -> None:
    if "reliability" in values and _has_any(np.abs(values["reliability"] - 0.5) > 0.5):
        raise InvalidInputError("the pipeline returned a reliability outside 0 to 1")
    for name in _POSITIVE_NAMES:
        if name in values and _has_any(values[name] <= 0):
            raise InvalidInputError(f"the pipeline returned {name} <= 0")
    for name in _NON_NEGATIVE_NAMES:
        if name in values and _has_any(values[name] < 0):
            raise InvalidInputError(f"the pipeline returned {name} < 0")
    if "flags" in values and _has_any(values["flags"].astype(np.int64) & _ALL_FLAGS != values["flags"]):
        raise InvalidInputError("the pipeline returned flags that are no combination of AlertFlag")
    if ("reference_x" in values) != ("reference_y" in values):
        raise InvalidInputError("the pipeline returned only one of reference_x and reference_y")


def check_positions(columns: Columns, shape: tuple[int, ...]) -> None:
    """Raise InvalidInputError if a detection is far outside a science image of `shape`."""
    for name, length in zip("yx", shape, strict=True):
        is_outside = np.abs(columns[name] - (length - 1) / 2) > length / 2 + _MAX_OUTSIDE_PIXELS
        if _has_any(is_outside):
            raise InvalidInputError(
                f"the pipeline returned {name}={columns[name][is_outside][0]:g}, which is over "
                f"{_MAX_OUTSIDE_PIXELS} pixels outside the image of {shape[1]} by {shape[0]} pixels"
            )


def _convert_boxes(values: Any) -> NDArray[np.float64]:
    if values is None or (boxes := _convert_values("unsearched_boxes", values)).size == 0:
        return np.empty((0, 4))
    if (
        boxes.shape[1:] != (4,)
        or len(boxes) > MAX_UNSEARCHED_BOXES
        or not (boxes[:, :2] < boxes[:, 2:]).all()
    ):
        raise InvalidInputError(
            f"the pipeline returned invalid unsearched_boxes of shape {boxes.shape}: expected up to "
            f"{MAX_UNSEARCHED_BOXES} finite rows (x_min, y_min, x_max, y_max), each with a positive area"
        )
    return boxes


def _convert_mask(values: Any) -> NDArray[np.bool_] | None:
    if values is not None and ((mask := np.asarray(values)).ndim != 2 or mask.dtype != np.bool_):
        raise InvalidInputError(
            f"the pipeline returned unsearched_mask of shape {mask.shape} and type {mask.dtype}: "
            "expected two axes of booleans"
        )
    return None if values is None else mask


def validate_detections(detections: Detections, declaration: Declaration) -> ValidDetections:
    """Raises InvalidInputError, which names the field."""
    values = {
        name: _convert_values(name, field)
        for name, field in vars(detections).items()
        if field is not None and name not in ("warning", "extras", "unsearched_boxes", "unsearched_mask")
    }
    columns = {name: column for name, column in values.items() if name not in _IMAGE_SHAPES}
    if any(column.shape != (columns["x"].size,) for column in columns.values()):
        shapes = {name: column.shape for name, column in columns.items()}
        raise InvalidInputError(f"the pipeline returned columns of unequal length: {shapes=}")
    image_values = {name: values[name] for name in _IMAGE_SHAPES if name in values}
    for name, value in image_values.items():
        if value.shape != _IMAGE_SHAPES[name]:
            raise InvalidInputError(
                f"the pipeline returned {name} of shape {value.shape}: expected {_IMAGE_SHAPES[name]}"
            )
    x, y, flux, flux_error = (columns[name].astype(np.float32) for name in ("x", "y", "flux", "flux_error"))
    snr = values["snr"] = columns["snr"] = np.where(flux_error > 0, np.abs(flux) / flux_error, np.nan)
    for name, value in values.items():
        if name not in _NULLABLE_NAMES and _has_any(~np.isfinite(value)):
            raise InvalidInputError(
                f"the pipeline returned a value that is masked or not finite, or flux_error <= 0: {name=}"
            )
    _check_ranges(values)
    image_values["unsearched_boxes"] = _convert_boxes(detections.unsearched_boxes)
    columns |= convert_extras(declaration, detections.extras, len(x))
    order = np.lexsort((flux_error, flux, x, y, -snr))
    columns = {name: column[order] for name, column in columns.items()}
    return ValidDetections(columns, image_values, _convert_mask(detections.unsearched_mask))
