"""Relates detections to the stored reference: their positions in it, the flux scale and the searched area."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Detections, Image
from polaris_subtraction.difference import subtract_images
from polaris_subtraction.matching import Match
from polaris_subtraction.photometry import measure_constant_stars, measure_total_scale
from polaris_subtraction.refinement import refine_difference, subtract_residuals
from polaris_subtraction.registration import register_and_match
from polaris_subtraction.samples import StarGrid
from polaris_subtraction.saturation import Column
from polaris_subtraction.sensitivity import add_searched_area
from polaris_subtraction.stars import get_points, get_positions
from polaris_subtraction.surfaces import Points, Shape

_LATTICE_SIDE = 5
"""Of `Detections.reference_lattice`."""


class Relation(NamedTuple):
    detections: Detections
    """With each field that the two images determine."""
    match: Match | None
    """None if the registration failed. `detections.warning` then has the cause."""


def locate_in_reference(match: Match, positions: Column) -> Column:
    """Convert (x, y) rows from the science image's grid to the stored reference's."""
    # Rounding below the measurement error keeps the exact positions of images that share a pixel grid.
    points = get_points(positions) - complex(*match.offset.round(2))
    return get_positions(match.resampling_transform(points) if match.resampling_transform else points)


def _get_points(detections: Detections) -> Points:
    return get_points(np.array([detections.x, detections.y], np.float32).T.astype(np.float64))


def relate_to_reference(detections: Detections, match: Match, shape: Shape, scale: float) -> Detections:
    """Add the positions in the stored reference, and the flux scale, which is `scale` times the match's."""
    points = _get_points(detections)
    # Resampling keeps the value of a pixel, so it divides the counts of a source by the area ratio.
    scale *= match.flux_scale / match.pixel_area
    flux_scales = scale * (match.flux_variation(points) if match.flux_variation else np.ones(len(points)))
    corners = np.array([0, shape[1], shape[1] + 1j * shape[0], 1j * shape[0]]) - (0.5 + 0.5j)
    positions = locate_in_reference(match, get_positions(np.append(corners, points)))
    lattice = None
    if match.resampling_transform:
        y, x = (np.linspace(0, length, _LATTICE_SIDE) - 0.5 for length in shape)
        lattice = locate_in_reference(match, get_positions((x + 1j * y[:, None]).ravel()))
    return replace(
        detections,
        reference_lattice=lattice,
        reference_x=positions[4:, 0],
        reference_y=positions[4:, 1],
        reference_corners=positions[:4],
        flux_scale=flux_scales,
        typical_flux_scale=scale,
    )


def _measure_pair(science: Image, reference: Image, match: Match, detections: Detections) -> Detections:
    difference, shape = subtract_images(science, reference, match), science.pixels.shape
    shapes = measure_constant_stars(difference, match)
    refinement = refine_difference(difference, StarGrid(difference, match), match.is_measured)
    subtract_residuals(difference, refinement)  # The sky levels differ, and would read as a cloud.
    detections = add_searched_area(detections, difference, match, shape)
    if not match.is_measured:
        return detections
    scale, error = measure_total_scale(shapes[0], shapes[1], refinement)
    points, estimate_errors = _get_points(detections), match.flux_variation_error
    errors = np.maximum(error, estimate_errors(points) if estimate_errors else np.zeros(len(points)))
    detections = replace(detections, flux_scale_error=errors, typical_flux_scale_error=error)
    return relate_to_reference(detections, match, shape, scale)


@np.errstate(divide="ignore", invalid="ignore")
def measure_relation(science: Image, reference: Image, detections: Detections) -> Relation:
    """Do for another pipeline's `detections` what `detect_changes` does for its own, in place."""
    try:
        registered, match = register_and_match(science, reference)
        return Relation(_measure_pair(science, registered, match, detections), match)
    except InvalidInputError as error:
        height, width = science.pixels.shape
        whole_image = [(-0.5, -0.5, width - 0.5, height - 0.5)]
        return Relation(replace(detections, warning=str(error), unsearched_boxes=whole_image), None)
