"""Injects point sources and artifacts into a pair of frames, and scores `reliability` on them."""

from collections import defaultdict
from pathlib import Path

import numpy as np
from scipy import ndimage

from polaris_relay.model.alert_values import get_column
from tests.pipeline.frames import get_detections, process_files, write_pair

STAMP_RADIUS = 20
_Y, _X = np.mgrid[-STAMP_RADIUS : STAMP_RADIUS + 1, -STAMP_RADIUS : STAMP_RADIUS + 1]


def render_moffat(x, y, fwhm: float, beta: float) -> np.ndarray:
    """Evaluate a profile of unit flux at the offsets `x` and `y`."""
    alpha = fwhm / (2 * np.sqrt(2 ** (1 / beta) - 1))
    return (beta - 1) / (np.pi * alpha**2) * (1 + (x**2 + y**2) / alpha**2) ** -beta


def render_moffat_field(side: int, sources, fwhm: float, beta: float) -> np.ndarray:
    y, x = np.indices((side, side))
    return sum((flux * render_moffat(x - x0, y - y0, fwhm, beta) for x0, y0, flux in sources), 0.0 * x)


def _create_stamp(kind: str, rng: np.random.Generator, fwhm: float) -> np.ndarray:
    if kind == "point source":
        return render_moffat(
            _X - rng.uniform(-0.5, 0.5), _Y - rng.uniform(-0.5, 0.5), fwhm, rng.choice([3, 100])
        )
    stamp, point, angle = np.zeros(_X.shape), np.full(2, float(STAMP_RADIUS)), rng.uniform(0, 2 * np.pi)
    for _ in range(rng.integers(2, 12) if kind == "cosmic ray" else 1):
        stamp[tuple(np.rint(point).astype(int))] += rng.uniform(0.4, 1)
        angle += rng.normal(0, 0.25)
        point += np.cos(angle), np.sin(angle)
    # Charge diffusion spreads a cosmic ray a little.
    return ndimage.gaussian_filter(stamp, rng.uniform(0, 0.45)) if kind == "cosmic ray" else stamp


def _detect(directory: Path, frames) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    reply = process_files(*write_pair(directory, *frames))
    detections = get_detections(reply)
    return detections["x"] + 1j * detections["y"], detections["snr"], get_column(reply.result, "reliability")


def list_reliabilities(
    directory: Path, science, reference, fwhms, round_count: int
) -> dict[str, list[float]]:
    """Return the reliabilities of the alerts on each kind of injection.

    `fwhms` holds the seeing of the science image, and of the reference if it gets injections too.
    """
    rng, results = np.random.default_rng(0), defaultdict(list)
    known_points = _detect(directory, (science, reference))[0]
    noise = (
        1.48 * np.nanmedian(np.abs(np.diff(science[::5], 1) - np.diff(np.roll(science, 7, 0)[::5], 1))) / 2
    )
    height, width = science.shape
    grid_y, grid_x = np.indices(science.shape)
    for _ in range(round_count):
        frames, injections = np.array([science, reference], np.float32), []
        for row in range(30, height - 30, 48):
            for column in range(30, width - 30, 48):
                x, y = column + rng.integers(-8, 9), row + rng.integers(-8, 9)
                kind = str(rng.choice(["point source", "cosmic ray", "hot pixel"]))
                frame_index = int(rng.random() < 0.25 and len(fwhms) > 1)
                stamp = _create_stamp(kind, rng, fwhms[frame_index])
                filtered_peak = ndimage.gaussian_filter(stamp, fwhms[0] / 2.355).max() * 1.5 * fwhms[0]
                window = np.s_[
                    y - STAMP_RADIUS : y + STAMP_RADIUS + 1, x - STAMP_RADIUS : x + STAMP_RADIUS + 1
                ]
                frames[frame_index][window] += stamp * noise * 10 ** rng.uniform(1, 2.3) / filtered_peak
                injections.append((kind, complex(x, y)))
        points, snr, reliability = _detect(directory, frames)
        for kind, point in injections:
            if not (np.abs(known_points - point) < 12).any():
                is_point = kind == "point source"
                is_near = (np.abs(points - point) < (2 if is_point else 12)) & (snr > 10 * is_point)
                results[kind] += reliability[is_near].tolist()

        normal, center = np.exp(1j * rng.uniform(0, np.pi)), complex(width, height) * rng.uniform(0.3, 0.7)
        offsets = (grid_x + 1j * grid_y - center) / normal
        half_length = rng.choice([6 * fwhms[0], np.inf])
        trail = np.exp(-0.5 * (offsets.real * 2.355 / fwhms[0]) ** 2) * (np.abs(offsets.imag) < half_length)
        amplitude = noise * 10 ** rng.uniform(0.8, 1.8) / fwhms[0]
        points, _, reliability = _detect(directory, (science + amplitude * trail, reference))
        is_new = np.abs(points[:, None] - known_points).min(axis=1, initial=np.inf) > 3
        results["trail"] += reliability[
            is_new & (np.abs(((points - center) / normal).real) < fwhms[0])
        ].tolist()
    return results


def assert_reliability_separates(directory: Path, science, reference, fwhms, round_count: int) -> None:
    results = list_reliabilities(directory, science, reference, fwhms, round_count)
    assert min(len(results[kind]) for kind in ("point source", "cosmic ray", "hot pixel")) >= 40
    assert len(results["trail"]) >= 5
    kept_shares = {kind: np.mean(np.array(values) > 0.5) for kind, values in results.items()}
    assert kept_shares.pop("point source") >= 0.95
    assert max(kept_shares.values()) <= 0.1, kept_shares
