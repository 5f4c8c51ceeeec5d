"""Fluxes of changes that overlap each other, and of sources whose profile is asymmetric."""

import numpy as np
import pytest
from scipy import ndimage

from polaris_subtraction.blends import estimate_neighbor_light
from tests.pipeline.moffat_frames import GAIN, add_noise, render_sources
from tests.pipeline.test_open_finds import (
    compute_magnitude,
    draw_field,
    find_alert,
    observe_sources,
    process_pair,
)


def observe_changes(directory, changes):
    """Return the alert of each change. One with a negative flux is a source of the reference alone."""
    stars = draw_field(rng := np.random.default_rng(0))
    science = observe_sources(rng, stars + [change for change in changes if change[2] > 0])
    reference = observe_sources(rng, stars + [(x, y, -flux) for x, y, flux in changes if flux < 0], 4)
    batch = process_pair(directory, science, reference, {"GAIN": GAIN})
    return [find_alert(batch, change) for change in changes]


@pytest.mark.parametrize("neighbor", [(207, 200, 9e4), (195, 206, 1.5e5), (200, 194, -9e4)])
def test_both_changes_of_a_pair_have_right_unflagged_fluxes(tmp_path, neighbor):
    changes = [(200, 200, 3e4), neighbor]
    for alert, (_, _, flux) in zip(observe_changes(tmp_path, changes), changes, strict=True):
        assert not alert.flags and alert.psf_flux_err < 0.1 * abs(flux) / GAIN
        assert alert.psf_flux == pytest.approx(flux / GAIN, abs=2.5 * alert.psf_flux_err)


def test_two_changes_that_form_one_peak_are_flagged(tmp_path):
    alert, _ = observe_changes(tmp_path, [(200, 200, 6e4), (204, 200, 5e4)])
    assert "psf_uncertain" in alert.flags


def observe_tracking_jump(directory, fraction, shift, seed=0):
    """Return the alert of a change of 100,000 electrons, if `fraction` of all light is moved by `shift`."""
    stars, change = draw_field(rng := np.random.default_rng(seed)), (200, 200, 1e5)
    electrons = render_sources([*stars, change], fwhm=3.6)
    science = add_noise(rng, (1 - fraction) * electrons + fraction * np.roll(electrons, shift, (0, 1)))
    return find_alert(process_pair(directory, science, observe_sources(rng, stars, 4)), change)


def test_flux_and_magnitude_are_right_after_a_small_tracking_jump(tmp_path):
    alert = observe_tracking_jump(tmp_path, 0.4, (3, 4))
    assert not alert.flags
    assert alert.psf_flux == pytest.approx(1e5 / GAIN, rel=0.04)
    assert alert.magnitude == pytest.approx(compute_magnitude(1e5), abs=0.04)


@pytest.mark.parametrize(("shift", "seed"), [((6, 6), 0), ((12, 3), 104), ((-1, 12), 107), ((10, -6), 117)])
def test_alert_is_flagged_if_each_star_has_a_distinct_second_image(tmp_path, shift, seed):
    assert "psf_uncertain" in observe_tracking_jump(tmp_path, 0.2, shift, seed).flags


@pytest.mark.parametrize("halo_share", [0, 0.15, 0.3])
def test_flux_and_magnitude_include_a_wide_halo(tmp_path, halo_share):
    stars, change = draw_field(rng := np.random.default_rng(0)), (200, 200, 1e5)
    electrons = render_sources([*stars, change])
    science = add_noise(
        rng, (1 - halo_share) * electrons + halo_share * ndimage.gaussian_filter(electrons, 8)
    )
    alert = find_alert(process_pair(tmp_path, science, observe_sources(rng, stars, 4)), change)
    assert alert.flags or alert.psf_flux == pytest.approx(change[2] / GAIN, abs=3 * alert.psf_flux_err)
    assert alert.flags or alert.magnitude == pytest.approx(compute_magnitude(change[2]), abs=0.04)


def test_neighbor_light_equals_the_sum_over_all_pairs():
    rng = np.random.default_rng(0)
    points, heights = rng.uniform(0, 200, (300, 2)) @ [1, 1j], rng.normal(size=300)
    offsets = points[:, None] + 1 - points
    profiles = (1 + (offsets.real**2 / 4 + offsets.imag**2 / 9) / 22) ** -11 * ~np.eye(300, dtype=bool)
    light = estimate_neighbor_light(points, heights, points[:, None] + 1, np.array([4.0, 9.0]), 1.1)
    assert light[:, 0] == pytest.approx(profiles @ heights, abs=1e-5)
