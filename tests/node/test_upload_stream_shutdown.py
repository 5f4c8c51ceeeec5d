"""A relay that is stopping starts no upload stream, which would outlive its store."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.node.upload_stream import UploadStreamServer
from polaris_relay.runtime.encryption import SECRET_BYTES


async def test_request_that_ends_after_the_close_starts_no_stream():
    server, secret = UploadStreamServer(AsyncMock(), Mock()), asyncio.get_running_loop().create_future()
    request = Mock(content_length=SECRET_BYTES, read=lambda: secret)
    handler = asyncio.create_task(server.start_stream(request))
    await server.close()
    secret.set_result(bytes(SECRET_BYTES))
    with pytest.raises(RetryableError, match="stopping"):
        await handler
    request.transport.abort.assert_not_called()
