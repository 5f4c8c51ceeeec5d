"""Runs a pipeline on each extension of a file pair and packs its detections in a canonical order."""

import logging
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.keywords import find_band, find_instrument
from polaris_relay.fits.time_cards import ExposureTime
from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.model.batch import (
    DETECTION_FIELDS,
    Column,
    DetectorResult,
    DetectorStatus,
    Footprint,
    Problem,
)
from polaris_relay.model.detector_maps import encode_mask
from polaris_relay.model.errors import ConfigError, InvalidInputError, RetryableError
from polaris_relay.pipeline.builtin import register_reference
from polaris_relay.pipeline.columns import Columns, ValidDetections, check_positions, validate_detections
from polaris_relay.pipeline.extensions import find_copied_wcs
from polaris_relay.pipeline.extra_columns import Declaration, list_row_fields, pack_extras
from polaris_relay.pipeline.fits.astrometry import compute_sky_positions
from polaris_relay.pipeline.fits.calibration import calibrate_sources, find_typical_zero_point
from polaris_relay.pipeline.fits.exposure_time import read_exposure_time
from polaris_relay.pipeline.fits.footprints import SkyMapping, create_stated_footprint
from polaris_relay.pipeline.inputs import FilePair, NoReferenceExtensionError
from polaris_relay.pipeline.masks import MaskDoubts
from polaris_relay.pipeline.morphology import Mask
from polaris_relay.pipeline.private_copies import PrivateCopyError
from polaris_relay.pipeline.relation import complete_detections
from polaris_relay.plugin.interface import Parameters, Pipeline

MAX_ALERTS_PER_DETECTOR = 50_000
_MAX_EXTENSION_ATTEMPTS = 3
MAX_REASON_LENGTH = 600
_MAX_TIME_DIFFERENCE_DAYS = 1 / 86_400
_COLUMN_TYPES = {
    **dict.fromkeys(("magnitude", "magnitudeErr", "reliability"), "<f4"),
    "flags": "<u2",
    **dict.fromkeys(
        ("calibratedFlux", "calibratedFluxErr", "referenceDistance", "referenceMagnitude"), "<f4"
    ),
}
_ROW_FIELDS = [*DETECTION_FIELDS, *_COLUMN_TYPES.items(), ("extension_index", "<i4")]
_ROW_TYPE, _DETECTION_TYPE = np.dtype(_ROW_FIELDS), np.dtype(DETECTION_FIELDS)

Rows = NDArray[np.void]


class _ExtensionResult(NamedTuple):
    rows: Rows
    warnings: tuple[str, ...]
    footprint: Footprint


logger = logging.getLogger(__name__)


def _get_declaration(pipeline: Pipeline) -> Declaration:
    return getattr(pipeline, "extra_fields", {})


def _create_rows(pipeline: Pipeline, row_count: int) -> Rows:
    extra_fields = list_row_fields(_get_declaration(pipeline))
    return np.zeros(row_count, [*_ROW_FIELDS, *extra_fields] if extra_fields else _ROW_TYPE)


def _calibrate_detections(
    files: FilePair, index: int, detections: ValidDetections, rows: Rows
) -> tuple[tuple[str, ...], Footprint]:
    """Set the calibrated values of `rows`. Return the reasons for values that are NaN, and the footprint."""
    images, (columns, image_values, unsearched_mask) = files.get_file_images(index), detections
    positions = np.column_stack([rows["x"], rows["y"]]).astype(np.float64)
    calibration = calibrate_sources(
        *images,
        positions,
        columns["flux"],
        columns["flux_error"],
        reference_positions=np.column_stack([columns["reference_x"], columns["reference_y"]])
        if "reference_x" in columns
        else None,
        flux_scales=columns.get("flux_scale"),
        flux_scale_errors=columns.get("flux_scale_error"),
        typical_flux_scale=image_values.get("typical_flux_scale"),
        typical_flux_scale_error=image_values.get("typical_flux_scale_error"),
    )
    rows["ra"], rows["dec"] = calibration.ra, calibration.dec
    rows["magnitude"], rows["magnitudeErr"] = calibration.magnitude, calibration.magnitude_error
    rows["calibratedFlux"], rows["calibratedFluxErr"] = calibration.flux_njy, calibration.flux_error_njy
    reference_flux = columns.get("reference_flux", np.nan)
    rows["referenceMagnitude"] = calibration.zero_point - 2.5 * np.log10(
        np.where(reference_flux > 0, reference_flux, np.nan)
    )
    mapping = SkyMapping(*images, *map(image_values.get, ("reference_corners", "reference_lattice")))
    rows["referenceDistance"] = (
        mapping.convert_to_arcseconds(positions, columns["reference_distance"])
        if len(rows) and "reference_distance" in columns
        else np.nan
    )
    if len(rows) and "typical_flux_scale" not in image_values:
        zero_point = float(np.median(calibration.zero_point))
    else:
        zero_point = find_typical_zero_point(*images, image_values.get("typical_flux_scale"))
    depth = (zero_point, float(image_values.get("limiting_flux", np.nan)))
    name = files.extension_names[index] if files.is_mosaic else None
    outline = mapping.find_outline()
    # The sides of a quadrilateral are great circles, so a margin keeps a curved box inside it.
    boxes = image_values["unsearched_boxes"] + outline.curvature_pixels * np.array([-1, -1, 1, 1])
    areas = tuple(filter(None, map(mapping.find_corners, boxes)))
    known_zero_point, limiting_flux = (None if np.isnan(value) else value for value in depth)
    host_fraction = image_values.get("limiting_host_fraction")
    return calibration.problems, Footprint(
        name,
        outline.corners,
        known_zero_point,
        limiting_flux,
        areas,
        None if host_fraction is None else float(host_fraction),
        mapping.normalize_box(image_values["searched_box"]) if "searched_box" in image_values else None,
        outline.sky_lattice,
        None if unsearched_mask is None else encode_mask(unsearched_mask),
    )


