from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.runtime.http import create_error_middleware


async def test_reset_is_an_error_only_while_the_client_is_connected():
    convert_errors, handler = create_error_middleware(503), AsyncMock(side_effect=ConnectionResetError)
    for transport in (None, Mock(is_closing=lambda: True)):
        assert (await convert_errors(Mock(transport=transport), handler)).status == 503
    with pytest.raises(ConnectionResetError):
        await convert_errors(Mock(transport=Mock(is_closing=lambda: False)), handler)
