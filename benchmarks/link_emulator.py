"""Measures what iperf3 achieves over one link of the netns emulator, and the emulator's CPU time.

Needs root and iperf3. Example: python benchmarks/link_emulator.py --rate-mbps 10000 --mtu 9000 --streams 128
"""

import argparse
import asyncio
import contextlib
import json
import os
import resource
import subprocess

from polaris_relay.testbed.network.conditions import LinkConditions
from polaris_relay.testbed.network.netns import NetnsEmulator
from polaris_relay.testbed.network.single_link import LINK_NAME, run_single_link

WARMUP_S = 4
FIRST_PORT = 5201


async def run_iperf(network: NetnsEmulator, port: int, options: list[str]) -> float:
    """Return the steady-state goodput of one iperf3 process pair in Mb/s."""
    server_command = ["iperf3", "--server", "--one-off", "--idle-timeout=10", f"--port={port}"]
    client_command = [
        "iperf3",
        "--json",
        f"--port={port}",
        "--client",
        network.get_link_address(LINK_NAME, 1),
    ]
    server = await asyncio.create_subprocess_exec(
        *network.wrap_command("receiver", server_command), stdout=subprocess.DEVNULL
    )
    try:
        await asyncio.sleep(0.5)
        output = await asyncio.to_thread(
            subprocess.check_output, network.wrap_command("sender", client_command + options), timeout=300
        )
    finally:
        with contextlib.suppress(ProcessLookupError):
            server.kill()
        await server.wait()
    return json.loads(output)["end"]["sum_received"]["bits_per_second"] / 1e6


def get_children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


async def measure_link(arguments: argparse.Namespace) -> None:
    conditions = LinkConditions(
        arguments.rate_mbps, arguments.rtt_ms, arguments.loss_percent, mtu=arguments.mtu
    )
    options = [
        f"--parallel={arguments.streams // arguments.processes}",
        f"--congestion={arguments.congestion}",
        f"--omit={WARMUP_S}",
        f"--time={arguments.duration_s}",
    ]
    async with run_single_link(NetnsEmulator, conditions) as network:
        ports = range(FIRST_PORT, FIRST_PORT + arguments.processes)
        rates_mbps = await asyncio.gather(*(run_iperf(network, port, options) for port in ports))
        counters = await network.get_counters(LINK_NAME, "forward")
        other_cpu_s = get_children_cpu_s()
    emulator_cores = (get_children_cpu_s() - other_cpu_s) / (WARMUP_S + arguments.duration_s)
    packet_count = counters.delivered_packets + counters.lost_packets
    print(
        f"goodput_mbps={sum(rates_mbps):.0f} emulator_cores={emulator_cores:.2f} "
        f"loss={counters.lost_packets / packet_count:.3%} "
        f"overflow={counters.overflow_packets / packet_count:.2%} "
        f"mean_packet_bytes={counters.delivered_bytes / counters.delivered_packets:.0f} "
        f"load_average={os.getloadavg()[0]:.1f}"
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate-mbps", type=float, default=1000)
    parser.add_argument("--rtt-ms", type=float, default=150)
    parser.add_argument("--loss-percent", type=float, default=1)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--streams", type=int, default=32, help="total over all processes")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--congestion", default="bbr")
    parser.add_argument("--duration-s", type=int, default=10)
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(measure_link(parse_arguments()))
