"""Parallel S3 PUTs over TLS to MinIO, one object for each file. The Rubin Observatory moves images this way.

curl is the client. It keeps its connections between files, and repeats a PUT that has failed or stalled.
MinIO checksums and syncs each object. An object counts once it is complete. `minio` must be on PATH.
"""

import contextlib
import secrets
import shutil
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

from movers.common import PreparedTransfer, Workload, open_peer_link

PORT = 9000
USER_NAME = "benchmark"


class MinioCommands:
    """The command lines of one MinIO server in `directory`, and of its clients."""

    def __init__(self, directory: Path, address: str, port: int = PORT, stall_timeout_s: int = 30) -> None:
        if not shutil.which("minio"):
            raise RuntimeError("program not found on PATH: minio")
        password = secrets.token_hex(16)
        certificate_path = directory / "certificates" / "public.crt"
        certificate_path.parent.mkdir()
        subprocess.run(
            [
                *("openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-subj", "/CN=minio"),
                *("-pkeyopt", "ec_paramgen_curve:prime256v1"),
                *("-addext", f"subjectAltName=IP:{address}"),
                *("-keyout", certificate_path.with_name("private.key"), "-out", certificate_path),
            ],
            check=True,
            capture_output=True,
        )
        self.server_command = [
            *("env", f"MINIO_ROOT_USER={USER_NAME}", f"MINIO_ROOT_PASSWORD={password}"),
            *("MINIO_BROWSER=off", "MINIO_UPDATE=off", "minio", "server", str(directory / "objects")),
            *("--address", f"{address}:{port}", "--certs-dir", str(certificate_path.parent)),
        ]
        self._bucket_url = f"https://{address}:{port}/images"
        self._curl = [
            *("curl", "--no-progress-meter", "--fail", "--http1.1", "--noproxy", "*"),
            *("--cacert", str(certificate_path), "--user", f"{USER_NAME}:{password}"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
            *("--expect100-timeout", "0.001", "--retry", "20", "--retry-all-errors", "--retry-delay", "1"),
            *("--speed-limit", "1", "--speed-time", str(stall_timeout_s)),
        ]
        self.create_bucket_command = [*self._curl, "--request", "PUT", self._bucket_url]

    def build_upload_commands(
        self, paths: list[Path], connection_count: int, process_count: int, key_prefix: str = ""
    ) -> list[list[str]]:
        """The processes share `paths` and the connections, because one curl uses one core."""
        commands = []
        for index in range(min(process_count, len(paths))):
            commands.append(self._build_parallel_command(max(connection_count // process_count, 1)))
            for path in paths[index::process_count]:
                commands[-1] += ["--upload-file", str(path), f"{self._bucket_url}/{key_prefix}{path.name}"]
        return commands

    def build_download_command(self, keys: list[str], output_directory: Path) -> list[str]:
        """MinIO stores objects in its own format, so a copy must be downloaded to be compared."""
        urls = [f"{self._bucket_url}/{key}" for key in keys]
        options = ["--output-dir", str(output_directory), "--remote-name-all"]
        return [*self._build_parallel_command(8), *options, *urls]

    def _build_parallel_command(self, connection_count: int) -> list[str]:
        return [*self._curl, "--parallel", "--parallel-immediate", "--parallel-max", str(connection_count)]


@contextlib.asynccontextmanager
async def prepare_transfer(
    workload: Workload, connections: int = 32, processes: int = 4, stall_timeout_s: int = 30
) -> AsyncIterator[PreparedTransfer]:
    async with open_peer_link(workload) as link:
        directory = workload.run_directory
        minio = MinioCommands(directory, link.receiver_address, stall_timeout_s=stall_timeout_s)
        await link.start_servers(minio.server_command)
        await link.run_clients(minio.create_bucket_command, site="receiver")
        commands = minio.build_upload_commands(workload.source_paths, connections, processes)

        def list_stored_names() -> list[str]:
            return [path.parent.name for path in directory.glob("objects/images/*/xl.meta")]

        async def count_received_bytes() -> int:
            return sum((workload.source_directory / name).stat().st_size for name in list_stored_names())

        transfer = link.describe_transfer(lambda: link.run_clients(*commands))
        yield transfer._replace(count_received_bytes=count_received_bytes)
        if names := list_stored_names():
            await link.run_clients(
                minio.build_download_command(names, link.output_directory), site="receiver"
            )
