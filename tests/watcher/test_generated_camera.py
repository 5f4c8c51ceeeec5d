"""Every byte is saved, no batch mixes exposures, and each detector's alerts come once or are withheld.

POLARIS_CAMERA_SEEDS=FIRST:END runs other seeds.
"""

import os

import pytest

from polaris_relay.client.watch.delivery import DeliveryQueue
from polaris_relay.fits import exposure_key
from polaris_relay.ledger.supplements.slots import SlotCoverage
from polaris_relay.model.api import Milestone
from tests.watcher.generated_camera import GeneratedCamera

SEEDS = range(*map(int, os.environ.get("POLARIS_CAMERA_SEEDS", "0:24").split(":")))
PLAIN_HABITS = {
    "identity": "time",
    "layout": "flat",
    "detector_card": "distinct",
    "detector_count": 3,
    "sidecar_delay_s": None,
    "preview_delay_s": None,
    "conversion": None,
    "late_share": 0,
    "dropped_share": 0,
    "preallocated_share": 0,
    "kill_count": 0,
    "has_summit_loss": False,
}


async def check_night(observatory, **habits):
    camera = GeneratedCamera(observatory, 0, exposure_count=2, **PLAIN_HABITS | habits)
    await camera.run_night()
    camera.check_outcome()
    return camera


@pytest.mark.parametrize("seed", SEEDS)
async def test_night_of_a_generated_camera(observatory, seed):
    camera = GeneratedCamera(observatory, seed)
    print(camera.habits)
    await camera.run_night()
    camera.check_outcome()


@pytest.mark.parametrize("delay_s", [-5.0, 5.0])
@pytest.mark.parametrize(("identity", "layout"), [("pattern", "flat"), ("obsid", "rubin")])
async def test_sidecar_with_the_key_in_its_path_joins_its_image(observatory, identity, layout, delay_s):
    camera = await check_night(observatory, identity=identity, layout=layout, sidecar_delay_s=delay_s)
    assert camera.joined_sidecar_count == 2


async def test_oracle_detects_a_notice_for_a_file_at_one_site(observatory, monkeypatch):
    wait_for_files = DeliveryQueue._wait_for_files
    monkeypatch.setattr(
        DeliveryQueue,
        "_wait_for_files",
        lambda queue, handle, files, _: wait_for_files(queue, handle, files, Milestone.HELD),
    )
    with pytest.raises(AssertionError) as error:
        await check_night(observatory, has_summit_loss=True)
    assert "find_file_sites" in str(error.traceback[-1].statement)


async def test_oracle_detects_one_key_for_all_exposures(observatory, monkeypatch):
    monkeypatch.setattr(exposure_key, "_format_time", lambda time_s: time_s and "20270108")
    with pytest.raises(AssertionError, match="files are withheld"):
        await check_night(observatory)


async def test_oracle_detects_a_version_with_alerts_of_its_own(observatory, monkeypatch):
    monkeypatch.setattr(SlotCoverage, "_list_peers", lambda coverage, entry: [])
    with pytest.raises(AssertionError, match="alerts are repeated"):
        await check_night(observatory, conversion="fpack")
