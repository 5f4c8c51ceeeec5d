"""Gives detections their sky positions and magnitudes, from the headers of both images of a pair."""

import math
from dataclasses import dataclass

import erfa
import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import CardError
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu
from polaris_relay.pipeline.fits.world_coordinates import Coordinates
from polaris_relay.pipeline.fits.zero_points import describe_assumed_zero_point, read_zero_point

Column = NDArray[np.float64]
FileImage = tuple[FitsFile, Hdu]

_MAX_ZERO_POINT_DISAGREEMENT = 0.1
_MAX_WCS_DISAGREEMENT_ARCSECONDS = 5.0
_AB_MAGNITUDE_OF_NANOJANSKY = 31.4
_MAGNITUDE_PER_RELATIVE_FLUX = 2.5 / math.log(10)


@dataclass(frozen=True)
class Calibration:
    """One row for each detection. A value that cannot be determined is NaN."""

    ra: Column
    dec: Column
    magnitude: Column
    """Of the absolute difference flux."""
    magnitude_error: Column
    zero_point: Column
    flux_njy: Column
    flux_error_njy: Column
    problems: tuple[str, ...]
    """Why values are NaN or doubtful. A pair without any zero point is no problem."""


def compute_separations_arcseconds(first: Coordinates, second: Coordinates) -> Column:
    return np.asarray(3600 * np.degrees(erfa.seps(*np.radians(first).T, *np.radians(second).T)))


def _describe_pointing_error(science: FileImage, positions: Coordinates, world: Coordinates) -> str | None:
    """Compare `world`, from the reference's WCS, with the science WCS at each of `positions`."""
    file, hdu = science
    try:
        declared = file.read_wcs(hdu).compute_icrs_positions(positions)
    except CardError:
        return None
    arcseconds = np.fmax.reduce(compute_separations_arcseconds(declared, world))
    if not arcseconds > _MAX_WCS_DISAGREEMENT_ARCSECONDS:
        return None
    return (
        f"the WCS of the science image and of the reference disagree by {arcseconds:.1f} arcseconds; "
        "ra and dec use the reference's"
    )


def _locate_sources(
    science: FileImage, reference: FileImage, positions: Coordinates, reference_positions: Coordinates | None
) -> tuple[Coordinates, str | None]:
    """Prefer the reference's WCS, which is solved with care, to the science image's, which is a pointing."""
    errors = {}
    for role, (file, hdu), pixels in (
        ("reference", reference, reference_positions),
        ("science", science, positions),
    ):
        if pixels is None:
            continue
        try:
            transform = file.read_wcs(hdu)
            world = transform.compute_icrs_positions(np.asarray(pixels, np.float64))
        except CardError as error:
            errors[role] = str(error)
            continue
        if np.isfinite(world).all():
            if transform.problem:
                return world, f"ra and dec may be inexact: in the {role} image, {transform.problem}"
            if role == "science":
                return world, None
            return world, _describe_pointing_error(science, positions, world)
        return world, f"some alerts have no ra and dec: they are outside the {role} image's CTYPE1 projection"
    reason = errors["science"]
    if errors.get("reference", reason) != reason:
        reason += f"; in the reference, {errors['reference']}"
    return np.full((len(positions), 2), np.nan), f"no ra and dec: {reason}"


def _combine_zero_points(
    declared: float,
    reference_value: float,
    measured: Column,
    typical: Column | None,
    is_declared_assumed: bool,
) -> tuple[Column | float, str | None]:
    """Choose between the science header's value and the one from the reference's header and the stars.

    `measured` is the latter at each detection, and `typical` for the image as a whole.
    """
    values = measured if typical is None else np.append(measured, typical)
    # A value that both headers share is nominal. It describes the image with less extinction.
    is_nominal = declared == reference_value and (values.max() if typical is None else typical) < declared
    # Under uneven cloud, the science image's card is an average, from which each position deviates.
    local = declared if typical is None or np.ptp(values) == 0 else declared + (measured - typical)
    if values.min() - _MAX_ZERO_POINT_DISAGREEMENT < declared < values.max() + _MAX_ZERO_POINT_DISAGREEMENT:
        return measured if is_nominal or np.ptp(values) > _MAX_ZERO_POINT_DISAGREEMENT else local, None
    is_measured_better = is_declared_assumed or is_nominal
    return measured if is_measured_better else local, (
        f"the zero point is {declared:.2f} by the science header, and {np.median(measured):.2f} by the "
        f"reference's header and the stars; magnitudes use the {'second' if is_measured_better else 'first'}"
    )


