"""A file that changes between its digest check and the end of its job yields no result."""

import pytest

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline import worker
from polaris_relay.pipeline.jobs import Job, Reply
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.pipeline.frames import create_task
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
