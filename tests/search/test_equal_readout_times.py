"""K789: a selection among more images of one readout time than a page has."""

import pytest

from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.gateway.conftest import gateway as gateway

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

IMAGE_COUNT = 1010


async def test_selection_passes_a_page_of_equal_readout_times(gateway):
    images = [("earlier", 1000.0, "camera-0")]
    images += [(f"array-{index}", 2000.0, f"camera-{index}") for index in range(IMAGE_COUNT)]
    for counter, (image_id, *exposure) in enumerate(images):
        batch = Batch(image_id=image_id, results=())
        gateway.harness.commit_batch(create_committed_batch(batch, SequenceNumber(6, counter), *exposure))
    await gateway.wait_for_status(200, f"/v1/images/{images[-1][0]}/batch")
    await gateway.wait_for_status(200, "/v1/alerts")
    status, listed = await gateway.fetch_json("/v1/images", instrument="camera-0", allow_partial="true")
    assert (status, [image["image_id"] for image in listed]) == (200, ["array-0", "earlier"])
