"""Runs a MinIO server on loopback, as the object store of tests, benchmarks and the audit."""

import contextlib
import os
import secrets
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from polaris_relay.model.errors import PolarisError
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST

MINIO_PROGRAM = "minio"
_START_TIMEOUT_S = 60.0
_REGION = "us-east-1"


class MinioServer:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        with socket.create_server((LOOPBACK_HOST, 0)) as probe:
            self.port = probe.getsockname()[1]
        self._address = f"{LOOPBACK_HOST}:{self.port}"
        self.endpoint_url = f"http://{self._address}"
        self._user, self._password = "polaris", secrets.token_hex(16)
        self.environment = {
            "AWS_ACCESS_KEY_ID": self._user,
            "AWS_SECRET_ACCESS_KEY": self._password,
            "AWS_SESSION_TOKEN": "",
            "AWS_DEFAULT_REGION": _REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "no_proxy": LOOPBACK_HOST,
        }
        """Gives a process this server's credentials, and keeps it from looking for any others."""
        session = botocore.session.Session()
        for name in ("config_file", "credentials_file"):
            session.set_config_variable(name, os.devnull)
        self.client: Any = session.create_client(
            "s3",
            _REGION,
            endpoint_url=self.endpoint_url,
            aws_access_key_id=self._user,
            aws_secret_access_key=self._password,
            config=Config(
                defaults_mode="legacy", proxies={}, max_pool_connections=64, retries={"total_max_attempts": 1}
            ),
        )

    def start_process(self) -> None:
        """Return when the server answers."""
        self.directory.mkdir(parents=True, exist_ok=True)
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": self._user,
            "MINIO_ROOT_PASSWORD": self._password,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        command = [MINIO_PROGRAM, "server", "--address", self._address, str(self.directory / "data")]
        with (self.directory / "minio.log").open("ab") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        deadline = time.monotonic() + _START_TIMEOUT_S
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(BotoCoreError, ClientError):
                self.client.list_buckets()
                return
            time.sleep(0.1)
        self.kill_process()
        raise PolarisError(f"MinIO did not start; see {self.directory / 'minio.log'}")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def list_keys(self, bucket: str, prefix: str = "") -> list[str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
        return [item["Key"] for page in pages for item in page.get("Contents", ())]

    def read_object(self, bucket: str, key: str) -> bytes:
        return bytes(self.client.get_object(Bucket=bucket, Key=key)["Body"].read())

    def alter_object(self, bucket: str, key: str) -> None:
        """Invert one bit, and keep the size and the metadata, as undetected bit rot would."""
        reply = self.client.get_object(Bucket=bucket, Key=key)
        content = bytearray(reply["Body"].read())
        content[len(content) // 2] ^= 1
        self.client.put_object(Bucket=bucket, Key=key, Body=content, Metadata=reply["Metadata"])


@contextlib.contextmanager
def run_minio(directory: Path) -> Iterator[MinioServer]:
    server = MinioServer(directory)
    server.start_process()
    try:
        yield server
    finally:
        server.kill_process()
