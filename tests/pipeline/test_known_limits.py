"""Frames for which `builtin-1` gives a wrong or doubtful result."""

import contextlib
import tarfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.alert_flags import AlertFlag
from polaris_relay.pipeline.jobs import Job
from polaris_relay.pipeline.worker import run_job
from polaris_relay.plugin.interface import Header, Image
from polaris_relay.publication.assembly import encode_batch
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_subtraction.matching import match_images
from polaris_subtraction.registration import _shows_defocus
from tests.pipeline import test_magnitudes as magnitudes
from tests.pipeline.frames import (
    assert_detections_match,
    detect_in_arrays,
    get_detections,
    get_flags,
    observe_sources,
    process_files,
    render_gaussians,
    write_pair,
)
from tests.pipeline.test_registration import TRANSIENT, create_stars, create_wcs, project_stars, write_frame
from tests.pipeline.test_survey_references import observe_defocused_cluster


def process_rotated_field(directory, seed):
    """Return the reply for one transient in a field with a random density, angle, seeing and transparency."""
    rng = np.random.default_rng(seed)
    stars = create_stars(seed, int(rng.choice([3, 5, 8, 15, 30, 70])))
    headers, sigmas = (create_wcs(), create_wcs(rng.uniform(0, 360))), rng.uniform(1.2, 2.0, 2)
    sources = [*stars * (1, 1, rng.uniform(0.7, 1.3)), TRANSIENT], project_stars(stars, *headers)
    paths = directory / "science.fits", directory / "reference.fits"
    return process_files(*map(write_frame, paths, sources, headers, sigmas))


@pytest.mark.parametrize("seed", [27, 176, 219, 353])
def test_alert_on_a_lone_star_is_flagged(tmp_path, seed):
    reply = process_rotated_field(tmp_path, seed)
    detections = get_detections(reply)
    is_flagged = np.array([AlertFlag.SCALE_UNMEASURED in flags for flags in get_flags(reply)])
    assert_detections_match(detections[~is_flagged], [TRANSIENT])


@pytest.mark.parametrize("seed", [26, 182])
def test_photon_noise_of_a_star_gives_no_alert(tmp_path, seed):
    assert_detections_match(get_detections(process_rotated_field(tmp_path, seed)), [TRANSIENT])


@pytest.mark.parametrize(("widening", "is_accepted"), [(1.3, False), (3, True)])
def test_binned_match_replaces_a_measured_one_only_if_its_stars_are_much_wider(widening, is_accepted):
    """Binning biases the widths and fluxes of ordinary stars."""
    image = Image(observe_sources([(60, 60, 5e4), (190, 200, 8e4)], 1), np.inf, Header({}), Path(), 0)
    match = match_images(image, image)
    binned = replace(match, star_count=4, source_variance=widening * match.source_variance)
    assert match.star_count == 2 and _shows_defocus(binned, match) == is_accepted


@pytest.mark.parametrize(
    ("galaxy_sigma", "flux"),
    [(3.0, 8000), (3.0, -8000), (2.0, 8000), (2.0, 1000)],
)
def test_flux_among_galaxies_is_right(tmp_path, galaxy_sigma, flux):
    change = render_gaussians(magnitudes.SIDE, [(150, 200, flux)])
    reply = magnitudes.process_field(tmp_path, 10, galaxy_sigma, change)
    assert get_detections(reply)["psfFlux"] == pytest.approx([flux], rel=0.1)


def process_defocused_cluster(directory, radius, offset):
    """Return the reply for one transient among stars that are rings of `radius` pixels, and the transient."""
    source = (520, 90, 1500 * radius**2)
    science = observe_defocused_cluster(radius, 1, 1, offset, [source])
    return process_files(*write_pair(directory, science, observe_defocused_cluster(radius, 1, 2))), source


@pytest.mark.parametrize("radius", [8, 12, 18])
def test_flux_of_a_defocused_transient_is_right(tmp_path, radius):
    reply, source = process_defocused_cluster(tmp_path, radius, (0, 0))
    (detection,) = get_detections(reply)
    assert get_flags(reply) == [0]
    assert detection["psfFlux"] == pytest.approx(source[2], abs=3 * float(detection["psfFluxErr"]))
    assert detection["psfFluxErr"] < 0.03 * source[2]


