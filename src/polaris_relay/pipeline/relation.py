"""Completes a pipeline's results with what the relay itself can measure in the two images.

A value that the pipeline states has precedence. An area counts as searched only if both agree.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from polaris_relay.pipeline.builtin import locate_in_reference, measure_relation
from polaris_relay.pipeline.columns import MAX_UNSEARCHED_BOXES, Columns, ValidDetections, validate_detections
from polaris_relay.pipeline.fits.calibration import Column
from polaris_relay.pipeline.morphology import Mask
from polaris_relay.plugin.interface import Detections, Image

_SCALE_FIELDS = ("flux_scale", "flux_scale_error", "typical_flux_scale", "typical_flux_scale_error")


def _convert_to_stored_reference(values: Columns, locate: Callable[[Column], Column], area: float) -> None:
    """Convert the fields that describe a registered reference, whose pixels cover `area` stored ones."""
    if "reference_x" in values:
        positions = np.column_stack([values["reference_x"], values["reference_y"]])
        values["reference_x"], values["reference_y"] = locate(positions).T
    for name in values.keys() & {"reference_corners", "reference_lattice"}:
        values[name] = locate(values[name])
    for name in values.keys() & {"flux_scale", "typical_flux_scale"}:
        values[name] = values[name] / area


def _merge_searched_areas(stated: Columns, measured: Columns) -> None:
    boxes = np.vstack([stated["unsearched_boxes"], measured["unsearched_boxes"]])
    if len(boxes) > MAX_UNSEARCHED_BOXES:
        boxes, excess = np.split(boxes, [MAX_UNSEARCHED_BOXES - 1])
        boxes = np.vstack([boxes, [*excess[:, :2].min(axis=0), *excess[:, 2:].max(axis=0)]])
    stated["unsearched_boxes"] = boxes
    if searched := [values["searched_box"] for values in (stated, measured) if "searched_box" in values]:
        stated["searched_box"] = np.append(np.max(searched, axis=0)[:2], np.min(searched, axis=0)[2:])


def _find_overlaps(count: int, other_count: int) -> Mask:
    """Divide one axis into `count` and into `other_count` cells, and return which pairs overlap."""
    starts, other_starts = np.arange(count)[:, None] * other_count, np.arange(other_count) * count
    return np.asarray((other_starts < starts + other_count) & (starts < other_starts + count))


def unite_masks(*masks: Mask) -> Mask:
    """Return the cells of the finest grid that overlap a masked cell of any of `masks`."""
    height, width = np.max([mask.shape for mask in masks], axis=0)
    united = np.zeros((height, width), bool)
    for mask in masks:
        united |= _find_overlaps(height, mask.shape[0]) @ mask @ _find_overlaps(width, mask.shape[1]).T
    return united


def complete_detections(
    stated: ValidDetections, science: Image, reference: Image, *, had_registered_reference: bool
) -> tuple[ValidDetections, str | None]:
    """Return the completed values and a warning. The images are as stored, and are overwritten."""
    columns, image_values = dict(stated.columns), dict(stated.image_values)
    row_count, limiting_flux = len(columns["x"]), image_values.get("limiting_flux", np.nan)
    detections = Detections(columns["x"], columns["y"], columns["flux"], columns["flux_error"])
    if np.isfinite(limiting_flux):
        detections = replace(detections, limiting_flux=float(limiting_flux))
    detections, match = measure_relation(science, reference, detections)
    measured = validate_detections(detections, {})  # The rows are in the canonical order, which they keep.
    _merge_searched_areas(image_values, measured.image_values)
    if "limiting_flux" in measured.image_values:  # It is raised under a cloud.
        image_values["limiting_flux"] = measured.image_values["limiting_flux"]
    if "reference_corners" in image_values:
        measured.image_values.pop("reference_lattice", None)
    if "flags" in measured.columns and "flags" in columns:
        columns["flags"] = (columns["flags"].astype(int) | measured.columns["flags"].astype(int)).astype(
            float
        )
    masks = [item.unsearched_mask for item in (stated, measured) if item.unsearched_mask is not None]
    mask = unite_masks(*masks) if masks else None
    has_scale = row_count > 0 and "flux_scale" in columns
    for values, measured_values in zip((columns, image_values), measured[:2], strict=True):
        if had_registered_reference and match is not None:
            _convert_to_stored_reference(values, partial(locate_in_reference, match), match.pixel_area)
        for name in measured_values.keys() - values.keys() - set(_SCALE_FIELDS if has_scale else ()):
            values[name] = measured_values[name]
    warning = (
        detections.warning and f"no limit holds, and alerts follow the science header: {detections.warning}"
    )
    return ValidDetections(columns, image_values, mask), warning
