import socket
import sys

import pytest

from polaris_relay.transport.sockets import set_tcp_option


@pytest.mark.skipif(sys.platform != "linux", reason="the option number is Linux's")
def test_unsent_limit_is_set_on_a_python_without_its_constant(monkeypatch):
    option = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.socket() as connection:
        assert set_tcp_option(connection, "TCP_NOTSENT_LOWAT", 4096)
        assert connection.getsockopt(socket.IPPROTO_TCP, option) == 4096
