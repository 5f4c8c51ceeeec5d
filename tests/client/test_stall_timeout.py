import asyncio
import socket
import time

import pytest
import uvloop

from polaris_relay.client.stall_timeout import StallTolerantTimeout


async def read_across_stall(create_timeout):
    """The event loop stalls for longer than the timeout, and the peer's data arrives in the meantime."""
    own_socket, peer_socket = socket.socketpair()
    reader, writer = await asyncio.open_connection(sock=own_socket)

    def stall_loop():
        peer_socket.send(b"data")
        time.sleep(0.4)

    asyncio.get_running_loop().call_soon(stall_loop)
    try:
        async with create_timeout(0.3):
            return await reader.read(4)
    finally:
        peer_socket.close()
        writer.close()
        await writer.wait_closed()


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
def test_data_that_arrives_during_a_stall_is_read(run_loop):
    assert run_loop(read_across_stall(StallTolerantTimeout)) == b"data"


async def test_timeout_of_the_standard_library_expires_in_the_same_stall():
    with pytest.raises(TimeoutError):
        await read_across_stall(asyncio.timeout)


async def test_silence_expires_the_timeout():
    with pytest.raises(TimeoutError):
        async with StallTolerantTimeout(0.05):
            await asyncio.Event().wait()
