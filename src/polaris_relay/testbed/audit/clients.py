"""The camera and the operator of an audit. Each reply that claims a copy is compared with the disks."""

import asyncio
import contextlib
import math
import random
import time
from functools import partial
from typing import Literal

from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import CopyState, Milestone
from polaris_relay.model.errors import NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.evictions import EvictionLog
from polaris_relay.testbed.audit.record import AuditRecord, CopyReport, ReferenceRecord
from polaris_relay.testbed.audit.snapshots import Snapshot, open_snapshot, read_surviving_file
from polaris_relay.testbed.audit.workload import Reference
from polaris_relay.testbed.scenario.record import ImageRecord, RunClock

_STATUS_INTERVAL_S = 0.2


class RecordingClients:
    def __init__(
        self,
        ingest: AsyncIngestClient,
        operator: AsyncOperatorClient,
        eviction_logs: dict[str, EvictionLog],
        inspector: CopyInspector,
        record: AuditRecord,
        clock: RunClock,
    ) -> None:
        self._ingest = ingest
        self._operator = operator
        self._eviction_logs = eviction_logs
        self._inspector = inspector
        self._record = record
        self._clock = clock

    async def submit_reference(self, reference: Reference, start_s: float) -> None:
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        key, entry = reference.key, ReferenceRecord(reference.field, self._clock.elapsed_s)
        self._record.references[key.object_id] = entry
        await self._ingest.add_reference(self._inspector.originals[key], key.object_id, timeout_s=math.inf)
        entry.distributed_s = self._clock.elapsed_s

    async def submit_image(self, key: ObjectKey, start_s: float) -> None:
        """Submit the image until it is saved, and never again: from then on, only the cluster has it."""
        await asyncio.sleep(start_s - self._clock.elapsed_s)
        images = self._record.run.images
        image = images[key.object_id] = ImageRecord(key.object_id, len(images), self._clock.elapsed_s)
        readout_time = time.time()
        try:
            image.held_s = await self._ingest_until(key, readout_time, "ingested")
            image.saved_s = await self._ingest_until(key, readout_time, "saved")
        except PolarisError as error:
            self._record.run.problems.append(f"the ingest of {key} failed: {error!r}")

    async def poll_statuses(self, site: str) -> None:
        """Until cancelled, ask `site` whether it holds a random image, with a preference for new ones."""
        while True:
            await asyncio.sleep(_STATUS_INTERVAL_S)
            if image_ids := list(self._record.run.images)[random.choice((0, -5, -30)) :]:
                with contextlib.suppress(NotFoundError, RetryableError):
                    await self._query_status(site, ObjectKey(ObjectKind.IMAGE, random.choice(image_ids)))

    async def _ingest_until(
        self, key: ObjectKey, readout_time: float, claim: Literal["ingested", "saved"]
    ) -> float:
        status = await self._ingest.ingest_image(
            self._inspector.originals[key],
            key.object_id,
            readout_time=readout_time,
            wait=Milestone.SAVED if claim == "saved" else Milestone.HELD,
            timeout_s=math.inf,
        )
        time_s = self._clock.elapsed_s
        holders = await self._list_holders(key, self._record.run.sites, -math.inf)
        self._record.copy_reports.append(CopyReport(claim, key.object_id, status.site, time_s, holders))
        return time_s

    async def _query_status(self, site: str, key: ObjectKey) -> None:
        """A "held" reply is true if the object is intact, or was until an eviction after the request."""
        directories, log = self._inspector.list_directories(site, key), self._eviction_logs[site]
        with contextlib.ExitStack() as stack:
            # The deletion can start before the reply arrives, and the last file can arrive after the request.
            snapshots = [stack.enter_context(open_snapshot(directories))]
            request_time, request_offset = time.time(), log.get_end_offset()
            # A ledger needs up to `link_timeout_s` to notice that a relay is dead.
            since = time.monotonic() - self._operator.config.cluster.link_timeout_s
            status = await self._operator.get_object_status(site, key)
            if status.summary.copies[site] is not CopyState.HELD:
                return
            time_s = self._clock.elapsed_s
            snapshots.append(stack.enter_context(open_snapshot(directories)))
            report = CopyReport(
                "held", key.object_id, site, time_s, await self._list_holders(key, [site], since)
            )
            eviction_time = (
                None if report.holders else log.find_eviction_time(key, request_offset, request_time)
            )
            if eviction_time and await asyncio.to_thread(
                self._was_held_until, site, key, since, snapshots, eviction_time
            ):
                report = replace(report, holders=[site], is_evicted_after_request=True)
            self._record.copy_reports.append(report)

    def _was_held_until(
        self, site: str, key: ObjectKey, since: float, snapshots: list[Snapshot], eviction_time: float
    ) -> bool:
        readers = (partial(read_surviving_file, snapshot, eviction_time) for snapshot in snapshots)
        return any(self._inspector.has_object(site, key, since, read_copy) for read_copy in readers)

    async def _list_holders(self, key: ObjectKey, sites: list[str], since: float) -> list[str]:
        return await asyncio.to_thread(
            lambda: [site for site in sites if self._inspector.has_object(site, key, since)]
        )
