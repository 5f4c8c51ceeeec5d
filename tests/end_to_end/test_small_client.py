"""The distribution polaris-relay-client works with only its own files and its declared dependencies."""

import json
import re
import shutil
import subprocess
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

from tests.end_to_end.cli_cluster import TIMEOUT_S

ROOT = Path(__file__).parents[2]
LAUNCHER = """
import sys
sys.path.insert(0, {directory!r})
sys.modules.update(dict.fromkeys({blocked_modules!r}))
from polaris_relay.cli.main import main
main()
"""


def read_dependencies(path):
    project = tomllib.loads(path.read_text())
    return {re.match(r"[\w-]+", item)[0].lower() for item in project["project"]["dependencies"]}


def test_subscriber_commands_need_nothing_else(cluster, tmp_path):
    client_dependencies = read_dependencies(ROOT / "packaging/client/pyproject.toml")
    product_dependencies = read_dependencies(ROOT / "pyproject.toml")
    assert client_dependencies < product_dependencies
    # Without options, `build` makes the wheel from the source distribution.
    build_command = [sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path]
    subprocess.run([*build_command, ROOT / "packaging/client"], check=True, timeout=TIMEOUT_S)
    shutil.unpack_archive(next(tmp_path.glob("*.whl")), tmp_path, "zip")
    absent = product_dependencies - client_dependencies
    modules = [name for name, owners in packages_distributions().items() if owners[0].lower() in absent]
    assert "numpy" in modules
    launcher = LAUNCHER.format(directory=str(tmp_path), blocked_modules=modules)
    description = cluster.description
    access = ("--url", description["sites"]["base"]["gateway_urls"][0], "--token")
    access += (description["subscriber_token"], "--ca-certificate", description["ca_certificate"])

    def run_client(*arguments):
        command = [sys.executable, "-c", launcher, *arguments]
        return subprocess.check_output(command, text=True, timeout=TIMEOUT_S)

    assert "subscribe" in run_client("--help")
    assert "doctor" not in run_client("--help")
    assert "first" in run_client("subscribe", "--start", "earliest", "--no-follow", *access)
    assert "first" in run_client("images", *access)
    for result_format in ("table", "csv"):
        assert "first:" in run_client("alerts", "--format", result_format, *access)
    assert json.loads(run_client("fetch", "first", "--batch", "--json", *access))["alerts"]
