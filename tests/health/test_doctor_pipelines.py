"""`polaris doctor` tests the workers' installation on a host whose nodes have not started."""

import os

import pytest

from tests.deployment.conftest import config_path
from tests.deployment.loopback import run_polaris

__all__ = ["config_path"]


@pytest.mark.slow
def test_doctor_names_the_import_error_of_the_workers(config_path, tmp_path):
    (directory := tmp_path / "broken").mkdir()
    (directory / "numba.py").write_text("raise ImportError('libabsent.so.1')")
    environment = os.environ | {"PYTHONPATH": str(directory)}
    output = run_polaris(
        "doctor", "base-relay-0", "--config", config_path, expected_status=1, environment=environment
    )
    assert "cannot start the pipeline workers: ImportError: libabsent.so.1" in output