def test_shifted_rings_that_are_too_wide_to_measure_are_refused(tmp_path):
    reply, _ = process_defocused_cluster(tmp_path, 26, (11, -5))
    assert reply.result is None and "cannot register" in reply.reason


def test_aligned_rings_that_are_too_wide_to_measure_give_flagged_alerts_and_no_limit(tmp_path):
    reply, _ = process_defocused_cluster(tmp_path, 30, (0, 0))
    assert get_flags(reply) and all(get_flags(reply))
    assert list_footprints([reply.result])[0].limiting_flux is None


@pytest.mark.parametrize("star_seed", [2, 22])
def test_hot_pixels_do_not_register_rings_that_are_too_wide_to_measure(tmp_path, star_seed):
    frames = observe_defocused_cluster(28, star_seed, 1, (11, -5)), observe_defocused_cluster(28, 2, 2)
    reply = process_files(*write_pair(tmp_path, *frames))
    assert reply.result is None and "cannot register" in reply.reason


def test_narrow_amplifier_with_twice_the_noise_gives_no_alert(tmp_path):
    noise = np.where(np.arange(256) // 32 == 4, 10, 5)
    frames = np.random.default_rng(0).normal(200, noise, (2, 256, 256)).astype("f4")
    assert_detections_match(get_detections(process_files(*write_pair(tmp_path, *frames))), [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K66: corrections changed the results")
def test_batch_of_release_0_3_0_can_be_recomputed(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "node" / "data-dfd21cb.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    with contextlib.closing(FileBatchStore(tmp_path / "data" / "base-ledger")) as store:
        batch = store.get_batch(next(iter(store.sequences)))

    def find_path(file):
        return str(next(tmp_path.glob(f"data/*/*/*/{file.object_key.object_id}/{file.name}")))

    results = {
        task: run_job(Job(task, find_path(task.science), find_path(task.reference))).result
        for task in batch.manifest.list_tasks()
    }
    assert encode_batch(batch.manifest, results) == batch.data


def process_vanished_moffat_star(directory, fwhms):
    rng, (rows, columns) = np.random.default_rng(0), np.indices((400, 400))
    stars = [(x, y, rng.uniform(1e4, 1e5)) for x in range(50, 400, 60) for y in range(50, 400, 60)]
    frames = []
    for fwhm, sources in zip(fwhms, (stars, [*stars, (200.2, 200.7, 50_000)]), strict=True):
        alpha_squared = fwhm**2 / (4 * (2**0.4 - 1))
        profiles = (
            flux * (1 + ((columns - x) ** 2 + (rows - y) ** 2) / alpha_squared) ** -2.5
            for x, y, flux in sources
        )
        frames.append(rng.poisson(1000 + sum(profiles) * 1.5 / (np.pi * alpha_squared)).astype("f4"))
    return process_files(*write_pair(directory, *frames))


@pytest.mark.parametrize("fwhms", [(3, 4.5), (2.5, 5)])
def test_flux_of_a_vanished_moffat_star_is_not_corrected(tmp_path, fwhms):
    detections = get_detections(process_vanished_moffat_star(tmp_path, fwhms))
    assert detections["psfFlux"] == pytest.approx([-50_000], rel=0.1)


@pytest.mark.parametrize("fwhms", [(3, 4.5), (2.5, 5)])
def test_vanished_moffat_star_has_no_flag(tmp_path, fwhms):
    assert get_flags(process_vanished_moffat_star(tmp_path, fwhms)) == [0]


def test_noise_of_the_less_filtered_reference_does_not_bias_fluxes(tmp_path):
    stars = [(x, y, 50_000) for x in range(20, 400, 40) for y in range(20, 400, 40)]
    vanished_stars = [(x, y, 8000) for x in range(40, 400, 40) for y in range(40, 400, 80)]
    science = render_gaussians(400, stars, 1.2)
    reference = render_gaussians(400, stars + vanished_stars, 3) + render_gaussians(400, [(80, 80, 5e4)], 1.5)
    frames = np.random.default_rng(0).normal([science, reference], 30).astype("f4")
    detections = np.sort(detect_in_arrays(tmp_path, *frames), order="psfFlux")
    assert detections["psfFlux"][0] == pytest.approx(-5e4, rel=0.1)
    assert np.mean(detections["psfFlux"][1:]) == pytest.approx(-8000, rel=0.03)
    assert np.abs((detections["psfFlux"][1:] + 8000) / detections["psfFluxErr"][1:]).max() < 3.5
