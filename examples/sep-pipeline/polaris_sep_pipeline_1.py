"""Example pipeline: extracts the sources of both images with sep and compares their aperture fluxes.

An aperture holds nearly all of a star's light whatever the seeing, so no kernel matching is needed. The cost
is noise: a change must be two to three times as bright as for a matched filter.
"""

import numpy as np
import sep
from numpy.typing import NDArray
from scipy.spatial import KDTree

from polaris_relay.pipeline.plugin import Detections, Image, Parameters
from polaris_relay.pipeline.registration import register_reference

_CALIBRATION_STAR_COUNT = 15


def _subtract_background(image: Image) -> float:
    """Subtract the sky from `image.pixels` in place, and return the noise of one pixel."""
    is_undefined = ~np.isfinite(image.pixels)
    background = sep.Background(image.pixels, mask=is_undefined)
    background.subfrom(image.pixels)
    image.pixels[is_undefined] = 0
    return max(float(background.globalrms), 1e-6 * float(image.pixels.max()), 1e-30)


def _extract_positions(image: Image, noise: float) -> NDArray[np.float64]:
    sources = sep.extract(image.pixels, 4.0, err=noise)
    return np.column_stack([sources["x"], sources["y"]])


def _estimate_flux_scale(science_flux: NDArray[np.float64], reference_flux: NDArray[np.float64]) -> float:
    """Return the median flux ratio of the brightest sources that both images show."""
    is_common = (science_flux < 5 * reference_flux) & (reference_flux < 5 * science_flux)
    science_flux, reference_flux = science_flux[is_common], reference_flux[is_common]
    brightest = np.argsort(-reference_flux)[:_CALIBRATION_STAR_COUNT]
    return float(np.median((science_flux / reference_flux)[brightest])) if len(brightest) >= 3 else 1.0


def detect_changes(science: Image, reference: Image, parameters: Parameters) -> Detections:
    threshold_sigma = float(parameters.get("threshold_sigma", 5.0))
    radius = float(parameters.get("aperture_radius", 5.0))
    min_relative_change = float(parameters.get("min_relative_change", 0.25))

    reference = register_reference(science, reference)
    science.pixels[np.isnan(reference.pixels)] = np.nan
    science_noise, reference_noise = _subtract_background(science), _subtract_background(reference)
    known = _extract_positions(reference, reference_noise)
    current = _extract_positions(science, science_noise)
    x, y = np.vstack([known, current[KDTree(known).query(current)[0] > radius]]).T

    science_flux, science_error, _ = sep.sum_circle(science.pixels, x, y, radius, err=science_noise)
    reference_flux, reference_error, _ = sep.sum_circle(reference.pixels, x, y, radius, err=reference_noise)
    scale = _estimate_flux_scale(science_flux, reference_flux)
    flux = science_flux - scale * reference_flux
    flux_error = np.hypot(science_error, scale * reference_error)
    is_change = np.abs(flux) > np.hypot(
        threshold_sigma * flux_error, min_relative_change * scale * reference_flux
    )
    limiting_flux = 5 * np.hypot(science_noise, scale * reference_noise) * np.sqrt(np.pi) * radius
    columns = (column[is_change] for column in (x, y, flux, flux_error))
    return Detections(*columns, limiting_flux=limiting_flux)