def _flag_lossy_alerts(columns: Columns, doubts: list[MaskDoubts], has_one_shape: bool) -> Mask:
    science, reference = (doubt.lossy_regions for doubt in doubts)
    x, y, is_negative = columns["x"], columns["y"], columns["flux"] < 0
    is_lossy = science.flag_positions(x, y, is_negative)
    if is_negative.any():
        is_lossy[is_negative] |= science.flag_vanished_stars(x[is_negative], y[is_negative])
    if "reference_x" not in columns and not has_one_shape:  # The alerts may be anywhere in the reference.
        return is_lossy | bool(reference)
    reference_position = columns.get("reference_x", x), columns.get("reference_y", y)
    return is_lossy | reference.flag_positions(*reference_position, ~is_negative)


def _process_extension(
    files: FilePair, index: int, pipeline: Pipeline, parameters: Parameters
) -> _ExtensionResult:
    doubts: list[MaskDoubts] = []
    science, reference = files.read_images(index, doubts)
    has_one_shape = science.pixels.shape == reference.pixels.shape
    needs_registration = not (has_one_shape or hasattr(pipeline, "accepts_any_reference_shape"))
    try:
        reference = register_reference(science, reference) if needs_registration else reference
        detections = pipeline(science, reference, parameters)
    except PrivateCopyError:
        raise
    except (RetryableError, ConfigError) as error:
        # As a fault of the relay, it would be retried without a limit and delay the whole batch.
        raise RuntimeError(error) from error
    valid = validate_detections(detections, _get_declaration(pipeline))
    check_positions(valid.columns, science.pixels.shape)
    del science, reference  # The pipeline may have overwritten them.
    relation_warning = None
    if not hasattr(pipeline, "measures_relation"):
        is_registered = needs_registration or getattr(pipeline, "registers_reference", False)
        doubts = []  # The test around each alert reads their pixels.
        valid, relation_warning = complete_detections(
            valid, *files.read_images(index, doubts), had_registered_reference=is_registered
        )
    columns = valid.columns
    rows = _create_rows(pipeline, len(columns["x"]))
    for field, name in (
        ("x", "x"),
        ("y", "y"),
        ("psfFlux", "flux"),
        ("psfFluxErr", "flux_error"),
        ("snr", "snr"),
        *((name, name) for name, _ in list_row_fields(_get_declaration(pipeline))),
    ):
        rows[field] = columns[name]
    rows["reliability"], rows["extension_index"] = columns.get("reliability", np.nan), index
    rows["flags"] = columns.get("flags", 0)
    is_lossy = _flag_lossy_alerts(columns, doubts, has_one_shape)
    rows["flags"][is_lossy] |= AlertFlag.LOSSY_PIXELS.value
    warning = detections.warning and str(detections.warning)[:MAX_REASON_LENGTH]
    problems, footprint = _calibrate_detections(files, index, valid, rows)
    warnings = (
        *getattr(pipeline, "warnings", ()),
        *(doubt.warning for doubt in doubts),
        warning,
        relation_warning,
        *problems,
    )
    return _ExtensionResult(rows, tuple(filter(None, warnings)), footprint)


