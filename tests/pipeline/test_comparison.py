"""A worker's comparison of a version with its original."""

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.jobs import Job
from polaris_relay.pipeline.worker import run_job
from polaris_relay.runtime.local_files import compute_file_key

FRAMES = np.random.default_rng(0).normal(1000, 10, (3, 64, 64)).astype(np.float32)


def compress_frame(frame, quantize_level=4):
    return fits.CompImageHDU(frame, name="A", quantize_level=quantize_level, quantize_method=1)


def compare_paths(paths):
    files = [compute_file_key(ObjectKey(ObjectKind.IMAGE, "E1"), path) for path in paths]
    return run_job(
        Job(DetectorTask(*files, "A", "", Exposure(0.0)), *map(str, paths), is_comparison=True)
    ).comparison


def add_source(frame):
    frame = frame.copy()
    frame[40, 7] += 100
    return frame


@pytest.mark.parametrize(
    ("hdus", "expected"),
    [
        ([compress_frame(FRAMES[0])], Comparison()),
        ([compress_frame(FRAMES[0], 0.5)], Comparison()),
        ([compress_frame(FRAMES[1])], Comparison(has_other_pixels=True)),
        ([compress_frame(add_source(FRAMES[0]))], Comparison(has_other_pixels=True)),
        ([fits.ImageHDU(FRAMES[0, ::2])], Comparison(has_other_pixels=True)),
        (
            [fits.ImageHDU(FRAMES[0], name="A"), fits.ImageHDU(FRAMES[2], name="B")],
            Comparison(further_extensions=("B",)),
        ),
    ],
)
def test_only_a_difference_beyond_quantization_counts(tmp_path, hdus, expected):
    paths = tmp_path / "version.fits", tmp_path / "original.fits"
    fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(paths[0])
    fits.PrimaryHDU(FRAMES[0]).writeto(paths[1])
    assert compare_paths(paths) == expected


def test_extension_that_is_inserted_between_two_others_is_the_only_further_one(tmp_path):
    paths = tmp_path / "version.fits", tmp_path / "original.fits"
    for path, indexes in zip(paths, ([0, 1, 2], [0, 2]), strict=True):
        fits.HDUList(
            [fits.PrimaryHDU(), *(fits.ImageHDU(FRAMES[i], name=f"CCD{i}") for i in indexes)]
        ).writeto(path)
    assert compare_paths(paths) == Comparison(further_extensions=("CCD1",))
