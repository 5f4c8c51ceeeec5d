"""The README's walkthrough, run as it is written."""

import os
import re
import subprocess
import sys
from pathlib import Path

from tests.end_to_end.cli_cluster import TIMEOUT_S
from tests.polling import block_until

README = (Path(__file__).parents[2] / "README.md").read_text()


def test_first_image_yields_alerts(tmp_path):
    start_script, image_script = re.findall(
        r"```sh\n(.*?)```", README.split("## A first image")[1], re.DOTALL
    )
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    options = {"cwd": tmp_path, "env": os.environ | {"PATH": path, "XDG_STATE_HOME": str(tmp_path / "state")}}
    with subprocess.Popen(["bash", "-c", f"exec {start_script}"], **options) as cluster:
        try:
            block_until(lambda: (tmp_path / "cluster/cluster.json").exists() or cluster.poll() is not None)
            output = subprocess.check_output(["bash", "-ec", image_script], timeout=TIMEOUT_S, **options)
        finally:
            cluster.terminate()
    assert b"reference field-1)" in output
    assert b"first-light:D000:0" in output