def _isolate_exceptions(process: Callable[[], _ExtensionResult]) -> _ExtensionResult:
    """Retry one extension of a mosaic. The pool's retries would end in a failure of the whole file."""
    for attempt in range(1, _MAX_EXTENSION_ATTEMPTS + 1):
        try:
            return process()
        except (InvalidInputError, RetryableError, MemoryError):
            raise
        except Exception as error:
            reason = f"attempt {attempt} of {_MAX_EXTENSION_ATTEMPTS} failed: {type(error).__name__}: {error}"
            logger.exception("pipeline %s", reason)
    raise InvalidInputError(reason)


def _process_extensions(
    files: FilePair,
    pipeline: Pipeline,
    parameters: Parameters,
    failed_extensions: Mapping[int, str],
    report_extension: Callable[[int], None] | None,
) -> tuple[Rows, int, list[Problem], list[Footprint]]:
    """Return the most significant rows, the count of all, problems and footprints. Raises if all fail."""
    rows, total_count = _create_rows(pipeline, 0), 0
    problems: list[Problem] = []
    footprints: list[Footprint] = []
    for index, name in enumerate(files.extension_names):
        if index in failed_extensions:
            problems.append(Problem(DetectorStatus.FAILED, failed_extensions[index], name))
            footprints.append(files.find_stated_footprint(index))
            continue
        if report_extension and files.extension_count > 1:
            report_extension(index)
        process = partial(_process_extension, files, index, pipeline, parameters)
        try:
            added, reasons, footprint = (
                _isolate_exceptions(process) if files.extension_count > 1 else process()
            )
        except InvalidInputError as error:
            if files.extension_count == 1:
                raise
            is_unpaired = isinstance(error, NoReferenceExtensionError)
            status = DetectorStatus.NO_REFERENCE if is_unpaired else DetectorStatus.FAILED
            problems.append(Problem(status, str(error)[:MAX_REASON_LENGTH], name))
            footprints.append(files.find_stated_footprint(index))
            continue
        problems += [Problem(DetectorStatus.OK, text, name if files.is_mosaic else None) for text in reasons]
        footprints.append(footprint)
        total_count += len(added)
        rows = np.concatenate([rows, added]) if len(rows) else added
        if len(rows) > MAX_ALERTS_PER_DETECTOR:
            rows = rows[np.sort(np.argsort(-rows["snr"], kind="stable")[:MAX_ALERTS_PER_DETECTOR])]
    if sum(problem.status is not DetectorStatus.OK for problem in problems) == files.extension_count:
        raise InvalidInputError(
            f"all {files.extension_count} extensions failed; {problems[0].extension}: {problems[0].reason}"
        )
    reason = f"{files.task.science.name} lacks this extension of reference {files.task.reference.name}"
    for name, hdu in files.find_absent_extensions().items():
        problems.append(Problem(DetectorStatus.MISSING, reason, name))
        footprints.append(create_stated_footprint(name, (files.reference, hdu)))
    if names := files.list_overlapping_extensions():
        reason = (
            f"no sensitivity where extension {', '.join(names):.200} of the reference covers the image: "
            "one image pairs with one extension, so merge the reference's extensions"
        )
        problems.append(Problem(DetectorStatus.OK, reason))
    return rows, total_count, problems, footprints


def _read_file_time(files: FilePair, rows: Rows) -> tuple[ExposureTime, list[Column], list[Problem]]:
    """Return the first extension's time, a column of times if others differ, and the problems."""
    file, readout_time = files.science, files.task.exposure.readout_time
    times = [
        read_exposure_time(file.get_header(hdu), readout_time, file.keywords) for hdu in file.science_hdus
    ]
    first = times[0]
    times = [time if time.is_from_header else first for time in times]
    problems = [Problem(DetectorStatus.OK, first.problem)] if first.problem else []
    for name, time in zip(files.extension_names, times, strict=True):
        if time.problem and time.problem != first.problem:
            problems.append(Problem(DetectorStatus.OK, time.problem, name))
        if abs(time.midpoint_mjd_tai - first.midpoint_mjd_tai) > _MAX_TIME_DIFFERENCE_DAYS:
            reason = f"this extension's alerts have their own midpointMjdTai, {time.midpoint_mjd_tai:.6f}"
            problems.append(Problem(DetectorStatus.OK, reason, name))
    values = np.array([time.midpoint_mjd_tai for time in times], "<f8")[rows["extension_index"]]
    is_uniform = (values == first.midpoint_mjd_tai).all()
    return first, [] if is_uniform else [Column("midpointMjdTai", "<f8", values.tobytes())], problems


