"""A reference that shows other sky than the science image."""

from polaris_relay.pipeline.jobs import FailureKind
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.pipeline.frames import process_files


def test_reference_of_the_adjacent_detector_is_refused_with_a_reason(tmp_path):
    sky = SyntheticSky(PROFILES["tiny"], 1)
    science_path = sky.write_exposure(tmp_path / "science", 0).paths[5]
    reply = process_files(science_path, sky.write_reference(tmp_path / "reference")[4])
    assert reply.failure is FailureKind.INVALID_INPUT, reply.reason
    assert "does not overlap" in reply.reason
