"""Seeded pairs of small frames with known changes, for measuring the rates of an image subtraction.

Both images have Poisson noise, and their own seeing, sky level and gain. Two thirds of the pairs have Moffat
stars. Half state their gain, half have their sky level subtracted, and half have a deeper reference.
"""

import math
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from scipy import ndimage

from polaris_relay.plugin.interface import Header, Image

KINDS = ("sparse", "crowded", "faint-stars", "galaxies", "nebula", "varying-seeing", "low-counts", "rotated")
SIDE = 256
CENTER = complex(SIDE - 1, SIDE - 1) / 2
MIN_SEPARATION_PIXELS = 16
MARGIN_PIXELS = 4
GALAXY_COMPONENTS = ((0.15, 0.2), (0.5, 0.8), (0.35, 2.2))
"""Flux share and relative variance of three Gaussians that resemble an exponential disk."""


@dataclass(frozen=True)
class Exposure:
    sigma: float
    """Of a Gaussian with the stars' full width at half maximum, at the center."""
    beta: float | None
    """The Moffat exponent, or None for Gaussian stars."""
    sky: float
    throughput: float
    """Electrons for one unit of flux."""
    gain: float
    tilt: complex = 0
    """Relative change of `sigma` from the center to the edge."""
    rotation: complex = 1
    offset: complex = 0

    def project_points(self, points):
        return (points - CENTER) * self.rotation + CENTER + self.offset

    def list_components(self):
        """Return the flux share and the variance of each Gaussian of the profile."""
        if self.beta is None:
            return np.ones(1), np.full(1, self.sigma**2)
        # A Moffat profile is a mixture of Gaussians whose inverse variances have a gamma distribution.
        nodes = np.geomspace(0.01, 12, 9)
        shares = nodes ** (self.beta - 1) * np.exp(-nodes)
        return shares / shares.sum(), self.sigma**2 * math.log(2) / (2 ** (1 / self.beta) - 1) / nodes

    def render_sources(self, points, fluxes, intrinsic_variances=(0, 0)):
        shares, variances = self.list_components()
        widths = 1 + ((points - CENTER) * np.conj(self.tilt)).real / CENTER.real
        points, pixels = self.project_points(points), np.zeros((SIDE, SIDE), np.float32)
        for share, variance in zip(shares, variances, strict=True):
            profiles = []
            for centers, intrinsic in zip((points.real, points.imag), intrinsic_variances, strict=True):
                total = (variance * widths**2 + intrinsic).astype("f4")[:, None]
                exponents = (np.arange(SIDE, dtype="f4") - centers.astype("f4")[:, None]) ** 2 / (-2 * total)
                profiles.append(np.exp(np.maximum(exponents, -30)) / np.sqrt(2 * math.pi * total))
            pixels += (profiles[1].T * (share * fluxes).astype("f4")) @ profiles[0]
        return pixels

    def render_nebula(self, nebula):
        y, x = np.fft.fftfreq(SIDE)[:, None], np.fft.rfftfreq(SIDE)
        spectrum = np.exp(-2j * math.pi * (x * self.offset.real + y * self.offset.imag)) * sum(
            share * np.exp(-2 * math.pi**2 * variance * (x * x + y * y))
            for share, variance in zip(*self.list_components(), strict=True)
        )
        return np.maximum(np.fft.irfft2(np.fft.rfft2(nebula) * spectrum), 0)


def draw_log_uniform(rng, low, high, count=None):
    return np.exp(rng.uniform(math.log(low), math.log(high), count))


def draw_points(rng, count, low=0, high=SIDE - 1):
    return rng.uniform(low, high, count) + 1j * rng.uniform(low, high, count)


def draw_exposures(kind, rng):
    has_wings, gain, depth = rng.random() < 2 / 3, draw_log_uniform(rng, 0.5, 4), rng.choice([1, 4])
    sigmas = rng.uniform(0.7, 1.5, 2) if kind == "faint-stars" else rng.uniform(1.2, 2.0, 2)
    sky = draw_log_uniform(rng, *{"low-counts": (0.005, 2), "faint-stars": (70, 140)}.get(kind, (100, 1000)))
    betas = rng.uniform(2.5, 5) * rng.uniform(1, 1.3, 2) if has_wings else (None, None)
    science = Exposure(sigmas[0], betas[0], sky * rng.uniform(0.7, 2), rng.uniform(0.7, 1.3), gain)
    offset = complex(*rng.uniform(-1.5, 1.5, 2))
    reference = Exposure(sigmas[1], betas[1], sky * depth, depth, gain * depth, offset=offset)
    if kind == "rotated":
        reference = replace(reference, rotation=np.exp(2j * math.pi * rng.random()))
    if kind == "varying-seeing":
        tilt = rng.uniform(0.1, 0.25) * np.exp(2j * math.pi * rng.random())
        factors = [(1, 1), (1, 0), (0, 1)][rng.integers(3)]
        return replace(science, tilt=tilt * factors[0]), replace(reference, tilt=tilt * factors[1])
    return science, reference


