"""Runs an earlier release from the repository's own history, with the packages of this environment."""

import io
import os
import re
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import pytest

RELEASE_0_4_COMMIT = "b6d7635"
RELEASE_0_5_COMMIT = "a69b347"
RELEASE_0_6_COMMIT = "4434a9d"
RELEASE_0_7_COMMIT = "0e567c66"
_REPOSITORY = Path(__file__).parents[2]


def extract_release(commit: str, output_directory: Path, *, compiles_pipeline: bool = True) -> dict[str, str]:
    """Extract the source of `commit`, and return the environment variables that make Python import it."""
    command = ["git", "-C", _REPOSITORY, "archive", commit, "src", "pyproject.toml"]
    try:
        archive_bytes = subprocess.run(command, capture_output=True, check=True).stdout
    except (FileNotFoundError, subprocess.CalledProcessError):
        pytest.skip(f"git cannot read commit {commit} from this checkout; the test needs a full clone")
    with tarfile.open(fileobj=io.BytesIO(archive_bytes)) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # From Python 3.11.4.
        archive.extractall(output_directory)
    _write_distribution_metadata(output_directory)
    environment = {**os.environ, "PYTHONPATH": str(output_directory / "src")}
    # The release compiles its numba kernels here once, as its installation does, instead of in each worker.
    program = (
        "import asyncio, polaris_relay.testbed.precompilation as module\n"
        "print(module.__file__)\n" + "asyncio.run(module.compile_pipeline())" * compiles_pipeline
    )
    module_path = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
    assert module_path.startswith(str(output_directory))
    return environment


def _write_distribution_metadata(source_directory: Path):
    """Shadow the installed distribution, so that the release finds its own version and entry points."""
    project = tomllib.loads((source_directory / "pyproject.toml").read_text())["project"]
    module_text = (source_directory / "src" / "polaris_relay" / "__init__.py").read_text()
    project["version"] = re.search(r'__version__ = "(.+)"', module_text)[1]
    directory = source_directory / "src" / f"polaris_relay-{project['version']}.dist-info"
    directory.mkdir()
    (directory / "METADATA").write_text(
        f"Metadata-Version: 2.1\nName: {project['name']}\nVersion: {project['version']}\n"
    )
    (directory / "entry_points.txt").write_text(
        "".join(
            f"[{group}]\n" + "".join(f"{name} = {target}\n" for name, target in entries.items())
            for group, entries in project["entry-points"].items()
        )
    )
