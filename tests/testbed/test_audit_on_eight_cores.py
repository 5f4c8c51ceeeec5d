"""The promise audit with 30 nodes on 8 cores. It takes about ten minutes, and runs only on request."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

AUDIT_SCRIPT = Path(__file__).parents[2] / "benchmarks" / "promise_audit.py"
AUDIT_OPTIONS = (
    "--seed 921 --ledgers-per-site 3 --image-count 200 --fault-count 88"
    " --host-replacement-s 30 --drain-timeout-s 150"
)
CORE_COUNT = 8


@pytest.mark.slow
@pytest.mark.timeout(1800)
@pytest.mark.skipif("POLARIS_AUDIT" not in os.environ, reason="POLARIS_AUDIT is not set")
def test_audit_passes_with_30_nodes_on_eight_cores(tmp_path):
    core_list = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORE_COUNT]))
    output_directory = tmp_path / "audit"
    command = [sys.executable, AUDIT_SCRIPT, output_directory, *AUDIT_OPTIONS.split()]
    subprocess.run(["taskset", "--cpu-list", core_list, *command], check=False)
    violations = json.loads((output_directory / "violations.json").read_text())
    assert {name: messages for name, messages in violations.items() if messages} == {}
