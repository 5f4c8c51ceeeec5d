"""A seeded synthetic sky: reference images, and exposures with known changes.

A file is a function of the profile, the seed, the field, the exposure index, the detector and its number of
changes. Each exposure has its own sky level, flux scale, seeing and a pointing offset of up to one pixel
along each axis. Changes are new sources, and variable stars that brighten or fade. The truth list is
returned to the caller and never written to the files.
"""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import CardValue
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.testbed.sky.fits_writer import encode_rice_file
from polaris_relay.testbed.sky.rendering import Conditions, render_image

BAND = "r"
TRUTH_FIELDS = [("x", "f8"), ("y", "f8"), ("flux", "f8"), ("snr", "f8")]
"""Zero-based position and signed flux in the exposure; significance for an ideal matched filter."""

_PIXEL_SCALE_DEGREES = 0.2 / 3600
_DETECTORS_PER_ROW = 15
_NIGHT_START = datetime(2026, 3, 1)
_CADENCE = timedelta(seconds=35)
_GRID_PIXELS = 22
"""Changes lie in distinct cells of a grid of this pitch, so that each is a separate peak."""
_VARIABLE_STAR_SHARE = 0.5
"""Variable stars of a detector, as a share of its usual number of changes."""
_FADING_SHARE = 0.8
_NEW_SOURCE_SNR_RANGE = (7.0, 60.0)
_VARIABLE_STAR_SNR_RANGE = (20.0, 100.0)
_VARIABILITY_RANGE = (0.3, 0.8)
"""Change of a variable star, as a fraction of its flux."""
_STAR_SNR_RANGE = (15.0, 5000.0)
_CATALOG_STREAM, _REFERENCE_STREAM, _CONDITIONS_STREAM, _EXPOSURE_STREAM = range(4)

T = TypeVar("T")


@dataclass(frozen=True)
class SkyProfile:
    detector_count: int
    side_pixels: int
    alert_count: int
    """Default number of changes in an exposure."""
    star_count: int
    """Constant stars per detector."""
    frame_bytes: int
    """Size of the files of one exposure, to within 2%."""
    pixel_noise: float
    """Standard deviation of the sky in an exposure, chosen so that the files total `frame_bytes`."""


PROFILES = {
    "tiny": SkyProfile(6, 200, 60, star_count=15, frame_bytes=520_000, pixel_noise=5000.0),
    "standin": SkyProfile(189, 400, 10_000, star_count=50, frame_bytes=60_000_000, pixel_noise=5300.0),
    "full": SkyProfile(189, 4000, 10_000, star_count=2000, frame_bytes=6_000_000_000, pixel_noise=8500.0),
}


@dataclass(frozen=True)
class SyntheticExposure:
    paths: list[Path]
    truth: dict[str, NDArray[np.void]]
    """TRUTH_FIELDS records by detector name."""
    field: str
    band: str


def get_detector_name(detector: int) -> str:
    return f"D{detector:03d}"


def get_field_name(field_index: int) -> str:
    return f"field-{field_index}"


def _draw_log_uniform(
    rng: np.random.Generator, bounds: tuple[float, float], count: int
) -> NDArray[np.float64]:
    return np.exp(rng.uniform(math.log(bounds[0]), math.log(bounds[1]), count))


