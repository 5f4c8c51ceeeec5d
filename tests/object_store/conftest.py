import shutil

import pytest

from polaris_relay.testbed.minio import MINIO_PROGRAM, run_minio
from tests.references.conftest import start_survey  # noqa: F401


@pytest.fixture
def minio(tmp_path, monkeypatch):
    """A MinIO server with the bucket "survey". This process and its children have only its credentials."""
    if not shutil.which(MINIO_PROGRAM):
        pytest.skip("MinIO is not installed")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.delenv("AWS_PROFILE", raising=False)
    with run_minio(tmp_path / "minio") as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        server.client.create_bucket(Bucket="survey")
        yield server
