import numpy as np
import pytest
from scipy import ndimage

from polaris_subtraction.gaussian_filter import GaussianFilter


@pytest.mark.parametrize("shape", [(1, 1), (3, 200), (200, 3), (67, 129), (130, 64)])
@pytest.mark.parametrize("sigmas", [(1.0, 1.0), (2.0, 6.0)])
def test_filter_of_a_region_equals_that_of_scipy(shape, sigmas):
    pixels = np.random.default_rng(0).standard_normal((shape[0] + 3, shape[1] + 5), np.float32)
    region = np.s_[2:-1, 3:-2]
    radii = [max(4, round(3.5 * sigma)) for sigma in sigmas]
    expected = 3 * ndimage.gaussian_filter(pixels[region], sigmas[::-1], mode="reflect", radius=radii[::-1])
    actual = GaussianFilter(np.square(sigmas), np.zeros(2), 3).apply(pixels, region)
    assert actual == pytest.approx(expected, abs=1e-5)
