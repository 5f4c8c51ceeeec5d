"""A scenario's camera, with a recording client in place of its process."""

import asyncio
from types import SimpleNamespace

from polaris_relay.model.errors import RetryableError
from polaris_relay.testbed.scenario.camera import Camera
from polaris_relay.testbed.scenario.definition import CameraTable
from polaris_relay.testbed.scenario.frames import Frame


async def test_camera_announces_each_science_field_before_its_readout_despite_failures():
    calls, exposure = [], SimpleNamespace(paths=[])

    async def call_method(method, *_arguments, reference_id=None, **_options):
        calls.append((method.__name__, reference_id))
        if reference_id:
            raise RetryableError("no summit ledger answers")
        return SimpleNamespace(handle=None)

    frames = [Frame(exposure, {}, index == 1, f"reference-{index}") for index in range(3)]
    table = CameraTable(exposure_count=3, start_s=0.05, cadence_s=0.01, announcement_lead_s=20)
    camera = Camera(table, dict(enumerate(frames)), "image")
    camera.workers.append(SimpleNamespace(channel=SimpleNamespace(call_method=call_method)))
    monitor = SimpleNamespace(inspect_image=lambda *_: None)
    clock = SimpleNamespace(elapsed_s=0.0, start_wall_time=0.0)
    async with asyncio.timeout(60):
        await camera.take_exposures(SimpleNamespace(images={}), monitor, clock)
    assert calls[0] == ("announce_field", "reference-0")
    assert [reference_id for _, reference_id in calls if reference_id] == ["reference-0", "reference-2"]
    assert [name for name, _ in calls].count("ingest_image") == 3
