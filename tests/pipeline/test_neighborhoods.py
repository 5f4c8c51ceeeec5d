import numpy as np
import pytest
from scipy import ndimage

from polaris_relay.pipeline.masks import _fill_regions
from polaris_relay.pipeline.morphology import close_mask, erode_mask, label_components, open_mask
from polaris_subtraction.neighborhoods import filter_maximum, filter_median

pytestmark = pytest.mark.parametrize("shape", [(1, 1), (1, 9), (9, 1), (2, 2), (37, 53)])


def test_filters_equal_those_of_scipy(shape):
    pixels = np.random.default_rng(0).standard_normal(shape, np.float32)
    assert np.array_equal(filter_median(pixels), ndimage.median_filter(pixels, 3, mode="nearest"))
    assert np.array_equal(filter_maximum(pixels), ndimage.maximum_filter(pixels, 3, mode="nearest"))


def test_filled_regions_equal_the_components_of_scipy(shape):
    pixels = (np.random.default_rng(0).random(shape) > 0.65).astype(np.float32)
    labels, starts = ndimage.label(pixels == 0)[0], np.flatnonzero(pixels == 0)[::400].copy()
    _fill_regions(pixels, starts, 0.0)
    assert np.array_equal(np.isnan(pixels), np.isin(labels, labels.ravel()[starts]))


def test_morphology_equals_that_of_scipy(shape):
    mask, square = np.random.default_rng(0).random(shape) > 0.15, np.ones((3, 3))
    assert np.array_equal(open_mask(mask, (2, 5)), ndimage.binary_opening(mask, np.ones((2, 5))))
    assert np.array_equal(erode_mask(mask, 1), ndimage.binary_erosion(mask, square))
    assert np.array_equal(close_mask(~mask, 1), ndimage.binary_closing(np.pad(~mask, 1), square)[1:-1, 1:-1])
    labels, boxes = label_components(~mask)
    assert np.array_equal(labels + 1, ndimage.label(~mask)[0])
    windows = [np.s_[top : bottom + 1, left : right + 1] for top, bottom, left, right in boxes]
    assert windows == ndimage.find_objects(labels + 1)
