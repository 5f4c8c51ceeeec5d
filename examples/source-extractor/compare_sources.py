#!/usr/bin/env python3
"""Example external pipeline: compares the aperture fluxes that Source Extractor measures in two images.

Usage: compare_sources.py SCIENCE_IMAGE REFERENCE_IMAGE OUTPUT. The images have one pixel grid. The script
needs only Python's standard library and Debian's `source-extractor`, and works in the current directory.
"""

import csv
import math
import statistics
import struct
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

APERTURE_RADIUS = 5.0
THRESHOLD_SIGMA = 5.0
MIN_RELATIVE_CHANGE = 0.25
NEIGHBOR_SHARE = 0.5
"""A change of the seeing can move this share of the light of a neighbor at the aperture's edge."""
CALIBRATION_STAR_COUNT = 15
FITS_BLOCK_BYTES = 2880
UNRELIABLE_FLAGS = 4 | 16
"""Saturated, or with an incomplete aperture."""
OPTIONS = {
    "c": "/dev/null",
    "PARAMETERS_NAME": "columns.param",
    "FILTER_NAME": "/usr/share/source-extractor/default.conv",
    "CATALOG_TYPE": "ASCII",
    "CATALOG_NAME": "STDOUT",
    "DETECT_THRESH": 2.0,
    "PHOT_APERTURES": 2 * APERTURE_RADIUS,
    "SATUR_LEVEL": 1e20,  # Applies only to an image without SATURATE.
    "MASK_TYPE": "NONE",
    "VERBOSE_TYPE": "QUIET",
}


class Source(NamedTuple):
    x: float
    y: float
    flux: float
    flux_error: float
    flags: int


def measure_sources(detection_path: str, measurement_path: str) -> list[Source]:
    """Find the sources of one image, and measure them in another. Positions are zero-based."""
    options = [text for name, value in OPTIONS.items() for text in (f"-{name}", str(value))]
    command = ["source-extractor", f"{detection_path},{measurement_path}", *options]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        sys.exit(f"source-extractor exited with status {result.returncode}")
    rows = (map(float, line.split()) for line in result.stdout.splitlines())
    return [Source(x - 1, y - 1, flux, error, int(flags)) for x, y, flux, error, flags in rows]


def measure_pairs(detection_path: str, science_path: str, reference_path: str) -> list[tuple[Source, Source]]:
    science, reference = (measure_sources(detection_path, path) for path in (science_path, reference_path))
    return list(zip(science, reference, strict=True))


def is_reliable(pair: tuple[Source, Source]) -> bool:
    return not (pair[0].flags | pair[1].flags) & UNRELIABLE_FLAGS


def sum_neighbor_flux(source: Source, pairs: list[tuple[Source, Source]]) -> float:
    """Return the science flux of the other sources, weighted as their wings fall off toward `source`."""
    distances = ((math.dist(source[:2], new[:2]), new.flux) for new, _ in pairs)
    return sum(
        flux * (APERTURE_RADIUS / distance) ** 4 for distance, flux in distances if distance > APERTURE_RADIUS
    )


def has_undefined_pixel(image: bytes, source: Source) -> bool:
    """Source Extractor counts NaN as sky. `image` is a float32 FITS file with one header block."""
    width, radius = int(image[image.index(b"NAXIS1  =") + 10 :][:20]), math.ceil(APERTURE_RADIUS)
    for y in range(round(source.y) - radius, round(source.y) + radius + 1):
        offset = FITS_BLOCK_BYTES + 4 * (y * width + round(source.x) - radius)
        row = image[offset : offset + 4 * (2 * radius + 1)]
        if any(math.isnan(value) for (value,) in struct.iter_unpack(">f", row)):
            return True
    return False


def estimate_flux_scale(pairs: list[tuple[Source, Source]]) -> float:
    """Return the median flux ratio of the brightest sources that both images show."""
    common = [
        (old.flux, new.flux / old.flux) for new, old in pairs if 0 < old.flux / 5 < new.flux < 5 * old.flux
    ]
    ratios = [ratio for _, ratio in sorted(common)[-CALIBRATION_STAR_COUNT:]]
    return statistics.median(ratios) if len(ratios) >= 3 else 1.0


def main(science_path: str, reference_path: str, output_path: str) -> None:
    Path("columns.param").write_text("X_IMAGE\nY_IMAGE\nFLUX_APER\nFLUXERR_APER\nFLAGS\n")
    known, current = (
        measure_pairs(path, science_path, reference_path) for path in (reference_path, science_path)
    )
    scale = estimate_flux_scale(list(filter(is_reliable, known)))
    images = [Path(path).read_bytes() for path in (science_path, reference_path)]
    changes: list[tuple[float, float, float, float]] = []
    for new, old in filter(is_reliable, known + current):
        flux, flux_error = new.flux - scale * old.flux, math.hypot(new.flux_error, scale * old.flux_error)
        threshold = math.hypot(THRESHOLD_SIGMA * flux_error, MIN_RELATIVE_CHANGE * scale * old.flux)
        is_change = (
            abs(flux) > threshold > 0
            and abs(flux) > threshold + NEIGHBOR_SHARE * sum_neighbor_flux(new, current)
            and not any(has_undefined_pixel(data, new) for data in images)
        )
        if is_change and all(math.dist(new[:2], other[:2]) > APERTURE_RADIUS for other in changes):
            changes.append((new.x, new.y, flux, flux_error))
    with open(output_path, "w", newline="") as output:
        csv.writer(output).writerows([("x", "y", "flux", "flux_error"), *changes])


if __name__ == "__main__":
    main(*sys.argv[1:])
