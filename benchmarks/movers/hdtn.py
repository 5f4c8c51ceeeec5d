"""NASA HDTN's bpsendfile to bpreceivefile over LTP. Both programs must be on PATH.

No HDTN router runs between them, so there is no custody, bundle storage, encryption or sync. LTP has no
congestion control: the sender is told the rate and the round trip.
"""

import asyncio
import contextlib
import ctypes
import json
import math
import os
import socket
from collections.abc import AsyncIterator
from pathlib import Path

from movers.common import PeerLink, PreparedTransfer, Workload, open_peer_link, partition_files

FIRST_PORT = 4556
SYS_PIDFD_GETFD = 438
RECEIVE_BUFFER_BYTES = 4 * 1024**2
SENDER_ENGINE_ID = 1
RECEIVER_ENGINE_ID = 2
HEADER_BYTES = 64
"""IP, UDP and LTP headers of a data segment."""
WINDOW_RTT_COUNT = 8
"""A bundle occupies the window through every round of retransmission."""


@contextlib.asynccontextmanager
async def prepare_transfer(
    workload: Workload,
    rate_percent: int = 100,
    bundle_kb: int = 1000,
    processes: int = 2,
    batch_packets: int = 100,
    pacing_ms: int = 40,
) -> AsyncIterator[PreparedTransfer]:
    """`processes` independent pairs of programs share the files and `rate_percent` of the link's rate."""
    conditions = workload.conditions
    directories = partition_files(workload, processes)
    rate_bits_per_s = int(conditions.rate_mbps * 1e4 * rate_percent / len(directories))
    bundle_bytes = min(bundle_kb * 1000, workload.source_paths[0].stat().st_size)
    window_bundles = 10 + math.ceil(
        rate_bits_per_s / 8 * conditions.rtt_ms / 1000 * WINDOW_RTT_COUNT / bundle_bytes
    )
    shared_settings = {
        "name": "benchmark",
        "convergenceLayer": "ltp_over_udp",
        "oneWayLightTimeMs": math.ceil(conditions.rtt_ms / 2),
        "oneWayMarginTimeMs": 75,
        "clientServiceId": 1,
        "numRxCircularBufferElements": 2000,
        "ltpMaxRetriesPerSerialNumber": 500,
        "ltpRandomNumberSizeBits": 32,
        "ltpMaxUdpPacketsToSendPerSystemCall": batch_packets,
        "keepActiveSessionDataOnDisk": False,
        "activeSessionDataOnDiskNewFileDurationMs": 2000,
        "activeSessionDataOnDiskDirectory": "./",
    }
    async with open_peer_link(workload) as link:
        induct = shared_settings | {
            "thisLtpEngineId": RECEIVER_ENGINE_ID,
            "remoteLtpEngineId": SENDER_ENGINE_ID,
            "ltpRemoteUdpHostname": link.sender_address,
            "ltpReportSegmentMtu": conditions.mtu - HEADER_BYTES,
            "preallocatedRedDataBytes": bundle_bytes + 1000,
            "ltpRxDataSegmentSessionNumberRecreationPreventerHistorySize": 4 * window_bundles,
            "ltpMaxExpectedSimultaneousSessions": 2 * window_bundles,
            "delaySendingOfReportSegmentsTimeMsOrZeroToDisable": 20,
        }
        outduct = shared_settings | {
            "thisLtpEngineId": SENDER_ENGINE_ID,
            "remoteLtpEngineId": RECEIVER_ENGINE_ID,
            "nextHopNodeId": 2,
            "remoteHostname": link.receiver_address,
            "ltpDataSegmentMtu": conditions.mtu - HEADER_BYTES,
            "maxNumberOfBundlesInPipeline": window_bundles,
            "maxSumOfBundleBytesInPipeline": 2 * window_bundles * bundle_bytes,
            "ltpCheckpointEveryNthDataSegment": 0,
            "rateLimitPrecisionMicroSec": pacing_ms * 1000,
            "ltpSenderPingSecondsOrZeroToDisable": 0,
            "delaySendingOfDataSegmentsTimeMsOrZeroToDisable": 20,
        }
        receiver_commands, sender_commands = [], []
        for port, directory in enumerate(directories, FIRST_PORT):
            induct_path = _write_config(
                directory, "induct", induct | {"boundPort": port, "ltpRemoteUdpPort": port}
            )
            outduct_path = _write_config(
                directory, "outduct", outduct | {"remotePort": port, "ltpSenderBoundPort": port}
            )
            receiver_commands.append(
                [
                    "bpreceivefile",
                    f"--inducts-config-file={induct_path}",
                    f"--save-directory={link.output_directory}",
                ]
            )
            sender_commands.append(
                [
                    "bpsendfile",
                    f"--outducts-config-file={outduct_path}",
                    f"--file-or-folder-path={directory}",
                    f"--max-bundle-size-bytes={bundle_bytes}",
                    f"--cla-rate={rate_bits_per_s}",
                    "--bundle-send-timeout-seconds=60",
                ]
            )
        for receiver in await link.start_servers(*receiver_commands):
            _enlarge_receive_buffers(receiver.pid)
        yield link.describe_transfer(lambda: _send_files(link, sender_commands, len(workload.source_paths)))


def _enlarge_receive_buffers(pid: int) -> None:
    """Set SO_RCVBUF on a child's sockets, in place of raising net.core.rmem_default for the whole machine.

    HDTN has no setting for it, and with the default it dropped a third of its datagrams at 1 Gb/s.
    """
    process_descriptor = os.pidfd_open(pid)
    for path in Path(f"/proc/{pid}/fd").iterdir():
        if path.is_socket():
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process_descriptor, int(path.name), 0)
            with socket.socket(fileno=descriptor) as duplicate:
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    os.close(process_descriptor)


def _write_config(share_directory: Path, kind: str, settings: dict[str, object]) -> Path:
    path = share_directory.with_suffix(f".{kind}.json")
    path.write_text(json.dumps({f"{kind}ConfigName": "benchmark", f"{kind}Vector": [settings]}, indent=1))
    return path


async def _send_files(link: PeerLink, sender_commands: list[list[str]], file_count: int) -> None:
    """bpsendfile does not exit, so completion is read from the receivers' log."""
    for command in sender_commands:
        await link.start_program("sender", command)
    while link.log_path.read_bytes().count(b"closed ") < file_count:
        await asyncio.sleep(0.05)
