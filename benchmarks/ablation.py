"""Runs one workload of transport.py on several variants of rate control, side by side. Needs root.

A variant is a copy of the package in which one rule is disabled. Each has its own link and its own cores,
and needs about four at 1 Gb/s: with fewer, the figures describe the processor and not the rule.
Arguments after `--` go to transport.py. Example:

    python benchmarks/ablation.py unchanged no-pacing -- burst --count 8
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polaris_relay

VARIANTS: dict[str, list[tuple[str, str]]] = {
    "unchanged": [],
    "unchanged-again": [],
    "off": [("if uses_bbr and settings.rate_control", "if False")],
    "no-pacing": [("if limit != self._pacing_limit and", "if False and")],
    "no-fresh-pacing": [("_FRESH_PACING_GAIN = 1.3", "_FRESH_PACING_GAIN = 1000")],
    "no-periodic-restart": [("_MAX_MODEL_AGE_S = 8.0", "_MAX_MODEL_AGE_S = 1e9")],
    "no-underuse-restart": [
        ("if not stream.is_writable and stream.congestion", "if False and stream.congestion")
    ],
    "no-stale-limit": [("_STALE_LIMIT_SAMPLE_COUNT = 12", "_STALE_LIMIT_SAMPLE_COUNT = 10**9")],
    "no-lossy-state": [("LinkLoad.LOSSY if delay_s", "LinkLoad.OVERFLOWING if delay_s")],
    "no-tail-padding": [("            channel.pad_tails(now)\n", "")],
    "no-duplicates": [("_DUPLICATION_DELAY_RTT_COUNT = 3.5", "_DUPLICATION_DELAY_RTT_COUNT = 1e9")],
    "no-starting-gain": [("if not has_overflowed and rtt_s > LONG_RTT_S:", "if False:")],
    "no-receive-buffer": [("        enlarge_receive_buffer(self._connection)\n", "")],
    "fixed-window-cap": [("max(_MAX_WINDOW_BYTES, int(", "max(_MAX_WINDOW_BYTES, 0 * int(")],
}
"""Replacements in the source of `polaris_relay.transport`. Each text must occur exactly once."""


def write_variant(name: str, output_directory: Path) -> None:
    package_directory = output_directory / "polaris_relay"
    shutil.copytree(Path(polaris_relay.__file__).parent, package_directory)
    for old_text, new_text in VARIANTS[name]:
        paths = [path for path in package_directory.glob("transport/*.py") if old_text in path.read_text()]
        if len(paths) != 1 or paths[0].read_text().count(old_text) != 1:
            sys.exit(f"the text to replace does not occur exactly once: variant={name} text={old_text!r}")
        paths[0].write_text(paths[0].read_text().replace(old_text, new_text))


def run_variant(name: str, directory: Path, cores: list[int], workload: list[str]) -> str:
    program = str(Path(__file__).with_name("transport.py"))
    result = subprocess.run(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, program, *workload],
        env=os.environ | {"PYTHONPATH": str(directory / name)},
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode:
        return f"{name} failed: {result.stderr[-100:]}"
    figures = re.findall(
        r"(?:values:|duplicate_mb=|channel_failures=|queue_overflow=|bulk_mb=)([\d.e+ ]+)", result.stdout
    )
    return f"{name} " + " | ".join(figure.strip() for figure in figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="*", metavar="VARIANT", help=f"default: {' '.join(VARIANTS)}")
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    names = parser.parse_args(sys.argv[1:separator_index]).variants or list(VARIANTS)
    workload, cores = sys.argv[separator_index + 1 :], sorted(os.sched_getaffinity(0))
    core_count = len(cores) // len(names)
    if not core_count:
        sys.exit(f"too few cores: core_count={len(cores)} variant_count={len(names)}")
    core_groups = [cores[index * core_count : (index + 1) * core_count] for index in range(len(names))]
    print(*workload, "\nvariant values | duplicate MB | channel failures | queue overflow % | bulk MB")
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(names)) as executor:
        for name in names:
            write_variant(name, Path(directory, name))
        results = [
            executor.submit(run_variant, name, Path(directory), cores, workload)
            for name, cores in zip(names, core_groups, strict=True)
        ]
        print(*(result.result() for result in results), sep="\n")


if __name__ == "__main__":
    main()
