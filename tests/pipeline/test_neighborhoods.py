import numpy as np
import pytest
from scipy import ndimage

from polaris_relay.pipeline.masks import _fill_regions
from polaris_subtraction.neighborhoods import filter_maximum, filter_median

pytestmark = pytest.mark.parametrize("shape", [(1, 1), (1, 9), (9, 1), (2, 2), (37, 53)])


def test_filters_equal_those_of_scipy(shape):
    pixels = np.random.default_rng(0).standard_normal(shape, np.float32)
    assert np.array_equal(filter_median(pixels), ndimage.median_filter(pixels, 3, mode="nearest"))
    assert np.array_equal(filter_maximum(pixels), ndimage.maximum_filter(pixels, 3, mode="nearest"))


def test_filled_regions_equal_the_components_of_scipy(shape):
    pixels = (np.random.default_rng(0).random(shape) > 0.65).astype(np.float32)
    labels, starts = ndimage.label(pixels == 0)[0], np.flatnonzero(pixels == 0)[::400].copy()
    _fill_regions(pixels, np.zeros(len(pixels), np.float32), starts, 0.0, 0.0)
    assert np.array_equal(np.isnan(pixels), np.isin(labels, labels.ravel()[starts]))
