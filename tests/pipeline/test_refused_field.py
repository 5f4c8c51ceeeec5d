"""A simulated frame of the release audit. See journal/bugs/subtraction/k763-right-field-refused.md."""

from pathlib import Path

import pytest

from tests.pipeline.frames import process_files

DATA_DIRECTORY = Path(__file__).parent / "data"


@pytest.mark.parametrize("frame_name", ["reference", "science"])
def test_frame_of_the_reference_field_is_subtracted(frame_name):
    reply = process_files(
        DATA_DIRECTORY / f"k763-{frame_name}.fits.fz", DATA_DIRECTORY / "k763-reference.fits.fz"
    )
    assert reply.result is not None, reply.reason
