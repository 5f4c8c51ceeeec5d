"""Parallel S3 PUTs over TLS to MinIO, one object for each file. The Rubin Observatory moves images this way.

curl is the client. It keeps its connections between files, and repeats a PUT that has failed or stalled.
MinIO checksums and syncs each object. An object counts once it is complete. `minio` must be on PATH.
"""

import contextlib
import secrets
import shutil
import subprocess
from collections.abc import AsyncIterator

from movers.common import PreparedTransfer, Workload, open_peer_link

PORT = 9000
USER_NAME = "benchmark"


@contextlib.asynccontextmanager
async def prepare_transfer(
    workload: Workload, connections: int = 32, processes: int = 4, stall_timeout_s: int = 30
) -> AsyncIterator[PreparedTransfer]:
    """`processes` clients share the files and the `connections`, because one curl uses one core."""
    if not shutil.which("minio"):
        raise RuntimeError("program not found on PATH: minio")
    async with open_peer_link(workload) as link:
        directory, password = workload.run_directory, secrets.token_hex(16)
        certificate_path = directory / "certificates" / "public.crt"
        certificate_path.parent.mkdir()
        subprocess.run(
            [
                *("openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-subj", "/CN=minio"),
                *("-pkeyopt", "ec_paramgen_curve:prime256v1"),
                *("-addext", f"subjectAltName=IP:{link.receiver_address}"),
                *("-keyout", certificate_path.with_name("private.key"), "-out", certificate_path),
            ],
            check=True,
            capture_output=True,
        )
        await link.start_servers(
            [
                *("env", f"MINIO_ROOT_USER={USER_NAME}", f"MINIO_ROOT_PASSWORD={password}"),
                *("MINIO_BROWSER=off", "MINIO_UPDATE=off", "minio", "server", str(directory / "objects")),
                *(
                    "--address",
                    f"{link.receiver_address}:{PORT}",
                    "--certs-dir",
                    str(certificate_path.parent),
                ),
            ]
        )
        bucket_url = f"https://{link.receiver_address}:{PORT}/images"
        curl = [
            *("curl", "--no-progress-meter", "--fail", "--http1.1", "--noproxy", "*"),
            *("--cacert", str(certificate_path), "--user", f"{USER_NAME}:{password}"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
            *("--expect100-timeout", "0.001", "--retry", "20", "--retry-all-errors", "--retry-delay", "1"),
            *("--speed-limit", "1", "--speed-time", str(stall_timeout_s)),
        ]
        await link.run_clients([*curl, "--request", "PUT", bucket_url], site="receiver")
        curl += [
            "--parallel",
            "--parallel-immediate",
            "--parallel-max",
            str(max(connections // processes, 1)),
        ]
        commands = []
        for index in range(min(processes, len(workload.source_paths))):
            commands.append(list(curl))
            for path in workload.source_paths[index::processes]:
                commands[-1] += ["--upload-file", str(path), f"{bucket_url}/{path.name}"]

        def list_stored_names() -> list[str]:
            return [path.parent.name for path in directory.glob("objects/images/*/xl.meta")]

        async def count_received_bytes() -> int:
            return sum((workload.source_directory / name).stat().st_size for name in list_stored_names())

        transfer = link.describe_transfer(lambda: link.run_clients(*commands))
        yield transfer._replace(count_received_bytes=count_received_bytes)
        # MinIO stores objects in its own format, so the copies to compare are downloaded.
        if urls := [f"{bucket_url}/{name}" for name in list_stored_names()]:
            download = [*curl, "--output-dir", str(link.output_directory), "--remote-name-all", *urls]
            await link.run_clients(download, site="receiver")
