"""Runs `polaris` commands as subprocesses against one local cluster."""

import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.polling import block_until

TIMEOUT_S = 120
POLARIS = [sys.executable, "-m", "polaris_relay"]


class CliCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory / "cluster"
        self.frames_directory = directory / "frames"
        self.environment = os.environ | {"XDG_STATE_HOME": str(directory / "state")}
        self.sky = SyntheticSky(PROFILES["tiny"], seed=7)

    @property
    def description(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def create_command(self, arguments: tuple[object, ...]) -> list[str]:
        """Add --directory to cluster commands, and --config to any other that has no --url."""
        if arguments[0] == "cluster":
            arguments += ("--directory", self.directory)
        elif "--url" not in arguments:
            arguments += ("--config", self.description["config"])
        return [*POLARIS, *map(str, arguments)]

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[bytes]:
        command = self.create_command(arguments)
        return subprocess.run(command, env=self.environment, capture_output=True, timeout=TIMEOUT_S)

    def read_output(self, *arguments: object) -> str:
        result = self.run_command(*arguments)
        assert result.returncode == 0, result.stderr.decode()
        return result.stdout.decode()

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.read_output(*arguments, "--json"))

    def read_error(self, *arguments: object) -> str:
        result = self.run_command(*arguments)
        assert result.returncode != 0
        assert b"Traceback" not in result.stderr
        return result.stderr.decode()

    @contextlib.contextmanager
    def start_command(self, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
        command = self.create_command(arguments)
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.terminate()
                process.communicate()

    def write_exposure(self, index: int) -> Path:
        directory = self.frames_directory / str(index)
        self.sky.write_exposure(directory, index)
        return directory

    def wait_for_archive(self, image_id: str) -> dict[str, Any]:
        """Return the image's batch, once every site holds the image and the batch."""
        block_until(lambda: self.run_command("verify", "--image", image_id).returncode == 0)
        return self.read_json("fetch", image_id, "--batch")


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}
