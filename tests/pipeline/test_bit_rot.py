"""A file that changes between its digest check and the end of its job yields no result."""

import os
from pathlib import Path

import pytest

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline import worker
from polaris_relay.pipeline.jobs import Job, Reply
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.pipeline.frames import TRANSIENT, create_stars, create_task, observe_sources, write_pair
from tests.storage.samples import flip_bit


@pytest.mark.parametrize("is_error_raised", [False, True], ids=["result", "error"])
@pytest.mark.parametrize("role", ["science", "reference"])
def test_bit_rot_during_a_job_is_reported_as_a_corrupt_file(tmp_path, monkeypatch, role, is_error_raised):
    sky = SyntheticSky(PROFILES["tiny"], 1)
    paths = {
        "science": sky.write_exposure(tmp_path / "science", 0).paths[0],
        "reference": sky.write_reference(tmp_path / "reference")[0],
    }
    task = create_task(*paths.values())
    job = Job(task, *map(str, paths.values()))
    assert worker.run_job(job).result.alert_count > 0
    run_pipeline = worker.run_pipeline

    def corrupt_and_run(*arguments):
        flip_bit(paths[role], paths[role].stat().st_size // 2)
        if is_error_raised:
            raise InvalidInputError("cannot decode the pixels")
        return run_pipeline(*arguments)

    monkeypatch.setattr(worker, "run_pipeline", corrupt_and_run)
    assert worker.run_job(job) == Reply(corrupt_file=getattr(task, role))


def reopen_descriptors(path, flags):
    """Give the open descriptors of `path` the access mode `flags`. With O_WRONLY, only mappings can read."""
    links = [link for link in Path("/proc/self/fd").iterdir() if link.resolve() == path.resolve()]
    assert links
    descriptor = os.open(path, flags)
    for link in links:
        os.dup2(descriptor, int(link.name))
    os.close(descriptor)


@pytest.mark.parametrize("is_transient", [False, True], ids=["persistent", "transient"])
@pytest.mark.parametrize("role", ["science", "reference"])
def test_read_error_during_a_job_is_not_a_defect_of_the_file(tmp_path, monkeypatch, role, is_transient):
    stars = create_stars(1)
    paths = write_pair(tmp_path, observe_sources([*stars, TRANSIENT], 1), observe_sources(stars, 2))
    task = create_task(*paths)
    job = Job(task, *map(str, paths))
    control, run_pipeline = worker.run_job(job), worker.run_pipeline
    assert control.result.alert_count == 1
    path = paths[role == "reference"]

    def fail_and_run(*arguments):
        reopen_descriptors(path, os.O_WRONLY)
        try:
            return run_pipeline(*arguments)
        finally:
            if is_transient:
                reopen_descriptors(path, os.O_RDONLY)

    monkeypatch.setattr(worker, "run_pipeline", fail_and_run)
    assert worker.run_job(job) == (control if is_transient else Reply(corrupt_file=getattr(task, role)))
