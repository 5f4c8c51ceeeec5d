"""The signature of an undated exposure survives its compression, and matches no other exposure."""

import numpy as np
import pytest

from polaris_relay.client.watch.signatures import compute_signature, matches_signature
from polaris_relay.fits.pixel_samples import PixelSample

QUANTIZED_TWICE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K280: a signature tolerates only one quantization"
)


@pytest.mark.parametrize("file_count", [1, 3, 40])
@pytest.mark.parametrize(
    ("step", "quantization_count"),
    [(0.0, 1), (0.6, 1), (2.5, 1), (10.0, 1), (10.0, 2)]
    + [pytest.param(step, 2, marks=QUANTIZED_TWICE) for step in (0.6, 2.5)],
)
def test_only_the_same_noise_matches(file_count, step, quantization_count):
    """The noise is 10, and `fpack` uses a step of 2.5. Every exposure has the same hot column."""
    generator = np.random.default_rng(4)

    def create_samples(pixels, step):
        errors = generator.uniform(-step / 2, step / 2, (quantization_count, *pixels.shape)).sum(axis=0)
        return [PixelSample(tuple(row), step) for row in (pixels + errors).tolist()]

    for _ in range(100):
        pixels, other_pixels = generator.normal(1000, 10, (2, file_count, 32)) + 60_000 * (np.arange(32) == 7)
        signature = compute_signature(create_samples(pixels, 0.0))
        assert not matches_signature(create_samples(other_pixels, step), signature)
        if step < 10:
            assert matches_signature(create_samples(pixels, step), signature)


def test_one_noisy_detector_does_not_prevent_a_match():
    generator, noises = np.random.default_rng(4), [100, *[10] * 7]
    pixels = [generator.normal(1000, noise, 32) for noise in noises]
    quantized = [
        PixelSample(tuple(row + noise * generator.uniform(-1 / 8, 1 / 8, 32)), noise / 4)
        for row, noise in zip(pixels, noises, strict=True)
    ]
    assert matches_signature(quantized, compute_signature([PixelSample(tuple(row)) for row in pixels]))
    decoded = [PixelSample(sample.values) for sample in quantized]
    assert matches_signature(decoded, compute_signature(quantized))


@pytest.mark.parametrize("values", [(0.0,) * 32, (float("nan"), 1.0) * 16, (1e300, 0.0) * 16, (1.0, 2.0)])
def test_sample_that_identifies_nothing_has_no_signature(values):
    assert compute_signature([PixelSample(values)]) == compute_signature([None]) == b""
