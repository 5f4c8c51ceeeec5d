"""The files that a download leaves in its directory."""

import signal
import subprocess
import sys

KILLED_DOWNLOAD = """
import os, signal, sys
from pathlib import Path
from polaris_relay.client.download import _create_file

with _create_file(Path(sys.argv[1], "complete")) as descriptor:
    os.write(descriptor, b"pixels")
with _create_file(Path(sys.argv[1], "partial")) as descriptor:
    os.write(descriptor, b"pix")
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_killed_download_leaves_only_complete_files(tmp_path):
    assert subprocess.run([sys.executable, "-c", KILLED_DOWNLOAD, tmp_path]).returncode == -signal.SIGKILL
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"complete": b"pixels"}