class SyntheticSky:
    def __init__(self, profile: SkyProfile, seed: int) -> None:
        self.profile = profile
        self._seed = seed
        noise = profile.pixel_noise
        self._reference_conditions = Conditions(100 * noise, noise / 2, 1.0, 1.4, (0.0, 0.0))
        self._grid_side = profile.side_pixels // _GRID_PIXELS
        self._flux_per_snr = 6 * noise
        """Flux of a source with a significance of 1 in typical seeing."""

    def write_reference(
        self,
        directory: Path,
        *,
        field_index: int = 0,
        detectors: Sequence[int] | None = None,
        thread_count: int = 1,
    ) -> list[Path]:
        """Write the reference of a field, one file for each of `detectors` (default: all)."""

        def write_detector(detector: int) -> Path:
            stars, _ = self._create_catalog(field_index, detector)
            rng = self._create_rng(_REFERENCE_STREAM, field_index, detector)
            pixels = render_image(self.profile.side_pixels, stars, self._reference_conditions, rng)
            cards = self._create_cards(field_index, detector, _NIGHT_START - timedelta(days=365), (0.0, 0.0))
            return _write_file(directory, detector, encode_rice_file(pixels, *cards))

        return list(self._map_detectors(write_detector, detectors, thread_count).values())

    def write_exposure(
        self,
        directory: Path,
        exposure_index: int,
        *,
        field_index: int = 0,
        alert_count: int | None = None,
        crowded_detector_count: int | None = None,
        detectors: Sequence[int] | None = None,
        thread_count: int = 1,
    ) -> SyntheticExposure:
        """Write an exposure with `alert_count` changes on the whole camera, or the part on `detectors`.

        With `crowded_detector_count`, the changes are on that many detectors, or on as many more as they
        need: a 400-pixel detector holds about 300.
        """
        rng = self._create_rng(_CONDITIONS_STREAM, exposure_index)
        conditions = Conditions(
            sky_level=self._reference_conditions.sky_level * rng.uniform(0.7, 1.5),
            pixel_noise=self.profile.pixel_noise,
            flux_scale=rng.uniform(0.8, 1.2),
            psf_sigma=rng.uniform(1.25, 1.9),
            offset=(rng.uniform(-1, 1), rng.uniform(-1, 1)),
        )
        change_counts = self._distribute_changes(alert_count, crowded_detector_count, rng)
        start_time = _NIGHT_START + exposure_index * _CADENCE

        def write_detector(detector: int) -> tuple[Path, NDArray[np.void]]:
            rng = self._create_rng(_EXPOSURE_STREAM, field_index, detector, exposure_index)
            stars, cells = self._create_catalog(field_index, detector)
            changes = self._draw_changes(stars, cells, change_counts[detector], conditions, rng)
            pixels = render_image(self.profile.side_pixels, np.vstack([stars, changes]), conditions, rng)
            cards = self._create_cards(field_index, detector, start_time, conditions.offset)
            path = _write_file(directory, detector, encode_rice_file(pixels, *cards))
            return path, self._create_truth(changes, conditions)

        results = self._map_detectors(write_detector, detectors, thread_count)
        truth = {name: records for name, (_, records) in results.items()}
        return SyntheticExposure(
            [path for path, _ in results.values()], truth, get_field_name(field_index), BAND
        )

    @property
    def _variable_star_count(self) -> int:
        return round(_VARIABLE_STAR_SHARE * self.profile.alert_count / self.profile.detector_count)

    def _create_rng(self, *keys: int) -> np.random.Generator:
        return np.random.default_rng([self._seed, *keys])

    def _map_detectors(
        self, function: Callable[[int], T], detectors: Sequence[int] | None, thread_count: int
    ) -> dict[str, T]:
        detectors = range(self.profile.detector_count) if detectors is None else detectors
        with ThreadPoolExecutor(thread_count) as executor:
            return dict(
                zip(map(get_detector_name, detectors), executor.map(function, detectors), strict=True)
            )

    def _distribute_changes(
        self, alert_count: int | None, crowded_detector_count: int | None, rng: np.random.Generator
    ) -> NDArray[np.int64]:
        """Return the number of changes of each detector."""
        detector_count = self.profile.detector_count
        alert_count = self.profile.alert_count if alert_count is None else alert_count
        capacity = self._grid_side**2 - self._variable_star_count
        if not 0 <= alert_count <= capacity * detector_count:
            raise InvalidInputError(f"invalid {alert_count=}: expected 0 to {capacity * detector_count}")
        used_count = min(
            max(crowded_detector_count or detector_count, -(-alert_count // capacity)), detector_count
        )
        counts = np.zeros(detector_count, np.int64)
        counts[rng.permutation(detector_count)[:used_count]] = (
            alert_count + np.arange(used_count)
        ) // used_count
        return counts

    def _draw_positions(self, cells: NDArray[np.int64], rng: np.random.Generator) -> NDArray[np.float64]:
        centers = (np.column_stack(np.divmod(cells, self._grid_side)) + 0.5) * _GRID_PIXELS
        return np.asarray(centers + rng.uniform(-2, 2, centers.shape))

    def _create_catalog(
        self, field_index: int, detector: int
    ) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
        """Return the stars as (x, y, flux) rows, variable stars first, and the grid cells that are free."""
        rng = self._create_rng(_CATALOG_STREAM, field_index, detector)
        variable_count, constant_count = self._variable_star_count, self.profile.star_count
        cells = rng.permutation(self._grid_side**2)
        variable_positions = self._draw_positions(cells[:variable_count], rng)
        variable_snr = _draw_log_uniform(rng, _VARIABLE_STAR_SNR_RANGE, variable_count)
        positions = rng.uniform(0, self.profile.side_pixels, (constant_count, 2))
        # The number of stars above a flux falls as its square root, roughly as in the Milky Way.
        snr = rng.uniform(_STAR_SNR_RANGE[1] ** -0.5, _STAR_SNR_RANGE[0] ** -0.5, constant_count) ** -2
        fluxes = np.concatenate([variable_snr, snr]) * self._flux_per_snr
        return np.column_stack([np.vstack([variable_positions, positions]), fluxes]), cells[variable_count:]

    def _get_flux_error(self, conditions: Conditions) -> float:
        """Return the error of a point-source flux in the difference, from the sky noise of both images."""
        reference = self._reference_conditions
        # The filter that gives the reference the width of the matched-filtered exposure.
        reference_sigma = math.sqrt(2 * conditions.psf_sigma**2 - reference.psf_sigma**2)
        reference_noise = (
            reference.pixel_noise * conditions.flux_scale * conditions.psf_sigma / reference_sigma
        )
        return (
            math.sqrt(4 * math.pi)
            * conditions.psf_sigma
            * math.hypot(conditions.pixel_noise, reference_noise)
        )

    def _draw_changes(
        self,
        stars: NDArray[np.float64],
        free_cells: NDArray[np.int64],
        count: int,
        conditions: Conditions,
        rng: np.random.Generator,
    ) -> NDArray[np.float64]:
        """Return (x, y, flux) rows in the coordinates and the flux scale of the reference."""
        varying_count = min(count // 2, self._variable_star_count)
        varying = stars[rng.permutation(self._variable_star_count)[:varying_count]]
        signs = np.where(rng.random(varying_count) < _FADING_SHARE, -1, 1)
        varying[:, 2] *= signs * rng.uniform(*_VARIABILITY_RANGE, varying_count)
        positions = self._draw_positions(rng.choice(free_cells, count - varying_count, replace=False), rng)
        snr = _draw_log_uniform(rng, _NEW_SOURCE_SNR_RANGE, len(positions))
        fluxes = snr * self._get_flux_error(conditions) / conditions.flux_scale
        return np.vstack([varying, np.column_stack([positions, fluxes])])

    def _create_truth(self, changes: NDArray[np.float64], conditions: Conditions) -> NDArray[np.void]:
        truth = np.zeros(len(changes), TRUTH_FIELDS)
        truth["x"], truth["y"], truth["flux"] = conditions.transform_sources(changes).T
        truth["snr"] = np.abs(truth["flux"]) / self._get_flux_error(conditions)
        return truth

    def _create_cards(
        self, field_index: int, detector: int, start_time: datetime, offset: tuple[float, float]
    ) -> tuple[dict[str, CardValue], dict[str, CardValue]]:
        """Return the cards of the primary header and of the image extension."""
        primary_cards: dict[str, CardValue] = {
            "DETECTOR": get_detector_name(detector),
            "FIELD": get_field_name(field_index),
            "FILTER": BAND,
            "IMAGETYP": "OBJECT",
            "DATE-OBS": start_time.isoformat(timespec="milliseconds"),
            "EXPTIME": 30.0,
        }
        row, column = divmod(detector, _DETECTORS_PER_ROW)
        # Every profile covers the field of view of the full camera.
        pixel_scale = _PIXEL_SCALE_DEGREES * PROFILES["full"].side_pixels / self.profile.side_pixels
        return primary_cards, {
            "EXTNAME": "SCI",
            "RADESYS": "ICRS",
            "CTYPE1": "RA---TAN",
            "CTYPE2": "DEC--TAN",
            "CRVAL1": (150.0 + 3.5 * field_index) % 360,
            "CRVAL2": -30.0,
            "CRPIX1": (_DETECTORS_PER_ROW / 2 - column) * self.profile.side_pixels + offset[0],
            "CRPIX2": (_DETECTORS_PER_ROW / 2 - 1 - row) * self.profile.side_pixels + offset[1],
            "CD1_1": -pixel_scale,
            "CD2_2": pixel_scale,
        }


def _write_file(directory: Path, detector: int, hdus: list[bytes]) -> Path:
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{get_detector_name(detector)}.fits.fz"
    with path.open("wb") as stream:
        stream.writelines(hdus)
    return path
