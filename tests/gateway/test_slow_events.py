"""K541: a server-sent event whose end leaves the gateway after the deadline, on a virtual clock."""

import asyncio
import json
import zlib
from unittest.mock import Mock, patch

import pytest

from polaris_relay.gateway.encoding import SLICE_BYTES, get_event_stream_format
from polaris_relay.gateway.scheduler import run_steps
from tests.client.simulated_gateways import use_virtual_time
from tests.gateway import test_stream_groups
from tests.gateway.test_stream_groups import Gateway, Reader
from tests.gateway.test_stream_groups import config as config


class EventReader(Reader):
    data = b""

    def write(self, data):
        self.data += data
        self._is_blocked = not self.is_reading.is_set()


@pytest.mark.parametrize(("is_compressed", "is_multiline"), [(False, False), (False, True), (True, False)])
@pytest.mark.parametrize(("stall_s", "is_late"), [(1, False), (50, False), (70, True)])
@use_virtual_time
async def test_long_event_is_late_if_its_end_is_written_after_the_deadline(
    config, stall_s, is_late, is_compressed, is_multiline
):
    gateway, stream_format = Gateway(config), get_event_stream_format(is_compressed, is_multiline)
    with patch.multiple(test_stream_groups, Reader=EventReader, get_avro_format=lambda *_: stream_format):
        reader = await gateway.open_stream()
    reader.is_reading.clear()
    await gateway.add_batch(3000)
    await asyncio.sleep(stall_s)
    assert len(reader.data) < 2 * SLICE_BYTES
    reader.is_reading.set()
    await asyncio.sleep(1)
    text = zlib.decompressobj(31).decompress(reader.data) if is_compressed else reader.data
    data = b"\n".join(line[6:] for line in text.splitlines() if line.startswith(b"data: "))
    event = json.loads(data)
    assert (event["late"], len(event["alerts"]), data.count(b'"late"')) == (is_late, 3000, 1)
    assert gateway.workers[0].counters["late_deliveries"] == is_late


def test_last_slice_has_the_whole_flag():
    stream_format = get_event_stream_format(False)
    for size in range(SLICE_BYTES - 60, SLICE_BYTES):

        def encode_json(*_, size=size):
            yield
            return b'{"image_id":"%b","late":false}' % (b"x" * size)

        payload = run_steps(stream_format.encode_batch(Mock(encode_json=encode_json), Mock(), False))
        offset = (len(payload) - 1) // SLICE_BYTES * SLICE_BYTES
        assert json.loads((payload[:offset] + stream_format.set_late_flag(payload[offset:]))[6:])["late"]
