"""The order in which a client's images share its connections to a relay."""

import asyncio

from polaris_relay.client.camera.upload import MAX_UPLOADS_PER_RELAY, UploadClass, UploadScheduler


async def test_waiting_uploads_start_by_readout_and_a_cancelled_one_keeps_no_slot():
    queue = UploadScheduler().get_queue(UploadClass.FRESH, "relay", 0)
    started, finished = [], asyncio.Event()

    async def upload_batch(readout_time):
        async with queue.acquire_slot(readout_time):
            started.append(readout_time)
            await finished.wait()

    first = [9.0] * MAX_UPLOADS_PER_RELAY
    tasks = [asyncio.create_task(upload_batch(time)) for time in (*first, 3.0, 1.0, 2.0, 0.0)]
    await asyncio.sleep(0)
    assert started == first
    tasks[-1].cancel()
    finished.set()
    await asyncio.wait(tasks)
    assert started == [*first, 1.0, 2.0, 3.0]

    started.clear()
    finished.clear()
    tasks = [asyncio.create_task(upload_batch(9.0)) for _ in range(MAX_UPLOADS_PER_RELAY + 1)]
    await asyncio.sleep(0)
    assert started == first
    finished.set()
    await asyncio.wait(tasks)