def _read_file_band(files: FilePair) -> tuple[str | None, list[Problem]]:
    """Return the image's band, else the file's, and name a file whose own header gives another."""
    file, image_band = files.science, files.task.exposure.band
    file_band = find_band(file.get_header(file.science_hdus[0]), file.keywords).value
    if not (image_band and file_band) or image_band == file_band:
        return image_band or file_band, []
    reason = f"the header's band is {file_band!r}; the alerts have the image's band, {image_band!r}"
    return image_band, [Problem(DetectorStatus.OK, reason)]


def _check_instruments(files: FilePair) -> list[Problem]:
    """Name a reference whose header has another instrument than the image and its header."""
    science, reference = (
        find_instrument(file.get_header(file.science_hdus[0])).value
        for file in (files.science, files.reference)
    )
    if science is None or reference in (None, science, files.task.exposure.instrument):
        return []
    reason = (
        f"the reference's INSTRUME is {reference!r} and the image's is {science!r}, "
        "so a difference between the instruments may be reported as a change"
    )
    return [Problem(DetectorStatus.OK, reason)]


def _list_skipped_hdus(files: FilePair) -> list[Problem]:
    if not (reasons := files.science.skip_reasons):
        return []
    text = "; ".join(f"HDU {index} {reason}" for index, reason in reasons.items())
    return [Problem(DetectorStatus.OK, f"not searched: HDU {list(reasons)}. {text}"[:MAX_REASON_LENGTH])]


def _list_copied_wcs(files: FilePair, rows: Rows) -> list[Problem]:
    """Name each extension whose alerts have positions from a WCS that another CCD has too."""
    problems = []
    find_copies = cache(find_copied_wcs)
    for index in np.unique(rows["extension_index"][np.isfinite(rows["ra"])]).tolist():
        science, reference = files.get_file_images(index)
        has_reference_wcs = np.isfinite(compute_sky_positions(*reference, np.zeros((1, 2)))).all()
        file, hdu = reference if has_reference_wcs else science
        if (other_index := find_copies(file).get(hdu.index)) is not None:
            reason = (
                f"ra and dec may be wrong: HDUs {hdu.index} and {other_index} of the "
                f"{'reference' if has_reference_wcs else 'science'} file have one WCS and other sources"
            )
            problems.append(Problem(DetectorStatus.OK, reason, files.extension_names[index]))
    return problems


def _count_by_number(files: FilePair, rows: Rows) -> tuple[tuple[int, ...], tuple[str, ...]]:
    """Return `extension_counts` and `extension_names`, which follow the file's `numbered_hdus`."""
    numbers = [files.science.numbers[hdu.index] for hdu in files.science.science_hdus]
    if numbers == [0] and not files.is_mosaic:
        return (), ()
    counts = np.bincount(np.array(numbers)[rows["extension_index"]], minlength=numbers[-1] + 1).tolist()
    names = dict(zip(numbers, files.extension_names, strict=True)) if files.is_mosaic else {}
    return tuple(counts), tuple(names.get(number, "") for number in range(len(counts) if names else 0))


def run_pipeline(
    files: FilePair,
    pipeline: Pipeline,
    parameters: Parameters,
    failed_extensions: Mapping[int, str] = {},
    report_extension: Callable[[int], None] | None = None,
) -> DetectorResult:
    """`failed_extensions` are skipped with their reasons. `report_extension` precedes each of a mosaic."""
    rows, total_count, problems, footprints = _process_extensions(
        files, pipeline, parameters, failed_extensions, report_extension
    )
    is_truncated = total_count > len(rows)
    counts, names = _count_by_number(files, rows)
    band, band_problems = _read_file_band(files)
    time, time_columns, time_problems = _read_file_time(files, rows)
    problems += time_problems + band_problems + _check_instruments(files) + _list_skipped_hdus(files)
    problems += _list_copied_wcs(files, rows) if files.is_mosaic else []
    extra_columns, extra_problems = pack_extras(_get_declaration(pipeline), rows)
    columns = [
        Column(name, dtype, rows[name].tobytes())
        for name, dtype in _COLUMN_TYPES.items()
        if len(rows) and np.count_nonzero(np.isnan(rows[name])) < len(rows)
    ]
    return DetectorResult(
        detector=files.task.detector,
        status=DetectorStatus.TRUNCATED if is_truncated else DetectorStatus.OK,
        reason=f"kept the {len(rows)} most significant of {total_count} detections" if is_truncated else None,
        midpoint_mjd_tai=time.midpoint_mjd_tai,
        band=band,
        detections=np.ndarray(len(rows), _DETECTION_TYPE, rows, strides=rows.strides).tobytes(),
        extension_counts=counts,
        extension_names=names,
        columns=(*columns, *time_columns, *extra_columns),
        problems=(*problems, *extra_problems),
        time_source=time.source,
        footprints=tuple(footprints),
    )
