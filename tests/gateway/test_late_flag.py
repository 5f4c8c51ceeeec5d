from unittest.mock import AsyncMock, Mock

from polaris_relay.gateway.subscription import Subscription, TlsTransport


async def test_late_flag_is_set_if_the_deadline_passes_during_encoding():
    feed = Mock(get_batch=AsyncMock(return_value=Mock(served=Mock(readout_time=1))), get_payload=AsyncMock())
    feed.is_late = lambda batch: feed.get_payload.called
    feed.get_remaining_s.return_value = 0.0
    request = Mock(transport=Mock(spec=TlsTransport), version=(1, 1))
    position = Mock(cursor=Mock(start_time_ms=0))
    subscription = Subscription(feed, request, Mock(), position, Mock(), Mock(), None)
    assert (await subscription._prepare_delivery(Mock(), Mock())).key.is_late
    assert feed.get_payload.call_args.args[0].is_late
