"""One 60 MB image on one TCP stream that restarts from byte 0 after a failure: no chunks, no custody.

The link is the 1 Gb/s primary (150 ms, 1% loss), once healthy and once cut for 8 s at half of the image. The
stream has no TLS, checksum or sync, which can only favor it. Needs the netns emulator.
"""

import argparse
import asyncio
import contextlib
import socket
import subprocess
import sys
import time

from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions
from polaris_relay.testbed.network.netns import NetnsEmulator
from polaris_relay.testbed.network.single_link import LINK_NAME, run_single_link

IMAGE_BYTES = 60_000_000
PORT = 5201
LINK_TIMEOUT_S = 2.0
CUT_DURATION_S = 8.0


def send_image(address: str, congestion_control: str) -> None:
    while True:
        with contextlib.suppress(OSError), socket.socket() as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(LINK_TIMEOUT_S * 1000))
            connection.connect((address, PORT))
            connection.sendall(bytes(IMAGE_BYTES))
            if connection.recv(1):
                return
        time.sleep(0.1)


def receive_image() -> None:
    """Print one line at half of the image, and the result when one connection has carried all of it."""
    total_bytes, image_bytes, start_time = 0, 0, 0.0
    with socket.create_server(("", PORT)) as listener:
        while image_bytes < IMAGE_BYTES:
            connection, _ = listener.accept()
            start_time, image_bytes = start_time or time.monotonic(), 0
            with contextlib.suppress(OSError), connection:
                connection.settimeout(LINK_TIMEOUT_S)
                while image_bytes < IMAGE_BYTES and (size := len(connection.recv(2**20))):
                    if total_bytes < IMAGE_BYTES // 2 <= total_bytes + size:
                        print("half", flush=True)
                    total_bytes, image_bytes = total_bytes + size, image_bytes + size
                connection.send(b"\x01")
    elapsed_s = time.monotonic() - start_time
    goodput_mbps = IMAGE_BYTES * 8 / 1e6 / elapsed_s
    print(f"{elapsed_s=:.1f} {goodput_mbps=:.1f} duplicate_bytes={total_bytes - IMAGE_BYTES}")


async def measure_transfer(congestion_control: str, is_cut: bool) -> None:
    async with run_single_link(NetnsEmulator, LinkConditions(1000, rtt_ms=150, loss_percent=1)) as network:
        options = [
            f"--congestion={congestion_control}",
            f"--address={network.get_link_address(LINK_NAME, 1)}",
        ]
        receiver, sender = [
            await asyncio.create_subprocess_exec(
                *network.wrap_command(role, [sys.executable, __file__, f"--role={role}", *options]),
                stdout=subprocess.PIPE,
            )
            for role in ("receiver", "sender")
        ]
        await receiver.stdout.readline()
        if is_cut:
            await network.change_link(LINK_NAME, LinkChange(state="blackhole"))
            await asyncio.sleep(CUT_DURATION_S)
            await network.change_link(LINK_NAME, LinkChange(state="up"))
        print(f"{is_cut=} {(await receiver.stdout.readline()).decode().strip()}")
        await asyncio.gather(receiver.wait(), sender.wait())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--congestion", default="bbr", choices=["bbr", "cubic"])
    parser.add_argument("--role", help=argparse.SUPPRESS)
    parser.add_argument("--address", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.role == "sender":
        send_image(arguments.address, arguments.congestion)
    elif arguments.role == "receiver":
        receive_image()
    else:
        for is_cut in (False, True):
            asyncio.run(measure_transfer(arguments.congestion, is_cut))


if __name__ == "__main__":
    main()
