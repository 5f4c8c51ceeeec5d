"""Frames of Moffat stars with Poisson and read noise. Sources are (x, y, electrons) rows."""

import numpy as np

SIDE = 384
GAIN = 2.0
SKY_ELECTRONS = 400.0
_BETA = 3.5
_MARGIN = 100


def draw_stars(rng, count, min_flux, max_flux=1e6, slope=0.5):
    """Return sources whose cumulative counts are a power law with the exponent `-slope`."""
    fluxes = (min_flux**-slope - rng.random(count) * (min_flux**-slope - max_flux**-slope)) ** (-1 / slope)
    return [tuple(row) for row in np.column_stack([rng.uniform(0, SIDE, (count, 2)), fluxes])]


def render_sources(sources, fwhm=3.2, fwhm_gradient=0.0):
    """Return electrons. The FWHM at the left and right edges differs by the fraction `fwhm_gradient`."""
    pixels = np.zeros((SIDE + 2 * _MARGIN,) * 2)
    for x, y, flux in sources:
        width = fwhm * (1 + fwhm_gradient * (2 * x / SIDE - 1))
        alpha = width / (2 * np.sqrt(2 ** (1 / _BETA) - 1))
        radius = min(int(width * (8 if abs(flux) < 3e5 else 20)) + 2, 80)
        rows, columns = (np.arange(-radius, radius + 1) + round(center) for center in (y, x))
        squares = ((columns - x) ** 2 + (rows[:, None] - y) ** 2) / alpha**2
        profile = (_BETA - 1) / (np.pi * alpha**2) * (1 + squares) ** -_BETA
        pixels[np.ix_(rows + _MARGIN, columns + _MARGIN)] += flux * profile
    return pixels[_MARGIN:-_MARGIN, _MARGIN:-_MARGIN]


def add_noise(rng, electrons, depth=1):
    """Return the mean of `depth` exposures, in ADU."""
    counts = rng.poisson(np.maximum(electrons + SKY_ELECTRONS, 0) * depth) / depth
    return ((counts + rng.normal(0, 5 / np.sqrt(depth), counts.shape)) / GAIN).astype("f4")
