import socket
import sys

import pytest

from polaris_relay.transport.sockets import create_listener, set_tcp_option


@pytest.mark.skipif(sys.platform != "linux", reason="the option number is Linux's")
def test_unsent_limit_is_set_on_a_python_without_its_constant(monkeypatch):
    option = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.socket() as connection:
        assert set_tcp_option(connection, "TCP_NOTSENT_LOWAT", 4096)
        assert connection.getsockopt(socket.IPPROTO_TCP, option) == 4096


@pytest.mark.skipif(sys.platform != "linux", reason="TCP_USER_TIMEOUT is specific to Linux")
def test_idle_stream_survives_several_lost_keepalive_probes() -> None:
    with create_listener("127.0.0.1", 0) as listener:
        idle_s, interval_s, timeout_ms = (
            listener.getsockopt(socket.IPPROTO_TCP, option)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_USER_TIMEOUT)
        )
    assert (timeout_ms / 1000 - idle_s) / interval_s >= 8
