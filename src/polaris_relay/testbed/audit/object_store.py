"""Gives the archive a MinIO bucket in place of its disks, and injects the bucket's faults.

The nodes reach MinIO through an emulated link, so the audit can read the bucket during every fault.
"""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

from blake3 import blake3

from polaris_relay.config.cluster import ClusterConfig, ObjectStoreConfig
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import decode_manifest
from polaris_relay.protocol.object_store_messages import RecordKind
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.minio import MinioServer, run_minio
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST
from polaris_relay.testbed.network.proxy_link import ProxyLink

BUCKET_SITE = "archive"
_BUCKET = "audit"
_FAST_LINK = "up 10000 0"
_LINK_FAULTS = {
    "bucket_down": "down 10000 0",
    "bucket_silent": "blackhole 10000 0",
    "bucket_slow": "up 1 500",
}
"""The state, the rate in Mb/s and the delay in ms."""
_OBJECT_FAULTS = ("object_lost", "object_altered")
_MAX_GAP_S = 10.0
_MAX_DURATION_S = 25.0
_MIN_OTHER_SITES = 2


class AuditBucket:
    def __init__(self, minio: MinioServer, link: ProxyLink, port: int) -> None:
        self.config = ObjectStoreConfig(
            _BUCKET, endpoint_url=f"http://{LOOPBACK_HOST}:{port}", local_retention_days=0
        )
        self.environment = minio.environment
        self._minio = minio
        self._link = link
        self._set_link(_FAST_LINK)

    def read_copy(self, key: ObjectKey, original: Path, is_alternate: bool) -> bytes | None:
        directory = f"{key.kind}s/{key.object_id}"
        if is_alternate:
            directory = f"alternates/{directory}/{blake3(original.read_bytes()).hexdigest()}"
        try:
            return self._minio.read_object(_BUCKET, f"{directory}/{original.name}")
        except self._minio.client.exceptions.NoSuchKey:
            return None

    async def inject_faults(
        self,
        config: ClusterConfig,
        inspector: CopyInspector,
        seed: int,
        duration_s: float,
        log: Callable[[str], None],
    ) -> Counter[str]:
        """Inject one fault after another for `duration_s`, and return how many of each kind took effect."""
        rng, loop, counts = random.Random(f"bucket-{seed}"), asyncio.get_running_loop(), Counter[str]()
        end_time = loop.time() + duration_s
        while loop.time() < end_time:
            await asyncio.sleep(rng.uniform(0, _MAX_GAP_S))
            kind, fault_s = rng.choice([*_LINK_FAULTS, *_OBJECT_FAULTS * 2]), rng.uniform(1, _MAX_DURATION_S)
            if kind in _LINK_FAULTS:
                log(f"{kind} duration_s={fault_s:.1f}")
                self._set_link(_LINK_FAULTS[kind])
                await asyncio.sleep(fault_s)
                self._set_link(_FAST_LINK)
            elif key := await asyncio.to_thread(
                self._damage_object, kind, config, inspector, random.Random(fault_s)
            ):
                log(f"{kind} key={key}")
            else:
                continue
            counts[kind] += 1
        return counts

    def _read_marker_time(self, key: ObjectKey) -> float:
        """Return the monotonic time at which the site marked `key` as damaged, or infinity if it has not."""
        listing = self._minio.client.list_objects_v2(Bucket=_BUCKET, Prefix=f"{RecordKind.DAMAGE}/")
        wall_time = math.inf
        for marker in listing.get("Contents", ()):
            name = RecordKind.MANIFEST + marker["Key"].removeprefix(RecordKind.DAMAGE)
            with contextlib.suppress(self._minio.client.exceptions.NoSuchKey):
                if decode_manifest(self._minio.read_object(_BUCKET, name)).object_key == key:
                    wall_time = min(wall_time, marker["LastModified"].timestamp())
        return wall_time - time.time() + time.monotonic()

    def _set_link(self, conditions: str) -> None:
        for direction_index in range(2):
            self._link.run_command(f"set {direction_index} {conditions}")

    def _damage_object(
        self, kind: str, config: ClusterConfig, inspector: CopyInspector, rng: random.Random
    ) -> str | None:
        """Damage a file that other sites can repair, and return its key."""
        candidates = sorted(inspector.originals.keys() - inspector.contested_exposures)
        for key in rng.sample(candidates, len(candidates)):
            original = rng.choice(inspector.originals[key])
            if self.read_copy(key, original, False) != original.read_bytes():
                continue
            if (
                sum(inspector.has_copy(site, key, original) for site in config.sites if site != BUCKET_SITE)
                < _MIN_OTHER_SITES
            ):
                continue
            inspector.record_bucket_damage(BUCKET_SITE, key, original, partial(self._read_marker_time, key))
            name = f"{key.kind}s/{key.object_id}/{original.name}"
            if kind == "object_lost":
                self._minio.client.delete_object(Bucket=_BUCKET, Key=name)
            else:
                self._minio.alter_object(_BUCKET, name)
            return name
        return None


@contextlib.asynccontextmanager
async def run_audit_bucket(directory: Path) -> AsyncIterator[AuditBucket]:
    with run_minio(directory) as minio:
        minio.client.create_bucket(Bucket=_BUCKET)
        link = ProxyLink()
        server = await asyncio.start_server(partial(link.accept_connection, minio.port), LOOPBACK_HOST, 0)
        with contextlib.closing(server):
            yield AuditBucket(minio, link, server.sockets[0].getsockname()[1])
