"""Runs a scenario with `--timing`, and divides its CPU time with perf. Needs root. The output is compact.

Example: TMPDIR=/dev/shm python benchmarks/time_shares.py full-size
"""

import argparse
import bisect
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from polaris_relay.testbed.scenario.report import Report
from polaris_relay.testbed.scenario.timing import Timing

SAMPLES_PER_S = 49
KERNEL_CATEGORIES = {
    "net": re.compile(r"\b(sock_|tcp_|tun_|net_rx_action|__sys_(send|recv)|unix_stream)"),
    "file": re.compile(r"\b(vfs_|ext4_|shmem_|filemap_|do_sys_open|do_renameat|filename_|jbd2|blk_)"),
}
"""Functions in a kernel stack. The first category that matches applies."""
SECTIONS = ("phases", "requests", "groups", "cpu")


def classify_stack(frames: str) -> str:
    if not frames.lstrip().startswith("ffff"):
        return "user"
    return next((name for name, pattern in KERNEL_CATEGORIES.items() if pattern.search(frames)), "other")


def list_cpu_shares(perf_path: Path, timing: Timing) -> list[str]:
    """Return a line of cores by category for each role, over the windows of `timing`."""
    roles = {pid: group.name.split()[-1] for group in timing.groups for pid in group.pids}
    command = ("perf", "script", "-i", perf_path, "-F", "comm,pid,time,ip,sym")
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        header, _, frames = sample.strip().partition("\n")
        if match := re.fullmatch(r"(.*?)\s+(\d+)\s+([\d.]+):\s*", header):
            pid, time_s = int(match[2]), float(match[3])
            index = bisect.bisect_right(timing.windows, (time_s,)) - 1
            if pid and index >= 0 and time_s <= timing.windows[index][1]:
                counts[roles.get(pid, "emulator" if "link" in match[1] else "rest")][
                    classify_stack(frames)
                ] += 1
    duration_s = sum(stop_s - start_s for start_s, stop_s in timing.windows)
    categories = ("user", *KERNEL_CATEGORIES, "other")
    return [
        f"cores over {duration_s:.1f} s: {' '.join(categories)}",
        *(
            format_row(role, *(values[name] / SAMPLES_PER_S / duration_s for name in categories))
            for role, values in sorted(counts.items())
        ),
    ]


def format_row(*values: object) -> str:
    def format_value(value: object) -> str:
        if isinstance(value, float):
            return f"{value:.{2 if value < 3 else 1}f}".removeprefix("0")
        return str(len(value)) if isinstance(value, list) else "-" if value is None else str(value)

    return " ".join(map(format_value, values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", help="further options are passed to `polaris scenario run`")
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=SECTIONS)
    parser.add_argument("--camera", help="print the requests of only this camera or array")
    arguments, options = parser.parse_known_args()
    command = (sys.executable, "-m", "polaris_relay", "scenario", "run", arguments.scenario, *options)
    with tempfile.TemporaryDirectory() as directory:
        perf_path = Path(directory, "perf.data")
        if "cpu" in arguments.sections:
            sampling = ("-a", "-g", "-e", "cpu-clock", "-F", str(SAMPLES_PER_S), "-k", "CLOCK_MONOTONIC")
            command = ("perf", "record", "-q", *sampling, "-o", perf_path, "--", *command)
        output = subprocess.run((*command, "--timing", "--json"), stdout=subprocess.PIPE).stdout
        report = msgspec.json.decode(output, type=Report)
        for name in arguments.sections:
            if name == "cpu":
                print(*list_cpu_shares(perf_path, report.timing), sep="\n")
                continue
            print(f"{name}:")
            for row in getattr(report.timing, name):
                values = msgspec.structs.astuple(row)
                if name != "requests" or not arguments.camera:
                    print(format_row(*values))
                elif row.camera_name == arguments.camera:
                    print(format_row(*values[1:]))
    print("cameras:", *(format_row(*msgspec.structs.astuple(row)) for row in report.cameras), sep="\n")
    print(f"failover_batch_count={report.metrics.failover_batch_count}")
    failures = [
        f"{name[:8]} ({len(items)}): {items[0][:90]}" for name, items in report.violations.items() if items
    ]
    print(*failures or ["Every check passed."], sep="\n")
    sys.exit(0 if report.is_passed else 1)


if __name__ == "__main__":
    main()
