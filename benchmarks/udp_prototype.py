"""Prototype of paced UDP with selective acknowledgements, to compare with TCP streams. Needs root.

It is an upper bound for this design in Python: the sender is told the rate, the key is shared in advance, and
data moves from memory to memory. Each datagram is sealed with AES-GCM. Segmentation offload sends up to 64 KB
in one system call. The receiver acknowledges with a bitmap, and the sender repeats what stays unacknowledged.
"""

import argparse
import asyncio
import contextlib
import os
import select
import socket
import struct
import sys
import time

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from polaris_relay.testbed.network.conditions import LinkConditions
from polaris_relay.testbed.network.netns import NetnsEmulator
from polaris_relay.testbed.network.single_link import run_single_link

RECEIVER_HOST = "10.200.0.2"
UDP_SEGMENT = 103
INDEX = struct.Struct("!Q")
SEAL_BYTES = INDEX.size + 16
ACKNOWLEDGEMENT_INTERVAL_S = 0.02
BITMAP_PACKETS = 1400 * 8
SOCKET_BUFFER_BYTES = 4 * 1024**2
TIMEOUT_S = 60


def create_payload(arguments):
    packet_bytes = arguments.mtu - 28 - SEAL_BYTES
    packet_count = int(arguments.size_mb * 1e6 / arguments.processes / packet_bytes)
    return blake3(b"payload").digest(packet_count * packet_bytes), packet_count, packet_bytes


def open_socket():
    connection = socket.socket(type=socket.SOCK_DGRAM)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        connection.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)
    return connection


def read_acknowledgements(connection, is_acknowledged):
    with contextlib.suppress(BlockingIOError):
        while True:
            datagram = connection.recv(2048, socket.MSG_DONTWAIT)
            first_missing, start = struct.unpack_from("!QQ", datagram)
            bits = np.unpackbits(np.frombuffer(datagram, np.uint8, offset=16)).view(bool)
            bits = bits[: len(is_acknowledged) - start]
            is_acknowledged[:first_missing] = True
            is_acknowledged[start : start + len(bits)] |= bits


def run_sender(arguments, cipher):
    payload, packet_count, packet_bytes = create_payload(arguments)
    connection = open_socket()
    connection.connect((RECEIVER_HOST, arguments.port))
    connection.setsockopt(socket.SOL_UDP, UDP_SEGMENT, packet_bytes + SEAL_BYTES)
    batch_size = 64_000 // arguments.mtu
    packet_s = arguments.mtu * 8e-6 * arguments.processes / arguments.pacing_mbps
    retransmission_timeout_s = arguments.rtt_ms / 1000 + 0.08
    is_acknowledged, send_times = np.zeros(packet_count, bool), np.zeros(packet_count)
    overdue, next_index, first_missing, sent_count = [], 0, 0, 0
    print(flush=True)
    sys.stdin.readline()
    start_cpu_s = time.process_time()
    start_time = pacing_time = scan_time = time.monotonic()
    while (now := time.monotonic()) < start_time + TIMEOUT_S:
        if now >= scan_time:
            read_acknowledgements(connection, is_acknowledged)
            first_missing += int(is_acknowledged[first_missing:].argmin())
            if is_acknowledged[first_missing]:
                break
            window = slice(first_missing, next_index)
            is_overdue = ~is_acknowledged[window] & (send_times[window] < now - retransmission_timeout_s)
            overdue = (np.flatnonzero(is_overdue) + first_missing).tolist()
            scan_time = now + ACKNOWLEDGEMENT_INTERVAL_S / 2
        indexes = overdue[:batch_size]
        del overdue[:batch_size]
        end_index = min(next_index + batch_size - len(indexes), packet_count)
        indexes += range(next_index, end_index)
        next_index = end_index
        parts = []
        for index in indexes:
            nonce, offset = INDEX.pack(index), index * packet_bytes
            parts += nonce, cipher.encrypt(nonce, payload[offset : offset + packet_bytes], None)
        if indexes:
            connection.send(b"".join(parts))
            send_times[indexes] = now
            sent_count += len(indexes)
        pacing_time = max(pacing_time, now - 0.005) + (len(indexes) or batch_size) * packet_s
        if (delay_s := pacing_time - time.monotonic()) > 0:
            time.sleep(delay_s)
    print(start_time, time.process_time() - start_cpu_s, sent_count / packet_count, flush=True)


