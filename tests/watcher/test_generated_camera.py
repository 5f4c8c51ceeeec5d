"""Every byte is saved, no batch mixes exposures, and each detector's alerts come once or are withheld.

POLARIS_CAMERA_SEEDS=FIRST:END runs other seeds.
"""

import os

import pytest

from tests.watcher.generated_camera import GeneratedCamera

SEEDS = range(*map(int, os.environ.get("POLARIS_CAMERA_SEEDS", "0:24").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
async def test_night_of_a_generated_camera(observatory, seed):
    camera = GeneratedCamera(observatory, seed)
    print(camera.habits)
    await camera.run_night()
    camera.check_outcome()
