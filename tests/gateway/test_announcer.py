"""When a stream worker announces, on a virtual clock."""

import asyncio
import json
import math
from unittest.mock import Mock

from polaris_relay.gateway.announcer import Announcer, Standby
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway_api.cursor import Cursor
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber
from tests.client.simulated_gateways import use_virtual_time


class Worker:
    def __init__(self, instruments=None):
        self.scheduler, self.messages, self.batch_count = Mock(has_urgent_work=bool), [], 0
        self.announcer = Announcer(self.scheduler, lambda claims: None)
        transport = Mock(write=self.record_frame, get_write_buffer_size=int)
        self.standby = Standby(transport, Mock(), Cursor(), BatchSelection(instruments), 0)
        self.tasks = [*map(asyncio.create_task, (self.announcer.run_rounds(), self.run_ticks()))]

    def record_frame(self, frame):
        self.messages.append(json.loads(frame[frame.index(b'{"') :]))

    async def run_ticks(self):
        with self.announcer.serve_standby(self.standby):
            while True:
                self.announcer.set_status(True, 0.0, -math.inf)
                await asyncio.sleep(0.25)

    def add_batch(self, image_id, instrument=None, added_delay_s=0.0):
        self.batch_count += 1
        exposure = Exposure(1, instrument=instrument)
        served = Mock(sequence=SequenceNumber(1, self.batch_count), readout_time=1, exposure=exposure)
        self.announcer.add_batch(Mock(served=served, batch=Mock(image_id=image_id)), 60, added_delay_s)

    def list_image_ids(self):
        return [image_id for message in self.messages for image_id in message["image_ids"]]


@use_virtual_time
async def test_worker_announces_nothing_until_it_has_encoded_its_own_batches_but_sends_its_status():
    worker = Worker()
    worker.scheduler.has_urgent_work = lambda: True
    worker.add_batch("fresh")
    await asyncio.sleep(16)
    assert worker.list_image_ids() == [] and len(worker.messages) == 5
    worker.scheduler.has_urgent_work = bool
    worker.announcer.record_delivery(16)
    await asyncio.sleep(0.99)
    assert worker.list_image_ids() == []
    await asyncio.sleep(0.04)
    assert worker.list_image_ids() == ["fresh"] and worker.messages[-1]["return_after_s"] >= 19


@use_virtual_time
async def test_continuous_deliveries_delay_announcements_and_do_not_end_them():
    worker = Worker(instruments=frozenset(["mosaic"]))
    worker.add_batch("mosaic-0", "mosaic")
    for index in range(13):
        assert worker.list_image_ids() == (["mosaic-0"] if index > 10 else [])
        worker.add_batch(f"array-{index}", "array")
        worker.announcer.record_delivery(0.25)
        await asyncio.sleep(0.05)


@use_virtual_time
async def test_client_that_cannot_report_a_stall_gets_the_newest_ids_every_second():
    worker = Worker()
    for index in range(220):
        worker.add_batch(f"image-{index}")
        await asyncio.sleep(1 / 22)
    await asyncio.sleep(1.4)
    assert 10 <= len(worker.messages) <= 17 and worker.list_image_ids()[-1] == "image-219"
    assert not any(message["is_paused"] for message in worker.messages)


@use_virtual_time
async def test_batch_that_gateways_hold_back_is_announced_later_and_in_order():
    worker = Worker()
    worker.add_batch("small", added_delay_s=0.25)
    worker.add_batch("large")
    await asyncio.sleep(0.54)
    assert worker.list_image_ids() == []
    await asyncio.sleep(0.02)
    assert worker.list_image_ids() == ["small", "large"]