def run_receiver(arguments, cipher):
    expected, packet_count, packet_bytes = create_payload(arguments)
    connection = open_socket()
    connection.bind((RECEIVER_HOST, arguments.port))
    connection.setblocking(False)
    output, is_received = bytearray(b"x") * len(expected), bytearray(packet_count)
    print(flush=True)
    select.select([connection], [], [], TIMEOUT_S)
    sender_address = connection.recvfrom(1, socket.MSG_PEEK)[1]
    first_missing, acknowledgement_time, start_cpu_s = 0, 0.0, time.process_time()
    deadline = time.monotonic() + TIMEOUT_S
    while first_missing >= 0 and (now := time.monotonic()) < deadline:
        try:
            for _ in range(256):
                datagram = connection.recv(arguments.mtu)
                nonce = datagram[: INDEX.size]
                index = int.from_bytes(nonce)
                offset = index * packet_bytes
                output[offset : offset + packet_bytes] = cipher.decrypt(nonce, datagram[INDEX.size :], None)
                is_received[index] = 1
        except BlockingIOError:
            time.sleep(0.001)
        if now >= acknowledgement_time:
            acknowledgement_time = now + ACKNOWLEDGEMENT_INTERVAL_S
            for start in range(first_missing, is_received.rfind(1) + 2, BITMAP_PACKETS):
                bitmap = np.packbits(np.frombuffer(is_received[start : start + BITMAP_PACKETS], np.uint8))
                connection.sendto(struct.pack("!QQ", first_missing, start) + bitmap.tobytes(), sender_address)
        first_missing = is_received.find(0, first_missing)
    end_time, cpu_s = time.monotonic(), time.process_time() - start_cpu_s
    for _ in range(5):
        connection.sendto(struct.pack("!QQB", packet_count, packet_count, 0), sender_address)
    assert output == expected, "the received bytes differ"
    print(end_time, cpu_s, flush=True)
    sys.stdin.readline()


async def measure_transfer(arguments):
    conditions = LinkConditions(
        arguments.rate_mbps, arguments.rtt_ms, arguments.loss_percent, mtu=arguments.mtu
    )
    async with run_single_link(NetnsEmulator, conditions) as network:
        processes = {"receiver": [], "sender": []}
        for port in range(9000, 9000 + arguments.processes):
            key = os.urandom(16).hex()
            for role in processes:
                command = [sys.executable, *sys.argv, f"--role={role}", f"--port={port}", f"--key={key}"]
                process = await asyncio.create_subprocess_exec(
                    *network.wrap_command(role, command),
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                )
                processes[role].append(process)
        for process in processes["receiver"] + processes["sender"]:
            await process.stdout.readline()
        sender_outputs = await asyncio.gather(
            *(process.communicate(b"\n") for process in processes["sender"])
        )
        receiver_outputs = [await process.communicate(b"\n") for process in processes["receiver"]]
    start_times, sender_cpu_s, sent_ratios = np.array(
        [output.split() for output, _ in sender_outputs], float
    ).T
    end_times, receiver_cpu_s = np.array([output.split() for output, _ in receiver_outputs], float).T
    duration_s, size_gb = end_times.max() - start_times.min(), arguments.size_mb / 1000
    print(
        f"duration_s={duration_s:.2f} goodput_mbps={arguments.size_mb * 8 / duration_s:.0f} "
        f"sender_cpu_s_per_gb={sender_cpu_s.sum() / size_gb:.2f} "
        f"receiver_cpu_s_per_gb={receiver_cpu_s.sum() / size_gb:.2f} "
        f"transmissions_per_packet={sent_ratios.mean():.3f} load_average={os.getloadavg()[0]:.0f}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate-mbps", type=float, default=1000)
    parser.add_argument("--pacing-mbps", type=float, default=990)
    parser.add_argument("--rtt-ms", type=float, default=150)
    parser.add_argument("--loss-percent", type=float, default=1)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--size-mb", type=float, default=1000)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--role", help=argparse.SUPPRESS)
    parser.add_argument("--port", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--key", type=bytes.fromhex, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.role is None:
        asyncio.run(measure_transfer(arguments))
    else:
        {"sender": run_sender, "receiver": run_receiver}[arguments.role](arguments, AESGCM(arguments.key))


if __name__ == "__main__":
    main()
