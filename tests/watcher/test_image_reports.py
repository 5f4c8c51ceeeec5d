"""K764: the watcher reports an image although the summit could not describe it when it was held."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client.watch.delivery import DeliveryQueue
from polaris_relay.model.errors import NotFoundError, RetryableError

STATUS = Mock(manifests=[Mock()])


@pytest.mark.parametrize(
    "first_reply",
    [STATUS, NotFoundError("no image"), RetryableError("no answer"), Mock(manifests=[])],
    ids=["control", "empty_catalog", "unreachable", "declared_again"],
)
async def test_saved_image_is_reported_once(first_reply, monkeypatch):
    client, reports = Mock(get_object_status=AsyncMock(side_effect=[first_reply, STATUS])), []
    queue = DeliveryQueue(client, Mock(), 0.0, reports.append)
    monkeypatch.setattr(queue, "_upload_files", AsyncMock(return_value=Mock(declaration=None)))
    monkeypatch.setattr(queue, "_wait_for_files", AsyncMock(return_value="image"))
    monkeypatch.setattr("polaris_relay.client.watch.delivery.replace", Mock())
    queue._uploads["image"] = True
    await queue._deliver_files("image", {"a.fits": Mock()})
    assert (reports, len(queue.saved_files)) == ([STATUS], 1)
    assert client.get_object_status.await_count == (1 if first_reply is STATUS else 2)


async def test_saved_image_is_reported_after_any_number_of_failures(monkeypatch):
    replies = [*[NotFoundError("no image"), RetryableError("no answer")] * 3, STATUS]
    client, reports = Mock(get_object_status=AsyncMock(side_effect=replies)), []
    queue = DeliveryQueue(client, Mock(), 0.0, reports.append)
    monkeypatch.setattr(queue, "_upload_files", AsyncMock(return_value=Mock(declaration=None)))
    monkeypatch.setattr(queue, "_wait_for_files", AsyncMock(return_value="image"))
    monkeypatch.setattr("polaris_relay.client.watch.delivery.replace", Mock())
    monkeypatch.setattr("polaris_relay.client.watch.delivery.RETRY_DELAY_S", 0.0)
    queue._uploads["image"] = True
    await queue._deliver_files("image", {"a.fits": Mock()})
    assert (reports, len(queue.saved_files)) == ([], 1)  # The notice does not wait for the report.
    await asyncio.gather(*queue._tasks)
    assert reports == [STATUS]