def _find_zero_points(
    science: FileImage,
    reference: FileImage,
    flux_scales: Column | None,
    typical_flux_scale: Column | None = None,
) -> tuple[Column | float, list[str | None]]:
    """Return the zero point of the science image at each detection, and the problems.

    It is an array only if it derives from `flux_scales`.
    """
    zero_points, assumptions, errors = {}, {}, []
    for role, (file, hdu) in [("science", science), ("reference", reference)][
        : 1 + (flux_scales is not None)
    ]:
        try:
            if (zero_point := read_zero_point(header := file.get_header(hdu), file.keywords)) is not None:
                zero_points[role] = zero_point
                if assumption := describe_assumed_zero_point(header, file.keywords):
                    assumptions[role] = f"in the {role} image, {assumption}"
        except CardError as error:
            errors.append(f"in the {role} image, {error}")
    # One value that is not assumed either confirms the other or replaces it.
    if len(assumptions) == len(zero_points):
        errors += assumptions.values()
        return math.nan, [f"no magnitude: {'; '.join(errors)}" if errors else None]
    if flux_scales is None or "reference" not in zero_points:
        return zero_points["science"], []
    measured = zero_points["reference"] + 2.5 * np.log10(flux_scales)
    if "science" not in zero_points:
        return measured, []
    typical = (
        None if typical_flux_scale is None else zero_points["reference"] + 2.5 * np.log10(typical_flux_scale)
    )
    values, disagreement = _combine_zero_points(
        zero_points["science"], zero_points["reference"], measured, typical, list(assumptions) == ["science"]
    )
    return values, [disagreement]


def _measure_zero_point_doubt(
    reference: FileImage, zero_points: Column | float, flux_scales: Column, errors: Column | float
) -> float:
    """Return the part of a small disagreement with the reference that the relative `errors` omit."""
    file, hdu = reference
    try:
        stated = read_zero_point(header := file.get_header(hdu), file.keywords)
    except CardError:
        return 0.0
    if stated is None or describe_assumed_zero_point(header, file.keywords):
        return 0.0
    difference = abs(float(np.median(stated + 2.5 * np.log10(flux_scales) - zero_points)))
    if not difference < _MAX_ZERO_POINT_DISAGREEMENT:
        return 0.0
    return math.sqrt(
        max((difference / _MAGNITUDE_PER_RELATIVE_FLUX) ** 2 - (2 * float(np.median(errors))) ** 2, 0)
    )


def find_typical_zero_point(science: FileImage, reference: FileImage, flux_scale: Column | None) -> float:
    """Return the zero point of the science image where its flux scale is `flux_scale`, or NaN."""
    return float(_find_zero_points(science, reference, flux_scale)[0])


def calibrate_sources(
    science: FileImage,
    reference: FileImage,
    positions: Coordinates,
    flux: Column,
    flux_error: Column,
    *,
    reference_positions: Coordinates | None = None,
    flux_scales: Column | None = None,
    flux_scale_errors: Column | None = None,
    typical_flux_scale: Column | None = None,
    typical_flux_scale_error: Column | None = None,
) -> Calibration:
    """Calibrate the detections at the science pixels `positions`.

    `reference_positions` are the same points in the reference's pixels, if sources confirm the registration.
    `flux_scales` are the science counts for one reference count at each point, if stars measured them.
    `flux_scale_errors` are relative. `typical_flux_scale` is that of the image as a whole.
    A stated zero point lacks `typical_flux_scale_error`, but not the local errors beyond it.
    """
    if len(positions) == 0:
        return Calibration(flux, flux, flux, flux, flux, flux, flux, ())
    world, position_problem = _locate_sources(science, reference, positions, reference_positions)
    zero_points, magnitude_problems = _find_zero_points(science, reference, flux_scales, typical_flux_scale)
    if flux_scale_errors is not None and isinstance(zero_points, np.ndarray):
        flux_error = np.hypot(flux_error, flux * flux_scale_errors)
    elif flux_scale_errors is not None and typical_flux_scale_error is not None:
        local_variances = np.maximum(flux_scale_errors**2 - typical_flux_scale_error**2, 0)
        flux_error = np.hypot(flux_error, flux * np.sqrt(local_variances))
    if flux_scales is not None:
        errors = 0.0 if flux_scale_errors is None else flux_scale_errors
        flux_error = np.hypot(
            flux_error, flux * _measure_zero_point_doubt(reference, zero_points, flux_scales, errors)
        )
    zero_points = np.broadcast_to(zero_points, len(positions))
    njy_per_count = 10 ** (0.4 * (_AB_MAGNITUDE_OF_NANOJANSKY - zero_points))
    absolute_flux = np.where(flux == 0, np.nan, np.abs(flux)).astype(np.float64)
    magnitude = zero_points - 2.5 * np.log10(absolute_flux)
    error = np.where(
        np.isfinite(magnitude), _MAGNITUDE_PER_RELATIVE_FLUX * flux_error / absolute_flux, np.nan
    )
    problems = tuple(filter(None, (position_problem, *magnitude_problems)))
    return Calibration(
        world[:, 0],
        world[:, 1],
        magnitude,
        error,
        zero_points,
        njy_per_count * flux,
        njy_per_count * flux_error,
        problems,
    )
