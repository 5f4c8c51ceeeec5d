"""A cached reference gives the result of one that is read for the job, whatever a pipeline does to it."""

import contextlib

import numpy as np
import pytest
from astropy.io import fits
from msgspec.structs import replace

from polaris_relay.pipeline import worker
from polaris_relay.pipeline.jobs import Job, Reply
from polaris_relay.pipeline.plugin import Detections
from polaris_relay.pipeline.reference_cache import ReferenceCache
from tests.pipeline.frames import TRANSIENT, create_stars, create_task, flip_bit_silently, observe_sources

BUDGET_BYTES = 10**7


def create_job(directory, hdu_type=fits.ImageHDU, science_count=1, reference_count=1, suffix=""):
    stars, paths = create_stars(1), [directory / f"{role}.fits{suffix}" for role in ("science", "reference")]
    for path, sources, count in zip(
        paths, ([*stars, TRANSIENT], stars), (science_count, reference_count), strict=True
    ):
        hdus = [fits.PrimaryHDU()]
        for index in range(count):
            pixels = observe_sources(sources, 10 * len(sources) + index).astype(np.float32)
            pixels[:20] = 0
            hdus.append(hdu_type(pixels, fits.Header({"MAGZP": 27.0, "EXTVER": index + 1}), name="SCI"))
        fits.HDUList(hdus).writeto(path)
    return Job(create_task(*paths), *map(str, paths), keeps_reference=True)


def prepare_cache(job, budget_bytes=BUDGET_BYTES):
    cache = ReferenceCache(budget_bytes)
    assert worker.run_job(replace(job, is_preparation=True), cache=cache) == Reply()
    return cache


@pytest.mark.parametrize(
    "options",
    [{}, {"hdu_type": fits.CompImageHDU}, {"suffix": ".gz"}, {"science_count": 2, "reference_count": 2}],
    ids=["plain", "quantized", "gzip", "mosaic"],
)
def test_result_is_identical_with_a_kept_consumed_or_partly_cached_reference(tmp_path, options):
    job = create_job(tmp_path, **options)
    expected = worker.run_job(job)
    assert expected.result.alert_count > 0
    size_bytes = BUDGET_BYTES - prepare_cache(job).free_bytes
    assert size_bytes > 0
    for budget_bytes in BUDGET_BYTES, size_bytes - 1, 0:
        cache = prepare_cache(job, budget_bytes)
        assert [worker.run_job(job, cache=cache) for _ in range(2)] == [expected] * 2
        assert cache.free_bytes >= 0
        assert worker.run_job(replace(job, keeps_reference=False), cache=cache) == expected
        assert cache.free_bytes == budget_bytes


def test_pipeline_never_sees_a_reference_that_another_job_modified(tmp_path, monkeypatch):
    def overwrite_reference(science, reference, parameters):
        state = [reference.header.get_number("MAGZP"), reference.header.get_text("EXTEND")]
        state += [np.nansum(reference.pixels), reference.path.stat().st_size]
        reference.pixels[:] = 1
        reference.header.cards.clear()
        reference.header.parent.cards.clear()
        reference.path.write_bytes(b"")
        return Detections([1], [1], [1], [1], warning=str(state))

    monkeypatch.setattr(worker, "_get_pipeline", lambda _: overwrite_reference)
    job = create_job(tmp_path)
    expected, cache = worker.run_job(job), ReferenceCache(BUDGET_BYTES)
    assert "[27.0, 'T'" in expected.result.problems[0].reason
    assert [worker.run_job(job, cache=cache) for _ in range(3)] == [expected] * 3
    assert cache.free_bytes < BUDGET_BYTES


def test_bit_rot_is_reported_if_a_pipeline_opens_a_cached_reference(tmp_path, monkeypatch):
    def open_reference(science, reference, parameters):
        with contextlib.suppress(Exception):
            reference.path.read_bytes()
        return Detections([], [], [], [])

    monkeypatch.setattr(worker, "_get_pipeline", lambda _: open_reference)
    cache = prepare_cache(job := create_job(tmp_path))
    flip_bit_silently(tmp_path / "reference.fits")
    assert worker.run_job(job, cache=cache) == Reply(corrupt_file=job.task.reference)


def test_deleted_reference_is_reported_although_it_is_cached(tmp_path):
    cache = prepare_cache(job := create_job(tmp_path))
    (tmp_path / "reference.fits").unlink()
    assert worker.run_job(job, cache=cache) == Reply(corrupt_file=job.task.reference)


def test_reference_that_rots_during_a_job_is_not_cached(tmp_path, monkeypatch):
    job, cache, run_pipeline = create_job(tmp_path), ReferenceCache(BUDGET_BYTES), worker.run_pipeline

    def corrupt_and_run(*arguments):
        flip_bit_silently(tmp_path / "reference.fits")
        return run_pipeline(*arguments)

    monkeypatch.setattr(worker, "run_pipeline", corrupt_and_run)
    assert worker.run_job(job, cache=cache) == Reply(corrupt_file=job.task.reference)
    assert cache.free_bytes == BUDGET_BYTES