def draw_stars(kind, rng, sigma):
    count = {
        "sparse": rng.integers(3, 16),
        "crowded": rng.integers(300, 1001),
        "faint-stars": rng.integers(10, 31),
        "galaxies": rng.integers(0, 11),
        "nebula": rng.integers(0, 31),
        "rotated": rng.choice([3, 5, 8, 15, 30, 70]),
    }.get(kind, rng.integers(8, 51))
    points, fluxes = draw_points(rng, count), draw_log_uniform(rng, 2e3, 5e5, count)
    if kind == "crowded":
        points[40:] = CENTER + rng.uniform(25, 100) * (rng.normal(size=(count - 40, 2)) @ [1, 1j])
        fluxes[40:] = draw_log_uniform(rng, 3e3, 1e5, count - 40)
    if kind == "faint-stars":
        fluxes = 1400 * sigma**1.5 * draw_log_uniform(rng, 1 / 8, 1, count)
    return points, fluxes * (0.02 if kind == "low-counts" else 1)


class Field:
    """A constant sky and the conditions of its two images. Fluxes are in electrons of an exposure."""

    def __init__(self, kind, seed):
        rng = self._rng = np.random.default_rng([KINDS.index(kind), seed])
        self._exposures = science, _ = draw_exposures(kind, rng)
        self._has_wcs, self.has_gain, self._is_sky_subtracted = kind == "rotated", seed % 2, seed // 2 % 2
        self._stars, self._star_fluxes = draw_stars(kind, rng, science.sigma)
        self._skies = [item.render_sources(self._stars, self._star_fluxes) for item in self._exposures]
        self._hosts = self._stars
        if kind == "galaxies":
            self._hosts = draw_points(rng, count := rng.integers(10, 31))
            fluxes = draw_log_uniform(rng, 5e3, 3e5, count)
            variances = draw_log_uniform(rng, 1, 25, count) * rng.uniform(0.5, 1.5, (2, count))
            for sky, exposure in zip(self._skies, self._exposures, strict=True):
                for share, ratio in GALAXY_COMPONENTS:
                    sky += exposure.render_sources(self._hosts, share * fluxes, ratio * variances)
        if kind == "nebula":
            field = ndimage.gaussian_filter(rng.normal(size=(SIDE, SIDE)), rng.uniform(4, 12), mode="wrap")
            nebula = draw_log_uniform(rng, 1500, 15_000) * np.maximum(field / field.std(), 0)
            for sky, exposure in zip(self._skies, self._exposures, strict=True):
                sky += exposure.render_nebula(nebula)
        self.counts_per_flux = science.throughput / science.gain
        self.flux_scale = science.throughput
        variance = sum(item.sky / item.throughput**2 for item in self._exposures)
        self.sky_error = max(math.sqrt(4 * math.pi * variance) * science.sigma, 3)
        """The error of a faint Gaussian source on blank sky, and at least that of 9 electrons."""

    def _select_points(self, candidates, count, occupied):
        """Return indexes of up to `count` candidates in both images, and add their points to `occupied`."""
        indexes = []
        for index in self._rng.permutation(len(candidates)):
            point = candidates[index]
            offsets = np.array([item.project_points(point) for item in self._exposures]) - CENTER
            is_inside = np.abs([offsets.real, offsets.imag]).max() < CENTER.real - MARGIN_PIXELS
            is_free = all(abs(point - other) > MIN_SEPARATION_PIXELS for other in occupied)
            if len(indexes) < count and is_inside and is_free:
                indexes.append(index)
                occupied.append(point)
        return indexes

    def draw_changes(self):
        """Return the point, the flux and the placement of each change.

        Up to two stars vary by 10 to 100%, one new source is within 3 pixels of a star or galaxy, and
        three new sources and one that vanishes are anywhere.
        """
        rng, points = self._rng, []
        variables = self._select_points(self._stars, min(len(self._stars) // 5, 2), points)
        fractions = draw_log_uniform(rng, 0.1, 1, len(variables)) * rng.choice([-1, 1], len(variables))
        hosts = self._hosts + draw_points(rng, len(self._hosts), -2, 2)
        host_count = len(self._select_points(hosts, int(len(hosts) >= 5), points))
        free_count = len(self._select_points(draw_points(rng, 30), 4, points))
        fluxes = self.sky_error * draw_log_uniform(rng, 5, 1000, host_count + free_count)
        fluxes[-1] *= -1
        placements = ["variable"] * len(variables) + ["on-host"] * host_count + ["anywhere"] * free_count
        return np.array(points), np.append(fractions * self._star_fluxes[variables], fluxes), placements

    def draw_new_sources(self, flux):
        points = []
        self._select_points(draw_points(self._rng, 30), 4, points)
        return np.array(points), np.full(len(points), flux), ["anywhere"] * len(points)

    def observe_changes(self, points, fluxes, placements):
        """Return the science image and the reference."""
        is_in_reference = (fluxes < 0) & (np.array(placements) != "variable")
        images = []
        for exposure, sky, added in zip(
            self._exposures, self._skies, (fluxes * ~is_in_reference, -fluxes * is_in_reference), strict=True
        ):
            signal = exposure.throughput * np.maximum(sky + exposure.render_sources(points, added), 0)
            electrons = self._rng.poisson(exposure.sky + signal) - exposure.sky * self._is_sky_subtracted
            image = Image((electrons / exposure.gain).astype("f4"), math.inf, Header({}), Path(), 0)
            if self._has_wcs:
                image = replace(image, compute_sky_positions=create_wcs(exposure))
            images.append(replace(image, gain=exposure.gain) if self.has_gain else image)
        return images


def create_wcs(exposure):
    def compute_sky_positions(positions):
        points = (positions @ [1, 1j] - CENTER - exposure.offset) / exposure.rotation * 2e-4
        return np.column_stack([150 + points.real, points.imag])

    return compute_sky_positions
